//! The host's network, as Rhizome's transport and messenger use it: a UDP [`Socket`] that sends what
//! [links](rhizome_link) ask for, and a [`Resolver`] that keeps the addresses of host names current.

mod buffers;
mod drops;
mod errors;
mod own;
mod quiet;
mod resolver;
mod sender;
mod socket;

pub use buffers::SmallBuffers;
pub use drops::{DropMeter, Drops};
pub use own::is_own;
pub use resolver::Resolver;
pub use sender::{Sender, SocketCounters, reaches};
pub use socket::Socket;
