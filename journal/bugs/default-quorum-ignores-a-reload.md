# The default `publish_quorum` does not follow a reloaded roster

**Status:** fixed. **Found by:** a developer.

**How it showed.** A node started among seven members and reloaded a roster of four. With two of the other three up it stayed unready, although a restart made it ready. After growth it kept too low a number.

**Cause.** The default was worked out at the start, and then looked like a setting.

**Fix.** The setting stays unset all the way to the mesh, which works the default out for each roster.

**Test.** `the_default_quorum_follows_a_roster_that_shrinks` in `crates/rhizome/tests/processes/membership.rs`, on real processes.

**Cost.** API: `publish_quorum` is an `Option` in the `Config` of the mesh and of the node.
