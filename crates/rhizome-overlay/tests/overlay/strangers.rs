//! What someone can do to one overlay with the public roster, and no secret key.

use std::net::SocketAddr;
use std::sync::Arc;

use rhizome_link::{Config, Contact, Endpoint, Offer, PeerId, Time, VERSION};
use rhizome_overlay::{Identity, Member, MemberAddress, Overlay, OverlayTuning, Pin};
use rhizome_overlay::{Roster, Schedule};

use crate::world::ms;

const HIDDEN: u8 = 0;
const SENTRY: u8 = 1;
const RELAY: u8 = 2;
const STRANGER: u8 = 9;

fn identity(node: u8) -> Identity {
    Identity::from_secret([node; 32])
}

fn address(node: u8) -> SocketAddr {
    ([192, 0, 2, node + 1], 7400).into()
}

fn roster() -> Arc<Roster> {
    let hidden = Member::producer(&identity(HIDDEN), MemberAddress::default(), 1500);
    let mut members = vec![hidden.expect("a usual MTU")];
    members.extend([SENTRY, RELAY].map(|node| Member::relay(&identity(node), address(node))));
    Arc::new(Roster::new("test", 1500, 1 << 20, Schedule::Any, members).expect("a valid roster"))
}

/// An overlay whose pins have addresses.
fn start(node: u8, pinned: &[u8]) -> Overlay {
    let pins = Vec::from_iter(pinned.iter().map(|&peer| Pin::of(&identity(peer), address(peer))));
    Overlay::new(Time::ZERO, &identity(node), PeerId(node.into()), roster(), &[], [node; 32])
        .with_pins(&pins)
        .with_tuning(OverlayTuning::default())
}

/// All that an overlay has ready for a node.
fn sent(overlay: &mut Overlay, now: Time, to: u8) -> Vec<Vec<u8>> {
    let next = || {
        let mut datagram = Vec::new();
        Some((overlay.poll_transmit(now, &mut datagram)?, datagram))
    };
    let all = std::iter::from_fn(next);
    all.filter(|&(destination, _)| destination == address(to)).map(|(_, bytes)| bytes).collect()
}

fn replies(overlay: &mut Overlay, from: u8, datagram: &[u8]) -> Vec<Vec<u8>> {
    overlay.handle_datagram(Time::ZERO, address(from), &mut datagram.to_vec());
    sent(overlay, Time::ZERO, from)
}

/// The first probe that a node which has just started sends to another.
fn true_probe(overlay: &mut Overlay, to: u8) -> Vec<u8> {
    overlay.handle_timeout(Time::ZERO);
    sent(overlay, Time::ZERO, to).remove(0)
}

fn forged_probe(sender: u8) -> Vec<u8> {
    [&[1, VERSION][..], &roster().network_id()[..6], &identity(sender).link_key(), &[0; 16]]
        .concat()
}

#[test]
fn a_hidden_member_echoes_its_sentry_from_anywhere_and_no_stranger_who_names_it() {
    let (mut hidden, mut sentry) = (start(HIDDEN, &[SENTRY]), start(SENTRY, &[HIDDEN]));
    let (probe, forged) = (true_probe(&mut sentry, HIDDEN), forged_probe(SENTRY));
    for from in [SENTRY, STRANGER] {
        assert_eq!(replies(&mut hidden, from, &forged).len(), 0);
        assert_eq!(replies(&mut hidden, from, &[&forged[..], &[0; 16]].concat()).len(), 0);
        assert_eq!(replies(&mut hidden, from, &probe).len(), 1);
    }
}

/// Open: see `journal/bugs/b75-repeated-pass-finds-a-hidden-member.md`.
#[test]
#[should_panic(expected = "the eavesdropper gets an echo")]
fn a_hidden_member_echoes_no_probe_that_an_eavesdropper_repeats() {
    let (mut hidden, mut sentry) = (start(HIDDEN, &[SENTRY]), start(SENTRY, &[HIDDEN]));
    let probe = true_probe(&mut sentry, HIDDEN);
    assert_eq!(replies(&mut hidden, SENTRY, &probe).len(), 1);
    assert!(replies(&mut hidden, STRANGER, &probe).is_empty(), "the eavesdropper gets an echo");
}

#[test]
fn a_hidden_member_sends_no_cookie_to_a_stranger_who_names_its_sentry() {
    let (mut hidden, network) = (start(HIDDEN, &[SENTRY]), roster().network_id());
    let [sender, responder] = [SENTRY, HIDDEN].map(|node| identity(node).link_key());
    for call in (0..100).map(|byte| [byte; 58]) {
        let mac1 =
            blake3::keyed_hash(&network, &[&b"mac1"[..], &responder, &sender, &call].concat());
        let initiation =
            [&[3, VERSION][..], &network[..6], &sender, &call, &mac1.as_bytes()[..16], &[0; 16]];
        assert_eq!(replies(&mut hidden, STRANGER, &initiation.concat()).len(), 0);
    }
}

/// Whether a sentry echoes a node's probe just after a flood of others from this source.
fn echoes_after_flood(source: u8, mut prober: Overlay, from: u8) -> bool {
    let (mut sentry, forged) = (start(SENTRY, &[HIDDEN]), forged_probe(RELAY));
    (0..1000).for_each(|_| drop(replies(&mut sentry, source, &forged)));
    !replies(&mut sentry, from, &true_probe(&mut prober, SENTRY)).is_empty()
}

#[test]
fn no_flood_of_probes_keeps_a_pin_from_its_echo() {
    assert!(echoes_after_flood(STRANGER, start(HIDDEN, &[SENTRY]), HIDDEN));
    assert!(echoes_after_flood(RELAY, start(HIDDEN, &[SENTRY]), HIDDEN));
}

#[test]
fn a_flood_of_probes_from_an_unlisted_host_keeps_no_member_from_its_echo() {
    assert!(echoes_after_flood(STRANGER, start(RELAY, &[]), RELAY));
}

/// No time passes, so the flood's allowances stay used up. It may name the member's port or another.
#[test]
fn a_flood_of_probes_with_a_members_forged_address_keeps_no_member_from_its_echo() {
    const ECHO: u8 = 2;
    for (port, pass) in [(7400, &[][..]), (9, &[]), (7400, &[0; 16])] {
        let (mut sentry, mut relay) = (start(SENTRY, &[HIDDEN]), start(RELAY, &[]));
        let (source, forged) =
            (SocketAddr::new(address(RELAY).ip(), port), [&forged_probe(RELAY), pass].concat());
        let mut probes = vec![true_probe(&mut relay, SENTRY)];
        for _ in 0..1000 {
            sentry.handle_datagram(Time::ZERO, source, &mut forged.clone());
            for reply in sent(&mut sentry, Time::ZERO, RELAY) {
                probes.extend(replies(&mut relay, SENTRY, &reply));
            }
        }
        let mut answers = probes.iter().flat_map(|probe| replies(&mut sentry, RELAY, probe));
        assert!(answers.any(|answer| answer[0] == ECHO), "the member gets no echo");
    }
}

#[test]
fn a_forged_notice_that_a_peer_is_busy_costs_one_probe_and_gets_none_from_a_hidden_member() {
    let busy = [&[13][..], &identity(SENTRY).link_key()].concat();
    for (mut overlay, expected) in [(start(RELAY, &[]), 1), (start(HIDDEN, &[SENTRY]), 0)] {
        for _ in 0..100 {
            overlay.handle_datagram(Time::ZERO, address(STRANGER), &mut busy.clone());
        }
        let sent = std::iter::from_fn(|| overlay.poll_transmit(Time::ZERO, &mut Vec::new()));
        assert_eq!(Vec::from_iter(sent), vec![address(SENTRY); expected]);
    }
}

/// Whoever is probed, or overhears a probe, can send its echo any number of times for 2 s. A review
/// costs as much as a hundred datagrams, and shows here by the probes that it repeats.
#[test]
fn only_the_first_copy_of_an_echo_makes_a_node_review_its_links() {
    let roster = roster();
    let config = Config {
        link_secret: identity(SENTRY).link_secret(),
        network_id: roster.network_id(),
        mtu: 1500,
        offer: Offer::CURRENT,
        max_links: 1,
        seed: [0; 32],
    };
    let (mut relay, mut sentry) = (start(RELAY, &[HIDDEN]), Endpoint::new(Time::ZERO, config));
    let (link_key, addresses) = (identity(RELAY).link_key(), address(RELAY).into());
    let admit = |_: &_| Some(Contact { peer: PeerId(RELAY.into()), addresses, link_key });
    sentry.handle_datagram(Time::ZERO, address(RELAY), &mut true_probe(&mut relay, SENTRY), admit);
    let mut echo = Vec::new();
    sentry.poll_transmit(Time::ZERO, &mut echo).expect("an echo");

    // The pin is due for another probe at each of these times.
    let reviews = [500, 1000].map(|millis| {
        let now = Time::ZERO + ms(millis);
        relay.handle_datagram(now, address(SENTRY), &mut echo.clone());
        !sent(&mut relay, now, HIDDEN).is_empty()
    });
    assert_eq!(reviews, [true, false]);
}

#[test]
fn a_pin_or_a_member_with_a_name_is_reported_for_as_long_as_another_node_answers_in_its_place() {
    for (node, pinned) in [(HIDDEN, &[SENTRY][..]), (RELAY, &[])] {
        for (owner, is_reported) in [(SENTRY, false), (HIDDEN + RELAY - node, true)] {
            let (mut asker, mut other) = (start(node, pinned), start(owner, &[node]));
            asker.set_addresses(PeerId(SENTRY.into()), address(SENTRY).into());
            let mut reports = 0;
            for tick in 0..1000 {
                let now = Time::ZERO + ms(10 * tick);
                asker.handle_timeout(now);
                for mut datagram in sent(&mut asker, now, SENTRY) {
                    other.handle_datagram(now, address(node), &mut datagram);
                }
                for mut datagram in sent(&mut other, now, node) {
                    asker.handle_datagram(now, address(SENTRY), &mut datagram);
                }
                other.handle_timeout(now);
                reports += asker.take_silent(now).count();
            }
            assert!(if is_reported { reports >= 3 } else { reports == 0 }, "{reports} at {node}");
        }
    }
}
