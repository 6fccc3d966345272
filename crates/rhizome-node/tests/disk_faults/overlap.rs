//! Calls to publish that do not wait for each other.

use std::sync::atomic::AtomicUsize;
use std::thread;

use tokio::task::JoinHandle;

use super::*;

/// Begins the calls in this order, on the test's one thread.
fn begin(
    producer: &Node,
    heights: impl IntoIterator<Item = u64>,
) -> Vec<JoinHandle<Result<Published, PublishError>>> {
    let call = |height| {
        let producer = producer.clone();
        tokio::spawn(async move { put(&producer, height, &block(height)).await })
    };
    heights.into_iter().map(call).collect()
}

#[tokio::test]
async fn overlapping_calls_lose_no_height_and_share_the_syncs_of_the_log() {
    let (net, syncs) = (Net::new(3, 1), Arc::new(AtomicUsize::new(0)));
    let counted = syncs.clone();
    let producer = start_with(net.config(0, 128), move |operation, name| {
        if matches!(operation, Operation::Sync | Operation::SyncFolder) {
            counted.fetch_add(usize::from(name == "deliveries.log"), Ordering::SeqCst);
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    });
    let relays = [1, 2].map(|index| net.start(index, 128));
    spread(&producer, [1]).await;
    syncs.store(0, Ordering::SeqCst);
    for call in begin(&producer, 2..=101) {
        assert!(call.await.unwrap().unwrap().is_new);
    }
    // Alone, each block takes three: for its signing, its delivery and its confirmation.
    let syncs = syncs.load(Ordering::SeqCst);
    assert!(syncs < 150, "{syncs} syncs");
    for height in 2..=101 {
        relays[0].delivered(height).await.unwrap();
        assert_eq!(relays[0].block(height).await.unwrap(), block(height));
    }
}

#[tokio::test]
async fn no_block_leaves_while_an_earlier_one_waits_for_its_sync() {
    let (net, is_held) = (Net::new(3, 1), Arc::new(AtomicBool::new(true)));
    let (holds, later_synced) = (is_held.clone(), Arc::new(AtomicBool::new(false)));
    let synced = later_synced.clone();
    let producer = start_with(net.config(0, 128), move |operation, name| {
        synced.fetch_or((operation, name) == (Operation::Sync, "blocks/4"), Ordering::SeqCst);
        while (operation, name) == (Operation::Sync, "blocks/2") && holds.load(Ordering::SeqCst) {
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    });
    let relays = [1, 2].map(|index| net.start(index, 128));
    spread(&producer, [1]).await;
    let calls = begin(&producer, 2..=4);
    let has_overlapped = eventually(async || later_synced.load(Ordering::SeqCst)).await;
    sleep(Duration::from_millis(500)).await;
    let mut newest = Vec::new();
    for node in relays.iter().chain([&producer]) {
        newest.push(node.status().await.unwrap().newest_height);
    }
    is_held.store(false, Ordering::SeqCst);
    assert!(has_overlapped);
    assert_eq!(newest, [Some(1); 3]);
    for call in calls {
        call.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_block_that_the_disk_fails_among_others_can_be_put_again() {
    let net = Net::new(3, 1);
    let is_third = |operation, name: &str| (operation, name) == (Operation::Sync, "blocks/3");
    let (producer, armed) = start_failing_once(net.config(0, 128), is_third);
    let relays = [1, 2].map(|index| net.start(index, 128));
    spread(&producer, [1]).await;
    armed.store(true, Ordering::SeqCst);
    let mut failed = Vec::new();
    for (call, height) in begin(&producer, 2..=6).into_iter().zip(2..) {
        failed.extend(call.await.unwrap().err().map(|_| height));
    }
    assert_eq!(failed, [3]);
    spread(&producer, [3]).await;
    relays[0].delivered(3).await.unwrap();
    assert_eq!(relays[0].block(3).await.unwrap(), block(3));
}
