//! Taking office: copying what other witnesses may have confirmed.
//!
//! This is the first phase of Paxos for all heights at once (Lamport, 1998), between two sets of acceptors as in
//! Vertical Paxos. The new witness asks members that have stopped giving receipts for the names of their blocks, and
//! stores that [estate](super::estate). It *closes* each height, unless enough of them have nothing there but the block
//! that it has delivered. A witness that returns to its office after a start only stores. What it has put off, it
//! goes on asking about while it serves.
//!
//! Invariants, at a height that was confirmed before:
//! - A witness in office gives no receipt for another block.
//! - It has stored the confirmed one, if the height is in its window.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::time::LISTEN_FOR;
use rhizome_overlay::{PublicKey, WitnessSet};
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::spans::{self, Spans};
use rhizome_wire::wire::{Name, Names, NamesRequest, Phase, Post};

use super::denials::Denials;
use super::estate::{Estate, Owed};
use super::sources::{Candidate, Sources, Way};
use crate::limits::Limits;
use crate::survey::{Sheet, Survey};
use crate::table::Table;

/// A sheet that has not sufficed for this long is asked for again, since its blocks may be gone.
const RENEW_AFTER: Duration = Duration::from_secs(10);
/// Another witness may forget a stray as the last one answers, so one that has waited for that asks twice more.
const REFUTE_FOR: Duration = Duration::from_secs(25);
/// On a fast chain the sources prune blocks before this node can fetch them, so it asks this often how far they have.
const FLOORS_EVERY: Duration = Duration::from_secs(1);
/// A few liars must not make a witness close heights that the chain has yet to reach. But an honest member may be alone
/// with a block there, so the witness closes this many such heights if other members have not come for this long.
const MAX_UNATTESTED: u64 = 256;
const MAX_UNATTESTED_RUNS: usize = 4;
/// This outlasts a restart, since nothing opens a closed height again.
const DOUBT_FOR: Duration = Duration::from_secs(45);

pub(super) struct Copy {
    survey: Survey,
    legacy: Option<WitnessSet>,
    began: Time,
    floors_at: Time,
    /// The members that were last asked.
    asked: Vec<PeerId>,
    /// The most that [`Owed::irrefutable_stored`] has been, and since when.
    progress: (usize, Time),
    /// When each sheet was first seen complete.
    completed_at: BTreeMap<PeerId, Time>,
    /// What the complete sheets add up to, for each way by which they are enough.
    estates: Vec<(Way, Estate)>,
    /// What this node lacks by the shortest of those ways.
    pub owed: Owed,
    /// Since when the sheets have been enough.
    enough_at: Option<Time>,
    /// When this node could first have taken office.
    possible_at: Option<Time>,
    /// [`Candidate::may_have_served`] as of the `estates`.
    may_have_served: bool,
    pub denials: Denials,
    /// When a witness that had something left to learn first heard all the others.
    heard_all_at: Option<Time>,
    /// What is left to learn, once a returning witness is in office.
    pub rest: Option<Rest>,
}

/// What keeps a witness that has returned from being sound, if its disk was an old one.
pub(super) struct Rest {
    /// See [`Estate::put_off`].
    pub put_off: BTreeMap<Height, BlockHash>,
    /// The open heights of inherited blocks, which a witness that has yet to answer may [refute](Estate::refuted).
    pub refutable: BTreeSet<Height>,
    /// Most of the other witnesses have yet to answer.
    pub is_bare: bool,
}

pub(super) enum Conclusion {
    /// It syncs these limits. A new witness is then in office, and one that returns concludes again.
    Limits(Limits),
    /// It is back in office with the limits that it has.
    Returned,
}

impl Copy {
    pub fn new(now: Time, stamp: u64, floor: Height, legacy: Option<WitnessSet>) -> Copy {
        let survey = Survey::new(stamp, floor.plus(1)..=Height::MAX);
        let (completed_at, estates, owed, possible_at) = Default::default();
        Copy {
            survey,
            legacy,
            began: now,
            floors_at: now,
            asked: Vec::new(),
            progress: (0, now),
            denials: Denials::default(),
            heard_all_at: None,
            completed_at,
            estates,
            owed,
            enough_at: None,
            possible_at,
            may_have_served: false,
            rest: None,
        }
    }

    /// See [`Sources::legacy`].
    pub fn legacy_members(&self) -> impl Iterator<Item = PublicKey> {
        self.legacy.iter().flat_map(WitnessSet::keys)
    }

    /// Asks these members for their names, and again if their posts have changed or their sheets are old.
    pub fn poll_round(
        &mut self,
        now: Time,
        members: &BTreeMap<PeerId, Option<Post>>,
        table: &Table,
    ) -> Vec<(PeerId, NamesRequest)> {
        let outdated = Vec::from_iter(self.survey.sheets().filter_map(|(member, sheet)| {
            let has_changed =
                |post: Post| (post.epoch, post.phase) != (sheet.post.epoch, sheet.post.phase);
            let is_old = now - *self.completed_at.entry(member).or_insert(now) >= RENEW_AFTER;
            (is_old || members.get(&member).copied().flatten().is_some_and(has_changed))
                .then_some(member)
        }));
        for member in outdated {
            self.survey.forget(member);
            self.completed_at.remove(&member);
            self.estates.clear();
        }
        self.asked = members.keys().copied().collect();
        let own_names = |heights| {
            let delivered = table.within(heights).rev().filter(|entry| entry.is_delivered);
            delivered.map(|entry| Name {
                height: entry.height(),
                hash: entry.header.hash(),
                previous: table.promised_previous(entry),
                is_held: true,
                is_inherited: false,
            })
        };
        let mut requests = self.survey.poll_round_guessing(now, members.keys().copied(), own_names);
        for (_, request) in &mut requests {
            request.is_for_office = true;
        }
        if self.owed.count > 0 && now - self.floors_at >= FLOORS_EVERY {
            self.floors_at = now;
            requests.extend(
                self.survey.sheets().map(|(member, _)| (member, self.survey.floor_request())),
            );
        }
        requests
    }

    pub fn handle_names(&mut self, from: PeerId, page: &Names) {
        let before = self.survey.sheets().count();
        self.survey.handle_names(from, page);
        if self.survey.raise_floor(from, page.floor) || self.survey.sheets().count() != before {
            self.estates.clear();
        }
    }

    /// The blocks that may have been confirmed at a height, the likeliest first.
    pub fn names_at(&self, height: Height) -> impl Iterator<Item = BlockHash> {
        self.estates.first().into_iter().flat_map(move |(_, estate)| estate.at(height))
    }

    fn awaits_sheets(&self) -> bool {
        let complete = BTreeSet::from_iter(self.survey.sheets().map(|(member, _)| member));
        self.asked.iter().any(|member| !complete.contains(member))
    }

    /// See [`Estate::refuted`].
    pub fn take_refuted(&mut self) -> Vec<BlockName> {
        self.estates
            .first_mut()
            .map_or(Vec::new(), |(_, estate)| std::mem::take(&mut estate.refuted))
    }

    /// Follows a returning witness's [conclusion](Self::conclude). Returns whether anything is left to learn.
    pub fn keep_rest(&mut self, now: Time, candidate: &Candidate<'_>, table: &Table) -> bool {
        let &Candidate { me, epoch, limits, .. } = candidate;
        let serving = self.survey.sheets().filter(|(_, sheet)| epoch.is_served_by(&sheet.post));
        let serving =
            BTreeSet::from_iter(serving.map(|(member, _)| table.roster().member(member).key));
        let has_heard_all = epoch.witnesses.keys().all(|key| key == me || serving.contains(&key));
        let has_waited = self.rest.as_ref().is_some_and(|rest| !rest.refutable.is_empty());
        let is_final = has_heard_all
            && (!has_waited || now - *self.heard_all_at.get_or_insert(now) >= REFUTE_FOR);
        let is_refutable = |name: &BlockName| {
            let delivered = table.listed(name.height).filter(|entry| entry.is_delivered);
            !is_final
                && !limits.closed.contains(name.height)
                && delivered.is_none_or(|entry| entry.header.name() != *name)
        };
        let inherited = table.inherited.iter().map(|block| block.header.name());
        // A long sheet is the last to be renewed.
        if self.rest.is_some()
            && self.awaits_sheets()
            && self.estates.iter().any(|(_, estate)| estate.is_short)
        {
            return true;
        }
        let rest = self.estates.first().map(|(way, estate)| Rest {
            put_off: estate
                .put_off
                .range(table.floor().plus(1)..)
                .map(|(&at, &hash)| (at, hash))
                .collect(),
            refutable: inherited.filter(is_refutable).map(|name| name.height).collect(),
            is_bare: *way == Way::BareReturn,
        });
        self.rest = rest
            .filter(|rest| rest.is_bare || !rest.put_off.is_empty() || !rest.refutable.is_empty());
        self.owed = Owed::default();
        self.rest.is_some()
    }

    /// What the candidate is to do, once it has copied enough.
    pub fn conclude(
        &mut self,
        now: Time,
        candidate: &Candidate<'_>,
        table: &Table,
    ) -> Option<Conclusion> {
        let roster = table.roster();
        let sheets = self.survey.sheets().map(|(member, sheet)| (roster.member(member).key, sheet));
        let sheets: BTreeMap<_, _> = sheets.filter(|(key, _)| roster.find(key).is_some()).collect();
        let sources =
            |way| Sources { candidate, way, legacy: self.legacy.as_ref(), sheets: &sheets };
        let (epoch, is_returning) = (candidate.epoch, candidate.post.phase == Phase::Returning);
        let asked = if is_returning { &epoch.witnesses } else { &epoch.predecessors };
        let has_heard_all =
            asked.keys().all(|key| key == candidate.me || sheets.contains_key(&key));
        let has_listened =
            has_heard_all && !candidate.awaits_posts || now - self.began >= LISTEN_FOR;
        let is_enough = |&way: &Way| sources(way).is_enough(&|_| true);
        let ways = if !is_returning {
            Vec::from_iter([Way::Handover, Way::Late].into_iter().filter(is_enough))
        } else if candidate.is_heavy() && !has_listened || candidate.may_be_outdated() {
            Vec::new()
        } else {
            let bare = (has_listened && self.rest.is_none()).then_some(Way::BareReturn);
            let mut ways = [Way::Return].into_iter().chain(bare);
            Vec::from_iter(ways.find(is_enough))
        };
        // Posts have a say in what an empty disk may rest on, and they change while the sheets do not.
        let may_be_stale =
            candidate.may_begin && candidate.post.phase == Phase::Empty && self.owed.count == 0;
        let had_served = std::mem::replace(&mut self.may_have_served, candidate.may_have_served);
        if may_be_stale
            || had_served != self.may_have_served
            || !self.estates.iter().map(|(way, _)| way).eq(&ways)
        {
            let asked = |height| {
                self.rest.as_ref().is_none_or(|rest| {
                    rest.is_bare
                        || rest.put_off.contains_key(&height)
                        || rest.refutable.contains(&height)
                })
            };
            let estate = |way| (way, Estate::of(&sources(way), asked, &mut self.denials, table));
            self.estates = ways.into_iter().map(estate).collect();
        }
        self.estates.first()?;
        let waited = now - *self.enough_at.get_or_insert(now);
        let awaits_sheets = self.awaits_sheets();
        let owed = |(way, estate): &(Way, Estate)| {
            (*way, estate.owed(table, has_heard_all || waited >= LISTEN_FOR, awaits_sheets))
        };
        let owed = Vec::from_iter(self.estates.iter().map(owed));
        if let Some(stored) = owed.iter().map(|(_, owed)| owed.irrefutable_stored).max()
            && stored > self.progress.0
        {
            self.progress = (stored, now);
        }
        let stood_still = waited.min(now - self.progress.1);
        let is_done = |owed: &Owed| {
            owed.count == 0
                || owed.count == owed.beyond && is_returning
                || owed.count == owed.beyond + owed.irrefutable && stood_still >= DOUBT_FOR
        };
        let done =
            Vec::from_iter(owed.iter().filter(|(_, owed)| is_done(owed)).map(|&(way, _)| way));
        // While the sheets are renewed, the blocks of the last ones go on coming.
        self.owed = owed.into_iter().map(|(_, owed)| owed).min_by_key(|owed| owed.count)?;
        if is_returning {
            let (way, old) = (*done.first()?, candidate.limits);
            let unknown = if self.rest.is_some() {
                Spans::NONE
            } else {
                unknowable(&sources(way), &self.estates[0].1, table)
            };
            if unknown.highest().is_none() {
                return Some(Conclusion::Returned);
            }
            let all = unknown.highest_first().chain(old.closed.highest_first());
            return (has_heard_all || waited >= LISTEN_FOR)
                .then(|| Conclusion::Limits(Limits::new(all, &old.bound, table)));
        }
        let closings = done.into_iter().map(|way| Closing::of(&sources(way), table));
        let Closing { closed, bound, unattested } =
            closings.min_by_key(|closing| closing.unattested)?;
        let possible_at = if self.owed.beyond > 0 { now - waited } else { now };
        let listened = now - *self.possible_at.get_or_insert(possible_at);
        let may_close = match unattested {
            0 => closed.highest().is_none() || has_heard_all || listened >= LISTEN_FOR,
            _ => unattested <= MAX_UNATTESTED && listened >= DOUBT_FOR,
        };
        may_close.then(|| {
            let (old, mut bound) = (candidate.limits, bound);
            let mut shut = old.shut(table);
            shut.insert(Height(1)..=Height(epoch.genesis.above));
            bound.extend(old.bound.without(&closed).highest_first());
            let all = [&closed, &old.closed, &shut].into_iter().flat_map(Spans::highest_first);
            Conclusion::Limits(Limits::new(all, &bound.without(&shut), table))
        })
    }
}

/// The open heights at which a returning witness can no longer learn what it has vouched for: its disk had no block there,
/// and too many sources have pruned, closed or used them without a block to copy, as when that is disowned. Or
/// its window has no place for their block. Its own watermark need never pass them, since a position may hold that back.
///
/// A pruned height of its window stays open if the node has the header of its sole producer there, which has signed no other.
fn unknowable(sources: &Sources<'_>, estate: &Estate, table: &Table) -> Spans {
    let inherited = table.inherited.newest_first().map(|block| block.header.height());
    let listed = table.newest_first().filter(|entry| entry.is_owned()).map(|entry| entry.height());
    let signed = BTreeSet::from_iter(listed.chain(inherited.clone())).into_iter().rev();
    let signed = signed
        .take(table.retain())
        .filter(|height| table.roster().sole_producer(height.0).is_some());
    let signed = Spans::from_iter(spans::of_heights(signed));
    let dropped = |sheet: &Sheet| {
        let pruned = Spans::from_iter([Height::ZERO..=sheet.floor]).without(&signed);
        Vec::from_iter(sheet.closed.highest_first().chain(pruned.highest_first()))
    };
    let old = Spans::covering(sources.sheets.values().flat_map(|sheet| dropped(sheet)).collect());
    let blind = Vec::from_iter(sources.sheets.iter().map(|(key, sheet)| {
        // A block that few hold is put off, unless the others may have dropped it.
        let used = sheet.names.values().filter(|&&Name { height, hash, is_held, .. }| {
            (!is_held || old.contains(height)) && !table.is_stored(BlockName { height, hash })
        });
        let used = used.map(|name| name.height..=name.height);
        (*key, Spans::covering(used.chain(dropped(sheet)).collect()))
    }));
    let attested = spans::listed_by(&blind, |is_blind| sources.judges().is_third(is_blind));
    let blind = spans::listed_by(&blind, |is_blind| !sources.is_enough(&|key| !is_blind(key)));
    let blind = Spans::covering(blind.highest_first().chain(estate.left_out(table)).collect());
    let delivered = table.newest_first().filter(|entry| entry.is_delivered);
    // A liar must not have coming heights closed.
    let newest = delivered.clone().map(|entry| entry.height()).chain(inherited).max();
    let coming = Spans::from_iter([newest.unwrap_or(Height::ZERO).plus(1)..=Height::MAX]);
    let known = (delivered.filter(|entry| entry.is_recovered))
        .map(|entry| table.promised_previous(entry).plus(1)..=entry.height());
    blind
        .without(&Spans::from_iter([Height::ZERO..=table.floor()]))
        .without(&coming.without(&attested))
        .without(&sources.candidate.limits.closed)
        .without(&known.collect())
}

/// The heights that a witness has to close if it takes office now.
struct Closing {
    closed: Spans,
    /// See [`Limits::bound`].
    bound: Spans,
    /// How many of them lie above its newest block, and on the word of members who may all be liars.
    unattested: u64,
}

impl Closing {
    fn of(sources: &Sources<'_>, table: &Table) -> Closing {
        let &Candidate { me, epoch, limits, .. } = sources.candidate;
        // A delivered block has no standing at a height that is bound to another.
        let delivered = |height| {
            let entry = table.listed(height).filter(|entry| entry.is_delivered)?;
            let bound = limits.bound_to(height, table);
            bound
                .is_none_or(|bound| bound.hash() == entry.header.hash())
                .then(|| entry.header.hash())
        };
        let inherited = |height| table.inherited.first(height).map(|block| block.header.hash());
        let against = |own: &dyn Fn(Height) -> Option<BlockHash>| {
            Vec::from_iter(
                sources.sheets.iter().map(|(key, sheet)| (*key, objections(sheet, own, table))),
            )
        };
        let upheld = |objections: &[_]| {
            spans::listed_by(objections, |objects| !sources.is_enough(&|key| !objects(key)))
        };
        let objections = against(&delivered);
        let closed = upheld(&objections).without(&Spans::from_iter([Height::ZERO..=table.floor()]));

        let heights = table.inherited.newest_first().map(|block| block.header.height());
        let heights = heights.filter(|&height| closed.contains(height));
        let mut bound = Spans::from_iter(spans::of_heights(heights.clone()));
        if bound.highest().is_some() {
            // The candidate may itself have vouched for the block that it has delivered.
            let differs = |&height: &Height| {
                delivered(height).is_some_and(|hash| Some(hash) != inherited(height))
            };
            let mut objections = against(&inherited);
            objections.push((me, Spans::covering(spans::of_heights(heights.filter(differs)))));
            bound = bound.without(&upheld(&objections));
        }

        let mut attested =
            spans::listed_by(&objections, |objects| sources.judges().is_third(objects));
        // A signed header shows as much.
        attested.extend(table.newest_first().map(|entry| entry.height()..=entry.height()));
        attested.extend(
            table
                .inherited
                .newest_first()
                .map(|block| block.header.height()..=block.header.height()),
        );
        attested.extend(table.skipped(table.floor()));
        // One early block must not make all the heights below it pass for past ones.
        let newest = table.reached().find(|entry| entry.is_delivered);
        let newest = newest.map_or(table.floor(), |entry| entry.height());
        let mut known = Vec::from_iter(limits.closed.highest_first());
        known.push(Height::ZERO..=newest.max(Height(epoch.genesis.above)));
        let known = Spans::covering(known);
        let mut unattested = closed.without(&attested).without(&known);
        if unattested.highest().is_some() {
            // Records and histories have room for few runs, so scattered heights would close all that lie between them.
            let all = closed.highest_first().chain(limits.closed.highest_first());
            let runs = spans::cover(
                all.filter(|span| *span.end() > newest).collect(),
                MAX_UNATTESTED_RUNS,
            );
            unattested = Spans::from_iter(runs).without(&attested).without(&known);
        }
        let unattested = unattested.highest_first().map(|span| span.end().0 - span.start().0 + 1);
        Closing { unattested: unattested.sum(), closed, bound }
    }
}

/// The heights at which a member has something other than the block that would be this node's `own` there.
fn objections(sheet: &Sheet, own: impl Fn(Height) -> Option<BlockHash>, table: &Table) -> Spans {
    let mut heights = Vec::from_iter(sheet.closed.highest_first());
    heights.push(Height::ZERO..=sheet.floor);
    // A member that names several blocks may have vouched for any of them.
    heights.extend(sheet.further.iter().map(|name| name.height..=name.height));
    for &Name { height, hash, previous, .. } in sheet.names.values() {
        let delivered =
            table.listed(height).filter(|entry| entry.is_delivered && entry.header.hash() == hash);
        // This node has made the same promise for a skip only if it has delivered the block.
        let last = match delivered {
            _ if own(height) != Some(hash) => height,
            Some(entry) => table.promised_previous(entry),
            None => height.below(),
        };
        heights.push(previous.plus(1)..=last);
    }
    Spans::covering(heights)
}
