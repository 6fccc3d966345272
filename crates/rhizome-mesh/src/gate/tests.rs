//! The gate and the window of listed heights, among producers of which some sign all their future turns.

use std::time::Duration;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use rhizome_multicast::Observation;
use rhizome_wire::wire::{Frame, Inventory, MAX_HEIGHTS};

use super::*;
use crate::config::{Config, EARLY_BLOCKS};
use crate::fixtures::{ME, config, header, multicast, observations, peer};
use crate::table::{Change, retention};
use crate::{Event, Header, Identity, Member, Recovered, Ristretto, Roster, Schedule};

const SLOT_TIME: Duration = Duration::from_secs(2);

/// How far a block gets.
#[derive(Clone, Copy, PartialEq)]
enum State {
    Fetching,
    Storing,
    Held,
}

fn identity(number: u64) -> Identity {
    Identity::from_secret(blake3::hash(&number.to_le_bytes()).into())
}

/// A header of the producer with this number. The window leaves the schedule to its caller.
fn signed(producer: u64, height: u64) -> SignedHeader {
    static DRAFT: std::sync::LazyLock<Header> =
        std::sync::LazyLock::new(|| header(1, 1).fields().clone());
    let signer = identity(producer);
    Header {
        producer: signer.key(),
        height: Height(height),
        previous: Height(height - 1),
        ..DRAFT.clone()
    }
    .sign::<Ristretto>(&signer)
}

fn after(previous: u64, height: u64) -> SignedHeader {
    Header { previous: Height(previous), ..signed(0, height).fields().clone() }
        .sign::<Ristretto>(&identity(0))
}

fn settings(producers: u64, retain_blocks: usize, horizon: u64) -> Config {
    let member = |n: u64| {
        let address = SocketAddr::from(([127, 0, 0, 1], 1 + n as u16));
        Member::producer(&identity(n), address, 1500).unwrap()
    };
    let members = (0..producers).map(member).collect();
    let roster = Roster::new("test", 1500, 1000, Schedule::Turns { length: 1 }, members).unwrap();
    let roster = Arc::new(roster.with_horizon(NonZeroU64::new(horizon).unwrap()));
    Config { roster, retain_blocks, ..config(ME) }
}

struct Node {
    gate: Gate,
    table: Table,
    inventories: Inventories,
    multicast: Multicast<Ristretto>,
    now: Time,
    events: Vec<Event>,
    delivered: BTreeSet<u64>,
}

impl Node {
    /// Among several producers, with a host that has said 0.
    fn new(retain: usize) -> Node {
        Node::with(&settings(2, retain, 16), &Recovered::default())
    }

    fn with(config: &Config, disk: &Recovered) -> Node {
        let mut node = Node::without_position(config, disk);
        node.table.set_position(Height::ZERO);
        node
    }

    fn without_position(config: &Config, disk: &Recovered) -> Node {
        Node {
            gate: Gate::default(),
            table: Table::new(Time::ZERO, disk, config),
            inventories: Inventories::new(Time::ZERO, config),
            multicast: multicast(crate::fixtures::config(ME), &[10]),
            now: Time::ZERO,
            events: Vec::new(),
            delivered: disk.held.iter().map(|header| header.height().0).collect(),
        }
    }

    fn admits(&mut self, header: &SignedHeader, is_signed: bool) -> bool {
        let Node { gate, table, inventories, multicast, .. } = self;
        gate.handle_verified(peer(0), (header, None), is_signed, (table, inventories), multicast)
    }

    /// A neighbour sends a header, and the block follows if it is taken. Returns whether it was.
    fn hear(&mut self, header: SignedHeader, state: State) -> bool {
        let (height, now) = (header.height(), self.now);
        let is_taken = self.table.lacks(height) && self.admits(&header, true);
        if is_taken {
            self.table.list(now, header.clone(), None, &mut self.multicast);
            let id = self.table.open(now, header, Bytes::new(), &mut self.multicast);
            if state != State::Fetching {
                self.table.handle_hashed(now, id, true, &mut self.multicast);
                self.delivered.insert(height.0);
            }
            if state == State::Held {
                self.table.handle_stored(now, height, true, &mut self.multicast);
            }
            self.trim();
        }
        is_taken
    }

    /// Two seconds pass, and the consensus reaches a height. It has entered those between, unless it leaps over more
    /// than 64. Gives the heights that then enter.
    fn reach(&mut self, height: u64) -> Vec<u64> {
        self.now += SLOT_TIME;
        let (last, height) = (self.table.position().told().unwrap_or(Height::ZERO), Height(height));
        let from = if height <= last.plus(64) { last.plus(1) } else { height };
        self.table.set_position_from(from, height);
        self.gate.reconsider(&self.table);
        let mut entered = Vec::new();
        while let Some((header, _)) = self.gate.poll_admitted(self.now, &self.table) {
            entered.push(header.height().0);
            self.table.list(self.now, header, None, &mut self.multicast);
        }
        self.trim();
        entered
    }

    fn trim(&mut self) {
        self.table.trim(self.now, &self.inventories, &mut self.multicast);
        while let Some(change) = self.table.poll_change() {
            if let Change::Event(event @ Event::Prune { .. }) = change {
                self.events.push(event);
            }
        }
    }

    fn is_left_behind(&self, height: u64) -> bool {
        let inventories = Inventories::new(Time::ZERO, &config(ME));
        retention::is_left_behind((&self.table, &inventories), Height(height), self.gate.put_off())
    }

    fn publish(&mut self, height: u64) {
        self.reach(height - 1);
        assert!(self.hear(signed(0, height), State::Held), "height {height} is refused");
    }

    /// Learns of a block that it missed.
    fn learn(&mut self, height: u64, previous: u64) {
        self.table.list(self.now, after(previous, height), None, &mut self.multicast);
        self.trim();
    }

    /// Whether the host would have reported a gap for this height.
    fn is_gap(&self, height: u64) -> bool {
        let passing = self.events.iter().find_map(|event| match *event {
            Event::Prune { height: floor, last_block } if height <= floor.0 => Some(last_block),
            _ => None,
        });
        passing.is_some_and(|last_block| height <= last_block.0)
            && !self.delivered.contains(&height)
    }

    fn disk(&self) -> Recovered {
        let pruned = self.events.iter().filter_map(|event| match event {
            Event::Prune { height, .. } => Some(*height),
            _ => None,
        });
        let held =
            self.table.newest_first().filter(|it| it.is_delivered).map(|it| it.header.clone());
        Recovered {
            held: held.collect(),
            floor: pruned.max().unwrap_or(Height::ZERO),
            ..Recovered::default()
        }
    }
}

#[test]
fn a_header_with_a_false_signature_lists_nothing_and_counts_against_its_sender() {
    let mut node = Node::new(8);
    assert!(!node.admits(&signed(0, 1), false));
    assert_eq!(observations(&node.multicast), [(peer(0), Observation::Malformed)]);
    assert!(node.admits(&signed(0, 1), true));
}

#[test]
fn a_runaway_neither_closes_nor_gaps_the_heights_of_a_producer_at_work() {
    let mut node = Node::new(8);
    for round in 0..50 {
        node.publish(2 * round + 1);
        (1..=3).for_each(|n| _ = node.hear(signed(1, 2 * (3 * round + n)), State::Fetching));
        assert!(node.table.newest_first().count() <= 8 + 2 + 8);
    }
    assert!((0..100).all(|round| !node.is_gap(2 * round + 1)));
    assert!((1..=45).all(|round| node.is_gap(2 * round)), "{:?}", node.events);
}

/// A node that comes back is owed 64 blocks, and 30 more are published in the minute that it has.
#[test]
fn a_third_of_thousands_of_producers_push_out_nothing_by_signing_ahead() {
    for turn in [1, 4, 32] {
        let (mut node, producer_of) = (Node::new(128), |height: u64| (height - 1) / turn % 3000);
        let is_hostile = |height: &u64| producer_of(*height) >= 2000;
        (1..=200).for_each(|height| node.publish(height));
        for round in [0, 1, 1000] {
            let ahead = (round * 3000 * turn + 1..).filter(is_hostile).step_by(turn as usize);
            for height in ahead.take(400) {
                assert!(!node.hear(signed(producer_of(height), height), State::Held));
            }
            node.publish(node.table.newest().unwrap().0 + 1);
            let (told, newest) = (node.table.heights(), node.table.newest().unwrap().0);
            assert!((newest - 127..=newest).all(|height| told.contains(&(Height(height), true))));
        }
    }
}

#[test]
fn a_header_beyond_the_horizon_enters_when_the_position_comes_near() {
    let mut node = Node::new(8);
    assert_eq!(
        [16, 17, 18, 40].map(|it| node.hear(signed(1, it), State::Held)),
        [true, false, false, false]
    );
    assert_eq!([1, 1, 5].map(|height| node.reach(height)), [vec![17], vec![], vec![18]]);
}

#[test]
fn however_many_headers_wait_the_nearest_are_kept() {
    let mut node = Node::new(8);
    (100..1000).rev().for_each(|height| _ = node.hear(signed(1, height), State::Held));
    let shown = (100..1000).filter(|&height| node.gate.has_shown(0, Height(height)));
    assert!(shown.eq(100..100 + MAX_HEIGHTS as u64));
    node.gate.leave(0);
    assert_eq!(node.reach(100), [0; 0]);
}

#[test]
fn old_headers_that_the_judge_has_put_off_make_room_for_new_ones() {
    let mut node = Node::new(8);
    node.gate.set_judge(Arc::new(|_: &Header| Admission::Later));
    for height in 1..=400 {
        node.table.set_position(Height(height));
        node.hear(signed(1, height), State::Held);
    }
    assert!(node.gate.put_off().eq((401 - MAX_HEIGHTS as u64..=400).map(Height)));
}

#[test]
fn the_judge_is_asked_again_about_what_it_put_off_and_an_ignored_height_stays_open() {
    let (mut node, knows) = (Node::new(8), Arc::new(AtomicBool::new(false)));
    let knows_leader = Arc::clone(&knows);
    node.gate.set_judge(Arc::new(move |header: &Header| match &header.note[..] {
        _ if !knows_leader.load(Ordering::Relaxed) => Admission::Later,
        b"elected" => Admission::Relay,
        _ => Admission::Ignore,
    }));
    let elected = |height| {
        Header { note: Bytes::from("elected"), ..signed(0, height).fields().clone() }
            .sign::<Ristretto>(&identity(0))
    };
    for header in [signed(1, 1), elected(1), signed(1, 2)] {
        assert!(!node.hear(header, State::Held));
    }
    assert_eq!(node.reach(0), [0; 0]);
    knows.store(true, Ordering::Relaxed);
    assert_eq!(
        (node.reach(0), node.table.listed(Height(1)).map(|entry| &entry.header)),
        (vec![1], Some(&elected(1)))
    );
    assert!(node.gate.has_shown(0, Height(2)) && node.hear(elected(2), State::Held));
}

#[test]
fn among_sparse_heights_one_producer_cannot_take_all_the_room_above_the_position() {
    let mut node = Node::with(&settings(2, 8, 1 << 20), &Recovered::default());
    let taken = (1000..2000).filter(|&height| node.hear(signed(1, height), State::Held));
    assert_eq!(taken.count(), EARLY_BLOCKS);
    assert!(node.hear(signed(0, 256), State::Held));

    let (heights, position) = (node.table.heights(), Some(Height::MAX));
    let frame =
        Frame::Inventory(Inventory { synced: true, is_filling: false, position, heights }).to_vec();
    assert!(matches!(Frame::parse(&frame), Ok(Frame::Inventory(told)) if told.holds(Height(256))));
}

/// How many blocks above the position a node takes from one of two producers, with the default window.
fn early_blocks_taken(horizon: u64) -> usize {
    let mut node = Node::with(&settings(2, 128, horizon), &Recovered::default());
    (1..=500).filter(|&height| node.hear(signed(1, height), State::Held)).count()
}

#[test]
fn a_node_keeps_at_most_64_early_blocks_however_wide_the_horizon() {
    assert_eq!([16, 64].map(early_blocks_taken), [16, EARLY_BLOCKS]);
    let taken = early_blocks_taken(1 << 20);
    assert!(taken <= EARLY_BLOCKS, "it keeps {taken} early blocks");
}

#[test]
fn a_restart_makes_no_room_for_more_early_blocks() {
    let config = settings(2, 128, 1 << 20);
    let held = (1..=64).map(|height| signed(1, height)).collect();
    let mut node = Node::with(&config, &Recovered { held, ..Recovered::default() });
    assert_eq!([1, 0].map(|producer| node.hear(signed(producer, 65), State::Held)), [false, true]);
}

#[test]
fn lying_keepers_close_no_height_at_a_node_that_has_a_host() {
    let mut node = Node::new(8);
    (1..=20).for_each(|height| node.publish(height));
    node.table.enter(vec![Height(1)..=Height(5000)]);
    let taken = (4000..5000).filter(|&height| node.hear(signed(1, height), State::Fetching));
    assert_eq!(taken.count(), 8 + EARLY_BLOCKS - 1);
    node.reach(19);
    assert_eq!(node.table.floor(), Height(11), "the eight blocks up to the host's position stay");
    assert!(retention::is_host_behind(&node.table));
    node.publish(21);

    // Nothing lowers the position but a restart.
    let mut node = Node::with(&settings(2, 8, 16), &node.disk());
    node.publish(22);
    assert_eq!(
        (node.table.newest(), node.table.position().get()),
        (Some(Height(22)), Some(Height(21)))
    );
    assert!(!retention::is_host_behind(&node.table));
}

#[test]
fn the_newest_headers_at_skipped_heights_get_the_places() {
    let mut node = Node::new(8);
    (100..200).for_each(|height| assert!(!node.hear(signed(1, height), State::Held)));
    assert!(node.reach(200).into_iter().eq((160..200).rev()));
}

#[test]
fn blocks_at_skipped_heights_count_only_beyond_those_of_any_third_of_the_producers() {
    for (signers, is_pruned) in [(10, false), (11, true)] {
        let mut node = Node::with(&settings(30, 8, 16), &Recovered::default());
        node.publish(1);
        node.reach(1 << 40);
        (1000..1200)
            .for_each(|height| _ = node.hear(signed(1 + height % signers, height), State::Held));
        node.table.set_position(Height(1));
        (0..6).for_each(|step| node.publish((1 << 40) + 1 + step));
        node.reach((1 << 40) + 6);
        assert_eq!(node.table.floor() > Height::ZERO, is_pruned);
    }
}

#[test]
fn that_third_is_of_the_stake() {
    // Producer 0 makes the chain, 1 to 4 are small, and 5 and 6 have 30 % each.
    for (signers, is_pruned) in [(1..5, false), (1..6, false), (5..7, true)] {
        let mut config = settings(7, 8, 16);
        let stakes = [148, 3, 3, 3, 3, 120, 120];
        let members = config.roster.ids().map(|id| config.roster.member(id).clone()).zip(stakes);
        let members = members.map(|(member, stake)| Member { stake, ..member }).collect();
        let roster =
            Roster::new("test", 1500, 1000, Schedule::Turns { length: 1 }, members).unwrap();
        config.roster = Arc::new(roster);
        let mut node = Node::with(&config, &Recovered::default());
        node.publish(1);
        node.reach(1 << 40);
        for (height, signer) in (1000..1200).zip(signers.cycle()) {
            node.hear(signed(signer, height), State::Held);
        }
        node.table.set_position(Height(1));
        (0..6).for_each(|step| node.publish((1 << 40) + 1 + step));
        node.reach((1 << 40) + 6);
        assert_eq!(node.table.floor() > Height::ZERO, is_pruned);
    }
}

#[test]
fn a_node_whose_host_stands_still_stops_although_every_block_comes_early() {
    let mut node = Node::new(8);
    for height in 1..=500 {
        node.hear(signed(height % 2, height), State::Held);
        node.table.enter(vec![Height(1)..=Height(height)]);
    }
    assert_eq!(node.table.newest_first().count(), 8 + EARLY_BLOCKS);
}

#[test]
fn blocks_at_skipped_heights_take_only_their_own_places_and_crowd_no_inventory() {
    let mut node = Node::with(&settings(2, 200, 512), &Recovered::default());
    for height in (1..=150).map(|at| at * 256) {
        node.reach(height);
        assert!(node.hear(signed(0, height), State::Held));
        (height + 1..height + 5).for_each(|unused| _ = node.hear(signed(1, unused), State::Held));
    }
    assert_eq!(node.table.newest_first().count(), 150 + 200 + EARLY_BLOCKS);
    let told = node.table.heights();
    assert!((1..=150).all(|at| told.contains(&(Height(at * 256), true))));
    assert!(node.hear(signed(0, 151 * 256), State::Held), "an honest block still comes early");
}

#[test]
fn a_window_of_which_the_disk_does_not_say_that_it_was_entered_holds_up_no_block() {
    let held = (1..=100).map(|height| signed(height % 2, height)).collect();
    let mut node = Node::with(&settings(2, 8, 16), &Recovered { held, ..Recovered::default() });
    (101..=120).for_each(|height| node.publish(height));
    assert_eq!(node.table.floor(), Height(111));
}

#[test]
fn a_pruned_height_stays_closed_after_a_restart_even_if_it_is_dealt_to_another() {
    let (mut node, rosters) = (Node::new(8), [1, 2, 3, 4].map(|it| settings(it, 8, 16)));
    for height in 1..=72 {
        node.publish(height);
        for config in &rosters {
            let mut restarted = Node::with(config, &node.disk()).table;
            assert!((1..=height).all(|height| !restarted.lacks(Height(height))));
            restarted.set_roster(node.now, &rosters[1].roster, &mut node.multicast);
            assert!((1..=height).all(|height| !restarted.lacks(Height(height))));
        }
    }
    assert!(node.table.floor() > Height(60) && (1..=72).all(|height| !node.is_gap(height)));
}

#[test]
fn new_producers_lose_only_the_heights_that_a_runaway_had_within_the_horizon() {
    for (from, lost) in [(20, (20..=34).step_by(2).collect()), (1 << 40, Vec::new())] {
        let mut node = Node::new(8);
        (1..=19).for_each(|height| node.publish(height));
        (0..100).for_each(|round| _ = node.hear(signed(1, from + 2 * round), State::Held));
        let mut node = Node::with(&settings(1, 8, 16), &node.disk());
        let is_refused = |&height: &u64| {
            node.reach(height - 1);
            !node.hear(signed(0, height), State::Held)
        };
        assert_eq!((20..220).filter(is_refused).collect::<Vec<_>>(), lost);
    }
}

#[test]
fn a_block_that_is_still_being_fetched_is_not_forgotten_by_a_restart() {
    let mut node = Node::new(8);
    for height in 1..=10 {
        node.reach(height - 1);
        node.hear(signed(0, height), if height == 3 { State::Fetching } else { State::Held });
    }
    assert!(node.table.floor() > Height::ZERO && !node.is_gap(3));
    let mut node = Node::with(&settings(2, 8, 16), &node.disk());
    (11..=14).for_each(|height| node.publish(height));
    assert!(node.is_gap(3));
}

#[test]
fn the_floor_waits_for_a_block_that_the_disk_has_been_given() {
    let mut node = Node::new(8);
    node.hear(signed(0, 1), State::Storing);
    (2..=30).for_each(|height| node.publish(height));
    assert_eq!(node.table.floor(), Height::ZERO);
    node.table.handle_stored(node.now, Height(1), true, &mut node.multicast);
    node.publish(31);
    assert!(node.table.floor() > Height(20) && !node.is_gap(1));
}

#[test]
fn one_producers_backlog_closes_no_height_until_it_has_had_time_to_spread() {
    let mut node = Node::new(8);
    node.reach(40);
    assert!((11..=40).chain(1..=10).take(39).all(|it| node.hear(signed(it % 2, it), State::Held)));
    node.reach(40);
    assert_eq!(node.table.floor(), Height(32));
}

#[test]
fn a_height_that_the_window_has_left_behind_is_not_signed_on_an_empty_disk() {
    let mut node = Node::new(8);
    node.reach(120);
    (113..=120).for_each(|height| _ = node.hear(signed(1, height), State::Held));
    (121..=136).for_each(|height| _ = node.hear(signed(1, height), State::Held));
    assert!(node.table.lacks(Height(95)) && node.is_left_behind(95));
    assert!(!node.is_left_behind(121), "blocks that came early leave nobody behind");
}

#[test]
fn nor_is_it_while_the_judge_puts_the_later_headers_off() {
    let mut node = Node::new(8);
    node.gate.set_judge(Arc::new(|_: &Header| Admission::Later));
    node.reach(120);
    (113..=136).for_each(|height| assert!(!node.hear(signed(1, height), State::Held)));
    assert!(node.is_left_behind(95) && !node.is_left_behind(121));
}

#[test]
fn a_header_that_came_early_does_not_pass_the_blocks_of_an_absence_off_as_skipped() {
    let mut node = Node::new(4);
    node.publish(1);
    let early = Header { previous: Height(1), ..signed(1, 8).fields().clone() };
    assert!(node.hear(early.sign::<Ristretto>(&identity(1)), State::Held));

    let mut node = Node::with(&settings(2, 4, 16), &node.disk());
    node.now += Duration::from_secs(60);
    node.reach(12);
    (9..=12).for_each(|height| node.learn(height, height - 1));
    (13..=14).for_each(|height| node.publish(height));
    assert!((2..=7).all(|height| node.is_gap(height)), "{:?}", node.events);
}

/// The first to offer headers is itself catching up, and each says that nothing came before.
#[test]
fn a_node_that_has_missed_a_whole_window_does_not_believe_that_nothing_came_before_it() {
    let mut node = Node::new(4);
    node.reach(23);
    (22..=23).for_each(|height| node.learn(height, 0));
    node.now += Duration::from_secs(1);
    (20..=21).for_each(|height| node.learn(height, 0));
    node.reach(24);
    assert!(node.is_gap(19));
}

#[test]
fn a_block_that_a_neighbour_lacks_stays_beyond_the_window_but_not_for_ever() {
    let mut node = Node::new(8);
    (1..=8).for_each(|height| node.publish(height));
    let lacking = Inventory { heights: vec![(Height(5), false)], ..Inventory::default() };
    node.inventories.handle_inventory(node.now, 0, lacking);
    let mut floor_at = |newest: u64| {
        (9..=newest).for_each(|height| {
            node.table.list(node.now, signed(0, height), None, &mut node.multicast)
        });
        node.reach(newest);
        node.table.floor()
    };
    assert_eq!([44, 45].map(&mut floor_at), [4, 37].map(Height));
}

#[test]
fn among_several_producers_no_header_excludes_a_height() {
    let mut node = Node::new(4);
    for height in (2..=40).step_by(2) {
        node.reach(height - 1);
        node.hear(after(height - 2, height), State::Held);
    }
    let gaps = (1..=node.table.floor().0).filter(|&height| node.is_gap(height));
    assert!(gaps.eq((1..=31).step_by(2)));
}

#[test]
fn far_headers_push_out_no_block_whether_or_not_the_host_has_spoken() {
    let held = (1..=6).map(|height| signed(0, height)).collect();
    let (config, disk) = (settings(2, 8, 16), Recovered { held, ..Recovered::default() });
    for told in [None, Some(0), Some(6), Some(1 << 41)] {
        let mut node = Node::without_position(&config, &disk);
        told.into_iter().for_each(|height| _ = node.table.set_position(Height(height)));
        (0..250).for_each(|step| _ = node.hear(signed(1, (1 << 40) + step), State::Fetching));
        node.now += 30 * SLOT_TIME;
        node.trim();
        assert_eq!(node.table.floor(), Height::ZERO, "told {told:?}");
    }
}

#[test]
fn a_header_that_waits_for_a_place_enters_once_its_block_is_inherited() {
    let mut node = Node::new(4);
    node.reach(1000);
    let roster = node.table.roster();
    let (network, own) = (roster.network_id(), &roster.member(roster.producers()[0]).generators);
    let generators = Header::name_generators(roster.width(), own);
    let mut headers = (900..1000).rev().step_by(2).map(|height| {
        let fields = Header { network, generators, ..signed(0, height).fields().clone() };
        fields.sign::<Ristretto>(&identity(0))
    });
    let waiting = headers.find(|header| !node.hear(header.clone(), State::Held)).unwrap();
    assert!(waiting.fields().fits(node.table.roster()));
    node.table.inherited.insert(node.now, waiting.clone());
    assert!(node.gate.show_inherited(&node.table), "the gate is not gone through again");
    assert!(!node.gate.show_inherited(&node.table));
    assert_eq!(node.reach(1000), [waiting.height().0]);
}
