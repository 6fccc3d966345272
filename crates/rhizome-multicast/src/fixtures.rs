//! What the components' unit tests build on. None of them needs a `Mesh`.

use rhizome_link::Time;
pub use rhizome_neighbours::fixtures::*;
use rhizome_wire::header::SignedHeader;

use crate::backend::Ristretto;
use crate::config::Config;
use crate::event::Recovered;
use crate::multicast::Multicast;

pub fn header(height: u64, len: usize) -> SignedHeader {
    rhizome_neighbours::fixtures::header(height, len).sign::<Ristretto>(&identity(PRODUCER))
}

/// A node with no block in memory, and one neighbour for each of these round trips.
pub fn multicast(config: Config, rtts_ms: &[u64]) -> Multicast<Ristretto> {
    let mut multicast = Multicast::new(Time::ZERO, config, &Recovered::default(), [0; 32]).unwrap();
    multicast.around = neighbourhood(multicast.around.me, rtts_ms);
    multicast
}
