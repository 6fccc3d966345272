//! How soon an advert or other small frame must leave.

/// Whether a frame is worth a datagram of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    Rider,
    Due,
}
