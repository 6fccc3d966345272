//! Who may produce which height.

use std::{fmt, sync::Arc};

use serde::Deserialize;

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
}

/// See [`Roster::with_schedule`](super::Roster::with_schedule).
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
