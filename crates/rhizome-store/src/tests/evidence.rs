//! What becomes of the evidence that a store has kept.

use crate::{Evidence, Store};

/// Keeps the evidence of a whole block and of another header at height 1, which may be a segment.
fn keep_case(store: &Store, is_open: bool) {
    let [first, second] = [(1, is_open), (2, false)].map(|(hash, is_open)| {
        // One group of generations of width 42, under a streamed header: see `docs/protocol.md`.
        let len = 328_104_u32.to_be_bytes();
        let shape = [if is_open { 0xe0 } else { 0xa0 }, 42, 0];
        let fields: [&[u8]; 8] = [
            &[0; 64],
            &1_u64.to_be_bytes(),
            &[0; 8],
            &len,
            &shape,
            &[0; 36],
            &[hash; 32],
            &[0; 74],
        ];
        bytes::Bytes::from(fields.concat())
    });
    assert_eq!(rhizome_mesh::SignedHeader::parse_any(&first).unwrap().is_segment(), is_open);
    store.keep_evidence(&Evidence { producer: [0; 32].into(), height: 1, first, second }).unwrap();
}

/// Open: see `journal/bugs/pb3-evidence-from-a-stream-is-never-listed.md`.
#[test]
#[should_panic = "the case is not listed"]
fn evidence_with_a_segment_is_listed() {
    let (_, store) = super::delivered([]);
    keep_case(&store, true);
    assert_eq!(store.evidence().unwrap().len(), 1, "the case is not listed");
}

/// Open: see `journal/bugs/ld17-evidence-is-lost-after-disputed.md`.
#[test]
#[should_panic = "the case has vanished without a word"]
fn a_damaged_file_of_evidence_is_reported() {
    let (disk, store) = super::delivered([]);
    keep_case(&store, false);
    assert_eq!(store.evidence().unwrap().len(), 1);
    drop(store);
    disk.tamper(&format!("evidence/{}-1", "00".repeat(32)), |bytes| bytes.truncate(100));
    let store = super::open(&disk);
    let is_silent =
        store.evidence().is_ok_and(|cases| cases.is_empty()) && store.file_errors().is_empty();
    assert!(!is_silent, "the case has vanished without a word");
}
