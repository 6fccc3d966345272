//! The clock of the packet thread, on which every timer of the mesh and its host runs.
//!
//! [`Instant`](std::time::Instant) stands still while the machine is suspended, so what a node had heard before
//! would still look fresh after the wake. This clock goes on, and a suspend is a freeze like any other.

use std::time::Duration;

use rhizome_link::Time;
use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const COUNTS_SUSPENDS: ClockId = ClockId::Boottime;
/// On macOS this is the clock that goes on during sleep.
#[cfg(not(target_os = "linux"))]
const COUNTS_SUSPENDS: ClockId = ClockId::Monotonic;

#[derive(Clone, Copy)]
pub(super) struct Clock {
    started: Duration,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { started: since_boot() }
    }

    /// The time since the start.
    pub fn now(self) -> Time {
        Time::ZERO + since_boot().saturating_sub(self.started)
    }
}

/// Turns the kernel's times of arrival, which are Unix times, into those of a [`Clock`].
///
/// The time of day may be set at any moment, and the thread may stall between reading the two clocks. So this keeps
/// both clocks' readings of the last two turns. Of their dates the later counts, unless that lies in the future.
#[derive(Default)]
pub(super) struct Arrivals([Option<(Time, Duration)>; 2]);

impl Arrivals {
    /// Call this in each turn.
    pub fn compare_clocks(&mut self, now: Time, unix_time: Duration) {
        self.0 = [Some((now, unix_time)), self.0[0]];
    }

    pub fn date(&self, arrived: Option<Duration>, read_at: Time) -> Time {
        let dates = self.0.iter().flatten().filter_map(|&(at, unix_time)| {
            Some(at + arrived?.saturating_sub(unix_time) - unix_time.saturating_sub(arrived?))
        });
        dates.filter(|&date| date <= read_at).max().unwrap_or(read_at)
    }
}

fn since_boot() -> Duration {
    Duration::try_from(clock_gettime(COUNTS_SUSPENDS))
        .expect("a time since the boot is not negative")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    /// Ten years.
    const SUSPENDED_S: u64 = 315_360_000;

    #[test]
    fn a_step_of_the_time_of_day_changes_no_date() {
        let (mut arrivals, ms) = (Arrivals::default(), Duration::from_millis);
        let mut date = |now, unix_time, arrived| {
            arrivals.compare_clocks(Time::ZERO + ms(now), ms(unix_time));
            arrivals.date(Some(ms(arrived)), Time::ZERO + ms(now)) - Time::ZERO
        };
        date(100, 5100, 5100);
        assert_eq!(date(200, 5200, 5170), ms(170));
        assert_eq!(date(300, 5350, 5270), ms(270));
        assert_eq!(date(400, 5450, 5420), ms(370));
        assert_eq!(date(500, 1500, 5520), ms(470));
    }

    /// A time namespace adds to the kernel's clocks what a suspend would have added.
    #[test]
    fn the_clock_counts_the_time_for_which_the_machine_was_suspended() {
        if std::env::var_os("WAS_SUSPENDED").is_some() {
            return assert!(
                Clock { started: Duration::ZERO }.now()
                    >= Time::ZERO + Duration::from_secs(SUSPENDED_S)
            );
        }
        let output = Command::new("unshare")
            .args(["--map-root-user", "--time", "--fork", "--boottime", &SUSPENDED_S.to_string()])
            .arg(std::env::current_exe().unwrap())
            .arg("the_clock_counts_the_time")
            .env("WAS_SUSPENDED", "1")
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}
