# T20. Two producers both get a 201 once the first has lost its disk

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Under `schedule = "any"`, among three members, or with a list of witnesses for each producer. No witness was faulty. With lists a node also said 404. Real processes, 3 runs of 3 each.

**Cause.** [T1](t01-two-producers-confirm-one-height.md)'s majority of the jury counted the producer's own disk, so two majorities could meet only there.

**Fix.** It no longer counts, except that a height's only producer among three members still needs one copy.

**Test.** `two_producers_confirm_no_height_twice_although_the_first_loses_its_disk` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** Three members of which two may sign a height must all be up for a 201. A producer with a list of its own needs one juror more. With the default witnesses and four members or more, nothing changes.
