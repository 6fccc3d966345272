//! The *grapevine*: witnesses sign what they hold, and neighbours pass those [vouchers](Voucher) on.
//!
//! A voucher rides in a datagram that goes anyway, so it keeps a node ready at no cost in datagrams or wake-ups. It
//! answers no poll, so its age has to be shown in another way. A witness's answer to a poll tells its clock, which
//! read that no earlier than the poll was sent. This [`Anchor`] dates each later reading of the same clock. So no
//! two clocks need agree on the time, and their rates need agree only to within [`DRIFT`].
//! `prototypes/vouchers_model.py` searches every order of events.
//!
//! Invariants:
//! - A voucher counts as of no later time than it was signed, however long neighbours hold it back.
//! - A voucher is never firm, so no denial rests on one.
//! - A node passes on only what it has verified, so a false signature convicts the neighbour that sent it.
//! - A node verifies at most two vouchers of a witness in a [`PERIOD`].

use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::slot::{Slot, SlotSet};
use rhizome_multicast::time::STALE_AFTER;
use rhizome_overlay::{PublicKey, Signatures};
use rhizome_wire::spans::Span;
use rhizome_wire::wire::{Digest, Voucher, Vouchers};

use super::WITNESSES_STALE_AFTER;
use super::answer::Answer;
use super::holdings::Holdings;
use super::panel::Panel;
use super::read::{Asker, Read};
use crate::config::Config;
use crate::word::Basis;

/// How often a witness signs. Their turns are spread, so a majority's word is about 2 s old, as a poll's is.
const PERIOD: Duration = Duration::from_millis(2500);
/// If most witnesses' vouchers are older, the node polls them. That leaves it 2 s before its word is stale.
const OVERDUE_AFTER: Duration = Duration::from_secs(3);
/// A witness's clock may gain on this node's by one part in so many. NTP slews by a tenth of that at most.
const DRIFT: u32 = 200;
/// A read of the witnesses goes on until their anchors have so many eighths of the weight. With a bare majority, the
/// word would be as old as the oldest voucher.
const ANCHORED_EIGHTHS: u128 = 7;

/// A witness's clock read `clock` at this node's time `at`, or later.
#[derive(Clone, Copy)]
struct Anchor {
    at: Time,
    clock: u64,
}

impl Anchor {
    /// The earliest time at which the witness's clock can have had this reading. There is none for a reading that
    /// is not after the anchor's, or is of another process, since each starts its clock at a random number.
    fn date(self, clock: u64) -> Option<Time> {
        let since = Duration::from_nanos(clock.wrapping_sub(self.clock));
        (!since.is_zero() && since < WITNESSES_STALE_AFTER)
            .then(|| self.at + (since - since / DRIFT))
    }
}

/// What this node has of one witness.
struct Seat {
    key: PublicKey,
    anchor: Option<Anchor>,
    /// The date of the newest voucher.
    dated: Option<Time>,
    /// That voucher until it is passed on, and the neighbours that have it.
    unsent: Option<(Voucher, SlotSet)>,
}

/// A neighbour has sent a voucher that its witness never signed.
pub(crate) struct Forged;

pub(super) struct Grapevine {
    /// The vouchers, and the same witnesses' answers to polls.
    pub votes: Read,
    /// This node goes by the vouchers between its reads. Otherwise it only passes them on.
    pub stands_in: bool,
    office: Digest,
    /// In the order of the keys.
    seats: Vec<Seat>,
    sign_at: Time,
}

impl Grapevine {
    /// `seed` chooses this node's turn to sign.
    pub fn new(now: Time, witnesses: Panel, seed: u64) -> Grapevine {
        let seat = |key| Seat { key, anchor: None, dated: None, unsent: None };
        Grapevine {
            stands_in: false,
            office: office(&witnesses),
            seats: witnesses.set.keys().map(seat).collect(),
            sign_at: now + Duration::from_nanos(seed % PERIOD.as_nanos() as u64),
            votes: Read::new(now, witnesses),
        }
    }

    pub fn is_of(&self, witnesses: &Panel) -> bool {
        self.office == office(witnesses)
    }

    /// Whether vouchers keep coming and keep this node up to date. If not, it must poll before its word is stale.
    pub fn vouches(&self, now: Time, asker: &Asker) -> bool {
        self.stands_in
            && self.votes.is_answered(now - OVERDUE_AFTER, asker)
            && self.votes.word_since(now - STALE_AFTER, asker).is_some()
    }

    /// Records that a witness's `clock` had a reading after this node had sent it a poll `at` some time.
    pub fn handle_clock(&mut self, witness: PeerId, at: Time, clock: u64) {
        let key = self.votes.panel.key_of(witness);
        if let Some(seat) = self.seats.iter_mut().find(|seat| Some(seat.key) == key)
            && seat.anchor.is_none_or(|anchor| anchor.at < at)
        {
            seat.anchor = Some(Anchor { at, clock });
        }
    }

    /// Whether too few anchors are from `since` or later.
    pub fn lacks_anchors(&self, since: Time) -> bool {
        let weights = self.votes.panel.set.iter().map(|(_, weight)| u128::from(weight));
        let is_anchored = |seat: &Seat| seat.anchor.is_some_and(|anchor| anchor.at >= since);
        let anchored = self.seats.iter().zip(weights).filter(|(seat, _)| is_anchored(seat));
        anchored.map(|(_, weight)| weight).sum::<u128>() * 8
            < self.votes.panel.set.total() * ANCHORED_EIGHTHS
    }

    /// Whether it is this node's turn to [sign](Self::sign).
    pub fn poll_turn(&mut self, now: Time) -> bool {
        let is_due = now >= self.sign_at;
        if is_due {
            // Witnesses that were stalled together must not sign together from then on.
            let late = (now - self.sign_at).as_nanos() % PERIOD.as_nanos();
            self.sign_at = now + (PERIOD - Duration::from_nanos(late as u64));
        }
        is_due
    }

    /// Signs what this node holds, if it has a seat.
    pub fn sign<S: Signatures>(&mut self, config: &Config, clock: u64, held: Vec<Span>) {
        let Config { identity, roster, .. } = config;
        let me = identity.key();
        if let Some((index, seat)) =
            (0..=u8::MAX).zip(&mut self.seats).find(|(_, seat)| seat.key == me)
        {
            let scope = (&roster.network_id(), &self.office);
            let voucher = Voucher::sign::<S>(identity, scope, (index, clock), held);
            seat.unsent = Some((voucher, SlotSet::default()));
        }
    }

    /// Takes in a neighbour's vouchers, as far as they are news and this node can date them.
    pub fn handle_vouchers<S: Signatures>(
        &mut self,
        now: Time,
        (from, vouchers): (Slot, Vouchers),
        (network, asker): (&[u8; 32], &Asker),
        own: &Holdings<'_>,
    ) -> Result<(), Forged> {
        if vouchers.office != self.office {
            return Ok(());
        }
        for voucher in vouchers.all {
            let Some(seat) = self.seats.get_mut(usize::from(voucher.seat)) else { continue };
            if let Some((_, holders)) = seat.unsent.as_mut().filter(|(own, _)| *own == voucher) {
                holders.insert(from);
                continue;
            }
            let is_news = |&date: &Time| {
                date <= now
                    && now - date < STALE_AFTER
                    && seat.dated.is_none_or(|dated| date - dated >= PERIOD / 2)
            };
            let date = seat.anchor.and_then(|anchor| anchor.date(voucher.clock));
            let Some(date) = date.filter(is_news) else { continue };
            if !voucher.is_signed::<S>(&seat.key, (network, &self.office)) {
                return Err(Forged);
            }
            if !asker.cut_off.contains(&seat.key) {
                self.votes.handle_vote(seat.key, Answer::vouched(date, voucher.held.clone()), own);
            }
            (seat.dated, seat.unsent) = (Some(date), Some((voucher, SlotSet::from_iter([from]))));
        }
        Ok(())
    }

    /// The new vouchers, in frames for each of these neighbours. Each goes once, since a dozen neighbours make up
    /// for each other's losses.
    pub fn poll_frames(
        &mut self,
        neighbours: impl Iterator<Item = (Slot, PeerId)>,
    ) -> Vec<(PeerId, Vouchers)> {
        let unsent = Vec::from_iter(self.seats.iter_mut().filter_map(|seat| seat.unsent.take()));
        let mut frames = Vec::<(PeerId, Vouchers)>::new();
        for (slot, peer) in neighbours {
            let mut room = 0;
            for (voucher, _) in unsent.iter().filter(|(_, holders)| !holders.contains(slot)) {
                let len = voucher.encoded_len();
                match frames.last_mut().filter(|_| len <= room) {
                    Some((_, frame)) => frame.all.push(voucher.clone()),
                    None => {
                        frames.push((
                            peer,
                            Vouchers { office: self.office, all: vec![voucher.clone()] },
                        ));
                        room = Vouchers::MAX_LEN;
                    }
                }
                room -= len;
            }
        }
        frames
    }
}

/// Names the witnesses and their epoch, so that two nodes with one digest agree on each seat's key.
fn office(witnesses: &Panel) -> Digest {
    let epoch = if let Basis::Epoch(epoch) = witnesses.basis { epoch } else { Digest::default() };
    let hash = blake3::derive_key("rhizome 1 office", &[epoch, witnesses.set.digest()].concat());
    std::array::from_fn(|at| hash[at])
}
