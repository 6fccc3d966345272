//! `PUT`s that do not wait for each other.

use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::network::{Network, block, eventually, noise};
use crate::streaming::Upload;

#[test]
fn a_put_waits_for_a_lower_one_whose_body_still_comes_but_not_for_one_that_has_stalled() {
    let network = Network::ready(2);
    network.spread([1]);
    let (producer, bytes) = (&network.nodes[0], block(2));
    let mut lower = Upload::begin(producer, 2, &bytes[..1]);
    // The node has read the first request once it has answered one that came later.
    eventually("the node answers", || (producer.get("/livez").status == 200).then_some(()));
    thread::scope(|scope| {
        let higher = scope.spawn(|| producer.put(3, &block(3)).status);
        for byte in bytes[1..100].chunks(1) {
            thread::sleep(Duration::from_millis(15));
            lower = lower.write(byte);
        }
        assert_eq!([lower.finish(&bytes[100..]).status, higher.join().unwrap()], [201, 201]);
    });

    let stalled = Upload::begin(producer, 4, &block(4)[..1]);
    assert_eq!(producer.put(5, &block(5)).status, 201);
    stalled.finish(&block(4)[1..]).assert_error(410, "too_old");
}

/// Open: see `journal/bugs/dp7-doomed-upload-holds-up-the-next-block.md`.
#[test]
#[should_panic(expected = "the block has waited for the upload")]
fn a_put_does_not_wait_for_an_upload_at_a_closed_height() {
    let network = Network::ready(1);
    network.spread([10]);
    let producer = &network.nodes[0];
    // An upload that a busy machine stalls holds up nothing, so a round may miss the bug.
    for height in 11..=20 {
        let mut doomed = Upload::begin(producer, 5, b"x");
        eventually("the node answers", || (producer.get("/livez").status == 200).then_some(()));
        thread::scope(|scope| {
            let next = scope.spawn(|| producer.put(height, b"block").status);
            for _ in (0..200).take_while(|_| !next.is_finished()) {
                thread::sleep(Duration::from_millis(15));
                doomed = doomed.write(b"x");
            }
            let has_waited = !next.is_finished();
            doomed.finish(b"x").assert_error(410, "too_old");
            assert_eq!(next.join().unwrap(), 201);
            assert!(!has_waited, "the block has waited for the upload");
        });
    }
}

/// Open: see `journal/bugs/refused-put-is-overtaken.md`.
#[test]
#[should_panic(expected = "the refused height was closed before its client could repeat it")]
fn a_put_that_got_busy_while_others_awaited_their_201s_keeps_its_place() {
    const REPEAT_WITHIN: Duration = Duration::from_millis(1500);
    let network = Network::laid_out(4, |layout| {
        let settings = &mut layout.nodes[0].settings;
        (settings.retain_blocks, settings.retain_seconds) = (Some(4), Some(0));
    });
    let network = network.start();
    let producer = &network.nodes[0];
    let put = |height| producer.put(height, &noise(height, 100));
    let signal = |signal| network.nodes[2..].iter().for_each(|node| node.signal(signal));
    let mut heights = 1..;
    // A place may expire on a busy machine, so a round may miss the bug.
    for _ in 0..20 {
        signal(Signal::STOP);
        let (refused, refused_at) = thread::scope(|scope| {
            loop {
                let (sent_at, height) = (Instant::now(), heights.next().unwrap());
                let call = scope.spawn(move || put(height));
                // Calls that overlap while a block is being signed do keep their places.
                eventually("the block is stored", || {
                    let status = producer.get("/v1/status").json();
                    let newest = status["heights"].as_array()?.last().map(|run| &run[1]);
                    (call.is_finished() || newest.is_some_and(|newest| newest == height))
                        .then_some(())
                });
                if call.is_finished() && call.join().unwrap().json()["error"] == "busy" {
                    signal(Signal::CONT);
                    break (height, sent_at);
                }
            }
        });
        let next = heights.next().unwrap();
        // The producer has room again once its disk has noted the confirmations.
        thread::sleep(Duration::from_millis(300));
        let path = format!("/v1/blocks/{next}?confirm=false");
        let is_signed = producer.request("PUT", &path, &[], &noise(next, 100)).status == 202;
        let was_overtaken = is_signed && refused_at.elapsed() < REPEAT_WITHIN;
        assert!(
            !was_overtaken || put(refused).status != 410,
            "the refused height was closed before its client could repeat it"
        );
        for height in [refused, next] {
            producer.publish(height, &noise(height, 100));
        }
        // For 2 s after a repeat the producer takes its calls to overlap.
        thread::sleep(Duration::from_millis(2500));
    }
}
