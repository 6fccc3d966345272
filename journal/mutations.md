# Would the tests notice?

**Breaking the code on purpose, by hand and with `cargo-mutants`, showed holes in the tests of the store, the link, the search and verification.** Those that
mattered have tests now, and the survivors are listed here.

## The problem

A review broke the code on purpose in 16 ways. Six of them passed every test, and a seventh failed only a test of the
`status` command. All seven were in code that the safety promises rest on. The simulator could not see them: its disk is
not the real one, its check draws no weights, and its checker compared the limit of 20 with a count that was always 1.

## The seven, and what fails now

We applied each change by hand, in every place where it can be made, and saw the test fail.

| Change | Test | How it sees it |
|---|---|---|
| The real file's sync does nothing | `a_sync_reaches_the_kernel` | Linux takes writes to `/dev/null` and refuses to sync it. The error must arrive. |
| A check takes 40 pieces of a sender | `a_check_takes_at_most_20_pieces…` | The test holds the node's workers and counts the pieces in their jobs, also with the batch size tuned to 40. |
| A sender joins a second check | `a_sender_that_is_in_one_check…`, `a_sender_that_leaves…` | The same, while another sender starts a check, and after the sender has left. |
| The real node never stores a cut-off | `a_polluter_stays_cut_off…` | A real process has only a polluter to catch up from. It is killed, and must come back with the cut-off. |
| The weights have a constant seed | `no_two_checks_have_the_same_weights…`, `a_node_draws_a_new_secret_seed…` | A backend records the first random word of every check. A real process shows its seed in its ephemeral keys. |
| The weights have 16 bits | `a_forger_has_to_guess_40_bits…` | Two pieces with opposite errors pass only if their weights are equal. A scripted generator counts the bits that change that. |
| Anyone may sign another's turn | `a_block_signed_in_another_producers_turn…` | The block is refused, and the rightful one is then delivered. |

We rejected `strace` for the sync, which needs a tool and a permission that CI may lack. We also rejected forging a batch
against a known seed, which catches one constant and no other.

## `cargo-mutants`

`scripts/mutants.sh PART quick`, and then `slow`, runs cargo-mutants 27.1 over one part. All four took about 50 minutes
on 8 cores. A mutant that makes a test hang counts as caught. Those that do not compile are left out here.

| Part | Mutants | Survived | Killed or deleted since | Left |
|---|--:|--:|--:|--:|
| `codec`: `verify.rs`, `commit.rs` | 57 | 6 | 6 | 0 |
| `verify`: the mesh's `verify/` and `job/` | 168 | 26 | 3 | 23 |
| `trust`: the mesh's `score.rs`, before it had unit tests | 67 | 33 | | |
| `trust`, as one score with unit tests | 56 | 0 | | 0 |
| `store`, quick tests only, before any new test | 377 | 106 | | |
| `store`, quick tests only, with the new tests and group commit | 403 | 32 | 0 | 32 |

The mesh's rows were taken after `rhizome-lab/tests/verification` was written, and without the simulator's tests, which
take too long to run for each mutant. "Killed since" was checked by applying the mutant by hand.

### What mattered

The store's crash tests were thorough about the order of writes, and about little else. Its quick tests did not notice if:

- a skip was never recorded, or a skip or a lifted cut-off could not be read back after a restart;
- a pruned height could be signed again;
- the mirror was never synced, or an unreadable log was taken for an empty one;
- another node's records were accepted;
- the direct write put a large block's bytes in the wrong place;
- the manifests of a large block did not fit the read, or evidence was not kept at all.

In the mesh, a node could go on checking against a producer's old generators after a new roster, and so cut honest peers
off. Pieces of an abandoned block could stall their sender's queue, and one neighbour's malformed frames could count
against another. In the codec, a batch check that always failed gave the right verdicts by way of single checks, only far
more slowly. None of these was a bug in the code. Each has a test now.

One new test was too weak at first: it changed the generators and changed them back, so a node that ignored both rosters passed.

### What we left, and why

| Where | How many | Why |
|---|--:|---|
| `write_direct`, `uncache`, `new_draft` | 14 | They choose whether the page cache is used. The bytes are the same, and one is not compiled on Linux. |
| `max_file_len`, `Log::room` | 3 | A looser bound on a read, or a batch that grows the log where it could have rewritten it. |
| `Directory::lock` | 1 | Which parents of a new directory are synced. Only a real power loss would show it. |
| `Log::open`, `Ledger::{insert, plan_pruning, position}` | 9 | Equivalent, or a second guard for what is already refused elsewhere. |
| `Ledger::replay`, `Ledger::chained` | 4 | A line in the log; and a running hash that the salt and the index already make unique. |
| `Ledger::recover` | 1 | It fails the node's own tests, which the quick pass does not run. |
| The fields of `Work` | 15 | What the simulator charges for a job. The script's filter cannot exclude them. |
| The caches of generators and bindings, `is_parsed`, `hurry` | 7 | They cost time and change no verdict. |
| The bound on pieces left behind | 1 | 2,049 in place of 2,048. |

## What 0.2.0 added to the link, the search and the store

A second review found five more changes that passed every test. We applied each by hand, and saw its new test fail.

| Change | Test | How it sees it |
|---|---|---|
| A packet's fragments share one AES-GCM nonce | `no_two_packets_or_fragments_share_a_key_stream` | It seals zeros, so equal cipher texts mean equal nonces. |
| An offered header's signature is not checked | `an_offered_block_is_refused_unless_its_producer_signed…` | A neighbour offers and sends the block, and the host must not get it. |
| An offered header need not fit the roster | `an_offered_block_is_refused_unless_its_header_fits…` | The same, for another network and for a block over the size limit. |
| A header for other bytes replaces the listed one | `other_bytes_of_the_same_length_are_not_delivered_unasked…` | The older test's two blocks differed in length too, which hid the hash. |
| A rival's file is not synced | `a_rival_that_was_delivered_is_served_after_a_power_loss…` | The power fails at each disk operation in turn. |

Then we ran the script with `--in-diff` over the lines added since `b20fbf1`: first at 0.2.0, and again with the new tests, by when the search and
the store had changed a little. The link and the store each take about 15 minutes on 8 cores, and the search half an hour. No survivor showed a bug.

| Part | Mutants at 0.2.0 | Survived | Mutants now | Left |
|---|--:|--:|--:|--:|
| `link`, its own tests | 590 | 124 | 604 | 64 |
| `search`, its unit tests, and now `by_hash.rs` too | 204 | 125 | 230 | 47 |
| `store`, quick tests | 265 | 30 | 275 | 20 |

We ran no slow pass for the link or the store, and no simulation for any part, so some survivors may fail those.

### What mattered

The link's tests did not notice a cookie that was the same for every address and for ever, unlimited echoes or path replies, a limit on links
that was never enforced, an absurd round trip, or padding that was dropped as malformed. The store's did not notice that a rival or a dispute was forgotten at a restart.
The search's unit tests never saw a block come from a disk or through a relay. Its new tests drive whole nodes with frames, so that they can outlive its design.

### What we left, and why

| Where | How many | Why |
|---|--:|---|
| Link: `<` for `<=`, and `^` for `\|` | 23 | Equivalent, or different by one tick or one byte. |
| Link: `Lies` | 14 | Only the lab's attackers use it. |
| Link: counters and log lines | 9 | No decision rests on them. |
| Link: when reports speed up, the smoothing of the round trip, the sizes and pace of MTU probes, copies of a last fragment | 12 | They cost a little time or a few bytes. |
| Link: the bound on open challenges; an index that a live link has; the source of a packet that is no report; an old echo; the count of settled packets | 6 | Real gaps, and small ones: each needs a collision in 2^24, a peer with the keys, or an error of one packet. |
| Search: when another path is tried (`pace`, `pulls`), and what puts off a query | 20 | They trade seconds against traffic. No quick test has a holder that trickles. |
| Search: extra lookups and offers, and limits that are off by one or looser | 23 | They add traffic or reads, or delay an offer. No test fills `MAX_SEARCHES`. |
| Search: a follower's flooded query | 3 | Only tests on real processes have followers that ask. |
| Search: the age at which a query is stale | 1 | One millisecond. |
| Store: `write_parts_at`, `write_direct` | 15 | They choose whether the page cache is used, as above. |
| Store: `Log::open`, `Log::room`, `Ledger::recover`, a log line | 4 | As above. |
| Store: `Pruned` is read back as an unknown record | 1 | Equivalent: every record carries the floor. |

Five more of the search's, about generators, survive both passes and fail `rhizome-node`'s `transport` tests. They are not counted as left.
