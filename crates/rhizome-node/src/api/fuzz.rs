//! The body of the fuzz target `api`: the parsers of what clients and signers send, and of the files that keep a client's
//! roster and a signer's record.

use axum::http::{HeaderMap, HeaderValue, header};
use bytes::Bytes;

use super::{archive, range};
use crate::parts::cut;
use crate::signer::{protocol, record};
use crate::store::GivenRoster;
use crate::{BlockHash, Case, Header, Roster};

/// Gives the input to each parser. Evidence comes after its roster and a zero byte.
pub fn check(input: &[u8]) {
    check_range(input);
    check_signer(input);
    check_archived(input.to_vec());
    // No search finds a checksum, so this gives the input the right one, as the proof of one known block.
    check_archived([input, blake3::hash(input).as_bytes(), b"block 1"].concat());
    let sealed = [format!("# checksum {}\n", blake3::hash(input)).as_bytes(), input].concat();
    for given in [input, &sealed].into_iter().filter_map(GivenRoster::parse) {
        assert_eq!(GivenRoster::parse(&given.to_bytes()), Some(given));
    }
    let mut parts = input.split(|&byte| byte == 0);
    if let Some(Ok(roster)) = parts.next().map(Roster::from_bytes)
        && let Some(Ok(case)) = parts.next().map(serde_json::from_slice::<Case>)
        && case.verify(&roster).is_ok()
    {
        assert!(case.hashes[0] != case.hashes[1] && roster.find(&case.producer).is_some());
    }
}

fn check_range(input: &[u8]) {
    let Ok(value) = HeaderValue::from_bytes(input) else { return };
    let (headers, body) = (HeaderMap::from_iter([(header::RANGE, value)]), Vec::from_iter(0..100));
    if let Ok(Some(range)) = range::requested(&headers, body.len()) {
        let parts = Vec::from_iter(body.chunks(7).map(Bytes::copy_from_slice));
        assert!(!range.is_empty());
        assert_eq!(cut(&parts, range.clone()).concat(), body[range]);
    }
}

fn check_signer(input: &[u8]) {
    // A signer signs the header that it has parsed, so that must have the very bytes that it was sent.
    if let Ok(header) = Header::parse(input) {
        assert_eq!(header.body(), input);
    }
    if let Ok((header, asker)) = protocol::read_request(input) {
        let again = protocol::read_request(&protocol::write_request(&header, asker));
        assert_eq!(again, Ok((header, asker)));
    }
    let answer = protocol::read_answer(input);
    assert_eq!(protocol::read_answer(&protocol::write_answer(answer.clone())), answer);
    record::parse(input, &[0; 32]);
}

fn check_archived(body: Vec<u8>) {
    if let Some(block) = archive::parse(body.clone().into()) {
        assert!(
            body.ends_with(&block.bytes()) && BlockHash::of(&block.bytes()) == block.name().hash
        );
        let again = archive::parse([&block.proof()[..], &block.bytes()].concat().into());
        assert_eq!(again.map(|again| again.manifests), Some(block.manifests));
    }
}

#[test]
fn the_corpus_passes_whole_and_cut_short_and_with_any_byte_changed() {
    crate::replay::replay("api", |input| {
        for place in 0..input.len() {
            check(&input[..=place]);
            check(&[&input[..place], &[input[place] ^ 1], &input[place + 1..]].concat());
        }
    });
}
