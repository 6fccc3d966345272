//! In which format a producer codes the block of each height.
//!
//! No relay can translate a format, since the producer signs the commitments. So a release reads a new format long before
//! anybody writes it, and a producer switches only on its host's word.

use bytes::Bytes;
use rhizome_codec::Format;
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
}

impl FormatPlan {
    pub(crate) fn always(format: Format) -> Self {
        FormatPlan { before: format, format, from: Height(1) }
    }

    /// The format of a block that is begun at this height.
    pub fn at(self, height: Height) -> Format {
        if height < self.from { self.before } else { self.format }
    }

    /// The plan after a switch, when the chain has `reached` a height. An earlier switch beyond that is called off.
    pub(crate) fn switched(self, format: Format, from: Height, reached: Height) -> Self {
        let is_repeat = (format, from) == (self.format, self.from);
        if is_repeat { self } else { FormatPlan { before: self.at(reached), format, from } }
    }

    /// For [`Recovered::formats`](crate::Recovered::formats).
    pub fn encode(self) -> Bytes {
        [&[self.before.number(), self.format.number()][..], &self.from.0.to_le_bytes()]
            .concat()
            .into()
    }

    /// Nothing if a later release has saved a format that this one lacks.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let &[before, format, ref from @ ..] = bytes.first_chunk::<10>()?;
        let (before, format) = (Format::from_number(before)?, Format::from_number(format)?);
        Some(FormatPlan { before, format, from: Height(u64::from_le_bytes(*from)) })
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
        assert_eq!(FormatPlan::decode(&bytes[..9]), None);
        bytes[1] = 8;
        assert_eq!(FormatPlan::decode(&bytes), None);
    }
}
