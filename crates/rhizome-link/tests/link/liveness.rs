//! Links staying up through loss, and going down when they should.

use std::time::Duration;

use rhizome_link::{BULK_OVERHEAD, CONTROL_OVERHEAD, Class, CloseReason, Event};

use crate::net::{Net, address, id, ms};

#[test]
fn loss_alone_never_ends_a_link() {
    let mut net = Net::star(13, ms(250), 0.4, 1);
    net.nodes.iter_mut().for_each(|node| node.loss = 0.5);
    net.run(ms(1_800_000));
    assert_eq!(net.nodes[0].events, []);
}

/// A star whose links have measured their loss.
fn expecting_loss(size: usize, rtt: Duration, loss: f64, seed: u64) -> Net {
    let mut net = Net::new(size, rtt, loss, seed);
    (1..size).for_each(|node| net.dial(0, node));
    net.run(ms(30_000));
    assert!((1..size).all(|node| net.linked(0, node)));
    net.nodes.iter_mut().for_each(|node| node.events.clear());
    net
}

#[test]
fn a_link_that_expects_loss_stays_on_the_slow_beat_and_outlasts_worse_loss() {
    let mut net = expecting_loss(13, ms(250), 0.3, 1);
    let sent =
        |net: &Net| (1..13).map(|node| net.nodes[0].endpoint.next_number(id(node))).sum::<u64>();
    let before = sent(&net);
    net.run(ms(100_000));
    let reports = sent(&net) - before;
    assert!(reports < 12 * 1000 * 102 / 100, "{reports} reports");
    for loss in [0.4, 0.5] {
        net.nodes.iter_mut().for_each(|node| node.loss = loss);
        net.run(ms(900_000));
    }
    assert_eq!(net.nodes[0].events, []);
}

#[test]
fn a_link_that_expects_loss_is_down_as_soon_as_any() {
    for cut in [&[0][..], &[1], &[0, 1]] {
        let mut net = expecting_loss(2, ms(100), 0.3, 2);
        cut.iter().for_each(|&node| net.nodes[node].loss = 1.0);
        net.run(ms(1750));
        assert!(net.nodes.iter().all(|node| matches!(node.events[..], [Event::Down { .. }])));
    }
}

#[test]
fn a_path_that_fails_one_way_or_both_is_down_at_both_ends() {
    for cut in [&[0][..], &[1], &[0, 1]] {
        let mut net = Net::star(2, ms(100), 0.3, 2);
        net.run(ms(3000));
        cut.iter().for_each(|&node| net.nodes[node].loss = 1.0);
        let took = net.run_until(ms(1750), |net| net.nodes.iter().all(|it| !it.events.is_empty()));
        println!("{cut:?} mute: down at both ends after {took:?}");
        assert!(took > ms(1000));
        assert_eq!(
            net.nodes[0].events,
            [Event::Down { peer: id(1), reason: CloseReason::TimedOut }]
        );
        assert_eq!(
            net.nodes[1].events,
            [Event::Down { peer: id(0), reason: CloseReason::TimedOut }]
        );
    }
}

#[test]
fn a_link_outlasts_seconds_of_lag_if_either_end_says_that_it_is_behind_but_not_a_failure() {
    for behind in [0, 1] {
        let mut net = Net::star(2, ms(20), 0.0, 2);
        net.act(behind, |endpoint, _| endpoint.set_behind(true));
        net.run(ms(2000));
        assert!(net.stats(1 - behind, behind).inward.is_sender_behind);
        net.one_way = ms(1200);
        net.run(ms(10_000));
        assert!(net.nodes.iter().all(|it| it.events.is_empty()));
        net.one_way = ms(10);
        net.run(ms(3000));
        net.nodes[behind].loss = 1.0;
        net.run(ms(4200));
        assert!(net.nodes.iter().all(|it| it.events.len() == 1));
    }
}

#[test]
fn a_close_gets_through_heavy_loss() {
    for seed in 0..100 {
        let mut net = Net::star(2, ms(20), 0.4, seed);
        net.act(0, |endpoint, now| endpoint.close(now, id(1)));
        net.run(ms(1000));
        assert_eq!(net.nodes[1].events, [Event::Down { peer: id(0), reason: CloseReason::Closed }]);
    }
}

#[test]
fn reports_go_ten_times_a_second_and_forty_under_bulk() {
    let mut net = Net::star(2, ms(20), 0.0, 3);
    net.run(ms(2000));
    for (packets, expected) in [(0, 9..=11), (1, 38..=42)] {
        let before = net.nodes[1].endpoint.next_number(id(0));
        for _ in 0..100 {
            net.send(0, 1, packets);
            net.run(ms(10));
        }
        assert!(expected.contains(&(net.nodes[1].endpoint.next_number(id(0)) - before)));
    }
}

#[test]
fn numbers_rise_by_one_and_control_packets_acknowledge_them() {
    let mut net = Net::star(2, ms(20), 0.0, 4);
    let mut pass = |from: usize, class, overhead| {
        let mut datagram = Vec::new();
        let number = net.act(from, |endpoint, now| {
            let number = endpoint.next_number(id(1 - from));
            let to = endpoint.seal(now, id(1 - from), class, b"hello", &mut datagram);
            assert_eq!(to, Some(address(1 - from)));
            number
        });
        assert_eq!(datagram.len(), 5 + overhead);
        net.act(1 - from, |endpoint, now| {
            let got = endpoint.handle_datagram(now, address(from), &mut datagram, |_| None);
            let got = got.unwrap();
            assert_eq!((got.number, got.class, &*got.payload), (number, class, &b"hello"[..]));
            (number, got.acked)
        })
    };
    let (first, acked) = pass(0, Class::Bulk, BULK_OVERHEAD);
    assert_eq!((acked, BULK_OVERHEAD), (None, 24));
    assert_eq!(pass(0, Class::Control, CONTROL_OVERHEAD).0, first + 1);
    assert_eq!(pass(1, Class::Control, CONTROL_OVERHEAD).1, Some(first + 1));
}

#[test]
fn a_link_carries_on_across_changes_of_key() {
    let mut net = Net::star(2, ms(20), 0.3, 5);
    net.jitter = ms(5);
    for _ in 0..14_000 {
        net.send(0, 1, 20);
        net.run(ms(1));
    }
    net.run(ms(100));
    assert!(net.nodes[0].endpoint.next_number(id(1)) > 1 << 18);
    assert!(net.nodes[1].received.len() > 194_000);
    assert!(net.nodes[1].endpoint.counters().drops().all(|(_, count)| count < 10));
}

#[test]
fn a_link_with_a_round_trip_of_most_of_a_second_stays_up() {
    let mut net = Net::star(2, ms(900), 0.0, 1);
    net.run(ms(30_000));
    assert!(net.linked(0, 1) && net.nodes.iter().all(|node| node.events.is_empty()));
}
