//! An open follower's search for parents: a walk along referrals towards nearer nodes, as in Meridian (Wong et al.,
//! SIGCOMM 2005). It starts from the addresses in the settings and in the roster.
//!
//! Invariant: an address gets one hello for each time that it is referred, and nothing more until it has returned the
//! hello's nonce.

use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rhizome_link::Time;

use super::datagrams::{Cookie, Nonce, Request, Welcome};
use super::sites::may_refer;
use super::strangers::Known;

const MAX_LEADS: usize = 64;
/// The most leads that wait for their hello. The others are remembered so that the walk does not go in circles.
const MAX_UNTRIED: usize = 24;
/// After this long, what a node has said of its slots is stale.
const REMEMBERED_FOR: Duration = Duration::from_secs(8);
/// A knock is sent so many times, and then waited for once more.
const KNOCKS: u8 = 4;
/// A lead that is said to be full is tried as late as one that is this much farther.
const FULL_COSTS: Duration = Duration::from_millis(60);

/// A node that has answered.
#[derive(Clone, Copy)]
pub(super) struct Found {
    pub peer: Known,
    pub rtt: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Untried,
    Greeted,
    Knocking { cookie: Cookie, applies: bool, left: u8 },
    Vacant { cookie: Cookie, link_key: [u8; 32] },
    Spent,
}

struct Lead {
    address: SocketAddr,
    nonce: Nonce,
    stage: Stage,
    /// When the stage began, or its last knock left.
    since: Time,
    /// Until the lead has answered, a guess from its referrer's.
    rtt: Duration,
}

pub(super) struct Search {
    own_key: [u8; 32],
    leads: Vec<Lead>,
    /// Drained after every call.
    pub requests: Vec<(SocketAddr, Vec<u8>)>,
}

impl Search {
    pub fn new(own_key: [u8; 32]) -> Search {
        Search { own_key, leads: Vec::new(), requests: Vec::new() }
    }

    /// Says hello to an address that the operator or the roster has given.
    pub fn start_at(&mut self, now: Time, address: SocketAddr, rng: &mut StdRng) {
        self.leads.retain(|lead| {
            lead.address != address
                || now - lead.since < Duration::from_secs(1)
                || !matches!(lead.stage, Stage::Greeted | Stage::Spent)
        });
        self.add(now, address, Duration::ZERO);
        self.greet(now, rng, |lead| lead.address == address);
    }

    /// Says hello to the most promising lead.
    pub fn step(&mut self, now: Time, rng: &mut StdRng) {
        self.greet(now, rng, |_| true);
    }

    fn greet(&mut self, now: Time, rng: &mut StdRng, is_meant: impl Fn(&Lead) -> bool) {
        let untried = self.leads.iter_mut().filter(|lead| lead.stage == Stage::Untried);
        if let Some(lead) = untried.filter(|lead| is_meant(lead)).min_by_key(|lead| lead.rtt) {
            (lead.nonce, lead.stage, lead.since) = (rng.random(), Stage::Greeted, now);
            self.requests.push((lead.address, Request::Hello.to_vec(lead.nonce)));
        }
    }

    fn add(&mut self, now: Time, address: SocketAddr, rtt: Duration) {
        if self.leads.iter().any(|lead| lead.address == address) {
            return;
        }
        self.leads.push(Lead {
            address,
            nonce: Nonce::default(),
            stage: Stage::Untried,
            since: now,
            rtt,
        });
        let leads = self.leads.iter().enumerate();
        let untried = leads.clone().filter(|(_, lead)| lead.stage == Stage::Untried);
        let excess = if untried.clone().count() > MAX_UNTRIED {
            untried.max_by_key(|(_, lead)| lead.rtt)
        } else if self.leads.len() > MAX_LEADS {
            leads.filter(|(_, lead)| !lead.is_applied_to()).min_by_key(|(_, lead)| lead.since)
        } else {
            None
        };
        if let Some((at, _)) = excess {
            self.leads.swap_remove(at);
        }
    }

    /// Repeats the knocks that have had no answer, and forgets what is stale.
    pub fn handle_timeout(&mut self, now: Time) {
        self.leads.retain(|lead| now - lead.since < REMEMBERED_FOR);
        for lead in &mut self.leads {
            if now - lead.since > lead.rtt + Duration::from_millis(150) {
                self.requests.extend(lead.knock(now, self.own_key));
            }
        }
    }

    pub fn handle_cookie(&mut self, now: Time, from: (SocketAddr, Nonce), cookie: Cookie) {
        let own_key = self.own_key;
        if let Some(lead) = self.find(from).filter(|lead| lead.stage == Stage::Greeted) {
            lead.rtt = now - lead.since;
            lead.stage = Stage::Knocking { cookie, applies: false, left: KNOCKS };
            let knock = lead.knock(now, own_key);
            self.requests.extend(knock);
        }
    }

    /// Returns the node to dial, if it has granted a slot that this node has applied for.
    pub fn handle_welcome(
        &mut self,
        now: Time,
        from: (SocketAddr, Nonce),
        Welcome { link_key, has_vacancy, is_granted, referrals }: Welcome,
    ) -> Option<Found> {
        let lead = self.find(from)?;
        let Stage::Knocking { cookie, applies, .. } = lead.stage else { return None };
        let is_vacant = has_vacancy && !applies;
        lead.stage = if is_vacant { Stage::Vacant { cookie, link_key } } else { Stage::Spent };
        let found = Found { peer: (link_key, lead.address), rtt: lead.rtt };
        for referral in referrals.iter().filter(|referral| may_refer(from.0, referral.address)) {
            let cost = if referral.has_vacancy { Duration::ZERO } else { FULL_COSTS };
            self.add(now, referral.address, found.rtt + cost);
        }
        (applies && is_granted).then_some(found)
    }

    /// The nodes that have said that they have a slot.
    pub fn vacancies(&self) -> impl Iterator<Item = Found> {
        self.leads.iter().filter_map(|lead| match lead.stage {
            Stage::Vacant { link_key, .. } => {
                Some(Found { peer: (link_key, lead.address), rtt: lead.rtt })
            }
            _ => None,
        })
    }

    /// Asks one of the [`vacancies`](Self::vacancies) for its slot.
    pub fn apply(&mut self, now: Time, address: SocketAddr) {
        if let Some(lead) = self.leads.iter_mut().find(|lead| lead.address == address)
            && let Stage::Vacant { cookie, .. } = lead.stage
        {
            // Another nonce, since a late answer to the first knock grants nothing.
            lead.nonce[0] ^= 1;
            lead.stage = Stage::Knocking { cookie, applies: true, left: KNOCKS };
            self.requests.extend(lead.knock(now, self.own_key));
        }
    }

    pub fn applications(&self) -> usize {
        self.leads.iter().filter(|lead| lead.is_applied_to()).count()
    }

    /// Forgets every lead, since all may have come from one liar.
    pub fn clear(&mut self) {
        self.leads.clear();
    }

    fn find(&mut self, (address, nonce): (SocketAddr, Nonce)) -> Option<&mut Lead> {
        self.leads.iter_mut().find(|lead| (lead.address, lead.nonce) == (address, nonce))
    }
}

impl Lead {
    fn is_applied_to(&self) -> bool {
        matches!(self.stage, Stage::Knocking { applies: true, .. })
    }

    fn knock(&mut self, now: Time, own_key: [u8; 32]) -> Option<(SocketAddr, Vec<u8>)> {
        let Stage::Knocking { cookie, applies, left } = self.stage else { return None };
        let Some(left) = left.checked_sub(1) else {
            self.stage = Stage::Spent;
            return None;
        };
        (self.stage, self.since) = (Stage::Knocking { cookie, applies, left }, now);
        let knock = Request::Knock { cookie, applicant: applies.then_some(own_key) };
        Some((self.address, knock.to_vec(self.nonce)))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::super::datagrams::{MAX_REFERRALS, Referral, Reply};
    use super::*;

    #[test]
    fn a_liar_can_aim_no_more_bytes_at_a_third_party_than_it_has_sent_itself() {
        let (mut search, rng) = (Search::new([1; 32]), &mut StdRng::seed_from_u64(1));
        let (liar, victim) = (SocketAddr::from(([192, 0, 2, 1], 7400)), [198, 51, 100, 1]);
        search.start_at(Time::ZERO, liar, rng);
        let (nonce, _) = Request::parse(&search.requests.remove(0).1).unwrap();
        search.handle_cookie(Time::ZERO, (liar, nonce), [2; 16]);
        let referral = |port| Referral { address: (victim, port).into(), has_vacancy: true };
        let referrals = (2000..).take(MAX_REFERRALS).map(referral).collect();
        let welcome =
            Welcome { link_key: [3; 32], has_vacancy: false, is_granted: true, referrals };
        let sent = Reply::Welcome(welcome.clone()).to_vec(nonce).len();
        assert!(search.handle_welcome(Time::ZERO, (liar, nonce), welcome).is_none());

        for now in (0..200).map(|tick| Time::ZERO + tick * Duration::from_millis(100)) {
            search.step(now, rng);
            // The liar can forge the victim's address, but has not seen the nonce.
            search.handle_cookie(now, ((victim, 2000).into(), nonce), [2; 16]);
            search.handle_timeout(now);
        }
        let aimed = search.requests.iter().filter(|(to, _)| *to != liar);
        assert_eq!(aimed.clone().count(), MAX_REFERRALS);
        assert!(aimed.map(|(_, request)| request.len() + 48).sum::<usize>() <= sent);
    }
}
