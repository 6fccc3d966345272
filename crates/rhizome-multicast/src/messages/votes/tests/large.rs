//! Votes to single members in a roster that is no committee.

use super::*;
use crate::messages::votes::shards::{LEAST_WINDOW, WINDOW, window};

const ABSENT: u16 = 1500;

fn large(count: u8, hidden: &[u32]) -> Net {
    let mut net = Net::new(count, hidden, 0.0);
    net.add_absent_members(ABSENT);
    net
}

/// Runs while these nodes' meshes name the leaders at every upkeep. Node 0 is the producer.
fn run_expecting(net: &mut Net, nodes: &[usize], leaders: &[u32], ms: u64) {
    let leaders = Vec::from_iter(leaders.iter().copied().map(PeerId));
    for _ in 0..ms / 100 {
        let now = at(net.ms);
        for &node in nodes {
            net.nodes[node].with(|votes, node| {
                if votes.greets_leaders(now, &node.config.roster) {
                    votes.expect(now, &leaders, node);
                }
            });
        }
        net.run(100);
    }
}

/// How long a vote takes now.
fn time_of_vote(net: &mut Net, from: usize, to: usize) -> Option<u64> {
    let sent_ms = net.ms;
    net.nodes[to].got.clear();
    net.send(from, Some(to as u32), b"a vote").unwrap();
    net.run(1000);
    net.nodes[to].got.first().map(|(ms, _)| ms - sent_ms)
}

#[test]
fn a_node_that_votes_greets_the_coming_leaders_and_no_other_node_sends_anything() {
    let mut net = large(4, &[]);
    run_expecting(&mut net, &[1], &[0, 2], 1000);
    assert!(net.log.is_empty());
    assert!(time_of_vote(&mut net, 1, 0).unwrap() >= 3 * ONE_WAY_MS);
    run_expecting(&mut net, &[1], &[0, 2], 1000);
    assert_eq!(time_of_vote(&mut net, 1, 2), Some(ONE_WAY_MS));

    // The ticket of its last turn is no good after a restart.
    run_expecting(&mut net, &[1], &[0], 100);
    net.restart(2);
    run_expecting(&mut net, &[1], &[0, 2], 1000);
    assert_eq!(time_of_vote(&mut net, 1, 2), Some(ONE_WAY_MS));

    net.run(60_000);
    net.log.clear();
    run_expecting(&mut net, &[1], &[3], 1000);
    assert!(net.log.is_empty() && !net.nodes[1].votes.has_work());
}

#[test]
fn a_leader_that_is_down_costs_a_few_hellos_and_no_canvass() {
    let mut net = large(3, &[]);
    time_of_vote(&mut net, 1, 0);
    net.isolate(2);
    net.log.clear();
    run_expecting(&mut net, &[1], &[2], 5000);
    net.send(1, Some(2), b"a vote").unwrap();
    run_expecting(&mut net, &[1], &[], 11_000);
    assert!(net.log.iter().all(|&(from, to, _)| (from, to) == (1, 2)));
    assert!(net.log.len() < 80 && !net.nodes[1].votes.has_work(), "{}", net.log.len());
}

#[test]
fn a_leader_behind_a_sentry_or_a_closed_nat_shows_the_voters_the_way() {
    for (hidden, hops) in [(&[3][..], 2), (&[], 1)] {
        let mut net = large(4, hidden);
        net.nodes[3].opened = Some(BTreeSet::new());
        net.link(3, 2);
        [1, 3].into_iter().for_each(|node| _ = time_of_vote(&mut net, node, 0));
        run_expecting(&mut net, &[1], &[3], 5000);
        run_expecting(&mut net, &[1, 3], &[3], 3000);
        assert_eq!(time_of_vote(&mut net, 1, 3), Some(hops * ONE_WAY_MS));
        assert!(net.log.iter().all(|&(from, to, _)| from != 1 || to <= 3), "a canvass");
    }
}

#[test]
fn a_hidden_member_is_found_by_canvasses_of_a_committee_each() {
    let mut net = large(4, &[3]);
    net.link(3, 0);
    net.send(2, Some(3), b"to one that has never spoken").unwrap();
    net.run(1);
    // The hidden member itself is among the first, and no way leads to it yet.
    assert_eq!(net.log.len(), MAX_COMMITTEE - 1);
    net.run(2000);
    assert_eq!(net.got(3).len(), 1);
}

#[test]
fn the_unfinished_votes_of_any_roster_take_no_more_than_those_of_a_committee() {
    let most = |members| (0..members).fold(0, |needed, _| needed + window(needed, members));
    let bound = most(MAX_COMMITTEE) + MAX_COMMITTEE * LEAST_WINDOW / 2;
    assert!([513, 3000, 65_536].into_iter().all(|members| most(members) <= bound));
    assert_eq!(window(0, 65_536), WINDOW);
}
