# J2. Relays drop a stream that needs over 4 s of the uplink, and blame its producer

**Status:** open. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** Four nodes had 200 Mbit/s and 20 % loss. Of 128 MiB that were streamed in 12.8 s, the relays followed half, and later fetched everything again. The block came 9.8 s after its last byte, against 0.2 s for 48 MiB. `rhizome_expelled_total` rose by about 11,000 at each relay. Two further blocks took 36 and 38 s, which nobody has traced.

**Cause.** A stream ages by the uplink time of its generations, and is not live after 4 s. The producer then sends no more of its headers, but goes on pushing pieces. Relays cannot use those, and give the stream up.

**Fix.** None has been tried. The producer could send headers whatever the stream's age, and push only what they cover.

**Test.** `relays_follow_a_stream_that_needs_over_four_seconds_of_the_uplink` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs` is expected to fail. In virtual time it streams 8 MiB in 13 s. At 10 Mbit/s a relay ends with none of it, on three seeds of three. At 40 Mbit/s it has 98 %.
