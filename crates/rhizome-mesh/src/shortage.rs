//! What the [fetcher](crate::fetcher) does differently at a node that is short of CPU.
//!
//! There the cores are the bottleneck, and not the downlink. A piece costs them most after it has arrived, and no
//! sender can put a live block ahead of that work. So missed blocks get only the time between live ones.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::neighbourhood::Neighbourhood;
use rhizome_multicast::slot::SlotSet;
use rhizome_multicast::time::ON_TIME;
use rhizome_multicast::transfer::{Assembly, Stage, Transfer};

/// The longest before a live block that pulls stop.
const MAX_WIND_DOWN: Duration = Duration::from_millis(450);
/// With less time than this between blocks, a live one is nearly always on its way.
const FAST_CHAIN: Duration = Duration::from_secs(1);
/// A shortage gives an attempt at most this many times its usual time more, since a trickle of pieces could keep it open.
const MOST_OWN_DELAY: u32 = 8;
/// A node that is behind its socket invites no more holders of a missed block at first.
const FEW_HOLDERS: usize = 3;

/// When the next live block is expected.
#[derive(Default)]
pub(crate) struct Rhythm {
    newest_born: Option<Time>,
    /// The time between the two newest.
    interval: Duration,
}

impl Rhythm {
    pub fn record(&mut self, born: Time) {
        if self.newest_born < Some(born) {
            self.interval = born - self.newest_born.replace(born).unwrap_or(born);
        }
    }

    /// Whether the two newest came within [`FAST_CHAIN`] of each other.
    pub fn is_fast(&self) -> bool {
        !self.interval.is_zero() && self.interval < FAST_CHAIN
    }

    /// Whether a pull would still take the cores when the next live block comes, if the open ones `take` so long.
    /// That holds for at most half of the time, whenever a producer signs.
    pub fn is_block_near(&self, now: Time, take: Duration) -> bool {
        // They may also complete a block, which has to be hashed.
        let wind_down = (take * 3 / 2).min(MAX_WIND_DOWN);
        let due = self
            .newest_born
            .filter(|_| self.interval >= 3 * wind_down)
            .map(|born| born + self.interval);
        due.is_some_and(|due| due < now + wind_down && now < due + wind_down / 2)
    }
}

/// Whether a live block that can still be on time has pieces to be read, verified or decoded.
pub(crate) fn needs_the_cores<B: Backend>(now: Time, block: &Assembly<B>) -> bool {
    !block.is_own()
        && block.stage() == Stage::Gathering
        && block.age(now).is_some_and(|age| age < ON_TIME)
}

/// How much of an attempt's time is this node's own doing, if it is usually `allowed` so much. A few stalls are none.
pub(crate) fn own_delay<B: Backend>(block: &Assembly<B>, allowed: Duration) -> Duration {
    if block.starved_for() > ON_TIME {
        (block.starved_for() * 2).min(allowed * MOST_OWN_DELAY)
    } else {
        Duration::ZERO
    }
}

/// Invites only a few of a missed block's `holders`, and more for as long as it stands still. Each one is sent
/// feedback and answers it, which costs more than a small block's pieces do.
pub(crate) fn invite_few<B: Backend>(
    now: Time,
    transfer: &mut Transfer<B>,
    holders: SlotSet,
    around: &Neighbourhood,
) {
    let block = transfer.block();
    let waits = block.stalled_for(now).div_duration_f32(ON_TIME) as usize;
    let wanted = block.sources().min(FEW_HOLDERS) * (1 + 2 * waits);
    // Blocks begin at different holders, so one that withholds delays only its share of them.
    let first = (block.id().height.0 % holders.len().max(1) as u64) as usize;
    for slot in holders.iter().skip(first).chain(holders.iter().take(first)) {
        if transfer.peers().iter().filter(|&peer| holders.contains(peer)).count() < wanted {
            transfer.invite(now, slot, true, around);
        }
    }
}

#[cfg(test)]
mod tests {
    use rhizome_multicast::fixtures::at;

    use super::*;

    #[test]
    fn no_rhythm_of_blocks_stops_catch_up_for_over_half_of_the_time() {
        let stopped_ms = |interval: u64| {
            let mut rhythm = Rhythm::default();
            [0, interval].into_iter().for_each(|ms| rhythm.record(at(ms)));
            (interval..100_000).filter(|&ms| rhythm.is_block_near(at(ms), ON_TIME)).count() as u64
        };
        assert!(stopped_ms(2000) > 300);
        assert!((1..50).all(|step| stopped_ms(step * 100) <= step * 50));
    }
}
