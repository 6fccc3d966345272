# A piece's way from socket to socket

## The problem

Only 41 of a relay's 189 ms for a block are the curve and the field, as [a data plane without them](solve-then-hash.md) showed. Allocating and copying take 22, and AES-GCM 10.

`cargo bench -p rhizome-mesh` plays twelve meshes in turns on one thread, with the same traffic every time, and times each part of a relay's work outside the kernel.

## The roofline

A relay takes in about 8,000 pieces of 1.4 KB for a block, and sends about 10,000. Each byte must be decrypted, stored as a row, weighed for the check, solved and stored as part of the block.
Each byte sent must be mixed and encrypted. Only the block itself, 8 MiB, has to leave the cache.
