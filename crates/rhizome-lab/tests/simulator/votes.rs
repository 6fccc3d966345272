//! Votes beside large blocks, at 30 % loss.

use rhizome_lab::report::VoteFigures;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, play, scenario};

fn figures(text: &str) -> VoteFigures {
    let scenario = scenario(text);
    let run = play(&scenario, Arithmetic::Hollow, 1);
    let votes =
        assert_held(&scenario, &run, &["votes", "on-time"]).votes.expect("a run with votes");
    assert_eq!((votes.missing, votes.refused), (0, 0));
    votes
}

#[test]
fn small_votes_arrive_within_100_ms_of_their_delay() {
    let votes = figures("nodes = 24\nblocks = 4\n[votes]\np99_ms = 100");
    assert_eq!(votes.beyond_delay_ms.unwrap().count, 24 * 23 * 14);
}

#[test]
fn the_largest_votes_all_arrive() {
    figures("nodes = 12\nblocks = 3\n[votes]\nsize = 65536\ninterval_s = 1\np99_ms = 700");
}

#[test]
fn votes_reach_hidden_members_and_none_comes_twice_while_nodes_restart() {
    figures(
        r#"nodes = 20
        blocks = 8
        [votes]
        [[group]]
        name = "validators"
        count = 3
        standing = "hidden"
        pins = 2
        [[fault]]
        at_s = 1
        for_s = 0.3
        over_s = 12
        do = "kill"
        nodes = "all !producers""#,
    );
}

/// A vote that waited for its ticket would take three times its delay.
#[test]
fn votes_to_a_new_leader_for_every_block_wait_for_no_ticket_though_some_leaders_are_hidden_or_down()
{
    let votes = figures(
        r#"nodes = 30
        producers = 10
        leaders_ahead = 16
        block_sizes = [1048576]
        [votes]
        to = "next-leader"
        after_s = 0.1
        interval_s = 2
        p99_ms = 150
        [[group]]
        name = "validators"
        among = "node:6 node:8"
        standing = "hidden"
        pins = 2
        [[fault]]
        do = "kill"
        nodes = "node:3 node:7""#,
    );
    assert_eq!(votes.beyond_delay_ms.unwrap().count, 28 * 8);
}
