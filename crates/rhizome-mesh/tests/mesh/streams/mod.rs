//! Blocks that leave while they are built, from an honest producer.

mod abuse;
mod hostile;
mod limits;
pub mod net;
mod random;

use bytes::Bytes;
use rhizome_mesh::{BlockHash, BlockName, Height, PublishError};

use self::net::{FAR, Host, Net, OTHER, PRODUCER, block};

const ONE: Height = Height(1);
const LEN: usize = 2_140_000;
const HALF: usize = LEN / 2;
/// The bytes in a group of generations, at which a segment may end.
const GROUP: usize = 8 * 31 * 1417;

fn assert_no_evidence(net: &Net) {
    assert!(net.hosts.iter().all(|host| host.evidence.is_empty()));
}

#[test]
fn a_beginning_spreads_before_the_last_byte_and_only_the_whole_block_is_delivered() {
    for loss in [0.0, 0.3] {
        let (mut net, bytes) = (Net::new(loss), block(1, LEN));
        let id = net.begin(PRODUCER, ONE, &bytes[..HALF]);
        net.run(1000);
        for (mesh, host) in net.meshes.iter().zip(&net.hosts) {
            let beginning = mesh.beginning(ONE).unwrap();
            assert!(beginning.chunks.concat() == bytes[..3 * GROUP]);
            assert_eq!(beginning.segment.hash(), BlockHash::of(&bytes[..3 * GROUP]));
            assert!(mesh.header(ONE).is_none() && host.delivered.is_empty());
        }
        net.build(PRODUCER, id, &bytes[HALF..]);
        net.publish(PRODUCER, ONE, &bytes);
        net.call(PRODUCER, |mesh, now| mesh.abort_stream(now, id));
        net.expect_everywhere(ONE, &bytes, 500);
        assert!(net.was_streamed(ONE) && net.meshes[PRODUCER].begun(ONE).is_none());
        assert!(net.meshes[FAR].counters().innovative_bytes < LEN as u64 * 5 / 4);
        assert_no_evidence(&net);
    }
}

#[test]
fn a_block_may_end_at_any_byte_around_a_segment() {
    let mut net = Net::new(0.1);
    for (len, height) in
        [1, GROUP - 1, GROUP, GROUP + 1, 2 * GROUP, 2 * GROUP + 1].into_iter().zip(1..)
    {
        let (bytes, height) = (block(height, len), Height(height));
        net.begin(PRODUCER, height, &bytes);
        net.run(100);
        net.publish(PRODUCER, height, &bytes);
        net.expect_everywhere(height, &bytes, 500);
        assert_eq!(net.was_streamed(height), len > GROUP, "{len}");
    }
}

#[test]
fn a_block_may_be_finished_while_a_segment_is_being_saved() {
    let mut net = Net::new(0.0);
    let cases = [1, 2].into_iter().flat_map(|groups| (0..4).map(move |ms| (groups, ms)));
    for ((groups, ms), height) in cases.zip(1..) {
        let (bytes, height) = (block(height, groups * GROUP + 1), Height(height));
        net.begin(PRODUCER, height, &bytes);
        net.run(ms);
        net.publish(PRODUCER, height, &bytes);
        net.expect_everywhere(height, &bytes, 500);
    }
}

#[test]
fn after_a_hang_up_or_a_crash_the_height_takes_only_a_longer_block_that_begins_alike() {
    for is_crash in [false, true] {
        let (mut net, bytes) = (Net::new(0.1), block(1, LEN));
        let id = net.begin(PRODUCER, ONE, &bytes[..HALF]);
        if is_crash {
            net.restart(PRODUCER)
        } else {
            net.call(PRODUCER, |mesh, now| mesh.abort_stream(now, id))
        }
        net.run(2000);
        let segment = net.meshes[PRODUCER].begun(ONE).unwrap().clone();
        let short = net
            .call(PRODUCER, |mesh, now| mesh.publish(now, ONE, bytes.slice(..segment.block_len())));
        assert_eq!(short, Err(PublishError::Taken { hash: segment.hash() }));

        net.begin(PRODUCER, ONE, &block(2, LEN));
        net.publish(PRODUCER, ONE, &block(2, LEN));
        net.run(100);
        assert_eq!(net.hosts[PRODUCER].overtaken, [segment.name()]);
        assert_eq!(net.hosts[PRODUCER].segments[&ONE], segment);

        let second = Bytes::from([&bytes[..segment.block_len()], &block(3, HALF)].concat());
        net.begin(PRODUCER, ONE, &second);
        net.publish(PRODUCER, ONE, &second);
        net.expect_everywhere(ONE, &second, 1500);
        assert!(!net.was_streamed(ONE));
        assert_no_evidence(&net);
    }
}

#[test]
fn a_producer_that_crashes_around_its_last_header_sends_the_same_block() {
    for ms in [0, 2, 4, 6, 20] {
        let (mut net, bytes) = (Net::new(0.1), block(1, LEN));
        net.begin(PRODUCER, ONE, &bytes);
        net.publish(PRODUCER, ONE, &bytes);
        net.run(ms);
        net.restart(PRODUCER);
        if net.hosts[PRODUCER].signed.is_empty() {
            net.publish(PRODUCER, ONE, &bytes);
        }
        net.expect_everywhere(ONE, &bytes, 6000);
        assert_no_evidence(&net);
        assert!(net.meshes.iter().all(|mesh| mesh.counters().producer_faults == 0));
    }
}

#[test]
fn a_stalled_stream_leaves_nothing_behind_and_its_block_goes_whole() {
    for (stall_ms, is_forgotten) in [(2500, false), (5000, true)] {
        let (mut net, bytes) = (Net::new(0.1), block(1, LEN));
        let id = net.begin(PRODUCER, ONE, &bytes[..HALF]);
        net.run(stall_ms);
        assert_eq!(net.hosts[FAR].chunks.is_empty(), is_forgotten);
        assert_eq!(net.meshes[FAR].beginning(ONE).is_none(), is_forgotten);
        net.build(PRODUCER, id, &bytes[HALF..]);
        net.publish(PRODUCER, ONE, &bytes);
        net.expect_everywhere(ONE, &bytes, 500);
        assert!(!net.was_streamed(ONE));
        assert_no_evidence(&net);
    }
}

#[test]
fn a_slow_stream_stays_live_up_to_a_limit() {
    for (groups, is_streamed) in [(8, true), (13, false)] {
        let (mut net, bytes) = (Net::new(0.2), block(1, groups * (GROUP + 1)));
        let id = net.begin(PRODUCER, ONE, &[]);
        for part in bytes.chunks(GROUP + 1) {
            net.run(1500);
            net.build(PRODUCER, id, part);
        }
        net.publish(PRODUCER, ONE, &bytes);
        net.expect_everywhere(ONE, &bytes, if is_streamed { 300 } else { 1500 });
        assert_eq!(net.was_streamed(ONE), is_streamed);
    }
}

#[test]
fn a_block_goes_whole_if_the_disk_refuses_a_segment() {
    for saved in [0, HALF] {
        let (mut net, bytes) = (Net::new(0.0), block(1, LEN));
        let id = net.begin(PRODUCER, ONE, &bytes[..saved]);
        net.hosts[PRODUCER].refuses_segments = true;
        net.build(PRODUCER, id, &bytes[saved..]);
        net.publish(PRODUCER, ONE, &bytes);
        net.expect_everywhere(ONE, &bytes, 500);
        assert!(!net.was_streamed(ONE));
    }
}

#[test]
fn a_stream_that_is_finished_with_other_bytes_is_refused() {
    let (mut net, bytes) = (Net::new(0.0), block(1, LEN));
    net.begin(PRODUCER, ONE, &bytes);
    net.publish(PRODUCER, ONE, &block(2, LEN));
    net.run(100);
    assert!(net.hosts[PRODUCER].overtaken.len() == 1 && net.hosts[PRODUCER].signed.is_empty());
    net.publish(PRODUCER, ONE, &bytes);
    net.expect_everywhere(ONE, &bytes, 500);
}

#[test]
fn an_open_stream_holds_no_other_height_back() {
    let (mut net, blocks) = (Net::new(0.1), [1, 2, 3].map(|seed| block(seed, LEN)));
    let id = net.begin(PRODUCER, Height(2), &blocks[1][..HALF]);
    let again = net.call(PRODUCER, |mesh, now| mesh.open_stream(now, Height(2), Bytes::new()));
    assert_eq!(again, Err(PublishError::InProgress));
    net.publish(PRODUCER, ONE, &blocks[0]);
    net.expect_everywhere(ONE, &blocks[0], 500);
    net.begin(PRODUCER, Height(3), &blocks[2]);
    net.publish(PRODUCER, Height(3), &blocks[2]);
    net.expect_everywhere(Height(3), &blocks[2], 500);
    net.build(PRODUCER, id, &blocks[1][HALF..]);
    net.publish(PRODUCER, Height(2), &blocks[1]);
    net.expect_everywhere(Height(2), &blocks[1], 500);
}

#[test]
fn a_relay_that_restarts_or_misses_headers_gets_the_block_and_so_does_an_empty_disk() {
    let (mut net, bytes) = (Net::new(0.1), block(1, LEN));
    let id = net.begin(PRODUCER, ONE, &bytes[..HALF]);
    net.restart(2);
    net.deaf = Some(FAR);
    net.build(PRODUCER, id, &bytes[HALF..]);
    net.publish(PRODUCER, ONE, &bytes);
    net.run(700);
    assert!(net.hosts[FAR].delivered.is_empty());
    net.deaf = None;
    net.expect_everywhere(ONE, &bytes, 3000);
    net.run(10_000);
    net.hosts[FAR] = Host::default();
    net.restart(FAR);
    net.expect_everywhere(ONE, &bytes, 6000);
    assert!(net.was_streamed(ONE));
}

#[test]
fn a_block_is_found_by_hash_and_its_beginning_is_not() {
    let (mut net, bytes) = (Net::new(0.1), block(1, LEN));
    let id = net.begin(PRODUCER, ONE, &bytes[..HALF]);
    net.run(300);
    let beginning = net.meshes[FAR].beginning(ONE).unwrap().segment.name();
    let whole = BlockName { height: ONE, hash: BlockHash::of(&bytes) };
    for name in [beginning, whole] {
        net.call(FAR, |mesh, now| mesh.fetch(now, name));
    }
    net.run(500);
    net.build(PRODUCER, id, &bytes[HALF..]);
    net.publish(PRODUCER, ONE, &bytes);
    net.expect_everywhere(ONE, &bytes, 500);
    net.run(6000);
    let fetched = std::iter::from_fn(|| net.meshes[FAR].poll_fetched());
    assert_eq!(
        Vec::from_iter(fetched.map(|it| (it.name, it.block.is_ok()))),
        [(whole, true), (beginning, false)]
    );
}

#[test]
fn another_producers_block_takes_the_height_from_a_stream() {
    let (mut net, bytes, other) = (Net::new(0.1), block(1, LEN), block(2, HALF));
    net.begin(PRODUCER, ONE, &bytes);
    net.begin(OTHER, ONE, &other);
    net.publish(OTHER, ONE, &other);
    net.expect_everywhere(ONE, &other, 500);
    let late = net.call(PRODUCER, |mesh, now| mesh.publish(now, ONE, bytes));
    assert_eq!(late, Err(PublishError::Taken { hash: BlockHash::of(&other) }));
    assert!(net.meshes.iter().all(|mesh| mesh.beginning(ONE).is_none()));
    assert_no_evidence(&net);
}
