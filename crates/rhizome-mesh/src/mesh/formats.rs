//! The host's choice of a format for this node's blocks.

use std::time::Duration;

use rhizome_codec::Format;
use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_overlay::PublicKey;
use rhizome_wire::names::Height;
use tracing::info;

use super::Mesh;
use crate::produce::{FormatError, FormatPlan, MIN_SHARE};

/// Among thousands it takes milliseconds to count the readers, which is too long for each block of a fast chain.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

impl<B: Backend> Mesh<B> {
    /// Codes this node's blocks in a format `from` a height on, in place of any switch whose height is still to come. Blocks
    /// that are signed or begun keep theirs. While too few read a newer format, blocks have the newest that enough do.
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
            self.check_readers(format)?;
        }
        self.producer.formats.plan = FormatPlan { is_forced: is_forced || new.is_forced, ..new };
        self.find_readable_format();
        Ok(())
    }

    /// Says which is the newest format whose headers this producer's signer reads.
    pub fn set_signers_format(&mut self, format: Format) {
        self.producer.formats.signer_reads = format;
        self.find_readable_format();
    }

    /// The formats of this node's blocks.
    pub fn format(&self) -> FormatPlan {
        self.producer.formats.plan
    }

    pub(super) fn review_format(&mut self, now: Time) {
        if now >= self.producer.formats.review_at {
            self.producer.formats.review_at = now + REVIEW_EVERY;
            self.find_readable_format();
        }
    }

    fn find_readable_format(&mut self) {
        let (config, formats) = (self.config(), &self.producer.formats);
        let (usual, wanted) = (config.tuning.format, formats.plan.format.max(formats.plan.before));
        let me = config.roster.find(&config.identity.key());
        let has_signer = me.is_some_and(|me| !config.roster.member(me).signers.is_empty());
        let is_read = |&format: &Format| {
            (!has_signer || format <= formats.signer_reads)
                && (formats.plan.is_forced || self.check_readers(format).is_ok())
        };
        let mut newer =
            Format::ALL.into_iter().filter(|&format| usual < format && format <= wanted);
        let readable = newer.rfind(is_read).unwrap_or(usual);
        if readable != formats.readable && usual < wanted {
            let (wanted, readable) = (wanted.number(), readable.number());
            info!(
                wanted,
                readable, "new blocks have at most the format that the members and any signer read"
            );
        }
        self.producer.formats.readable = readable;
    }

    /// Whether enough members have reported that they read a format.
    fn check_readers(&self, format: Format) -> Result<(), FormatError> {
        let reports = self.reports(Time::ZERO);
        let share = reports.stake_that_reads(format.number());
        if share < MIN_SHARE {
            return Err(FormatError::TooFewReaders { format, share });
        }
        let (witnesses, readers) = (self.witnesses(), reports.readers(format.number()));
        let reads = |key: &PublicKey| readers.contains(key);
        if !witnesses.is_empty() && !witnesses.is_quorum(reads) {
            let share = witnesses.weight(reads) as f64 / witnesses.total() as f64;
            return Err(FormatError::TooFewWitnesses { format, share });
        }
        Ok(())
    }
}
