# UP10. A producer that loads wider generators first gets no confirmation

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Among three producers, the first that reloaded the new `generators` had its blocks `unconfirmed` until the others had.

**Cause.** A producer used wider pieces at once, whoever could check them.

**Fix.** Before each signature the producer reads the members' reports. Its pieces are wide only if a quorum of the witnesses report its very roster, no neighbour reports another, and under 5 % of the reported stake does.

**Test.** `widths.rs` in `crates/rhizome-lab/tests/control_plane/`. The tester's script passes.

**Cost.** Pieces are a few per cent narrower while rosters differ, and until the witnesses' reports have come.
