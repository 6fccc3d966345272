# The documents do not say that a kill loses the trace that is due

**Status:** fixed. **Found by:** a tester.

**How it showed.** Two blocks were late within a minute. After a clean stop both had their traces. After a kill the second had none. Real processes, once each.

**Cause.** A node writes at most one file a minute, as `docs/explain.md` says. But `docs/node.md` spoke of "the last eight late blocks".

**Fix.** Both pages now say what is kept. The limit stays: a file for each late block would write 4 MiB every 3 s on a node that is already behind.

**Test.** None: only the pages have changed.
