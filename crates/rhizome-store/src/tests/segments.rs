//! The file `segments`.

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::fuzz_segments::segment;
use super::{TestBlock, delivered, open, try_open};
use crate::{Disk, Segment, Start, Store};

fn found(disk: &FakeDisk) -> Vec<Segment> {
    try_open(disk).unwrap().1.segments
}

fn is_outdated(disk: &FakeDisk) -> bool {
    open(disk).ledger().start(&[0; 32].into()).is_outdated
}

#[test]
fn a_node_that_never_streams_has_no_file_of_segments() {
    let (disk, _) = delivered([1, 2]);
    assert!(found(&disk).is_empty() && open(&disk).file_errors().is_empty());
    assert!(disk.read("segments", 1).is_err());
}

#[test]
fn no_failure_restart_or_loss_of_power_forgets_a_segment_that_may_have_left() {
    let failures = [Failure::Once, Failure::Forever];
    for (first, second) in (0..16).flat_map(|first| (0..12).map(move |second| (first, second))) {
        for (seed, failure) in (0..8).zip(failures.into_iter().cycle()) {
            let (disk, mut store) = delivered([1]);
            store.sign_segment(&segment(2, 9)).unwrap();
            let (mut sent, mut len) = (0, 0);
            for operations in [first, second] {
                disk.heal();
                if failure == Failure::Forever {
                    store = open(&disk);
                }
                disk.fail_after(operations, failure);
                loop {
                    len += 1;
                    let Ok(()) = store.sign_segment(&segment(3, len)) else { break };
                    sent = len;
                }
            }
            disk.lose_power(Survivors::Drawn(seed));
            disk.heal();
            let found = found(&disk);
            assert_eq!(found[0], segment(2, 9));
            assert!(found.get(1).map_or(0, |segment| segment.len) >= sent);
            assert!(!is_outdated(&disk));
        }
    }
}

#[test]
fn one_bad_copy_loses_no_segment_and_two_make_the_directory_outdated() {
    let (disk, store) = delivered([1]);
    (1..=2).for_each(|len| store.sign_segment(&segment(2, len)).unwrap());
    disk.tamper("segments", |bytes| bytes[600] ^= 1);
    assert_eq!(found(&disk), [segment(2, 2)]);
    disk.spoil_sectors("segments", 0..4096);
    assert_eq!(found(&disk), [segment(2, 2)]);
    assert!(!is_outdated(&disk));
    assert!(open(&disk).file_errors().is_empty());
    disk.spoil_sectors("segments", 0..0);
    disk.tamper("segments", |bytes| bytes[(32 << 10) + 600] ^= 1);
    assert!(is_outdated(&disk));
}

#[test]
fn a_file_of_segments_that_is_missing_zeroed_or_empty_makes_the_directory_outdated_until_the_word()
{
    let losses: [fn(&FakeDisk); 3] = [
        |disk| disk.remove("segments").unwrap(),
        |disk| disk.tamper("segments", |bytes| bytes.fill(0)),
        |disk| disk.tamper("segments", |bytes| bytes.clear()),
    ];
    for lose in losses {
        let (disk, store) = delivered([1]);
        store.sign_segment(&segment(2, 1)).unwrap();
        // The log forgets all records that are not in force.
        (0..100).for_each(|key| store.lift_cut_off([key; 32].into()).unwrap());
        lose(&disk);
        assert!(is_outdated(&disk) && is_outdated(&disk));
        open(&disk).record(|changes| changes.start(Start::default())).unwrap();
        assert!(!is_outdated(&disk));
    }
}

#[test]
fn a_start_fails_for_as_long_as_a_failed_read_may_hide_a_segment() {
    let (disk, store) = delivered([1]);
    store.sign_segment(&segment(2, 1)).unwrap();
    disk.tamper("segments", |bytes| bytes[(32 << 10) + 100] ^= 1);
    for unreadable in [0..1 << 20, 0..4096] {
        disk.spoil_sectors("segments", unreadable);
        assert!(try_open(&disk).is_err_and(|error| error.to_string().contains("`segments`")));
    }
    disk.spoil_sectors("segments", 0..0);
    assert_eq!(found(&disk), [segment(2, 1)]);
}

#[test]
fn a_segment_counts_until_its_height_is_signed_or_pruned() {
    let (disk, store) = delivered([1]);
    (2..=4).for_each(|height| store.sign_segment(&segment(height, 100)).unwrap());
    assert!(store.sign_segment(&segment(4, 100)).is_err());
    let block = TestBlock::at(3);
    store.sign(&block.header, &block.bytes).unwrap();
    assert_eq!(found(&disk.backup()), [segment(2, 100), segment(4, 100)]);
    store.prune(2).unwrap();
    assert!((1..=3).all(|height| store.sign_segment(&segment(height, 200)).is_err()));
    assert_eq!(found(&disk), [segment(4, 100)]);
}

#[test]
fn a_full_file_refuses_new_streams_and_forgets_none() {
    let (disk, store) = delivered([]);
    let begun = (1..100).take_while(|&height| store.sign_segment(&segment(height, 1)).is_ok());
    assert_eq!((begun.count(), found(&disk.backup()).len()), (63, 63));
    (2..5).for_each(|len| store.sign_segment(&segment(63, len)).unwrap());
    store.prune(1).unwrap();
    store.sign_segment(&segment(64, 1)).unwrap();
    assert_eq!(found(&disk).len(), 63);
}

#[test]
fn a_full_file_gives_up_only_the_beginnings_below_a_block_of_its_own() {
    let deliver = |store: &Store, height, producer: [u8; 32]| {
        let TestBlock { mut header, bytes, manifests } = TestBlock::at(height);
        header.signed = [&bytes[..32], &producer, &bytes[64..200]].concat().into();
        store.deliver(&header, &[bytes], &manifests).unwrap();
    };
    let ((disk, mut store), own) = (delivered([]), [2; 32]);
    for height in (1..400).step_by(2) {
        store.sign_segment(&segment(height, 1)).unwrap();
        store.sign_segment(&segment(height, 2)).unwrap();
        deliver(&store, height + 1, own);
        if height % 7 == 0 {
            store = open(&disk);
        }
    }
    deliver(&store, 600, [3; 32]);
    let begun = (401..500).take_while(|&height| store.sign_segment(&segment(height, 1)).is_ok());
    assert_eq!(begun.count(), 63);
    assert!((401..464).all(|height| found(&disk).contains(&segment(height, 1))));
}

#[test]
fn a_signed_block_is_whole_on_disk_whatever_a_stream_has_written_ahead() {
    let (block, other) = (TestBlock::at(1), TestBlock::version(1, 1));
    let [first, second, third, last] = [0, 1, 2, 3].map(|index| block.chunk(index));
    for ahead in [
        vec![first.clone(), second.clone()],
        vec![first.clone(), second.clone(), third.clone(), last],
        vec![second, first.clone()],
        vec![first.clone(), third],
        vec![first, other.chunk(1)],
    ] {
        let (disk, store) = delivered([]);
        store.write_ahead(1, &ahead);
        store.sign(&block.header, &block.bytes).unwrap();
        assert_eq!(try_open(&disk.backup()).unwrap().1.unfinished[0].1, block.bytes);
        block.deliver(&store).unwrap();
        block.assert_held(&open(&disk));
    }
}
