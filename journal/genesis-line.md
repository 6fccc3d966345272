# The `genesis` line, and what an operator sees of epochs

A quorum of members with empty disks cannot tell a running network from a new one. The roster's `genesis` line tells them.
This entry is about who writes that line, and when a node insists on it.

## Who writes it

| Option | Outcome |
|---|---|
| `rhizome init` writes the first line | Dropped. The line has the digest of the witnesses and their stakes. Users edit a fresh roster before its first start, to set stakes or terms, and the network would then never be founded. |
| `status` prints it, and the operator pastes it | Chosen. It never changes, except by a refounding. |
| The node rewrites the roster | Dropped. The file is the operator's, and is often read-only. |

## When a node insists

A node with an epoch refuses a roster whose new members would be a quorum of the wish at the first height or at its next one, unless the
line names its own founding or a higher number. "New" means that the last roster lacked the key.

- Comparing with the epoch's witnesses would have needed no file. It also refuses the second edit of the way by `stake = 0`, which is the safe one. So the file `members` keeps the keys of the last roster.
- We first looked at later terms too. That refused a sole producer's next key, announced ahead as the guide says. Such a member follows the chain without weight first, just as with `stake = 0`.
- A start demands the line too, or a restart would be a way around the check. That was [later dropped](bugs/g2-returning-node-refuses-the-roster-in-force.md).
- The check protects no node that makes it. It tells the operator, before the roster reaches the newcomers. A roster that is given only to newcomers is not caught.
- **Any other line only gets a warning.** We looked for lines that a node can surely never found or follow, and found none. One whose digest fits no wish of the file is what
  a node sees that was down during a refounding and a later change. One of another founding at the same number is what the loser of two foundings sees.

**A wrong guess.** We took the line and `stake = 0` for two ways to the same end. On real processes, five newcomers with the right line never joined two old members:
a node with no epoch follows a third of its own wish, and the old members were under that. The line makes such a roster harmless, and only `stake = 0` makes it work.
So a reload and `config check` refuse it with the line too, unless that is a refounding's. A start takes it with the line, because the node may have been down during the first edit.

## The operator's view

- Weights are sums of 63-bit stakes. JSON carries them exactly. Prometheus has floats, in which four of six large equal stakes look like a quorum, so `rhizome_quorum_up` has the exact comparison.
- Absent witnesses do not explain every stop of 201s: a witness with a full disk answers, and is in office. So a producer also reports for how long none of its blocks has been confirmed.
- Writing the steps for changing the validators showed that stakes could be set only by editing entries with lines of several kilobytes. `roster stake`, `roster remove` and `admit --stake` came from that.

## Checked

`processes/{epochs,succession,editing}.rs` run real processes. `processes/upgrade_at_once.rs` takes a network from the binary that `RHIZOME_PREVIOUS` names.
Without that variable the present build plays both parts. The rolling test in `upgrades.rs` needs two releases that link, so it cannot be given 0.3.0.
