//! Pieces that are wrong, and pieces that are right but of no use.

use std::collections::VecDeque;

use rand::RngExt;
use rhizome_codec::Coefficients;
use rhizome_mesh::backend::Shape;
use rhizome_mesh::wire::{Frame, MAX_HEIGHTS, PieceHead};
use rhizome_mesh::{Height, Outgoing};

use super::scene::{Scene, edit, run_head};
use super::{LabBackend, Tactic};

/// One piece in this many is rare.
const RARE: u32 = 300;
/// How many pieces at the end of a generation count as its last.
const LAST: usize = 6;
/// How many runs are kept for sending again.
const MAX_KEPT: usize = 64;

/// Corrupts some of the pieces that the mesh sends.
pub(super) enum Pollute {
    Every,
    Rare,
    /// Those that complete a generation, when a relay has already passed the rest on.
    Last,
    /// Pairs with opposite errors, which an unweighted batch check would pass.
    Cancelling,
    /// Only those of blocks that are no longer live.
    CatchUp,
}

impl<B: LabBackend> Tactic<B> for Pollute {
    fn say(&mut self, scene: &mut Scene<B>, mut outgoing: Outgoing) -> Option<Outgoing> {
        let Some(head) = run_head(&outgoing) else { return Some(outgoing) };
        let count = outgoing.frames.len() / outgoing.frame_len;
        let (mut bad, width) = (0, scene.shape(&head)?.width);
        for (index, frame) in outgoing.frames.chunks_mut(outgoing.frame_len).enumerate() {
            let error = match self {
                Self::Every => 1,
                Self::Rare => scene.rng.random_ratio(1, RARE).into(),
                Self::Last => (head.last_run && index + LAST >= count).into(),
                Self::Cancelling if index % 2 == 1 => -1,
                Self::Cancelling => (index + 1 < count).into(),
                Self::CatchUp => (head.height.0 + 1 < scene.newest_height()).into(),
            };
            if error != 0 {
                B::shift(frame, width, error);
                bad += 1;
            }
        }
        scene.confess(outgoing.peer, &head, bad);
        Some(outgoing)
    }
}

/// Serves a generation honestly, and sends bad pieces of it once the neighbour has it whole, in the
/// hope that nobody looks at those.
#[derive(Default)]
pub(super) struct PolluteSurplus {
    /// Runs, each with the key of the session that it is bound to.
    sent: VecDeque<(PieceHead, Outgoing, Option<[u8; 32]>)>,
}

impl<B: LabBackend> Tactic<B> for PolluteSurplus {
    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        if let Some(head) = run_head(&outgoing).filter(|head| head.last_run) {
            self.sent.truncate(MAX_KEPT);
            let key = scene.mesh.overlay().binding_key(outgoing.peer);
            self.sent.push_front((head, outgoing.clone(), key));
        }
        Some(outgoing)
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        // On another session they would name no manifest, so nobody could examine them.
        self.sent.retain(|(_, run, key)| scene.mesh.overlay().binding_key(run.peer) == *key);
        let is_whole = |(head, run, _): &(PieceHead, Outgoing, _)| {
            scene
                .shape(head)
                .is_some_and(|shape| scene.have(run.peer, head).is_complete(shape.pieces))
        };
        let whole = self.sent.iter().position(is_whole);
        if let Some((head, mut run, _)) = whole.and_then(|index| self.sent.remove(index))
            && let Some(shape) = scene.shape(&head)
        {
            run.frames.chunks_mut(run.frame_len).for_each(|frame| B::shift(frame, shape.width, 1));
            scene.confess(run.peer, &head, run.frames.len() / run.frame_len);
            scene.added.push_back(run);
        }
    }
}

/// Lists heights that nobody signed, and claims to hold every block, to draw those who catch up.
pub(super) struct FalseHoldings;

impl<B: LabBackend> Tactic<B> for FalseHoldings {
    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        let top = scene.newest_height().saturating_add(32);
        edit(outgoing, |frame| {
            if let Frame::Inventory(inventory) = frame {
                inventory.synced = true;
                inventory.heights = (1..=top)
                    .rev()
                    .take(MAX_HEIGHTS)
                    .map(|height| (Height(height), true))
                    .collect();
            }
        })
    }
}

/// Fills each run with copies of its first piece: all valid, and one dimension between them.
pub(super) struct Repeat;

impl<B: LabBackend> Tactic<B> for Repeat {
    fn say(&mut self, _: &mut Scene<B>, mut outgoing: Outgoing) -> Option<Outgoing> {
        if let Some(start) = run_head(&outgoing).map(PieceHead::encoded_len) {
            let (first, rest) = outgoing.frames.split_at_mut(outgoing.frame_len);
            for frame in rest.chunks_mut(first.len()) {
                frame[start..].copy_from_slice(&first[start..]);
            }
        }
        Some(outgoing)
    }
}

/// Multiplies valid pieces until their coefficients are at the limit, so that sums of them overflow.
pub(super) struct Inflate;

impl<B: LabBackend> Tactic<B> for Inflate {
    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        let Some(head) = run_head(&outgoing) else { return Some(outgoing) };
        let Shape { format, pieces, width, .. } = scene.shape(&head)?;
        let bits = format.most_bits(pieces);
        let mut frames = Vec::new();
        for frame in outgoing.frames.chunks(outgoing.frame_len) {
            let (head, piece) = frame.split_at(head.encoded_len());
            let (coefficients, payload) = format.parse_coefficients(piece, pieces).ok()?;
            let values = coefficients.as_array();
            let largest = values.iter().map(|value| value.saturating_abs()).max()?;
            let factor = ((i16::MAX >> (Coefficients::MAX_BITS - bits)) / largest).max(1);
            frames.extend_from_slice(head);
            let inflated = Coefficients::from_array(values.map(|value| value * factor));
            format.write_coefficients(&inflated, pieces, bits, &mut frames);
            let start = frames.len();
            frames.extend_from_slice(payload);
            B::scale(&mut frames[start..], width, factor);
        }
        let frame_len = frames.len() / (outgoing.frames.len() / outgoing.frame_len);
        Some(Outgoing { frames, frame_len, ..outgoing })
    }
}
