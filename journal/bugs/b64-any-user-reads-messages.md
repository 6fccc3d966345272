# B64. Any local user can read a node's messages

**Status:** fixed for messages. **Found by:** the project itself, with a script by the outside tester of the guards.

**How it showed.** The user `nobody` read a message that was sent to that member alone.

**Cause.** The guard went by the method, and took every read for harmless.

**Fix.** Reading messages needs the token, unless the node has `api_open`. Blocks go to every node, and stay readable on loopback. So a stranger's slow reads of blocks can still make others `busy`.

**Test.** `reading_messages_needs_the_token_unless_the_api_is_open` in `crates/rhizome/tests/processes/token.rs`.

**Cost.** A reader that was written for 0.4.0 must send the token.
