//! Making room in memory for a block, and letting it go again.

use std::cmp::Reverse;
use std::time::Duration;

use rhizome_link::Time;

use super::Mesh;
use crate::block::{Stage, Transfer};
use crate::catalogue::State;
use crate::job::BlockId;
use crate::{Event, SignedHeader, Suite};

/// The most blocks in memory, and the most bytes that they may take. Bytes are counted at each
/// upkeep, so they can be over by what arrives between two.
const MAX_BLOCKS: usize = 48;
const MAX_BYTES: usize = 160 << 20;
/// How long a stored block stays in memory after a neighbour last wanted any of it.
const LINGER: Duration = Duration::from_millis(1500);
/// How long an unfinished block stays after it last got anywhere.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

impl<S: Suite> Mesh<S> {
    /// Makes room for a block and gives it its state, but tells nobody.
    pub(super) fn new_transfer(
        &mut self,
        now: Time,
        header: SignedHeader,
    ) -> Option<&mut Transfer<S>> {
        let producer = self.committer_of(header.fields())?;
        self.make_room(now, MAX_BLOCKS - 1);
        self.attempts = self.attempts.wrapping_add(1);
        let id = BlockId { height: header.height(), attempt: self.attempts };
        Some(self.blocks.entry(id.height).or_insert(Transfer::new(now, id, header, producer)))
    }

    /// Closes blocks until at most `most` are left, and what has arrived of them fits in memory. The
    /// length that a header claims costs its producer nothing, so it counts for nothing.
    fn make_room(&mut self, now: Time, most: usize) {
        loop {
            let others = self
                .blocks
                .values()
                .filter(|block| block.own.is_none() || block.stage == Stage::Stored);
            let bytes: usize = others.clone().map(Transfer::memory).sum();
            if self.blocks.len() <= most && bytes <= MAX_BYTES {
                break;
            }
            // The producer with the most makes room, so that its headers cannot oust another's block.
            let share = |producer| others.clone().filter(|it| it.producer == producer).count();
            // Likewise the neighbour that deals in the most stored blocks.
            let stored = others.clone().filter(|block| block.stage == Stage::Stored);
            let greed = |slot| stored.clone().filter(|it| it.dealings.get(slot).is_some()).count();
            let first_to_go = others.clone().min_by_key(|block| {
                let is_stored = block.stage == Stage::Stored;
                let users = block.dealings.iter().filter(|_| is_stored);
                let least_greed = users.map(|(slot, _)| greed(slot)).min().unwrap_or(usize::MAX);
                // One piece makes an unfinished block look busy, so those go by age. To oust one, an
                // attacker has to fill the whole memory after it began.
                let used_at = block.progress_at.max(block.wanted_at);
                let since = if is_stored { used_at } else { block.opened_at };
                (Reverse(share(block.producer)), !is_stored, Reverse(least_greed), since)
            });
            let Some(block) = first_to_go else { break };
            self.close_block(now, block.id.height);
        }
    }

    /// Drops the pieces and blocks that have waited too long, and offers refused ones to the disk again.
    pub(super) fn retire_blocks(&mut self, now: Time) {
        let stale: Vec<_> =
            self.peers.iter_mut().flat_map(|(_, peer)| peer.inbox.expire(now)).collect();
        for origin in stale {
            self.take_back(now, origin);
        }
        let (mut closed, mut retried) = (Vec::new(), Vec::new());
        for (&height, block) in &self.blocks {
            let idle = now - block.progress_at.max(block.wanted_at);
            match block.stage {
                // While it is live it stays for the sake of its twelve seats.
                Stage::Stored if idle >= LINGER && block.age(now).is_none() => closed.push(height),
                Stage::Gathering
                    if now - block.progress_at >= GIVE_UP_AFTER && block.own.is_none() =>
                {
                    closed.push(height);
                }
                Stage::Refused(at) if at <= now => retried.push(height),
                _ => {}
            }
        }
        closed.into_iter().for_each(|height| self.close_block(now, height));
        retried.into_iter().for_each(|height| self.store(height));
        self.make_room(now, MAX_BLOCKS);
    }

    /// Lets go of what has left the window, and reports what was never delivered.
    pub(super) fn trim_catalogue(&mut self, now: Time) {
        for height in self.catalogue.trim(now, self.config.identity.key(), &mut self.events) {
            self.forget_block(height);
        }
    }

    /// Drops a block from memory. If the disk was not given it, it is missing again.
    pub(super) fn close_block(&mut self, now: Time, height: u64) {
        self.forget_block(height);
        if self.catalogue.get(height).is_some_and(|listing| listing.state == State::Fetching) {
            self.catalogue.fail(now, height);
        }
    }

    fn forget_block(&mut self, height: u64) {
        let Some(mut block) = self.blocks.remove(&height) else { return };
        for (slot, peer) in self.peers.iter_mut() {
            block.remember(slot, peer.id);
            peer.outbox.forget(block.id);
            peer.inbox.forget(block.id);
        }
        if matches!(block.stage, Stage::Gathering | Stage::Hashing | Stage::Refused(_)) {
            self.events.push_back(Event::Discard { height });
            if let Some(listing) = self.catalogue.get_mut(height).filter(|_| block.born.is_some()) {
                listing.partners = block.former;
            }
        }
    }
}
