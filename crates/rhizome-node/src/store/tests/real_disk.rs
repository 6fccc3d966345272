//! The real file system does what the fake one stands for.

use std::{fs, io};

use crate::store::Directory;
use crate::store::disk::Disk;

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

/// Whole mebibytes at the start of a file go past the page cache, and the rest through it.
#[test]
fn a_write_of_any_length_lands_where_it_should() {
    const MIB: usize = 1 << 20;
    let dir = tempfile::tempdir().unwrap();
    let (disk, _lock) = Directory::lock(dir.path()).unwrap();
    let mut bytes = vec![0; 3 * MIB + 5];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    for offset in [0, 7] {
        for len in [1, MIB - 1, MIB, MIB + 1, bytes.len()] {
            disk.remove("file").unwrap();
            disk.open("file").unwrap().write_at(offset, &bytes[..len]).unwrap();
            let expected = [&vec![0; offset], &bytes[..len]].concat();
            assert!(fs::read(dir.path().join("file")).unwrap() == expected, "{len} at {offset}");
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
