//! Who signed the blocks that have been pruned.
//!
//! A sole producer's header excludes the heights that it skips. That is wrong if a standby took its place just
//! then, and a roster from which the standby has gone again does not show it. So members remember those heights
//! for nodes that were away, however long. They also remember the producer's own [`Stretches`].

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use rhizome_overlay::{PublicKey, Roster};

use super::stretches::Stretches;
use crate::names::{BlockHash, Height};
use crate::spans::Spans;

/// Beyond so many runs, the oldest two become one of several signers.
const MAX_RUNS: usize = 16;
/// Stands for several signers.
const SEVERAL: PublicKey = PublicKey([0; 32]);

struct Run {
    signer: PublicKey,
    first: Height,
    last: Height,
}

pub(super) struct Signers {
    /// Runs of pruned blocks, lowest first.
    runs: VecDeque<Run>,
    stretches: Stretches,
}

impl Signers {
    /// Reads what [`Self::encode`] wrote, unless it is damaged. The last run has gone on up to the floor since.
    pub fn decode(bytes: &[u8], floor: Height) -> Signers {
        let intact =
            bytes.split_first_chunk().filter(|(hash, body)| BlockHash::of(body).0 == **hash);
        let mut rest = intact.map_or(&[][..], |(_, body)| body);
        let stretches = Stretches::parse(&mut rest, floor).unwrap_or_default();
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
        Signers { runs, stretches }
    }

    pub fn encode(&self, floor: Height) -> Bytes {
        let mut body = Vec::new();
        self.stretches.write(&mut body, floor);
        for run in &self.runs {
            body.put_slice(&run.signer.0);
            body.put_u64(run.first.0);
            body.put_u64(run.last.0);
        }
        [&BlockHash::of(&body).0[..], &body].concat().into()
    }

    /// Records that the height after the floor is closed without a block. Returns whether there is something new
    /// to save.
    pub fn skip(&mut self, floor: Height) -> bool {
        self.stretches.end(floor)
    }

    /// Records a block above all others. Returns whether there is something new to save.
    pub fn push(&mut self, height: Height, producer: PublicKey, roster: &Roster) -> bool {
        if roster.sole_producer(height.0).is_some() {
            self.stretches.push(height) | self.extend_run(height, producer)
        } else {
            self.stretches.end(height.below()) | self.extend_run(height, SEVERAL)
        }
    }

    /// Returns whether the block begins a run.
    fn extend_run(&mut self, height: Height, signer: PublicKey) -> bool {
        if let Some(run) = self.runs.back_mut().filter(|run| run.signer == signer) {
            run.last = height;
            return false;
        }
        self.runs.push_back(Run { signer, first: height, last: height });
        if self.runs.len() > MAX_RUNS {
            (self.runs[1].signer, self.runs[1].first) = (SEVERAL, self.runs[0].first);
            self.runs.pop_front();
        }
        true
    }

    /// The stretches, and the runs at which this roster has a sole producer that did not sign them.
    pub fn used(&self, floor: Height, roster: &Roster) -> Spans {
        let is_foreign = |run: &&Run| {
            let mut soles =
                [run.first, run.last].into_iter().filter_map(|at| roster.sole_producer(at.0));
            soles.any(|sole| sole != run.signer)
        };
        let foreign = self.runs.iter().filter(is_foreign).map(|run| run.first..=run.last);
        foreign.chain(self.stretches.spans(floor)).collect()
    }
}
