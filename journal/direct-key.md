# The key of direct datagrams

**Direct datagrams are keyed by X25519 of the members' Ed25519 keys.** They used the link keys, and section 14 of the Noise specification warns against any use of a static key outside Noise. A review found it; no attack is known.

| Options | |
|---|---|
| A third key in each roster entry | The clean way, but every existing roster must go on working. |
| A one-way Noise handshake for each datagram | Two agreements at each end, for each poll and for each forged datagram. |
| A Noise session with each witness | State and a round trip for each member that is polled, which direct datagrams exist to avoid. |
| The Ed25519 key in Montgomery form | Chosen. It costs one agreement for each pair, as before. Both keys go into the derivation, since a key and its negative have one Montgomery form. |

This trades one shared key for another. The difference is that this pair of uses is common and has been studied: libsodium has the conversion, and the documentation of
`ed25519-dalek` points to IACR ePrint 2021/509 for it, while it still advises separate keys where there is a choice.

**Two uses outside Noise remain.** A roster entry's `link_proof` is a signature by the link key, and existing rosters hold those. A pass comes from the two link keys, because an endpoint,
and so the messenger, knows no other key. A pass only shows a MAC under a hash of that secret, with a context of its own. Both can go with a roster format that has a third key.
