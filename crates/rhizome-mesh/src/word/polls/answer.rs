//! What one member had when it got a poll.

use rhizome_link::Time;
use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Span, Spans};
use rhizome_wire::wire::{Attestation, Digest, MAX_SPAN_BYTES, Phase, PollAnswer, fitting_spans};

use super::holdings::Listing;
use crate::word::Strength;

/// The most bytes that one span takes.
const LONGEST_SPAN: usize = 20;

#[derive(Clone)]
pub(super) struct Answer {
    /// When the poll was sent, less the age of a pin's answer.
    pub asked_at: Time,
    /// The member had a say when the answer came.
    pub is_vote: bool,
    pub is_settled: bool,
    /// The strongest word that the answer can be a part of.
    pub strength: Strength,
    pub is_cut: bool,
    /// See [`PollAnswer::has_leap`].
    pub has_leap: bool,
    /// If the member follows epochs: its wish, and whether that is in office.
    pub wish: Option<(Digest, bool)>,
    pub floor: Height,
    pub held: Vec<Span>,
    pub used: Vec<Span>,
}

impl Answer {
    /// Another member's answer.
    pub fn received(answer: &PollAnswer, asked_at: Time, is_vote: bool) -> Answer {
        let strength = match answer {
            PollAnswer { is_founding: true, .. } => Strength::Founding,
            PollAnswer { is_sampled: true, .. } => Strength::Sampled,
            PollAnswer { is_firm: false, .. } => Strength::Witnessed,
            PollAnswer { is_firm: true, .. } => Strength::Firm,
        };
        Answer {
            asked_at,
            is_vote,
            is_settled: answer.is_settled,
            strength,
            is_cut: answer.is_cut,
            has_leap: answer.has_leap,
            wish: (answer.post.phase != Phase::Diskless)
                .then_some((answer.post.wish, answer.is_granted)),
            floor: answer.floor,
            held: answer.held.clone(),
            used: answer.used.clone(),
        }
    }

    /// What a member has signed for open followers. Only one that has a vote signs, and its office names the finality.
    pub fn attested(attestation: Attestation, asked_at: Time, strength: Strength) -> Answer {
        let Attestation { is_settled, is_cut, has_leap, floor, held, used, .. } = attestation;
        let (is_vote, wish) = (true, None);
        Answer {
            asked_at,
            is_vote,
            is_settled,
            strength,
            is_cut,
            has_leap,
            wish,
            floor,
            held,
            used,
        }
    }

    /// The answer, unless it had less room than it `needs`.
    pub fn complete(mut self, needs: usize) -> Option<Answer> {
        if len_of(&self.held) + len_of(&self.used) < needs {
            return None;
        }
        // A height that is in both lists must not get two votes.
        if !self.used.is_empty() {
            let [used, held] =
                [&self.used, &self.held].map(|spans| Spans::from_iter(spans.iter().cloned()));
            self.used = used.without(&held).highest_first().collect();
        }
        Some(self)
    }

    /// Orders one member's answers. Of two that are as new, the stronger stands.
    pub fn rank(&self) -> (Time, Strength) {
        (self.asked_at, self.strength)
    }

    /// What a witness's voucher says, as of its date.
    pub fn vouched(date: Time, held: Vec<Span>) -> Answer {
        Answer {
            asked_at: date,
            is_vote: true,
            is_settled: true,
            strength: Strength::Witnessed,
            is_cut: false,
            has_leap: false,
            wish: None,
            floor: Height::ZERO,
            held,
            used: Vec::new(),
        }
    }

    /// This node's own answer. It cannot deny the heights that it has `closed`.
    pub fn own(
        (now, strength): (Time, Strength),
        Listing { held, used, .. }: Listing,
        mut floor: Height,
        closed: &Spans,
    ) -> Answer {
        let mut unsure = used;
        for span in closed.highest_first().take_while(move |span| *span.end() > floor) {
            if *span.start() <= floor.plus(1) {
                floor = *span.end();
            } else {
                unsure.push(span);
            }
        }
        let used = spans::cover(unsure, usize::MAX);
        Answer {
            asked_at: now,
            is_vote: true,
            is_settled: false,
            strength,
            is_cut: false,
            has_leap: false,
            wish: None,
            floor,
            held,
            used,
        }
    }

    /// The floor, unless a poll with more room would have got a lower one.
    pub fn lowest_floor(&self) -> Option<Height> {
        (!self.is_cut || len_of(&self.held) + LONGEST_SPAN > MAX_SPAN_BYTES).then_some(self.floor)
    }

    pub fn listed(&self) -> impl Iterator<Item = Span> {
        self.held.iter().chain(&self.used).cloned()
    }

    /// Makes the answer fit so many bytes. Returns the room that it needs in order to list the heights from `oldest` on.
    pub fn fit(&mut self, room: usize, oldest: Height) -> usize {
        // A floor would stand for old used heights too, but would stop the denial of those between them.
        while fitting_spans(self.used.iter().cloned(), MAX_SPAN_BYTES).0.len() < self.used.len() {
            self.used = spans::cover(self.used.clone(), self.used.len() * 3 / 4);
        }
        let used_len = len_of(&self.used);
        let newest = self.held.partition_point(|span| *span.end() >= oldest);
        let needs = used_len + len_of(&self.held[..newest]);
        let rooms = [room.min(used_len), room.saturating_sub(used_len)];
        for (spans, room) in [&mut self.used, &mut self.held].into_iter().zip(rooms) {
            let fitting = fitting_spans(spans.iter().cloned(), room).0.len();
            if let Some(first_left_out) = spans.get(fitting) {
                (self.floor, self.is_cut) = (self.floor.max(*first_left_out.end()), true);
            }
            spans.truncate(fitting);
        }
        needs
    }
}

fn len_of(spans: &[Span]) -> usize {
    fitting_spans(spans.iter().cloned(), MAX_SPAN_BYTES).1
}
