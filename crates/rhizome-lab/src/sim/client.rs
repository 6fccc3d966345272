//! The client beside a producer. It has the plan's blocks signed in order, each at its time even if
//! earlier ones are not yet confirmed, and tries again when a call fails.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_node::sans_io::{Confirmation, Part};
use rhizome_node::{PublishError, RETRY_AFTER};

use super::consensus::Consensus;
use super::world::World;
use super::{LabBackend, costs, record};
use crate::plan::{BlockPlan, NodeId, PUBLISH_RETRY, Plan, Role};
use crate::record::{Fact, Hash, Outcome, Record};

pub(super) struct Client {
    /// The blocks that need a call, by height.
    to_do: BTreeMap<u64, BlockPlan>,
    not_before: Time,
    /// The call whose block is not yet signed and saved.
    signing: Option<Call>,
    /// The calls that wait for other nodes' copies.
    confirming: BTreeMap<u64, Call>,
    /// The heights that the producer has saved.
    pub saved: Vec<u64>,
    pub records: Vec<Record>,
}

struct Call {
    block: BlockPlan,
    began: Time,
    hash: Hash,
    /// The bytes on their way to the node, and when they will be there.
    upload: Option<(Time, Bytes)>,
    /// The same for the parts that come before, if the block is streamed.
    parts: VecDeque<(Time, Part)>,
}

impl Client {
    pub fn new(plan: &Plan, node: NodeId, consensus: &Consensus) -> Self {
        // A lab peer has no client, and publishes what it likes.
        let is_own =
            |block: &&BlockPlan| block.producer == node && plan.node(node).role == Role::Honest;
        let blocks = plan.blocks.iter().filter(is_own).filter(|block| !consensus.misses(block));
        Self {
            to_do: blocks.map(|block| (block.height, *block)).collect(),
            not_before: Time::ZERO,
            signing: None,
            confirming: BTreeMap::new(),
            saved: Vec::new(),
            records: Vec::new(),
        }
    }

    pub fn has_more(&self) -> bool {
        !self.to_do.is_empty() || self.signing.is_some() || !self.confirming.is_empty()
    }

    /// The height for `PUT /v1/highest-signed`. The client keeps its bytes, so it stays below the blocks that it will put again.
    pub fn word(&self) -> u64 {
        let calls = self.confirming.values().chain(&self.signing).map(|call| call.block.height);
        let open = calls.chain(self.to_do.keys().copied()).min().unwrap_or(u64::MAX);
        self.saved.iter().copied().filter(|&height| height < open).max().unwrap_or(0)
    }

    /// When the next call begins.
    pub fn due(&self) -> Time {
        let next = self.to_do.values().next().filter(|_| self.signing.is_none());
        next.map_or(Time::MAX, |block| self.not_before.max(Time::ZERO + block.at))
    }

    pub fn begin<B: LabBackend>(&mut self, now: Time, world: &World<B>, consensus: &mut Consensus) {
        self.signing = self.to_do.pop_first().map(|(_, block)| {
            consensus.lead(&block);
            let (bytes, hash) = world.block(&block);
            let parts = world.plan.build.into_iter().flat_map(|build| block.parts(build));
            let parts = VecDeque::from_iter(parts.map(|(built, range)| {
                (now + built + costs::upload(range.len()), world.part(&block, &bytes, range))
            }));
            let whole = parts.back().map_or_else(|| now + costs::upload(block.size), |last| last.0);
            Call { block, began: now, hash, upload: Some((whole, bytes)), parts }
        });
    }

    /// When the node will next have more of the block.
    pub fn upload_due(&self) -> Time {
        let Some(call) = &self.signing else { return Time::MAX };
        let whole = call.upload.as_ref().map_or(Time::MAX, |(arrives, _)| *arrives);
        call.parts.front().map_or(whole, |(arrives, _)| *arrives)
    }

    /// The next part that has reached the node, with its block's height.
    pub fn take_part(&mut self, now: Time) -> Option<(u64, Part)> {
        let call = self.signing.as_mut()?;
        let (_, part) = call.parts.pop_front_if(|(arrives, _)| *arrives <= now)?;
        Some((call.block.height, part))
    }

    pub fn take_upload(&mut self, now: Time) -> Option<(BlockPlan, Hash, Bytes)> {
        let call = self.signing.as_mut()?;
        let (_, bytes) = call.upload.take_if(|(arrives, _)| *arrives <= now)?;
        Some((call.block, call.hash, bytes))
    }

    /// The block is on the producer's disk, so the next call may begin.
    pub fn signed(&mut self, now: Time) {
        if let Some(call) = self.signing.take() {
            self.saved.push(call.block.height);
            self.confirming.insert(call.block.height, call);
            self.not_before = now;
        }
    }

    /// The wait for copies is over.
    pub fn answered(&mut self, now: Time, ended: Confirmation) {
        let height = ended.height.0;
        if let Some(call) = self.confirming.remove(&height) {
            self.not_before = self.not_before.max(now);
            match ended.result() {
                Ok(()) if ended.is_left_to_host => self.end(call, Outcome::Accepted, false),
                Ok(()) => {
                    let node = call.block.producer;
                    self.records.push(record(now, Fact::Confirmed { node, height }));
                    self.end(call, Outcome::Accepted, false);
                }
                Err(PublishError::TooOld | PublishError::Conflict { .. }) => {
                    // No retry can confirm the block, but if this call had it signed, it may be delivered.
                    let is_first = self.saved.iter().filter(|&&saved| saved == height).count() == 1;
                    self.end(
                        call,
                        if is_first { Outcome::Unknown } else { Outcome::Refused },
                        false,
                    )
                }
                Err(_) => self.end(call, Outcome::Unknown, true),
            }
        }
    }

    /// The node would not take the block.
    pub fn refused(&mut self, now: Time, error: PublishError) {
        use PublishError::{Busy, NotReady, Outdated};
        if let Some(call) = self.signing.take() {
            // Like the real client, it pauses only before it repeats a call.
            let pause = match error {
                Busy => Some(RETRY_AFTER),
                NotReady(_) | Outdated => Some(PUBLISH_RETRY),
                _ => None,
            };
            self.not_before = now + pause.unwrap_or_default();
            self.end(call, Outcome::Refused, pause.is_some());
        }
    }

    /// Ends every call in the same way, to be tried again.
    pub fn fail(&mut self, now: Time, outcome: Outcome) {
        let calls = std::mem::take(&mut self.confirming).into_values().chain(self.signing.take());
        for call in calls {
            self.not_before = now + PUBLISH_RETRY;
            self.end(call, outcome, true);
        }
    }

    fn end(&mut self, Call { block, began, hash, .. }: Call, outcome: Outcome, again: bool) {
        let (node, height, size) = (block.producer, block.height, block.size as u64);
        if began > Time::ZERO + block.at {
            self.records.push(record(Time::ZERO + block.at, Fact::Due { height }));
        }
        self.records.push(record(began, Fact::Published { node, height, size, hash, outcome }));
        self.to_do.extend(again.then_some((height, block)));
    }
}
