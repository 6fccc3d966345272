//! The window when producers take turns, and some of them sign all their future ones.

mod crowds;
mod rosters;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rhizome_codec::Geometry;
use rhizome_link::Time;

use super::places::places;
use super::{State, Window};
use crate::wire::{Frame, Inventory};
use crate::{
    Event, Header, Identity, Member, Owner, Pruned, Recovered, Ristretto, Roster, Schedule,
    SignedHeader,
};

fn identity(number: u16) -> Identity {
    Identity::from_secret(blake3::hash(&number.to_le_bytes()).into())
}

/// Producers 1 to `producers` take turns, and 1 has height 1.
fn roster(producers: u8) -> Arc<Roster> {
    roster_of(1..=producers.into(), 1)
}

fn roster_of(producers: impl Iterator<Item = u16>, length: u64) -> Arc<Roster> {
    let member = |n| {
        Member::producer(&identity(n), std::net::SocketAddr::from(([127, 0, 0, 1], n)), 1500)
            .unwrap()
    };
    let members = producers.map(member).collect();
    Arc::new(Roster::new("test", 1500, 1000, Schedule::Turns { length }, members).unwrap())
}

/// A node among producers that take turns.
struct Node {
    window: Window,
    now: Time,
    gaps: Vec<(u64, u64)>,
    disk: Recovered,
}

impl Node {
    fn new(retain: usize) -> Node {
        Node::among(2, retain)
    }

    fn among(producers: u8, retain: usize) -> Node {
        Node::with(roster(producers), retain)
    }

    fn with(roster: Arc<Roster>, retain: usize) -> Node {
        let (now, disk) = (Time::ZERO, Recovered::default());
        let window = Window::new(now, &disk, roster, retain);
        Node { window, now, gaps: vec![], disk }
    }

    /// What a disk remembers of the pruned blocks: each owner's highest, above the shared watermark.
    fn remembered(&self) -> Vec<Pruned> {
        let mut pruned = self.disk.pruned.clone();
        pruned.sort_by_key(|pruned| pruned.height);
        let highest: BTreeMap<_, _> = pruned.into_iter().map(|it| (it.owner, it)).collect();
        let watermark = highest.get(&Owner::Anyone).map_or(0, |pruned| pruned.height);
        highest.into_values().filter(|pruned| pruned.height >= watermark).collect()
    }

    fn change_roster(&mut self, roster: Arc<Roster>, restart: bool) {
        let held: Vec<_> = self.window.newest_first().map(|it| it.header.clone()).collect();
        let is_disowned = |header: &&SignedHeader| {
            let producer = roster.find(&header.fields().producer);
            producer.is_none_or(|id| !roster.may_produce(id, header.height()))
        };
        let disowned: Vec<_> = held.iter().filter(is_disowned).map(SignedHeader::height).collect();
        if restart {
            let disk = Recovered { held, pruned: self.remembered(), ..Recovered::default() };
            self.window = Window::new(self.now, &disk, roster, self.window.retain);
        } else {
            self.window.set_roster(roster);
        }
        self.window.set_disowned(&disowned);
        self.trim();
    }

    /// Half a second passes, and a block is listed and perhaps delivered.
    fn hear(&mut self, height: u64, state: State) {
        self.now += Duration::from_millis(500);
        self.hear_at_once(height, state);
    }

    fn header(&self, height: u64) -> SignedHeader {
        let roster = &self.window.roster;
        let identity = identity(roster.member(roster.upcoming(height - 1, 1)[0]).address.port());
        let header = Header {
            network: [0; 32],
            producer: identity.key(),
            height,
            previous: height - 1,
            geometry: Geometry::new(1, 42).unwrap(),
            pace: Duration::ZERO,
            generators: [0; 32],
            hash: [0; 32].into(),
        };
        header.sign::<Ristretto>(&identity)
    }

    fn hear_at_once(&mut self, height: u64, state: State) {
        assert!(self.window.lacks(height), "height {height} is refused");
        self.window.insert(self.now, self.header(height));
        self.window.set_state(height, state);
        self.window.record_live(self.now, height);
        self.trim();
    }

    fn trim(&mut self) {
        let mut events = Vec::new();
        self.window.trim(self.now, [0; 32].into(), &mut events);
        for event in events {
            match event {
                Event::Gap { from, to } => self.gaps.push((from, to)),
                Event::Prune(pruned) => self.disk.pruned.push(pruned),
                other => panic!("{other:?}"),
            }
        }
    }

    fn has_reported(&self, height: u64) -> bool {
        self.gaps.iter().any(|&(from, to)| (from..=to).contains(&height))
    }
}

#[test]
fn a_runaway_neither_closes_nor_gaps_the_heights_of_a_producer_at_work() {
    let mut node = Node::new(8);
    for round in 0..50 {
        assert!(!node.has_reported(2 * round + 1));
        node.hear(2 * round + 1, State::Held);
        (1..=3).for_each(|n| node.hear(2 * (3 * round + n), State::Fetching));
    }
    assert_eq!(node.window.newest_first().count(), 14);
    assert!((1..=45).all(|round| node.has_reported(2 * round)), "{:?}", node.gaps);
}

#[test]
fn the_turns_of_a_silent_producer_are_reported_and_stay_open_to_it() {
    let mut node = Node::new(8);
    node.hear(1, State::Held);
    (1..=100).for_each(|round| node.hear(2 * round, State::Held));
    assert!(node.has_reported(3) && node.has_reported(101));
    node.hear(3, State::Held);
    assert!(node.window.get(3).is_some());
}

#[test]
fn a_pruned_height_stays_closed_after_a_restart_even_if_it_is_dealt_to_another() {
    let mut node = Node::new(8);
    for height in 1..=72 {
        node.hear(height, State::Held);
        // A disk remembers the blocks that it holds, and only the last that each owner lost.
        let held = node.window.newest_first().map(|entry| entry.header.clone()).collect();
        let pruned = node.remembered();
        let disk = Recovered { held, pruned, ..Recovered::default() };
        for producers in 1..=4 {
            let restarted = Window::new(Time::ZERO, &disk, roster(producers), 8);
            let mut reloaded = Window::new(Time::ZERO, &disk, roster(2), 8);
            reloaded.set_roster(roster(producers));
            for pruned in &node.disk.pruned {
                assert!(!restarted.lacks(pruned.height) && !reloaded.lacks(pruned.height));
            }
        }
    }
    assert_eq!(node.gaps, []);
}

#[test]
fn scattered_heights_of_one_producer_leave_room_in_a_frame_for_anothers() {
    let mut node = Node::new(160);
    (0..64).for_each(|round| node.hear(2 * round + 1, State::Held));
    (1..=160).for_each(|round| node.hear(round << 55, State::Held));
    let frame = Frame::Inventory(Inventory { synced: true, heights: node.window.heights() });
    let bytes = frame.to_vec();
    let Ok(Frame::Inventory(told)) = Frame::parse(&bytes) else { panic!("no holdings") };
    assert!((0..64).all(|round| told.holds(2 * round + 1)));
}

fn producer(number: u64) -> Owner {
    Owner::Producer(crate::PublicKey(blake3::hash(&number.to_le_bytes()).into()))
}

/// How many places each of three classes of block gets. The heights are consecutive.
fn shares(newest_first: impl Iterator<Item = (usize, u32)>) -> [usize; 3] {
    let (classes, producers): (Vec<_>, Vec<_>) = newest_first.unzip();
    let blocks = (1..u64::MAX).rev().zip(producers.into_iter().map(|it| producer(it.into())));
    let mut shares = [0; 3];
    for (class, has_place) in classes.into_iter().zip(places(128, blocks, |_| None)) {
        shares[class] += usize::from(has_place);
    }
    shares
}

/// How many of the newest honest blocks are kept with none missing. The first few of the producers
/// sign 200 turns ahead, so many rounds apart, and the present is at the end of a turn.
fn kept_of_honest(producers: u64, hostile: u64, turn: u64, rounds_apart: u64) -> usize {
    let (round, in_turn) = (producers * turn, |height: u64| (height - 1) / turn % producers);
    let present = 1000 * round;
    let mut heights: Vec<_> = (present - 500..=present).collect();
    for ahead in 0..200 {
        heights.extend((1..=hostile * turn).map(|at| present + ahead * rounds_apart * round + at));
    }
    heights.reverse();
    let places =
        places(128, heights.iter().map(|&height| (height, producer(in_turn(height)))), |_| None);
    assert!(places.iter().filter(|&&has_place| has_place).count() <= 224);
    let honest = heights.into_iter().zip(places).filter(|&(height, _)| in_turn(height) >= hostile);
    honest.take_while(|&(_, has_place)| has_place).count()
}

/// A node that comes back is owed 64 blocks, and 30 more are published in the minute that it has.
#[test]
fn two_percent_of_thousands_of_producers_leave_the_others_94_blocks() {
    for (producers, hostile, turn) in
        [(3000, 60, 1), (1000, 20, 3), (100, 2, 32), (30, 6, 1), (12, 4, 1), (2, 1, 1), (1, 0, 1)]
    {
        for rounds_apart in [1, 1000] {
            let kept = kept_of_honest(producers, hostile, turn, rounds_apart);
            assert!(kept >= 94, "{kept} with {hostile} of {producers} in turns of {turn}");
        }
    }
}

#[test]
fn the_last_blocks_of_thousands_of_dead_producers_leave_the_living_their_newest_64() {
    let living = (0..200).map(|age| (3000 * (200 - age), producer(0)));
    let dead = (1..3000).rev().map(|height| (height, producer(height)));
    assert!(places(128, living.chain(dead), |_| None)[..64].iter().all(|&has_place| has_place));
}

#[test]
fn a_height_that_the_window_has_left_behind_has_no_place_on_an_empty_disk() {
    let mut node = Node::among(30, 8);
    (100..=120).for_each(|height| node.hear(height, State::Held));
    assert!(node.window.lacks(95) && !node.window.has_place_for(95));
    assert!(node.window.has_place_for(121));
}

#[test]
fn blocks_of_several_runaways_are_early_and_gap_no_height_that_is_still_to_come() {
    let mut node = Node::among(30, 16);
    for height in (1..=90).filter(|height| height % 30 < 27) {
        node.hear(height, State::Held);
        assert!(!node.window.is_early(node.now, height));
        for ahead in (27..30).map(|seat| 300 * height + seat) {
            node.hear(ahead, State::Fetching);
            assert!(node.window.is_early(node.now, ahead));
        }
        assert!(!node.has_reported(height + 1));
    }
}

#[test]
fn a_lone_producer_gets_no_reserve_and_thousands_get_no_more_than_it() {
    assert_eq!(shares((0..5000).map(|_| (0, 0))), [128, 0, 0]);
    assert_eq!(shares((0..5000).map(|producer| (0, producer))), [224, 0, 0]);
}

#[test]
fn the_newest_64_of_the_others_outlast_a_runaway_however_long_their_turns() {
    for turn in [1, 4, 32, 1000] {
        let runaway = (0..1000).map(|_| (0, u32::MAX));
        let others = (0..5000).map(|age| (if age < 80 { 1 } else { 2 }, age / turn));
        assert_eq!(shares(runaway.chain(others))[..2], [128, 80], "turns of {turn}");
    }
}

#[test]
fn a_block_that_is_still_being_fetched_is_not_forgotten_by_a_restart() {
    // The first producer stops at height 3, so its blocks keep their places below the others.
    let mut node = Node::new(8);
    node.hear(1, State::Held);
    node.hear(3, State::Fetching);
    for height in (2..=40).step_by(2) {
        node.hear(height, State::Held);
        node.now += Duration::from_secs(2);
    }
    assert!(node.window.passed() > 3 && !node.has_reported(3));

    let held = node.window.newest_first().filter(|it| it.delivered).map(|it| it.header.clone());
    let disk =
        Recovered { held: held.collect(), pruned: node.remembered(), ..Recovered::default() };
    node.window = Window::new(node.now, &disk, roster(2), 8);
    node.now += Duration::from_secs(20);
    node.hear(42, State::Held);
    assert!(node.has_reported(3));
}

/// The first producer is back after a long time, and its client puts height 5.
#[test]
fn a_block_that_has_been_pruned_is_never_passed_off_as_skipped() {
    let mut node = Node::new(8);
    [1, 3].into_iter().chain((4..=30).step_by(2)).for_each(|it| node.hear_at_once(it, State::Held));
    assert!(node.window.get(3).is_some() && node.window.get(4).is_none());
    assert_eq!(node.window.previous(5), 4);

    let held = node.window.newest_first().map(|entry| entry.header.clone()).collect();
    let disk = Recovered { held, pruned: node.remembered(), ..Recovered::default() };
    assert_eq!(Window::new(node.now, &disk, roster(2), 8).previous(5), 4);
}
