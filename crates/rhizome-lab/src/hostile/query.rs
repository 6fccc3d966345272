//! Attacks on the search for a block by hash.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Class;
use rhizome_mesh::wire::{Flood, Frame, Query};
use rhizome_mesh::{BlockName, Header, Height, Outgoing, PeerId, Time};

use super::scene::{Beat, Scene};
use super::{LabBackend, Tactic};

/// Sends each neighbour 40,000 queries a second in the first member's name, with a false signature.
pub(super) struct AskFalsely;

impl AskFalsely {
    const RUN: usize = 50;
    const RUNS_EACH_TICK: usize = 4;
}

impl<B: LabBackend> Tactic<B> for AskFalsely {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let asker = scene.config.roster.member(PeerId(0)).key;
        let signature = B::sign(scene.config.identity.signing_key(), &[0; 32]);
        let name = BlockName { height: Height(1), hash: [1; 32].into() };
        let flood = Some(Flood { asker, asked_ms: u64::MAX, signature });
        let frame = Frame::Query(Query { name, flood }).to_vec();
        for peer in scene.neighbours().repeat(Self::RUNS_EACH_TICK) {
            let (frames, frame_len) = (frame.repeat(Self::RUN), frame.len());
            let run = Outgoing { peer, class: Class::Bulk, frames, frame_len, omitted: 0 };
            scene.added.push_back(run);
        }
    }
}

/// Records the flooded queries of other members, and sends them all again and again, so that nodes
/// charge their signers until no budget is left for a true query.
#[derive(Default)]
pub(super) struct AskAgain {
    recorded: BTreeMap<BlockName, Flood>,
    beat: Beat,
}

impl AskAgain {
    const MAX_RECORDED: usize = 256;
    const EVERY_MS: u64 = 250;
}

impl<B: LabBackend> Tactic<B> for AskAgain {
    fn hear(&mut self, _: &mut Scene<B>, _: PeerId, frame: &mut Frame<'_>) {
        if let Frame::Query(Query { name, flood: Some(flood) }) = *frame
            && self.recorded.len() < Self::MAX_RECORDED
        {
            self.recorded.entry(name).or_insert(flood);
        }
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        if !self.beat.is_due(scene.now, Self::EVERY_MS) {
            return;
        }
        for peer in scene.neighbours() {
            for (&name, &flood) in &self.recorded {
                scene.send(peer, &Frame::Query(Query { name, flood: Some(flood) }));
            }
        }
    }
}

/// Answers its target's query with one new header after another for the wanted hash, each a hop
/// nearer than the last, and sends no pieces.
#[derive(Default)]
pub(super) struct Stall {
    asked: BTreeMap<(PeerId, BlockName), Time>,
    beat: Beat,
}

impl Stall {
    const NEW_HEADER_MS: u128 = 450;
    /// No search lasts longer.
    const GIVE_UP: Duration = Duration::from_secs(6);
}

impl<B: LabBackend> Tactic<B> for Stall {
    fn hear(&mut self, scene: &mut Scene<B>, from: PeerId, frame: &mut Frame<'_>) {
        if let Frame::Query(query) = frame
            && Some(from) == scene.target
        {
            self.asked.entry((from, query.name)).or_insert(scene.now);
        }
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        self.asked.retain(|_, at| scene.now - *at < Self::GIVE_UP);
        if !self.beat.is_due(scene.now, 20) {
            return;
        }
        for (&(peer, name), &at) in &self.asked {
            let Some(first) = scene.mesh.header(name.height) else { continue };
            let step = ((scene.now - at).as_millis() / Self::NEW_HEADER_MS) as u8;
            let pace = first.fields().pace + Duration::from_micros(1 + u64::from(step));
            let alias = Header { hash: name.hash, pace, ..first.fields().clone() };
            let alias = alias.sign::<B>(&scene.config.identity);
            scene.send(peer, &Frame::Offer { hops: 15 - step, header: alias.as_bytes() });
        }
    }
}
