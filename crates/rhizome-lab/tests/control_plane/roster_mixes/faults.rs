//! What goes wrong with nodes, their disks and the network.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rhizome_mesh::{BlockName, Height, Origin};

use super::Seen;
use super::clients::{Client, Confirmed};
use super::kind::{Kind, Nodes, Weights, some};
use super::story::Story;
use super::wire::Deafness;
use crate::net::{Disk, bytes};

/// After a pause this long, a node trusts nothing that it had heard.
const LONG_PAUSE: Duration = Duration::from_secs(2);

impl Story {
    /// Starts a node that is down. One without an epoch mostly gets the newest roster.
    pub fn start(&mut self, node: usize) {
        if self.net.nodes[node].mesh.is_some() || self.gone.contains(&node) {
            return;
        }
        let is_new = self.net.nodes[node].disk.epoch.is_empty() && self.dice.random_bool(0.7);
        if is_new || !self.file(node).admits(&self.cast, node) {
            self.load(node, self.editions.len() - 1);
        }
        if self.file(node).admits(&self.cast, node) && self.takes_at_a_start(node) {
            self.change_window(node);
            self.log(format_args!("{node} starts with roster {}", self.files[node]));
            self.net.start(node);
            self.clients[node] = Client::new(self.net.now);
            self.seat_judge(node);
        }
    }

    pub fn start_some(&mut self) {
        for node in some(&mut self.dice, 0..self.cast.keys.len(), self.cast.public / 3) {
            self.start(node);
        }
    }

    pub fn stop(&mut self, node: usize) {
        self.net.stop(node);
        (self.net.nodes[node].is_paused, self.clients[node]) = Default::default();
        self.wire.borrow_mut().lines[node].pause = None;
    }

    pub fn stop_for_good(&mut self, node: usize) {
        self.log(format_args!("{node} is stopped for good"));
        self.stop(node);
        self.gone.insert(node);
    }

    /// A node may if it is faulty, or if no roster has wished for it as a witness.
    pub fn may_lose_its_disk(&self, node: usize) -> bool {
        let mut wishes = self.editions.iter().flat_map(|edition| &edition.wishes);
        let is_relied_on = self.cast.kind.is_upgrade() || wishes.any(|wish| wish.0[node] > 0);
        self.cast.faulty.contains(&node) || !is_relied_on
    }

    /// Kills a node, which mostly loses its disk or gets an old one if it may.
    pub fn crash(&mut self, node: usize) {
        let may_lose = self.may_lose_its_disk(node);
        self.stop(node);
        let (fate, disk) = match self.dice.random_range(0..5) {
            0 | 1 if may_lose => ("loses its disk", Disk::default()),
            2 | 3 if may_lose => ("gets its backup", self.backups[node].clone()),
            _ => return self.log(format_args!("{node} crashes")),
        };
        self.log(format_args!("{node} {fate}"));
        self.replace_disk(node, disk);
        self.tally.add(Seen::LostDisks, self.cast.faulty.contains(&node));
    }

    pub fn replace_disk(&mut self, node: usize, disk: Disk) {
        self.net.nodes[node].disk = disk;
        self.confirmed.values_mut().for_each(|block| _ = block.told_by.remove(&node));
    }

    pub fn crash_the_faulty(&mut self) {
        for node in &self.running() & &self.cast.faulty {
            self.crash(node);
        }
    }

    pub fn back_up(&mut self, node: usize) {
        self.backups[node] = self.net.nodes[node].disk.clone();
    }

    pub fn pause(&mut self, node: usize) {
        let ms = *[300, 900, 2500, 7000].choose(&mut self.dice).expect("a length");
        self.log(format_args!("{node} is paused for {ms} ms"));
        let now = self.net.now;
        self.wire.borrow_mut().lines[node].pause = Some((now, now + Duration::from_millis(ms)));
        self.net.nodes[node].is_paused = true;
    }

    pub fn end_pauses(&mut self) {
        for (node, line) in self.wire.borrow_mut().lines.iter_mut().enumerate() {
            if let Some((began, ended)) = line.pause.take_if(|(_, ends)| *ends <= self.net.now) {
                self.net.nodes[node].is_paused = false;
                if ended - began >= LONG_PAUSE {
                    self.clients[node].awake_since = ended;
                }
            }
        }
    }

    /// The hosts of all that hold a recent block cancel it.
    pub fn cancel(&mut self) {
        let recent = &self.net.signed[self.net.signed.len().saturating_sub(4)..];
        let Some(name) = recent.choose(&mut self.dice).map(|header| header.name()) else { return };
        self.log(format_args!("the holders of {} cancel it", name.height.0));
        for node in self.running() {
            let held = self.net.nodes[node].disk.blocks.get(&name.height.0);
            if held.is_some_and(|block| block.name() == name) {
                self.cancel_at(node, name);
            }
        }
    }

    pub fn cancel_at(&mut self, node: usize, name: BlockName) {
        let now = self.net.now;
        self.net.mesh(node).cancel(now, name);
        self.clients[node].cancelled.insert(name);
        self.cancelled.insert(name);
    }

    pub fn change_weather(&mut self) {
        let loss = *[0.0, 0.0, 0.05, 0.3].choose(&mut self.dice).expect("a share");
        let stragglers = *[0.0, 0.0, 0.02].choose(&mut self.dice).expect("a share");
        self.log(format_args!("{loss} of all datagrams are lost, and {stragglers} late"));
        let mut wire = self.wire.borrow_mut();
        (wire.loss, wire.stragglers) = (loss, stragglers);
    }

    /// Heals the network or splits it anew, and makes a few nodes deaf to one thing.
    pub fn cut(&mut self) {
        let share = *[0.0, 0.0, 0.2, 0.5, 0.5].choose(&mut self.dice).expect("a share");
        let side = self.live().into_iter().filter(|_| self.dice.random_bool(share)).collect();
        self.split(&side);
        self.wire.borrow_mut().stops_only_blocks = self.dice.random_bool(0.3);
        for node in self.live() {
            if self.dice.random_bool(0.12) {
                let kinds = [Deafness::Blocks, Deafness::Epochs, Deafness::Posts, Deafness::Names];
                let deafness = *kinds.choose(&mut self.dice).expect("a kind");
                self.log(format_args!("{node} is deaf to {deafness:?}"));
                self.wire.borrow_mut().lines[node].deafness = deafness;
            }
        }
    }

    /// Cuts these nodes off from the rest. A hidden producer among them takes a sentry along.
    pub fn split(&mut self, side: &Nodes) {
        let has_hidden = self.cast.hidden_producer.is_some_and(|node| side.contains(&node));
        let needs_sentry = has_hidden && side.is_disjoint(&self.cast.sentries);
        let side = Nodes::from_iter(
            side.iter().chain(self.cast.sentries.first().filter(|_| needs_sentry)).copied(),
        );
        self.log(format_args!("{side:?} are cut off"));
        let mut wire = self.wire.borrow_mut();
        wire.heal();
        side.iter().for_each(|&node| wire.lines[node].side = 1);
    }

    /// A quorum that has all the faulty, and then only as many sound witnesses as it needs.
    pub fn bare_quorum(&mut self, weights: &Weights, mut quorum: Nodes) -> Nodes {
        let mut witnesses = Vec::from_iter(weights.witnesses());
        witnesses.shuffle(&mut self.dice);
        // Further producers are left out if possible, so that they can sign rivals.
        witnesses.sort_by_key(|node| !self.producers.contains(node));
        quorum.extend(&self.cast.faulty);
        while !weights.is_quorum(&quorum) {
            quorum.extend(witnesses.pop());
        }
        quorum
    }

    /// Now and then strikes in the moment after a node has moved on or taken office.
    pub fn upset_handover(&mut self, node: usize) {
        if self.dice.random_range(0..self.cast.public) >= 2 {
            return;
        }
        match self.dice.random_range(0..4) {
            0 => self.crash(node),
            1 => self.cut(),
            2 => {
                let posts = self.wire.borrow().posts.clone();
                let moved =
                    (0..posts.len()).filter(|&other| posts[other].epoch == posts[node].epoch);
                self.split(&moved.collect());
            }
            _ => (0..3).for_each(|_| self.put_any()),
        }
    }

    /// Gives all nodes the disks of an earlier release. Two blocks are on just enough of them for that release's 201,
    /// and on as few of the first witnesses as can be.
    pub fn inherit_disks(&mut self) {
        let others = match self.cast.kind {
            // Of 7 witnesses or 8, that release needed 5 or 6 to confirm.
            Kind::FromJuries => 5 + usize::from(self.cast.hidden_producer.is_some()),
            _ => 2,
        };
        let mut disks =
            vec![Disk { origin: Origin::BeforeEpochs, ..Disk::default() }; self.cast.keys.len()];
        for height in 1..=2 {
            let mut producers = self.producers.iter().copied();
            let producer =
                producers.find(|&node| self.last().may_produce(&self.cast, node, height));
            let producer = producer.expect("a producer of the first heights");
            self.net.start(producer);
            let (now, bytes) = (self.net.now, bytes(height, 1000, 0));
            self.net.mesh(producer).publish(now, Height(height), bytes).expect("a free height");
            assert!(
                self.net
                    .run_until(9000, |net| net.nodes[producer].disk.blocks.contains_key(&height))
            );
            self.net.stop(producer);

            let block = self.net.nodes[producer].disk.blocks[&height].clone();
            let mut holders = &self.cast.faulty | &Nodes::from([producer]);
            let mut rest =
                Vec::from_iter((0..self.cast.public).filter(|node| !holders.contains(node)));
            rest.shuffle(&mut self.dice);
            rest.sort_by_key(|&node| self.last().wishes[0].0[node] > 0);
            rest.truncate(1 + others - holders.len());
            holders.extend(rest);
            if height == 2 && self.dice.random_bool(0.7) {
                self.split(&(&holders - &self.cast.faulty));
            }
            self.log(format_args!("{holders:?} hold {height}"));
            holders.iter().for_each(|&node| disks[node].store(now, block.clone()));
            self.confirmed.insert(
                height,
                Confirmed { hash: block.header.hash(), at: now, told_by: Nodes::new() },
            );
        }
        self.net.run(3000);
        self.net.nodes.iter_mut().zip(&disks).for_each(|(node, disk)| node.disk = disk.clone());
        self.backups = disks;
    }
}
