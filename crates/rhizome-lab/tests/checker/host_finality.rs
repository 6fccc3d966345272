//! What is promised where finality is the host's.

use rhizome_lab::plan::{Disk, NodeId};
use rhizome_lab::record::{Answer, Fact, Outcome};

use crate::history::{Run, hash};

/// Five nodes that are ready from 1 s on, and ten blocks, of which the third is published at 24 s.
fn hosted() -> Run {
    let ready = |node| Fact::Probed { node, not_ready: None, damaged: Vec::new() };
    (0..5).fold(Run::new(5, 10).add(0.0, Fact::HostFinality), |run, node| run.add(1.0, ready(node)))
}

fn lacked_by(nodes: &'static [NodeId]) -> Run {
    hosted().omit(|node, height| nodes.contains(&node) && height == 3)
}

#[test]
fn any_confirmation_or_denial_breaks_modest() {
    hosted().holds("modest");
    hosted()
        .add(25.0, Fact::Confirmed { node: 0, height: 3 })
        .breaks("modest", "confirmed block 3");
    let (node, height, took_us, answer) = (2, 99, 0, Answer::Error(404));
    for denial in [
        Fact::Denied { node, height, took_us },
        Fact::Fetched { node, height, took_us, answer },
        Fact::FetchedByHash { node, height, hash: hash(99), took_us, answer },
    ] {
        hosted().add(25.0, denial).breaks("modest", "denied block 99");
    }
}

#[test]
fn a_call_without_a_clear_answer_breaks_modest_unless_its_producer_stopped() {
    let undecided = || {
        hosted().edit(|record| {
            if let Fact::Published { height: 3, outcome, .. } = &mut record.fact {
                *outcome = Outcome::Unknown;
            }
        })
    };
    undecided().breaks("modest", "neither accepted nor refused block 3");
    undecided().kill(0, 24.1).holds("modest");
}

#[test]
fn a_ready_node_must_have_what_most_of_the_stake_holds_and_no_more() {
    hosted().holds("up-to-date");
    lacked_by(&[3, 4]).breaks("up-to-date", "ready without block 3");
    lacked_by(&[2, 3, 4]).holds("up-to-date");
    let heavy = Fact::Staked { node: 1, stake: 3 };
    lacked_by(&[2, 3, 4]).add(0.0, heavy).breaks("up-to-date", "ready without block 3");
}

#[test]
fn a_holder_counts_while_it_is_down_and_not_once_it_has_lost_its_disk() {
    lacked_by(&[3, 4]).kill(2, 26.0).breaks("up-to-date", "ready without block 3");
    lacked_by(&[3, 4]).restart(2, 26.0, 27.0, Disk::Empty).holds("up-to-date");
}
