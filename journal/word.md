# What a node's word rests on

One value, `Word`, now decides a node's "ready" and all that it tells its pins. It has a strength, which its basis bounds, and a time. Nine bugs of 0.6.0 had one cause, and needed no rule each.

## The problem

A node checked its own right to answer in `mesh/finality.rs`, and what it passed on skipped those checks. A panel outside an epoch admitted every post and took every majority for a quorum.
So word lost its origin at the first hop: [CR4](bugs/cr4-sampled-word-denies-a-block.md), [LE1](bugs/le1-transport-denies-a-confirmed-block.md), [HF4](bugs/hf4-follower-is-ready-on-an-untold-island.md), [WE3](bugs/we3-majority-without-epochs-denies-a-block.md).

## The design

| Strength | Rests on | Is enough for |
|---|---|---|
| Founding | A quorum of a sample, empty disks among them | "Ready", where the chain may be new |
| Sampled | Most of a sample | "Ready" under the host's finality |
| Witnessed | Most of the witnesses | "Ready" |
| Firm | A quorum of the present witnesses | A denial |

A vote counts only towards a word that is no stronger than itself, and a pin's vote is that pin's word. The node's roster and position give the weakest word that it takes, and the strongest that it gives.
The two free bits of a poll's answer carry the new strengths. 0.6.0 ignores them, but sees that such an answer is not firm.

## Options

All were judged by reading, and only the chosen ones were built. The testers' scripts pass on real processes.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whom a transport goes by | It watches the epochs in memory. | Only witnesses that say that the transport's wish is in office. It would be unready through each handover, and whenever its roster is behind. |
| How a lost disk is known after a restart | A file says that it is unproven. | A file that says that it is proven: every disk of 0.6.0 would count as lost. No file, and only a full window as proof: a short chain could not restart with a member down. |
| When that ends without the old holders | After the chain's first block, or a whole window | Never. A majority that goes on would need a person. |
| How it tells askers | It lists nothing. | A flag. 0.6.0 would ignore it in an answer, and take an attestation with it for a forgery. |
| Pins with no position | They give word, but never a founding one. | No word at all. Validators behind sentries without a host would never be ready. |
| Hidden members that pin few ([HF5](bugs/hf5-small-side-of-hidden-members-is-ready.md)) | Contacts, which count once the blocks have come | Most of all members by direct polls alone: a ring would never be ready. Contacts without blocks: the small side would be ready right after a heal. Polls relayed to all: *n*² floods in each round. |
| Names for open followers ([OF1](bugs/of1-losers-header-costs-an-open-follower-a-block.md)) | Signed on request, without a nonce | Names in every attestation: 1 KB for each witness and second at 16 bytes a name, and 0.6.0 could not verify them. Only the known rivals: that was built first, stays for old neighbours, and cannot excuse a cancel. |
