# A producer drops its only honest neighbour, with a dead member for its replacement

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** On four cores or fewer, the README's `devnet` ended with `on-time` broken, in 6 real runs of 7. One block took 1.6 to 1.9 s. `767bc62` does the same.

**Cause.** Of four nodes, one pollutes and one is down. The last has nobody to pass blocks to, which looks like withholding. A neighbour is shunned only if someone could replace it, but the dead member counted.

**Fix.** Below ten links, a neighbour that still answers is not dropped for a member that has ceased to answer. One that has never answered still counts, since it may just not have been asked.

**Test.** `a_producer_keeps_its_only_honest_neighbour_while_the_other_is_down` in `crates/rhizome-lab/tests/simulator/scenario_files.rs`.

**Cost.** A small mesh keeps a useless neighbour while its other members are down, as it does while they are all linked.
