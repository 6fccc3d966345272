#[test]
fn the_confirmed_height_outlasts_a_restart_unless_its_file_is_damaged() {
    let (disk, store) = super::delivered([]);
    store.remember_released(7).unwrap();
    drop(store);
    assert_eq!(super::try_open(&disk).unwrap().1.released, 7);
    disk.tamper("confirmed", |bytes| bytes[1] ^= 1);
    assert_eq!(super::try_open(&disk).unwrap().1.released, 0);
}

#[test]
fn two_headers_for_one_block_keep_no_true_evidence_out() {
    use crate::{Disk, EVIDENCE_PER_PRODUCER, Evidence};

    let (disk, store) = super::delivered([]);
    let keep = |height: u64, hashes: [u8; 2]| {
        // A network, a key, the height, `previous`, a length, a width, and so on: see `docs/protocol.md`.
        let [first, second] = hashes.map(|hash| {
            let geometry = [0, 0, 0, 1, 0, 40, 0];
            let fields: [&[u8]; 7] = [
                &[0; 64],
                &height.to_be_bytes(),
                &[0; 8],
                &geometry,
                &[0; 36],
                &[hash; 32],
                &[0; 66],
            ];
            bytes::Bytes::from(fields.concat())
        });
        let evidence = Evidence { producer: [0; 32].into(), height, first, second };
        store.keep_evidence(&evidence).unwrap();
        let file = disk.read(&format!("evidence/{}-{height}", "00".repeat(32)), 2048);
        file.is_ok_and(|text| {
            String::from_utf8_lossy(&text).contains(&hex::encode(evidence.second))
        })
    };
    assert!((1..=EVIDENCE_PER_PRODUCER as u64).all(|height| keep(height, [1, 1])));
    assert!(keep(1, [1, 2]) && keep(100, [1, 2]) && !keep(1, [1, 3]));
}
