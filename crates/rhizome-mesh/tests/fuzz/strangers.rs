//! The datagrams that need no key, and the fetch of a roster from a hostile source.

use std::time::Duration;

use rhizome_mesh::{RosterDigest, RosterFetch, Time};
use rhizome_overlay::{MAX_REFERRALS, Reply, Request};

/// The roster's text that the fetch wants.
const TEXT: &[u8] = b"network = \"fuzz\"\n";
const NONCE: [u8; 8] = [1; 8];

/// The input is datagrams, each after two bytes of length. Whatever parses means the same when it is written and read
/// again, and the fetch gives no other text.
pub fn check(mut input: &[u8]) {
    let digest: RosterDigest = blake3::hash(TEXT).to_hex()[..16].parse().expect("a digest");
    let (mut now, mut fetch) = (Time::ZERO, RosterFetch::new(Time::ZERO, digest, NONCE));
    while let Some((&len, rest)) = input.split_first_chunk() {
        let datagram;
        (datagram, input) = rest.split_at(rest.len().min(u16::from_be_bytes(len).into()));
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
