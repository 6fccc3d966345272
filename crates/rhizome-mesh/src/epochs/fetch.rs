//! Getting an epoch that this node knows only by its digest, a page at a time.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::time::LEAST_PAUSE;
use rhizome_overlay::PublicKey;
use rhizome_wire::wire::{Digest, EPOCH_PAGE};

use super::epoch::{self, Epoch};

/// A member that has sent no page for this long is given up for the next.
const PATIENCE: Duration = Duration::from_secs(1);

/// All pages come from one member, so that a liar spoils only its own turn.
pub(super) struct Fetch {
    pub digest: Digest,
    turn: usize,
    source: Option<PublicKey>,
    bytes: Vec<u8>,
    progress_at: Time,
    send_at: Time,
}

impl Fetch {
    /// The members take turns from `turn` on, so that not all nodes ask the same one.
    pub fn new(now: Time, digest: Digest, turn: usize) -> Fetch {
        Fetch { digest, turn, source: None, bytes: Vec::new(), progress_at: now, send_at: now }
    }

    /// Whom of the epoch's `holders` to ask now, and for which page.
    pub fn poll_request(&mut self, now: Time, holders: &[PublicKey]) -> Option<(PublicKey, u8)> {
        if now < self.send_at {
            return None;
        }
        if self.source.is_none() || now - self.progress_at >= PATIENCE {
            self.turn += 1;
            self.source = holders.get(self.turn % holders.len().max(1)).copied();
            (self.bytes, self.progress_at) = (Vec::new(), now);
        }
        self.send_at = now + LEAST_PAUSE;
        Some((self.source?, (self.bytes.len() / EPOCH_PAGE) as u8))
    }

    /// Returns the epoch once it is whole and matches the digest.
    pub fn handle_page(
        &mut self,
        now: Time,
        from: PublicKey,
        page: u8,
        bytes: &[u8],
    ) -> Option<Epoch> {
        if Some(from) != self.source || usize::from(page) * EPOCH_PAGE != self.bytes.len() {
            return None;
        }
        self.bytes.extend(bytes);
        self.progress_at = now;
        let epoch =
            Epoch::parse(&mut &self.bytes[..]).filter(|epoch| epoch.digest() == self.digest);
        if bytes.len() != EPOCH_PAGE || self.bytes.len() >= epoch::MAX_LEN {
            self.source = None;
        }
        epoch
    }
}

/// One page of an epoch, if it has that many.
pub(super) fn page_of(epoch: &Epoch, page: u8) -> Option<Vec<u8>> {
    epoch.to_vec().chunks(EPOCH_PAGE).nth(page.into()).map(<[u8]>::to_vec)
}
