//! The window when producers take turns, and one of them signs all its future ones.

use std::sync::Arc;
use std::time::Duration;

use rhizome_codec::Geometry;
use rhizome_link::Time;

use super::window::places;
use super::{Catalogue, State};
use crate::wire::{Frame, Holdings};
use crate::{Event, Header, Identity, Member, Owner, Recovered, Ristretto, Roster, Schedule};

/// Producers 1 to `producers` take turns, and 1 has height 1.
fn roster(producers: u8) -> Arc<Roster> {
    let member = |n| {
        let address = ([127, 0, 0, n], 7400).into();
        Member::producer(&Identity::from_secret([n; 32]), address, 1500).unwrap()
    };
    let members = (1..=producers).map(member).collect();
    Arc::new(Roster::new("test", 1500, 1000, Schedule::Turns { length: 1 }, members).unwrap())
}

/// A node among two producers.
struct Node {
    catalogue: Catalogue,
    now: Time,
    gaps: Vec<(u64, u64)>,
    disk: Recovered,
}

impl Node {
    fn new(retain: usize) -> Node {
        let (now, disk) = (Time::ZERO, Recovered::default());
        Node { catalogue: Catalogue::new(now, &disk, roster(2), retain), now, gaps: vec![], disk }
    }

    /// Half a second passes, and a block is listed and perhaps delivered.
    fn hear(&mut self, height: u64, state: State) {
        assert!(self.catalogue.lacks(height), "height {height} is refused");
        let identity = Identity::from_secret([2 - (height % 2) as u8; 32]);
        let header = Header {
            network: [0; 32],
            producer: identity.key(),
            height,
            previous: height - 1,
            geometry: Geometry::new(1, 42).unwrap(),
            pace: Duration::ZERO,
            generators: [0; 32],
            hash: [0; 32],
        };
        self.now += Duration::from_millis(500);
        self.catalogue.insert(self.now, header.sign::<Ristretto>(&identity));
        self.catalogue.set_state(height, state);
        let mut events = Vec::new();
        self.catalogue.trim(self.now, [0; 32], &mut events);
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
    assert_eq!(node.catalogue.newest_first().count(), 14);
    assert!((1..=45).all(|round| node.has_reported(2 * round)), "{:?}", node.gaps);
}

#[test]
fn the_turns_of_a_silent_producer_are_reported_and_stay_open_to_it() {
    let mut node = Node::new(8);
    node.hear(1, State::Held);
    (1..=100).for_each(|round| node.hear(2 * round, State::Held));
    assert!(node.has_reported(3) && node.has_reported(101));
    node.hear(3, State::Held);
    assert!(node.catalogue.get(3).is_some());
}

#[test]
fn a_pruned_height_stays_closed_after_a_restart_even_if_it_is_dealt_to_another() {
    let mut node = Node::new(8);
    (1..=60).for_each(|height| node.hear(height, State::Held));
    assert_eq!(node.gaps, []);
    for producers in 1..=4 {
        let restarted = Catalogue::new(Time::ZERO, &node.disk, roster(producers), 8);
        let mut reloaded = Catalogue::new(Time::ZERO, &node.disk, roster(2), 8);
        reloaded.set_roster(roster(producers));
        for pruned in &node.disk.pruned {
            assert!(!restarted.lacks(pruned.height) && !reloaded.lacks(pruned.height));
        }
    }
}

#[test]
fn scattered_heights_of_one_producer_leave_room_in_a_frame_for_anothers() {
    let mut node = Node::new(160);
    (0..64).for_each(|round| node.hear(2 * round + 1, State::Held));
    (1..=160).for_each(|round| node.hear(round << 55, State::Held));
    let frame = Frame::Holdings(Holdings { synced: true, heights: node.catalogue.heights() });
    let bytes = frame.to_vec();
    let Ok(Frame::Holdings(told)) = Frame::parse(&bytes) else { panic!("no holdings") };
    assert!((0..64).all(|round| told.holds(2 * round + 1)));
}

/// How many places each of three classes of block gets.
fn shares(newest_first: impl Iterator<Item = (usize, u32)>) -> [usize; 3] {
    let (mut has_place, mut shares) = (places(128), [0; 3]);
    for (class, producer) in newest_first {
        let key = *blake3::hash(&producer.to_le_bytes()).as_bytes();
        shares[class] += usize::from(has_place(Owner::Producer(key)));
    }
    shares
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
