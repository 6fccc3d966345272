//! The rule of the slack, among scripted blocks.

use rhizome_multicast::backend::Ristretto;
use rhizome_multicast::job::BlockId;
use rhizome_multicast::multicast::Multicast;
use rhizome_multicast::multicast::Pulling::{Free, Paused, Withdrawn};
use rhizome_multicast::slot::SlotSet;
use rhizome_wire::header::Header;
use rhizome_wire::names::Height;

use super::*;
use crate::event::Recovered;
use crate::fixtures::{self, ME, PRODUCER, at, config, identity};

struct Node {
    table: Table,
    multicast: Multicast<Ristretto>,
    turns: Turns,
}

impl Node {
    fn new() -> Node {
        let table = Table::new(at(0), &Recovered::default(), &config(ME));
        Node {
            table,
            multicast: fixtures::multicast(config(ME), &[10, 10]),
            turns: Turns::default(),
        }
    }

    /// Opens a block of 8 MiB of which nothing comes. It is live if it has a time of publication.
    fn open(&mut self, height: u64, born_ms: Option<u64>) -> BlockId {
        self.open_sized(height, born_ms, 8 << 20)
    }

    fn open_sized(&mut self, height: u64, born_ms: Option<u64>, len: usize) -> BlockId {
        let fields = fixtures::header(height, len).fields().clone();
        let header = Header { pace: Duration::from_millis(2), ..fields };
        let (now, height) = (at(born_ms.unwrap_or(0)), Height(height));
        self.table.list(
            now,
            header.sign::<Ristretto>(&identity(PRODUCER)),
            None,
            &mut self.multicast,
        );
        self.table.fetch(now, height, SlotSet::default(), &mut self.multicast);
        let id = self.table.attempt(height).expect("an open block");
        if born_ms.is_some() {
            self.multicast.go_live(now, id, now, true);
        }
        id
    }

    fn review(&mut self, ms: u64) -> Turn {
        let (transfers, around) = (self.multicast.transfers(), self.multicast.around());
        self.turns.review(at(ms), transfers, around, false)
    }

    fn is_held_back(&mut self, ms: u64, id: BlockId) -> bool {
        let turn = self.review(ms);
        turn.holds_back(at(ms), self.multicast.transfers().find(id).expect("an open block"))
    }
}

#[test]
fn missed_blocks_wait_for_a_live_one_only_while_that_can_be_on_time() {
    let mut node = Node::new();
    fixtures::crowd(&mut node.multicast, at(900));
    assert_eq!(node.review(900).missed, Free);
    node.open(1, Some(1000));
    assert_eq!([1000, 2400, 2600].map(|ms| node.review(ms).missed), [Withdrawn, Withdrawn, Free]);
}

#[test]
fn with_cores_to_spare_their_requests_stand_and_pause_only_for_a_block_that_needs_the_line() {
    for (len, missed) in [(8 << 20, Paused), (1 << 20, Free)] {
        let mut node = Node::new();
        node.open_sized(1, Some(1000), len);
        assert_eq!([1000, 2400, 2600].map(|ms| node.review(ms).missed), [missed, missed, Free]);
    }
}

#[test]
fn only_a_crowded_node_stops_its_pulls_before_the_next_block() {
    for is_crowded in [false, true] {
        let mut node = Node::new();
        if is_crowded {
            fixtures::crowd(&mut node.multicast, at(900));
        }
        for born_ms in [1000, 3000] {
            node.open(born_ms / 1000, Some(born_ms));
            node.review(born_ms + 1100);
        }
        assert_eq!(node.review(4800).windows[0] == 0, is_crowded);
    }
}

#[test]
fn a_block_that_is_late_gives_way_to_a_newer_one_for_as_long_as_that_can_be_on_time() {
    let mut node = Node::new();
    let [older, newer] = [(1, 1000), (2, 2000)].map(|(height, ms)| node.open(height, Some(ms)));
    assert_eq!([2400, 2600].map(|ms| node.is_held_back(ms, older)), [false, true]);
    assert!(!node.is_held_back(2600, newer));
    assert!(!node.is_held_back(3600, older));
}

#[test]
fn so_it_does_to_a_sought_one() {
    let mut node = Node::new();
    let late = node.open(1, Some(1000));
    let (transfers, around) = (node.multicast.transfers(), node.multicast.around());
    let is_held_back = [false, true].map(|is_any_sought| {
        let turn = node.turns.review(at(2600), transfers, around, is_any_sought);
        turn.holds_back(at(2600), transfers.find(late).expect("an open block"))
    });
    assert_eq!(is_held_back, [false, true]);
}

#[test]
fn it_does_not_while_the_host_waits_for_it_by_hash() {
    let mut node = Node::new();
    let [older, _] = [(1, 1000), (2, 2000)].map(|(height, ms)| node.open(height, Some(ms)));
    node.multicast.seek(at(2500), older, SlotSet::default(), (0, false), true);
    assert!(!node.is_held_back(2600, older));
}

#[test]
fn only_its_own_search_puts_a_nodes_missed_block_before_the_others() {
    for is_own in [false, true] {
        let mut node = Node::new();
        let id = node.open(1, None);
        node.multicast.seek(at(0), id, SlotSet::default(), (0, false), is_own);
        let transfer = node.multicast.transfers().find(id).expect("an open block");
        assert_eq!(is_sought(at(0), transfer, &node.table), is_own);
    }
}

#[test]
fn only_the_pieces_of_old_blocks_widen_a_window() {
    let mut node = Node::new();
    for (slot, is_live) in [(0, false), (1, true)] {
        (0..3200).for_each(|_| node.turns.record_piece(slot, is_live));
    }
    let windows = node.review(0).windows;
    assert!(windows[0] > 60 && windows[1] == 16, "{windows:?}");
}

#[test]
fn a_slow_node_keeps_to_its_block_when_a_newer_one_comes_but_not_while_none_of_it_does() {
    let mut node = Node::new();
    fixtures::slow_down(&mut node.multicast, at(5000));
    let (missed, older) = (node.open(1, None), node.open(2, Some(5000)));
    assert_eq!(node.review(5000).focus, Some(older));
    let newer = node.open(3, Some(5500));
    let waiting = [5500, 6100, 7200].map(|ms| {
        let (turn, transfers) = (node.review(ms), &node.multicast.transfers());
        [missed, older, newer].map(|id| turn.is_out_of_focus(transfers.find(id).unwrap().block()))
    });
    assert_eq!(waiting, [[true, false, true], [true, true, false], [false; 3]]);
}

#[test]
fn nor_does_it_drop_a_late_block_for_a_sought_one() {
    let mut node = Node::new();
    fixtures::slow_down(&mut node.multicast, at(5000));
    let late = node.open(1, Some(5000));
    let (transfers, around) = (node.multicast.transfers(), node.multicast.around());
    let turn = node.turns.review(at(6600), transfers, around, true);
    assert!(turn.focus.is_none() && !turn.holds_back(at(6600), transfers.find(late).unwrap()));
}

#[test]
fn any_other_node_takes_all_live_blocks_at_once() {
    let mut node = Node::new();
    node.open(1, Some(5000));
    assert_eq!(node.review(5000).focus, None);
}

#[test]
fn the_window_of_a_sought_block_follows_its_senders_rate_however_long_it_takes() {
    let mut node = Node::new();
    let windows = Vec::from_iter((0..2500).step_by(5).map(|ms| {
        (0..32).for_each(|_| node.turns.record_piece(0, false));
        let (transfers, around) = (node.multicast.transfers(), node.multicast.around());
        node.turns.review(at(ms), transfers, around, true).windows[0]
    }));
    // The sender brings 28 generations in two round trips and the window's slack.
    assert_eq!([windows[300], windows[499]], [16 + 27; 2]);
}

#[test]
fn a_window_follows_its_senders_rate_and_outlasts_a_live_block() {
    let (mut rule, multicast) = (Turns::default(), fixtures::multicast(config(ME), &[65, 65]));
    let around = multicast.around();
    // A hundred generations in the 250 ms that two round trips and the window's slack make.
    rule.pieces[0] = 100.5 * GENERATION_PIECES as f32;
    assert_eq!(rule.windows(at(0), around, Duration::MAX)[..2], [116, 16]);
    assert_eq!(rule.windows(at(0), around, RATE_OVER / 2)[..2], [66, 16]);
    for ms in (0..1000).step_by(5) {
        assert_eq!(rule.windows(at(ms), around, Duration::MAX)[0], 116);
        rule.slack.review(at(ms), true);
    }
    rule.slack.review(at(1000), false);
    assert_eq!(rule.windows(at(3000), around, Duration::MAX)[0], 16);
}
