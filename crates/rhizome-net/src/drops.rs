//! How many datagrams the kernel dropped before the socket was read.
//!
//! Linux counts what it queues, and with receive offload that is a run of up to 64 datagrams. It does not say how long
//! a dropped run was. But the runs that filled the buffer are a sample of the same traffic, and those are read.

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::buffers::SOCKET_BUFFER;

/// About what the kernel charges to the buffer for a run, beside its bytes.
const RUN_OVERHEAD: usize = 768;
/// A smaller backlog has overflowed no buffer.
const LEAST_BACKLOG: usize = 32 << 10;

/// What the kernel has dropped of a socket's input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Drops {
    /// The kernel's own count, in which a run that it had joined is one.
    pub runs: u64,
    /// The datagrams in those. It is exact without receive offload, and otherwise an estimate.
    pub datagrams: u64,
}

/// Reads a socket's [`Drops`] from any thread.
#[derive(Debug)]
pub struct DropMeter {
    /// One for each of the socket's queues.
    inodes: Vec<String>,
    /// The largest backlog since the last reading: its size in the high half, its mean run in the low.
    fullest: AtomicU64,
    total: Mutex<Drops>,
}

/// What has been read since the socket was last empty.
#[derive(Default)]
pub(crate) struct Backlog {
    size: usize,
    runs: usize,
    datagrams: usize,
}

impl Backlog {
    #[inline]
    pub fn add(&mut self, bytes: usize, datagrams: usize) {
        self.size += bytes + RUN_OVERHEAD;
        self.runs += 1;
        self.datagrams += datagrams;
    }

    /// Call this after each batch of reads.
    #[inline]
    pub fn report(&mut self, meter: &DropMeter, is_socket_empty: bool) {
        if self.size >= LEAST_BACKLOG {
            let mean = (self.datagrams as f32 / self.runs as f32).to_bits();
            meter.fullest.fetch_max((self.size as u64) << 32 | u64::from(mean), Ordering::Relaxed);
        }
        if is_socket_empty || self.size >= 2 * SOCKET_BUFFER {
            *self = Backlog::default();
        }
    }
}

impl DropMeter {
    pub(crate) fn new(inodes: &[u64]) -> DropMeter {
        DropMeter {
            inodes: inodes.iter().map(u64::to_string).collect(),
            fullest: AtomicU64::new(0),
            total: Mutex::default(),
        }
    }

    /// `None` except on Linux. This reads a table of all the host's sockets, which is no work for the packet thread.
    pub fn read(&self) -> Option<Drops> {
        let mut total = self.total.lock();
        let runs = self.kernel_count()?;
        let mean = f32::from_bits(self.fullest.swap(0, Ordering::Relaxed) as u32).max(1.0);
        // The kernel's count has 32 bits.
        let new = runs.wrapping_sub(total.runs as u32);
        total.runs += u64::from(new);
        total.datagrams += (f64::from(new) * f64::from(mean)).round() as u64;
        Some(*total)
    }

    fn kernel_count(&self) -> Option<u32> {
        let tables = ["/proc/net/udp", "/proc/net/udp6"].repeat(3);
        tables.into_iter().find_map(|table| self.count_in(&fs::read_to_string(table).ok()?))
    }

    /// A table that changes while it is read can have a row twice, or lack one.
    fn count_in(&self, table: &str) -> Option<u32> {
        let count_of = |own: &str| {
            table.lines().find_map(|row| {
                let mut fields = row.split_whitespace();
                fields.nth(9).filter(|&inode| inode == own)?;
                fields.nth(2)?.parse().ok()
            })
        };
        self.inodes.iter().try_fold(0, |sum: u32, own| Some(sum.wrapping_add(count_of(own)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_comes_twice_counts_once_and_a_missing_one_gives_no_count() {
        let (meter, row) =
            (DropMeter::new(&[7, 8]), |inode| format!("{}{inode} 2 0 5\n", "0 ".repeat(9)));
        assert_eq!(meter.count_in(&[7, 7, 9, 8].map(row).concat()), Some(10));
        assert_eq!(meter.count_in(&[8, 9].map(row).concat()), None);
    }
}
