//! Frames between members that need not be neighbours: a producer's messages to its witnesses, and any
//! member's [questions](Frame::is_question), such as polls.
//!
//! A frame to a neighbour goes on the link. Any other public member is reached with a
//! [direct datagram](DirectKey), which may have one reply. A hidden producer sends nothing except on its
//! links, so its sentries forward its datagrams, which they cannot read. A public member's neighbours do the
//! same while an addressee does not answer, since one behind a closed NAT hears only those that it has dialled.
//!
//! Invariants:
//! - A direct request gets at most one reply, which is no larger, and its sender takes at most one.
//! - Requests that anyone could have replayed share one small ration, and cannot use up that of their sender.
//! - A sentry keeps part of its ration of forwards for each hidden producer.
//! - A public member's request is forwarded only to the address of a link, so it cannot be aimed at a third party.

pub mod votes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rhizome_link::{
    Addresses, Budget, Counters, DirectHead, DirectKey, Dropped, Lines, PeerId, Route, Silences,
    Time,
};
use rhizome_overlay::{PublicKey, Standing};
use rhizome_wire::wire::Frame;

use crate::neighbourhood::Neighbourhood;
use crate::neighbours::QUESTIONS;
use crate::settings::Settings;
use crate::uplink::Uplink;

/// The longest direct datagram with a frame. A frame with one inside fits the smallest MTU.
const MAX_DIRECT_LEN: usize = 1024;
/// The longest with a packet of the [`votes`], which fills an IPv6 packet of the smallest MTU.
const MAX_VOTES_LEN: usize = 1232;
/// The first byte of such a packet. No frame starts with it.
const VOTE_PACKET: u8 = 0x0f;
/// The most datagrams that wait for the socket. More are dropped, as the network might have.
const MAX_QUEUED: usize = 512;
/// How many requests a sentry forwards in a second for one hidden producer, whatever the others send. That
/// is 16 polls of 64 witnesses.
const OWN_FORWARDS: u32 = 1024;
/// How many more it forwards for all of them together.
const SHARED_FORWARDS: u32 = 3072;
/// How many requests a node forwards in a second for one public neighbour.
const DETOURS: u32 = 128;
/// A public member that has asked another for this long with no reply sends each request through a neighbour too.
/// A witness is silent until it has the block, which may take as long.
const DETOUR_AFTER: Duration = Duration::from_millis(1500);
/// No poll or message is repeated as slowly. So after this pause the quorum has done without the member.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A node with several lines asks by the next when a member has not answered for this long.
const NEXT_LINE_AFTER: Duration = Duration::from_millis(300);
/// How many of one member's forwarded requests a node remembers: those of a second, at a hidden producer's ration.
const MAX_FORWARDED: usize = (OWN_FORWARDS + SHARED_FORWARDS) as usize;
/// How many of its requests to one member a producer still takes replies to: five seconds of its fastest
/// polls, to two addresses.
const MAX_ASKED: usize = 512;
/// How many numbers of a member's requests are remembered.
const MAX_SEEN: usize = 64;
/// By how many microseconds a request may be overtaken, and still be known not to be a replay.
const MAX_OVERTAKEN: u64 = 2_000_000;

/// The numbers of a member's latest requests. This is the anti-replay window of IPsec (RFC 4303), for
/// numbers that are far apart.
#[derive(Default)]
struct Seen {
    numbers: BTreeSet<u64>,
    /// Any number up to this may have been seen.
    floor: u64,
}

impl Seen {
    /// Records a number, and returns whether it is certainly new.
    fn insert(&mut self, number: u64) -> bool {
        let is_new = number > self.floor && self.numbers.insert(number);
        self.floor = self.floor.max(number.saturating_sub(MAX_OVERTAKEN));
        if self.numbers.len() > MAX_SEEN {
            self.floor = self.floor.max(self.numbers.pop_first().unwrap_or(0));
        }
        is_new
    }
}

/// The tickets of up to `N` requests, oldest first, until their replies come.
#[derive(Default)]
struct Tickets<const N: usize>(VecDeque<u64>);

impl<const N: usize> Tickets<N> {
    fn push(&mut self, request: &[u8]) {
        if self.0.len() == N {
            self.0.pop_front();
        }
        self.0.push_back(DirectHead::ticket(request));
    }

    fn redeem(&mut self, reply: DirectHead) -> bool {
        let at = self.0.iter().rposition(|&ticket| ticket == reply.number);
        at.and_then(|at| self.0.remove(at)).is_some()
    }
}

/// The way back to the sender of a message.
#[derive(Clone, Copy, Debug)]
pub enum ReplyPath {
    Link,
    Direct {
        route: rhizome_link::Route,
        ticket: u64,
        /// The length of the request's frame, which the reply's may not exceed.
        room: usize,
    },
    /// The message is itself the reply to a direct request.
    None,
}

/// A message, a question or an answer that has come in a direct datagram, within its sender's ration.
pub struct Direct {
    pub from: PeerId,
    pub path: ReplyPath,
    pub frame: Vec<u8>,
}

impl Direct {
    /// Whether `frame` is a packet of the [`votes`], which ration it themselves.
    pub fn is_for_votes(&self) -> bool {
        self.frame.first() == Some(&VOTE_PACKET)
    }

    /// Whether a packet of the votes may have been seen before.
    fn may_be_replayed(&self) -> bool {
        matches!(self.path, ReplyPath::None)
    }

    fn of_reply(from: PeerId, frame: Vec<u8>) -> Option<Direct> {
        let parsed = Frame::parse(&frame).ok()?;
        let may_reply = parsed.is_answer() || matches!(parsed, Frame::Message(_));
        may_reply.then_some(Direct { from, path: ReplyPath::None, frame })
    }
}

/// What this node keeps for one member that it exchanges messages with.
struct Correspondent {
    /// The direct key, once it has been derived.
    key: Option<Option<DirectKey>>,
    /// Which of this node's lines requests to the member take, and since when those have had no reply.
    line: usize,
    line_tried: Option<Time>,
    /// The member's authentic requests.
    seen: Seen,
    /// Those of its votes, whose bursts would push the others out.
    seen_votes: Seen,
    messages: Budget,
    /// A member sends at most 23 polls a second.
    polls: Budget,
    /// Its other questions.
    questions: Budget,
    /// The requests that this node has sent straight to the member.
    asked: Tickets<MAX_ASKED>,
    /// The times of the first and the last of a run of those requests that have had no reply.
    unanswered: Option<(Time, Time)>,
    /// The requests to the member that this node has given to neighbours. Their replies leave `unanswered` as it
    /// is, or a neighbour could save some up to keep the others from being asked.
    entrusted: Tickets<MAX_ASKED>,
    /// How many requests this node has given to neighbours, who take turns.
    turn: usize,
    /// The requests that this node has forwarded for the member.
    forwarded: Tickets<MAX_FORWARDED>,
    /// The member's ration of those if it is a hidden producer.
    forwards: Budget,
    /// Its ration if it is public.
    detours: Budget,
}

impl Default for Correspondent {
    fn default() -> Self {
        Correspondent {
            key: None,
            line: 0,
            line_tried: None,
            seen: Seen::default(),
            seen_votes: Seen::default(),
            messages: Budget::per_second(500, 200),
            polls: Budget::per_second(32, 32),
            questions: Budget::per_second(QUESTIONS, QUESTIONS),
            asked: Tickets::default(),
            unanswered: None,
            entrusted: Tickets::default(),
            turn: 0,
            forwarded: Tickets::default(),
            forwards: Budget::per_second(OWN_FORWARDS, 128),
            detours: Budget::per_second(DETOURS, 32),
        }
    }
}

impl Correspondent {
    /// Returns for how long requests have gone straight with no reply. A pause ends that run, unless it has
    /// already called for a detour.
    fn record_request(&mut self, now: Time) -> Duration {
        let first = match self.unanswered {
            Some((first, last)) if now - last <= LONGEST_PAUSE || last - first >= DETOUR_AFTER => {
                first
            }
            _ => now,
        };
        self.unanswered = Some((first, now));
        now - first
    }

    /// Uses up the request that an authentic reply answers, and returns whether there was one.
    fn redeem(&mut self, reply: DirectHead) -> bool {
        let went_straight = self.asked.redeem(reply);
        if went_straight {
            self.unanswered = None;
        }
        went_straight || self.entrusted.redeem(reply)
    }
}

pub struct Messages {
    correspondents: BTreeMap<PeerId, Correspondent>,
    /// The number of this node's last request. It follows the time of day in microseconds, so it rises across restarts.
    number: u64,
    /// For requests that may have been seen: they are replayed or very late, or their sender's clock has
    /// stepped back.
    stale: Budget,
    /// For the hidden producers that have used up their own rations.
    forwards: Budget,
    outbox: VecDeque<(Route, Vec<u8>)>,
    pub lines: Lines,
    /// Of the requests that this node sends to listed addresses, its own or not.
    pub silences: Silences,
    /// Of the direct datagrams from the socket.
    pub counters: Counters,
}

impl Default for Messages {
    fn default() -> Self {
        Messages {
            correspondents: BTreeMap::new(),
            number: 0,
            stale: Budget::per_second(200, 64),
            forwards: Budget::per_second(SHARED_FORWARDS, 128),
            outbox: VecDeque::new(),
            lines: Lines::default(),
            silences: Silences::default(),
            counters: Counters::default(),
        }
    }
}

impl Messages {
    pub fn handle_clock(&mut self, unix_time: Duration) {
        self.number = self.number.max(unix_time.as_micros() as u64);
    }

    /// Sends a frame to a member that is at these `addresses`, by the shortest way.
    pub fn send(
        &mut self,
        now: Time,
        (to, addresses): (PeerId, Addresses),
        frame: &Frame<'_>,
        config: &Settings,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        let (roster, neighbours) = (&config.roster, &around.neighbours);
        let is_public = |peer| roster.standing(peer) == Standing::Public;
        if let Some(slot) = neighbours.slot_of(to) {
            if uplink.allow_reply(now, slot) {
                uplink.queue_control(to, frame);
            }
        } else if is_public(to) && is_public(around.me) {
            for route in self.routes(now, to, addresses) {
                if let Some(request) = self.request(to, frame, config) {
                    self.queue(route, request);
                }
            }
            if self.correspondents.entry(to).or_default().record_request(now) >= DETOUR_AFTER {
                self.entrust(to, frame, config, around, uplink);
            }
        } else if is_public(to) {
            self.entrust(to, frame, config, around, uplink);
        }
    }

    /// Sends a question to one address and by no other way, so that an answer shows that the member receives there.
    pub fn send_only_to(
        &mut self,
        (to, at): (PeerId, SocketAddr),
        frame: &Frame<'_>,
        config: &Settings,
    ) {
        // An answer from there says nothing of the member's listed addresses.
        if let Some(request) = self.seal(to, &frame.to_vec(), config) {
            self.correspondents.entry(to).or_default().entrusted.push(&request);
            self.queue(at.into(), request);
        }
    }

    /// The routes for a request to a member's listed addresses, which is recorded.
    fn routes(
        &mut self,
        now: Time,
        to: PeerId,
        addresses: Addresses,
    ) -> impl Iterator<Item = Route> + use<> {
        self.silences.record_request(now, to);
        let member = self.correspondents.entry(to).or_default();
        if now - *member.line_tried.get_or_insert(now) >= NEXT_LINE_AFTER {
            (member.line, member.line_tried) = (member.line.wrapping_add(1), Some(now));
        }
        let (lines, line) = (self.lines, member.line);
        addresses.iter().filter_map(move |to| lines.routes(to).nth(line % lines.routes(to).count()))
    }

    /// Records the reply to a request that went by [`routes`](Self::routes).
    fn record_reply(&mut self, from: PeerId) {
        self.silences.record_answer(from);
        if let Some(member) = self.correspondents.get_mut(&from) {
            member.line_tried = None;
        }
    }

    /// Gives a request to the public neighbour whose turn it is.
    fn entrust(
        &mut self,
        to: PeerId,
        frame: &Frame<'_>,
        config: &Settings,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        let sources = around.neighbours.sources().map(|(_, source)| source.id);
        let public = sources.filter(|&source| config.roster.standing(source) == Standing::Public);
        let turn = &mut self.correspondents.entry(to).or_default().turn;
        *turn = turn.wrapping_add(1);
        if let Some(neighbour) = public.clone().nth(*turn % public.count().max(1))
            && let Some(request) = self.seal(to, &frame.to_vec(), config)
        {
            self.correspondents.entry(to).or_default().entrusted.push(&request);
            uplink.queue_control(neighbour, &Frame::Forward(&request));
        }
    }

    /// Answers a member's frame the way that it came.
    pub fn reply(
        &mut self,
        now: Time,
        (peer, path): (PeerId, ReplyPath),
        frame: &Frame<'_>,
        config: &Settings,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        match path {
            ReplyPath::Link if around.neighbours.slot_of(peer).is_some() => {
                self.send(now, (peer, Addresses::default()), frame, config, around, uplink)
            }
            ReplyPath::Direct { route, ticket, room } => {
                let (to, from) = (config.roster.member(peer).key.0, config.identity.key().0);
                let head = DirectHead { is_reply: true, to, from, number: ticket };
                let bytes = frame.to_vec();
                if let Some(key) = self.key(peer, config).filter(|_| bytes.len() <= room) {
                    let reply = key.seal(head, &bytes);
                    self.queue(route, reply);
                }
            }
            ReplyPath::Link | ReplyPath::None => {}
        }
    }

    /// Whether a neighbour's message is within its ration. If so, it is counted.
    pub fn allow_message(&mut self, now: Time, from: PeerId) -> bool {
        self.correspondents.entry(from).or_default().messages.take(now)
    }

    /// Takes in a direct datagram from the socket. A reply to a request that this node has forwarded
    /// goes on to the neighbour that asked.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        (source, head, datagram): (impl Into<Route>, DirectHead, &[u8]),
        config: &Settings,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) -> Option<Direct> {
        let roster = &config.roster;
        let is_public = roster.standing(around.me) == Standing::Public;
        let is_linked = |key| roster.find(&key).and_then(|id| around.neighbours.slot_of(id));
        let hears = |&to: &PeerId| {
            is_public || (to == around.me && is_linked(PublicKey(head.from)).is_some())
        };
        let taken = match roster.find(&PublicKey(head.to)).filter(hears) {
            _ if datagram.len() > MAX_VOTES_LEN => Err(Dropped::Malformed),
            None => Err(Dropped::Stranger),
            Some(to) if to == around.me => {
                self.take(now, (source.into(), head, datagram), config, around).map(Some)
            }
            Some(_) if datagram.len() > MAX_DIRECT_LEN => Err(Dropped::Malformed),
            Some(to) => {
                let asker = around.neighbours.slot_of(to).and(self.correspondents.get_mut(&to));
                if asker.is_some_and(|asker| asker.forwarded.redeem(head)) {
                    uplink.queue_control(to, &Frame::Forward(datagram));
                    if let Some(from) = roster.find(&PublicKey(head.from)) {
                        self.record_reply(from);
                    }
                    Ok(None)
                } else {
                    Err(Dropped::NoSession)
                }
            }
        };
        taken.inspect_err(|&reason| self.counters.count(reason)).ok()?
    }

    /// Takes in a direct datagram for this node.
    fn take(
        &mut self,
        now: Time,
        (route, head, datagram): (Route, DirectHead, &[u8]),
        config: &Settings,
        around: &Neighbourhood,
    ) -> Result<Direct, Dropped> {
        let (id, bytes) = self.open(head, datagram, config, around)?;
        if head.is_reply {
            self.record_reply(id);
            return Direct::of_reply(id, bytes).ok_or(Dropped::Malformed);
        }
        let (ticket, room) = (DirectHead::ticket(datagram), bytes.len());
        let path = ReplyPath::Direct { route, ticket, room };
        let sender = self.correspondents.entry(id).or_default();
        if bytes.first() == Some(&VOTE_PACKET) {
            let path = if sender.seen_votes.insert(head.number) { path } else { ReplyPath::None };
            return Ok(Direct { from: id, path, frame: bytes });
        } else if config.roster.standing(around.me) != Standing::Public {
            return Err(Dropped::Stranger);
        } else if datagram.len() > MAX_DIRECT_LEN {
            return Err(Dropped::Malformed);
        }
        let ration = match Frame::parse(&bytes).map_err(|_| Dropped::Malformed)? {
            Frame::Message(_) if config.roster.member(id).producer => &mut sender.messages,
            Frame::Poll(_) => &mut sender.polls,
            frame if frame.is_question() => &mut sender.questions,
            _ => return Err(Dropped::Malformed),
        };
        let (ration, excess) = if sender.seen.insert(head.number) {
            (ration, Dropped::Overload)
        } else {
            (&mut self.stale, Dropped::Replayed)
        };
        ration.take(now).then_some(Direct { from: id, path, frame: bytes }).ok_or(excess)
    }

    /// Takes in a direct datagram from a neighbour: a reply that it hands back to this node, or a request
    /// of its own for a public member. That goes on to the address of the member's link. With no link, only a
    /// hidden producer's goes on, to the addresses that `locate` gives.
    pub fn handle_forward(
        &mut self,
        now: Time,
        (from, datagram): (PeerId, &[u8]),
        locate: impl FnOnce(PeerId) -> Addresses,
        config: &Settings,
        around: &Neighbourhood,
    ) -> Option<Direct> {
        let (roster, head) = (&config.roster, DirectHead::parse(datagram)?);
        let to = roster.find(&PublicKey(head.to))?;
        if head.is_reply && to == around.me {
            let (sender, bytes) = self.open(head, datagram, config, around).ok()?;
            return Direct::of_reply(sender, bytes);
        } else if [around.me, to].map(|peer| roster.standing(peer)) != [Standing::Public; 2]
            || (head.is_reply, head.from) != (false, roster.member(from).key.0)
        {
            return None;
        }
        let addressee = around.neighbours.slot_of(to).and_then(|slot| around.neighbours.get(slot));
        let linked_at = addressee
            .map(|addressee| addressee.link.path)
            .map(|path| Route { remote: path.address, local: path.source });
        let sender = self.correspondents.entry(from).or_default();
        let is_allowed = match roster.standing(from) {
            Standing::Public => linked_at.is_some() && sender.detours.take(now),
            Standing::Hidden if roster.member(from).producer => {
                sender.forwards.take(now) || self.forwards.take(now)
            }
            Standing::Hidden | Standing::Follower => false,
        };
        if is_allowed {
            sender.forwarded.push(datagram);
            if let Some(route) = linked_at {
                self.queue(route, datagram.to_vec());
            } else {
                for route in self.routes(now, to, locate(to)) {
                    self.queue(route, datagram.to_vec());
                }
            }
        }
        None
    }

    /// Appends the next direct datagram, and says where to send it.
    pub fn poll_transmit(&mut self, out: &mut Vec<u8>) -> Option<Route> {
        let (to, datagram) = self.outbox.pop_front()?;
        out.extend_from_slice(&datagram);
        Some(to)
    }

    /// The sender and payload of a datagram for this node. A reply uses up the request that it answers.
    fn open(
        &mut self,
        head: DirectHead,
        datagram: &[u8],
        config: &Settings,
        around: &Neighbourhood,
    ) -> Result<(PeerId, Vec<u8>), Dropped> {
        let sender = config.roster.find(&PublicKey(head.from)).ok_or(Dropped::Stranger)?;
        let is_expected = !head.is_reply
            || self.correspondents.get(&sender).is_some_and(|known| known.key.is_some());
        if sender == around.me || around.scores.is_cut_off(sender) {
            return Err(Dropped::Stranger);
        } else if !is_expected {
            return Err(Dropped::NoSession);
        }
        let bytes =
            self.key(sender, config).and_then(|key| key.open(datagram)).ok_or(Dropped::Forged)?;
        let is_taken =
            !head.is_reply || self.correspondents.entry(sender).or_default().redeem(head);
        is_taken.then_some((sender, bytes)).ok_or(Dropped::Replayed)
    }

    /// A request that goes straight to the member.
    fn request(&mut self, to: PeerId, frame: &Frame<'_>, config: &Settings) -> Option<Vec<u8>> {
        let request = self.seal(to, &frame.to_vec(), config)?;
        self.correspondents.get_mut(&to)?.asked.push(&request);
        Some(request)
    }

    fn seal(&mut self, to: PeerId, payload: &[u8], config: &Settings) -> Option<Vec<u8>> {
        self.number += 1;
        let (addressee, from) = (config.roster.member(to).key.0, config.identity.key().0);
        let head = DirectHead { is_reply: false, to: addressee, from, number: self.number };
        Some(self.key(to, config)?.seal(head, payload))
    }

    /// The key is derived once for each member, so forged datagrams cost no curve arithmetic beyond that.
    fn key(&mut self, peer: PeerId, config: &Settings) -> Option<&DirectKey> {
        let Settings { identity, roster, .. } = config;
        let derive = || identity.direct_key(&roster.member(peer).key, &roster.network_id());
        self.correspondents.entry(peer).or_default().key.get_or_insert_with(derive).as_ref()
    }

    fn queue(&mut self, to: Route, datagram: Vec<u8>) {
        if self.outbox.len() < MAX_QUEUED {
            self.outbox.push_back((to, datagram));
        }
    }
}

#[cfg(test)]
mod tests {
    use rhizome_overlay::{Member, MemberAddress, Roster, Schedule};
    use rhizome_wire::wire::{MAX_DIRECT_FRAME, Poll, Post};

    use super::*;
    use crate::fixtures::{ME, PRODUCER, at, config, identity, link, neighbourhood, peer};

    const SOURCE: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::BROADCAST), 9);

    fn request(sender: &mut Messages, from: PeerId) -> Vec<u8> {
        sender.request(ME, &Frame::Message(&[7; 40]), &config(from)).unwrap()
    }

    /// How many of these datagrams a witness takes, if they all come at once.
    fn taken(witness: &mut Messages, datagrams: &[Vec<u8>]) -> Vec<Direct> {
        let (config, around, mut uplink) = (config(ME), neighbourhood(ME, &[]), Uplink::new(1));
        let handle = |datagram: &Vec<u8>| {
            let head = DirectHead::parse(datagram)?;
            witness.handle_datagram(
                at(9000),
                (SOURCE, head, datagram),
                &config,
                &around,
                &mut uplink,
            )
        };
        datagrams.iter().filter_map(handle).collect()
    }

    #[test]
    fn a_neighbour_has_only_so_many_messages_passed_to_the_host() {
        let mut messages = Messages::default();
        let taken = [0, 100]
            .map(|ms| (0..1000).filter(|_| messages.allow_message(at(ms), PRODUCER)).count());
        assert_eq!(taken, [200, 50]);
    }

    #[test]
    fn only_a_producers_own_request_is_taken() {
        let genuine = request(&mut Messages::default(), PRODUCER);
        let of_a_relay = request(&mut Messages::default(), PeerId(2));
        let mut in_its_name = of_a_relay.clone();
        in_its_name[33..65].copy_from_slice(&identity(PRODUCER).key().0);
        let messages = taken(&mut Messages::default(), &[of_a_relay, in_its_name, genuine]);
        assert_eq!(Vec::from_iter(messages.iter().map(|message| message.from)), [PRODUCER]);
    }

    #[test]
    fn a_reply_goes_to_the_source_and_is_never_larger_than_the_request() {
        let (mut witness, request) =
            (Messages::default(), request(&mut Messages::default(), PRODUCER));
        let message = taken(&mut witness, std::slice::from_ref(&request)).remove(0);
        let (config, around, mut uplink) = (config(ME), neighbourhood(ME, &[]), Uplink::new(1));
        let replies = [41, 40].map(|len| {
            let mut out = Vec::new();
            let (to, bytes) = ((PRODUCER, message.path), vec![0; len]);
            witness.reply(at(9000), to, &Frame::Message(&bytes), &config, &around, &mut uplink);
            witness.poll_transmit(&mut out).map(|to| (to.remote, out.len()))
        });
        assert_eq!(replies, [None, Some((SOURCE, request.len()))]);
    }

    #[test]
    fn replays_use_up_a_small_ration_and_not_that_of_the_producer() {
        let (mut witness, mut producer) = (Messages::default(), Messages::default());
        assert_eq!(
            taken(&mut witness, &vec![request(&mut producer, PRODUCER); 1000]).len(),
            1 + 64
        );
        let config = config(PRODUCER);
        let fresh = Vec::from_iter(
            (0..1000).filter_map(|_| producer.request(ME, &Frame::Message(&[]), &config)),
        );
        assert_eq!(taken(&mut witness, &fresh).len(), 200 - 1);
    }

    /// One sentry is quicker than the other, and sends what it forwards over and over.
    #[test]
    fn a_request_that_was_overtaken_is_not_crowded_out_by_replays() {
        let (mut witness, mut producer) = (Messages::default(), Messages::default());
        let requests = [1000, 4000, 4500].map(|ms| {
            producer.handle_clock(Duration::from_millis(ms));
            request(&mut producer, PRODUCER)
        });
        let [ancient, overtaken, newest] = requests;
        taken(&mut witness, &vec![newest; 1000]);
        assert_eq!(taken(&mut witness, &[ancient]).len(), 0);
        assert_eq!(taken(&mut witness, &vec![overtaken; 1000]).len(), 1);
    }

    #[test]
    fn a_producer_takes_one_reply_for_each_request() {
        let (mut witness, mut producer) = (Messages::default(), Messages::default());
        let requests = [(); 2].map(|()| request(&mut producer, PRODUCER));
        let (around, mut uplink) = (neighbourhood(ME, &[]), Uplink::new(1));
        let (of_witness, of_producer) = (config(ME), config(PRODUCER));
        for message in taken(&mut witness, &requests).iter().rev() {
            let mut reply = Vec::new();
            witness.reply(
                at(0),
                (PRODUCER, message.path),
                &Frame::Message(&[7]),
                &of_witness,
                &around,
                &mut uplink,
            );
            witness.poll_transmit(&mut reply).unwrap();
            let mut spoilt = reply.clone();
            *spoilt.last_mut().unwrap() ^= 1;
            let around = neighbourhood(PRODUCER, &[20]);
            let heard = [&spoilt, &reply, &reply].map(|datagram| {
                let (forward, nowhere) = ((peer(0), &datagram[..]), |_| Addresses::default());
                producer.handle_forward(at(0), forward, nowhere, &of_producer, &around).is_some()
            });
            assert_eq!(heard, [false, true, false]);
        }
    }

    /// The first two neighbours are hidden producers.
    fn behind_a_sentry(me: PeerId) -> Settings {
        let public = config(me);
        let mut members =
            Vec::from_iter(public.roster.ids().map(|id| public.roster.member(id).clone()));
        for id in [peer(0), peer(1)] {
            members[id.0 as usize] =
                Member::producer(&identity(id), MemberAddress::default(), 1500).unwrap();
        }
        let roster = Roster::new("test", 1500, 16 << 20, Schedule::Any, members).unwrap();
        Settings { roster: roster.into(), ..public }
    }

    #[test]
    fn a_hidden_producers_flood_leaves_another_its_forwards_and_their_replies() {
        let (config, around) = (behind_a_sentry(ME), neighbourhood(ME, &[20, 20]));
        let [honest, hostile] = [peer(0), peer(1)].map(|from| {
            Messages::default()
                .request(peer(5), &Frame::Message(&[]), &behind_a_sentry(from))
                .unwrap()
        });
        let mut sentry = Messages::default();
        let mut forward = |ms, from, request: &[u8]| {
            sentry.handle_forward(at(ms), (from, request), |_| SOURCE.into(), &config, &around);
            sentry.poll_transmit(&mut Vec::new()).is_some()
        };
        let mut flooded = (0..1000).filter(|_| forward(0, peer(1), &hostile)).count();
        assert!((0..64).all(|_| forward(0, peer(0), &honest)), "one poll of 64 witnesses");
        flooded += (1..=20_000).filter(|tick| forward(tick / 10, peer(1), &hostile)).count();
        assert!((8000..=256 + 2 * 4096).contains(&flooded), "{flooded} in two seconds");

        let (to, from) = (identity(peer(0)).key().0, identity(peer(5)).key().0);
        let head = DirectHead { is_reply: true, to, from, number: DirectHead::ticket(&honest) };
        let mut uplink = Uplink::new(1);
        sentry.handle_datagram(at(2000), (SOURCE, head, &[0; 100]), &config, &around, &mut uplink);
        assert!(uplink.has_control(), "the reply is not handed back");
    }

    #[test]
    fn a_member_gets_only_so_many_answers_to_its_polls() {
        let (mut node, mut relay, relays) =
            (Messages::default(), Messages::default(), config(PeerId(2)));
        let (config, around, mut uplink) = (config(ME), neighbourhood(ME, &[]), Uplink::new(1));
        let poll = Frame::Poll(Poll {
            stamp: 1,
            hops: 0,
            max_age: Duration::ZERO,
            wants_clock: false,
            has_nearer_pins: false,
            is_for_denial: false,
            room: 16,
        });
        let taken = (0..1000).filter_map(|_| {
            let request = relay.request(ME, &poll, &relays)?;
            let datagram = (SOURCE, DirectHead::parse(&request)?, &request[..]);
            node.handle_datagram(at(9000), datagram, &config, &around, &mut uplink)
        });
        assert_eq!(taken.count(), 32);
    }

    #[test]
    fn other_questions_have_a_ration_of_their_own_and_an_answer_is_no_request() {
        let (mut node, mut relay, relays) =
            (Messages::default(), Messages::default(), config(PeerId(2)));
        let longest = Frame::EpochRequest { epoch: [1; 16], page: 0 };
        assert_eq!(longest.to_vec().len(), MAX_DIRECT_FRAME);
        assert_eq!(relay.request(ME, &longest, &relays).unwrap().len(), MAX_DIRECT_LEN);
        let counts = [Frame::Post(Post::default()), longest, Frame::RollCall].map(|frame| {
            let requests = (0..100).filter_map(|_| relay.request(ME, &frame, &relays));
            taken(&mut node, &Vec::from_iter(requests)).len()
        });
        assert_eq!(counts, [0, 48, 0]);
        assert!(node.correspondents.get_mut(&PeerId(2)).unwrap().polls.take(at(9000)));
    }

    /// What a node with four neighbours forwards of 1,000 copies of a request, now and a second later.
    fn forwarded(config: &Settings, (from, to): (PeerId, PeerId), request: &[u8]) -> [usize; 2] {
        let (mut node, around) = (Messages::default(), neighbourhood(ME, &[20; 4]));
        let mut request = request.to_vec();
        request[1..33].copy_from_slice(&identity(to).key().0);
        let mut forward = |ms| {
            node.handle_forward(at(ms), (from, &request), |_| SOURCE.into(), config, &around);
            let mut out = Vec::new();
            let Some(Route { remote: address, .. }) = node.poll_transmit(&mut out) else {
                return false;
            };
            assert_eq!((address, &out), (link(at(0), 20).path.address, &request));
            true
        };
        [(0..1000).filter(|_| forward(0)).count(), (1..=1000).filter(|&ms| forward(ms)).count()]
    }

    #[test]
    fn a_public_neighbours_own_requests_are_forwarded_within_a_ration_and_only_to_public_neighbours()
     {
        let config = behind_a_sentry(ME);
        let (hidden, sender, public, stranger) = (peer(0), peer(2), peer(3), peer(4));
        let request = request(&mut Messages::default(), sender);
        assert_eq!(forwarded(&config, (sender, public), &request), [32, 128]);
        for ends in [(sender, stranger), (sender, hidden), (sender, ME), (public, sender)] {
            assert_eq!(forwarded(&config, ends, &request), [0, 0], "{ends:?}");
        }
    }

    #[test]
    fn a_sentry_forwards_to_a_neighbour_where_its_link_is() {
        let request = request(&mut Messages::default(), peer(0));
        assert_ne!(forwarded(&behind_a_sentry(ME), (peer(0), peer(3)), &request), [0, 0]);
    }

    #[test]
    fn neighbours_take_turns_to_forward_until_a_member_answers_what_went_straight() {
        let (config, around) = (config(PRODUCER), neighbourhood(PRODUCER, &[20, 20]));
        let (mut producer, mut uplink) = (Messages::default(), Uplink::new(1));
        // Gives the request that went straight, and any that went to a neighbour.
        let mut ask = |producer: &mut Messages, ms| {
            let (to, frame, mut straight) = ((ME, SOURCE.into()), Frame::Message(&[7]), Vec::new());
            producer.send(at(ms), to, &frame, &config, &around, &mut uplink);
            assert_eq!(producer.poll_transmit(&mut straight), Some(SOURCE.into()));
            (straight, uplink.poll_control().map(|sent| (sent.peer, sent.frames[1..].to_vec())))
        };
        let answer = |producer: &mut Messages, request: &[u8]| {
            let (to, from) = (identity(PRODUCER).key().0, identity(ME).key().0);
            let head = DirectHead { is_reply: true, to, from, number: DirectHead::ticket(request) };
            let reply =
                producer.key(ME, &config).unwrap().seal(head, &Frame::Message(&[]).to_vec());
            let (datagram, uplink) = ((SOURCE, head, &reply[..]), &mut Uplink::new(1));
            assert!(producer.handle_datagram(at(0), datagram, &config, &around, uplink).is_some());
        };
        for ms in [0, 400, 800, 1200, 2000, 2400, 2800, 3200] {
            assert_eq!(ask(&mut producer, ms).1, None, "at {ms} ms");
        }
        let (first, entrusted) = ask(&mut producer, 3600).1.unwrap();
        answer(&mut producer, &entrusted);
        let (straight, next) = ask(&mut producer, 6000);
        assert_eq!((first, next.map(|(second, _)| second)), (peer(1), Some(peer(0))));
        answer(&mut producer, &straight);
        assert_eq!(ask(&mut producer, 6100).1, None);
    }

    #[test]
    fn a_public_members_request_is_not_forwarded_to_one_with_no_link() {
        let (mut relay, request) =
            (Messages::default(), request(&mut Messages::default(), PRODUCER));
        let (config, around) = (config(PeerId(2)), neighbourhood(PeerId(2), &[]));
        relay.handle_forward(at(0), (PRODUCER, &request), |_| SOURCE.into(), &config, &around);
        assert_eq!(relay.poll_transmit(&mut Vec::new()), None);
    }

    #[test]
    fn every_datagram_that_is_thrown_away_is_counted() {
        let (mut witness, genuine) =
            (Messages::default(), request(&mut Messages::default(), PRODUCER));
        let mut forged = genuine.clone();
        forged[80] ^= 1;
        assert_eq!(taken(&mut witness, &[vec![forged], vec![genuine; 100]].concat()).len(), 65);
        assert_eq!(
            [Dropped::Forged, Dropped::Replayed].map(|reason| witness.counters.dropped(reason)),
            [1, 35]
        );
    }

    #[test]
    fn a_member_that_does_not_answer_is_reported_and_asked_by_each_line_until_it_does() {
        let (of_producer, around_producer) = (config(PRODUCER), neighbourhood(PRODUCER, &[]));
        let (of_witness, around_witness) = (config(ME), neighbourhood(ME, &[]));
        let lines = [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 1)));
        let mut producer =
            Messages { lines: Lines(lines.into_iter().collect()), ..Messages::default() };
        let (mut witness, uplink, frame) =
            (Messages::default(), &mut Uplink::new(1), Frame::Message(&[7]));
        producer.silences.watch(ME);
        let mut round = |ms| {
            let (mut request, mut reply) = (Vec::new(), Vec::new());
            producer.send(
                at(ms),
                (ME, SOURCE.into()),
                &frame,
                &of_producer,
                &around_producer,
                uplink,
            );
            let local = producer.poll_transmit(&mut request).unwrap().local;
            if local == Some(lines[1].ip()) && ms >= 1500 {
                let route = Route { remote: lines[1], local: Some(SOURCE.ip()) };
                let arrival = (route, DirectHead::parse(&request).unwrap(), &request[..]);
                let asked = witness
                    .handle_datagram(at(ms), arrival, &of_witness, &around_witness, uplink)
                    .unwrap();
                witness.reply(
                    at(ms),
                    (PRODUCER, asked.path),
                    &frame,
                    &of_witness,
                    &around_witness,
                    uplink,
                );
                assert_eq!(witness.poll_transmit(&mut reply), Some(route));
                let arrival = (SOURCE, DirectHead::parse(&reply).unwrap(), &reply[..]);
                producer
                    .handle_datagram(at(ms), arrival, &of_producer, &around_producer, uplink)
                    .unwrap();
            }
            (local, producer.silences.take(at(ms)).count())
        };
        let [first, second] = lines.map(|line| Some(line.ip()));
        let unanswered = [0, 300, 600, 900, 1200].map(&mut round);
        assert_eq!(unanswered, [(None, 0), (first, 0), (second, 0), (None, 0), (first, 1)]);
        assert_eq!([1500, 1800, 3000, 5000].map(round), [(second, 0); 4]);
    }

    #[test]
    fn a_sentry_reports_a_witness_that_does_not_answer_what_it_forwards() {
        let (config, around) = (behind_a_sentry(ME), neighbourhood(ME, &[20, 20]));
        let request = Messages::default()
            .request(peer(5), &Frame::Message(&[]), &behind_a_sentry(peer(0)))
            .unwrap();
        let mut sentry = Messages::default();
        sentry.silences.watch(peer(5));
        sentry.handle_forward(at(0), (peer(0), &request), |_| SOURCE.into(), &config, &around);
        assert_eq!(Vec::from_iter(sentry.silences.take(at(1000))), [peer(5)]);
    }
}
