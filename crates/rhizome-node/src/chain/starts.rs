//! Finding out whether this producer's disk knows of all that its key has signed.
//!
//! A start wins three rounds before it signs. In each it presents a [`Claim`], and wins once a quorum show that very
//! claim. Round 1 presents the saved claim, so an outdated disk stops before it makes one. Round 2 presents the next
//! number, which chooses among copies of one disk. Round 3 puts the winner above the losers' claims.
//!
//! The process is *outdated* once it has proof: another claim of its key with its own number or a higher one, or a
//! header of its key that the disk does not account for. It then signs nothing until the operator gives *the word*:
//! that the key has signed nothing above some height, and that no other process signs with it.
//!
//! Invariants:
//! - A claim is synced before it is presented, and a claim that was heard is never saved as this disk's. So only
//!   another process with this key can make a proof, and a sound disk needs no word.
//! - The word is synced with the claim that it covers, and covers no later one. So a restart goes on taking over.
//!
//! `journal/numbered-starts.md` says what breaks without each rule.

use std::collections::BTreeSet;

use rhizome_mesh::time::SAVE_EVERY;
use rhizome_mesh::{Header, Height, PublicKey, Time};
use tracing::warn;

use super::claim::{Claim, Nonce};
use crate::store::{Accounts, Start};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    First,
    Second,
    Third,
    Won,
    Outdated,
}

pub(super) struct Starts {
    nonce: Nonce,
    stage: Stage,
    claim: Claim,
    /// The highest claim of this key that the process knows.
    seen: Claim,
    /// The witnesses that have shown `claim` in this round and epoch.
    votes: BTreeSet<PublicKey>,
    /// The word has begun these rounds, so it accounts for any header.
    is_taking_over: bool,
    /// The host has given its word before the first round could show a claim, so the word covers those that it shows.
    has_early_word: bool,
    /// The word lets the process sign before it has won.
    is_overridden: bool,
    /// The highest height that this process may have signed.
    signed_here: Height,
    /// What the disk may have signed before the start.
    accounts: Accounts,
    /// What the log is to say, what it says, and whether the disk is writing.
    record: Start,
    synced: Start,
    is_saving: bool,
    paused_until: Time,
}

impl Starts {
    pub fn new(nonce: Nonce, saved: Start, accounts: Accounts) -> Starts {
        let covered = saved.covered.filter(|_| !saved.is_outdated);
        let (number, saved_nonce) = covered.unwrap_or((saved.number, saved.nonce));
        let claim = Claim { number, nonce: saved_nonce };
        Starts {
            nonce,
            stage: if saved.is_outdated { Stage::Outdated } else { Stage::First },
            claim,
            seen: claim,
            votes: BTreeSet::new(),
            is_taking_over: covered.is_some(),
            has_early_word: false,
            is_overridden: false,
            signed_here: Height::ZERO,
            accounts,
            record: saved,
            synced: saved,
            is_saving: false,
            paused_until: Time::ZERO,
        }
    }

    pub fn may_sign(&self) -> bool {
        self.stage == Stage::Won || self.is_overridden
    }

    /// Whether a witness that shows a claim whose number has these low bits knows of no later start. Until its rounds are won, a
    /// process shares its number with every copy of its disk.
    pub fn has_won_with(&self, number: u16) -> bool {
        self.stage == Stage::Won && self.claim.number as u16 == number
    }

    pub fn is_outdated(&self) -> bool {
        self.stage == Stage::Outdated
    }

    /// The number of the key's newest start, or 0 while the rounds have yet to show it.
    pub fn newest(&self) -> u64 {
        if self.is_in_a_round() { 0 } else { self.seen.number }
    }

    pub fn is_in_a_round(&self) -> bool {
        !matches!(self.stage, Stage::Won | Stage::Outdated)
    }

    /// The operator has said that heights up to this one may have been signed.
    pub fn word(&self) -> Height {
        Height(self.record.word)
    }

    pub fn is_word_synced(&self) -> bool {
        let word = |start: Start| (start.word, start.covered);
        word(self.record) == word(self.synced) && !self.is_saving
    }

    /// The claim of the present round, unless that waits for the disk.
    pub fn presented(&self) -> Option<Claim> {
        let synced = Claim { number: self.synced.number, nonce: self.synced.nonce };
        let may_leave = self.stage == Stage::First || self.claim == synced;
        (self.is_in_a_round() && may_leave).then_some(self.claim)
    }

    pub fn has_voted(&self, witness: &PublicKey) -> bool {
        self.votes.contains(witness)
    }

    /// Whether a claim would change anything, and so is worth a check of its signature.
    pub fn is_news(&self, claim: Claim) -> bool {
        if self.is_outdated() {
            return claim.number > self.seen.number;
        }
        claim.number >= self.claim.number && !self.is_own(claim)
    }

    /// Takes in a claim that this key has signed.
    pub fn handle_claim(&mut self, claim: Claim) {
        if self.is_news(claim) {
            self.seen = self.seen.max(claim);
            if self.has_early_word {
                self.take_over();
            } else {
                self.stop("another process has started with this node's key");
            }
        }
    }

    /// Takes in a header that this key or its signer has signed.
    pub fn handle_header(&mut self, header: &Header) {
        let (height, on_disk) = (header.height, Height(self.accounts.under(header.signer)));
        if self.is_taking_over && !self.has_early_word {
            self.record.word = self.record.word.max(height.0);
        } else if height > self.signed_here.max(self.word()).max(on_disk) {
            self.stop("this node's key has signed a block on another disk");
        }
    }

    /// A witness in office shows this claim.
    pub fn handle_vote(&mut self, witness: PublicKey, claim: Claim) {
        if self.presented().is_some() && self.is_own(claim) {
            self.votes.insert(witness);
        }
    }

    pub fn handle_new_epoch(&mut self) {
        self.votes.clear();
    }

    pub fn handle_signing(&mut self, height: Height) {
        self.signed_here = self.signed_here.max(height);
    }

    /// A quorum has voted.
    pub fn win_round(&mut self) {
        self.votes.clear();
        self.has_early_word = false;
        if self.stage == Stage::Third {
            return (self.stage, self.is_taking_over) = (Stage::Won, false);
        }
        self.stage = if self.stage == Stage::First { Stage::Second } else { Stage::Third };
        let (number, nonce) = (self.claim.number.saturating_add(1), self.nonce);
        self.claim = Claim { number, nonce };
        self.seen = self.seen.max(self.claim);
        self.record = Start { number, nonce, covered: None, ..self.record };
    }

    /// Takes the word. A process that takes over waits for its rounds, if a quorum `has_answered` it before.
    pub fn vouch(&mut self, word: Height, has_answered: bool) {
        if self.is_outdated() {
            self.take_over();
        }
        self.is_overridden |= !(self.is_taking_over && has_answered);
        self.record.word = word.0;
    }

    /// The word that was just taken is the host's, from a time in which no witness could be asked.
    pub fn handle_early_word(&mut self) {
        self.has_early_word = self.stage == Stage::First;
    }

    /// Takes the word at a producer that asks no witnesses, and so wins no rounds.
    pub fn vouch_alone(&mut self, word: Height) {
        self.vouch(word, false);
        self.record.covered = None;
    }

    /// The record for the log, if it has changed. The next comes only after [`handle_saved`](Self::handle_saved).
    pub fn poll_save(&mut self, now: Time) -> Option<Start> {
        let is_due = self.poll_timeout() <= now;
        self.is_saving |= is_due;
        is_due.then_some(self.record)
    }

    pub fn handle_saved(&mut self, now: Time, record: Start, saved: bool) {
        self.is_saving = false;
        if saved {
            self.synced = record;
        } else {
            self.paused_until = now + SAVE_EVERY;
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_saving || self.record == self.synced { Time::MAX } else { self.paused_until }
    }

    /// Rivals may have left claims with one number at different witnesses. The word covers them all.
    fn is_own(&self, claim: Claim) -> bool {
        let is_adopted = self.is_taking_over && self.stage == Stage::First;
        claim == self.claim || is_adopted && claim.number == self.claim.number
    }

    /// Begins the rounds anew, with the highest claim of this key.
    fn take_over(&mut self) {
        (self.stage, self.claim, self.is_taking_over) = (Stage::First, self.seen, true);
        self.votes.clear();
        self.record.is_outdated = false;
        self.record.covered = Some((self.seen.number, self.seen.nonce));
    }

    fn stop(&mut self, proof: &str) {
        if !self.is_outdated() {
            warn!("the data directory is outdated: {proof}");
        }
        (self.stage, self.is_taking_over, self.is_overridden) = (Stage::Outdated, false, false);
        self.votes.clear();
        self.has_early_word = false;
        (self.record.is_outdated, self.record.covered) = (true, None);
    }
}
