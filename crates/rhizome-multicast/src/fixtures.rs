//! What the components' unit tests build on. None of them needs a `Mesh`.

use rhizome_link::Time;
pub use rhizome_neighbours::fixtures::*;
use rhizome_wire::header::SignedHeader;

use crate::backend::Ristretto;
use crate::config::Config;
use crate::conflicts::Conflict;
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

/// A double signature by the producer with this number. Each `variant` has another second block.
pub fn conflict(producer: u32, height: u64, variant: u8) -> Conflict {
    let identity = identity(rhizome_link::PeerId(producer));
    let [first, second] = [[0; 32], blake3::hash(&[variant]).into()].map(|hash| {
        let (producer, hash) = (identity.key(), hash.into());
        let draft = rhizome_neighbours::fixtures::header(height, 1000);
        rhizome_wire::header::Header { producer, hash, ..draft }.sign::<Ristretto>(&identity)
    });
    Conflict::of(&first, &second).unwrap()
}
