# B70. Cloned nodes repeat nonces, and some keys live long

**Status:** open. Nothing was built. **Found by:** the list of known bugs.

**How it showed.** By reading. [The manual](../../docs/security.md#links) warns of the first two.

| Limit | Why it stays |
|---|---|
| Two running copies of one memory snapshot repeat nonces. | Both copies have the same keys and counters, and a process is not told that it was copied. A cipher that bears repeated nonces, or random ones in each packet, changes the wire. |
| Messages have no forward secrecy. | They use the direct keys, so that no link is needed to each member. [A link for each was rejected](../votes.md). An ephemeral key in the hello changes the wire. |
| An idle link keeps a key for seven hours. | Keys step by packet number, so that rekeying needs no message. Such a key has sealed little but keepalives. Stepping by time changes the wire. |
| The link key has two uses outside Noise. | No attack is known. [A third key in each entry](../direct-key.md) would end both, and would void every existing roster. |

**Test.** `two_copies_of_a_node_give_an_eavesdropper_nothing_of_their_payloads` in `crates/rhizome-link/tests/link/attacks.rs` shows the first, and is expected to fail.
The others have none: they say what a stolen key would open, or have no known attack, so a test could only repeat the format.
