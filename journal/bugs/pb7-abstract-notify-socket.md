# PB7. An abstract `NOTIFY_SOCKET` is never told anything

**Status:** fixed. **Found by:** the outside tester of other projects' faults.

**How it showed.** A manager whose socket began with `@` got no `READY=1`.

**Cause.** The name was taken for a path.

**Fix.** A leading `@` means the abstract namespace.

**Test.** `a_service_manager_with_an_abstract_socket_hears_of_the_start` in `crates/rhizome/tests/processes/monitoring.rs`.

**Cost.** None.
