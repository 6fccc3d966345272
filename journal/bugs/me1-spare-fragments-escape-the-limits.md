# ME1, ME2. Spare fragments exceed `downlink_mbit`, and flood a narrow line

**Status:** open. **Found by:** a tester of [J7](j7-narrow-path-among-jumbo-frames.md)'s fix, on real processes.

**How it showed.** Both need `mtu = 9000` and a node on a path of 1,500 bytes. With `downlink_mbit = 40` and 20 % loss it received 50 to 69 Mbit/s. Behind a queue of 30 Mbit/s with no random loss, 66 to 93 % was dropped, where 30 % was before, and in one run of two most blocks had not come 15 s later.

**Cause.** Grants count a piece without its spares. And the number of spares follows all loss, a queue's drops too, which they then hide from the downlink's control.

**Fix.** None yet. J7's fix stays, since without it such a node falls ever further behind at any random loss. Left to try: count the bytes that arrive, and size the spares by random loss alone.

**Test.** None yet.

**Cost.** None.
