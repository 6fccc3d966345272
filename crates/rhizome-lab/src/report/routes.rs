//! The ways that generations took, read from the nodes' traces. A node's *sender* of a generation is the neighbour
//! whose piece completed it. Lab peers leave no trace, so a way through one of them is not followed.

use std::collections::{BTreeMap, BTreeSet};

use rhizome_trace::{Event, Stage, Trace};

use crate::record::Fact;

/// A node's public key. Nodes may number followers differently.
type Key = [u8; 32];

/// The sender of each generation of one block at one node.
type Senders = BTreeMap<u16, usize>;

/// One live block. Nodes are numbered in the order in which the traces mention them.
#[derive(Default)]
struct Block {
    producers: BTreeSet<usize>,
    relays: BTreeMap<usize, Senders>,
}

/// A [`Fact::Travelled`] for all the blocks that the nodes gathered live.
pub fn travelled(traces: &[Trace]) -> Fact {
    let (mut completed, mut relayed, mut followed, mut hops) = (0, 0, 0, 0);
    for block in blocks(traces).values() {
        let mut sent_on = BTreeSet::new();
        for senders in block.relays.values() {
            for (&generation, &sender) in senders {
                completed += 1;
                if block.relays.contains_key(&sender) && sent_on.insert((sender, generation)) {
                    relayed += 1;
                }
                if let Some(count) = block.hops(sender, generation) {
                    (followed, hops) = (followed + 1, hops + count);
                }
            }
        }
    }
    Fact::Travelled { completed, relayed, followed, hops }
}

impl Block {
    /// How many hops a generation has made when `sender` passes it on.
    fn hops(&self, sender: usize, generation: u16) -> Option<u64> {
        let upstream = |node: &usize| self.relays.get(node)?.get(&generation).copied();
        // Two nodes can complete a generation with each other's pieces.
        let mut way = std::iter::successors(Some(sender), upstream).take(MAX_HOPS);
        way.position(|node| self.producers.contains(&node)).map(|before| before as u64 + 1)
    }
}

/// A longer way is taken for a loop.
const MAX_HOPS: usize = 64;

fn blocks(traces: &[Trace]) -> BTreeMap<u64, Block> {
    let (mut blocks, mut numbers) = (BTreeMap::<u64, Block>::new(), BTreeMap::<Key, usize>::new());
    for trace in traces {
        let mut number = |key| {
            let next = numbers.len();
            *numbers.entry(key).or_insert(next)
        };
        let known =
            BTreeMap::from_iter(trace.members.iter().map(|member| (member.id, number(member.key))));
        let Some(own) = trace.members.first().map(|member| member.id) else { continue };
        let mut live = BTreeMap::<u64, Senders>::new();
        for record in trace.records().flatten() {
            match record.event {
                Event::Block { height, stage: Stage::Live { producer, .. } } => {
                    blocks.entry(height).or_default().producers.extend(known.get(&producer));
                    if producer != own {
                        live.entry(height).or_default();
                    }
                }
                Event::Completed { height, generation, from, .. } => {
                    if let (Some(senders), Some(&from)) = (live.get_mut(&height), known.get(&from))
                    {
                        senders.entry(generation).or_insert(from);
                    }
                }
                _ => {}
            }
        }
        for (height, senders) in live {
            blocks.entry(height).or_default().relays.entry(known[&own]).or_insert(senders);
        }
    }
    blocks
}
