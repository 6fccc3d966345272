# `roster admit` takes the stake that an entry claims

**Status:** fixed. **Found by:** an outside tester who played the operators, by following the manual.

**How it showed.** A member added `stake = 1000000` to its own entry. The roster's keeper admitted it, and that member alone was a quorum.

**Cause.** Without `--stake`, the command kept the entry's value, and only printed it.

**Fix.** It refuses an entry that claims more than the usual 1, unless `--stake` replaces that.

**Test.** `admit_takes_no_stake_on_the_word_of_an_entry` in `crates/rhizome/tests/processes/admitting.rs`.

**Cost.** A keeper who wrote stakes into the entries needs `--stake`, or `rhizome roster stake`.
