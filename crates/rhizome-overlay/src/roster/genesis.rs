//! The roster's line that names the only epoch which may be founded.

use std::fmt;

use serde::Deserialize;

use super::witnesses::{Digest, WitnessSet};

/// A refounding skips this many numbers at least, so that it outranks epochs which its operator has not seen.
const REFOUNDING_STEP: u64 = 1_000_000;

/// An epoch that has no parent. Its [`Display`](fmt::Display) is the value of the roster's line `genesis`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The epoch's number.
    pub epoch: u64,
    /// The epoch confirms no height up to this one.
    pub above: u64,
    /// The [digest](WitnessSet::digest) of its witnesses.
    #[serde(with = "hex")]
    pub witnesses: Digest,
    /// The epoch may not have begun yet, so witnesses with empty disks may begin it. This is no part of the epoch.
    #[serde(default)]
    pub open: bool,
}

impl Genesis {
    /// The first epoch of a network with these witnesses.
    pub fn of(witnesses: &WitnessSet) -> Genesis {
        Genesis { epoch: 0, above: 0, witnesses: witnesses.digest(), open: false }
    }

    /// An epoch that takes over from the one with this number, without a handover. That is safe only if no height
    /// beyond `above` has been signed, and the old witnesses will never confirm a block again.
    pub fn after(epoch: u64, witnesses: &WitnessSet, above: u64) -> Genesis {
        let epoch = (epoch.div_ceil(REFOUNDING_STEP) + 1).saturating_mul(REFOUNDING_STEP);
        Genesis { epoch, above, witnesses: witnesses.digest(), open: true }
    }

    /// The same founding, once it has begun.
    pub fn closed(self) -> Genesis {
        Genesis { open: false, ..self }
    }
}

impl fmt::Display for Genesis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Genesis { epoch, above, .. }, witnesses) = (self, hex::encode(self.witnesses));
        let open = if self.open { ", open = true" } else { "" };
        write!(f, "{{ epoch = {epoch}, above = {above}, witnesses = \"{witnesses}\"{open} }}")
    }
}
