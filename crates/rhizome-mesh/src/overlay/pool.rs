//! The members that may become our neighbours, and what we hold against each.

use std::sync::Arc;
use std::time::Duration;

use rhizome_link::{Budget, Contact, PeerId, Time};

use crate::Roster;

/// How many members, on average, are eligible for one node in a roster larger than this.
const POOL_SIZE: u64 = 256;
/// How many of those it may pick at random, and how many may pick it.
const PICK_POOL_SIZE: u64 = 40;

/// How many of its pool a producer links with while it can find enough of them.
///
/// Whoever is eligible and moves next door gets a slot. For a relay that costs little, but 2 % of a
/// pool is five on average, and five false roots make a block late for everyone.
const CIRCLE_SIZE: u64 = 64;

/// After a favour the same peer waits this long for the next, and four times longer each time.
const FAVOUR_WAIT: Duration = Duration::from_secs(10);
const LONGEST_FAVOUR_WAIT: Duration = Duration::from_secs(640);

/// Whether these two members may link. Both ends get the same answer.
///
/// Hostile nodes can dial everyone, and sixty of them could fill any node's slots. A hash of each
/// pair of keys admits only 256 members per node, so they can reach only their share of those.
pub fn eligible(roster: &Roster, a: PeerId, b: PeerId) -> bool {
    is_among(POOL_SIZE, roster, a, b)
}

/// Whether each is among the `size` members, on average, that come first for the other.
fn is_among(size: u64, roster: &Roster, a: PeerId, b: PeerId) -> bool {
    let members = roster.len() as u64;
    if a == b || members <= size {
        return a != b;
    }
    let mut keys = [roster.member(a).key, roster.member(b).key];
    keys.sort_unstable();
    let hash = blake3::keyed_hash(&roster.network_id(), keys.as_flattened());
    let lot = u64::from_le_bytes(std::array::from_fn(|i| hash.as_bytes()[i]));
    lot < u64::MAX / members * size
}

/// Whether `picker` may have `picked` as one of its random neighbours.
///
/// A pick must be let in, and picks are the only long links. If anyone could claim to be one, those
/// who dial everyone would take all such places, and the graph would come apart into regions.
fn may_pick(roster: &Roster, picker: PeerId, picked: PeerId) -> bool {
    let pool = (roster.len() as u64).min(POOL_SIZE);
    let keys = [roster.member(picker).key, roster.member(picked).key];
    let hash = blake3::keyed_hash(&roster.network_id(), keys.as_flattened());
    // Other bytes than those that made the pair eligible.
    let lot = u64::from_le_bytes(std::array::from_fn(|i| hash.as_bytes()[8 + i]));
    lot % pool < PICK_POOL_SIZE
}

pub(super) struct Standing {
    pub peer: PeerId,
    /// Whether we link with it even when we could find others.
    pub in_circle: bool,
    /// Whether we may draw it at random, and whether it may draw us.
    pub pickable: bool,
    pub may_pick_us: bool,
    /// On our own IP address, and so likely to fail when we do.
    pub sibling: bool,
    pub banned: bool,
    /// It turned us away or did not answer, so we do not dial it.
    pub avoided_until: Time,
    /// It was useless, so we neither dial it nor let it in.
    pub shunned_until: Time,
    /// Each new session makes the layer above start afresh, which a peer must not get at will.
    pub sessions: Budget,
    next_favour: Time,
    favours: u8,
}

impl Standing {
    /// Whether we would drop another neighbour for this peer's sake.
    pub fn deserves_favour(&self, now: Time) -> bool {
        now >= self.next_favour
    }

    pub fn count_favour(&mut self, now: Time) {
        if now - self.next_favour > LONGEST_FAVOUR_WAIT {
            self.favours = 0;
        }
        let wait = FAVOUR_WAIT * 4u32.pow(self.favours.into());
        self.favours += u8::from(wait < LONGEST_FAVOUR_WAIT);
        self.next_favour = now + wait;
    }
}

pub(super) struct Pool {
    roster: Arc<Roster>,
    me: PeerId,
    /// Sorted by peer.
    members: Vec<Standing>,
}

impl Pool {
    pub fn new(roster: Arc<Roster>, me: PeerId) -> Pool {
        let my_ip = roster.member(me).address.ip();
        let standing = |peer| Standing {
            peer,
            in_circle: !roster.member(me).producer || is_among(CIRCLE_SIZE, &roster, me, peer),
            pickable: may_pick(&roster, me, peer),
            may_pick_us: may_pick(&roster, peer, me),
            sibling: roster.member(peer).address.ip() == my_ip,
            banned: false,
            avoided_until: Time::ZERO,
            shunned_until: Time::ZERO,
            sessions: Budget::new(Duration::from_secs(2), 6),
            next_favour: Time::ZERO,
            favours: 0,
        };
        let members = roster.ids().filter(|&peer| eligible(&roster, me, peer)).map(standing);
        Pool { members: members.collect(), roster, me }
    }

    /// Changes to a roster in which keys have kept their ids. Returns the peers that are no longer
    /// eligible, or no longer to be reached as they were.
    pub fn set_roster(&mut self, roster: Arc<Roster>) -> Vec<PeerId> {
        let old = std::mem::replace(self, Pool::new(roster, self.me));
        let mut gone = Vec::new();
        for mut standing in old.members {
            let peer = standing.peer;
            let (before, after) = (old.roster.member(peer), self.roster.member(peer));
            let moved = (before.address, before.link_key) != (after.address, after.link_key);
            if moved {
                standing.avoided_until = Time::ZERO;
            }
            if moved || self.get(peer).is_none() {
                gone.push(peer);
            }
            if let Some(new) = self.get_mut(peer) {
                let Standing { sibling, in_circle, pickable, may_pick_us, .. } = *new;
                *new = Standing { sibling, in_circle, pickable, may_pick_us, ..standing };
            }
        }
        gone
    }

    /// The eligible members that are not banned.
    pub fn allowed(&self) -> impl Iterator<Item = &Standing> {
        self.members.iter().filter(|member| !member.banned)
    }

    pub fn get(&self, peer: PeerId) -> Option<&Standing> {
        Some(&self.members[self.position(peer)?])
    }

    pub fn get_mut(&mut self, peer: PeerId) -> Option<&mut Standing> {
        self.position(peer).map(|at| &mut self.members[at])
    }

    pub fn allows(&self, peer: PeerId) -> bool {
        self.get(peer).is_some_and(|member| !member.banned)
    }

    pub fn avoid(&mut self, peer: PeerId, until: Time) {
        if let Some(member) = self.get_mut(peer) {
            member.avoided_until = until;
        }
    }

    pub fn contact(&self, peer: PeerId) -> Contact {
        let member = self.roster.member(peer);
        Contact { peer, address: member.address, link_key: member.link_key }
    }

    /// The owner of this key, if we talk to it at all. Anyone may probe a producer.
    pub fn admit(&self, link_key: &[u8; 32], probe: bool) -> Option<Contact> {
        let peer = self.roster.find_link_key(link_key)?;
        let produces = |peer| self.roster.member(peer).producer;
        let ranging = probe && self.get(peer).is_none() && (produces(peer) || produces(self.me));
        (ranging || self.allows(peer)).then(|| self.contact(peer))
    }

    /// Whether the node whose pool this is produces.
    pub fn produces(&self) -> bool {
        self.roster.member(self.me).producer
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    fn position(&self, peer: PeerId) -> Option<usize> {
        self.members.binary_search_by_key(&peer, |member| member.peer).ok()
    }
}
