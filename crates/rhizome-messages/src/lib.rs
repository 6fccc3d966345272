//! Small authenticated messages that survive heavy loss, such as a consensus's votes.
//!
//! Over TCP each lost vote costs a round trip or a timeout, and holds up the votes behind it. Here a
//! message is one datagram on a direct [link](rhizome_link), repeated as often as that link's measured
//! loss calls for. Delivery is best effort: unordered, at most once, and never acknowledged.
//!
//! [`Messenger`] runs on a UDP socket under Tokio. [`Exchange`] is the same protocol without I/O.
//!
//! ```no_run
//! use rhizome_messages::{Config, Messenger, Peer};
//!
//! # async fn validator(link_secret: [u8; 32], other: Peer) -> Result<(), Box<dyn std::error::Error>> {
//! let config = Config { link_secret, network_id: [1; 32], messages_per_second: 200.try_into()? };
//! let (messenger, mut inbox) = Messenger::bind("0.0.0.0:7401".parse()?, config).await?;
//! messenger.set_peers(&[other]);
//! while let Some(message) = inbox.recv().await {
//!     messenger.send(&message.from, b"a vote")?;
//! }
//! # Ok(())
//! # }
//! ```

mod exchange;
mod messenger;
mod seen;

pub use exchange::{Config, Exchange, LinkKey, MAX_MESSAGE_LEN, Message, Peer, SendError};
pub use messenger::{Messenger, NamedPeer};
pub use rhizome_overlay::MemberAddress;
