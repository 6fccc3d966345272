//! Learning how far the mesh has got, from the heights that neighbours list and their headers.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rhizome_link::Time;

use crate::catalogue::{TOLD_BLOCKS, capacity};
use crate::peer::Slot;
use crate::wire::{Frame, Holdings, MAX_ASKED};
use crate::{Mesh, NotReady, Owner, Suite};

/// How often holdings are told when nothing has changed.
const TELL_EVERY: Duration = Duration::from_secs(1);
/// How often when something has.
const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// How long a neighbour has to back the heights that it lists with headers.
const BACK_UP_WITHIN: Duration = Duration::from_secs(3);
/// After this long, neighbours that have only just started themselves count towards the quorum.
/// Otherwise no network could ever begin.
const TRUST_UNSYNCED_AFTER: Duration = Duration::from_secs(2);
/// A node that has heard no holdings for this long, because it was frozen or cut off, no longer
/// knows how far the mesh has got.
const OUT_OF_TOUCH_AFTER: Duration = TELL_EVERY.saturating_mul(5);
/// How long a node that was frozen may go on reading what reached its socket meanwhile.
const BACKLOG_TAKES: Duration = Duration::from_millis(250);

impl<S: Suite> Mesh<S> {
    pub(in crate::mesh) fn hear_holdings(&mut self, now: Time, slot: Slot, holdings: Holdings) {
        if self.is_out_of_touch(now) {
            self.catching_up.start_over(now + BACKLOG_TAKES);
            self.peers.iter_mut().for_each(|(_, peer)| peer.holdings = None);
        }
        self.catching_up.heard_at = now;
        if let Some(peer) = self.peers.get_mut(slot).filter(|_| now >= self.catching_up.fresh_from)
        {
            let since = peer.holdings.as_ref().map_or(now, |old| old.1);
            peer.holdings = Some((holdings, since));
            self.catching_up.first_answer = self.catching_up.first_answer.min(now);
        }
    }

    pub(in crate::mesh) fn hear_ask(&mut self, now: Time, slot: Slot, heights: &[u64]) {
        for &height in heights {
            if let (Some(peer), Some(listing)) =
                (self.peers.get_mut(slot), self.catalogue.get(height))
                && peer.replies.take(now)
            {
                let (id, header) = (peer.id, listing.header.clone());
                let age = self.blocks.get(&height).and_then(|block| block.announced_age(now));
                self.note(id, &Frame::Header { age, header: header.as_bytes() });
            }
        }
    }

    pub(super) fn tell_holdings(&mut self, now: Time) {
        let state = &mut self.catching_up;
        if state.told_version != self.catalogue.version {
            state.told_version = self.catalogue.version;
            state.tell_at = state.tell_at.min(now + REPEAT_EVERY * 3);
        }
        if now < state.tell_at {
            return;
        }
        state.tell_at = now + if state.repeats > 0 { REPEAT_EVERY } else { TELL_EVERY };
        state.repeats = state.repeats.saturating_sub(1);
        let frame = Frame::Holdings(Holdings {
            synced: state.synced_at.is_some(),
            heights: self.catalogue.heights(),
        });
        for id in self.peers.iter().map(|(_, peer)| peer.id).collect::<Vec<_>>() {
            self.note(id, &frame);
        }
    }

    /// Asks for the headers that neighbours list and this node lacks, and notes when none is left.
    pub(super) fn ask_for_headers(&mut self, now: Time) {
        let (mut answered, mut pending) = (0, false);
        let mut asks = Vec::new();
        for (_, peer) in self.peers.iter() {
            let Some((holdings, since)) = &peer.holdings else { continue };
            let newest = holdings.heights.iter().take(capacity(self.config.retain_blocks));
            let lacking: Vec<_> =
                newest.map(|entry| entry.0).filter(|&h| self.catalogue.lacks(h)).collect();
            if lacking.is_empty() || self.is_outrun(now, *since, &lacking) {
                let patient = now - self.catching_up.first_answer >= TRUST_UNSYNCED_AFTER;
                answered += usize::from(holdings.synced || patient);
            }
            if !lacking.is_empty() {
                // Coming back on a new link earns no more time, or it could go on for ever.
                pending |= now - self.catching_up.quorum_at.min(*since) < BACK_UP_WITHIN;
                // At random, so that neighbours share the work and false heights crowd none out.
                asks.push((peer.id, lacking.into_iter().sample(&mut self.rng, MAX_ASKED)));
            }
        }
        for (peer, heights) in asks {
            self.note(peer, &Frame::Ask(heights));
        }
        if answered < self.quorum() {
            return;
        }
        self.catching_up.quorum_at = self.catching_up.quorum_at.min(now);
        if self.catching_up.synced_at.is_none() && !pending {
            self.catching_up.synced_at = Some(now);
            let newest = self.status().newest_known.unwrap_or(0);
            self.catching_up.synced_to = self.catching_up.synced_to.min(newest);
            self.catching_up.tell_soon();
        }
    }

    /// Whether all that a starting node still lacks of a neighbour's heights, after asking for long
    /// enough, belongs to other producers that may be signing faster than anyone can ask: any that
    /// have been seen to, and one more.
    fn is_outrun(&self, now: Time, since: Time, lacking: &[u64]) -> bool {
        let (me, mut suspect) = (self.config.identity.key(), None);
        self.catching_up.synced_at.is_none()
            && now - since >= BACK_UP_WITHIN
            && lacking.iter().all(|&height| match self.config.roster.owner_of(height) {
                Owner::Producer(key) if key != me => {
                    self.catalogue.has_overflowed(&key) || *suspect.get_or_insert(key) == key
                }
                _ => false,
            })
    }

    fn quorum(&self) -> usize {
        self.config.publish_quorum.min(self.config.roster.len() - 1)
    }

    /// Whether this node knows how far the mesh has got.
    pub(in crate::mesh) fn synced(&self, now: Time) -> Result<(), NotReady> {
        if self.quorum() == 0 {
            return Ok(());
        } else if self.is_out_of_touch(now) {
            return Err(NotReady::Syncing { answered: 0, needed: self.quorum() });
        } else if self.catching_up.synced_at.is_some() {
            return Ok(());
        }
        let answered = self.peers.iter().filter(|(_, peer)| peer.holdings.is_some()).count();
        Err(NotReady::Syncing { answered: answered.min(self.quorum() - 1), needed: self.quorum() })
    }

    /// Whether the mesh may have moved on unseen. It cannot do so without its only producer.
    fn is_out_of_touch(&self, now: Time) -> bool {
        now - self.catching_up.heard_at >= OUT_OF_TOUCH_AFTER
            && self.config.roster.producers() != [self.me]
    }

    /// Whether nothing was so high when this node started. Then it cannot have signed the height
    /// before, even if runaways have filled the window above it since.
    pub(in crate::mesh) fn is_new_since_start(&self, height: u64) -> bool {
        height > self.catching_up.synced_to
    }

    /// The highest height below this one that may have had a block, going by neighbours' holdings.
    /// A header's `previous` is one producer's word, which must not pass missed blocks off as
    /// skipped. Below the end of a full window, any height may have had one.
    pub(in crate::mesh) fn previous_by_neighbours(&self, height: u64) -> u64 {
        let window = self.config.retain_blocks.min(TOLD_BLOCKS);
        let told = self.peers.iter().filter_map(|(_, peer)| peer.holdings.as_ref());
        let previous = told.filter_map(|(Holdings { heights, .. }, _)| {
            let listed = heights.iter().take(window).map(|it| it.0).find(|&lower| lower < height);
            listed.or((heights.len() >= window).then_some(height - 1))
        });
        previous.max().unwrap_or(0)
    }

    pub(in crate::mesh) fn is_on_offer(&self, height: u64) -> bool {
        self.offers(height) > 0
    }

    /// How many neighbours say that they hold this block.
    pub(in crate::mesh) fn offers(&self, height: u64) -> usize {
        let told = self.peers.iter().filter_map(|(_, peer)| peer.holdings.as_ref());
        told.filter(|(holdings, _)| holdings.holds(height)).count()
    }
}
