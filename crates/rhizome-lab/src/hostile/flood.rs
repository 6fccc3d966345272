//! Attacks by volume: floods, replays, spoofed datagrams and orders without end.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};
use rhizome_link::Class;
use rhizome_mesh::wire::{Feedback, Frame, MAX_ASKED, MAX_REPORTS, Query, RankReport};
use rhizome_mesh::{BlockName, Height, Outgoing, PeerId, Transmit, wire};

use super::scene::{Beat, Raw, Scene, first_frame};
use super::{LabBackend, TICK, Tactic};

/// How many copies of a small frame, or sends of old datagrams, go out at each tick.
const SMALL_COPIES: usize = 8;
const RESENDS: usize = 8;
/// How many sends are remembered for replay.
const MAX_RECORDED: usize = 256;
/// A glutton orders this many of the newest blocks, over and over.
const GLUTTON_WINDOW: u64 = 64;
const GLUTTON_MS: u64 = 20;
/// A pesterer asks this often, which is far beyond every budget for queries.
const PESTER_MS: u64 = 10;

/// Sends its latest frames of each kind again, freshly sealed, with most of its uplink. They are all
/// valid, so each costs the receiver its full handling.
#[derive(Default)]
pub(super) struct Flood {
    /// By neighbour and the frames' first byte.
    latest: BTreeMap<(PeerId, u8), Outgoing>,
}

impl<B: LabBackend> Tactic<B> for Flood {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        self.latest.insert((outgoing.peer, *outgoing.frames.first()?), outgoing.clone());
        Some(outgoing)
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let neighbours = scene.neighbours();
        self.latest.retain(|(peer, _), _| neighbours.contains(peer));
        if scene.latest.is_none() {
            return;
        }
        let mut room =
            (scene.config.uplink_mbit.unwrap_or(300) as usize * TICK.as_micros() as usize) / 10;
        for outgoing in self.latest.values().sample(&mut scene.rng, 2 * RESENDS) {
            let copies = if outgoing.class == Class::Control { SMALL_COPIES } else { 1 };
            let frames = outgoing.frames.repeat(copies);
            let bytes =
                frames.len() / outgoing.frame_len * (outgoing.frame_len + outgoing.omitted + 70);
            if let Some(left) = room.checked_sub(bytes) {
                room = left;
                scene.added.push_back(Outgoing { frames, ..*outgoing });
            }
        }
    }
}

/// Records sealed datagrams and handshakes, its own and its neighbours', and sends them again.
pub(super) struct Replay {
    recorded: Vec<Raw>,
    /// Whether they go out damaged, under the address and key of an honest peer.
    spoofs: bool,
}

impl Replay {
    pub fn new(spoofs: bool) -> Replay {
        Replay { recorded: Vec::new(), spoofs }
    }

    /// Keeps the first sends, which are handshakes, and a changing sample of the later ones.
    fn record(&mut self, rng: &mut impl Rng, transmit: Transmit, datagrams: &[u8]) {
        let datagrams = datagrams[..transmit.segment_size].to_vec();
        let raw = Raw { transmit, datagrams, as_if_from: None };
        if self.recorded.len() < MAX_RECORDED {
            self.recorded.push(raw);
        } else {
            self.recorded[rng.random_range(MAX_RECORDED / 2..MAX_RECORDED)] = raw;
        }
    }
}

impl<B: LabBackend> Tactic<B> for Replay {
    fn admit(&mut self, scene: &mut Scene<B>, from: SocketAddr, datagram: &mut [u8]) -> bool {
        if !datagram.is_empty() && scene.rng.random_ratio(1, 4) {
            let transmit = rhizome_link::Sending::single(from.into(), datagram.len()).into();
            self.record(&mut scene.rng, transmit, datagram);
        }
        true
    }

    fn release(&mut self, scene: &mut Scene<B>, transmit: &Transmit, sealed: &[u8]) -> bool {
        self.record(&mut scene.rng, *transmit, sealed);
        true
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let (neighbours, roster) = (scene.neighbours(), scene.config.roster.clone());
        for _ in 0..RESENDS {
            let Some(mut raw) = self.recorded.choose(&mut scene.rng).cloned() else { return };
            let Some(&other) = neighbours.choose(&mut scene.rng) else { return };
            if self.spoofs {
                let (own, theirs) =
                    (roster.member(scene.me).link_key, roster.member(other).link_key);
                match raw.datagrams.windows(own.len()).position(|bytes| bytes == own) {
                    Some(at) => raw.datagrams[at..][..own.len()].copy_from_slice(&theirs),
                    None => raw.datagrams.iter_mut().rev().take(1).for_each(|last| *last ^= 1),
                }
                raw.as_if_from = Some(other);
            }
            if scene.rng.random() {
                let victim = scene.target.or(neighbours.choose(&mut scene.rng).copied());
                let address = &roster.member(victim.unwrap_or(other)).address;
                raw.transmit.to = address.single().unwrap_or(raw.transmit.to);
            }
            scene.raw.push_back(raw);
        }
    }
}

/// Tells every neighbour that it has nothing and wants everything, of the live block and of each
/// stored one in turn, and asks for all their headers.
#[derive(Default)]
pub(super) struct Gorge {
    beat: Beat,
    turn: u64,
}

impl<B: LabBackend> Tactic<B> for Gorge {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        match first_frame(&outgoing) {
            Some(Frame::Feedback(_) | Frame::Inventory(_)) => None,
            _ => Some(outgoing),
        }
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let newest = scene.newest_height();
        if newest == 0 || !self.beat.is_due(scene.now, GLUTTON_MS) {
            return;
        }
        self.turn += 1;
        // It stays with an old block long enough for the disk to have read it.
        let old = newest - self.turn / 8 % newest.min(GLUTTON_WINDOW);
        let ask = Frame::HeaderRequest((1..=newest).rev().take(MAX_ASKED).map(Height).collect());
        for peer in scene.neighbours() {
            scene.send(peer, &ask);
            for height in [newest, old] {
                let Some(header) = scene.mesh.header(Height(height)) else { continue };
                let count = header.fields().geometry.generations().min(MAX_REPORTS);
                let status = Feedback {
                    height: Height(height),
                    tag: header.tag(),
                    through: scene.last_numbers.get(&peer).map_or(0, |&number| number as u32),
                    backlog: TICK,
                    is_recovering: false,
                    first: 0,
                    reports: vec![RankReport::new(0, false, true); count],
                };
                scene.send(peer, &Frame::Feedback(status));
            }
        }
    }
}

/// Has every neighbour look for blocks that do not exist and for stored ones, and flood the query to
/// the whole mesh. It also offers every block that it hears of as its own, to draw the askers.
#[derive(Default)]
pub(super) struct Pester {
    beat: Beat,
}

impl<B: LabBackend> Tactic<B> for Pester {
    fn hear(&mut self, scene: &mut Scene<B>, _: PeerId, frame: &mut Frame<'_>) {
        if let Frame::Offer { hops: 1.., header } = *frame {
            for peer in scene.neighbours() {
                if scene.rng.random_ratio(1, 4) {
                    scene.send(peer, &Frame::Offer { hops: 0, header });
                }
            }
        }
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let newest = scene.newest_height();
        if newest == 0 || !self.beat.is_due(scene.now, PESTER_MS) {
            return;
        }
        let height = scene.rng.random_range(1..=newest);
        let stored = scene.mesh.header(Height(height)).map(|header| header.name());
        let made_up =
            BlockName { height: Height(height), hash: scene.rng.random::<[u8; 32]>().into() };
        for name in stored.into_iter().chain([made_up]) {
            let (identity, network) = (&scene.config.identity, scene.config.roster.network_id());
            let asked_ms = scene.now.as_nanos() / 1_000_000;
            let signature =
                B::sign(identity.signing_key(), &Query::digest(&network, name, asked_ms));
            let flood = Some(wire::Flood { asker: identity.key(), asked_ms, signature });
            for peer in scene.neighbours() {
                scene.send(peer, &Frame::Query(Query { name, flood }));
            }
        }
    }
}
