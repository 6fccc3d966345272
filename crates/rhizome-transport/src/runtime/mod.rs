//! The socket, the packet thread and the workers.

mod bound;
mod clock;
mod driver;
mod engine;
pub(crate) mod fetching;
mod flow;
mod inlet;
mod line;
mod mailbox;
mod network;
mod outlet;
mod queue;
mod remote;
mod signing;
mod traces;
mod wire;

pub use self::bound::Bound;
pub use self::driver::Driver;
pub(crate) use self::engine::Engine;
pub use self::network::UnreachableMembers;
pub use self::queue::{Closed, Queue};
pub use self::remote::Remote;
