//! The part of a program that runs beside the mesh.

use bytes::Bytes;
use rhizome_mesh::{CutOff, Event, Height, Ristretto, Time};
use tokio::sync::oneshot;

use crate::{NotReady, Publish, PublishError};

/// The protocol's state machine, with real arithmetic.
pub type Mesh = rhizome_mesh::Mesh<Ristretto>;

/// What a [`Host`] has, for the status and the metrics.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// How many blocks the host has delivered.
    pub delivered: u64,
    /// The heights whose blocks the host can serve, in rising order.
    pub heights: Vec<u64>,
    /// The delivered heights whose blocks await repair.
    pub damaged: Vec<u64>,
    /// What is wrong with the host's other files.
    pub file_errors: Vec<String>,
    /// How many runs of heights the watermark has passed undelivered since the start.
    pub gaps: u64,
    /// The peers that are cut off.
    pub cut_offs: Vec<CutOff>,
    /// How many blocks wait to be read.
    pub reads_waiting: usize,
    /// How many bytes of live blocks wait to be written.
    pub live_bytes_waiting: usize,
    /// The same for blocks that were missed.
    pub catch_up_bytes_waiting: usize,
    /// How many of the blocks that this node has signed are not confirmed, and may yet be.
    pub unconfirmed: usize,
    /// Since when there have been such blocks, and none has been confirmed.
    pub unconfirmed_since: Option<Time>,
    /// The next block would get [`PublishError::Outdated`].
    pub outdated: bool,
    /// The height up to which the operator has said that this node's key may have signed, or 0.
    pub word: u64,
}

/// Keeps a transport's blocks, and has the last word on what is signed.
///
/// The host runs on the packet thread, so no method may block. Slow work goes to threads of the
/// host's, which answer through a [`Remote`](crate::Remote). The host is dropped when the transport
/// stops.
pub trait Host: Send + 'static {
    /// Acts on an event. Each event says what answer it needs. Those for blocks that are signed or
    /// complete go through the [`Driver`](crate::Driver).
    fn handle_event(&mut self, now: Time, mesh: &mut Mesh, event: Event);

    /// What the host has just now.
    fn holdings(&self) -> Holdings;

    /// Whether a valid block may be signed at a height that has none.
    fn check_signing(
        &mut self,
        _now: Time,
        _mesh: &Mesh,
        _call: &Publish,
    ) -> Result<(), PublishError> {
        Ok(())
    }

    /// A block is about to be hashed and signed. The host may begin to write its bytes.
    fn handle_accepted(&mut self, _height: Height, _bytes: Bytes) {}

    /// The [`Signer`](crate::Signer) has not signed a block that was accepted. The host may drop what it has written.
    fn handle_unsigned(&mut self, _height: Height) {}

    /// The program means to publish this block even if it has signed another for the height.
    fn allow_rival(&mut self, _name: rhizome_mesh::BlockName) {}

    /// That block is about to be signed beside a known one, with no [`Signed`](rhizome_mesh::Event::Signed). It waits
    /// until `recorded` is dropped.
    fn record_rival(&mut self, _name: rhizome_mesh::BlockName, _recorded: oneshot::Sender<()>) {}

    /// Does whatever is due. It is called in every turn of the packet thread.
    fn handle_timeout(&mut self, _now: Time, _mesh: &mut Mesh) {}

    /// When the host next needs a turn.
    fn poll_timeout(&self) -> Time {
        Time::MAX
    }

    /// Whether the host can take blocks.
    fn readiness(&self) -> Result<(), NotReady> {
        Ok(())
    }
}
