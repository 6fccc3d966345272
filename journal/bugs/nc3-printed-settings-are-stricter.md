# NC3. `config check` prints settings that are stricter than the real ones

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With no such setting, it printed `publish_copies = 2`. With that output as the settings and one of three nodes down, every `PUT` got 503, in 4 runs of 4. No release had this.

**Cause.** Since the fix of [MA4](ma4-three-nodes-settle-below-the-setting.md) a written 2 is always met, and the default is not. The command still wrote the default out.

**Fix.** It prints that setting only if the file has it.

**Test.** `the_settings_that_config_check_prints_*` in `crates/rhizome/tests/processes/pins.rs`, which failed without the fix.

**Cost.** The output no longer shows this default.
