# With two witnesses, a producer and its standby both get a 201 at one height

**Status:** fixed. **Found by:** a tester of the operator's changes.

**How it showed.** Both listed the same two witnesses, or had the same two sentries. In the middle of the reloads that swapped them, each got a 201 from one. No fault. Real processes, 3 runs of 3.

**Cause.** One of two receipts sufficed, so that three nodes could spare one. That is safe only if the producer has heard of every other signer.

**Fix.** It suffices only if the roster has no other member.

**Test.** `a_producer_and_its_standby_do_not_confirm_*` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** In a roster of four or more, a producer with two witnesses confirms nothing while one is down. A jury of two already left nodes unready then, but two hidden sentries that are its witnesses could spare one.
