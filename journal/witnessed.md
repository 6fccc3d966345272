# Blocks on the witnesses' word

**Problem.** The position did two jobs. It bounded what a producer can make a node store, and it decided what the node may fetch. So a node with a stale position never got blocks that were long confirmed:
[T17](bugs/t17-node-never-learns-the-position.md), [R2](bugs/r02-stale-position-is-ready.md), and [a block that finds no place](bugs/confirmed-block-finds-no-place.md).

## The rule

A node takes a window of the heights that over a third of the witnesses hold, up to the height that most of them have reached. Those blocks have `retain_blocks` + 64 places of their own, and the judge still sees each header.

- **No height is entered.** Both earlier cures moved the position. That admitted whatever lay below it, and made one producer's far turns count against the others.
- **Nobody leads anybody on.** Some honest witness has admitted each such block by its own position. A node that follows gets no higher than the majority that it follows, so that majority does not rise.
- **The blocks do not count towards the window.** Witnesses also hold a hostile producer's blocks at rounds that never began. A node that has a whole window of witnessed blocks prunes only what most witnesses no longer list, and never past its host's position.
- **Pins count for less.** A follower prunes on their word only within a term whose sole producer the roster trusts, and never on that producer's alone. Pins could already take it from one such term into the next.

| Other option, weighed by argument | Why not |
|---|---|
| Admit every height up to the witnesses' newest | Blocks that nobody has confirmed take the places. |
| Require most witnesses for each height | With one down and one short window, a confirmed block has only half. |
| Share the places of early blocks | A host that needs the next block in order to move on finds them full. |
| Never prune on the pins' word | A follower without a host crosses a retired producer's term, and stops 192 blocks later. |

## Cost

- A node may keep `retain_blocks` + 64 more blocks, which `config check` counts.
- Such blocks come with the polls, every 2 s, so they are late.
- A node without a host whose window is much shorter than most witnesses' can fill its places, and then waits until they prune.
- Where terms are shared, a follower without a host takes one such set of blocks and then waits for the keepers.
- A follower's only pin and the producer of a far sole term can together make it prune, even where producers share the present term.
