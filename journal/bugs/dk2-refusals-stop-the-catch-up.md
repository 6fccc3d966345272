# DK2 and RS1. A judge's refusals stop its node's catch-up

**Status:** fixed. **Found by:** two outside testers of 0.6.0, on real processes.

**How it showed.** A node whose judge refused every fifth or tenth block was away for about 25 s. Between 215 and 293 blocks that the judge admitted never came, and ended as gaps. Meanwhile it said `ready and healthy`.

**Cause.** A neighbour was asked for old headers only while at most 16 of its old ones waited in the gate. Refused headers stay until their heights are pruned. Those without a verdict counted alike.

**Fix.** That limit is gone. A height leaves the line once its header has come, and refused headers have a room of their own that covers the tail. See [the list of owed blocks](../owed-blocks.md).

**Test.** `refused_headers_keep_out_no_block_and_are_asked_for_once` and `nor_do_more_headers_without_a_verdict_*` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`.

**Cost.** The gate may hold a tail of refused headers. Where more headers lack a verdict than it holds, each neighbour is asked for 16 a second again.
