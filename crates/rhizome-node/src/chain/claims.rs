//! Keeping each producer's highest [claim](super::claim), which exposes its outdated disks.
//!
//! Invariants:
//! - Only a signed claim with a higher number replaces one. So of two with one number, the first stays.
//! - A witness shows a producer only a claim that its disk has synced.
//! - No epoch or roster clears a claim, since a key may return.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use bytes::Bytes;
use rhizome_mesh::time::SAVE_EVERY;
use rhizome_mesh::{Backend, Config, Message, PublicKey, Roster, Time};

use super::claim::{Nonce, SignedClaim};
use crate::store::MAX_CLAIMS_LEN;

/// At this many claims, those of former members are dropped.
const MAX_CLAIMS: usize = MAX_CLAIMS_LEN / (size_of::<PublicKey>() + SignedClaim::LEN);
const _: () = assert!(MAX_CLAIMS > Roster::MAX_MEMBERS);
/// The least time between the beginnings of two writes, however often producers ask.
const PAUSE: Duration = Duration::from_millis(50);

struct Kept {
    signed: SignedClaim,
    /// The value of [`Claims::version`] once this claim had come.
    version: u64,
}

#[derive(Default)]
pub(super) struct Claims {
    highest: BTreeMap<PublicKey, Kept>,
    /// Counts the changes since the start.
    version: u64,
    synced: u64,
    /// The version that the disk is writing.
    saving: Option<u64>,
    save_at: Option<Time>,
    paused_until: Time,
    /// The newest question of each producer whose claim is not synced yet.
    questions: BTreeMap<PublicKey, (Message, Nonce)>,
}

impl Claims {
    /// `saved` are the bytes of the last [`poll_save`](Self::poll_save) that the disk has.
    pub fn recover(saved: &[u8]) -> Claims {
        let list = SignedClaim::parse_list(saved).unwrap_or_default().into_iter();
        let highest = list.map(|(key, signed)| (key, Kept { signed, version: 0 })).collect();
        Claims { highest, ..Claims::default() }
    }

    pub fn of(&self, key: &PublicKey) -> SignedClaim {
        self.highest.get(key).map_or(SignedClaim::NONE, |kept| kept.signed)
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Each key that has a claim, with the claim's version. They go round from the first key after `last`.
    pub fn keys_after(&self, last: PublicKey) -> impl Iterator<Item = (PublicKey, u64)> {
        let later = self.highest.range((Excluded(last), Unbounded));
        later.chain(self.highest.range(..=last)).map(|(key, kept)| (*key, kept.version))
    }

    /// Keeps a member's claim if it is news. Returns `false` if it would be, but is forged.
    pub fn insert<B: Backend>(
        &mut self,
        now: Time,
        config: &Config,
        (key, signed): (PublicKey, SignedClaim),
    ) -> bool {
        let is_member = |key: &PublicKey| config.roster.find(key).is_some();
        if signed.claim.number <= self.of(&key).claim.number || !is_member(&key) {
            return true;
        } else if !signed.is_signed_by::<B>(&key, config) {
            return false;
        }
        if self.highest.len() >= MAX_CLAIMS {
            self.highest.retain(|key, _| is_member(key));
        }
        self.version += 1;
        self.highest.insert(key, Kept { signed, version: self.version });
        self.save_at.get_or_insert(now + SAVE_EVERY);
        true
    }

    /// Keeps a producer's question for [`take_answerable`](Self::take_answerable).
    pub fn handle_question(&mut self, now: Time, question: &Message, nonce: Nonce) {
        let begun = self.saving.unwrap_or(self.synced);
        if self.highest.get(&question.from).is_some_and(|kept| kept.version > begun) {
            self.save_at = Some(now);
        }
        self.questions.insert(question.from, (Message { bytes: Bytes::new(), ..*question }, nonce));
    }

    /// The questions whose askers' claims are synced.
    pub fn take_answerable(&mut self) -> Vec<(Message, Nonce)> {
        let is_synced = |key: &PublicKey, _: &mut _| {
            self.highest.get(key).is_none_or(|kept| kept.version <= self.synced)
        };
        self.questions.extract_if(.., is_synced).map(|(_, question)| question).collect()
    }

    /// All claims, if a write is due. The next comes only after [`handle_saved`](Self::handle_saved).
    pub fn poll_save(&mut self, now: Time) -> Option<Bytes> {
        if now < self.poll_timeout() {
            return None;
        }
        (self.saving, self.save_at, self.paused_until) = (Some(self.version), None, now + PAUSE);
        let mut bytes = Vec::new();
        SignedClaim::put_list(
            &mut bytes,
            self.highest.iter().map(|(key, kept)| (*key, kept.signed)),
        );
        Some(bytes.into())
    }

    pub fn handle_saved(&mut self, now: Time, saved: bool) {
        match self.saving.take() {
            Some(version) if saved => self.synced = version,
            _ => (self.save_at, self.paused_until) = (Some(now), now + SAVE_EVERY),
        }
    }

    pub fn poll_timeout(&self) -> Time {
        let due = self.save_at.filter(|_| self.saving.is_none());
        due.map_or(Time::MAX, |at| at.max(self.paused_until))
    }
}
