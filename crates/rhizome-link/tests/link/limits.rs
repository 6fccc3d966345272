//! The bounds on what an endpoint holds and sends, and its count of what it has sent.

use rhizome_link::{CloseReason, Dropped, Event, ip_overhead};

use crate::net::{NOBODY, Net, address, config, contact, id, ms};

const PATH: u8 = 10;

fn max_links() -> usize {
    config(0, [0; 32]).max_links
}

#[test]
fn an_endpoint_takes_no_more_links_than_its_limit() {
    let callers = 1..=max_links() + 2;
    let mut net = Net::new(callers.end() + 1, ms(20), 0.0, 1);
    callers.clone().for_each(|node| net.dial(node, 0));
    net.run(ms(3000));
    assert_eq!(callers.filter(|&node| net.linked(0, node)).count(), max_links());
    assert_eq!(net.nodes[0].endpoint.counters().links_up, max_links() as u64);
}

#[test]
fn an_endpoint_dials_no_more_peers_at_once_than_it_has_room_for() {
    let mut net = Net::new(1, ms(20), 0.0, 1);
    let dials = |node: &usize| {
        let mut contact = contact(*node);
        contact.addresses = [address(*node), address(100 + node)].into_iter().collect();
        net.act(0, |endpoint, now| endpoint.dial(now, &contact, 0))
    };
    assert_eq!((1..50).filter(dials).count(), max_links());
}

#[test]
fn closing_ends_the_handshake_with_that_caller_and_no_other() {
    let mut net = Net::new(3, ms(100), 0.0, 1);
    (1..=2).for_each(|node| net.dial(node, 0));
    net.run(ms(70));
    net.act(0, |endpoint, now| endpoint.close(now, id(1)));
    net.run(ms(200));
    assert_eq!((net.linked(0, 1), net.linked(0, 2)), (false, true));
}

#[test]
fn every_peer_hears_of_a_close_although_the_first_copies_were_lost() {
    let mut net = Net::star(13, ms(20), 0.0, 1);
    net.nodes[0].loss = 1.0;
    (1..13).for_each(|node| net.act(0, |endpoint, now| endpoint.close(now, id(node))));
    net.nodes[0].loss = 0.0;
    net.run(ms(500));
    for node in &net.nodes[1..] {
        assert_eq!(node.events, [Event::Down { peer: id(0), reason: CloseReason::Closed }]);
        assert_eq!(node.endpoint.counters().links_lost, 0);
    }
}

#[test]
fn a_flood_of_replayed_probes_draws_few_echoes() {
    let mut net = Net::new(2, ms(20), 0.0, 1);
    net.tap = Some(Vec::new());
    net.act(0, |endpoint, now| endpoint.probe(now, &contact(1), 1));
    let probe = net.tap.replace(Vec::new()).unwrap().remove(0).bytes;
    (0..10_000).for_each(|_| net.inject(1, &probe));
    let echoes = net.tap.take().unwrap().iter().filter(|echo| echo.to == NOBODY).count();
    assert!((1..500).contains(&echoes), "{echoes}");
    assert!(net.nodes[1].endpoint.counters().dropped(Dropped::Overload) > 9000);
}

#[test]
fn the_search_for_a_wider_path_becomes_rare() {
    let mut net = Net::new(2, ms(40), 0.0, 1);
    net.nodes[0].mtu = 1400;
    net.dial(0, 1);
    net.run(ms(300_000));
    net.tap = Some(Vec::new());
    net.run(ms(300_000));
    let sent = net.tap.take().unwrap().into_iter().filter(|datagram| datagram.from == 0);
    let too_large =
        sent.filter(|datagram| datagram.bytes[0] == PATH && datagram.bytes.len() > 1372);
    // Two or three searches, each of which tries five sizes six times.
    let probes = too_large.count();
    assert!([60, 90].contains(&probes), "{probes}");
}

#[test]
fn both_ends_count_the_bytes_of_whole_packets_and_of_fragments() {
    for mtu in [1500, 1280] {
        let mut net = Net::star(2, ms(40), 0.0, 1);
        // A new link sends many keepalives.
        net.run(ms(2000));
        net.nodes[0].mtu = mtu;
        net.run_until(ms(20_000), |net| net.stats(0, 1).path.mtu == mtu);
        let (sent, received) = (net.stats(0, 1).bytes_out, net.stats(1, 0).bytes_in);
        net.tap = Some(Vec::new());
        net.send(0, 1, 20);
        let datagrams = net.tap.take().unwrap();
        assert!(datagrams.iter().all(|datagram| !datagram.bytes.is_empty()));
        let bytes: u64 = datagrams.iter().map(|datagram| datagram.bytes.len() as u64).sum();
        assert_eq!(net.stats(0, 1).bytes_out - sent, bytes);
        net.run(ms(30));
        // A keepalive may have come too.
        assert!((bytes..bytes + 200).contains(&(net.stats(1, 0).bytes_in - received)));
    }
}

#[test]
fn ip_and_udp_headers_take_28_bytes_or_48_with_ipv6() {
    let addresses = ["192.0.2.1:1", "[2001:db8::1]:1"].map(|text| text.parse().unwrap());
    assert_eq!(addresses.map(ip_overhead), [28, 48]);
}
