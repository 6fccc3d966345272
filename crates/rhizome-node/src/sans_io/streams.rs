//! The blocks that this node's clients are streaming: whether each may begin, and what the disk can write ahead.

use std::collections::BTreeMap;

use bytes::Bytes;
use rhizome_mesh::{Backend, Height, Mesh, StreamId, Time};
use tracing::debug;

use super::batches::{Batch, MOST_BYTES};
use super::requests::{Priority, Request, Write};
use crate::finality::Chain;

/// A call to publish whose bytes are still to come.
#[derive(Clone)]
pub struct StreamCall {
    /// Tells this call from others for the height.
    pub id: u64,
    pub height: Height,
    pub note: Bytes,
    pub may_leap: bool,
}

/// The next `len` bytes of a block.
pub struct Part {
    pub offset: usize,
    pub len: usize,
    pub bytes: Bytes,
}

/// The calls for which the mesh has opened a stream, by their ids.
#[derive(Default)]
pub struct Streams(BTreeMap<u64, Open>);

struct Open {
    stream: StreamId,
    /// The parts that the disk has yet to get, or `None` once a whole block has been accepted for the height.
    unwritten: Option<Batch>,
}

impl Streams {
    /// Gives a part to the mesh. A block that cannot be signed at its first part is left to go whole, so that its caller
    /// gets the answer that is right at its last.
    pub fn feed<B: Backend>(
        &mut self,
        now: Time,
        (mesh, chain): (&mut Mesh<B>, &mut Chain),
        call: &StreamCall,
        Part { offset, len, bytes }: Part,
    ) -> Option<Request> {
        let height = call.height;
        if offset == 0 {
            let checked = chain.check_signing(now, mesh, height, call.may_leap);
            let goes_whole = |why: &dyn ToString| {
                debug!(height = height.0, why = why.to_string(), "a block cannot be streamed")
            };
            checked.inspect_err(|why| goes_whole(why)).ok()?;
            let opened = mesh.open_stream(now, height, call.note.clone());
            let stream = opened.inspect_err(|why| goes_whole(why)).ok()?;
            self.0.insert(call.id, Open { stream, unwritten: Some(Batch::empty(height.0)) });
        }
        let open = self.0.get_mut(&call.id)?;
        mesh.append_stream(now, open.stream, bytes.clone());
        let batch = open.unwritten.as_mut()?;
        batch.chunks.push((offset, bytes));
        batch.len += len;
        // The first write creates the file, and syncs its directory.
        let is_due = offset == 0 || batch.len >= MOST_BYTES;
        is_due.then(|| write_ahead(std::mem::replace(batch, Batch::empty(height.0))))
    }

    /// Writes what the disk lacks of a block of `len` bytes, while that is being hashed and signed.
    pub fn handle_accepted(&mut self, height: Height, bytes: Bytes, len: usize) -> Request {
        let open = self.0.values_mut().filter(|open| open.stream.height() == height);
        let rest = Vec::from_iter(open.filter_map(|open| open.unwritten.take())).pop();
        write_ahead(rest.unwrap_or(Batch { height: height.0, chunks: vec![(0, bytes)], len }))
    }

    /// The call has ended, with its block signed or not.
    pub fn end<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, id: u64) -> Option<Request> {
        let Open { stream, unwritten } = self.0.remove(&id)?;
        mesh.abort_stream(now, stream);
        let height = stream.height();
        let is_unused = unwritten.is_some() && mesh.header(height).is_none();
        is_unused.then_some(Request::Write(Priority::Live, Write::Discard { height: height.0 }))
    }
}

fn write_ahead(batch: Batch) -> Request {
    Request::Write(Priority::Live, Write::Ahead(batch))
}
