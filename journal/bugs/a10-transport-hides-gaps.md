# A10. A `Transport` reports no gaps

**Status:** fixed. **Found by:** outside review, by reading.

**How it showed.** A program that listened to `Events` could wait for ever for a height that the window had passed. Only a counter rose.

**Cause.** There was no such event.

**Fix.** `Event::Gap`. A gap also ends where a sole producer's header excludes the heights, as at a node.

**Test.** `each_height_that_a_latecomer_has_missed_is_in_one_gap` in `crates/rhizome-transport/tests/events.rs`.

**Cost.** A `match` on `Event` with no wildcard needs another arm.
