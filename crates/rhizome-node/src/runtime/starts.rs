//! The disk's part in numbering producers' starts.

use tracing::error;

use super::{Driver, Shared};
use crate::chain::Save;

/// Syncs what the chain has asked for, and gives it the answer.
pub fn save(shared: &Shared, save: Save) {
    let result = match &save {
        Save::Start(start) => {
            shared.store.record(|changes| changes.start(*start)).inspect_err(|error| {
                error!(%error, "cannot record this start, so nothing is signed yet");
                // A block's failure stands until a write of that length succeeds.
                if shared.health.error().is_none() {
                    shared.health.record(size_of_val(start), Some(error));
                }
            })
        }
        // The store reports a side file that it cannot write.
        Save::Claims(bytes) => shared.store.save_claims(bytes),
    };
    shared.notes.tidy_soon();
    report(shared, save, result.is_ok());
}

pub fn report(shared: &Shared, save: Save, saved: bool) {
    shared.packets.tell(move |driver| {
        let (now, Driver { host, mesh, .. }) = (driver.now(), driver);
        host.chain.handle_saved(now, mesh, &*host.shared, (save, saved));
        host.answer_words();
    });
}
