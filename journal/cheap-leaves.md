# What cheap leaves can gain at most

## The questions for 24 machines

1. Does the compact format turn into time on crowded machines, against 0.5.0 in turns?
2. A leaf that accepts a generation by a signed hash skips the curve. What could that gain at most, alone, with wide trees, and with the generations of 20 that the limit on bad pieces asks for?

One machine cannot say: over half of the work on the stand-in is the tunnel's, for each datagram, and generations of 20 trade arithmetic for datagrams.
137 nodes on 24 machines is the smallest shape that [shows the same cause](where-the-time-goes.md#cheaper-stand-ins) as 3,000.
