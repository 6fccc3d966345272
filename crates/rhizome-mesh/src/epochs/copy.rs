//! Taking office: copying what earlier witnesses may have confirmed.
//!
//! This is the first phase of Paxos for all heights at once (Lamport, 1998), between two sets of acceptors as in
//! Vertical Paxos. The new witness asks members that have stopped giving receipts for the names of their blocks. It
//! *closes* each height, unless enough of them have nothing there but its own block.
//!
//! Invariants, at a height that was confirmed before:
//! - A witness in office has the confirmed block or gives no receipt.
//! - It lists the height as held while that is among the newest, by a block of its own or an [inherited](super::inherited) name.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::time::LISTEN_FOR;
use rhizome_overlay::{PublicKey, Roster, Votes, WitnessSet};
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::spans::{self, Spans};
use rhizome_wire::wire::{Names, NamesRequest, Phase, Post};

use super::epoch::Epoch;
use crate::polls::Holdings;
use crate::survey::{Sheet, Survey};

/// A sheet that has not sufficed for this long is asked for again, since its blocks may be gone.
const RENEW_AFTER: Duration = Duration::from_secs(10);
/// A member that has closed a height may have only a name there, whose block is gone. A witness seeks such a block for
/// this long, and then inherits the name.
const SEEK_CLOSED_FOR: Duration = Duration::from_secs(10);
/// A few liars must not make a witness close heights that the chain has yet to reach. But an honest member may be alone
/// with a block there, so the witness closes this many such heights if other members have not come for this long.
const MAX_UNATTESTED: u64 = 256;
/// This outlasts a restart, since nothing opens a closed height again.
const DOUBT_FOR: Duration = Duration::from_secs(45);

/// The members on whose word an earlier release confirmed blocks.
pub(super) struct Legacy {
    members: WitnessSet,
    /// The release confirmed a block that three disks had, so only one member may be left out.
    needs_all_but_one: bool,
}

impl Legacy {
    pub fn of(needs_all_but_one: bool, roster: &Roster, height: Height) -> Legacy {
        let members = if needs_all_but_one {
            WitnessSet::of_equals(roster.public_members().map(|member| member.key))
        } else {
            roster.jury_of_0_3(height.0)
        };
        Legacy { members, needs_all_but_one }
    }

    fn is_enough(&self, votes: Votes<'_>) -> bool {
        if self.needs_all_but_one {
            self.members.weight(|key| !votes(key)) <= 1
        } else {
            self.members.is_quorum(votes)
        }
    }
}

/// A witness that has moved to an epoch and is not in office.
pub(super) struct Candidate<'a> {
    pub me: PublicKey,
    pub post: Post,
    pub epoch: &'a Epoch,
    /// The heights that it has closed in earlier epochs.
    pub closed: &'a Spans,
    /// The members that this node has cut off.
    pub cut_off: &'a [PublicKey],
}

/// The ways to take office. Each says whose word is enough.
#[derive(Clone, Copy)]
enum Way {
    /// A quorum of the predecessors have stopped.
    Handover,
    /// A third of the epoch's own witnesses have taken office, and have copied from the predecessors.
    Late,
}

pub(super) struct Copy {
    survey: Survey,
    legacy: Option<Legacy>,
    /// When each sheet was first seen complete.
    completed_at: BTreeMap<PeerId, Time>,
    /// When enough members had first given their names.
    sourced_at: Option<Time>,
    /// When this node could first have taken office.
    possible_at: Option<Time>,
    /// Enough members have given their names, so only missing blocks or heights in doubt can hold this node back.
    pub has_sources: bool,
}

impl Copy {
    pub fn new(stamp: u64, floor: Height, legacy: Option<Legacy>) -> Copy {
        let survey = Survey::new(stamp, floor.plus(1)..=Height::MAX);
        Copy {
            survey,
            legacy,
            completed_at: BTreeMap::new(),
            sourced_at: None,
            possible_at: None,
            has_sources: false,
        }
    }

    /// The members whose names are wanted, whatever epoch they are in.
    pub fn legacy_members(&self) -> impl Iterator<Item = PublicKey> {
        self.legacy.iter().flat_map(|legacy| legacy.members.keys())
    }

    /// Asks these members for their names, and again if their posts have changed or their sheets are old.
    pub fn poll_round(
        &mut self,
        now: Time,
        members: &BTreeMap<PeerId, Option<Post>>,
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
        }
        self.survey.poll_round(now, members.keys().copied())
    }

    pub fn handle_names(&mut self, from: PeerId, page: &Names) {
        self.survey.handle_names(from, page);
    }

    /// The blocks that members hold at a height, the one that most hold first.
    pub fn names_at(&self, height: Height) -> Vec<BlockHash> {
        let mut holders = BTreeMap::<BlockHash, usize>::new();
        let names = self.survey.sheets().filter_map(|(_, sheet)| sheet.names.get(&height));
        for name in names.filter(|name| name.is_held) {
            *holders.entry(name.hash).or_default() += 1;
        }
        let mut hashes = Vec::from_iter(holders.keys().copied());
        hashes.sort_by_key(|hash| Reverse(holders[hash]));
        hashes
    }

    /// The heights to close and the names to inherit, if the candidate can take office now.
    pub fn conclude(
        &mut self,
        now: Time,
        candidate: &Candidate<'_>,
        own: &Holdings<'_>,
    ) -> Option<(Spans, Vec<BlockName>)> {
        let roster = own.table.roster();
        let sheets = self.survey.sheets().map(|(member, sheet)| (roster.member(member).key, sheet));
        let sheets: BTreeMap<_, _> = sheets.filter(|(key, _)| roster.find(key).is_some()).collect();
        let sources =
            |way| Sources { candidate, way, legacy: self.legacy.as_ref(), sheets: &sheets };
        let mut ways = [Way::Handover, Way::Late]
            .map(sources)
            .into_iter()
            .filter(|way| way.is_enough(&|_| true))
            .peekable();
        self.has_sources = ways.peek().is_some();
        let has_sought =
            self.has_sources && now - *self.sourced_at.get_or_insert(now) >= SEEK_CLOSED_FOR;
        let closings = ways.filter_map(|way| way.heights_to_close(own, has_sought));
        let Closing { closed, unlisted, unattested } =
            closings.min_by_key(|closing| closing.unattested)?;
        let mut predecessors = candidate.epoch.predecessors.keys();
        let has_heard_all =
            predecessors.all(|key| key == candidate.me || sheets.contains_key(&key));
        let listened = now - *self.possible_at.get_or_insert(now);
        let may_close = match unattested {
            0 => closed.highest().is_none() || has_heard_all || listened >= LISTEN_FOR,
            _ => unattested <= MAX_UNATTESTED && listened >= DOUBT_FOR,
        };
        let name = |height| Some(BlockName { height, hash: *self.names_at(height).first()? });
        may_close.then(|| (closed, unlisted.into_iter().filter_map(name).collect()))
    }
}

/// The heights that a witness has to close if it takes office now.
struct Closing {
    closed: Spans,
    /// How many of them lie above its newest block, and on the word of members who may all be liars.
    unattested: u64,
    /// The heights that may have been confirmed, and at which its table lists no block as held.
    unlisted: BTreeSet<Height>,
}

/// The members that have given their names, as one way counts them.
struct Sources<'a> {
    candidate: &'a Candidate<'a>,
    way: Way,
    legacy: Option<&'a Legacy>,
    sheets: &'a BTreeMap<PublicKey, &'a Sheet>,
}

impl Sources<'_> {
    /// See [`Closing::unlisted`]. There is no result while blocks have yet to come.
    fn unlisted(&self, own: &Holdings<'_>, has_sought: bool) -> Option<BTreeSet<Height>> {
        let holds = own.table.lists_as_held();
        let (mut ahead, mut unlisted) = (Vec::new(), BTreeSet::new());
        for (key, sheet) in self.sheets {
            let held = sheet.names.values().rev().filter(|name| name.is_held);
            let held = spans::of_heights(held.map(|name| name.height));
            let is_given_up = |height| {
                has_sought && sheet.closed.contains(height) && own.table.listed(height).is_some()
            };
            let is_refused =
                |height| own.refuses(BlockName { height, hash: sheet.names[&height].hash });
            let is_done = |height| own.has(height) || is_refused(height) || is_given_up(height);
            if own.newest(&held).all(is_done) {
                let is_unlisted = |&height: &Height| !own.table.listed(height).is_some_and(&holds);
                unlisted.extend(own.newest(&held).filter(is_unlisted));
            } else {
                ahead.push(*key);
            }
        }
        if !self.is_enough(&|key| !ahead.contains(key)) {
            return None;
        }
        unlisted.retain(|height| {
            let name = |key: &PublicKey| self.sheets.get(key)?.names.get(height);
            !self.is_enough(&|key| name(key).is_none_or(|name| !name.is_held))
        });
        Some(unlisted)
    }

    fn heights_to_close(&self, own: &Holdings<'_>, has_sought: bool) -> Option<Closing> {
        let unlisted = self.unlisted(own, has_sought)?;
        let objections = self.sheets.iter().map(|(key, sheet)| (*key, objections(sheet, own)));
        let objections = Vec::from_iter(objections);
        let closed = spans::listed_by(&objections, |objects| !self.is_enough(&|key| !objects(key)));
        let Epoch { predecessors, witnesses, genesis, .. } = self.candidate.epoch;
        let judges = if let Way::Handover = self.way { predecessors } else { witnesses };
        let mut attested = spans::listed_by(&objections, |objects| judges.is_third(objects));
        // A signed header shows as much.
        attested.extend(own.table.newest_first().map(|entry| entry.height()..=entry.height()));
        let newest = own.table.newest_first().find(|entry| entry.is_delivered);
        let newest = newest.map_or(own.table.floor(), |entry| entry.height());
        let closed = closed.without(&Spans::from_iter([Height::ZERO..=own.table.floor()]));
        let mut known = Vec::from_iter(self.candidate.closed.highest_first());
        known.push(Height::ZERO..=newest.max(Height(genesis.above)));
        let unattested = closed.without(&attested).without(&Spans::covering(known));
        let unattested = unattested.highest_first().map(|span| span.end().0 - span.start().0 + 1);
        Some(Closing { unattested: unattested.sum(), closed, unlisted })
    }

    /// Whether the word of these members, and the candidate's own, meets every quorum that may have confirmed a block.
    fn is_enough(&self, votes: Votes<'_>) -> bool {
        let &Candidate { me, post: own, epoch, cut_off, .. } = self.candidate;
        let says = |key: &PublicKey, test: &dyn Fn(&Post) -> bool| {
            if *key == me {
                test(&own)
            } else {
                votes(key) && self.sheets.get(key).is_some_and(|sheet| test(&sheet.post))
            }
        };
        let names = |key: &PublicKey| says(key, &|post| epoch.is_named_by(post));
        // A migrated disk may lack what the earlier release confirmed, which only another migrated witness looks for.
        let is_behind = |post: &Post| {
            post.phase == Phase::Migrated && epoch.number == 0 && own.phase != Phase::Migrated
        };
        let is_whole = |post: &Post| post.phase != Phase::Empty && !is_behind(post);
        let is_sound = |key: &PublicKey| names(key) && says(key, &is_whole);
        // Nothing is confirmed before a quorum is in office, so until then an empty disk has lost nothing.
        let is_early = |post: &Post| {
            post.epoch == epoch.digest() && post.phase != Phase::Established && !is_behind(post)
        };
        let has_no_loss = |set: &WitnessSet, may_be_early: bool| {
            set.meets_every_quorum(is_sound)
                || may_be_early && set.is_quorum(|key| says(key, &is_early))
        };

        let Epoch { predecessors, witnesses, .. } = epoch;
        let has_inherited = match self.way {
            Way::Handover => {
                predecessors.is_quorum(names)
                    && has_no_loss(predecessors, epoch.is_founding())
                    && self
                        .legacy
                        .is_none_or(|legacy| legacy.is_enough(&|key| says(key, &|_| true)))
            }
            Way::Late => witnesses.is_third(|key| {
                says(key, &|post| epoch.is_served_by(post) || post.parent == epoch.digest())
            }),
        };
        // A witness with an empty disk may have given receipts in this very epoch.
        let has_recovered = || {
            let is_excused = |key: &PublicKey| *key == me || cut_off.contains(key);
            has_no_loss(witnesses, true) && witnesses.is_most_besides(is_excused, names)
        };
        has_inherited && (own.phase != Phase::Empty || has_recovered())
    }
}

/// The heights at which a member has something other than this node's block.
fn objections(sheet: &Sheet, own: &Holdings<'_>) -> Spans {
    let mut heights = Vec::from_iter(sheet.closed.highest_first());
    heights.push(Height::ZERO..=sheet.floor);
    for name in sheet.names.values() {
        let same = own
            .table
            .listed(name.height)
            .filter(|entry| entry.is_delivered && entry.header.hash() == name.hash);
        heights.push(
            name.previous.plus(1)
                ..=same.map_or(name.height, |entry| own.table.promised_previous(entry)),
        );
    }
    Spans::covering(heights)
}
