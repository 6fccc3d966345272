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
    /// The rate of a queue on its uplink, and when that will be empty.
    queue: Option<(f64, Time)>,
    /// The neighbours in the first so many slots claim that the uplink passes the share `lie`, at any rate.
    liars: usize,
    lie: f64,
    /// Fractions of lost packets, outward and inward, that are carried over to later ones.
    carried: [[f64; 2]; 12],
    padding_bytes: usize,
}

impl Node {
    fn new(uplink_mbit: f64, ceiling: Option<u32>) -> Node {
        Node::restarted(uplink_mbit, ceiling, Rates::default())
    }

    fn restarted(uplink_mbit: f64, ceiling: Option<u32>, known: Rates) -> Node {
        let lossy = LinkStats { loss_in: 0.3, loss_out: 0.3, ..link(Time::ZERO, 20) };
        let stats: Slots<_> = (0..12).map(|slot| (slot, lossy)).collect();
        let mut congestion = Congestion::new(ceiling, None, known);
        stats.iter().for_each(|(slot, stats)| congestion.join(Time::ZERO, slot, stats));
        // The links do not lose their packets in step.
        let carried = std::array::from_fn(|slot| [slot as f64 / 12.0; 2]);
        let uplink = uplink_mbit * MBIT;
        Node {
            congestion,
            stats,
            ms: 0,
            uplink,
            queue: None,
            liars: 0,
            lie: 0.14,
            carried,
            padding_bytes: 0,
        }
    }

    fn lost(&mut self, slot: Slot, direction: usize, packets: u64, passed: f64) -> u64 {
        let carried = &mut self.carried[slot][direction];
        *carried += packets as f64 * (1.0 - 0.7 * passed.min(1.0));
        let lost = *carried as u64;
        *carried -= lost as f64;
        lost
    }

    fn send(&mut self, now: Time, slot: Slot, class: Class, packets: u64, passed: f64) {
        let passed = if slot < self.liars && class != Class::Control { self.lie } else { passed };
        let lost = self.lost(slot, 0, packets, passed);
        let outward = &mut self.stats.get_mut(slot).unwrap().outward;
        let numbers = outward.sent..outward.sent + packets;
        (outward.sent, outward.settled, outward.lost) =
            (numbers.end, numbers.end, outward.lost + lost);
        if class != Class::Control {
            let wait = self.queue.as_mut().map_or(Duration::ZERO, |(rate, empty_at)| {
                let bits = (packets as usize * PACKET_BYTES * 8) as f64;
                *empty_at = now.max(*empty_at) + Duration::from_secs_f64(bits / *rate);
                *empty_at - now
            });
            outward.bulk_queue = Some((numbers.end - 1, wait));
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

    fn grant(&self, slot: Slot, share: f64) -> f64 {
        self.congestion.grant(slot, share).unwrap().bits_per_s as f64
    }

    /// The first neighbour sends all that it is granted over a path with a policer. Gives the rate that
    /// gets through it, and the share that it drops.
    fn receive_over_path(&mut self, ms: u64, mbit: f64) -> (f64, f64) {
        let (mut offered, mut through) = (0.0, 0.0);
        self.run(ms, |node| {
            let rate = node.grant(0, 1.0);
            node.receive(0, Class::Bulk, packets_in_a_step(rate), mbit * MBIT / rate);
            (offered, through) = (offered + rate, through + rate.min(mbit * MBIT));
        });
        (through / (ms / STEP_MS) as f64 / MBIT, 1.0 - through / offered)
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
    assert!((value / expected - 1.0).abs() < 0.12, "{value} is not near {expected}");
}

#[test]
fn padding_finds_the_uplink_through_random_loss_and_then_stops() {
    for mbit in [30.0, 150.0, 300.0, 1000.0] {
        let mut node = Node::new(mbit, None);
        node.run(5000, |_| {});
        assert_near(node.uplink_mbit(), mbit);
        let sent = node.padding_bytes;
        node.run(20_000, |_| {});
        assert!(node.padding_bytes == sent && sent < 12_000_000, "{sent}");
        assert_near(node.uplink_mbit(), mbit);
    }
}

#[test]
fn a_queue_that_drains_on_half_of_the_paths_hides_none_at_the_uplink() {
    let mut node = Node::new(f64::MAX / MBIT / 2.0, None);
    node.queue = Some((300.0 * MBIT, Time::ZERO));
    for slot in 0..6 {
        node.stats.get_mut(slot).unwrap().outward.queue = Duration::from_millis(200);
    }
    node.run(5000, |_| {});
    assert!(node.uplink_mbit() < 450.0, "{}", node.uplink_mbit());
}

#[test]
fn trains_that_all_lose_a_little_more_than_the_baseline_do_not_end_the_search() {
    let mut node = Node::new(10_000.0, None);
    (node.liars, node.lie) = (12, 0.9);
    node.run(5000, |_| {});
    assert!(node.uplink_mbit() > 1000.0, "{}", node.uplink_mbit());
}

#[test]
fn a_slow_rate_from_before_a_silence_is_tested_as_the_next_block_begins() {
    let mut node = Node::new(20.0, None);
    node.run(5000, |_| {});
    node.uplink = 300.0 * MBIT;
    node.run(6000, |_| {});
    node.run(150, Node::flood);
    assert!(node.uplink_mbit() >= 200.0, "{}", node.uplink_mbit());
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
    for from_the_start in [8, 0] {
        let mut node = Node::new(300.0, None);
        node.liars = from_the_start;
        node.run(5000, |_| {});
        node.liars = 8;
        node.run(3000, Node::flood);
        assert!(node.uplink_mbit() > 270.0, "{}", node.uplink_mbit());
        assert_near(node.uplink_mbit(), 300.0);
    }
}

#[test]
fn a_third_of_the_neighbours_cannot_spoil_the_search() {
    let mut node = Node::new(300.0, None);
    node.liars = 4;
    node.run(5000, |_| {});
    node.run(3000, Node::flood);
    assert_near(node.uplink_mbit(), 300.0);
}

#[test]
fn a_third_of_the_neighbours_cannot_talk_the_uplink_above_the_first_guess() {
    for mbit in [10.0, 28.0, 100.0, 180.0] {
        let mut node = Node::new(mbit, None);
        (node.liars, node.lie) = (4, 1.0);
        node.run(10_000, |node| assert!(node.uplink_mbit() < 230.0, "{}", node.uplink_mbit()));
    }
}

#[test]
fn an_idle_uplink_is_found_again_within_six_seconds_of_any_dip() {
    for (mbit, ms) in [(2.0, 500), (2.0, 20_000), (20.0, 1000), (20.0, 7000), (100.0, 12_000)] {
        let mut node = Node::new(300.0, None);
        node.run(5000, |_| {});
        node.uplink = mbit * MBIT;
        node.run(ms, Node::flood);
        node.uplink = 300.0 * MBIT;
        node.run(6000, |_| {});
        assert!(node.uplink_mbit() > 170.0, "{} after {ms} ms at {mbit}", node.uplink_mbit());
    }
}

#[test]
fn a_path_is_not_blamed_for_its_senders_uplink() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    node.receive_over_path(600, 20.0);
    assert!(node.congestion.downlink.path_limit(0).is_some());
    node.stats.get_mut(0).unwrap().inward.is_sender_congested = true;
    node.receive_over_path(600, 20.0);
    assert_eq!(node.congestion.downlink.path_limit(0), None);
}

#[test]
fn a_ceiling_on_the_downlink_narrows_the_grants_only_once_arrivals_reach_it() {
    let mut node = Node::new(300.0, None);
    node.congestion.downlink = DownlinkControl::new(300.0 * MBIT, 300.0 * MBIT, None);
    (0..12).for_each(|slot| node.congestion.downlink.join(Time::ZERO, slot, Default::default()));
    node.run(5000, |_| {});
    assert!(!node.congestion.grant(0, 0.1).unwrap().is_narrow);
    let mut arrived = 0.0;
    node.run(2000, |node| {
        let rate = node.grant(0, 1.0 / 12.0);
        (0..12).for_each(|slot| node.receive(slot, Class::Bulk, packets_in_a_step(rate), 1.0));
        arrived += 12.0 * 0.7 * rate / 400.0;
    });
    assert_near(arrived / MBIT, 300.0);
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
        let rate = node.grant(0, 1.0 / 12.0);
        let passed = 100.0 * MBIT / (12.0 * 0.7 * rate);
        (0..12).for_each(|slot| node.receive(slot, Class::Bulk, packets_in_a_step(rate), passed));
    });
    let limit = node.congestion.downlink_limit().unwrap() as f64;
    assert!((85.0..135.0).contains(&(limit / MBIT)), "{limit}");
    // The grant counts what is lost on the way too.
    assert_near(node.grant(3, 0.25), limit / 4.0 / 0.7);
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
    assert!(node.grant(0, 0.1) < 15.0 * MBIT);
    let is_narrow = |slot| node.congestion.grant(slot, 0.1).unwrap().is_narrow;
    assert!(!(1..12).any(is_narrow) && node.grant(1, 0.1) > 30.0 * MBIT);
}

#[test]
fn a_narrow_path_is_well_used_and_its_limit_is_lifted_once_it_is_wide() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    node.receive_over_path(2000, 50.0);
    let (mbit, dropped) = node.receive_over_path(10_000, 50.0);
    assert!(mbit > 42.0 && dropped < 0.25, "{mbit} Mbit/s, {dropped} dropped");
    node.receive_over_path(1600, 1000.0);
    assert!(node.grant(0, 1.0) > 300.0 * MBIT, "{}", node.grant(0, 1.0));
}

#[test]
fn senders_are_not_granted_far_more_than_the_line_has_shown_even_before_any_congestion() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    let arriving = (0..12).map(|slot| node.grant(slot, 1.0 / 12.0) * 0.7 / MBIT).sum();
    assert!((350.0..600.0).contains(&arriving), "{arriving}");
    assert_eq!(node.congestion.downlink_limit(), None);
}

#[test]
fn what_a_trickle_loses_does_not_cut_the_downlink() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    node.run(6000, |node| {
        (0..12).for_each(|slot| node.receive(slot, Class::Control, 1, 0.7));
        node.receive(0, Class::Bulk, node.ms.is_multiple_of(50).into(), 1.0);
        node.congestion.received(at(node.ms), 0, 100, true);
    });
    assert_eq!(node.congestion.downlink_limit(), None);
}

#[test]
fn loss_that_sets_in_under_a_light_load_leaves_the_downlink_room_for_a_block() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    node.run(1000, |node| (0..12).for_each(|slot| node.receive(slot, Class::Bulk, 1, 0.5)));
    assert!(node.congestion.downlink_rate() >= 200_000_000, "{}", node.congestion.downlink_rate());
}

#[test]
fn a_restart_goes_on_from_the_rates_that_were_found_and_sends_no_padding() {
    let mut node = Node::new(1000.0, None);
    assert_eq!(node.congestion.poll_remember(), None);
    node.run(5000, |_| {});
    let known = node.congestion.poll_remember().unwrap();
    assert_eq!(node.congestion.poll_remember(), None);

    let mut node = Node::restarted(1000.0, None, Rates { downlink_mbit: Some(50), ..known });
    assert_near(node.uplink_mbit(), 1000.0);
    assert_eq!(node.congestion.downlink_limit(), Some(50_000_000));
    node.run(5000, |_| {});
    assert_eq!(node.padding_bytes, 0);
    assert_eq!(Node::restarted(1000.0, Some(120), known).uplink_mbit(), 120.0);
}

#[test]
fn jitter_and_bursts_from_twelve_senders_cut_nothing() {
    use rand::{RngExt, SeedableRng};
    for jitter_ms in [0, 10, 30] {
        let (mut node, mut rng) = (Node::new(300.0, None), rand::rngs::SmallRng::seed_from_u64(1));
        node.run(15_000, |node| {
            let is_block = node.ms > 5000 && node.ms % 2000 < 400;
            for slot in 0..12 {
                let queue = Duration::from_micros(rng.random_range(0..=jitter_ms * 1000));
                node.stats.get_mut(slot).unwrap().inward.queue = queue;
                if is_block && rng.random_ratio(1, 4) {
                    node.receive(slot, Class::Bulk, 46, 1.0);
                }
            }
            let is_narrow = |slot| node.congestion.grant(slot, 0.1).unwrap().is_narrow;
            assert!(!(0..12).any(is_narrow), "{jitter_ms} ms of jitter, at {} ms", node.ms);
        });
    }
}

#[test]
fn a_queue_that_others_keep_standing_is_not_put_down_to_the_padding() {
    let mut node = Node::new(300.0, None);
    node.run(1170, |_| {});
    let queue = Duration::from_millis(200);
    node.run(4000, |node| {
        assert!(node.uplink_mbit() > 150.0, "{}", node.uplink_mbit());
        for LinkStats { outward, .. } in node.stats.values_mut() {
            outward.queue = queue;
            outward.bulk_queue = outward.bulk_queue.map(|(number, _)| (number, queue));
        }
    });
}

/// Lets every timer of the node go off 20 ms late.
fn starve(node: &mut Node) {
    node.congestion.record_stall(at(node.ms), Duration::from_millis(20));
}

#[test]
fn a_starved_host_sends_no_train_until_it_has_a_core_again() {
    let mut node = Node::new(1000.0, None);
    node.run(5000, starve);
    assert_eq!(node.padding_bytes, 0);
    node.run(20_000, |_| {});
    assert!(node.uplink_mbit() > 400.0, "{}", node.uplink_mbit());
}

#[test]
fn a_starved_host_finds_its_uplink_again_after_a_dip() {
    let mut node = Node::new(300.0, None);
    node.run(5000, |_| {});
    node.uplink = 20.0 * MBIT;
    node.run(7000, Node::flood);
    node.uplink = 300.0 * MBIT;
    (0..5).for_each(|_| starve(&mut node));
    node.run(6000, starve);
    assert!(node.uplink_mbit() > 170.0, "{}", node.uplink_mbit());
}

#[test]
fn the_delays_of_a_starved_host_are_not_wander() {
    let wanders = |host: fn(&mut Node)| {
        let mut node = Node::new(1000.0, None);
        node.run(100, host);
        for link in node.stats.values_mut() {
            [link.outward.queue, link.inward.queue] = [Duration::from_millis(40); 2];
        }
        node.run(1000, host);
        !node.congestion.wander().is_zero()
    };
    assert!(wanders(|_| {}) && !wanders(starve));
}

#[test]
fn a_limit_that_a_backlog_to_one_neighbour_keeps_full_finds_the_line() {
    let flood_one = |node: &mut Node| {
        if !node.congestion.wants_padding() {
            let rate = node.congestion.uplink_rate() as f64;
            node.send(at(node.ms), 0, Class::Bulk, packets_in_a_step(rate), node.uplink / rate);
        }
    };
    let found = |known, host: fn(&mut Node)| {
        let mut node = Node::restarted(f64::INFINITY, None, known);
        node.queue = Some((1000.0 * MBIT, Time::ZERO));
        node.run(3000, starve);
        node.run(20_000, |node| {
            host(node);
            flood_one(node);
        });
        node.uplink_mbit()
    };
    let remembered = Rates { uplink_mbit: Some(250), downlink_mbit: None };
    assert_near(found(Rates::default(), |_| {}), 1000.0);
    assert_near(found(remembered, |_| {}), 1000.0);
    assert_near(found(Rates::default(), starve), 1000.0);
}

#[test]
fn trains_pass_what_a_relay_usually_takes_only_where_a_backlog_fills_the_limit() {
    let mut node = Node::restarted(f64::INFINITY, None, Rates::default());
    node.queue = Some((5000.0 * MBIT, Time::ZERO));
    node.run(10_000, |_| {});
    assert_near(node.uplink_mbit(), 2400.0);
    node.run(20_000, |node| {
        if !node.congestion.wants_padding() {
            let rate = node.congestion.uplink_rate() as f64;
            node.send(at(node.ms), 0, Class::Bulk, packets_in_a_step(rate), node.uplink / rate);
        }
    });
    assert!(node.uplink_mbit() > 4000.0, "{}", node.uplink_mbit());
}
