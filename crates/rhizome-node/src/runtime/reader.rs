//! The thread that reads blocks, for clients and for neighbours that are catching up.

use bytes::Bytes;
use rhizome_mesh::{Block, BlockName, SignedHeader};
use tokio::sync::oneshot;

use super::{NodeHost, Shared};
use crate::sans_io::CHECK_A_BLOCK_EVERY;
use crate::store::{Header, ReadError};

pub enum Read {
    ForMesh { name: BlockName },
    ForClient { name: BlockName, reply: oneshot::Sender<Result<Bytes, ReadError>> },
}

/// `unchecked` are the blocks found at the start, lowest first.
pub fn run(shared: &Shared, mut unchecked: Vec<BlockName>) {
    while let Ok(request) = shared.reads.pop((!unchecked.is_empty()).then_some(CHECK_A_BLOCK_EVERY))
    {
        match request {
            Some(Read::ForMesh { name }) => {
                let block =
                    shared.store.read_named(name).ok().and_then(|(header, bytes, trailer)| {
                        Some(Block::from_trailer(
                            SignedHeader::parse(&header.signed).ok()?,
                            trailer,
                            bytes,
                        ))
                    });
                shared.packets.tell(move |driver| NodeHost::handle_loaded(driver, name, block));
            }
            Some(Read::ForClient { name, reply }) if !reply.is_closed() => {
                let _ = reply.send(read(shared, name).map(|(_, bytes, _)| bytes));
            }
            Some(Read::ForClient { .. }) => {}
            None => drop(unchecked.pop().map(|name| read(shared, name))),
        }
    }
}

/// Tells the mesh of damage the first time that it is seen.
fn read(shared: &Shared, name: BlockName) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
    let known = shared.store.damaged().contains(&name.height.0);
    shared.store.read_named(name).inspect_err(|error| {
        if *error == ReadError::Damaged && !known {
            shared.packets.tell(move |driver| NodeHost::handle_loaded(driver, name, None));
        }
    })
}
