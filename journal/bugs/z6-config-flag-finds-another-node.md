# Z6. `--config` of a leaver reloads, reports on and publishes at another node

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** Once the node at port 7403 had left the roster, commands with its settings acted on the node at 7400.

**Cause.** The address came from the roster file, and the key was compared only if that file was bad.

**Fix.** A command that has only settings always compares the key. The node notes its API's address in `api-address`, and the command tries that next, so the unit's reload still reaches a leaver.

**Test.** `settings_lead_a_command_to_their_own_node_or_to_none` in `crates/rhizome/tests/processes/impostors.rs`.

**Cost.** One more round trip for each request, and one more file.
