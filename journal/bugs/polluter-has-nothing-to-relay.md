# The disk stories of `cut-off` fail now and then, because the polluter has nothing to relay

**Status:** fixed, in the test. **Found by:** a developer.

**How it showed.** Under load, `cut_off_on_a_full_disk_after_a_kill` of `audit/power_cases.py` failed in its set-up about once in 57 runs: "the polluter was never cut off". Three more stories share that set-up.

**Cause.** The set-up relied on luck. A block of 500 kB has 12 generations, so it uses only stripes 0 to 11. The producer moves stripes from the lowest up, and the two relays had just restarted,
so the order of their adverts decided who was left with those. If the victim was the first hop of all 12, it needed nothing from the polluter, and nothing moved the stripes again.
In a run that showed it, the polluter testified to no bad piece in 98 blocks, and the victim counted none. The polluter had full trust and was the first hop of 13 to 16 stripes, all unused.
So no bad piece went unpunished, and the returning node was not shunned.

**Fix.** From height 20 the set-up publishes 1.5 MB, which uses all 32 stripes. The producer leaves the polluter some, and the victim has no other parent for those.
The earlier blocks, the faults, the waits and the assertions are the same. The node is unchanged.

**Test.** All on real processes. With a build that was altered to give the victim the lowest 16 stripes, all four stories failed in their set-up before the change. After it, 16 of 16 runs went as expected,
and so did 16 with only one stripe left to the polluter. With the true build the story held in 240 of 240 runs under load, and 3 of those needed the larger block.
It still finds [S3](s03-full-disk-is-final.md) in `767bc62`, in 4 of 4 runs, and in 4 of 4 with a polluter that waits for height 20.

**Cost.** About 4 s more in the runs that need the larger block.
