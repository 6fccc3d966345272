# Safer defaults for rosters, metrics and positions

An outside tester met three unsafe defaults by following the manual, and [B3](bugs/b3-unused-rounds-count.md) was a fourth. In each the node guessed what its user meant. It now takes the safe meaning, and the other needs a word.

## An edit of an old roster file

A client had put newer rosters over HTTP. The operator changed one address in the file, as "Move a member" says, and the node went back to the file's validators with one warning.

| Option | Outcome |
|---|---|
| Merge the edit into the roster that was put | It gives a roster that nobody has written, and that differs between nodes. |
| Refuse the start | A tool that writes the file, or a client that writes it just before its `PUT`, would keep a validator down after any crash. |
| **Keep the roster that was put, and let the edit wait** | A reload and `config check` refuse it. A start goes on, and sets `roster_error`, so `status` and the alert say why. `rhizome reload --replace` takes the file. |

A file that says just what was put takes over by itself, so a client that keeps its file up to date needs no consent. The next `PUT` overrules an edit that waits.

**Cost.** A node on a restored backup keeps that backup's roster even beside a newer file, until its client puts one. A node that has moved needs `listen` to start under the old entry.
Rosters have no numbers, so a `PUT` of an older one is still taken.

## A stake that an entry claims

`roster admit` refuses a claim above the usual 1 without `--stake`. To lower it silently would give a roster that the keeper may not have meant. A claim of 0 harms nobody else, and stays.

## Metrics

A second label `key` would have broken the shipped alert, whose `quantile without (address)` would then judge each link alone, and every copy of it. So `address` stays the only label, and has the key of a neighbour whose address the roster does not give.

## A position names only itself

A rise of up to 64 used to name every height between. That suits batches, and lets a hostile producer fill unused rounds. The call now has `from` for a batch.

The old rule stays where the producers are trusted, and in a term that one producer has to itself. `isolated` promises nothing there, and a sole producer's host that reports in batches would have stopped its chain for no gain.

The lab's clients report a dense chain in batches, and now say so: `Reports` in `rhizome-lab` gives just the `from` that the old rule implied. So the simulator's runs and the mixes' histories are as before.
The control plane's scripted tests were also run once with hosts that gave no `from`, and none failed for it.

## Tests that were replaced

| Test | Change |
|---|---|
| `a_roster_that_was_put_outranks_the_file_until_that_is_edited` | It demanded that an edit win. As `..._until_the_operator_replaces_it` it demands that the edit wait, and all that it did before once `--replace` is given. |
| `config_check_warns_of_lists_and_stakes_that_count_for_nothing` | It demanded no word on witnesses for a list of three. It now demands that the only one is the new warning. |
| `nor_can_it_with_few_rounds_to_a_height` | No longer expected to fail. It makes the same calls, but directly, since the harness's `tell` now reports batches with `from`. |
| The control plane's `Net::tell`, the mixes' hosts, and the clients of the simulator and the devnet | They report batches with `from`. |
| The helper `reach` in the mesh's `gate/tests.rs`, and `a_keeper_signs_only_news_of_its_host_*` in `bulletins.rs` | Their hosts report in batches, and now give `from`. No assertion has changed. |
| `a_step_names_all_that_it_covers_and_a_leap_only_its_end` | Renamed to say that its roster has a sole producer. |
