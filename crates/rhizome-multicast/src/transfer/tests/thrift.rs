//! What a node does without: generations that would come too late, margins and second senders.

use rhizome_codec::{Format, Geometry};

use super::*;

const PARITY: usize = 8;
const FIRST_PARITY: usize = GENERATIONS;
const LAST_SOURCE: usize = GENERATIONS - 1;

/// The block's age at which the parent's run of a generation arrives, if nothing holds it up.
fn on_time(generation: usize) -> u64 {
    59 + 2 * generation as u64
}

/// The same where the last stripe takes 30 ms longer.
fn one_far_stripe(generation: usize) -> u64 {
    on_time(generation) + if generation % STRIPES == STRIPES - 1 { 30 } else { 0 }
}

impl Node {
    /// With a live block that names parity, and has the manifests of so many generations of that.
    fn thrifty(released: usize) -> Node {
        let geometry = Geometry::new(BLOCK_LEN / 32 * 31, 42).unwrap().with_parity(PARITY).unwrap();
        assert_eq!(geometry.sources(), GENERATIONS);
        let mut node = Node::live_with(|header| header.geometry = geometry);
        for parity in FIRST_PARITY..FIRST_PARITY + released {
            node.transfer.count_manifest(node.now(), parity, Bytes::new(), &node.around);
        }
        node
    }

    pub(super) fn live_with(change: impl FnOnce(&mut Header)) -> Node {
        let mut fields = header(1, BLOCK_LEN).fields().clone();
        change(&mut fields);
        let mut node = Node::with_header(ME, fields.sign::<Ristretto>(&identity(PRODUCER)));
        node.transfer.go_live(node.now(), node.now(), true, &node.around);
        node
    }

    /// Plays on until the block has this age. The parent brings each generation at the age that `arrives` gives.
    pub(super) fn play(&mut self, until: u64, arrives: impl Fn(usize) -> u64) {
        while self.now_ms < BORN_MS + until {
            self.now_ms += 1;
            for generation in 0..self.transfer.block().generations().len() {
                if BORN_MS + arrives(generation) == self.now_ms {
                    let pieces = self.transfer.block().generation(generation).shape().pieces;
                    self.receive(PARENT, generation, pieces, true);
                }
            }
            if self.now_ms.is_multiple_of(5) {
                self.review();
            }
        }
    }

    /// The incomplete generations that the parent's feedback does not request.
    fn declined(&self) -> Vec<usize> {
        let view = self.transfer.view(self.now(), &self.around);
        let mut reports = feedback::ranks(view.block);
        self.transfer.download.mark_requests(&view, PARENT, &mut reports);
        let is_declined =
            |&index: &usize| !view.block.is_complete(index) && !reports[index].is_requested();
        (0..reports.len()).filter(is_declined).collect()
    }

    pub(super) fn hear_of(&mut self, slot: Slot, generation: usize, report: RankReport) {
        self.hear(slot, &Feedback { first: generation as u16, ..self.feedback(vec![report]) });
    }

    fn has_observed(&mut self, observation: Observation) -> bool {
        let conduct = self.transfer.poll_conduct(self.now(), &self.around).unwrap_or_default();
        conduct.contains(&(peer(PARENT), observation))
    }
}

fn parity_from(first: usize) -> Vec<usize> {
    (FIRST_PARITY + first..FIRST_PARITY + PARITY).collect()
}

#[test]
fn parity_is_declined_from_half_of_the_block_on_if_the_sources_will_come_first() {
    let mut node = Node::thrifty(PARITY);
    node.play(on_time(40), on_time);
    assert_eq!(node.declined(), []);
    node.play(on_time(60), on_time);
    assert_eq!(node.declined(), parity_from(0));
}

#[test]
fn a_far_source_gives_way_to_nearer_parity_only_if_that_has_been_released() {
    let is_declined = |released| {
        let mut node = Node::thrifty(released);
        node.play(on_time(56), one_far_stripe);
        [LAST_SOURCE, FIRST_PARITY].map(|generation| node.declined().contains(&generation))
    };
    assert_eq!(is_declined(PARITY), [true, false]);
    assert_eq!(is_declined(0), [false, false]);
}

#[test]
fn a_generation_is_not_declined_while_a_peer_requests_it() {
    let (mut node, last) = (Node::thrifty(PARITY), FIRST_PARITY + PARITY - 1);
    node.play(on_time(60), on_time);
    assert!(node.declined().contains(&last));
    node.hear_of(NEAR, last, RankReport::new(0, true, true));
    assert!(!node.declined().contains(&last));
    node.play(on_time(70), on_time);
    assert!(!node.declined().contains(&last));
}

#[test]
fn parity_is_kept_for_all_that_a_stuck_stripe_has_yet_to_bring() {
    let declined = |stuck: [usize; 2]| {
        let mut node = Node::thrifty(PARITY);
        let arrives =
            |generation| if stuck.contains(&generation) { 9999 } else { on_time(generation) };
        node.play(on_time(60), arrives);
        node.declined()
    };
    // Generation 68 is not yet due, and counts as lost with the two before. So does 100, the stripe's parity.
    assert_eq!(declined([4, 36]), [99, 101, 102, 103]);
    assert_eq!(declined([52, 84]), parity_from(0));
}

#[test]
fn a_repair_is_awaited_in_place_of_parity_but_not_for_long() {
    let short = |generation| if generation == 80 { 9999 } else { on_time(generation) };
    let mut node = Node::thrifty(PARITY);
    let sources = |generation| if generation < GENERATIONS { short(generation) } else { 9999 };
    node.play(on_time(80), sources);
    node.receive(PARENT, 80, 28, true);
    // The repair takes the round trip of 100 ms, and a period of feedback.
    node.play(on_time(80) + 117, sources);
    assert_eq!(node.declined(), parity_from(0));
    node.play(on_time(80) + 300, sources);
    assert!(node.declined().len() < PARITY);
}

#[test]
fn a_parent_is_not_blamed_for_keeping_back_what_was_declined() {
    let is_struck = |released| {
        let mut node = Node::thrifty(released);
        let arrives = |generation| match generation {
            LAST_SOURCE | FIRST_PARITY.. => 9999,
            _ => one_far_stripe(generation),
        };
        node.play(on_time(56), arrives);
        node.hear_of(PARENT, LAST_SOURCE, RankReport::new(32, true, false));
        node.play(on_time(56) + 150, arrives);
        node.has_observed(Observation::Withheld)
    };
    // Without parity, no source can be declined.
    assert_eq!([0, PARITY].map(is_struck), [true, false]);
}

#[test]
fn a_parent_may_keep_a_compact_generation_back_until_it_has_all_of_it() {
    let is_struck = |format, rank| {
        let mut node =
            Node::live_with(|header| header.geometry = header.geometry.in_format(format));
        node.hear_of(PARENT, 0, RankReport::new(rank, true, false));
        node.play(300, |_| 9999);
        node.has_observed(Observation::Withheld)
    };
    assert!(is_struck(Format::Dense, 30) && is_struck(Format::Compact, 32));
    assert!(!is_struck(Format::Compact, 30));
}

#[test]
fn a_proven_parent_keeps_a_generation_under_repair_for_as_long_as_nobody_waits_for_it() {
    let has_left = |has_served, is_awaited| {
        let mut node = Node::live_with(|header| header.pace = Duration::from_millis(8));
        if has_served {
            node.receive(PARENT, 1, 32, true);
        }
        node.receive(PARENT, 0, 20, true);
        node.hear_of(NEAR, 0, RankReport::new(32, true, false));
        let link = link(Time::ZERO, MIDDLE_RTT_MS);
        node.around.join(Time::ZERO, (peer(MIDDLE), Role::Matched), link, [2; 32]);
        node.hear_of(MIDDLE, 0, RankReport::new(0, false, is_awaited));
        node.play(400, |generation| if has_served { 20 * generation as u64 } else { 9999 });
        node.requests(NEAR, 0)
    };
    assert!(!has_left(true, false));
    assert!(has_left(false, false) && has_left(true, true));
}

#[test]
fn a_block_that_outruns_its_stated_pace_leaves_no_leisure_for_repairs() {
    let can_wait = |pace_ms: u64| {
        let mut node = Node::live_with(|header| header.pace = Duration::from_millis(20));
        node.play(48 * pace_ms, |generation| (1 + generation as u64) * pace_ms);
        node.transfer.view(node.now(), &node.around).can_wait(48, PARENT)
    };
    assert_eq!([20, 2].map(can_wait), [true, false]);
}

#[test]
fn only_a_leaf_gets_a_thin_burst_and_only_while_there_is_time_for_its_repairs() {
    let burst = |size, generation| {
        let mut node = Node::live_with(|_| {});
        let manifests = vec![Bytes::from([0, 1].repeat(48)); GENERATIONS];
        node.transfer.load(node.now(), manifests, &vec![0; BLOCK_LEN].into());
        node.around.trees.handle_advert(NEAR, advert(Advertised::Subscription { delay: 0, size }));
        let rates = LinkRates { loss_to_cover: 0.3, ..LinkRates::default() };
        node.around.neighbours.record_rates(|_, _| rates);
        node.hear_of(NEAR, generation, RankReport::new(0, true, true));
        node.send()
    };
    assert!((33..43).contains(&burst(1, 0)), "{}", burst(1, 0));
    assert!(burst(2, 0) >= 45 && burst(1, GENERATIONS - STRIPES) >= 45);
}
