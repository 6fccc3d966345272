//! Block files. A file's existence means nothing: the log alone says what was delivered.
//!
//! The block's bytes come first, so that each chunk can be written as soon as it is decoded. The
//! header's hash covers them. The manifests follow, under a checksum of their own:
//!
//! ```text
//! bytes | checksum 32 | length of the rest 4 | { length 4 | manifest }
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::{io, ptr};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::{Condvar, Mutex};

use super::BLOCKS;
use super::disk::{Disk, Writable};
use super::record::Header;

/// Manifests come to about 3 % of a block, and a small block has just one.
fn max_file_len(size: usize) -> usize {
    size + size / 4 + (64 << 10)
}

pub fn file_name(height: u64) -> String {
    format!("{BLOCKS}/{height}")
}

/// A block's file while it is being written. After any error it must be dropped.
pub struct Draft {
    file: Box<dyn Writable>,
    /// What the file holds, by offset. The final write compares with it, so it neither repeats a
    /// chunk nor has to trust that the early ones were of the same block.
    written: BTreeMap<usize, Bytes>,
}

impl Draft {
    /// Syncs the directory now, while the block is still arriving, to keep that off the critical path.
    pub fn create(disk: &dyn Disk, height: u64) -> io::Result<Self> {
        let file = disk.open(&file_name(height))?;
        disk.sync_dir(BLOCKS)?;
        Ok(Self { file, written: BTreeMap::new() })
    }

    /// Writes `chunk`, unless the file has it already.
    pub fn write(&mut self, offset: usize, chunk: &Bytes) -> io::Result<()> {
        let end = offset + chunk.len();
        let before = self.written.range(..=offset).next_back();
        let there = before.and_then(|(start, bytes)| bytes.get(offset - start..end - start));
        if chunk.is_empty() || there.is_some_and(|there| ptr::eq(there, &**chunk) || there == chunk)
        {
            return Ok(());
        }
        self.written.retain(|&start, bytes| start >= end || start + bytes.len() <= offset);
        self.file.write_at(offset, chunk)?;
        self.written.insert(offset, chunk.clone());
        Ok(())
    }

    pub fn write_manifests(&self, header: &Header, manifests: &[Bytes]) -> io::Result<()> {
        let mut body = Vec::new();
        for manifest in manifests {
            body.put_u32_le(manifest.len() as u32);
            body.put_slice(manifest);
        }
        let trailer =
            [checksum(header, &body).as_slice(), &(body.len() as u32).to_le_bytes(), &body]
                .concat();
        self.file.write_at(header.size, &trailer)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

/// The block's bytes, and whatever follows them, if they are the ones that `header` names.
pub fn read_bytes(disk: &dyn Disk, header: &Header) -> io::Result<(Bytes, Bytes)> {
    let mut bytes = Bytes::from(disk.read(&file_name(header.height), max_file_len(header.size))?);
    if !bytes.get(..header.size).is_some_and(|block| blake3::hash(block) == header.hash) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "its bytes do not match its hash"));
    }
    let rest = bytes.split_off(header.size);
    Ok((bytes, rest))
}

/// The block's bytes and manifests, if both are intact.
pub fn read(disk: &dyn Disk, header: &Header) -> io::Result<(Bytes, Vec<Bytes>)> {
    let (bytes, trailer) = read_bytes(disk, header)?;
    let damaged =
        || io::Error::new(io::ErrorKind::InvalidData, "its manifests do not match their checksum");
    Ok((bytes, parse_manifests(header, trailer).ok_or_else(damaged)?))
}

fn parse_manifests(header: &Header, mut trailer: Bytes) -> Option<Vec<Bytes>> {
    let mut expected = [0; 32];
    trailer.try_copy_to_slice(&mut expected).ok()?;
    let mut body = take_counted(&mut trailer).filter(|body| checksum(header, body) == expected)?;
    let mut manifests = Vec::new();
    while !body.is_empty() {
        manifests.push(take_counted(&mut body)?);
    }
    Some(manifests)
}

fn take_counted(bytes: &mut Bytes) -> Option<Bytes> {
    let len = bytes.try_get_u32_le().ok()? as usize;
    (len <= bytes.len()).then(|| bytes.split_to(len))
}

fn checksum(header: &Header, manifests: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(&header.signed).update(manifests).finalize()
}

/// The open drafts. One thread at a time works on a height's file, and heights never wait for each other.
#[derive(Default)]
pub struct Drafts {
    state: Mutex<DraftsState>,
    released: Condvar,
}

#[derive(Default)]
struct DraftsState {
    /// Least recently used first.
    idle: Vec<(u64, Draft)>,
    claimed: BTreeSet<u64>,
}

impl Drafts {
    /// Runs `work` with the sole right to the file of `height`, and keeps the draft that it leaves.
    pub fn with<T>(&self, height: u64, work: impl FnOnce(&mut Option<Draft>) -> T) -> T {
        let mut state = self.state.lock();
        self.released.wait_while(&mut state, |state| state.claimed.contains(&height));
        state.claimed.insert(height);
        let mut draft =
            state.idle.extract_if(.., |(of, _)| *of == height).next().map(|(_, draft)| draft);
        drop(state);

        let result = work(&mut draft);

        let mut state = self.state.lock();
        state.claimed.remove(&height);
        state.idle.extend(draft.map(|draft| (height, draft)));
        self.released.notify_all();
        result
    }

    /// The heights of all drafts but the `most` that were used last.
    pub fn beyond(&self, most: usize) -> Vec<u64> {
        self.state.lock().idle.iter().rev().skip(most).map(|(height, _)| *height).collect()
    }
}
