//! The host's decision on which blocks the node carries.

use std::fmt;

use rhizome_wire::header::Header;

/// Decides whether a block is taken and passed on, before any piece of it is.
///
/// The judge sees only headers whose signatures hold, that the roster allows and that are near the
/// position. So a chain whose leaders are known only at the last moment lets any producer sign any
/// height, puts the proof of leadership in the [`note`](Header::note), and checks it here.
///
/// The judge runs on the packet thread, on headers that peers choose, so it must be quick and never
/// panic. Honest nodes should come to the same verdict, sooner or later.
pub trait Judge: Send + Sync {
    /// The verdict on one header.
    fn judge(&self, header: &Header) -> Admission;

    /// Whether the judge is also shown the first [segment](Header::is_segment) of a stream, whose length and hash are
    /// not its block's. Unless it relays that, the node takes the block only once it is whole.
    fn judges_segments(&self) -> bool {
        false
    }
}

impl<F: Fn(&Header) -> Admission + Send + Sync> Judge for F {
    fn judge(&self, header: &Header) -> Admission {
        self(header)
    }
}

impl fmt::Debug for dyn Judge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Judge")
    }
}

/// What a [`Judge`] says of a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Take the block, deliver it and pass it on.
    Relay,
    /// Ask again whenever the position moves or the host names the coming producers.
    Later,
    /// Do not take the block. Its height stays open to other headers.
    Ignore,
}
