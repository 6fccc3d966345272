//! The memory in which a thread writes each run of pieces. It is used again, and so stays in the cache.

use std::cell::Cell;

thread_local! {
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// So many bytes, left over from an earlier run. The caller must overwrite them all.
pub(crate) fn take(len: usize) -> Vec<u8> {
    let mut frames = SPARE.take();
    frames.resize(len, 0);
    frames
}

/// Takes back frames that have been sealed, unless the spare buffer is larger.
pub(crate) fn give_back(frames: Vec<u8>) {
    SPARE.set(std::cmp::max_by_key(SPARE.take(), frames, Vec::capacity));
}
