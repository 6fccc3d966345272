//! Changes of behaviour that are built and measured, and are not yet the default.
//!
//! Any such change reshuffles the seeds of the fault tests, so the switches go on together, and are then deleted.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

/// The switches. Nodes that differ in them work together.
///
/// `RHIZOME_PREVIEW` turns them on for a whole process, be it a node, a devnet, a simulation or a test. It takes
/// their names with commas between, or `all`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Preview {
    /// Old blocks get only the slack that live ones leave, at the sender and at the fetcher. After a simulated heal on
    /// crowded machines, that cut the p99 from 2.4 to 1.3 s, and catching up took 25 s for 19. It is off because it
    /// changes every run in which a node returns. Turn it on with the others, and then delete the mesh's
    /// `turns/by_starvation.rs`. See `journal/slack.md`.
    ///
    /// With it, nodes that are slower than their fellows relay less, a dead parent is not excused as a slow one, and a
    /// backlog waits for crowded relays. That cut simulated p99s by 0.2 to 0.4 s. See `journal/slow-machines.md`.
    ///
    /// It also lets a tiny block pass a large one, in a simulated 55 ms for 1,304, and keeps the jobs of a block of up
    /// to 8 KiB on the packet thread. On a fast chain a producer waits neither for inventories, nor for each
    /// confirmation once it is a window behind. That changes every run with such blocks. See `journal/block-rate.md`.
    ///
    /// And links leave filtered paths and wait for overtaken packets, a full uplink is tested, trains outlast jitter, and
    /// a path remembers its policer. That took reordered traffic from 2.2 to 1.2 times the blocks, and changes every
    /// run's probes. When it goes on, delete congestion control's `brake.rs`. See
    /// `journal/filters-reordering-and-full-uplinks.md`.
    ///
    /// With no fault it costs crowded machines about 3 % of the time, which is not traced. See `journal/real-waste.md`.
    pub slack: bool,

    /// A node works less often on a block that comes slowly, expects it later, and sends no thin bursts while it waits
    /// for a core. On crowded machines that saves 4 % of a relay's CPU and 3 % of the time. It is off because it changes
    /// every run with large blocks. Turn it on with the others. See `journal/real-waste.md`.
    pub lean: bool,

    /// Members sign reports about themselves and pass them on. Without them a node's view of the network has only
    /// itself, and `advertise` does nothing. It is off because the frames change every run. Turn it on with the others.
    /// See `journal/view.md`.
    pub reports: bool,
}

impl Preview {
    const VARIABLE: &str = "RHIZOME_PREVIEW";

    /// Every switch off.
    pub const NONE: Preview = Preview { slack: false, lean: false, reports: false };
    /// Every switch on.
    pub const ALL: Preview = Preview { slack: true, lean: true, reports: true };
    /// The switches where the environment names none.
    const USUAL: Preview = Preview { slack: true, lean: true, reports: false };

    /// The switches that the environment names.
    pub fn from_environment() -> Result<Preview, UnknownSwitch> {
        std::env::var(Self::VARIABLE).unwrap_or_default().parse()
    }
}

/// `RHIZOME_PREVIEW` has a word that is no switch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} has `{}`, and takes reports, no-slack, no-lean or all", Preview::VARIABLE, .0)]
pub struct UnknownSwitch(String);

impl std::str::FromStr for Preview {
    type Err = UnknownSwitch;

    fn from_str(names: &str) -> Result<Preview, UnknownSwitch> {
        let mut preview = Preview::USUAL;
        for name in names.split(',').map(str::trim).filter(|name| !name.is_empty()) {
            match name {
                "all" => preview = Preview::ALL,
                "reports" => preview.reports = true,
                "no-slack" => preview.slack = false,
                "no-lean" => preview.lean = false,
                _ => return Err(UnknownSwitch(name.to_owned())),
            }
        }
        Ok(preview)
    }
}

impl Default for Preview {
    /// What the environment names. The command refuses to start if that is malformed.
    fn default() -> Preview {
        static NAMED: LazyLock<Preview> =
            LazyLock::new(|| Preview::from_environment().unwrap_or(Preview::USUAL));
        *NAMED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_turn_their_switches_on_and_a_misspelt_one_is_refused() {
        assert_eq!("".parse(), Ok(Preview::USUAL));
        assert_eq!("all".parse(), Ok(Preview::ALL));
        assert_eq!("no-slack".parse(), Ok(Preview { slack: false, ..Preview::USUAL }));
        assert_eq!("slak".parse::<Preview>(), Err(UnknownSwitch("slak".into())));
    }
}
