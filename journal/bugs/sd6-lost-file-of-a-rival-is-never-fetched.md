# SD6. The lost file of a rival is not fetched again

**Status:** fixed. **Found by:** the outside tester of disks.

**How it showed.** A node had delivered a loser, and then the confirmed block by hash. It started without the second file. After 75 s the file was not back, and the node was ready with `damaged` and `file_errors` empty. Real processes.

**Cause.** The node's checks looked only at a height's own block, and the mesh had no notion of a lost rival.

**Fix.** The node checks the files of rivals too. The mesh seeks a lost one by hash, at intervals that grow to 64 s, until it is back, cancelled or pruned.

**Test.** `the_lost_file_of_a_confirmed_rival_is_fetched_again` in `crates/rhizome-lab/tests/control_plane/rivals.rs`.

**Cost.** A search a minute for each lost rival that nobody has. The node stays ready meanwhile, since such a block may be a loser that exists nowhere else.
