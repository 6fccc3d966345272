//! How far the mesh has really got, when some producers sign their future turns.

use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_link::Time;

use super::{Entry, Window};

/// For this long after its last new header, a producer is taken to be at work on its next height.
pub(super) const AT_WORK_FOR: Duration = Duration::from_secs(15);
/// The longest step from one height to the next that is taken for turns that were skipped.
pub(super) const LONGEST_STEP: u64 = 16;

impl Window {
    /// Above this height a block may be still to come, however far some producers have run ahead.
    pub fn frontier(&self, now: Time) -> u64 {
        self.rear(now, |entry| Some(entry.listed_at))
    }

    /// Notes that a listed block has been announced as live.
    pub fn note_live(&mut self, now: Time, height: u64) {
        if let Some(entry) = self.entries.get_mut(&height).filter(|it| it.announced_at.is_none()) {
            entry.announced_at = Some(now);
            let producer = entry.header.fields().producer;
            self.note_turn(now, producer, height);
        }
    }

    /// Whether a live block is far ahead of those that other producers are sending.
    pub fn is_early(&self, now: Time, height: u64) -> bool {
        let rear = self.rear(now, |entry| entry.announced_at).min(height);
        let heights = self.entries.range(rear..=height).map(|(&height, _)| height);
        heights.clone().zip(heights.skip(1)).any(|(near, far)| far - near > LONGEST_STEP)
    }

    /// The newest height of the hindmost producer that is at work, or `u64::MAX` if it is alone.
    /// Once a third of all producers are ahead of one, or the window is, nobody waits for it.
    fn rear(&self, now: Time, heard_at: impl Fn(&Entry) -> Option<Time>) -> u64 {
        let mut seen = BTreeSet::new();
        seen.extend(self.newest_first().next().map(|leader| self.owner(leader)));
        let oldest = self.passed.saturating_sub(self.retain as u64);
        let at_work = self.entries.range(oldest..).rev().filter(|(_, entry)| {
            heard_at(entry).is_some_and(|at| now - at < AT_WORK_FOR)
                && seen.insert(self.owner(entry))
        });
        let most = (self.roster.producers().len() / 3).max(1);
        at_work.take(most).last().map_or(u64::MAX, |(&height, _)| height)
    }
}
