//! What is durable on a simulated node's disk: a real node's ledger, and blocks in place of files.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, RngExt};
use rhizome_mesh::{
    Block, BlockName, CutOff, Height, Origin, PublicKey, Rates, Recovered, SignedHeader, Span, Time,
};
use rhizome_node::Entry;
use rhizome_node::sans_io::{
    self as node, Found, Header, Ledger, Note, Request, Save, Segment, Write,
};

use super::LabBackend;
use super::world::World;
use crate::plan::NodeId;
use crate::record::{Answer, Fact, Hash};

#[derive(Clone)]
pub(super) struct Store {
    node: NodeId,
    ledger: Ledger,
    blocks: BTreeMap<BlockName, (Arc<Block>, Health)>,
    /// When the file of each delivered block was last written.
    written_at: BTreeMap<Height, Time>,
    /// The blocks that no pruning removes. A real store has only a few places for them.
    set_aside: Vec<BlockName>,
    /// The bytes of what is signed here and not yet delivered.
    signed: BTreeMap<u64, Bytes>,
    /// The longest segment of each height that was streamed.
    segments: BTreeMap<u64, Segment>,
    /// All that a client has read from the ledger, and its position there.
    log: Vec<Fact>,
    position: u64,
    /// Every cut-off that was recorded, oldest first.
    cut_offs: Vec<CutOff>,
    pub neighbours: Vec<PublicKey>,
    rates: Rates,
    released: u64,
    was_given_position: bool,
    is_unproven: bool,
    entered: Vec<Span>,
    bulletins: Bytes,
    skips: Bytes,
    epoch: Bytes,
    pub claims: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Sound,
    /// Some bytes have changed, which nobody knows until they are read.
    Rotten,
    /// Known to need repair.
    Damaged,
}

/// What the packet thread hears of a request that was carried out.
pub(super) enum Report {
    Saved { height: u64, saved: bool },
    SegmentSaved { height: u64, saved: bool },
    Stored { height: u64, stored: bool },
    RivalStored { name: BlockName, stored: bool },
    Inherited { header: SignedHeader, stored: bool },
    EpochSaved,
    ChainSaved(Save),
    SetAside(BlockName),
    Loaded { name: BlockName, block: Option<Block> },
}

impl Store {
    /// An empty disk.
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            ledger: Ledger::default(),
            blocks: BTreeMap::new(),
            written_at: BTreeMap::new(),
            set_aside: Vec::new(),
            signed: BTreeMap::new(),
            segments: BTreeMap::new(),
            log: Vec::new(),
            position: 0,
            cut_offs: Vec::new(),
            neighbours: Vec::new(),
            rates: Rates::default(),
            released: 0,
            was_given_position: false,
            is_unproven: false,
            entered: Vec::new(),
            bulletins: Bytes::new(),
            skips: Bytes::new(),
            epoch: Bytes::new(),
            claims: Bytes::new(),
        }
    }

    pub fn log(&self) -> &[Fact] {
        &self.log
    }

    pub fn cut_offs(&self) -> &[CutOff] {
        &self.cut_offs
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// What a starting node finds.
    pub fn recover(&self, now: Time) -> Recovered {
        let delivered = self.ledger.heights().filter_map(|height| self.ledger.delivered(height));
        let (held, lost) = delivered.cloned().partition(|header: &Header| {
            self.blocks.get(&header.name()).is_some_and(|(_, health)| *health != Health::Damaged)
        });
        let with_bytes =
            |header: &Header| Some((header.clone(), self.signed.get(&header.height)?.clone()));
        let unfinished = self.ledger.unfinished().filter_map(with_bytes).collect();
        let (neighbours, rates) = (self.neighbours.clone(), self.rates);
        let (was_given_position, entered) = (self.was_given_position, self.entered.clone());
        let counts = |segment: &&Segment| self.ledger.is_unsigned(segment.height);
        self.ledger.recover(Found {
            held,
            ages: self.written_at.iter().map(|(&height, &at)| (height, now - at)).collect(),
            lost,
            lost_inherited: self.lost_by_hash().collect(),
            unfinished,
            segments: self.segments.values().filter(counts).cloned().collect(),
            neighbours,
            rates,
            released: self.released,
            was_given_position,
            is_unproven: self.is_unproven,
            entered,
            bulletins: self.bulletins.clone(),
            leaders: Bytes::new(),
            formats: Bytes::new(),
            skips: self.skips.clone(),
            epoch: self.epoch.clone(),
            origin: Origin::Own,
        })
    }

    /// Spoils about half of the blocks, some visibly and some not.
    pub fn damage(&mut self, rng: &mut impl Rng) {
        for (_, health) in self.blocks.values_mut() {
            match rng.random_range(0..4) {
                0 => *health = Health::Damaged,
                1 if *health == Health::Sound => *health = Health::Rotten,
                _ => {}
            }
        }
    }

    /// The blocks whose damage only a read will show, each with its turn in the check that follows a
    /// start, from 1.
    pub fn rotten(&self) -> impl Iterator<Item = (u32, BlockName)> {
        let own =
            self.blocks.iter().rev().filter(|&(&name, _)| self.ledger.by_hash(name).is_none());
        let held = own.filter(|(_, (_, health))| *health != Health::Damaged);
        let rotten = (1..).zip(held).filter(|(_, (_, (_, health)))| *health == Health::Rotten);
        rotten.map(|(turn, (&name, _))| (turn, name))
    }

    /// The heights that are known to need repair.
    pub fn damaged(&self) -> impl Iterator<Item = u64> {
        let damaged = self.blocks.iter().filter(|(_, (_, health))| *health == Health::Damaged);
        // A rival is repaired only when it is asked for again.
        let own = damaged.filter(|&(&name, _)| self.ledger.by_hash(name).is_none());
        own.map(|(name, _)| name.height.0)
    }

    fn lost_by_hash(&self) -> impl Iterator<Item = BlockName> {
        let damaged = self.blocks.iter().filter(|(_, (_, health))| *health == Health::Damaged);
        damaged.map(|(&name, _)| name).filter(|&name| self.ledger.by_hash(name).is_some())
    }

    /// Whether the log says that a height was delivered, or is a gap.
    pub fn has_settled(&self, height: u64) -> bool {
        self.log.iter().rev().any(|fact| match *fact {
            Fact::Delivered { height: delivered, .. } => delivered == height,
            Fact::Gap { from, to, .. } => (from..=to).contains(&height),
            _ => false,
        })
    }

    pub fn block_len(&self, name: BlockName) -> usize {
        self.blocks.get(&name).map_or(0, |(block, _)| block.header.block_len())
    }

    /// What a client gets that asks for a height which was delivered or closed. It leaves a rotten
    /// block alone, because reading one would start its repair and so change the run.
    pub fn answer<B: LabBackend>(&self, height: u64) -> Option<Answer> {
        let name = self.ledger.first(height).map(|header| header.name());
        Some(match name.and_then(|name| self.blocks.get(&name)) {
            Some((block, Health::Sound)) if B::PAYLOADS => {
                let mut hasher = blake3::Hasher::new();
                block.chunks.iter().for_each(|chunk| _ = hasher.update(chunk));
                Answer::Bytes(Hash(hasher.finalize().into()))
            }
            Some((block, Health::Sound)) => Answer::Bytes(Hash(block.header.hash().0)),
            Some((_, Health::Rotten)) => return None,
            Some((_, Health::Damaged)) => Answer::Error(503),
            None if height <= self.ledger.floor() => Answer::Error(410),
            None => Answer::Error(404),
        })
    }

    /// Applies a request that the disk has finished.
    pub fn carry_out<B: LabBackend>(
        &mut self,
        now: Time,
        request: Request,
        world: &World<B>,
    ) -> Option<Report> {
        let write = match request {
            Request::Load { name } => {
                return Some(Report::Loaded { name, block: self.read(name).cloned() });
            }
            Request::Write(_, write) => write,
        };
        match write {
            Write::Sign { header, bytes } => {
                return Some(Report::Saved {
                    height: header.height().0,
                    saved: self.sign(&header, bytes),
                });
            }
            Write::Segment(segment) => {
                let (height, saved) = (segment.height, self.ledger.is_unsigned(segment.height));
                self.segments.insert(height, segment);
                return Some(Report::SegmentSaved { height, saved });
            }
            Write::Deliver(block) => {
                let height = block.header.height();
                self.written_at.insert(height, now);
                return Some(Report::Stored {
                    height: height.0,
                    stored: self.deliver(world.share(block)),
                });
            }
            Write::Rival(block) => {
                let name = block.name();
                self.deliver_rival(world.share(block));
                return Some(Report::RivalStored {
                    name,
                    stored: self.ledger.find(name).is_some(),
                });
            }
            Write::Inherit { block, spent } => {
                let (name, header) = (block.name(), block.header.clone());
                self.blocks.insert(name, (world.share(block), Health::Sound));
                let facts = self.ledger.inheritance(&(&header).into(), spent);
                facts.into_iter().for_each(|fact| self.append(fact));
                self.remove_spent();
                return Some(Report::Inherited {
                    header,
                    stored: self.ledger.inherited(name).is_some(),
                });
            }
            Write::Note(Note::Confirmed(name)) => self.record_confirmed(name),
            Write::Note(Note::Conflict(conflict)) => {
                self.ledger.conflict(&conflict).into_iter().for_each(|fact| self.append(fact))
            }
            Write::Note(Note::Prune { height, last_block }) => self.prune(height, last_block),
            Write::Unproven(is_unproven) => self.is_unproven = is_unproven,
            Write::GivenPosition => self.was_given_position = true,
            Write::Note(Note::CutOff(cut_off)) => self.record_cut_off(cut_off),
            Write::Neighbours(keys) => self.neighbours = keys,
            Write::Bulletins(bytes) => self.bulletins = bytes,
            Write::Skips(bytes) => self.skips = bytes,
            Write::Epoch(bytes) => {
                self.epoch = bytes;
                return Some(Report::EpochSaved);
            }
            Write::Chain(save) => {
                match &save {
                    Save::Start(start) => self.append(node::Fact::Started(*start)),
                    Save::Claims(bytes) => self.claims = bytes.clone(),
                }
                return Some(Report::ChainSaved(save));
            }
            Write::Abandon { name, .. } => {
                self.set_aside.push(name);
                return Some(Report::SetAside(name));
            }
            Write::Entered(spans) => self.entered = spans,
            Write::Released(height) => self.released = height,
            Write::Rates(rates) => self.rates = rates,
            Write::Ahead(_) | Write::Discard { .. } => {}
        }
        None
    }

    /// A block, unless it is missing or turns out to be damaged.
    fn read(&mut self, name: BlockName) -> Option<&Block> {
        let (block, health) = self.blocks.get_mut(&name)?;
        if *health != Health::Sound {
            *health = Health::Damaged;
            return None;
        }
        Some(block)
    }

    /// Keeps a block that this node signed, unless the ledger refuses it.
    fn sign(&mut self, header: &SignedHeader, bytes: Bytes) -> bool {
        let header = Header::from(header);
        let Ok(is_new) = self.ledger.check_signing(&header) else { return false };
        if is_new {
            self.signed.insert(header.height, bytes);
            self.append(node::Fact::Signed(header));
        }
        true
    }

    /// Delivers or repairs a block, unless the ledger refuses it. A real store would also drop a
    /// pruned height. This one delivers it, so that the checker finds out a mesh that offers one.
    fn deliver(&mut self, block: Arc<Block>) -> bool {
        let header = Header::from(&block.header);
        let Ok(is_new) = self.ledger.check_delivery(&header) else { return false };
        self.signed.remove(&header.height);
        self.blocks.insert(header.name(), (block, Health::Sound));
        if is_new {
            self.append(self.ledger.delivery(header));
        }
        true
    }

    fn deliver_rival(&mut self, block: Arc<Block>) {
        let header = Header::from(&block.header);
        let is_new = self.ledger.admits_rival(&header);
        if is_new || self.ledger.rival(header.name()) == Some(&header) {
            self.blocks.insert(header.name(), (block, Health::Sound));
        }
        if is_new {
            self.append(node::Fact::Rival(header));
        }
    }

    fn prune(&mut self, height: u64, last_block: u64) {
        self.ledger.pruning(height, last_block).into_iter().for_each(|fact| self.append(fact));
        self.remove_spent();
        self.signed.retain(|&other, _| other > height);
    }

    fn remove_spent(&mut self) {
        let is_kept = |name| self.ledger.find(name).or(self.ledger.inherited(name)).is_some();
        self.blocks.retain(|name, _| is_kept(*name) || self.set_aside.contains(name));
        self.written_at = self.written_at.split_off(&Height(self.ledger.floor()));
    }

    pub fn record_confirmed(&mut self, name: BlockName) {
        self.ledger.confirmation(name).into_iter().for_each(|fact| self.append(fact));
    }

    fn record_cut_off(&mut self, cut_off: CutOff) {
        self.append(node::Fact::CutOff(cut_off.clone()));
        self.cut_offs.push(cut_off);
    }

    /// Adds a record, and reads it as a client of the delivery stream does.
    fn append(&mut self, fact: node::Fact) {
        self.ledger.push(self.ledger.next(fact));
        let entry = self.ledger.advance(&mut self.position).expect("the reader is never behind");
        let node = self.node;
        self.log.extend(entry.map(|entry| match entry {
            Entry::Delivered(delivered) => {
                let (size, hash) = (delivered.size as u64, Hash(delivered.hash.0));
                Fact::Delivered { node, seq: delivered.seq, height: delivered.height, size, hash }
            }
            Entry::Disputed(disputed) => Fact::Disputed {
                node,
                height: disputed.height,
                hashes: disputed.hashes.map(|hash| Hash(hash.0)),
            },
            Entry::Gap(gap) => Fact::Gap { node, from: gap.from, to: gap.to },
        }));
    }
}
