# A member that keeps no blocks by time stays unready after a burst

**Status:** open. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** In seed 223,395 a member was down during a long burst by two producers. The chain then stood still, and a minute after the last fault the member was not ready. It lacked scattered heights, 90 to 170 below the newest. No block was lost.

**Likely cause.** "Ready" needs the newest 64 heights that are not entered, besides the newest 64 that are. With `retain_seconds = 0`, entered heights use up the window of [witnessed](../witnessed.md) ones, so older heights of the other kind find no place. Nodes with the default setting already leave the entered ones out.

**Cure.** [A patch](../../prototypes/unentered-places.patch) against `a8caaca5` does so for every node, and the seed then passes. No other test was run with it, so it was not taken.

**Test.** `MIXES=223395..223396 cargo test -p rhizome-lab --test control_plane long_histories` fails on 1ad98b49.
