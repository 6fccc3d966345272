//! Challenges the addresses that members advertise.
//!
//! A member can sign any address, a victim's too. So a node first sends it a token, sealed for the member, and uses
//! the address only once the member has returned that. Each later report of the member tests the address again.
//!
//! Invariants:
//! - A hidden member or a follower sends no challenge, which would show its address. No address of theirs is used.
//! - Beyond a burst, a member draws one unanswered challenge in [`IN_VAIN_EVERY`] from a node, whatever it signs.
//! - A member cannot aim a node at its loopback or its private network, unless the roster already has it there.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rhizome_link::{Addresses, Budget, PeerId, Time};
use rhizome_overlay::{MemberAddress, Roster, Standing};

/// The time between the challenges of one round.
const QUICK_GAP: Duration = Duration::from_millis(300);
/// At 30 % loss each way, one round in 3,000 fails. An address that has failed one is not used.
const QUICK_TRIES: u32 = 12;
/// The time between the challenges after that.
const SLOW_GAP: Duration = Duration::from_secs(30);
const IN_VAIN_EVERY: Duration = Duration::from_secs(10);
/// The most challenges in one review.
const AT_ONCE: usize = 8;

struct Claim {
    address: SocketAddr,
    is_proven: bool,
    /// What the member must return. Each round has another, and an answer uses it up.
    token: Option<u64>,
    tries: u32,
    try_at: Time,
}

struct Mover {
    claims: Vec<Claim>,
    in_vain: Budget,
}

pub(super) struct Moves {
    /// A member stays once it has advertised, so that it cannot renew its ration by a withdrawal.
    movers: BTreeMap<PeerId, Mover>,
    /// The members whose proven addresses may have changed.
    moved: BTreeSet<PeerId>,
    tokens: blake3::OutputReader,
}

impl Moves {
    pub fn new(secret: [u8; 32]) -> Moves {
        let tokens = blake3::Hasher::new_keyed(&secret).finalize_xof();
        Moves { movers: BTreeMap::new(), moved: BTreeSet::new(), tokens }
    }

    /// Begins a round of challenges for each address in a member's new report. An address that has never answered gets
    /// another round only if the member `has_restarted`, or it would use up the ration of those that can answer.
    pub fn handle_report(
        &mut self,
        member: PeerId,
        (advertised, has_restarted): (Addresses, bool),
        (me, roster): (PeerId, &Roster),
    ) {
        let are_public = [me, member].map(|id| roster.standing(id)) == [Standing::Public; 2];
        let listed = &roster.member(member).address;
        let is_usable = |&to: &SocketAddr| are_public && member != me && may_advertise(listed, to);
        let (usable, proven) =
            (Vec::from_iter(advertised.iter().filter(is_usable)), self.proven(member));
        if usable.is_empty() {
            return self.forget(member);
        }
        let in_vain = Budget::new(IN_VAIN_EVERY, 2 * QUICK_TRIES);
        let Mover { claims, .. } =
            self.movers.entry(member).or_insert(Mover { claims: Vec::new(), in_vain });
        claims
            .retain(|claim| usable.contains(&claim.address) && !claim.is_proven && !has_restarted);
        for address in usable {
            if claims.iter().all(|claim| claim.address != address) {
                let (mut token, is_proven) = ([0; 8], proven.contains(address));
                self.tokens.fill(&mut token);
                let token = Some(u64::from_le_bytes(token));
                claims.push(Claim { address, is_proven, token, tries: 0, try_at: Time::ZERO });
            }
        }
        if !proven.iter().all(|address| advertised.contains(address)) {
            self.moved.insert(member);
        }
    }

    /// Goes back to the roster's addresses for a member.
    pub fn forget(&mut self, member: PeerId) {
        if let Some(mover) = self.movers.get_mut(&member).filter(|mover| !mover.claims.is_empty()) {
            mover.claims.clear();
            self.moved.insert(member);
        }
    }

    pub fn retain(&mut self, keeps: impl Fn(PeerId) -> bool) {
        self.moved
            .extend(self.movers.extract_if(.., |&member, _| !keeps(member)).map(|(id, _)| id));
    }

    pub fn poll_challenges(&mut self, now: Time) -> Vec<(PeerId, SocketAddr, u64)> {
        let mut challenges = Vec::new();
        for (&member, Mover { claims, in_vain }) in &mut self.movers {
            claims.sort_by_key(|claim| claim.tries);
            for claim in claims.iter_mut().filter(|claim| claim.try_at <= now) {
                let Some(token) = claim.token else { continue };
                if claim.is_proven && claim.tries >= QUICK_TRIES {
                    claim.is_proven = false;
                    self.moved.insert(member);
                }
                if challenges.len() < AT_ONCE && in_vain.take(now) {
                    claim.tries += 1;
                    claim.try_at =
                        now + if claim.tries <= QUICK_TRIES { QUICK_GAP } else { SLOW_GAP };
                    challenges.push((member, claim.address, token));
                }
            }
        }
        challenges
    }

    pub fn handle_response(&mut self, member: PeerId, token: u64) {
        let Some(Mover { claims, in_vain }) = self.movers.get_mut(&member) else { return };
        let Some(claim) = claims.iter_mut().find(|claim| claim.token == Some(token)) else {
            return;
        };
        for _ in 0..claim.tries.min(QUICK_TRIES) {
            in_vain.give_back();
        }
        claim.token = None;
        if !std::mem::replace(&mut claim.is_proven, true) {
            self.moved.insert(member);
        }
    }

    /// The addresses at which a member has answered.
    pub fn proven(&self, member: PeerId) -> Addresses {
        let claims = self.movers.get(&member).into_iter().flat_map(|mover| &mover.claims);
        claims.filter(|claim| claim.is_proven).map(|claim| claim.address).collect()
    }

    pub fn poll_moved(&mut self) -> Option<(PeerId, Addresses)> {
        self.moved.pop_first().map(|member| (member, self.proven(member)))
    }
}

/// How far an address is known, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Host,
    Site,
    World,
}

/// `None` for an address that is no single host's, or that only one link knows.
fn scope(address: SocketAddr) -> Option<Scope> {
    let (is_odd, is_private) = match address.ip() {
        IpAddr::V4(ip) => {
            let [first, second, ..] = ip.octets();
            let is_carriers = first == 100 && (64..128).contains(&second);
            (first == 0 || first >= 224 || ip.is_link_local(), ip.is_private() || is_carriers)
        }
        IpAddr::V6(ip) => (
            ip.is_unspecified() || ip.is_multicast() || ip.is_unicast_link_local(),
            ip.is_unique_local(),
        ),
    };
    let scope = match (address.ip().is_loopback(), is_private) {
        (true, _) => Scope::Host,
        (_, true) => Scope::Site,
        _ => Scope::World,
    };
    (!is_odd && address.port() != 0).then_some(scope)
}

/// Whether others would challenge this address of a member with this entry in the roster.
pub fn may_advertise(listed: &MemberAddress, address: SocketAddr) -> bool {
    let least = listed.literal().iter().filter_map(scope).min().unwrap_or(Scope::World);
    scope(address).is_some_and(|scope| scope >= least)
}
