//! Links with strangers: nodes that are in no roster, and that nobody has pinned.
//!
//! An *open follower* [searches](search) for [`parents`], which are members or other open followers. To each parent it
//! is a *guest*. Between two followers blocks flow both ways, whichever dialled, so the followers form a mesh of their
//! own that hangs from the members by a few links each.
//!
//! Invariants:
//! - Guests have only the slots that the settings set aside, so none displaces a member or a parent.
//! - A member sends to no address that a stranger has named, and dials no stranger.
//! - A key gets a handshake only after its sender has proved its address and been granted a slot.

mod datagrams;
mod door;
mod fetch;
mod parents;
mod search;
mod sites;
mod strangers;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rhizome_link::{Addresses, Budget, Contact, Event, PeerId, Route, Sending, Time};
use tracing::info;

pub(super) use self::datagrams::is_open;
pub use self::datagrams::{MAX_REFERRALS, Referral, Reply, Request, Welcome};
use self::door::{Answer, Door};
pub use self::fetch::{FetchFault, RosterDigest, RosterFetch};
use self::parents::Seeker;
use self::sites::share_site;
use self::strangers::{Known, Strangers};
use super::{Beacon, MAX_NEIGHBOURS, Overlay, Role, SHUN_TIME, is_silent};
use crate::roster::{Roster, Standing};

/// The slots that an open follower keeps for its parents, with one to change them by.
const PARENT_SLOTS: usize = 5;
/// The most guests of a member, which leaves it eight slots for members.
const MOST_AT_MEMBER: usize = 4;
/// How long a slot is kept for a stranger that has yet to dial.
const GRANT_LASTS: Duration = Duration::from_secs(3);
/// The newest of several guests gives way after this long, so that those who came first cannot keep every slot.
const LEASE: Duration = Duration::from_secs(300);
const MAX_QUEUED: usize = 256;

/// How a node deals with strangers. By default it does not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Openness {
    /// With this, a node that is not in the roster is an open follower. It looks for parents at these addresses, and at
    /// the members'.
    pub bootstrap: Option<Vec<SocketAddr>>,
    /// How many strangers the node serves. By default none, but an open follower serves the [most](Self::most_guests).
    pub followers: Option<usize>,
}

impl Openness {
    /// Whether a node of this standing is an open follower.
    pub fn seeks(&self, standing: Standing) -> bool {
        standing == Standing::Follower && self.bootstrap.is_some()
    }

    /// The most strangers that a node of this standing can serve beside so many pins.
    pub fn most_guests(&self, standing: Standing, pins: usize) -> usize {
        match standing {
            Standing::Public => MOST_AT_MEMBER.min(MAX_NEIGHBOURS.saturating_sub(pins)),
            _ if self.seeks(standing) => (MAX_NEIGHBOURS - PARENT_SLOTS).saturating_sub(pins),
            _ => 0,
        }
    }

    /// How many it does serve.
    pub fn guests(&self, standing: Standing, pins: usize) -> usize {
        let usual = if self.seeks(standing) { usize::MAX } else { 0 };
        self.followers.unwrap_or(usual).min(self.most_guests(standing, pins))
    }
}

/// A slot that is given to a guest or a parent.
#[derive(Clone, Copy)]
struct Place {
    id: PeerId,
    peer: Known,
    /// This node has dialled the peer, and measured this round trip.
    parent_rtt: Option<Duration>,
    is_up: bool,
    since: Time,
}

pub(super) struct Open {
    settings: Openness,
    own_key: [u8; 32],
    /// This node's standing when the slots were last set aside.
    standing: Standing,
    guest_slots: usize,
    parent_slots: usize,
    /// Oldest first.
    places: Vec<Place>,
    strangers: Strangers,
    /// The members that are cut off. A follower's pool has no members to ban.
    cut_off: Vec<PeerId>,
    /// Each costs a handshake, and an id must not come round while a job still names it.
    grants: Budget,
    door: Door,
    seeker: Seeker,
    outbox: VecDeque<(Route, Vec<u8>)>,
}

impl Open {
    pub fn slots(&self) -> usize {
        self.guest_slots + self.parent_slots
    }

    pub fn seeks(&self) -> bool {
        self.parent_slots > 0
    }

    pub fn has_vacancy(&self) -> bool {
        self.guests().count() < self.guest_slots
    }

    /// The stranger with this key, if it may dial now.
    pub fn admit(&self, link_key: &[u8; 32], from: SocketAddr) -> Option<Contact> {
        let place = self.guests().find(|place| !place.is_up && place.peer == (*link_key, from))?;
        // With no listed address, the handshake draws on no ration of the members'.
        Some(Contact { peer: place.id, addresses: Addresses::default(), link_key: *link_key })
    }

    pub fn poll_sending(&mut self, out: &mut Vec<u8>) -> Option<Sending> {
        let (route, datagram) = self.outbox.pop_front()?;
        out.extend_from_slice(&datagram);
        Some(Sending { is_expendable: true, ..Sending::single(route, datagram.len()) })
    }

    fn guests(&self) -> impl DoubleEndedIterator<Item = &Place> + Clone {
        self.places.iter().filter(|place| place.parent_rtt.is_none())
    }

    fn parents(&self) -> impl Iterator<Item = &Place> + Clone {
        self.places.iter().filter(|place| place.parent_rtt.is_some())
    }

    fn place(&self, id: PeerId) -> Option<Place> {
        self.places.iter().find(|place| place.id == id).copied()
    }

    /// Whether a peer is new to this node, and neither refused nor at the site of one of the `others`.
    fn may_link<'a>(
        &self,
        now: Time,
        peer @ (key, address): Known,
        mut others: impl Iterator<Item = &'a Place>,
    ) -> bool {
        key != self.own_key
            && self.places.iter().all(|place| place.peer.0 != key)
            && !others.any(|place| share_site(place.peer.1, address))
            && !self.strangers.refuses(now, peer)
    }

    fn name(&mut self, stranger: Known) -> PeerId {
        self.strangers.name(stranger, |id| self.places.iter().all(|place| place.id != id))
    }

    fn queue(&mut self, to: impl Into<Route>, datagram: Vec<u8>) {
        if self.outbox.len() < MAX_QUEUED {
            self.outbox.push_back((to.into(), datagram));
        }
    }
}

impl Overlay {
    /// Opens an overlay that has not started yet to strangers. Call [`with_pins`](Self::with_pins) next.
    pub fn with_openness(mut self, now: Time, settings: &Openness) -> Self {
        if settings.bootstrap.is_some() || settings.followers > Some(0) {
            let own_key = self.pool.roster().member(self.me).link_key;
            self.open = Some(Box::new(Open {
                settings: settings.clone(),
                own_key,
                standing: self.pool.roster().standing(self.me),
                guest_slots: 0,
                parent_slots: 0,
                places: Vec::new(),
                strangers: Strangers::default(),
                cut_off: Vec::new(),
                grants: Budget::per_second(4, MAX_NEIGHBOURS as u32),
                door: Door::new(rand::RngExt::random(&mut self.rng)),
                seeker: Seeker::new(now, own_key),
                outbox: VecDeque::new(),
            }));
        }
        self
    }

    /// Whether this node is in no roster, and finds its neighbours by itself.
    pub fn is_open_follower(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.seeks())
    }

    /// The link key of a stranger that is or lately was a neighbour. It has no other name.
    pub fn stranger_key(&self, id: PeerId) -> Option<[u8; 32]> {
        Some(self.open.as_ref()?.strangers.get(id)?.0)
    }

    /// Sets slots aside for strangers, by the roster and the pins in force.
    pub(super) fn reserve_open_slots(&mut self) {
        let Some(open) = &mut self.open else { return };
        let (roster, pins) = (self.pool.roster(), self.pins.peers().count());
        open.standing = roster.standing(self.me);
        open.guest_slots = open.settings.guests(open.standing, pins);
        let seeks = open.settings.seeks(open.standing);
        open.parent_slots = if seeks { PARENT_SLOTS.min(MAX_NEIGHBOURS - pins) } else { 0 };
        open.door.set_roster(roster);
    }

    /// Ends the open links that a new roster or new pins have no place for, before the slots are set aside anew.
    pub(super) fn close_outdated(&mut self, now: Time) {
        let Some(open) = &self.open else { return };
        let (roster, pins) = (self.pool.roster(), self.pins.peers().count());
        let standing = roster.standing(self.me);
        let is_outdated = |place: &&Place| {
            standing != open.standing
                || open.places.len() + pins > MAX_NEIGHBOURS
                || self.pins.admit(roster, &place.peer.0).is_some()
                || roster.find_link_key(&place.peer.0)
                    != Some(place.id).filter(|&id| !Roster::is_stranger(id))
        };
        let excess = open.guests().skip(open.settings.guests(standing, pins));
        let outdated = open.places.iter().filter(is_outdated).chain(excess);
        for id in Vec::from_iter(outdated.map(|place| place.id)) {
            self.close_open(now, id, "the roster or the pins changed");
        }
    }

    pub(super) fn handle_open_datagram(&mut self, now: Time, from: Route, datagram: &[u8]) {
        let Some(open) = &mut self.open else { return };
        if let Some((nonce, reply)) = Reply::parse(datagram) {
            return self.handle_reply(now, (from.remote, nonce), reply);
        }
        let Some((nonce, request)) = Request::parse(datagram).filter(|_| open.guest_slots > 0)
        else {
            return;
        };
        let reply = match open.door.answer(now, from.remote, request, self.pool.roster()) {
            None => return,
            Some(Answer::Reply(reply)) => reply.to_vec(nonce),
            Some(Answer::Welcome(applicant)) => {
                let is_granted = applicant.is_some_and(|key| self.grant(now, (key, from.remote)));
                let Some(welcome) = self.welcome(now, from.remote, is_granted) else { return };
                Reply::Welcome(welcome).to_vec(nonce)
            }
        };
        if let Some(open) = &mut self.open {
            open.queue(from, reply);
        }
    }

    /// Keeps a slot for a stranger, if it may have one.
    fn grant(&mut self, now: Time, stranger @ (key, address): Known) -> bool {
        let (Some(open), roster) = (&mut self.open, self.pool.roster()) else { return false };
        if open.admit(&key, address).is_some() {
            return true;
        }
        let is_listed =
            roster.find_link_key(&key).is_some() || self.pins.has_link_key(roster, &key);
        let expired = lease_holder(open, now).filter(|_| !open.has_vacancy());
        let has_room = open.has_vacancy() || expired.is_some();
        if is_listed
            || !has_room
            || !open.may_link(now, stranger, open.guests())
            || !open.grants.take(now)
        {
            return false;
        }
        let id = open.name(stranger);
        open.places.push(Place { id, peer: stranger, parent_rtt: None, is_up: false, since: now });
        if let Some(expired) = expired {
            self.close_open(now, expired, "its lease is over");
        }
        true
    }

    fn welcome(&self, now: Time, to: SocketAddr, is_granted: bool) -> Option<Welcome> {
        let open = self.open.as_ref()?;
        let referrals = open.places.iter().rev().filter_map(|place| {
            let (link, beacon) = (self.endpoint.stats(place.id)?, self.endpoint.beacon(place.id)?);
            let has_vacancy = Roster::is_stranger(place.id) && Beacon::from(beacon).has_vacancy;
            let address = link.path.address;
            (address != to && sites::may_refer(to, address))
                .then_some(Referral { address, has_vacancy })
        });
        let mut referrals = Vec::from_iter(referrals);
        referrals.sort_by_key(|referral| !referral.has_vacancy);
        referrals.truncate(MAX_REFERRALS);
        let has_vacancy = open.has_vacancy() || lease_holder(open, now).is_some();
        Some(Welcome { link_key: open.own_key, has_vacancy, is_granted, referrals })
    }

    /// Takes an event of the links if it is of an open one, and returns whether it was.
    pub(super) fn handle_open_event(&mut self, now: Time, event: Event) -> bool {
        let Some(open) = &mut self.open else { return false };
        let (Event::Up { peer, .. }
        | Event::Down { peer, .. }
        | Event::DialFailed { peer, .. }
        | Event::Echo { peer, .. }) = event;
        let place = open.places.iter_mut().find(|place| place.id == peer);
        if place.is_none() && !Roster::is_stranger(peer) {
            return false;
        }
        match (event, place) {
            (Event::Echo { .. }, _) => {}
            (Event::Up { .. }, Some(place)) if !place.is_up => {
                (place.is_up, place.since) = (true, now);
                let role = if open.standing == Standing::Public { Role::Guest } else { Role::Open };
                let address = place.peer.1;
                self.neighbours.add(peer, role);
                info!(%address, ?role, "gained a neighbour");
                self.introduce(peer);
                self.trace_link(now, peer, 1.0, "it became a neighbour");
            }
            _ => self.close_open(now, peer, "the link ended"),
        }
        true
    }

    /// Lets unused grants lapse, and goes on with the search for parents.
    pub(super) fn review_open(&mut self, now: Time) {
        let Some(open) = &self.open else { return };
        let lapsed = open.guests().find(|place| !place.is_up && now - place.since > GRANT_LASTS);
        if let Some(&Place { id, .. }) = lapsed {
            self.close_open(now, id, "it never dialled");
        }
        self.review_parents(now);
    }

    pub(super) fn set_open_ban(&mut self, now: Time, peer: PeerId) {
        let Some(open) = &mut self.open else { return };
        match open.strangers.get(peer) {
            Some(stranger) => open.strangers.ban(now, stranger),
            None if open.cut_off.contains(&peer) => {}
            None => open.cut_off.push(peer),
        }
        // The stranger may have come back under another id while its piece was being checked.
        let key = open.strangers.get(peer).map(|stranger| stranger.0);
        let place = open.places.iter().find(|place| place.id == peer || Some(place.peer.0) == key);
        if let Some(&Place { id, .. }) = place {
            self.close_open(now, id, "it is cut off for a bad piece");
        }
    }

    pub(super) fn lift_open_ban(&mut self, peer: PeerId) {
        if let Some(open) = &mut self.open {
            open.cut_off.retain(|&member| member != peer);
        }
    }

    /// Drops a useless neighbour if its link is an open one, and returns whether it is. A follower keeps its last.
    pub(super) fn shun_open(&mut self, now: Time, peer: PeerId) -> bool {
        let Some(open) = &mut self.open else { return false };
        let Some(place) = open.place(peer) else { return false };
        if !open.seeks() || self.neighbours.all().count() > 1 {
            if !is_silent(&self.endpoint, now, peer) {
                open.strangers.shun(place.peer, now + SHUN_TIME);
            }
            self.close_open(now, peer, "it was of no use");
        }
        true
    }

    fn close_open(&mut self, now: Time, peer: PeerId, why: &'static str) {
        if let Some(open) = &mut self.open {
            open.places.retain(|place| place.id != peer);
        }
        self.endpoint.close(now, peer);
        self.remove(now, peer, why);
        self.next_review = now;
    }

    /// Where such a stranger was when it got its slot.
    pub fn stranger_address(&self, id: PeerId) -> Option<SocketAddr> {
        Some(self.open.as_ref()?.strangers.get(id)?.1)
    }
}

/// The guest whose [`LEASE`] is over.
fn lease_holder(open: &Open, now: Time) -> Option<PeerId> {
    let newest = open.guests().next_back().filter(|_| open.guest_slots > 1)?;
    (now - newest.since >= LEASE).then_some(newest.id)
}
