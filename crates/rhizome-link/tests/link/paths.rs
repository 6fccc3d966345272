//! Narrow paths, several addresses, and peers that are not where the roster says.

use std::net::SocketAddr;

use rhizome_link::{Class, CloseReason, Dropped, Event, max_payload_len};

use crate::net::{NOBODY, Net, STRANGER, address, contact, id, ms};

const BULK: u8 = 7;

fn elsewhere(host: u8) -> SocketAddr {
    ([198, 51, 100, host], 20_000).into()
}

/// Sends 2,000 full packets from node 0 to node 1, and returns the share that arrives.
fn delivered(net: &mut Net) -> f64 {
    net.nodes[1].received.clear();
    for _ in 0..100 {
        net.send(0, 1, 20);
        net.run(ms(5));
    }
    net.run(net.one_way * 2);
    net.nodes[1].received.len() as f64 / 2000.0
}

fn had_no_events(net: &Net) -> bool {
    net.nodes.iter().all(|node| node.events.is_empty())
}

#[test]
fn a_narrow_path_is_found_and_only_what_does_not_fit_is_fragmented() {
    for (mtu, found, fragmented) in
        [(1280, 1280, 2000), (1400, 1400, 2000), (1476, 1460, 2000), (1500, 1500, 0)]
    {
        let mut net = Net::new(2, ms(100), 0.0, 1);
        net.nodes[0].mtu = mtu;
        net.dial(0, 1);
        net.run(ms(1500));
        assert_eq!((net.stats(0, 1).path.mtu, net.stats(1, 0).path.mtu), (found, 1500));
        assert!(net.stats(0, 1).loss_out < 0.02, "lost probes must not count as loss");
        assert_eq!(delivered(&mut net), 1.0);
        assert_eq!(net.stats(0, 1).path.fragmented_out, fragmented);
        assert_eq!(net.stats(1, 0).path.fragmented_in, fragmented);
    }
}

#[test]
fn the_longest_payload_arrives_behind_a_report_and_a_much_longer_one_does_not() {
    for (len, arrivals) in [(max_payload_len(1500), 1), (1600, 0)] {
        let mut net = Net::star(2, ms(100), 0.0, 1);
        net.nodes[1].received.clear();
        net.send_payloads(0, 1, (Class::Control, &vec![7; len]), 1);
        net.run(ms(60));
        assert_eq!(net.nodes[1].received.len(), arrivals, "{len} bytes");
    }
}

#[test]
fn fragments_survive_loss_and_reordering_nearly_as_well_as_whole_packets() {
    let mut net = Net::star(2, ms(100), 0.3, 1);
    (net.nodes[0].mtu, net.jitter) = (1280, ms(3));
    net.run_until(ms(20_000), |net| net.stats(0, 1).path.mtu == 1280);
    // 0.7 * (1 - 0.3^2) = 0.637. With one copy of each fragment it would be 0.49.
    let share = delivered(&mut net);
    assert!((0.6..0.67).contains(&share), "{share}");
    assert!((f64::from(net.stats(0, 1).loss_out) - (1.0 - share)).abs() < 0.05);
}

#[test]
fn a_busy_path_that_narrows_is_noticed_at_once_and_later_found_wide_again() {
    let mut net = Net::star(2, ms(40), 0.0, 1);
    net.run(ms(2000));
    net.nodes[0].mtu = 1400;
    (0..2).for_each(|_| _ = delivered(&mut net));
    assert_eq!(delivered(&mut net), 1.0);
    net.nodes[0].mtu = 1500;
    net.run_until(ms(3000), |net| net.stats(0, 1).path.mtu == 1500);
}

#[test]
fn a_path_that_was_narrow_for_minutes_is_found_wide_again_once_it_is_used() {
    let mut net = Net::star(2, ms(40), 0.0, 1);
    net.nodes[0].mtu = 1280;
    net.run(ms(150_000));
    assert_eq!(net.stats(0, 1).path.mtu, 1280);
    net.nodes[0].mtu = 1500;
    delivered(&mut net);
    assert_eq!(net.stats(0, 1).path.mtu, 1500);
}

#[test]
fn neither_loss_nor_an_outage_is_taken_for_a_narrow_path() {
    let mut net = Net::new(13, ms(100), 0.3, 1);
    (1..13).for_each(|node| net.dial(0, node));
    for tick in 0..12_000 {
        // Nothing gets out for 700 ms, from when the first probes are sent.
        net.nodes[0].loss = if (25..95).contains(&tick) { 1.0 } else { 0.3 };
        net.run(ms(10));
        let mut links = (1..13).filter_map(|node| net.nodes[0].endpoint.stats(id(node)));
        assert!(links.all(|link| link.path.mtu == 1500));
    }
    assert!((1..13).filter(|&node| net.linked(0, node)).count() > 8);
}

#[test]
fn a_peer_is_reached_at_whichever_of_its_addresses_works() {
    let mut net = Net::new(2, ms(40), 0.0, 1);
    net.roster[1].addresses = [elsewhere(1), address(1), elsewhere(2)].into_iter().collect();
    net.dial(0, 1);
    net.run(ms(3000));
    assert_eq!(net.nodes[0].events, [Event::Up { peer: id(1), greeting: None }]);
    assert_eq!(net.stats(0, 1).path.address, address(1));

    // Its line fails. It listens on another, and sends from an address that takes nothing in.
    net.nodes.iter_mut().for_each(|node| node.events.clear());
    net.nodes[1].addresses = vec![elsewhere(9), elsewhere(2)];
    net.nodes[1].deaf_at = Some(elsewhere(9));
    net.run(ms(3000));
    assert_eq!(net.stats(0, 1).path.address, elsewhere(2));
    assert!(had_no_events(&net) && delivered(&mut net) == 1.0);
}

#[test]
fn a_dial_to_several_dead_addresses_fails_once() {
    let mut net = Net::new(2, ms(40), 0.0, 1);
    net.roster[1].addresses = [elsewhere(1), elsewhere(2)].into_iter().collect();
    net.dial(0, 1);
    net.run(ms(3000));
    assert_eq!(
        net.nodes[0].events,
        [Event::DialFailed { peer: id(1), reason: CloseReason::TimedOut }]
    );
}

#[test]
fn a_peer_behind_a_nat_probes_and_dials_and_is_followed_when_its_port_changes() {
    for seed in 0..20 {
        let mut net = Net::new(2, ms(150), 0.3, seed);
        net.nodes[1].addresses = vec![elsewhere(1)];
        net.act(1, |endpoint, now| endpoint.probe(now, &contact(0), 30));
        net.dial(1, 0);
        net.run(ms(2000));
        assert!(net.nodes[1].events.iter().any(|event| matches!(event, Event::Echo { .. })));
        assert_eq!(net.stats(0, 1).path.address, elsewhere(1));

        net.nodes.iter_mut().for_each(|node| node.events.clear());
        net.nodes[1].addresses = vec![elsewhere(2)];
        net.run(ms(3000));
        assert!(had_no_events(&net), "seed {seed}: the link must survive");
        assert_eq!(net.stats(0, 1).path.address, elsewhere(2));
    }
}

#[test]
fn a_member_cannot_aim_a_link_at_a_third_party() {
    // It holds the keys and forges its source, during the handshake or after. `Net` asserts that
    // the victim is sent no more bytes than seemed to come from there.
    for honest_ms in [0, 30, 2000] {
        let mut net = Net::new(2, ms(40), 0.0, 1);
        net.dial(1, 0);
        net.run(ms(honest_ms));
        net.nodes[1].addresses = vec![STRANGER];
        net.nodes[1].deaf_at = Some(STRANGER);
        for _ in 0..300 {
            if let Some(link) = net.nodes[0].endpoint.stats(id(1)) {
                assert_eq!(link.path.address, address(1));
                net.send(0, 1, 1);
            }
            net.run(ms(10));
        }
    }
}

#[test]
fn a_member_cannot_lend_its_own_handshake_to_a_third_partys_address() {
    let mut net = Net::new(2, ms(40), 0.0, 1);
    net.tap = Some(Vec::new());
    net.dial(1, 0);
    // A copy of its initiation arrives first, with the victim as its source.
    let initiation = net.tap.take().unwrap().remove(0).bytes;
    net.inject(0, &initiation);
    net.run(ms(500));
    assert_eq!(net.stats(0, 1).path.address, address(1));
}

/// Runs with an attacker who overhears every datagram, and delivers it first from its own address.
/// It also passes on whatever is sent to that address.
fn run_with_racer(net: &mut Net, millis: u64) {
    for _ in 0..millis {
        for overheard in net.tap.replace(Vec::new()).unwrap_or_default() {
            net.inject(1 - overheard.from, &overheard.bytes);
        }
        net.run(ms(1));
    }
}

#[test]
fn an_eavesdropper_who_wins_every_race_cannot_divert_a_working_link() {
    let mut net = Net::star(2, ms(40), 0.0, 1);
    net.attacker = elsewhere(66);
    run_with_racer(&mut net, 5000);
    net.send(0, 1, 1);
    assert!(net.tap.iter().flatten().any(|it| it.bytes[0] == BULK && it.to != NOBODY));
    assert!(net.nodes.iter().all(|node| node.endpoint.counters().migrations == 0));
}

#[test]
fn a_link_that_an_eavesdropper_drew_to_itself_returns_to_the_listed_address() {
    let mut net = Net::new(2, ms(40), 0.0, 1);
    (net.attacker, net.tap) = (elsewhere(66), Some(Vec::new()));
    net.dial(1, 0);
    run_with_racer(&mut net, 10);
    assert_eq!(net.stats(0, 1).path.address, elsewhere(66), "it won the handshake");
    run_with_racer(&mut net, 200);
    assert_eq!(net.stats(0, 1).path.address, address(1));
}

#[test]
fn callers_from_unlisted_hosts_cannot_use_up_a_members_handshakes() {
    // The attacker replays the member's old initiations from many addresses of its own, and
    // returns every cookie.
    let mut net = Net::new(2, ms(20), 1.0, 1);
    net.tap = Some(Vec::new());
    net.dial(0, 1);
    net.act(0, |endpoint, now| endpoint.close(now, id(1)));
    let initiation = net.tap.take().unwrap().remove(0).bytes;
    net.nodes.iter_mut().for_each(|node| node.loss = 0.0);
    for millis in 0..1200u16 {
        let [high, low] = millis.to_be_bytes();
        for host in 0..4 {
            (net.attacker, net.tap) = (([10, host, high, low], 1).into(), Some(Vec::new()));
            net.inject(1, &initiation);
            if let Some([5, reply @ ..]) = net.tap.take().unwrap().first().map(|it| &it.bytes[..]) {
                let (mac1, cookie) = reply.split_at(16);
                let mac2 = blake3::keyed_hash(&[0xab; 32], &[b"mac2", cookie, mac1].concat());
                net.inject(
                    1,
                    &[&initiation[..initiation.len() - 16], &mac2.as_bytes()[..16]].concat(),
                );
            }
        }
        if millis == 1000 {
            net.dial(0, 1);
        }
        net.run(ms(1));
    }
    assert!(net.linked(0, 1));
    assert!((150..250).contains(&net.nodes[1].endpoint.counters().handshakes));
}

/// Every path packet is lost while the path is narrow, and their keys step on all the same.
#[test]
fn a_path_that_was_narrow_for_a_day_is_found_wide_again() {
    let mut net = Net::new(2, ms(40), 0.0, 1);
    net.nodes.iter_mut().for_each(|node| node.mtu = 1280);
    net.dial(0, 1);
    net.run(ms(3000));
    let busy = |net: &mut Net, seconds: u64| {
        for _ in 0..seconds * 10 {
            net.send(0, 1, 1);
            net.run(ms(100));
            net.nodes[1].received.clear();
        }
    };
    busy(&mut net, 24 * 3600);
    net.nodes.iter_mut().for_each(|node| node.mtu = 1500);
    busy(&mut net, 600);
    let forged = net.nodes[1].endpoint.counters().dropped(Dropped::Forged);
    assert_eq!((net.stats(0, 1).path.mtu, forged), (1500, 0));
}

#[test]
fn a_narrowed_path_is_noticed_as_soon_whatever_the_phase_of_the_two_ends_ticks() {
    let is_late = |&seed: &u64| {
        let mut net = Net::star(2, ms(40), 0.0, seed);
        net.run(ms(2000));
        net.nodes[0].mtu = 1400;
        (0..2).for_each(|_| _ = delivered(&mut net));
        delivered(&mut net) < 1.0
    };
    assert_eq!(Vec::from_iter((1..=200).filter(is_late)), []);
}

#[test]
fn a_link_leaves_an_address_that_takes_keepalives_and_few_pieces_or_none() {
    for (loss, filtered) in [(0.0, 1.0), (0.3, 1.0), (0.0, 0.7)] {
        let mut net = Net::watchful(ms(40), loss, Some(elsewhere(1)));
        net.nodes[1].filter = Some((address(1), filtered));
        (0..6).for_each(|_| _ = delivered(&mut net));
        assert_eq!(net.stats(0, 1).path.address, elsewhere(1), "{loss} {filtered}");
        assert!(delivered(&mut net) > 0.95 - loss && had_no_events(&net));
    }
}

#[test]
fn one_small_block_is_enough_to_find_a_filter() {
    let mut net = Net::watchful(ms(40), 0.0, Some(elsewhere(1)));
    net.nodes[1].filter = Some((address(1), 1.0));
    net.send(0, 1, 10);
    net.run_until(ms(3000), |net| net.stats(0, 1).path.address == elsewhere(1));
}

#[test]
fn a_filtered_path_with_no_other_gets_a_trickle_until_the_filter_goes() {
    let mut net = Net::watchful(ms(40), 0.0, None);
    net.nodes[1].filter = Some((address(1), 1.0));
    (0..6).for_each(|_| _ = delivered(&mut net));
    assert!(net.stats(0, 1).grant.is_some_and(|grant| grant.bits_per_s < 1_000_000));
    net.run(ms(60_000));
    net.nodes[1].filter = None;
    net.run_until(ms(1000), |net| {
        net.stats(0, 1).grant.is_none() && net.stats(0, 1).path.mtu == 1500
    });
    assert!(had_no_events(&net));
}

#[test]
fn a_link_stays_on_a_path_with_the_loss_that_is_promised() {
    let mut net = Net::watchful(ms(40), 0.3, Some(elsewhere(1)));
    for _ in 0..60 {
        delivered(&mut net);
        let stats = net.stats(0, 1);
        assert_eq!((stats.path.address, stats.grant), (address(1), None));
    }
}
