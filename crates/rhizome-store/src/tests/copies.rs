//! The files `leaders` and `formats`, whose contents no other node could tell again.

use rhizome_mesh::BlockHash;

use super::fake_disk::FakeDisk;
use super::{delivered, try_open};
use crate::Disk;

const FILES: [&str; 2] = ["leaders", "formats"];

/// The leaders of 300 heights as 0.6.0 encodes them. Formats are any bytes to the store.
fn said() -> Vec<u8> {
    (1..=300u64)
        .flat_map(|height| [&height.to_le_bytes()[..], &[height as u8; 32]].concat())
        .collect()
}

fn written() -> FakeDisk {
    let (disk, store) = delivered([]);
    store.remember_leaders(&said()).unwrap();
    store.remember_formats(&said()).unwrap();
    disk
}

/// All that 0.6.0 writes of such a file, and all that it reads.
fn earlier_file() -> Vec<u8> {
    [&BlockHash::of(&said()).0[..], &(said().len() as u32).to_le_bytes(), &said()].concat()
}

#[track_caller]
fn assert_is_found(disk: &FakeDisk) {
    let (store, found) = try_open(disk).unwrap();
    assert!(found.leaders == said() && found.formats == said());
    assert_eq!(store.file_errors(), [""; 0]);
}

#[test]
fn no_bad_sector_loses_the_leaders_or_the_formats_and_the_start_mends_it() {
    let sound = written();
    for name in FILES {
        let file = sound.read(name, 1 << 20).unwrap();
        for start in (0..file.len()).step_by(4096) {
            let (unreadable, zeroed) = (sound.backup(), sound.backup());
            let sector = start..file.len().min(start + 4096);
            unreadable.spoil_sectors(name, sector.clone());
            zeroed.tamper(name, |bytes| bytes[sector].fill(0));
            for disk in [unreadable, zeroed] {
                assert_is_found(&disk);
                assert_eq!(disk.read(name, 1 << 20).unwrap(), file);
            }
        }
    }
}

#[test]
fn a_file_of_which_no_copy_can_be_read_fails_the_start() {
    for name in FILES {
        let disk = written();
        disk.spoil_sectors(name, 0..1 << 20);
        let error = try_open(&disk).err().expect("a failed start").to_string();
        assert!(error.contains(&format!("cannot read the file `{name}`")), "{error}");
    }
}

#[test]
fn release_0_6_0_reads_these_files_and_its_own_get_a_second_copy() {
    for name in FILES {
        let disk = written();
        assert!(disk.read(name, 1 << 20).unwrap().starts_with(&earlier_file()));
        disk.replace(name, &earlier_file()).unwrap();
        assert_is_found(&disk);
        disk.spoil_sectors(name, 0..4096);
        assert_is_found(&disk);
    }
}
