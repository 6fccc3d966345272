# DN2. While their share is full, admitted messages are lost on lossy paths

**Status:** fixed. **Found by:** a tester of the fixes to searches and messages, on real processes. No release had it.

**How it showed.** A member with an uplink of 20 Mbit/s sent messages of 30 KB to three of its seven peers, which were behind 30 % loss. Of about 830 that got 202, 129 to 209 never arrived.

**Cause.** The fix of [PB5](pb5-repeats-take-the-uplink.md) charged a message by the links' mean loss, and left all further parts a sixteenth of a full share. Messages expired while their repairs waited, and more were admitted.

**Fix.** That fix is undone, so repairs wait for no share. Charging by the addressee's loss was not built: second rounds, and loss that is not yet measured, would still have to fit the sixteenth.

**Test.** `votes_that_fill_the_share_arrive_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`. Without the fix a member got 102 of 193.

**Cost.** PB5 was open again, until a second fix that delays no repair to a member which answers.
