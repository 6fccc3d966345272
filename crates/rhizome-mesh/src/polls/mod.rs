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

mod panel;

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{PeerId, Time};

use self::panel::{Basis, Panel};
use crate::backend::Backend;
use crate::config::{Config, READY_WINDOW};
use crate::gate::Gate;
use crate::names::Height;
use crate::neighbourhood::Neighbourhood;
use crate::report::NotReady;
use crate::spans::{self, Span};
use crate::table::{Dispute, Role, Table};
use crate::wire::{MAX_HEIGHTS, MAX_SPAN_BYTES, Poll, PollAnswer, fitting_spans};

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
/// A poll has room for this many bytes more than the member's last answer needed.
const SPARE_ROOM: usize = 16;

/// What a member held when it got a poll.
#[derive(Clone)]
struct Answer {
    /// When the poll was sent, less the age of the answer.
    asked_at: Time,
    is_settled: bool,
    held: Vec<Span>,
}

#[derive(Default)]
struct Voter {
    latest: Option<Answer>,
    /// The oldest answer with a block that this node lacks. A node that trails a fast chain never has all of
    /// the latest.
    awaited: Option<Answer>,
    /// When the newest answer of which this node lacks nothing was asked for, and whether it was a settled one.
    agreed: Option<(Time, bool)>,
    /// These two are of its last answer, however old.
    floor: Height,
    needs: usize,
}

/// The blocks that this node has, or has no use for.
pub(crate) struct Holdings<'a, B: Backend> {
    pub table: &'a Table<B>,
    pub gate: &'a Gate,
}

/// On whose word a node is up to date.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Word {
    /// Some of the quorum have only just started, and may all have old or empty disks.
    Tentative,
    /// All of the quorum are settled, so a block that they lack was never confirmed.
    Settled,
}

pub(crate) struct Polls {
    basis: Basis,
    panel: Panel,
    voters: BTreeMap<PeerId, Voter>,
    /// A stamp is a time plus this, so that an answer to an earlier process fits no poll.
    offset: u64,
    /// Answers are wanted to polls that were sent after this time.
    wanted: Time,
    hops: u8,
    send_at: Time,
    ran_at: Time,
    /// The start, or the end of the last freeze.
    resumed_at: Time,
    /// This node has caught up since its start.
    is_settled: bool,
    /// It is the only producer, so once it is settled no block can be news to it.
    is_sole_producer: bool,
    /// The highest height that it has ever signed, if its operator has said.
    vouched: Option<Height>,
}

impl Polls {
    pub fn new(now: Time, config: &Config, around: &Neighbourhood, offset: u64) -> Polls {
        let basis = Basis::of(config, around.me);
        Polls {
            panel: basis.panel(false, &config.roster, around),
            basis,
            voters: BTreeMap::new(),
            offset,
            wanted: now,
            hops: MAX_HOPS,
            send_at: now,
            ran_at: now,
            resumed_at: now,
            is_settled: false,
            is_sole_producer: config.is_sole_producer(),
            vouched: None,
        }
    }

    pub fn handle_roster(&mut self, config: &Config, around: &Neighbourhood) {
        self.basis = Basis::of(config, around.me);
        self.panel = self.basis.panel(self.is_settled, &config.roster, around);
        self.is_sole_producer = config.is_sole_producer();
        self.voters.retain(|&voter, _| self.panel.polled().any(|member| member == voter));
    }

    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    pub fn vouch(&mut self, highest: Height) {
        self.vouched = self.vouched.max(Some(highest));
    }

    /// Whether this is a sole producer that has its highest block, by its operator's word.
    pub fn is_vouched_for<B: Backend>(&self, own: &Holdings<'_, B>) -> bool {
        self.is_sole_producer && self.vouched.is_some_and(|highest| own.has(highest))
    }

    /// Records that this node has caught up on what it lacked at its start.
    pub fn settle(&mut self) {
        self.is_settled = true;
    }

    /// Makes the next polls go on until this node is up to date as of `since`.
    pub fn renew(&mut self, since: Time) {
        (self.wanted, self.hops) = (self.wanted.max(since), MAX_HOPS);
    }

    /// Whether this node is up to date as of a recent time, after its last freeze.
    pub fn word(&self, now: Time) -> Result<Word, NotReady> {
        let is_frozen = now - self.ran_at >= FROZEN_AFTER;
        let since = if is_frozen { now } else { self.resumed_at.max(now - STALE_AFTER) };
        self.word_since(since)
    }

    /// Whether a quorum have shown, in answer to polls that were sent after `since`, that they hold no block at
    /// this height that is of use to this node.
    pub fn is_absent<B: Backend>(
        &self,
        height: Height,
        since: Time,
        own: &Holdings<'_, B>,
    ) -> Result<(), NotReady> {
        let is_wanted = !own.has(height);
        let lists = |answer: &Answer| answer.held.iter().any(|span| span.contains(&height));
        let vote = |voter: &Voter| {
            let answer = voter.latest.as_ref().filter(|answer| answer.asked_at >= since)?;
            (!is_wanted || (height > voter.floor && !lists(answer))).then_some(answer.is_settled)
        };
        if is_wanted && height <= self.pruned() {
            return Err(NotReady::Pruned);
        }
        self.count(vote).map(drop)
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
        let stamp = now.as_nanos().wrapping_add(self.offset);
        let (hops, max_age) = if self.panel.is_second_hand {
            (self.hops, now - self.wanted)
        } else {
            Default::default()
        };
        let polls = self.panel.polled().filter_map(|member| {
            let voter = self.voters.get(&member);
            let asked_at = voter.and_then(|voter| Some(voter.latest.as_ref()?.asked_at));
            let room = (voter.map_or(0, |voter| voter.needs) + SPARE_ROOM).min(MAX_SPAN_BYTES);
            (asked_at < Some(self.wanted)).then_some((member, Poll { stamp, hops, max_age, room }))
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
        PollAnswer { stamp, is_settled, age, floor, needs, held }: PollAnswer,
        own: &Holdings<'_, B>,
    ) {
        let sent_at = Time::from_nanos(stamp.wrapping_sub(self.offset));
        let asked_at = sent_at - age;
        if sent_at > now
            || age > sent_at - Time::ZERO
            || now - asked_at >= STALE_AFTER
            || !self.panel.polled().any(|member| member == from)
        {
            return;
        }
        let voter = self.voters.entry(from).or_default();
        voter.needs = needs.into();
        let is_whole = fitting_spans(held.iter().cloned(), MAX_SPAN_BYTES).1 >= voter.needs;
        if is_whole && voter.latest.as_ref().is_none_or(|latest| latest.asked_at < asked_at) {
            (voter.latest, voter.floor) = (Some(Answer { asked_at, is_settled, held }), floor);
            voter.review(own);
        }
    }

    /// Answers a poll. One that has hops gets no answer while this node is stale, and may make it poll in turn.
    pub fn handle_poll<B: Backend>(
        &mut self,
        now: Time,
        Poll { stamp, hops, max_age, room }: Poll,
        table: &Table<B>,
    ) -> Option<PollAnswer> {
        if hops > 1 && self.wanted < now - max_age {
            (self.wanted, self.hops) = (now, hops.min(MAX_HOPS) - 1);
        }
        let age = if hops > 0 { now - self.as_of(now)? } else { Duration::ZERO };
        // Witnesses may confirm a block of this node's before it has been stored here, but none beyond the horizon.
        let held = table.newest_first().filter(|entry| entry.is_owned()).filter(|entry| {
            if table.is_own(&entry.header) {
                entry.role == Role::Wanted && entry.height() <= table.position().limit()
            } else {
                entry.is_held()
            }
        });
        let oldest = held.clone().filter(|entry| entry.is_entered).nth(READY_WINDOW - 1);
        let oldest = oldest.map_or(Height::ZERO, |entry| entry.height());
        let held = held
            .enumerate()
            .take_while(|(at, entry)| *at < MAX_HEIGHTS || entry.height() >= oldest);
        let held = spans::of_heights(held.map(|(_, entry)| entry.height()));
        let newest = held.iter().take_while(|span| *span.end() >= oldest);
        let needs = fitting_spans(newest.cloned(), MAX_SPAN_BYTES).1 as u16;
        let floor = table.floor().max(self.pruned());
        let (held, is_settled) = (fitting_spans(held, room).0, self.is_settled);
        (age < STALE_AFTER).then_some(PollAnswer { stamp, is_settled, age, floor, needs, held })
    }

    /// The height up to which a quorum have pruned, so that a block which this node lacks there may have existed.
    fn pruned(&self) -> Height {
        let producer = self.panel.sole_producer.and_then(|producer| self.voters.get(&producer));
        let of_producer = producer.map_or(Height::ZERO, |producer| producer.floor);
        self.reached_by_quorum(|voter| Some(voter.floor)).max(of_producer)
    }

    /// The highest height at or above which a quorum hold a block.
    pub fn newest(&self) -> Height {
        self.reached_by_quorum(|voter| Some(*voter.latest.as_ref()?.held.first()?.end()))
    }

    /// The highest height that a quorum give or exceed, or 0.
    fn reached_by_quorum(&self, height: impl Fn(&Voter) -> Option<Height>) -> Height {
        let height = |member: &PeerId| height(self.voters.get(member)?);
        let mut heights: Vec<_> = self.panel.members.iter().filter_map(height).collect();
        heights.sort_unstable();
        heights.into_iter().nth_back(self.panel.needed.saturating_sub(1)).unwrap_or(Height::ZERO)
    }

    /// The latest time as of which this node is up to date.
    fn as_of(&self, now: Time) -> Option<Time> {
        let agreed = self.voters.values().filter_map(|voter| Some(voter.agreed?.0));
        let mut times: Vec<_> = agreed.chain([now]).collect();
        times.sort_unstable();
        let passed = times.partition_point(|&since| self.word_since(since).is_ok());
        passed.checked_sub(1).map(|last| times[last])
    }

    fn word_since(&self, since: Time) -> Result<Word, NotReady> {
        self.count(|voter| voter.agreed.filter(|&(at, _)| at >= since).map(|(_, settled)| settled))
    }

    /// Whether a quorum agree. `vote` gives, for a member that does, whether it is settled.
    fn count(&self, vote: impl Fn(&Voter) -> Option<bool>) -> Result<Word, NotReady> {
        let Panel { members, needed, sole_producer, .. } = &self.panel;
        let vote = |member: &PeerId| vote(self.voters.get(member)?);
        let votes = members.iter().filter_map(vote);
        if (self.is_sole_producer && self.is_settled)
            || sole_producer.as_ref().and_then(vote) == Some(true)
            || votes.clone().filter(|&is_settled| is_settled).count() >= *needed
        {
            return Ok(Word::Settled);
        }
        match votes.count() {
            agreed if agreed < *needed => Err(NotReady::OutOfTouch { agreed, needed: *needed }),
            _ => Ok(Word::Tentative),
        }
    }
}

impl Voter {
    fn review<B: Backend>(&mut self, own: &Holdings<'_, B>) {
        let agreed_at = self.agreed.map(|(at, _)| at);
        let latest = self.latest.as_ref().filter(|latest| Some(latest.asked_at) > agreed_at);
        let older =
            |awaited: &Answer| latest.is_some_and(|latest| awaited.asked_at < latest.asked_at);
        if let Some(latest) = latest.filter(|latest| own.covers(&latest.held)) {
            (self.agreed, self.awaited) = (Some((latest.asked_at, latest.is_settled)), None);
        } else if let Some(met) = self.awaited.take_if(|it| older(it) && own.covers(&it.held)) {
            (self.agreed, self.awaited) = (Some((met.asked_at, met.is_settled)), latest.cloned());
        } else if self.awaited.is_none() {
            self.awaited = latest.cloned();
        }
    }
}

impl<B: Backend> Holdings<'_, B> {
    /// Whether the block at a height is held, or is none that this node waits for: the height is closed or
    /// disputed, or the host has cancelled the block or its judge has turned it down.
    fn has(&self, height: Height) -> bool {
        match self.table.listed(height) {
            Some(entry) => {
                entry.is_held() || entry.role == Role::Cancelled || entry.dispute == Dispute::Rival
            }
            None if height <= self.table.floor() => true,
            None => {
                height <= self.table.position().limit() && self.gate.may_admit(height).is_some()
            }
        }
    }

    /// Whether this node has the newest of these blocks. Entered heights and others are counted apart, so that
    /// no producer's surplus hides the chain's blocks.
    fn covers(&self, held: &[Span]) -> bool {
        let position = self.table.position();
        let mut left = [READY_WINDOW.min(self.table.retain()); 2];
        let heights =
            held.iter().flat_map(|span| (span.start().0..=span.end().0).rev().map(Height));
        // No honest answer lists more than a table can have above its newest blocks.
        heights.take(4 * MAX_HEIGHTS).take_while(|&height| height > self.table.floor()).all(
            |height| {
                let left = &mut left[usize::from(position.is_entered(height))];
                left.checked_sub(1).is_none_or(|less| {
                    *left = less;
                    self.has(height)
                })
            },
        )
    }
}
