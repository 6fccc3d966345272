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
    /// A producer codes its blocks in the compact format, which saves a relay 6 % of its datagrams and an eighth of
    /// the runs that it verifies. It is off because it changes every simulated run. Turn it on with the others, once
    /// the slowest deliveries on crowded machines are no worse. See `journal/sparse-pieces.md`.
    pub format: bool,

    /// A node declines generations that would come too late, and a leaf with time to spare gets thin bursts. That saves
    /// 400 to 800 of a relay's datagrams for a block of 8 MiB. It is off only until the fault tests have passed with
    /// their new seeds: turn it on where datagrams or bytes are dear. See `journal/thrift.md`.
    ///
    /// It also keeps a producer from releasing parity for the silence of neighbours that all have the block. That
    /// shows an open bug on one run of the regression suite: see `journal/bugs/k09-more-than-twelve-peers.md`.
    pub thrift: bool,

    /// A node goes by the witnesses' vouchers in place of polls, sends no probe that would learn nothing, and stays on
    /// its slow beat through mere loss. That halves an idle node's datagrams, and ends two thirds of its wake-ups.
    /// It is off because it changes every simulated run. Turn it on with the others, and then delete the polls'
    /// secret lot. See `journal/idling.md`.
    pub quiet: bool,

    /// Old blocks get only the slack that live ones leave, at the sender and at the fetcher. After a simulated heal on
    /// crowded machines, that cut the p99 from 2.4 to 1.3 s, and catching up took 25 s for 19. It is off because it
    /// changes every run in which a node returns. Turn it on with the others, and then delete the mesh's
    /// `turns/by_starvation.rs`. See `journal/slack.md`.
    pub slack: bool,

    /// Trials on crowded machines.
    pub lean: bool,
}

impl Preview {
    const VARIABLE: &str = "RHIZOME_PREVIEW";

    /// Every switch off.
    pub const NONE: Preview = Preview::every(false);
    /// Every switch on.
    pub const ALL: Preview = Preview::every(true);

    const fn every(on: bool) -> Preview {
        Preview { format: on, thrift: on, quiet: on, slack: on, lean: on }
    }

    /// The switches that the environment names.
    pub fn from_environment() -> Result<Preview, UnknownSwitch> {
        std::env::var(Self::VARIABLE).unwrap_or_default().parse()
    }
}

/// `RHIZOME_PREVIEW` has a word that is no switch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} has `{}`, and takes format, thrift, quiet, slack or all", Preview::VARIABLE, .0)]
pub struct UnknownSwitch(String);

impl std::str::FromStr for Preview {
    type Err = UnknownSwitch;

    fn from_str(names: &str) -> Result<Preview, UnknownSwitch> {
        let mut preview = Preview { slack: false, lean: false, ..Preview::ALL };
        for name in names.split(',').map(str::trim).filter(|name| !name.is_empty()) {
            match name {
                "all" => preview = Preview::ALL,
                "format" => preview.format = true,
                "thrift" => preview.thrift = true,
                "quiet" => preview.quiet = true,
                "slack" => preview.slack = true,
                "lean" => preview.lean = true,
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
            LazyLock::new(|| Preview::from_environment().unwrap_or(Preview::NONE));
        *NAMED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_turn_their_switches_on_and_a_misspelt_one_is_refused() {
        assert_eq!("".parse(), Ok(Preview::NONE));
        assert_eq!("all".parse(), Ok(Preview::ALL));
        let two = Preview { format: true, slack: true, ..Preview::NONE };
        assert_eq!("format, slack".parse(), Ok(two));
        assert_eq!("quite".parse::<Preview>(), Err(UnknownSwitch("quite".into())));
    }
}
