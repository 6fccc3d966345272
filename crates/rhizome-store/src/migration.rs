//! What opening a data directory does, by the format that it is in.
//!
//! The format changes only when the release before could not go on from what is written. A new kind
//! of record or file needs none, because a node keeps those that it does not know.
//!
//! Invariant: a migration is one rewrite of the log, which replaces each file atomically, and doing
//! it twice changes nothing. So after a crash it is simply done again.

use std::{fmt, io};

use rhizome_mesh::{Origin, SignedHeader};

use super::disk::Disk;
use super::ledger::Ledger;
use super::log::Log;
use super::lookup::{Lookup, unreadable};
use super::record::{Fact, Label};
use super::{OpenError, blocks};

/// The blocks of this format and later ones can still be sent to other nodes.
const BLOCKS_SENT_FROM: u32 = 5;

/// The format of 0.3.0, the only release that confirmed blocks by each producer's jury.
const JURIES: u32 = 6;

/// What a node does with its data directory when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    /// The directory has no log yet, and gets one.
    Create,
    /// The directory is in this release's format.
    Use,
    /// The node brings the directory to this release's format.
    Migrate {
        /// The format that the directory is in.
        from: u32,
    },
}

impl Opening {
    pub fn of(disk: &dyn Disk, label: Label) -> Result<Self, OpenError> {
        Ok(Self::of_labels(&Log::labels(disk, label)?, label))
    }

    pub(super) fn of_labels(found: &[Label], label: Label) -> Self {
        match found.iter().map(|found| found.format).min() {
            None => Opening::Create,
            Some(from) if from < label.format => Opening::Migrate { from },
            Some(_) => Opening::Use,
        }
    }
}

/// The text completes the sentence "The data directory ...".
impl fmt::Display for Opening {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to = Label::FORMAT;
        match self {
            Opening::Create => write!(f, "is new, and will be in format {to}"),
            Opening::Use => write!(f, "is in format {to}, and will be used as it is"),
            Opening::Migrate { from } if *from >= BLOCKS_SENT_FROM => write!(
                f,
                "will be migrated from format {from} to {to}: blocks, cursors and cut-offs are \
                 kept, and the earlier release can no longer use it"
            ),
            Opening::Migrate { from } => write!(
                f,
                "will be migrated from format {from} to {to}: blocks, cursors and cut-offs are \
                 kept, other nodes can fetch those blocks only by hash, and the earlier release can no \
                 longer use it"
            ),
        }
    }
}

/// The origin that a label states. One label is enough, since a crash may have come between the two.
pub(super) fn noted_origin(labels: &[Label]) -> Option<Origin> {
    let origins = labels.iter().filter(|label| label.format > JURIES).map(|label| label.origin);
    // A directory may become this release's own, and never the other way round.
    origins.min_by_key(|&origin| origin != Origin::Own)
}

/// The origin of a directory whose labels state none.
pub(super) fn infer_origin(
    disk: &dyn Disk,
    opening: Opening,
    ledger: &Ledger,
) -> io::Result<Origin> {
    Ok(match opening {
        Opening::Create if ledger.last_index() == 0 => Origin::Own,
        Opening::Migrate { from: JURIES } if !has_block_of_0_2(disk, ledger)? => Origin::Juries,
        // That includes a log that has lost both labels, and so may be of any release.
        _ => Origin::Copies,
    })
}

/// Whether 0.2.0 stored one of the blocks: its trailer has manifests, and no generators.
fn has_block_of_0_2(disk: &dyn Disk, ledger: &Ledger) -> io::Result<bool> {
    for header in ledger.heights().filter_map(|height| ledger.delivered(height)) {
        let Ok(signed) = SignedHeader::parse(&header.signed) else { continue };
        let (name, sources) =
            (blocks::file_name(header.height), signed.fields().geometry.sources());
        match Lookup::from(blocks::read_trailer(disk, &name, header)) {
            Lookup::Found((_, parts)) if parts.len() == sources => return Ok(true),
            Lookup::Found(_) | Lookup::Absent | Lookup::Damaged(_) => {}
            Lookup::Unknown(error) => return Err(unreadable(&name, &error)),
        }
    }
    Ok(false)
}

/// The blocks of formats before [`BLOCKS_SENT_FROM`] have headers that no node takes any more. This retires them,
/// and raises the floor, so that their heights are not delivered or signed again. Returns whether the format is such a one.
pub(super) fn migrate(from: u32, ledger: &mut Ledger) -> bool {
    if from >= BLOCKS_SENT_FROM {
        return false;
    }
    let signed = ledger.unfinished().map(|header| header.height).max();
    let delivered = ledger.heights().next_back();
    let height = delivered.max(signed).unwrap_or(0);
    let pruning = ledger.pruning(height, height);
    for fact in delivered.map(|_| Fact::Retired).into_iter().chain(pruning) {
        ledger.push(ledger.next(fact));
    }
    true
}
