//! Starts in which each operation of the disk fails in turn, reads included.

use rustix::io::Errno;

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::{HISTORY, TestBlock, delivered, story, try_open};
use crate::{Disk, Found, Label, Segment, Store};

/// All that a node concludes from a start, but for the hints. The disk must be sound again.
fn conclusions((store, found): (Store, Found)) -> String {
    let signed = Vec::from_iter(store.ledger().unfinished().map(|header| header.name()));
    let signed = Vec::from_iter(signed.into_iter().map(|name| store.read_signed(name).unwrap()));
    found.held.iter().for_each(|header| TestBlock::at(header.height).assert_held(&store));
    let Found { neighbours, rates, unfinished, .. } = Found::default();
    format!("{} {:?} {signed:?}", story(&store), Found { neighbours, rates, unfinished, ..found })
}

/// Fills in the hints that a start says it has gone without.
fn with_reported_hints((store, mut found): (Store, Found), sound: &FakeDisk) -> (Store, Found) {
    let (whole, errors) = (try_open(&sound.backup()).unwrap().1, store.file_errors().concat());
    if errors.contains("`entered`") {
        found.entered = whole.entered;
    }
    if errors.contains("`bulletins`") {
        found.bulletins = whole.bulletins;
    }
    if errors.contains("`confirmed`") {
        found.released = whole.released;
    }
    (store, found)
}

fn assert_a_start_fails_or_concludes_alike(sound: &FakeDisk) {
    let expected = conclusions(try_open(&sound.backup()).unwrap());
    for errno in [Errno::IO, Errno::ACCESS, Errno::MFILE, Errno::NOSPC] {
        for failure in [Failure::Once, Failure::Forever] {
            for step in 0.. {
                let disk = sound.backup();
                disk.fail_any_after(step, failure, errno.raw_os_error());
                let (first, has_failed) = (try_open(&disk), disk.operations() > step);
                disk.heal();
                let case = format!("{errno}, {failure:?}, at step {step}");
                if let Ok(first) = first {
                    assert_eq!(conclusions(with_reported_hints(first, sound)), expected, "{case}");
                }
                assert_eq!(conclusions(try_open(&disk).unwrap()), expected, "after {case}");
                if !has_failed {
                    assert!(step > 20);
                    break;
                }
            }
        }
    }
}

#[test]
fn no_error_makes_a_start_miss_a_file() {
    let (disk, store) = delivered(1..=5);
    let signed = TestBlock::at(6);
    store.sign(&signed.header, &signed.bytes).unwrap();
    store.sign_segment(&Segment { height: 7, len: 9, signed: "begun".into() }).unwrap();
    store.save_epoch(b"seventh").unwrap();
    store.remember_skips(b"proven").unwrap();
    store.remember_entered(&[1.into()..=5.into()]).unwrap();
    store.remember_bulletins(b"signed").unwrap();
    store.remember_released(4).unwrap();
    store.remember_given_position().unwrap();
    assert_a_start_fails_or_concludes_alike(&disk);
}

#[test]
fn no_error_makes_a_start_assume_a_file() {
    assert_a_start_fails_or_concludes_alike(&FakeDisk::default());
    assert_a_start_fails_or_concludes_alike(&delivered([1]).0);
}

#[test]
fn no_error_changes_the_outcome_of_a_migration() {
    for format in 1..Label::FORMAT {
        let (disk, label) = (FakeDisk::default(), Label::new([1; 32], [2; 32].into()));
        let (store, _) =
            Store::open(disk.clone(), Label { format, ..label }, HISTORY, [0; 32]).unwrap();
        TestBlock::at(1).deliver(&store).unwrap();
        assert_a_start_fails_or_concludes_alike(&disk);
    }
}

#[test]
fn no_power_loss_changes_the_outcome_of_a_migration() {
    for format in 1..Label::FORMAT {
        let (old, label) = (FakeDisk::default(), Label::new([1; 32], [2; 32].into()));
        let (store, _) =
            Store::open(old.clone(), Label { format, ..label }, HISTORY, [0; 32]).unwrap();
        (1..=5).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
        let signed = TestBlock::at(6);
        store.sign(&signed.header, &signed.bytes).unwrap();
        if format >= 7 {
            store.save_epoch(b"seventh").unwrap();
            store.remember_skips(b"proven").unwrap();
        }
        let case = rhizome_mesh::fixtures::conflict(1, 1, 0);
        let lines = case.headers().each_ref().map(|header| hex::encode(header.as_bytes()));
        old.replace("evidence/case", lines.join("\n").as_bytes()).unwrap();
        let outcome = |disk: &FakeDisk| {
            let opened = try_open(disk).unwrap();
            assert_eq!(opened.0.evidence().unwrap(), std::slice::from_ref(&case));
            for block in (3..=5).map(TestBlock::at) {
                assert_eq!(opened.0.read_named(block.header.name()).unwrap().1, block.bytes);
            }
            let ledger = opened.0.ledger();
            format!("{} {} {:?}", ledger.seq(), ledger.floor(), opened.1)
        };
        let (whole, expected) = (old.backup(), outcome(&old.backup()));
        try_open(&whole).unwrap();
        for (step, seed) in
            (0..whole.operations()).flat_map(|at| (0..8).map(move |seed| (at, seed)))
        {
            let disk = old.backup();
            // The second start loses power too.
            for step in [step, (step + 5 * seed) % whole.operations()] {
                disk.fail_after(step, Failure::Forever);
                drop(try_open(&disk));
                disk.lose_power(Survivors::Drawn(seed));
            }
            disk.heal();
            assert_eq!(outcome(&disk), expected, "format {format}, step {step}, seed {seed}");
        }
    }
}
