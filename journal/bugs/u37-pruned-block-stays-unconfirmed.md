# U37. A repeated `PUT` of a block that the witnesses have pruned says `unconfirmed` for ever

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** A producer kept more blocks than its witnesses. An old confirmed block that was put again got 503 `unconfirmed` at every try, which says that a further try will confirm it. Found by reading, and shown in simulation.

**Cause.** Witnesses give no receipt for a pruned block, and the producer judged by its own window whether a height was too old.

**Fix.** It answers 409 `too_old` if most neighbours listed only higher heights both before and after the 10 s wait.

**Test.** `a_block_that_is_put_again_after_the_witnesses_have_pruned_it_is_too_old_*` in `crates/rhizome-lab/tests/control_plane/receipts.rs`.

**Cost.** The neighbours stand in for the witnesses. If most of them are hostile, they can turn an `unconfirmed` into a `too_old`. If most keep more blocks than the witnesses do, the answer stays `unconfirmed`.
