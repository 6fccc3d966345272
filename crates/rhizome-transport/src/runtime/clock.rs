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
