# What was shown of the clients and the guards before 0.5.0

All runs were on real processes of becc1b65 or just after, in the optimised debug build, on a machine with two to six times as many runnable threads as cores.

## Every route at the limit of connections

Both tests of `crates/rhizome/tests/processes/siege.rs` passed, and CI runs both. 720 slow, idle, abandoning or oversized clients took each of 31 routes in turn, and then 2,160 took all at once.
The node peaked at 238 and 164 MiB. It confirmed and delivered during each siege of a read and during the mixed one, and after each siege of a change. Holders of the token can take every seat for changes while they stay.

## The scripts that first showed the bugs

Of 32 cases, 26 passed at once, and none showed its bug. The other six failed in their set-up.

| Case | Why | Then |
|---|---|---|
| Z7 | It needs a binary of 0.3.0. | Passed with one. |
| I3, RC7 | They read messages without the token, which is now refused. | Passed with the token. |
| PB5 | The busy machine sent too few messages. | Passed in a second run. |
| PB4 | It needs 20 blocks a second, and got 11 to 13 in two runs. A third, with a release build, failed in its set-up too. | Not shown. At that rate the producer had at most 275 MiB after 2,500 blocks. |
| GD1 | Its hand-made member is sent no votes, probably because it proves no address. | Not shown. `votes/tests/third_parties.rs` takes its place. |

## Fuzzing

[The targets](../fuzz/README.md#what-has-been-run) had had ten minutes of CPU each on earlier code, and were run again. None failed. libFuzzer saved some scripts of the two mesh targets as slow, while those had a quarter of a core or less. They were not examined.
