//! Members that try to move a restarting node's window past its stored blocks.

use rhizome_mesh::wire::{Frame, Inventory};
use rhizome_mesh::{Height, Outgoing, SignedHeader};

use super::dud::made_up_header;
use super::produce::next_turn;
use super::scene::{Scene, first_frame};
use super::{LabBackend, Tactic};

/// Claims a far position on each new session with its target. A producer first sends a window's
/// worth of headers below that position.
#[derive(Default)]
pub(super) struct Erase {
    headers: Vec<SignedHeader>,
    session: Option<[u8; 32]>,
    ticks: usize,
}

impl Erase {
    const FAR: u64 = 1 << 40;
    const HEADERS: usize = 250;
    /// How many times it sends everything on each session.
    const TICKS: usize = 40;
}

impl<B: LabBackend> Tactic<B> for Erase {
    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        let is_inventory = matches!(first_frame(&outgoing), Some(Frame::Inventory(_)));
        (!is_inventory || Some(outgoing.peer) != scene.target).then_some(outgoing)
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let Some(target) = scene.target else { return };
        while self.headers.len() < Self::HEADERS && scene.config.roster.member(scene.me).producer {
            let from = self.headers.last().map_or(Self::FAR, |last| last.height().0 + 1);
            let height = next_turn(&scene.config.roster, scene.me, from);
            let Some(header) = height.and_then(|height| made_up_header(scene, height, 1)) else {
                break;
            };
            self.headers.push(header.sign::<B>(&scene.config.identity));
        }
        let session = scene.mesh.overlay().binding_key(target);
        if std::mem::replace(&mut self.session, session) != session {
            self.ticks = 0;
        }
        if session.is_none() || scene.latest.is_none() || self.ticks >= Self::TICKS {
            return;
        }
        self.ticks += 1;
        for header in &self.headers {
            scene.send(target, &Frame::Header { age: None, header: header.as_bytes() });
        }
        let claim = Inventory {
            synced: true,
            is_filling: false,
            position: Some(Height(2 * Self::FAR)),
            heights: Vec::new(),
        };
        (0..3).for_each(|_| scene.send(target, &Frame::Inventory(claim.clone())));
    }
}
