//! Records the links that a node gives up for dead.

use rhizome_link::Time;

use super::record;
use crate::plan::NodeId;
use crate::record::{Fact, Record};

/// Follows one node's list of neighbours.
pub(super) struct Outages {
    node: NodeId,
    neighbours: Vec<NodeId>,
    /// The peers that were lost, and when. They wait here while the node has no neighbour.
    lost: Vec<(NodeId, Time)>,
    pub records: Vec<Record>,
}

impl Outages {
    pub fn new(node: NodeId) -> Self {
        Self { node, neighbours: Vec::new(), lost: Vec::new(), records: Vec::new() }
    }

    /// Takes in a new list. `is_lost` says whether a former neighbour's link died.
    pub fn set_neighbours(
        &mut self,
        now: Time,
        neighbours: Vec<NodeId>,
        is_lost: impl Fn(NodeId) -> bool,
    ) {
        let gone = self.neighbours.iter().filter(|peer| !neighbours.contains(peer));
        self.lost.extend(gone.filter(|&&peer| is_lost(peer)).map(|&peer| (peer, now)));
        if !neighbours.is_empty() {
            self.records.extend(self.lost.drain(..).map(|(peer, at)| {
                let alone_us = (now - at).as_micros() as u64;
                record(at, Fact::LinkDied { node: self.node, peer, alone_us })
            }));
        }
        self.neighbours = neighbours;
    }

    /// Forgets the neighbours of a process that has ended.
    pub fn forget_neighbours(&mut self) {
        self.neighbours.clear();
    }
}
