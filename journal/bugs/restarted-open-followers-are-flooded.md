# A narrow open follower is flooded when it restarts

**Status:** open. **Found by:** the one run of 10,000 [open followers](../open-followers.md#what-it-came-to).

**How it showed.** In `scenarios/profiles/fleet.toml`, simulated on seed 7001, `polite` broke at 357 downlinks. The eight worst were followers on 100 Mbit/s that had restarted, and dropped 53 to 61 % while they caught up. All had caught up within 4.9 s.

**Cause.** Not traced. The same load breaks `polite` with the followers as members.

**Fix.** None.

**Test.** None.

**Still open.** It costs bytes for a few seconds, and no block.
