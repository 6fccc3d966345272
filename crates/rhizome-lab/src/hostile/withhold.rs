//! Taking orders and not filling them.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rhizome_link::Class;
use rhizome_mesh::wire::{Frame, RankReport};
use rhizome_mesh::{Outgoing, PeerId};

use super::scene::{Beat, Scene, edit, run_head, run_of};
use super::{LabBackend, Tactic};

/// The time between two pieces of a generation that is sent slowly: short enough to look alive.
const DRIP_MS: u64 = 30;
const MAX_GENERATIONS: usize = 1024;

/// Sends manifests and true statuses, but no pieces.
pub(super) enum Withhold {
    Always,
    /// Only of heights that this divides. All such peers strike together, and in between they earn
    /// their neighbours' trust back.
    Every(u64),
}

impl<B: LabBackend> Tactic<B> for Withhold {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        let withheld = run_head(&outgoing).is_some_and(|head| match *self {
            Self::Always => true,
            Self::Every(period) => head.height.0.is_multiple_of(period),
        });
        (!withheld).then_some(outgoing)
    }
}

/// Sends each generation a piece at a time.
#[derive(Default)]
pub(super) struct Drip {
    runs: BTreeMap<(u64, u16, PeerId), Outgoing>,
    beat: Beat,
}

impl<B: LabBackend> Tactic<B> for Drip {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        let Some(head) = run_head(&outgoing) else { return Some(outgoing) };
        if self.runs.len() < MAX_GENERATIONS {
            self.runs.entry((head.height.0, head.generation, outgoing.peer)).or_insert(outgoing);
        }
        None
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        if !self.beat.is_due(scene.now, DRIP_MS) {
            return;
        }
        self.runs.retain(|_, run| {
            let Some(head) = run_head(run) else { return false };
            let frames = run.frames.drain(..run.frame_len).collect();
            scene.added.push_back(Outgoing { frames, ..*run });
            let pieces = scene.shape(&head).map_or(0, |shape| shape.pieces);
            !scene.have(run.peer, &head).is_complete(pieces)
        });
    }
}

/// Sends all of each generation but one dimension, the same for every neighbour, so that whatever
/// hangs from it is nearly done for ever.
pub(super) struct Tease<B: LabBackend> {
    /// The only pieces that it ever sends of each generation.
    stock: BTreeMap<(u64, u16), Vec<B::Piece>>,
}

impl<B: LabBackend> Default for Tease<B> {
    fn default() -> Self {
        Tease { stock: BTreeMap::new() }
    }
}

impl<B: LabBackend> Tactic<B> for Tease<B> {
    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        let Some(head) = run_head(&outgoing) else { return Some(outgoing) };
        let shape = scene.shape(&head)?;
        if self.stock.len() > MAX_GENERATIONS {
            self.stock.pop_first();
        }
        let stock = self.stock.entry((head.height.0, head.generation)).or_default();
        let frames = outgoing.frames.chunks(outgoing.frame_len);
        let start = head.encoded_len();
        let fresh = frames.clone().filter_map(|frame| B::parse(&frame[start..], shape));
        stock.extend(fresh.take(shape.pieces - 1 - stock.len()));
        stock.shuffle(&mut scene.rng);
        let pieces: Vec<_> = stock.iter().cycle().take(frames.len()).collect();
        run_of::<B>(outgoing.peer, head, shape, &pieces)
    }
}

/// Takes generations and tells no one. Only the producer hears the truth, and so thinks them dealt.
pub(super) struct Swallow;

impl<B: LabBackend> Tactic<B> for Swallow {
    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        if outgoing.class == Class::Bulk {
            return None;
        } else if scene.config.roster.member(outgoing.peer).producer {
            return Some(outgoing);
        }
        edit(outgoing, |frame| {
            if let Frame::Feedback(status) = frame {
                let unordered = status.reports.iter_mut().filter(|report| !report.is_requested());
                unordered.for_each(|report| *report = RankReport::default());
            }
        })
    }
}
