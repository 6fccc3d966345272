# NB1. The Python chain's validator ends after a lost disk

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** A proposer's node lost its data directory. At its next turn `chain_validator.py` ended with 503 `outdated`, and the chain waited for it for ever. Real processes.

**Cause.** The example was older than [numbered starts](../numbered-starts.md), and knew only the refusals `conflict` and `too_old`.

**Fix.** It gives its node the height below the one that it is to propose, and puts the block again. That word must be true, and the validator's own log may be lost too. So it waits until a quorum's newest votes are for that very height.
The key may have signed the awaited height already, and this consensus cannot skip it. So a block's bytes now follow from its head, which is saved before the first put.
Giving the word at once was the other choice. A validator with an empty log would then say 0 on a long chain.

**Test.** `a_validator_that_has_lost_its_disk_proposes_again_*` in `crates/rhizome/tests/processes/chain.rs`. It loses the node's data, and then the validator's files too.

**Cost.** A sync for each proposal. A validator that loses its own files just after it has signed a block with changes, which no other node got, signs another at that height. Only a change of leader avoids that, and the toy has none.
