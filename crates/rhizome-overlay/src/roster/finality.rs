//! Who says that a block is final.

use serde::Deserialize;

use super::{Positions, Roster};

/// Who says that a block is final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finality {
    /// The mesh's own witnesses confirm each block.
    #[default]
    Witnesses,
    /// The host's consensus does. The mesh only delivers, and has no witnesses, epochs or receipts.
    Host,
}

/// Why a roster cannot leave finality to the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FinalityError {
    /// Nothing would say where the chain is.
    #[error("`finality = \"host\"` needs `positions = \"given\"` or a `clock`")]
    NoPosition,
    /// The roster founds an epoch, which such a network does not have.
    #[error("`finality = \"host\"` has no use for the `genesis` line; delete it")]
    Genesis,
}

impl Roster {
    /// Says who makes blocks final. [`Finality::Host`] needs [`Positions::Given`] or a [clock](Self::with_clock).
    pub fn with_finality(self, finality: Finality) -> Self {
        Self { finality, ..self }.digested()
    }

    /// Who makes blocks final.
    pub fn finality(&self) -> Finality {
        self.finality
    }

    /// Checks that the other settings suit the [finality](Self::finality). No node runs with a roster that fails.
    pub fn check_finality(&self) -> Result<(), FinalityError> {
        let has_position = self.positions == Some(Positions::Given) || self.clock.is_some();
        match self.finality {
            Finality::Host if !has_position => Err(FinalityError::NoPosition),
            Finality::Host if self.genesis.is_some() => Err(FinalityError::Genesis),
            Finality::Host | Finality::Witnesses => Ok(()),
        }
    }
}
