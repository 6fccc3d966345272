//! What a link tells the layer above about loss and queues, and the grants that it carries.

use rhizome_link::{Class, Losses};

use crate::net::{MBIT, Net, PAYLOAD, address, id, ms};

/// Node 0 sends so many bulk packets a millisecond to node 1, and then waits for the last reports.
fn send_for(net: &mut Net, millis: u64, packets: usize) {
    for _ in 0..millis {
        net.send(0, 1, packets);
        net.run(ms(1));
    }
    net.run(ms(500));
}

#[test]
fn both_ends_count_every_loss_and_no_reordered_packet() {
    let mut net = Net::star(2, ms(40), 0.0, 1);
    net.jitter = ms(10);
    send_for(&mut net, 200, 10);
    assert_eq!((net.stats(0, 1).outward.lost, net.stats(1, 0).inward.losses.lost), (0, 0));

    net.nodes[1].down.bits_per_s = 60 * MBIT;
    send_for(&mut net, 200, 10);
    assert!(net.overflows > 500);
    let lost = net.stats(0, 1).outward.lost;
    // The probes of the path's MTU have numbers of their own, and do not count.
    assert!((net.overflows - 5..=net.overflows).contains(&lost), "{lost} of {}", net.overflows);
    assert_eq!(net.stats(1, 0).inward.losses.lost, lost);
    assert_eq!(net.stats(0, 1).outward.sent, net.nodes[0].endpoint.next_number(id(1)));
}

#[test]
fn an_outage_is_not_counted_as_loss() {
    let mut net = Net::star(2, ms(40), 0.0, 2);
    for loss in [0.0, 1.0, 0.0] {
        net.nodes[0].loss = loss;
        for _ in 0..100 {
            net.send(0, 1, 5);
            net.run(ms(1));
        }
    }
    net.run(ms(500));
    let outward = net.stats(0, 1).outward;
    assert!(outward.settled >= 1500 && outward.lost == 0, "{outward:?}");
}

#[test]
fn the_last_packet_of_a_burst_is_timed_through_the_queue() {
    let mut net = Net::star(2, ms(40), 0.0, 3);
    net.nodes[1].down.bits_per_s = 100 * MBIT;
    net.run(ms(1000));
    // A hundred full packets take 12 ms at that rate.
    send_for(&mut net, 1, 100);
    let (_, queue) = net.stats(0, 1).outward.bulk_queue.unwrap();
    assert!((ms(11)..ms(13)).contains(&queue), "{queue:?}");
}

#[test]
fn a_queue_on_the_way_back_is_not_ours_to_drain() {
    let mut net = Net::star(2, ms(40), 0.0, 5);
    net.nodes[0].down.bits_per_s = 20 * MBIT;
    net.run(ms(2000));
    for _ in 0..1000 {
        net.send(0, 1, 10);
        net.send(1, 0, 2);
        net.run(ms(1));
    }
    let (ours, theirs) = (net.stats(0, 1), net.stats(1, 0));
    assert!(ours.rtt > ms(55));
    assert!(ours.outward.queue < ms(2) && ours.outward.bulk_queue.unwrap().1 < ms(2));
    assert!(ours.inward.queue > ms(15) && theirs.outward.queue > ms(15));
}

#[test]
fn a_grant_reaches_the_peer_and_can_be_lifted() {
    let mut net = Net::star(2, ms(40), 0.3, 4);
    for (grant, seen) in
        [(Some(42 * MBIT), Some(42 * MBIT)), (Some(1), Some(100_000)), (None, None)]
    {
        for is_narrow in [false, true] {
            let of = |bits_per_s| rhizome_link::Grant { bits_per_s, is_narrow };
            net.act(1, |endpoint, _| endpoint.set_grant(id(0), grant.map(of)));
            net.run_until(ms(1000), |net| net.stats(0, 1).grant == seen.map(of));
        }
    }
}

/// Node 0 sends a hundred packets of a class, and loses three in a row of every ten. Returns what
/// node 1 has counted meanwhile.
fn counted_of_runs_of_three(class: Class) -> Losses {
    let mut net = Net::star(2, ms(40), 0.0, 1);
    net.attacker = address(0);
    net.run(ms(2000));
    let before = net.stats(1, 0).inward.losses;
    for number in 0..100 {
        let mut datagram = Vec::new();
        net.act(0, |endpoint, now| endpoint.seal(now, id(1), class, &PAYLOAD, &mut datagram));
        if number % 10 >= 3 {
            net.inject(1, &datagram);
        }
    }
    net.run(ms(500));
    assert!(net.nodes[1].endpoint.counters().drops().all(|(_, count)| count == 0));
    net.stats(1, 0).inward.losses.since(before)
}

#[test]
fn losses_are_counted_with_their_runs_unless_they_are_of_padding() {
    let Losses { packets, lost, runs_squared } = counted_of_runs_of_three(Class::Bulk);
    assert_eq!((lost, runs_squared), (30, 90));
    assert!((100..120).contains(&packets), "{packets} with the keepalives");
    assert_eq!(counted_of_runs_of_three(Class::Padding).lost, 0);
}

#[test]
fn a_peers_beacon_follows_each_change() {
    let mut net = Net::star(2, ms(40), 0.3, 1);
    for beacon in [7, 200] {
        net.act(1, |endpoint, _| endpoint.set_beacon(beacon));
        net.run_until(ms(1000), |net| net.nodes[0].endpoint.beacon(id(1)) == Some(beacon));
    }
}
