//! In which format a producer codes the block of each height.
//!
//! No relay can translate a format, since the producer signs the commitments. So a release reads a new format long before
//! anybody writes it, and a producer switches only on its host's word. Members go back and rosters change after that, so
//! the producer also writes a newer format only while those who need to are known to read it.

use bytes::Bytes;
use rhizome_codec::Format;
use rhizome_link::Time;
use rhizome_wire::names::Height;

/// The share of the stake that must read a format before a producer switches to it unforced. The rest get no more blocks,
/// and must leave a consensus most of its margin for faults.
pub const MIN_SHARE: f64 = 0.95;

/// Why a switch of format is refused. Nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum FormatError {
    /// The height is 0.
    #[error("heights are whole numbers from 1 to {}", u64::MAX)]
    BadHeight,
    /// Less than [`MIN_SHARE`] of the stake is known to read the format.
    #[error(
        "only {:.1} % of the stake is known to read format {}, and a switch needs {} %; wait until more members have upgraded, or force it and leave them without this node's blocks",
        (share * 1000.0).floor() / 10.0,
        format.number(),
        MIN_SHARE * 100.0
    )]
    TooFewReaders {
        /// The format that was asked for.
        format: Format,
        /// The share that has reported that it reads it, from 0 to 1.
        share: f64,
    },
    /// The witnesses that are known to read the format are no quorum, so no block in it would be confirmed.
    #[error(
        "the witnesses that are known to read format {} are no quorum, with {:.1} % of their stake; wait until more of them have upgraded",
        format.number(),
        (share * 1000.0).floor() / 10.0
    )]
    TooFewWitnesses {
        /// The format that was asked for.
        format: Format,
        /// Their share of the witnesses' stake, from 0 to 1.
        share: f64,
    },
    /// The transport has stopped. A mesh never says so.
    #[error("the node has stopped")]
    Stopped,
}

/// The formats of a node's own blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormatPlan {
    /// The format of heights below `from`.
    pub before: Format,
    /// The format of all others.
    pub format: Format,
    /// The height of the last switch, or 1.
    pub from: Height,
    /// The host wants these formats however few members read them.
    pub is_forced: bool,
}

impl FormatPlan {
    pub(crate) fn always(format: Format) -> Self {
        FormatPlan { before: format, format, from: Height(1), is_forced: false }
    }

    /// The format of a block that is begun at this height.
    pub fn at(self, height: Height) -> Format {
        if height < self.from { self.before } else { self.format }
    }

    /// The plan after a switch, when the chain has `reached` a height. An earlier switch beyond that is called off.
    pub(crate) fn switched(self, format: Format, from: Height, reached: Height) -> Self {
        let is_repeat = (format, from) == (self.format, self.from);
        if is_repeat {
            self
        } else {
            FormatPlan { before: self.at(reached), format, from, is_forced: false }
        }
    }

    /// For [`Recovered::formats`](crate::Recovered::formats).
    pub fn encode(self) -> Bytes {
        let numbers = [self.before.number(), self.format.number()];
        [&numbers[..], &self.from.0.to_le_bytes(), &[self.is_forced.into()]].concat().into()
    }

    /// Nothing if a later release has saved a format that this one lacks.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let &[before, format, ref from @ ..] = bytes.first_chunk::<10>()?;
        let (before, format) = (Format::from_number(before)?, Format::from_number(format)?);
        // Release 0.6.0 writes no such byte, and ignores it.
        let is_forced = bytes.get(10) == Some(&1);
        Some(FormatPlan { before, format, from: Height(u64::from_le_bytes(*from)), is_forced })
    }
}

/// The host's plan, and how much of it others can read.
pub(crate) struct Formats {
    pub plan: FormatPlan,
    /// The newest format that the members, the witnesses and any signer are known to read.
    pub readable: Format,
    /// The newest that the signer has said it reads.
    pub signer_reads: Format,
    pub review_at: Time,
}

impl Formats {
    /// Whoever links with this release reads its `usual` format and the older ones.
    pub fn new(saved: &[u8], usual: Format) -> Self {
        let plan = FormatPlan::decode(saved).unwrap_or(FormatPlan::always(usual));
        Formats { plan, readable: usual, signer_reads: usual, review_at: Time::ZERO }
    }

    /// The format of a block that is begun at this height now.
    pub fn at(&self, height: Height) -> Format {
        self.plan.at(height).min(self.readable)
    }
}

#[cfg(test)]
mod tests {
    use rhizome_codec::Format::{Compact, Dense};

    use super::*;

    fn at(plan: FormatPlan, heights: [u64; 2]) -> [Format; 2] {
        heights.map(|height| plan.at(Height(height)))
    }

    #[test]
    fn a_switch_that_is_still_to_come_can_be_put_off_or_called_off() {
        let plan = FormatPlan::always(Dense).switched(Compact, Height(100), Height(7));
        assert_eq!(at(plan, [99, 100]), [Dense, Compact]);
        assert_eq!(
            at(plan.switched(Compact, Height(200), Height(99)), [199, 200]),
            [Dense, Compact]
        );
        assert_eq!(at(plan.switched(Dense, Height(200), Height(99)), [100, 200]), [Dense, Dense]);
    }

    #[test]
    fn a_switch_that_has_happened_lasts_until_the_next_and_its_repeat_changes_nothing() {
        let plan = FormatPlan::always(Dense).switched(Compact, Height(100), Height(7));
        assert_eq!(
            at(plan.switched(Dense, Height(200), Height(100)), [199, 200]),
            [Compact, Dense]
        );
        assert_eq!(plan.switched(Compact, Height(100), Height(150)), plan);
    }

    #[test]
    fn a_saved_plan_comes_back_unless_it_has_a_format_of_a_later_release() {
        let plan = FormatPlan::always(Dense).switched(Compact, Height(u64::MAX), Height(7));
        let mut bytes = plan.encode().to_vec();
        assert_eq!(FormatPlan::decode(&bytes), Some(plan));
        assert_eq!(FormatPlan::decode(&bytes[..10]), Some(plan));
        assert_eq!(FormatPlan::decode(&bytes[..9]), None);
        let forced = FormatPlan { is_forced: true, ..plan };
        assert_eq!(FormatPlan::decode(&forced.encode()), Some(forced));
        bytes[1] = 8;
        assert_eq!(FormatPlan::decode(&bytes), None);
    }
}
