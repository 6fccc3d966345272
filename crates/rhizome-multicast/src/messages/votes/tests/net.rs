//! A few members' votes on a network with delay, loss and closed NATs, in steps of a millisecond.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::{DirectHead, Pacer, PeerId, Time, ip_overhead};
use rhizome_overlay::{Identity, Member, MemberAddress, Role, Roster, Schedule};

use super::super::{Surroundings, Vote, VoteError, Votes};
use crate::congestion::Congestion;
use crate::fixtures::{at, config_among, identity, link, neighbourhood};
use crate::messages::{MAX_VOTES_LEN, Messages};
use crate::neighbourhood::Neighbourhood;
use crate::settings::Settings;
use crate::uplink::Uplink;

pub const ONE_WAY_MS: u64 = 40;

pub struct Node {
    pub config: Settings,
    pub around: Neighbourhood,
    pub messages: Messages,
    pub votes: Votes,
    /// What has arrived in all its runs, and when.
    pub got: Vec<(u64, Vote)>,
    /// Behind a closed NAT, those that it has sent to.
    pub opened: Option<BTreeSet<usize>>,
    /// It withholds any longer datagram.
    pub longest_sent: usize,
    /// The members whose names it resolves to another node's address.
    pub misled: BTreeMap<PeerId, usize>,
    /// Its line, if that is [narrow](Net::limit_uplink).
    line: Option<Pacer>,
}

/// A sender, an addressee and a datagram.
pub type Sent = (usize, usize, Vec<u8>);

pub struct Net {
    pub nodes: Vec<Node>,
    pub ms: u64,
    pub loss: f64,
    pub one_way_ms: u64,
    /// Nothing gets from the first of a pair to the second.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Every datagram so far, lost or not.
    pub log: Vec<Sent>,
    /// How many of those a crowded socket would have withheld.
    pub expendable: usize,
    flying: VecDeque<(u64, Sent)>,
    rng: StdRng,
}

fn address(node: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 7000 + node as u16))
}

pub fn newcomer(number: u16) -> Member {
    let identity = Identity::from_secret(*blake3::hash(&number.to_le_bytes()).as_bytes());
    Member::relay(&identity, SocketAddr::from(([127, 0, 0, 1], 8000 + number)))
}

impl Node {
    fn has_room(&self, now: Time) -> bool {
        self.line.as_ref().is_none_or(|line| line.available(now) >= 0)
    }

    pub fn with<T>(&mut self, call: impl FnOnce(&mut Votes, &mut Surroundings<'_>) -> T) -> T {
        let Node { config, around, messages, votes, misled, .. } = self;
        let locate = &|peer| match misled.get(&peer) {
            Some(&other) => address(other).into(),
            None => config.roster.member(peer).address.literal(),
        };
        call(votes, &mut Surroundings { config, around, messages, locate })
    }
}

impl Net {
    pub fn new(count: u8, hidden: &[u32], loss: f64) -> Net {
        let public = config_among(PeerId(0), count);
        let entry = |id: PeerId| {
            if hidden.contains(&id.0) {
                Member { address: MemberAddress::default(), ..public.roster.member(id).clone() }
            } else {
                public.roster.member(id).clone()
            }
        };
        let members = public.roster.ids().map(entry).collect();
        let roster = Roster::new("test", 1500, 16 << 20, Schedule::Any, members).unwrap();
        let node = |id: PeerId| Node {
            config: Settings {
                identity: identity(id),
                roster: roster.clone().into(),
                ..public.clone()
            },
            around: neighbourhood(id, &[]),
            messages: Messages::default(),
            votes: Votes::new(at(0), &[id.0 as u8; 32]),
            got: Vec::new(),
            opened: None,
            longest_sent: usize::MAX,
            misled: BTreeMap::new(),
            line: None,
        };
        Net {
            nodes: roster.ids().map(node).collect(),
            ms: 0,
            loss,
            one_way_ms: ONE_WAY_MS,
            cuts: BTreeSet::new(),
            log: Vec::new(),
            expendable: 0,
            flying: VecDeque::new(),
            rng: StdRng::seed_from_u64(1),
        }
    }

    /// Every roster gets so many more members, which never run.
    pub fn add_absent_members(&mut self, count: u16) {
        let old = self.nodes[0].config.roster.clone();
        let members = old.ids().map(|id| old.member(id).clone()).chain((0..count).map(newcomer));
        let next = Roster::new("test", 1500, 16 << 20, Schedule::Any, members.collect()).unwrap();
        for node in &mut self.nodes {
            node.config.roster = old.succeeded_by(&next).unwrap().into();
        }
    }

    pub fn link(&mut self, one: usize, other: usize) {
        for (near, far) in [(one, other), (other, one)] {
            let (node, mut stats) = (&mut self.nodes[near], link(at(0), 2 * ONE_WAY_MS));
            stats.path.address = address(far);
            node.around.join(at(0), (PeerId(far as u32), Role::Matched), stats, [0; 32]);
            if let Some(opened) = &mut node.opened {
                opened.insert(far);
            }
        }
    }

    /// Has every link know of the loss, as it does after a few seconds.
    pub fn measure_links(&mut self) {
        for Node { around, .. } in &mut self.nodes {
            let mut links =
                BTreeMap::from_iter(around.neighbours.iter().map(|(_, to)| (to.id, to.link)));
            links.values_mut().for_each(|link| link.loss_out = self.loss as f32);
            around.neighbours.refresh(at(self.ms), |peer| links.get(&peer).copied());
        }
    }

    /// Gives a node a line of this rate, which it knows.
    pub fn limit_uplink(&mut self, node: usize, mbit: u32) {
        let node = &mut self.nodes[node];
        node.around.congestion = Congestion::new(Some(mbit), None, Default::default());
        node.line = Some(Pacer::new(node.around.congestion.uplink_rate(), 3000));
    }

    /// Cuts a node off from all the others, both ways.
    pub fn isolate(&mut self, node: usize) {
        self.cuts.extend((0..self.nodes.len()).flat_map(|other| [(node, other), (other, node)]));
    }

    /// The node forgets everything, and its clock of the day starts at 0 again.
    pub fn restart(&mut self, node: usize) {
        self.nodes[node].votes = Votes::new(at(self.ms), &self.rng.random());
        self.nodes[node].messages = Messages::default();
    }

    pub fn send(&mut self, from: usize, to: Option<u32>, data: &[u8]) -> Result<(), VoteError> {
        let (now, topic) = (at(self.ms), "test".parse().unwrap());
        let to = to.map(|to| identity(PeerId(to)).key());
        self.nodes[from].with(|votes, node| votes.send(now, to.as_ref(), (&topic, data), node))
    }

    pub fn hand_over(&mut self, (from, to, datagram): &Sent) {
        let (now, Some(receiver)) = (at(self.ms), self.nodes.get_mut(*to)) else { return };
        if receiver.opened.as_ref().is_some_and(|opened| !opened.contains(from)) {
            return;
        }
        receiver.with(|votes, node| {
            let arrival = (address(*from), DirectHead::parse(datagram).unwrap(), &datagram[..]);
            let uplink = &mut Uplink::new(1);
            let taken =
                node.messages.handle_datagram(now, arrival, node.config, node.around, uplink);
            if let Some(direct) = taken {
                votes.handle_direct(now, &direct, node);
            }
        });
        let arrived = std::iter::from_fn(|| receiver.votes.poll_vote());
        receiver.got.extend(arrived.map(|vote| (self.ms, vote)));
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            let now = at(self.ms);
            for (from, sender) in self.nodes.iter_mut().enumerate() {
                while let Some((sending, datagram)) = {
                    let has_room = sender.has_room(now);
                    sender.with(|votes, node| votes.poll_transmit(now, has_room, node))
                } {
                    if let Some(line) = &mut sender.line {
                        line.spend(now, datagram.len() + ip_overhead(sending.route.remote));
                    }
                    assert!(datagram.len() <= MAX_VOTES_LEN);
                    let to = usize::from(sending.route.remote.port() - 7000);
                    self.expendable += usize::from(sending.is_expendable);
                    if let Some(opened) = &mut sender.opened {
                        opened.insert(to);
                    }
                    self.log.push((from, to, datagram.clone()));
                    let is_lost =
                        self.rng.random_bool(self.loss) || self.cuts.contains(&(from, to));
                    if !is_lost && datagram.len() <= sender.longest_sent {
                        self.flying.push_back((self.ms + self.one_way_ms, (from, to, datagram)));
                    }
                }
                let is_idle = sender.votes.poll_timeout() > now;
                assert!(is_idle || !sender.has_room(now), "a driver would spin");
            }
            self.ms += 1;
            while let Some((_, sent)) = self.flying.pop_front_if(|(due, _)| *due <= self.ms) {
                self.hand_over(&sent);
            }
        }
    }

    /// The data that has reached a node, sorted.
    pub fn got(&self, node: usize) -> Vec<Vec<u8>> {
        let mut all =
            Vec::from_iter(self.nodes[node].got.iter().map(|(_, vote)| vote.data.to_vec()));
        all.sort_unstable();
        all
    }
}
