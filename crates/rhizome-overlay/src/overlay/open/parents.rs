//! Which of the nodes that its [search](super::search) finds an open follower takes as parents.
//!
//! It wants [`WANTED`], at different sites. Near ones are better, so it asks little of a parent only once it has gone
//! without for a while, and later swaps a far one for a much nearer one. Its oldest follower stays however far it is, which
//! keeps the mesh connected. Members' slots are scarce, so it takes a second member only if it finds nobody else.

use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rhizome_link::{Contact, PeerId, Time};
use tracing::warn;

use super::datagrams::{Nonce, Reply};
use super::search::{Found, Search};
use super::{Open, Overlay, Place};
use crate::overlay::DialReason;
use crate::roster::Roster;

const WANTED: usize = 4;
/// A node within this round trip is near enough at once.
const NEAR: Duration = Duration::from_millis(30);
/// A follower that has lacked parents for this long takes members beyond the first.
const ANY_MEMBER_AFTER: Duration = Duration::from_secs(3);
/// The pause between two steps of the search is this share of the time since the parents last changed.
const PAUSE_SHARE: u32 = 20;
const PAUSES: std::ops::RangeInclusive<Duration> =
    Duration::from_millis(90)..=Duration::from_secs(5);
/// A follower that is not up to date for this long replaces a parent. Each further wait is twice as long, since the
/// fault may be the witnesses'.
const STARVED_AFTER: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u8 = 3;

pub(super) struct Seeker {
    search: Search,
    step_at: Time,
    /// How many parents are up, and since when.
    linked: (usize, Time),
    lacking_since: Option<Time>,
    /// When the follower was last up to date, or replaced a parent because it was not, and how many it has replaced so.
    fed: (Time, u8),
}

impl Seeker {
    pub fn new(now: Time, own_key: [u8; 32]) -> Seeker {
        let search = Search::new(own_key);
        Seeker { search, step_at: now, linked: (0, now), lacking_since: None, fed: (now, 0) }
    }
}

impl Overlay {
    /// Says that this open follower is up to date on the witnesses' word, so its neighbours hide nothing from it.
    pub fn record_up_to_date(&mut self, now: Time) {
        if let Some(open) = &mut self.open {
            open.seeker.fed = (now, 0);
        }
    }

    pub(super) fn handle_reply(&mut self, now: Time, from: (SocketAddr, Nonce), reply: Reply<'_>) {
        let Some(open) = self.open.as_mut().filter(|open| open.seeks()) else { return };
        match reply {
            Reply::Cookie(cookie) => open.seeker.search.handle_cookie(now, from, cookie),
            Reply::Welcome(welcome) => {
                if let Some(found) = open.seeker.search.handle_welcome(now, from, welcome) {
                    self.dial_parent(now, found);
                }
                self.apply(now);
            }
            Reply::Page { .. } => {}
        }
        self.send_requests();
    }

    pub(super) fn review_parents(&mut self, now: Time) {
        let Some(open) = self.open.as_mut().filter(|open| open.seeks()) else { return };
        let linked = open.parents().filter(|place| place.is_up).count();
        let (seeker, wanted) = (&mut open.seeker, WANTED.min(open.parent_slots));
        if linked != seeker.linked.0 {
            (seeker.linked, seeker.step_at) = ((linked, now), now);
        }
        seeker.lacking_since = (linked < wanted).then(|| seeker.lacking_since.unwrap_or(now));
        if now < seeker.step_at && seeker.search.applications() == 0 {
            return;
        }
        seeker.search.handle_timeout(now);
        if now >= seeker.step_at {
            let longest = if linked == 0 { *PAUSES.end() / 5 } else { *PAUSES.end() };
            let pause = ((now - seeker.linked.1) / PAUSE_SHARE).clamp(*PAUSES.start(), longest);
            seeker.step_at = now + pause;
            self.step(now, linked < wanted);
            self.drop_parent(now, linked);
            self.apply(now);
        }
        self.send_requests();
    }

    /// Tries a lead, and often a new start as well.
    fn step(&mut self, now: Time, is_lacking: bool) {
        let Overlay { open: Some(open), pool, rng, .. } = self else { return };
        let (search, roster) = (&mut open.seeker.search, pool.roster());
        (0..1 + usize::from(is_lacking)).for_each(|_| search.step(now, rng));
        if !is_lacking && rng.random_ratio(3, 4) {
            return;
        }
        let start = match rng.random_range(0..4) {
            0 => open.settings.bootstrap.as_ref().and_then(|all| all.choose(rng)).copied(),
            1 if !open.places.is_empty() => open.places.choose(rng).map(|place| place.peer.1),
            _ => {
                let member = roster.ids().nth(rng.random_range(0..roster.len()));
                member.and_then(|member| pool.contact(member).addresses.iter().choose(rng))
            }
        };
        if let Some(address) = start {
            search.start_at(now, address, rng);
        }
    }

    /// Drops a parent if there is one too many, or if the follower is starved.
    fn drop_parent(&mut self, now: Time, linked: usize) {
        let Some(open) = &mut self.open else { return };
        let (fed_at, replaced) = open.seeker.fed;
        if now - fed_at > STARVED_AFTER * (1 << replaced) {
            open.seeker.fed = (now, MOST_DOUBLINGS.min(replaced + 1));
            open.seeker.search.clear();
            let oldest = open.parents().min_by_key(|place| !Roster::is_stranger(place.id)).copied();
            if let Some(oldest) = oldest.filter(|_| linked >= WANTED) {
                warn!("this follower is not up to date: replacing a parent");
                open.strangers.shun(oldest.peer, now + STARVED_AFTER);
                self.close_open(now, oldest.id, "it brought no word of the witnesses");
            }
        } else if let Some(id) = worst(open).filter(|_| linked > WANTED).map(|place| place.id) {
            self.close_open(now, id, "displaced by a better link");
        }
    }

    /// Applies for the best slot that the follower has a use for.
    fn apply(&mut self, now: Time) {
        let Some(open) = &self.open else { return };
        let pending = open.seeker.search.applications();
        let taken = open.parents().count() + pending;
        if taken >= open.parent_slots {
            return;
        }
        let lacking_for = open.seeker.lacking_since.map(|since| now - since);
        let has_member = open.parents().any(|place| !Roster::is_stranger(place.id));
        let worst_rtt = worst(open).and_then(|place| place.parent_rtt).unwrap_or_default();
        let is_wanted = |found: &Found| {
            let is_member = self.member_of(found).is_some();
            let is_first_member = is_member && !has_member && pending == 0;
            match lacking_for.filter(|_| taken < WANTED) {
                Some(waited) => {
                    found.rtt <= NEAR + waited / 10
                        && (!is_member || is_first_member || waited >= ANY_MEMBER_AFTER)
                }
                None if is_member => is_first_member && found.rtt <= NEAR,
                None => found.rtt * 2 + NEAR / 3 < worst_rtt,
            }
        };
        let usable = open.seeker.search.vacancies().filter(is_wanted);
        let best = usable.filter(|found| self.may_dial(now, found)).min_by_key(|found| found.rtt);
        if let (Some(best), Some(open)) = (best, &mut self.open) {
            open.seeker.search.apply(now, best.peer.1);
        }
    }

    fn member_of(&self, found: &Found) -> Option<PeerId> {
        self.pool.roster().find_link_key(&found.peer.0)
    }

    fn may_dial(&self, now: Time, found: &Found) -> bool {
        self.open.as_ref().is_some_and(|open| {
            open.may_link(now, found.peer, open.parents())
                && !self.pins.has_link_key(self.pool.roster(), &found.peer.0)
                && self.member_of(found).is_none_or(|member| !open.cut_off.contains(&member))
        })
    }

    fn dial_parent(&mut self, now: Time, found: Found) {
        let (member, may_dial) = (self.member_of(&found), self.may_dial(now, &found));
        let Some(open) = self.open.as_mut().filter(|_| may_dial) else { return };
        if open.parents().count() < open.parent_slots {
            let Found { peer: peer @ (link_key, address), rtt } = found;
            let id = member.unwrap_or_else(|| open.name(peer));
            let contact = Contact { peer: id, addresses: address.into(), link_key };
            if self.endpoint.dial(now, &contact, DialReason::Plain as u8) {
                open.places.push(Place {
                    id,
                    peer,
                    parent_rtt: Some(rtt),
                    is_up: false,
                    since: now,
                });
            }
        }
    }

    fn send_requests(&mut self) {
        let Some(open) = &mut self.open else { return };
        for (to, request) in std::mem::take(&mut open.seeker.search.requests) {
            open.queue(to, request);
        }
    }
}

/// The parent that the follower would rather do without: a second member, or else the farthest follower but the oldest.
fn worst(open: &Open) -> Option<&Place> {
    let (followers, members) = open
        .parents()
        .filter(|place| place.is_up)
        .partition::<Vec<&Place>, _>(|place| Roster::is_stranger(place.id));
    let spare = if members.len() > 1 { &members[..] } else { followers.get(1..)? };
    spare.iter().copied().max_by_key(|place| place.parent_rtt)
}
