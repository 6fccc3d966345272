# A strained node does less

## The question for 24 machines

[At full size](full-size-0.6.md) the p99 belongs to machines whose hosts take over half of their time, and which already relay nothing. Which rules make a block cheaper or earlier there?
Half of their work is their tunnel's, which one machine cannot show. Four of the 24 get a hog on each core.
