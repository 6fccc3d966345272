//! What a chain needs of a producer beyond moving its blocks: that it confirms no height twice, and
//! that a confirmed block outlives its disk. No part of this does any I/O.
//!
//! What a producer signs is written ahead to its disk, as a Raft node does with its vote. But that disk may be
//! old or empty at a start. So a fixed set of [`witnesses`] gives the [`receipts`] for its blocks, and
//! helps it to [`recall`] them, with quorums that overlap. Every member plays the witness's part.
//!
//! Invariants, while no more witnesses are faulty than [`Quorums::faults`]:
//! - No two blocks are confirmed at one height, and none is signed at or below a confirmed one.
//! - A witness that is not faulty has stored each confirmed block.
//!
//! A producer signs nothing that would push an [`unconfirmed`] block out of the window.
//!
//! A block that was never confirmed can be forgotten with the disk, if it has reached no witness that
//! answers. Its height may then be signed again. `docs/witnesses.md` says why no rule can prevent that.

mod recall;
mod receipts;
mod unconfirmed;
mod wire;
mod witnesses;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::{Deref, RangeInclusive};

use rhizome_mesh::{Backend, BlockName, Config, Height, Mesh, Message, PublicKey, Time};

use self::recall::Recall;
pub use self::receipts::Confirmation;
use self::receipts::Receipts;
use self::unconfirmed::Unconfirmed;
use self::wire::{DECLINED, History, MAX_RUNS, Nonce, Said};
pub use self::witnesses::Quorums;
use self::witnesses::Witnesses;
pub(crate) use self::witnesses::lacks_a_public_sentry;
use crate::store::Ledger;
use crate::{Node, NotReady, PublishError};

/// What a witness answers from. No method may wait for the disk.
pub trait Records {
    /// What is durable.
    fn ledger(&self) -> impl Deref<Target = Ledger>;

    /// Whether this block is its height's own, is durable, and has been written or read whole since the start.
    fn vouches_for(&self, name: BlockName) -> bool;
}

/// A disk that exists only in memory has no files that could rot, so the mesh's word for a block is enough.
impl Records for Ledger {
    fn ledger(&self) -> impl Deref<Target = Ledger> {
        self
    }

    fn vouches_for(&self, _: BlockName) -> bool {
        true
    }
}

/// One process's part as a producer, if it is one, and as a witness.
pub struct Chain {
    witnesses: Witnesses,
    recall: Recall,
    /// The waits that clients have begun.
    receipts: Receipts,
    /// The waits for the `unconfirmed` blocks for which no client waits.
    unattended: Receipts,
    unconfirmed: Unconfirmed,
    ended: VecDeque<Confirmation>,
}

impl Chain {
    /// `nonce` must be new at every start.
    pub fn new(config: &Config, nonce: Nonce) -> Chain {
        let (witnesses, recall) = (Witnesses::new(config), Recall::new(nonce));
        let (receipts, unattended, unconfirmed, ended) = Default::default();
        Chain { witnesses, recall, receipts, unattended, unconfirmed, ended }
    }

    /// How many of the blocks that this node has signed are not confirmed, and may yet be.
    pub fn unconfirmed(&self) -> usize {
        self.unconfirmed.own_len()
    }

    /// Whether the witnesses have said what this node has signed before its start.
    pub fn readiness(&self) -> Result<(), NotReady> {
        self.recall.readiness(&self.witnesses)
    }

    /// Takes the operator's word, in place of the witnesses', that this node's key has signed nothing
    /// above a height.
    pub fn vouch<B: Backend>(&mut self, mesh: &mut Mesh<B>, highest: Height) {
        mesh.recall_height(highest);
        self.recall.vouch(highest);
    }

    /// Checks a height for which the mesh knows no header.
    pub fn check_signing<B: Backend>(
        &mut self,
        now: Time,
        mesh: &Mesh<B>,
        height: Height,
        may_leap: bool,
    ) -> Result<(), PublishError> {
        self.follow_roster(mesh);
        mesh.synced(now).map_err(|reason| PublishError::NotReady(reason.into()))?;
        self.readiness().map_err(PublishError::NotReady)?;
        let previous = mesh.step_from(height);
        if height > previous.plus(Node::MAX_STEP) && !may_leap {
            Err(PublishError::Leap { previous })
        } else if Some(height) <= mesh.newest_signed()
            || mesh.is_closed(height)
            || self.recall.is_used_up(height, &self.witnesses)
            || mesh.is_left_behind(height)
        {
            Err(PublishError::TooOld)
        } else if self.has_witnesses() && self.unconfirmed.forbids(now, mesh, height) {
            Err(PublishError::Busy)
        } else {
            Ok(())
        }
    }

    /// Starts to wait until enough other nodes have stored a block. One
    /// [confirmation](Self::poll_confirmation) answers all the calls that were made meanwhile.
    pub fn confirm<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, name: BlockName) {
        self.follow_roster(mesh);
        let quorum = self.recall.quorum_at(name.height, &self.witnesses);
        self.receipts.confirm(now, mesh, &self.witnesses, (name, quorum));
        self.end_waits(now, mesh);
    }

    /// The next wait that has ended, with enough copies or not.
    pub fn poll_confirmation(&mut self) -> Option<Confirmation> {
        self.ended.pop_front()
    }

    /// Sends a receipt to the producer of a block that the disk has synced, if that is a neighbour.
    pub fn handle_stored<B: Backend>(&self, now: Time, mesh: &mut Mesh<B>, height: Height) {
        if let Some(name) = held(mesh, height)
            && let Some(producer) = mesh.header(height).map(|header| header.fields().producer)
            && mesh.sources(now).any(|(neighbour, _)| neighbour == producer)
        {
            mesh.send_message(now, &producer, &Chain::receipt(name));
        }
    }

    /// Ends the wait for a block whose copy here is damaged. Others can get it only if the client
    /// puts it again, which it does once it has its answer.
    pub fn handle_damaged<B: Backend>(&mut self, now: Time, mesh: &Mesh<B>, name: BlockName) {
        self.follow_roster(mesh);
        self.receipts.handle_damaged(now, mesh, &self.witnesses, name);
        self.ended.extend(self.receipts.poll_confirmation());
    }

    /// Answers a producer's question from the `records`, or takes in a witness's answer.
    pub fn handle_message<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        records: &impl Records,
        message: &Message,
    ) {
        self.follow_roster(mesh);
        let (from, witnesses) = (message.from, &self.witnesses);
        match Said::parse(&message.bytes) {
            Some(Said::Receipts(names)) => self.handle_receipts(now, mesh, from, names),
            Some(Said::History(nonce, history)) => {
                self.recall.handle_history(now, mesh, witnesses, (from, nonce, history))
            }
            Some(Said::ReceiptsRequest(names)) => {
                let receipt = |name: BlockName| match held(mesh, name.height) {
                    Some(held) => records.vouches_for(held).then_some(held),
                    None => {
                        mesh.declines(name).then(|| BlockName { hash: DECLINED.into(), ..name })
                    }
                };
                let receipts: Vec<_> = names.into_iter().filter_map(receipt).collect();
                if !receipts.is_empty() {
                    mesh.reply(now, message, &Said::Receipts(receipts).to_vec());
                }
            }
            Some(Said::HistoryRequest(nonce)) => {
                let ledger = &*records.ledger();
                let header = ledger.highest(&from).map_or(&[][..], |header| &header.signed);
                let history = History {
                    floor: ledger.floor(),
                    runs: runs_of(mesh.disowned_heights()),
                    header,
                };
                mesh.reply(now, message, &Said::History(nonce, history).to_vec());
            }
            None => {}
        }
    }

    /// Asks again what has not been answered, and ends the waits that are over.
    pub fn handle_timeout<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>) {
        self.follow_roster(mesh);
        self.recall.handle_timeout(now, mesh, &self.witnesses);
        self.receipts.handle_timeout(now, mesh, &self.witnesses);
        self.end_waits(now, mesh);
        self.review_unconfirmed(now, mesh);
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next needed.
    pub fn poll_timeout(&self) -> Time {
        self.recall.poll_timeout(&self.witnesses).min(self.receipts.poll_timeout())
    }

    /// The message that says that its sender has this block synced.
    pub fn receipt(name: BlockName) -> Vec<u8> {
        Said::Receipts(vec![name]).to_vec()
    }

    /// A relay has none, and neither has a producer whose `publish_copies` is 0. Its own disk confirms a block.
    fn has_witnesses(&self) -> bool {
        !self.witnesses.keys().is_empty()
    }

    fn handle_receipts<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        from: PublicKey,
        names: Vec<BlockName>,
    ) {
        let (declined, stored): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|name| name.hash == DECLINED.into());
        for receipts in [&mut self.receipts, &mut self.unattended] {
            receipts.handle_receipts(now, mesh, &self.witnesses, (from, stored.clone()));
        }
        self.end_waits(now, mesh);
        for BlockName { height, .. } in declined {
            let quorum = self.recall.quorum_at(height, &self.witnesses);
            if let Some(members) = self.unconfirmed.handle_declined(from, height)
                && self.witnesses.besides(members.iter()) < quorum
            {
                self.unconfirmed.give_up(mesh, height, "its witnesses have pruned or declined it");
            }
        }
    }

    /// Asks for the receipts of the unconfirmed blocks for which no client waits.
    fn review_unconfirmed<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>) {
        if !self.has_witnesses() {
            return self.unconfirmed = Unconfirmed::default();
        }
        let Some(mut names) = self.unconfirmed.review(now, mesh) else { return };
        names.retain(|name| !self.receipts.is_waiting(name.height));
        self.unattended.retain(|height| names.iter().any(|name| name.height == height));
        for name in names {
            let quorum = self.recall.quorum_at(name.height, &self.witnesses);
            self.unattended.confirm(now, mesh, &self.witnesses, (name, quorum));
        }
        self.unattended.handle_timeout(now, mesh, &self.witnesses);
        self.end_waits(now, mesh);
    }

    /// Takes the waits that have ended to `unconfirmed`, and those that clients began to the host.
    fn end_waits<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>) {
        let attended = Vec::from_iter(std::iter::from_fn(|| self.receipts.poll_confirmation()));
        self.ended.extend(&attended);
        let unattended = std::iter::from_fn(|| self.unattended.poll_confirmation());
        for ended in unattended.chain(attended) {
            if ended.is_safe() {
                self.unconfirmed.handle_confirmed(now, mesh, ended.height);
            } else if ended.rival.is_some() {
                self.unconfirmed.give_up(mesh, ended.height, "its witnesses have a rival");
            }
        }
    }

    fn follow_roster<B: Backend>(&mut self, mesh: &Mesh<B>) {
        if !self.witnesses.are_of(mesh.config()) {
            let old = std::mem::replace(&mut self.witnesses, Witnesses::new(mesh.config()));
            let Chain { witnesses, recall, receipts, unattended, .. } = self;
            let quorum_at = |height| recall.quorum_at(height, witnesses);
            receipts.follow_roster(mesh, (&old, witnesses), quorum_at);
            unattended.follow_roster(mesh, (&old, witnesses), quorum_at);
        }
    }
}

/// The one block at a height that this node gives receipts for. A rival that came by hash gets none.
fn held<B: Backend>(mesh: &Mesh<B>, height: Height) -> Option<BlockName> {
    let name = mesh.header(height)?.name();
    (mesh.holds(name) && !mesh.is_skipped(height)).then_some(name)
}

/// At most [`MAX_RUNS`] runs that cover these rising heights. The widest gaps stay open.
fn runs_of(heights: Vec<Height>) -> Vec<RangeInclusive<u64>> {
    let width = |pair: &[Height]| pair[1].0 - pair[0].0;
    let mut gaps: Vec<_> = heights.windows(2).filter(|pair| width(pair) > 1).collect();
    gaps.sort_by_key(|pair| Reverse(width(pair)));
    gaps.truncate(MAX_RUNS - 1);
    let runs = heights.chunk_by(|below, _| gaps.iter().all(|gap| gap[0] != *below));
    runs.map(|run| run[0].0..=run[run.len() - 1].0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_cover_every_height_and_leave_the_widest_gaps_open() {
        let runs = |heights: &[u64]| runs_of(heights.iter().copied().map(Height).collect());
        assert_eq!([runs(&[]), runs(&[1, 2, 3, 7])], [vec![], vec![1..=3, 7..=7]]);
        let sparse = runs(&[2, 4, 6, 8, 10, 12, 14, 16, 18, 20, u64::MAX]);
        assert_eq!(sparse[5..], [12..=12, 14..=20, u64::MAX..=u64::MAX]);
    }
}
