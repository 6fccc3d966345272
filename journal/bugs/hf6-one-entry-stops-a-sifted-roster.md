# HF6. One well-formed entry has a whole sifted roster refused

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A recent leader added a signer from a height that the chain had passed. Every node answered 422 `disowning`, so any validator could stop each change of the set. Other generators did the same.

**Cause.** Sifting judged an entry alone, and the check of disowning then failed the whole roster.

**Fix.** A member keeps its last `generators` and `signers` if the new ones would disown a block that it may have signed. `signed_up_to` gives that height alike for all nodes. Without it a node goes by the blocks that it holds, so it sifts just where 0.6.0 refuses.

A default of "every height" would be the same at all nodes. It was not taken, because an honest change of signers would then be dropped by this release and taken by 0.6.0, which refuses the option.

**Test.** `sifting.rs` in `crates/rhizome/tests/processes/`. The tester's script passes.

**Cost.** Without `signed_up_to`, nodes that hold different blocks of the member can differ in its entry. With it, dropping old lines of `signers` takes `disown=true`.
