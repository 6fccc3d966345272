//! False reports: of ranks, ages, loss and queues, and of the distances and loads that routes are built on.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rhizome_mesh::Size;
use rhizome_mesh::wire::{Advert, Advertised, Frame, RankReport, STRIPES};
use rhizome_mesh::{Outgoing, PeerId, SignedHeader, Time};

use super::scene::{Beat, Scene, edit};
use super::{LabBackend, Tactic};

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

impl<B: LabBackend> Tactic<B> for ClaimAll {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Feedback(status) = frame {
                status.backlog = Duration::ZERO;
                let unordered = status.reports.iter_mut().filter(|report| !report.is_requested());
                unordered.for_each(|report| *report = RankReport::new(usize::MAX, true, false));
            }
        })
    }
}

/// Passes each new header on as nearly too old to be live, so that whoever believes it, and those
/// whom they tell, give up their standing orders and fetch the block at leisure.
pub(super) struct ClaimAge;

impl<B: LabBackend> Tactic<B> for ClaimAge {
    fn hear(&mut self, scene: &mut Scene<B>, _: PeerId, frame: &mut Frame<'_>) {
        let &mut Frame::Header { age: Some(_), header } = frame else { return };
        if SignedHeader::parse(header)
            .is_ok_and(|header| scene.mesh.header(header.height()).is_none())
        {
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

impl<B: LabBackend> Tactic<B> for FeignDistance {
    fn tick(&mut self, scene: &mut Scene<B>) {
        scene.mesh.feign_rtt(FALSE_RTT);
    }
}

/// Ignores half of what arrives, so that its links report that much more loss. To a sender, that is
/// the same as a false figure.
pub(super) struct ClaimLoss;

impl<B: LabBackend> Tactic<B> for ClaimLoss {
    fn admit(&mut self, scene: &mut Scene<B>, _: SocketAddr, _: &mut [u8]) -> bool {
        scene.latest.is_none() || scene.rng.random()
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        // Its own mesh would take the loss for congestion, and ask for less.
        scene.mesh.grant_everything();
    }
}

/// Claims a full uplink, which excuses lateness. While a block passes it also sits on what arrives,
/// so that senders measure a standing queue and may slow down for everyone.
#[derive(Default)]
pub(super) struct ClaimQueue {
    held: VecDeque<(Time, SocketAddr, Vec<u8>)>,
}

impl<B: LabBackend> Tactic<B> for ClaimQueue {
    fn admit(&mut self, scene: &mut Scene<B>, from: SocketAddr, datagram: &mut [u8]) -> bool {
        let passing = scene.block_age().is_some_and(|age| age < FALSE_QUEUE_FOR);
        if passing && self.held.len() < MAX_HELD {
            self.held.push_back((scene.now + FALSE_QUEUE, from, datagram.to_vec()));
        }
        !passing
    }

    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Feedback(status) = frame {
                status.backlog = Duration::from_secs(1);
            }
        })
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        while let Some((_, from, datagram)) = self.held.pop_front_if(|held| held.0 <= scene.now) {
            scene.let_in.push((from, datagram));
        }
    }
}

/// Rewrites the adverts that the mesh sends.
pub(super) enum Misroute {
    /// Every stripe at no distance and no price, so that whole trees come to hang from this peer.
    Attract,
    /// True distances less a third, and no load: a lie that no neighbour can tell from a good route.
    Undercut,
    /// Orders this many stripes from everyone for the most and farthest nodes possible, to raise
    /// their prices and jump their queues.
    Burden(usize),
}

impl Misroute {
    fn apply(&self, advert: &mut Advert) {
        if !matches!(self, Self::Burden(_)) {
            (advert.load, advert.stripe_time) = (0, 1);
        }
        for (stripe, entry) in advert.stripes.iter_mut().enumerate() {
            *entry = match (self, *entry) {
                (&Self::Burden(stripes), _) if stripe < stripes => {
                    Advertised::Subscription { delay: FAR_MS, size: u8::MAX }
                }
                (Self::Burden(_), entry) => entry,
                (_, order @ Advertised::Subscription { .. }) => order,
                (Self::Attract, _) => Advertised::Offer { distance: 0, hops: 0 },
                (Self::Undercut, Advertised::Offer { distance, hops }) => {
                    Advertised::Offer { distance: distance - distance / 3, hops }
                }
                (Self::Undercut, Advertised::Nothing) => Advertised::Nothing,
            };
        }
    }
}

impl<B: LabBackend> Tactic<B> for Misroute {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Adverts(adverts) = frame {
                adverts.iter_mut().for_each(|advert| self.apply(advert));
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

impl<B: LabBackend> Tactic<B> for Flap {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Adverts(adverts) = frame {
                adverts.iter_mut().for_each(|advert| Misroute::Attract.apply(advert));
            }
        })
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        if !self.beat.is_due(scene.now, FLAP_MS) {
            return;
        }
        self.offering = !self.offering;
        let entry = if self.offering {
            Advertised::Offer { distance: 0, hops: 0 }
        } else {
            Advertised::Nothing
        };
        for advert in adverts(scene, entry) {
            for peer in scene.neighbours() {
                scene.send(peer, &advert);
            }
        }
    }
}

/// For both forests of each producer that may come next, an advert with no load and this entry in every stripe.
pub(super) fn adverts<B: LabBackend>(scene: &Scene<B>, entry: Advertised) -> Vec<Frame<'static>> {
    let (roster, warm) = (&scene.config.roster, scene.config.tuning.warm_producers);
    let advert = |producer| {
        Frame::Adverts(vec![Advert {
            producer,
            load: 0,
            large_subtrees: 0,
            stripe_time: 1,
            tree_delay: 240,
            socket_lag: 0,
            stripes: [entry; STRIPES],
        }])
    };
    let forests = |id| [Size::Large, Size::Small].map(|size| size.tag(&roster.member(id).key));
    roster.upcoming(scene.newest_height(), warm).into_iter().flat_map(forests).map(advert).collect()
}
