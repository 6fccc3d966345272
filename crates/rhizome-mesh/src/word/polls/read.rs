//! The answers of one panel, and the rounds of polls that get them.

use std::cell::Cell;
use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::time::{ASK_AGAIN_AFTER, STALE_AFTER};
use rhizome_overlay::{PublicKey, Votes};
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::spans::{self, Spans};
use rhizome_wire::wire::{MAX_SPAN_BYTES, PollAnswer, Post};

use super::answer::Answer;
use super::contacts::Reach;
use super::holdings::Holdings;
use super::panel::Panel;
use super::sample::Sample;
use crate::report::NotReady;
use crate::survey::pause_after;
use crate::word::{Basis, Strength, Word};

/// A poll has room for this many bytes more than the member's last answer needed.
const SPARE_ROOM: usize = 16;

/// The highest height that members have reached, or 0.
#[derive(Clone, Copy)]
pub(super) struct Reached {
    pub by_enough: Height,
    /// By enough, and by at least two.
    pub by_two: Height,
}

/// What decides whose votes are enough for this node.
pub(super) struct Asker {
    /// This node has caught up since its start.
    pub is_settled: bool,
    pub cut_off: Vec<PublicKey>,
    /// The strength of the word that the votes are to make.
    pub needs: Strength,
    pub sample: Sample,
}

impl Asker {
    pub fn needing(&self, needs: Strength) -> Asker {
        Asker { needs, cut_off: self.cut_off.clone(), ..*self }
    }

    fn counts(&self, vote: &Answer, since: Time) -> bool {
        vote.asked_at >= since && vote.strength >= self.needs
    }
}

/// A member lists a height only for blocks that this node refuses.
struct Excuse {
    hash: BlockHash,
    /// A later vote counts as of this time.
    until: Time,
}

#[derive(Default)]
struct Voter {
    latest: Option<Answer>,
    /// The oldest vote with a block that this node lacks. A node that trails a fast chain never has all of
    /// the latest.
    awaited: Option<Answer>,
    /// The newest vote of which this node lacks nothing.
    agreed: Option<Answer>,
    excuses: BTreeMap<Height, Excuse>,
    needs: usize,
    /// One of its answers has left old heights out.
    was_cut: bool,
    /// By its latest answer, the member is [empty](super::sample).
    is_empty: bool,
    /// By its latest answer, the member leaves finality to its host.
    is_sampled: bool,
}

pub(super) struct Read {
    pub panel: Panel,
    voters: BTreeMap<PublicKey, Voter>,
    pub reach: Reach,
    /// Answers are wanted to polls that were sent after this time.
    pub wanted: Time,
    send_at: Time,
    /// The panel's word holds for no later time. This node's own vote has no age, and may be enough by itself.
    pub ended_at: Time,
}

impl Read {
    pub fn new(now: Time, panel: Panel) -> Read {
        Read {
            panel,
            voters: BTreeMap::new(),
            reach: Reach::default(),
            wanted: now,
            send_at: now,
            ended_at: Time::MAX,
        }
    }

    /// Keeps only what the read has shown so far, if anything.
    pub fn end(self, now: Time, asker: &Asker) -> Option<Read> {
        Some(Read { ended_at: self.latest_word(now, asker)?.as_of, ..self })
    }

    /// Changes to a panel of the same basis, whose members keep their votes.
    pub fn set_panel(&mut self, panel: Panel) {
        self.voters.retain(|voter, _| panel.members.iter().any(|(_, member)| member == voter));
        self.panel = panel;
    }

    /// Lets old answers lapse, and goes through the others again, since this node may have got blocks.
    pub fn review(&mut self, now: Time, asker: &Asker, own: &Holdings<'_>) {
        self.voters.retain(|voter, _| !asker.cut_off.contains(voter));
        let is_stale = |answer: &mut Answer| now - answer.asked_at >= STALE_AFTER;
        for voter in self.voters.values_mut() {
            voter.latest.take_if(is_stale);
            voter.awaited.take_if(is_stale);
            voter.review(own);
        }
        self.reach.review(now, own);
    }

    /// The members to poll now, each with the room that its answer needs: all that have yet to vote, until enough agree.
    /// The answers to polls that `reach_back` get room for old heights too.
    pub fn poll_round(
        &mut self,
        now: Time,
        asker: &Asker,
        reach_back: bool,
    ) -> Vec<(PeerId, usize)> {
        let is_fit = |answer: &Answer| asker.counts(answer, self.wanted);
        if now < self.send_at || self.is_enough(asker, &self.those(|voter| &voter.agreed, is_fit)) {
            return Vec::new();
        }
        self.poll_rest(now, asker, reach_back)
    }

    /// Like [`Self::poll_round`], however many agree.
    pub fn poll_rest(
        &mut self,
        now: Time,
        asker: &Asker,
        reach_back: bool,
    ) -> Vec<(PeerId, usize)> {
        if now < self.send_at {
            return Vec::new();
        }
        let due = self.panel.members.iter().filter_map(|(member, key)| {
            let Some(voter) = self.voters.get(key) else {
                return (!asker.cut_off.contains(key)).then_some((*member, SPARE_ROOM));
            };
            let is_due = voter.latest.as_ref().is_none_or(|latest| {
                !asker.counts(latest, self.wanted)
                    || !latest.is_vote && now - latest.asked_at >= ASK_AGAIN_AFTER
            });
            let needs =
                voter.needs.max(if reach_back && voter.was_cut { MAX_SPAN_BYTES } else { 0 });
            is_due.then_some((*member, (needs + SPARE_ROOM).min(2 * MAX_SPAN_BYTES)))
        });
        let due = Vec::from_iter(due);
        if !due.is_empty() {
            self.send_at = now + pause_after(due.len());
        }
        due
    }

    /// Takes in a member's answer to a poll that was sent at `sent_at`.
    pub fn handle_answer(
        &mut self,
        now: Time,
        (from, sent_at): (PeerId, Time),
        answer: &PollAnswer,
        asker: &Asker,
        own: &Holdings<'_>,
    ) {
        let age = if self.panel.is_second_hand() { answer.age } else { Duration::ZERO };
        let Some(key) = self.panel.key_of(from) else { return };
        if age <= sent_at - Time::ZERO {
            let is_vote = self.panel.basis.admits(&answer.post);
            let received = Answer::received(answer, sent_at - age, is_vote);
            self.voters.entry(key).or_default().is_sampled = answer.is_sampled;
            self.receive(now, key, (received, answer.needs), asker, own);
        }
    }

    /// Takes in an answer or an attestation, with the room that it needs.
    pub fn receive(
        &mut self,
        now: Time,
        member: PublicKey,
        (mut answer, needs): (Answer, u16),
        asker: &Asker,
        own: &Holdings<'_>,
    ) {
        if now - answer.asked_at >= STALE_AFTER {
            return;
        }
        // A member that has just started may have an old disk. Only one that has just started too makes do with its
        // word, or a network could never restart as a whole.
        answer.is_vote &= answer.is_settled || !asker.is_settled || self.panel.is_second_hand();
        let voter = self.voters.entry(member).or_default();
        (voter.needs, voter.was_cut) = (needs.into(), voter.was_cut || answer.is_cut);
        if let Some(answer) = answer.complete(needs.into()) {
            self.handle_vote(member, answer, own);
        }
    }

    /// Whether this node may count what a member says with this post, in a frame that tells no strength.
    pub fn admits(&self, member: &PublicKey, post: &Post, asker: &Asker) -> bool {
        let is_sampled = || self.voters.get(member).is_some_and(|voter| voter.is_sampled);
        self.panel.basis.admits(post) && (asker.needs <= Strength::Sampled || !is_sampled())
    }

    /// Takes in a member's word, unless there is later word of that member.
    pub fn handle_vote(&mut self, member: PublicKey, answer: Answer, own: &Holdings<'_>) {
        let voter = self.voters.entry(member).or_default();
        if voter.latest.as_ref().map(Answer::rank) < Some(answer.rank()) {
            voter.excuses.retain(|height, _| answer.held.iter().any(|span| span.contains(height)));
            voter.is_empty = !answer.is_cut && answer.listed().next().is_none();
            voter.latest = Some(answer);
            voter.review(own);
        }
    }

    /// Lets a member's votes list the height of a block that this node refuses. They count as of that time at the latest.
    pub fn excuse(&mut self, member: PeerId, BlockName { height, hash }: BlockName, until: Time) {
        if let Some(key) = self.panel.key_of(member) {
            self.voters.entry(key).or_default().excuses.insert(height, Excuse { hash, until });
        }
    }

    /// Each member's latest answer, whether or not that is a vote.
    pub fn answers(&self) -> impl Iterator<Item = (PublicKey, &Answer)> {
        self.voters.iter().filter_map(|(key, voter)| Some((*key, voter.latest.as_ref()?)))
    }

    /// Whether any member's latest answer lists a height as held.
    pub fn lists(&self, height: Height) -> bool {
        let answers = self.voters.values().filter_map(|voter| voter.latest.as_ref());
        answers.flat_map(|answer| &answer.held).any(|span| span.contains(&height))
    }

    /// The heights that are among the [newest](Holdings::newest) of any member.
    pub fn needed(&self, own: &Holdings<'_>) -> BTreeSet<Height> {
        self.voters.values().flat_map(|voter| voter.needed(own)).collect()
    }

    /// The word that the asker needs as of `since`, if the votes make one.
    pub fn word_since(&self, since: Time, asker: &Asker) -> Option<Word> {
        if since > self.ended_at {
            return None;
        }
        let is_met = |must_be_settled: bool| {
            let counts =
                |vote: &Answer| asker.counts(vote, since) && (vote.is_settled || !must_be_settled);
            let votes = self.those(|voter| &voter.agreed, counts);
            self.is_enough(asker, &votes) && self.lack_of_contacts(since, asker, &votes).is_none()
        };
        let mut agreed = self.voters.values().filter_map(|voter| voter.agreed.as_ref());
        let is_settled = is_met(true);
        let has_word = is_settled
            || agreed.any(|vote| !vote.is_settled && asker.counts(vote, since)) && is_met(false);
        has_word.then_some(Word { strength: asker.needs, as_of: since, is_settled })
    }

    /// Why they do not.
    pub fn shortfall(&self, since: Time, asker: &Asker) -> NotReady {
        let votes = self.those(|voter| &voter.agreed, |vote| asker.counts(vote, since));
        let lack = self.lack_of_contacts(since, asker, &votes);
        lack.filter(|_| self.is_enough(asker, &votes))
            .unwrap_or_else(|| self.out_of_touch(asker, &votes))
    }

    /// Why these voters and this node's [contacts](super::contacts) cannot speak for all members, if they must and cannot.
    fn lack_of_contacts(&self, since: Time, asker: &Asker, votes: Votes<'_>) -> Option<NotReady> {
        let Panel { basis, everybody, me, .. } = &self.panel;
        let everybody = everybody.as_ref().filter(|_| *basis == Basis::Sample)?;
        let has_heard = |key: &PublicKey| votes(key) || self.reach.has_heard(key, since);
        let is_empty = |key: &PublicKey| {
            if votes(key) { self.is_empty(key) } else { self.reach.is_empty(key) }
        };
        let is_most = |heard: Votes<'_>| everybody.is_most(|key| key == me || heard(key));
        if !is_most(&has_heard) {
            let (agreed, needed) = everybody.filter(|key| key != me).progress(has_heard, is_most);
            return Some(NotReady::OutOfTouch { agreed, needed });
        }
        let is_no_island =
            asker.sample.is_no_island((everybody, *me), (&has_heard, &is_empty), asker.needs);
        (!is_no_island).then_some(NotReady::AmongEmpty)
    }

    /// The latest word that the asker needs.
    pub fn latest_word(&self, now: Time, asker: &Asker) -> Option<Word> {
        let agreed = self.voters.values().filter_map(|voter| Some(voter.agreed.as_ref()?.asked_at));
        let mut times =
            Vec::from_iter(agreed.chain(self.reach.times()).chain([now.min(self.ended_at)]));
        times.sort_unstable_by_key(|&time| Reverse(time));
        let too_late = times.partition_point(|&time| self.word_since(time, asker).is_none());
        self.word_since(*times.get(too_late)?, asker)
    }

    /// Whether enough members have voted since then, whatever this node lacks.
    pub fn is_answered(&self, since: Time, asker: &Asker) -> bool {
        self.is_enough(asker, &self.those(|voter| &voter.latest, |vote| vote.asked_at >= since))
    }

    /// Whether a member has answered a poll that was sent since then, with a vote or without.
    pub fn has_heard(&self, member: &PublicKey, since: Time) -> bool {
        let latest = self.voters.get(member).and_then(|voter| voter.latest.as_ref());
        latest.is_some_and(|answer| answer.asked_at >= since)
    }

    /// Whether these voters are enough for this node.
    pub fn is_enough(&self, asker: &Asker, votes: Votes<'_>) -> bool {
        self.weighs_enough(asker, votes) && !self.may_be_island(asker, votes)
    }

    fn is_empty(&self, member: &PublicKey) -> bool {
        self.voters.get(member).is_some_and(|voter| voter.is_empty)
    }

    fn may_be_island(&self, asker: &Asker, votes: Votes<'_>) -> bool {
        let Panel { basis, set, me, .. } = &self.panel;
        let voters = (votes, &(|key: &PublicKey| self.is_empty(key)) as Votes<'_>);
        *basis == Basis::Sample && !asker.sample.is_no_island((set, *me), voters, asker.needs)
    }

    fn weighs_enough(&self, asker: &Asker, votes: Votes<'_>) -> bool {
        if !self.panel.basis.allows(asker.needs)
            || asker.needs == Strength::Firm && !self.panel.is_quorum(votes, false)
        {
            false
        } else if asker.is_settled {
            self.panel.is_enough(votes, false)
        } else {
            self.panel.is_enough_for_a_start(votes, &asker.cut_off)
        }
    }

    pub fn out_of_touch(&self, asker: &Asker, votes: Votes<'_>) -> NotReady {
        if self.panel.basis == Basis::Unknown {
            return NotReady::NoEpoch;
        } else if self.weighs_enough(asker, votes) && self.may_be_island(asker, votes) {
            return NotReady::AmongEmpty;
        }
        let (agreed, needed) = self.panel.progress(votes, |votes| self.weighs_enough(asker, votes));
        NotReady::OutOfTouch { agreed, needed }
    }

    /// The members whose latest vote came after `since`, has the strength that the asker needs, and passes a test.
    pub fn latest(
        &self,
        (since, asker): (Time, &Asker),
        test: impl Fn(&Answer) -> bool,
    ) -> impl Fn(&PublicKey) -> bool {
        self.those(|voter| &voter.latest, move |vote| asker.counts(vote, since) && test(vote))
    }

    /// Those of the `stuck` heights that members hold, if they alone keep enough members from agreeing. The heights
    /// that most hold come first. Members count before they are in office, since they may wait for this node.
    /// Only votes from `since` on can do without the holders.
    pub fn awaited(&self, stuck: &[Height], since: Time, asker: &Asker) -> Vec<Height> {
        let latest = |key: &PublicKey| self.voters.get(key)?.latest.as_ref();
        let holds = |key: &PublicKey, height: &Height| {
            latest(key).is_some_and(|answer| {
                answer.held.iter().any(|span| span.contains(height))
                    && !self.voters[key].is_excused(answer, *height)
            })
        };
        let holds_none = |key: &PublicKey| !stuck.iter().any(|height| holds(key, height));
        if !self.is_enough(asker, &|key| latest(key).is_some())
            || self.is_enough(asker, &|key| {
                latest(key).is_some_and(|answer| {
                    answer.is_vote && answer.asked_at >= since && holds_none(key)
                })
            })
        {
            return Vec::new();
        }
        let weight = |height| self.panel.set.weight(|key| holds(key, height));
        let mut weighed = Vec::from_iter(stuck.iter().map(|height| (weight(height), *height)));
        weighed.retain(|&(weight, _)| weight > 0);
        weighed.sort_unstable();
        weighed.into_iter().rev().map(|(_, height)| height).collect()
    }

    /// The highest height at or above which enough members hold a block. Members of any
    /// epoch count, since the node may need their word to catch up on that epoch. It takes more of them beyond the `near` terms.
    pub fn newest(&self, near: Height, asker: &Asker) -> Reached {
        self.highest(|answer| Some(*answer.held.first()?.end()), near, asker)
    }

    /// The same for any height that an answer has `reached`.
    pub fn highest(
        &self,
        reached: fn(&Answer) -> Option<Height>,
        near: Height,
        asker: &Asker,
    ) -> Reached {
        let answers =
            at_once(self.answers().filter_map(|(key, answer)| Some((key, reached(answer)?))));
        let mut heights = Vec::from_iter(answers.iter().map(|&(_, height)| height));
        heights.sort_unstable_by_key(|&height| Reverse(height));
        let second = heights.get(1).copied().unwrap_or(Height::ZERO);
        // Most members agree, and each test weighs the whole panel.
        heights.dedup();
        let too_high = heights.partition_point(|&height| {
            let votes =
                &among(at_once(answers.iter().filter(|it| it.1 >= height).map(|&(key, _)| key)));
            !self.panel.can_lead(votes)
                || height > near && !self.panel.can_lead_far(votes, asker.is_settled)
        });
        let by_enough = heights.get(too_high).copied().unwrap_or(Height::ZERO);
        Reached { by_enough, by_two: by_enough.min(second) }
    }

    /// Makes this node's answer list all that the voters of its word would not deny. The node can be up to date
    /// without some of those blocks: they may be old, cancelled, or waiting for its host.
    pub fn add_word(&self, answer: &mut Answer, word: Word, asker: &Asker) {
        let (as_of, asker) = (word.as_of, &asker.needing(word.strength));
        answer.strength = word.strength;
        let votes =
            self.voters.iter().filter_map(|(key, voter)| Some((*key, voter.agreed.as_ref()?)));
        let votes = Vec::from_iter(votes.filter(|(_, vote)| asker.counts(vote, as_of)));
        let has_voted = self.those(|voter| &voter.agreed, |vote| asker.counts(vote, as_of));
        let undeniable = |list: fn(&Answer) -> Spans| {
            let lists = Vec::from_iter(votes.iter().map(|&(key, vote)| (key, list(vote))));
            spans::listed_by(&lists, |lists| {
                !self.is_enough(asker, &|key| has_voted(key) && !lists(key))
            })
        };
        let mut held = undeniable(|vote| vote.held.iter().cloned().collect());
        held.extend(answer.held.drain(..));
        // Members may have different reasons not to deny a height, so each kind counts with those before it.
        let mut listed = undeniable(|vote| vote.listed().collect());
        listed.extend(held.highest_first().chain(answer.used.drain(..)));
        let undenied =
            undeniable(|vote| vote.listed().chain([Height::ZERO..=vote.floor]).collect());
        answer.floor =
            answer.floor.max(undenied.without(&listed).highest().unwrap_or(Height::ZERO));
        answer.used = listed.without(&held).highest_first().collect();
        answer.held = held.highest_first().collect();
        answer.is_cut = votes.iter().any(|(_, vote)| vote.is_cut);
    }

    /// The members that have a vote of one kind which passes a test.
    fn those(
        &self,
        kind: fn(&Voter) -> &Option<Answer>,
        test: impl Fn(&Answer) -> bool,
    ) -> impl Fn(&PublicKey) -> bool {
        let passes = |voter| kind(voter).as_ref().is_some_and(|vote| vote.is_vote && test(vote));
        among(at_once(self.voters.iter().filter(|(_, voter)| passes(voter)).map(|(key, _)| *key)))
    }
}

/// Whether a key is one of these, which are in order. Every upkeep weighs the whole panel several times, in the same
/// order, so each search goes on from the last unless the key is lower.
fn among(keys: Vec<PublicKey>) -> impl Fn(&PublicKey) -> bool {
    let passed = Cell::new(0);
    move |key| {
        if keys[..passed.get()].last().is_some_and(|last| last >= key) {
            passed.set(0);
        }
        while let Some(next) = keys.get(passed.get()) {
            let order = next.cmp(key);
            passed.set(passed.get() + usize::from(order != Ordering::Greater));
            if order != Ordering::Less {
                return order == Ordering::Equal;
            }
        }
        false
    }
}

/// Collects a filter's items with one allocation.
fn at_once<T>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::with_capacity(items.size_hint().1.unwrap_or(0));
    all.extend(items);
    all
}

impl Voter {
    fn needed(&self, own: &Holdings<'_>) -> impl Iterator<Item = Height> {
        self.latest.iter().chain(&self.awaited).flat_map(|vote| own.newest(&vote.held))
    }

    fn is_excused(&self, vote: &Answer, height: Height) -> bool {
        self.excuses.get(&height).is_some_and(|excuse| vote.asked_at <= excuse.until)
    }

    fn review(&mut self, own: &Holdings<'_>) {
        self.excuses
            .retain(|&height, &mut Excuse { hash, .. }| own.refuses(BlockName { height, hash }));
        let rank = Answer::rank;
        let is_new = |latest: &&Answer| {
            latest.is_vote && Some(rank(latest)) > self.agreed.as_ref().map(rank)
        };
        let Some(latest) = self.latest.as_ref().filter(is_new) else { return };
        let covered = |vote: &Answer| {
            let mut lacking = own.newest(&vote.held).filter(|&height| !own.is_settled(height));
            let asked_at = lacking.try_fold(vote.asked_at, |as_of, height| {
                Some(as_of.min(self.excuses.get(&height)?.until))
            })?;
            Some(Answer { asked_at, ..vote.clone() })
        };
        let mut agree = |vote: Answer| {
            if Some(rank(&vote)) >= self.agreed.as_ref().map(rank) {
                self.agreed = Some(vote);
            }
        };
        let earlier = self.awaited.as_ref().filter(|awaited| awaited.asked_at < latest.asked_at);
        if let Some(met) = covered(latest) {
            self.awaited = None;
            return agree(met);
        } else if let Some(met) = earlier.and_then(covered) {
            self.awaited = None;
            agree(met);
        }
        self.awaited.get_or_insert_with(|| latest.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_is_found_whatever_was_asked_before() {
        let voters = [1, 2, 4, 6];
        let votes = among(voters.map(|id| PublicKey([id; 32])).into());
        for id in (0..8).flat_map(|first| (0..8).flat_map(move |second| [first, second])) {
            assert_eq!(votes(&PublicKey([id; 32])), voters.contains(&id));
        }
    }
}
