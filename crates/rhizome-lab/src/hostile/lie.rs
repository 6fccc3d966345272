//! False reports: of ranks, ages, loss and queues, and of the distances and loads that routes are built on.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rhizome_mesh::wire::{Advert, Entry, Frame, Have, LANES};
use rhizome_mesh::{Outgoing, PeerId, SignedHeader, Time};

use super::scene::{Beat, Scene, edit};
use super::{LabSuite, Tactic};

/// The queue that a liar makes its neighbours measure, and for how much of each block.
const FALSE_QUEUE: Duration = Duration::from_millis(60);
const FALSE_QUEUE_FOR: Duration = Duration::from_millis(1000);
const MAX_HELD: usize = 8192;
const FALSE_AGE: Duration = Duration::from_millis(3700);
/// Nearly the longest round trip at which a link stays up.
const FALSE_RTT: Duration = Duration::from_millis(2300);
const HEADER_COPIES: usize = 4;
/// How often a flapping route changes.
const FLAP_MS: u64 = 100;
/// The longest time that an advert can name.
const FAR_MS: u16 = 0x7ffe;

/// Claims all of every generation, and an idle uplink, except to whoever it has ordered it from.
/// Neighbours turn to it when something is late, and the producer thinks that all has spread.
pub(super) struct ClaimAll;

impl<S: LabSuite> Tactic<S> for ClaimAll {
    fn say(&mut self, _: &mut Scene<S>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Status(status) = frame {
                status.backlog = Duration::ZERO;
                let unordered = status.haves.iter_mut().filter(|have| !have.is_wanted());
                unordered.for_each(|have| *have = Have::new(usize::MAX, true, false));
            }
        })
    }
}

/// Passes each new header on as nearly too old to be live, so that whoever believes it, and those
/// whom they tell, give up their standing orders and fetch the block at leisure.
pub(super) struct ClaimAge;

impl<S: LabSuite> Tactic<S> for ClaimAge {
    fn hear(&mut self, scene: &mut Scene<S>, _: PeerId, frame: &mut Frame<'_>) {
        let &mut Frame::Header { age: Some(_), header } = frame else { return };
        if SignedHeader::parse(header).is_ok_and(|it| scene.mesh.header(it.height()).is_none()) {
            // It gains on honest relays by not checking the signature, and by sending copies.
            for peer in scene.neighbours().repeat(HEADER_COPIES) {
                scene.send(peer, &Frame::Header { age: Some(FALSE_AGE), header });
            }
        }
    }
}

/// Makes its neighbours measure a long round trip, so that they take any header which it is the
/// first to bring for more than a second old.
pub(super) struct FeignDistance;

impl<S: LabSuite> Tactic<S> for FeignDistance {
    fn tick(&mut self, scene: &mut Scene<S>) {
        scene.mesh.feign_rtt(FALSE_RTT);
    }
}

/// Ignores half of what arrives, so that its links report that much more loss. To a sender, that is
/// the same as a false figure.
pub(super) struct ClaimLoss;

impl<S: LabSuite> Tactic<S> for ClaimLoss {
    fn admit(&mut self, scene: &mut Scene<S>, _: SocketAddr, _: &mut [u8]) -> bool {
        scene.latest.is_none() || scene.rng.random()
    }
}

/// Claims a full uplink, which excuses lateness. While a block passes it also sits on what arrives,
/// so that senders measure a standing queue and may slow down for everyone.
#[derive(Default)]
pub(super) struct ClaimQueue {
    held: VecDeque<(Time, SocketAddr, Vec<u8>)>,
}

impl<S: LabSuite> Tactic<S> for ClaimQueue {
    fn admit(&mut self, scene: &mut Scene<S>, from: SocketAddr, datagram: &mut [u8]) -> bool {
        let passing = scene.block_age().is_some_and(|age| age < FALSE_QUEUE_FOR);
        if passing && self.held.len() < MAX_HELD {
            self.held.push_back((scene.now + FALSE_QUEUE, from, datagram.to_vec()));
        }
        !passing
    }

    fn say(&mut self, _: &mut Scene<S>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Status(status) = frame {
                status.backlog = Duration::from_secs(1);
            }
        })
    }

    fn tick(&mut self, scene: &mut Scene<S>) {
        while let Some((_, from, datagram)) = self.held.pop_front_if(|held| held.0 <= scene.now) {
            scene.let_in.push((from, datagram));
        }
    }
}

/// Rewrites the adverts that the mesh sends.
pub(super) enum Misroute {
    /// Every lane at no distance and no price, so that whole trees come to hang from this peer.
    Attract,
    /// True distances less a third, and no load: a lie that no neighbour can tell from a good route.
    Undercut,
    /// Orders this many lanes from everyone for the most and farthest nodes possible, to raise
    /// their prices and jump their queues.
    Burden(usize),
}

impl Misroute {
    fn apply(&self, advert: &mut Advert) {
        if !matches!(self, Self::Burden(_)) {
            (advert.load, advert.lane_time) = (0, 1);
        }
        for (lane, entry) in advert.lanes.iter_mut().enumerate() {
            *entry = match (self, *entry) {
                (&Self::Burden(lanes), _) if lane < lanes => {
                    Entry::Order { tail: FAR_MS, size: u8::MAX }
                }
                (Self::Burden(_), entry) => entry,
                (_, order @ Entry::Order { .. }) => order,
                (Self::Attract, _) => Entry::Offer { distance: 0, hops: 0 },
                (Self::Undercut, Entry::Offer { distance, hops }) => {
                    Entry::Offer { distance: distance - distance / 3, hops }
                }
                (Self::Undercut, Entry::Nothing) => Entry::Nothing,
            };
        }
    }
}

impl<S: LabSuite> Tactic<S> for Misroute {
    fn say(&mut self, _: &mut Scene<S>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Advert(advert) = frame {
                self.apply(advert);
            }
        })
    }
}

/// Offers the best routes and takes them back, over and over, so that the trees never settle.
#[derive(Default)]
pub(super) struct Flap {
    beat: Beat,
    offering: bool,
}

impl<S: LabSuite> Tactic<S> for Flap {
    fn say(&mut self, _: &mut Scene<S>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Advert(advert) = frame {
                Misroute::Attract.apply(advert);
            }
        })
    }

    fn tick(&mut self, scene: &mut Scene<S>) {
        if !self.beat.is_due(scene.now, FLAP_MS) {
            return;
        }
        self.offering = !self.offering;
        let entry = match self.offering {
            true => Entry::Offer { distance: 0, hops: 0 },
            false => Entry::Nothing,
        };
        for advert in adverts(scene, entry) {
            for peer in scene.neighbours() {
                scene.send(peer, &advert);
            }
        }
    }
}

/// For each producer that may come next, an advert with no load and this entry in every lane.
pub(super) fn adverts<S: LabSuite>(scene: &Scene<S>, entry: Entry) -> Vec<Frame<'static>> {
    let (roster, warm) = (&scene.config.roster, scene.config.tuning.warm_producers);
    let advert = |producer| {
        let producer = std::array::from_fn(|i| roster.member(producer).key[i]);
        Frame::Advert(Box::new(Advert {
            producer,
            load: 0,
            trunks: 0,
            lane_time: 1,
            horizon: 240,
            lanes: [entry; LANES],
        }))
    };
    roster.upcoming(scene.newest_height(), warm).into_iter().map(advert).collect()
}
