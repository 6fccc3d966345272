//! Going back from a release that has written blocks in its own format.

use rhizome_mesh::fixtures::conflict;

use super::{TestBlock, delivered, open, try_open};
use crate::{Disk, Fact, OpenError, Segment, Store};

const LATER: u8 = 8;

type Write<'a> = &'a dyn Fn(&Store) -> std::io::Result<()>;

/// A block whose header has its height and the [`LATER`] format where every format has them.
fn later(height: u64) -> TestBlock {
    let mut block = TestBlock::at(height);
    let mut signed = block.header.signed.to_vec();
    signed[64..72].copy_from_slice(&height.to_be_bytes());
    signed[84] = (LATER - 1) << 1;
    block.header.signed = signed.into();
    block
}

#[test]
fn whatever_binds_a_node_in_a_later_format_refuses_the_start_until_it_is_pruned() {
    let block = later(2);
    let (header, chunks) = (&block.header, [block.bytes.clone()]);
    let segment = Segment { height: 2, len: 100, signed: header.signed.clone() };
    let conflict = Fact::Conflicting(header.clone());
    let writes: [(&str, Write<'_>); 6] = [
        ("a delivery", &|store| block.deliver(store)),
        ("a signature", &|store| store.sign(header, &block.bytes)),
        ("an inherited block", &|store| store.inherit(header, &chunks, &[], 0)),
        ("a segment", &|store| store.sign_segment(&segment)),
        ("a rival", &|store| store.deliver_rival(header, &chunks, &[])),
        ("a conflict", &|store| store.commit(|staged| staged.push(conflict.clone()))),
    ];
    for (what, write) in writes {
        let (disk, store) = delivered([1]);
        write(&store).unwrap();
        let refusal = try_open(&disk).err();
        assert!(
            matches!(refusal, Some(OpenError::BlockFormat { number: LATER, height: 2 })),
            "{what} is forgotten"
        );
        store.prune(2).unwrap();
        assert!(try_open(&disk).is_ok(), "{what} binds for ever");
    }
}

#[test]
fn an_abandoned_block_refuses_it_until_its_mark_is_removed() {
    let (disk, store) = delivered([]);
    later(1).deliver(&store).unwrap();
    store.keep_abandoned(later(1).header.name(), false, 700).unwrap();
    store.prune(1).unwrap();
    let Err(OpenError::AbandonedFormat { number: LATER, file }) = try_open(&disk) else {
        panic!("the block is forgotten");
    };
    disk.remove(&file).unwrap();
    assert!(try_open(&disk).is_ok());
}

#[test]
fn old_evidence_stays_for_the_later_release_and_is_no_damage() {
    let (disk, _) = delivered([]);
    let name = format!("evidence/{}-1", hex::encode(conflict(1, 1, 0).culprit().unwrap()));
    let text = (hex::encode(later(1).header.signed) + "\n").repeat(2).into_bytes();
    disk.replace(&name, &text).unwrap();
    assert_eq!(open(&disk).file_errors(), [""; 0]);
    assert_eq!(disk.read(&name, 2048).unwrap(), text);
}
