//! When recent bulk packets were sent. They carry no timestamp, so the peer reports the number and
//! the arrival of the newest, and this log turns that into a one-way delay.

use std::collections::VecDeque;

use crate::Time;

/// Runs that the peer has not reported are forgotten beyond this many.
const CAPACITY: usize = 1024;

/// The first number and the time of each run of packets that left together, oldest first.
#[derive(Default)]
pub(crate) struct SendLog(VecDeque<(u64, Time)>);

impl SendLog {
    #[inline]
    pub fn record(&mut self, now: Time, number: u64) {
        if self.0.back().is_none_or(|&(_, at)| at != now) {
            if self.0.len() == CAPACITY {
                self.0.pop_front();
            }
            self.0.push_back((number, now));
        }
    }

    /// When this bulk packet was sent, if that is still known. Earlier runs are forgotten.
    pub fn sent_at(&mut self, number: u64) -> Option<Time> {
        let run = self.0.partition_point(|&(first, _)| first <= number).checked_sub(1)?;
        self.0.drain(..run);
        self.0.front().map(|&(_, at)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_is_dated_by_its_run_until_a_later_run_is_asked_for() {
        let mut log = SendLog::default();
        (10..30).for_each(|number| log.record(Time::from_nanos(number / 10), number));
        assert_eq!(log.sent_at(9), None);
        assert_eq!(log.sent_at(19), Some(Time::from_nanos(1)));
        assert_eq!(log.sent_at(20), Some(Time::from_nanos(2)));
        assert_eq!(log.sent_at(19), None);
    }
}
