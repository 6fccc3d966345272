# AB2. Deleting a mark frees no space at a running node

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** The manual says to delete `blocks/*.abandoned` or `*.spare` to free the space. The files of the blocks went only at a restart.

**Cause.** The node looked for deleted marks only while their room was full.

**Fix.** It looks at each listing of the folder, if it has any marks.

**Test.** `deleting_a_mark_frees_its_block_although_there_is_room` in the store.

**Cost.** A second listing of the folder every 3 s, at a producer that has marks.
