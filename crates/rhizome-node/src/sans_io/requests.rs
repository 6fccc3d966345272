//! What the disk must do for each event of the mesh.

use bytes::Bytes;
use rhizome_mesh::{
    Block, BlockName, Conflict, CutOff, Event, PublicKey, Rates, SignedHeader, Span,
};
use tracing::{debug, warn};

use super::batches::{Batch, Batches};
use crate::chain::Save;
use crate::store::Segment;

/// Work for the disk.
#[expect(clippy::large_enum_variant, reason = "nearly all requests are writes")]
pub enum Request {
    Write(Priority, Write),
    /// Read a block, for [`Mesh::handle_loaded`](rhizome_mesh::Mesh::handle_loaded).
    Load {
        name: BlockName,
    },
}

/// Writes of one priority are done in order. Each has a writer of its own, so that a live block's
/// sync never waits behind old blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Live,
    CatchUp,
}

pub enum Write {
    /// Parts of a block that is not whole yet, so that little is left for its final sync.
    Ahead(Batch),
    /// Forget what was written ahead.
    Discard {
        height: u64,
    },
    /// A block signed here, which may be sent once it is durable.
    Sign {
        header: SignedHeader,
        bytes: Bytes,
    },
    /// A beginning signed here, for [`Mesh::handle_segment_saved`](rhizome_mesh::Mesh::handle_segment_saved).
    Segment(Segment),
    /// A verified block, for [`Mesh::handle_stored`](rhizome_mesh::Mesh::handle_stored).
    Deliver(Block),
    /// A verified block that came by hash, for
    /// [`Mesh::handle_rival_stored`](rhizome_mesh::Mesh::handle_rival_stored).
    Rival(Block),
    /// A verified block that is not to be delivered, for [`Mesh::handle_inherited`](rhizome_mesh::Mesh::handle_inherited).
    Inherit {
        block: Block,
        spent: u64,
    },
    Note(Note),
    /// Whom to dial first after a restart.
    Neighbours(Vec<PublicKey>),
    /// The rates to start from after a restart.
    Rates(Rates),
    /// This node's own blocks up to this height need no receipts after a restart.
    Released(u64),
    /// An unconfirmed block to keep beside the window, for [`Mesh::release`](rhizome_mesh::Mesh::release).
    Abandon {
        name: BlockName,
        is_spare: bool,
        room: usize,
    },
    /// After a restart, wait for the host's position before pruning.
    GivenPosition,
    /// Whether the disk began with no block, and has yet to catch up.
    Unproven(bool),
    /// Where the chain was, for after a restart.
    Entered(Vec<Span>),
    /// What the keepers said of that.
    Bulletins(Bytes),
    /// Who signed the pruned blocks.
    Skips(Bytes),
    /// The witnesses in office, for [`Mesh::handle_epoch_saved`](rhizome_mesh::Mesh::handle_epoch_saved).
    Epoch(Bytes),
    /// For [`Chain::handle_saved`](super::Chain::handle_saved).
    Chain(Save),
}

/// Something to record, in the order in which the mesh reported it.
#[derive(Debug, PartialEq)]
pub enum Note {
    Conflict(Conflict),
    Prune { height: u64, last_block: u64 },
    Confirmed(BlockName),
    CutOff(CutOff),
}

/// Turns events into requests. It holds the chunks that wait for their batch to fill.
#[derive(Default)]
pub struct Requests {
    batches: Batches,
}

impl Requests {
    /// `chunk_len` gives the bytes that a chunk takes on disk.
    pub fn for_event(
        &mut self,
        event: Event,
        chunk_len: impl FnOnce(&Bytes) -> usize,
    ) -> Option<Request> {
        use Priority::{CatchUp, Live};
        let priority = |live| if live { Live } else { CatchUp };
        let (priority, write) = match event {
            Event::Load { name } => return Some(Request::Load { name }),
            Event::Message(_) | Event::Disputed { .. } => return None,
            // This must follow the write of `Streams::handle_accepted`, and so has its priority.
            Event::Overtaken { by } => (Live, Write::Discard { height: by.height.0 }),
            Event::Rival(block) => (CatchUp, Write::Rival(block)),
            Event::Inherit { block, spent } => (CatchUp, Write::Inherit { block, spent: spent.0 }),
            Event::Conflict(conflict) => (Live, Write::Note(Note::Conflict(conflict))),
            Event::Signed { header, bytes } => (Live, Write::Sign { header, bytes }),
            Event::Segment(header) => {
                let (len, signed) = (header.block_len(), Bytes::copy_from_slice(header.as_bytes()));
                (Live, Write::Segment(Segment { height: header.height().0, len, signed }))
            }
            Event::Chunk { height, offset, bytes, lacking, live } => {
                let (len, lacking) = (chunk_len(&bytes), live.then_some(lacking));
                let batch = self.batches.add(height.0, (offset, bytes), len, lacking)?;
                (priority(live), Write::Ahead(batch))
            }
            Event::Discard { height } => {
                self.batches.forget(height.0);
                (CatchUp, Write::Discard { height: height.0 })
            }
            Event::Complete { block, live } => {
                self.batches.forget(block.header.height().0);
                (priority(live), Write::Deliver(block))
            }
            Event::Prune { height, last_block } => {
                (Live, Write::Note(Note::Prune { height: height.0, last_block: last_block.0 }))
            }
            Event::GivenPosition => (CatchUp, Write::GivenPosition),
            Event::Unproven(is_unproven) => (Live, Write::Unproven(is_unproven)),
            Event::Bulletins(bytes) => (CatchUp, Write::Bulletins(bytes)),
            Event::Skips(bytes) => (CatchUp, Write::Skips(bytes)),
            Event::Epoch(bytes) => (Live, Write::Epoch(bytes)),
            Event::Entered(spans) => (CatchUp, Write::Entered(spans)),
            Event::CutOff(cut_off) => {
                warn!(
                    peer = %cut_off.key,
                    cut_off.reason, cut_off.bad_pieces, "cut a peer off"
                );
                (Live, Write::Note(Note::CutOff(cut_off)))
            }
            Event::Evidence { producer, height, .. } => {
                warn!(
                    producer = %producer,
                    height = height.0,
                    "a producer signed two conflicting things; see `GET /v1/evidence`"
                );
                return None;
            }
            Event::Neighbours(keys) => {
                debug!(count = keys.len(), "the neighbours have changed");
                (CatchUp, Write::Neighbours(keys))
            }
            Event::Abandon { name, is_spare, room } => {
                (CatchUp, Write::Abandon { name, is_spare, room })
            }
            Event::Released(height) => (CatchUp, Write::Released(height.0)),
            Event::Rates(rates) => (CatchUp, Write::Rates(rates)),
        };
        Some(Request::Write(priority, write))
    }
}
