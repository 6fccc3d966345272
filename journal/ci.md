# CI on all cores

**The problem.** `.ci/run` took 37 to 48 minutes from cold on 32 cores. Its steps ran in turn, `cargo test` ran 29 binaries in turn, and a test of 17 seeds used one core. The aim was 15 minutes with every test, seed and limit kept.

## What each step costs

"Before" is a reviewer's estimate of the old run. "CPU" is from one run of the new script in a fresh clone, on real processes, while other work kept the 32 cores at a load of 80 to 220.
That run's times by the clock say nothing of an idle machine, and crowded caches have probably raised its CPU times.

| Step | Before, minutes by the clock | CPU, core-minutes |
|---|--:|--:|
| Build the tests | 12-16 with the next three | 32 |
| Build the release | | 16 |
| Build simplex | | 19 |
| Clippy, rustdoc and the fuzz targets | | about 13 |
| Ordinary and long tests | 18-25 | over 230 |
| Baseline | 3 | over 102 |
| Disk stories | 3-4 | 4.5, in 143 s |
| Simplex's tests | | 1, in 51 s |
| Installing Chromium | | 0.3, in 35 s |

The run was ended before the baseline and nine tests had finished. The sum is over 420 core-minutes, so **32 cores need at least 13 minutes**, and the run is bound by CPU and no longer by its order.
Each 32 core-minutes of new tests add a minute. The largest tests are `no_scenario_file_breaks_a_promise` (over 30), `no_kind_of_attacker_does_harm_in_the_long_run` (over 25) and the second edition's mixes (13).
All tests on real processes take about 6. `target/ci/logs/test-times.txt` has every test's figures.

## The design

- **Everything starts as soon as what it needs is built.** Each build has a folder of its own, because cargo locks one.
- **One nextest pool,** longest first. nextest starts each test through `.ci/place`, so one pool can serve two sets of cores.
- **A quarter of the cores is reserved** for tests on real clocks, the disk stories and simplex. There the devnet's test of its defaults starts 8 nodes, as on any machine of 8 cores.
- **The baseline runs at idle priority on every core.** Real tests mostly wait, so a strict reserve would have wasted about 100 core-minutes, which the budget lacks.
- **Seeds go in waves,** each half as large as all before it. The test of an open bug stops at its first broken seed, and to start all 17 at once would play up to 16 for nothing. Waves waste at most half as many runs as were needed.
- **Long serial tests have a higher priority.** The kernel shares cores by thread, and several tests have a thread for every core. The overlay's 3,000 nodes take 232 s on one.

## What was tried

Each figure is CPU time on the busy machine, where two equal runs differed by up to 5 %.

| Change | Gain | Kept |
|---|---|---|
| No incremental build, no debug information, and no overflow checks in `curve25519-dalek` | 9 % in each of two tests, one run each | The first two, with `CI=true`. The third matters only where handshakes abound. |
| `opt-level = 3` on top of that | 8 % in one test, and a loss of 6 % in the other | No |
| A larger thread cache in glibc's allocator | None | No |
| Huge pages in glibc's allocator | 6 % in one test and none in another, three runs each | No |

The simulator's profile is flat: no function has over 10 %. glibc's allocator has 7 to 13 %, so mimalloc in the lab's tests is the next thing to try.

## Wrong guesses

- The ordinary tests were thought to wait on real clocks. Most of their time is CPU: `control_plane` alone takes 19 core-minutes.
- The examples were tested as programs without a harness, which nextest cannot list. Each now has a test that calls `main`.
- Idle priority seemed harmless. But a test read `/proc/PID/cmdline` of every process, and that waits for a lock which a starved thread can hold: up to 0.8 s for the baseline, against 5 ms for `stat`.
  The test failed once by missing its two seconds, probably for this reason. It now reads only the arguments of its own processes.
- The three tests of `baselines` were to join the run. Their build takes 20 core-minutes even at `opt-level = 1`, and one failed on the busy machine because its warm-up was too short there. `just rivals` runs them.

## With the epochs' tests

Two more runs did not show the 15 minutes. One in a fresh clone shared the 32 cores at a load of 100 to 150, and was ended after 28 minutes with 800 of 1,901 tests done.
In the other the tests alone took 25 minutes from a warm build, and some 340 core-minutes, for half of which the baseline had half of the cores. The baseline took 121 core-minutes, and not 80.
The tail is a few long simulations that use half a core each while others run, above all `future_turns_at_the_target_load_*`. Its `hopper.toml` has 400 nodes, and takes about 13 minutes of one thread, so it needs more threads before 15 minutes are in reach.

## Before 0.6.0

A run took 1,232 s on the idle machine. Its tests took 1,099 s and 25,886 s of CPU, so their 24 cores were full. The baseline ended 225 s before them, and left the reserved cores empty.
The release candidate's run took 1,377 s beside other work. [This patch](../prototypes/cheaper-ci.patch), against `cdc38cae`, has two changes that came too late for a whole run, and so are not in 0.6.0.

| Change | Gain |
|---|---|
| mimalloc in `simulator`, `attacks` and `control_plane` | 6 and 9 % of the CPU in two tests, one run each, with old and new sharing a core. Other cures lay between the two builds. |
| `nor_does_a_framer`, a tenth of the tests' CPU, runs in the idle time of every core | About 95 s, by calculation. |

A release build plays a run in 18 % less CPU than the tests' build, which bounds what other compiler settings could gain.

At `741dd54e`, from an empty build folder on an otherwise idle machine, a run took 1,643 s. Its tests took 32,000 s of CPU. So the aim of 25 minutes is not met reliably.
