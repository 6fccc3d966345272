# On a fast chain, a remote node that has fallen a second behind stays there

**Status:** fixed. **Found by:** a developer, who tried an outage on a profile.

**How it showed.** Simulated, many-proposers among 30 nodes, of which two were paused for 2 s. One was 100 ms from every neighbour. It took 1.1 to 1.9 s for most
blocks until the load ended, and received 2.7 times their bytes.

**Cause.** As a block's deadline nears, a sender repeats a peer's last eight generations without waiting a round trip (S8). A block of 256 KiB has only seven. So a node that
was a second behind got every block twice, which filled its line and kept it a second behind.

We first blamed requests that timed out and moved, and counted surplus towards a full downlink, which stops timeouts. The moves ended, the node stayed 1.2 to 1.4 s behind, and we dropped that change.

**Fix.** A small block is not repeated early to a peer whose grant says that its line has been full.

**Test.** `a_remote_node_that_was_paused_gets_back_in_step_while_the_load_lasts`. The node is now back at 250 ms about 2 s after it resumes, and receives 1.7 times the bytes.

**Cost.** Over a line with a limit, a small block's burst that is lost whole waits a round trip for its repair.
