# JN18. Attestations name a set of witnesses and no epoch

**Status:** open, by reading alone. No test or script shows it yet. **Found by:** [a second reading](../second-reading-0.6.md).

**How it showed.** By reading only. If the same set serves in two epochs, an open follower counts votes of both together, which members never do.

**Why handovers are safe** (model-labelled, not tested). Let a block be confirmed in epoch *k* before the follower drew its nonce. Take the sound attesters of a set *S* that list nothing at its height.

- One that is in office in an epoch after *k* has copied the block or closed the height, and lists it. So each is in office in an epoch up to *k*.
- Let *m* be the last epoch up to *k* that *S* serves in. If *m* is *k*, a quorum of *S* have stored the block. Otherwise a quorum of *S* have left *m*, and a sound witness never goes back to *m* or an earlier epoch.

Either way those attesters are outside one quorum of *S*, exactly as within one epoch. So a false 404 still takes a faulty third of *S*, and a false "ready" a sixth.
What differs is whose faults add up: those of all epochs that *S* serves in, as far as the witnesses are still faulty when they sign.

**What that argument leaves open.**

- After a refounding from *S* to others, a quorum of *S* may return on the old roster, and be in office again. A follower whose roster wishes for *S* once more would take their word, and could deny a block with no liar about.
- A staked `Transport` that has heard of no epoch signs under the same office. Members reject its vote and a follower counts it, so its seat counts among the faulty ones.
- The names that witnesses sign for [OF1](of1-losers-header-costs-an-open-follower-a-block.md) have no epoch and no nonce either. No failure was constructed from that.

**What a change would cost.** The office is signed, so an epoch in it would part new followers from witnesses of 0.6.0. A follower would also have to learn which epoch to expect.
