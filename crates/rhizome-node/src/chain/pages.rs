//! Passing [claims](super::claims) on, so that members have them before they become witnesses.
//!
//! This is anti-entropy between neighbours. A member sends a neighbour a page of claims at intervals, for as long
//! as the digest that the neighbour last told differs from its own. So members that agree send nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rhizome_mesh::wire::Digest;
use rhizome_mesh::{Backend, Mesh, PublicKey, Roster, Time};

use super::claim::{Nonce, SignedClaim};
use super::claims::Claims;
use super::wire::{MAX_PAGE, Said};

const PAGE_EVERY: Duration = Duration::from_secs(2);
/// The least time between two looks at the neighbours, and between two pages that are read from one.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

struct Neighbour {
    told: Option<Digest>,
    send_at: Time,
    read_at: Time,
    /// The version of this node's claims at the last page.
    version: u64,
    /// The next page goes on after this key. Each sender begins elsewhere, so that a newcomer gets few claims twice.
    last: PublicKey,
}

pub(super) struct Pages {
    nonce: Nonce,
    neighbours: BTreeMap<PublicKey, Neighbour>,
    review_at: Time,
    /// The digest, and the version and the roster that it is for.
    digest: Option<(Digest, u64, Arc<Roster>)>,
}

impl Pages {
    pub fn new(nonce: Nonce) -> Pages {
        Pages { nonce, neighbours: BTreeMap::new(), review_at: Time::ZERO, digest: None }
    }

    /// Covers the numbers of the members' claims. It leaves nonces out, since no page could settle those.
    pub fn digest(&mut self, claims: &Claims, roster: &Arc<Roster>) -> Digest {
        if let Some((digest, version, of)) = &self.digest
            && *version == claims.version()
            && Arc::ptr_eq(of, roster)
        {
            return *digest;
        }
        let mut hasher = blake3::Hasher::new();
        for (key, _) in claims.keys_after(PublicKey([0xff; _])) {
            if roster.find(&key).is_some() {
                hasher.update(&key.0).update(&claims.of(&key).claim.number.to_be_bytes());
            }
        }
        let mut digest = Digest::default();
        hasher.finalize_xof().fill(&mut digest);
        self.digest = Some((digest, claims.version(), Arc::clone(roster)));
        digest
    }

    /// Whether a page is within its sender's ration. Each claim in it may cost a check of a signature.
    pub fn allow_page(&mut self, now: Time, claims: &Claims, from: PublicKey) -> bool {
        let neighbour = self.neighbour(claims, from);
        let is_allowed = neighbour.read_at <= now;
        if is_allowed {
            neighbour.read_at = now + REVIEW_EVERY;
        }
        is_allowed
    }

    pub fn handle_digest(&mut self, from: &PublicKey, digest: Digest) {
        if let Some(neighbour) = self.neighbours.get_mut(from) {
            neighbour.told = Some(digest);
        }
    }

    /// Sends the pages that are due. It needs no timer, since a node with neighbours wakes for its keepalives.
    pub fn review<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, claims: &Claims) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        let (roster, me) = (Arc::clone(mesh.roster()), mesh.config().identity.key());
        let are_members = |key: &PublicKey| roster.find(key).and(roster.find(&me)).is_some();
        let linked = Vec::from_iter(mesh.sources(now).map(|(key, _)| key).filter(are_members));
        self.neighbours.retain(|key, _| linked.contains(key));
        let digest = self.digest(claims, &roster);
        for key in linked {
            let neighbour = self.neighbour(claims, key);
            if neighbour.told == Some(digest) {
                neighbour.version = claims.version();
            } else if neighbour.send_at <= now {
                neighbour.send_at = now + PAGE_EVERY;
                let page = Said::Page(digest, neighbour.next_page(claims, &roster));
                mesh.send_message(now, &key, &page.to_vec());
            }
        }
    }

    fn neighbour(&mut self, claims: &Claims, key: PublicKey) -> &mut Neighbour {
        self.neighbours.entry(key).or_insert_with(|| Neighbour {
            told: None,
            send_at: Time::ZERO,
            read_at: Time::ZERO,
            version: claims.version(),
            last: PublicKey(blake3::keyed_hash(&key.0, &self.nonce).into()),
        })
    }
}

impl Neighbour {
    /// What has come since the last page, and then the other claims in turn.
    fn next_page(&mut self, claims: &Claims, roster: &Roster) -> Vec<(PublicKey, SignedClaim)> {
        let (last, sent) = (self.last, std::mem::replace(&mut self.version, claims.version()));
        let keys = |is_news: bool| {
            let chosen =
                claims.keys_after(last).filter(move |&(_, version)| (version > sent) == is_news);
            chosen.map(|(key, _)| key).filter(|key| roster.find(key).is_some())
        };
        let mut page = Vec::from_iter(keys(true).take(MAX_PAGE));
        for key in keys(false).take(MAX_PAGE - page.len()) {
            page.push(key);
            self.last = key;
        }
        page.into_iter().map(|key| (key, claims.of(&key))).collect()
    }
}
