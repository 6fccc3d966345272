//! Which of its rosters' sets of witnesses a node wishes for.
//!
//! A handover needs a quorum with one wish, and hosts load rosters at different times. So a node keeps its wish for a
//! while, and meanwhile only joins others who have gone on to a later roster that it has loaded too.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_overlay::WitnessSet;
use rhizome_wire::wire::Digest;

/// A node keeps a wish this long, or until that is in office. Otherwise quick changes of the roster would let
/// witnesses move on to different children.
const KEEP_FOR: Duration = Duration::from_secs(10);
const MAX_LATER: usize = 64;

/// A set of witnesses with its digest.
#[derive(Clone, Default)]
pub(super) struct Wish {
    pub set: WitnessSet,
    pub digest: Digest,
}

#[derive(Default)]
pub(super) struct Wishes {
    told: Wish,
    since: Time,
    /// Those of the rosters that have come since, oldest first.
    later: VecDeque<Wish>,
}

impl Wishes {
    /// The wish that this node tells of.
    pub fn told(&self) -> &Wish {
        &self.told
    }

    /// The wish of the roster in force.
    pub fn filed(&self) -> &Wish {
        self.later.back().unwrap_or(&self.told)
    }

    pub fn file(&mut self, now: Time, set: WitnessSet) {
        let digest = set.digest();
        if digest == self.told.digest {
            return self.later.clear();
        }
        self.later.retain(|wish| wish.digest != digest);
        self.later.push_back(Wish { set, digest });
        if self.told.set.is_empty() {
            self.take(now, self.later.len() - 1);
        } else if self.later.len() > MAX_LATER {
            self.later.pop_front();
        }
    }

    /// Goes on to the filed wish, if the told one `is_granted` or has had its time.
    pub fn renew(&mut self, now: Time, is_granted: bool) {
        if !self.later.is_empty() && (is_granted || now - self.since >= KEEP_FOR) {
            self.take(now, self.later.len() - 1);
        }
    }

    /// Goes on to the latest wish that so many have reached that no earlier one can get a quorum. `are_many` says
    /// whether those who tell of one of some wishes are that many.
    pub fn join(&mut self, now: Time, are_many: impl Fn(&[Digest]) -> bool) {
        let digests = Vec::from_iter(self.later.iter().map(|wish| wish.digest));
        if let Some(index) = (0..digests.len()).rfind(|&index| are_many(&digests[index..])) {
            self.take(now, index);
        }
    }

    fn take(&mut self, now: Time, index: usize) {
        if let Some(wish) = self.later.drain(..=index).next_back() {
            (self.told, self.since) = (wish, now);
        }
    }
}
