//! A block in memory, on its way in or out.

mod dealings;
mod generation;
mod orders;
mod seats;

use std::time::Duration;

use bytes::Bytes;
use rhizome_codec::Geometry;
use rhizome_link::{PeerId, Time};

pub(crate) use dealings::{Dealings, STATUS_GAP, Supply};
pub(crate) use generation::{Arrival, Generation, Order, Reason, Stock};

use crate::deal::Deal;
use crate::job::BlockId;
use crate::peer::{Slot, SlotSet, Slots};
use crate::suite::Shape;
use crate::wire::Have;
use crate::{Block, SignedHeader, Suite};

/// For this long after it was published, a block is pushed and has the uplink before catch-up.
pub(crate) const LIVE_FOR: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Signed here, and not to be sent until the disk has it.
    Saving,
    Gathering,
    Hashing,
    Storing,
    /// The disk refused it. It is offered again at this time.
    Refused(Time),
    Stored,
}

/// What a block's spare generations are good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Spares {
    Usable,
    /// A worker has them.
    Restoring,
    /// The producer made them wrongly, so every source generation has to come.
    False,
}

/// What only the producer keeps.
pub(crate) struct Own {
    pub bytes: Bytes,
    /// The chunks of the spare generations, once they are made.
    pub spares: Vec<Bytes>,
    /// The first generation that has not been handed to a worker to commit to.
    pub next_commit: usize,
    pub deal: Deal,
}

impl Own {
    pub fn chunk<S: Suite>(&self, geometry: Geometry, generation: usize) -> Option<Bytes> {
        match generation.checked_sub(geometry.sources()) {
            Some(spare) => self.spares.get(spare).cloned(),
            None => Some(S::chunk(&self.bytes, geometry, generation)),
        }
    }
}

pub(crate) struct Transfer<S: Suite> {
    pub id: BlockId,
    pub header: SignedHeader,
    pub producer: PeerId,
    /// When it was published, by this node's clock. None for an old block.
    pub born: Option<Time>,
    pub own: Option<Own>,
    pub stage: Stage,
    pub spares: Spares,
    sources: usize,
    /// The sources, then all the spares that the header names, of which most never come.
    pub generations: Vec<Generation<S>>,
    /// What statuses say of each generation, kept together because they are sent so often.
    pub haves: Vec<Have>,
    /// How many generations need nothing more, if all that is unchecked proves good.
    pub whole: usize,
    pub decoded: usize,
    pub dealings: Slots<Dealings>,
    /// Peers that count among its twelve but have no dealings now: they left for no fault of
    /// theirs, or it was an earlier attempt that exchanged pieces with them.
    pub former: Vec<PeerId>,
    /// This attempt follows a live one that failed, and keeps to the same twelve.
    pub resumed: bool,
    /// Neighbours that came too late to be among the twelve for this block.
    newcomers: SlotSet,
    /// When this attempt at it began.
    pub opened_at: Time,
    /// When a rank last rose or a manifest came.
    pub progress_at: Time,
    /// When what there is of it was last pooled with neighbours.
    pub pooled_at: Time,
    /// When a neighbour last wanted something of it.
    pub wanted_at: Time,
    /// Times that a generation decoded to nonsense.
    pub faults: usize,
    /// A piece of one of its last generations has come, so any delay now is the whole block's.
    pub is_ending: bool,
    /// Its suppliers have been given their marks.
    pub judged: bool,
}

impl<S: Suite> Transfer<S> {
    pub fn new(now: Time, id: BlockId, header: SignedHeader, producer: PeerId) -> Self {
        let geometry = header.fields().geometry;
        let count = geometry.generations();
        Transfer {
            id,
            header,
            producer,
            born: None,
            own: None,
            stage: Stage::Gathering,
            spares: Spares::Usable,
            sources: geometry.sources(),
            generations: (0..count).map(|g| Generation::new(Shape::of(geometry, g))).collect(),
            haves: vec![Have::default(); count],
            whole: 0,
            decoded: 0,
            dealings: Slots::default(),
            former: Vec::new(),
            resumed: false,
            newcomers: SlotSet::default(),
            opened_at: now,
            progress_at: now,
            pooled_at: now,
            wanted_at: now,
            faults: 0,
            is_ending: false,
            judged: false,
        }
    }

    /// How long ago it was published, if it is live.
    pub fn age(&self, now: Time) -> Option<Duration> {
        self.born.map(|born| now - born).filter(|&age| age < LIVE_FOR)
    }

    /// The age to give with its header. Whoever hears a live header takes the block for new, so
    /// if late ones were live too, nodes that come and go would keep reviving it for everyone.
    pub fn announced_age(&self, now: Time) -> Option<Duration> {
        self.age(now).filter(|&age| age < LIVE_FOR / 2)
    }

    /// How many generations hold its bytes. The rest are spares.
    pub fn sources(&self) -> usize {
        self.sources
    }

    /// About how many bytes it takes, for what has arrived of it.
    pub fn memory(&self) -> usize {
        self.generations.iter().map(Generation::memory).sum()
    }

    /// How many more generations it needs.
    pub fn lacking(&self) -> usize {
        match self.spares {
            Spares::False => (0..self.sources).filter(|&source| !self.is_whole(source)).count(),
            _ => self.sources.saturating_sub(self.whole),
        }
    }

    pub fn is_whole(&self, generation: usize) -> bool {
        self.haves[generation].is_whole(self.generations[generation].shape.pieces)
    }

    pub fn dealings_with(&mut self, slot: Slot) -> &mut Dealings {
        self.dealings
            .place(slot)
            .get_or_insert_with(|| Dealings::new(self.header.fields().geometry))
    }

    /// Brings the totals up to date after a generation's rank or manifest changed.
    pub fn recount(&mut self, now: Time, generation: usize) {
        let (was_whole, lacked) = (self.is_whole(generation), self.lacking());
        self.haves[generation] = self.generations[generation].have();
        self.progress_at = now;
        match (was_whole, self.is_whole(generation)) {
            (false, true) => {
                self.whole += 1;
                self.finish_order(now, generation);
                if lacked > 0 && self.lacking() == 0 {
                    self.tell_all(now, 1);
                }
            }
            (true, false) => {
                self.whole -= 1;
                self.generations[generation].due = now;
                self.tell_all(now, 0);
            }
            _ => {}
        }
    }

    /// Books a run of pieces, numbered from `first_number`, of which `rest` more are to follow.
    pub fn sent_pieces(
        &mut self,
        now: Time,
        generation: usize,
        slot: Slot,
        first_number: u64,
        count: usize,
        rest: usize,
    ) {
        let state = &mut self.generations[generation];
        if let Some(own) = self.own.as_mut().filter(|_| !state.sent_to.contains(slot)) {
            own.deal.note_sent(now, generation, slot);
        }
        state.sent_to.set(slot, true);
        let rank = state.proven_rank() as u8;

        let dealings = self.dealings_with(slot);
        dealings.launch(generation, first_number, count as u8, false);
        dealings.pieces_sent += count;
        let supply = &mut dealings.supplies[generation];
        if supply.owed == 0 {
            supply.sent_at_rank = rank;
        }
        supply.owed = rest.min(u8::MAX.into()) as u8;
    }

    pub fn tell_all(&mut self, now: Time, repeats: u8) {
        self.dealings.iter_mut().for_each(|(_, dealings)| dealings.hurry_status(now, repeats));
    }

    /// Whether every source generation is in the clear.
    pub fn is_decoded(&self) -> bool {
        let mut sources = self.generations[..self.sources].iter();
        self.decoded >= self.sources && sources.all(|state| state.chunk().is_some())
    }

    pub fn chunks(&self) -> Vec<Bytes> {
        let sources = &self.generations[..self.sources];
        sources.iter().filter_map(|generation| generation.chunk().cloned()).collect()
    }

    /// The block as it is stored, once every generation is decoded.
    pub fn to_block(&self) -> Block {
        let manifests = self.generations[..self.sources]
            .iter()
            .filter_map(|generation| generation.manifest.as_ref());
        Block {
            header: self.header.clone(),
            manifests: manifests.map(|manifest| manifest.bytes().clone()).collect(),
            chunks: self.chunks(),
        }
    }
}
