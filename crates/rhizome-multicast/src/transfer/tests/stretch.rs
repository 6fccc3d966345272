//! How a node works on a block that comes more slowly than its producer sends it.

use super::*;

/// With a block whose producer sends a generation every 2 ms, of which `count` have come at this pace.
/// The pace counts from the first, so twenty show 0.95 of it.
fn after(count: usize, pace_ms: u64) -> Node {
    let mut node = unstarved_after(count, pace_ms);
    node.transfer.record_stall(Duration::from_millis(5));
    node
}

fn unstarved_after(count: usize, pace_ms: u64) -> Node {
    let mut node = Node::live_with(|header| header.pace = Duration::from_millis(2));
    node.play(count as u64 * pace_ms, |generation| (1 + generation as u64) * pace_ms);
    node
}

impl Node {
    fn stretch(&self) -> Option<f32> {
        self.transfer.stretch(self.now(), false)
    }

    fn expects_ten_in_ms(&self) -> u128 {
        self.transfer.view(self.now(), &self.around).seeding_time(10).as_millis()
    }
}

#[test]
fn periods_follow_the_pace_within_a_bound_and_only_in_the_middle_of_a_block() {
    assert_eq!([1, 2, 4, 20].map(|ms| after(20, ms).stretch()), [1.0, 1.0, 1.9, 2.5].map(Some));
    assert_eq!(after(7, 4).stretch(), Some(1.0));
    assert_eq!(after(GENERATIONS - STRIPES, 4).stretch(), Some(1.0));
    assert_eq!(after(GENERATIONS, 4).stretch(), None);
}

#[test]
fn strides_last_to_the_end_of_a_block_whatever_its_pace() {
    let stride = |node: Node| node.transfer.stretch(node.now(), true);
    let strides = [7, GENERATIONS - 1, GENERATIONS].map(|count| stride(after(count, 1)));
    assert_eq!(strides, [Some(4.0), Some(4.0), None]);
}

#[test]
fn nothing_stretches_at_a_node_with_cores_to_spare() {
    let node = unstarved_after(20, 20);
    assert_eq!((node.stretch(), node.expects_ten_in_ms()), (Some(1.0), 20));
}

#[test]
fn the_schedule_follows_the_pace_within_a_bound_and_a_standstill_does_not_move_it() {
    assert_eq!([1, 2, 3, 20].map(|ms| after(20, ms).expects_ten_in_ms()), [20, 20, 28, 40]);
    let mut node = after(20, 2);
    node.play(300, |_| 9999);
    assert_eq!(node.expects_ten_in_ms(), 20);
}

#[test]
fn a_piece_of_the_last_generation_is_no_end_while_over_a_round_is_lacking() {
    let is_ending = |count| {
        let mut node = after(count, 4);
        node.transfer.record_arrival(GENERATIONS - 1);
        node.transfer.is_ending()
    };
    assert_eq!([GENERATIONS - STRIPES - 1, GENERATIONS - STRIPES].map(is_ending), [false, true]);
}

#[test]
fn a_relay_that_waits_for_a_core_sends_no_thin_burst_and_more_to_a_relay_than_to_a_leaf() {
    let burst = |size, starved_ms| {
        let mut node = unstarved_after(0, 2);
        let manifests = vec![Bytes::from([0, 1].repeat(48)); GENERATIONS];
        node.transfer.load(node.now(), manifests, &vec![0; BLOCK_LEN].into());
        node.transfer.record_stall(Duration::from_millis(starved_ms));
        node.around.trees.handle_advert(NEAR, advert(Advertised::Subscription { delay: 0, size }));
        let rates = LinkRates { loss_to_cover: 0.3, ..LinkRates::default() };
        node.around.neighbours.record_rates(|_, _| rates);
        node.hear_of(NEAR, 0, RankReport::new(0, true, true));
        node.send()
    };
    assert!(burst(1, 0) < 43 && burst(1, 100) >= 45 && burst(2, 100) > burst(1, 100));
}
