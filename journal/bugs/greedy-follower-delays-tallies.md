# A hostile follower keeps another follower of its pin unready

**Status:** open. **Found by:** a review of [the tallies](../tallies.md).

**How it showed.** Simulated, two followers had the same sole pin. One cancelled every other block, as did all relays. The other sent ten canvasses a second, about the same 256 heights in turn.
Of 30 s, the first was unready for 24.3 to 24.4 s among 64 members, for 0.4 to 0.7 s among 32, and never among 8 (four seeds). Without the canvasses it stayed ready among 64. The pin always did.

**Cause.** A pin's questions take turns by height, and not by asker. A full round is four requests to each witness, and each request adds 6 ms to the pause after it. Among 64 that is 1.5 s.
The honest follower's heights wait behind several such rounds, and a vote counts for only 5 s.

**Not fixed.** Askers should take turns, in shorter rounds. That changes the pace of every tally, so it needs the full tests.

**Test.** `nor_does_a_follower_that_asks_the_same_pin_about_many_heights`, in `worst_cases/canvasses.rs`, is expected to fail.
Two earlier scenes showed nothing. Where only the follower cancelled, and the other asked about ever new heights, it stayed ready. Where the pin cancelled too, no tally was needed.

**Cost.** Time only: no answer is wrong. The hostile node must be one that the pin's operator has pinned, and the victim must refuse a block. Remove that pin.
