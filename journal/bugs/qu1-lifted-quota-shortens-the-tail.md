# QU1. A quota that was lifted makes gaps, and shortens the tail for half an hour

**Status:** partly fixed. **Found by:** an outside tester of the fix of [PU4](pu4-young-blocks-use-up-the-inodes.md), on real processes.

**How it showed.** Writes got `EDQUOT` for 70 s. Afterwards, with 125 GiB free, about 880 confirmed blocks became gaps, and the node kept 170 blocks where the others kept 1,750.

**Cause.** A minute of refusals set the allowance to half of what was stored, for half an hour. The newest blocks filled that, so the missed heights below them were closed unfetched.

**Fix.** A quota closes a missed height only while it is refusing writes, and is forgotten once the node has stored more than it did then.

**Test.** `a_quota_that_has_been_lifted_closes_no_height` in `crates/rhizome-lab/tests/control_plane/keeping.rs`.

**Cost.** Under a true quota, a node that lacks old blocks runs into it again before it gives those up.

**Still open.** A node that has missed few blocks never stores more than before, and so keeps the shorter tail for that half hour, or until a restart. `nor_does_it_shorten_the_tail` is expected to fail.
The tester's leads were not tried: a quota goes unnoticed if writes are over 10 s apart, and a small disk that runs full may stall for two minutes.
