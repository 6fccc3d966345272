# ME3. A node with hiccups catches up more slowly, and can get gaps

**Status:** open. **Found by:** a tester of [CP2](cp2-catch-up-starves-live-blocks.md)'s fix, on real processes.

**How it showed.** A wiped node was stopped for 120 ms in every 600, on a chain of ten blocks a second. It had the newest 64 after 8.6 and 11.1 s, and in a third run got 13 gaps. Before the fix it took 5.3 to 7.4 s, with no gap. At 105 ms each way it got 22 to 25 gaps in three runs, and none before.

**Cause.** By reading: such a node counts as starved however idle it is between its stalls. Then any live block is urgent, and missed ones give way even if they are about to be pruned.

**Fix.** None yet. The fixes of CP2 and CP3 stay, since without them a starved node lost its links and got 134 gaps.

**Tried,** on real processes at 105 ms and on a busy machine. With no change there were 24 gaps.

| Change | Gaps |
|---|--:|
| The fetcher's rules for starved nodes off on fast chains | 21 |
| That, and all holders invited | 22 |
| All holders invited, and repeats of feedback not put off | 25 |
| The fetcher's rules off, and repeats not put off | 1 |
| All of those rules only once stalls take a quarter of the time | 0, 11 and 22 |

So the fetcher's rules and the repeats each cause it. The last row is the likeliest cure, but its threshold is too near this case. Also left to try: a block that is about to be pruned does not give way.

**Test.** None yet.

**Cost.** None.
