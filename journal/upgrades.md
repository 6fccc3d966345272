# Upgrades

**A node ignores frames of the kinds that are set aside for later releases, and keeps records that it does not know.** So operators can upgrade one at a time,
and roll back.

3,000 operators cannot restart together, and some will go back. [Links already agree on a version](paths.md). Three things were missing.

- **Unknown frames** counted as malformed, and seventeen got their sender replaced. Kinds `40` to `7f` are now ignored, and count only
  as useless. Others stay malformed: a frame that must be understood needs a version or a feature.
- **Unknown records** counted as damage, so a rollback would have voided every client's cursor. They are now kept as they are.
  So an addition needs no new format, and a second number for "the oldest release that can read this" would say nothing more.
- **`config check`** passed a directory that `run` then refused. Both now ask one function.

The one migration so far is from 0.1.0. Its records are the same, but its blocks' headers no longer parse, and only their
producers could sign new ones. Refusing the directory made operators wipe it, and with it went the cursors, the cut-offs and the
memory of what was signed. Now it is pruned up to its newest height, in one rewrite of the log. A test cuts the power at every step,
and another starts from a log that 0.1.0 itself wrote.

The test of a rolling upgrade takes six processes to a next release and back, the producer too, under two blocks of 1 MiB a second.
There is no next release, so this build plays it: it offers one more version, and the test writes a record of an unknown kind
before each rollback. That shows the mechanism, and not that a real change will use it well.
Run twice on an 8-core machine, over loopback and with an earlier build as the old release, it delivered each of 35 blocks once
at every node, and every cursor went on. By the nodes' own estimates the slowest live block took 81 and 205 ms.

## From 0.3.0 to 0.4.0

These two do not link, so the changelog has numbered steps, and `audit/release_upgrade.py` follows them with both real binaries.
Earlier checks each took one part: a sole producer's cursors, or a cut-off. This one has a hidden producer, sentries, a follower and a cut-off together,
under each of the three schedules, and 0.3.0's Python client follows throughout. The upgrade begins right after a 201, and three nodes of eight are killed rather than stopped.
Then a relay and the hidden producer lose their disks. It takes about 20 s, and found no fault.

One guess was wrong. We thought that 0.3.0's settings could lack `data_dir` under its unit, which passed `--data-dir`. It always required the line, so step 2 only checks its value.

Also checked once, against `9de79311`: its examples, doc examples, audit embedder and simplex integration pass `cargo check` against these crates.
Its 210 flags and variables, and every path and field of its `openapi.json`, still exist. None of its 115 scenario files is newly refused.
