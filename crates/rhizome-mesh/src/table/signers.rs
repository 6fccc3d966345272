//! Who signed the blocks that have been pruned.
//!
//! A sole producer's header excludes the heights that it skips. That is wrong if a standby took its place just
//! then, and a roster from which the standby has gone again does not show it. So members remember those heights
//! for nodes that were away, however long.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use rhizome_overlay::{PublicKey, Roster};

use crate::names::{BlockHash, Height};
use crate::spans::Span;

/// Beyond so many runs, the oldest two become one of several signers.
const MAX_RUNS: usize = 16;
/// Stands for several signers.
const SEVERAL: PublicKey = PublicKey([0; 32]);

struct Run {
    signer: PublicKey,
    first: Height,
    last: Height,
}

/// Runs of pruned blocks, lowest first.
pub(super) struct Signers(VecDeque<Run>);

impl Signers {
    /// Reads what [`Self::encode`] wrote, unless it is damaged. The last run has gone on up to the floor since.
    pub fn decode(bytes: &[u8], floor: Height) -> Signers {
        let intact =
            bytes.split_first_chunk().filter(|(hash, body)| BlockHash::of(body).0 == **hash);
        let mut rest = intact.map_or(&[][..], |(_, body)| body);
        let take = || {
            let mut signer = SEVERAL;
            rest.try_copy_to_slice(&mut signer.0).ok()?;
            let (first, last) = (rest.try_get_u64().ok()?, rest.try_get_u64().ok()?);
            Some(Run { signer, first: Height(first), last: Height(last) })
        };
        let mut runs: VecDeque<_> = std::iter::from_fn(take).collect();
        // The pruning that began a run may not have reached the disk.
        runs.retain(|run| run.first <= floor);
        if let Some(run) = runs.back_mut() {
            run.last = floor;
        }
        Signers(runs)
    }

    pub fn encode(&self) -> Bytes {
        let mut body = Vec::new();
        for run in &self.0 {
            body.put_slice(&run.signer.0);
            body.put_u64(run.first.0);
            body.put_u64(run.last.0);
        }
        [&BlockHash::of(&body).0[..], &body].concat().into()
    }

    /// Records a block above all others. Returns whether it begins a run.
    pub fn push(&mut self, height: Height, producer: PublicKey, roster: &Roster) -> bool {
        let signer = roster.sole_producer(height.0).map_or(SEVERAL, |_| producer);
        if let Some(run) = self.0.back_mut().filter(|run| run.signer == signer) {
            run.last = height;
            return false;
        }
        self.0.push_back(Run { signer, first: height, last: height });
        if self.0.len() > MAX_RUNS {
            (self.0[1].signer, self.0[1].first) = (SEVERAL, self.0[0].first);
            self.0.pop_front();
        }
        true
    }

    /// The runs, highest first, at which this roster has a sole producer that did not sign them. A producer
    /// excludes heights only above a block of its own, so it must have had an earlier run.
    pub fn foreign(&self, roster: &Roster) -> impl Iterator<Item = Span> {
        let is_foreign = |&(index, run): &(usize, &Run)| {
            let came_before =
                |sole| self.0.range(..index).any(|it| [sole, SEVERAL].contains(&it.signer));
            let mut soles =
                [run.first, run.last].into_iter().filter_map(|at| roster.sole_producer(at.0));
            soles.any(|sole| sole != run.signer && came_before(sole))
        };
        self.0.iter().enumerate().rev().filter(is_foreign).map(|(_, run)| run.first..=run.last)
    }
}
