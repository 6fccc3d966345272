//! A disk in memory that keeps no more than POSIX promises, and fails on demand.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::disk::{Disk, Writable};

/// An unsynced write survives or not in parts of this size, so even one record can be torn.
const TEAR: usize = 64;

#[derive(Clone, Default)]
pub struct FakeDisk(Arc<Mutex<State>>);

/// What goes wrong at the chosen operation.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// It fails, and the disk works again.
    Once,
    /// It and all later ones fail, as if the process had ended there.
    Forever,
}

/// Which unsynced writes and names outlive a power loss.
#[derive(Clone, Copy, Debug)]
pub enum Survivors {
    None,
    Drawn(u64),
}

#[derive(Default)]
struct State {
    files: Vec<File>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    operations: u64,
    failure: Option<(u64, Failure)>,
    /// If this is set, the failure has this number, and reads and listings count as operations too.
    errno: Option<i32>,
    full: bool,
    capacity: Option<usize>,
}

#[derive(Default)]
struct File {
    visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
    unreadable: Range<usize>,
}

struct Handle(FakeDisk, usize);

impl FakeDisk {
    /// Counts every operation that changes something.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    pub fn fail_after(&self, operations: u64, failure: Failure) {
        let mut state = self.0.lock();
        state.failure = Some((state.operations + operations, failure));
    }

    /// Like [`fail_after`](Self::fail_after), but reads and listings count too from now on.
    pub fn fail_any_after(&self, operations: u64, failure: Failure, errno: i32) {
        self.0.lock().errno = Some(errno);
        self.fail_after(operations, failure);
    }

    pub fn heal(&self) {
        self.0.lock().failure = None;
    }

    /// On a full disk no file can grow.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// The files may take this many bytes together, so removing one makes room.
    pub fn set_capacity(&self, bytes: usize) {
        self.0.lock().capacity = Some(bytes);
    }

    /// Every read of these bytes fails, until another file takes the name.
    pub fn spoil_sectors(&self, name: &str, bytes: Range<usize>) {
        let mut state = self.0.lock();
        let id = state.names[name];
        state.files[id].unreadable = bytes;
    }

    pub fn lose_power(&self, survivors: Survivors) {
        let mut rng = match survivors {
            Survivors::None => None,
            Survivors::Drawn(seed) => Some(StdRng::seed_from_u64(seed)),
        };
        let mut survives = || rng.as_mut().is_some_and(|rng| rng.random());
        let state = &mut *self.0.lock();
        for file in &mut state.files {
            for (offset, bytes) in file.unsynced.drain(..) {
                for (part, bytes) in bytes.chunks(TEAR).enumerate().filter(|_| survives()) {
                    put(&mut file.durable, offset + part * TEAR, bytes);
                }
            }
            file.visible = file.durable.clone();
        }
        state.durable_names.retain(|name, _| state.names.contains_key(name) || !survives());
        state.durable_names.extend(state.names.clone().into_iter().filter(|_| survives()));
        state.names = state.durable_names.clone();
    }

    /// Changes a file behind the store's back.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.0.lock();
        let id = state.names[name];
        let file = &mut state.files[id];
        change(&mut file.visible);
        file.durable = file.visible.clone();
    }

    /// A copy of what is visible now, as a backup would take it.
    pub fn backup(&self) -> Self {
        let state = self.0.lock();
        let copy = |file: &File| File {
            visible: file.visible.clone(),
            durable: file.visible.clone(),
            ..File::default()
        };
        let (files, names) = (state.files.iter().map(copy).collect(), state.names.clone());
        Self(Arc::new(Mutex::new(State {
            files,
            durable_names: names.clone(),
            names,
            ..State::default()
        })))
    }

    pub fn bytes_used(&self) -> usize {
        self.0.lock().used()
    }

    fn look(&self) -> io::Result<MutexGuard<'_, State>> {
        let may_fail = self.0.lock().errno.is_some();
        if may_fail { self.operate() } else { Ok(self.0.lock()) }
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        let now = state.operations;
        state.operations += 1;
        match state.failure {
            Some((at, failure)) if now == at || (now > at && failure == Failure::Forever) => {
                let plain = || io::Error::other("injected failure");
                Err(state.errno.map_or_else(plain, io::Error::from_raw_os_error))
            }
            _ => Ok(state),
        }
    }
}

impl State {
    fn used(&self) -> usize {
        self.names.values().map(|&id| self.files[id].visible.len()).sum()
    }
}

impl Disk for FakeDisk {
    fn pause(&self, _: std::time::Duration) {}

    fn allows_threads(&self) -> bool {
        false
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn Writable>> {
        let state = &mut *self.operate()?;
        let id = *state.names.entry(name.to_owned()).or_insert_with(|| {
            state.files.push(File::default());
            state.files.len() - 1
        });
        Ok(Box::new(Handle(self.clone(), id)))
    }

    fn read_parts(&self, name: &str, parts: &[Range<usize>]) -> io::Result<Vec<u8>> {
        let state = self.look()?;
        let id = *state.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        let bad = &state.files[id].unreadable;
        if parts.iter().any(|part| part.start < bad.end && bad.start < part.end) {
            return Err(io::Error::other("bad sector"));
        }
        let read = |part: &Range<_>| state.files[id].visible.iter().take(part.end).skip(part.start);
        Ok(parts.iter().flat_map(read).copied().collect())
    }

    fn list(&self, dir: &str) -> io::Result<Vec<(String, u64)>> {
        let state = self.look()?;
        let inside = state.names.iter().filter(|(name, _)| split(name).0 == dir);
        Ok(inside
            .map(|(name, &id)| (split(name).1.to_owned(), state.files[id].visible.len() as u64))
            .collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.operate()?;
        let id = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), id);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.operate()?.names.remove(name);
        Ok(())
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let state = &mut *self.operate()?;
        state.durable_names.retain(|name, _| split(name).0 != dir);
        state
            .durable_names
            .extend(state.names.clone().into_iter().filter(|(name, _)| split(name).0 == dir));
        Ok(())
    }
}

impl Writable for Handle {
    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.0.operate()?;
        let free = state.capacity.map_or(usize::MAX, |all| all.saturating_sub(state.used()));
        let file = &mut state.files[self.1];
        let growth = (offset + bytes.len()).saturating_sub(file.visible.len());
        if growth > free || (state.full && growth > 0) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        put(&mut file.visible, offset, bytes);
        file.unsynced.push((offset, bytes.to_vec()));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let result = self.0.operate().map(drop);
        let state = &mut *self.0.0.lock();
        let file = &mut state.files[self.1];
        match (&result, state.failure) {
            (Ok(()), _) => file
                .unsynced
                .drain(..)
                .for_each(|(offset, bytes)| put(&mut file.durable, offset, &bytes)),
            // Like Linux: what a failed sync did not write stays readable, and no later sync writes it.
            (Err(_), Some((_, Failure::Once))) => file.unsynced.clear(),
            (Err(_), _) => {}
        }
        result
    }
}

fn put(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

fn split(name: &str) -> (&str, &str) {
    name.rsplit_once('/').unwrap_or(("", name))
}
