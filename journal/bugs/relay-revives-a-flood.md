# A relay revived a flood that was over, at its asker's expense

**Status:** fixed. **Found by:** the test below, once other work had shifted the nodes' timers.

**How it showed.** A node asked for 16 blocks by hash while their holder was out for 0.7 s. The last one did not come within 5 s.

**Cause.** A node passes a flooded query on three times, but not while it holds the block. A relay that got the block quickly kept a copy unsent, and sent it 1.6 s later, when the block
left its memory. Its neighbours had forgotten the flood, charged the asker again, and sent it back. That cost the asker two floods at its only neighbour, or 0.5 s.

**Fix.** Unsent copies of a flood lapse after 1.5 s, the time for which neighbours remember it.

**Test.** `a_short_outage_of_the_holder_does_not_hide_its_blocks`, which now starts at 20 phases of the timers. Before the fix, two of the six that we tried failed.

**Cost.** None known.
