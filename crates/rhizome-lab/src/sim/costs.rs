//! What a simulated node pays for its work, in nanoseconds. This is the whole table.
//!
//! `scripts/costs.py` fits the figures to a profile of real relays with AVX-512 IFMA on a shared machine, cold caches
//! included; see `journal/beat.md`. The other kernels and the compact format are fitted beside those, in
//! `journal/kernel-costs.md`. The figures are charged with and without real cryptography alike.

use std::time::Duration;

use rhizome_mesh::{Format, KernelCeiling, Work};

// The packet thread.
/// Waking up, the mean share of timers and upkeep, and going back to sleep.
const STEP: usize = 48_000;
/// Taking a datagram from the socket, opening it and handling it.
const RECEIVE: usize = 2_200;
/// What a datagram adds to that if the kernel hands it over alone.
const RECEIVE_SINGLY: usize = 1_700;
const RECEIVE_PER_KB: usize = 1_000;
/// One call to send, whatever the number of datagrams.
const SEND_CALL: usize = 7_300;
const SEND: usize = 580;
const SEND_PER_KB: usize = 580;

// Jobs that are the same with every kernel.
const SIGN: usize = 34_000;
const CHECK_SIGNATURE: usize = 94_000;
const HASH_PER_KB: usize = 360;

/// What depends on the codec's kernel, and on the format of the blocks.
#[derive(Clone, Copy)]
pub(super) struct Kernel {
    /// Mixing one piece, and reading one row for a run of them.
    mix_piece: usize,
    mix_row: usize,
    decompress_point: usize,
    commit_piece: usize,
    check: usize,
    check_generation: usize,
    check_piece: usize,
    explain_piece: usize,
    /// Solving for one piece, and finding one from a sparse row.
    decode_piece: usize,
    decode_sparse: usize,
    spares_per_kb: usize,
    /// With as many generations missing as there are spares. With one it is a third of this.
    restore_per_kb: usize,
}

const IFMA: Kernel = Kernel {
    mix_piece: 1_100,
    mix_row: 0,
    decompress_point: 1_400,
    commit_piece: 4_400,
    check: 52_000,
    check_generation: 23_000,
    check_piece: 350,
    explain_piece: 2_900,
    decode_piece: 2_700,
    decode_sparse: 1_450,
    spares_per_kb: 480,
    restore_per_kb: 710,
};
const AVX2: Kernel = Kernel {
    mix_piece: 1_300,
    decompress_point: 2_200,
    commit_piece: 6_800,
    check: 66_000,
    check_generation: 29_000,
    check_piece: 440,
    explain_piece: 3_700,
    decode_piece: 3_800,
    spares_per_kb: 780,
    restore_per_kb: 1_150,
    ..IFMA
};
const PORTABLE: Kernel = Kernel {
    mix_piece: 2_350,
    decompress_point: 7_700,
    check: 195_000,
    check_generation: 86_000,
    check_piece: 1_310,
    explain_piece: 10_900,
    decode_piece: 10_100,
    decode_sparse: 2_100,
    ..AVX2
};

// The compact format's pieces are mostly sparse, and so are cheaper to mix and to check.
const IFMA_COMPACT: Kernel = Kernel {
    mix_piece: 680,
    mix_row: 200,
    check: 45_000,
    check_generation: 20_000,
    check_piece: 300,
    explain_piece: 2_520,
    ..IFMA
};
const AVX2_COMPACT: Kernel = Kernel {
    mix_piece: 710,
    mix_row: 210,
    check: 63_000,
    check_generation: 28_000,
    check_piece: 430,
    explain_piece: 3_500,
    ..AVX2
};
const PORTABLE_COMPACT: Kernel = Kernel { mix_piece: 1_250, mix_row: 370, ..PORTABLE };

// The client and the disk.
const UPLOAD_CALL: usize = 300_000;
const UPLOAD_PER_KB: usize = 500;
const DISK_PER_KB: usize = 1_000;
/// Copying, and the file system's work in the syncs along the way.
const DISK_CPU_PER_KB: usize = 1_100;
/// Sending a new block to a client, from memory.
const SERVE_PER_KB: usize = 590;

/// One `fdatasync`, beyond the time that its bytes take.
pub(super) const SYNC: Duration = Duration::from_micros(500);
/// A worker's waking up for a job and reporting back.
pub(super) const HAND_OVER: Duration = Duration::from_micros(9);
/// From the moment a sleeping thread has reason to run until it does.
pub(super) const WAKE: Duration = Duration::from_micros(50);

fn nanos(fixed: usize, per_kb: usize, bytes: usize) -> Duration {
    Duration::from_nanos((fixed + per_kb * bytes / 1000) as u64)
}

/// Logs a cost under the name by which `scripts/costs.py` compares it with a real node's.
fn charge(account: &str, cost: Duration) -> Duration {
    if !cost.is_zero() {
        tracing::trace!(account, ns = cost.as_nanos(), "charged");
    }
    cost
}

/// One turn of the packet thread, in which it received so many datagrams and bytes.
pub(super) fn step(datagrams: usize, bytes: usize, single_datagrams: bool) -> Duration {
    let each = if single_datagrams { RECEIVE + RECEIVE_SINGLY } else { RECEIVE };
    charge("turns", nanos(STEP, 0, 0))
        + charge("receiving", nanos(datagrams * each, RECEIVE_PER_KB, bytes))
}

impl Kernel {
    /// The costs on a processor whose best kernel is the `ceiling`, whichever processor runs the simulation.
    pub fn of(ceiling: KernelCeiling, format: Format) -> Self {
        let (dense, compact) = match ceiling {
            KernelCeiling::Portable => (PORTABLE, PORTABLE_COMPACT),
            KernelCeiling::Avx2 => (AVX2, AVX2_COMPACT),
            KernelCeiling::Ifma => (IFMA, IFMA_COMPACT),
        };
        match format {
            Format::Dense => dense,
            _ => compact,
        }
    }

    /// Making a run of `pieces` from so many `rows`.
    pub fn mix(&self, pieces: usize, rows: usize) -> Duration {
        charge("mixing", nanos(pieces * self.mix_piece + rows * self.mix_row, 0, 0))
    }

    pub fn job(&self, work: Work) -> Duration {
        let Work {
            signed,
            signatures,
            decompressed,
            committed,
            checks,
            batch_generations,
            batch_pieces,
            explained,
            decoded,
            sparse,
            parity_from,
            restored,
            hashed,
        } = work;
        let whole = parity_from * self.spares_per_kb
            + restored * self.restore_per_kb
            + hashed * HASH_PER_KB;
        let checking = checks * self.check
            + batch_generations * self.check_generation
            + batch_pieces * self.check_piece
            + explained * self.explain_piece;
        let accounts = [
            ("producing", signed * SIGN + committed * self.commit_piece),
            ("manifests", signatures * CHECK_SIGNATURE + decompressed * self.decompress_point),
            ("checking", checking),
            ("decoding", (decoded - sparse) * self.decode_piece + sparse * self.decode_sparse),
            ("whole-blocks", whole / 1000),
        ];
        accounts.into_iter().map(|(account, ns)| charge(account, nanos(ns, 0, 0))).sum()
    }
}

/// One call that sends so many datagrams and bytes.
pub(super) fn send(datagrams: usize, bytes: usize) -> Duration {
    charge("sending", nanos(SEND_CALL + datagrams * SEND, SEND_PER_KB, bytes))
}

/// A client's publish call, until the node has the whole block.
pub(super) fn upload(bytes: usize) -> Duration {
    nanos(UPLOAD_CALL, UPLOAD_PER_KB, bytes)
}

/// Verifying members' reports on the packet thread.
pub(super) fn reports(count: usize) -> Duration {
    if count == 0 {
        Duration::ZERO
    } else {
        charge("reports", nanos(count * CHECK_SIGNATURE, 0, 0))
    }
}

/// A client's fetching a block, which it does once for each that is delivered.
pub(super) fn serve(bytes: usize) -> Duration {
    charge("client", nanos(0, SERVE_PER_KB, bytes))
}

/// How long the disk takes to read or write, and the CPU time that it costs.
pub(super) fn transfer(bytes: usize) -> (Duration, Duration) {
    (nanos(0, DISK_PER_KB, bytes), charge("disk", nanos(0, DISK_CPU_PER_KB, bytes)))
}
