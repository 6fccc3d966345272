//! The body of the fuzz target `votes`: a hostile member's packets, each after its length in two bytes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rhizome_link::Time;

use super::inbound::Inbound;
use super::outbound::Outbound;
use super::packet::Packet;
use super::shards::{Shape, Shards};
use super::{LANES, MAX_VOTE_LEN};

/// Gives each packet to both halves of a node, which has a small vote and a coded one for that member.
pub fn check(mut input: &[u8]) {
    let mut now = Time::ZERO;
    let (mut inbound, mut outbound) = (Inbound::new(now, 0), Outbound::new(0));
    let topic = "t".parse().expect("a topic");
    for data in [&[1; 10][..], &[2; 2000]] {
        let shape = Shape::of(&topic, data).expect("a short vote");
        outbound.push(now, Arc::new(Shards::new(shape, &topic, data)), 0.0);
    }
    let (mut delivered, mut parts_sent) = (BTreeSet::new(), 0);
    while let Some((&len, rest)) = input.split_first_chunk() {
        let payload;
        (payload, input) = rest.split_at(rest.len().min(u16::from_le_bytes(len).into()));
        now += Duration::from_millis(30);
        let Some(packet) = Packet::parse(payload) else { continue };
        assert_eq!(packet.to_vec(), payload);
        match packet {
            Packet::Part(label, part) if inbound.admit(now, label.session) => {
                let number = inbound.number_of(part.vote);
                if let Ok(Some((_, data))) = inbound.handle_part(now, label.stamp, part) {
                    let number = number.expect("twice");
                    assert!(delivered.insert((label.session.ticket, number)), "twice");
                    assert!(data.len() <= MAX_VOTE_LEN);
                }
            }
            Packet::Welcome(label, welcome) if outbound.handle_answer(now, label) => {
                outbound.handle_welcome(now, &welcome)
            }
            Packet::Receipts(label, receipts) if outbound.handle_answer(now, label) => {
                outbound.handle_receipts(label, &receipts);
            }
            _ => {}
        }
        assert!(inbound.held() <= 3 * MAX_VOTE_LEN);
        let hello = outbound.poll_hello(now).map(Packet::Hello);
        for reply in [inbound.poll_receipts(now), hello].into_iter().flatten() {
            assert_eq!(Packet::parse(&reply.to_vec()), Some(reply));
        }
        for lane in LANES {
            while let Some((part, _)) = outbound.poll_part(now, lane, 0.3) {
                assert!(Packet::parse(&part).is_some());
                parts_sent += 1;
            }
        }
        assert!(parts_sent <= 65 + 75, "a member draws parts without end");
    }
}

#[cfg(test)]
#[path = "../../../../../fuzz/replay.rs"]
mod replay;

#[test]
fn the_corpus_passes_whole_and_with_any_byte_changed() {
    replay::replay("votes", |input| {
        check(input);
        for place in 0..input.len() {
            check(&[&input[..place], &[input[place] ^ 0x81], &input[place + 1..]].concat());
        }
    });
}
