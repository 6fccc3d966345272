//! A vote as shards. One that fits a datagram is its own only shard, and any other is Reed-Solomon coded.
//!
//! What is cut up is the topic's length in a byte, the topic, and the data.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::vote::{MAX_COMMITTEE, MAX_VOTE_LEN, Topic};

/// A part with this much, inside a relay's packet, fits an IPv6 packet of 1,280 bytes.
const MAX_SHARD_LEN: usize = 960;
const MAX_LEN: usize = 1 + Topic::MAX_LEN + MAX_VOTE_LEN;
/// How many shards a coded vote has for each that it needs. A round at the highest loss repeats none.
const EXPANSION: usize = 4;
/// The IP bytes of a part beside its shard.
const PART_OVERHEAD: usize = 157;
/// How many shards the coded votes that are under way between two members may need together: ten of the longest.
pub const WINDOW: usize = 5 * LEAST_WINDOW;
/// What a receiver keeps of that for each member of a committee, whatever the others make it hold.
pub const LEAST_WINDOW: usize = 2 * MAX_LEN.div_ceil(MAX_SHARD_LEN);
/// About 120 MiB. A hostile third of the largest committee cannot fill it.
const POOL: usize = WINDOW * MAX_COMMITTEE * 3 / 8;

/// How many shards one sender's unfinished votes may need together, if those of all other senders need so many.
/// The `members` of a larger roster share what is kept for a committee.
pub fn window(needed_by_others: usize, members: usize) -> usize {
    let least = LEAST_WINDOW * MAX_COMMITTEE / members.max(MAX_COMMITTEE);
    POOL.saturating_sub(needed_by_others).clamp(least, WINDOW)
}

/// How a vote of some length is cut up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape(usize);

impl Shape {
    pub fn new(len: usize) -> Option<Shape> {
        (1..=MAX_LEN).contains(&len).then_some(Shape(len))
    }

    pub fn of(topic: &Topic, data: &[u8]) -> Option<Shape> {
        (data.len() <= MAX_VOTE_LEN).then_some(Shape(1 + topic.as_str().len() + data.len()))
    }

    pub fn len(self) -> usize {
        self.0
    }

    /// Any so many different shards give the vote.
    pub fn needed(self) -> usize {
        self.0.div_ceil(MAX_SHARD_LEN)
    }

    pub fn is_coded(self) -> bool {
        self.needed() > 1
    }

    pub fn total(self) -> usize {
        if self.is_coded() { EXPANSION * self.needed() } else { 1 }
    }

    pub fn shard_len(self) -> usize {
        self.0.div_ceil(self.needed()).next_multiple_of(2)
    }

    /// The IP bytes of one part.
    pub fn part_cost(self) -> usize {
        self.shard_len() + PART_OVERHEAD
    }
}

/// All the shards of a vote.
pub struct Shards {
    pub shape: Shape,
    bytes: Vec<u8>,
}

impl Shards {
    /// `shape` is [that of](Shape::of) the topic and the data.
    pub fn new(shape: Shape, topic: &Topic, data: &[u8]) -> Shards {
        let (topic, needed) = (topic.as_str().as_bytes(), shape.needed());
        let mut bytes = [&[topic.len() as u8], topic, data].concat();
        bytes.resize(needed * shape.shard_len(), 0);
        if shape.is_coded() {
            let originals = bytes.chunks(shape.shard_len());
            let parity = reed_solomon_simd::encode(needed, shape.total() - needed, originals);
            bytes.extend(parity.expect("the code takes every shape").concat());
        }
        Shards { shape, bytes }
    }

    pub fn get(&self, index: usize) -> &[u8] {
        &self.bytes[index * self.shape.shard_len()..][..self.shape.shard_len()]
    }
}

/// Puts a vote together from as many shards as it needs. `None` if its sender has broken the format.
pub fn restore(shape: Shape, mut shards: BTreeMap<usize, Vec<u8>>) -> Option<(Topic, Bytes)> {
    let (needed, parity) = (shape.needed(), shards.split_off(&shape.needed()));
    if !parity.is_empty() {
        let originals = shards.iter().map(|(&index, shard)| (index, shard));
        let parity = parity.iter().map(|(&index, shard)| (index - needed, shard));
        let restored = reed_solomon_simd::decode(needed, shape.total() - needed, originals, parity);
        shards.extend(restored.ok()?);
    }
    let bytes = Bytes::from(Vec::from_iter(shards.into_values()).concat());
    let (&topic_len, rest) = bytes.get(..shape.len())?.split_first()?;
    let (topic, data) = rest.split_at_checked(topic_len.into())?;
    let topic = str::from_utf8(topic).ok()?.parse().ok()?;
    (data.len() <= MAX_VOTE_LEN).then(|| (topic, bytes.slice_ref(data)))
}
