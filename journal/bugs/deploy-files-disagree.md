# The deployment files disagree with the node

**Status:** fixed, but for the last row. **Found by:** a tester of real hosts' faults.

| How it showed | Fix | Test |
|---|---|---|
| The unit's `--data-dir` overrode `data_dir`, so the guide's `config check` looked at another directory. | The unit has no such flag. A directory that it may not write to stops the start with an error. | `audit/guide.sh` runs the unit's commands. |
| The unit needed `/bin/kill`, from `procps`. | It reloads with `rhizome reload`, which also reports every refusal. | The same. |
| `60-rhizome.conf` lowered a larger `rmem_max`. | A sysctl file cannot compare. `raise-buffers.sh` raises only the limits that are lower, in a file that any other overrides. | `the_script_for_socket_buffers_lowers_no_limit` |
| A loss of power could take a new key file, whose name was not synced. | Its directory is synced, and each new one above it. | None; seen with `strace`. |
| `cargo install --git` reads no `.cargo/config.toml`, so dalek's AVX-512 code was left out. | A manifest cannot set that flag. It [gained about 0.1 %](../kernels.md#daleks-avx-512-flag), so no build has it now. | `scripts/install-check.sh` |

**Cost.** Settings under the unit must name `/var/lib/rhizome`, as the sample always did.
