# Asking for names when a block does not come

**A node that cannot get a block which members hold asks them for its name, and fetches it by hash.** So no dispute, and no other node's cancel, need excuse a missing block.

**The problem.** Inventories and polls speak only of heights. To a node, a confirmed block that does not come looked just like a dud whose rival was confirmed.
Waiting let any equivocator [keep it unready](bugs/c17-equivocation-keeps-a-node-unready.md), so it stopped waiting, and was [ready with neither block](bugs/t25-ready-at-a-disputed-height.md).
It [never took the rival](bugs/dead-header-blocks-its-rival.md). And a cancel took a block out of its holder's answers, so a node was [ready without one that all had cancelled](bugs/fetched-block-stays-cancelled.md).

## What was chosen

The options below were weighed by reasoning, and not built, unless the text says so.

**The polls start an inquiry, and failure alone does not.** A height is *stuck* if it is disputed, has failed twice, or no neighbour offers it after a second. The node asks only if the answers that list a stuck height keep a quorum from agreeing.
Asking after every failure would let one dud draw a request from each of 3,000 nodes to each of 64 witnesses. Asking only for a height that most members hold was the first plan, and is wrong:
different minorities may each hold another dead proposal, and together they are every quorum.

**The header gives way when the rival is whole, and not when the votes are in.** Dropping the first header at once would open the height to the same dud again. And a node that is cut off just then would have neither header.
It also needs over half to name other blocks, and must have handed nothing to its disk. Those two conditions are the two bugs of the earlier try: a node that was cut off with the loser gave up the confirmed block, and a witness whose disk hung gave a receipt for the wrong one.

**With fewer than that, the rival comes as one does by hash.** If four of eight hold it, neither they nor the other four are a quorum, and an equivocator can arrange that at every turn. So once over half have answered, the node fetches the block that most name,
keeps its first header, and gives no receipt. If that block does not come it tries the next, since two liars can outnumber the holders of each of many rivals.
The node has the height only [once its host has stored that block](bugs/ready-before-the-rival-is-stored.md).

**A pin's rival is [no vote](bugs/pins-rival-outvotes-the-confirmed-block.md).** Any client of the pin can have a loser fetched.

**Three things still excuse a height.** The node's own host has cancelled the named block, or its judge refuses it. The node has delivered another and lost the file. Or the named block is the very one that has failed its hash here, which only its producer can cause.

## What it costs

- A node that returns fetches dead proposals which members had stored before they cancelled them, unless its own host cancels them too.
- After an equivocation a node has about 3 s between the poll that shows the block and the end of its readiness. A rival that takes longer to come leaves it unready meanwhile.
- A rival that came with no majority is served only by hash.
- A mesh with no fault sends no request for names, and nor does a dud that nobody holds cause one.
