# TL1. A repeated `publish` confirms the same bytes at two heights

**Status:** fixed. **Found by:** a second tester of the fixes to the clients.

**How it showed.** The command was killed just after its upload through a tunnel, and run again. In 8 of 48 rounds the bytes got a second height.

**Cause.** It read the list of the node's own blocks before the status. A block that was delivered between the two raised the next height, and was not in the list.

**Fix.** The height comes from one status, and the list is read after that.

**Test.** `a_publish_finds_its_bytes_in_a_block_that_is_delivered_between_its_reads` in `crates/rhizome/tests/processes/commands.rs`.

**Cost.** One more request. If another block takes the height while the command waits, the command is refused.
