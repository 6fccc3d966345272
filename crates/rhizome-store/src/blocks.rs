//! Block files. A file's existence means nothing: the log alone says what was delivered.
//!
//! The block's bytes come first, in the order in which its chunks were decoded, so that each sync
//! along the way is one run on the disk. The header's hash covers them. Under a checksum of
//! their own follow the places of the chunks in the file, and the manifests:
//!
//! ```text
//! bytes | checksum 32 | length of the rest 4 | length 4 | { start 4 | end 4 } | { length 4 | manifest }
//! ```
//!
//! A block that the node signs is in order, because it must be readable before the rest is there.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::{io, ptr, slice};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::{Condvar, Mutex};
use rhizome_mesh::{BlockName, Height};

use super::BLOCKS;
use super::disk::{Disk, Writable, Written};
use super::record::Header;
use super::syncs::{Namings, Pending};

/// Manifests come to about 3 % of a block, and a small block has just one.
fn max_file_len(size: usize) -> usize {
    size + size / 4 + (64 << 10)
}

pub fn file_name(height: u64) -> String {
    format!("{BLOCKS}/{height}")
}

/// The file of a block that is stored under its hash.
pub fn rival_file_name(BlockName { height, hash }: BlockName) -> String {
    format!("{BLOCKS}/{height}-{hash}")
}

/// The block that a file of the blocks' directory holds, if it is a rival.
pub fn parse_rival_file_name(name: &str) -> Option<BlockName> {
    let (height, hash) = name.split_once('-')?;
    Some(BlockName { height: Height(height.parse().ok()?), hash: hash.parse().ok()? })
}

/// A block's file while it is being written. After any error it must be dropped.
pub struct Draft {
    file: Arc<dyn Writable>,
    /// The syncs of the file's name, and of its early chunks.
    naming: Pending,
    early: Pending,
    /// What the file holds, each with its offset in the block. The final write compares with it, so
    /// it neither repeats a chunk nor has to trust that the early ones were of the same block.
    parts: Vec<(usize, Bytes)>,
    len: usize,
}

impl Draft {
    /// Begins to sync the directory, while the block is still arriving.
    pub fn create(disk: &Arc<dyn Disk>, namings: &Namings, name: &str) -> io::Result<Self> {
        let file = disk.open(name)?.into();
        let naming = namings.start(disk);
        Ok(Self { file, naming, early: Pending::default(), parts: Vec::new(), len: 0 })
    }

    /// Adds chunks that may be the block's, unless there is one for their offset. If they stay in
    /// the system's cache it begins to sync them, unless the disk is still at the last such sync.
    pub fn write_ahead(&mut self, disk: &dyn Disk, chunks: &[(usize, Bytes)]) -> io::Result<()> {
        let mut known: BTreeSet<_> = self.parts.iter().map(|(start, _)| *start).collect();
        let new = chunks.iter().filter(|(offset, _)| known.insert(*offset));
        let before = self.len;
        let written = self.append(new.map(|(offset, chunk)| (*offset, chunk)))?;
        if written == Written::ToCache && self.len > before && !self.early.is_running() {
            self.early.finish()?;
            let file = self.file.clone();
            self.early = Pending::start(disk, move || file.sync());
        }
        Ok(())
    }

    /// Makes the file begin with the bytes of these chunks and no others. A single one is in order.
    pub fn complete(&mut self, chunks: &[Bytes]) -> io::Result<()> {
        if let [whole] = chunks
            && !self.parts.is_empty()
            && self.is_beginning_of(whole)
        {
            if self.len < whole.len() {
                self.append([(self.len, &whole.slice(self.len..))])?;
            }
            self.parts = vec![(0, whole.clone())];
            return Ok(());
        }
        let offsets =
            chunks.iter().scan(0, |next, chunk| Some(std::mem::replace(next, *next + chunk.len())));
        let all: Vec<_> = offsets.zip(chunks).collect();
        let (held, mut missing): (Vec<_>, Vec<_>) =
            all.iter().partition(|(offset, chunk)| self.holds(*offset, chunk));
        if held.iter().map(|(_, chunk)| chunk.len()).sum::<usize>() != self.len {
            (self.parts, self.len, missing) = (Vec::new(), 0, all);
        }
        self.append(missing).map(drop)
    }

    /// Completes the file, adds the trailer, and syncs all of it.
    pub fn finish(
        &mut self,
        header: &Header,
        chunks: &[Bytes],
        manifests: &[Bytes],
    ) -> io::Result<()> {
        self.complete(chunks)?;
        let mut body = Vec::new();
        put_counted(&mut body, &self.places());
        manifests.iter().for_each(|manifest| put_counted(&mut body, manifest));
        let mut trailer = checksum(header, &body).as_bytes().to_vec();
        put_counted(&mut trailer, &body);
        self.file.write_at(header.size, &trailer)?;
        self.sync()
    }

    /// Makes the file and its name durable. Only one sync reports a failed write, so the early one
    /// must have succeeded too.
    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.early.finish()?;
        self.naming.finish()
    }

    /// Whether the file has the first bytes of `block` in order, and nothing else, as after a stream.
    fn is_beginning_of(&self, block: &[u8]) -> bool {
        let mut at = 0;
        self.parts.iter().all(|(offset, part)| {
            let there = block.get(at..at + part.len()).filter(|_| *offset == at);
            at += part.len();
            there.is_some_and(|there| ptr::eq(there, &**part) || there == part)
        })
    }

    fn holds(&self, offset: usize, chunk: &[u8]) -> bool {
        self.parts.iter().any(|(start, part)| {
            let there = offset.checked_sub(*start).and_then(|at| part.get(at..at + chunk.len()));
            there.is_some_and(|there| ptr::eq(there, chunk) || there == chunk)
        })
    }

    fn append<'a>(
        &mut self,
        chunks: impl IntoIterator<Item = (usize, &'a Bytes)>,
    ) -> io::Result<Written> {
        let (first, at) = (self.parts.len(), self.len);
        self.parts.extend(chunks.into_iter().map(|(offset, chunk)| (offset, chunk.clone())));
        let new: Vec<&[u8]> = self.parts[first..].iter().map(|(_, chunk)| &**chunk).collect();
        self.len += new.iter().map(|chunk| chunk.len()).sum::<usize>();
        self.file.write_parts_at(at, &new)
    }

    fn places(&self) -> Vec<u8> {
        let (mut places, mut start) = (Vec::new(), 0);
        for (offset, part) in &self.parts {
            places.push((*offset, [start, start + part.len() as u32]));
            start += part.len() as u32;
        }
        places.sort_unstable();
        places.into_iter().flat_map(|(_, place)| place).flat_map(u32::to_le_bytes).collect()
    }
}

/// The bytes of a block that this node has signed, if they are the ones that `header` names.
pub fn read_signed(disk: &dyn Disk, header: &Header) -> io::Result<Bytes> {
    checked(header, disk.read(&file_name(header.height), header.size)?.into())
}

/// The block's bytes and manifests, if both are intact.
pub fn read(disk: &dyn Disk, name: &str, header: &Header) -> io::Result<(Bytes, Vec<Bytes>)> {
    let (places, manifests) = read_trailer(disk, name, header)?;
    Ok((checked(header, disk.read_parts(name, &places)?.into())?, manifests))
}

/// A height's own block, delivered or only signed. A signed one has no manifests.
pub fn read_either(disk: &dyn Disk, header: &Header) -> io::Result<(Bytes, Vec<Bytes>)> {
    match read(disk, &file_name(header.height), header) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            Ok((read_signed(disk, header)?, Vec::new()))
        }
        result => result,
    }
}

/// The places of the block's chunks, and its manifests.
pub fn read_trailer(
    disk: &dyn Disk,
    name: &str,
    header: &Header,
) -> io::Result<(Vec<Range<usize>>, Vec<Bytes>)> {
    let trailer =
        disk.read_parts(name, slice::from_ref(&(header.size..max_file_len(header.size))))?;
    parse_trailer(header, trailer.into())
        .ok_or_else(|| damaged("its manifests do not match their checksum"))
}

/// Whether the file can be read, and does not hold the block.
pub fn is_wrong(disk: &dyn Disk, name: &str, header: &Header) -> bool {
    read(disk, name, header).is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
}

fn checked(header: &Header, bytes: Bytes) -> io::Result<Bytes> {
    let matches = blake3::hash(&bytes) == header.hash.0;
    matches.then_some(bytes).ok_or_else(|| damaged("its bytes do not match its hash"))
}

fn damaged(how: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, how)
}

fn parse_trailer(header: &Header, mut trailer: Bytes) -> Option<(Vec<Range<usize>>, Vec<Bytes>)> {
    let mut expected = [0; 32];
    trailer.try_copy_to_slice(&mut expected).ok()?;
    let mut body = take_counted(&mut trailer).filter(|body| checksum(header, body) == expected)?;
    let (mut listed, mut places) = (take_counted(&mut body)?, Vec::new());
    while let (Ok(start), Ok(end)) = (listed.try_get_u32_le(), listed.try_get_u32_le()) {
        places.push(start as usize..end as usize);
    }
    let mut manifests = Vec::new();
    while !body.is_empty() {
        manifests.push(take_counted(&mut body)?);
    }
    (places.iter().map(Range::len).sum::<usize>() == header.size).then_some((places, manifests))
}

fn put_counted(out: &mut Vec<u8>, bytes: &[u8]) {
    out.put_u32_le(bytes.len() as u32);
    out.put_slice(bytes);
}

fn take_counted(bytes: &mut Bytes) -> Option<Bytes> {
    let len = bytes.try_get_u32_le().ok()? as usize;
    (len <= bytes.len()).then(|| bytes.split_to(len))
}

fn checksum(header: &Header, body: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(&header.signed).update(body).finalize()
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
