# `init` lets producers take each other's heights, and entries get no salt

**Status:** fixed. **Found by:** reading.

**How it showed.** `init --producers 3` wrote `schedule = "any"`. An entry from `keygen` had no `salt`, so [a chosen key](admitted-ground-keys.md) could win a victim's random neighbours unless the roster's keeper knew to add one.

**Cause.** The safe settings were options.

**Fix.** Several producers get turns of one height, unless `--any-height` is given. `init` draws a salt for each entry. `rhizome roster admit` adds strangers' entries to a roster, replaces any salt that they chose, and prints what each claims. `keygen` draws none, because a key's owner could grind the salt as well as the key.

**Test.** `crates/rhizome/tests/processes/admitting.rs`.

**Cost.** A script that relied on `any` needs the new flag. An entry that is pasted into a roster by hand still has no salt, since rosters of 0.3.0 must keep working.
