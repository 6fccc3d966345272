//! Whether a path that carries keepalives carries pieces too. A filter or a policer may tell the two apart.
//!
//! Both signs rest on the peer's reports, and lead only to probes and challenges. So a liar can move no link
//! to an address that has not taken a packet of full size.

use std::ops::Range;
use std::time::Duration;

use crate::{Outward, Time};

/// If so many bulk packets in a row are lost, the path is probed at once.
const SUSPECT_PACKETS: u8 = 8;
/// Loss is judged over spells of at least this long and so many packets. Bursts of loss and trains of padding are shorter.
const SPELL: (Duration, u64) = (Duration::from_millis(600), 128);
/// A path is *poor* while it has lost most packets in this many spells in a row.
const POOR_SPELLS: u8 = 2;
/// How long a link stays on a poor path. It doubles with each move, since the others may be no better.
const STAYS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(128)];

pub(super) struct Cargo {
    /// The numbers from the first to the last of the bulk packets that are being watched, and how many those are.
    watched: (Range<u64>, u8),
    /// When the spell began, with the link's settled and lost packets then.
    spell: (Time, u64, u64),
    poor_spells: u8,
    stay: Duration,
    stays_until: Time,
}

impl Default for Cargo {
    fn default() -> Cargo {
        let (watched, spell, poor_spells, stays_until) = Default::default();
        Cargo { watched, spell, poor_spells, stay: STAYS[0], stays_until }
    }
}

impl Cargo {
    #[inline]
    pub fn record_bulk_packet(&mut self, number: u64) {
        let (numbers, count) = &mut self.watched;
        if *count < SUSPECT_PACKETS {
            *numbers = if *count == 0 { number } else { numbers.start }..number + 1;
            *count += 1;
        }
    }

    /// Takes the peer's word that it has `seen` so many numbers, and which bulk packet was the newest. Says whether
    /// all the watched ones are lost.
    pub fn has_lost_all(&mut self, seen: u64, newest_bulk: Option<u64>) -> bool {
        let (numbers, count) = &mut self.watched;
        let has_arrived = newest_bulk >= Some(numbers.start);
        let is_lost = !has_arrived && *count == SUSPECT_PACKETS && seen >= numbers.end;
        if has_arrived || is_lost {
            *count = 0;
        }
        is_lost
    }

    /// Whether the path is so poor that the link should leave it now, if it can.
    pub fn is_poor(&mut self, now: Time, outward: &Outward) -> bool {
        let (began, settled, lost) = self.spell;
        let (settled, lost) = (outward.settled - settled, outward.lost - lost);
        if now - began >= SPELL.0 && settled >= SPELL.1 {
            self.spell = (now, outward.settled, outward.lost);
            self.poor_spells =
                if 2 * lost > settled { self.poor_spells.saturating_add(1) } else { 0 };
        }
        self.poor_spells >= POOR_SPELLS && now >= self.stays_until
    }

    pub fn handle_moved(&mut self, now: Time) {
        if now - self.stays_until > STAYS[1] {
            self.stay = STAYS[0];
        }
        (self.poor_spells, self.stays_until) = (0, now + self.stay);
        self.stay = (2 * self.stay).min(STAYS[1]);
    }
}
