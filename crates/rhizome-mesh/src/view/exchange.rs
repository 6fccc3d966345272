//! Reads each neighbour's [logs](super::log) page by page, and asks one neighbour for each report that is news.
//!
//! The asker repeats whatever is lost, and sets the pace. So a node that starts among thousands takes their reports over
//! a minute or two, and no neighbour can make it verify faster.
//!
//! Invariants:
//! - A neighbour's offer of a report never displaces another's, and holds it up for one [`ANSWER_WITHIN`] at a time.
//! - A neighbour has at most one offer for each member and lane.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rhizome_link::{Budget, PeerId, Time};
use rhizome_multicast::slot::{Slot, Slots};
use rhizome_overlay::{Roster, Standing};
use rhizome_wire::wire::{KeyPrefix, Lane, ReportList, ReportRequest};

use super::log::Log;

/// The pause that each verified signature earns. At 40 a second they take 0.4 % of a core.
const REST_PER_CHECK: Duration = Duration::from_millis(25);
/// The same while a live block passes, when only addresses are asked for.
const REST_IN_A_BLOCK: Duration = Duration::from_millis(100);
/// The most reports that one review asks for, in each lane and in both.
const WANTED_AT_ONCE: [usize; 2] = [4, 8];
/// A request and its answer each wait for a keepalive, and may cross the world.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// An offer is given up after so many requests. At 30 % loss each way, one in 50,000 is.
const MAX_TRIES: u8 = 16;
/// A request for a page is repeated this often. It may be lost, and a neighbour with no news does not answer.
const RENEW_EVERY: Duration = Duration::from_millis(400);
/// The most places that one page covers, those that it leaves out included.
const MAX_PLACES: usize = 256;

/// A neighbour says that it has a report which this node lacks.
struct Offer {
    member: PeerId,
    serial: u64,
    tries: u8,
    asked_at: Option<Time>,
}

/// How far this node has read one of a neighbour's logs.
#[derive(Default)]
struct Reading {
    through: u32,
    ask_at: Time,
    /// The next page has been asked for. No other is read.
    is_awaited: bool,
    /// The start of the first page with a key that the roster lacks. The next roster may have it.
    unknown_from: Option<u32>,
    /// Oldest first.
    offers: Vec<Offer>,
}

struct Partner {
    peer: PeerId,
    /// By lane. A follower's logs are not read.
    readings: Option<[Reading; 2]>,
    /// For each lane, the place after which the neighbour waits for a page.
    awaits: [Option<u32>; 2],
    requests: Budget,
}

pub(super) struct Exchange {
    partners: Slots<Partner>,
    /// When each report that is on its way was last asked for.
    asked: BTreeMap<PeerId, Time>,
    rest_until: Time,
    must_wait: bool,
    rng: SmallRng,
}

impl Exchange {
    pub fn new(seed: [u8; 32]) -> Exchange {
        Exchange {
            partners: Slots::default(),
            asked: BTreeMap::new(),
            rest_until: Time::ZERO,
            must_wait: false,
            rng: SmallRng::from_seed(seed),
        }
    }

    pub fn join(&mut self, slot: Slot, peer: PeerId, is_source: bool) {
        let (readings, requests) = (is_source.then(Default::default), Budget::per_second(12, 12));
        self.partners.insert(slot, Partner { peer, readings, awaits: [None; 2], requests });
    }

    pub fn leave(&mut self, slot: Slot) {
        self.partners.remove(slot);
    }

    pub fn handle_roster(&mut self, roster: &Roster) {
        let readings = self.partners.values_mut().flat_map(|partner| &mut partner.readings);
        for reading in readings.flatten() {
            reading.through = reading.unknown_from.take().unwrap_or(reading.through);
            reading.offers.retain(|offer| roster.standing(offer.member) != Standing::Follower);
        }
    }

    /// Returns whether the request is within the neighbour's ration.
    pub fn handle_request(&mut self, now: Time, from: Slot, request: &ReportRequest) -> bool {
        let Some(partner) = self.partners.get_mut(from) else { return false };
        for (awaits, after) in partner.awaits.iter_mut().zip(request.after) {
            *awaits = after.or(*awaits);
        }
        partner.requests.take(now)
    }

    /// The pages that neighbours wait for.
    pub fn poll_pages(&mut self, log: &Log, roster: &Roster) -> Vec<(PeerId, ReportList)> {
        let mut pages = Vec::new();
        for (slot, Partner { peer, awaits, .. }) in self.partners.iter_mut() {
            let page = Lane::ALL.into_iter().find_map(|lane| {
                let page = page(log, (lane, awaits[lane as usize]?), (slot, *peer), roster)?;
                awaits[lane as usize] = None;
                Some(page)
            });
            pages.extend(page.map(|page| (*peer, page)));
        }
        pages
    }

    pub fn handle_list(
        &mut self,
        now: Time,
        from: Slot,
        list: &ReportList,
        log: &mut Log,
        (me, roster): (PeerId, &Roster),
    ) {
        let Some(readings) = self.readings(from) else { return };
        let reading = &mut readings[list.lane as usize];
        if !reading.is_awaited || list.after != reading.through || list.through <= list.after {
            return;
        }
        (reading.through, reading.ask_at, reading.is_awaited) = (list.through, now, false);
        for (key, serial) in &list.entries {
            let Some(member) = roster.find_prefix(key) else {
                readings[list.lane as usize].unknown_from.get_or_insert(list.after);
                continue;
            };
            log.record_holder(from, member, *serial);
            if log.lacks(member, *serial) {
                // Nobody takes this node's next report until it knows the number of its last.
                let lane = if member == me { Lane::Moves } else { list.lane };
                let offers = &mut readings[lane as usize].offers;
                match offers.iter_mut().find(|offer| offer.member == member) {
                    Some(offer) => offer.serial = *serial,
                    None => {
                        offers.push(Offer { member, serial: *serial, tries: 0, asked_at: None })
                    }
                }
            }
        }
    }

    /// Whether this neighbour was asked for the member's report. It may answer once.
    pub fn take_answer(&mut self, from: Slot, member: PeerId) -> bool {
        let readings = self.readings(from).into_iter().flatten();
        let offers = readings.flat_map(|reading| &mut reading.offers);
        let asked = offers.filter(|offer| offer.member == member);
        asked.filter_map(|offer| offer.asked_at.take()).count() > 0
    }

    /// Tells the log which neighbours have offered a member's report, once that is held.
    pub fn record_holders(&self, member: PeerId, log: &mut Log) {
        for (slot, partner) in self.partners.iter() {
            let offers = partner.readings.iter().flatten().flat_map(|reading| &reading.offers);
            for offer in offers.filter(|offer| offer.member == member) {
                log.record_holder(slot, member, offer.serial);
            }
        }
    }

    /// Records that a member's report is being verified.
    pub fn record_check(&mut self, now: Time, member: PeerId) {
        let rest = if self.must_wait { REST_IN_A_BLOCK } else { REST_PER_CHECK };
        self.rest_until = self.rest_until.max(now - ANSWER_WITHIN / 2) + rest;
        self.asked.remove(&member);
    }

    /// The requests that are due. If ordinary reports `must_wait`, none is asked for.
    pub fn poll_requests(
        &mut self,
        now: Time,
        must_wait: bool,
        log: &Log,
        roster: &Roster,
    ) -> Vec<(PeerId, ReportRequest)> {
        self.must_wait = must_wait;
        self.asked.retain(|_, at| now - *at < ANSWER_WITHIN);
        let sources = self.partners.values_mut().filter_map(|partner| {
            Some((partner.peer, partner.readings.as_mut()?, ReportRequest::default()))
        });
        let mut sources = Vec::from_iter(sources);
        sources.shuffle(&mut self.rng);
        let mut wanted = 0;
        for lane in 0..if must_wait { 1 } else { Lane::ALL.len() } {
            let most = if now >= self.rest_until { WANTED_AT_ONCE[lane] } else { 0 };
            for (_, readings, request) in &mut sources {
                let reading = &mut readings[lane];
                request.after[lane] = reading.poll_page(now, log);
                for offer in &mut reading.offers {
                    if wanted >= most || request.wanted.len() == ReportRequest::MAX_WANTED {
                        break;
                    } else if !self.asked.contains_key(&offer.member) && offer.poll_try(now, log) {
                        self.asked.insert(offer.member, now);
                        request.wanted.push(prefix(roster, offer.member));
                        wanted += 1;
                    }
                }
            }
        }
        let requests = sources.into_iter().map(|(peer, _, request)| (peer, request));
        requests.filter(|(_, request)| *request != ReportRequest::default()).collect()
    }

    fn readings(&mut self, slot: Slot) -> Option<&mut [Reading; 2]> {
        self.partners.get_mut(slot)?.readings.as_mut()
    }
}

impl Reading {
    /// Drops the offers that are of no more use, and returns the place to read on from if that is due.
    fn poll_page(&mut self, now: Time, log: &Log) -> Option<u32> {
        self.offers
            .retain(|offer| offer.tries <= MAX_TRIES && log.lacks(offer.member, offer.serial));
        // The offers of members that are over their rations must not hold up the rest of the log.
        let open = self.offers.iter().filter(|offer| log.takes(now, offer.member, offer.serial));
        if now < self.ask_at || open.count() >= ReportList::MAX_ENTRIES {
            return None;
        }
        (self.ask_at, self.is_awaited) = (now + RENEW_EVERY, true);
        Some(self.through)
    }
}

impl Offer {
    /// Whether to ask for the report now. A neighbour that has not answered leaves the next turn to the others.
    fn poll_try(&mut self, now: Time, log: &Log) -> bool {
        let is_due = self.asked_at.is_none_or(|at| now - at >= ANSWER_WITHIN * 3 / 2)
            && log.takes(now, self.member, self.serial);
        if is_due {
            (self.tries, self.asked_at) = (self.tries + 1, Some(now));
        }
        is_due
    }
}

/// The page of a lane after some place, if there is one. It leaves out what the reader has listed itself. The first
/// names the reader's own report, wherever that is.
fn page(
    log: &Log,
    (lane, after): (Lane, u32),
    (slot, reader): (Slot, PeerId),
    roster: &Roster,
) -> Option<ReportList> {
    let mut page = ReportList { lane, after, through: after, entries: Vec::new() };
    if let Some(own) = log.get(reader).filter(|_| after == 0) {
        page.entries.push((prefix(roster, reader), own.serial));
    }
    for (place, member, held) in log.after(lane, after).take(MAX_PLACES) {
        if page.entries.len() == ReportList::MAX_ENTRIES {
            break;
        } else if !held.holders.contains(slot) {
            page.entries.push((prefix(roster, member), held.serial));
        }
        page.through = place;
    }
    (page.through > after).then_some(page)
}

fn prefix(roster: &Roster, member: PeerId) -> KeyPrefix {
    let key = roster.member(member).key;
    std::array::from_fn(|at| key[at])
}
