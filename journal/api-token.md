# The API's own token

**Problem.** In 0.3.0 a `PUT` on loopback needed no token, so any local user could have a producer sign, or move its position.
`curl` showed it. The fix had to leave `rhizome publish FILE --api ADDRESS` working, which names no file of the node.

## Where the token is kept

| Option | Verdict |
|---|---|
| Beside the settings | No. The unit mounts `/etc` read-only, and so may a container. |
| Derived from the node's key | No. It would outlast a lost disk, but a leaked token could never be changed. |
| New at each start | No. A client in another language would have to notice every restart. |
| Random, in the data directory | Chosen. A lost disk changes it, so our clients read the file for each call. |

A node that cannot write the file, as on a full disk, starts all the same and tries again every 3 s. It refuses changes meanwhile.

## How a client with only an address finds it

| Option | Verdict |
|---|---|
| A file in a well-known folder, named by the port | No. The unit has a private `/tmp`, and users have no folder in common. |
| The owner of the client's socket, from `/proc/net/tcp` | No. A proxy or a tunnel of the node's user would lend its rights to everybody. |
| The 401 names the file | Not alone. Any listener could name another node's file, and be sent that token. |
| The 401 names the file, and has the hash of the token and the node's address | Chosen. A copy of the answer is of no use at another address. |

The price is one upload more over loopback, for a client that was not given the settings. The lab's recorder is given them, so its times do not include that.
None of the rejected options was built.

## What stays as it was

- An operator's `api_token_file` guards reads too. Behind a proxy every request comes from loopback, so opening reads would have exposed those nodes at the upgrade.
- That token also beats `api_open`, which is the safe reading of two settings that disagree.

## Proof before the token

The 401's proof never changed, so a program that took a stopped node's port could repeat it. A token from the settings went out with no proof at all ([B62](bugs/b62-token-goes-to-a-stranger.md)).

| Option | Verdict |
|---|---|
| A Unix socket in the data directory | No. It does nothing for an operator's token, or for a client of another user. |
| A proof over the client's random challenge | Not alone. A listener on `[::1]` relays it to the node on `127.0.0.1`. |
| That, and the node's address | Not alone. A squatter keeps the client's connection, frees the port, and relays once the node is back. |
| That, and both ends of the connection, with the token sent on the same connection | Chosen. No second connection can have the same two ends. |

Only the last was built. The command has a transport of its own that never dials twice, because a pool would silently reconnect between the proof and the token.

- A proof would let a stranger try guesses of an operator's token offline. So such a node answers only a challenge that carries a MAC under the token. A squatter does get that MAC, where it got the token before.
- A tunnel is a relay, and nothing tells it from a thief. The user vouches for one by a URL. It must still pass on a fresh proof. Naming both the address and the token's file counted too at first, and [leaked a shared token](bugs/tk4-sibling-vouches-for-a-relay.md).
- The 401 keeps its old proof, for the lab's recorder and for clients that follow 0.4.0's manual.

## Proof of the key

A client with no token had nothing to ask a proof of. The node now [proves its key](bugs/tk3b-client-without-a-token-believes-a-stranger.md) in the same answer.

## Still open

`curl` and the lab's recorder ask for no fresh proof, so a program that takes the port of a stopped node gets the token from them.
