//! The socket, the packet thread and the workers.

mod clock;
mod driver;
mod engine;
mod fetching;
mod mailbox;
mod queue;
mod resolver;
mod socket;
mod traces;

pub use self::driver::{Driver, Reloaded};
pub(crate) use self::engine::Engine;
pub use self::engine::{Bound, Remote};
pub use self::queue::{Closed, Queue};
pub use self::socket::{SmallBuffers, SocketCounters, UnreachableMembers, kernel_drops};
