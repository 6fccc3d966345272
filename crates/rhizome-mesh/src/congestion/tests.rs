//! The whole loop against a model of the node's own line, with neighbours that may lie.

use super::*;
use crate::fixtures::{at, link};

const MBIT: f64 = 1e6;
const STEP_MS: u64 = 5;
const PACKET_BYTES: usize = PADDING_LEN + 52;

/// A node with twelve neighbours. Three in ten packets are lost at random, each way.
struct Node {
    congestion: Congestion,
    stats: Slots<LinkStats>,
    ms: u64,
    /// The rate of a policer on its uplink.
    uplink: f64,
    /// The neighbours in the first so many slots claim that nine packets in ten are lost.
    liars: usize,
    /// Fractions of lost packets, outward and inward, that are carried over to later ones.
    carried: [[f64; 2]; 12],
    padding_bytes: usize,
}

impl Node {
    fn new(uplink_mbit: f64, ceiling: Option<u32>) -> Node {
        let stats: Slots<_> = (0..12).map(|slot| (slot, link(Time::ZERO, 20))).collect();
        let mut congestion = Congestion::new(ceiling, None);
        stats.iter().for_each(|(slot, stats)| congestion.join(Time::ZERO, slot, stats));
        let (uplink, carried) = (uplink_mbit * MBIT, Default::default());
        Node { congestion, stats, ms: 0, uplink, liars: 0, carried, padding_bytes: 0 }
    }

    fn lost(&mut self, slot: Slot, direction: usize, packets: u64, passed: f64) -> u64 {
        let carried = &mut self.carried[slot][direction];
        *carried += packets as f64 * (1.0 - 0.7 * passed.min(1.0));
        let lost = *carried as u64;
        *carried -= lost as f64;
        lost
    }

    fn send(&mut self, now: Time, slot: Slot, class: Class, packets: u64, passed: f64) {
        let passed = if slot < self.liars && class != Class::Control { 0.14 } else { passed };
        let lost = self.lost(slot, 0, packets, passed);
        let outward = &mut self.stats.get_mut(slot).unwrap().outward;
        let numbers = outward.sent..outward.sent + packets;
        (outward.sent, outward.settled, outward.lost) =
            (numbers.end, numbers.end, outward.lost + lost);
        if class != Class::Control {
            outward.bulk_queue = Some((numbers.end - 1, Duration::ZERO));
        }
        self.congestion.sent(now, slot, class, numbers, packets as usize * PACKET_BYTES);
    }

    fn receive(&mut self, slot: Slot, class: Class, packets: u64, passed: f64) {
        let lost = self.lost(slot, 1, packets, passed);
        let losses = &mut self.stats.get_mut(slot).unwrap().inward.losses;
        (losses.packets, losses.lost) = (losses.packets + packets, losses.lost + lost);
        if class == Class::Bulk {
            let bytes = (packets - lost) as usize * PACKET_BYTES;
            self.congestion.received(at(self.ms), slot, bytes, true);
        }
    }

    /// Plays the time in steps, with reports on every link, any padding that is due, and `traffic`.
    fn run(&mut self, ms: u64, mut traffic: impl FnMut(&mut Node)) {
        for _ in 0..ms / STEP_MS {
            self.ms += STEP_MS;
            let (mut now, rate) = (at(self.ms), self.congestion.pacing_rate() as f64);
            while now < at(self.ms + STEP_MS)
                && let Some((slot, packets)) = self.congestion.poll_padding()
            {
                self.send(now, slot, Class::Padding, packets as u64, self.uplink / rate);
                self.padding_bytes += packets * PACKET_BYTES;
                now += Duration::from_secs_f64((packets * PACKET_BYTES * 8) as f64 / rate);
            }
            traffic(self);
            let is_report_due = self.ms.is_multiple_of(25);
            for slot in (0..12).filter(|_| is_report_due) {
                self.send(at(self.ms), slot, Class::Control, 1, 1.0);
                self.receive(slot, Class::Control, 1, 1.0);
            }
            self.congestion.update(at(self.ms), &self.stats);
        }
    }

    /// Sends flat out to all neighbours alike.
    fn flood(&mut self) {
        let rate = self.congestion.uplink_rate() as f64;
        let packets = packets_in_a_step(rate / 12.0);
        (0..12).for_each(|slot| {
            self.send(at(self.ms), slot, Class::Bulk, packets, self.uplink / rate)
        });
    }

    fn uplink_mbit(&self) -> f64 {
        self.congestion.uplink_rate() as f64 / MBIT
    }
}

fn packets_in_a_step(rate: f64) -> u64 {
    (rate * STEP_MS as f64 / 8000.0 / PACKET_BYTES as f64).round() as u64
}

#[track_caller]
fn assert_near(value: f64, expected: f64) {
    assert!((value / expected - 1.0).abs() < 0.15, "{value} is not near {expected}");
}

#[test]
fn padding_finds_the_uplink_through_random_loss_and_then_stops() {
    for mbit in [30.0, 150.0, 300.0, 1000.0] {
        let mut node = Node::new(mbit, None);
        node.run(5000, |_| {});
        assert_near(node.uplink_mbit(), mbit);
        let sent = node.padding_bytes;
        node.run(20_000, |_| {});
        assert!(node.padding_bytes == sent && sent < 15_000_000, "{sent}");
    }
}

#[test]
fn a_ceiling_is_kept_and_one_that_is_too_high_is_not_believed() {
    let (mut low, mut high) = (Node::new(300.0, Some(120)), Node::new(300.0, Some(10_000)));
    low.run(5000, |node| assert!(node.congestion.pacing_rate() <= 120_000_000));
    high.run(5000, |_| {});
    assert_near(low.uplink_mbit(), 120.0);
    assert_near(high.uplink_mbit(), 300.0);
}

#[test]
fn a_halved_uplink_is_followed_within_a_block() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    node.uplink /= 2.0;
    node.run(400, Node::flood);
    assert_near(node.uplink_mbit(), 150.0);
}

#[test]
fn two_thirds_of_the_neighbours_cannot_talk_the_uplink_down() {
    let mut node = Node::new(300.0, None);
    node.liars = 8;
    node.run(5000, |_| {});
    node.run(3000, Node::flood);
    assert!(node.uplink_mbit() > 270.0, "{}", node.uplink_mbit());
}

#[test]
fn padding_is_a_small_share_of_the_blocks_once_they_flow() {
    let mut node = Node::new(300.0, None);
    for _ in 0..20 {
        node.run(100, Node::flood);
        node.run(1000, |_| {});
    }
    let sent: u64 = node.stats.values().map(|stats| stats.outward.sent).sum();
    assert!(node.padding_bytes > 0 && node.padding_bytes * 30 < sent as usize * PACKET_BYTES);
}

#[test]
fn a_narrow_downlink_is_divided_among_the_senders() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    node.run(1000, |node| {
        let rate = node.congestion.grant(0, 1.0 / 12.0).map_or(40.0 * MBIT, |grant| grant as f64);
        let passed = 100.0 * MBIT / (12.0 * 0.7 * rate);
        (0..12).for_each(|slot| node.receive(slot, Class::Bulk, packets_in_a_step(rate), passed));
    });
    let limit = node.congestion.downlink_limit().unwrap() as f64;
    assert!((85.0..135.0).contains(&(limit / MBIT)), "{limit}");
    // The grant counts what is lost on the way too.
    assert_near(node.congestion.grant(3, 0.25).unwrap() as f64, limit / 4.0 / 0.7);
}

#[test]
fn one_congested_or_lying_sender_slows_only_its_own_link() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    node.run(3000, |node| {
        (0..12).for_each(|slot| {
            node.receive(slot, Class::Bulk, 20, if slot == 0 { 0.2 } else { 1.0 })
        });
    });
    assert!(node.congestion.grant(0, 0.1).is_some_and(|grant| grant < 15_000_000));
    assert!((1..12).all(|slot| node.congestion.grant(slot, 0.1).is_none()));
}
