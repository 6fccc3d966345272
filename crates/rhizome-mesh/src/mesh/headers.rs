//! From a header's arrival to a block that is being gathered from its twelve peers.

use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{PeerId, Time};

use super::Mesh;
use crate::block::{LIVE_FOR, Order, Reason, Stage};
use crate::catalogue::State;
use crate::config::ms;
use crate::job::Task;
use crate::peer::Slot;
use crate::wire::{Entry, Frame, Have, LANES};
use crate::{Event, Header, SignedHeader, Suite};

/// The most headers of one neighbour that workers check at once.
const MAX_IN_CHECK: usize = 32;
/// The most age that a live header is believed to have. An honest one crosses the world in less,
/// and a false age would make everyone who hears it treat the block as stale. The same holds for
/// the time that it took from the neighbour, which can feign a long round trip.
const MAX_AGE: Duration = Duration::from_millis(200);
/// Until this long after a neighbour has left, its pieces may still be on their way.
const PARTING_TAKES: Duration = Duration::from_millis(500);
/// The most live blocks of one producer that may have been announced and not yet have come.
const MAX_PROMISED: usize = 24;

/// A live header whose block has yet to come.
pub(super) struct Promise {
    /// Whose credit it uses. Early blocks all share one.
    debtor: Option<[u8; 32]>,
    pub height: u64,
    at: Time,
}

impl<S: Suite> Mesh<S> {
    pub(super) fn hear_header(
        &mut self,
        now: Time,
        slot: Slot,
        age: Option<Duration>,
        bytes: &[u8],
    ) {
        let Some(peer) = self.peers.get(slot) else { return };
        let from = peer.id;
        let way = peer.one_way().min(MAX_AGE);
        let born = age.filter(|&age| age < LIVE_FOR).map(|age| now - (age.min(MAX_AGE) + way));
        let Ok(header) = SignedHeader::parse(bytes) else { return self.note_nonsense(now, from) };
        let height = header.height();

        match self.catalogue.get(height) {
            Some(listing) if listing.header == header => {
                return self.header_known(now, slot, height, born);
            }
            Some(listing) if listing.disputed => return,
            None if !self.catalogue.lacks(height) => return,
            _ => {}
        }
        if self.producer_of(header.fields()).is_none() {
            // It may hold another roster, so this is no proof of anything.
            self.counters.foreign_headers += 1;
            return self.note_surplus(now, from);
        }
        let in_check = &mut self.checking.headers;
        if in_check.iter().all(|(_, other)| *other != header)
            && in_check.iter().filter(|(peer, _)| *peer == from).count() < MAX_IN_CHECK
        {
            in_check.push((from, header.clone()));
            self.tasks.push_back(Task::Header { from, header, born });
        }
    }

    /// The member that may have signed this header, if it is fit for this network.
    pub(super) fn producer_of(&self, header: &Header) -> Option<PeerId> {
        let roster = &self.config.roster;
        let producer = self.committer_of(header)?;
        let fit = header.network == roster.network_id()
            && roster.may_produce(producer, header.height)
            && header.geometry.width() == roster.width()
            && header.geometry.block_len() <= roster.max_block_size();
        fit.then_some(producer)
    }

    pub(super) fn header_checked(
        &mut self,
        now: Time,
        from: PeerId,
        header: SignedHeader,
        born: Option<Time>,
        signed: bool,
    ) {
        self.checking.headers.retain(|(_, other)| *other != header);
        if !signed {
            self.counters.forgeries += 1;
            return self.note_nonsense(now, from);
        }
        let height = header.height();
        if let Some(listing) = self.catalogue.get_mut(height) {
            // The first header for a height stands, so at most one block is delivered.
            let first = &listing.header;
            if first.digest() != header.digest()
                && !std::mem::replace(&mut listing.disputed, true)
                && first.fields().producer == header.fields().producer
            {
                let [first, second] =
                    [first, &header].map(|h| Bytes::copy_from_slice(h.as_bytes()));
                let producer = header.fields().producer;
                self.events.push_back(Event::Evidence { producer, height, first, second });
            }
        } else if self.catalogue.lacks(height) && !self.producing.is_signing(height) {
            self.catalogue.insert(now, header);
            match born {
                Some(_) => self.catalogue.note_live(now, height),
                None => self.catalogue.raise_previous(height, self.previous_by_neighbours(height)),
            }
            self.trim_catalogue(now);
            if born.is_some() && self.take_on_credit(now, height) {
                self.open_block(now, height, born);
            }
        }
    }

    fn header_known(&mut self, now: Time, slot: Slot, height: u64, born: Option<Time>) {
        if born.is_none() {
            return;
        }
        if let Some(block) = self.blocks.get_mut(&height) {
            // The sender repeats the header until it hears a status.
            if block.shuts_out(now, slot) {
                return self.say_nothing_wanted(now, slot, height);
            }
            block.dealings_with(slot).hurry_status(now, 0);
            if block.born.is_none() && block.stage == Stage::Gathering {
                block.born = born;
                self.go_live(now, height);
            }
            return;
        }
        match self.catalogue.get(height).map(|listing| listing.state) {
            Some(State::Missing(retry_at)) if retry_at <= now => {
                match self.take_on_credit(now, height) {
                    true => self.open_block(now, height, born),
                    false => self.say_nothing_wanted(now, slot, height),
                }
            }
            Some(State::Held) => self.say_held(now, slot, height),
            _ => {}
        }
    }

    /// Whether a listed block may be treated as live on the strength of its header alone. That costs
    /// every node statuses, so a producer whose blocks do not come soon runs out of credit. Any that
    /// do exist are still caught up on.
    fn take_on_credit(&mut self, now: Time, height: u64) -> bool {
        let Some(producer) = self.header(height).map(|it| it.fields().producer) else {
            return false;
        };
        self.catalogue.note_live(now, height);
        let debtor = (!self.catalogue.is_early(now, height)).then_some(producer);
        self.promised.retain(|promise| now - promise.at < LIVE_FOR);
        let owed = self.promised.iter().filter(|promise| promise.debtor == debtor).count();
        self.promised.extend((owed < MAX_PROMISED).then_some(Promise { debtor, height, at: now }));
        owed < MAX_PROMISED
    }

    /// Starts to gather a listed block: a live one if it has a time of birth.
    pub(super) fn open_block(&mut self, now: Time, height: u64, born: Option<Time>) {
        let Some(header) = self.catalogue.get(height).map(|listing| listing.header.clone()) else {
            return;
        };
        let resumed = self.catalogue.get(height).is_some_and(|it| !it.partners.is_empty());
        let Some(block) = self.new_transfer(now, header) else {
            return self.catalogue.fail(now, height);
        };
        (block.born, block.resumed) = (born, resumed);
        self.catalogue.set_state(height, State::Fetching);
        self.next_review = now;
        if born.is_some() {
            self.go_live(now, height);
        } else if resumed {
            self.seat_neighbours(now, height);
        }
        for slot in self.peers.iter().map(|(slot, _)| slot).collect::<Vec<_>>() {
            let orphans = self.peers.get_mut(slot).map(|peer| peer.inbox.take_orphans(height));
            for payload in orphans.unwrap_or_default() {
                if let Ok(frame) = Frame::parse(&payload) {
                    self.receive(now, slot, frame, &payload);
                }
            }
        }
    }

    /// Picks the twelve peers of a block: first those of its last attempt, then those that supply
    /// its lanes, then the oldest.
    fn seat_neighbours(&mut self, now: Time, height: u64) {
        let Some(block) = self.blocks.get_mut(&height) else { return };
        if let Some(listing) = self.catalogue.get_mut(height) {
            block.former.append(&mut listing.partners);
        }
        // One that has only just left may have served its standing orders before it knew.
        let parted = self.parted.iter().filter(|&&(_, at)| now - at < PARTING_TAKES);
        block.former.extend(parted.map(|parted| parted.0));
        block.former.sort();
        block.former.dedup();
        let mut peers: Vec<_> = self.peers.iter().collect();
        let routes = self.routes.get(&block.producer);
        peers.sort_by_key(|&(slot, peer)| {
            let supplies = routes.is_some_and(|routes| routes.orders_with(slot).0 > 0);
            (!block.former.contains(&peer.id), !supplies, peer.joined_at)
        });
        peers.into_iter().for_each(|(slot, peer)| block.admit(now, slot, peer.id));
    }

    /// Applies the standing orders, both ways, and floods the header.
    pub(super) fn go_live(&mut self, now: Time, height: u64) {
        let Some(producer) = self.blocks.get(&height).map(|block| block.producer) else { return };
        self.follow_live_block(now, producer, height);
        self.seat_neighbours(now, height);
        let Some(block) = self.blocks.get_mut(&height) else { return };
        let routes = self.routes.get(&producer);
        block.tell_all(now, 2);
        // A neighbour that is catching up needs its downlink now. It will soon withdraw its orders.
        for (_, peer) in self.peers.iter_mut() {
            peer.outbox.pause_background(now, peer.link.rtt + ms(self.config.tuning.status_ms) * 2);
        }
        let Some(routes) = routes else { return };
        // A block that is live for the second time may have had its twelve peers at a neighbour.
        let is_new = self.catalogue.get(height).is_some_and(|it| now - it.listed_at < LIVE_FOR / 2);
        for generation in 0..block.generations.len() {
            let lane = generation % LANES;
            let supplier = routes.supplier(lane).filter(|&slot| !block.shuts_out(now, slot));
            if let (Some(from), false) = (supplier, block.is_whole(generation)) {
                block
                    .set_order(generation, Some(Order { from, at: now, reason: Reason::Standing }));
            }
            for (slot, dealings) in
                block.dealings.iter_mut().filter(|(_, with)| is_new && with.heard.is_none())
            {
                let offered = block.own.is_none() || routes.root(lane) == Some(slot);
                if offered && matches!(routes.entry(slot, lane), Entry::Order { .. }) {
                    dealings.supplies[generation].have = Have::default().wanting(true);
                    block.generations[generation].wanted_by.set(slot, true);
                }
            }
        }
    }
}
