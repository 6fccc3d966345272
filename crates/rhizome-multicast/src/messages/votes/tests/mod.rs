mod large;
mod limits;
mod load;
mod net;
mod third_parties;

use rhizome_overlay::{Roster, Schedule};

use self::net::{Net, ONE_WAY_MS, newcomer};
use super::packet::{Part, Receipts, Session, Tally};
use super::*;
use crate::fixtures::{at, identity};

/// Votes sort by their numbers.
fn numbered(number: u32, len: usize) -> Vec<u8> {
    let mut data = vec![0; len];
    blake3::Hasher::new().update(&number.to_be_bytes()).finalize_xof().fill(&mut data);
    data[..4].copy_from_slice(&number.to_be_bytes());
    data
}

/// Each of these nodes sends a small and a large vote to all, and must get those of the others.
fn assert_all_reach_all(net: &mut Net, nodes: &[usize]) {
    let votes_of =
        |&node: &usize| [0, 1].map(|i| numbered(2 * node as u32 + i, 200 + 9000 * i as usize));
    net.nodes.iter_mut().for_each(|node| node.got.clear());
    for node in nodes {
        votes_of(node).iter().for_each(|vote| net.send(*node, None, vote).unwrap());
    }
    net.run(10_000);
    for node in nodes {
        let expected = Vec::from_iter(nodes.iter().filter(|&from| from != node).flat_map(votes_of));
        assert!(net.got(*node) == expected, "node {node} got {}", net.got(*node).len());
    }
}

#[test]
fn every_length_arrives_whole_and_once_through_loss_and_then_all_is_quiet() {
    let mut net = Net::new(3, &[], 0.3);
    let lens = [4, 5, 954, 955, 956, 1915, 1916, 30_001, MAX_VOTE_LEN - 1, MAX_VOTE_LEN];
    let votes = Vec::from_iter(
        [vec![]].into_iter().chain((0..).zip(lens).map(|(i, len)| numbered(i, len))),
    );
    votes.iter().for_each(|vote| net.send(0, None, vote).unwrap());
    net.run(4000);
    assert!(net.got(0).is_empty() && net.got(1) == votes && net.got(2) == votes);
    let (_, vote) = &net.nodes[1].got[0];
    assert_eq!((vote.from, vote.topic.as_str()), (identity(PeerId(0)).key(), "test"));
    assert_eq!(net.nodes[0].votes.counters.confirmed, 22);
    assert!(net.nodes.iter().all(|node| !node.votes.has_work()));
}

#[test]
fn copies_follow_the_loss_and_repairs_bring_the_rest() {
    for (loss, copies) in [(0.0, 1.0..1.01), (0.05, 2.0..3.2), (0.3, 4.5..6.5), (0.5, 8.0..13.0)] {
        let mut net = Net::new(2, &[], loss);
        for number in 0..2000 {
            net.send(0, Some(1), &numbered(number, 200)).unwrap();
            net.run(50);
        }
        net.run(3000);
        let sent = net.nodes[0].votes.counters.datagrams as f64 / 2000.0;
        assert!(copies.contains(&sent), "{sent} copies at {loss}");
        assert!(net.got(1) == Vec::from_iter((0..2000).map(|number| numbered(number, 200))));
        let is_late = |(ms, vote): &&(u64, Vote)| {
            let sent_ms = 50 * u32::from_be_bytes(*vote.data.first_chunk().unwrap());
            *ms > u64::from(sent_ms) + ONE_WAY_MS + 100
        };
        let late = net.nodes[1].got.iter().skip(100).filter(is_late).count();
        assert!(late < 19, "{late} are late at {loss}");
    }
}

#[test]
fn nothing_arrives_twice_though_everything_is_replayed_and_either_end_restarts() {
    let (mut net, mut rng) = (Net::new(2, &[], 0.3), StdRng::seed_from_u64(2));
    for number in 0..400 {
        net.send(0, None, &numbered(number, if number % 9 == 0 { 3000 } else { 50 })).unwrap();
        net.run(rng.random_range(1..200));
        if rng.random_bool(0.1) {
            net.restart(rng.random_range(0..2));
        }
        if rng.random_bool(0.1) {
            let from = rng.random_range(0..net.log.len());
            Vec::from(&net.log[from..]).iter().for_each(|sent| net.hand_over(sent));
        }
    }
    net.run(5000);
    let got = net.got(1);
    assert!(got.windows(2).all(|pair| pair[0] != pair[1]));
    assert!(got.len() > 250, "only {} arrived", got.len());
}

#[test]
fn a_restarted_receiver_gets_what_its_last_run_cannot_have_had_and_nothing_else() {
    let mut net = Net::new(2, &[], 0.0);
    net.send(0, None, b"a").unwrap();
    net.run(500);
    net.cuts.insert((1, 0));
    net.send(0, None, b"b, whose receipt is lost").unwrap();
    net.run(100);
    net.restart(1);
    net.run(500);
    net.cuts.clear();
    net.send(0, None, b"c, under the old ticket").unwrap();
    net.run(1000);
    assert_eq!(Vec::from_iter(net.got(1).iter().map(|vote| vote[0])), b"abc");
}

/// See `journal/bugs/b104-vote-is-lost-just-after-a-restart.md`.
#[test]
#[should_panic(expected = "the vote is lost")]
fn a_vote_that_is_sent_just_after_its_addressees_restart_arrives() {
    let mut net = Net::new(2, &[], 0.0);
    net.send(0, None, b"a").unwrap();
    net.run(500);
    net.restart(1);
    net.run(1);
    net.send(0, None, b"b").unwrap();
    net.run(11_000);
    assert_eq!(net.got(1).len(), 2, "the vote is lost");
}

#[test]
fn an_outage_on_a_lossy_way_does_not_use_up_a_votes_parts() {
    let mut net = Net::new(2, &[], 0.6);
    for number in 0..100 {
        net.send(0, None, &numbered(number, 200)).unwrap();
        net.run(50);
    }
    net.run(10_000);
    net.loss = 1.0;
    net.send(0, None, b"into the outage").unwrap();
    net.run(5000);
    net.loss = 0.0;
    net.run(1000);
    assert_eq!(net.got(1).last().unwrap(), b"into the outage");
}

#[test]
fn an_absent_member_costs_a_few_hellos_and_gets_the_recent_votes_on_its_return() {
    let mut net = Net::new(2, &[], 0.0);
    assert_all_reach_all(&mut net, &[0, 1]);
    net.isolate(1);
    let mut sent_by = Vec::new();
    for number in 10..40 {
        net.send(0, None, &numbered(number, MAX_VOTE_LEN)).unwrap();
        net.run(1000);
        sent_by.push(net.log.len());
    }
    assert!(sent_by[29] - sent_by[9] <= 3 * 20, "{sent_by:?}");
    net.restart(1);
    net.cuts.clear();
    net.run(12_000);
    assert!(net.got(1)[2..] == Vec::from_iter((31..40).map(|i| numbered(i, MAX_VOTE_LEN))));

    net.isolate(1);
    net.send(0, None, b"").unwrap();
    net.run(11_000);
    assert!(!net.nodes[0].votes.has_work());
}

#[test]
fn only_what_goes_to_a_member_that_is_heard_may_fill_the_socket() {
    let mut net = Net::new(2, &[], 0.0);
    net.isolate(1);
    net.send(0, None, b"a vote").unwrap();
    net.run(3000);
    assert!(net.expendable > 0 && net.expendable == net.log.len());
    net.cuts.clear();
    net.run(1000);
    net.expendable = 0;
    assert_all_reach_all(&mut net, &[0, 1]);
    assert_eq!(net.expendable, 0);
}

#[test]
fn hidden_members_speak_only_to_their_sentries_and_outlive_one_of_two() {
    let mut net = Net::new(8, &[6, 7], 0.1);
    let pins = [(6, 1), (6, 2), (7, 3), (7, 4)];
    pins.iter().for_each(|&(hidden, sentry)| net.link(hidden, sentry));
    for (from, to) in [(0, 6), (6, 7)] {
        net.send(from, Some(to), b"to one that has never spoken").unwrap();
        net.run(4000);
        assert_eq!(net.got(to as usize).len(), 1);
    }
    assert_all_reach_all(&mut net, &[0, 1, 2, 3, 4, 5, 6, 7]);
    [1, 4].into_iter().for_each(|sentry| net.isolate(sentry));
    assert_all_reach_all(&mut net, &[0, 2, 3, 5, 6, 7]);
    for &(from, to, _) in net.log.iter().filter(|(from, to, _)| from.max(to) >= &6) {
        assert!(pins.contains(&(from.max(to), from.min(to))), "from {from} to {to}");
    }
}

#[test]
fn a_hidden_member_relays_between_its_pins_and_to_nobody_else() {
    for hidden in [&[0, 1, 2][..], &[0, 1]] {
        let mut net = Net::new(3, hidden, 0.1);
        [1, 2].into_iter().for_each(|pin| net.link(0, pin));
        net.send(2, Some(1), b"to one that has never spoken").unwrap();
        net.run(4000);
        assert_eq!(net.got(1).len(), 1);
        assert_all_reach_all(&mut net, &[0, 1, 2]);
        assert!(net.log.iter().all(|&(from, to, _)| from.min(to) == 0));
    }
}

/// Each node has a link with the next, unless both are public.
fn row(count: u8, hidden: &[u32], loss: f64) -> Net {
    let mut net = Net::new(count, hidden, loss);
    for node in
        (1..u32::from(count)).filter(|node| hidden.contains(node) || hidden.contains(&(node - 1)))
    {
        net.link(node as usize - 1, node as usize);
    }
    net
}

#[test]
fn members_at_the_ends_of_two_chains_of_hidden_ones_reach_each_other() {
    for (count, hidden) in
        [(5, &[0, 1, 3, 4][..]), (8, &[0, 1, 2, 5, 6, 7]), (6, &[0, 1, 2, 3, 4, 5])]
    {
        let (mut net, last) = (row(count, hidden, 0.02), usize::from(count) - 1);
        net.one_way_ms = 10;
        net.send(0, Some(last as u32), &[0; 955]).unwrap();
        net.run(10_000);
        assert_eq!(net.got(last).len(), 1, "among {count}");
        assert_all_reach_all(&mut net, &Vec::from_iter(0..=last));
        let is_public = |node: usize| !hidden.contains(&(node as u32));
        assert!(
            net.log
                .iter()
                .all(|&(from, to, _)| from.abs_diff(to) == 1 || is_public(from) && is_public(to))
        );
    }
}

#[test]
fn votes_of_every_size_pass_six_relays_through_heavy_loss() {
    for (count, hidden) in [(8, &[0, 1, 2, 5, 6, 7][..]), (6, &[0, 1, 4, 5])] {
        let (mut net, last) = (row(count, hidden, 0.3), usize::from(count) - 1);
        net.one_way_ms = 10;
        net.measure_links();
        let votes =
            Vec::from_iter((0..12).map(|i| numbered(i, [12, 3000, 65_000][i as usize % 3])));
        for vote in &votes {
            net.send(0, Some(last as u32), vote).unwrap();
            net.run(500);
        }
        net.run(10_000);
        assert!(net.got(last) == votes, "{} arrive among {count}", net.got(last).len());
    }
}

/// See `journal/bugs/rc7-messages-between-hidden-members.md`.
#[test]
#[should_panic(expected = "node 0 got")]
fn members_that_are_seven_relays_apart_reach_each_other() {
    assert_all_reach_all(&mut row(9, &[0, 1, 2, 3, 5, 6, 7, 8], 0.0), &[0, 8]);
}

#[test]
fn a_member_behind_a_hidden_one_reaches_all() {
    let mut net = Net::new(4, &[2, 3], 0.0);
    (0..3).for_each(|node| net.link(node, node + 1));
    assert_all_reach_all(&mut net, &[0, 1, 2, 3]);
}

#[test]
fn a_sentry_that_passes_on_hellos_and_drops_parts_is_left_for_the_other() {
    for hostile in [1, 2] {
        let mut net = Net::new(4, &[3], 0.0);
        [1, 2].into_iter().for_each(|sentry| net.link(3, sentry));
        net.nodes[hostile].longest_sent = 500;
        for (from, to) in [(0, 3), (3, 0)] {
            net.send(from, Some(to), &[0; 600]).unwrap();
            net.run(3000);
            assert_eq!(net.got(to as usize).len(), 1, "from {from}, past {hostile}");
        }
    }
}

#[test]
fn members_behind_closed_nats_are_reached_through_their_neighbours() {
    let mut net = Net::new(5, &[], 0.1);
    for (closed, neighbour) in [(3, 1), (4, 2)] {
        net.nodes[closed].opened = Some(BTreeSet::new());
        net.link(closed, neighbour);
    }
    // These two map each destination to another port, so nothing ever gets from one straight to the other.
    net.cuts.extend([(3, 4), (4, 3)]);
    net.send(0, Some(3), b"to one that has never spoken").unwrap();
    net.run(4000);
    assert_eq!(net.got(3).len(), 1);
    assert_all_reach_all(&mut net, &[0, 1, 2, 3, 4]);
    (0..5).for_each(|_| assert_all_reach_all(&mut net, &[0, 3]));
    assert_eq!(net.nodes[0].votes.voters[&PeerId(3)].way, Way::Straight);
}

#[test]
fn a_sender_is_refused_beyond_its_ration_and_one_addressee_does_not_use_up_anothers() {
    let mut net = Net::new(3, &[], 0.0);
    let mut taken = |to| (0..1000).filter(|_| net.send(0, to, b"a vote").is_ok()).count();
    assert_eq!([taken(Some(1)), taken(None), taken(Some(2))], [512; 3]);
    assert_eq!(net.send(0, None, b"a vote"), Err(VoteError::OverRation));
    net.run(1000);
    assert_eq!([1, 2].map(|node| net.got(node).len()), [1024; 2]);
    assert_eq!((0..1000).filter(|_| net.send(0, None, b"a vote").is_ok()).count(), 256);
}

#[test]
fn a_member_that_ignores_its_ration_gets_no_more_through_and_fills_no_memory() {
    let mut inbound = Inbound::new(at(0), 0);
    assert!(inbound.admit(at(0), Session { run: 1, ticket: 1 }));
    let (topic, mut serials) = ("t".parse().unwrap(), 0..);
    let mut offer = |inbound: &mut Inbound, ms, vote, (shards, index): (&Shards, u16)| {
        let (serial, shard) = (serials.next().unwrap(), shards.get(index.into()));
        let part = Part { serial, vote, shape: shards.shape, index, shard };
        matches!(inbound.handle_part(at(ms), 1, part), Ok(Some(_)))
    };
    let [small, large] = [&[0; 9][..], &[0; MAX_VOTE_LEN]]
        .map(|data| Shards::new(Shape::of(&topic, data).unwrap(), &topic, data));
    let taken = (0..=10_000).filter(|&i| offer(&mut inbound, u64::from(i) / 10, i, (&small, 0)));
    assert_eq!(taken.count(), 2048 + 512);
    for (vote, index) in (11_000..11_100).flat_map(|vote| (0..68).map(move |index| (vote, index))) {
        assert!(!offer(&mut inbound, 1000 * u64::from(vote), vote, (&large, index)));
    }
    assert!((100_000..=2 * MAX_VOTE_LEN).contains(&inbound.held()));
}

#[test]
fn a_member_that_always_says_that_it_lacks_everything_is_given_up() {
    let (mut outbound, topic, data) = (Outbound::new(1), "t".parse().unwrap(), [0; MAX_VOTE_LEN]);
    outbound.push(
        at(0),
        Arc::new(Shards::new(Shape::of(&topic, &data).unwrap(), &topic, &data)),
        0.0,
    );
    let welcome = packet::Welcome { ticket: 1, clear_for: Duration::ZERO, neighbours: Vec::new() };
    outbound.handle_welcome(at(0), &welcome);
    let mut sent = 0;
    for ms in 1..30_000 {
        while outbound.poll_part(at(ms), Lane::Coded, 0.0).is_some() {
            sent += 1;
        }
        let label = outbound.label(at(ms));
        assert!(outbound.handle_answer(at(ms), label));
        outbound.handle_receipts(
            label,
            &Receipts { tally: Tally { sent, arrived: 0 }, lacking: vec![(0, 255)] },
        );
    }
    assert_eq!(sent, 5 * 69 + 60);
}

#[test]
fn what_cannot_be_sent_is_refused_and_a_member_that_leaves_is_neither_sent_to_nor_heard() {
    let mut net = Net::new(3, &[], 0.0);
    assert_eq!(net.send(0, None, &[0; MAX_VOTE_LEN + 1]), Err(VoteError::TooLarge));
    assert_eq!(net.send(0, Some(9), b""), Err(VoteError::UnknownMember));
    for name in ["", "a b", "a/b", "é", &"a".repeat(65)] {
        assert_eq!(name.parse::<Topic>(), Err(VoteError::BadTopic));
    }

    let replace_last_by = |net: &mut Net, node: usize, newcomers: u16| {
        let old = &mut net.nodes[node].config.roster;
        let kept = old.ids().take(2).map(|id| old.member(id).clone());
        let members = kept.chain((0..newcomers).map(newcomer)).collect();
        let next = Roster::new("test", 1500, 16 << 20, Schedule::Any, members).unwrap();
        *old = old.succeeded_by(&next).unwrap().into();
    };
    assert_all_reach_all(&mut net, &[0, 2]);
    [0, 2].into_iter().for_each(|node| net.send(node, None, b"late").unwrap());
    replace_last_by(&mut net, 0, 0);
    net.run(3000);
    assert_eq!([0, 1, 2].map(|node| net.got(node).len()), [2, 6, 2]);

    replace_last_by(&mut net, 2, 0);
    assert_eq!(net.send(2, None, b""), Err(VoteError::NotMember));
    replace_last_by(&mut net, 0, 510);
    assert_eq!(net.send(0, None, b""), Ok(()));
    replace_last_by(&mut net, 0, 511);
    assert_eq!(net.send(0, None, b""), Err(VoteError::LargeCommittee(513)));
    assert_eq!(net.send(0, Some(1), b""), Ok(()));
}
