//! What the store keeps beside the log and the blocks.
//!
//! A node runs on without any of these files, and gives no wrong answer for that. One that is damaged or cannot be
//! written is logged, and is among [`Store::file_errors`] until it has been written again. One that cannot be read may be intact,
//! so it is read again
//! for a while. Then the start fails if answers rest on the file, as on `given-position`, or only the host knows what it
//! held, as for the [`copies`](super::copies). What the others held, the node learns again from other nodes.
//!
//! A node that goes without `skips` promises what that file may waive. So the file's checksum has a salt, which is in the log
//! and changes at such a start: no later one can then take the file for sound.

use std::fmt::Display;
use std::io;

use bytes::Bytes;
use rhizome_mesh::{BlockHash, Height, PublicKey, Rates, Span, leaders_as_records};
use tracing::error;

use super::Store;
use super::copies::Copies;
use super::disk::patiently;
use super::lookup::{Lookup, unreadable};
use super::record::Topic;

const NEIGHBOURS: &str = "neighbours";
const RATES: &str = "rates";
const CONFIRMED: &str = "confirmed";
const GIVEN_POSITION: &str = "given-position";
const UNPROVEN: &str = "unproven";
const BULLETINS: &str = "bulletins";
const LEADERS: Copies = Copies { name: "leaders", head: leaders_as_records };
const FORMATS: Copies = Copies { name: "formats", head: <[u8]>::to_vec };
const SKIPS: &str = "skips";
const MAX_COUNTED_BYTES: usize = 1 << 17;
const ENTERED: &str = "entered";
const MAX_REMEMBERED_SPANS: usize = 8192;
const MAX_REMEMBERED_NEIGHBOURS: usize = 64;

impl Store {
    /// Notes whom to dial first after a restart. It is only a hint, so it is not synced.
    pub fn remember_neighbours(&self, keys: &[PublicKey]) -> io::Result<()> {
        let mut bytes: Vec<u8> = keys.iter().flat_map(|key| key.0).collect();
        bytes.resize(MAX_REMEMBERED_NEIGHBOURS * 32, 0);
        self.overwrite(NEIGHBOURS, &bytes)
    }

    /// Damage needs no checksum here: it gives keys that are in no roster.
    pub(super) fn remembered_neighbours(&self) -> Vec<PublicKey> {
        let bytes = self.read_hint(NEIGHBOURS, MAX_REMEMBERED_NEIGHBOURS * 32);
        bytes.as_chunks().0.iter().copied().filter(|key| *key != [0; 32]).map(PublicKey).collect()
    }

    /// Notes the rates to start from after a restart. They are a hint too, with 0 for none, and are
    /// written twice so that damage shows.
    pub fn remember_rates(&self, rates: Rates) -> io::Result<()> {
        let [up, down] = [rates.uplink_mbit, rates.downlink_mbit].map(|mbit| mbit.unwrap_or(0));
        self.overwrite(RATES, [up, down, up, down].map(u32::to_le_bytes).as_flattened())
    }

    /// Notes up to which height this node's own blocks need no more receipts. An older height is safe, so
    /// the file is not synced. The complement follows, so that damage shows.
    pub fn remember_released(&self, height: u64) -> io::Result<()> {
        self.overwrite(CONFIRMED, [height, !height].map(u64::to_le_bytes).as_flattened())
    }

    pub(super) fn remembered_released(&self) -> u64 {
        match *self.read_hint(CONFIRMED, 16).as_chunks().0 {
            [height, check] if height == check.map(|byte| !byte) => u64::from_le_bytes(height),
            _ => 0,
        }
    }

    /// Notes that the host gives positions. The file's presence is the note.
    pub fn remember_given_position(&self) -> io::Result<()> {
        self.set_mark(GIVEN_POSITION, true)
    }

    pub(super) fn was_given_position(&self) -> io::Result<bool> {
        self.has_mark(GIVEN_POSITION)
    }

    /// Notes in the same way whether the directory began with no block, and has yet to catch up.
    pub fn remember_unproven(&self, is_unproven: bool) -> io::Result<()> {
        self.set_mark(UNPROVEN, is_unproven)
    }

    pub(super) fn is_unproven(&self) -> io::Result<bool> {
        self.has_mark(UNPROVEN)
    }

    fn set_mark(&self, name: &'static str, is_set: bool) -> io::Result<()> {
        let changed = if is_set {
            self.disk.open(name).and_then(|file| file.sync())
        } else {
            self.disk.remove(name)
        };
        self.record_write(name, changed.and_then(|()| self.disk.sync_dir("")))
    }

    fn has_mark(&self, name: &'static str) -> io::Result<bool> {
        match self.read_patiently(name, 0) {
            Lookup::Found(_) | Lookup::Damaged(_) => Ok(true),
            Lookup::Absent => Ok(false),
            Lookup::Unknown(error) => Err(unreadable(name, &error)),
        }
    }

    /// Notes which blocks are entered: a hash of the rest, the number of spans, and each span's ends.
    /// After all nodes have lost power, only this and the bulletins say where the chain was.
    pub fn remember_entered(&self, spans: &[Span]) -> io::Result<()> {
        let spans = &spans[..spans.len().min(MAX_REMEMBERED_SPANS)];
        let ends = spans.iter().flat_map(|span| [span.start().0, span.end().0]);
        let body: Vec<_> =
            [spans.len() as u64].into_iter().chain(ends).flat_map(u64::to_le_bytes).collect();
        self.replace_durably(ENTERED, &[&BlockHash::of(&body).0[..], &body].concat())
    }

    /// Notes the keepers' bulletins. They are signed, so they need no checksum.
    pub fn remember_bulletins(&self, bytes: &[u8]) -> io::Result<()> {
        self.replace_durably(BULLETINS, &counted(bytes))
    }

    /// Notes the leaders that the host has named. Without them headers only wait.
    pub fn remember_leaders(&self, bytes: &[u8]) -> io::Result<()> {
        LEADERS.save(self, bytes)
    }

    /// Notes the formats of this node's blocks. Without them it uses the one that all can read.
    pub fn remember_formats(&self, bytes: &[u8]) -> io::Result<()> {
        FORMATS.save(self, bytes)
    }

    /// Notes what the mesh has waived and proven of skipped heights: a hash of the bytes, and those.
    pub fn remember_skips(&self, bytes: &[u8]) -> io::Result<()> {
        self.replace_durably(SKIPS, &[&self.checksum_of_skips(bytes)[..], &counted(bytes)].concat())
    }

    fn checksum_of_skips(&self, bytes: &[u8]) -> [u8; 32] {
        let salt = self.ledger().document(Topic::SKIPS).unwrap_or_default();
        BlockHash::of(&[&salt, bytes].concat()).0
    }

    /// What is wrong with these files, if anything.
    pub fn file_errors(&self) -> Vec<String> {
        self.file_errors.lock().values().cloned().collect()
    }

    fn overwrite(&self, name: &'static str, bytes: &[u8]) -> io::Result<()> {
        self.record_write(name, self.disk.open(name).and_then(|file| file.write_at(0, bytes)))
    }

    pub(super) fn replace_durably(&self, name: &'static str, bytes: &[u8]) -> io::Result<()> {
        let replaced = self.disk.replace(name, bytes);
        self.record_write(name, replaced.and_then(|()| self.disk.sync_dir("")))
    }

    pub(super) fn record_write(
        &self,
        name: &'static str,
        result: io::Result<()>,
    ) -> io::Result<()> {
        match &result {
            Ok(()) => drop(self.file_errors.lock().remove(name)),
            Err(error) => self.report(name, format!("cannot write the file `{name}`: {error}")),
        }
        result
    }

    /// A write that is tried again and fails alike is logged once.
    pub(super) fn report(&self, name: &'static str, error: String) {
        let former = self.file_errors.lock().insert(name, error.clone());
        if former.as_ref() != Some(&error) {
            error!("{error}");
        }
    }

    pub(super) fn report_lacking(&self, name: &'static str, why: &dyn Display) {
        self.report(name, format!("the node has started without the file `{name}`: {why}"));
    }

    pub(super) fn read_patiently(&self, name: &str, most: usize) -> Lookup<Vec<u8>> {
        patiently(&*self.disk, || self.disk.read(name, most).into())
    }

    /// Gives the default for a file that is missing, cannot be read or does not `parse`.
    fn read_side_file<T: Default>(
        &self,
        name: &'static str,
        most: usize,
        parse: impl FnOnce(Vec<u8>) -> Option<T>,
    ) -> T {
        match self.read_patiently(name, most).parse(parse) {
            Lookup::Found(value) => return value,
            Lookup::Absent => {}
            Lookup::Damaged(error) | Lookup::Unknown(error) => self.report_lacking(name, &error),
        }
        T::default()
    }

    /// The bytes of a file that only saves time, or none.
    fn read_hint(&self, name: &'static str, most: usize) -> Vec<u8> {
        match self.disk.read(name, most).into() {
            Lookup::Found(bytes) => return bytes,
            Lookup::Absent => {}
            Lookup::Damaged(error) | Lookup::Unknown(error) => self.report_lacking(name, &error),
        }
        Vec::new()
    }

    pub(super) fn remembered_bulletins(&self) -> Bytes {
        self.read_side_file(BULLETINS, 4 + MAX_COUNTED_BYTES, |file| parse_counted(&file))
    }

    pub(super) fn remembered_leaders(&self) -> io::Result<Bytes> {
        LEADERS.recover(self)
    }

    pub(super) fn remembered_formats(&self) -> io::Result<Bytes> {
        FORMATS.recover(self)
    }

    pub(super) fn remembered_skips(&self) -> io::Result<Bytes> {
        let skips = self.read_side_file(SKIPS, 32 + 4 + MAX_COUNTED_BYTES, |file| {
            let (hash, rest) = file.split_first_chunk()?;
            parse_counted(rest).filter(|bytes| self.checksum_of_skips(bytes) == *hash)
        });
        if self.file_errors.lock().contains_key(SKIPS) {
            let salted = self.commit(|staged| {
                let salt = staged.ledger().last_index().to_le_bytes();
                staged
                    .ledger()
                    .pages(Topic::SKIPS, &salt)
                    .into_iter()
                    .for_each(|page| staged.push(page));
            });
            // Either is enough. The removal also keeps later starts from reporting the file again.
            salted.or(self.disk.remove(SKIPS).and_then(|()| self.disk.sync_dir("")))?;
        }
        Ok(skips)
    }

    pub(super) fn remembered_entered(&self) -> Vec<Span> {
        self.read_side_file(ENTERED, 40 + MAX_REMEMBERED_SPANS * 16, |file| parse_entered(&file))
    }

    /// A power loss may tear this file, so damage is no error.
    pub(super) fn remembered_rates(&self) -> Rates {
        let rate = |bytes| Some(u32::from_le_bytes(bytes)).filter(|&mbit| mbit > 0);
        match *self.read_hint(RATES, 16).as_chunks().0 {
            [up, down, ref again @ ..] if *again == [up, down] => {
                Rates { uplink_mbit: rate(up), downlink_mbit: rate(down) }
            }
            _ => Rates::default(),
        }
    }
}

/// Bytes after their length.
fn counted(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

fn parse_counted(file: &[u8]) -> Option<Bytes> {
    let (len, rest) = file.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*len) as usize).map(Bytes::copy_from_slice)
}

fn parse_entered(bytes: &[u8]) -> Option<Vec<Span>> {
    let (hash, rest) = bytes.split_first_chunk()?;
    let count = usize::try_from(u64::from_le_bytes(*rest.first_chunk()?)).ok()?;
    let body = rest.get(..8 + count.min(MAX_REMEMBERED_SPANS) * 16)?;
    let ends = body[8..].as_chunks().0.as_chunks().0.iter();
    let spans = ends
        .map(|&[first, last]| Height(u64::from_le_bytes(first))..=Height(u64::from_le_bytes(last)));
    (BlockHash::of(body).0 == *hash).then(|| spans.collect())
}
