//! One honest producer among thirteen bare overlays, to see whom it exchanges a block's pieces with.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rhizome_lab::hostile::LabBackend;
use rhizome_lab::{plan::BlockPlan, sim::Hollow};
use rhizome_link::Class;
use rhizome_mesh::Height;
use rhizome_mesh::Size;
use rhizome_mesh::wire::{
    Advert, Advertised, Feedback, Frame, Inventory, RankReport, STRIPES, frames_in,
};
use rhizome_mesh::{
    Block, Config, Event, Identity, Member, Mesh, PeerId, Positions, Recovered, Roster,
    SignedHeader, Time,
};
use rhizome_overlay::Overlay;

use crate::frames::{self, Part};
use crate::world::{IDENTITIES, ROSTER, draft, roster_of};

const HUB: PeerId = PeerId(0);
const OTHERS: u8 = 13;

struct Star {
    now: Time,
    hub: Mesh<Hollow>,
    others: Vec<Overlay>,
    stored: BTreeMap<u64, Block>,
    /// The heights that the hub has read from its disk.
    loads: Vec<u64>,
    /// The hub's feedback, and the overlay that each frame went to.
    feedback: Vec<(u8, Feedback)>,
}

fn address(node: u8) -> SocketAddr {
    ([127, 0, 0, 1], 1 + u16::from(node)).into()
}

impl Star {
    /// The hub has eleven neighbours, and the last two overlays keep away.
    fn new() -> Star {
        let identity = |node: u8| Identity::from_secret([1 + node; 32]);
        let member = |node| {
            Member::producer(&identity(node), address(node), ROSTER.mtu()).expect("a fit MTU")
        };
        let roster = Roster::clone(&roster_of((0..=OTHERS).map(member).collect()));
        let (now, roster) = (Time::ZERO, Arc::new(roster.with_positions(Positions::Given)));
        let other = |node: u8| {
            let (me, roster) = (PeerId(node.into()), Arc::clone(&roster));
            let mut it = Overlay::new(now, &identity(node), me, roster, &[HUB], [node; 32]);
            let first = u32::from(node <= 11);
            (first..=OTHERS.into())
                .map(PeerId)
                .filter(|&id| id != me)
                .for_each(|id| it.ban(now, id));
            it
        };
        let others = (1..=OTHERS).map(other).collect();
        let config = Config {
            identity: identity(0),
            roster,
            pins: Vec::new(),
            advertise: None,
            uplink_mbit: Some(300),
            downlink_mbit: Some(300),
            retain_blocks: 128,
            retain_seconds: None,
            openness: Default::default(),
            publish_quorum: Some(0),
            publish_copies: 0,
            tuning: Default::default(),
        };
        let hub =
            Mesh::new(now, config, Recovered::default(), [0; 32]).expect("a sound configuration");
        let (stored, loads, feedback) = Default::default();
        let mut star = Star { now, hub, others, stored, loads, feedback };
        star.run(10_000);
        assert_eq!(star.hub.status().neighbours, 11);
        star
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            let (now, mut out) = (self.now, Vec::new());
            self.hub.handle_timeout(now);
            while let Some(job) = self.hub.poll_job(now) {
                self.hub.handle_done(now, job.run());
            }
            while let Some(event) = self.hub.poll_event() {
                match event {
                    Event::Signed { header, .. } => {
                        self.hub.handle_saved(now, header.height(), true)
                    }
                    Event::Complete { block, .. } => {
                        self.hub.handle_stored(now, block.header.height(), true);
                        self.stored.insert(block.header.height().0, block);
                    }
                    Event::Load { name } => {
                        let height = name.height;
                        self.loads.push(height.0);
                        self.hub.handle_loaded(now, name, self.stored.get(&height.0).cloned());
                    }
                    _ => {}
                }
            }
            while let Some(transmit) = self.hub.poll_transmit(now, &mut out) {
                let node = transmit.to.port() as u8 - 1;
                let other = &mut self.others[usize::from(node - 1)];
                for datagram in out.chunks_mut(transmit.segment_size) {
                    let Some(incoming) = other.handle_datagram(now, address(0), datagram) else {
                        continue;
                    };
                    for frame in frames_in(&incoming.payload) {
                        if let Ok(Frame::Feedback(feedback)) = Frame::parse(frame) {
                            self.feedback.push((node, feedback));
                        }
                    }
                }
            }
            for (other, node) in self.others.iter_mut().zip(1..) {
                other.handle_timeout(now);
                while other.poll_change().is_some() {}
                let mut out = Vec::new();
                while other.poll_transmit(now, &mut out).is_some() {
                    self.hub.handle_datagram(now, address(node), &mut std::mem::take(&mut out));
                }
            }
        }
    }

    fn send(&mut self, node: u8, payload: &[u8]) {
        let (other, mut datagram) = (&mut self.others[usize::from(node - 1)], Vec::new());
        other.seal(self.now, HUB, Class::Bulk, payload, &mut datagram).expect("a link");
        self.hub.handle_datagram(self.now, address(node), &mut datagram);
    }

    /// Whether an overlay gets pieces when it orders a block.
    fn is_served(&mut self, node: u8, header: &SignedHeader) -> bool {
        self.is_served_if(node, header, false)
    }

    fn is_served_if(&mut self, node: u8, header: &SignedHeader, is_recovering: bool) -> bool {
        let sent =
            |hub: &Mesh<Hollow>| hub.counters().pieces_produced + hub.counters().pieces_relayed;
        let before = sent(&self.hub);
        for wanted in [true, true, false] {
            let status = frames::status(header, RankReport::new(0, true, wanted));
            self.send(node, &Frame::Feedback(Feedback { is_recovering, ..status }).to_vec());
            self.run(3);
        }
        sent(&self.hub) > before
    }

    /// Whether the hub has the whole block once an overlay has sent the manifest and so many pieces.
    fn completes(&mut self, node: u8, part: &Part, pieces: u8) -> bool {
        let key = self.others[usize::from(node - 1)].binding_key(HUB).expect("a link");
        self.send(node, &part.manifest_frame());
        for frame in part.piece_frames::<Hollow>(&key, pieces, self.now.as_nanos()) {
            self.send(node, &frame);
        }
        self.run(50);
        !self.stored.is_empty()
    }

    /// Announces a block of one generation, of which twelve overlays then send a piece each.
    fn begin_block_with_twelve(&mut self) -> (SignedHeader, Part) {
        let (header, bytes) = draft::<Hollow>(1, 1, 30_000);
        let header = header.sign::<Hollow>(&IDENTITIES[1]);
        let part = Part::new::<Hollow>(&header, &bytes, 0);
        self.send(1, &frames::live_header(&header));
        self.run(5);
        assert!((1..=11).all(|node| !self.completes(node, &part, 1)));
        self.swap(1, 12);
        assert!(!self.completes(12, &part, 1));
        (header, part)
    }

    /// Publishes a small block and serves it to twelve overlays. Returns its header, and when it was born.
    fn serve_twelve(&mut self) -> (SignedHeader, Time) {
        let plan = BlockPlan { at: Duration::ZERO, height: 1, size: 1000, producer: 0 };
        self.hub.publish(self.now, Height(1), Hollow::<true>::block(&plan, 1)).expect("a block");
        self.run(10);
        let (header, born) = (self.hub.header(Height(1)).expect("a header").clone(), self.now);
        assert!((1..=11).all(|node| self.is_served(node, &header)));
        self.swap(1, 12);
        assert!(self.is_served(12, &header));
        (header, born)
    }

    /// One overlay leaves in good order, and another takes its slot.
    fn swap(&mut self, leaves: usize, comes: usize) {
        self.others[leaves - 1].ban(self.now, HUB);
        self.others[comes - 1].unban(HUB);
        let has_joined = |star: &mut Star| star.others[comes - 1].binding_key(HUB).is_some();
        assert!((0..300).any(|_| (self.run(10), has_joined(self)).1), "it does not get in");
        self.run(10);
    }
}

#[test]
fn a_block_that_twelve_peers_have_finished_with_is_served_to_a_thirteenth_only_after_a_fault() {
    let mut star = Star::new();
    let (header, born) = star.serve_twelve();
    star.swap(3, 13);
    while star.now - born < Duration::from_millis(3000) {
        star.run(1);
    }
    assert!(!star.is_served(13, &header));
    assert!(!star.is_served_if(13, &header, true), "the block is still live");

    // The block leaves memory before each of these requests, and is read from the disk.
    for loads in 1..=2 {
        star.run(3000);
        assert!(!star.is_served(13, &header));
        assert_eq!(star.loads.len(), loads);
    }
    assert!(star.is_served(2, &header));
    assert!(star.is_served_if(13, &header, true));
}

#[test]
fn a_new_neighbour_is_no_thirteenth_peer_until_its_other_neighbours_have_had_a_second() {
    let mut star = Star::new();
    let (header, _) = star.serve_twelve();
    star.run(4100);
    star.swap(3, 13);
    assert!(!star.is_served_if(13, &header, true));
    star.run(1000);
    assert!(star.is_served_if(13, &header, true));
}

/// Nobody can check the claim: see `journal/bugs/k09-more-than-twelve-peers.md`.
#[test]
#[should_panic(expected = "a liar is the thirteenth peer")]
fn no_hostile_neighbour_is_a_thirteenth_peer() {
    let mut star = Star::new();
    let (header, _) = star.serve_twelve();
    star.swap(3, 13);
    star.run(4100);
    assert!(!star.is_served_if(13, &header, true), "a liar is the thirteenth peer");
}

#[test]
fn a_newcomer_gets_the_place_of_a_holder_that_exchanged_nothing() {
    let is_served = |has_exchanged: bool| {
        let mut star = Star::new();
        let (header, bytes) = draft::<Hollow>(1, 1, 30_000);
        let header = header.sign::<Hollow>(&IDENTITIES[1]);
        let part = Part::new::<Hollow>(&header, &bytes, 0);
        star.send(1, &frames::live_header(&header));
        star.run(5);
        assert!((1..=10 + u8::from(has_exchanged)).all(|node| !star.completes(node, &part, 1)));
        star.swap(1, 12);
        assert!(star.completes(12, &part, 40));
        let whole = frames::status(&header, RankReport::new(32, true, false));
        star.send(11, &Frame::Feedback(whole).to_vec());
        star.run(500);
        star.swap(3, 13);
        star.is_served(13, &header)
    };
    assert_eq!([false, true].map(is_served), [true, false]);
}

#[test]
fn pieces_that_a_thirteenth_peer_sends_unasked_are_not_used() {
    let mut star = Star::new();
    let (header, bytes) = draft::<Hollow>(1, 1, 30_000);
    let header = header.sign::<Hollow>(&IDENTITIES[1]);
    let part = Part::new::<Hollow>(&header, &bytes, 0);
    star.send(1, &frames::live_header(&header));
    star.run(5);
    star.send(1, &part.manifest_frame());
    assert!((1..=11).all(|node| !star.completes(node, &part, 1)));
    star.swap(1, 12);
    assert!(!star.completes(12, &part, 1));
    star.swap(3, 13);
    assert!(!star.completes(13, &part, 40));
    assert!(star.completes(2, &part, 40));
}

/// A score is an opinion, and a slow line gets honest peers expelled too.
#[test]
fn a_peer_that_is_expelled_keeps_its_place_among_the_twelve() {
    let mut star = Star::new();
    let (_, part) = star.begin_block_with_twelve();
    while star.hub.counters().expelled == 0 {
        star.send(3, &[0xff]);
    }
    star.swap(3, 13);
    assert!(!star.completes(13, &part, 40));
    assert!(star.completes(2, &part, 40));
}

/// A subscriber may have had twelve peers for the block since it was first sent.
#[test]
fn a_block_that_is_sent_again_is_not_pushed_unasked() {
    let is_pushed = |was_known: bool| {
        let mut star = Star::new();
        let [(earlier, _), (header, bytes)] =
            [1, 2].map(|height| draft::<Hollow>(1, height, 30_000));
        let header = header.sign::<Hollow>(&IDENTITIES[1]);
        // A live block starts its producer's forest.
        star.send(1, &frames::live_header(&earlier.sign::<Hollow>(&IDENTITIES[1])));
        if was_known {
            star.send(1, &Frame::Header { age: None, header: header.as_bytes() }.to_vec());
        }
        star.run(1000);
        let advert = |forest: usize| Advert {
            producer: [Size::Large, Size::Small][forest].tag(&IDENTITIES[1].key()),
            load: 0,
            large_subtrees: 0,
            stripe_time: 11_000,
            tree_delay: 240,
            socket_lag: 0,
            stripes: [Advertised::Subscription { delay: 0, size: 1 }; STRIPES],
        };
        star.send(3, &Frame::Adverts(vec![advert(0), advert(1)]).to_vec());
        star.send(1, &frames::live_header(&header));
        star.run(5);
        assert!(star.completes(1, &Part::new::<Hollow>(&header, &bytes, 0), 40));
        star.hub.counters().pieces_relayed > 0
    };
    assert_eq!([false, true].map(is_pushed), [true, false]);
}

/// A block stalls, as when its producer stops, and is tried again more than once.
#[test]
fn a_block_keeps_its_twelve_peers_through_any_number_of_attempts() {
    let mut star = Star::new();
    let (header, part) = star.begin_block_with_twelve();
    star.swap(3, 13);
    star.run(5000);

    // A false offer starts an attempt that is not live.
    let offer = Inventory {
        synced: true,
        is_filling: false,
        position: None,
        heights: vec![(Height(1), true)],
    };
    star.send(2, &Frame::Inventory(offer).to_vec());
    star.run(500);
    assert_eq!(star.hub.status().in_memory, 1);
    star.send(2, &Frame::Inventory(Inventory::default()).to_vec());
    star.run(15_000);
    assert_eq!(star.hub.status().in_memory, 0);

    star.send(2, &frames::live_header(&header));
    star.run(5);
    assert!(!star.completes(13, &part, 40));
    assert!(star.completes(2, &part, 40));
}

/// Everyone is stuck when a producer dies in mid-block, and a thirteenth peer is no cure for that.
#[test]
fn a_stuck_node_takes_on_no_thirteenth_peer_that_lacks_the_block_too() {
    let mut star = Star::new();
    let (header, part) = star.begin_block_with_twelve();
    star.run(2500);
    assert!(!star.completes(2, &part, 1));
    star.run(1500);
    star.swap(3, 13);
    assert_eq!(star.hub.status().in_memory, 1);
    assert!(!star.is_served_if(13, &header, true));
    assert!(!star.completes(13, &part, 40));
}

/// The twelve have nothing more, and a thirteenth holds the block.
#[test]
fn a_block_that_has_stopped_coming_is_taken_from_a_thirteenth_peer() {
    let mut star = Star::new();
    let (_, part) = star.begin_block_with_twelve();
    star.swap(3, 13);
    star.run(6000);

    let offer = Inventory {
        synced: true,
        is_filling: false,
        position: None,
        heights: vec![(Height(1), true)],
    };
    star.send(13, &Frame::Inventory(offer).to_vec());
    star.run(200);
    assert!(!star.completes(13, &part, 40), "the twelve are tried first");
    star.run(1200);
    assert!(star.completes(13, &part, 40));
}

/// The thirteenth would otherwise go on pushing what the hub has subscribed to.
#[test]
fn a_thirteenth_peer_that_announces_the_block_is_told_to_send_nothing() {
    let mut star = Star::new();
    let (header, _) = star.begin_block_with_twelve();
    star.swap(3, 13);
    star.feedback.clear();
    star.send(13, &frames::live_header(&header));
    star.run(5);
    let told = star.feedback.iter().filter(|(node, _)| *node == 13);
    let reports = Vec::from_iter(told.flat_map(|(_, feedback)| &feedback.reports));
    assert!(!reports.is_empty() && reports.iter().all(|report| !report.is_requested()));
}

/// The producer stops in mid-block, and sends the block again after the hub has given it up.
#[test]
fn the_twelve_peers_of_a_block_still_count_when_it_is_sent_again() {
    let mut star = Star::new();
    let (header, part) = star.begin_block_with_twelve();
    star.run(6000);
    assert_eq!(star.hub.status().in_memory, 0);
    star.swap(3, 13);
    star.run(1000);
    star.send(2, &frames::live_header(&header));
    star.run(5);
    assert!(!star.completes(13, &part, 40));
    assert!(star.completes(2, &part, 40));
}

#[test]
fn a_neighbour_that_orders_many_stored_blocks_does_not_push_anothers_out_of_memory() {
    let mut star = Star::new();
    for height in 1..=30 {
        star.hub.publish(star.now, Height(height), draft::<Hollow>(0, height, 16 << 20).1).unwrap();
        star.run(500);
        // Neighbours that never acknowledged a header would be replaced.
        let status =
            frames::status(star.hub.header(Height(height)).unwrap(), RankReport::default());
        (1..=11).for_each(|node| star.send(node, &Frame::Feedback(status.clone()).to_vec()));
        star.run(1000);
    }
    star.run(5000);
    let order = |star: &mut Star, node: u8, height: u64| {
        let status = frames::status(
            star.hub.header(Height(height)).unwrap(),
            RankReport::new(31, true, true),
        );
        star.send(node, &Frame::Feedback(status).to_vec());
    };
    for _ in 0..40 {
        order(&mut star, 1, 1);
        for _ in 0..10 {
            (2..=30).for_each(|height| order(&mut star, 2, height));
            star.run(20);
        }
    }
    assert!(star.loads.len() > 30);
    assert_eq!(star.loads.iter().filter(|&&height| height == 1).count(), 1);
}
