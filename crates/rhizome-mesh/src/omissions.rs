//! The older blocks of its window that a node's pins say were confirmed, and do not offer.
//!
//! A pin's judge may have refused such a block, or its host cancelled it. "Ready" does not wait for it, so it is
//! [sought](crate::rechecks) only as far as that costs the newest blocks little.
//!
//! Invariants:
//! - None is sought while a pin is catching up on any of them, or has yet to say what it holds there.
//! - Each is sought for a bounded time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::Height;

/// A pin that has not come to offer any of the blocks for this long is not fetching them.
const WAIT_FOR: Duration = Duration::from_secs(3);
/// Searches for newer blocks, and the host's own, share a ration with these.
const MAX_SOUGHT: usize = 2;
/// A height that is listed may have no block that anybody can supply.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
enum Stage {
    WaitsUntil(Time),
    SoughtUntil(Time),
    GivenUp,
}

#[derive(Default)]
pub(crate) struct Omissions {
    stages: BTreeMap<Height, Stage>,
}

impl Omissions {
    /// Takes in the heights that are `omitted` now. The oldest are sought first, since their holders prune them first.
    pub fn review(
        &mut self,
        now: Time,
        omitted: BTreeSet<Height>,
        is_on_offer: impl Fn(Height) -> bool,
    ) {
        let is_catching_up =
            self.stages.keys().any(|&height| !omitted.contains(&height) && is_on_offer(height));
        let next = |height| match self.stages.get(&height) {
            Some(&Stage::SoughtUntil(until)) if until <= now => (height, Stage::GivenUp),
            Some(Stage::WaitsUntil(_)) if is_catching_up => {
                (height, Stage::WaitsUntil(now + WAIT_FOR))
            }
            Some(&stage) => (height, stage),
            None => (height, Stage::WaitsUntil(now + WAIT_FOR)),
        };
        self.stages = omitted.into_iter().map(next).collect();
        let room = MAX_SOUGHT - self.sought().count();
        let is_due = |stage: &&mut Stage| matches!(stage, Stage::WaitsUntil(at) if *at <= now);
        for stage in self.stages.values_mut().filter(is_due).take(room) {
            *stage = Stage::SoughtUntil(now + GIVE_UP_AFTER);
        }
    }

    pub fn sought(&self) -> impl Iterator<Item = Height> {
        let sought = self.stages.iter().filter(|(_, stage)| matches!(stage, Stage::SoughtUntil(_)));
        sought.map(|(&height, _)| height)
    }

    /// Those that may yet come.
    pub fn awaited(&self) -> impl Iterator<Item = Height> {
        let awaited = self.stages.iter().filter(|(_, stage)| !matches!(stage, Stage::GivenUp));
        awaited.map(|(&height, _)| height)
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::fixtures::at;

    /// What is sought at a time, if the pins offer the heights up to `offered` of 1 to 5.
    fn sought(omissions: &mut Omissions, ms: u64, offered: u64) -> Vec<u64> {
        let omitted = (offered + 1..=5).map(Height).collect();
        omissions.review(at(ms), omitted, |height| height.0 <= offered);
        omissions.sought().map(|height| height.0).collect()
    }

    #[test]
    fn nothing_is_sought_while_a_pin_catches_up() {
        let mut omissions = Omissions::default();
        assert!((0..=5).all(|offered| sought(&mut omissions, 2000 * offered, offered).is_empty()));
    }

    #[test]
    fn blocks_that_never_come_take_turns_and_are_given_up() {
        let mut omissions = Omissions::default();
        let turns = [0, 3000, 33_000, 63_000, 93_000].map(|ms| sought(&mut omissions, ms, 0));
        assert_eq!(turns, [&[][..], &[1, 2], &[3, 4], &[5], &[]]);
        assert_eq!(omissions.awaited().count(), 0);
    }
}
