//! How a packet reaches a member: straight, or through the neighbours of either end.
//!
//! A hidden member speaks only to its neighbours, and one behind a closed NAT hears only those that it has spoken
//! to. Each welcome names its sender's neighbours, so a node that greets everyone learns who can relay to whom.
//!
//! Invariants:
//! - A hidden member sends only to the addresses of its links.
//! - A relay cannot read the packet. It has a link with the member before it or after it, and with both if it is hidden.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use rhizome_link::{Addresses, Budget, DirectHead, Dropped, PeerId, Route, Sending, Time};
use rhizome_overlay::{PublicKey, Standing};

use super::copies::{self, Seen};
use super::packet::{HELLO_LEN, Label, MAX_NAMED, Packet, ShortKey};
use super::relays::{Relays, ShortKeys, short_key};
use super::whereabouts::{Tokens, Whereabouts};
use crate::messages::Messages;
use crate::neighbourhood::Neighbourhood;
use crate::settings::Settings;

/// The most datagrams that wait for the socket. More are dropped, as the network might have.
const MAX_QUEUED: usize = 4096;
/// By how many ways through relays each hello seeks a member: all of those between two with two sentries each.
const RELAYS_TRIED: usize = 4;

/// What the votes need of the rest of the node.
pub struct Surroundings<'a> {
    pub config: &'a Settings,
    pub around: &'a Neighbourhood,
    pub messages: &'a mut Messages,
    /// A member's listed addresses.
    pub locate: &'a dyn Fn(PeerId) -> Addresses,
}

impl Surroundings<'_> {
    pub(super) fn is_public(&self, peer: PeerId) -> bool {
        self.config.roster.standing(peer) == Standing::Public
    }

    /// Whether votes go to this peer and come from it.
    pub(super) fn is_member(&self, peer: PeerId) -> bool {
        self.config.roster.standing(peer) != Standing::Follower
            && !self.around.scores.is_cut_off(peer)
    }

    pub(super) fn find(&self, key: [u8; 32]) -> Result<PeerId, Dropped> {
        let peer = self.config.roster.find(&PublicKey(key));
        peer.filter(|&peer| self.is_member(peer)).ok_or(Dropped::Stranger)
    }

    /// Every other member.
    pub(super) fn others(&self) -> Vec<PeerId> {
        let ids = self.config.roster.ids();
        ids.filter(|&peer| peer != self.around.me && self.is_member(peer)).collect()
    }

    /// The members that this node relays to.
    pub(super) fn named_neighbours(&self) -> Vec<ShortKey> {
        let members = self.neighbours().filter(|&peer| self.is_member(peer));
        members.map(|peer| self.short_key(peer)).take(MAX_NAMED).collect()
    }

    /// Whether only relays can reach a member.
    pub(super) fn needs_relay(&self, peer: PeerId) -> bool {
        !(self.is_public(self.around.me) && self.is_public(peer)) && self.link(peer).is_none()
    }

    /// A way without its first relay, if this node can dial the second. A hidden member seeks a public one through a
    /// sentry and a neighbour of that member, and the way back needs only the sentry.
    pub(super) fn shortened(&self, way: Way) -> Way {
        match way {
            Way::Through(relays) if relays.get(1).is_some_and(|&next| !self.needs_relay(next)) => {
                Relays::NONE.followed_by(&relays[1..]).map_or(way, Way::Through)
            }
            _ => way,
        }
    }

    fn neighbours(&self) -> impl Iterator<Item = PeerId> {
        self.around.neighbours.iter().map(|(_, neighbour)| neighbour.id)
    }

    fn short_key(&self, peer: PeerId) -> ShortKey {
        short_key(&self.config.roster, peer)
    }

    /// A relay's packet with a datagram in it.
    fn wrap(&self, relays: Relays, datagram: &[u8]) -> Vec<u8> {
        let relays = &Vec::from_iter(relays.iter().map(|&relay| self.short_key(relay)));
        Packet::Relay { relays, datagram }.to_vec()
    }

    /// Whether a way has other relays than sentries.
    fn is_along_pins(&self, relays: Relays) -> bool {
        relays.iter().any(|&relay| !self.is_public(relay))
    }

    /// How many [`copies`] go to the `next` member of a way. Without a link to it, they go by the mean of the others.
    fn copies_to(&self, next: PeerId, relays: Relays) -> usize {
        if !self.is_along_pins(relays) {
            return 1;
        }
        let links = self.around.neighbours.iter().map(|(_, to)| (to.id, to.link.loss_out));
        let mean = || {
            links.clone().map(|(_, loss)| loss).sum::<f32>() / links.clone().count().max(1) as f32
        };
        copies::count(links.clone().find(|&(id, _)| id == next).map_or_else(mean, |(_, loss)| loss))
    }

    fn link(&self, peer: PeerId) -> Option<Route> {
        let path = self.around.neighbours.get(self.around.neighbours.slot_of(peer)?)?.link.path;
        Some(Route { remote: path.address, local: path.source })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Straight,
    /// Through one relay or more.
    Through(Relays),
}

/// What a packet is, which decides where it may go.
#[derive(Clone, Copy)]
pub enum Cargo<'a> {
    Hello(Label),
    /// A welcome or receipts, which may go to the source of what they answer.
    Answer(&'a [u8]),
    /// Anything else, which needs a proven address.
    Other(&'a [u8]),
}

/// What is known of a member as the other end of a hop.
struct Hop {
    whereabouts: Whereabouts,
    /// Whom it says that it relays to.
    neighbours: Vec<PeerId>,
    /// It has named a hidden member.
    has_led_on: bool,
    /// How many ways to it have been tried.
    turn: usize,
    /// What this node relays for it, whatever the others send.
    relayed: Budget,
    /// The same if it is hidden, and this node its sentry. All its votes come this way.
    relayed_as_sentry: Budget,
    seen: Seen,
}

impl Default for Hop {
    fn default() -> Hop {
        Hop {
            whereabouts: Whereabouts::default(),
            neighbours: Vec::new(),
            has_led_on: false,
            turn: 0,
            relayed: Budget::per_second(64, 256),
            relayed_as_sentry: Budget::per_second(16_384, 65_536),
            seen: Seen::default(),
        }
    }
}

pub struct Ways {
    tokens: Tokens,
    short_keys: ShortKeys,
    hops: BTreeMap<PeerId, Hop>,
    /// For the members that have used up their own rations.
    relayed: Budget,
    outbox: VecDeque<(Sending, Vec<u8>)>,
}

impl Ways {
    /// `secret` must be fresh.
    pub fn new(secret: [u8; 32]) -> Ways {
        let relayed = Budget::per_second(4096, 4096);
        Ways {
            tokens: Tokens(secret),
            short_keys: ShortKeys::default(),
            hops: BTreeMap::new(),
            relayed,
            outbox: VecDeque::new(),
        }
    }

    /// Records the source of a packet of `len` bytes that is no replay.
    pub fn record_source(&mut self, now: Time, from: PeerId, route: Route, len: usize) {
        self.whereabouts(from).record_source(now, route, len);
    }

    /// See [`Whereabouts::record_move`].
    pub fn record_move(&mut self, now: Time, of: PeerId, answered: Addresses) {
        if let Some(hop) = self.hops.get_mut(&of) {
            hop.whereabouts.record_move(now, answered);
        }
    }

    /// Takes in the label of a welcome that has come straight, from a member whose `ticket` this node has. A token
    /// in it proves an address. Returns the label without the token.
    pub fn redeem(
        &mut self,
        now: Time,
        (from, ticket): (PeerId, u64),
        label: Label,
        node: &Surroundings<'_>,
    ) -> Label {
        let listed = (node.locate)(from).iter().map(Route::from);
        for route in self.whereabouts(from).routes().chain(listed) {
            let plain = label.masked(self.tokens.of(from, route.remote, label.stamp));
            if [ticket, 0].contains(&plain.session.ticket) {
                self.whereabouts(from).record_proof(now, route, Time::from_nanos(label.stamp));
                return plain;
            }
        }
        label
    }

    /// Returns whether this is the first time that the member names a hidden one.
    pub fn record_neighbours(
        &mut self,
        of: PeerId,
        named: &[ShortKey],
        node: &Surroundings<'_>,
    ) -> bool {
        if named.is_empty() {
            return false;
        }
        let found = named.iter().filter_map(|key| self.short_keys.find(&node.config.roster, key));
        let hop = self.hops.entry(of).or_default();
        hop.neighbours = found.collect();
        let leads_on = hop.neighbours.iter().any(|&id| !node.is_public(id));
        leads_on && !std::mem::replace(&mut hop.has_led_on, true)
    }

    /// The relays that a packet names.
    pub fn find(&mut self, named: &[ShortKey], node: &Surroundings<'_>) -> Result<Relays, Dropped> {
        named.iter().try_fold(Relays::NONE, |relays, key| {
            let next =
                self.short_keys.find(&node.config.roster, key).filter(|&id| node.is_member(id));
            relays.followed_by(&[next.ok_or(Dropped::Stranger)?]).ok_or(Dropped::Malformed)
        })
    }

    pub fn send(
        &mut self,
        now: Time,
        (to, way): (PeerId, Way),
        cargo: Cargo<'_>,
        node: &mut Surroundings<'_>,
    ) {
        let Way::Through(relays) = way else {
            return self.send_straight(now, to, cargo, node);
        };
        let packet = match cargo {
            Cargo::Hello(label) => &Packet::Hello(label).to_vec(),
            Cargo::Answer(packet) | Cargo::Other(packet) => packet,
        };
        let Some(datagram) = node.messages.seal(to, packet, node.config) else { return };
        let wrapped = &node.wrap(relays, &datagram);
        let count = if let Cargo::Other(_) = cargo { 1 } else { node.copies_to(relays[0], relays) };
        let cargo = match cargo {
            Cargo::Answer(_) => Cargo::Answer(wrapped),
            Cargo::Hello(_) | Cargo::Other(_) => Cargo::Other(wrapped),
        };
        (0..count).for_each(|_| self.send_straight(now, relays[0], cargo, node));
    }

    /// Sends a hello to a member's listed addresses, and by the next few ways through relays.
    pub fn seek(&mut self, now: Time, to: PeerId, label: Label, node: &mut Surroundings<'_>) {
        let (me, hello) = (node.around.me, Cargo::Hello(label));
        let (exits, entries) = (self.exits(node), self.entries(to, node));

        self.send_straight(now, to, hello, node);
        // From now on the listed addresses are tried, until the member is heard again.
        self.whereabouts(to).record_silence();
        for attempt in 0..RELAYS_TRIED {
            let turn = &mut self.hops.entry(to).or_default().turn;
            *turn = turn.wrapping_add(1);
            // Members start at different places, which spreads them over the relays.
            let pick = |among: &[Relays], turn: usize| {
                let place = turn.wrapping_add((me.0 + to.0) as usize).checked_rem(among.len());
                place.map(|place| among[place])
            };
            let relays = match (pick(&exits, *turn / entries.len().max(1)), pick(&entries, *turn)) {
                (_, Some(entry)) if !node.needs_relay(entry[0]) => Some(entry),
                (Some(exit), _) if attempt < exits.len().min(2) && node.is_public(to) => Some(exit),
                // Two chains of hidden members may meet at one sentry.
                (Some(exit), Some(entry)) if exit.last() == entry.first() => {
                    exit.followed_by(&entry[1..])
                }
                (Some(exit), Some(entry)) => exit.followed_by(&entry),
                _ => None,
            };
            if let Some(relays) = relays.filter(|relays| !relays.contains(&to)) {
                self.send(now, (to, Way::Through(relays)), hello, node);
            }
        }
    }

    /// The ways from a hidden node to the nearest public members, each of which ends its way.
    fn exits(&self, node: &Surroundings<'_>) -> Vec<Relays> {
        let sentries = node.neighbours().filter(|&id| node.is_public(id));
        let sentries = Vec::from_iter(sentries.filter_map(|sentry| Relays::of([sentry])));
        if node.is_public(node.around.me) {
            return Vec::new();
        } else if !sentries.is_empty() {
            return sentries;
        }
        let neighbours_of = |id| match self.hops.get(&id) {
            _ if id == node.around.me => node.neighbours().collect(),
            Some(hop) => hop.neighbours.clone(),
            None => Vec::new(),
        };
        let mut exits = chains_from(node.around.me, neighbours_of, node);
        exits.retain(|exit| exit.last().is_some_and(|&last| node.is_public(last)));
        exits
    }

    /// The ways that others claim to have to a member. Each begins at a public member or at a neighbour of this node.
    fn entries(&self, to: PeerId, node: &Surroundings<'_>) -> Vec<Relays> {
        let claimants_of = |id| {
            let claims = self.hops.iter().filter(|(_, hop)| hop.neighbours.contains(&id));
            claims.map(|(&claimant, _)| claimant).collect()
        };
        let entries = chains_from(to, claimants_of, node).into_iter().map(Relays::reversed);
        entries.filter(|entry| node.is_public(entry[0]) || node.link(entry[0]).is_some()).collect()
    }

    /// Whether `from` has just handed over the same datagram, as one of several [`copies`].
    pub fn is_copy(
        &mut self,
        (from, relays): (PeerId, Relays),
        datagram: &[u8],
        node: &Surroundings<'_>,
    ) -> bool {
        node.is_along_pins(relays) && !self.hops.entry(from).or_default().seen.insert(datagram)
    }

    /// Passes on a datagram between two others, which `from` has handed over.
    pub fn relay(
        &mut self,
        now: Time,
        (from, relays): (PeerId, Relays),
        (head, datagram): (DirectHead, &[u8]),
        node: &mut Surroundings<'_>,
    ) -> Result<(), Dropped> {
        let (sender, addressee) = (node.find(head.from)?, node.find(head.to)?);
        let place = relays.iter().position(|&id| id == node.around.me).ok_or(Dropped::Stranger)?;
        let (before, next) = (&relays[..place], *relays.get(place + 1).unwrap_or(&addressee));
        let links = [from, next].map(|end| node.link(end).is_some());
        if from != *before.last().unwrap_or(&sender)
            || relays.iter().filter(|&&id| node.is_public(id)).count() > 2
        {
            return Err(Dropped::Malformed);
        } else if !node.is_public(node.around.me) && links != [true; 2] {
            return Err(Dropped::Stranger);
        } else if links == [false; 2] {
            return Err(Dropped::NoSession);
        }
        let hop = self.hops.entry(from).or_default();
        let own = if node.is_public(from) || !links[0] {
            &mut hop.relayed
        } else {
            &mut hop.relayed_as_sentry
        };
        let wanted = 0..node.copies_to(next, relays);
        let allowed = wanted.take_while(|_| own.take(now) || self.relayed.take(now)).count();
        if allowed == 0 {
            return Err(Dropped::Overload);
        }
        let packet = node.wrap(relays, datagram);
        (0..allowed).for_each(|_| self.send_straight(now, next, Cargo::Other(&packet), node));
        Ok(())
    }

    pub fn has_queued(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub fn poll_transmit(&mut self) -> Option<(Sending, Vec<u8>)> {
        self.outbox.pop_front()
    }

    pub fn whereabouts(&mut self, of: PeerId) -> &mut Whereabouts {
        &mut self.hops.entry(of).or_default().whereabouts
    }

    fn send_straight(
        &mut self,
        now: Time,
        to: PeerId,
        cargo: Cargo<'_>,
        node: &mut Surroundings<'_>,
    ) {
        if node.needs_relay(to) || to == node.around.me || self.outbox.len() >= MAX_QUEUED {
            return;
        }
        let whereabouts = self.whereabouts(to);
        if let Some(route) = node.link(to) {
            whereabouts.record_proof(now, route, now);
            self.queue(now, (to, route.remote), cargo, node);
        } else if let Cargo::Hello(_) = cargo {
            for address in whereabouts.take_hello(now, (node.locate)(to), HELLO_LEN) {
                self.queue(now, (to, address), cargo, node);
            }
        } else if let Cargo::Answer(packet) = cargo
            && let Some(source) = whereabouts.take_credit(packet.len())
        {
            self.queue(now, (to, source), cargo, node);
        } else {
            self.challenge(now, to, node);
            if let Some(address) = self.whereabouts(to).proven() {
                self.queue(now, (to, address), cargo, node);
            }
        }
    }

    /// Asks a member to prove its address, if that is due.
    pub fn challenge(&mut self, now: Time, to: PeerId, node: &mut Surroundings<'_>) {
        if self.whereabouts(to).take_challenge(now, || (node.locate)(to)) {
            self.send_straight(now, to, Cargo::Hello(Label::of_challenge(now)), node);
        }
    }

    fn queue(
        &mut self,
        now: Time,
        (to, address): (PeerId, SocketAddr),
        cargo: Cargo<'_>,
        node: &mut Surroundings<'_>,
    ) {
        let packet = match cargo {
            Cargo::Hello(label) => {
                &Packet::Hello(label.masked(self.tokens.of(to, address, label.stamp))).to_vec()
            }
            Cargo::Answer(packet) | Cargo::Other(packet) => packet,
        };
        let Some(datagram) = node.messages.seal(to, packet, node.config) else { return };
        let whereabouts = self.whereabouts(to);
        let known = whereabouts.routes().find(|route| route.remote == address);
        if let Some(route) = node.link(to).or(known.filter(|_| whereabouts.is_heard(now))) {
            self.outbox.push_back((Sending::single(route, datagram.len()), datagram));
        } else if let Some(route) = node.messages.routes(now, to, address.into()).next() {
            // The kernel charges the socket for 3 s for each datagram to a dead host of its own subnet.
            let sending = Sending { is_expendable: true, ..Sending::single(route, datagram.len()) };
            self.outbox.push_back((sending, datagram));
        }
    }
}

/// A breadth-first search, which goes on only from hidden members. Gives the members after `start` on each way.
fn chains_from(
    start: PeerId,
    next_to: impl Fn(PeerId) -> Vec<PeerId>,
    node: &Surroundings<'_>,
) -> Vec<Relays> {
    let (mut chains, mut seen) = (Vec::new(), BTreeSet::from([start, node.around.me]));
    let mut queue = VecDeque::from([(start, Relays::NONE)]);
    while let Some((last, chain)) = queue.pop_front() {
        for next in next_to(last).into_iter().filter(|&next| node.is_member(next)) {
            let Some(longer) = chain.followed_by(&[next]).filter(|_| !seen.contains(&next)) else {
                continue;
            };
            chains.push(longer);
            if !node.is_public(next) {
                seen.insert(next);
                queue.push_back((next, longer));
            }
        }
    }
    chains
}
