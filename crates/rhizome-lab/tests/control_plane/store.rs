//! A node's store and its reader, for the [`Net`](crate::net::Net)'s nodes that are to keep blocks as a real one does.
//!
//! The node's own [`Ledger`] decides what is written, what is pruned and what a start finds. Files can be lost, and
//! reads can fail.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::time::Duration;

use bytes::Bytes;
use rhizome_lab::sim::Hollow;
use rhizome_mesh::{Block, BlockName, Event, Height, Mesh, Recovered, SignedHeader, Time};
use rhizome_node::sans_io::{
    CHECK_A_BLOCK_EVERY, Chain, Condition, Fact, Found, Header, Ledger, Records,
};

use crate::net::Disk;

/// A node lists its folder this often, and so finds the files that have vanished.
const LIST_EVERY: Duration = Duration::from_secs(3);

/// It outlasts the node's processes and disks.
#[derive(Default)]
pub struct Store {
    pub fails_reads_until: Time,
    /// The next write of a signed block at this height fails.
    pub fails_to_sign: Option<Height>,
    /// Every block that any disk of this node has had.
    pub ever_stored: BTreeSet<BlockName>,
    /// The blocks that were signed on a disk and then pruned from it.
    pub pruned_own: Vec<BlockName>,
    /// The heights at which a `PUT` has ended in a conflict while it waited for the disk.
    pub conflicts: Vec<Height>,
    unsound: BTreeMap<BlockName, Condition>,
    to_read: RefCell<BTreeSet<BlockName>>,
    check_at: Time,
    list_at: Time,
    /// The height that was read again last.
    retried: u64,
}

/// The parts of a running node, at one moment.
pub struct Process<'a> {
    pub now: Time,
    pub store: &'a mut Store,
    pub disk: &'a mut Disk,
    pub mesh: &'a mut Mesh<Hollow>,
    pub chain: &'a mut Chain,
    /// See [`Net::signed`](crate::net::Net::signed).
    pub signed: &'a mut Vec<SignedHeader>,
}

struct Witness<'a>(&'a Store, &'a Ledger);

impl Records for Witness<'_> {
    fn ledger(&self) -> impl Deref<Target = Ledger> {
        self.1
    }

    fn vouches_for(&self, name: BlockName) -> bool {
        let inherited = || {
            self.1
                .inherited(name)
                .map(|_| self.0.unsound.get(&name).map_or(Condition::Sound, |_| Condition::Unread))
        };
        let condition = self.0.condition(self.1, name).or_else(inherited);
        if condition == Some(Condition::Unread) {
            self.0.to_read.borrow_mut().insert(name);
        }
        condition == Some(Condition::Sound)
    }
}

impl Store {
    /// What a start finds on a disk.
    pub fn open(&mut self, now: Time, disk: &Disk) -> Recovered {
        let (held, lost): (Vec<_>, Vec<_>) =
            delivered(&disk.ledger).cloned().partition(|header| disk.has_file(header.name()));
        let inherited =
            || disk.ledger.all_inherited().filter_map(|header| disk.ledger.by_hash(header.name()));
        let unread = held
            .iter()
            .map(Header::name)
            .chain(inherited().map(Header::name))
            .map(|name| (name, Condition::Unread));
        let unsaved = disk.ledger.unfinished().filter(|header| !disk.has_file(header.name()));
        let damaged = lost.iter().chain(unsaved).map(|header| (header.name(), Condition::Damaged));
        self.unsound = unread.chain(damaged).collect();
        self.to_read.get_mut().clear();
        self.conflicts.clear();
        let unfinished = disk.unfinished.values();
        disk.ledger.recover(Found {
            held,
            ages: disk.ages(now),
            lost,
            lost_inherited: inherited()
                .map(Header::name)
                .filter(|&name| !disk.has_file(name))
                .collect(),
            unfinished: unfinished.map(|(header, bytes)| (header.into(), bytes.clone())).collect(),
            neighbours: disk.neighbours.clone(),
            released: disk.released.0,
            was_given_position: disk.was_given_position,
            is_unproven: disk.is_unproven,
            entered: disk.entered.clone(),
            bulletins: disk.bulletins.clone(),
            skips: disk.skips.clone(),
            epoch: disk.epoch.clone(),
            origin: disk.origin,
            ..Found::default()
        })
    }

    /// A client reads a block.
    pub fn read_soon(&mut self, name: BlockName) {
        self.to_read.get_mut().insert(name);
    }

    fn condition(&self, ledger: &Ledger, name: BlockName) -> Option<Condition> {
        ledger.own(name.height.0).filter(|header| header.hash == name.hash)?;
        Some(self.unsound.get(&name).copied().unwrap_or(Condition::Sound))
    }
}

impl Process<'_> {
    /// Carries out an event that concerns blocks, and gives any other back.
    pub fn handle_event(&mut self, event: Event) -> Option<Event> {
        let now = self.now;
        match event {
            Event::Signed { header, .. } if self.store.fails_to_sign == Some(header.height()) => {
                self.store.fails_to_sign = None;
                self.mesh.handle_saved(now, header.height(), false);
            }
            Event::Signed { header, bytes } => {
                let height = header.height();
                let saved = self.sign(header, bytes);
                self.store.conflicts.extend((!saved).then_some(height));
                self.mesh.handle_saved(now, height, saved);
            }
            Event::Overtaken { by } => self.store.conflicts.push(by.height),
            Event::Complete { block, .. } => {
                let height = block.header.height();
                let stored = self.deliver(block);
                self.mesh.handle_stored(now, height, stored);
                self.chain.handle_stored(now, self.mesh, height);
            }
            Event::Rival(block) => {
                let name = block.name();
                self.deliver_rival(block);
                self.mesh.handle_rival_stored(now, name, self.disk.ledger.find(name).is_some());
            }
            Event::Inherit { block, spent } => {
                let (name, header) = (block.name(), block.header.clone());
                self.record_file(name);
                self.disk.inherit(block, spent.0);
                self.mesh.handle_inherited(now, header, self.disk.ledger.inherited(name).is_some());
            }
            Event::Load { name } => {
                let block = self.read(name);
                self.handle_loaded(name, block);
            }
            Event::Abandon { name, .. } => {
                let block = self.disk.file(name).cloned();
                self.disk.set_aside.extend(block.map(|block| (name, block)));
                self.mesh.release(name.height);
            }
            Event::Prune { height, last_block } => self.prune(height.0, last_block.0),
            Event::Message(message) => {
                let witness = Witness(self.store, &self.disk.ledger);
                self.chain.handle_message(now, self.mesh, &witness, &message);
            }
            other => return Some(other),
        }
        None
    }

    /// Does the reads that were asked for, and those that a node does unasked.
    pub fn handle_timeout(&mut self) {
        if self.now >= self.store.check_at {
            self.store.check_at = self.now + CHECK_A_BLOCK_EVERY;
            self.plan_checks();
        }
        for name in self.store.to_read.take() {
            self.check(name);
        }
    }

    fn sign(&mut self, signed: SignedHeader, bytes: Bytes) -> bool {
        let header = Header::from(&signed);
        let Ok(is_new) = self.disk.ledger.check_signing(&header) else { return false };
        if self.disk.ledger.delivered(header.height).is_none() {
            self.record_file(header.name());
            self.disk.unfinished.insert(header.height, (signed.clone(), bytes));
        }
        if is_new {
            self.append(Fact::Signed(header));
            self.signed.push(signed);
        }
        true
    }

    fn deliver(&mut self, block: Block) -> bool {
        let header = Header::from(&block.header);
        let Ok(is_new) = self.disk.ledger.check_delivery(&header) else { return false };
        if header.height > self.disk.ledger.floor() {
            self.record_file(header.name());
            self.disk.unfinished.remove(&header.height);
            self.disk.archive.remove(&header.name());
            self.disk.blocks.insert(header.height, block);
            if is_new {
                self.append(self.disk.ledger.delivery(header));
            }
        }
        true
    }

    fn deliver_rival(&mut self, block: Block) {
        let (name, header) = (block.name(), Header::from(&block.header));
        if self.disk.ledger.admits_rival(&header) {
            self.append(Fact::Rival(header.clone()));
        }
        if self.disk.ledger.rival(name) == Some(&header) {
            self.record_file(name);
            self.disk.archive.insert(name, block);
        }
    }

    fn prune(&mut self, height: u64, last_block: u64) {
        let (disk, me) = (&*self.disk, self.mesh.config().identity.key());
        let leaving = delivered(&disk.ledger).chain(disk.ledger.unfinished()).filter(|header| {
            header.height <= height
                && header.producer() == Some(me)
                && disk.has_file(header.name())
                && !disk.set_aside.contains_key(&header.name())
                && disk.ledger.has(&Fact::Signed((*header).clone()))
        });
        self.store.pruned_own.extend(leaving.map(Header::name));
        for fact in self.disk.ledger.pruning(height, last_block) {
            self.append(fact);
        }
        let floor = self.disk.ledger.floor();
        self.disk.floor = floor;
        self.disk.blocks.retain(|&kept, _| kept > floor);
        self.disk.unfinished.retain(|&kept, _| kept > floor);
        self.disk.archive.retain(|kept, _| kept.height.0 > floor);
        self.store.unsound.retain(|kept, _| kept.height.0 > floor);
    }

    fn record_file(&mut self, name: BlockName) {
        self.store.unsound.remove(&name);
        self.store.ever_stored.insert(name);
    }

    /// Adds a record, and notes what it tells a client.
    fn append(&mut self, fact: Fact) {
        match &fact {
            Fact::Delivered(header) | Fact::Rival(header) => {
                self.disk.delivered.entry(header.height).or_insert(self.now);
            }
            &Fact::Gap { from, to } => self.disk.gaps.push((from, to)),
            _ => {}
        }
        self.disk.ledger.push(self.disk.ledger.next(fact));
    }

    fn read(&mut self, name: BlockName) -> Option<Block> {
        let block = self.disk.file(name).filter(|_| self.now >= self.store.fails_reads_until);
        let is_own =
            self.disk.ledger.delivered(name.height.0).is_some_and(|own| own.hash == name.hash);
        if is_own || self.disk.ledger.inherited(name).or(self.disk.ledger.rival(name)).is_some() {
            if self.now >= self.store.fails_reads_until {
                self.mesh.set_lost(name, block.is_none());
            }
            match block {
                Some(_) => self.store.unsound.remove(&name),
                None => self.store.unsound.insert(name, Condition::Damaged),
            };
        }
        block.cloned()
    }

    fn handle_loaded(&mut self, name: BlockName, block: Option<Block>) {
        if block.is_none() {
            self.chain.handle_damaged(self.now, self.mesh, name);
        }
        self.mesh.handle_loaded(self.now, name, block);
    }

    /// Reads a block, and corrects the mesh if it is wrong about whether the disk has that block.
    fn check(&mut self, name: BlockName) {
        let block = self.read(name);
        let is_damaged = self.store.condition(&self.disk.ledger, name) == Some(Condition::Damaged);
        let is_news = match block {
            Some(_) => self.mesh.is_fetching(name.height),
            None => is_damaged && self.mesh.holds(name),
        };
        if is_news {
            self.handle_loaded(name, block);
        }
    }

    /// Chooses the files that have vanished, the newest unread one, and one that the mesh lacks.
    fn plan_checks(&mut self) {
        let Process { now, store, disk, mesh, .. } = self;
        let (ledger, to_read) = (&disk.ledger, store.to_read.get_mut());
        if *now >= store.list_at {
            store.list_at = *now + LIST_EVERY;
            let has_vanished = |name: &BlockName| {
                !disk.has_file(*name) && store.unsound.get(name) != Some(&Condition::Damaged)
            };
            to_read.extend(
                delivered(ledger).chain(ledger.rivals()).map(Header::name).filter(has_vanished),
            );
        }
        let unread = store.unsound.iter().rfind(|(_, condition)| **condition == Condition::Unread);
        to_read.extend(unread.map(|(&name, _)| name));

        let rivals = || ledger.rivals().filter(|rival| ledger.delivered(rival.height).is_none());
        let lacking = delivered(ledger).chain(rivals()).map(Header::name).filter(|&name| {
            mesh.is_fetching(name.height)
                && mesh.header(name.height).is_some_and(|listed| listed.name() == name)
        });
        if let Some(name) = lacking.max_by_key(|name| (name.height.0 < store.retried, *name)) {
            store.retried = name.height.0;
            to_read.insert(name);
        }
        for header in rivals().filter_map(|rival| SignedHeader::parse(&rival.signed).ok()) {
            mesh.propose_header(header);
        }
    }
}

impl Disk {
    /// How long ago each block was stored.
    pub fn ages(&self, now: Time) -> BTreeMap<Height, Duration> {
        self.delivered.iter().map(|(&height, &at)| (Height(height), now - at)).collect()
    }

    /// Whether this very block's bytes are here, in whichever file.
    pub fn has_file(&self, name: BlockName) -> bool {
        let signed = self.unfinished.get(&name.height.0);
        self.file(name).is_some() || signed.is_some_and(|(header, _)| header.name() == name)
    }

    /// Removes the files of a height. The log stays as it is.
    pub fn lose_files(&mut self, height: u64) {
        self.blocks.remove(&height);
        self.unfinished.remove(&height);
        self.archive.retain(|name, _| name.height.0 != height);
        self.inherited.retain(|name, _| name.height.0 != height);
        self.set_aside.retain(|name, _| name.height.0 != height);
    }

    fn file(&self, name: BlockName) -> Option<&Block> {
        let own = self.blocks.get(&name.height.0).filter(|block| block.name() == name);
        own.or_else(|| {
            [&self.archive, &self.inherited, &self.set_aside]
                .into_iter()
                .find_map(|files| files.get(&name))
        })
    }
}

fn delivered(ledger: &Ledger) -> impl Iterator<Item = &Header> {
    ledger.heights().filter_map(|height| ledger.delivered(height))
}
