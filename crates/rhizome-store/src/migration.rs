//! What opening a data directory does, by the format that it is in.
//!
//! The format changes only when the release before could not go on from what is written. A new kind
//! of record or file needs none, because a node keeps those that it does not know.
//!
//! A start leaves or creates a directory in [the last release's format](Label::KEPT_FORMAT), so that the node can go back. Only
//! [`Store::migrate`] ends that. Until then, whatever writes must go by the format in the log's label.
//!
//! Invariant: a migration is one rewrite of the log, which replaces each file atomically, and doing
//! it twice changes nothing. So after a crash it is simply done again.

use std::fmt;

use rhizome_mesh::Origin;

use super::disk::Disk;
use super::ledger::{Ledger, RECORDS_KEPT};
use super::log::Log;
use super::record::{Fact, Label};
use super::{OpenError, Store};

/// The blocks of this format and later ones can still be sent to other nodes.
const BLOCKS_SENT_FROM: u32 = 5;

/// Labels of this format and later ones state an origin.
const EPOCHS_FROM: u32 = 7;

/// What a node does with its data directory when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    /// The directory has no log yet, and gets one.
    Create,
    /// The directory is in this release's format.
    Use,
    /// The node goes on in the last release's format, until the operator commits.
    Keep {
        /// The format that the directory is in.
        format: u32,
    },
    /// The node brings the directory to this release's format.
    Migrate {
        /// The format that the directory is in.
        from: u32,
    },
}

impl Opening {
    pub fn of(disk: &dyn Disk, label: Label) -> Result<Self, OpenError> {
        Ok(Self::of_labels(&Log::labels(disk, label)?, label, Label::KEPT_FORMAT))
    }

    pub(super) fn of_labels(found: &[Label], label: Label, kept_from: u32) -> Self {
        match found.iter().map(|found| found.format).min() {
            None => Opening::Create,
            Some(from) if from >= label.format => Opening::Use,
            // Labels differ if a migration was cut short, and the earlier release is shut out already.
            Some(format) if format >= kept_from && found.iter().all(|it| it.format == format) => {
                Opening::Keep { format }
            }
            Some(from) => Opening::Migrate { from },
        }
    }
}

impl Store {
    /// Brings a directory to the label's format, which the release before cannot open.
    pub fn migrate(
        disk: impl Disk + 'static,
        label: Label,
        salt: [u8; 32],
    ) -> Result<(), OpenError> {
        let (store, _) = Self::open_keeping(label.format, disk, label, RECORDS_KEPT, salt)?;
        // A start would put the new label off on a full disk.
        Ok(store.make_room(&mut store.log.lock())?)
    }
}

/// The text completes the sentence "The data directory ...".
impl fmt::Display for Opening {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to = Label::FORMAT;
        match self {
            Opening::Create => write!(f, "is new, and will be in format {}", Label::KEPT_FORMAT),
            Opening::Use => write!(f, "is in format {to}, and will be used as it is"),
            Opening::Keep { format } => write!(
                f,
                "stays in format {format}, which the earlier release can use, until \
                 `rhizome migrate --commit` brings it to {to}"
            ),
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
    let origins =
        labels.iter().filter(|label| label.format >= EPOCHS_FROM).map(|label| label.origin);
    // A directory may become this release's own, and never the other way round.
    origins.min_by_key(|&origin| origin != Origin::Own)
}

/// The origin of a directory whose labels state none.
pub(super) fn infer_origin(opening: Opening, ledger: &Ledger) -> Origin {
    if is_new(opening, ledger) { Origin::Own } else { Origin::BeforeEpochs }
}

/// A log that has lost both labels is not new, and may be of any release.
pub(super) fn is_new(opening: Opening, ledger: &Ledger) -> bool {
    opening == Opening::Create && ledger.last_index() == 0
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
