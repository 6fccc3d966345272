//! The client beside every honest node, in the part of a consensus: when a height is disputed, it
//! makes up its mind for a while, and then asks for the blocks by hash.

use std::collections::{BTreeMap, BTreeSet};

use rhizome_link::Time;
use rhizome_mesh::{Backend, BlockName, Fetched, NoBlock};

use super::record;
use crate::plan::NodeId;
use crate::record::{Answer, Fact, Hash, Record};

pub(super) struct Asker {
    node: NodeId,
    planned: BTreeSet<(Time, BlockName)>,
    asked: BTreeMap<BlockName, Time>,
    pub records: Vec<Record>,
}

impl Asker {
    pub fn new(node: NodeId) -> Self {
        Self { node, planned: BTreeSet::new(), asked: BTreeMap::new(), records: Vec::new() }
    }

    pub fn plan(&mut self, at: Time, name: BlockName) {
        self.planned.insert((at, name));
    }

    pub fn has_more(&self) -> bool {
        !self.planned.is_empty() || !self.asked.is_empty()
    }

    pub fn due(&self) -> Time {
        self.planned.first().map_or(Time::MAX, |&(at, _)| at)
    }

    /// The next block to ask for now.
    pub fn poll(&mut self, now: Time) -> Option<BlockName> {
        let (_, name) = (self.due() <= now).then(|| self.planned.pop_first())??;
        self.asked.entry(name).or_insert(now);
        Some(name)
    }

    pub fn answered<B: Backend>(&mut self, now: Time, Fetched { name, block, .. }: Fetched) {
        let answer = match block {
            Ok(block) if B::matches(&block.chunks, &name.hash) => Answer::Bytes(Hash(name.hash.0)),
            Ok(block) => Answer::Bytes(Hash::of(&block.bytes())),
            Err(NoBlock::NotFound) => Answer::Error(404),
            Err(NoBlock::NotHere | NoBlock::Arriving | NoBlock::Unknown) => Answer::Error(503),
        };
        self.end(now, name, answer);
    }

    /// The node has stopped, or the run is over.
    pub fn fail(&mut self, now: Time) {
        self.planned.clear();
        while let Some(&name) = self.asked.keys().next() {
            self.end(now, name, Answer::Nothing);
        }
    }

    fn end(&mut self, now: Time, name: BlockName, answer: Answer) {
        let Some(began) = self.asked.remove(&name) else { return };
        let (node, height, hash) = (self.node, name.height, Hash(name.hash.0));
        let took_us = (now - began).as_micros() as u64;
        self.records.push(record(
            began,
            Fact::FetchedByHash { node, height: height.0, hash, took_us, answer },
        ));
    }
}
