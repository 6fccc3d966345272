//! What Rhizome's nodes say to each other: frames, signed headers and manifests.
//!
//! `docs/protocol.md` specifies them. Programs get at them through `rhizome-mesh`.

pub mod header;
pub mod manifest;
pub mod names;
pub mod spans;
pub mod wire;
