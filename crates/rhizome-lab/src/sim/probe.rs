//! The client that keeps asking its node whether it is ready, and for the blocks that it lacks.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_mesh::{Height, NotReady};

use super::process::Process;
use super::store::Store;
use super::{LabBackend, record};
use crate::plan::{NodeId, Plan, Role};
use crate::record::{Fact, Record};

/// Readiness changes with the node's steps, which are followed this closely...
const AFTER_STEPS: Duration = Duration::from_millis(2);
/// ...and with time alone.
const AT_REST: Duration = Duration::from_millis(50);
/// This drifts against the blocks' times, so that requests meet every moment of a block's life.
const ASK_EVERY: Duration = Duration::from_millis(730);
/// The client also asks for the blocks that are due within this time.
const AHEAD: Duration = Duration::from_secs(2);
/// A node waits this long for other members to agree that there is no block.
const DENIAL_WITHIN: Duration = Duration::from_secs(3);

pub(super) struct Probe {
    node: NodeId,
    is_on: bool,
    due: Time,
    last: Option<Fact>,
    ask_at: Time,
    /// A request for an absent block makes the node poll other members, which may hide a stale "ready".
    /// So only every second client makes any.
    asks_for_blocks: bool,
    /// The heights for which the node is polling, and since when.
    calls: Vec<(u64, Time)>,
    pub records: Vec<Record>,
}

impl Probe {
    pub fn new(plan: &Plan, node: NodeId) -> Self {
        let is_on = plan.probes && plan.node(node).role == Role::Honest;
        Self {
            node,
            is_on,
            due: Time::ZERO,
            last: None,
            ask_at: Time::ZERO,
            asks_for_blocks: (plan.seed ^ u64::from(node)).is_multiple_of(2),
            calls: Vec::new(),
            records: Vec::new(),
        }
    }

    /// The node starts or resumes, and is asked before it has read a datagram.
    pub fn reopen(&mut self, now: Time) {
        (self.due, self.last, self.ask_at) = (now, None, now);
        self.calls.clear();
    }

    pub fn due(&self) -> Time {
        if self.is_on { self.due } else { Time::MAX }
    }

    /// Whether to ask after a step of the node's.
    pub fn follows_step(&self, now: Time) -> bool {
        self.due() <= now + (AT_REST - AFTER_STEPS)
    }

    /// Whether the client still waits for the node to be ready.
    pub fn waits(&self) -> bool {
        self.is_on && !matches!(self.last, Some(Fact::Probed { not_ready: None, .. }))
    }

    pub fn ask<B: LabBackend>(
        &mut self,
        now: Time,
        process: &mut Process<B>,
        store: &Store,
        plan: &Plan,
    ) {
        self.due = now + AT_REST;
        let (node, not_ready) = (self.node, process.not_ready(now));
        let is_ready = not_ready.is_none();
        let fact = Fact::Probed { node, not_ready, damaged: store.damaged().collect() };
        if self.last.as_ref() != Some(&fact) {
            self.records.push(record(now, self.last.insert(fact).clone()));
        }
        self.end_calls(now, process, store, is_ready);
        if is_ready && now >= self.ask_at && self.asks_for_blocks {
            self.ask_at = now + ASK_EVERY;
            let due = plan.blocks.iter().take_while(|block| Time::ZERO + block.at <= now + AHEAD);
            for height in due.map(|block| block.height) {
                if is_unknown(now, process, store, height) {
                    process.poll_members(now);
                    self.calls.push((height, now));
                }
            }
            self.end_calls(now, process, store, is_ready);
        }
    }

    /// Ends each call when the node's `Denials` would, and records the 404s.
    fn end_calls<B: LabBackend>(
        &mut self,
        now: Time,
        process: &Process<B>,
        store: &Store,
        is_ready: bool,
    ) {
        self.calls.retain(|&(height, began)| {
            if now - began >= DENIAL_WITHIN || !is_unknown(now, process, store, height) {
                return false;
            }
            let absence = process.mesh.is_absent(Height(height), process.clock(began));
            if absence.is_ok() && is_ready {
                let took_us = (now - began).as_micros() as u64;
                let fact = Fact::Denied { node: self.node, height, took_us };
                self.records.push(record(began, fact));
            }
            matches!(absence, Err(NotReady::OutOfTouch { .. }))
        });
    }
}

/// Whether a ready node knows of no block at a height, as `NodeHost::why_not` decides.
fn is_unknown<B: LabBackend>(now: Time, process: &Process<B>, store: &Store, height: u64) -> bool {
    let (ledger, mesh) = (store.ledger(), &process.mesh);
    ledger.first(height).is_none()
        && height > ledger.floor()
        && !mesh.is_closed(Height(height))
        && ledger.signed(height).is_none()
        && !mesh.is_coming(process.clock(now), Height(height))
}
