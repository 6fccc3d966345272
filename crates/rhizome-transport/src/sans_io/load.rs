//! Whether datagrams come faster than one thread can verify and decode them.
//!
//! Handing jobs to workers costs CPU, so a node spreads its work only under *heavy* load. See `journal/cores.md`.

use std::time::Duration;

use rhizome_link::Time;

/// About what one thread needs for a datagram, with all its jobs. It is a full datagram's time at 750 Mbit/s.
const DATAGRAM_TIME: Duration = Duration::from_micros(16);
/// The load is heavy once one thread would be so far behind.
const MAX_LAG: Duration = Duration::from_millis(12);
/// It then counts as heavy for this long, which spans the pause between two blocks of a backlog.
const LINGER: Duration = Duration::from_millis(100);

/// A leaky bucket, which datagrams fill.
#[derive(Default)]
pub(super) struct Load {
    /// When one thread would have finished with the datagrams so far.
    done_at: Time,
    heavy_until: Option<Time>,
}

impl Load {
    pub fn record(&mut self, now: Time, datagrams: usize) {
        self.done_at = self.done_at.max(now) + DATAGRAM_TIME * datagrams as u32;
        if self.done_at > now + MAX_LAG {
            (self.done_at, self.heavy_until) = (now + MAX_LAG, Some(now + LINGER));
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
