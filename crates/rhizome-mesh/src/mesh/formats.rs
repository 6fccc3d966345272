//! The host's choice of a format for this node's blocks.

use rhizome_codec::Format;
use rhizome_multicast::backend::Backend;
use rhizome_wire::names::Height;

use super::Mesh;
use crate::produce::{FormatError, FormatPlan, MIN_SHARE};

impl<B: Backend> Mesh<B> {
    /// Codes this node's blocks in a format `from` a height on, in place of any switch whose height is still to come. Blocks
    /// that are signed or begun keep theirs.
    pub fn set_format(
        &mut self,
        format: Format,
        from: Height,
        is_forced: bool,
    ) -> Result<(), FormatError> {
        if from == Height::ZERO {
            return Err(FormatError::BadHeight);
        }
        let own = self.newest_signed().into_iter().chain(self.producer.signing());
        let chain = self.table.position().get().or(self.table.newest());
        let reached = own.chain(chain).max().unwrap_or(Height::ZERO);
        let (old, usual) = (self.format(), self.config().tuning.format);
        let new = old.switched(format, from, reached);
        // Whoever links with this release reads its usual format and the older ones. So the way back needs no reports.
        if !is_forced && new != old && format > usual.max(new.before) {
            let share = self.stake_that_reads(format.number());
            if share < MIN_SHARE {
                return Err(FormatError::TooFewReaders { format, share });
            }
        }
        self.producer.formats = new;
        Ok(())
    }

    /// The formats of this node's blocks.
    pub fn format(&self) -> FormatPlan {
        self.producer.formats
    }
}
