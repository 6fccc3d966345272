//! Who may produce which height.

use std::{fmt, sync::Arc};

use serde::Deserialize;

use super::Roster;
use crate::names::PublicKey;

/// Which producer may sign which height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Schedule {
    /// Any producer may sign any height; they agree among themselves.
    #[default]
    Any,
    /// The producers whose terms include a height take turns in roster order, counted from height 1.
    Turns {
        /// Heights in one turn.
        length: u64,
    },
    /// Each node's host names each height's leader. The roster does not know those, so by itself it reads as [`Any`](Self::Any).
    Given,
}

/// Several producers are in office at once, and nothing says which of them may sign a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "several producers are in office at once, so the roster needs `schedule = {{ turns = {{ length = 1 }} }}` at its top, or `schedule = \"given\"` if the chain names its leaders, or `schedule = \"any\"`, which lets each take the others' heights; a chain that has run without the line needs \"any\""
)]
pub struct NoSchedule;

impl Roster {
    /// Checks that the roster says who may sign each height. No node runs with one that does not. Parsing leaves this
    /// open, since [`Self::with_schedule`] may follow.
    pub fn check_schedule(&self) -> Result<(), NoSchedule> {
        if self.lacks_schedule && self.own_schedule.is_none() { Err(NoSchedule) } else { Ok(()) }
    }
}

/// See [`Roster::with_schedule`].
#[derive(Clone)]
pub(super) struct OwnSchedule(pub Arc<dyn Fn(u64) -> Option<PublicKey> + Send + Sync>);

impl fmt::Debug for OwnSchedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OwnSchedule")
    }
}

impl PartialEq for OwnSchedule {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for OwnSchedule {}
