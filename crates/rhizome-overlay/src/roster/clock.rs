//! A position that is read off the time of day.

use std::num::NonZeroU64;
use std::time::Duration;

use serde::Deserialize;

/// Slots of equal length, each with the same number of heights. The first slot begins at height 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlotClock {
    /// When the first slot begins, in milliseconds of Unix time.
    pub genesis_ms: u64,
    /// The length of a slot.
    pub slot_ms: NonZeroU64,
    /// More than one if several authors or rounds share a slot.
    #[serde(default = "one")]
    pub heights_per_slot: NonZeroU64,
}

fn one() -> NonZeroU64 {
    NonZeroU64::MIN
}

impl SlotClock {
    /// A node whose clock is this far behind the producer's still takes a block at once.
    pub const TOLERANCE: Duration = Duration::from_secs(5);

    /// The last height of the slots that are over at a Unix time.
    pub fn position(&self, unix_time: Duration) -> u64 {
        let elapsed_ms = (unix_time.as_millis() as u64).saturating_sub(self.genesis_ms);
        (elapsed_ms / self.slot_ms).saturating_mul(self.heights_per_slot.get())
    }

    /// How far beyond the position a clock that is ahead by the tolerance may have got.
    pub(super) fn heights_in_doubt(&self) -> u64 {
        let slots = (Self::TOLERANCE.as_millis() as u64).div_ceil(self.slot_ms.get()) + 1;
        slots.saturating_mul(self.heights_per_slot.get())
    }

    pub(super) fn to_toml(self) -> String {
        let Self { genesis_ms, slot_ms, heights_per_slot } = self;
        format!(
            "{{ genesis_ms = {genesis_ms}, slot_ms = {slot_ms}, heights_per_slot = {heights_per_slot} }}"
        )
    }
}
