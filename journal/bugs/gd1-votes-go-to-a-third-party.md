# GD1. One member can aim other nodes' votes at a third party

**Status:** fixed. **Found by:** the outside tester of bad input and guards, on real processes.

**How it showed.** A member with no link sent each node one datagram with a forged source, and then answered blindly. The third party got 42 to 45 MB in 15 s, about 800 times all that the member sent.
With the third party's address in the member's entry, nothing had to be forged.

**Cause.** Parts went to the source of a member's newest packet, or else to its listed addresses, with no proof that it receives there. A stamp is a clock, so receipts can be guessed.
A sentry passed on a hidden member's packets to an accomplice's listed addresses in the same way.

**Fix.** Every packet of the votes leaves through `Ways::send_straight`, and `votes/whereabouts.rs` now decides where it may go. Parts and relayed packets need a link, or an address from which a secret token has come back.
A source gets no more than it seemed to send, and a listed address a few hellos. A proof that is in use is renewed every 10 s, so guessed receipts keep none alive.

The token masks the ticket in a hello's label, which 0.4.0 repeats unread. So the wire is the same, and a first message takes no further round trip.
We left the stamps as they are: whoever guesses them now draws parts only to itself.

**Elsewhere,** by reading. Links validate their paths. A reply to a direct request is no longer than the request. Polls and a producer's messages go to listed addresses at the asker's own pace.
A sentry also forwarded a hidden producer's requests, up to 4,096 a second, to each of an accomplice's four listed addresses. Those now go by `Whereabouts` too: all to a proven address, and four a second to the others.
A reply could not serve as that proof, since the producer knows the ticket that it repeats.

**Test.** `crates/rhizome-multicast/src/messages/votes/tests/third_parties.rs`. Without the fix a forged source gets 6.6 MB for 12.7 KB, and a listed address all of 10,000 forwarded requests.

**Cost.** A hello and a welcome, or a few on a long path, every 10 s for each pair that exchanges votes or forwarded requests and has no link. A relay drops what it is given for a member until it has proven that member's address, which takes a round trip once.
A member that is not at its listed address, and has sent less than a hello's worth beyond its answers, is reached through its neighbours.
