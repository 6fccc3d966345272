//! Streams whose producer signs what no honest one would.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rhizome_codec::Geometry;
use rhizome_mesh::{Admission, BlockHash, Header, Height, Judge, Ristretto, SignedHeader, Stream};

use super::net::{FAR, Net, OTHER, PRODUCER, block};
use super::{GROUP, HALF, LEN, ONE};
use crate::identity;

/// Has [`OTHER`] begin a stream, and gives its newest segment.
fn begun() -> (Net, Header) {
    let mut net = Net::new(0.0);
    net.begin(OTHER, ONE, &block(1, LEN)[..HALF]);
    net.run(300);
    let segment = net.meshes[FAR].beginning(ONE).unwrap().segment.fields().clone();
    (net, segment)
}

fn sign(header: Header) -> SignedHeader {
    header.sign::<Ristretto>(&identity(OTHER))
}

fn with(segment: &Header, len: usize, nonce: [u8; 8], is_open: bool) -> Header {
    let geometry = Geometry::new(len, segment.geometry.width())
        .unwrap()
        .in_format(segment.geometry.format())
        .streamed();
    Header { geometry, stream: Some(Stream { nonce, is_open }), ..segment.clone() }
}

fn in_memory(net: &Net) -> usize {
    net.meshes[FAR].status().in_memory
}

#[test]
fn a_second_beginning_or_a_block_that_ends_too_soon_is_evidence_once() {
    for (len, is_open, is_evidence) in [
        (3 * GROUP, true, true),
        (3 * GROUP, false, true),
        (GROUP, false, true),
        (GROUP, true, false),
        (LEN, false, false),
    ] {
        let (mut net, segment) = begun();
        let second =
            sign(Header { hash: BlockHash::of(b"other"), ..with(&segment, len, [9; 8], is_open) });
        for _ in 0..3 {
            net.inject(FAR, &second);
            net.run(2);
        }
        assert_eq!(net.hosts[FAR].evidence.len(), usize::from(is_evidence), "{len} {is_open}");
    }
}

#[test]
fn a_last_header_with_a_false_hash_delivers_nothing() {
    let (mut net, segment) = begun();
    let last = with(&segment, LEN, segment.stream.unwrap().nonce, false);
    net.deaf = Some(OTHER);
    net.inject(FAR, &sign(Header { hash: BlockHash::of(b"other"), ..last }));
    net.publish(OTHER, ONE, &block(1, LEN));
    net.run(500);
    assert_eq!(net.meshes[FAR].header(ONE).unwrap().hash(), BlockHash::of(b"other"));
    assert!(net.hosts[FAR].delivered.is_empty());
}

#[test]
fn a_segment_with_a_false_signature_changes_nothing() {
    let (mut net, segment) = begun();
    let next = with(&segment, 20 * GROUP, segment.stream.unwrap().nonce, true);
    net.inject(FAR, &next.sign::<Ristretto>(&identity(2)));
    net.run(10);
    assert_eq!(net.meshes[FAR].counters().forgeries, 1);
    net.publish(OTHER, ONE, &block(1, LEN));
    net.expect_everywhere(ONE, &block(1, LEN), 1500);
    assert!(net.hosts[FAR].evidence.is_empty());
}

#[test]
fn a_producer_gets_no_second_stream_at_a_height() {
    let (mut net, segment) = begun();
    net.run(5000);
    for nonce in [segment.stream.unwrap().nonce, [9; 8]] {
        net.inject(FAR, &sign(with(&segment, 4 * GROUP, nonce, true)));
        net.run(10);
        assert_eq!(in_memory(&net), 0);
    }
}

#[test]
fn empty_streams_at_every_height_take_little_room_and_delay_no_honest_block() {
    let (mut net, segment) = begun();
    for height in 2..=12 {
        net.inject(
            FAR,
            &sign(Header { height: Height(height), ..with(&segment, 23 * GROUP, [9; 8], true) }),
        );
        net.run(20);
        assert_eq!(in_memory(&net), 3.min(height as usize));
    }
    // One of these heights has had a hostile stream, and the other still has.
    for height in [2, 12] {
        let (bytes, height) = (block(height, LEN), Height(height));
        net.begin(PRODUCER, height, &bytes);
        net.publish(PRODUCER, height, &bytes);
        net.expect_everywhere(height, &bytes, 500);
    }
    assert!(net.was_streamed(Height(2)));
    net.run(7000);
    assert_eq!(in_memory(&net), 0);
}

#[test]
fn a_judge_of_segments_gives_one_verdict_on_a_stream() {
    struct Counting(Admission, AtomicUsize);
    impl Judge for Counting {
        fn judge(&self, header: &Header) -> Admission {
            self.1.fetch_add(header.is_segment().into(), Ordering::Relaxed);
            if header.is_segment() { self.0 } else { Admission::Relay }
        }
        fn judges_segments(&self) -> bool {
            true
        }
    }
    for verdict in [Admission::Relay, Admission::Later, Admission::Ignore] {
        let (mut net, bytes, judge) =
            (Net::new(0.1), block(1, LEN), Arc::new(Counting(verdict, 0.into())));
        net.meshes[FAR].set_judge(judge.clone());
        net.begin(PRODUCER, ONE, &bytes);
        assert_eq!(net.meshes[FAR].counters().innovative_bytes > 0, verdict == Admission::Relay);
        net.publish(PRODUCER, ONE, &bytes);
        net.expect_everywhere(ONE, &bytes, 500);
        assert_eq!(judge.1.load(Ordering::Relaxed), 1);
    }
}

#[test]
fn a_node_takes_no_piece_of_a_stream_until_its_judge_agrees() {
    let (mut net, bytes) = (Net::new(0.1), block(1, LEN));
    let judge =
        |header: &Header| if header.is_segment() { Admission::Ignore } else { Admission::Relay };
    net.meshes[FAR].set_judge(Arc::new(judge));
    net.begin(PRODUCER, ONE, &bytes);
    assert!(net.hosts[2].chunks[&ONE].len() >= Stream::GROUP && in_memory(&net) == 0);
    net.run(200);
    assert!(net.meshes[2].beginning(ONE).is_some() && in_memory(&net) == 0);
    assert_eq!(net.meshes[FAR].counters().innovative_bytes, 0);
    net.publish(PRODUCER, ONE, &bytes);
    net.expect_everywhere(ONE, &bytes, 500);
}

#[test]
fn a_block_that_ends_too_soon_is_evidence_after_the_stream_has_broken_off() {
    let (mut net, segment) = begun();
    net.deaf = Some(OTHER);
    net.run(6000);
    assert!(net.meshes[FAR].beginning(ONE).is_none());
    let short = Header { hash: BlockHash::of(b"other"), ..with(&segment, GROUP, [9; 8], false) };
    net.inject(FAR, &sign(short));
    net.run(10);
    assert_eq!(net.hosts[FAR].evidence.len(), 1);
}

/// Open: see `journal/bugs/b68-faults-that-leave-no-evidence.md`.
#[test]
#[should_panic = "the producer goes free"]
fn a_longer_block_that_begins_otherwise_than_its_segment_is_evidence() {
    let (mut net, (_, segment)) = (Net::new(0.0), begun());
    net.deaf = Some(OTHER);
    net.inject(FAR, &sign(segment));
    net.run(10);
    net.publish(OTHER, ONE, &block(2, LEN));
    net.expect_everywhere(ONE, &block(2, LEN), 5000);
    assert_eq!(net.hosts[FAR].evidence.len(), 1, "the producer goes free");
}
