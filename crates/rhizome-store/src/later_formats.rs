//! What a later release has written in a format of blocks that this one lacks.
//!
//! The mesh cannot read such a header. It would deny the block as a witness, and sign the height again as a producer.
//!
//! Invariant: a store opens only if it can read every header that binds the node, in the log or beside it.

use rhizome_mesh::UnknownFormat;

use super::{Ledger, OpenError, Segment, Store};

/// Refuses the blocks and the conflicts of the window.
pub(super) fn check_log(ledger: &Ledger) -> Result<(), OpenError> {
    let headers = ledger.stored().chain(ledger.unfinished()).chain(ledger.all_inherited());
    refuse(headers.chain(ledger.conflicting()).map(|header| (header.height, &header.signed[..])))
}

impl Store {
    /// Refuses the streams that have broken off, and the abandoned blocks.
    pub(super) fn check_formats_beside_log(&self, segments: &[Segment]) -> Result<(), OpenError> {
        refuse(segments.iter().map(|segment| (segment.height, &segment.signed[..])))?;
        for (file, header) in self.abandoned_headers() {
            if let Some(UnknownFormat { number, .. }) = unknown(header.height, &header.signed) {
                return Err(OpenError::AbandonedFormat { number, file });
            }
        }
        Ok(())
    }
}

fn refuse<'a>(headers: impl Iterator<Item = (u64, &'a [u8])>) -> Result<(), OpenError> {
    let unknown = headers.filter_map(|(height, signed)| unknown(height, signed));
    match unknown.max_by_key(|format| format.height) {
        Some(UnknownFormat { number, height, .. }) => {
            Err(OpenError::BlockFormat { number, height: height.0 })
        }
        None => Ok(()),
    }
}

/// Every format has the height in the same place. Bytes that lack it are no header at all.
pub(super) fn unknown(height: u64, signed: &[u8]) -> Option<UnknownFormat> {
    UnknownFormat::of(signed).filter(|format| format.height.0 == height)
}
