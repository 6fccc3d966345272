# O9. Clients report a wrong token as a dead node, and fail on a bad roster file

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** With a wrong token and a large block, `rhizome publish` said "no node answers" and the Python client tried for ever. With `--config` and a bad roster file, no command reached a node that was ready. The Python client also called saved blocks `missed`, which [U22](u22-python-skips-heights.md)'s fix cured.

**Cause.** The 401 came before the upload was read, so the client saw only a broken connection. The commands read the roster just to find the API's address.

**Fix.** A refused upload is read and dropped first, for up to 5 s. If the roster is bad, the commands use `api`, or else the usual address if the node there has the right key.

**Test.** `a_large_upload_with_the_wrong_token_is_told_so` and `a_bad_roster_file_hides_no_node_from_its_clients_and_leads_them_to_no_other` in `crates/rhizome/tests/processes/commands.rs`.

**Cost.** None.
