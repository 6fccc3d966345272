//! Learning that this node is *up to date*: that it lacks no block which was confirmed anywhere.
//!
//! Neighbours cannot show that, since they may be cut off or stale together. But a confirmed block is on the disks
//! of most members. So a node asks a [`panel`] of them which blocks they hold, as a read of a quorum register
//! does (Attiya, Bar-Noy and Dolev, 1995). Once a quorum of the answers list nothing that it lacks, it is up
//! to date *as of the time when it asked*. That time is by its own clock, so no two clocks need agree.
//!
//! Invariants:
//! - An answer counts only for the poll whose stamp it bears, so no replay or delay makes it look newer.
//! - An answer is a vote, and starts no work. One member can at worst withhold or falsify its own.
//! - A member whose roster lists other witnesses may have the newer one. So its vote counts only as of the time when
//!   it was *in touch* with those. Being in touch takes every vote as it comes, so no two nodes wait for each other.

mod holdings;
mod panel;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{PeerId, Time};

pub(crate) use self::holdings::Holdings;
use self::holdings::Listing;
use self::panel::{Basis, Change, Panel, digest_of_list};
use crate::backend::Backend;
use crate::config::Config;
use crate::names::Height;
use crate::neighbourhood::Neighbourhood;
use crate::report::NotReady;
use crate::spans::{self, Span, Spans};
use crate::table::{Entry, Table};
use crate::wire::{MAX_SPAN_BYTES, Poll, PollAnswer, Post, fitting_spans};

/// How often a node polls when nobody waits for the result.
const POLL_EVERY: Duration = Duration::from_secs(2);
/// Such a poll takes an answer of this age, so that jitter does not make a pin poll twice for it.
const LEEWAY: Duration = Duration::from_millis(250);
/// A node is ready only while it is up to date as of so recent a time.
const STALE_AFTER: Duration = Duration::from_secs(5);
/// A node that has not run for this long was frozen, and what it heard before no longer counts.
const FROZEN_AFTER: Duration = Duration::from_secs(1);
/// After a round of polls the next waits this long for each that was sent, and at least [`LEAST_PAUSE`].
const PAUSE_PER_POLL: Duration = Duration::from_millis(6);
const LEAST_PAUSE: Duration = Duration::from_millis(45);
/// Through how many nodes that poll their pins one poll may set off others. Pins may form a circle.
const MAX_HOPS: u8 = 8;
/// A member with another list is asked this often whether it has been in touch since.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(400);
/// The most bytes that an age of up to [`STALE_AFTER`] takes beyond an age of 0.
const AGE_BYTES: usize = 4;
/// A poll has room for this many bytes more than the member's last answer needed.
const SPARE_ROOM: usize = 16;

/// What a member had when it got a poll.
#[derive(Clone)]
struct Answer {
    /// When the poll was sent, less the age of a pin's answer.
    asked_at: Time,
    /// The time as of which the vote counts. It is earlier if the member has another list.
    as_of: Option<Time>,
    is_settled: bool,
    is_cut: bool,
    floor: Height,
    /// The size of the jury by the member's roster.
    seats: usize,
    held: Vec<Span>,
    used: Vec<Span>,
}

#[derive(Default)]
struct Voter {
    latest: Option<Answer>,
    /// The oldest answer with a block that this node lacks. A node that trails a fast chain never has all of
    /// the latest.
    awaited: Option<Answer>,
    /// The newest answer of which this node lacks nothing.
    agreed: Option<Answer>,
    needs: usize,
    /// The size of the jury by its last answer, however old.
    seats: usize,
    /// By its last answer, however old.
    has_other_list: bool,
    /// The latest [`Answer::as_of`].
    as_of: Option<Time>,
    /// One of its answers has left old heights out.
    was_cut: bool,
}

/// On whose word a node is up to date.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Word {
    /// Some of the quorum have only just started, and may all have old or empty disks.
    Tentative,
    /// All of the quorum are settled, so a block that they lack was never confirmed.
    Settled,
}

/// How a juror's list of witnesses compared with this node's when it last answered a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JurorsList {
    /// It is the same, or the juror has never answered.
    Same,
    /// It differs, so blocks may be confirmed without the juror.
    Other {
        /// When the juror was last in touch with those that it lists.
        in_touch_at: Option<Time>,
    },
}

pub(crate) struct Polls {
    basis: Basis,
    /// The [`digest_of_list`] by the roster in force, during a handover too.
    list: u64,
    /// When the roster listed another jury, which may lack the blocks that the old one confirmed. The old one is
    /// polled until it has agreed once more.
    handover: Option<Time>,
    /// When the jury last changed by a [step](Change::Step).
    stepped_at: Option<Time>,
    /// When a reload last changed the `list`.
    relisted_at: Option<Time>,
    /// The run of terms that the basis is for.
    run: usize,
    panel: Panel,
    voters: BTreeMap<PeerId, Voter>,
    /// A stamp is a time plus this, so that an answer to an earlier process fits no poll.
    offset: u64,
    /// Answers are wanted to polls that were sent after this time.
    wanted: Time,
    hops: u8,
    /// The answers are for a denial, and should reach as far back as they can.
    is_thorough: bool,
    send_at: Time,
    ran_at: Time,
    /// The start, or the end of the last freeze.
    resumed_at: Time,
    /// This node has caught up since its start.
    is_settled: bool,
}

impl Polls {
    pub fn new<B: Backend>(
        now: Time,
        config: &Config,
        around: &Neighbourhood,
        table: &Table<B>,
        offset: u64,
    ) -> Polls {
        let basis = Basis::of(config, around.me, next_height(table));
        Polls {
            panel: basis.panel(false, &config.roster, around),
            list: digest_of_list(config, next_height(table)),
            basis,
            handover: None,
            stepped_at: None,
            relisted_at: None,
            run: config.roster.terms().run_of(next_height(table).0),
            voters: BTreeMap::new(),
            offset,
            wanted: now,
            hops: MAX_HOPS,
            is_thorough: false,
            send_at: now,
            ran_at: now,
            resumed_at: now,
            is_settled: false,
        }
    }

    /// Follows a change of the roster or the pins.
    pub fn handle_roster<B: Backend>(
        &mut self,
        now: Time,
        config: &Config,
        around: &Neighbourhood,
        table: &Table<B>,
    ) {
        let new = Basis::of(config, around.me, next_height(table));
        let change = self.basis.change_to(&new);
        if self.list != digest_of_list(config, next_height(table)) {
            self.relisted_at = Some(now);
            self.renew(now);
        }
        let is_second_step = change == Change::Step && self.in_touch_at(now) < self.stepped_at;
        if change == Change::Leap || is_second_step {
            self.basis.follow_departures(config);
            self.panel = self.basis.panel(self.is_settled, &config.roster, around);
            self.list = digest_of_list(config, next_height(table));
            self.handover = Some(now);
            self.renew(now);
        } else {
            if change == Change::Step {
                self.stepped_at = Some(now);
                self.renew(now);
            }
            self.reseat(config, around, table);
        }
    }

    /// Chooses the panel anew, if a handover has ended or other producers have come into office.
    pub fn review_basis<B: Backend>(
        &mut self,
        now: Time,
        config: &Config,
        around: &Neighbourhood,
        table: &Table<B>,
    ) {
        let is_due = match self.handover {
            Some(since) => self.in_touch_at(now) >= Some(since),
            None => self.run != config.roster.terms().run_of(next_height(table).0),
        };
        if is_due {
            self.reseat(config, around, table);
        }
    }

    fn reseat<B: Backend>(&mut self, config: &Config, around: &Neighbourhood, table: &Table<B>) {
        self.run = config.roster.terms().run_of(next_height(table).0);
        (self.basis, self.handover) = (Basis::of(config, around.me, next_height(table)), None);
        self.list = digest_of_list(config, next_height(table));
        let panel = self.basis.panel(self.is_settled, &config.roster, around);
        if panel.is_second_hand && !self.panel.is_second_hand {
            // A juror's answer does not say that it is up to date, as a pin's does. Another offset makes those
            // that are still on their way seem too old.
            self.voters.clear();
            self.offset = self.offset.wrapping_add(STALE_AFTER.as_nanos() as u64);
        }
        self.voters.retain(|voter, _| panel.members.contains(voter));
        self.panel = panel;
    }

    /// Marks a request of this time, so that an answer to an earlier process does not fit it.
    pub fn stamp(&self, now: Time) -> u64 {
        now.as_nanos().wrapping_add(self.offset)
    }

    /// Whose word this node goes by: the witnesses', or its pins'.
    pub fn members(&self) -> impl Iterator<Item = PeerId> + Clone {
        self.panel.members.iter().copied()
    }

    /// Whether those are its pins.
    pub fn is_second_hand(&self) -> bool {
        self.panel.is_second_hand
    }

    /// Whether these members, each with its post, are enough for a read. This node may count `with_me`.
    pub fn is_most(&self, who: impl Iterator<Item = (PeerId, Post)>, with_me: bool) -> bool {
        let votes = who.filter(|(member, _)| self.panel.members.contains(member)).count();
        let is_most_alone = self.panel.is_second_hand || votes * 2 > self.panel.members.len() + 1;
        votes >= self.panel.needed
            && (with_me || is_most_alone || votes == self.panel.members.len())
    }

    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// Records that this node has caught up on what it lacked at its start.
    pub fn settle(&mut self) {
        self.is_settled = true;
    }

    /// Makes the next polls go on until this node is up to date as of `since`.
    fn renew(&mut self, since: Time) {
        (self.wanted, self.hops, self.is_thorough) = (self.wanted.max(since), MAX_HOPS, false);
    }

    /// Makes the next polls fit for [`Self::is_absent`] since `now`.
    pub fn begin_denial(&mut self, now: Time) {
        self.renew(now);
        self.is_thorough = true;
    }

    /// Whether this node is up to date as of a recent time, after its last freeze.
    pub fn word(&self, now: Time) -> Result<Word, NotReady> {
        let is_frozen = now - self.ran_at >= FROZEN_AFTER;
        let since = if is_frozen { now } else { self.resumed_at.max(now - STALE_AFTER) };
        self.word_since(since)
    }

    /// Whether this node is not up to date as of any recent time, so that blocks may have passed it by.
    pub fn is_stale(&self, now: Time) -> bool {
        self.word_since(now - STALE_AFTER).is_err()
    }

    /// Whether a quorum have shown, in answer to polls that were sent after `since`, that they have had no block at
    /// this height. Their answers do not say which block they have, so one that this node has no use for counts too.
    pub fn is_absent<B: Backend>(
        &self,
        height: Height,
        since: Time,
        config: &Config,
        own: &Holdings<'_, B>,
    ) -> Result<(), NotReady> {
        // A later term may have begun without this node, and have another jury.
        let has_other_jury = config.roster.terms().run_of(height.0) > self.run
            && digest_of_list(config, height) != self.list;
        if self.handover.is_some() || has_other_jury {
            return Err(NotReady::OutOfTouch { agreed: 0, needed: self.panel.needed });
        }
        let answers = self.fresh(since, |voter| &voter.latest);
        // The proof of a skip shows what those who have pruned the height cannot.
        let is_excluded = own.table.is_excluded(height);
        let is_blind = |answer: &&Answer| height <= answer.floor && !is_excluded;
        let lists = |answer: &&Answer| answer.listed().any(|span| span.contains(&height));
        let spare = self.panel.members.len().saturating_sub(self.panel.needed);
        let is_listed = answers.clone().filter(lists).count() > spare;
        let holds = |answer: &Answer| answer.held.iter().any(|span| span.contains(&height));
        match self.count(answers.clone().filter(|answer| !is_blind(answer) && !lists(answer))) {
            Ok(_) => Ok(()),
            Err(_) if answers.clone().filter(is_blind).count() > spare => Err(NotReady::Pruned),
            Err(_) if is_listed && own.has(height) => Err(NotReady::Rival),
            Err(_) if is_listed && !answers.clone().any(holds) => Err(NotReady::Disowned),
            Err(reason) => Err(reason),
        }
    }

    /// Notices a freeze, lets old answers lapse, and decides when new ones are wanted.
    pub fn handle_upkeep<B: Backend>(
        &mut self,
        now: Time,
        config: &Config,
        around: &Neighbourhood,
        own: &Holdings<'_, B>,
    ) {
        if now - std::mem::replace(&mut self.ran_at, now) >= FROZEN_AFTER {
            self.resumed_at = now;
            self.renew(now);
        } else if now - self.wanted >= POLL_EVERY + LEEWAY {
            self.renew(now - LEEWAY);
        }
        self.review_basis(now, config, around, own.table);
        self.panel = self.basis.panel(self.is_settled, &config.roster, around);
        let is_stale = |answer: &mut Answer| now - answer.asked_at >= STALE_AFTER;
        for voter in self.voters.values_mut() {
            voter.latest.take_if(is_stale);
            voter.awaited.take_if(is_stale);
        }
        self.review(own);
    }

    /// Goes through the answers again, since this node may have got blocks.
    pub fn review<B: Backend>(&mut self, own: &Holdings<'_, B>) {
        self.voters.values_mut().for_each(|voter| voter.review(own));
    }

    /// The polls that are due: one for each member that has yet to answer, until a quorum agree.
    pub fn poll_round(&mut self, now: Time) -> Vec<(PeerId, Poll)> {
        if now < self.send_at || self.word_since(self.wanted).is_ok() {
            return Vec::new();
        }
        let stamp = self.stamp(now);
        let (hops, max_age) = if self.panel.is_second_hand {
            (self.hops, now - self.wanted)
        } else {
            Default::default()
        };
        let polls = self.panel.members.iter().filter_map(|&member| {
            let voter = self.voters.get(&member);
            let is_due = voter.and_then(|voter| voter.latest.as_ref()).is_none_or(|latest| {
                latest.asked_at < self.wanted
                    || latest.as_of < Some(self.wanted) && now - latest.asked_at >= ASK_AGAIN_AFTER
            });
            let needs = voter.map_or(0, |voter| {
                let more = if self.is_thorough && voter.was_cut { MAX_SPAN_BYTES } else { 0 };
                voter.needs.max(more)
            });
            let room = (needs + SPARE_ROOM).min(2 * MAX_SPAN_BYTES);
            is_due.then_some((member, Poll { stamp, hops, max_age, list: self.list, room }))
        });
        let polls: Vec<_> = polls.collect();
        if !polls.is_empty() {
            self.send_at = now + LEAST_PAUSE.max(PAUSE_PER_POLL * polls.len() as u32);
        }
        polls
    }

    /// Takes in a member's answer.
    pub fn handle_answer<B: Backend>(
        &mut self,
        now: Time,
        from: PeerId,
        answer: PollAnswer,
        own: &Holdings<'_, B>,
    ) {
        let PollAnswer { stamp, is_settled, is_cut, has_other_list, age, floor, .. } = answer;
        let PollAnswer { needs, seats, held, used, .. } = answer;
        let sent_at = Time::from_nanos(stamp.wrapping_sub(self.offset));
        let is_recent = |time: &Time| now - *time < STALE_AFTER;
        let as_of = (age <= sent_at - Time::ZERO).then(|| sent_at - age).filter(is_recent);
        if sent_at > now || !is_recent(&sent_at) || !self.panel.members.contains(&from) {
            return;
        }
        let voter = self.voters.entry(from).or_default();
        if self.panel.is_second_hand && as_of.is_none() && !is_settled {
            // A pin that has just started has forgotten what its jurors said.
            voter.has_other_list |= has_other_list;
            voter.seats = voter.seats.max(seats.into());
        } else {
            (voter.has_other_list, voter.seats) = (has_other_list, seats.into());
        }
        let asked_at = if self.panel.is_second_hand { as_of } else { Some(sent_at) };
        let Some(asked_at) = asked_at else { return };
        voter.needs = needs.into();
        voter.was_cut |= is_cut;
        let len = |spans: &[Span]| fitting_spans(spans.iter().cloned(), MAX_SPAN_BYTES).1;
        let is_whole = len(&held) + len(&used) >= voter.needs;
        if is_whole && voter.latest.as_ref().is_none_or(|latest| latest.asked_at < asked_at) {
            // A height that is in both lists must not get two votes.
            let used = if used.is_empty() {
                used
            } else {
                Spans::from_iter(used)
                    .without(&held.iter().cloned().collect())
                    .highest_first()
                    .collect()
            };
            voter.as_of = voter.as_of.max(as_of);
            voter.latest = Some(Answer {
                asked_at,
                as_of: voter.as_of,
                is_settled,
                is_cut,
                floor,
                seats: seats.into(),
                held,
                used,
            });
            voter.review(own);
        }
    }

    /// Answers a poll. One that has hops gets no vote while this node is stale, and may make it poll in turn.
    pub fn handle_poll<B: Backend>(
        &mut self,
        now: Time,
        Poll { stamp, hops, max_age, list, mut room }: Poll,
        table: &Table<B>,
    ) -> PollAnswer {
        if hops > 1 && self.wanted < now - max_age {
            (self.wanted, self.hops) = (now, hops.min(MAX_HOPS) - 1);
            self.is_thorough = room >= MAX_SPAN_BYTES;
        }
        let (mut answer, oldest) = Answer::of(now, self.is_settled, table);
        let (mut has_other_list, mut seats) = (list != self.list, self.panel.seats);
        let mut age = Duration::ZERO;
        if hops > 0 {
            // A hidden producer and its sentries may all have missed a reload.
            has_other_list |= self.in_every_quorum(|voter| voter.has_other_list);
            seats = seats.max(self.in_every_quorum(|voter| voter.seats));
            match self.as_of(now).filter(|&as_of| now - as_of < STALE_AFTER) {
                Some(as_of) => {
                    age = now - as_of;
                    self.add_quorums_word(&mut answer, as_of);
                }
                None => age = STALE_AFTER,
            }
        } else if has_other_list {
            age = self.in_touch_at(now).map_or(STALE_AFTER, |at| STALE_AFTER.min(now - at));
            room = room.saturating_sub(AGE_BYTES);
        }
        answer.coarsen_used();
        let used_len = fitting_spans(answer.used.iter().cloned(), MAX_SPAN_BYTES).1;
        let newest = answer.held.iter().take_while(|span| *span.end() >= oldest).cloned();
        let needs = used_len + fitting_spans(newest, MAX_SPAN_BYTES).1;
        answer.cut_to(room.min(used_len), room.saturating_sub(used_len));
        let Answer { is_settled, is_cut, floor, held, used, .. } = answer;
        let seats = u16::try_from(seats).unwrap_or(u16::MAX);
        PollAnswer {
            stamp,
            is_settled,
            is_cut,
            has_other_list,
            age,
            floor,
            needs: needs as u16,
            seats,
            held,
            used,
        }
    }

    /// Makes an answer list all that this node's quorum would not deny. It can be up to date without some of those
    /// blocks: they may be old, cancelled, or waiting for its host.
    fn add_quorums_word(&self, answer: &mut Answer, as_of: Time) {
        let agreed: Vec<_> = self.fresh(as_of, |voter| &voter.agreed).collect();
        if agreed.is_empty() {
            return;
        }
        let enough = agreed.len() + 1 - self.panel.needed.max(1);
        let shared = |list: fn(&Answer) -> Spans| {
            let lists: Vec<_> = agreed.iter().map(|&it| list(it)).collect();
            let all: Vec<_> = lists.iter().flat_map(Spans::highest_first).collect();
            Spans::from_iter(spans::shared_by(enough, all.iter()))
        };
        let mut held = shared(|it| it.held.iter().cloned().collect());
        held.extend(answer.held.drain(..));
        // Members may have different reasons not to deny a height, so each kind counts with those before it.
        let mut listed = shared(|it| it.listed().collect());
        listed.extend(held.highest_first().chain(answer.used.drain(..)));
        let undenied = shared(|it| it.listed().chain([Height::ZERO..=it.floor]).collect());
        answer.floor =
            answer.floor.max(undenied.without(&listed).highest().unwrap_or(Height::ZERO));
        answer.used = listed.without(&held).highest_first().collect();
        answer.held = held.highest_first().collect();
        answer.is_cut = agreed.iter().any(|it| it.is_cut);
    }

    /// Those of the `stuck` heights that members hold, if they alone keep a quorum from agreeing. The heights
    /// that most hold come first.
    pub fn awaited(&self, stuck: &[Height]) -> Vec<Height> {
        let answers = self.fresh(Time::ZERO, |voter| &voter.latest);
        let holds = |answer: &Answer, height| answer.held.iter().any(|span| span.contains(height));
        let holds_none = |answer: &&Answer| !stuck.iter().any(|height| holds(answer, height));
        if !self.is_quorum(answers.clone()) || self.is_quorum(answers.clone().filter(holds_none)) {
            return Vec::new();
        }
        let holders = |height| answers.clone().filter(|answer| holds(answer, height)).count();
        let mut counted = Vec::from_iter(stuck.iter().map(|height| (holders(height), *height)));
        counted.retain(|&(holders, _)| holders > 0);
        counted.sort_unstable();
        counted.into_iter().rev().map(|(_, height)| height).collect()
    }

    /// The highest height at or above which a quorum hold a block, or 0.
    pub fn newest(&self) -> Height {
        self.newest_of(self.panel.needed.max(1))
    }

    /// The same if it may take the node into a term that is not near, or 0. No single peer may, and nor may
    /// pins unless the node prunes by its host.
    pub fn lead(&self, has_host: bool) -> Height {
        let may_lead = has_host || !self.panel.is_second_hand;
        if may_lead { self.newest_of(self.panel.needed.max(2)) } else { Height::ZERO }
    }

    fn newest_of(&self, members: usize) -> Height {
        let answers = self.fresh(Time::ZERO, |voter| &voter.latest);
        nth_highest(answers.filter_map(|answer| Some(*answer.held.first()?.end())), members)
    }

    /// The latest time as of which this node is up to date.
    fn as_of(&self, now: Time) -> Option<Time> {
        self.quorums_time(now, self.fresh(Time::ZERO, |voter| &voter.agreed), |answer| answer.as_of)
    }

    /// The same by this node's own list alone.
    fn in_touch_at(&self, now: Time) -> Option<Time> {
        self.quorums_time(now, self.answers(|voter| &voter.agreed), |answer| Some(answer.asked_at))
    }

    /// The latest time that a quorum of these answers have reached.
    fn quorums_time<'a>(
        &self,
        now: Time,
        answers: impl Iterator<Item = &'a Answer>,
        time: fn(&Answer) -> Option<Time>,
    ) -> Option<Time> {
        let Some(fewest) = self.panel.needed.checked_sub(1) else { return Some(now) };
        let mut answers: Vec<_> = answers.collect();
        answers.sort_unstable_by_key(|answer| Reverse(time(answer)));
        let last =
            (fewest..answers.len()).find(|&last| self.is_quorum(answers[..=last].iter().copied()));
        time(answers[last?])
    }

    fn word_since(&self, since: Time) -> Result<Word, NotReady> {
        self.count(self.fresh(since, |voter| &voter.agreed))
    }

    /// One kind of the panel's answers.
    fn answers(
        &self,
        kind: fn(&Voter) -> &Option<Answer>,
    ) -> impl Iterator<Item = &Answer> + Clone {
        let voters = self.panel.members.iter().filter_map(|member| self.voters.get(member));
        voters.filter_map(move |voter| kind(voter).as_ref())
    }

    /// Those that count as of `since` or later.
    fn fresh(
        &self,
        since: Time,
        kind: fn(&Voter) -> &Option<Answer>,
    ) -> impl Iterator<Item = &Answer> + Clone {
        self.answers(kind).filter(move |answer| answer.as_of >= Some(since))
    }

    /// On whose word these answers make a quorum.
    fn count<'a>(&self, votes: impl Iterator<Item = &'a Answer> + Clone) -> Result<Word, NotReady> {
        if self.is_quorum(votes.clone().filter(|vote| vote.is_settled)) {
            Ok(Word::Settled)
        } else if self.is_quorum(votes.clone()) {
            Ok(Word::Tentative)
        } else {
            let needed = votes.clone().map(|vote| self.panel.needed_of(vote.seats)).max();
            Err(NotReady::OutOfTouch {
                agreed: votes.count(),
                needed: needed.unwrap_or(self.panel.needed),
            })
        }
    }

    /// Whether some of these answers are enough by the rosters of all who gave them.
    fn is_quorum<'a>(&self, votes: impl Iterator<Item = &'a Answer>) -> bool {
        let mut needed: Vec<_> = votes.map(|vote| self.panel.needed_of(vote.seats)).collect();
        needed.sort_unstable();
        self.panel.needed == 0 || needed.into_iter().zip(1..).any(|(needed, votes)| needed <= votes)
    }

    /// How many public members a juror's roster has, if those are the jury by both rosters, and else 0.
    pub fn seats_of(&self, juror: PeerId) -> usize {
        if self.list == 0 { self.said_by(juror, |voter| voter.seats) } else { 0 }
    }

    pub fn list_of(&self, now: Time, juror: PeerId) -> JurorsList {
        let in_touch_at = if self.panel.is_second_hand {
            self.as_of(now)
        } else {
            self.said_by(juror, |voter| voter.as_of)
        };
        if self.said_by(juror, |voter| voter.has_other_list) {
            JurorsList::Other { in_touch_at }
        } else {
            JurorsList::Same
        }
    }

    /// Whether a reload has listed other witnesses, and this node has not been in touch since.
    pub fn is_changing_jury(&self, now: Time) -> bool {
        self.in_touch_at(now) < self.relisted_at
    }

    /// What a juror last said. A hidden producer polls only its pins, so those speak for all others too.
    fn said_by<T: Ord + Default>(&self, juror: PeerId, said: fn(&Voter) -> T) -> T {
        let own = self.voters.get(&juror).map(said).unwrap_or_default();
        if self.panel.is_second_hand { own.max(self.in_every_quorum(said)) } else { own }
    }

    /// The highest value that some member of every quorum has reached. A pin that is out of touch cannot tell
    /// that nothing has changed, so a pin's word stands unless a quorum that are in touch say less.
    fn in_every_quorum<T: Ord + Default>(&self, said: fn(&Voter) -> T) -> T {
        let Panel { members, needed, is_second_hand, .. } = &self.panel;
        let voters = members.iter().filter_map(|member| self.voters.get(member));
        let counted = voters.clone().filter(|voter| !is_second_hand || voter.latest.is_some());
        let mut values: Vec<_> = counted.map(said).collect();
        values.sort_unstable();
        if *is_second_hand {
            values.into_iter().nth(needed - 1).or_else(|| voters.map(said).max())
        } else {
            values.into_iter().nth_back(members.len().saturating_sub(*needed))
        }
        .unwrap_or_default()
    }
}

/// The height whose jury a node polls: the one after its newest block of the chain.
fn next_height<B: Backend>(table: &Table<B>) -> Height {
    let newest = table.newest_first().find(|entry| entry.counts()).map(Entry::height);
    let first = Height(table.roster().first_height());
    newest.unwrap_or(table.floor()).plus(1).max(first)
}

fn nth_highest(heights: impl Iterator<Item = Height>, n: usize) -> Height {
    let mut heights: Vec<_> = heights.collect();
    heights.sort_unstable();
    heights.into_iter().nth_back(n - 1).unwrap_or(Height::ZERO)
}

impl Answer {
    /// What this node has, and the oldest of the heights that an asker needs in order to be ready.
    fn of<B: Backend>(now: Time, is_settled: bool, table: &Table<B>) -> (Answer, Height) {
        let (Listing { held, used, oldest }, floor) = (Listing::of(table), table.floor());
        let (asked_at, as_of) = (now, Some(now));
        (Answer { asked_at, as_of, is_settled, is_cut: false, floor, seats: 0, held, used }, oldest)
    }

    fn listed(&self) -> impl Iterator<Item = Span> {
        self.held.iter().chain(&self.used).cloned()
    }

    /// Joins the nearest of the used spans until all fit an answer. A floor would not stand for those left out,
    /// since a sole producer's header overrules it.
    fn coarsen_used(&mut self) {
        let mut reach: u64 = 2;
        while fitting_spans(self.used.iter().cloned(), MAX_SPAN_BYTES).0.len() < self.used.len() {
            self.used.dedup_by(|low, high| {
                let is_near = *high.start() <= low.end().plus(reach);
                if is_near {
                    *high = *low.start()..=*high.end();
                }
                is_near
            });
            reach = reach.saturating_mul(2);
        }
    }

    /// Leaves out the oldest heights until each list fits so many bytes, and raises the floor above them.
    fn cut_to(&mut self, used_room: usize, held_room: usize) {
        for (spans, room) in [(&mut self.used, used_room), (&mut self.held, held_room)] {
            let fitting = fitting_spans(spans.iter().cloned(), room).0.len();
            if let Some(first_left_out) = spans.get(fitting) {
                (self.floor, self.is_cut) = (self.floor.max(*first_left_out.end()), true);
            }
            spans.truncate(fitting);
        }
    }
}

impl Voter {
    fn review<B: Backend>(&mut self, own: &Holdings<'_, B>) {
        let agreed_at = self.agreed.as_ref().map(|agreed| agreed.asked_at);
        let Some(latest) = self.latest.as_ref().filter(|it| Some(it.asked_at) > agreed_at) else {
            return;
        };
        let is_met = |it: &mut Answer| it.asked_at < latest.asked_at && own.covers(&it.held);
        if own.covers(&latest.held) {
            (self.agreed, self.awaited) = (Some(latest.clone()), None);
            return;
        } else if let Some(met) = self.awaited.take_if(is_met) {
            self.agreed = Some(met);
        }
        self.awaited.get_or_insert_with(|| latest.clone());
    }
}
