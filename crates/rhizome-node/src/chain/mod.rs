//! What a chain without [finality](crate::finality) of its own needs of a producer beyond moving its blocks: that it confirms no height twice, and
//! that a confirmed block outlives its disk. No part of this does any I/O.
//!
//! What a producer signs is written ahead to its disk, as a Raft node does with its vote. But that disk may be
//! old or empty at a start. So a quorum of the [`witnesses`] in office give the [`receipts`] for each of its
//! blocks, and a quorum help it to [`recall`] them. Every member answers, but only a witness in office has a say.
//!
//! Invariants, while under a third of the witnesses' weight lies or loses its disk:
//! - No two blocks are confirmed at one height, and none is signed at or below a confirmed one.
//! - A witness that is not faulty has stored each confirmed block.
//!
//! A producer signs nothing that would push an [`unconfirmed`] block out of the window.
//!
//! No witness need know of a block that was never confirmed. So a producer also numbers its [`starts`], and signs nothing
//! on a disk that the witnesses' [`claims`] show to be outdated.

mod askers;
mod claim;
mod claims;
mod pages;
mod prospects;
mod recall;
mod receipts;
mod stability;
mod starts;
mod unconfirmed;
mod wire;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;

use bytes::Bytes;
use rhizome_mesh::wire::Digest;
use rhizome_mesh::{Backend, BlockName, Config, Height, Mesh, Message, PublicKey, Time};
use rhizome_transport::sans_io::check_height;

use self::askers::Askers;
pub(crate) use self::claim::Nonce;
use self::claim::SignedClaim;
use self::claims::Claims;
use self::pages::Pages;
use self::recall::Recall;
pub use self::receipts::Confirmation;
use self::receipts::{Call, MAX_WAITING, Receipts};
use self::stability::{Calms, Moment};
use self::unconfirmed::Unconfirmed;
use self::wire::{CLOSED, DECLINED, Giver, History, KEPT, MAX_RUNS, PRUNED, Said, Seeker};
pub(crate) use self::witnesses::cannot_reach_its_witnesses;
use self::witnesses::{Witnesses, office_of};
use crate::store::{Ledger, Start};
use crate::{Asker, NotReady, PublishError};

/// The blocks of the longest window and tail.
const MAX_WITNESSED: usize = 4096 + 8192;

/// What a witness answers from. No method may wait for the disk.
pub trait Records {
    /// What is durable.
    fn ledger(&self) -> impl Deref<Target = Ledger>;

    /// Whether this block is its height's own or inherited, is durable, and has been written or read whole since the start.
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

/// What a [`Chain`](crate::finality::Chain) needs on the disk.
#[derive(Clone, Debug)]
pub enum Save {
    /// A record for the log. It must not be overtaken by a block that is signed later.
    Start(Start),
    /// The bytes to give [`Chain::new`](crate::finality::Chain::new) after a restart.
    Claims(Bytes),
}

/// One process's part as a producer, if it is one, and as a witness. [`Chain`](crate::finality::Chain) describes the
/// methods that it passes on.
pub(crate) struct Confirmer {
    witnesses: Witnesses,
    recall: Recall,
    claims: Claims,
    pages: Pages,
    /// The waits that clients have begun.
    receipts: Receipts,
    /// The waits for the `unconfirmed` blocks for which no client waits.
    unattended: Receipts,
    unconfirmed: Unconfirmed,
    ended: VecDeque<Confirmation>,
    confirmed: VecDeque<BlockName>,
    /// See [`Confirmation::was_witnessed`].
    witnessed: BTreeSet<BlockName>,
    askers: Askers,
    /// When this process was first cleared to sign each of its newest heights. No receipt for those blocks is older.
    cleared_at: BTreeMap<Height, Moment>,
    calms: Calms,
    /// See [`crate::Config::insists_on_copies`].
    pub(crate) insists_on_copies: bool,
}

impl Confirmer {
    pub fn new(config: &Config, nonce: Nonce, ledger: &Ledger, claims: &[u8]) -> Confirmer {
        let own = config.identity.key();
        let recall = Recall::new(nonce, ledger.start(&own), ledger.accounts(&own));
        let (claims, pages) = (Claims::recover(claims), Pages::new(nonce));
        let witnesses = Witnesses::unknown(config);
        let drawn = u128::from_be_bytes(nonce);
        let [receipts, unattended] = [drawn, drawn >> 64].map(|seed| Receipts::new(seed as u64));
        let unconfirmed = Unconfirmed::after(ledger.newest_confirmed(&config.roster));
        let (ended, confirmed, cleared_at) = Default::default();
        Confirmer {
            witnesses,
            recall,
            claims,
            pages,
            receipts,
            unattended,
            unconfirmed,
            ended,
            confirmed,
            witnessed: BTreeSet::new(),
            askers: Askers::new(drawn as u32),
            cleared_at,
            calms: Calms::default(),
            insists_on_copies: false,
        }
    }

    pub fn unconfirmed(&self) -> usize {
        self.unconfirmed.own_len()
    }

    pub fn readiness(&self) -> Result<(), NotReady> {
        self.recall.readiness(&self.witnesses)
    }

    /// Whether the witnesses have shown that this disk is outdated.
    pub fn is_outdated(&self) -> bool {
        self.recall.starts.is_outdated() && self.readiness().is_ok()
    }

    /// The highest height that this key may have signed before the start, once this process may sign above that.
    pub fn signed_before(&self) -> Option<Height> {
        self.recall.starts.may_sign().then(|| self.recall.highest().max(self.word()))
    }

    /// Gives up all waits for receipts, and returns the blocks of those that clients have begun.
    pub fn end_all_waits(&mut self) -> impl Iterator<Item = BlockName> + use<> {
        self.unconfirmed = Unconfirmed::default();
        self.unattended.retain(|_| false);
        self.receipts.take_waiting()
    }

    /// Accounts for a block that this process signs while the confirmer is dormant.
    pub fn record_signing(&mut self, height: Height) {
        self.recall.starts.handle_signing(height);
    }

    /// Ends the dormancy. The host's last word goes on counting.
    pub fn wake<B: Backend>(&mut self, mesh: &mut Mesh<B>) {
        if let Some(highest) = mesh.highest_signed() {
            mesh.set_highest_signed(None);
            self.vouch(mesh, highest);
            self.recall.starts.handle_early_word();
        }
    }

    pub fn vouch<B: Backend>(&mut self, mesh: &mut Mesh<B>, highest: Height) {
        self.follow_roster(mesh);
        self.recall.vouch(highest, &self.witnesses);
        mesh.set_word(self.word());
    }

    pub fn word(&self) -> Height {
        self.recall.starts.word()
    }

    /// Whether a restart would still know the last word.
    pub fn is_word_synced(&self) -> bool {
        self.recall.starts.is_word_synced()
    }

    pub fn poll_save(&mut self, now: Time) -> Option<Save> {
        let start = self.recall.starts.poll_save(now).map(Save::Start);
        start.or_else(|| self.claims.poll_save(now).map(Save::Claims))
    }

    pub fn handle_saved<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        records: &impl Records,
        (save, saved): (Save, bool),
    ) {
        match save {
            Save::Start(start) => self.recall.handle_saved(now, start, saved),
            Save::Claims(_) => {
                self.claims.handle_saved(now, saved);
                self.send_histories(now, mesh, records);
            }
        }
    }

    pub fn check_signing<B: Backend>(
        &mut self,
        now: Time,
        mesh: &Mesh<B>,
        height: Height,
        may_leap: bool,
    ) -> Result<(), PublishError> {
        self.follow_roster(mesh);
        self.recall.hurry(now);
        mesh.synced(now).map_err(|reason| PublishError::NotReady(reason.into()))?;
        self.readiness().map_err(PublishError::NotReady)?;
        let is_used_up = mesh.is_before_refounding(height)
            || !self.witnesses.is_off && !mesh.may_vouch(height)
            || self.recall.is_used_up(height, &self.witnesses);
        check_height(mesh, height, may_leap, is_used_up)?;
        if self.recall.starts.is_outdated() && mesh.signer_at(height).is_none() {
            Err(PublishError::Outdated)
        } else if !self.witnesses.is_off && self.unconfirmed.forbids(now, mesh, height) {
            Err(PublishError::Busy)
        } else {
            mesh.knows_if_left_behind(now, height)
                .map_err(|reason| PublishError::NotReady(reason.into()))?;
            self.recall.starts.handle_signing(height);
            self.cleared_at.entry(height).or_insert(self.calms.moment(mesh.calm()));
            if self.cleared_at.len() > MAX_WAITING {
                self.cleared_at.pop_first();
            }
            Ok(())
        }
    }

    pub fn asker<B: Backend>(&self, mesh: &Mesh<B>, height: Height) -> Asker {
        let signer = mesh.signer_at(height);
        let (starts, signed) = (&self.recall.starts, self.recall.shown_under(signer).0);
        Asker { start: starts.newest(), signed, is_outdated: starts.is_outdated() }
    }

    pub fn may_have_won<B: Backend>(&self, mesh: &Mesh<B>, height: Height) -> bool {
        let is_anothers = mesh.header(height).is_some_and(|header| {
            let fields = header.fields();
            fields.producer != mesh.config().identity.key() && fields.fits(mesh.roster())
        });
        is_anothers && !self.witnesses.is_off && self.recall.may_have_used(height, &self.witnesses)
    }

    pub fn confirm<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        records: &impl Records,
        name: BlockName,
    ) {
        self.follow_roster(mesh);
        let may_have_used = self.recall.may_have_used(name.height, &self.witnesses);
        let was_confirmed = records.ledger().is_confirmed(name);
        let was_left_behind = mesh.synced(now).is_ok() && mesh.is_left_behind(name.height);
        self.receipts.confirm(
            now,
            mesh,
            &self.witnesses,
            Call {
                name,
                signed_after: self.signed_after(mesh, name),
                may_have_used,
                was_confirmed,
                was_left_behind,
                insists: self.insists_on_copies,
            },
        );
        self.end_waits(now, mesh);
    }

    pub fn poll_confirmation(&mut self) -> Option<Confirmation> {
        self.ended.pop_front()
    }

    pub fn poll_confirmed(&mut self) -> Option<BlockName> {
        self.confirmed.pop_front()
    }

    pub fn handle_stored<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, height: Height) {
        self.follow_roster(mesh);
        self.receipts.end_if_over(now, mesh, &self.witnesses, height);
        self.end_waits(now, mesh);
        self.askers.handle_stored(now, mesh, &self.claims, height);
    }

    pub fn handle_damaged<B: Backend>(&mut self, now: Time, mesh: &Mesh<B>, name: BlockName) {
        self.follow_roster(mesh);
        self.receipts.handle_damaged(now, mesh, &self.witnesses, name);
        self.ended.extend(self.receipts.poll_confirmation());
    }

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
            Some(Said::Receipts(giver, stamp, names)) => {
                self.look_for_twin(mesh, (from, giver.claim), &names);
                self.handle_receipts(now, mesh, (from, giver, stamp), names)
            }
            Some(Said::History(nonce, history)) => {
                let is_in_office = witnesses.are_in(history.office);
                let is_awaited = self.recall.awaits(&from, witnesses);
                self.recall.handle_history(now, mesh, witnesses, (from, nonce, history));
                // The answer names the witness's calm, which spares the first blocks a second round.
                if is_in_office && is_awaited {
                    let seeker = Seeker { epoch: witnesses.epoch(), reads_calms: true };
                    let request = Said::ReceiptsRequest(seeker, None, Vec::new());
                    mesh.send_message(now, &from, &request.to_vec());
                }
            }
            Some(Said::ReceiptsRequest(seeker, stamp, names)) => {
                self.askers.handle_seeker(mesh, from, seeker);
                let receipt = |name: BlockName| match mesh.vouched(name.height) {
                    _ if mesh.rules_out(name) => {
                        let hash = if mesh.has_stored(name) { KEPT } else { CLOSED };
                        Some(BlockName { hash: hash.into(), ..name })
                    }
                    Some(held) => records.vouches_for(held).then_some(held),
                    None if seeker.reads_calms && mesh.is_closed(name.height) => {
                        Some(BlockName { hash: PRUNED.into(), ..name })
                    }
                    None => {
                        mesh.declines(name).then(|| BlockName { hash: DECLINED.into(), ..name })
                    }
                };
                let (mut receipts, mut later) = (Vec::new(), Vec::new());
                for name in names {
                    match receipt(name) {
                        Some(receipt) => receipts.push(receipt),
                        None => later.push(name.height),
                    }
                }
                if !later.is_empty() {
                    self.askers.handle_request(now, message, &later, !receipts.is_empty());
                }
                if !receipts.is_empty() || later.is_empty() {
                    let giver = self.askers.giver(mesh, &self.claims, &from);
                    mesh.reply(now, message, &Said::Receipts(giver, stamp, receipts).to_vec());
                }
            }
            Some(Said::HistoryRequest(nonce, _, claim)) => {
                self.claims.insert::<B>(now, mesh.config(), (from, claim));
                self.claims.handle_question(now, message, nonce);
                self.send_histories(now, mesh, records);
            }
            Some(Said::Page(digest, page)) => self.handle_page(now, mesh, message, (digest, page)),
            Some(Said::PageRead(digest)) => self.pages.handle_digest(&from, digest),
            None => {}
        }
    }

    pub fn handle_timeout<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>) {
        self.follow_roster(mesh);
        self.recall.handle_timeout(now, mesh, &self.witnesses, &mut self.claims);
        mesh.set_recalling(self.readiness().is_err());
        self.receipts.handle_timeout(now, mesh, &self.witnesses);
        self.end_waits(now, mesh);
        self.review_unconfirmed(now, mesh);
        self.askers.handle_timeout(now, mesh, &self.claims);
        self.pages.review(now, mesh, &self.claims);
    }

    pub fn poll_timeout(&self) -> Time {
        self.recall
            .poll_timeout(&self.witnesses)
            .min(self.recall.starts.poll_timeout())
            .min(self.claims.poll_timeout())
            .min(self.receipts.poll_timeout())
            .min(self.askers.poll_timeout())
    }

    pub fn receipt(office: Digest, name: BlockName) -> Vec<u8> {
        let giver = Giver { office, claim: 0, incarnation: 0, calm: Some(0) };
        Said::Receipts(giver, None, vec![name]).to_vec()
    }

    /// A moment at which a block did not exist, if this process has signed it.
    fn signed_after<B: Backend>(&self, mesh: &Mesh<B>, name: BlockName) -> Option<Moment> {
        let header = mesh.header(name.height).filter(|header| header.name() == name)?;
        let is_own = header.fields().producer == mesh.config().identity.key();
        self.cleared_at.get(&name.height).copied().filter(|_| is_own)
    }

    /// Answers the producers whose claims are synced.
    fn send_histories<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        records: &impl Records,
    ) {
        for (question, nonce) in self.claims.take_answerable() {
            let ledger = &*records.ledger();
            let runs = mesh.unusable_heights(MAX_RUNS).into_iter();
            let highest = ledger.highest_in(&question.from, mesh.roster());
            let history = History {
                office: office_of(mesh),
                claim: self.claims.of(&question.from),
                floor: ledger.floor(),
                runs: runs.map(|run| run.start().0..=run.end().0).collect(),
                header: highest.map_or(&[][..], |header| &header.signed),
            };
            mesh.reply(now, &question, &Said::History(nonce, history).to_vec());
        }
    }

    fn handle_page<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        message: &Message,
        (digest, page): (Digest, Vec<(PublicKey, SignedClaim)>),
    ) {
        if !self.pages.allow_page(now, &self.claims, message.from) {
            return;
        }
        let config = mesh.config();
        for (key, claim) in page {
            if !self.claims.insert::<B>(now, config, (key, claim)) {
                return;
            } else if key == config.identity.key() && !self.witnesses.is_off {
                self.recall.handle_claim::<B>(config, &claim);
            }
        }
        self.pages.handle_digest(&message.from, digest);
        let digest = self.pages.digest(&self.claims, mesh.roster());
        mesh.reply(now, message, &Said::PageRead(digest).to_vec());
    }

    /// A witness that has another claim than this process's may also give receipts to a twin. Of three equals, this
    /// process then needs both others.
    fn look_for_twin<B: Backend>(
        &mut self,
        mesh: &Mesh<B>,
        (from, number): (PublicKey, u16),
        names: &[BlockName],
    ) {
        if self.witnesses.contains(&from) && !self.recall.starts.has_won_with(number) {
            for name in names.iter().filter(|name| mesh.signer_at(name.height).is_none()) {
                self.receipts.handle_twin(name.height);
                self.unattended.handle_twin(name.height);
            }
        }
    }

    fn handle_receipts<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        (from, giver, stamp): (PublicKey, Giver, Option<u64>),
        names: Vec<BlockName>,
    ) {
        let office = giver.office;
        if self.witnesses.contains(&from) && !self.witnesses.are_in(office) {
            mesh.call_roll(now);
        }
        self.unconfirmed.handle_receipts(now, &self.witnesses, (from, office), &names);
        let has_a_say = self.witnesses.has_a_say(&from);
        let calm = has_a_say.then(|| self.calms.handle_receipt(from, giver)).flatten();
        for receipts in [&mut self.receipts, &mut self.unattended] {
            receipts.handle_receipts(
                now,
                mesh,
                &self.witnesses,
                (from, giver, calm, stamp),
                &names,
            );
        }
        self.end_waits(now, mesh);
    }

    /// Asks for the receipts of the unconfirmed blocks for which no client waits.
    fn review_unconfirmed<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>) {
        mesh.set_guarding(!self.witnesses.is_off);
        if self.witnesses.is_off {
            return self.unconfirmed = Unconfirmed::default();
        }
        let may_have_used = |height| self.recall.may_have_used(height, &self.witnesses);
        let names = self.unconfirmed.review(now, mesh, &self.witnesses, may_have_used);
        let Some(mut names) = names else { return };
        names.retain(|&name| !self.receipts.is_waiting(name));
        let heights = BTreeSet::from_iter(names.iter().map(|name| name.height));
        self.unattended.retain(|height| heights.contains(&height));
        for name in names {
            let may_have_used = self.recall.may_have_used(name.height, &self.witnesses);
            let call = Call {
                name,
                signed_after: self.signed_after(mesh, name),
                may_have_used,
                was_confirmed: false,
                was_left_behind: false,
                insists: self.insists_on_copies,
            };
            self.unattended.confirm(now, mesh, &self.witnesses, call);
        }
        self.unattended.handle_timeout(now, mesh, &self.witnesses);
        self.end_waits(now, mesh);
    }

    /// Takes the waits that have ended to `unconfirmed`, and those that clients began to the host.
    fn end_waits<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>) {
        let attended = Vec::from_iter(std::iter::from_fn(|| self.receipts.poll_confirmation()));
        self.ended.extend(attended.iter().map(|&ended| Confirmation {
            was_witnessed: self.witnessed.contains(&ended.name()),
            ..ended
        }));
        let unattended = std::iter::from_fn(|| self.unattended.poll_confirmation());
        for ended in unattended.chain(attended) {
            self.confirmed.extend(ended.is_safe().then(|| ended.name()));
            if mesh.header(ended.height).is_some_and(|listed| listed.hash() != ended.hash) {
                continue;
            }
            if ended.is_safe() {
                if !self.witnesses.is_off {
                    mesh.handle_confirmed(ended.height);
                    self.witnessed.insert(ended.name());
                    if self.witnessed.len() > MAX_WITNESSED {
                        self.witnessed.pop_first();
                    }
                }
                self.unconfirmed.handle_confirmed(now, mesh, ended.height);
            } else if ended.is_ruled_out {
                self.unconfirmed.handle_ruled_out(now, mesh, &self.witnesses, ended.height);
            }
        }
    }

    fn follow_roster<B: Backend>(&mut self, mesh: &Mesh<B>) {
        if !self.witnesses.are_of(mesh) {
            let old = std::mem::replace(&mut self.witnesses, Witnesses::of(mesh));
            self.recall.handle_roster(mesh);
            self.calms.retain(|key| self.witnesses.has_a_say(key));
            if old.epoch() != self.witnesses.epoch() {
                self.recall.handle_new_epoch();
            }
        }
    }
}
