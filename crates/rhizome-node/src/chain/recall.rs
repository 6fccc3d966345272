//! Learning after a start what this node has signed before, since its disk may be old or empty.
//!
//! This is the read phase of a quorum register. Of a quorum in office, over a third of the weight have stored each
//! confirmed block or closed its height. So the highest header that they show is at or above every confirmed height
//! that is still open. A header proves itself, so a liar can only hide one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rhizome_mesh::time::{ASK_AGAIN_AFTER, LISTEN_FOR};
use rhizome_mesh::{Backend, Height, Mesh, PublicKey, SignedHeader, Time};
use tracing::info;

use super::wire::{History, Nonce, Said};
use super::witnesses::{Witnesses, office_of};
use crate::NotReady;

pub(super) struct Recall {
    nonce: Nonce,
    /// The witnesses that have answered in office, each with the heights at which it takes no further block.
    answers: BTreeMap<PublicKey, Vec<RangeInclusive<u64>>>,
    /// This node is a witness in office itself.
    has_a_say: bool,
    /// When the first answer came, or this node found that its own weight needs none.
    listening_since: Time,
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
            has_a_say: false,
            listening_since: Time::MAX,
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
        let has_answered = |witness: &PublicKey| self.answers.contains_key(witness);
        let (answered, needed) = witnesses
            .progress(&has_answered, |votes| witnesses.have_answered(votes, self.has_a_say));
        let needed = if answered < needed { needed } else { witnesses.others().count() };
        Err(NotReady::Witnesses { answered, needed })
    }

    /// Whether this node may have signed a height before, or the witnesses could confirm no block there, as
    /// when a former key of the producer has used it.
    pub fn is_used_up(&self, height: Height, witnesses: &Witnesses) -> bool {
        let is_free = |witness: &PublicKey| {
            let mut used = self.answers.get(witness).into_iter().flatten();
            !used.any(|run| run.contains(&height.0))
        };
        let is_refused = self.answers.keys().any(|witness| !is_free(witness))
            && !witnesses.have_answered(&is_free, true);
        height <= self.highest || is_refused
    }

    /// Whether this node may have given a receipt at this height that its disk does not show.
    pub fn may_have_used(&self, height: Height, witnesses: &Witnesses) -> bool {
        !self.is_over || self.is_used_up(height, witnesses)
    }

    /// Forgets the answers of an epoch that has ended before enough had come.
    pub fn handle_new_epoch(&mut self) {
        if !self.is_over {
            (self.answers, self.has_a_say, self.listening_since) =
                (BTreeMap::new(), false, Time::MAX);
        }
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
        if nonce != self.nonce || !witnesses.contains(&from) || self.answers.contains_key(&from) {
            return;
        }
        if let Ok(header) = SignedHeader::parse(history.header)
            && let height = header.height()
            && height > self.highest
            && mesh.recall_header(now, header)
        {
            self.highest = height;
        }
        if !witnesses.are_in(history.office) {
            return mesh.call_roll(now);
        }
        self.answers.insert(from, history.runs.into_iter().chain([1..=history.floor]).collect());
        self.conclude(now, mesh, witnesses);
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
        self.ask_at = now + ASK_AGAIN_AFTER;
        self.conclude(now, mesh, witnesses);
        let request = Said::HistoryRequest(self.nonce, witnesses.epoch()).to_vec();
        for witness in witnesses.others().filter(|key| !self.answers.contains_key(key)) {
            mesh.send_message(now, &witness, &request);
        }
    }

    pub fn poll_timeout(&self, witnesses: &Witnesses) -> Time {
        if self.is_asking(witnesses) { self.ask_at } else { Time::MAX }
    }

    fn is_asking(&self, witnesses: &Witnesses) -> bool {
        !self.is_over && !witnesses.is_off
    }

    fn conclude<B: Backend>(&mut self, now: Time, mesh: &Mesh<B>, witnesses: &Witnesses) {
        self.has_a_say = witnesses.are_in(office_of(mesh));
        let has_answered = |witness: &PublicKey| self.answers.contains_key(witness);
        let others = witnesses.others().filter(|member| witnesses.contains(member));
        let (answered, all) = (others.clone().filter(has_answered).count(), others.count());
        let is_enough = witnesses.have_answered(&has_answered, self.has_a_say);
        if is_enough || !self.answers.is_empty() {
            self.listening_since = self.listening_since.min(now);
        }
        let has_listened = answered == all || now - self.listening_since >= LISTEN_FOR;
        if !self.is_over && has_listened && is_enough {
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
