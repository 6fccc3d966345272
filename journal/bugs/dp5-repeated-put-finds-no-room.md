# DP5. With over about 128 `PUT`s under way, one stall leaves hundreds of heights empty

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** A client sent 100 blocks a second in order, and repeated each 503 after 0.2 s. One sync took 2.5 s, and 440 of 998 heights got 503 and then 410. At 40 a second none did. With no fault, 160 callers behind `uplink_mbit = 100` lost 370 of 656 heights.

**Cause.** Only 64 calls reach the packet thread (`MAX_CALLS` in the transport's `runtime/engine.rs`). When the line refuses those, the next 64 take their permits and wait for the refused heights' places. The repeats queue behind them until the places expire. By reading, an upload that waits for a lower one keeps its room in the same way.

**Cure to try.** Let a call whose height has a place pass the semaphore, or refuse the higher calls too while a lower place is open. See [the one rule for places](refused-put-is-overtaken.md).

**Test.** `hundreds_of_calls_that_a_stall_has_refused_keep_their_places` in `crates/rhizome-transport/tests/places.rs`, an expected failure.
