//! Streams among judges, long and abandoned ones, and narrow paths. Each test first shows that all is well without its trigger.

use std::sync::Arc;

use rhizome_mesh::{Admission, Header, Height, StreamId};

use super::net::{FAR, NODES, Net, OTHER, PRODUCER, Setup, USUAL, block};
use super::{GROUP, ONE};

const LARGEST: usize = 8 << 20;
const ALL: [usize; NODES] = [0, 1, 2, 3, 4];
const ON_TIME_MS: u64 = 1500;

/// Panics with `breach` only if every seed shows it, and in other words if only some do.
#[track_caller]
fn assert_on_each_seed(breach: &str, holds: impl Fn(u64) -> bool) {
    let held = [1, 2, 3].map(holds);
    assert!(held.contains(&true), "{breach}");
    assert_eq!(held, [true; 3], "some seeds still fail");
}

fn give_judges(net: &mut Net, nodes: &[usize]) {
    for &node in nodes {
        net.meshes[node].set_judge(Arc::new(|_: &Header| Admission::Relay));
    }
}

/// Builds these bytes evenly during `ms`.
fn build_during(net: &mut Net, id: StreamId, bytes: &[u8], ms: usize) {
    for part in bytes.chunks(bytes.len().div_ceil(ms)) {
        net.build(PRODUCER, id, part);
    }
}

/// Runs until all nodes have delivered a height, and says how long that took. It gives up just after `limit_ms`.
fn ms_until_everywhere(net: &mut Net, height: Height, limit_ms: u64) -> u64 {
    let mut ms = 0;
    while ms <= limit_ms && net.hosts.iter().any(|host| !host.delivered.contains_key(&height)) {
        net.run(1);
        ms += 1;
    }
    ms
}

fn is_on_time_beside_a_stream(seed: u64, has_judges: bool) -> bool {
    let (mut net, bytes) = (Net::with(Setup { seed, ..USUAL }), block(seed, 3_500_000));
    if has_judges {
        give_judges(&mut net, &ALL);
    }
    let id = net.begin(PRODUCER, ONE, &[]);
    build_during(&mut net, id, &bytes[..2_000_000], 2000);
    net.publish(PRODUCER, Height(2), &block(0, 1000));
    build_during(&mut net, id, &bytes[2_000_000..], ON_TIME_MS as usize);
    net.hosts.iter().all(|host| host.delivered.contains_key(&Height(2)))
}

/// See `journal/bugs/j1-declined-stream-holds-up-blocks.md`.
#[test]
fn a_stream_that_the_neighbours_decline_holds_no_other_height_back() {
    assert!(is_on_time_beside_a_stream(1, false));
    assert_on_each_seed("the block waits for the stream", |seed| {
        is_on_time_beside_a_stream(seed, true)
    });
}

/// How much a relay has of a stream that has grown evenly for 13 s.
fn early_share(seed: u64, mbit: u32) -> f64 {
    let mut net = Net::with(Setup { seed, mbit, ..USUAL });
    let id = net.begin(PRODUCER, ONE, &[]);
    build_during(&mut net, id, &block(seed, LARGEST), 13_000);
    let early = net.meshes[OTHER].beginning(ONE).map_or(0, |it| it.chunks.concat().len());
    early as f64 / LARGEST as f64
}

/// See `journal/bugs/j2-long-stream-is-dropped.md`. The stream grows at 5.2 Mbit/s.
#[test]
fn relays_follow_a_stream_that_needs_over_four_seconds_of_the_uplink() {
    assert!(early_share(1, 40) > 0.8);
    assert_on_each_seed("the relay has lost the stream", |seed| early_share(seed, 10) > 0.8);
}

/// The bytes that the median relay receives for each of a block's, where these nodes have judges.
fn received_ratio(seed: u64, is_streamed: bool, judges: &[usize]) -> f64 {
    let mut net = Net::with(Setup { seed, loss: 0.2, delay_ms: 70, mbit: 200, ..USUAL });
    give_judges(&mut net, judges);
    net.received.fill(0);
    let bytes = block(seed, LARGEST);
    if is_streamed {
        let id = net.begin(PRODUCER, ONE, &[]);
        build_during(&mut net, id, &bytes, 1200);
    }
    net.publish(PRODUCER, ONE, &bytes);
    net.expect_everywhere(ONE, &bytes, 10_000);
    net.run(1000);
    let relays = &mut net.received[OTHER..];
    relays.sort_unstable();
    (relays[1] + relays[2]) as f64 / 2.0 / LARGEST as f64
}

/// See `journal/bugs/j4-streams-among-judges-break-lean.md`.
#[test]
fn a_streamed_block_is_lean_among_judges() {
    assert!(received_ratio(1, false, &ALL) <= 1.4);
    assert_on_each_seed("the streamed block is not lean", |seed| {
        received_ratio(seed, true, &ALL) <= 1.4
    });
}

/// See `journal/bugs/j4-streams-among-judges-break-lean.md`.
#[test]
#[should_panic(expected = "the streamed block is not lean")]
fn a_streamed_block_is_lean_where_half_of_the_relays_have_judges() {
    let mut cases = (1..=3).flat_map(|seed| [[1, 4], [2, 3]].map(|judges| (seed, judges)));
    let is_lean = cases.all(|(seed, judges)| received_ratio(seed, true, &judges) <= 1.4);
    assert!(is_lean, "the streamed block is not lean");
}

/// See `journal/bugs/b52-broken-stream-binds-its-height.md`.
#[test]
#[should_panic(expected = "the height stays empty")]
fn a_client_that_has_lost_the_bytes_of_a_broken_stream_fills_its_height() {
    let mut net = Net::new(0.0);
    let id = net.begin(PRODUCER, ONE, &block(1, 2 * GROUP));
    net.run(250);
    net.call(PRODUCER, |mesh, now| mesh.abort_stream(now, id));
    net.publish(PRODUCER, ONE, &block(2, 3 * GROUP));
    assert!(ms_until_everywhere(&mut net, ONE, ON_TIME_MS) <= ON_TIME_MS, "the height stays empty");
}

fn streams_after(hang_ups: u64) -> bool {
    let (mut net, bytes) = (Net::with(Setup { retain_blocks: 128, ..USUAL }), block(1, GROUP + 1));
    for height in (1..2 * hang_ups).step_by(2) {
        let id = net.begin(PRODUCER, Height(height), &bytes);
        net.run(250);
        net.call(PRODUCER, |mesh, now| mesh.abort_stream(now, id));
        let (next, small) = (Height(height + 1), block(height, 1000));
        net.publish(PRODUCER, next, &small);
        net.expect_everywhere(next, &small, 5000);
        (0..NODES).for_each(|node| net.call(node, |mesh, now| mesh.set_position(now, next)));
    }
    net.run(6000);
    let last = Height(2 * hang_ups + 1);
    net.begin(PRODUCER, last, &bytes);
    net.run(1000);
    net.meshes[FAR].beginning(last).is_some()
}

/// See `journal/bugs/j6-streaming-stops-after-hang-ups.md`.
#[test]
fn a_producer_still_streams_after_32_hang_ups() {
    assert!(streams_after(31));
    assert!(streams_after(32), "nothing leaves early any more");
}

/// Whether the third block is on time at 30 % loss, if the path to [`FAR`] carries only IP packets of `path_mtu`.
fn is_on_time_behind(seed: u64, mtu: usize, path_mtu: usize) -> bool {
    let mut net = Net::with(Setup {
        seed,
        loss: 0.3,
        delay_ms: 30,
        mtu,
        far_datagram_len: path_mtu - 28,
        ..USUAL
    });
    let [.., third] = [1, 2, 3].map(|height| {
        net.run(2000);
        net.publish(PRODUCER, Height(height), &block(height, 4 << 20));
        ms_until_everywhere(&mut net, Height(height), ON_TIME_MS)
    });
    assert!(net.hosts[..FAR].iter().all(|host| host.delivered.len() == 3));
    assert!(net.meshes[FAR].counters().innovative_bytes > 0, "no piece passes at all");
    third <= ON_TIME_MS
}

/// See `journal/bugs/j7-narrow-path-among-jumbo-frames.md`.
#[test]
fn a_node_on_an_ordinary_lossy_path_is_on_time_among_jumbo_frames() {
    assert!(is_on_time_behind(1, 1500, 1280));
    assert_on_each_seed("the node on the narrow path is late", |seed| {
        is_on_time_behind(seed, 9000, 1500)
    });
}

const JUMBO: Setup = Setup { delay_ms: 30, mtu: 9000, far_datagram_len: 1500 - 28, ..USUAL };

/// Publishes four blocks of 4 MiB, 2 s apart, and waits for them. Gives the bytes that reach [`FAR`] in each 100 ms.
fn arrivals_of_four_blocks(net: &mut Net) -> Vec<usize> {
    let mut arrivals = Vec::new();
    for step in 0.. {
        let height = step / 20 + 1;
        if step % 20 == 0 && height <= 4 {
            net.publish(PRODUCER, Height(height), &block(height, 4 << 20));
        }
        let before = net.received[FAR];
        net.run(100);
        arrivals.push(net.received[FAR] - before);
        if net.hosts[FAR].delivered.len() == 4 || step == 200 {
            break;
        }
    }
    arrivals
}

/// See `journal/bugs/me1-spare-fragments-escape-the-limits.md`.
#[test]
fn spare_fragments_count_against_a_downlinks_ceiling() {
    for seed in 1..=3 {
        let mut net = Net::with(Setup { seed, loss: 0.2, far_ceiling_mbit: Some(40), ..JUMBO });
        let arrivals = arrivals_of_four_blocks(&mut net);
        let seconds = arrivals.windows(10).map(|second| second.iter().sum::<usize>() * 8);
        let most = seconds.max().unwrap();
        assert!(most < 44_000_000, "{most} bits arrive in a second, on seed {seed}");
        assert_eq!(net.hosts[FAR].delivered.len(), 4);
    }
}

/// Without fragments the queue drops about 30 %.
#[test]
fn a_queues_drops_bring_no_spare_fragments() {
    for seed in 1..=4 {
        let mut net = Net::with(Setup { seed, far_line_mbit: Some(30), ..JUMBO });
        let tenths = arrivals_of_four_blocks(&mut net).len();
        assert!(net.dropped < net.received[FAR], "the queue drops most bytes, on seed {seed}");
        assert!(tenths <= 80, "the blocks pile up, on seed {seed}");
    }
}

/// See `journal/bugs/ne1-spares-ignore-loss-that-begins-under-load.md`.
#[test]
fn spare_fragments_follow_a_loss_that_begins_while_blocks_flow() {
    let mut net = Net::with(JUMBO);
    for height in 1..=6 {
        net.publish(PRODUCER, Height(height), &block(height, 4 << 20));
        net.setup.loss = if height > 2 { 0.3 } else { 0.0 };
        net.run(ON_TIME_MS);
        assert_eq!(net.hosts[FAR].delivered.len(), height as usize, "a block is late");
    }
}
