//! Learning after a start what this node has signed before, since its disk may be old or empty.
//!
//! This is the read phase of a quorum register. Of a quorum in office, over a third of the weight have stored each
//! confirmed block or closed its height. So the highest header that they show is at or above every confirmed height
//! that is still open. A header proves itself, so a liar can only hide one.
//!
//! The same questions and answers carry the rounds of [`starts`](super::starts), which guard the unconfirmed heights.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rhizome_mesh::time::{ASK_AGAIN_AFTER, LISTEN_FOR};
use rhizome_mesh::{Backend, Config, Height, Mesh, PublicKey, SignedHeader, Time};
use tracing::info;

use super::claim::{Nonce, SignedClaim};
use super::claims::Claims;
use super::starts::Starts;
use super::wire::{History, Said};
use super::witnesses::{Witnesses, office_of};
use crate::NotReady;
use crate::store::{Accounts, Start};

/// At 30 % of random loss each way, one witness leaves so many questions in a row unanswered once in 200 rounds.
const STEADY_TRIES: u32 = 8;
/// The pause between questions while a block waits for the rounds. Each round lasts until its slowest witness has been
/// reached, so under loss the pause is most of its time. This takes a third of a witness's ration.
const HURRIED_PAUSE: Duration = Duration::from_millis(60);
/// The hurry lasts this long after a call or an answer, whichever is older. A refused client calls again each second.
const HURRY_FOR: Duration = Duration::from_secs(2);

pub(super) struct Recall {
    nonce: Nonce,
    pub starts: Starts,
    /// The witnesses that have answered in office, each with the heights at which it takes no further block.
    answers: BTreeMap<PublicKey, Vec<RangeInclusive<u64>>>,
    /// This node is a witness in office itself.
    has_a_say: bool,
    /// When the first answer came, or this node found that its own weight needs none.
    listening_since: Time,
    /// For each of this node's signers, the highest header that a witness has shown.
    shown: BTreeMap<Option<PublicKey>, SignedHeader>,
    /// It has signed no higher one that was confirmed.
    is_over: bool,
    ask_at: Time,
    /// How often the witnesses have been asked in a later round since the last answer.
    unanswered: u32,
    /// When a client last wanted a block signed, and when a witness in office last answered.
    called_at: Option<Time>,
    answered_at: Option<Time>,
}

impl Recall {
    pub fn new(nonce: Nonce, saved: Start, accounts: Accounts) -> Recall {
        Recall {
            nonce,
            starts: Starts::new(nonce, saved, accounts),
            answers: BTreeMap::new(),
            has_a_say: false,
            listening_since: Time::MAX,
            shown: BTreeMap::new(),
            is_over: false,
            ask_at: Time::ZERO,
            unanswered: 0,
            called_at: None,
            answered_at: None,
        }
    }

    /// A client wants a block signed.
    pub fn hurry(&mut self, now: Time) {
        self.called_at = Some(now);
    }

    /// Whether this node knows which heights it may sign, or that it is outdated.
    pub fn readiness(&self, witnesses: &Witnesses) -> Result<(), NotReady> {
        if !self.is_asking(witnesses) || self.starts.may_sign() {
            return Ok(());
        }
        let has_answered = |witness: &PublicKey| self.has_answered(witness);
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
        height <= self.highest().max(self.starts.word()) || is_refused
    }

    /// Whether this node may have given a receipt at this height that its disk does not show.
    pub fn may_have_used(&self, height: Height, witnesses: &Witnesses) -> bool {
        !(self.is_over || self.starts.may_sign()) || self.is_used_up(height, witnesses)
    }

    /// Forgets the answers of an epoch that has ended before enough had come.
    pub fn handle_new_epoch(&mut self) {
        self.starts.handle_new_epoch();
        if !self.is_over {
            (self.answers, self.has_a_say, self.listening_since) =
                (BTreeMap::new(), false, Time::MAX);
        }
    }

    /// Takes the operator's word, which cannot unsay a header.
    pub fn vouch(&mut self, highest: Height, witnesses: &Witnesses) {
        let word = highest.max(self.highest());
        if witnesses.is_off {
            self.starts.vouch_alone(word);
        } else {
            self.starts.vouch(word, self.is_over);
        }
        self.ask_at = Time::ZERO;
    }

    /// Takes in a claim that is said to be of this node's key.
    pub fn handle_claim<B: Backend>(&mut self, config: &Config, signed: &SignedClaim) {
        if self.starts.is_news(signed.claim)
            && signed.is_signed_by::<B>(&config.identity.key(), config)
        {
            self.starts.handle_claim(signed.claim);
        }
    }

    pub fn handle_saved(&mut self, now: Time, record: Start, saved: bool) {
        self.starts.handle_saved(now, record, saved);
        self.ask_at = now;
    }

    /// Takes in a witness's answer to this start's questions. A first one that comes late still counts.
    pub fn handle_history<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        witnesses: &Witnesses,
        (from, nonce, history): (PublicKey, Nonce, History<'_>),
    ) {
        let is_needless = !self.is_asking(witnesses) && self.answers.contains_key(&from);
        if nonce != self.nonce || !witnesses.contains(&from) || is_needless {
            return;
        }
        self.handle_claim::<B>(mesh.config(), &history.claim);
        if let Ok(header) = SignedHeader::parse(history.header)
            && let signer = header.fields().signer
            && self.shown.get(&signer).is_none_or(|shown| header.height() > shown.height())
            && mesh.recall_header(now, header.clone())
        {
            self.starts.handle_header(header.fields());
            self.shown.insert(signer, header);
        }
        if !witnesses.are_in(history.office) {
            return mesh.call_roll(now);
        }
        let used = history.runs.into_iter().chain([1..=history.floor]);
        self.answers.entry(from).or_insert_with(|| used.collect());
        self.starts.handle_vote(from, history.claim.claim);
        (self.unanswered, self.answered_at) = (0, Some(now));
        self.conclude(now, mesh, witnesses);
    }

    /// Asks the witnesses that have yet to answer in this round.
    pub fn handle_timeout<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        witnesses: &Witnesses,
        claims: &mut Claims,
    ) {
        mesh.set_word(self.starts.word());
        // A client may put the bytes of a listed header again, after which the log would account for that header.
        if self.is_asking(witnesses)
            && let Some(header) = mesh.newest_signed().and_then(|height| mesh.header(height))
        {
            self.starts.handle_header(header.fields());
        }
        if now < self.poll_timeout(witnesses) {
            return;
        }
        self.unanswered = self.unanswered.saturating_add(self.is_over.into());
        let is_hurried =
            self.called_at.min(self.answered_at).is_some_and(|at| now - at < HURRY_FOR);
        self.ask_at = now + pause_after(self.unanswered, is_hurried);
        self.conclude(now, mesh, witnesses);
        let claim = match self.starts.presented() {
            Some(claim) => claim.sign::<B>(mesh.config()),
            None if self.is_over => return,
            None => SignedClaim::NONE,
        };
        claims.insert::<B>(now, mesh.config(), (mesh.config().identity.key(), claim));
        let request = Said::HistoryRequest(self.nonce, witnesses.epoch(), claim).to_vec();
        for witness in witnesses.others().filter(|key| !self.has_answered(key)) {
            mesh.send_message(now, &witness, &request);
        }
    }

    pub fn poll_timeout(&self, witnesses: &Witnesses) -> Time {
        if self.is_asking(witnesses) { self.ask_at } else { Time::MAX }
    }

    /// Forgets the headers whose signer the roster has struck out, as a restart would.
    pub fn handle_roster<B: Backend>(&mut self, mesh: &Mesh<B>) {
        self.shown.retain(|_, header| header.fields().producer_in(mesh.roster()).is_some());
    }

    /// The highest height that a witness has shown under a signer's key.
    pub fn shown_under(&self, signer: Option<PublicKey>) -> Height {
        self.shown.get(&signer).map_or(Height::ZERO, SignedHeader::height)
    }

    /// The highest height that a witness has shown.
    pub fn highest(&self) -> Height {
        self.shown.values().map(SignedHeader::height).max().unwrap_or(Height::ZERO)
    }

    /// Whether a witness has been asked, and has yet to answer.
    pub fn awaits(&self, witness: &PublicKey, witnesses: &Witnesses) -> bool {
        self.is_asking(witnesses) && witnesses.contains(witness) && !self.has_answered(witness)
    }

    fn is_asking(&self, witnesses: &Witnesses) -> bool {
        (!self.is_over || self.starts.is_in_a_round()) && !witnesses.is_off
    }

    fn has_answered(&self, witness: &PublicKey) -> bool {
        if self.starts.is_in_a_round() {
            self.starts.has_voted(witness)
        } else {
            self.answers.contains_key(witness)
        }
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
                highest = self.highest().0,
                "the witnesses have said what this node has signed"
            );
        }
        if self.is_over
            && self.starts.presented().is_some()
            && witnesses.have_answered(&|witness| self.starts.has_voted(witness), self.has_a_say)
        {
            self.starts.win_round();
        }
    }
}

/// The pause before the next question. Questions that keep going unanswered may be in step with bursts of loss, so
/// their pauses are then spread by the golden ratio.
fn pause_after(unanswered: u32, is_hurried: bool) -> Duration {
    let pause = if is_hurried { HURRIED_PAUSE } else { ASK_AGAIN_AFTER };
    if unanswered < STEADY_TRIES {
        return pause;
    }
    pause.mul_f64(1.0 - (f64::from(unanswered) * 0.618_034).fract() / 2.0)
}
