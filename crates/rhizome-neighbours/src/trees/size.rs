//! Which of a producer's two forests a block goes down, and how many roots a stripe has.
//!
//! A large block's time is that of the producer's uplink, so each stripe leaves the producer once. A small
//! block's time is all in the links, and a stripe's one root may lie in the wrong direction or withhold. So
//! small blocks have a forest of their own, with several roots to a stripe. It has few stripes, which makes it
//! cheap enough to keep for many producers at once. See `journal/small-blocks.md`.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_overlay::PublicKey;
use rhizome_wire::header::Header;
use rhizome_wire::wire::STRIPES;

use crate::time::{LIVE_FOR, in_ms};

/// The tree delay (the time from the producer to the farthest nodes) that is assumed until the
/// producer has measured it. It is about right for a worldwide mesh.
pub const USUAL_TREE_DELAY_MS: u16 = 240;

/// A divisor of [`STRIPES`].
const SMALL_STRIPES: usize = 8;
/// The most roots of a stripe. So a producer has as many children in either forest.
const MAX_ROOTS: usize = STRIPES / SMALL_STRIPES;

/// The size of the blocks that a forest carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Size {
    Large,
    Small,
}

impl Size {
    /// A block is small if it would not fill the stripes of a large forest, and its producer can send it to
    /// all roots in a third of the usual tree delay.
    pub fn of(header: &Header) -> Size {
        let copies_ms = in_ms(seeding_time(header)) * MAX_ROOTS as f32;
        let is_quick = copies_ms * 3.0 <= f32::from(USUAL_TREE_DELAY_MS);
        let is_short = header.geometry.sources() <= STRIPES && header.stream.is_none();
        if is_short && is_quick { Size::Small } else { Size::Large }
    }

    pub(super) fn stripes(self) -> usize {
        match self {
            Size::Large => STRIPES,
            Size::Small => SMALL_STRIPES,
        }
    }

    /// What adverts call a producer's forest of this size.
    pub fn tag(self, producer: &PublicKey) -> [u8; 8] {
        std::array::from_fn(|index| producer[8 * self as usize + index])
    }
}

/// How busy this node's own small blocks have lately kept its uplink.
#[derive(Default)]
pub(super) struct OwnLoad {
    /// When the uplink would be through with them, with two roots to a stripe and with each further one.
    free_at: [Time; MAX_ROOTS - 1],
}

impl OwnLoad {
    pub fn record_block(&mut self, now: Time, header: &Header) {
        for (roots, free_at) in (2..).zip(&mut self.free_at) {
            // Half of the uplink is left for repairs and for other producers' blocks.
            let through = now.max(*free_at) + seeding_time(header) * roots * 2;
            *free_at = through.min(now + LIVE_FOR);
        }
    }

    /// The most roots with which the uplink would be less than a tree delay behind.
    pub fn roots(&self, now: Time) -> usize {
        let keeps_up = |&&free_at: &&Time| in_ms(free_at - now) < USUAL_TREE_DELAY_MS.into();
        1 + self.free_at.iter().filter(keeps_up).count()
    }
}

fn seeding_time(header: &Header) -> Duration {
    header.pace * header.geometry.sources() as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, header};

    #[test]
    fn a_block_is_small_by_its_generations_and_its_time_on_the_uplink() {
        let size = |len, pace_us| {
            let pace = Duration::from_micros(pace_us);
            Size::of(&Header { pace, ..header(1, len) })
        };
        assert_eq!([size(256 << 10, 1400), size(1 << 20, 400)], [Size::Small; 2]);
        assert_eq!([size(256 << 10, 9000), size(4 << 20, 40)], [Size::Large; 2]);
    }

    /// Each block takes 14 ms of the uplink.
    #[test]
    fn a_busy_producer_has_fewer_roots_until_it_has_rested() {
        let roots = |interval_ms: u64, rest_ms: u64| {
            let (mut load, block) = (OwnLoad::default(), header(1, 256 << 10));
            (1..=100).for_each(|index| load.record_block(at(index * interval_ms), &block));
            load.roots(at(100 * interval_ms + rest_ms))
        };
        assert_eq!([roots(200, 0), roots(70, 0), roots(30, 0), roots(30, 4000)], [4, 2, 1, 4]);
    }
}
