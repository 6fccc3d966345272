//! What becomes of the evidence that a store has kept.

use rhizome_mesh::fixtures::conflict;
use rhizome_mesh::{Conflict, EVIDENCE_PER_PRODUCER, SignedHeader};

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::{TestBlock, delivered, open, story};
use crate::{Disk, Store};

fn keep(store: &Store, conflict: &Conflict) {
    store.record(|changes| changes.conflict(conflict)).unwrap();
    store.file_evidence().unwrap();
}

fn file_of(case: &Conflict) -> String {
    format!("evidence/{}-{}", hex::encode(case.culprit().unwrap()), case.height())
}

fn text(headers: [&SignedHeader; 2]) -> Vec<u8> {
    headers.map(|header| hex::encode(header.as_bytes()) + "\n").concat().into()
}

#[test]
fn evidence_with_a_segment_is_listed_and_is_no_dispute() {
    let [first, second] = [(1, true), (2, false)].map(|(hash, is_open)| {
        // One group of generations of width 42, under a streamed header: see `docs/protocol.md`.
        let len = 328_104_u32.to_be_bytes();
        let shape = [if is_open { 0xe0 } else { 0xa0 }, 42, 0];
        let height = 1_u64.to_be_bytes();
        [&[0; 64][..], &height, &[0; 8], &len, &shape, &[0; 36], &[hash; 32], &[0; 74]].concat()
    });
    let ((disk, store), case) = (delivered([]), Conflict::parse(&first, &second).unwrap());
    assert!(case.headers()[0].is_segment());
    keep(&store, &case);
    let store = open(&disk);
    assert_eq!((store.evidence().unwrap(), story(&store)), (vec![case], String::new()));
}

#[test]
fn a_file_of_evidence_that_is_damaged_or_lost_is_written_again() {
    let ((disk, store), case) = (delivered([]), conflict(1, 1, 0));
    keep(&store, &case);
    let name = file_of(&case);
    let faults: [&dyn Fn(); 3] = [
        &|| disk.tamper(&name, |bytes| bytes.truncate(100)),
        &|| disk.spoil_sectors(&name, 0..1),
        &|| disk.remove(&name).unwrap(),
    ];
    for fault in faults {
        fault();
        let store = open(&disk);
        assert_eq!((store.evidence().unwrap(), store.file_errors()), (vec![case.clone()], vec![]));
        assert_eq!(disk.read(&name, 2048).unwrap(), text(case.headers().each_ref()));
    }
}

#[test]
fn no_power_loss_leaves_a_dispute_without_its_evidence_or_tells_of_it_twice() {
    let case = conflict(1, 1, 0);
    // With some of these numbers of blocks the log is rewritten amid the conflict's records.
    for (blocks, steps) in (0..6).flat_map(|blocks| (0..30).map(move |steps| (blocks, steps))) {
        for seed in 0..8 {
            let (disk, store) = delivered(1..=blocks);
            disk.fail_after(steps, Failure::Forever);
            let was_told = store.record(|changes| changes.conflict(&case)).is_ok();
            disk.lose_power(Survivors::Drawn(seed));
            disk.heal();
            let store = open(&disk);
            let disputes = || story(&store).matches("disputed").count();
            assert_eq!(disputes(), store.evidence().unwrap().len());
            assert!(disputes() >= usize::from(was_told));
            let [first, second] = case.headers();
            keep(&store, &Conflict::of(second, first).unwrap());
            assert_eq!((disputes(), store.evidence().unwrap().len()), (1, 1));
        }
    }
}

#[test]
fn every_case_of_the_window_is_listed_and_each_producers_first_outlast_it() {
    let (disk, store) = delivered([]);
    let cases = Vec::from_iter((1..=30).map(|height| conflict(1, height, 0)));
    let anothers = conflict(2, 1, 0);
    cases.iter().chain([&anothers, &conflict(2, 1, 1)]).for_each(|case| keep(&store, case));
    assert_eq!(store.evidence().unwrap(), [cases.clone(), vec![anothers.clone()]].concat());
    (31..60).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    disk.lose_power(Survivors::None);

    let lasting = [&cases[..EVIDENCE_PER_PRODUCER], &[anothers]].concat();
    assert_eq!(disk.list("evidence").unwrap().len(), lasting.len());
    for case in &lasting {
        assert_eq!(disk.read(&file_of(case), 2048).unwrap(), text(case.headers().each_ref()));
        disk.remove(&file_of(case)).unwrap();
    }
    assert_eq!(open(&disk).evidence().unwrap(), lasting);
}

#[test]
fn the_files_of_earlier_formats_enter_the_log_and_two_headers_for_one_block_keep_no_case_out() {
    let disk = FakeDisk::default();
    for case in (1..=EVIDENCE_PER_PRODUCER as u64).map(|height| conflict(1, height, 0)) {
        disk.replace(&file_of(&case), &text([&case.headers()[0]; 2])).unwrap();
    }
    let cases = [50, 1, 100].map(|height| conflict(1, height, 0));
    disk.replace(&file_of(&cases[0]), &text(cases[0].headers().each_ref())).unwrap();
    let store = open(&disk);
    cases[1..].iter().for_each(|case| keep(&store, case));
    assert_eq!(store.ledger().conflicts(), cases);
    assert_eq!(story(&store), "disputed(1) disputed(100)");
    assert_eq!(disk.read(&file_of(&cases[1]), 2048).unwrap(), text(cases[1].headers().each_ref()));
}

#[test]
fn an_earlier_formats_file_that_is_damaged_or_unreadable_is_reported_until_its_case_comes_again() {
    let (disk, case) = (FakeDisk::default(), conflict(1, 1, 0));
    let mut rotten = text(case.headers().each_ref());
    rotten[0] = if rotten[0] == b'0' { b'1' } else { b'0' };
    disk.replace(&file_of(&case), &rotten).unwrap();
    let unreadable = disk.backup();
    unreadable.spoil_sectors(&file_of(&case), 0..1);
    for (disk, listed) in [(disk, Some(vec![])), (unreadable, None)] {
        let store = open(&disk);
        assert_eq!((store.evidence().ok(), store.file_errors().len()), (listed, 1));
        keep(&store, &case);
        assert_eq!((store.evidence().unwrap(), store.file_errors()), (vec![case.clone()], vec![]));
    }
}
