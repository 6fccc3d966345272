# ME3. A node with hiccups catches up more slowly, and can get gaps

**Status:** open. **Found by:** a tester of [CP2](cp2-catch-up-starves-live-blocks.md)'s fix, on real processes.

**How it showed.** A wiped node was stopped for 120 ms in every 600, on a chain of ten blocks a second. It had the newest 64 after 8.6 and 11.1 s, and in a third run got 13 gaps. Before the fix it took 5.3 to 7.4 s, with no gap.

**Cause.** By reading: such a node counts as starved however idle it is between its stalls. Then any live block is urgent, and missed ones give way even if they are about to be pruned.

**Fix.** None yet. The fixes of CP2 and CP3 stay, since without them a starved node lost its links and got 134 gaps. Left to try: a block that is about to be pruned does not give way.

**Test.** None yet.

**Cost.** None.
