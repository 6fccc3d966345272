# B17. Heights that a producer skips across its restart are a gap

**Status:** open. **Found by:** [an audit](storm-gives-needless-gaps.md). The outside tester of the leads showed it on real processes.

**How it showed.** A sole producer confirmed 1 to 10, restarted or was cut off for 8 s, and went on at 20. Every node reported 11 to 19 as a gap.

**Cause.** Since [T2](t02-silent-gap-after-a-standby.md), a header skipped nothing across a restart or a lapse of the polls, because a standby might have signed there. Nodes then believed headers. Now [the witnesses prove each skip](../skips.md), and prove none over a confirmed block.

**Tried.** We ignored lapses, and let the first header after a start skip from the producer's last block. A backup looks the same, so [delivered blocks were then skipped with no gap](dn3-restored-producer-skips-delivered-blocks.md). That is worse, and we undid it.

**Why [numbered starts](../numbered-starts.md) do not cure it.** This is argued, and was not built. A skip says that no block was signed there, and the witnesses' proof covers only confirmed ones. So the rest depends on the producer.

- After a kill, its disk is just like [an image of a running node](image-of-a-running-producer-signs-again.md), which is what DN3's test restores. Any rule that skips in the one run hides delivered blocks in the other.
- After a clean stop or a cut, the producer knows its own key's blocks. But a standby with another key may have signed meanwhile, under a roster that this producer never had, and have reached only nodes that are now away.

A needless `gap` loses nothing, and a missing one hides blocks. So the gap stays.

**Test.** `a_skip_across_a_restart_or_a_cut_*` in `crates/rhizome-lab/tests/control_plane/skip_proofs.rs` is expected to fail.
