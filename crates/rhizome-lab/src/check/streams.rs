//! How long streamed blocks took after their last byte.

use super::owed::Owed;
use super::spread;
use crate::record::{Fact, Record};
use crate::report::Streams;

/// The clock starts when the last byte is ready, so the time for which a node holds a client up counts.
pub(super) fn figures(records: &[Record], owed: &[Owed]) -> Option<Streams> {
    let build_ms = records.iter().find_map(|record| match record.fact {
        Fact::Streamed { build_ms } => Some(build_ms),
        _ => None,
    })?;
    let regular = owed.iter().filter(|delivery| !delivery.graced);
    let after_last_byte_ms = spread(regular.map(|delivery| (delivery.ms - build_ms).max(0.0)));
    Some(Streams { build_ms, after_last_byte_ms })
}
