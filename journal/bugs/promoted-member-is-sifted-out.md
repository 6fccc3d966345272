# Sifting deletes a member that is made a producer without generators

**Status:** fixed. **Found by:** a tester of the clients of 0.6.0.

**How it showed.** The others took a roster without that member and its stake, and its own node refused the roster.

**Cause.** The member's last entry got `producer = true` too, and so failed in turn.

**Fix.** A last entry that was a relay's stays one, with the new stake. One that is no longer a producer's loses its generators, signers and list.

**Test.** `a_member_that_is_made_a_producer_without_generators_stays_a_relay` in `crates/rhizome/tests/processes/sifting.rs`.
