# A hostile follower keeps another follower of its pin unready

**Status:** fixed. **Found by:** a review of [the tallies](../tallies.md).

**How it showed.** Simulated, two followers had the same sole pin. One cancelled every other block, as did all relays. The other sent ten canvasses a second, about the same 256 heights in turn.
Of 30 s, the first was unready for 24.3 to 24.4 s among 64 members, for 0.4 to 0.7 s among 32, and never among 8 (four seeds). Without the canvasses it stayed ready among 64. The pin always did.

**Cause.** A pin's questions take turns by height, and not by asker. A full round is four requests to each witness, and each request adds 6 ms to the pause after it. Among 64 that is 1.5 s.
The honest follower's heights wait behind several such rounds, and a vote counts for only 5 s.

**Fix.**

- Askers take turns: a round has the first height of each, then the second of each, and so on. The pin itself is one of them.
- A round has one request for each witness, or up to four if the ration has been saved up. The rate and the burst are as before, but the wait after a round is 0.4 s among 64.
- Of one asker's heights, the one that it has asked about most often goes first. So the turns that a pin of the second tier gives hold at its own pin too.
- A question goes out with the most hops of those who still wait. A follower that asked a pin of the second tier about the *same* heights, with too few hops to reach the witnesses, kept the other unready for 8.2 s of 30.
  To do this only for neighbours left 5.7 s, since the pin's own questions suffered too.

**Test.** The three from `nor_does_a_follower_that_asks_the_same_pin_about_many_heights` on, in `worst_cases/canvasses.rs`. In each the follower is never unready.
Two earlier scenes showed nothing. Where only the follower cancelled, and the other asked about ever new heights, it stayed ready. Where the pin cancelled too, no tally was needed.

**Cost.** Beside k greedy askers, a follower gets one part in k + 1 of the ration. One that needs more than that can still be unready.
