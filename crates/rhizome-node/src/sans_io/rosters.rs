//! Whether a node takes a roster, given what its log and its epoch say.

use rhizome_mesh::{Epoch, Roster};

use crate::ConfigError;
use crate::chain::Records;
use crate::config::{check_first_height, check_none_disowned};
use crate::store::{Ledger, Outline};
use crate::succession::{self, Descent, Occasion, newest_block};

/// Checks the `next` roster of a running node.
pub fn check_reload(
    in_force: &Roster,
    next: &Roster,
    records: &impl Records,
    epoch: Option<&Epoch>,
    may_disown: bool,
) -> Result<(), ConfigError> {
    if next.first_height() > in_force.first_height() {
        let ledger = records.ledger();
        check_first_height(next, &ledger)?;
        if !ledger.is_whole() {
            return Err(ConfigError::FirstHeightRaised);
        }
    }
    if !may_disown {
        let ledger = records.ledger();
        let new = ledger.disowned_by(next).filter(|block| !block.is_disowned_by(in_force));
        check_none_disowned(&Vec::from_iter(new.map(|block| block.height)))?;
    }
    let newest = newest_block(&records.ledger());
    succession::check(&Outline::of(in_force), next, epoch.map(Descent::of), newest, Occasion::Edit)
}

/// Checks the `next` roster against a data directory, in which the `last` one was in force.
pub fn check_against_disk(
    last: Option<&Outline>,
    next: &Roster,
    ledger: &Ledger,
    saved_epoch: &[u8],
    occasion: Occasion,
) -> Result<(), ConfigError> {
    check_first_height(next, ledger)?;
    let Some(last) = last else { return Ok(()) };
    succession::check(last, next, Descent::saved(saved_epoch), newest_block(ledger), occasion)
}
