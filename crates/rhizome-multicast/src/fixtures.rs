//! What the components' unit tests build on. None of them needs a `Mesh`.

use rhizome_link::Time;
pub use rhizome_neighbours::fixtures::*;
use rhizome_wire::header::SignedHeader;

use crate::backend::Ristretto;
use crate::multicast::Multicast;
use crate::settings::Settings;

pub fn header(height: u64, len: usize) -> SignedHeader {
    rhizome_neighbours::fixtures::header(height, len).sign::<Ristretto>(&identity(PRODUCER))
}

/// A node with no block in memory, and one neighbour for each of these round trips.
pub fn multicast(config: Settings, rtts_ms: &[u64]) -> Multicast<Ristretto> {
    let me = config.roster.id(&config.identity.key()).unwrap();
    let mut multicast = Multicast::new(Time::ZERO, (me, config), Default::default(), [0; 32]);
    multicast.around = neighbourhood(multicast.around.me, rtts_ms);
    multicast
}
