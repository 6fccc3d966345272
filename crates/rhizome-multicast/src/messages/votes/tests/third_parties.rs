//! A member that tries to have another's votes sent to an address at which it does not receive.

use super::*;
use crate::fixtures::PRODUCER;

const SENDER: usize = 0;
const HOSTILE: usize = 1;
/// Only its address plays a part.
const THIRD_PARTY: usize = 2;
/// A hello as a direct datagram.
const HELLO_LEN: usize = 323;

/// The hostile member sends `to` a packet, as if from the address of `source`. Returns the datagram's length.
fn forge(net: &mut Net, (source, to): (usize, usize), packet: &Packet<'_>) -> usize {
    let hostile = &mut net.nodes[HOSTILE];
    let sealed = hostile.messages.seal(PeerId(to as u32), &packet.to_vec(), &hostile.config);
    let sent = (source, to, sealed.unwrap());
    net.hand_over(&sent);
    sent.2.len()
}

/// The sender votes for ten seconds. The hostile member sees none of that, but guesses each label, and answers from
/// `source` that nothing has arrived. Returns how many bytes it sent.
fn vote_and_answer_blindly(net: &mut Net, source: usize) -> usize {
    net.isolate(HOSTILE);
    let mut forged = 0;
    for step in 0..100 {
        net.send(SENDER, Some(HOSTILE as u32), &[0; 900]).unwrap();
        net.run(100);
        let voter = net.nodes[SENDER].votes.voter(PeerId(HOSTILE as u32));
        let label = voter.outbound.label(at(net.ms));
        let answer = if step % 2 == 0 {
            let (ticket, clear_for) = (label.session.ticket.max(1), Duration::from_secs(60));
            Packet::Welcome(label, packet::Welcome { ticket, clear_for, neighbours: Vec::new() })
        } else {
            let tally = Tally { sent: 1000 * step, arrived: 0 };
            Packet::Receipts(label, Receipts { tally, lacking: Vec::new() })
        };
        forged += forge(net, (source, SENDER), &answer);
    }
    forged
}

/// The lengths of the datagrams that have gone to the third party.
fn at_third_party(net: &Net) -> impl Iterator<Item = usize> {
    net.log.iter().filter(|&&(_, to, _)| to == THIRD_PARTY).map(|(.., datagram)| datagram.len())
}

#[test]
fn a_forged_source_gets_no_more_bytes_than_it_seemed_to_send() {
    let mut net = Net::new(3, &[], 0.0);
    net.send(SENDER, Some(HOSTILE as u32), b"a first vote").unwrap();
    net.run(500);
    let forged = vote_and_answer_blindly(&mut net, THIRD_PARTY);
    let reflected: usize = at_third_party(&net).sum();
    assert!(reflected <= forged, "{reflected} bytes for {forged}");
}

#[test]
fn replays_from_elsewhere_draw_no_more_to_a_forged_source() {
    let (mut net, hello) = (Net::new(3, &[], 0.0), Packet::Hello(Label::default()));
    let forged = forge(&mut net, (THIRD_PARTY, SENDER), &hello);
    for _ in 0..20 {
        net.restart(HOSTILE);
        forge(&mut net, (HOSTILE, SENDER), &hello);
    }
    net.run(1);
    assert!((1..=forged).contains(&at_third_party(&net).sum()));
}

#[test]
fn a_listed_address_at_which_the_member_does_not_receive_gets_only_a_few_hellos() {
    let mut net = Net::new(3, &[], 0.0);
    net.nodes[SENDER].misled.insert(PeerId(HOSTILE as u32), THIRD_PARTY);
    // After a packet with a high number, all others look replayed, so their true source is not noted.
    net.nodes[HOSTILE].messages.handle_clock(Duration::from_secs(100));
    forge(&mut net, (THIRD_PARTY, SENDER), &Packet::Hello(Label::default()));
    net.restart(HOSTILE);
    vote_and_answer_blindly(&mut net, HOSTILE);
    assert_eq!(at_third_party(&net).max(), Some(HELLO_LEN));
    assert!(at_third_party(&net).count() < 100);
}

#[test]
fn a_sentry_relays_nothing_to_an_address_at_which_the_addressee_does_not_receive() {
    let (mut net, accomplice) = (Net::new(4, &[HOSTILE as u32], 0.0), PeerId(3));
    net.link(HOSTILE, SENDER);
    net.nodes[SENDER].misled.insert(accomplice, THIRD_PARTY);
    for _ in 0..1000 {
        let hostile = &mut net.nodes[HOSTILE];
        let datagram = &hostile.messages.seal(accomplice, &[0; 900], &hostile.config).unwrap();
        let relays = &[relays::short_key(&hostile.config.roster, PeerId(SENDER as u32))];
        forge(&mut net, (HOSTILE, SENDER), &Packet::Relay { relays, datagram });
        net.run(10);
    }
    assert_eq!(at_third_party(&net).max(), Some(HELLO_LEN));
    assert!(at_third_party(&net).count() < 100);
}

/// How many of a hidden producer's 10,000 requests in ten seconds its sentry forwards to each node's address.
fn forwarded(members: u16, listed_at: usize) -> BTreeMap<usize, usize> {
    let (producer, sentry, witness) = (PRODUCER.0 as usize, 3, PeerId(4));
    let (mut net, mut counts) = (Net::new(5, &[PRODUCER.0], 0.0), BTreeMap::new());
    net.add_absent_members(members - 5);
    net.one_way_ms = 10;
    net.link(producer, sentry);
    net.nodes[sentry].misled.insert(witness, listed_at);
    for _ in 0..10_000 {
        let (now, asker) = (at(net.ms), &mut net.nodes[producer]);
        let request = asker.messages.seal(witness, &[0; 900], &asker.config).unwrap();
        net.nodes[sentry].with(|votes, node| votes.handle_forward(now, (PRODUCER, &request), node));
        while let Some(route) = net.nodes[sentry].messages.poll_transmit(&mut Vec::new()) {
            *counts.entry(usize::from(route.remote.port() - 7000)).or_default() += 1;
        }
        net.run(1);
    }
    counts
}

#[test]
fn a_sentry_forwards_only_a_few_requests_to_an_address_at_which_the_addressee_does_not_receive() {
    let count = forwarded(5, THIRD_PARTY)[&THIRD_PARTY];
    assert!(count < 100, "{count}");
}

#[test]
fn a_sentry_forwards_every_request_to_a_true_address_in_a_roster_of_any_size() {
    for members in [5, 600] {
        assert_eq!(forwarded(members, 4), [(4, 10_000)].into());
    }
}

#[test]
fn an_address_that_a_member_has_left_soon_gets_no_more_parts() {
    let mut net = Net::new(2, &[], 0.0);
    assert_all_reach_all(&mut net, &[SENDER, HOSTILE]);
    vote_and_answer_blindly(&mut net, HOSTILE);
    net.log.clear();
    vote_and_answer_blindly(&mut net, HOSTILE);
    assert_eq!(net.log.iter().map(|(.., datagram)| datagram.len()).max(), Some(HELLO_LEN));
}

#[test]
fn a_member_that_does_receive_at_an_unlisted_address_gets_its_votes_there() {
    let mut net = Net::new(3, &[], 0.3);
    net.isolate(THIRD_PARTY);
    net.nodes[0].misled.insert(PeerId(1), THIRD_PARTY);
    assert_all_reach_all(&mut net, &[0, 1]);
}
