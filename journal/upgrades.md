# Upgrades

**From 0.6.0 each release links with the one before, and a second real build proves that in CI.** [That part](#without-a-halt-from-060) comes last.
It rests on an earlier decision: a node ignores frames of the kinds that are set aside for later releases, and keeps records that it does not know.

3,000 operators cannot restart together, and some will go back. [Links already agree on a version](paths.md). Three things were missing.

- **Unknown frames** counted as malformed, and seventeen got their sender replaced. Kinds `40` to `7f` are now ignored, and count only
  as useless. Others stay malformed: a frame that must be understood needs a version or a feature.
- **Unknown records** counted as damage, so a rollback would have voided every client's cursor. They are now kept as they are.
  So an addition needs no new format, and a second number for "the oldest release that can read this" would say nothing more.
- **`config check`** passed a directory that `run` then refused. Both now ask one function.

The one migration so far is from 0.1.0. Its records are the same, but its blocks' headers no longer parse, and only their
producers could sign new ones. Refusing the directory made operators wipe it, and with it went the cursors, the cut-offs and the
memory of what was signed. Now it is pruned up to its newest height, in one rewrite of the log. A test cuts the power at every step,
and another starts from a log that 0.1.0 itself wrote.

The first test of a rolling upgrade took six processes to a next release and back, the producer too, under two blocks of 1 MiB a second.
There is no next release, so this build plays it: it offers one more version, and the test writes a record of an unknown kind
before each rollback. That shows the mechanism, and not that a real change will use it well.
Run twice on an 8-core machine, over loopback and with an earlier build as the old release, it delivered each of 35 blocks once
at every node, and every cursor went on. By the nodes' own estimates the slowest live block took 81 and 205 ms.

## From 0.3.0 to 0.4.0

These two do not link, so the changelog has numbered steps, and `audit/release_upgrade.py` follows them with both real binaries.
Earlier checks each took one part: a sole producer's cursors, or a cut-off. This one has a hidden producer, sentries, a follower and a cut-off together,
under each of the three schedules, and 0.3.0's Python client follows throughout. The upgrade begins right after a 201, and three nodes of eight are killed rather than stopped.
Then a relay and the hidden producer lose their disks. It takes about 20 s, and found no fault.

One guess was wrong. We thought that 0.3.0's settings could lack `data_dir` under its unit, which passed `--data-dir`. It always required the line, so step 2 only checks its value.

Also checked once, against `9de79311`: its examples, doc examples, audit embedder and simplex integration pass `cargo check` against these crates.
Its 210 flags and variables, and every path and field of its `openapi.json`, still exist. None of its 115 scenario files is newly refused.

## Without a halt, from 0.6.0

The mechanism above was never used: all five releases needed every node at once. An outside operator found why it could not have worked.
The agreed version reached only the status page. Direct datagrams took their key from the oldest link version, so the first release to drop one lost half of all votes.
Nobody could choose a height for a new coding, and a start migrated the disk without asking.

| Part | Chosen | Not chosen |
|---|---|---|
| Links | `Protocol` lays out each control packet, and whoever writes a frame has the neighbour's version. | A general translator between versions. There is nothing to translate yet. |
| Direct datagrams | A constant of their own in the key, still 14, so no byte changed. A change takes three releases. | A version byte. It would save one failed decryption during a change, and cost a byte for ever. |
| Formats | The producer's host names a height. A newer format needs 95 % of the stake, by the members' reports. | The roster, since old nodes refuse unknown fields. Solana's rising share of blocks: a host can do that with this call. |
| Several switches | A later one replaces one that is still to come. | A list. Putting a switch off would take two calls, and the list needs a bound. |
| The disk | A start keeps the last release's format. `rhizome migrate --commit` runs on a stopped node. | A commit over HTTP. Each later migration would have to work beside a running store. |
| A roll-back with blocks in a new format | The start is refused, and names the format. | Skipping them, as the code did. A witness would then deny blocks that it has confirmed. |

The 95 % was not measured. It leaves a consensus 28 of its 33 points for other faults. The share is checked at the call, and not again at the height.

### The second build

One build that claims a further version shows nothing, since both ends still write the same bytes. The cargo feature `next-release` makes a build that really differs:
version 15 puts a control packet's report after its frames, and format 3 reverses the coefficients' bytes. Its disk format 12 differs only in the label, so the test also appends a record of an unknown kind.

| Way to a second build | Cost | Why not |
|---|---|---|
| A feature, unoptimised and without the lab | About 4 core-minutes from nothing, on a busy machine | Chosen |
| A `--cfg` | Not measured | Set by `RUSTFLAGS`, it can share no built dependency with any other build. |
| A patch on a copy of the tree | The same as the feature | It goes stale with every edit nearby. |
| The last release, from git | A full build | 0.5.0 does not link. From 0.7.0 on, `RHIZOME_PREVIOUS` does this before a release. |

All on real processes, on three cores, one run each:

- 40 nodes went to the next build, five back on their disks, and all to format 3. At each stage the block arrived with all 38 votes, and nobody was cut off.
- 20 nodes that speak only version 15 ran beside 20 that speak 14 and 15. All 39 votes arrived on either side, where half used to vanish.
- CI's three tests and the three of `PUT /v1/format` take 35 s together, and 42 s of CPU.
- A switch takes 12 ms over HTTP and from Python, which includes its sync, and 49 ms by the command: the medians of 30, in a test build. A commit beside 1,000 blocks took 139 ms.

Two guesses were wrong. A switch counted as past once the position had "reached" its height, but a sole producer's position has reached every height, so such a switch could not be put off.
And the refusal of unknown formats took any bytes that are no header for one. It now wants the record's height in them.

### From 0.5.0

`audit/release_upgrade.py` followed the changelog with both real binaries, in three networks of eight nodes, one with a remote signer. Each kept its 20 blocks, its cursors and its cut-offs, also through the producers' wider entries.
The two tests of `upgrade_at_once.rs` that restart nodes under load passed from 0.5.0's binary too.

### Less to carry

A directory from before epochs had two rules for the founding. The one for 0.3.0 rebuilt its juries, so that a part of a network could confirm blocks while the rest was away. It is gone, with Z2, Z7 and LD6.
The other waits for all public members but one, takes a few lines, and now serves both. Deleting it too would let such a directory pass for an empty one, and a founding could then deny a block that only three disks have.
The names that 0.4.0's witnesses still owed stay for the same reason.
