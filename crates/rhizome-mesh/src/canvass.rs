//! Learning which blocks may have been confirmed at a height, for a node that goes by its pins.
//!
//! What a pin holds does not show that: it may have stored a loser, or refuse the winner. So the pin asks those whom
//! it goes by, as it does for a [poll](crate::word::polls), and answers with a [`Tally`]: a few *candidates*, besides which a
//! majority held nothing. Each majority has a holder of a confirmed block, so that block is a candidate.
//!
//! Any node canvasses before it denies a block by hash. Those canvasses are kept apart, since a majority will not do
//! for them: they take a quorum.
//!
//! Invariants:
//! - A node that is not asked, and refuses no block, asks nothing.
//! - A tally is never taken for younger than the answers on which it rests, so a circle of pins cannot renew one.
//! - All askers share the answers and one ration of requests, in which they take turns.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::time::STALE_AFTER;
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::wire::{Canvass, Post, Tallies, Tally};

use crate::config::READY_WINDOW;
use crate::survey::pause_after;
use crate::word::polls::{MAX_HOPS, Polls, Turn};

/// The most heights that are kept for one asker. "Ready" speaks of two windows, in each of two votes.
const MAX_FOR_ONE: usize = 4 * READY_WINDOW;
/// The most full requests for one member in a round. All but one must have been saved up, so that nobody waits for more.
const ROUND: u32 = 4;
/// The wait after a round, for each request that one member got. That is under a third of a member's ration.
const PAUSE_PER_REQUEST: Duration = Duration::from_millis(70);
/// Answers that are this much older than the latest majority's still count. Otherwise a fast member could make a
/// candidate of any block.
const STRAGGLE: Duration = Duration::from_millis(800);

/// What a member has last said of a height.
pub(crate) struct Report {
    pub tally: Tally,
    pub post: Post,
    sent_at: Time,
}

impl Report {
    /// No block but a candidate was confirmed before this time.
    pub fn as_of(&self) -> Time {
        if self.tally.is_final { Time::MAX } else { self.sent_at - self.tally.age }
    }
}

/// One height that somebody wants a tally of.
#[derive(Default)]
struct Question {
    reports: BTreeMap<PeerId, Report>,
    /// Reports are wanted as of this time.
    wanted: Time,
    turn: Turn,
    /// When it was last asked, or first wanted.
    queued_at: Time,
    /// Each member is asked once for each time that is wanted, however many have answered.
    is_asked: bool,
    is_answered: bool,
    /// This node wants the tally for itself.
    is_own: bool,
}

/// What one neighbour has asked about a height.
#[derive(Default)]
struct Asked {
    at: Time,
    /// How often, since the height was last in a round. The most asked goes first, so the turns that the neighbour
    /// gives its own askers hold here too.
    times: u32,
}

#[derive(Default)]
pub(crate) struct Canvasses {
    questions: BTreeMap<Height, Question>,
    /// The heights that each neighbour has asked about.
    askers: BTreeMap<PeerId, BTreeMap<Height, Asked>>,
    is_for_denial: bool,
    /// The reports are those of pins.
    is_second_hand: bool,
    send_at: Time,
    /// The ration is used up to this time.
    spent_until: Time,
}

/// What this node can say of a height itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Own {
    Holds(BlockHash),
    Nothing,
    CannotTell,
}

impl Own {
    fn tally(self, height: Height) -> Tally {
        let held = if let Own::Holds(hash) = self { Some(hash) } else { None };
        let (candidates, is_final) = (Vec::from_iter(held), held.is_some());
        Tally { height, candidates, age: Duration::ZERO, is_final, held }
    }
}

impl Canvasses {
    pub fn for_denials() -> Canvasses {
        Canvasses { is_for_denial: true, ..Canvasses::default() }
    }

    /// The latest time before which this block is known not to have been confirmed, unless the witnesses have pruned it.
    pub fn denied_at(&self, now: Time, name: BlockName, own: Own, polls: &Polls) -> Option<Time> {
        let tally = self.tally(now, name.height, own, polls)?;
        (!tally.candidates.contains(&name.hash)).then(|| now - tally.age)
    }

    /// Asks for reports as of `since`, unless that has been done.
    pub fn want(&mut self, now: Time, height: Height, wanted: (Time, Turn)) {
        self.renew(now, height, wanted, wanted.0).is_own = true;
    }

    /// Asks for reports `as_of` a time, unless that has been done `since` an earlier one. An asker with too few hops
    /// to reach the witnesses must not stand in for one that still waits.
    fn renew(
        &mut self,
        now: Time,
        height: Height,
        (since, turn): (Time, Turn),
        as_of: Time,
    ) -> &mut Question {
        let new = || Question { queued_at: now, wanted: as_of, turn, ..Question::default() };
        let question = self.questions.entry(height).or_insert_with(new);
        let oldest = || question.reports.values().map(Report::as_of).min();
        if question.wanted < since {
            if question.is_asked || question.turn.0 <= turn.0 {
                question.turn = turn;
            }
            (question.wanted, question.is_asked, question.is_answered) = (as_of, false, false);
        } else if self.is_second_hand && question.turn.0 < turn.0 && oldest() < Some(since) {
            (question.turn, question.is_asked) = (turn, false);
        }
        question
    }

    pub fn reports(&self, height: Height) -> impl Iterator<Item = (PeerId, &Report)> + Clone {
        let reports = self.questions.get(&height).into_iter().flat_map(|asked| &asked.reports);
        reports.map(|(&member, report)| (member, report))
    }

    /// Forgets the heights that neither this node nor an asker wants, and the reports that no longer count.
    pub fn handle_upkeep(&mut self, now: Time, is_own: impl Fn(Height) -> bool, polls: &Polls) {
        if std::mem::replace(&mut self.is_second_hand, polls.is_second_hand())
            != self.is_second_hand
        {
            self.questions.clear();
        }
        self.askers.retain(|_, heights| {
            heights.retain(|_, asked| now - asked.at < STALE_AFTER);
            !heights.is_empty()
        });
        self.questions.retain(|height, question| {
            let before = question.reports.len();
            question.reports.retain(|&member, report| polls.has_say(member, &report.post));
            question.is_answered &= question.reports.len() == before;
            question.is_own = is_own(*height);
            question.is_own || self.askers.values().any(|heights| heights.contains_key(height))
        });
    }

    /// The requests that are due. Each pin is asked until it has answered, since its tally excuses only its own votes.
    pub fn poll_round(&mut self, now: Time, polls: &Polls) -> Vec<(PeerId, Canvass)> {
        if now < self.send_at.max(self.spent_until) || self.questions.is_empty() {
            return Vec::new();
        }
        let pause = pause_after(polls.members().count()).max(PAUSE_PER_REQUEST);
        let spent_until = self.spent_until.max(now - pause * (ROUND - 1));
        let room = (0..ROUND).filter(|&saved| spent_until + pause * saved <= now).count();
        let mut due = BTreeMap::<(PeerId, u8), Vec<(Height, Time)>>::new();
        for height in self.in_turn(polls).into_iter().take(room * Canvass::MAX_HEIGHTS) {
            let Some(question) = self.questions.get_mut(&height) else { continue };
            for asked in self.askers.values_mut().filter_map(|heights| heights.get_mut(&height)) {
                asked.times = 0;
            }
            (question.queued_at, question.is_asked) = (now, true);
            for member in polls.members().filter(|&member| question.awaits(member)) {
                let hops = match question.turn {
                    _ if !polls.is_second_hand() => 0,
                    // A pin that waits for this node must not ask in turn, or each would renew the other's wait.
                    (_, asker) if asker == Some(member) => 1,
                    (hops, _) => hops,
                };
                due.entry((member, hops)).or_default().push((height, question.wanted));
            }
        }
        let mut requests = Vec::new();
        for ((member, hops), mut asked) in due {
            // An answer may have no room for the last heights.
            let report = |height: &Height| self.questions[height].reports.get(&member);
            asked.sort_by_key(|(height, _)| report(height).map(|report| report.sent_at));
            for part in asked.chunks(Canvass::MAX_HEIGHTS) {
                let (heights, times): (Vec<_>, Vec<_>) = part.iter().copied().unzip();
                let max_age = now - times.into_iter().fold(Time::ZERO, Time::max);
                let (stamp, is_for_denial) = (polls.stamp(now), self.is_for_denial);
                requests.push((member, Canvass { stamp, hops, max_age, heights, is_for_denial }));
            }
        }
        if let Some(most) = requests.chunk_by(|one, next| one.0 == next.0).map(<[_]>::len).max() {
            let cost = pause_after(requests.len()).max(PAUSE_PER_REQUEST * most as u32);
            (self.send_at, self.spent_until) = (now + cost.min(pause), spent_until + cost);
        }
        requests
    }

    /// The open heights: the first of each asker and of this node, then the second of each, and so on.
    fn in_turn(&mut self, polls: &Polls) -> Vec<Height> {
        let mut open = Vec::from_iter(&mut self.questions);
        open.retain_mut(|(_, question)| {
            question.is_open(Electorate { polls, denies: self.is_for_denial })
        });
        open.sort_by_key(|(_, question)| question.queued_at);
        let own = Vec::from_iter((0..open.len()).filter(|&index| open[index].1.is_own));
        let queues = self.askers.values().map(|asked| {
            let times = |&index: &usize| asked.get(open[index].0).map(|asked| Reverse(asked.times));
            let mut queue = Vec::from_iter((0..open.len()).filter(|index| times(index).is_some()));
            queue.sort_by_cached_key(times);
            queue
        });
        let mut turns =
            Vec::from_iter(queues.chain([own]).flat_map(|queue| queue.into_iter().enumerate()));
        turns.sort_unstable();
        let (heights, mut seen) = (turns.iter().map(|&(_, index)| *open[index].0), BTreeSet::new());
        heights.filter(|&height| seen.insert(height)).collect()
    }

    /// Takes in a member's answer. As with a poll's, one that has just started counts only for another that has.
    pub fn handle_tallies(&mut self, now: Time, from: PeerId, answer: Tallies, polls: &Polls) {
        let (sent_at, post) = (polls.stamped_at(answer.stamp), answer.post);
        let has_caught_up = answer.is_settled || !polls.is_settled() || polls.is_second_hand();
        let is_recent = sent_at <= now && now - sent_at < STALE_AFTER;
        if !(is_recent && has_caught_up && polls.has_say(from, &post)) {
            return;
        }
        for tally in answer.tallies.into_iter().filter(|tally| tally.age <= sent_at - Time::ZERO) {
            if let Some(Question { reports, .. }) = self.questions.get_mut(&tally.height)
                && reports.get(&from).is_none_or(|report| report.sent_at < sent_at)
            {
                reports.insert(from, Report { tally, post, sent_at });
            }
        }
    }

    /// Asks in turn for a neighbour, if its canvass has the hops for that.
    pub fn take_up(&mut self, now: Time, from: PeerId, canvass: &Canvass) {
        for &height in canvass.heights.iter().filter(|_| canvass.hops > 1) {
            let asked = self.askers.entry(from).or_default();
            let latest = asked.entry(height).or_default();
            *latest = Asked { at: now, times: latest.times.saturating_add(1) };
            let oldest = asked.iter().map(|(&height, asked)| (asked.at, height)).min();
            if let Some((_, oldest)) = oldest.filter(|_| asked.len() > MAX_FOR_ONE) {
                asked.remove(&oldest);
            }
            let turn = (canvass.hops.min(MAX_HOPS) - 1, Some(from));
            self.renew(now, height, (now - canvass.max_age, turn), now);
        }
    }

    /// Answers with what is known so far. `own_at` gives this node's own word on a height.
    pub fn answer(
        &self,
        now: Time,
        canvass: &Canvass,
        (post, own_at): (Post, impl Fn(Height) -> Own),
        polls: &Polls,
    ) -> Tallies {
        let tallies =
            canvass.fitting(canvass.heights.iter().filter_map(|&height| match own_at(height) {
                own if canvass.hops > 0 => self.tally(now, height, own, polls),
                Own::CannotTell => None,
                own => Some(own.tally(height)),
            }));
        let (is_settled, is_for_denial) = (polls.is_settled(), self.is_for_denial);
        Tallies { stamp: canvass.stamp, post, is_settled, is_for_denial, tallies }
    }

    /// Sums up the reports and this node's `own` word, if they are enough.
    fn tally(&self, now: Time, height: Height, own: Own, polls: &Polls) -> Option<Tally> {
        let (question, voters) =
            (self.questions.get(&height), Electorate { polls, denies: self.is_for_denial });
        let wanted = question.filter(|_| self.is_second_hand == polls.is_second_hand())?.wanted;
        let mut with_me = !polls.is_second_hand() && own != Own::CannotTell;
        let (mut reports, own) = (Vec::from_iter(self.reports(height)), own.tally(height));
        reports.sort_by_key(|(_, report)| Reverse(report.as_of()));
        let since = voters.as_of(&reports, with_me)?.min(wanted) - STRAGGLE;
        reports.retain(|(_, report)| report.as_of() >= since);

        let named = reports.iter().flat_map(|(_, report)| &report.tally.candidates);
        let named = Vec::from_iter(named.copied().chain(own.held.filter(|_| with_me)));
        let holders = |reports: &[(PeerId, &Report)], hash: BlockHash, with_me: bool| {
            let naming =
                reports.iter().filter(|(_, report)| report.tally.candidates.contains(&hash));
            polls.weight(naming.map(|&(member, _)| member), with_me && own.held == Some(hash))
        };
        let mut candidates = Vec::from_iter(BTreeSet::from_iter(named));
        candidates.sort_by_cached_key(|&hash| Reverse(holders(&reports, hash, with_me)));
        // A block is no candidate if there is a majority without those who name it.
        for &hash in candidates.iter().rev() {
            let (mut rest, still_with_me) = (reports.clone(), with_me && own.held != Some(hash));
            rest.retain(|(_, report)| !report.tally.candidates.contains(&hash));
            if voters.are_enough(&rest, still_with_me) {
                (reports, with_me) = (rest, still_with_me);
            }
        }
        candidates.retain(|&hash| holders(&reports, hash, with_me) > 0);
        if self.is_for_denial && candidates.len() > Tally::MAX_CANDIDATES {
            return None;
        }
        candidates.truncate(Tally::MAX_CANDIDATES);

        // This node may yet store a block if it has none.
        let is_final = candidates.len() == 1
            && voters.as_of(&reports, with_me && own.is_final) == Some(Time::MAX);
        let age = now - voters.as_of(&reports, with_me)?.min(now);
        Some(Tally { candidates, age, is_final, ..own })
    }
}

impl Question {
    fn awaits(&self, member: PeerId) -> bool {
        self.reports.get(&member).is_none_or(|report| report.as_of() < self.wanted)
    }

    fn is_open(&mut self, voters @ Electorate { polls, .. }: Electorate<'_>) -> bool {
        if self.is_asked && !self.is_answered && !polls.is_second_hand() {
            let fresh = self.reports.iter().filter(|&(&member, _)| !self.awaits(member));
            self.is_answered =
                voters.are_enough(&Vec::from_iter(fresh.map(|(&id, report)| (id, report))), true);
        }
        !self.is_answered && polls.members().any(|member| self.awaits(member))
    }
}

/// Those whom this node goes by.
#[derive(Clone, Copy)]
struct Electorate<'a> {
    polls: &'a Polls,
    denies: bool,
}

impl Electorate<'_> {
    fn are_enough(self, reports: &[(PeerId, &Report)], with_me: bool) -> bool {
        let who = reports.iter().map(|&(member, report)| (member, report.post));
        if self.denies {
            self.polls.may_deny() && self.polls.is_quorum(who, with_me)
        } else {
            self.polls.is_most(who, with_me)
        }
    }

    /// The latest time as of which these reports, the latest first, are enough.
    fn as_of(self, reports: &[(PeerId, &Report)], with_me: bool) -> Option<Time> {
        let counts = Vec::from_iter(0..=reports.len());
        match counts.partition_point(|&count| !self.are_enough(&reports[..count], with_me)) {
            0 => Some(Time::MAX),
            fewest => reports.get(fewest - 1).map(|(_, report)| report.as_of()),
        }
    }
}
