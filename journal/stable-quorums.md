# Stable quorums, and final answers

**A producer counts receipts together only if no witness can have returned between them unseen. Where a node cannot tell, it says so with a final answer of its own.**
[Calms without clocks](calms-without-clocks.md) has since replaced the comparison of durations.
These are the cures of the wrong answers that ordinary faults still caused in 0.5.0. All runs here are simulated, unless they are called real.

## Receipts that outlive their disks

A returning witness rules a block out once members that meet every quorum have denied it. They may store it afterwards, while the producer still has the receipt of the lost disk. That gave [two 201s](bugs/nd1-receipt-outlives-its-disk.md).

| Option | Why not |
|---|---|
| The returning witness asks again | Tried for 0.5.0 and undone. Only the producer knows which receipts it counts. |
| A bit in each receipt for 12 s after a return, and then a second quorum | A model broke it with two returns in one wait. |
| Each receipt counts the returns of every witness, as crash vectors do | A witness with an empty disk must first learn its own count, and a restarted one all counts. That is another phase of each return. A liar's counts could also veto honest receipts, unless each were signed: up to 64 signatures in a receipt. |
| One count of all returns, which the producer compares with the last that it knew | It needs no clock. But each producer's first block, and its first after any restart of a witness, takes another round trip. Among thousands of producers in turn that is nearly every block. |
| Always ask twice | A round trip for each 201. |
| **Ask twice only if a return may lie within the block's life** | Chosen. |

A receipt has its process's *incarnation*, and says for how long that process has been *calm*: since its start, and since it last answered a witness that was taking office. `chain/stability.rs` has the two ways in which a quorum counts.

- All have been calm since before the block was signed. Then none has denied it, so each later return meets a holder.
- One process of each has answered twice, and a stamped request went out between all first answers and all second ones. Then they all had the block at one instant.

No receipt's standing depends on another node's word. A witness that keeps pretending to return cost each 201 one round trip in the test, and stopped none.
A block that this process has not signed has no known age, so it always takes the second way. Receipts keep their length, so a calm network behaves as before: two runs of 30 nodes at 30 % loss had the very latencies and bytes of 0.5.0.

**What it assumes.** The first way compares two durations, with a sixteenth to spare. No clocks need agree, and a suspend or a freeze counts. But a hypervisor that stops all of the producer's clocks hides its pause, as it does [from "ready"](bugs/a05-ready-after-a-suspend.md). The fourth option would close that, at its price.

### The model

`crates/rhizome-node/tests/receipts_model.rs` searches all orders of events among four witnesses, with two lost disks or restarts, two stamped rounds, and receipts that are delayed past their processes. Nobody lies, and time is exact.
The claim holds in all 3,832,807 states, which take about 20 s. With three starts the search did not end in 100 s. Each rule has a flawed twin that the model refutes:

| Flaw | Starts that it takes |
|---|--:|
| Any three receipts count | 1 |
| A survey does not end the calm | 1 |
| A calm receipt counts beside second answers | 1 |
| A second answer has no stamp | 1 |
| A start does not end the calm | 2 at most |
| A second answer may come from another process | 2 at most |

## Final answers

- **410 `too_old` at a `PUT`.** "Cannot tell" shared the 409 with "refused". Witnesses now give a 409 only if those with other blocks leave no quorum by themselves.
  Our first try ended the wait at the first answers, so one closed height beside one rival gave a 410 where the next answer would have shown the winner. The wait now takes up to 1.5 s for those.
- **424 `forgotten` at a `GET`.** We first chose 410. But that promises that the node never has the block, which the lab's checker demands too, and a holder may return. A 404 would deny the block.
- **202 with `publish_copies = 0`.** Such a producer no longer says whether the bytes were new.

## Two witnesses

Either of two witnesses used to confirm the block of a third member, and [each patch of that](bugs/ka3-one-of-two-witnesses-denies-a-block.md) left a false 404 or a stall. The exception is gone, and so is the rule that a returning witness must hear that member.
Blocks that 0.5.0 confirmed on one witness are safe after the upgrade, since each witness copies from the other as it returns.

## Denials on disk

Saving all denials, as we first meant to, is unsound: a backup brings a denial from before the block was confirmed, and the witness then forgets a confirmed block. So two limits apply.
Only a witness with a third of the stake saves them, whose old disk is beyond the bound anyway. And a saved denial counts only while its giver names the block as merely inherited. To go wrong now takes such a backup and a lost disk at that giver.
`a_backup_does_not_refute_a_confirmed_block_by_a_denial_from_before_it` plays the history that breaks the simple rule.

`prototypes/denials_model.py` searches every order in six networks of three and four witnesses, in two minutes. It allows faults within the bound, or one faulty witness of any weight. **Both limits are needed, and together they are enough.**

| Saved denials | States | Networks in which a confirmed block is forgotten | Of them, within the bound |
|---|--:|--:|--:|
| None, as in 0.5.0 | 19,854 | 0 | 0 |
| All | 392,746 | 6 | 2 |
| All, counted while the giver is an heir | 381,715 | 1 | 1 |
| A heavy witness's | 191,652 | 4 | 0 |
| **A heavy witness's, counted while the giver is an heir** | 186,616 | **0** | 0 |

The model has one block, one epoch, no liars and no doubted heights, and does not show that a stray is ever refuted. Its first version let a witness deny as soon as it had lost its disk, and so found even the first rule wrong.

## A signer's old record

The record now has the number of its node's newest start. That alone would pass any copy from the node's last run, which may have lasted months. So an outdated node also names the highest block that witnesses have shown under the key.
If the record lacks either, the `PUT` gets `outdated`, until the word. A sound record also lacks a start in which nothing was signed, and the operator is then asked in vain.
Asking for the word after every lost disk would cover all copies, and end the standby that takes over unattended. A copy from after the last shown block still passes.

## Tests that were replaced or changed

For a second reader. Names without a path are in `crates/rhizome-lab/tests/control_plane`.

| Test | Change | Why |
|---|---|---|
| `returns.rs`: `a_witness_stores_a_block_that_the_receipt_of_its_lost_disk_*` and the two after it | Now the first three of `stable_quorums.rs`. They demand that three witnesses hold a block that has its 201, and a 201 once three do. | They demanded the unsound 201 itself, and that the returned witness then had the block. |
| `returns.rs`: the four on one of two witnesses | The `PUT` must be unconfirmed while one is down. After the lost disk both must serve the block without the producer, where they had to say "not ready". | One of two confirms nothing. |
| `breaches.rs`: `a_hidden_producer_goes_on_while_one_of_its_two_sentries_is_down` | The block must reach the other sentry, and be confirmed once the first is back. **This promise is weaker.** | The same. |
| `repeated_puts.rs`: `they_get_no_409_after_a_lost_disk_and_a_refounding` | Was an expected failure that demanded a 200 or a 503. It demands the 410. | No other answer is both true and final. |
| The wide mixes | `ForgottenRefused` is no longer excused. A 410 is no such breach, and still is a `ConfirmedRefused` at a node that gave the 201. | The same. |
| `polls.rs`: `nor_does_it_put_its_client_off_for_ever`, `a_wiped_node_with_a_long_window_does_not_deny_*`; `foundings.rs`: `a_sole_survivor_signs_and_denies_no_height_*`; `skip_proofs.rs`: `neither_a_node_nor_its_follower_believes_*`; `terms.rs`: `a_node_that_returns_denies_only_*`, `members_remember_the_blocks_*`, `a_standby_with_more_sparse_*` | They demand `forgotten`, in place of `not_ready` or of anything but that. | The new answer. |
| `returning.rs`: `a_fast_chain_leaves_at_most_160_files_on_a_disk` and the test after it | The disk records a pruning two blocks later, as the comment always said, and not 100 ms later. The bound is the same, and both fail if the mesh leaves one place free and not two. **This is laxer where blocks bunch up.** | The second failed once its packets had shifted, as 0.5.0 does with `SEED=5`. One block came 11 ms late, so three fell within 99 ms, and the test counted 161 files for 1 ms. A real node's third block waits for a place then, which this harness lacks. |
| `net.rs` | The liar also answers stamped requests, and says that it is calm. | Its receipts would not count otherwise. |
| Tests on real processes, and `audit/` | 410 for 409 `too_old`, and 202 for 201 or 200 with `publish_copies = 0`. Where either refusal may come, both pass. | The new answers. |
