# OP7. The first term's producer revives epoch 0 after a replaced disk

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Four members produced in turn, each the only witness of its term. In the second term the first got an empty or old disk, took office in epoch 0, and never caught up.
Two more empty nodes followed it. All three then denied confirmed blocks, and height 1 got a second 201.

**Cause.** An empty node wishes for the first height's witnesses, which were itself, so it asked nobody.

**Fix.** Those of [G11](g11-large-founder-revives-the-first-epoch.md) and [OP2](op2-restored-founder-confirms-alone.md): it takes no office, and gives no wrong answer.

**Test.** `the_only_witness_of_an_ended_term_does_not_serve_again_from_an_empty_or_old_disk` in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

It then [finds the present epoch by the other members](ld9-empty-node-asks-the-first-terms-witnesses.md).
