//! A real disk whose syncs take longer.

use std::ops::Range;
use std::time::Duration;
use std::{io, thread};

use rhizome_node::{Disk, Writable, Written};

/// Sleeps before each sync of a disk or of one of its files. The syncs of different threads overlap,
/// as they do on a distant volume.
pub struct SlowSyncs<T>(pub T, pub Duration);

impl<D: Disk> Disk for SlowSyncs<D> {
    fn open(&self, name: &str) -> io::Result<Box<dyn Writable>> {
        Ok(Box::new(SlowSyncs(self.0.open(name)?, self.1)))
    }

    fn read_parts(&self, name: &str, parts: &[Range<usize>]) -> io::Result<Vec<u8>> {
        self.0.read_parts(name, parts)
    }

    fn uncache(&self, name: &str) {
        self.0.uncache(name);
    }

    fn age(&self, name: &str) -> Option<Duration> {
        self.0.age(name)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<(String, u64)>> {
        self.0.list(dir)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        thread::sleep(self.1);
        self.0.sync_dir(dir)
    }
}

impl Writable for SlowSyncs<Box<dyn Writable>> {
    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn write_parts_at(&self, offset: usize, parts: &[&[u8]]) -> io::Result<Written> {
        self.0.write_parts_at(offset, parts)
    }

    fn sync(&self) -> io::Result<()> {
        thread::sleep(self.1);
        self.0.sync()
    }
}
