//! The frames with which a node finds a block by its name.

use bytes::{Buf, BufMut};
use rhizome_overlay::PublicKey;

use super::{Malformed, take, take_name};
use crate::names::BlockName;

/// Asks who can supply a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    /// The block.
    pub name: BlockName,
    /// Without this, the query is for the receiver alone.
    pub flood: Option<Flood>,
}

/// What lets a query be passed on. That costs every node something, so it is charged to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flood {
    /// The member that wants the block.
    pub asker: PublicKey,
    /// When the asker asked, in milliseconds by its own clock. This is compared only with its other
    /// queries.
    pub asked_ms: u64,
    /// The asker's signature of the query's [digest](Query::digest).
    pub signature: [u8; 64],
}

impl Query {
    /// What a member of this network signs to have a query for `name` flooded.
    pub fn digest(network: &[u8; 32], name: BlockName, asked_ms: u64) -> [u8; 32] {
        let body =
            [&network[..], &name.height.0.to_be_bytes(), &name.hash.0, &asked_ms.to_be_bytes()]
                .concat();
        blake3::derive_key("rhizome 1 query", &body)
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Query, Malformed> {
        let name = take_name(rest)?;
        if rest.is_empty() {
            return Ok(Query { name, flood: None });
        }
        let (asker, asked_ms) = (take(rest)?.into(), rest.try_get_u64()?);
        let flood = Flood { asker, asked_ms, signature: take(rest)? };
        Ok(Query { name, flood: Some(flood) })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.name.height.0);
        out.put_slice(&self.name.hash.0);
        if let Some(Flood { asker, asked_ms, signature }) = &self.flood {
            out.put_slice(&asker.0);
            out.put_u64(*asked_ms);
            out.put_slice(signature);
        }
    }
}
