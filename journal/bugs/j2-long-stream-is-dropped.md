# J2. Relays drop a stream that needs over 4 s of the uplink, and blame its producer

**Status:** fixed. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** Four nodes had 200 Mbit/s and 20 % loss. Of 128 MiB that were streamed in 12.8 s, the relays followed half, and later fetched everything again. The block came 9.8 s after its last byte, against 0.2 s for 48 MiB. `rhizome_expelled_total` rose by about 11,000 at each relay. Two further blocks took 36 and 38 s, which nobody has traced.

**Cause.** A stream ages by the uplink time of its generations, and is not live after 4 s. The producer then sends no more of its headers, but goes on pushing pieces. Relays cannot use those, and give the stream up.

**Fix.** A node repeats a stream's newest header to the peers that lack it for 2 s after it came, whether or not the block is live. A stream with under 2 s of uplink time is live for that long anyway. [J3's fix](j3-large-block-stands-still.md) keeps the finished block from being sent again.
The same case now comes 0.7 s after its last byte, at 1.21 times its bytes, and nobody is expelled (real, one run).

We did not keep the stream live. Its age comes from a pace that the producer names, so a hostile one could hold the first place in every queue for 19 s.

**Test.** `relays_follow_a_stream_that_needs_over_four_seconds_of_the_uplink` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs`.

**Cost.** After 4 s of uplink time a stream still gives way to live blocks, and has no parity.
