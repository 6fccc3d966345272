//! Whether datagrams come faster than one thread can verify and decode them.
//!
//! Handing jobs to workers costs CPU, so a node spreads its work only under *heavy* load. See `journal/cores.md`.

use std::time::Duration;

use rhizome_link::Time;

/// When a load is heavy.
#[derive(Clone, Copy)]
pub(crate) struct Threshold {
    /// What a thread is taken to need for a datagram.
    pub datagram_time: Duration,
    /// The load is heavy once that thread would be so far behind.
    pub max_lag: Duration,
    /// It then counts as heavy for this long, which spans the pause between two blocks of a backlog.
    pub linger: Duration,
}

/// About what one thread can take, with all its jobs: full datagrams at 750 Mbit/s.
const ONE_THREAD: Threshold = Threshold {
    datagram_time: Duration::from_micros(16),
    max_lag: Duration::from_millis(12),
    linger: Duration::from_millis(100),
};

/// A leaky bucket, which datagrams fill.
pub(crate) struct Load {
    threshold: Threshold,
    /// When one thread would have finished with the datagrams so far.
    done_at: Time,
    heavy_until: Option<Time>,
}

impl Default for Load {
    fn default() -> Self {
        Self::above(ONE_THREAD)
    }
}

impl Load {
    pub fn above(threshold: Threshold) -> Self {
        Self { threshold, done_at: Time::ZERO, heavy_until: None }
    }

    pub fn record(&mut self, now: Time, datagrams: usize) {
        let Threshold { datagram_time, max_lag, linger } = self.threshold;
        self.done_at = self.done_at.max(now) + datagram_time * datagrams as u32;
        if self.done_at > now + max_lag {
            (self.done_at, self.heavy_until) = (now + max_lag, Some(now + linger));
        }
        self.heavy_until.take_if(|until| *until <= now);
    }

    pub fn is_heavy(&self) -> bool {
        self.heavy_until.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_load_is_heavy_soon_after_a_fast_flow_begins_and_until_soon_after_it_ends() {
        let (mut load, mut now) = (Load::default(), Time::ZERO);
        let mut heavy_ms_in_a_second = |mbit: usize| {
            let is_heavy = |_: &u32| {
                now += Duration::from_millis(1);
                load.record(now, mbit / 12);
                load.is_heavy()
            };
            (0..1000).filter(is_heavy).count()
        };
        assert_eq!([300, 700, 4000, 300].map(&mut heavy_ms_in_a_second), [0, 0, 998, 99]);
    }
}
