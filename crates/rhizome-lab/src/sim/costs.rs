//! What a simulated node pays for its work, in nanoseconds. This is the whole table.
//!
//! `scripts/costs.py` fits the figures to a profile of real relays with AVX-512 IFMA on a shared machine, cold caches
//! included; see `journal/beat.md`. They are charged with and without real cryptography alike.

use std::time::Duration;

use rhizome_mesh::Work;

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
/// Mixing one piece.
const RECODE: usize = 1_100;

// Jobs.
const SIGN: usize = 34_000;
const CHECK_SIGNATURE: usize = 94_000;
const DECOMPRESS_POINT: usize = 1_400;
const COMMIT_PIECE: usize = 4_400;
const CHECK: usize = 52_000;
const CHECK_GENERATION: usize = 23_000;
const CHECK_PIECE: usize = 350;
const EXPLAIN_PIECE: usize = 2_900;
const DECODE_PIECE: usize = 2_700;
const SPARES_PER_KB: usize = 480;
/// With as many generations missing as there are spares. With one it is 250.
const RESTORE_PER_KB: usize = 710;
const HASH_PER_KB: usize = 360;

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

/// One burst, of which `mixed` datagrams are pieces.
pub(super) fn send(datagrams: usize, bytes: usize, mixed: usize) -> Duration {
    charge("sending", nanos(SEND_CALL + datagrams * SEND, SEND_PER_KB, bytes))
        + charge("mixing", nanos(mixed * RECODE, 0, 0))
}

pub(super) fn job(work: Work) -> Duration {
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
        parity_from,
        restored,
        hashed,
    } = work;
    let whole = parity_from * SPARES_PER_KB + restored * RESTORE_PER_KB + hashed * HASH_PER_KB;
    let checking = checks * CHECK
        + batch_generations * CHECK_GENERATION
        + batch_pieces * CHECK_PIECE
        + explained * EXPLAIN_PIECE;
    let accounts = [
        ("producing", signed * SIGN + committed * COMMIT_PIECE),
        ("manifests", signatures * CHECK_SIGNATURE + decompressed * DECOMPRESS_POINT),
        ("checking", checking),
        ("decoding", decoded * DECODE_PIECE),
        ("whole-blocks", whole / 1000),
    ];
    accounts.into_iter().map(|(account, ns)| charge(account, nanos(ns, 0, 0))).sum()
}

/// A client's publish call, until the node has the whole block.
pub(super) fn upload(bytes: usize) -> Duration {
    nanos(UPLOAD_CALL, UPLOAD_PER_KB, bytes)
}

/// A client's fetching a block, which it does once for each that is delivered.
pub(super) fn serve(bytes: usize) -> Duration {
    charge("client", nanos(0, SERVE_PER_KB, bytes))
}

/// How long the disk takes to read or write, and the CPU time that it costs.
pub(super) fn transfer(bytes: usize) -> (Duration, Duration) {
    (nanos(0, DISK_PER_KB, bytes), charge("disk", nanos(0, DISK_CPU_PER_KB, bytes)))
}
