//! Changes of behaviour that are built and measured, and are not yet the default.
//!
//! Any such change reshuffles the seeds of the fault tests, so the switches go on together, and are then deleted.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

/// The switches. Nodes that differ in them work together.
///
/// `RHIZOME_PREVIEW` turns them on for a whole process, be it a node, a devnet, a simulation or a test. It takes
/// their names with commas between, or `all`.
///
/// Each is a `bool` whose comment says what it gains, why it is off and when to turn it on, and names its journal entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Preview {
    /// Members sign reports about themselves and pass them on. Without them a node's view of the network has only
    /// itself, and `advertise` does nothing. It is off because the frames change every run. Turn it on with the others.
    /// See `journal/view.md`.
    pub reports: bool,

    /// A strained node works in long strides: it wakes less often, and keeps its jobs on the packet thread. Beside a hog
    /// that saves 4 to 9 % of its CPU and about 4 % of its time. It is off because it changes the runs with slow nodes. Turn it
    /// on with the others. See `journal/strained-nodes.md`.
    pub strides: bool,
}

impl Preview {
    const VARIABLE: &str = "RHIZOME_PREVIEW";

    /// Every switch off.
    pub const NONE: Preview = Preview { reports: false, strides: false };

    /// Each switch, with its name.
    fn switches(&mut self) -> Vec<(&'static str, &mut bool)> {
        vec![("reports", &mut self.reports), ("strides", &mut self.strides)]
    }

    /// The switches that the environment names.
    pub fn from_environment() -> Result<Preview, UnknownSwitch> {
        std::env::var(Self::VARIABLE).unwrap_or_default().parse()
    }
}

/// `RHIZOME_PREVIEW` has a word that is no switch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} has `{name}`, and takes {known}", Preview::VARIABLE)]
pub struct UnknownSwitch {
    name: String,
    known: String,
}

impl std::str::FromStr for Preview {
    type Err = UnknownSwitch;

    fn from_str(list: &str) -> Result<Preview, UnknownSwitch> {
        let names = Vec::from_iter(list.split(',').map(str::trim).filter(|name| !name.is_empty()));
        let (mut preview, mut known) = (Preview::NONE, vec!["all"]);
        for (name, is_on) in preview.switches() {
            *is_on = names.contains(&name) || names.contains(&"all");
            known.push(name);
        }
        match names.into_iter().find(|name| !known.contains(name)) {
            Some(name) => Err(UnknownSwitch { name: name.to_owned(), known: known.join(", ") }),
            None => Ok(preview),
        }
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
        let mut all: Preview = "all".parse().unwrap();
        assert!(all.switches().iter().all(|(_, is_on)| **is_on));
        let names = Vec::from_iter(all.switches().into_iter().map(|(name, _)| name));
        assert_eq!(names.join(", ").parse(), Ok(all));
        let refusal = "all, slak".parse::<Preview>().unwrap_err().to_string();
        assert!(refusal.starts_with("RHIZOME_PREVIEW has `slak`, and takes all"), "{refusal}");
    }
}
