//! Publishing a block while it is being built.
//!
//! A stream only gives the block a head start. It ends in an ordinary publish of all the bytes, with all of its checks.

use std::fmt;

use bytes::Bytes;
use rhizome_mesh::Height;
use serde::Serialize;

use crate::runtime::NodeHost;
use crate::sans_io::{Part, StreamCall};
use crate::{BlockHash, Node, PublishError, Published, SignedHeader, Stopped};

/// The packet thread is not woken for fewer bytes. A segment has several times as many.
const LEAST_PART: usize = 16 << 10;

/// A block that leaves while it is written. Dropping the stream breaks it off.
pub struct BlockStream {
    feed: Feed,
    /// `None` once the block is too large.
    bytes: Option<Vec<u8>>,
    max: usize,
}

/// The beginning that a broken stream has left signed. Its height is good only for a longer block that begins alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Begun {
    /// How many bytes are signed.
    pub size: usize,
    /// BLAKE3 of those bytes.
    pub hash: BlockHash,
}

/// Why a streamed block was not published.
#[derive(Debug, thiserror::Error)]
#[error("{error}{}", begun.map(|begun| format!("; {begun}")).unwrap_or_default())]
pub struct StreamError {
    /// What [`Node::publish`] would have said.
    pub error: PublishError,
    /// What is signed all the same.
    pub begun: Option<Begun>,
}

impl fmt::Display for Begun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "the first {} bytes of a stream are signed for this height, so publish a longer block that begins with them, or go on to a later height",
            self.size
        )
    }
}

impl Node {
    /// Like [`publish_with_note`](Self::publish_with_note), for a block that is still being built. Its beginning is signed
    /// and sent as it is written, and other nodes deliver it only once it is [finished](BlockStream::finish).
    ///
    /// **What has been written cannot be taken back.** If the stream breaks off, the height is good only for a block that
    /// [begins alike](Self::begun).
    pub fn publish_stream(&self, height: u64, note: impl Into<Bytes>) -> BlockStream {
        let (feed, max) = (self.feed(height, note.into(), false), self.roster().max_block_size());
        BlockStream { feed, bytes: Some(Vec::new()), max }
    }

    /// What this node has signed of a streamed block that it has not finished.
    pub async fn begun(&self, height: u64) -> Result<Option<Begun>, Stopped> {
        let of = |segment: &SignedHeader| Begun { size: segment.block_len(), hash: segment.hash() };
        self.ask(move |driver| driver.mesh.begun(Height(height)).map(of)).await
    }

    pub(crate) fn feed(&self, height: u64, note: Bytes, may_leap: bool) -> Feed {
        let call = StreamCall { id: rand::random(), height: Height(height), note, may_leap };
        Feed { node: self.clone(), call, given: 0 }
    }
}

impl BlockStream {
    /// Appends bytes to the block, and never waits. The only error is [`PublishError::TooLarge`], after which the block
    /// cannot be finished.
    pub fn write(&mut self, bytes: &[u8]) -> Result<(), PublishError> {
        self.bytes.take_if(|block| block.len() + bytes.len() > self.max);
        let block = self.bytes.as_mut().ok_or(PublishError::TooLarge { max: self.max })?;
        block.extend_from_slice(bytes);
        self.feed.offer(block);
        Ok(())
    }

    /// Publishes all that was written, as [`Node::publish`] does. To try again, give that method the same bytes.
    pub async fn finish(self) -> Result<Published, StreamError> {
        let (node, call) = (self.feed.node.clone(), self.feed.call.clone());
        let signed = match self.bytes {
            Some(bytes) => node.sign(call.height.0, call.note, bytes.into(), call.may_leap).await,
            None => Err(PublishError::TooLarge { max: self.max }),
        };
        drop(self.feed);
        match signed {
            Ok(published) => match node.confirm(&published).await {
                Ok(_) => Ok(published),
                Err(error) => Err(StreamError { error, begun: None }),
            },
            Err(error) => {
                Err(StreamError { error, begun: node.begun(call.height.0).await.unwrap_or(None) })
            }
        }
    }
}

/// Gives a growing block to the packet thread. Keep it until the whole block is signed, since dropping it ends the stream.
pub(crate) struct Feed {
    node: Node,
    call: StreamCall,
    given: usize,
}

impl Feed {
    /// Takes all of the block so far.
    pub fn offer(&mut self, block: &[u8]) {
        if block.len() >= self.given + LEAST_PART {
            let offset = std::mem::replace(&mut self.given, block.len());
            let bytes = Bytes::copy_from_slice(&block[offset..]);
            let (call, part) = (self.call.clone(), Part { offset, len: bytes.len(), bytes });
            self.node.0.shared.packets.tell(move |driver| NodeHost::feed(driver, &call, part));
        }
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        let id = self.call.id;
        self.node.0.shared.packets.tell(move |driver| NodeHost::end_stream(driver, id));
    }
}
