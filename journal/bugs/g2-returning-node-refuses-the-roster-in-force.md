# G2, LD13, PB6. A node refuses the roster that is in force everywhere else

**Status:** fixed. **Found by:** the outside testers of quorums (G2), of the others' leads (LD13), and of other projects' bug reports (PB6).

**How it showed.** Newcomers got most of the stake in the manual's two steps. A founder that had lost its disk, or was down for both, answered 422 to the present roster and stayed unready. So did a node that had loaded a file which was cut short. Without a `genesis` line the founder could not even start with it. Real processes.

**Cause.** Everybody whom the node's last roster lacked counted as a newcomer, however old or wrong that roster was.

**Fix.** `judge_roster` serves a start, a reload, a `PUT` and `config check`. The witnesses of the node's epoch are never new. The rules about newcomers apply only as far as the node can know who is new:

| The node | Newcomers are a quorum, with no `genesis` | They have over two thirds |
|---|---|---|
| has not caught up since its start | takes | takes |
| is out of touch | refuses, and gives the line | takes, with the line |
| is up to date, or runs `config check` | refuses | refuses |

A node that is out of touch still demands the line, since an operator who has lost a quorum is the likeliest to add one.

**Test.** `a_founder_that_has_missed_two_rosters_*` and `the_witnesses_in_office_are_no_newcomers_*` in `crates/rhizome/tests/processes/succession.rs`.
`newcomers_that_would_be_a_quorum_*` expected a start to refuse, and now expects that of `config check` beside the stopped node.

**Cost.** An operator who only restarts, and never runs `config check`, is no longer told to add the line. The disk cannot tell that case from a long absence. The refusal never kept newcomers from founding, and it stopped a witness that could have told them the epoch.
