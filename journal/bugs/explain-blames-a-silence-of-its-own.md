# `explain` blames a neighbour for a silence that did not happen

**Status:** fixed. **Found by:** a tester.

**How it showed.** A node was paused for 440 ms in mid-block. Besides the pause, `explain` showed a silence of about 450 ms for 5 blocks of 25. For 3 it said that a sound neighbour "fell silent". Real processes.

**Cause.** After the pause the node sampled its links while that neighbour's packets still waited in its socket.

**Fix.** A silence counts only up to the time through which the node has read its socket.

**Test.** `a_neighbour_is_not_silent_for_the_time_that_this_node_has_left_its_socket_unread` in `crates/rhizome-multicast/src/sampler.rs`. The same case then showed no silence for any of 25 blocks.

**Cost.** None. No decision depends on the samples.
