//! The file `claims`, and what the log keeps of a producer's own starts.

use super::fake_disk::Survivors;
use super::{TestBlock, delivered, open};
use crate::Start;

#[test]
fn claims_outlast_a_loss_of_power_and_a_failed_read_is_not_taken_for_none() {
    let (disk, store) = delivered([]);
    assert_eq!(store.saved_claims().unwrap(), "");
    store.save_claims(b"heard").unwrap();
    disk.lose_power(Survivors::None);
    disk.spoil_sectors("claims", 0..4096);
    assert!(open(&disk).saved_claims().is_err());
    disk.spoil_sectors("claims", 0..0);
    assert_eq!(open(&disk).saved_claims().unwrap(), "heard");
    disk.tamper("claims", |bytes| bytes[33] ^= 1);
    let store = open(&disk);
    assert_eq!((store.saved_claims().unwrap().len(), store.file_errors().len()), (0, 1));
}

#[test]
fn the_last_start_and_the_highest_signature_outlast_pruning_and_the_logs_history() {
    let (disk, store) = delivered([]);
    let start = Start {
        number: 7,
        nonce: [3; 16],
        word: 1,
        covered: Some((9, [4; 16])),
        ..Start::default()
    };
    store.record(|changes| changes.start(start)).unwrap();
    let block = TestBlock::at(2);
    store.sign(&block.header, &block.bytes).unwrap();
    (2..100).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    store.prune(90).unwrap();
    let own = block.header.producer().unwrap_or([0; 32].into());
    let store = open(&disk);
    assert_eq!(store.ledger().start(&own), Start { signed: 2, ..start });
    assert_eq!(store.ledger().unfinished().count(), 0);
}

#[test]
fn a_file_that_is_repaired_under_a_second_header_is_no_second_delivery() {
    let (disk, _) = delivered([1]);
    disk.tamper("blocks/1", Vec::clear);
    let (store, mut block) = (open(&disk), TestBlock::at(1));
    block.header.signed = [&block.header.signed[..], b"again"].concat().into();
    block.deliver(&store).unwrap();
    (0..100).for_each(|key| store.lift_cut_off([key; 32].into()).unwrap());
    let store = open(&disk);
    block.assert_held(&store);
    let ledger = store.ledger();
    assert_eq!((ledger.seq(), ledger.kept_entries().count()), (1, 1));
}
