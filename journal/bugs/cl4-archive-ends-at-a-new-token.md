# CL4. The Python archive ends after its node has made a new token

**Status:** fixed. **Found by:** the outside tester of the clients, on real processes of 0.4.0.

**How it showed.** `client.py archive` had its node's token file in `RHIZOME_API_TOKEN_FILE`, and the node lost its disk. The archive exited when it was first asked for a block, so a fetch of that block by hash got 404.

**Cause.** The client read the file once. Archiving needs no token, so nothing showed earlier.

**Fix.** Since [TK3](tk3-failed-proof-is-believed.md), the client reads the file for each request.

**Test.** It has none of its own. The tester's script passed in three real runs of three: the fetch got 200, and the archive went on.

**Cost.** One read of a small file for each request.
