# KB6. Messages to a member behind loss fill the uplink, and others are lost

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** A node with an uplink of 8 Mbit/s sent small messages to one member behind 30 % loss. Of 25 larger ones to a member on a clean path, 20 got 202 and never arrived. A small block took 29 s.

**Cause.** The share was charged by the links' mean loss, and the parts went by the addressee's. So half of the uplink was admitted, and more than all of it sent.

**Fix.** The first round is charged by the addressee's loss, and [any further part as it leaves](pb5-repeats-take-the-uplink.md). With only the second, the share's burst still admitted seconds of backlog, so blocks took up to 5 s, and one busy run still lost messages. With both, none was lost and no block took over 0.9 s (real, two runs).

**Test.** `a_burst_to_a_member_behind_loss_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`.

**Cost.** Such a sender gets 503 `over_ration`.
