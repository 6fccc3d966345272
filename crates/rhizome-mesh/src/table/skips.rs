//! The heights that a sole producer's headers skip: what this node promises of those, and what it has proven.
//!
//! A header alone does not show that its skip has no block. The producer may lose its disk and sign there after
//! all, or a standby may. So a witness gives no receipt under the skip of a block that it has delivered, and a
//! skip is *proven* once a quorum of the witnesses [have said so](crate::skip_survey). No other can then confirm
//! a block there. Only a proven skip is no gap.
//!
//! Invariants:
//! - What a node promises for a block is fixed before the host gets the block. No later roster lessens it.
//! - The promise is the whole skip, unless a *waiver* says less or it is [on probation](super::leaps). So a disk that
//!   loses [`Skips::encode`]'s bytes refuses more receipts and reports more gaps, never fewer.
//! - No wait for a proof runs out while a quorum is missing. The table [stops growing](super::Table::is_full) instead,
//!   unless the neighbours would soon prune blocks that it lacks.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use rhizome_link::Time;
use rhizome_multicast::time::FROZEN_AFTER;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Span, Spans};

/// How long a skip waits for its proof once the table has no room for its block. Then it is a gap.
const WAIT: Duration = Duration::from_secs(5);
/// The same while an absent witness may have the deciding proof. This outlasts a restart.
const WAIT_FOR_ABSENT: Duration = Duration::from_secs(30);
/// The same after a quorum was missing. The witnesses that return must first catch up.
const WAIT_FOR_RETURNED: Duration = Duration::from_secs(60);
/// A quorum that is in reach has answered within this time.
const QUORUM_WITHIN: Duration = Duration::from_secs(2);
/// A skip of more heights may be a client's mistake, even if it is no [leap](super::leaps) by the chain's other steps.
pub(super) const LONG_SKIP: u64 = 1 << 20;
/// So a node promises it only once it has delivered this many blocks above. That leaves time for two surveys
/// before a window of the default size closes the skip.
const LONG_SKIP_STANDS_AFTER: usize = 104;
/// The most probations, waivers and proofs that are saved. Those of the lowest blocks are left out.
const MAX_SAVED: usize = 4000;

/// What the witnesses have shown of the skip below a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Proof {
    /// No block can be confirmed between this height and the block's.
    pub previous: Height,
    /// No later survey can prove more.
    pub is_final: bool,
}

impl Proof {
    /// Others' proof of these heights, by the height of the block above them.
    pub fn of_skip(skip: Span) -> (Height, Proof) {
        (skip.end().plus(1), Proof { previous: skip.start().below(), is_final: false })
    }
}

#[derive(Default)]
pub(super) struct Skips {
    /// All that is [skipped](super::Table::skipped), highest first, and the part above the tail. Whatever may change
    /// that empties this.
    pub all_promised: OnceCell<[OnceCell<Vec<Span>>; 2]>,
    /// By a block's height: what stands for the header's `previous` in this node's promise.
    waivers: BTreeMap<Height, Height>,
    /// By a leap's height: how many bytes of blocks may follow before this node promises its skip.
    probations: BTreeMap<Height, u64>,
    /// By a block's height. A skip that no survey has covered has none. A copied proof may have no listed block.
    proofs: BTreeMap<Height, Proof>,
    /// The newest heights that the floor has passed with a proof. A node that catches up asks about those late.
    pruned: Spans,
    /// The block whose skip holds the watermark back.
    awaited: Option<Height>,
    /// Since when the table has had no room for the blocks up to each height, lowest first. A freeze does not count,
    /// and nor does the time without a quorum.
    surplus: VecDeque<(Height, Time)>,
    ran_at: Time,
    /// A witness has the proof of an open skip, and another has not answered.
    pub awaits_absent: bool,
    /// Since when an [overdue](Self::is_overdue) skip has found no quorum in reach.
    lacks_quorum_since: Option<Time>,
    /// The newest block at the end of the last such time.
    outlasted: Height,
    /// No skip below a block up to this height is waited for.
    pub given_up: Height,
    /// Covers the heights that the floor has passed without a proof, since those were last taken.
    unproven: Option<Span>,
}

impl Skips {
    /// Reads what [`Self::encode`] wrote.
    pub fn decode(mut bytes: &[u8]) -> Skips {
        let mut skips = Skips::default();
        while let (Ok(kind), Ok(height), Ok(value)) =
            (bytes.try_get_u8(), bytes.try_get_u64(), bytes.try_get_u64())
        {
            let (height, previous) = (Height(height), Height(value).min(Height(height).below()));
            if kind == 0 {
                skips.waivers.insert(height, previous);
            } else if kind == 2 {
                skips.probations.insert(height, value);
            } else {
                skips.proofs.insert(height, Proof { previous, is_final: false });
            }
        }
        skips
    }

    /// Gives 0 for each waiver and 1 for each proof, followed by the block's height and by `previous`. A probation has 2,
    /// the height and its room. The waivers up to the tail's `edge` are left out, since one may come with every block.
    pub fn encode(&self, edge: Height) -> Bytes {
        let waivers = self.waivers.range(edge.plus(1)..);
        let waivers = waivers.map(|(&height, &previous)| (0, height, previous));
        let proofs = self.proofs.iter().map(|(&height, proof)| (1, height, proof.previous));
        let proofs = proofs.filter(|&(_, height, previous)| previous < height.below());
        let pruned = self.pruned.highest_first();
        let pruned = pruned.map(|skip| (1, skip.end().plus(1), skip.start().below()));
        let others = waivers.rev().chain(proofs.rev()).chain(pruned);
        let others = others.map(|(kind, height, previous)| (kind, height, previous.0));
        let probations = self.probations().map(|(height, room)| (2, height, room));
        let mut bytes = Vec::new();
        for (kind, height, value) in probations.chain(others).take(MAX_SAVED) {
            bytes.put_u8(kind);
            bytes.put_u64(height.0);
            bytes.put_u64(value);
        }
        bytes.into()
    }

    /// Promises nothing up to `previous` for the block at a height, which the host does not have yet. Returns
    /// whether there is something new to save.
    pub fn waive(&mut self, height: Height, previous: Height) -> bool {
        self.all_promised.take();
        let waiver = self.waivers.entry(height).or_insert(Height::ZERO);
        std::mem::replace(waiver, previous.max(*waiver)) < previous
    }

    /// Promises nothing yet for the leap to a block that the host does not have. Returns whether that is news.
    pub fn begin_probation(&mut self, height: Height, room: u64) -> bool {
        self.all_promised.take();
        self.probations.insert(height, room) != Some(room)
    }

    pub fn end_probation(&mut self, height: Height) {
        self.all_promised.take();
        self.probations.remove(&height);
    }

    /// Each leap on probation, with its room.
    pub fn probations(&self) -> impl Iterator<Item = (Height, u64)> {
        self.probations.iter().map(|(&height, &room)| (height, room))
    }

    /// The height above which this node gives no receipt, up to a delivered block with so many `later` ones.
    pub fn promised(&self, header: &SignedHeader, later: impl Iterator) -> Height {
        let waiver = self.waivers.get(&header.height()).copied().unwrap_or(Height::ZERO);
        let (previous, below) = (header.fields().previous.max(waiver), header.height().below());
        let may_be_cured = self.probations.contains_key(&header.height())
            || below > previous.plus(LONG_SKIP)
                && later.take(LONG_SKIP_STANDS_AFTER).count() < LONG_SKIP_STANDS_AFTER;
        if may_be_cured { below } else { previous }
    }

    pub fn proof(&self, height: Height) -> Option<Proof> {
        self.proofs.get(&height).copied()
    }

    /// Takes in what a survey has shown for the block at a height. Returns whether there is something new to save.
    pub fn record(&mut self, height: Height, proof: Proof) -> bool {
        let proven = self.proof(height).map_or(height.below(), |known| known.previous);
        self.proofs.insert(height, Proof { previous: proof.previous.min(proven), ..proof });
        proof.previous < proven
    }

    pub fn awaited(&self) -> Option<Height> {
        self.awaited
    }

    /// Whether a skip holds the watermark back although the table has too many blocks.
    pub fn is_overdue(&self) -> bool {
        self.awaited.is_some() && !self.surplus.is_empty()
    }

    pub fn lacks_quorum(&self) -> bool {
        self.lacks_quorum_since.is_some()
    }

    pub fn set_lacks_quorum(&mut self, now: Time, lacks_quorum: bool, newest: Height) {
        self.lacks_quorum_since = lacks_quorum.then(|| self.lacks_quorum_since.unwrap_or(now));
        if self.lacks_quorum_since.is_some_and(|since| now - since >= QUORUM_WITHIN) {
            self.outlasted = newest;
        }
    }

    /// Records the highest of the blocks that the table has too many.
    pub fn set_surplus(&mut self, now: Time, highest: Option<Height>) {
        let idle = now - std::mem::replace(&mut self.ran_at, now);
        if self.lacks_quorum() {
            self.surplus.iter_mut().for_each(|(_, since)| *since += idle);
        } else if idle >= FROZEN_AFTER {
            // A little does count, or a node that is always so slow would never prune.
            self.surplus.iter_mut().for_each(|(_, since)| *since += idle - FROZEN_AFTER / 10);
        }
        match highest {
            None => self.surplus.clear(),
            Some(height) if self.surplus.back().is_some_and(|&(last, _)| height <= last) => {}
            Some(height) => self.surplus.push_back((height, now)),
        }
    }

    /// Whether the watermark waits for more proof of the skip below the block at a height.
    pub fn wait(&mut self, now: Time, height: Height) -> bool {
        self.awaited = Some(height);
        let wait = if height <= self.outlasted {
            WAIT_FOR_RETURNED
        } else if self.awaits_absent {
            WAIT_FOR_ABSENT
        } else {
            WAIT
        };
        let surplus = self.surplus.iter().find(|&&(highest, _)| height <= highest);
        height > self.given_up && surplus.is_none_or(|&(_, since)| now - since < wait)
    }

    /// Records that the floor has passed these heights, of which the witnesses may yet prove some.
    pub fn pass_unproven(&mut self, heights: Span) {
        let first = *self.unproven.as_ref().unwrap_or(&heights).start();
        self.unproven = Some(first..=*heights.end());
    }

    pub fn take_unproven(&mut self) -> Option<Span> {
        self.unproven.take()
    }

    /// All heights that are proven, highest first.
    pub fn proven(&self) -> impl Iterator<Item = Span> {
        let listed = self.proofs.iter().rev();
        let listed = listed.map(|(height, proof)| proof.previous.plus(1)..=height.below());
        spans::cover(listed.chain(self.pruned.highest_first()).collect(), usize::MAX).into_iter()
    }

    /// Forgets the blocks that have been pruned, but for the heights that were proven.
    pub fn prune(&mut self, floor: Height) {
        let passed = self.proofs.range(..=floor.plus(1));
        self.pruned.extend(passed.map(|(height, proof)| proof.previous.plus(1)..=height.below()));
        self.waivers = self.waivers.split_off(&floor.plus(1));
        self.probations = self.probations.split_off(&floor.plus(1));
        self.proofs = self.proofs.split_off(&floor.plus(1));
        self.surplus.drain(..self.surplus.partition_point(|&(height, _)| height <= floor));
        self.awaited.take_if(|height| height.below() <= floor);
    }
}
