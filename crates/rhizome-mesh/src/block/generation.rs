//! One generation at one node: its rows, its manifest and whom it is ordered from.

use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use rhizome_codec::{Coefficients, Combination, Rank, payload_len};
use rhizome_link::Time;

use crate::job::Opened;
use crate::peer::{Slot, SlotSet};
use crate::suite::{Shape, Share};
use crate::wire::Have;
use crate::{Manifest, Suite};

/// About what an opened manifest takes in memory, and the bookkeeping of an undecoded generation.
const COMMITMENTS_BYTES: usize = 7 << 10;
const ROWS_BYTES: usize = 4 << 10;

pub(crate) struct Generation<S: Suite> {
    pub shape: Shape,
    /// Its signature has been checked.
    pub manifest: Option<Manifest>,
    /// Needed only while pieces may arrive.
    pub commitments: Option<Arc<S::Commitments>>,
    /// Copies of a manifest that a worker is checking.
    pub manifests_in_check: Vec<Bytes>,
    pub stock: Stock<S>,
    /// The neighbours that have ordered it from this node.
    pub wanted_by: SlotSet,
    /// The neighbours that this node has sent pieces of it to.
    pub sent_to: SlotSet,
    pub order: Option<Order>,
    /// Earlier suppliers whose orders stand until someone delivers.
    pub hedges: SlotSet,
    /// The neighbours that were late with it.
    pub late: SlotSet,
    /// When it should be here, judging by when neighbours had it.
    pub due: Time,
    /// When a neighbour first said that it had all of it.
    pub offered_at: Time,
    /// When its supplier first said that it had most of it.
    pub claimed_at: Time,
    pub last_arrival: Option<Arrival>,
    /// A piece of it has come from the producer itself.
    pub is_dealt: bool,
}

pub(crate) enum Stock<S: Suite> {
    Empty,
    Partial(Box<Rows<S>>),
    Decoded(Bytes),
}

pub(crate) struct Rows<S: Suite> {
    /// Counts pieces as they arrive, so that feedback need not wait for a check. It is rebuilt if
    /// one of them turns out bad.
    rank: Rank,
    unproven: Vec<(u32, Coefficients)>,
    next_ticket: u32,
    /// The only pieces that are ever mixed or decoded.
    pub proven: S::Recoder,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Order {
    pub from: Slot,
    pub at: Time,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// The standing order for its lane.
    Standing,
    /// The neighbour has stood in well for the lane's supplier, in this block.
    StandIn,
    /// The neighbour has it now. `for_lane` if the lane's supplier had sent nothing.
    Pulled { for_lane: bool },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// When a piece last raised the rank.
    pub at: Time,
    /// More was about to follow it.
    pub mid_run: bool,
    /// Its sender has full rank and thinks that it has sent enough.
    pub last_run: bool,
}

impl<S: Suite> Generation<S> {
    pub fn new(shape: Shape) -> Self {
        Generation {
            shape,
            manifest: None,
            commitments: None,
            manifests_in_check: Vec::new(),
            stock: Stock::Empty,
            wanted_by: SlotSet::default(),
            sent_to: SlotSet::default(),
            order: None,
            hedges: SlotSet::default(),
            late: SlotSet::default(),
            due: Time::MAX,
            offered_at: Time::MAX,
            claimed_at: Time::MAX,
            last_arrival: None,
            is_dealt: false,
        }
    }

    /// The rank, counting pieces that are still to be checked.
    pub fn rank(&self) -> usize {
        match &self.stock {
            Stock::Empty => 0,
            Stock::Partial(rows) => rows.rank.rank(),
            Stock::Decoded(_) => self.shape.pieces,
        }
    }

    /// About how many bytes it takes, counting pieces that are still to be checked.
    pub fn memory(&self) -> usize {
        let commitments = self.commitments.as_ref().map_or(0, |_| COMMITMENTS_BYTES);
        let rows = if matches!(self.stock, Stock::Partial(_)) { ROWS_BYTES } else { 0 };
        commitments + rows + self.rank() * payload_len(self.shape.width)
    }

    pub fn is_ordered_from(&self, slot: Slot) -> bool {
        self.order.is_some_and(|order| order.from == slot) || self.hedges.contains(slot)
    }

    pub fn is_half_full(&self) -> bool {
        self.rank() * 2 > self.shape.pieces
    }

    /// The last time that there was fresh reason to expect it.
    pub fn last_hope(&self) -> Time {
        let claimed = Some(self.claimed_at).filter(|&at| at != Time::MAX);
        let heard = claimed.max(self.last_arrival.map(|last| last.at));
        self.due.max(self.offered_at).max(heard.unwrap_or(Time::ZERO))
    }

    /// The rank that this node can send from.
    pub fn proven_rank(&self) -> usize {
        match &self.stock {
            Stock::Partial(rows) => S::rows(&rows.proven).len(),
            _ => self.rank(),
        }
    }

    pub fn chunk(&self) -> Option<&Bytes> {
        match &self.stock {
            Stock::Decoded(chunk) => Some(chunk),
            _ => None,
        }
    }

    /// All of it, once it is decoded.
    pub fn share(&self) -> Option<Share> {
        Some(Share { chunk: self.chunk()?.clone(), note: self.manifest.as_ref()?.bytes().clone() })
    }

    /// Its manifest, if that has come ahead of it.
    pub fn opened(&self) -> Option<Opened<S>> {
        let manifest = self.manifest.clone().filter(|_| self.chunk().is_none())?;
        Some(Opened { manifest, commitments: self.commitments.clone() })
    }

    /// Chooses fresh mixes, and says how many of them take in several rows below full rank.
    pub fn draw(&self, count: usize, rng: &mut impl Rng) -> (Vec<Combination>, usize) {
        match &self.stock {
            Stock::Empty => (Vec::new(), 0),
            Stock::Decoded(_) => {
                ((0..count).map(|_| Combination::of_source(self.shape.pieces, rng)).collect(), 0)
            }
            Stock::Partial(rows) => {
                let mut mixes = Vec::with_capacity(count);
                mixes.extend((0..count).map_while(|_| S::draw(&rows.proven, rng)));
                let early = self.proven_rank() < self.shape.pieces;
                let combined = mixes.iter().filter(|mix| early && mix.rows_combined() > 1).count();
                (mixes, combined)
            }
        }
    }

    /// Writes the payloads of the mixes that were just drawn.
    pub fn mix(&self, mixes: &[Combination], payloads: &mut [&mut [u8]]) {
        match &self.stock {
            Stock::Empty => {}
            Stock::Decoded(chunk) => S::mix_chunk(chunk, self.shape, mixes, payloads),
            Stock::Partial(rows) => S::mix_rows(&rows.proven, mixes, payloads),
        }
    }

    pub fn have(&self) -> Have {
        let has_manifest = self.manifest.is_some() || !self.manifests_in_check.is_empty();
        Have::new(self.rank(), has_manifest, false)
    }

    /// Whether the proven rank is about to rise without anyone being asked.
    pub fn is_rising(&self) -> bool {
        self.rank() > self.proven_rank() || self.last_arrival.is_some_and(|last| last.mid_run)
    }

    /// Counts an unchecked piece. Returns a ticket for [`Self::settle`] if it raises the rank.
    pub fn count(&mut self, coefficients: &Coefficients) -> Option<u32> {
        if let Stock::Empty = self.stock {
            self.stock = Stock::Partial(Box::new(Rows {
                rank: Rank::new(self.shape.pieces),
                unproven: Vec::with_capacity(self.shape.pieces),
                next_ticket: 0,
                proven: S::Recoder::default(),
            }));
        }
        let Stock::Partial(rows) = &mut self.stock else { return None };
        if rows.rank.is_full() || !rows.rank.insert(coefficients) {
            return None;
        }
        rows.next_ticket += 1;
        rows.unproven.push((rows.next_ticket, *coefficients));
        Some(rows.next_ticket)
    }

    /// Keeps a counted piece that proved good, or takes back one that did not.
    pub fn settle(&mut self, ticket: u32, proven: Option<S::Verified>) {
        let Stock::Partial(rows) = &mut self.stock else { return };
        let Some(index) = rows.unproven.iter().position(|piece| piece.0 == ticket) else { return };
        rows.unproven.swap_remove(index);
        match proven {
            Some(piece) => S::push(&mut rows.proven, piece),
            None => rows.recount(self.shape),
        }
    }

    /// Drops the rows that `unwanted` picks by their position.
    pub fn drop_rows(&mut self, unwanted: impl Fn(usize) -> bool) {
        let Stock::Partial(rows) = &mut self.stock else { return };
        let old = std::mem::take(&mut rows.proven);
        for (_, row) in S::rows(&old).iter().enumerate().filter(|(index, _)| !unwanted(*index)) {
            S::push(&mut rows.proven, row.clone());
        }
        rows.recount(self.shape);
    }
}

impl<S: Suite> Rows<S> {
    fn recount(&mut self, shape: Shape) {
        self.rank = Rank::new(shape.pieces);
        let proven = S::rows(&self.proven).iter().map(S::row_coefficients);
        for coefficients in proven.chain(self.unproven.iter().map(|piece| &piece.1)) {
            self.rank.insert(coefficients);
        }
    }
}
