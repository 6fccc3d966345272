//! The socket, the packet thread and the workers.

mod clock;
mod driver;
mod engine;
mod fetching;
mod mailbox;
mod network;
mod queue;
mod traces;

pub use self::driver::Driver;
pub(crate) use self::engine::Engine;
pub use self::engine::{Bound, Remote};
pub use self::network::UnreachableMembers;
pub use self::queue::{Closed, Queue};
