//! Frames between members that need not be neighbours: a producer's messages to its witnesses, and any
//! member's [polls](crate::polls).
//!
//! A frame to a neighbour goes on the link. Any other public member is reached with a
//! [direct datagram](DirectKey), which may have one reply. A hidden producer sends nothing except on its
//! links, so its sentries forward its datagrams, which they cannot read.
//!
//! Invariant: a direct request gets at most one reply, which is no larger. Requests that anyone could have
//! replayed share one small ration, and cannot use up that of their sender.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{Addresses, Budget, DirectHead, DirectKey, PeerId, Time};
use rhizome_overlay::{PublicKey, Standing};

use crate::config::Config;
use crate::event::{Message, ReplyPath};
use crate::neighbourhood::Neighbourhood;
use crate::uplink::Uplink;
use crate::wire::{Frame, Poll, PollAnswer};

/// The longest direct datagram. A frame with one inside fits the smallest MTU.
const MAX_DIRECT_LEN: usize = 1024;
/// The most datagrams that wait for the socket. More are dropped, as the network might have.
const MAX_QUEUED: usize = 512;
/// How many forwarded requests a sentry remembers: those of a second, at its ration.
const MAX_FORWARDED: usize = 4096;

/// A frame that has come in a direct datagram.
pub(crate) enum Direct {
    Message(Message),
    Poll(PeerId, Poll, ReplyPath),
    PollAnswer(PeerId, PollAnswer),
}

/// What this node keeps for one member that it exchanges messages with.
struct Correspondent {
    /// The member's link key when the direct key was derived, and that key.
    key: Option<([u8; 32], Option<DirectKey>)>,
    /// The highest number of an authentic request from the member.
    newest: u64,
    messages: Budget,
    /// A member sends at most 23 polls a second.
    polls: Budget,
    /// How many requests for the member this node has given to its sentries, who take turns.
    forwarded: usize,
}

impl Default for Correspondent {
    fn default() -> Self {
        let (messages, polls) = (Budget::per_second(500, 200), Budget::per_second(32, 32));
        Correspondent { key: None, newest: 0, messages, polls, forwarded: 0 }
    }
}

pub(crate) struct Messages {
    correspondents: BTreeMap<PeerId, Correspondent>,
    /// The number of this node's last request. It follows the time of day in microseconds, so it rises across restarts.
    number: u64,
    /// For requests that are no newer than an earlier one: they are replayed or overtaken, or their sender's
    /// clock has stepped back.
    stale: Budget,
    forwards: Budget,
    /// The tickets of the requests that this node has forwarded, oldest first, until their replies come.
    tickets: VecDeque<u64>,
    outbox: VecDeque<(SocketAddr, Vec<u8>)>,
}

impl Default for Messages {
    fn default() -> Self {
        Messages {
            correspondents: BTreeMap::new(),
            number: 0,
            stale: Budget::per_second(200, 64),
            forwards: Budget::per_second(MAX_FORWARDED as u32, 256),
            tickets: VecDeque::new(),
            outbox: VecDeque::new(),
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
        config: &Config,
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
            for address in addresses.iter() {
                if let Some(request) = self.request(to, frame, config) {
                    self.queue(address, request);
                }
            }
        } else if is_public(to) {
            let sentries = neighbours.sources().filter(|(_, sentry)| is_public(sentry.id));
            let turn = &mut self.correspondents.entry(to).or_default().forwarded;
            *turn = turn.wrapping_add(1);
            let sentry = sentries.clone().nth(*turn % sentries.count().max(1));
            if let Some((_, sentry)) = sentry
                && let Some(request) = self.request(to, frame, config)
            {
                uplink.queue_control(sentry.id, &Frame::Forward(&request));
            }
        }
    }

    /// Answers a member's frame the way that it came.
    pub fn reply(
        &mut self,
        now: Time,
        (peer, path): (PeerId, ReplyPath),
        frame: &Frame<'_>,
        config: &Config,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        match path {
            ReplyPath::Link if around.neighbours.slot_of(peer).is_some() => {
                self.send(now, (peer, Addresses::default()), frame, config, around, uplink)
            }
            ReplyPath::Direct { address, ticket, room } => {
                let (to, from) = (config.roster.member(peer).key.0, config.identity.key().0);
                let head = DirectHead { is_reply: true, to, from, number: ticket };
                let bytes = frame.to_vec();
                if let Some(key) = self.key(peer, config).filter(|_| bytes.len() <= room) {
                    let reply = key.seal(head, &bytes);
                    self.queue(address, reply);
                }
            }
            ReplyPath::Link | ReplyPath::None => {}
        }
    }

    /// Takes in a neighbour's message, if its ration allows.
    pub fn handle_frame(
        &mut self,
        now: Time,
        from: PeerId,
        bytes: &[u8],
        config: &Config,
    ) -> Option<Message> {
        self.correspondents.entry(from).or_default().messages.take(now).then(|| Message {
            from: config.roster.member(from).key,
            bytes: Bytes::copy_from_slice(bytes),
            path: ReplyPath::Link,
        })
    }

    /// Takes in a direct datagram from the socket. A reply to a request that this node has forwarded
    /// goes on to the hidden producer.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        (source, head, datagram): (SocketAddr, DirectHead, &[u8]),
        config: &Config,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) -> Option<Direct> {
        let (roster, to) = (&config.roster, config.roster.find(&PublicKey(head.to))?);
        if roster.standing(around.me) != Standing::Public || datagram.len() > MAX_DIRECT_LEN {
            return None;
        } else if to != around.me {
            around.neighbours.slot_of(to).filter(|_| roster.standing(to) == Standing::Hidden)?;
            let at = self.tickets.iter().rposition(|&ticket| ticket == head.number)?;
            self.tickets.remove(at);
            uplink.queue_control(to, &Frame::Forward(datagram));
            return None;
        }
        let (id, bytes) = self.open(head, datagram, config, around)?;
        let (ticket, room) = (DirectHead::ticket(datagram), bytes.len());
        let path = ReplyPath::Direct { address: source, ticket, room };
        let message = |bytes, path| {
            let (from, bytes) = (PublicKey(head.from), Bytes::copy_from_slice(bytes));
            Direct::Message(Message { from, bytes, path })
        };
        let sender = self.correspondents.entry(id).or_default();
        let (ration, request) = match (Frame::parse(&bytes).ok()?, head.is_reply) {
            (Frame::Message(bytes), true) => return Some(message(bytes, ReplyPath::None)),
            (Frame::PollAnswer(answer), true) => return Some(Direct::PollAnswer(id, answer)),
            (Frame::Message(bytes), false) if roster.member(id).producer => {
                (&mut sender.messages, message(bytes, path))
            }
            (Frame::Poll(poll), false) => (&mut sender.polls, Direct::Poll(id, poll, path)),
            _ => return None,
        };
        let ration = if head.number > sender.newest { ration } else { &mut self.stale };
        sender.newest = sender.newest.max(head.number);
        ration.take(now).then_some(request)
    }

    /// Takes in a direct datagram from a neighbour: a reply that a sentry hands to this node, or a hidden
    /// producer's request, which goes on to the addresses that `locate` gives.
    pub fn handle_forward(
        &mut self,
        now: Time,
        (from, datagram): (PeerId, &[u8]),
        locate: impl FnOnce(PeerId) -> Addresses,
        config: &Config,
        around: &Neighbourhood,
    ) -> Option<Message> {
        let (roster, head) = (&config.roster, DirectHead::parse(datagram)?);
        let to = roster.find(&PublicKey(head.to))?;
        if head.is_reply && to == around.me {
            let (_, frame) = self.open(head, datagram, config, around)?;
            let Ok(Frame::Message(bytes)) = Frame::parse(&frame) else { return None };
            let bytes = Bytes::copy_from_slice(bytes);
            return Some(Message { from: PublicKey(head.from), bytes, path: ReplyPath::None });
        }
        let (sender, standings) = (roster.member(from), [from, around.me, to]);
        if standings.map(|peer| roster.standing(peer))
            == [Standing::Hidden, Standing::Public, Standing::Public]
            && sender.producer
            && (head.is_reply, head.from) == (false, sender.key.0)
            && self.forwards.take(now)
        {
            if self.tickets.len() == MAX_FORWARDED {
                self.tickets.pop_front();
            }
            self.tickets.push_back(DirectHead::ticket(datagram));
            locate(to).iter().for_each(|address| self.queue(address, datagram.to_vec()));
        }
        None
    }

    /// Appends the next direct datagram, and says where to send it.
    pub fn poll_transmit(&mut self, out: &mut Vec<u8>) -> Option<SocketAddr> {
        let (to, datagram) = self.outbox.pop_front()?;
        out.extend_from_slice(&datagram);
        Some(to)
    }

    /// The sender and payload of a datagram for this node. Only a member that was asked may reply.
    fn open(
        &mut self,
        head: DirectHead,
        datagram: &[u8],
        config: &Config,
        around: &Neighbourhood,
    ) -> Option<(PeerId, Vec<u8>)> {
        let sender = config.roster.find(&PublicKey(head.from))?;
        let is_expected = !head.is_reply
            || self.correspondents.get(&sender).is_some_and(|known| known.key.is_some());
        if !is_expected || sender == around.me || around.scores.is_cut_off(sender) {
            return None;
        }
        Some((sender, self.key(sender, config)?.open(datagram)?))
    }

    fn request(&mut self, to: PeerId, frame: &Frame<'_>, config: &Config) -> Option<Vec<u8>> {
        self.number += 1;
        let (addressee, from) = (config.roster.member(to).key.0, config.identity.key().0);
        let head = DirectHead { is_reply: false, to: addressee, from, number: self.number };
        Some(self.key(to, config)?.seal(head, &frame.to_vec()))
    }

    /// The key is derived once for each link key, so forged datagrams cost no curve arithmetic beyond that.
    fn key(&mut self, peer: PeerId, config: &Config) -> Option<&DirectKey> {
        let link_key = config.roster.member(peer).link_key;
        let known = &mut self.correspondents.entry(peer).or_default().key;
        known.take_if(|(derived_for, _)| *derived_for != link_key);
        let (_, key) = known.get_or_insert_with(|| {
            let (secret, network) = (config.identity.link_secret(), config.roster.network_id());
            (link_key, DirectKey::agree(&secret, &link_key, &network))
        });
        key.as_ref()
    }

    fn queue(&mut self, to: SocketAddr, datagram: Vec<u8>) {
        if self.outbox.len() < MAX_QUEUED {
            self.outbox.push_back((to, datagram));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{ME, PRODUCER, at, config, identity, neighbourhood};

    const SOURCE: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::BROADCAST), 9);

    fn request(sender: &mut Messages, from: PeerId) -> Vec<u8> {
        sender.request(ME, &Frame::Message(&[7; 40]), &config(from)).unwrap()
    }

    /// How many of these datagrams a witness takes, if they all come at once.
    fn taken(witness: &mut Messages, datagrams: &[Vec<u8>]) -> Vec<Message> {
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
        let message =
            |direct| if let Direct::Message(message) = direct { Some(message) } else { None };
        datagrams.iter().filter_map(handle).filter_map(message).collect()
    }

    #[test]
    fn a_neighbour_has_only_so_many_messages_passed_to_the_host() {
        let (mut messages, config) = (Messages::default(), config(ME));
        let taken = [0, 100].map(|ms| {
            (0..1000).filter_map(|_| messages.handle_frame(at(ms), PRODUCER, &[7], &config)).count()
        });
        assert_eq!(taken, [200, 50]);
    }

    #[test]
    fn only_a_producers_own_request_is_taken() {
        let genuine = request(&mut Messages::default(), PRODUCER);
        let of_a_relay = request(&mut Messages::default(), PeerId(2));
        let mut in_its_name = of_a_relay.clone();
        in_its_name[33..65].copy_from_slice(&identity(PRODUCER).key().0);
        let messages = taken(&mut Messages::default(), &[of_a_relay, in_its_name, genuine]);
        assert_eq!(
            Vec::from_iter(messages.iter().map(|message| message.from)),
            [identity(PRODUCER).key()]
        );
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
            witness.poll_transmit(&mut out).map(|to| (to, out.len()))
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

    #[test]
    fn a_member_gets_only_so_many_answers_to_its_polls() {
        let (mut node, mut relay, relays) =
            (Messages::default(), Messages::default(), config(PeerId(2)));
        let (config, around, mut uplink) = (config(ME), neighbourhood(ME, &[]), Uplink::new(1));
        let poll = Frame::Poll(Poll { stamp: 1, hops: 0, max_age: Duration::ZERO, room: 16 });
        let taken = (0..1000).filter_map(|_| {
            let request = relay.request(ME, &poll, &relays)?;
            let datagram = (SOURCE, DirectHead::parse(&request)?, &request[..]);
            node.handle_datagram(at(9000), datagram, &config, &around, &mut uplink)
        });
        assert_eq!(taken.count(), 32);
    }

    #[test]
    fn a_node_forwards_nothing_for_a_public_neighbour() {
        let (mut relay, request) =
            (Messages::default(), request(&mut Messages::default(), PRODUCER));
        let (config, around) = (config(PeerId(2)), neighbourhood(PeerId(2), &[]));
        relay.handle_forward(at(0), (PRODUCER, &request), |_| SOURCE.into(), &config, &around);
        assert_eq!(relay.poll_transmit(&mut Vec::new()), None);
    }
}
