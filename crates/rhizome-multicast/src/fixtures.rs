//! What the components' unit tests build on. None of them needs a `Mesh`.

use rhizome_link::{PeerId, Time};
pub use rhizome_neighbours::fixtures::*;
use rhizome_wire::header::SignedHeader;

use crate::backend::Ristretto;
use crate::multicast::Multicast;
use crate::score::Observation;
use crate::settings::Settings;

pub fn header(height: u64, len: usize) -> SignedHeader {
    rhizome_neighbours::fixtures::header(height, len).sign::<Ristretto>(&identity(PRODUCER))
}

/// A node with no block in memory, and one neighbour for each of these round trips.
pub fn multicast(config: Settings, rtts_ms: &[u64]) -> Multicast<Ristretto> {
    let me = config.roster.id(&config.identity.key()).unwrap();
    let mut multicast = Multicast::new(Time::ZERO, (me, config), Default::default(), [0; 32]);
    multicast.around = neighbourhood(multicast.around.me, rtts_ms);
    (0..rtts_ms.len()).for_each(|slot| multicast.out.uplink.join(slot));
    multicast
}

/// The small frames that the node has queued since the last call.
pub fn sent(multicast: &mut Multicast<Ristretto>) -> Vec<Vec<u8>> {
    std::iter::from_fn(|| multicast.out.uplink.poll_control()).map(|sent| sent.frames).collect()
}

/// What peers were seen to do that has not been scored yet.
pub fn observations(multicast: &Multicast<Ristretto>) -> Vec<(PeerId, Observation)> {
    multicast.out.observations.clone().into()
}

/// Makes the node wait for its cores, and its neighbours just as long.
pub fn crowd(multicast: &mut Multicast<Ristretto>, now: Time) {
    multicast.around.strain.review(now, 20.0, [20; 11].into_iter());
}

/// Makes the node wait twenty times as long for its cores as its neighbours do.
pub fn slow_down(multicast: &mut Multicast<Ristretto>, now: Time) {
    multicast.around.strain.review(now, 100.0, [5; 11].into_iter());
}
