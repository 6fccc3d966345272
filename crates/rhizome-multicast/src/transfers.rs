//! The blocks that are in memory.
//!
//! A fast chain keeps hundreds that are stored and have nothing to say. The work of each turn skips those.
//!
//! Invariants:
//! - Each attempt at a block has an id of its own, so a late result of an ended attempt finds nothing.
//! - Each transfer is *busy* or [at rest](Transfer::is_at_rest). Whatever lends one for a change makes it busy, so no
//!   caller has to remember that.

use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::wire::{PieceHead, Tag};

use crate::backend::Backend;
use crate::job::BlockId;
use crate::neighbourhood::Neighbourhood;
use crate::slot::PerSlot;
use crate::transfer::{Assembly, InFlight, Transfer};

/// Every attempt that is under way.
pub struct Transfers<B: Backend> {
    /// In the order of their ids. Each piece searches them several times, which in a tree takes far longer.
    open: Vec<Open<B>>,
    busy: BTreeSet<BlockId>,
    attempts: u32,
}

struct Open<B: Backend> {
    id: BlockId,
    transfer: Box<Transfer<B>>,
    /// Saves each piece a look at the set.
    is_busy: bool,
}

impl<B: Backend> Open<B> {
    fn stir(&mut self, busy: &mut BTreeSet<BlockId>) -> &mut Transfer<B> {
        if !std::mem::replace(&mut self.is_busy, true) {
            busy.insert(self.id);
        }
        &mut self.transfer
    }
}

fn position<B: Backend>(open: &[Open<B>], id: BlockId) -> Result<usize, usize> {
    open.binary_search_by_key(&id, |open| open.id)
}

impl<B: Backend> Default for Transfers<B> {
    fn default() -> Self {
        Transfers { open: Vec::new(), busy: BTreeSet::new(), attempts: 0 }
    }
}

impl<B: Backend> Transfers<B> {
    /// The id for a new attempt.
    pub fn next_id(&mut self, height: Height) -> BlockId {
        self.attempts = self.attempts.wrapping_add(1);
        BlockId { height, attempt: self.attempts }
    }

    pub fn insert(&mut self, transfer: Transfer<B>) {
        let id = transfer.block().id();
        let open = Open { id, transfer: Box::new(transfer), is_busy: true };
        match position(&self.open, id) {
            Ok(at) => self.open[at] = open,
            Err(at) => self.open.insert(at, open),
        }
        self.busy.insert(id);
    }

    pub fn remove(&mut self, id: BlockId) -> Option<Box<Transfer<B>>> {
        self.busy.remove(&id);
        Some(self.open.remove(position(&self.open, id).ok()?).transfer)
    }

    /// All transfers, lowest height first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Transfer<B>> + Clone {
        self.open.iter().map(|open| &*open.transfer)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Transfer<B>> {
        self.open.iter_mut().map(|open| open.stir(&mut self.busy))
    }

    /// All transfers but some that are at rest, lowest height first.
    pub fn busy(&self) -> impl DoubleEndedIterator<Item = &Transfer<B>> + Clone {
        self.busy.iter().map(|&id| self.find(id).expect("a busy transfer is open"))
    }

    /// Changes each of the [busy](Self::busy) transfers, and lets those rest that then can.
    pub fn visit_busy(&mut self, mut visit: impl FnMut(&mut Transfer<B>)) {
        self.busy.retain(|&id| {
            let at = position(&self.open, id).expect("a busy transfer is open");
            let open = &mut self.open[at];
            visit(&mut open.transfer);
            open.is_busy = !open.transfer.is_at_rest();
            open.is_busy
        });
    }

    /// See [`Transfer::record_stall`], which disturbs no rest.
    pub fn record_stall(&mut self, stall: Duration) {
        self.open.iter_mut().for_each(|open| open.transfer.record_stall(stall));
    }

    /// Marks the transfers that are at most this [remote](Assembly::remoteness) as the nearest, which disturbs no rest.
    pub fn set_nearest(&mut self, least: u64) {
        for Open { transfer, .. } in self.open.iter_mut() {
            transfer.set_nearest(transfer.block().remoteness() <= least);
        }
    }

    pub fn blocks(&self) -> impl DoubleEndedIterator<Item = &Assembly<B>> + Clone {
        self.iter().map(Transfer::block)
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Finds an attempt, unless it is over.
    pub fn find(&self, id: BlockId) -> Option<&Transfer<B>> {
        Some(&self.open[position(&self.open, id).ok()?].transfer)
    }

    pub fn find_mut(&mut self, id: BlockId) -> Option<&mut Transfer<B>> {
        let at = position(&self.open, id).ok()?;
        Some(self.open[at].stir(&mut self.busy))
    }

    /// The attempts at a height.
    pub fn at(&self, height: Height) -> impl Iterator<Item = &Transfer<B>> + Clone {
        let at_height = self.from(height).iter().take_while(move |open| open.id.height == height);
        at_height.map(|open| &*open.transfer)
    }

    fn from(&self, height: Height) -> &[Open<B>] {
        &self.open[self.open.partition_point(|open| open.id.height < height)..]
    }

    /// The attempts at the heights that a piece may be at, lowest first.
    pub fn for_piece(&self, head: PieceHead) -> impl Iterator<Item = &Transfer<B>> + Clone {
        let open_from = |height| self.from(height).first().map(|open| open.id.height);
        head.heights_among(open_from).flat_map(|height| self.at(height))
    }

    /// The attempts at a block, which its producer may have signed under several headers.
    pub fn named(&self, name: BlockName) -> impl Iterator<Item = &Transfer<B>> + Clone {
        self.at(name.height).filter(move |transfer| {
            transfer.block().header().hash() == name.hash && !transfer.block().is_growing()
        })
    }

    /// The attempt that a frame with this tag is about. The frame's sender may lack a stream's last header.
    pub fn addressed(&self, height: Height, tag: Tag) -> Option<BlockId> {
        let mut blocks = self.at(height).map(Transfer::block);
        blocks.find(|block| block.header().answers_to(tag)).map(Assembly::id)
    }

    /// The attempt under the header with this tag.
    pub fn tagged(&self, height: Height, tag: Tag) -> Option<BlockId> {
        let mut blocks = self.at(height).map(Transfer::block);
        blocks.find(|block| block.header().tag() == tag).map(Assembly::id)
    }

    /// Where the neighbours stand with each own block that some of them lack. It is far quicker than asking all blocks on
    /// a fast chain, and has the same sum of [`InFlight::lacking`].
    pub(crate) fn spreading(
        &self,
        now: Time,
        around: &Neighbourhood,
    ) -> impl Iterator<Item = InFlight> {
        let spreading = self.iter().filter(|transfer| transfer.may_be_lacked(around));
        spreading.map(move |transfer| transfer.in_flight(now, around))
    }

    /// Each neighbour's weight in the downlink, by the source generations that are requested from it.
    /// The live blocks nearest to the position weigh three times as much as all blocks together, so
    /// that a crowd of early ones cannot take the downlink from them.
    pub fn demand(&self, now: Time) -> PerSlot<usize> {
        let unfinished = self.busy().filter(|transfer| transfer.block().lacking() > 0);
        let distance = |transfer: &Transfer<B>| {
            transfer.is_awaited(now).then(|| transfer.block().remoteness())
        };
        let least = unfinished.clone().filter_map(distance).min();
        let (mut all, mut nearest) = (PerSlot::<usize>::default(), PerSlot::<usize>::default());
        for transfer in unfinished {
            let is_nearest = usize::from(distance(transfer) == least);
            for slot in transfer.requests() {
                (all[slot], nearest[slot]) = (all[slot] + 1, nearest[slot] + is_nearest);
            }
        }
        let [of_all, of_nearest] = [all, nearest].map(|counts| counts.iter().sum::<usize>().max(1));
        std::array::from_fn(|slot| all[slot] * of_nearest + 3 * nearest[slot] * of_all)
    }
}
