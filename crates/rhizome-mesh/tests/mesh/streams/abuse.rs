//! What a segment must not be taken for, and what it must not cost.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use rhizome_codec::Geometry;
use rhizome_mesh::{Admission, BlockHash, Header, Height, Manifest, Ristretto, SignedHeader};

use super::net::{FAR, Net, OTHER, PRODUCER, block};
use super::{GROUP, HALF, LEN, ONE};
use crate::identity;

#[test]
fn a_judge_that_admits_one_hash_at_a_height_admits_a_streamed_block() {
    let (mut net, bytes, first) = (Net::new(0.0), block(1, LEN), OnceLock::new());
    net.meshes[FAR].set_judge(Arc::new(move |header: &Header| {
        let is_first = *first.get_or_init(|| header.hash) == header.hash;
        if is_first { Admission::Relay } else { Admission::Ignore }
    }));
    net.begin(PRODUCER, ONE, &bytes);
    net.publish(PRODUCER, ONE, &bytes);
    net.expect_everywhere(ONE, &bytes, 1500);
}

#[test]
fn a_streams_manifests_hold_under_no_header_that_a_relay_signs() {
    let (mut net, bytes) = (Net::new(0.0), block(1, LEN));
    net.begin(PRODUCER, ONE, &bytes);
    net.publish(PRODUCER, ONE, &bytes);
    net.expect_everywhere(ONE, &bytes, 500);
    assert!(net.was_streamed(ONE));
    let whole = &net.hosts[FAR].delivered[&ONE];
    let fields = whole.header.fields().clone();
    let forged = Header {
        signer: Some(identity(2).key()),
        geometry: Geometry::new(GROUP, fields.geometry.width())
            .unwrap()
            .in_format(fields.geometry.format())
            .streamed(),
        hash: BlockHash::of(&bytes[..GROUP]),
        ..fields
    };
    let forged = SignedHeader::parse(forged.sign::<Ristretto>(&identity(2)).as_bytes());
    assert!(!forged.is_ok_and(|forged| {
        let manifest = Manifest::parse(&forged, 0, whole.manifests[0].clone()).unwrap();
        forged.is_signed::<Ristretto>() && manifest.is_signed::<Ristretto>(&forged)
    }));
}

/// A segment of [`OTHER`]'s, whose stream has ended everywhere.
fn ended() -> (Net, Header) {
    let mut net = Net::new(0.0);
    net.begin(OTHER, ONE, &block(1, LEN)[..HALF]);
    net.run(7000);
    let segment = net.hosts[OTHER].segments[&ONE].fields().clone();
    (net, segment)
}

fn at(height: u64, segment: &Header) -> SignedHeader {
    Header { height: Height(height), ..segment.clone() }.sign::<Ristretto>(&identity(OTHER))
}

#[test]
fn a_replay_of_a_refused_segment_costs_few_checks() {
    for (height, has_judge) in [(1 << 40, false), (2, true)] {
        let ((mut net, segment), verdicts) = (ended(), Arc::new(AtomicUsize::new(0)));
        let (counted, segment) = (verdicts.clone(), at(height, &segment));
        if has_judge {
            net.meshes[FAR].set_judge(Arc::new(move |_: &Header| {
                counted.fetch_add(1, Ordering::Relaxed);
                Admission::Ignore
            }));
        }
        let mut checks = 0;
        for _ in 0..1000 {
            net.inject(FAR, &segment);
            while let Some(job) = net.call(FAR, |mesh, now| mesh.poll_job(now)) {
                checks += job.work().signatures;
                net.call(FAR, |mesh, now| mesh.handle_done(now, job.run()));
            }
        }
        assert!(checks.max(verdicts.load(Ordering::Relaxed)) <= 64, "{checks} checks");
    }
}

#[test]
fn heights_that_the_position_has_passed_over_give_a_producer_no_more_streams_than_blocks() {
    let (mut net, segment) = ended();
    net.call(FAR, |mesh, now| mesh.set_position(now, Height(1000)));
    let mut streams = 0;
    for first in (2..62).step_by(3) {
        (first..first + 3).for_each(|height| net.inject(FAR, &at(height, &segment)));
        net.run(2);
        streams += net.meshes[FAR].status().in_memory;
        net.run(7000);
    }
    assert!(streams <= net.meshes[FAR].config().retain_blocks, "{streams} streams");
}
