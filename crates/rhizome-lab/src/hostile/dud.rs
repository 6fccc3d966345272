//! Producers that announce duds: signed headers whose blocks never come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_codec::Geometry;
use rhizome_mesh::wire::{Feedback, Frame, MAX_HEIGHTS, RankReport};
use rhizome_mesh::{Header, Height, Identity, Outgoing, PeerId, SignedHeader, Time};

use super::produce::next_turn;
use super::scene::{Beat, Scene, edit};
use super::{LabBackend, Tactic};
use crate::record::Fact;

/// How often each frame is sent, so that a copy survives the loss.
const COPIES: usize = 4;
/// The most age that a node believes of a live header.
const CLAIMED_AGE: Duration = Duration::from_millis(200);

/// Signs duds for one producer's turns, one turn after another.
#[derive(Default)]
struct Duds {
    last: Option<u64>,
}

impl Duds {
    fn sign<B: LabBackend>(
        &mut self,
        scene: &mut Scene<B>,
        identity: &Identity,
        block_len: usize,
    ) -> Option<SignedHeader> {
        let latest = scene.latest.as_ref()?.0.fields();
        let roster = &scene.config.roster;
        let producer = roster.find(&identity.key())?;
        let height = next_turn(roster, producer, self.last.unwrap_or(latest.height.0) + 1)?;
        self.last = Some(height);
        let header = Header {
            producer: identity.key(),
            height: Height(height),
            previous: Height(height - 1),
            geometry: Geometry::new(block_len, roster.width()).ok()?,
            generators: Header::name_generators(
                roster.width(),
                &roster.member(producer).generators,
            ),
            hash: rhizome_mesh::BlockHash(scene.rng.random()),
            ..latest.clone()
        };
        scene.witness.note(scene.now, Fact::DudAnnounced { witness: scene.me.0, height });
        Some(header.sign::<B>(identity))
    }

    /// A dud of one byte under this peer's own key.
    fn sign_tiny<B: LabBackend>(&mut self, scene: &mut Scene<B>) -> Option<SignedHeader> {
        self.sign(scene, &scene.config.identity.clone(), 1)
    }
}

/// Announces a header as live to every neighbour, and acknowledges it as an honest node would.
pub(super) fn announce<B: LabBackend>(scene: &mut Scene<B>, header: &SignedHeader) {
    let status = Frame::Feedback(Feedback {
        height: header.height(),
        tag: header.tag(),
        through: 0,
        backlog: Duration::ZERO,
        is_recovering: false,
        first: 0,
        reports: vec![RankReport::default()],
    });
    for peer in scene.neighbours().repeat(COPIES) {
        scene.send(peer, &Frame::Header { age: Some(CLAIMED_AGE), header: header.as_bytes() });
        scene.send(peer, &status);
    }
}

/// As every other honest block begins, announces twelve duds within 60 ms. A node that takes them
/// for old judges its other neighbours on them before those can have answered.
#[derive(Default)]
pub(super) struct Deafen {
    duds: Duds,
    pairs_left: usize,
    rest_until: Time,
    beat: Beat,
}

impl Deafen {
    const PAIRS: usize = 6;
    const PAIR_EVERY_MS: u64 = 10;
    const STRIKE_WITHIN: Duration = Duration::from_millis(100);
    const REST: Duration = Duration::from_millis(3500);
}

impl<B: LabBackend> Tactic<B> for Deafen {
    fn tick(&mut self, scene: &mut Scene<B>) {
        if scene.block_age().is_some_and(|age| age < Self::STRIKE_WITHIN)
            && scene.now >= self.rest_until
        {
            (self.pairs_left, self.rest_until) = (Self::PAIRS, scene.now + Self::REST);
        }
        if self.pairs_left > 0 && self.beat.is_due(scene.now, Self::PAIR_EVERY_MS) {
            self.pairs_left -= 1;
            for _ in 0..2 {
                let Some(header) = self.duds.sign_tiny(scene) else { return };
                announce(scene, &header);
            }
        }
    }
}

/// Keeps announcing the same few duds, so that nodes try them again and again.
#[derive(Default)]
pub(super) struct Revive {
    duds: Duds,
    signed: Vec<SignedHeader>,
    beat: Beat,
}

impl Revive {
    const DUDS: usize = 24;
    const EVERY_MS: u64 = 100;
}

impl<B: LabBackend> Tactic<B> for Revive {
    fn tick(&mut self, scene: &mut Scene<B>) {
        if !self.beat.is_due(scene.now, Self::EVERY_MS) {
            return;
        }
        if self.signed.len() < Self::DUDS {
            self.signed.extend(self.duds.sign_tiny(scene));
        }
        if let Some(header) = self.signed.choose(&mut scene.rng) {
            announce(scene, header);
        }
    }
}

/// Announces a dud about every two seconds. Each makes every node build routes to the producers
/// that come after it, which take the places of the routes that are really needed.
#[derive(Default)]
pub(super) struct Hop {
    duds: Duds,
    beat: Beat,
}

impl<B: LabBackend> Tactic<B> for Hop {
    fn tick(&mut self, scene: &mut Scene<B>) {
        if scene.latest.is_some()
            && self.beat.is_due(scene.now, scene.rng.random_range(1000..3000))
            && let Some(header) = self.duds.sign_tiny(scene)
        {
            announce(scene, &header);
        }
    }
}

/// Announces a dud for each of its turns as that comes, and lists every one as held, so that its
/// neighbours always have a block to wait for.
#[derive(Default)]
pub(super) struct Boast {
    duds: Duds,
    heights: BTreeSet<Height>,
}

impl<B: LabBackend> Tactic<B> for Boast {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Inventory(inventory) = frame {
                let mut heights = BTreeMap::from_iter(inventory.heights.iter().copied());
                heights.extend(self.heights.iter().map(|&height| (height, true)));
                inventory.heights = heights.into_iter().rev().take(MAX_HEIGHTS).collect();
            }
        })
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        if self.duds.last <= Some(scene.newest_height())
            && let Some(header) = self.duds.sign_tiny(scene)
        {
            self.heights.insert(header.height());
            announce(scene, &header);
        }
    }
}

/// While an honest block is arriving, the first of the accomplices announces one dud of the largest
/// size for each of their keys, to push that block out of every node's memory.
#[derive(Default)]
pub(super) struct Evict {
    struck: u64,
    duds: BTreeMap<PeerId, Duds>,
}

impl Evict {
    const STRIKE_AT: Duration = Duration::from_millis(250);
    const COPIES: usize = 3;
}

impl<B: LabBackend> Tactic<B> for Evict {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let Some((latest, _)) = &scene.latest else { return };
        let accomplices = &scene.accomplices;
        let leads = accomplices.keys().next() == Some(&scene.me);
        let is_honest =
            accomplices.values().all(|accomplice| accomplice.key() != latest.fields().producer);
        let is_time =
            latest.height() > Height(self.struck) && scene.block_age() >= Some(Self::STRIKE_AT);
        if !(leads && is_honest && is_time) {
            return;
        }
        self.struck = latest.height().0;
        let accomplices = accomplices.clone();
        let largest = scene.config.roster.max_block_size();
        let sign =
            |(id, identity)| self.duds.entry(id).or_default().sign(scene, &identity, largest);
        let headers: Vec<_> = accomplices.into_iter().filter_map(sign).collect();
        for peer in scene.neighbours() {
            for header in headers.iter().cycle().take(Self::COPIES * headers.len()) {
                let age = Some(Duration::ZERO);
                scene.send(peer, &Frame::Header { age, header: header.as_bytes() });
            }
        }
    }
}

/// An unsigned header under this peer's key, for a block that does not exist.
pub(super) fn made_up_header<B: LabBackend>(
    scene: &mut Scene<B>,
    height: u64,
    len: usize,
) -> Option<Header> {
    scene.witness.note(scene.now, Fact::DudAnnounced { witness: scene.me.0, height });
    let roster = &scene.config.roster;
    Some(Header {
        network: roster.network_id(),
        producer: scene.config.identity.key(),
        height: Height(height),
        previous: Height(height - 1),
        geometry: Geometry::new(len, roster.width()).ok()?,
        pace: Duration::from_millis(2),
        generators: Header::name_generators(roster.width(), &roster.member(scene.me).generators),
        hash: scene.rng.random::<[u8; 32]>().into(),
        hub: None,
        stream: None,
        signer: None,
        note: Bytes::new(),
    })
}
