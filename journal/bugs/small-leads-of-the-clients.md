# Two small leads: a dry run that passes, and offload that stays on

**Status:** fixed. **Found by:** outside testers, by reading.

**How it showed.** A dry run of `PUT /v1/roster` passed while the roster file was missing, and the real call failed. `offload = false` left receive offload on for the second socket.

**Cause.** The dry run returned before it read the file. The second socket is made after the setting is applied.

**Fix.** The dry run reads the file, and the second socket follows the first.

**Test.** `a_dry_run_fails_as_the_real_call_does_*` in `crates/rhizome/tests/processes/roster_api.rs`, and `a_socket_without_offload_*` in `crates/rhizome-net/src/socket.rs`.

**Cost.** None.
