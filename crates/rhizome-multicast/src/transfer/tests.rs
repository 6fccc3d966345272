//! One transfer among scripted neighbours.

mod stretch;
mod thrift;

use rand::SeedableRng;
use rand::rngs::{SmallRng, StdRng};
use rhizome_codec::{
    Claim, Coefficients, Combination, Commitments, Source, Trapdoor, Verdict, payload_len, verify,
};
use rhizome_link::{LinkStats, Pacer};
use rhizome_overlay::Role;
use rhizome_wire::header::{Header, SignedHeader};
use rhizome_wire::manifest::Manifest;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Advert, Advertised};

use super::*;
use crate::backend::Ristretto;
use crate::congestion::LinkRates;
use crate::fixtures::{
    ME, PRODUCER, advert, at, config, header, identity, link, neighbourhood, peer,
};
use crate::job::BlockId;
use crate::report::Counters;
use crate::uplink::Priority;

const GENERATIONS: usize = 3 * STRIPES;
const BLOCK_LEN: usize = GENERATIONS * 32 * 1323;
/// The parent in every stripe, which is far, and a near neighbour that offers no route.
const PARENT: Slot = 0;
const NEAR: Slot = 1;
const RTTS_MS: [u64; 2] = [100, 10];
/// A third neighbour, which only some tests have.
const MIDDLE: Slot = 2;
const MIDDLE_RTT_MS: u64 = 80;
/// When the block is published. Its first generation is expected 59 ms later.
const BORN_MS: u64 = 1000;

struct Node {
    transfer: Transfer<Ristretto>,
    around: Neighbourhood,
    out: Output<Ristretto>,
    now_ms: u64,
    packets: u64,
    /// By how much the parent's round trip exceeds its least.
    parent_queue: Duration,
    /// For how long the parent has not been heard.
    parent_silence: Duration,
    /// What each link loses.
    loss: f32,
    is_downlink_full: bool,
    path_limit: Option<u64>,
    rng: SmallRng,
}

impl Node {
    fn new(me: PeerId) -> Node {
        Node::with_header(me, header(1, BLOCK_LEN))
    }

    fn with_header(me: PeerId, header: SignedHeader) -> Node {
        let (mut around, mut rng) = (neighbourhood(me, &RTTS_MS), SmallRng::seed_from_u64(1));
        for _ in 0..2 {
            around.trees.review(
                at(900),
                &config(me),
                &around.neighbours,
                (None, Height::ZERO),
                |_| None,
                &mut rng,
            );
            around.trees.handle_advert(PARENT, advert(Advertised::Offer { distance: 0, hops: 1 }));
        }
        let id = BlockId { height: Height(1), attempt: 1 };
        let transfer = Transfer::new(Assembly::new(at(BORN_MS), id, header, PRODUCER));
        let mut out = Output::new(Uplink::new(1_000_000_000));
        (0..2).for_each(|slot| out.uplink.join(slot));
        Node {
            transfer,
            around,
            out,
            now_ms: BORN_MS,
            packets: 0,
            parent_queue: Duration::ZERO,
            parent_silence: Duration::ZERO,
            loss: 0.3,
            is_downlink_full: false,
            path_limit: None,
            rng,
        }
    }

    fn live() -> Node {
        let mut node = Node::new(ME);
        node.transfer.go_live(node.now(), node.now(), true, &node.around);
        node
    }

    /// With a live block whose producer takes this long for each generation.
    fn live_at_pace(pace_ms: u64) -> Node {
        let pace = Duration::from_millis(pace_ms);
        let header = Header { pace, ..header(1, BLOCK_LEN).fields().clone() };
        let mut node = Node::with_header(ME, header.sign::<Ristretto>(&identity(PRODUCER)));
        node.transfer.go_live(node.now(), node.now(), true, &node.around);
        node
    }

    fn now(&self) -> Time {
        at(self.now_ms)
    }

    fn feedback(&self, reports: Vec<RankReport>) -> Feedback {
        let tag = self.transfer.block().header().tag();
        Feedback {
            height: Height(1),
            tag,
            through: u32::MAX,
            backlog: Duration::ZERO,
            is_recovering: false,
            first: 0,
            reports,
        }
    }

    fn hear(&mut self, slot: Slot, feedback: &Feedback) {
        self.packets += 1;
        let (now, uplink) = (self.now(), &mut self.out.uplink);
        self.transfer.handle_feedback(now, slot, self.packets, feedback, &self.around, uplink);
    }

    /// A neighbour says that it has so many of the first generations.
    fn hear_has(&mut self, slot: Slot, generations: usize) {
        self.hear(slot, &self.feedback(vec![RankReport::new(32, true, false); generations]));
    }

    /// A neighbour sends the manifest, and pieces up to this rank.
    fn receive(&mut self, slot: Slot, generation: usize, rank: usize, last_run: bool) {
        let now = self.now();
        if !self.transfer.block().reports()[generation].has_manifest() {
            self.transfer.count_manifest(now, generation, Bytes::new(), &self.around);
        }
        while self.transfer.block().generation(generation).rank() < rank {
            let (piece, head) = self.piece(generation, last_run);
            self.transfer.count_piece(now, slot, head, &piece, &self.around);
        }
    }

    fn piece(
        &mut self,
        generation: usize,
        last_run: bool,
    ) -> (<Ristretto as Backend>::Piece, PieceHead) {
        let shape = self.transfer.block().generation(generation).shape();
        let coefficients = Combination::of_source(shape.pieces, &mut self.rng).coefficients;
        let mut bytes = Vec::new();
        coefficients.write(shape.pieces, coefficients.bits(), &mut bytes);
        bytes.resize(bytes.len() + payload_len(shape.width), 0);
        let piece = Ristretto::parse(&bytes, shape).unwrap();
        let (generation, binding) = (generation as u16, [0; 6]);
        let head = PieceHead {
            height: Height(1),
            generation,
            binding,
            left: 0,
            last_run,
            is_short: false,
        };
        (piece, head)
    }

    fn review(&mut self) {
        let now = self.now();
        self.around.refresh(now, |id| {
            let slot = (0..RTTS_MS.len()).find(|&slot| peer(slot) == id);
            let mut link = link(now, slot.map_or(MIDDLE_RTT_MS, |slot| RTTS_MS[slot]));
            link.loss_in = self.loss;
            if id == peer(PARENT) {
                link.rtt += self.parent_queue;
                link.last_heard = now - self.parent_silence;
            }
            Some(link)
        });
        if self.is_downlink_full || self.path_limit.is_some() {
            let (is_held_back, path_limit) = (self.is_downlink_full, self.path_limit);
            let rates = LinkRates { is_held_back, path_limit, ..LinkRates::default() };
            self.around.neighbours.record_rates(|_, _| rates);
        }
        let (downlink, counters) = (&mut Pacer::new(1 << 40, 1 << 30), &mut Counters::default());
        let mut review =
            Review { downlink, windows: [usize::MAX; _], is_second_turn: false, counters };
        self.transfer.review_requests(now, &self.around, &mut review);
    }

    /// The block's age when generation 0 is first requested from the near neighbour. If the node
    /// `is_busy`, pieces of the last generation trickle in meanwhile.
    fn asks_near_at(&mut self, is_busy: bool) -> u64 {
        while !self.requests(NEAR, 0) {
            self.now_ms += 5;
            if is_busy && self.now_ms.is_multiple_of(20) {
                let rank = self.transfer.block().generation(GENERATIONS - 1).rank();
                self.receive(PARENT, GENERATIONS - 1, rank + 1, false);
            }
            self.review();
        }
        self.now_ms - BORN_MS
    }

    /// Completes all but generation 0, of which the parent keeps up a trickle. Returns the block's age
    /// when that generation is first requested from `slot`.
    fn asks_for_the_tail_at(&mut self, slot: Slot) -> u64 {
        (1..GENERATIONS).for_each(|generation| self.receive(PARENT, generation, 32, false));
        while !self.requests(slot, 0) && self.now_ms < BORN_MS + 1500 {
            let rank = 17 + (self.now_ms - BORN_MS) as usize / 55;
            self.receive(PARENT, 0, rank.min(25), false);
            self.now_ms += 5;
            self.review();
        }
        self.now_ms - BORN_MS
    }

    fn requests(&self, slot: Slot, generation: usize) -> bool {
        self.transfer.download.is_requested_from(slot, generation)
    }

    /// Sends all that is queued, and counts the datagrams.
    fn send(&mut self) -> usize {
        let (now, mut sent) = (self.now(), 0);
        while let Some((slot, queued)) = self.out.uplink.poll_burst(now) {
            let link =
                Link { slot, next_number: 100, uplink_bits_per_s: 1_000_000_000, is_bare: false };
            let run =
                self.transfer.serve(now, link, queued, &self.around, &mut self.out, &mut self.rng);
            sent += run.map_or(0, |run| run.frames.len() / run.frame_len);
        }
        sent
    }
}

#[test]
fn a_parent_that_is_waiting_itself_is_given_far_longer_than_one_that_keeps_a_generation_back() {
    let asks_at = |parent_has| {
        let mut node = Node::live_at_pace(8);
        node.hear_has(PARENT, parent_has);
        node.hear_has(NEAR, 1);
        node.asks_near_at(true)
    };
    assert!((230..250).contains(&asks_at(0)), "{}", asks_at(0));
    assert!((100..160).contains(&asks_at(1)), "{}", asks_at(1));
}

#[test]
fn the_tail_is_pulled_over_a_narrow_path_once_its_sender_has_no_more_of_it() {
    let asks_near = |parent_has| {
        let mut node = Node::live();
        (1..GENERATIONS).for_each(|generation| node.receive(PARENT, generation, 32, false));
        node.receive(PARENT, 0, 20, false);
        node.hear(PARENT, &node.feedback(vec![RankReport::new(parent_has, true, false)]));
        node.hear_has(NEAR, 1);
        node.path_limit = Some(4_000_000);
        while node.now_ms < BORN_MS + 600 {
            node.now_ms += 5;
            node.review();
        }
        node.requests(NEAR, 0)
    };
    assert_eq!([20, 32].map(asks_near), [true, false]);
}

#[test]
fn the_less_a_link_loses_the_sooner_a_request_times_out() {
    let asks_at = |loss| {
        let mut node = Node { loss, ..Node::live_at_pace(0) };
        node.hear_has(NEAR, 1);
        node.asks_near_at(true)
    };
    assert_eq!([0.01, 0.1, 0.3].map(asks_at), [115, 165, 240]);
}

#[test]
fn a_strike_needs_a_sender_that_has_the_generation_and_is_idle() {
    let is_struck = |parent_has, backlog_ms, is_sending| {
        let mut node = Node::live();
        node.hear_has(PARENT, parent_has);
        node.around.neighbours.record_backlog(PARENT, Duration::from_millis(backlog_ms));
        node.hear_has(NEAR, 1);
        for _ in 0..60 {
            node.now_ms += 5;
            if is_sending {
                node.around.neighbours.record_run(node.now(), PARENT, 0, Duration::ZERO);
                node.around.neighbours.record_packet(node.now(), PARENT, 1);
            }
            node.review();
        }
        let conduct = node.transfer.poll_conduct(node.now(), &node.around).unwrap_or_default();
        assert!(conduct.contains(&(peer(PARENT), Observation::Late)));
        conduct.contains(&(peer(PARENT), Observation::Withheld))
    };
    assert!(is_struck(1, 0, false));
    assert!(!is_struck(0, 0, false) && !is_struck(1, 8, false) && !is_struck(1, 0, true));
}

#[test]
fn a_parent_that_brings_nothing_of_a_short_block_gets_a_strike_unless_it_is_hindered() {
    let is_struck = |generations, late, pieces, backlog_ms, now_ms| {
        let header = header(1, BLOCK_LEN / GENERATIONS * generations);
        let mut node = Node { now_ms, ..Node::with_header(ME, header) };
        node.transfer.go_live(node.now(), node.now(), true, &node.around);
        node.around.neighbours.record_backlog(PARENT, Duration::from_millis(backlog_ms));
        node.receive(PARENT, generations - 1, pieces, false);
        node.hear_has(NEAR, late);
        for _ in 0..100 {
            node.now_ms += 5;
            node.review();
        }
        (0..generations).for_each(|generation| node.receive(NEAR, generation, 32, true));
        let conduct = node.transfer.poll_conduct(node.now(), &node.around).unwrap_or_default();
        assert!(conduct.contains(&(peer(PARENT), Observation::Late)));
        conduct.contains(&(peer(PARENT), Observation::Barren))
    };
    assert!(is_struck(35, 4, 0, 0, 3000));
    assert!(!is_struck(35, 3, 0, 0, 3000), "too few stripes");
    assert!(!is_struck(35, 4, 1, 0, 3000), "it has sent a piece");
    assert!(!is_struck(35, 4, 0, 8, 3000), "it has a backlog");
    assert!(!is_struck(35, 4, 0, 0, 1000), "the link is new");
    assert!(!is_struck(GENERATIONS, 4, 0, 0, 3000), "the ledger sees a long block");
}

#[test]
fn a_swift_block_that_was_kept_back_proves_those_that_sent_some() {
    let verdicts = |generations, pace_us, parent_has| {
        let header = header(1, BLOCK_LEN / GENERATIONS * generations);
        let header = Header { pace: Duration::from_micros(pace_us), ..header.fields().clone() };
        let mut node = Node::with_header(ME, header.sign::<Ristretto>(&identity(PRODUCER)));
        node.transfer.go_live(node.now(), node.now(), true, &node.around);
        node.hear_has(PARENT, parent_has);
        node.hear_has(NEAR, 1);
        for _ in 0..60 {
            node.now_ms += 5;
            node.review();
        }
        (0..generations).for_each(|generation| node.receive(NEAR, generation, 32, true));
        let conduct = node.transfer.poll_conduct(node.now(), &node.around).unwrap_or_default();
        [(NEAR, Observation::Proven), (PARENT, Observation::Unproven)]
            .map(|(slot, verdict)| conduct.contains(&(peer(slot), verdict)))
    };
    assert_eq!(verdicts(35, 400, 1), [true; 2]);
    assert_eq!(verdicts(35, 400, 0), [false; 2], "nothing was kept back");
    assert_eq!(verdicts(35, 2000, 1), [false; 2], "the block is not swift");
    assert_eq!(verdicts(8, 400, 1), [false; 2], "too few generations");
}

#[test]
fn a_queue_that_shows_in_the_round_trip_puts_off_a_timeout_but_not_without_limit() {
    let asks_at = |queue_ms| {
        let mut node = Node::live();
        node.parent_queue = Duration::from_millis(queue_ms);
        node.hear_has(PARENT, 1);
        node.hear_has(NEAR, 1);
        node.asks_near_at(false)
    };
    assert_eq!([40, 1000].map(|queue_ms| asks_at(queue_ms) - asks_at(0)), [80, 150]);
}

#[test]
fn a_parent_that_has_served_keeps_its_stripe_through_one_timeout() {
    let mut node = Node::live();
    node.receive(PARENT, 1, 32, true);
    node.hear_has(PARENT, 2);
    node.hear_has(NEAR, 1);
    node.asks_near_at(true);
    node.receive(NEAR, 0, 32, true);
    assert!(node.requests(PARENT, STRIPES) && !node.requests(NEAR, STRIPES));
}

#[test]
fn a_parent_that_has_nothing_while_others_have_plenty_is_not_waited_for() {
    let mut node = Node::live();
    node.hear_has(NEAR, 1);
    (10..16).for_each(|generation| node.receive(NEAR, generation, 32, false));
    assert!((100..160).contains(&node.asks_near_at(true)));
}

#[test]
fn the_peer_that_makes_up_for_a_failed_parent_gets_the_rest_of_the_stripe() {
    let mut node = Node::live();
    node.hear_has(PARENT, 1);
    node.hear_has(NEAR, 1);
    node.asks_near_at(true);
    assert!(node.requests(PARENT, STRIPES) && !node.requests(PARENT, 0));
    node.receive(NEAR, 0, 32, true);
    assert!(node.requests(NEAR, STRIPES) && node.requests(NEAR, 2 * STRIPES));
    assert!(node.requests(PARENT, STRIPES + 1));
}

#[test]
fn a_full_downlink_excuses_a_relay_but_not_a_second_copy_from_the_producer() {
    let asks_elsewhere = |sender| {
        let mut node = Node::live();
        let link = link(Time::ZERO, MIDDLE_RTT_MS);
        node.around.join(Time::ZERO, (sender, Role::Matched), link, [2; 32]);
        node.hear_has(MIDDLE, 1);
        node.now_ms += 400;
        node.review();
        assert!(node.requests(MIDDLE, 0));
        node.is_downlink_full = true;
        node.hear_has(NEAR, 1);
        node.now_ms += 400;
        node.review();
        node.requests(NEAR, 0)
    };
    assert!(asks_elsewhere(PRODUCER) && !asks_elsewhere(peer(MIDDLE)));
}

#[test]
fn the_last_few_pieces_are_taken_from_a_peer_that_is_nearer_than_the_parent() {
    let mut node = Node::live();
    node.hear_has(PARENT, 1);
    node.hear_has(NEAR, 1);
    node.now_ms += 60;
    node.receive(PARENT, 0, 30, true);
    assert_eq!(node.asks_near_at(true), 65);
}

#[test]
fn a_shortfall_is_reported_at_once_only_if_a_peer_or_the_blocks_end_waits_for_it() {
    let is_reported = |generation, is_requested| {
        let mut node = Node::live_at_pace(8);
        node.hear(NEAR, &node.feedback(vec![RankReport::new(0, false, is_requested)]));
        for _ in 0..7 {
            let (now, uplink) = (node.now(), &mut node.out.uplink);
            node.transfer.queue_feedback(now, Duration::ZERO, &node.around, uplink, &mut node.rng);
            node.now_ms += 1;
        }
        node.receive(PARENT, generation, 30, true);
        node.transfer.poll_timeout() <= at(node.now_ms + 2)
    };
    assert!(!is_reported(0, false));
    assert!(is_reported(0, true) && is_reported(GENERATIONS - STRIPES, false));
}

#[test]
fn a_short_run_is_recoded_once_all_of_it_is_verified_and_a_whole_one_sooner() {
    let sent = |counted| {
        let mut node = Node::live();
        let header = node.transfer.block().header();
        let manifest = Manifest::sign::<Ristretto>(&identity(PRODUCER), header, 0, vec![0; 1024]);
        let (now, opened) = (node.now(), Opened { manifest, commitments: None });
        node.transfer.add_manifest(now, 0, opened, &node.around, &mut node.out.uplink);
        node.hear(NEAR, &node.feedback(vec![RankReport::new(0, true, true)]));
        assert!((0..20).all(|piece| add_zeros(&mut node, piece, 1)));
        node.receive(PARENT, 0, counted, false);
        node.transfer.rank_rose(now, 0, &node.around, &mut node.out);
        node.send()
    };
    assert_eq!([20, 30, 32].map(sent), [20, 0, 20]);
}

#[test]
fn when_the_block_is_overdue_the_old_request_stands_until_one_of_the_two_is_answered() {
    let mut node = Node::live();
    node.now_ms += 600;
    node.hear_has(PARENT, 1);
    node.hear_has(NEAR, 1);
    node.asks_near_at(true);
    assert!(node.requests(PARENT, 0));
    node.receive(NEAR, 0, 20, false);
    assert!(node.requests(NEAR, 0) && !node.requests(PARENT, 0));
}

#[test]
fn a_trickle_of_the_last_generation_gets_only_a_third_of_the_time_that_is_left() {
    let mut node = Node::live_at_pace(8);
    node.hear_has(NEAR, 1);
    let age = node.asks_for_the_tail_at(NEAR);
    assert!(age < 1250 / 3, "{age}");
}

#[test]
fn the_last_generation_is_requested_from_a_peer_that_has_all_of_it_rather_than_from_a_nearer_one() {
    let mut node = Node::live_at_pace(8);
    let link = link(Time::ZERO, MIDDLE_RTT_MS);
    node.around.join(Time::ZERO, (peer(MIDDLE), Role::Matched), link, [2; 32]);
    node.hear(NEAR, &node.feedback(vec![RankReport::new(31, true, false)]));
    node.hear_has(MIDDLE, 1);
    let age = node.asks_for_the_tail_at(MIDDLE);
    assert!(age < 1250 / 3, "{age}");
}

#[test]
fn a_new_neighbour_is_asked_at_once_only_for_a_tail_whose_sender_has_failed() {
    let is_asked = |lacking, silent_ms| {
        let mut node = Node::live();
        (lacking..GENERATIONS).for_each(|generation| node.receive(PARENT, generation, 32, false));
        node.review();
        node.now_ms += silent_ms;
        let (now, link) = (node.now(), link(node.now(), MIDDLE_RTT_MS));
        node.around.join(now, (peer(MIDDLE), Role::Matched), link, [2; 32]);
        node.transfer.neighbour_joined(now, MIDDLE, &node.around);
        node.requests(MIDDLE, 0)
    };
    assert_eq!([is_asked(8, 900), is_asked(8, 0), is_asked(9, 900)], [true, false, false]);
}

#[test]
fn a_starved_node_leaves_a_parent_that_has_sent_nothing_once_others_have_sent_most() {
    let has_left = |lacking| {
        let mut node = Node::live();
        node.hear_has(PARENT, GENERATIONS);
        node.hear_has(NEAR, GENERATIONS);
        node.now_ms += 3000;
        node.transfer.record_stall(Duration::from_secs(2));
        (lacking..GENERATIONS).for_each(|generation| node.receive(NEAR, generation, 32, false));
        node.review();
        node.requests(NEAR, 0)
    };
    assert_eq!([GENERATIONS / 4, GENERATIONS / 4 + 1].map(has_left), [true, false]);
}

#[test]
fn a_node_that_is_starved_most_of_the_time_still_leaves_a_late_parent() {
    let has_left = |after_ms| {
        let mut node = Node::live();
        node.hear_has(PARENT, GENERATIONS);
        node.hear_has(NEAR, GENERATIONS);
        node.now_ms += after_ms;
        node.transfer.record_stall(Duration::from_millis(after_ms * 3 / 4));
        node.receive(PARENT, GENERATIONS - 1, 32, false);
        node.review();
        node.requests(NEAR, 0)
    };
    assert_eq!([1000, 5000].map(has_left), [false, true]);
}

#[test]
fn a_starved_node_soon_leaves_a_parent_that_is_silent_unless_that_says_it_lags() {
    let has_left = |silent_ms, socket_lag| {
        let mut node = Node::live();
        let offer = advert(Advertised::Offer { distance: 0, hops: 1 });
        node.around.trees.handle_advert(PARENT, Advert { socket_lag, ..offer });
        node.hear_has(PARENT, GENERATIONS);
        node.hear_has(NEAR, GENERATIONS);
        node.now_ms += 900;
        node.transfer.record_stall(Duration::from_millis(600));
        (GENERATIONS - 20..GENERATIONS).for_each(|last| node.receive(PARENT, last, 32, false));
        node.parent_silence = Duration::from_millis(silent_ms);
        node.review();
        node.requests(NEAR, 0)
    };
    assert_eq!([has_left(100, 0), has_left(300, 0), has_left(300, 60)], [false, true, false]);
}

/// At a fixed interval, every try could meet the same periodic outage.
#[test]
fn an_unanswered_tail_is_sent_again_at_uneven_intervals() {
    let waits = (1150..1180).step_by(4).map(|age| {
        let mut node = Node::live();
        let manifests = vec![Bytes::from([0, 1].repeat(48)); GENERATIONS];
        node.transfer.load(node.now(), manifests, &vec![0; BLOCK_LEN].into());
        let mut reports = vec![RankReport::new(32, true, false); GENERATIONS];
        reports[0] = RankReport::new(30, true, true);
        let lacking = Feedback { through: 99, ..node.feedback(reports) };
        let mut is_sent = |ms: &u64| {
            node.now_ms = BORN_MS + age + ms;
            node.hear(PARENT, &lacking);
            node.send() > 0
        };
        assert!(is_sent(&0));
        (1..100).find(is_sent).expect("another try within the round trip")
    });
    let waits: Vec<_> = waits.collect();
    assert!(waits.iter().max().unwrap() - waits.iter().min().unwrap() > 20, "{waits:?}");
}

#[test]
fn a_peer_is_asked_for_much_only_once_it_has_delivered() {
    let mut node = Node::new(ME);
    node.hear_has(NEAR, GENERATIONS);
    let requested = |node: &mut Node| {
        node.review();
        (0..GENERATIONS).filter(|&generation| node.requests(NEAR, generation)).count()
    };
    assert_eq!(requested(&mut node), 12);
    node.receive(NEAR, 0, 32, true);
    assert_eq!(requested(&mut node), 48);
}

#[test]
fn a_request_is_served_once_and_repaired_when_feedback_accounts_for_what_was_in_flight() {
    let mut node = Node::new(ME);
    let manifests = vec![Bytes::from([0, 1].repeat(48)); GENERATIONS];
    node.transfer.load(node.now(), manifests, &vec![0; BLOCK_LEN].into());
    let mut sends = |rank, through| {
        let feedback = node.feedback(vec![RankReport::new(rank, true, true)]);
        node.hear(NEAR, &Feedback { through, ..feedback });
        node.send()
    };
    assert_eq!(sends(0, 99), 32);
    assert_eq!(sends(0, 99), 0);
    assert_eq!(sends(29, 131), 3);
}

#[test]
fn a_heavy_block_is_passing_until_it_is_late_and_a_light_one_only_in_the_second_half() {
    let passing =
        |node: Node| [0, 700, 800, 1400, 1600].map(|ms| node.transfer.is_passing(at(BORN_MS + ms)));
    assert_eq!(passing(Node::live_at_pace(2)), [true, true, true, true, false]);
    assert_eq!(passing(Node::live_at_pace(1)), [false, false, true, true, false]);
    assert_eq!(passing(Node::new(ME)), [false; 5]);
}

#[test]
fn a_whole_block_is_passing_while_peers_lack_it() {
    let mut node = Node::live_at_pace(2);
    node.transfer.load(
        node.now(),
        vec![Bytes::from([0, 1].repeat(48)); GENERATIONS],
        &vec![0; BLOCK_LEN].into(),
    );
    node.hear_has(PARENT, GENERATIONS);
    node.hear_has(NEAR, GENERATIONS / 2);
    assert!(node.transfer.is_passing(node.now()));
    node.hear_has(NEAR, GENERATIONS);
    assert!(!node.transfer.is_passing(node.now()));
}

#[test]
fn a_block_that_cannot_leave_its_producer_in_time_holds_no_old_one_back() {
    let is_passing = |pace_ms| Node::live_at_pace(pace_ms).transfer.is_passing(at(BORN_MS));
    assert_eq!([15, 16].map(is_passing), [true, false]);
}

#[test]
fn a_block_that_is_not_live_is_sent_only_in_the_slack_unless_it_is_asked_for_by_hash() {
    let mut node = Node::new(ME);
    node.transfer.load(
        node.now(),
        vec![Bytes::from([0, 1].repeat(48)); GENERATIONS],
        &vec![0; BLOCK_LEN].into(),
    );
    node.transfer.record_search(PARENT);
    let classes = [NEAR, PARENT].map(|slot| {
        node.hear(slot, &node.feedback(vec![RankReport::new(0, true, true)]));
        node.out.uplink.poll_burst(at(5000)).expect("a burst").1.priority
    });
    assert!(matches!(classes, [Priority::Old(_), Priority::Background(_)]), "{classes:?}");
}

#[test]
fn only_a_peer_that_began_on_a_block_before_its_deadline_is_served_as_live() {
    let mut node = Node::live();
    let manifests = vec![Bytes::from([0, 1].repeat(48)); GENERATIONS];
    node.transfer.load(node.now(), manifests, &vec![0; BLOCK_LEN].into());
    node.hear_has(PARENT, 0);
    node.now_ms += 2000;
    let [early, late] = [PARENT, NEAR].map(|slot| {
        node.hear(slot, &node.feedback(vec![RankReport::new(0, true, true)]));
        node.out.uplink.poll_burst(node.now()).expect("a burst").1.priority
    });
    assert!(matches!((early, late), (Priority::Live(_), Priority::Background(_))), "{late:?}");
}

#[test]
fn a_claim_to_what_the_producer_has_not_sent_is_ignored_unless_the_block_was_out_before() {
    for is_first in [true, false] {
        let mut node = Node::new(PRODUCER);
        node.transfer.begin_own(0, is_first);
        let mut rank_after = |number, rank| {
            let claim = node.feedback(vec![RankReport::new(rank, true, false)]);
            let uplink = &mut node.out.uplink;
            node.transfer.handle_feedback(at(BORN_MS), 0, number, &claim, &node.around, uplink);
            node.transfer.availability.report(0, 0).rank()
        };
        assert_eq!([rank_after(1, 31), rank_after(2, 32)], [31, if is_first { 0 } else { 32 }]);
    }
}

#[test]
fn no_peer_is_scored_for_a_block_that_its_producer_has_spoilt() {
    let (mut sound, mut spoilt) = (Node::live(), Node::live());
    spoilt.transfer.handle_undecodable(spoilt.now(), 0, &Undecodable::Malformed, &spoilt.around);
    let later = at(BORN_MS) + DEADLINE;
    assert!(sound.transfer.poll_conduct(later, &sound.around).is_some());
    assert!(spoilt.transfer.poll_conduct(later, &spoilt.around).is_none());
}

#[test]
fn a_peer_whose_pieces_were_of_no_use_still_counts_towards_the_limit() {
    let mut node = Node::live();
    node.receive(PARENT, 0, 32, false);
    let (piece, head) = node.piece(0, false);
    assert!(node.transfer.count_piece(node.now(), NEAR, head, &piece, &node.around).is_none());
    assert_eq!(node.transfer.take_peers(&node.around).len(), 2);
}

#[test]
fn a_subscriber_whose_link_is_brand_new_is_sent_nothing_unasked() {
    let is_pushed = |born_ms| {
        let mut node = Node::new(ME);
        node.around
            .trees
            .handle_advert(NEAR, advert(Advertised::Subscription { delay: 0, size: 1 }));
        node.transfer.go_live(at(born_ms + 100), at(born_ms), true, &node.around);
        node.transfer.is_requested(0)
    };
    assert_eq!([400, 500].map(is_pushed), [false, true]);
}

#[test]
fn a_generation_does_not_climb_to_a_parent_whose_link_is_brand_new() {
    let climbs = |born_ms| {
        let mut node = Node::new(ME);
        node.transfer.go_live(node.now(), at(born_ms), true, &node.around);
        node.receive(NEAR, 0, 1, false);
        node.transfer.is_requested(0)
    };
    assert_eq!([400, 500].map(climbs), [false, true]);
}

#[test]
fn another_first_hop_stands_in_for_one_that_does_not_answer() {
    let stand_ins = |born_ms, age_ms| {
        let mut node = Node::new(PRODUCER);
        node.transfer.begin_own(0, true);
        node.transfer.go_live(node.now(), at(born_ms), true, &node.around);
        node.now_ms += age_ms;
        let now = node.now();
        node.around.refresh(now, |id| (id == peer(NEAR)).then(|| link(now, RTTS_MS[NEAR])));
        node.transfer.review_seeding(now, &node.around, &mut node.out.uplink);
        let view = node.transfer.view(now, &node.around);
        let stranded = (0..GENERATIONS).filter(|&it| view.is_first_hop(PARENT, it));
        let taken_over = stranded.clone().filter(|&it| view.peers.requested_by(it).contains(NEAR));
        (taken_over.count(), stranded.count())
    };
    let (taken_over, stranded) = stand_ins(BORN_MS, 900);
    assert!(stranded > 0 && taken_over == stranded, "{taken_over} of {stranded}");
    assert_eq!(stand_ins(BORN_MS, 150).0, 0);
    assert_eq!(stand_ins(400, 900).0, 0, "a link that is brand new is sent nothing unasked");
}

#[test]
fn a_peer_that_ignores_a_block_is_deaf_only_if_its_link_is_alive() {
    let mut node = Node::live();
    let later = at(BORN_MS) + DEADLINE * 2;
    node.around.refresh(later, |id| (id == peer(NEAR)).then(|| link(later, RTTS_MS[NEAR])));
    let conduct = node.transfer.poll_conduct(later, &node.around).unwrap();
    assert_eq!(conduct, [(peer(PARENT), Observation::Late), (peer(NEAR), Observation::Deaf)]);
}

#[test]
fn a_peer_is_not_deaf_to_a_block_during_which_its_link_lagged() {
    let (during, later) = (at(BORN_MS) + DEADLINE, at(BORN_MS) + DEADLINE * 2);
    let sound = |now| link(now, RTTS_MS[NEAR]);
    let unechoed = LinkStats { echoed: at(BORN_MS), ..sound(during) };
    let queued = LinkStats { rtt: Duration::from_millis(400), ..sound(during) };
    for lagging in [unechoed, queued, link(during, 1000)] {
        let mut node = Node::live();
        node.around.refresh(during, |id| (id == peer(NEAR)).then_some(lagging));
        node.around.refresh(later, |id| (id == peer(NEAR)).then(|| sound(later)));
        let conduct = node.transfer.poll_conduct(later, &node.around).unwrap();
        assert_eq!(conduct, [(peer(PARENT), Observation::Late)]);
    }
}

#[test]
fn a_block_that_comes_ten_times_as_slowly_costs_little_more_feedback() {
    let frames = |ms_per_generation: u64| {
        let (mut node, mut frames) = (Node::live(), 0);
        node.hear_has(NEAR, 0);
        for elapsed in 0..GENERATIONS as u64 * ms_per_generation {
            node.now_ms += 1;
            if elapsed % ms_per_generation == 0 {
                node.receive(PARENT, (elapsed / ms_per_generation) as usize, 32, false);
            }
            if elapsed % 10 == 0 {
                node.hear_has(NEAR, 0);
            }
            let (now, uplink) = (node.now(), &mut node.out.uplink);
            node.transfer.queue_feedback(now, Duration::ZERO, &node.around, uplink, &mut node.rng);
            let sent = std::iter::from_fn(|| uplink.poll_control());
            frames += sent.filter(|frame| frame.peer == peer(NEAR)).count();
        }
        frames
    };
    let (fast, slow) = (frames(4), frames(40));
    assert!(fast >= 20 && slow < 2 * fast, "{fast} and {slow} frames");
}

#[test]
fn a_node_that_lacks_a_few_generations_does_not_pull_all_that_are_late() {
    const PARITY: usize = 30;
    let fields = header(1, BLOCK_LEN).fields().clone();
    let header = Header { geometry: fields.geometry.with_parity(PARITY).unwrap(), ..fields };
    let mut node = Node::with_header(ME, header.sign::<Ristretto>(&identity(PRODUCER)));
    node.transfer.go_live(node.now(), node.now(), true, &node.around);
    let geometry = node.transfer.block().geometry();
    let whole =
        (0..geometry.generations()).map(|it| RankReport::new(geometry.pieces(it), true, false));
    node.hear(NEAR, &node.feedback(whole.collect()));
    (2..geometry.sources()).for_each(|it| node.receive(PARENT, it, geometry.pieces(it), false));
    node.now_ms += 700;
    node.review();
    let pulled = (0..geometry.generations()).filter(|&it| node.requests(NEAR, it)).count();
    assert!((2..=10).contains(&pulled), "{pulled}");

    // Those pulls bring nothing, so they must not keep the node from asking for the others.
    node.now_ms += 130;
    node.review();
    assert!((0..geometry.generations()).filter(|&it| node.requests(NEAR, it)).count() > pulled);
}

/// A hostile producer can make a relay drop its rows at any moment.
#[test]
fn the_rest_of_a_burst_ends_when_its_rows_are_dropped() {
    let mut node = Node::live();
    let (now, shape) = (node.now(), node.transfer.block().generation(0).shape());
    let chunk = vec![7; BLOCK_LEN / GENERATIONS];
    let source = Source::from_bytes(&chunk, shape.pieces, shape.width);
    let trapdoor = Trapdoor::from_seed(&[7; 32], shape.width);
    let committed = trapdoor.commit(&source);
    let commitments = &Commitments::parse(&committed).unwrap();
    let header = node.transfer.block().header();
    let manifest = Manifest::sign::<Ristretto>(&identity(PRODUCER), header, 0, committed);
    let opened = Opened { manifest, commitments: None };
    node.transfer.add_manifest(now, 0, opened, &node.around, &mut node.out.uplink);
    let claim = |_| Claim { sender: 0, commitments, piece: source.recode(&mut node.rng) };
    let claims = (0..8).map(claim).collect();
    for verdict in verify(&trapdoor.generators(), claims, &mut StdRng::seed_from_u64(1)) {
        let Verdict::Valid(piece) = verdict else { panic!("an honest piece") };
        node.transfer.add_piece(now, 0, None, piece, &node.around);
    }

    // The peer has other pieces of the generation, and the block stands still.
    node.hear(NEAR, &node.feedback(vec![RankReport::new(8, true, false)]));
    node.now_ms += 1000;
    node.transfer.exchange_leftovers(node.now(), &node.around, &mut node.out.uplink);
    node.transfer.handle_undecodable(node.now(), 0, &Undecodable::Malformed, &node.around);

    let (now, link) = (
        node.now(),
        Link { slot: NEAR, next_number: 0, uplink_bits_per_s: 1 << 30, is_bare: false },
    );
    let (_, queued) = node.out.uplink.poll_burst(now).expect("a burst");
    let run = node.transfer.serve(now, link, queued, &node.around, &mut node.out, &mut node.rng);
    assert!(run.is_none() && node.out.uplink.poll_burst(now).is_none());
}

/// Two peers that each asked only for the other's sake would pass the request to and fro for ever.
#[test]
fn a_whole_block_wants_parity_for_a_peer_only_while_it_is_live() {
    let fields = header(1, BLOCK_LEN).fields().clone();
    let header = Header { geometry: fields.geometry.with_parity(1).unwrap(), ..fields };
    let mut node = Node::with_header(ME, header.sign::<Ristretto>(&identity(PRODUCER)));
    node.transfer.go_live(node.now(), node.now(), true, &node.around);
    let geometry = node.transfer.block().geometry();
    let parity = geometry.sources();
    (0..parity).for_each(|source| node.receive(PARENT, source, geometry.pieces(source), true));
    node.hear(NEAR, &node.feedback(vec![RankReport::new(0, false, true); parity + 1]));
    let wants = |ms| node.transfer.view(at(BORN_MS + ms), &node.around).wants(parity);
    assert_eq!([1000, 4000].map(wants), [true, false]);
}

/// Gives generation 0 a valid piece of a chunk of zeros, with `value` as its only coefficient.
fn add_zeros(node: &mut Node, piece: usize, value: i16) -> bool {
    let (now, shape) = (node.now(), node.transfer.block().generation(0).shape());
    let trapdoor = Trapdoor::from_seed(&[7; 32], shape.width);
    let committed = trapdoor.commit(&Source::from_bytes(&[0], shape.pieces, shape.width));
    let commitments = &Commitments::parse(&committed).unwrap();
    let row = std::array::from_fn(|index| if index == piece { value } else { 0 });
    let mut bytes = Vec::new();
    Coefficients::from_array(row).write(shape.pieces, Coefficients::MAX_BITS, &mut bytes);
    bytes.resize(bytes.len() + payload_len(shape.width), 0);
    let claim = Claim { sender: 0, commitments, piece: Ristretto::parse(&bytes, shape).unwrap() };
    let verdict = verify(&trapdoor.generators(), vec![claim], &mut StdRng::seed_from_u64(1)).pop();
    let Some(Verdict::Valid(piece)) = verdict else { panic!("a valid piece") };
    node.transfer.add_piece(now, 0, None, piece, &node.around)
}

#[test]
fn after_a_failed_decode_only_small_rows_count_and_after_a_second_only_those_are_left() {
    let mut node = Node::live();
    let fail = |node: &mut Node, row| {
        let why = Undecodable::Redundant(vec![row]);
        node.transfer.handle_undecodable(node.now(), 0, &why, &node.around);
        node.transfer.block().generation(0).rank()
    };
    assert!((0..32).all(|piece| add_zeros(&mut node, piece, if piece < 5 { 1 } else { 512 })));
    assert_eq!(fail(&mut node, 31), 31);
    assert_eq!([32, 31].map(|value| add_zeros(&mut node, 31, value)), [false, true]);
    assert_eq!(fail(&mut node, 30), 6);
}
