# B71. What a remote signer does not guard

**Status:** open. Nothing was built. **Found by:** the list of known bugs.

**How it showed.** By reading.

| Limit | Why it stays |
|---|---|
| A stolen key file can keep its producer's blocks from arriving. | That key signs manifests and gives the trapdoor. [Moving it to the signer](../signer.md#which-key-leaves) takes many calls for each block, and a dead signer would stop a relay. The thief can make no evidence and no wrong delivery. |
| Whoever can reach the signer's socket can have blocks signed. | The socket's permissions are the guard, and [the manual](../../docs/operating.md#a-remote-signer) says how to set them. Authenticating requests changes the signer's protocol, and does not stop whoever controls the node. No height is signed twice either way. |
| The timing of committing with the trapdoor is unmeasured. | The code is branch-free and reads its whole table. A measurement needs a quiet machine, and none was made. |

**Test.** `the_signer_signs_only_for_its_node` in `crates/rhizome/tests/processes/signer.rs` shows the second, and is expected to fail.
The first has none, since the lab has no attacker that holds another node's key. The third is a missing measurement, with no known fault to show.
