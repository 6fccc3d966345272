//! The real file system does what the fake one stands for.

use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use bytes::Bytes;
use rhizome_mesh::BlockHash;

use super::{HISTORY, TestBlock, story};
use crate::disk::Disk;
use crate::log::{LOG, MIRROR};
use crate::{Directory, Header, Label, OpenError, Store};

/// No test can cut the power. But Linux takes any write to `/dev/null` and refuses to sync it, so
/// the refusal shows that the kernel was asked.
#[cfg(target_os = "linux")]
#[test]
fn a_sync_reaches_the_kernel() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, _lock) = Directory::lock(dir.path()).unwrap();
    std::os::unix::fs::symlink("/dev/null", dir.path().join("null")).unwrap();
    let file = disk.open("null").unwrap();
    file.write_at(0, b"bytes").unwrap();
    assert_eq!(file.sync().unwrap_err().kind(), io::ErrorKind::InvalidInput);
    assert_eq!(disk.sync_dir("null").unwrap_err().kind(), io::ErrorKind::InvalidInput);
}

/// The whole pages of a large write go past the page cache, and the rest through it.
#[test]
fn a_write_of_any_length_lands_where_it_should() {
    const MIB: usize = 1 << 20;
    let dir = tempfile::tempdir().unwrap();
    let (disk, _lock) = Directory::lock(dir.path()).unwrap();
    let mut bytes = vec![0; 3 * MIB + 5];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    for offset in [0, 7, 4096] {
        for len in [1, MIB - 1, MIB, MIB + 1, bytes.len()] {
            for part_len in [len, 42_337] {
                disk.remove("file").unwrap();
                let parts = Vec::from_iter(bytes[..len].chunks(part_len));
                disk.open("file").unwrap().write_parts_at(offset, &parts).unwrap();
                let expected = [&vec![0; offset], &bytes[..len]].concat();
                assert!(
                    fs::read(dir.path().join("file")).unwrap() == expected,
                    "{len} at {offset}"
                );
            }
        }
    }
}

#[test]
fn files_are_listed_with_their_lengths_until_they_are_removed() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, _lock) = Directory::lock(&dir.path().join("new/data")).unwrap();
    disk.replace("blocks/7", b"seven").unwrap();
    assert_eq!(disk.list("blocks").unwrap(), [("7".to_owned(), 5)]);
    disk.remove("blocks/7").unwrap();
    assert_eq!(disk.list("blocks").unwrap(), []);
    assert!(disk.remove("blocks/7").is_ok() && disk.remove("blocks").is_err());
}

/// Neighbouring batches share a page, which goes through the cache while those around it do not.
#[test]
fn a_block_written_in_large_batches_reads_back_whole() {
    const CHUNK: usize = 42_337;
    let dir = tempfile::tempdir().unwrap();
    let (disk, _lock) = Directory::lock(dir.path()).unwrap();
    let (store, _) =
        Store::open(disk, Label::new([1; 32], [2; 32].into()), HISTORY, [0; 32]).unwrap();
    let mut bytes = vec![0; 80 * CHUNK];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let (size, hash) = (bytes.len(), BlockHash::of(&bytes));
    let header = Header { size, hash, ..TestBlock::at(1).header };

    let chunks = Vec::from_iter(bytes.chunks(CHUNK).map(Bytes::copy_from_slice));
    let backwards = Vec::from_iter((0..size).step_by(CHUNK).zip(chunks.clone()).rev());
    backwards.chunks(25).take(2).for_each(|batch| store.write_ahead(1, batch));
    store.deliver(&header, &chunks, &[]).unwrap();
    assert!(store.read(1).unwrap().1 == bytes);
}

fn try_open(root: &Path) -> Result<Store, OpenError> {
    Ok(Store::open(
        Directory::lock(root)?.0,
        Label::new([1; 32], [2; 32].into()),
        HISTORY,
        [0; 32],
    )?
    .0)
}

/// An inode of the wrong kind stands for a damaged one: neither can be read, removed or replaced.
fn damage(path: &Path) {
    if path.is_dir() {
        fs::remove_dir_all(path).unwrap();
        fs::write(path, "damaged").unwrap();
    } else {
        let _ = fs::remove_file(path);
        fs::create_dir_all(path.join("damaged")).unwrap();
    }
}

#[test]
fn a_store_goes_on_and_forgets_no_delivery_whichever_inode_is_damaged() {
    let logs = ["log", "mirror", "counted", "log.new"].map(|end| format!("deliveries.{end}"));
    let others = ["reserve", "blocks", "blocks/1", "blocks/2", "evidence", "entered"];
    for name in logs.iter().map(String::as_str).chain(others) {
        let dir = tempfile::tempdir().unwrap();
        let store = try_open(dir.path()).unwrap();
        TestBlock::at(1).deliver(&store).unwrap();
        damage(&dir.path().join(name));

        let store = try_open(dir.path()).expect(name);
        assert_eq!(story(&store), "1", "{name}");
        let _ = store.read(1);
        (1..=2).for_each(|height| TestBlock::at(height).deliver(&store).expect(name));
        store.remember_entered(&[]).expect(name);

        let store = try_open(dir.path()).expect(name);
        assert_eq!(story(&store), "1 2", "{name}");
        (1..=2).for_each(|height| TestBlock::at(height).assert_held(&store));
    }
}

#[test]
fn a_spare_name_outlasts_the_repair_of_the_first_and_has_a_spare_itself() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, first) = (|| Directory::lock(dir.path()).unwrap().0, dir.path().join("blocks/7"));
    damage(&first);
    disk().read("blocks/7", 9).unwrap_err();
    disk().replace("blocks/7", b"second").unwrap();
    fs::remove_dir_all(&first).unwrap();
    fs::write(&first, "old").unwrap();
    assert_eq!(disk().read("blocks/7", 9).unwrap(), b"second");
    assert_eq!(disk().list("blocks").unwrap(), [("7".to_owned(), 6)]);

    damage(&dir.path().join("blocks/7.spare1"));
    disk().replace("blocks/7", b"third").unwrap();
    assert_eq!(disk().read("blocks/7", 9).unwrap(), b"third");
}

#[test]
fn a_log_whose_inode_is_damaged_is_not_taken_for_a_missing_one() {
    for is_mirror_old in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let store = try_open(dir.path()).unwrap();
        TestBlock::at(1).deliver(&store).unwrap();
        let old = fs::read(dir.path().join(MIRROR)).unwrap();
        TestBlock::at(2).deliver(&store).unwrap();
        if is_mirror_old {
            fs::write(dir.path().join(MIRROR), old).unwrap();
        }
        damage(&dir.path().join(LOG));
        for _ in 0..2 {
            let delivered = try_open(dir.path()).ok().map(|store| story(&store));
            assert_eq!(delivered.as_deref(), (!is_mirror_old).then_some("1 2"));
        }
    }
}

/// Runs a store while a name cannot be used. Then its contents come back, as `fsck` often has them do.
fn while_damaged(root: &Path, name: &str, work: impl FnOnce(&Store)) {
    let (path, aside) = (root.join(name), root.join("aside"));
    fs::rename(&path, &aside).unwrap();
    if aside.is_dir() { fs::write(&path, "damaged") } else { fs::create_dir(&path) }.unwrap();
    work(&try_open(root).unwrap());
    fs::remove_file(&path).or_else(|_| fs::remove_dir(&path)).unwrap();
    fs::rename(aside, path).unwrap();
}

#[test]
fn blocks_and_evidence_come_back_when_their_inodes_are_mended() {
    for name in ["blocks", "blocks/1", "evidence", "evidence/case"] {
        let dir = tempfile::tempdir().unwrap();
        TestBlock::at(1).deliver(&try_open(dir.path()).unwrap()).unwrap();
        fs::write(dir.path().join("evidence/case"), "proof").unwrap();
        while_damaged(dir.path(), name, |store| {
            let _ = store.read(1);
            TestBlock::at(2).deliver(store).unwrap();
        });

        let store = try_open(dir.path()).unwrap();
        (1..=2).for_each(|height| TestBlock::at(height).assert_held(&store));
        assert_eq!(store.disk.read("evidence/case", 9).expect(name), b"proof");
    }
}

/// A power loss may leave a file in both folders, or any of the earlier folder's files removed.
#[test]
fn the_newest_file_of_each_name_is_kept_wherever_the_merging_of_folders_was_cut_short() {
    for (linked, removed) in [(false, ""), (true, ""), (true, "1"), (true, "1.spare1")] {
        let dir = tempfile::tempdir().unwrap();
        let write = |name: &str, text| {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap()
        };
        let old = ["blocks.spare1/1", "blocks.spare1/2.spare1", "blocks/3", "blocks/4"];
        let new = [
            "blocks.spare1/1.spare1",
            "blocks.spare2/2",
            "blocks.spare1/3",
            "blocks.spare2/4.spare1",
        ];
        old.into_iter().for_each(|name| write(name, "old"));
        new.into_iter().for_each(|name| write(name, "new"));
        if linked {
            write("blocks.spare2/1", "new");
        }
        let _ = fs::remove_file(dir.path().join("blocks.spare1").join(removed));

        let (disk, _lock) = Directory::lock(dir.path()).unwrap();
        for height in 1..=4 {
            assert_eq!(disk.read(&format!("blocks/{height}"), 9).unwrap(), b"new", "{height}");
        }
        assert!(!dir.path().join("blocks").exists() && !dir.path().join("blocks.spare1").exists());
    }
}

#[test]
fn a_file_that_cannot_be_merged_stays_and_keeps_no_other_back() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name| dir.path().join(name);
    ["blocks/1.spare1", "blocks.spare1/2"].into_iter().for_each(|name| damage(&path(name)));
    for name in ["blocks/1", "blocks/2", "blocks/3"] {
        fs::write(path(name), "old").unwrap();
    }
    let (disk, _lock) = Directory::lock(dir.path()).unwrap();
    assert_eq!(disk.read("blocks/3", 9).unwrap(), b"old");
    assert!(disk.read("blocks/1", 9).is_err(), "a stale file stands for the damaged one");
    assert!(path("blocks/1.spare1").exists() && path("blocks/2").exists());
}

fn swap_for_a_copy(path: &Path) {
    let copy = path.with_extension("copy");
    fs::copy(path, &copy).unwrap();
    fs::rename(copy, path).unwrap();
}

#[test]
fn a_file_that_is_swapped_for_a_copy_cannot_be_synced() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, _lock) = Directory::lock(dir.path()).unwrap();
    let file = disk.open("blocks/7").unwrap();
    file.sync().unwrap();
    swap_for_a_copy(&dir.path().join("blocks/7"));
    file.write_at(0, b"seven").unwrap();
    assert!(file.sync().is_err());
}

#[test]
fn a_log_is_written_anew_only_while_one_of_its_files_is_the_nodes_own() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, _lock) = Directory::lock(dir.path()).unwrap();
    [LOG, MIRROR].iter().for_each(|name| disk.replace(name, b"first").unwrap());
    swap_for_a_copy(&dir.path().join(LOG));
    [LOG, MIRROR].iter().for_each(|name| disk.replace(name, b"second").unwrap());
    [LOG, MIRROR].iter().for_each(|name| swap_for_a_copy(&dir.path().join(name)));
    assert!(disk.replace(LOG, b"third").is_err());
    assert_eq!(fs::read(dir.path().join(LOG)).unwrap(), b"second");
}

#[test]
fn a_start_finds_how_long_ago_each_block_was_stored() {
    let dir = tempfile::tempdir().unwrap();
    let open = || {
        let (disk, lock) = Directory::lock(dir.path()).unwrap();
        (Store::open(disk, Label::new([1; 32], [2; 32].into()), HISTORY, [0; 32]).unwrap(), lock)
    };
    let ((store, _), lock) = open();
    (1..=3).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    drop((store, lock));
    let hour = Duration::from_secs(3600);
    // The last was written before the clock stepped back.
    for (name, time) in
        [("blocks/1", SystemTime::now() - hour), ("blocks/3", SystemTime::now() + hour)]
    {
        fs::File::open(dir.path().join(name)).unwrap().set_modified(time).unwrap();
    }
    let ages = open().0.1.ages.into_iter();
    assert!(ages.map(|(height, age)| (height.0, age.as_secs() / 3600)).eq([(1, 1), (2, 0)]));
}
