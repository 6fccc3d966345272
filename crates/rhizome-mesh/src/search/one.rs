//! The search for one block: who has asked for it, who has offered it, and what is sent when.

use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{Budget, Time};
use rhizome_multicast::Links;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::{Slot, SlotSet, Slots};
use rhizome_multicast::time::REPEAT_EVERY;
use rhizome_multicast::transfer::Assembly;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::BlockName;
use rhizome_wire::wire::{Flood, Frame, Query, Tag};

use super::doubt::Doubt;
use super::wait::{KEPT_FOR, Purpose, Wait};

/// How many times a node forwards another's query, and how many times it sends an offer unprompted.
const REPEATS: u8 = 3;
/// The most hops that an offer travels. It is several times the diameter of any mesh, and stops one
/// that goes round in a circle. A query needs no count, which anyone could falsify: it goes stale.
const MAX_HOPS: u8 = 16;
/// How long a node goes on pulling a block for its neighbours after their last feedback on it.
const RELAY_FOR: Duration = Duration::from_millis(600);
/// Once a block has got no farther for this long, feedback no longer prolongs the pulling for neighbours. Relays that
/// pull from each other would otherwise never stop.
const LONGEST_RELAY: Duration = Duration::from_secs(6);
/// A node that pulls for a neighbour uses at most this many neighbours that lack the block too. It
/// is small because each of those does the same.
const MAX_UPSTREAM: usize = 2;
/// How long a transfer may go without progress before another path is tried. It allows for a chain
/// of relays, since a second path would only share the holder's uplink with the first.
pub(super) const STARTS_WITHIN: Duration = Duration::from_millis(800);
/// How long a neighbour that says it holds the block may send nothing at all. It needs no chain of relays.
const HOLDER_STARTS_WITHIN: Duration = Duration::from_millis(450);
/// How long a transfer that is on course takes for the whole block, after [`STARTS_WITHIN`].
const DONE_WITHIN: Duration = Duration::from_secs(2);
/// A store that has not answered by then may yet have the block. The askers must hear that before the nodes on the
/// way forget the query.
const LOOKS_WITHIN: Duration = Duration::from_secs(1);

/// How long this node waits for a block under a header that its roster admits, before it takes a foreign one. The wait
/// must end, since a hostile producer can sign a header for any hash.
const ADMITTED_WITHIN: Duration = Duration::from_millis(2500);

/// How good an offer is. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// The roster does not admit the header. Any member can sign such a one for any hash.
    pub is_foreign: bool,
    /// How many nodes would have to fetch the block first: 0 if the neighbour holds it.
    pub hops: u8,
}

pub(super) struct Offer {
    pub rank: Rank,
    /// The block's header, whose signature has been verified.
    pub header: SignedHeader,
    /// The generators that the header names, from the roster or else from the neighbour.
    pub generators: Option<Bytes>,
}

/// Pull the block with this header from these neighbours.
pub(super) struct Pull {
    pub header: SignedHeader,
    pub generators: Bytes,
    pub from: SlotSet,
    /// The neighbour that has offered the header.
    pub offerer: Slot,
    pub hops: u8,
}

/// Whether the host's store has been asked, and for which neighbour if not for the host.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lookup {
    NotYet,
    Due(Option<Slot>),
    Running(Option<Slot>),
    /// The store has not answered in time, so the node stays in doubt.
    Unanswered,
    Done,
}

pub(super) struct Search {
    /// The most generations that a transfer of the block has had complete.
    farthest: usize,
    /// When `farthest` last rose, or the search began.
    advanced_at: Time,
    used_at: Time,
    /// When the host last waited for the block, or a neighbour last requested it.
    wanted_at: Option<Time>,
    /// The wait of the host or of an inquiry, if either is waiting.
    own: Option<Wait>,
    /// The place in line of the host's last wait, if the next may have it too.
    kept_place: Option<Time>,
    lookup: Lookup,
    /// When the store was last asked.
    looked_at: Time,
    /// When this node last knew whether it has the block, or the search began.
    sure_at: Time,
    doubt: Doubt,
    /// The header under which this node can supply the block itself.
    held: Option<SignedHeader>,

    flood: Option<Flood>,
    /// When another node's flood last came.
    flooded_at: Time,
    query_at: Time,
    queries_left: u8,

    askers: SlotSet,
    /// The askers that want the block for their own hosts, and so fetch it whether or not this node
    /// pulls from them.
    seekers: SlotSet,
    /// The askers whose last query has had no answer.
    unanswered: SlotSet,
    offer_at: Time,
    offers_left: u8,
    /// The neighbour that began to pull the block from this node, and when any neighbour last sent
    /// feedback on it.
    requested: Option<(Slot, Time)>,

    offers: Slots<Offer>,
    /// The neighbours that this node pulls from although they have to fetch the block first.
    upstream: SlotSet,
    /// When pulling began. Transfers are timed from then, since offers can begin new ones at will.
    pulling_since: Option<Time>,
    /// When pulling began, or a neighbour was last added to `upstream`.
    widened_at: Option<Time>,
}

impl Search {
    pub fn new(now: Time) -> Search {
        Search {
            farthest: 0,
            advanced_at: now,
            used_at: now,
            wanted_at: None,
            own: None,
            kept_place: None,
            lookup: Lookup::NotYet,
            looked_at: now,
            sure_at: now,
            doubt: Doubt::default(),
            held: None,
            flood: None,
            flooded_at: now,
            query_at: now,
            queries_left: 0,
            askers: SlotSet::default(),
            seekers: SlotSet::default(),
            unanswered: SlotSet::default(),
            offer_at: now,
            offers_left: REPEATS,
            requested: None,
            offers: Slots::default(),
            upstream: SlotSet::default(),
            pulling_since: None,
            widened_at: None,
        }
    }

    pub fn leave(&mut self, slot: Slot) {
        for set in [&mut self.askers, &mut self.seekers, &mut self.unanswered, &mut self.upstream] {
            set.remove(slot);
        }
        self.offers.remove(slot);
    }

    pub fn is_over(&self, now: Time) -> bool {
        self.own.is_none() && now - self.used_at >= KEPT_FOR
    }

    /// Whether an unfinished transfer of the block is of use. Queries alone keep none.
    pub fn needs_transfer(&self, now: Time) -> bool {
        let was_wanted = self.wanted_at.is_some_and(|at| now - at < KEPT_FOR);
        self.own.is_some() || (was_wanted && !self.is_held())
    }

    // ---- For the host ----

    pub fn wait(&self) -> Option<&Wait> {
        self.own.as_ref()
    }

    pub fn wait_mut(&mut self) -> Option<&mut Wait> {
        self.own.as_mut()
    }

    /// Begins the host's wait, in place of any inquiry's, or adds a call to it.
    pub fn begin_own(&mut self, now: Time, purpose: Purpose) {
        if let Some(wait) = self.own.as_mut().filter(|wait| wait.is_for_host()) {
            wait.add_call(now, purpose);
            if !matches!(self.lookup, Lookup::Running(_)) {
                self.lookup = Lookup::Due(None);
            }
        } else {
            let mut wait = Wait::new(now, self.kept_place.take().unwrap_or(now), purpose);
            if let Some(former) = self.own.take().filter(|_| !wait.may_deliver()) {
                wait.inherit_inquiry(former);
            }
            self.begin(wait);
        }
    }

    /// Begins an inquiry's wait, which is last in line, unless one that may deliver the block is under way.
    pub fn begin_unasked(&mut self, now: Time) {
        match &mut self.own {
            None => self.begin(Wait::new(now, Time::MAX, Purpose::Inquiry)),
            Some(wait) if wait.may_deliver() => {}
            Some(wait) => {
                wait.add_call(now, Purpose::Inquiry);
                if !matches!(self.lookup, Lookup::Running(_)) {
                    self.lookup = Lookup::Due(None);
                }
            }
        }
    }

    fn begin(&mut self, wait: Wait) {
        (self.own, self.flood, self.lookup) = (Some(wait), None, Lookup::Due(None));
        self.forget_offers();
    }

    /// An offer outlasts its holder, so a wait that later calls prolong must get them anew.
    pub fn renew_offers(&mut self, now: Time) {
        if self.best().is_some()
            && let Some(wait) = &mut self.own
            && wait.renew(now)
        {
            wait.record_doubt();
            self.forget_offers();
        }
    }

    fn forget_offers(&mut self) {
        (self.offers, self.upstream, self.pulling_since, self.widened_at) = Default::default();
    }

    pub fn is_for_host(&self) -> bool {
        self.own.as_ref().is_some_and(Wait::is_for_host)
    }

    /// Ends this node's wait, and returns whether the host was waiting. The search and its transfer are
    /// kept for [`KEPT_FOR`], in case the host asks again. So is its place in line, if it `keeps_place`.
    pub fn end_own(&mut self, now: Time, keeps_place: bool) -> bool {
        let Some(wait) = self.own.take() else { return false };
        (self.used_at, self.wanted_at) = (now, Some(now));
        self.kept_place = Some(wait.place()).filter(|&place| keeps_place && place != Time::MAX);
        wait.is_for_host()
    }

    /// Whether this node has no use for the block under a foreign header yet, because an admitted one `is_listed` or on offer.
    pub fn awaits_admitted(&self, now: Time, is_listed: bool) -> bool {
        let is_early = |wait: &Wait| now - wait.since().min(wait.place()) < ADMITTED_WITHIN;
        self.own.as_ref().is_some_and(is_early)
            && (is_listed || self.best().is_some_and(|best| !best.rank.is_foreign))
    }

    /// The greatest length that an offer gives for the block.
    pub fn offered_len(&self) -> Option<usize> {
        self.offers.values().map(|offer| offer.header.block_len()).max()
    }

    /// Whether a neighbour says that it holds the block. An offer that was passed on outlasts its holder.
    pub fn has_holder(&self) -> bool {
        self.offers.values().any(|offer| offer.rank.hops == 0)
    }

    // ---- This node's own copy ----

    pub fn needs_lookup(&self, now: Time) -> bool {
        (self.lookup == Lookup::NotYet || self.has_lapsed(now)) && self.held.is_none()
    }

    /// Whether the last lookup is too old to answer a query. A search can last for ever, and an archive may have returned.
    fn has_lapsed(&self, now: Time) -> bool {
        matches!(self.lookup, Lookup::Done | Lookup::Unanswered) && now - self.looked_at >= KEPT_FOR
    }

    /// Whether the store is to be asked now.
    pub fn begin_lookup(&mut self, now: Time) -> bool {
        let Lookup::Due(asker) = self.lookup else { return false };
        self.looked_at = now;
        let is_needed = self.held.is_none() || asker.is_none() && self.own.is_some();
        self.lookup = if is_needed { Lookup::Running(asker) } else { Lookup::NotYet };
        is_needed
    }

    /// The neighbour on whose behalf the store is being asked, if any.
    pub fn reader(&self) -> Option<Slot> {
        let Lookup::Running(asker) = self.lookup else { return None };
        asker
    }

    pub fn give_up_lookup(&mut self) {
        if matches!(self.lookup, Lookup::Running(_)) {
            self.lookup = Lookup::Unanswered;
        }
    }

    /// Records that the store has answered.
    pub fn end_lookup(&mut self) {
        if matches!(self.lookup, Lookup::Running(_)) {
            self.lookup = Lookup::Done;
            self.own.iter_mut().for_each(Wait::record_lookup);
        }
    }

    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    pub fn set_held(&mut self, header: Option<&SignedHeader>) {
        match (&self.held, header) {
            (None, Some(_)) => (self.unanswered, self.offers_left) = (self.askers, REPEATS),
            // The block has left memory, but may be in the store.
            (Some(_), None) if matches!(self.lookup, Lookup::Done | Lookup::Unanswered) => {
                self.lookup = Lookup::NotYet
            }
            _ => {}
        }
        self.held = header.cloned();
    }

    // ---- Queries ----

    pub fn is_flooded(&self) -> bool {
        self.flood.is_some()
    }

    pub fn has_askers(&self) -> bool {
        !self.askers.is_empty()
    }

    pub fn add_seeker(&mut self, slot: Slot) {
        self.seekers.insert(slot);
    }

    pub fn handle_query(&mut self, now: Time, slot: Slot, flood: Option<Flood>, may_look: bool) {
        self.askers.insert(slot);
        self.unanswered.insert(slot);
        if may_look {
            self.lookup = Lookup::Due(Some(slot));
        } else if self.has_lapsed(now) {
            self.lookup = Lookup::NotYet;
        }
        if flood.is_some() {
            (self.flood, self.queries_left, self.used_at) = (flood, REPEATS, now);
            self.flooded_at = now;
        }
    }

    pub fn send_queries(
        &mut self,
        now: Time,
        name: BlockName,
        (sign, unsigned): (impl FnOnce(u32) -> Option<Flood>, &mut Budget),
        links: &mut Links<'_>,
    ) {
        if now < self.query_at {
            return;
        }
        // Copies are left over while this node holds the block. Neighbours that have forgotten the flood would
        // charge its asker again for one.
        if now - self.flooded_at >= KEPT_FOR {
            self.queries_left = 0;
        }
        if let Some(wait) = self.own.as_mut().filter(|wait| wait.has_turn()) {
            if !wait.is_flooding(now) && self.lookup != Lookup::Done {
                return;
            }
            // Another's flood may be one that goes no further.
            self.flood = wait.flood(now, sign).or(self.flood.filter(|_| self.queries_left > 0));
        } else if self.queries_left == 0 || self.is_held() {
            return;
        }
        if self.flood.is_none() && !unsigned.take(now) {
            return;
        }
        self.queries_left = self.queries_left.saturating_sub(1);
        self.query_at = now + REPEAT_EVERY;
        let query = Frame::Query(Query { name, flood: self.flood });
        links.send_to_all(&query);
    }

    // ---- Doubts ----

    pub fn handle_doubt(&mut self, now: Time) {
        self.own.iter_mut().for_each(Wait::record_doubt);
        if self.is_flooded() {
            self.doubt.raise(now);
        }
    }

    /// Tells the askers if this node's store has not answered, or if a neighbour may have missed the query for a block
    /// that `is_old`, and so below this node's window. For newer blocks the witnesses answer.
    pub fn send_doubts(
        &mut self,
        now: Time,
        (name, is_old): (BlockName, bool),
        links: &mut Links<'_>,
    ) {
        if self.lookup == Lookup::Done || self.is_held() {
            self.sure_at = now;
        }
        let is_any_silent =
            || links.neighbours.iter().any(|(_, neighbour)| neighbour.is_silent(now));
        if now - self.sure_at >= LOOKS_WITHIN || is_old && self.is_flooded() && is_any_silent() {
            self.handle_doubt(now);
        }
        if !self.doubt.poll(now) || self.is_held() || self.best().is_some() {
            return;
        }
        for (slot, asker) in links.neighbours.iter().filter(|&(slot, _)| self.askers.contains(slot))
        {
            if links.allow_reply(now, slot) {
                links.send(asker.id, &Frame::Doubt { name, expected_ms: 0 });
            }
        }
    }

    // ---- Offers ----

    /// Whether an offer is wanted. One must rank better than the same neighbour's last, which
    /// bounds the signatures that a neighbour can have verified.
    pub fn takes_offer(&self, slot: Slot, rank: Rank) -> bool {
        (self.own.is_some() || self.is_flooded())
            && rank.hops < MAX_HOPS
            && self.offers.get(slot).is_none_or(|offer| rank < offer.rank)
    }

    pub fn knows(&self, header: &SignedHeader) -> bool {
        self.offers.values().any(|offer| offer.header == *header)
    }

    pub fn add_offer(&mut self, slot: Slot, offer: Offer) {
        // Whatever was passed on or tried for foreign headers must not delay one that the roster admits.
        if !offer.rank.is_foreign && self.best().is_some_and(|best| best.rank.is_foreign) {
            (self.unanswered, self.offers_left) = (self.askers, REPEATS);
            (self.upstream, self.pulling_since, self.widened_at) = Default::default();
        }
        self.offers.insert(slot, offer);
    }

    fn best(&self) -> Option<&Offer> {
        self.offers.values().min_by_key(|offer| offer.rank)
    }

    /// The generators of the offered headers, as far as they are known.
    pub fn generators(&self) -> impl Iterator<Item = &Bytes> {
        self.offers.values().filter_map(|offer| offer.generators.as_ref())
    }

    pub fn handle_generators(&mut self, slot: Slot, generators: &[u8]) {
        if let Some(offer) = self.offers.get_mut(slot)
            && offer.header.fields().names(generators)
        {
            offer.generators = Some(Bytes::copy_from_slice(generators));
        }
    }

    /// Asks for the generators that the roster lacks, of each neighbour whose offer names such.
    pub fn request_generators(&self, now: Time, links: &mut Links<'_>) {
        for (slot, offer) in self.offers.iter().filter(|(_, offer)| offer.generators.is_none()) {
            if let Some(neighbour) =
                links.neighbours.get(slot).filter(|_| links.allow_reply(now, slot))
            {
                links.send(neighbour.id, &Frame::GeneratorsRequest(offer.header.name()));
            }
        }
    }

    /// Whether this node may have offered a neighbour the block under this header.
    pub fn has_offered(&self, slot: Slot, tag: Tag) -> bool {
        let mut headers = self.held.iter().chain(self.offers.values().map(|offer| &offer.header));
        self.askers.contains(slot) && headers.any(|header| header.tag() == tag)
    }

    pub fn send_offers(&mut self, now: Time, links: &mut Links<'_>) {
        if self.held.is_none() && self.best().is_none() {
            return;
        }
        let mut to = std::mem::take(&mut self.unanswered);
        if self.offers_left > 0 && now >= self.offer_at {
            (to, self.offer_at) = (self.askers, now + REPEAT_EVERY);
            self.offers_left -= 1;
        }
        for (slot, neighbour) in links.neighbours.iter().filter(|&(slot, _)| to.contains(slot)) {
            if let Some((Rank { hops, .. }, header)) = self.offer_for(slot)
                && links.allow_reply(now, slot)
            {
                links.send(neighbour.id, &Frame::Offer { hops, header: header.as_bytes() });
            }
        }
    }

    /// What a neighbour is offered, by split horizon: nothing that came from it, and nothing if it is nearer to the
    /// block. A seeker gets an offer even then, since what it is near to may be a liar.
    fn offer_for(&self, slot: Slot) -> Option<(Rank, &SignedHeader)> {
        if let Some(header) = &self.held {
            return Some((Rank { is_foreign: false, hops: 0 }, header));
        }
        let others = self.offers.iter().filter(|&(other, _)| other != slot);
        let (_, best) = others.min_by_key(|(_, offer)| offer.rank)?;
        let rank = Rank { hops: best.rank.hops + 1, ..best.rank };
        let is_nearer = self.offers.get(slot).is_some_and(|offer| offer.rank < rank);
        (!is_nearer || self.seekers.contains(slot)).then_some((rank, &best.header))
    }

    // ---- Pulling ----

    pub fn record_progress(&mut self, now: Time, generations: usize) {
        if generations > self.farthest {
            (self.farthest, self.advanced_at) = (generations, now);
        }
    }

    pub fn record_request(&mut self, now: Time, slot: Slot) {
        if now - self.advanced_at < LONGEST_RELAY {
            self.requested = Some((self.relaying_for(now).unwrap_or(slot), now));
            (self.used_at, self.wanted_at) = (now, Some(now));
        }
    }

    /// The neighbour for which this node is pulling the block.
    pub fn relaying_for(&self, now: Time) -> Option<Slot> {
        let requested = self.requested.filter(|&(_, at)| now - at < RELAY_FOR && !self.is_held());
        requested.map(|(slot, _)| slot)
    }

    /// The neighbours to pull from: all that hold the block, and some that offer to fetch it.
    /// Whenever the block is late, the nearest of those that is not yet in use is added. If nothing
    /// comes, the host's search adds them all: most offers may lead to liars, and there is no time to
    /// try each. None is dropped, since an offer is only a neighbour's word.
    ///
    /// Every pull includes the seekers, which pass on what they have so far. Otherwise each of them
    /// would take the whole block through the uplink of the same holder.
    pub fn pulls(&mut self, now: Time, pace: Pace) -> Vec<Pull> {
        let is_own = self.own.as_ref().is_some_and(Wait::has_turn);
        if self.is_held() || !(is_own || self.relaying_for(now).is_some()) {
            return Vec::new();
        }
        if self.best().is_some_and(|best| best.rank.hops == 0) {
            self.widened_at.get_or_insert(now);
        }
        // Every node on a slow path sees it as slow, so only the node whose host asked tries
        // another. A relay does so only if nothing comes at all.
        let is_needed = if is_own {
            pace != Pace::OnCourse
        } else {
            pace == Pace::Still && self.upstream.len() < MAX_UPSTREAM
        };
        let wait = self.starts_within(pace == Pace::Still);
        let may_add = is_needed && self.widened_at.is_none_or(|at| now - at >= wait);
        if may_add {
            let adds_all = is_own && pace == Pace::Still && self.widened_at.is_some();
            let requester = self.relaying_for(now).filter(|_| !is_own);
            let mut untried: Vec<_> = (self.offers.iter())
                .filter(|&(slot, offer)| offer.rank.hops > 0 && !self.upstream.contains(slot))
                .map(|(slot, offer)| (offer.rank, slot))
                .collect();
            // The requester has tried its own way already.
            untried.sort_by_key(|&(rank, slot)| (Some(slot) == requester, rank));
            for (_, slot) in untried.into_iter().take(if adds_all { usize::MAX } else { 1 }) {
                self.upstream.insert(slot);
                self.widened_at = Some(now);
            }
        }
        let chosen = self
            .offers
            .iter()
            .filter(|&(slot, offer)| offer.rank.hops == 0 || self.upstream.contains(slot));
        let pull = |(slot, offer): (Slot, &Offer)| {
            let from = self.seekers.iter().chain([slot]).collect();
            let (header, generators) = (offer.header.clone(), offer.generators.clone()?);
            Some(Pull { header, generators, from, offerer: slot, hops: offer.rank.hops })
        };
        let pulls = chosen.filter_map(pull).collect();
        self.pulling_since = self.pulling_since.or(self.widened_at);
        pulls
    }

    /// How a transfer of the block is coming along. The time up to `waited_until` does not count.
    pub fn pace<B: Backend>(&self, now: Time, block: &Assembly<B>, waited_until: Time) -> Pace {
        let began = block.opened_at().min(self.pulling_since.unwrap_or(now)).max(waited_until);
        let done = (block.sources() - block.lacking()) as f32 / block.sources() as f32;
        let wait = self.starts_within(block.progress_at() <= block.opened_at());
        if block.is_own() || now - began < wait + DONE_WITHIN.mul_f32(done) {
            Pace::OnCourse
        } else if done > 0.0 && now - block.progress_at() < STARTS_WITHIN {
            Pace::Slow
        } else {
            Pace::Still
        }
    }

    /// How long the paths in use have to get going, if they are `silent` so far or not.
    fn starts_within(&self, silent: bool) -> Duration {
        if silent && self.upstream.is_empty() { HOLDER_STARTS_WITHIN } else { STARTS_WITHIN }
    }
}

/// How a block is coming along, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pace {
    /// Not begun, or behind schedule with no progress for [`STARTS_WITHIN`].
    Still,
    /// Moving, but behind schedule. Progress alone is not enough, because a hostile neighbour could
    /// keep up a trickle for ever.
    Slow,
    /// Nobody else need be asked.
    OnCourse,
}
