# What crowded machines waste

## The questions for 24 machines

1. What do the defaults, and the three switches together, gain against 0.5.0, in turns and three times each?
2. A relay on such machines receives a quarter more pieces than it needs, and far more than a simulated one. Does less parity, or less haste to ask a second sender, turn that into time?

The simulator's shared machines do not show this waste, so only real ones can answer.
