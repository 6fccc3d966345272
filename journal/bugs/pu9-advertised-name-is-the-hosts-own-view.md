# PU9. A name in `advertise` is looked up only by the member's own host

**Status:** open. No fix has been tried yet. **Found by:** an outside tester of 0.6.0, on real processes.

**How it shows.** A member advertises a name that its own host finds at 127.0.1.1, as Debian does for its own name. Nobody follows it, and it says `ready and healthy`. A private address does the same.

**Cause.** A report carries IP addresses, and only literal ones are checked against what others would try.

**Cure to try.** Check the outcome of the look-up, and show it in `status`. For the others to follow, a report must carry the name.

**Test.** `a_member_is_followed_to_a_name_that_its_own_host_finds_elsewhere` in `crates/rhizome-lab/tests/control_plane/known_issues.rs` is expected to fail.
