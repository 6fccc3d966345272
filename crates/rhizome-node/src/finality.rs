//! The seam at which a node's witnesses are left out.
//!
//! Under [`Finality::Host`] the [`Confirmer`] is dormant: it gets no message and no timeout, so it asks nobody, answers
//! nobody and records nothing. To the witnesses of other nodes, this node is then simply down. That is why a roster can
//! change its finality in either direction without a restart.

use std::collections::VecDeque;

use rhizome_mesh::wire::Digest;
use rhizome_mesh::{Backend, BlockName, Config, Finality, Height, Mesh, Message, Time};
use rhizome_transport::sans_io::check_hosted_height;

use crate::chain::{Confirmation, Confirmer, Nonce, Records, Save};
use crate::store::Ledger;
use crate::{Asker, NotReady, PublishError};

/// What a node may sign, and what it tells the client of a signed block. It does no I/O.
pub struct Chain {
    confirmer: Confirmer,
    /// That of the roster which the last call has seen.
    finality: Finality,
    /// The answers for blocks that nobody is asked to confirm.
    accepted: VecDeque<Confirmation>,
}

impl Chain {
    /// `nonce` must be new at every start. `claims` are the bytes of the last [`Save::Claims`] that the disk has.
    pub fn new(config: &Config, nonce: Nonce, ledger: &Ledger, claims: &[u8]) -> Chain {
        let confirmer = Confirmer::new(config, nonce, ledger, claims);
        Chain { confirmer, finality: config.roster.finality(), accepted: VecDeque::new() }
    }

    /// See [`crate::Config::insists_on_copies`].
    pub(crate) fn insist_on_copies(&mut self, insists: bool) {
        self.confirmer.insists_on_copies = insists;
    }

    /// The confirmer, unless it is dormant.
    fn awake(&self) -> Option<&Confirmer> {
        (self.finality == Finality::Witnesses).then_some(&self.confirmer)
    }

    /// The same under the mesh's roster, which may be new.
    fn follow<B: Backend>(&mut self, mesh: &mut Mesh<B>) -> Option<&mut Confirmer> {
        match (std::mem::replace(&mut self.finality, mesh.roster().finality()), self.finality) {
            (Finality::Witnesses, Finality::Host) => {
                // What the witnesses have said since the start is as good as the host's word.
                mesh.set_highest_signed(self.confirmer.signed_before());
                self.accepted
                    .extend(self.confirmer.end_all_waits().map(Confirmation::left_to_host));
            }
            (Finality::Host, Finality::Witnesses) => self.confirmer.wake(mesh),
            _ => {}
        }
        (self.finality == Finality::Witnesses).then_some(&mut self.confirmer)
    }

    /// How many of the blocks that this node has signed are not confirmed, and may yet be.
    pub fn unconfirmed(&self) -> usize {
        self.awake().map_or(0, Confirmer::unconfirmed)
    }

    /// Whether the witnesses, if there are any, have said what this node has signed before its start.
    pub fn readiness(&self) -> Result<(), NotReady> {
        self.awake().map_or(Ok(()), Confirmer::readiness)
    }

    /// Whether this producer's next block would get [`PublishError::Outdated`].
    pub fn is_outdated<B: Backend>(&self, mesh: &Mesh<B>) -> bool {
        self.awake().map_or(mesh.highest_signed().is_none(), Confirmer::is_outdated)
            && mesh.signs_next_itself()
    }

    /// Takes the word that this node's key has signed nothing above a height, and that no other process signs with it.
    pub fn vouch<B: Backend>(&mut self, mesh: &mut Mesh<B>, highest: Height) {
        match self.follow(mesh) {
            Some(confirmer) => confirmer.vouch(mesh, highest),
            None => mesh.set_highest_signed(Some(highest)),
        }
    }

    /// The height of the operator's last word, or 0. The mesh keeps the host's.
    pub fn word(&self) -> Height {
        self.awake().map_or(Height::ZERO, Confirmer::word)
    }

    /// Whether the disk has the last word, or need not: the host gives its own again after each start.
    pub fn is_word_synced(&self) -> bool {
        self.awake().is_none_or(Confirmer::is_word_synced)
    }

    /// The next thing for the disk to sync. The host answers each with [`handle_saved`](Self::handle_saved).
    pub fn poll_save(&mut self, now: Time) -> Option<Save> {
        self.awake()?;
        self.confirmer.poll_save(now)
    }

    /// The disk has synced something, or has failed to. What failed comes again.
    pub fn handle_saved<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        records: &impl Records,
        outcome: (Save, bool),
    ) {
        self.confirmer.handle_saved(now, mesh, records, outcome);
    }

    /// Checks a height for which the mesh knows no header.
    pub fn check_signing<B: Backend>(
        &mut self,
        now: Time,
        mesh: &Mesh<B>,
        height: Height,
        may_leap: bool,
    ) -> Result<(), PublishError> {
        match self.finality {
            // The next timeout follows the change.
            seen if seen != mesh.roster().finality() => Err(PublishError::Busy),
            Finality::Witnesses => self.confirmer.check_signing(now, mesh, height, may_leap),
            Finality::Host => check_hosted_height(now, mesh, height, may_leap)
                .inspect(|()| self.confirmer.record_signing(height)),
        }
    }

    /// What a remote signer is to be told with the block of a height.
    pub fn asker<B: Backend>(&self, mesh: &Mesh<B>, height: Height) -> Asker {
        if let Some(confirmer) = self.awake() {
            return confirmer.asker(mesh, height);
        }
        let newest = mesh.newest_signed().and_then(|newest| mesh.header(newest));
        let shown = newest.filter(|header| header.fields().signer == mesh.signer_at(height));
        let signed = shown.map_or(0, |header| header.height().0);
        Asker { start: 0, signed, is_outdated: mesh.highest_signed().is_none() }
    }

    /// Whether another producer's block at a height may have lost to one that this node signed before its start. Only
    /// the witnesses can then refuse other bytes.
    pub fn may_have_won<B: Backend>(&self, mesh: &Mesh<B>, height: Height) -> bool {
        self.awake().is_some_and(|confirmer| confirmer.may_have_won(mesh, height))
    }

    /// Starts to wait until enough other nodes have stored a block, if that takes any. One
    /// [confirmation](Self::poll_confirmation) answers all the calls that were made meanwhile.
    pub fn confirm<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        records: &impl Records,
        name: BlockName,
    ) {
        match self.follow(mesh) {
            Some(confirmer) => confirmer.confirm(now, mesh, records, name),
            None => self.accepted.push_back(Confirmation::left_to_host(name)),
        }
    }

    /// The next wait that has ended, with enough copies or not.
    pub fn poll_confirmation(&mut self) -> Option<Confirmation> {
        self.confirmer.poll_confirmation().or_else(|| self.accepted.pop_front())
    }

    /// The next block for the host to record by [`Ledger::confirmation`], whether or not a client has waited for it.
    pub fn poll_confirmed(&mut self) -> Option<BlockName> {
        self.confirmer.poll_confirmed()
    }

    /// Sends the receipts for a block that the disk has synced.
    pub fn handle_stored<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, height: Height) {
        if let Some(confirmer) = self.follow(mesh) {
            confirmer.handle_stored(now, mesh, height);
        }
    }

    /// Ends the wait for a block whose copy here is damaged. Others can get it only if the client
    /// puts it again, which it does once it has its answer.
    pub fn handle_damaged<B: Backend>(&mut self, now: Time, mesh: &Mesh<B>, name: BlockName) {
        if [self.finality, mesh.roster().finality()] == [Finality::Witnesses; 2] {
            self.confirmer.handle_damaged(now, mesh, name);
        }
    }

    /// Answers a producer's question from the `records`, or takes in a witness's answer.
    pub fn handle_message<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        records: &impl Records,
        message: &Message,
    ) {
        if let Some(confirmer) = self.follow(mesh) {
            confirmer.handle_message(now, mesh, records, message);
        }
    }

    /// Asks again what has not been answered, and ends the waits that are over.
    pub fn handle_timeout<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>) {
        match self.follow(mesh) {
            Some(confirmer) => confirmer.handle_timeout(now, mesh),
            // No block waits in the window for receipts.
            None => mesh.set_guarding(false),
        }
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next needed.
    pub fn poll_timeout(&self) -> Time {
        self.awake().map_or(Time::MAX, Confirmer::poll_timeout)
    }

    /// The message that says that its sender has this block synced, is in office in this epoch, is in its first calm, and has no claim.
    pub fn receipt(office: Digest, name: BlockName) -> Vec<u8> {
        Confirmer::receipt(office, name)
    }
}
