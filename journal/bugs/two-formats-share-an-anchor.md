# A producer that signs one stream in both formats has honest relays cut off

**Status:** fixed. **Found by:** [a second reader](../second-reading-0.6.md#the-compact-format), before any release had it.

**How it shows.** A hostile producer signs two last headers of a stream, alike but for the format, at the first format's width. The last generation has four pieces.
Relay A hears the dense header first, and pushes that generation to its subscriber B, which has heard the compact one. B finds the piece invalid, and bans A.
The headers name one block, so they are neither a dispute nor evidence. No switch guards against it, since every node reads both formats.

A test of the wire and the codec alone, with a block of 5,000 bytes, gave both manifests the same binding. Of 100 valid dense pieces, 93 parsed as compact, and all of those were `Invalid`. The rest of the way is from reading.

**Cause.** A piece is bound to its manifest, and that to the header's anchor. A stream's anchor has the generators' hash, and so the width, but not the format.
Four coefficients take three bytes in either format, so the piece parses, with other coefficients.

**Fix.** `Header::stream_digest` also hashes the format's number, unless that is 1, which keeps the anchors of stored streams.

**Test.** `one_stream_in_two_formats_has_two_anchors_so_no_piece_is_bound_to_both`, in the mesh's `wire.rs`.
