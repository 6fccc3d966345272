//! The window when the producers change, and one of them has run far ahead.

use super::*;

/// Producer 2 has had whole blocks delivered and pruned at all its heights from `from` on, and
/// producer 1 has got to height 19.
fn after_a_runaway(from: u64) -> Node {
    let mut node = Node::new(8);
    (1..=19).for_each(|height| node.hear(height, State::Held));
    (0..100).for_each(|round| node.hear(from + 2 * round, State::Held));
    node
}

/// Plays on under a new roster, in which producer 2 signs no more, and gives the others' heights
/// that are refused.
fn refused_after_change(mut node: Node, members: &[u16], restart: bool) -> Vec<u64> {
    let delivered: Vec<_> = node.disk.pruned.iter().map(|pruned| pruned.height).collect();
    node.change_roster(roster_of(members.iter().copied(), 1), restart);
    let mut refused = Vec::new();
    for height in (20..220).filter(|height| members[(height - 1) as usize % members.len()] != 2) {
        match node.window.lacks(height) && node.window.has_place_for(height) {
            true => node.hear(height, State::Held),
            false => refused.push(height),
        }
        assert!(delivered.iter().all(|&height| !node.window.lacks(height)));
    }
    assert!(node.window.get(219).is_some());
    refused
}

const CHANGES: [&[u16]; 4] = [&[1], &[1, 3], &[1, 3, 4], &[1, 2, 3]];

#[test]
fn new_producers_lose_only_the_heights_that_a_runaway_has_had_delivered() {
    for (members, restart) in CHANGES.iter().flat_map(|it| [(it, false), (it, true)]) {
        let refused = refused_after_change(after_a_runaway(20), members, restart);
        assert!(refused.iter().all(|height| height % 2 == 0), "{members:?}: {refused:?}");
    }
}

#[test]
fn new_producers_get_the_heights_that_a_runaway_leapt_over() {
    for (members, restart) in CHANGES.iter().flat_map(|it| [(it, false), (it, true)]) {
        assert_eq!(refused_after_change(after_a_runaway(1 << 40), members, restart), []);
    }
}

#[test]
fn the_watermarks_of_past_rosters_become_one() {
    let mut node = Node::new(8);
    for height in 1..=3000 {
        if height % 100 == 0 {
            node.change_roster(
                roster_of(1..=2 + (height / 100 % 5) as u16, 1 + height / 500),
                true,
            );
        }
        node.hear(height, State::Held);
        assert!(node.remembered().len() < 40, "{} watermarks", node.remembered().len());
        assert!((1..height).all(|height| !node.window.lacks(height)));
    }
    assert_eq!(node.gaps, []);
}
