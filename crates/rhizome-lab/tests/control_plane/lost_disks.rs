//! Drawn histories of kills, partitions, and old and empty disks, while a client that forgets puts
//! other bytes at old heights. `DRAWS=FIRST..END` plays others.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{BlockHash, Height, Schedule};

use crate::net::{Disk, Net, bytes, members, roster};

const PRODUCER: usize = 0;
const STEPS: usize = 30;

struct Draw {
    seed: u64,
    rng: SmallRng,
    net: Net,
    /// The nodes that may lie or lose their disks, as many as a confirmation is said to survive.
    faulty: Vec<usize>,
    backups: Vec<Vec<Disk>>,
    /// The newest height that the client has put.
    newest: u64,
    /// The blocks whose calls are under way.
    calls: BTreeMap<Height, BlockHash>,
    confirmed: BTreeMap<Height, BlockHash>,
    /// How often the producer has lost its disk with a confirmed block, and was then asked for another.
    temptations: usize,
    has_forgotten: bool,
}

impl Draw {
    fn new(seed: u64) -> Draw {
        let mut rng = SmallRng::seed_from_u64(seed);
        let count = match rng.random_range(0..50) {
            0 => rng.random_range(41..=100),
            1..6 => rng.random_range(14..=40),
            _ => rng.random_range(2..=13),
        };
        let mut net = Net::new(count, roster(members(count, 1), Schedule::Any)).with_seed(seed);
        net.loss = *[0.0, 0.0, 0.1, 0.3].choose(&mut rng).expect("a choice");
        // With the producer, these are the 21 that 64 seats can spare.
        let faults = ((count - 2) / 3).min(20);
        let faulty: Vec<_> = Vec::from_iter(1..count).sample(&mut rng, faults).copied().collect();
        for &node in faulty.iter().filter(|_| rng.random()) {
            net.nodes[node].is_liar = true;
            // It shows nobody a header, and passes nothing on.
            let is_harmless = |frame: &Frame<'_>| matches!(frame, Frame::Message(_));
            net.nodes[node].filter = Some(Box::new(is_harmless));
        }
        (0..count).for_each(|node| net.start(node));
        net.run(4000);
        let (backups, calls, confirmed) =
            (vec![Vec::new(); count], BTreeMap::new(), BTreeMap::new());
        let (newest, temptations, has_forgotten) = (0, 0, false);
        Draw {
            seed,
            rng,
            net,
            faulty,
            backups,
            newest,
            calls,
            confirmed,
            temptations,
            has_forgotten,
        }
    }

    fn step(&mut self) {
        let (count, share) = (self.net.nodes.len(), self.rng.random_range(0.1..0.7));
        let some: Vec<_> = (1..count).filter(|_| self.rng.random_bool(share)).collect();
        match self.rng.random_range(0..10) {
            0 => some.into_iter().for_each(|node| self.net.stop(node)),
            1 => (0..count).for_each(|node| self.revive(node)),
            2 => {
                (0..count).for_each(|node| self.net.nodes[node].side = some.contains(&node).into())
            }
            3 => self.net.nodes.iter_mut().for_each(|node| node.side = 0),
            4 => self.restart(PRODUCER),
            5 => self.turn_the_tables(),
            6 => self.faulty.clone().into_iter().for_each(|node| self.restart(node)),
            7 => (self.backups.iter_mut().zip(&self.net.nodes))
                .for_each(|(backups, node)| backups.push(node.disk.clone())),
            _ => {}
        }
        for _ in 0..2 {
            let ms = *[5, 100, 1200, 2500].choose(&mut self.rng).expect("a choice");
            self.run(ms);
            self.put();
        }
    }

    fn revive(&mut self, node: usize) {
        if self.net.nodes[node].mesh.is_none() {
            self.net.start(node);
        }
    }

    /// Restarts a node with an empty disk, an old one or its own.
    fn restart(&mut self, node: usize) {
        let disk = match self.rng.random_range(0..4) {
            0 => Some(self.net.nodes[node].disk.clone()),
            1 => self.backups[node].choose(&mut self.rng).cloned(),
            _ => None,
        };
        self.net.nodes[node].disk = disk.unwrap_or_default();
        self.net.start(node);
        if node == PRODUCER {
            let blocks = &self.net.nodes[PRODUCER].disk.blocks;
            self.has_forgotten =
                self.confirmed.keys().any(|height| !blocks.contains_key(&height.0));
            self.calls.clear();
        }
    }

    /// The worst that can happen: the producer restarts beside all the nodes that lack its newest confirmed
    /// block or may be faulty, and no other.
    fn turn_the_tables(&mut self) {
        let newest = self.confirmed.keys().next_back().map_or(0, |height| height.0);
        for node in 1..self.net.nodes.len() {
            let holds = self.net.nodes[node].disk.blocks.contains_key(&newest);
            self.net.nodes[node].side = (holds && !self.faulty.contains(&node)).into();
            self.revive(node);
        }
        self.faulty.clone().into_iter().chain([PRODUCER]).for_each(|node| self.restart(node));
        self.run(4000);
        self.put_at(newest.max(1));
    }

    fn put(&mut self) {
        let is_old = self.newest > 0 && self.rng.random_bool(0.4);
        let back = if is_old { self.rng.random_range(1..=self.newest.min(3)) } else { 0 };
        self.put_at(self.newest + 1 - back);
    }

    /// Puts new bytes at a height. If the producer has a block there, the client puts that one again.
    fn put_at(&mut self, height: u64) {
        let is_confirmed = self.confirmed.contains_key(&Height(height));
        self.temptations += usize::from(is_confirmed && std::mem::take(&mut self.has_forgotten));
        if self.net.publish(PRODUCER, height, bytes(height, 1000, self.rng.random())).is_ok() {
            assert!(!is_confirmed, "draw {}: it signs over confirmed height {height}", self.seed);
            self.newest = self.newest.max(height);
            self.run(2);
        }
        if let Some(block) = self.net.nodes[PRODUCER].disk.blocks.get(&height) {
            self.calls.insert(Height(height), block.header.hash());
            self.net.begin_confirming(PRODUCER, height);
        }
    }

    fn run(&mut self, ms: u64) {
        self.net.run(ms);
        for ended in std::mem::take(&mut self.net.nodes[PRODUCER].confirmations) {
            if let Some(hash) = self.calls.remove(&ended.height).filter(|_| ended.is_safe()) {
                let first = *self.confirmed.entry(ended.height).or_insert(hash);
                assert_eq!(
                    first, hash,
                    "draw {}: {:?} is confirmed twice",
                    self.seed, ended.height
                );
            }
        }
        for (height, &hash) in &self.confirmed {
            let mut sound = (1..self.net.nodes.len()).filter(|node| !self.faulty.contains(node));
            let is_kept = sound.any(|node| {
                let block = self.net.nodes[node].disk.blocks.get(&height.0);
                block.is_some_and(|block| block.header.hash() == hash)
            });
            assert!(is_kept, "draw {}: only faulty nodes have confirmed {height:?}", self.seed);
        }
    }
}

fn draws() -> Range<u64> {
    let Ok(text) = std::env::var("DRAWS") else { return 0..24 };
    let (first, end) = text.split_once("..").expect("FIRST..END");
    first.parse().expect("a number")..end.parse().expect("a number")
}

#[test]
fn no_height_is_confirmed_twice_and_no_confirmed_block_is_lost() {
    let (mut confirmed, mut temptations) = (0, 0);
    for seed in draws() {
        let mut draw = Draw::new(seed);
        (0..STEPS).for_each(|_| draw.step());
        confirmed += draw.confirmed.len();
        temptations += draw.temptations;
    }
    println!("{confirmed} blocks were confirmed, and {temptations} put again after a lost disk");
    assert!(
        confirmed >= 5 * draws().count() && temptations >= draws().count(),
        "too little happened"
    );
}
