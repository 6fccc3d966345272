//! BLAKE3 of a block that is held in chunks. The hash is a tree, so threads can share it by subtrees.

use std::ops::Range;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use blake3::{Hash, Hasher};
use bytes::Bytes;
use rhizome_codec::Part;

/// BLAKE3 fills its vectors only with whole subtrees, which a generation's odd length cuts up.
const SUBTREE: usize = 64 << 10;
/// A part is a row of *branches*: subtrees of this length.
const BRANCH: usize = 16 * SUBTREE;

pub(super) fn whole(chunks: &[Bytes]) -> Hash {
    absorb(chunks, 0..usize::MAX).finalize()
}

/// The hashes of one part's branches.
pub(super) fn branches(chunks: &[Bytes], part: Part) -> Vec<ChainingValue> {
    let count = chunks.iter().map(Bytes::len).sum::<usize>().div_ceil(BRANCH);
    let hash = |index| absorb(chunks, index * BRANCH..(index + 1) * BRANCH).finalize_non_root();
    part.of(count).map(hash).collect()
}

/// The same as [`whole`], from all the [`branches`] of the chunks.
pub(super) fn join(chunks: &[Bytes], branches: &[ChainingValue]) -> Hash {
    match halves(branches) {
        Some([left, right]) => hazmat::merge_subtrees_root(&left, &right, Mode::Hash),
        None => whole(chunks),
    }
}

/// The two children of the node above these branches, if there are several.
fn halves(branches: &[ChainingValue]) -> Option<[ChainingValue; 2]> {
    let (left, right) = branches.split_at(1 << branches.len().checked_sub(1)?.checked_ilog2()?);
    let merge = |[left, right]: [_; 2]| hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash);
    Some([left, right].map(|half| halves(half).map_or(half[0], merge)))
}

fn absorb(chunks: &[Bytes], bytes: Range<usize>) -> Hasher {
    let (mut hasher, mut subtree) = (Hasher::new(), Vec::with_capacity(SUBTREE));
    hasher.set_input_offset(bytes.start as u64);
    let mut offset = 0;
    for chunk in chunks {
        let within = |at: usize| at.saturating_sub(offset).min(chunk.len());
        let mut rest = &chunk[within(bytes.start)..within(bytes.end)];
        offset += chunk.len();
        while !rest.is_empty() {
            let part;
            (part, rest) = rest.split_at(rest.len().min(SUBTREE - subtree.len()));
            subtree.extend_from_slice(part);
            if subtree.len() == SUBTREE {
                hasher.update(&subtree);
                subtree.clear();
            }
        }
    }
    hasher.update(&subtree);
    hasher
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hash_is_the_same_whole_and_in_parts() {
        let block = Bytes::from_iter((0..13 * BRANCH + 5).map(|at| (at % 251) as u8));
        for len in [1, BRANCH, BRANCH + 1, 2 * BRANCH, 3 * BRANCH - 1, 8 * BRANCH, block.len()] {
            let chunks = Vec::from_iter(block[..len].chunks(42_336).map(|it| block.slice_ref(it)));
            let parts = (0..6).flat_map(|index| branches(&chunks, Part { index, count: 6 }));
            let joined = join(&chunks, &Vec::from_iter(parts));
            assert_eq!([whole(&chunks), joined], [blake3::hash(&block[..len]); 2], "{len}");
        }
    }
}
