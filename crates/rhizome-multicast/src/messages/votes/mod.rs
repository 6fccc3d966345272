//! Votes, and a consensus's other messages, from any member to any other.
//!
//! They travel in [direct datagrams](crate::messages), which need no link. `docs/protocol.md` has the format.
//!
//! Invariants:
//! - A vote is delivered at most once, and no clock of the day or disk has a part in that.
//! - Until a vote is sent, a request is forwarded or a packet arrives, this keeps nothing, sets no timer and sends nothing.

mod copies;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod gauge;
mod greetings;
mod inbound;
mod outbound;
mod packet;
mod ration;
mod relays;
mod shards;
mod share;
#[cfg(test)]
mod tests;
mod vote;
mod ways;
mod whereabouts;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::{Budget, DirectHead, Dropped, PeerId, Sending, Time, ip_overhead};
use rhizome_overlay::PublicKey;

pub use self::greetings::LEADERS_GREETED;
use self::greetings::{Greeting, Greetings};
use self::inbound::Inbound;
use self::outbound::{Lane, Outbound};
use self::packet::{Label, Packet, ShortKey};
use self::ration::Ration;
use self::relays::Relays;
use self::shards::{Shape, Shards};
use self::share::Share;
pub use self::vote::{MAX_COMMITTEE, MAX_VOTE_LEN, Topic, Vote, VoteCounters, VoteError};
pub use self::ways::Surroundings;
use self::ways::{Cargo, Way, Ways};
use crate::messages::{Direct, ReplyPath};

const LANES: [Lane; 2] = [Lane::Small, Lane::Coded];
/// The members' allowances for doubtful parts are together the uplink divided by this.
const DOUBTFUL_DIVISOR: u64 = 16;
/// The most votes that wait for the driver, which takes them in every turn.
const MAX_ARRIVED: usize = 4096;
/// How often a node that seeks a member asks a committee's worth of members for their neighbours, after a first few times.
const CANVASS_EVERY: Duration = Duration::from_secs(3);
const FIRST_CANVASSES: u32 = 8;
/// The least time between those first few.
const CANVASS_GAP: Duration = Duration::from_millis(200);
/// How often a member that is reached through relays is tried straight again.
const STRAIGHTEN_EVERY: Duration = Duration::from_secs(1);

/// What this node keeps for one member that it exchanges votes with.
struct Voter {
    inbound: Inbound,
    /// [`Inbound::needed`], as of its last part.
    needed: usize,
    outbound: Outbound,
    /// The way by which the member has answered.
    way: Way,
    /// The way by which its own packets come, and their answers go.
    way_back: Way,
    straighten_at: Time,
    welcomes: Budget,
    /// How often a sign of life may restart the search for it.
    hurries: Budget,
    greeting: Option<Greeting>,
    /// Until when it counts as a leader, which all members seek at once.
    leads_until: Time,
    /// Its entry in each lane's agenda, or [`Time::MAX`].
    due: [Time; LANES.len()],
}

impl Voter {
    /// A guess at the loss on the way, from that of this node's `links`. Loss compounds at a relay. A committee's gauges
    /// soon learn that, but a leader may get one vote in hours.
    fn prior_loss(&self, now: Time, links: f32) -> f32 {
        if self.way != Way::Straight && now < self.leads_until {
            1.0 - (1.0 - links).powi(2)
        } else {
            links
        }
    }

    /// Whether parts have just failed by these relays. Those may pass on hellos alone, so others get their chance first.
    fn has_failed_by(&self, now: Time, way: Way) -> bool {
        self.outbound.is_newly_lost(now) && way == self.way && way != Way::Straight
    }
}

pub struct Votes {
    started: Time,
    rng: StdRng,
    voters: BTreeMap<PeerId, Voter>,
    ways: Ways,
    /// For each lane, who has something due and when. Hellos and receipts count as small.
    agenda: [BTreeSet<(Time, PeerId)>; LANES.len()],
    /// For votes to all, and to each single member.
    rations: BTreeMap<Option<PeerId>, Ration>,
    shares: [Share; LANES.len()],
    /// For packets that call for a reply or a relay, and that anyone could have replayed.
    stale: Budget,
    canvasses: Budget,
    canvass_at: Time,
    /// How many members all canvasses have greeted. Each goes on where the last has ended.
    canvassed: usize,
    greetings: Greetings,
    arrived: VecDeque<Vote>,
    /// The sum of the voters' `needed`.
    needed: usize,
    pub counters: VoteCounters,
}

impl Votes {
    /// `seed` must be fresh and secret.
    pub fn new(now: Time, seed: &[u8; 32]) -> Votes {
        Votes {
            started: now,
            rng: StdRng::from_seed(blake3::derive_key("rhizome 1 votes", seed)),
            voters: BTreeMap::new(),
            ways: Ways::new(blake3::derive_key("rhizome 1 address tokens", seed)),
            agenda: Default::default(),
            rations: BTreeMap::new(),
            shares: Default::default(),
            stale: Budget::per_second(2000, 500),
            canvasses: Budget::new(CANVASS_EVERY, FIRST_CANVASSES),
            canvass_at: Time::ZERO,
            canvassed: 0,
            greetings: Greetings::default(),
            arrived: VecDeque::new(),
            needed: 0,
            counters: VoteCounters::default(),
        }
    }

    /// Takes on a vote for one member, or for all the others.
    pub fn send(
        &mut self,
        now: Time,
        to: Option<&PublicKey>,
        (topic, data): (&Topic, &[u8]),
        node: &Surroundings<'_>,
    ) -> Result<(), VoteError> {
        let shape = Shape::of(topic, data).ok_or(VoteError::TooLarge)?;
        let members = node.config.roster.len();
        if !node.is_member(node.around.me) {
            return Err(VoteError::NotMember);
        } else if to.is_none() && members > MAX_COMMITTEE {
            return Err(VoteError::LargeCommittee(members));
        }
        let to = to.map(|key| node.find(key.0)).transpose().or(Err(VoteError::UnknownMember))?;
        let addressees = to.map_or_else(|| node.others(), |one| vec![one]);

        // Small votes get half of the uplink and coded ones a quarter, so blocks always have the rest.
        let (lane, divisor) = (Lane::of(shape), if shape.is_coded() { 4 } else { 2 });
        let uplink = node.around.congestion.uplink_rate();
        let share = &mut self.shares[lane as usize];
        share.set_rate(now, uplink / divisor);
        let ration = self.rations.entry(to).or_insert_with(Ration::for_sending);
        if share.is_in_debt(now) || !ration.take(now, shape) {
            return Err(VoteError::OverRation);
        }
        if to.is_some_and(|to| node.config.roster.member(to).producer) {
            self.greetings.record_vote_to_producer(now);
        }
        if to == Some(node.around.me) {
            self.deliver(node.config.identity.key(), (topic.clone(), Bytes::copy_from_slice(data)));
            return Ok(());
        }
        let loss = node.around.neighbours.mean_loss_out();
        let shards = Arc::new(Shards::new(shape, topic, data));
        for peer in addressees {
            self.counters.sent += 1;
            let voter = self.voter(peer);
            let (prior_loss, outbound) = (voter.prior_loss(now, loss), &mut voter.outbound);
            outbound.allow_doubtful(now, uplink / DOUBTFUL_DIVISOR / members as u64);
            outbound.push(now, Arc::clone(&shards), prior_loss);
            let first_round = outbound.take_unpaid();
            self.shares[lane as usize].charge(now, first_round);
            self.schedule(now, peer);
        }
        Ok(())
    }

    /// Takes in a direct datagram that [is for the votes](Direct::is_for_votes).
    pub fn handle_direct(&mut self, now: Time, direct: &Direct, node: &mut Surroundings<'_>) {
        if let Err(reason) = self.handle_packet(now, direct, Way::Straight, node) {
            node.messages.counters.count(reason);
        }
    }

    /// Passes a neighbour's datagram to [`Messages::handle_forward`](super::Messages::handle_forward). A member chooses its
    /// listed addresses, so a forwarded request needs the same proof of one as the votes' own packets do.
    pub fn handle_forward(
        &mut self,
        now: Time,
        forward: (PeerId, &[u8]),
        node: &mut Surroundings<'_>,
    ) -> Option<Direct> {
        let mut unlinked = None;
        let locate = |to| {
            unlinked = Some(to);
            self.ways.whereabouts(to).take_forward(now, (node.locate)(to))
        };
        let reply = node.messages.handle_forward(now, forward, locate, node.config, node.around);
        if let Some(to) = unlinked {
            self.ways.challenge(now, to, node);
        }
        reply
    }

    /// Says where a member that has moved has just answered, so that no vote has to seek it first.
    pub fn handle_move(&mut self, now: Time, member: PeerId, answered: rhizome_link::Addresses) {
        self.ways.record_move(now, member, answered);
    }

    pub fn poll_vote(&mut self) -> Option<Vote> {
        self.arrived.pop_front()
    }

    /// When [`poll_transmit`](Self::poll_transmit) next has something, if the uplink has room.
    pub fn poll_timeout(&self) -> Time {
        let due = |lane: Lane| self.first_due(lane).max(self.shares[lane as usize].ready_at());
        LANES.into_iter().map(due).fold(Time::MAX, Time::min)
    }

    fn first_due(&self, lane: Lane) -> Time {
        self.agenda[lane as usize].first().map_or(Time::MAX, |&(at, _)| at)
    }

    /// The next datagram. Unless the uplink `has_room`, that is only a welcome or what this node relays.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        has_room: bool,
        node: &mut Surroundings<'_>,
    ) -> Option<(Sending, Vec<u8>)> {
        loop {
            if let Some((sending, datagram)) = self.ways.poll_transmit() {
                self.counters.datagrams += 1;
                self.counters.bytes += (datagram.len() + ip_overhead(sending.route.remote)) as u64;
                return Some((sending, datagram));
            }
            let is_due = |&lane: &Lane| {
                let is_idle = self.first_due(lane) > now;
                let share = &mut self.shares[lane as usize];
                if is_idle {
                    share.record_idle(now);
                }
                has_room && !is_idle && share.ready_at() <= now
            };
            let lane = LANES.into_iter().find(is_due)?;
            let (_, peer) = self.agenda[lane as usize].pop_first()?;
            self.voter(peer).due[lane as usize] = Time::MAX;
            self.serve(now, peer, lane, node);
            self.schedule(now, peer);
        }
    }

    /// Whether any datagram may be waiting or planned.
    #[inline]
    pub fn has_work(&self) -> bool {
        self.ways.has_queued() || self.agenda.iter().any(|lane| !lane.is_empty())
    }

    /// Sends a member the most pressing packet that is due in a lane.
    fn serve(&mut self, now: Time, peer: PeerId, lane: Lane, node: &mut Surroundings<'_>) {
        let Some(voter) = self.voters.get_mut(&peer) else { return };
        let are_members = node.is_member(peer) && node.is_member(node.around.me);
        voter.outbound.expire(if are_members { now } else { Time::MAX });
        let (way, way_back) = (voter.way, voter.way_back);
        let prior_loss = voter.prior_loss(now, node.around.neighbours.mean_loss_out());

        if let Some(receipts) = voter.inbound.poll_receipts(now) {
            self.ways.send(now, (peer, way_back), Cargo::Answer(&receipts.to_vec()), node);
        } else if let Some(label) = voter.outbound.poll_hello(now) {
            let (hello, is_lost) = (Cargo::Hello(label), voter.outbound.is_lost(now));
            // Such a leader would have greeted this node. So it is down, and all members would canvass each other in vain.
            let is_down = now < voter.leads_until && node.is_public(peer);
            if way_back != Way::Straight {
                self.ways.send(now, (peer, way_back), hello, node);
            }
            if is_lost || node.needs_relay(peer) {
                self.ways.seek(now, peer, label, node);
                if (is_lost && !is_down) || (way_back == Way::Straight && !node.is_public(peer)) {
                    self.canvass(now, node);
                }
            } else {
                self.ways.send(now, (peer, Way::Straight), hello, node);
            }
        } else if let Some((part, cost)) = voter.outbound.poll_part(now, lane, prior_loss) {
            let share = &mut self.shares[lane as usize];
            share.charge(now, voter.outbound.take_unpaid());
            share.record_part(now, cost);
            self.ways.send(now, (peer, way), Cargo::Other(&part), node);
            if way != Way::Straight && now >= voter.straighten_at {
                voter.straighten_at = now + STRAIGHTEN_EVERY;
                self.greet(now, peer, node);
            }
        } else {
            self.serve_greeting(now, peer, node);
        }
    }

    fn greet(&mut self, now: Time, peer: PeerId, node: &mut Surroundings<'_>) {
        let hello = Cargo::Hello(self.voter(peer).outbound.label(now));
        self.ways.send(now, (peer, Way::Straight), hello, node);
    }

    /// Greets the members that some known way leads to, up to [`MAX_COMMITTEE`], to learn whom each relays to.
    fn canvass(&mut self, now: Time, node: &mut Surroundings<'_>) {
        if now < self.canvass_at || !self.canvasses.take(now) {
            return;
        }
        self.canvass_at = now + CANVASS_GAP;
        let mut members = node.others();
        if members.len() > MAX_COMMITTEE {
            // Nodes begin at different places, so that no member is greeted by all at once.
            let first = (node.around.me.0 as usize + self.canvassed) % members.len();
            members.rotate_left(first);
            members.truncate(MAX_COMMITTEE);
            self.canvassed += MAX_COMMITTEE;
        }
        for peer in members {
            if node.needs_relay(peer) {
                let label = self.voter(peer).outbound.label(now);
                self.ways.seek(now, peer, label, node);
            } else {
                self.greet(now, peer, node);
            }
        }
    }

    fn handle_packet(
        &mut self,
        now: Time,
        direct: &Direct,
        way: Way,
        node: &mut Surroundings<'_>,
    ) -> Result<(), Dropped> {
        let (from, packet) = (direct.from, Packet::parse(&direct.frame).ok_or(Dropped::Malformed)?);
        let is_challenge = matches!(packet, Packet::Hello(label) | Packet::Welcome(label, _) if label.is_of_challenge());
        if !is_challenge && !node.is_member(node.around.me) {
            return Err(Dropped::Stranger);
        }
        if let (Way::Straight, ReplyPath::Direct { route, .. }) = (way, direct.path) {
            self.ways.record_source(now, from, route, direct.frame.len());
            node.messages.record_reply(from);
        }
        let outcome = match packet {
            Packet::Relay { .. } if way != Way::Straight => Err(Dropped::Malformed),
            Packet::Relay { relays, datagram } => {
                let relays = self.ways.find(relays, node)?;
                self.handle_relay(now, direct, (relays, datagram), node)
            }
            Packet::Hello(label) => {
                let neighbours = if is_challenge { Vec::new() } else { node.named_neighbours() };
                self.welcome(now, (direct, way), (label, neighbours), node)
            }
            Packet::Part(label, _) if !self.voter(from).inbound.admit(now, label.session) => {
                self.welcome(now, (direct, way), (label, Vec::new()), node)
            }
            Packet::Part(..) if self.arrived.len() >= MAX_ARRIVED => Err(Dropped::Overload),
            Packet::Part(label, part) => {
                let needed_by_others = self.needed - self.voter(from).needed;
                let voter = self.voter(from);
                voter.inbound.window = shards::window(needed_by_others, node.config.roster.len());
                let taken = voter.inbound.handle_part(now, label.stamp, part);
                if taken.is_ok() {
                    voter.way_back = way;
                }
                voter.needed = voter.inbound.needed();
                self.needed = needed_by_others + voter.needed;
                if let Ok(Some(vote)) = &taken {
                    self.deliver(node.config.roster.member(from).key, vote.clone());
                }
                taken.map(drop)
            }
            Packet::Welcome(mut label, welcome) => {
                if way == Way::Straight {
                    let ticket = self.voter(from).outbound.ticket();
                    label = self.ways.redeem(now, (from, ticket), label, node);
                }
                let is_ticket_new = welcome.ticket != label.session.ticket;
                if (is_ticket_new || !self.voter(from).has_failed_by(now, way))
                    && self.handle_answer(now, (from, way), label, node)
                {
                    self.voter(from).outbound.handle_welcome(now, &welcome);
                    // A canvass finds only one more member of a chain, and loss spoils many.
                    if self.ways.record_neighbours(from, &welcome.neighbours, node) {
                        self.canvasses = Budget::new(CANVASS_EVERY, FIRST_CANVASSES);
                    }
                }
                Ok(())
            }
            Packet::Receipts(label, receipts) => {
                self.handle_answer(now, (from, way), label, node);
                self.counters.confirmed +=
                    self.voter(from).outbound.handle_receipts(label, &receipts);
                Ok(())
            }
        };
        self.schedule(now, from);
        outcome
    }

    fn handle_relay(
        &mut self,
        now: Time,
        outer: &Direct,
        (relays, datagram): (Relays, &[u8]),
        node: &mut Surroundings<'_>,
    ) -> Result<(), Dropped> {
        let head =
            DirectHead::parse(datagram).filter(|head| !head.is_reply).ok_or(Dropped::Malformed)?;
        if self.ways.is_copy((outer.from, relays), datagram, node) {
            Ok(())
        } else if node.find(head.to)? == node.around.me {
            if relays.last() != Some(&outer.from) {
                return Err(Dropped::Malformed);
            }
            // Nothing is ever sent to the source of a relayed packet.
            let arrival = (SocketAddr::from(([0; 4], 0)).into(), head, datagram);
            let inner = node.messages.take(now, arrival, node.config, node.around)?;
            self.handle_packet(now, &inner, Way::Through(relays.reversed()), node)
        } else if outer.may_be_replayed() && !self.stale.take(now) {
            Err(Dropped::Replayed)
        } else {
            self.ways.relay(now, (outer.from, relays), (head, datagram), node)
        }
    }

    /// Tells a member which ticket to use.
    fn welcome(
        &mut self,
        now: Time,
        (asking, way): (&Direct, Way),
        (label, neighbours): (Label, Vec<ShortKey>),
        node: &mut Surroundings<'_>,
    ) -> Result<(), Dropped> {
        let is_coming_leader = self.greetings.is_coming(now, asking.from);
        let voter = self.voter(asking.from);
        let welcome = voter.inbound.welcome(now, label, neighbours);
        if asking.may_be_replayed() {
            self.stale.take(now).then_some(()).ok_or(Dropped::Replayed)?;
        } else {
            voter.welcomes.take(now).then_some(()).ok_or(Dropped::Overload)?;
            voter.way_back = way;
            if voter.outbound.is_lost(now) && voter.hurries.take(now) {
                voter.outbound.hurry();
            }
            voter.greeting.take_if(|greeting| greeting.is_call());
            // The leader has not heard this node, and has just shown a way to itself.
            if is_coming_leader && voter.hurries.take(now) {
                voter.greeting = Some(Greeting::to_leader(now));
            }
        }
        self.ways.send(now, (asking.from, way), Cargo::Answer(&welcome.to_vec()), node);
        Ok(())
    }

    /// Returns whether an answer is news. If so, its way is kept unless another works and is as short.
    fn handle_answer(
        &mut self,
        now: Time,
        (from, way): (PeerId, Way),
        label: Label,
        node: &Surroundings<'_>,
    ) -> bool {
        let voter = self.voter(from);
        let was_sought =
            label.session.ticket == 0 || voter.outbound.is_lost(now) || voter.greeting.is_some();
        let was_absent = voter.outbound.is_absent(now);
        let is_news = voter.outbound.handle_answer(now, label);
        voter.greeting.take_if(|_| is_news);
        if is_news && (was_sought || way == Way::Straight) {
            voter.way = way;
        }
        if is_news && was_absent {
            let backlog = voter.outbound.resume(now, node.around.neighbours.mean_loss_out());
            for (share, bytes) in self.shares.iter_mut().zip(backlog) {
                share.charge_backlog(now, bytes);
            }
        }
        is_news
    }

    fn deliver(&mut self, from: PublicKey, (topic, data): (Topic, Bytes)) {
        self.counters.received += 1;
        self.arrived.push_back(Vote { from, topic, data });
    }

    /// Brings a member's entries in the agenda up to date. One that has just been served goes behind all that
    /// wait, so members take turns.
    fn schedule(&mut self, now: Time, peer: PeerId) {
        let Some(Voter { inbound, outbound, greeting, due, .. }) = self.voters.get_mut(&peer)
        else {
            return;
        };
        for lane in LANES {
            let mut next = outbound.next_part(now, lane).map_or(Time::MAX, |(at, _)| at);
            if lane == Lane::Small {
                next = next.min(inbound.receipts_at()).min(outbound.hello_at());
                next = next.min(greeting.map_or(Time::MAX, |greeting| greeting.at));
            }
            let (agenda, due) = (&mut self.agenda[lane as usize], &mut due[lane as usize]);
            let next = next.max(now.min(*due));
            if next != *due {
                agenda.remove(&(std::mem::replace(due, next), peer));
                if next != Time::MAX {
                    agenda.insert((next, peer));
                }
            }
        }
    }

    fn voter(&mut self, peer: PeerId) -> &mut Voter {
        self.voters.entry(peer).or_insert_with(|| Voter {
            inbound: Inbound::new(self.started, self.rng.random()),
            needed: 0,
            outbound: Outbound::new(self.rng.random()),
            way: Way::Straight,
            way_back: Way::Straight,
            straighten_at: Time::ZERO,
            welcomes: Budget::per_second(32, 32),
            hurries: Budget::per_second(1, 1),
            greeting: None,
            leads_until: Time::ZERO,
            due: [Time::MAX; _],
        })
    }
}
