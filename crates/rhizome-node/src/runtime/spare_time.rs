//! The disk's time that live blocks leave, which is all that other work gets.
//!
//! A device serves its requests as equals, so a live block waits for whatever else has been handed to it. Two rules keep
//! that little. Neither needs the disk's speed, and on a fast disk neither holds anything back for long.
//!
//! - Reads, and the bytes of old blocks, go in steps. While a live write is waiting, each step is followed by a [`Rest`].
//! - The syncs of old blocks [`Overlap`] only as far as that does not slow them.
//!
//! Invariant: the steps keep at least a quarter of the time. See `journal/disk-and-readers.md`.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A step is followed by a rest of so many times its length...
const REST_FOR_A_STEP: u32 = 3;
/// ...up to this, since a client or a neighbour may be waiting for the next.
const LONGEST_REST: Duration = Duration::from_secs(1);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(2);
/// The queue that old deliveries may make at any disk.
const HARMLESS_QUEUE: Duration = Duration::from_millis(50);
const FIRST_OVERLAP: usize = 2;

/// Until when steps give way to live writes.
#[derive(Default)]
pub struct Rest(Mutex<Option<Instant>>);

impl Rest {
    /// Takes a step, once the rest has ended or no live write is waiting.
    pub fn step<T>(&self, is_live_waiting: impl Fn() -> bool, work: impl FnOnce() -> T) -> T {
        // Another thread's later steps do not lengthen this wait.
        let until = *self.0.lock();
        while until.is_some_and(|until| Instant::now() < until) && is_live_waiting() {
            thread::sleep(LOOK_AGAIN_AFTER);
        }
        let began = Instant::now();
        let result = work();
        let (now, mut until) = (Instant::now(), self.0.lock());
        *until = Some(now + ((now - began) * REST_FOR_A_STEP).min(LONGEST_REST)).max(*until);
        result
    }
}

/// How many old deliveries may be under way.
///
/// A disk that is slow to answer serves many at once in the time of one, and a disk that rations its requests only
/// queues them. As in TCP Vegas, the two differ in whether a delivery takes longer than the quickest did.
pub struct Overlap {
    allowed: usize,
    most: usize,
    quickest: Duration,
}

impl Overlap {
    pub fn up_to(most: usize) -> Overlap {
        Overlap { allowed: FIRST_OVERLAP, most, quickest: Duration::MAX }
    }

    pub fn allowed(&self) -> usize {
        self.allowed
    }

    /// Takes in how long a delivery `took`, and how many were `under_way` at its start, itself included.
    pub fn handle_delivered(&mut self, took: Duration, under_way: usize) {
        // A lone delivery has met no other's queue, so it shows what the disk is like now.
        self.quickest = if self.allowed == 1 { took } else { self.quickest.min(took) };
        // A delivery that just misses a sync of the log waits for one more.
        if took > self.quickest + self.quickest.max(HARMLESS_QUEUE) {
            self.allowed -= 1;
        } else if 2 * under_way >= self.allowed {
            self.allowed = (self.allowed + 1).min(self.most);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most overlap in the second half of 200 deliveries, if each takes `ms(overlap)`.
    fn settles_at(overlap: &mut Overlap, ms: impl Fn(u64) -> u64) -> usize {
        let deliver = |_| {
            let under_way = overlap.allowed();
            overlap.handle_delivered(Duration::from_millis(ms(under_way as u64)), under_way);
            overlap.allowed()
        };
        Vec::from_iter((0..200).map(deliver)).into_iter().skip(100).max().unwrap()
    }

    #[test]
    fn deliveries_overlap_on_a_disk_that_is_slow_to_answer_and_not_on_one_that_is_rationed() {
        let mut overlap = Overlap::up_to(32);
        assert_eq!(settles_at(&mut overlap, |_| 2), 32);
        assert!(settles_at(&mut overlap, |under_way| 50 * under_way) <= 3);
        assert_eq!(settles_at(&mut overlap, |under_way| 2000 + 30 * under_way), 32);
    }

    #[test]
    fn a_step_rests_only_while_a_live_write_waits_and_for_three_times_its_length() {
        let (rest, length) = (Rest::default(), Duration::from_millis(20));
        let ended = rest.step(|| unreachable!("nothing came before"), || sleep_for(length));
        let began = rest.step(|| true, Instant::now);
        assert!(began - ended >= 3 * length);

        *rest.0.lock() = Some(Instant::now() + Duration::from_secs(3600));
        rest.step(|| false, || ());
    }

    fn sleep_for(length: Duration) -> Instant {
        thread::sleep(length);
        Instant::now()
    }
}
