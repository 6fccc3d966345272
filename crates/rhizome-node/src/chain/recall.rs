//! Learning after a start what this node has signed before, since its disk may be old or empty.
//!
//! This is the read phase of a quorum register. The witnesses that answer include one that has
//! stored each confirmed block and is not faulty, so the highest header that they show is at or above
//! every confirmed height. A header proves itself, so a liar can only hide one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rhizome_mesh::{Backend, Height, Mesh, PublicKey, SignedHeader, Time};
use tracing::info;

use super::wire::{History, Nonce, Said};
use super::witnesses::Witnesses;
use crate::NotReady;

const ASK_EVERY: Duration = Duration::from_millis(200);
/// How long after the first answer the node waits for the witnesses beyond a quorum. One of them may have a
/// block that was never confirmed.
const LISTEN_FOR: Duration = Duration::from_secs(1);

pub(super) struct Recall {
    nonce: Nonce,
    /// The witnesses that have answered, each with the heights at which it takes no further block.
    answers: BTreeMap<PublicKey, Vec<RangeInclusive<u64>>>,
    first_answer_at: Time,
    /// This node may have signed every height up to this one before its start.
    highest: Height,
    /// It has signed no other that was confirmed.
    is_over: bool,
    ask_at: Time,
}

impl Recall {
    pub fn new(nonce: Nonce) -> Recall {
        Recall {
            nonce,
            answers: BTreeMap::new(),
            first_answer_at: Time::MAX,
            highest: Height::ZERO,
            is_over: false,
            ask_at: Time::ZERO,
        }
    }

    /// Whether this node knows which heights it may sign.
    pub fn readiness(&self, witnesses: &Witnesses) -> Result<(), NotReady> {
        if !self.is_asking(witnesses) {
            return Ok(());
        }
        let (answered, needed) = (witnesses.count(self.answers.keys()), witnesses.quorums().ask);
        let needed = if answered < needed { needed } else { witnesses.keys().len() };
        Err(NotReady::Witnesses { answered, needed })
    }

    /// Whether this node may have signed a height before, or the witnesses could confirm no block there, as
    /// when a former key of the producer has used it.
    pub fn is_used_up(&self, height: Height, witnesses: &Witnesses) -> bool {
        let has_used =
            |used: &[RangeInclusive<u64>]| used.iter().any(|run| run.contains(&height.0));
        let against = self.answers.iter().filter(|(_, used)| has_used(used));
        let left = witnesses.besides(against.map(|(witness, _)| witness));
        height <= self.highest || left < witnesses.quorums().confirm_again()
    }

    /// How many witnesses must have stored a block at this height.
    pub fn quorum_at(&self, height: Height, witnesses: &Witnesses) -> usize {
        let quorums = witnesses.quorums();
        let is_new = self.is_over && !self.is_used_up(height, witnesses);
        if is_new { quorums.confirm } else { quorums.confirm_again() }
    }

    /// Takes the operator's word in place of the witnesses'.
    pub fn vouch(&mut self, highest: Height) {
        (self.highest, self.is_over) = (self.highest.max(highest), true);
    }

    /// Takes in a witness's first answer to this start's question. One that comes late still counts.
    pub fn handle_history<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        witnesses: &Witnesses,
        (from, nonce, history): (PublicKey, Nonce, History<'_>),
    ) {
        if nonce != self.nonce
            || !witnesses.keys().contains(&from)
            || self.answers.contains_key(&from)
        {
            return;
        }
        if let Ok(header) = SignedHeader::parse(history.header)
            && let height = header.height()
            && height > self.highest
            && mesh.recall_header(now, header)
        {
            self.highest = height;
        }
        self.answers.insert(from, history.runs.into_iter().chain([1..=history.floor]).collect());
        self.first_answer_at = self.first_answer_at.min(now);
        self.conclude(now, witnesses);
    }

    /// Asks the witnesses that have yet to answer.
    pub fn handle_timeout<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        witnesses: &Witnesses,
    ) {
        if now < self.poll_timeout(witnesses) {
            return;
        }
        self.ask_at = now + ASK_EVERY;
        self.conclude(now, witnesses);
        let request = Said::HistoryRequest(self.nonce).to_vec();
        for witness in witnesses.keys().iter().filter(|key| !self.answers.contains_key(key)) {
            mesh.send_message(now, witness, &request);
        }
    }

    pub fn poll_timeout(&self, witnesses: &Witnesses) -> Time {
        if self.is_asking(witnesses) { self.ask_at } else { Time::MAX }
    }

    fn is_asking(&self, witnesses: &Witnesses) -> bool {
        !self.is_over && !witnesses.keys().is_empty()
    }

    fn conclude(&mut self, now: Time, witnesses: &Witnesses) {
        let (answered, all) = (witnesses.count(self.answers.keys()), witnesses.keys().len());
        let has_listened = answered == all || now - self.first_answer_at >= LISTEN_FOR;
        if !self.is_over && answered >= witnesses.quorums().ask && has_listened {
            self.is_over = true;
            info!(
                answered,
                of = all,
                highest = self.highest.0,
                "the witnesses have said what this node has signed"
            );
        }
    }
}
