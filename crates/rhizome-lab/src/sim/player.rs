//! What runs in a simulated process: an ordinary node's mesh, or a lab peer around one.

use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use rhizome_link::{Class, PeerId, Time};
use rhizome_mesh::wire::{Frame, PieceHead};
use rhizome_mesh::{Config, ConfigError, Mesh, Recovered, Transmit};

use super::census::{Census, Kind};
use super::port::node_at;
use crate::hostile::{LabBackend, Part, Peer};
use crate::plan::NodeId;
use crate::record::{Fact, Hash};

/// The methods here take the place of the mesh's own.
#[expect(clippy::large_enum_variant, reason = "nearly all players are nodes")]
pub(super) enum Player<B: LabBackend> {
    Node(Mesh<B>),
    Peer(Box<Peer<B>>),
}

/// Pieces of a block have passed between a node and a peer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Exchange {
    pub height: u64,
    /// Which block of that height, if the node could tell.
    pub hash: Option<Hash>,
    pub peer: NodeId,
}

/// The node that has this id at a mesh. Only a stranger's id is not its number.
pub(crate) fn node_of<B: LabBackend>(mesh: &Mesh<B>, peer: PeerId) -> NodeId {
    mesh.overlay().stranger_address(peer).and_then(node_at).unwrap_or(peer.0)
}

impl Exchange {
    fn of<B: LabBackend>(mesh: &mut Mesh<B>, peer: PeerId, head: PieceHead) -> Exchange {
        let name = mesh.block_of(peer, head);
        let height = name.map_or_else(|| mesh.height_of(head), |name| name.height);
        Exchange {
            height: height.0,
            hash: name.map(|name| Hash(name.hash.0)),
            peer: node_of(mesh, peer),
        }
    }
}

impl<B: LabBackend> Player<B> {
    pub fn new(
        now: Time,
        config: Config,
        recovered: Recovered,
        seed: [u8; 32],
        part: Option<&Part>,
    ) -> Result<Self, ConfigError> {
        Ok(match part {
            None => Self::Node(Mesh::new(now, config, recovered, seed)?),
            Some(part) => Self::Peer(Box::new(Peer::new(now, config, recovered, seed, part)?)),
        })
    }

    /// `sees` is told from whom a node gets a piece of which block. A datagram for a session that
    /// has ended cannot be opened, and is no piece to it.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        waited: Duration,
        from: SocketAddr,
        datagram: &mut [u8],
        sees: impl FnOnce(Exchange),
    ) {
        match self {
            Self::Node(mesh) => {
                let Some((peer, number, payload)) = mesh.open(now, from, datagram) else { return };
                if let Ok(Frame::Piece(head, _)) = Frame::parse(&payload) {
                    sees(Exchange::of(mesh, peer, head));
                }
                mesh.handle_payload(now, peer, number, &payload);
            }
            Self::Peer(peer) => peer.handle_datagram(now, waited, from, datagram),
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        match self {
            Self::Node(mesh) => mesh.handle_timeout(now),
            Self::Peer(peer) => peer.handle_timeout(now),
        }
    }

    pub fn poll_timeout(&self) -> Time {
        match self {
            Self::Node(mesh) => mesh.poll_timeout(),
            Self::Peer(peer) => peer.poll_timeout(),
        }
    }

    /// The next datagrams, and whose address they bear if it is not this node's. `sees` is told to
    /// whom a node sends pieces of which block, which the sealed datagrams no longer show.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        out: &mut Vec<u8>,
        census: &mut Census,
        mut sees: impl FnMut(Exchange),
    ) -> Option<(Transmit, Option<NodeId>)> {
        let mesh = match self {
            Self::Node(mesh) => mesh,
            Self::Peer(peer) => return peer.poll_transmit(now, out),
        };
        let (mut transmit, mut kind) = (mesh.poll_overlay(now, out), Kind::of_link(out));
        while transmit.is_none() {
            let mut run = mesh.poll_outgoing(now)?;
            if run.class == Class::Bulk
                && let Ok(Frame::Piece(head, _)) = Frame::parse(&run.frames[..run.frame_len])
            {
                sees(Exchange::of(mesh, run.peer, head));
            }
            kind = Kind::of(&run);
            mesh.bundle(now, &mut run);
            transmit = mesh.seal(now, &run, out);
        }
        census.record_send(kind, out.len().div_ceil(transmit?.segment_size));
        Some((transmit?, None))
    }

    pub fn poll_testimony(&mut self) -> Option<(Time, Fact)> {
        match self {
            Self::Node(_) => None,
            Self::Peer(peer) => peer.poll_testimony(),
        }
    }
}

impl<B: LabBackend> Deref for Player<B> {
    type Target = Mesh<B>;

    fn deref(&self) -> &Mesh<B> {
        match self {
            Self::Node(mesh) => mesh,
            Self::Peer(peer) => peer,
        }
    }
}

impl<B: LabBackend> DerefMut for Player<B> {
    fn deref_mut(&mut self) -> &mut Mesh<B> {
        match self {
            Self::Node(mesh) => mesh,
            Self::Peer(peer) => peer,
        }
    }
}
