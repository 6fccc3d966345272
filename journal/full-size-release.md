# The release at full size

## The questions for many machines

1. On 24 machines: what do the release's defaults gain against 0.5.0, in three runs each? Does a producer's backlog come sooner than it did? One machine shows neither the tunnel nor the hosts.
2. On 500: what is the p99 of the release against 0.5.0, in three runs each, and where does its time go? Do early service and strides shorten the tail, which only so many machines have?
3. On the same 500: what do both releases make of the same faults?
