# The new data path at full size

## The questions for 500 machines

1. What is the p99 of 3,000 real nodes now, against 0.5.0 on the same machines, and where does its time go?
2. Does `slack` shorten the tail there? It belongs to the few machines whose hosts take a third or more, and 24 machines seldom have one.
3. What breaks when a sixth of them restart, two continents are cut off and the producer returns with a backlog?
