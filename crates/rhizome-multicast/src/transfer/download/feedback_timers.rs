//! When each peer next gets feedback on one block.
//!
//! Feedback is never acknowledged. It is periodic, at the pace at which the block comes, and what a peer
//! must not miss goes at once and is repeated.

use std::ops::RangeInclusive;
use std::time::Duration;

use rhizome_link::Time;

use crate::slot::{Slot, SlotSet, Slots};
use crate::tick;

/// The least and the most by which a repeat is [put off](FeedbackTimers::put_off).
const PUT_OFF: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_secs(1);

/// The least time between two feedback frames to one peer: the tick at a block's end. The peer would read closer
/// ones in one turn.
fn min_gap() -> Duration {
    tick::PERIOD / 2
}

/// How many times news is repeated, right after it is first sent.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Repeats {
    /// The periodic feedback will do if it is lost.
    None = 0,
    /// Losing the feedback would waste the peer's uplink, or delay this node by one period of feedback.
    Once = 1,
    /// Nothing moves until the peer has the feedback.
    Twice = 2,
}

struct FeedbackTimer {
    /// When feedback is next sent, or `Time::MAX` if not until there is news.
    due: Time,
    sent_at: Time,
    repeats_left: u8,
    /// The generation whose last run of pieces is arriving from this peer, and when that run will
    /// be over. If the generation is still incomplete then, feedback asks for a repair at once.
    last_run: Option<(usize, Time)>,
}

#[derive(Default)]
pub(crate) struct FeedbackTimers(Slots<FeedbackTimer>);

impl FeedbackTimers {
    pub fn join(&mut self, slot: Slot) {
        let timer =
            FeedbackTimer { due: Time::MAX, sent_at: Time::ZERO, repeats_left: 0, last_run: None };
        self.0.insert(slot, timer);
    }

    pub fn leave(&mut self, slot: Slot) {
        self.0.remove(slot);
    }

    /// Schedules feedback for now, or as soon as [`min_gap`] allows.
    pub fn hurry(&mut self, now: Time, slot: Slot, repeats: Repeats) {
        if let Some(timer) = self.0.get_mut(slot) {
            timer.hurry(now, repeats);
        }
    }

    pub fn hurry_all(&mut self, now: Time, repeats: Repeats) {
        self.0.values_mut().for_each(|timer| timer.hurry(now, repeats));
    }

    /// Schedules feedback no later than `period` after the previous one.
    pub fn answer(&mut self, now: Time, slot: Slot, period: Duration) {
        if let Some(timer) = self.0.get_mut(slot) {
            timer.due = timer.due.min(now.max(timer.sent_at + period));
        }
    }

    /// Schedules feedback for when a sender's last run of pieces `ends`, unless the generation is
    /// complete by then.
    pub fn await_last_run(&mut self, now: Time, slot: Slot, generation: usize, ends: Time) {
        let Some(timer) = self.0.get_mut(slot) else { return };
        if timer.last_run.replace((generation, ends)).is_some_and(|(other, _)| other != generation)
        {
            timer.hurry(now, Repeats::Once);
        }
    }

    pub fn cancel_last_run(&mut self, slot: Slot, generation: usize) {
        if let Some(timer) = self.0.get_mut(slot) {
            timer.last_run.take_if(|(awaited, _)| *awaited == generation);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        let due = |timer: &FeedbackTimer| {
            timer.last_run.map_or(timer.due, |(_, ends)| ends.min(timer.due))
        };
        self.0.values().map(due).min().unwrap_or(Time::MAX)
    }

    /// The peers whose feedback is due. The caller must call [`Self::record_sent`] for each.
    pub fn poll_due(&mut self, now: Time) -> SlotSet {
        let mut due = SlotSet::default();
        for (slot, timer) in self.0.iter_mut() {
            if timer.last_run.take_if(|(_, ends)| *ends <= now).is_some() {
                timer.hurry(now, Repeats::Once);
            }
            due.set(slot, timer.due <= now);
        }
        due
    }

    /// Feedback has been sent. After any repeats the next is due in `period`, or with `None`, not
    /// until there is news.
    pub fn record_sent(&mut self, now: Time, slot: Slot, period: Option<Duration>) {
        let Some(timer) = self.0.get_mut(slot) else { return };
        timer.sent_at = now;
        timer.due = if timer.repeats_left > 0 {
            timer.repeats_left -= 1;
            now + min_gap()
        } else {
            period.map_or(Time::MAX, |period| now + period)
        };
    }

    /// Sends no repeat before the last feedback can have been answered, over a link with an end that is behind its
    /// socket. Each repeat would lengthen that queue, and so cause more. News still goes at once.
    pub fn put_off(&mut self, now: Time, slot: Slot, rtt: Duration) {
        if let Some(timer) = self.0.get_mut(slot) {
            timer.due = timer.due.max(now + rtt.clamp(*PUT_OFF.start(), *PUT_OFF.end()));
        }
    }
}

impl FeedbackTimer {
    fn hurry(&mut self, now: Time, repeats: Repeats) {
        self.due = self.due.min(now.max(self.sent_at + min_gap()));
        self.repeats_left = self.repeats_left.max(repeats as u8);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    /// The milliseconds, from 100 to 140, at which one peer is sent feedback.
    fn sent(period: Option<Duration>, prepare: impl FnOnce(&mut FeedbackTimers)) -> Vec<u64> {
        let mut timers = FeedbackTimers::default();
        timers.join(0);
        prepare(&mut timers);
        let is_sent = |&ms: &u64| {
            let is_due = timers.poll_due(at(ms)).contains(0);
            if is_due {
                timers.record_sent(at(ms), 0, period);
            }
            is_due
        };
        (100..140).filter(is_sent).collect()
    }

    #[test]
    fn news_is_repeated_at_once_and_then_periodically() {
        let period = Some(Duration::from_millis(17));
        assert_eq!(
            sent(period, |it| it.hurry(at(100), 0, Repeats::Twice)),
            [100, 102, 104, 121, 138]
        );
    }

    #[test]
    fn the_end_of_a_last_run_is_reported_unless_it_completed_the_generation() {
        assert_eq!(sent(None, |it| it.await_last_run(at(100), 0, 7, at(110))), [110, 112]);
        let completed = |timers: &mut FeedbackTimers| {
            timers.await_last_run(at(100), 0, 7, at(110));
            timers.cancel_last_run(0, 7);
        };
        assert!(sent(None, completed).is_empty());
    }
}
