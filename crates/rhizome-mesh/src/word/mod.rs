//! What a node's "ready" and its denials rest on.

pub(crate) mod attestations;
pub(crate) mod polls;
