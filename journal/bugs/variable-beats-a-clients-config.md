# `RHIZOME_API` beats a client's `--config`

**Status:** fixed. **Found by:** a developer.

**How it showed.** With the variable set, `rhizome status --config FILE` spoke to the variable's node and said nothing of it. `publish` and `reload` find their node in the same way.

**Cause.** The parser merged flags and variables, and any address beat any settings file.

**Fix.** A client reads the variables itself, and settings that are named by a flag beat them. `rhizome run` is as it was: there a variable beats the file, as documented.

**Test.** `the_settings_that_a_clients_flag_names_beat_its_variables` in `crates/rhizome/tests/processes/commands.rs`, on real processes.

**Cost.** A node whose API was moved by `RHIZOME_API` is not found by `--config`. Leave that flag out, or give `--api`.
A token in the settings that `--config` names now beats `RHIZOME_API_TOKEN_FILE` too, as a tester of the link and the store found. If the node has its token from that variable, give the client `--api-token-file`.
