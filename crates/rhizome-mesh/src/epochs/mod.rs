//! Which witnesses are in office. One [`Epoch`] serves all heights and producers, and a roster only *wishes* for one.
//!
//! The witnesses change as in Vertical Paxos (Lamport, Malkhi and Zhou, 2009), with no master: a quorum of the old
//! ones stop giving receipts and *move on* to the child epoch, and each new one [copies](copy) from a quorum that have
//! stopped before it takes office. Nothing is signed. Members only tell each other their [`Post`]s.
//!
//! Invariants, while under a third of each set's weight lies or loses its disk:
//! - A node tells of a record, and acts on it, only once its disk has synced it.
//! - A node's epoch number never falls, and it gives no receipt in an epoch that it has left.
//! - An epoch below the roster's `genesis` counts for nothing.
//! - At most one child of an epoch ever has a witness in office.
//!
//! | Step | When |
//! |---|---|
//! | Founding | Over two thirds of the wished weight share the wish, unless a third of the members asked know of another epoch. A roster's `genesis` names the only epoch that may be founded, and a node gives up its record for that once a quorum of those witnesses have the line. |
//! | Moving on | A quorum in office and a quorum of the wished set share the wish. A newcomer counts once it has caught up, or can no longer do so. |
//! | Following | A third of the node's witnesses or of its wished set name a later epoch, or of their predecessors during the handover. So newcomers that would be a quorum must first join without stake. A node that has lost its disk also takes its [bearings]. |
//! | Taking office | The witness has copied from a quorum of the old ones, or from a third of those in office. After an empty disk it needs sound witnesses that meet every quorum, and most of the others. Empty disks begin an epoch only if the roster has no `genesis`, or an open one. If their keys have had blocks, all witnesses must answer. |
//! | Returning | After any start, a witness in office gives no receipt and no vote until it has copied from most of the others. It goes on asking about blocks that those leave in doubt. |

mod bearings;
mod copy;
mod denials;
mod epoch;
mod estate;
mod fetch;
mod record;
mod roll;
mod sources;
mod wishes;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{PeerId, Time};
use rhizome_multicast::time::{LISTEN_FOR, SAVE_EVERY};
use rhizome_overlay::{Finality, Genesis, PublicKey, Roster, Standing, WitnessSet};
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::spans::Spans;
use rhizome_wire::wire::{Digest, Frame, Names, Phase, Post};

use self::bearings::Bearings;
use self::copy::{Conclusion, Copy, Rest};
pub use self::epoch::Epoch;
use self::epoch::NONE;
pub(crate) use self::estate::Owed;
use self::fetch::Fetch;
use self::record::Record;
pub use self::record::saved_epoch;
use self::roll::Roll;
use self::sources::{Candidate, has_begun};
use self::wishes::Wishes;
use crate::config::Config;
use crate::event::{Origin, Recovered};
use crate::limits::Limits;
use crate::report::{EpochStatus, NotReady};
use crate::table::Table;
use crate::word::polls::{Holdings, Office};

/// New witnesses serve this long at least, or a chain whose stakes change all the time would confirm nothing.
const SERVE_FOR: Duration = Duration::from_secs(3);
/// For this long after a sign that the witnesses may have changed, the node calls the roll.
const CALL_FOR: Duration = Duration::from_secs(2);
/// No ordinary handover leaves most of the old witnesses in office for this long after a node has moved on.
const ABANDONED_AFTER: Duration = Duration::from_secs(1);
const ONLOOKERS: usize = 8;

/// A record that the disk has yet to sync.
struct Unsaved {
    record: Record,
    /// When to hand it to the host. The host has it if this is `None`.
    due_at: Option<Time>,
}

pub(crate) struct Epochs {
    me: PublicKey,
    /// The disk's, unless there is a record.
    origin: Origin,
    record: Option<Record>,
    unsaved: Option<Unsaved>,
    /// When this node last saw a handover end.
    handed_over_at: Option<Time>,
    /// Once it is in no roster, this node is an open follower.
    has_bootstrap: bool,
    /// It is one now. No member hears it, so it keeps its record and takes no part.
    is_open_follower: bool,
    /// Whether this node follows epochs at all, by its roster.
    is_active: bool,
    /// Finality is the host's. The node keeps its record, and to the others it is down.
    is_dormant: bool,
    /// This node polls only its pins, so only roll calls tell it of the witnesses.
    is_hidden: bool,
    /// By its roster this node follows no epoch, once it has handed over its office.
    is_leaving: bool,
    /// See [`Mesh::set_recalling`](crate::Mesh::set_recalling).
    pub is_recalling: bool,
    /// The roster disowns blocks that this node [defends](Recovered::defended). Witnesses that it had chosen would close
    /// their heights, so the node wishes for no handover.
    pub is_objecting: bool,
    wishes: Wishes,
    /// The run of terms that the roster's wish is for.
    run: usize,
    /// The epoch that the roster's `genesis` names, if the roster has its witnesses.
    genesis: Option<Epoch>,
    /// The roster's line.
    line: Option<Genesis>,
    /// The record says that this node is in office, and the node has not copied since its start.
    is_returning: bool,
    /// Since its start this node has neither taken office on others' word nor seen an epoch begin, so its record may be an old one.
    may_be_restored: bool,
    /// The node has been up to date since its start, and was then in office or no witness.
    has_resumed: bool,
    /// See [`Recovered::has_had_blocks`].
    has_had_blocks: bool,
    /// Some public members beyond the wish, who may know of an epoch although the wished witnesses do not.
    onlookers: Vec<PublicKey>,
    /// Since when enough members have agreed to a founding that no `genesis` names.
    foundable_since: Option<Time>,
    /// Since when most of the predecessors have been seen in office still, and whether that is long.
    abandoned: Option<(Time, bool)>,
    bearings: Bearings,
    roll: Roll,
    call_until: Time,
    fetch: Option<Fetch>,
    copy: Option<Copy>,
    /// Inherited blocks that cannot have been confirmed, for the table to forget.
    pub refuted: Vec<BlockName>,
    /// See [`Mesh::calm`](crate::Mesh::calm).
    pub calm: u64,
}

impl Epochs {
    /// [`Self::handle_roster`] must follow.
    pub fn new(now: Time, config: &Config, recovered: &Recovered) -> Epochs {
        let mut epochs = Epochs {
            me: config.identity.key(),
            origin: recovered.origin,
            handed_over_at: None,
            is_returning: false,
            may_be_restored: false,
            has_resumed: false,
            has_had_blocks: recovered.has_had_blocks,
            record: Record::decode(&recovered.epoch),
            unsaved: None,
            has_bootstrap: config.openness.bootstrap.is_some(),
            is_open_follower: false,
            is_active: false,
            is_dormant: false,
            is_hidden: false,
            is_leaving: false,
            is_recalling: false,
            is_objecting: !recovered.defended.is_empty(),
            wishes: Wishes::default(),
            run: 0,
            genesis: None,
            line: None,
            onlookers: Vec::new(),
            foundable_since: None,
            abandoned: None,
            bearings: Bearings::default(),
            roll: Roll::default(),
            call_until: Time::ZERO,
            fetch: None,
            copy: None,
            refuted: Vec::new(),
            calm: 0,
        };
        epochs.return_to_record(now);
        epochs
    }

    // ---- What this node goes by ----

    pub fn epoch(&self) -> Option<&Epoch> {
        let epoch = self.record.as_ref().map(|record| &record.epoch);
        epoch.filter(|epoch| self.is_active && !self.has_ended(epoch.number))
    }

    /// The epoch of the record, while finality is the host's.
    pub fn dormant(&self) -> Option<&Epoch> {
        self.record.as_ref().filter(|_| self.is_dormant).map(|record| &record.epoch)
    }

    /// Whether the roster says that a refounding has ended the epoch with this number.
    fn has_ended(&self, number: u64) -> bool {
        self.line.is_some_and(|line| number < line.epoch)
    }

    /// The epoch's witnesses. With no epoch, those that the roster wishes for at this node's next height.
    pub fn office(&self) -> Office<'_> {
        Office {
            post: if self.is_watching() && self.epoch().is_none() {
                self.post()
            } else {
                self.place()
            },
            witnesses: self.epoch().map_or(&self.wishes.filed().set, |epoch| &epoch.witnesses),
            predecessors: (self.epoch().map(|epoch| &epoch.predecessors))
                .filter(|_| matches!(self.abandoned, Some((_, true)))),
        }
    }

    /// Whether this node has no disk. It then only learns from the others' posts whose word to go by: it founds no epoch,
    /// takes no office, and tells of neither.
    pub fn is_watching(&self) -> bool {
        self.origin == Origin::Memory
    }

    pub fn post(&self) -> Post {
        if self.is_watching() { Post::default() } else { self.place() }
    }

    fn place(&self) -> Post {
        if !self.is_active {
            return Post::default();
        }
        let phase = match self.phase() {
            Phase::InOffice if self.epoch().is_none() => Phase::Between,
            Phase::InOffice if self.is_returning => Phase::Returning,
            Phase::InOffice if self.is_established() => Phase::Established,
            phase => phase,
        };
        let (number, epoch, parent) = (self.epoch())
            .map_or((0, NONE, NONE), |epoch| (epoch.number, epoch.digest(), epoch.parent));
        let wish = if self.objects() { NONE } else { self.wishes.told().digest };
        Post { phase, number, epoch, parent, wish }
    }

    /// Whether the witnesses that this node's post wishes for have been seen in office.
    pub fn is_granted(&self) -> bool {
        self.is_established()
            && self.epoch().is_some_and(|epoch| epoch.witnesses == self.wishes.told().set)
    }

    /// The digest of the witnesses that the roster in force wishes for.
    pub fn filed_wish(&self) -> Digest {
        self.wishes.filed().digest
    }

    pub fn limits(&self) -> &Limits {
        self.record.as_ref().map_or(const { &Limits::NONE }, |record| &record.limits)
    }

    /// The heights at which this node gives no receipt for a new block.
    pub fn closed(&self) -> &Spans {
        &self.limits().closed
    }

    /// See [`Record::unfetched`].
    pub fn unfetched(&self) -> &[BlockName] {
        self.record.as_ref().map_or(&[], |record| &record.unfetched)
    }

    /// The blocks that keep this node from taking office.
    pub fn owed(&self) -> Option<&Owed> {
        self.copy.as_ref().map(|copy| &copy.owed)
    }

    /// Whether this node's start is behind it as a witness. No later handover takes that back, since its disk is then sound.
    pub fn has_resumed(&self, table: &Table) -> Result<(), NotReady> {
        // A client can always get its node ready, by cancelling the blocks that do not come.
        let is_waived = self.owed().is_some_and(|owed| {
            owed.count > 0
                && owed.names.iter().filter(|&&name| table.is_cancelled(name)).count() == owed.count
        });
        if self.has_resumed || !self.awaits_office() || is_waived {
            return Ok(());
        }
        Err(NotReady::NotInOffice { blocks: self.owed().map_or(0, |owed| owed.count) })
    }

    /// A witness whose handover the others have abandoned has no office to take, and neither has a node without a disk.
    fn awaits_office(&self) -> bool {
        let Office { post, witnesses, predecessors } = self.office();
        self.is_active
            && !self.is_watching()
            && witnesses.contains(&self.me)
            && predecessors.is_none()
            && !post.is_in_office()
    }

    /// Whether this witness has returned on the word of too few others to know all that it has vouched for.
    pub fn is_unsure(&self) -> bool {
        self.rest().is_some_and(|rest| rest.is_bare)
    }

    /// Whether a witness that has yet to answer may show that the inherited blocks at a height are strays.
    pub fn may_refute(&self, height: Height) -> bool {
        self.is_returning || self.rest().is_some_and(|rest| rest.refutable.contains(&height))
    }

    /// The heights at which this witness has put off a rival of the block that it has delivered. With an old disk it may
    /// have vouched for that one.
    pub fn doubted(&self, table: &Table) -> impl Iterator<Item = Height> {
        let put_off = self.rest().into_iter().flat_map(|rest| &rest.put_off);
        put_off.filter_map(|(&height, &hash)| {
            let entry = table.listed(height)?;
            (entry.is_delivered && entry.header.hash() != hash).then_some(height)
        })
    }

    fn rest(&self) -> Option<&Rest> {
        self.copy.as_ref()?.rest.as_ref()
    }

    /// The blocks that this node's sources may have confirmed at a height, the likeliest first.
    pub fn names_to_copy(&self, height: Height) -> impl Iterator<Item = BlockHash> {
        self.copy.iter().flat_map(move |copy| copy.names_at(height))
    }

    pub fn status(&self) -> Option<EpochStatus> {
        let (epoch, own) = (self.epoch().filter(|_| !self.is_watching())?, self.post());
        // Its successors may still copy from it, but it hears too few of them to say who is up.
        if self.is_leaving && !epoch.witnesses.contains(&self.me) {
            return None;
        }
        let post =
            |key: &PublicKey| if *key == self.me { Some(&own) } else { self.roll.present(key) };
        let is_up = |key: &PublicKey| post(key).is_some_and(|post| epoch.is_served_by(post));
        let (witnesses, wish) = (&epoch.witnesses, self.wishes.filed());
        let (witnesses_up, witnesses_needed) =
            witnesses.progress(is_up, |up| witnesses.is_quorum(up));
        let is_changing = !wish.set.is_empty() && wish.set != *witnesses;
        let is_unwilling = |key: &PublicKey| {
            post(key).is_none_or(|post| {
                post.wish != wish.digest || !epoch.is_named_by(post) || post.phase == Phase::Empty
            })
        };
        let concerned = BTreeSet::from_iter(witnesses.keys().chain(wish.set.keys()));
        Some(EpochStatus {
            number: epoch.number,
            hash: hex::encode(epoch.digest()),
            genesis: epoch.genesis.to_string(),
            witnesses: witnesses.len(),
            witnesses_up,
            witnesses_needed,
            weight: witnesses.total(),
            weight_up: witnesses.weight(is_up),
            weight_needed: witnesses.quorum(),
            absent: witnesses.keys().filter(|key| !is_up(key)).collect(),
            is_witness: witnesses.contains(&self.me),
            is_in_office: own.is_in_office(),
            blocks_to_copy: (self.owed().map_or(0, |owed| owed.count))
                .max(self.rest().map_or(0, |rest| rest.put_off.len())),
            is_changing,
            change_waits_for: concerned
                .into_iter()
                .filter(|key| is_changing && is_unwilling(key))
                .collect(),
        })
    }

    // ---- Input ----

    pub fn handle_roster(&mut self, now: Time, roster: &Roster, next_height: Height) {
        let was_dormant =
            std::mem::replace(&mut self.is_dormant, roster.finality() == Finality::Host);
        if self.is_dormant {
            (self.is_active, self.wishes) = (false, Wishes::default());
            (self.fetch, self.copy) = (None, None);
            return;
        } else if was_dormant {
            self.return_to_record(now);
        }
        self.wishes.file(now, roster.wish(next_height.0));
        self.run = roster.terms().run_of(next_height.0);
        let others = roster
            .public_members()
            .map(|member| member.key)
            .filter(|key| *key != self.me && !self.wishes.filed().set.contains(key));
        let (before, after) = others.partition::<Vec<_>, _>(|key| *key < self.me);
        self.onlookers = after.into_iter().chain(before).take(ONLOOKERS).collect();
        self.bearings.handle_roster();
        self.line = roster.genesis();
        self.genesis = roster.genesis().and_then(|genesis| {
            let heights = [next_height.0, genesis.above.saturating_add(1)].into_iter();
            let mut sets = heights.map(|height| roster.wish(height));
            Some(Epoch::founding(genesis, sets.find(|set| set.digest() == genesis.witnesses)?))
        });
        // A node leaves the epochs only by a handover or a refounding, or else both sides could confirm a height.
        let kept = self.record.as_ref().filter(|record| !self.has_ended(record.epoch.number));
        let standing = roster.standing_of(&self.me);
        self.is_leaving = standing != Standing::Public
            && !roster.find(&self.me).is_some_and(|me| roster.member(me).producer);
        self.is_hidden = standing != Standing::Public;
        let is_open_follower = self.has_bootstrap && standing == Standing::Follower;
        let takes_part =
            !self.is_leaving || kept.is_some_and(|record| record.phase == Phase::InOffice);
        self.is_active = if self.is_watching() {
            !self.is_hidden && roster.has_epochs()
        } else {
            takes_part && !is_open_follower && (roster.has_epochs() || kept.is_some())
        };
        if std::mem::replace(&mut self.is_open_follower, is_open_follower) && !is_open_follower {
            self.return_to_record(now);
        }
        if self.epoch().is_none() {
            self.copy = None;
            self.roll.stir(now);
        }
    }

    /// Distrusts the record as after a start, since others may have confirmed blocks or moved on meanwhile.
    fn return_to_record(&mut self, now: Time) {
        self.is_returning = self.phase() == Phase::InOffice;
        self.may_be_restored = self.record.is_some();
        self.calm += 1;
        self.roll.stir(now);
    }

    /// The node has caught up, so its epoch is the present one.
    pub fn review_resumption(&mut self) {
        self.has_resumed = self.has_resumed || !self.awaits_office();
    }

    /// Takes a sign that other witnesses may be in office, or that some are down.
    pub fn call_roll(&mut self, now: Time) {
        self.call_until = now + CALL_FOR;
    }

    /// Records that a member has been sent a request whose answer has its post.
    pub fn record_request(&mut self, now: Time, member: PublicKey) {
        if self.epoch().is_some_and(|epoch| epoch.witnesses.contains(&member)) {
            self.roll.record_request(now, member);
        }
    }

    pub fn handle_post(&mut self, now: Time, from: PublicKey, post: Post) {
        self.roll.record_post(now, from, post);
    }

    pub fn handle_names(&mut self, now: Time, (id, key): (PeerId, PublicKey), page: &Names) {
        if let Some(copy) = &mut self.copy {
            copy.handle_names(id, page);
        }
        self.roll.record_post(now, key, page.post);
    }

    pub fn handle_page(
        &mut self,
        now: Time,
        from: PublicKey,
        (digest, page): (Digest, u8),
        bytes: &[u8],
        roster: &Roster,
    ) {
        let fetch = self.fetch.as_mut().filter(|fetch| fetch.digest == digest);
        if let Some(epoch) = fetch.and_then(|fetch| fetch.handle_page(now, from, page, bytes))
            && self.unsaved.is_none()
            && let other = (epoch.number, digest, epoch.parent)
            && (self.should_follow(now, other)
                || self.is_guided_to(now, other) && self.bearings.accept(&epoch, roster))
        {
            self.move_to(now, epoch);
        }
    }

    /// One page of this node's epoch, if that has this digest.
    pub fn page(&self, digest: Digest, page: u8) -> Option<Vec<u8>> {
        fetch::page_of(self.epoch().filter(|epoch| epoch.digest() == digest)?, page)
    }

    /// Whether this node is no witness, and has yet to catch up before a handover counts on it.
    pub fn is_newcomer(&self) -> bool {
        matches!(self.phase(), Phase::Empty | Phase::Migrated)
            && self.epoch().is_some_and(|epoch| !epoch.witnesses.contains(&self.me))
    }

    /// Records that a [newcomer](Self::is_newcomer) has caught up. Its disk then lacks nothing that it has vouched for.
    pub fn handle_caught_up(&mut self, now: Time) {
        if let Some(record) =
            self.record.as_ref().filter(|_| self.unsaved.is_none() && !self.is_recalling)
        {
            self.save(now, Record { phase: Phase::Between, ..record.clone() });
        }
    }

    /// The record for the host to sync, if one is due.
    pub fn poll_save(&mut self, now: Time) -> Option<Bytes> {
        let unsaved = self.unsaved.as_mut()?;
        unsaved.due_at.take_if(|due_at| *due_at <= now).map(|_| unsaved.record.encode())
    }

    pub fn handle_saved(&mut self, now: Time, saved: bool) {
        let Some(Unsaved { record, .. }) = self.unsaved.take_if(|_| saved) else {
            if let Some(unsaved) = &mut self.unsaved {
                unsaved.due_at = Some(now + SAVE_EVERY);
            }
            return;
        };
        if self.epoch() != Some(&record.epoch) {
            (self.abandoned, self.is_returning) = (None, false);
            self.call_roll(now);
        }
        if record.is_established && !self.is_established() && !record.epoch.is_founding() {
            self.handed_over_at = Some(now);
        }
        if self.epoch() != Some(&record.epoch)
            || record.phase == Phase::InOffice && self.phase() != Phase::InOffice
        {
            (self.fetch, self.copy) = (None, None);
        }
        self.record = Some(record);
        let concerned = BTreeSet::from_iter(self.concerned());
        self.roll.retain(|member| concerned.contains(member));
        self.roll.stir(now);
    }

    // ---- Upkeep ----

    /// Moves on or takes office if it is time, and returns the requests that are due.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        stamp: u64,
        cut_off: &[PublicKey],
        own: &Holdings<'_>,
    ) -> Vec<(PeerId, Frame<'static>)> {
        let (roster, next_height) = (own.table.roster(), own.next_height());
        if !self.is_dormant && self.run != roster.terms().run_of(next_height.0) {
            self.handle_roster(now, roster, next_height);
        }
        if !self.is_active {
            return Vec::new();
        }
        // A large witness can return to an epoch that has ended.
        self.may_be_restored &= !self.post().is_in_office()
            || self.office().witnesses.is_over_a_third(|key| *key == self.me);
        self.review_establishment(now);
        self.review_abandonment(now);
        self.review_wish(now);
        let may_be_lost = self.phase() == Phase::Empty || self.is_returning_heavily();
        self.bearings.review(now, may_be_lost, roster, self.me);
        let mut requests = Vec::new();
        if self.unsaved.is_none() {
            if let Some(epoch) = self.next_epoch(now, &mut requests) {
                self.move_to(now, epoch);
            } else if self.is_candidate() {
                self.take_office(now, stamp, cut_off, own, &mut requests);
            }
        }
        let wanted = if self.is_listening(now) { self.concerned().collect() } else { Vec::new() };
        let witnesses = self.record.as_ref().map(|record| &record.epoch.witnesses);
        let called =
            self.roll.poll_round(now, wanted, |key| witnesses.is_some_and(|set| set.contains(key)));
        requests.extend(called.into_iter().map(|member| (member, Frame::RollCall)));
        requests.into_iter().filter_map(|(key, frame)| Some((roster.find(&key)?, frame))).collect()
    }

    /// Notes once a quorum are in office. A node that is no witness may hear only a majority, which shows as well that
    /// no rival epoch can be.
    fn review_establishment(&mut self, now: Time) {
        let Some(record) =
            self.record.as_ref().filter(|record| !record.is_established && self.epoch().is_some())
        else {
            return;
        };
        let (witnesses, serves) =
            (&record.epoch.witnesses, self.those(now, |post| record.epoch.is_served_by(post)));
        let is_established = if witnesses.contains(&self.me) {
            witnesses.is_quorum(serves)
        } else {
            witnesses.is_most(serves)
        };
        if is_established && self.unsaved.is_none() {
            self.save(now, Record { is_established, ..record.clone() });
        }
    }

    /// Notes whether this node has moved on, and most of the predecessors have not.
    fn review_abandonment(&mut self, now: Time) {
        let child = self.epoch().filter(|epoch| !epoch.is_founding() && !self.is_established());
        let is_abandoned = child.is_some_and(|child| {
            let stays = |post: &Post| post.epoch == child.parent && post.is_in_office();
            child.predecessors.is_most(|key| self.roll.present(key).is_some_and(stays))
        });
        let since = self.abandoned.map_or(now, |(since, _)| since);
        self.abandoned = is_abandoned.then_some((since, now - since >= ABANDONED_AFTER));
    }

    fn review_wish(&mut self, now: Time) {
        let told = self.wishes.told().digest;
        if self.wishes.filed().digest == told
            || self.handed_over_at.is_some_and(|at| now - at < SERVE_FOR)
        {
            return;
        }
        let is_granted = self.epoch().is_none() || self.is_granted();
        let mut wishes = std::mem::take(&mut self.wishes);
        if let Some(epoch) = self.epoch()
            && !self.roll.all_fresh(now).any(|post| post.parent == epoch.digest())
        {
            wishes.join(now, |later| {
                let tells =
                    |post: &Post| post.epoch == epoch.digest() && later.contains(&post.wish);
                epoch
                    .witnesses
                    .meets_every_quorum(|key| self.roll.fresh(now, key).is_some_and(tells))
            });
        }
        if wishes.told().digest == told {
            wishes.renew(now, is_granted);
        }
        if wishes.told().digest != told {
            self.roll.stir(now);
        }
        self.wishes = wishes;
    }

    /// The epoch to move to, if this node has it. Otherwise it may ask for a page of one.
    fn next_epoch(
        &mut self,
        now: Time,
        requests: &mut Vec<(PublicKey, Frame<'static>)>,
    ) -> Option<Epoch> {
        let own = self.epoch();
        if let Some(genesis) = self.genesis.as_ref().filter(|_| !self.is_watching())
            && own.is_none()
            && (!self.may_be_called_off() || self.is_refounding_agreed(now, genesis))
        {
            return Some(genesis.clone());
        }
        let is_other =
            |post: &&Post| post.epoch != own.map_or(NONE, Epoch::digest) && post.epoch != NONE;
        let others = self.roll.all_fresh(now).filter(is_other);
        let others =
            BTreeSet::from_iter(others.map(|post| (Reverse(post.number), post.epoch, post.parent)));
        let mut others =
            others.iter().map(|&(Reverse(number), digest, parent)| (number, digest, parent));
        let led = others.clone().find(|&other| self.should_follow(now, other));
        let led = led.or_else(|| others.find(|&other| self.is_guided_to(now, other)));
        let Some((_, digest, _)) = led else {
            self.fetch = None;
            let wished = self.wished_epoch(now);
            let is_founding = wished.as_ref().is_some_and(Epoch::is_founding);
            self.foundable_since = is_founding.then(|| self.foundable_since.unwrap_or(now));
            return wished.filter(|epoch| !is_founding || self.is_new_network(now, epoch));
        };
        if let Some(known) = self.epoch_for_wish().filter(|epoch| epoch.digest() == digest) {
            return Some(known);
        }
        let has_it = self.those(now, |post| post.epoch == digest);
        let holders = Vec::from_iter(self.concerned().filter(has_it));
        self.fetch.take_if(|fetch| fetch.digest != digest);
        let fetch = self.fetch.get_or_insert_with(|| Fetch::new(now, digest, self.me.0[0].into()));
        let request = fetch.poll_request(now, &holders);
        requests.extend(
            request.map(|(source, page)| (source, Frame::EpochRequest { epoch: digest, page })),
        );
        None
    }

    /// Whether the roster's line may be a refounding that has yet to begin. An empty disk can tell only by the line.
    fn may_be_called_off(&self) -> bool {
        self.record.is_some() || self.line.is_some_and(|line| line.open && line.epoch > 0)
    }

    /// Whether enough of a refounding's witnesses have left their old epochs. Until then the operator can call it off,
    /// and a node that had moved alone could never go back.
    fn is_refounding_agreed(&self, now: Time, genesis: &Epoch) -> bool {
        let has_moved = |post: &Post| post.epoch != NONE && post.number >= genesis.number;
        let has_left =
            |post: &Post| has_moved(post) || post.epoch == NONE && post.phase != Phase::Diskless;
        genesis.witnesses.is_third(self.those(now, has_moved))
            || genesis.witnesses.is_quorum(self.those(now, has_left))
    }

    /// Whether the members that name an epoch, by its number, digest and parent, outweigh this node's own.
    fn should_follow(&self, now: Time, (number, digest, parent): (u64, Digest, Digest)) -> bool {
        let names = self.those(now, |post| {
            (post.number, post.epoch, post.parent) == (number, digest, parent)
                || (post.number.checked_sub(1), post.parent) == (Some(number), digest)
        });
        let Some(own) = self.epoch() else {
            return !self.has_ended(number) && self.wishes.told().set.is_third(names);
        };
        if number > own.number {
            // Those who have handed over may since have turned hostile.
            let is_led_by_predecessors =
                !self.is_established() && own.predecessors.is_third(&names);
            is_led_by_predecessors
                || own.witnesses.is_third(&names)
                || self.wishes.told().set.is_third(&names)
        } else if (number, parent) != (own.number, own.parent)
            || self.is_established() && !own.is_founding()
        {
            false
        } else if own.is_founding() {
            // The node's own founding can never have a quorum.
            own.witnesses.meets_every_quorum(names)
        } else {
            own.predecessors.is_quorum(names)
        }
    }

    /// Whether this node's [bearings] point to such an epoch.
    fn is_guided_to(&self, now: Time, (number, digest, _): (u64, Digest, Digest)) -> bool {
        let names = self.those(now, |post| (post.number, post.epoch) == (number, digest));
        self.epoch().map_or(!self.has_ended(number), |own| number > own.number)
            && self.bearings.lead_to(digest, names)
    }

    /// The epoch that would give this node's wish the office, unless it has it or needs another founding.
    fn epoch_for_wish(&self) -> Option<Epoch> {
        let wish = &self.wishes.told().set;
        match self.epoch() {
            _ if wish.is_empty() => None,
            Some(own) => (own.witnesses != *wish).then(|| own.child(wish.clone())),
            None if self.line.is_some() => None,
            None => Some(Epoch::founding(Genesis::of(wish), wish.clone())),
        }
    }

    /// That epoch, once enough members wish for it too.
    fn wished_epoch(&self, now: Time) -> Option<Epoch> {
        let (own, wish) = (self.post(), &self.wishes.told().set);
        if own.epoch != NONE && !own.has_taken_office() || self.objects() || self.is_watching() {
            return None;
        }
        let next = self.epoch_for_wish()?;
        let has_moved = |post: &Post| post.epoch == next.digest();
        let is_willing =
            |post: &Post| has_moved(post) || (post.epoch, post.wish) == (own.epoch, own.wish);
        let is_willing = self.those(now, is_willing);
        let is_agreed = if next.is_founding() {
            // Of three, the third could know of another epoch.
            !wish.is_third(|member| !is_willing(member))
        } else {
            let serves = self.those(now, |post| post.has_taken_office() || has_moved(post));
            // A newcomer first catches up while the old witnesses serve. With an empty disk it might never take office.
            let is_fit = self.those(now, |post| post.phase != Phase::Empty || has_moved(post));
            let is_behind = |key: &PublicKey| !next.predecessors.contains(key) && !is_fit(key);
            // It cannot once those that have moved on leave the old ones no quorum. A liar can feign that, so it then
            // counts only among enough others from whom it can copy. See `prototypes/stranded_model.py`.
            let stays = self.those(now, |post| post.epoch == own.epoch && post.has_taken_office());
            let is_stranded = !next.predecessors.is_quorum(stays) && !wish.is_third(is_behind);
            let counts = |member: &PublicKey| is_fit(member) || is_stranded && is_behind(member);
            wish.is_quorum(|member| is_willing(member) && counts(member))
                && next.predecessors.is_quorum(|member| is_willing(member) && serves(member))
        };
        is_agreed.then(|| next.clone())
    }

    /// Whether members have had time to say that they serve in an epoch other than this founding, and too few have.
    /// Here each member counts alike, since newcomers or one lost disk may have most of the weight.
    fn is_new_network(&self, now: Time, founding: &Epoch) -> bool {
        let has_answered = self.those(now, |_| true);
        let answered = WitnessSet::of_equals(self.concerned().filter(&has_answered));
        let knows_another = self.those(now, |post| {
            post.phase != Phase::Empty && ![NONE, founding.digest()].contains(&post.epoch)
        });
        let has_listened = self.foundable_since.is_some_and(|since| now - since >= LISTEN_FOR);
        (has_listened || self.concerned().all(|member| has_answered(&member)))
            && !answered.is_third(knows_another)
    }

    fn is_candidate(&self) -> bool {
        !self.is_watching()
            && (self.phase() != Phase::InOffice || self.is_returning || self.rest().is_some())
            && self.epoch().is_some_and(|epoch| epoch.witnesses.contains(&self.me))
    }

    fn take_office(
        &mut self,
        now: Time,
        stamp: u64,
        cut_off: &[PublicKey],
        own: &Holdings<'_>,
        requests: &mut Vec<(PublicKey, Frame<'static>)>,
    ) {
        let (mut post, roster, floor) = (self.post(), own.table.roster(), own.table.floor());
        if self.rest().is_some() {
            post.phase = Phase::Returning;
        }
        let Some(record @ Record { epoch, phase, limits, denials, .. }) = &self.record else {
            return;
        };
        let posts = self.concerned().filter_map(|key| Some((key, self.roll.last(&key)?))).collect();
        let awaits_posts = self.concerned().any(|key| self.roll.last(&key).is_none());
        let may_have_served = self.may_be_restored && self.is_under_way(epoch);
        let may_begin = self.line.is_none_or(|line| line.open);
        let candidate = Candidate {
            me: self.me,
            post,
            epoch,
            limits,
            denials,
            cut_off,
            posts,
            may_begin,
            has_had_blocks: self.has_had_blocks,
            awaits_posts,
            may_have_served,
        };
        let copy = self.copy.get_or_insert_with(|| {
            let has_legacy = *phase == Phase::Migrated && epoch.number == 0;
            let legacy =
                has_legacy.then(|| WitnessSet::of_equals(roster.public_members().map(|it| it.key)));
            Copy::new(now, stamp, floor, legacy)
        });
        let concluded = copy.conclude(now, &candidate, own.table);
        self.refuted.extend(copy.take_refuted());
        match concluded {
            Some(Conclusion::Returned) => {
                self.is_returning = false;
                if !copy.keep_rest(now, &candidate, own.table) {
                    return self.copy = None;
                }
            }
            Some(Conclusion::Limits(limits)) => {
                return self.save(now, Record { phase: Phase::InOffice, limits, ..record.clone() });
            }
            None => {}
        }
        let to_save = copy.denials.to_save(&candidate, own.table);
        if to_save != *denials {
            return self.save(now, Record { denials: to_save, ..record.clone() });
        }
        let post_of = |key: &PublicKey| self.roll.fresh(now, key).copied();
        let has_moved = |key: &PublicKey| post_of(key).is_some_and(|post| epoch.is_named_by(&post));
        let sources = epoch.predecessors.keys().chain(epoch.witnesses.keys()).filter(has_moved);
        let sources = sources.chain(copy.legacy_members()).filter(|key| *key != self.me);
        let sources = BTreeMap::from_iter(
            sources.filter_map(|key| Some((roster.find(&key)?, post_of(&key)))),
        );
        for (member, request) in copy.poll_round(now, &sources, own.table) {
            requests.push((roster.member(member).key, Frame::NamesRequest(request)));
        }
    }

    /// Whether this node needs posts beyond those that the answers to its polls bring.
    fn is_listening(&self, now: Time) -> bool {
        if self.is_watching() {
            return now < self.call_until;
        }
        let Some(epoch) = self.epoch() else { return true };
        let wish = &self.wishes.told().set;
        let has_a_say = epoch.witnesses.contains(&self.me) || wish.contains(&self.me);
        now < self.call_until
            || self.is_hidden
            || self.is_candidate()
            || has_a_say && epoch.witnesses != *wish
    }

    /// The other members whose posts can make this node move or take office. Some come twice.
    fn concerned(&self) -> impl Iterator<Item = PublicKey> {
        let epoch = self.epoch().or(self.genesis.as_ref());
        let sets = epoch.into_iter().flat_map(|epoch| [&epoch.witnesses, &epoch.predecessors]);
        let onlookers =
            self.asks_onlookers().then_some(&self.onlookers).into_iter().flatten().copied();
        sets.chain([&self.wishes.told().set])
            .chain(self.bearings.guides())
            .flat_map(WitnessSet::keys)
            .filter(|key| *key != self.me)
            .chain(onlookers)
    }

    /// Whether this node may be about to begin an epoch, or to revive one by its own weight.
    fn asks_onlookers(&self) -> bool {
        if self.epoch().is_none() {
            return self.line.is_none();
        }
        self.is_returning_heavily()
            || self.phase() == Phase::Empty && self.line.is_some_and(|line| line.open)
    }

    fn is_returning_heavily(&self) -> bool {
        let is_heavy = |epoch: &Epoch| epoch.witnesses.is_third(|key| *key == self.me);
        self.is_returning && self.epoch().is_some_and(is_heavy)
    }

    /// Whether a member, which may be this node, has a fresh post that passes a test.
    fn those(&self, now: Time, test: impl Fn(&Post) -> bool) -> impl Fn(&PublicKey) -> bool {
        let own = self.post();
        move |key| {
            if *key == self.me { test(&own) } else { self.roll.fresh(now, key).is_some_and(&test) }
        }
    }

    fn is_under_way(&self, epoch: &Epoch) -> bool {
        let mut posts = self.concerned().filter_map(|key| self.roll.last(&key));
        posts.any(|post| epoch.is_named_by(&post) && has_begun(&post))
    }

    fn objects(&self) -> bool {
        self.is_objecting && self.epoch().is_some()
    }

    fn is_established(&self) -> bool {
        self.record.as_ref().is_some_and(|record| record.is_established)
    }

    fn phase(&self) -> Phase {
        match (&self.record, self.origin) {
            (Some(record), _) => record.phase,
            // The chain has had epochs, so the earlier release may have begun this disk only after a roll-back.
            (None, _) if self.line.is_some_and(|line| !line.open) => Phase::Empty,
            (None, Origin::BeforeEpochs) => Phase::Migrated,
            (None, Origin::Own | Origin::Memory) => Phase::Empty,
        }
    }

    fn move_to(&mut self, now: Time, epoch: Epoch) {
        self.may_be_restored &= self.is_under_way(&epoch);
        let phase = if self.phase() == Phase::InOffice { Phase::Between } else { self.phase() };
        let (mut limits, unfetched) = (self.limits().clone(), self.unfetched().to_vec());
        // A refounding says that nothing is signed above its height, even if an earlier one has named a higher.
        if self.record.as_ref().is_some_and(|record| record.epoch.number < epoch.genesis.epoch) {
            limits.closed.truncate(Height(epoch.genesis.above));
            limits.bound.truncate(Height(epoch.genesis.above));
        }
        self.save(
            now,
            Record {
                epoch,
                phase,
                is_established: false,
                limits,
                denials: Default::default(),
                unfetched,
            },
        );
    }

    fn save(&mut self, now: Time, record: Record) {
        self.unsaved = Some(Unsaved { record, due_at: Some(now) });
        if self.is_watching() {
            self.handle_saved(now, true);
        }
    }
}
