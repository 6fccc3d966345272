# Y4. Valid manifests of a neighbour's own blocks can take a core

**Status:** fixed. **Found by:** a tester of the link and the rations.

**How it showed.** Each of four members had a node open about 15 relayed transfers a second, under headers of 16 MiB that it had signed itself, and sent all their manifests and no piece.
The node used 1.19, 0.97 and 1.03 cores, against 0.08 with the four idle and 0.54 with one attacker (real processes, with debug assertions).

**Cause.** A neighbour may have 512 manifests checked at once. That bounds a queue and not a rate, and these checks went before every batch of pieces.

**Fix.** Manifests of blocks that are not listed have a ration for each neighbour's key: 256 at once, then 200 a second. Each generation that the neighbour completes
gives one back, so a block that really comes is not slowed. An honest relay's ration can be used up by what it passes on for an attacker. So it is not blamed for the excess,
and a manifest is checked in any case once over half of its generation's pieces have come. These checks go after the batches.

**Test.** In `crates/rhizome-lab/tests/fuzz/busy.rs`: `a_neighbour_has_only_so_many_manifests_of_relayed_blocks_checked_in_a_second`, `a_batch_goes_before_the_manifests_of_relayed_blocks`,
`a_relayed_block_whose_pieces_come_never_waits_for_the_ration_of_manifests` and `a_neighbour_that_has_used_up_its_ration_of_manifests_stays_and_can_still_send_blocks`.
The attacker is now the lab's `notary`. Among seven real processes with four of them, the victim used 0.18 to 0.21 cores while it read 12,400 to 13,900 manifests a second, and 0.02 without them (with debug assertions).
There is no figure from before the fix to set beside this. One was taken, but a tester of the link and the store found it invalid: the old binary expels this attacker for frames that it does not know.

**Cost.** By reading: a block by hash takes a round trip more for each generation while its sender's ration is used up. An attacker can still buy a check with 17 pieces, which its line bounds.
Manifests of listed blocks have no such ration, since a hostile producer could use up that of an honest relay and so delay live blocks. Its turns bound those.
