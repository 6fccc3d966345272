//! Brings signed blocks to the host in the order in which they were let go.
//!
//! Jobs may finish in any order. But a block that is saved before a lower one would close that height, if a crash
//! came between the two.

use std::collections::VecDeque;

use bytes::Bytes;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;

/// The heights whose signing jobs are out, each with its result once that has come.
#[derive(Default)]
pub(crate) struct Signatures(VecDeque<(Height, Option<(SignedHeader, Bytes)>)>);

impl Signatures {
    pub fn expect(&mut self, height: Height) {
        self.0.push_back((height, None));
    }

    pub fn handle_signed(&mut self, header: SignedHeader, bytes: Bytes) {
        let height = header.height();
        match self.0.iter_mut().find(|(expected, _)| *expected == height) {
            Some((_, result)) => *result = Some((header, bytes)),
            None => self.0.push_front((height, Some((header, bytes)))),
        }
    }

    /// No signature will come for a height.
    pub fn forget(&mut self, height: Height) {
        self.0.retain(|(expected, _)| *expected != height);
    }

    pub fn poll(&mut self) -> Option<(SignedHeader, Bytes)> {
        self.0.pop_front_if(|(_, result)| result.is_some())?.1
    }
}
