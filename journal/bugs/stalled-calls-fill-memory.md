# Stalled calls and unread answers take a node past 1 GiB

**Status:** fixed. **Found by:** a test that misuses every route.

**How it showed.** 720 holders of the token each sent all but the last byte of 2 MiB to `cancel`, and the node had 1,079 MiB. Real processes, one run.

**Cause.** Only blocks, rosters and messages took room. By reading, nothing counted the other bodies, long answers such as traces, a stream's copy of the log, or a fetched block while it waited for room. A reader of a beginning held a whole chunk.

**Fix.** `api/budget.rs` has a part for each use, and the build fails if they exceed 704 MiB together. One pool was the other choice, and would let a stranger's reads refuse the producer's uploads.
What is in memory already takes its room at once, or is refused. A beginning comes in parts of 64 KiB. The same test now peaks at 239 MiB.

**Test.** `crates/rhizome/tests/processes/siege.rs`. Its nodes are new, so their traces and logs are short.

**Cost.** A long answer or a block from the mesh can get 503 `busy` without a wait. The kernel's socket buffers are not counted, nor is a valid roster once it is parsed. Three `PUT`s of 65,503 members took an idle node from 66 to 238 MiB (real, one run).
