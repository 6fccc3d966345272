//! A sender that comes near its rations.

use std::ops::Range;

use super::*;

/// Node 0 sends a vote in each interval, to all and to node 1 in turn.
fn vote_steadily(net: &mut Net, numbers: Range<u32>, len: usize, interval_ms: u64) {
    for number in numbers {
        net.send(0, (number % 2 == 0).then_some(1), &numbered(number, len)).unwrap();
        net.run(interval_ms);
    }
}

/// Those of these votes that node 1 never gets.
fn lost(net: &mut Net, numbers: Range<u32>) -> Vec<u32> {
    net.run(11_000);
    let got = net.got(1);
    numbers
        .filter(|number| !got.iter().any(|vote| vote.starts_with(&number.to_be_bytes())))
        .collect()
}

#[test]
fn votes_that_follow_an_outage_arrive_though_its_backlog_exceeds_the_receivers_ration() {
    for (loss, interval_ms, outage_ms) in [(0.2, 19, 6000), (0.0, 17, 6000), (0.3, 19, 9000)] {
        let (mut net, healed) = (Net::new(2, &[], loss), 100 + (outage_ms / interval_ms) as u32);
        net.one_way_ms = 1;
        vote_steadily(&mut net, 0..100, 1200, interval_ms);
        net.isolate(1);
        vote_steadily(&mut net, 100..healed, 1200, interval_ms);
        net.cuts.clear();
        vote_steadily(&mut net, healed..1200, 1200, interval_ms);
        assert_eq!(lost(&mut net, healed..1200), [0; 0], "at {loss}");
    }
}

#[test]
fn the_largest_votes_keep_up_with_both_rations_on_a_long_path() {
    for (loss, one_way_ms) in [(0.0, 175), (0.3, 175), (0.1, 300)] {
        let mut net = Net::new(2, &[], loss);
        net.one_way_ms = one_way_ms;
        vote_steadily(&mut net, 0..400, 65_000, 135);
        assert_eq!(lost(&mut net, 0..400), [0; 0], "at {loss}");
    }
}

#[test]
fn the_largest_votes_keep_up_on_a_long_path_in_the_largest_committee() {
    for (loss, one_way_ms) in [(0.0, 175), (0.3, 175), (0.1, 300)] {
        let mut net = Net::new(2, &[], loss);
        net.add_absent_members(MAX_COMMITTEE as u16 - 2);
        net.one_way_ms = one_way_ms;
        for number in 0..400 {
            // To node 1 this is as both rations, and votes to all 511 would need an uplink of 5 Gbit/s.
            net.nodes[0].votes.rations.clear();
            net.send(0, Some(1), &numbered(number, 65_000)).unwrap();
            net.run(135);
        }
        assert_eq!(lost(&mut net, 0..400), [0; 0], "at {loss}");
    }
}

#[test]
fn a_member_that_answers_and_confirms_nothing_keeps_to_the_share_and_has_no_vote_refused() {
    let mut net = Net::new(3, &[], 0.0);
    net.one_way_ms = 1;
    vote_steadily(&mut net, 0..100, 900, 2);
    net.cuts.insert((0, 2));
    let before = net.nodes[0].votes.counters.bytes;
    for number in 100..5100 {
        vote_steadily(&mut net, number..number + 1, 900, 2);
        let (now, votes) = (at(net.ms), &mut net.nodes[0].votes);
        let outbound = &mut votes.voter(PeerId(2)).outbound;
        let label = outbound.label(now);
        outbound.handle_answer(now, label);
        let lacking = (0..=number / 2).rev().take(1024).map(|vote| (vote, 1)).collect();
        outbound.handle_receipts(
            label,
            &Receipts { tally: Tally { sent: 100 * number, arrived: 50 }, lacking },
        );
        votes.schedule(now, PeerId(2));
        net.log.clear();
    }
    let bits_per_s = (net.nodes[0].votes.counters.bytes - before) * 8 / 10;
    let uplink = net.nodes[0].around.congestion.uplink_rate();
    assert_eq!(net.got(1).len(), 5100);
    assert!(bits_per_s <= uplink / 2, "over the share: {bits_per_s} of {uplink}");
}

#[test]
fn repeats_to_members_that_have_died_keep_to_the_share_and_hold_no_other_vote_up() {
    let mut net = Net::new(13, &[], 0.0);
    net.one_way_ms = 1;
    vote_steadily(&mut net, 0..500, 900, 2);
    (5..13).for_each(|node| net.isolate(node));
    let before = net.nodes[0].votes.counters.bytes;
    vote_steadily(&mut net, 500..1500, 900, 2);
    let bits_per_s = (net.nodes[0].votes.counters.bytes - before) * 8 / 2;
    let uplink = net.nodes[0].around.congestion.uplink_rate();
    assert_eq!(net.got(1).len(), 1500);
    assert!(bits_per_s <= uplink / 2, "over the share: {bits_per_s} of {uplink}");
}

#[test]
fn votes_that_fill_the_share_arrive_over_paths_that_are_lossier_than_the_links() {
    let (mut net, mut admitted) = (Net::new(25, &[], 0.3), Vec::new());
    net.one_way_ms = 30;
    for number in 0..200 {
        let vote = numbered(number, 30_000);
        if net.send(0, None, &vote).is_ok() {
            admitted.push(vote);
        }
        net.run(120);
        net.log.clear();
    }
    assert!(admitted.len() < 200, "the share is never full");
    // Beside those 24 s the share has a burst of 2 s, and the last votes' repairs are a debt.
    let share = net.nodes[0].around.congestion.uplink_rate() / 4;
    assert!(net.nodes[0].votes.counters.bytes * 8 <= 27 * share, "over the share");
    net.run(11_000);
    for node in 1..25 {
        let got = net.got(node);
        assert!(got == admitted, "node {node} got {} of {}", got.len(), admitted.len());
    }
}

#[test]
fn a_burst_to_a_member_behind_loss_is_taken_on_only_as_far_as_its_copies_fit_the_share() {
    let mut net = Net::new(2, &[], 0.3);
    vote_steadily(&mut net, 0..200, 900, 10);
    net.run(3000);
    let mut is_taken = || {
        net.nodes[0].votes.rations.clear();
        net.send(0, Some(1), &[0; 900]).is_ok()
    };
    let taken = (0..).take_while(|_| is_taken()).count() as u64;
    // The share's burst is a second of the uplink, and each vote takes five copies of over 1,000 bytes.
    assert!(taken * 5 * 8000 <= net.nodes[0].around.congestion.uplink_rate(), "{taken}");
}

#[test]
fn a_large_vote_gets_its_turn_in_a_backlog_of_smaller_ones() {
    let mut net = Net::new(2, &[], 0.0);
    net.one_way_ms = 1;
    vote_steadily(&mut net, 0..100, 1200, 18);
    net.isolate(1);
    vote_steadily(&mut net, 100..440, 1200, 18);
    net.cuts.clear();
    vote_steadily(&mut net, 440..550, 1200, 18);
    vote_steadily(&mut net, 550..551, 20_000, 18);
    vote_steadily(&mut net, 551..1500, 1200, 18);
    assert_eq!(lost(&mut net, 440..1500), [0; 0]);
}

#[test]
fn the_backlog_of_an_outage_arrives_and_leaves_blocks_their_part_of_the_uplink() {
    for outage_s in [6, 3, 8] {
        let (mut net, mut admitted, mut busiest) = (Net::new(6, &[], 0.0), Vec::new(), 0);
        let mut refused_in = Vec::new();
        net.one_way_ms = 75;
        net.limit_uplink(0, 8);
        for second in 0..25 {
            if second == 4 {
                net.isolate(0);
            } else if second == 4 + outage_s {
                net.cuts.clear();
            }
            let before = net.nodes[0].votes.counters.bytes;
            for number in 100 * second..100 * (second + 1) {
                let vote = numbered(number, if number % 33 == 5 { 8000 } else { 800 });
                if net.send(0, None, &vote).is_ok() {
                    admitted.push(vote);
                } else {
                    refused_in.push(second);
                }
                net.run(10);
            }
            busiest = busiest.max(8 * (net.nodes[0].votes.counters.bytes - before));
        }
        net.run(11_000);
        for node in 1..6 {
            let got = net.got(node);
            assert!(got == admitted, "{} of {} after {outage_s} s", got.len(), admitted.len());
        }
        assert!(busiest <= 7_200_000, "{busiest} bits in a second after {outage_s} s");
        let recovery = 4..5 + 2 * outage_s;
        assert!(refused_in.iter().all(|second| recovery.contains(second)), "{refused_in:?}");
    }
}

/// Open: see `journal/bugs/mb3-backlog-of-messages-takes-the-uplink.md`.
#[test]
#[should_panic(expected = "blocks have no room")]
fn a_load_that_begins_at_once_leaves_blocks_their_part_of_the_uplink() {
    let mut net = Net::new(6, &[], 0.0);
    net.limit_uplink(0, 8);
    for len in [800, 8000] {
        while net.send(0, None, &numbered(0, len)).is_ok() {}
    }
    net.run(1000);
    let bits = 8 * net.nodes[0].votes.counters.bytes;
    assert!(bits <= 7_200_000, "blocks have no room beside {bits} bits in a second");
}
