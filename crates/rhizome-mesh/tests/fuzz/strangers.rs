//! The datagrams that need no key: at a member, at an open follower, and from the hostile source of a roster.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rhizome_mesh::{Identity, Member, Roster, RosterDigest, RosterFetch, Schedule, Time};
use rhizome_overlay::{MAX_REFERRALS, Openness, Overlay, Reply, Request};

/// The roster's text that the fetch wants.
const TEXT: &[u8] = b"network = \"fuzz\"\n";
const NONCE: [u8; 8] = [1; 8];
const MTU: usize = 1280;

/// A member and an open follower.
static IDENTITIES: LazyLock<[Identity; 2]> =
    LazyLock::new(|| [1, 2].map(|secret| Identity::from_secret([secret; 32])));
static ROSTER: LazyLock<Arc<Roster>> = LazyLock::new(|| {
    let [member, follower] = &*IDENTITIES;
    let member = Member::producer(member, address(1), MTU).expect("a fit MTU");
    let roster =
        Roster::new("fuzz", MTU, 1 << 20, Schedule::Any, vec![member]).expect("a sound roster");
    Arc::new(roster.with_followers([(follower.key(), follower.link_key())]))
});

/// The input is datagrams, each after two bytes of length.
pub fn check(mut input: &[u8]) {
    let datagrams = Vec::from_iter(std::iter::from_fn(|| {
        let len = u16::from_be_bytes(*input.split_off(..2)?.first_chunk()?);
        input.split_off(..input.len().min(len.into()))
    }));
    check_parsers(&datagrams);
    check_member(&datagrams);
    check_follower(&datagrams);
}

/// Whatever parses means the same when it is written and read again, and the fetch gives no other text.
fn check_parsers(datagrams: &[&[u8]]) {
    let digest: RosterDigest = blake3::hash(TEXT).to_hex()[..16].parse().expect("a digest");
    let (mut now, mut fetch) = (Time::ZERO, RosterFetch::new(Time::ZERO, digest, NONCE));
    for datagram in datagrams {
        if let Some((nonce, request)) = Request::parse(datagram) {
            assert_eq!(Request::parse(&request.to_vec(nonce)), Some((nonce, request)));
        }
        if let Some((nonce, reply)) = Reply::parse(datagram) {
            assert!(!matches!(&reply, Reply::Welcome(it) if it.referrals.len() > MAX_REFERRALS));
            assert_eq!(Reply::parse(&reply.to_vec(nonce)), Some((nonce, reply)));
        }
        now += Duration::from_millis(50);
        match (fetch.poll_transmit(now), fetch.handle_datagram(datagram)) {
            (Ok(_), Ok(text)) => assert!(text.is_none_or(|text| text == TEXT)),
            _ => return,
        }
    }
}

/// A member answers only the asker, and with no more bytes than it got unless the asker has shown a cookie.
///
/// The nonce's first byte picks the asker. Its second, if odd, puts a true cookie in, which chance would never hit.
fn check_member(datagrams: &[&[u8]]) {
    let mut member = Node::new(0, &Openness { bootstrap: None, followers: Some(4) });
    for datagram in datagrams {
        let Some((nonce, mut request)) = Request::parse(datagram) else { continue };
        let (from, mut has_cookie) = (address(nonce[0]), false);
        if nonce[1] & 1 == 1
            && let Request::Knock { cookie, .. } | Request::Page { cookie, .. } = &mut request
            && let [(_, answer)] = &member.receive(from, Request::Hello.to_vec(nonce))[..]
            && let Some((_, Reply::Cookie(given))) = Reply::parse(answer)
        {
            (*cookie, has_cookie) = (given, true);
        }
        for (to, answer) in member.receive(from, request.to_vec(nonce)) {
            assert!(to == from && Reply::parse(&answer).is_some());
            assert!(has_cookie || answer.len() <= datagram.len(), "a request is amplified");
        }
        assert!(member.wait(nonce[2]).is_empty(), "a member dials a stranger");
    }
}

/// A follower outlasts any replies to its requests, and no stranger becomes its neighbour without a handshake.
///
/// The nonce's first byte picks the request that is answered, newest first.
fn check_follower(datagrams: &[&[u8]]) {
    let bootstrap = Some(vec![address(1), address(2)]);
    let mut follower = Node::new(1, &Openness { bootstrap, followers: None });
    let mut sent = follower.wait(1);
    for datagram in datagrams {
        let Some((nonce, reply)) = Reply::parse(datagram) else { continue };
        let mut asked =
            sent.iter().rev().filter_map(|(to, sent)| Some((*to, Request::parse(sent)?.0)));
        let (from, echoed) = asked.nth(nonce[0].into()).unwrap_or((address(1), nonce));
        sent.extend(follower.receive(from, reply.to_vec(echoed)));
        sent.extend(follower.wait(nonce[2]));
    }
    assert_eq!(follower.overlay.neighbours().count(), 0);
}

/// An address at a site of its own. Nothing is sent to it.
fn address(site: u8) -> SocketAddr {
    ([11, site, 0, 1], 7400).into()
}

struct Node {
    now: Time,
    overlay: Overlay,
}

impl Node {
    fn new(index: usize, openness: &Openness) -> Node {
        let (now, identity) = (Time::ZERO, &IDENTITIES[index]);
        let me = ROSTER.id(&identity.key()).expect("a known key");
        let overlay = Overlay::new(now, identity, me, ROSTER.clone(), &[], [3; 32]);
        let overlay =
            overlay.with_openness(now, openness).with_pins(&[]).with_tuning(Default::default());
        Node { now, overlay }
    }

    fn receive(&mut self, from: SocketAddr, mut datagram: Vec<u8>) -> Vec<(SocketAddr, Vec<u8>)> {
        assert!(self.overlay.handle_datagram(self.now, from, &mut datagram).is_none());
        self.drain()
    }

    /// Lets up to a minute pass.
    fn wait(&mut self, root_ms: u8) -> Vec<(SocketAddr, Vec<u8>)> {
        self.now += Duration::from_millis(u64::from(root_ms).pow(2));
        self.overlay.handle_timeout(self.now);
        self.drain()
    }

    fn drain(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        let poll = || {
            let mut out = Vec::new();
            Some((self.overlay.poll_transmit(self.now, &mut out)?, out))
        };
        std::iter::from_fn(poll).collect()
    }
}
