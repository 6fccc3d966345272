# A record beside the key

**A node notes beside its key that it has had a block. With that record and an empty disk, it founds a network only with all the witnesses.** This cures [B11](bugs/b11-upgrade-without-directories.md) where the key's folder can be written, and does not cure [CO10](bugs/co10-members-without-stake-stop-a-founding.md).

A quorum with empty disks sees just what the founders of a network see. Only something outside the disks can tell the two apart, and the manual's steps for a founding were to stay as they are. The options were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Only a directory with a mark from `init` founds a network | A network on several hosts is not laid out by `init`, so every founder would need a new step. |
| `keygen` writes a mark "new", which the first epoch uses up | A read-only folder or a backup of the key keeps the mark for good, which is the unsafe side. Existing keys have none, and could found nothing. It would not cure CO10 either, since newcomers' keys are new too. |
| Every founding waits for all the witnesses | The manual promises a start with two thirds. One absent validator would hold up a launch. |
| The record counts as a closed `genesis` line | Nobody could reset a test network by deleting its directories, and a network of one would need a refounding after each lost disk. |
| An unwritable record counts as a written one | The manual's unit and container make the folder read-only, so this is the third option again. |
| **The record makes a founding wait for all the witnesses** | Chosen. A refounding had that rule already. |

If all the witnesses are empty, the chain begins again as before. That cannot be told from a reset, and no witness has a block to lose.

The record only adds care, so a missing one is no error. That is also its limit: where it cannot be written, the closed `genesis` line remains the only guard.
