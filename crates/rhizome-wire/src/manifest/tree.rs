//! The Merkle tree over a group of manifests.
//!
//! A node has 16 bytes, so that a path fits the smallest datagram. A forger needs a second preimage, and each
//! hash is keyed with the header and the node's place, so one try aims at one node. A collision would serve
//! only the producer, which can sign two manifests anyway.

use std::ops::Range;

use crate::header::SignedHeader;

pub(super) type Node = [u8; 16];

/// The bytes of a path in a group of `len` manifests.
pub(super) fn path_bytes(len: usize) -> usize {
    len.next_power_of_two().ilog2() as usize * size_of::<Node>()
}

pub(super) fn leaf(digest: &[u8; 32]) -> Node {
    std::array::from_fn(|i| digest[i])
}

/// Consecutive generations of one block, whose manifests share a signature.
pub(super) struct Group<'a> {
    pub header: &'a SignedHeader,
    pub generations: Range<usize>,
}

impl Group<'_> {
    /// The root that a path leads to from the leaf at `position`.
    pub fn climb(&self, position: usize, mut node: Node, path: &[u8]) -> Node {
        let mut place = self.generations.len().next_power_of_two() + position;
        for &sibling in path.as_chunks().0 {
            let pair = if place.is_multiple_of(2) { [node, sibling] } else { [sibling, node] };
            place /= 2;
            node = self.join(place, pair);
        }
        node
    }

    /// What the producer signs for the group with this root.
    pub fn digest(&self, root: Node) -> [u8; 32] {
        blake3::Hasher::new()
            .update(b"rhizome 1 group")
            .update(self.header.anchor())
            .update(&self.label(0))
            .update(&root)
            .finalize()
            .into()
    }

    fn join(&self, place: usize, pair: [Node; 2]) -> Node {
        let mut input = [0; 36];
        input[..4].copy_from_slice(&self.label(place));
        input[4..].copy_from_slice(pair.as_flattened());
        leaf(blake3::keyed_hash(self.header.anchor(), &input).as_bytes())
    }

    fn label(&self, place: usize) -> [u8; 4] {
        let [high, low] = (self.generations.start as u16).to_be_bytes();
        [high, low, self.generations.len() as u8, place as u8]
    }
}

/// All nodes of a group's tree. The root has place 1, and the children of place `n` have `2n` and `2n + 1`.
pub(super) struct Tree(Vec<Node>);

impl Tree {
    /// Builds the tree over the digests of the group's manifests. Leaves of zeros fill it up.
    pub fn new(group: &Group, digests: &[[u8; 32]]) -> Tree {
        let width = group.generations.len().next_power_of_two();
        let mut nodes = vec![Node::default(); 2 * width];
        for (node, digest) in nodes[width..].iter_mut().zip(digests) {
            *node = leaf(digest);
        }
        for place in (1..width).rev() {
            nodes[place] = group.join(place, [nodes[2 * place], nodes[2 * place + 1]]);
        }
        Tree(nodes)
    }

    pub fn root(&self) -> Node {
        self.0[1]
    }

    /// The siblings from a leaf upwards.
    pub fn path(&self, position: usize) -> Vec<u8> {
        let place = self.0.len() / 2 + position;
        (0..place.ilog2()).flat_map(|level| self.0[(place >> level) ^ 1]).collect()
    }
}
