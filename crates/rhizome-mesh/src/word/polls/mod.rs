//! Learning that this node is *up to date*: that it lacks no block which was confirmed anywhere.
//!
//! Neighbours cannot show that, since they may be cut off or stale together. But a confirmed block is on the disks
//! of a quorum of the witnesses. So a node asks a [`panel`] of them which blocks they hold, as a [`read`] of a quorum
//! register does (Attiya, Bar-Noy and Dolev, 1995). Once over half of the weight list nothing that it lacks, it is up
//! to date *as of the time when it asked*. That time is by its own clock, so no two clocks need agree.
//! To *deny* that a height has a block takes a quorum of the weight. Where there are no witnesses, a [`sample`] stands in.
//!
//! Invariants:
//! - An answer counts only for the poll whose stamp it bears, so no replay or delay makes it look newer.
//! - An answer is a vote, and starts no work. One member can at worst withhold or falsify its own.
//! - Votes of two epochs are never counted together.

mod answer;
mod contacts;
mod grapevine;
mod heights;
mod holdings;
mod panel;
mod read;
mod rosters;
mod sample;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::Around;
use rhizome_multicast::slot::Slot;
use rhizome_multicast::time::{FROZEN_AFTER, STALE_AFTER};
use rhizome_overlay::{Finality, PublicKey, Signatures, Votes, WitnessSet};
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::spans::Spans;
use rhizome_wire::wire::{
    Attestation, Contacts, Digest, MAX_SPAN_BYTES, Poll, PollAnswer, Post, Vouchers,
};

use self::answer::Answer;
use self::grapevine::{Forged, Grapevine};
pub(crate) use self::holdings::Holdings;
use self::holdings::Listing;
pub(crate) use self::panel::Office;
use self::panel::Panel;
use self::read::{Asker, Read};
pub(crate) use self::sample::Sample;
use super::{Basis, Range, Strength, Word};
use crate::config::Config;
use crate::report::NotReady;
use crate::table::{Position, Table};

/// How often a node polls when nobody waits for the result.
const POLL_EVERY: Duration = Duration::from_secs(2);
/// Such a poll takes an answer of this age, so that jitter does not make a pin poll twice for it.
const LEEWAY: Duration = Duration::from_millis(250);
/// A node that goes by vouchers reads the witnesses only this often, or 3,000 nodes would keep each of those busy.
const READ_WITNESSES_EVERY: Duration = Duration::from_secs(30);
/// An anchor from such a read dates vouchers for this long.
const WITNESSES_STALE_AFTER: Duration = Duration::from_secs(40);
/// For so long after it has begun, a read goes on for the [grapevine]'s anchors.
const ANCHORING_LASTS: Duration = Duration::from_millis(1250);
/// For its denials such a node begins no two reads within this time.
const DENY_EVERY: Duration = Duration::from_millis(1500);
/// Through how many nodes that poll their pins one poll may set off others. Pins may form a circle.
pub(crate) const MAX_HOPS: u8 = 8;
pub(crate) const OWN_TURN: Turn = (MAX_HOPS, None);

/// How many hops this node's questions to its pins have, and the pin that has asked for them, if one has.
pub(crate) type Turn = (u8, Option<PeerId>);

pub(crate) struct Polls {
    /// It needs the least of the range.
    asker: Asker,
    range: Range,
    /// The witnesses, or this node's pins.
    witnesses: Read,
    /// The witnesses before those, or their vouchers. Their word is good until it is stale, so a handover makes no node unready.
    former: Option<Read>,
    /// The pins that have been heard, and whether each depends on pins like this node, as its last poll has said.
    dependence: BTreeMap<PublicKey, bool>,
    /// If the witnesses are drawn.
    grapevine: Option<Grapevine>,
    /// What the panels were chosen by: the epoch, whether this node is in office, and the run of terms.
    chosen_by: (Digest, bool, usize),
    /// At an open follower: a height of the term whose witnesses its neighbours bring attestations of.
    pub attested_term: Height,
    /// A stamp is a time plus this, so that an answer to an earlier process fits no poll.
    offset: u64,
    /// The same for the clock of this node's vouchers. It never changes.
    clock_offset: u64,
    turn: Turn,
    /// When the last read for a denial began, and whether another has been asked for since.
    denial: Option<(Time, bool)>,
    ran_at: Time,
    /// The start, or the end of the last freeze.
    resumed_at: Time,
    /// The heights of the disowned blocks that this node [defends](rosters).
    pub defended: BTreeSet<Height>,
}

impl Polls {
    /// [`Self::handle_roster`] must follow.
    pub fn new(
        now: Time,
        (config, around): (&Config, Around<'_>),
        offset: u64,
        sample: Sample,
    ) -> Polls {
        let range = Range::of(config.roster.finality(), false);
        Polls {
            asker: Asker { is_settled: false, cut_off: Vec::new(), needs: range.least, sample },
            range,
            witnesses: Read::new(now, Panel::of_pins(config, around)),
            former: None,
            dependence: BTreeMap::new(),
            grapevine: None,
            chosen_by: Default::default(),
            attested_term: Height::ZERO,
            offset,
            clock_offset: offset.swap_bytes(),
            turn: OWN_TURN,
            denial: None,
            ran_at: now,
            resumed_at: now,
            defended: BTreeSet::new(),
        }
    }

    /// Chooses the panels anew.
    pub fn handle_roster(
        &mut self,
        now: Time,
        (config, around): (&Config, Around<'_>),
        office: Office<'_>,
        own: &Holdings<'_>,
    ) {
        let height = self.panel_height(config, own);
        self.review_range(own.table);
        self.dependence.retain(|key, _| config.pins.iter().any(|pin| pin.key == *key));
        self.chosen_by = chosen_by(config, office, height);
        let panel = Panel::of(config, around, (office, &self.asker.sample), height);
        let drawn = panel.is_drawn(config, height).then_some(&panel);
        self.seat_grapevine(now, drawn, drawn.is_some_and(|panel| panel.may_vouch(config, height)));
        self.seat(now, panel);
    }

    /// The height whose members this node goes by.
    pub fn panel_height(&self, config: &Config, own: &Holdings<'_>) -> Height {
        own.panel_height().max(if config.is_open_follower() {
            self.attested_term
        } else {
            Height::ZERO
        })
    }

    fn review_range(&mut self, table: &Table) {
        self.range = Range::of(table.roster().finality(), self.asker.sample.may_be_new(table));
        self.asker.needs = self.range.least;
    }

    /// Keeps a grapevine for drawn `witnesses`.
    fn seat_grapevine(&mut self, now: Time, witnesses: Option<&Panel>, stands_in: bool) {
        let old = self.grapevine.take_if(|old| witnesses.is_none_or(|new| !old.is_of(new)));
        self.retire(now, old.map(|old| old.votes));
        if let Some(witnesses) = witnesses {
            let new = || Grapevine::new(now, witnesses.clone(), self.clock_offset);
            let grapevine = self.grapevine.get_or_insert_with(new);
            grapevine.votes.set_panel(witnesses.clone());
            grapevine.stands_in = stands_in;
        }
    }

    /// The vouchers, if this node goes by those.
    fn vouchers(&self) -> Option<&Read> {
        self.grapevine
            .as_ref()
            .filter(|grapevine| grapevine.stands_in)
            .map(|grapevine| &grapevine.votes)
    }

    /// Makes a read the former one, unless that has later word.
    fn retire(&mut self, now: Time, read: Option<Read>) {
        let ended = read.and_then(|read| read.end(now, &self.asker));
        self.former = self.former.take().into_iter().chain(ended).max_by_key(|read| read.ended_at);
    }

    fn seat(&mut self, now: Time, mut panel: Panel) {
        panel.upstream = self.upstream(&panel);
        let old = &self.witnesses.panel;
        if old.basis == panel.basis || old.is_second_hand() && panel.is_second_hand() {
            return self.witnesses.set_panel(panel);
        }
        if panel.is_second_hand() {
            // A witness's answer does not say that it is up to date, as a pin's does. Another offset makes those
            // that are still on their way seem too old.
            self.offset = self.offset.wrapping_add(STALE_AFTER.as_nanos() as u64);
        }
        let old = std::mem::replace(&mut self.witnesses, Read::new(now, panel));
        self.retire(now, Some(old));
    }

    fn upstream(&self, panel: &Panel) -> WitnessSet {
        if panel.basis != (Basis::Pins { are_peers: true }) {
            return WitnessSet::default();
        }
        panel.set.filter(|pin| self.dependence.get(pin) == Some(&false))
    }

    /// Records that a pin has been heard. Only its poll says whether it `depends` on this node.
    fn record_pin(&mut self, pin: PeerId, depends: Option<bool>) {
        let panel = &self.witnesses.panel;
        if let Some(key) = panel.key_of(pin).filter(|_| panel.is_second_hand()) {
            let known = self.dependence.entry(key).or_default();
            *known = depends.unwrap_or(*known);
            self.witnesses.panel.upstream = self.upstream(&self.witnesses.panel);
        }
    }

    /// Marks a request of this time, so that an answer to an earlier process does not fit it.
    pub fn stamp(&self, now: Time) -> u64 {
        now.as_nanos().wrapping_add(self.offset)
    }

    /// When the request with this [stamp](Self::stamp) was sent.
    pub fn stamped_at(&self, stamp: u64) -> Time {
        Time::from_nanos(stamp.wrapping_sub(self.offset))
    }

    /// The time as of which this node wants word, and for whom.
    pub fn wanted(&self) -> (Time, Turn) {
        (self.witnesses.wanted, self.turn)
    }

    /// Whether this node goes by a member with this post.
    pub fn has_say(&self, member: PeerId, post: &Post) -> bool {
        self.voter(member, post).is_some_and(|key| !self.asker.cut_off.contains(&key))
    }

    fn voter(&self, member: PeerId, post: &Post) -> Option<PublicKey> {
        let read = &self.witnesses;
        read.panel.key_of(member).filter(|key| read.admits(key, post, &self.asker))
    }

    /// Whether this node's own vote counts with this post.
    pub fn has_vote(&self, post: &Post) -> bool {
        self.witnesses.panel.seats_me(post)
    }

    /// Whether this node's word can ever be strong enough for a denial.
    pub fn may_deny(&self) -> bool {
        self.range.most == Strength::Firm
    }

    /// See [`Panel::weight`].
    pub fn weight(&self, who: impl Iterator<Item = PeerId>, with_me: bool) -> u128 {
        self.witnesses.panel.weight(who, with_me)
    }

    /// Whose word this node goes by: the witnesses', or its pins'.
    pub fn members(&self) -> impl Iterator<Item = PeerId> + Clone {
        self.witnesses.panel.members.iter().map(|&(member, _)| member)
    }

    /// Whether those are a [`sample`].
    pub fn is_of_sample(&self) -> bool {
        self.witnesses.panel.basis == Basis::Sample
    }

    /// Whether those are its pins.
    pub fn is_second_hand(&self) -> bool {
        self.witnesses.panel.is_second_hand()
    }

    /// Whether these members, each with its post, are enough for a read. This node may count `with_me`.
    pub fn is_most(&self, who: impl Iterator<Item = (PeerId, Post)>, with_me: bool) -> bool {
        self.is_enough(&self.voters(who), !with_me)
    }

    /// Whether the members with these keys are.
    pub fn are_most(&self, votes: Votes<'_>) -> bool {
        self.is_enough(votes, true)
    }

    /// Whether they are enough for the strongest word that this node gives.
    pub fn is_quorum(&self, who: impl Iterator<Item = (PeerId, Post)>, with_me: bool) -> bool {
        self.are_quorum(&self.voters(who), !with_me)
    }

    /// Whether one of them must be sound.
    pub fn is_third(&self, who: impl Iterator<Item = (PeerId, Post)>) -> bool {
        self.witnesses.panel.set.is_third(self.voters(who))
    }

    fn voters(&self, who: impl Iterator<Item = (PeerId, Post)>) -> impl Fn(&PublicKey) -> bool {
        let voters = Vec::from_iter(who.filter_map(|(member, post)| self.voter(member, &post)));
        move |key| voters.contains(key)
    }

    fn is_enough(&self, votes: Votes<'_>, abstains: bool) -> bool {
        self.witnesses.is_enough(&self.asker, votes)
            && self.witnesses.panel.is_enough(votes, abstains)
    }

    fn are_quorum(&self, votes: Votes<'_>, abstains: bool) -> bool {
        self.is_enough(votes, abstains) && self.witnesses.panel.is_quorum(votes, abstains)
    }

    /// Keeps polling for a quorum, and returns whether one is in reach of this node or of its pins. Witnesses count
    /// before they are in office, since they may wait for this node.
    pub fn seek_quorum(&mut self, now: Time) -> bool {
        if !self.is_denying(now) {
            self.begin_denial(now);
        }
        let (read, since) = (&self.witnesses, now - 2 * POLL_EVERY);
        if self.is_second_hand() {
            self.are_quorum(
                &read.latest((since, &self.asker.needing(self.range.most)), |_| true),
                false,
            )
        } else {
            read.panel.could_be_quorum(&|member| read.has_heard(member, since))
        }
    }

    /// The members that this node has cut off.
    pub fn cut_off(&self) -> &[PublicKey] {
        &self.asker.cut_off
    }

    pub fn is_settled(&self) -> bool {
        self.asker.is_settled
    }

    /// Records that this node has caught up on what it lacked at its start.
    pub fn settle(&mut self) {
        self.asker.is_settled = true;
    }

    /// Whether the disk is [unproven](sample), if the disk has to be told.
    pub fn poll_mark(&mut self, finality: Finality) -> Option<bool> {
        self.asker.sample.poll_mark(finality)
    }

    /// Asks for new word, since the witnesses may soon give none for a while.
    pub fn renew(&mut self, now: Time) {
        (self.witnesses.wanted, self.turn) = (now, OWN_TURN);
    }

    /// Makes the next polls fit for [`Self::is_absent`] since `now`.
    pub fn begin_denial(&mut self, now: Time) {
        self.deny(now, OWN_TURN);
    }

    fn deny(&mut self, now: Time, turn: Turn) {
        let is_rationed = self.vouchers().is_some();
        match &mut self.denial {
            Some((at, is_wanted)) if is_rationed && now - *at < DENY_EVERY => *is_wanted = true,
            _ => (self.denial, self.witnesses.wanted, self.turn) = (Some((now, false)), now, turn),
        }
    }

    /// Whether the witnesses' answers should reach as far back as they can, and rest on no voucher.
    fn is_denying(&self, now: Time) -> bool {
        self.denial.is_some_and(|(at, _)| now - at < POLL_EVERY)
    }

    /// Whether this node is up to date as of a recent time, after its last freeze.
    pub fn word(&self, now: Time) -> Result<Word, NotReady> {
        let resumed_at = if now - self.ran_at >= FROZEN_AFTER { now } else { self.resumed_at };
        let shortfall = || self.witnesses.shortfall(resumed_at.max(now - STALE_AFTER), &self.asker);
        self.recent_word(now, resumed_at).ok_or_else(shortfall)
    }

    /// Whether this node is not up to date as of any recent time, so that blocks may have passed it by.
    pub fn is_stale(&self, now: Time) -> bool {
        self.recent_word(now, Time::ZERO).is_none()
    }

    fn recent_word(&self, now: Time, not_before: Time) -> Option<Word> {
        let since = not_before.max(now - STALE_AFTER);
        self.reads()
            .filter_map(|read| read.word_since(since, &self.asker))
            .max_by_key(|word| word.is_settled)
    }

    /// The reads whose word can make this node ready.
    fn reads(&self) -> impl Iterator<Item = &Read> {
        std::iter::once(&self.witnesses).chain(&self.former).chain(self.vouchers())
    }

    /// Whether a quorum have shown, in answer to polls that were sent after `since`, that they have had no block
    /// at this height. Their answers do not say which block they have, so one that this node has no use for counts too.
    /// This node has no say if it `has_closed` the height.
    pub fn is_absent(
        &self,
        (height, has_closed): (Height, bool),
        since: Time,
        own: &Holdings<'_>,
    ) -> Result<(), NotReady> {
        let firm = self.asker.needing(Strength::Firm);
        // The proof of a skip shows what those who have pruned the height cannot.
        let is_excluded = own.table.is_excluded(height);
        let is_blind = |answer: &Answer| height <= answer.floor && !is_excluded;
        let lists = |answer: &Answer| answer.listed().any(|span| span.contains(&height));
        let denies =
            self.witnesses.latest((since, &firm), |answer| !is_blind(answer) && !lists(answer));
        if self.may_deny() && self.are_quorum(&denies, has_closed) {
            return Ok(());
        }
        let holds = |answer: &Answer| answer.held.iter().any(|span| span.contains(&height));
        let decides = |test: &dyn Fn(&Answer) -> bool| {
            let passes = self.witnesses.latest((since, &firm), test);
            self.are_quorum(&|_| true, has_closed)
                && !self.are_quorum(&|key| !passes(key), has_closed)
        };
        let is_refused = || self.is_second_hand() && own.refused_at(height).is_some();
        if decides(&is_blind) {
            Err(NotReady::Pruned)
        } else if (own.is_settled(height) || is_refused()) && decides(&lists) {
            Err(NotReady::Rival)
        } else if decides(&lists)
            && self.witnesses.panel.set.weight(self.witnesses.latest((since, &firm), holds)) == 0
        {
            Err(NotReady::Disowned)
        } else {
            Err(self.witnesses.out_of_touch(&firm, &denies))
        }
    }

    /// Whether too few witnesses in office answer a read that is under way. Others may have taken their place.
    pub fn is_unanswered(&self, now: Time) -> bool {
        let (read, waited) = (&self.witnesses, now - self.witnesses.wanted);
        waited >= POLL_EVERY / 2
            && read.word_since(read.wanted, &self.asker).is_none()
            && !read.is_answered(read.wanted, &self.asker)
    }

    /// Notices a freeze, lets old answers lapse, and decides when new ones are wanted.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        (config, around): (&Config, Around<'_>),
        office: Office<'_>,
        own: &Holdings<'_>,
    ) {
        let cut_off = around.cut_off_members(&config.roster);
        self.asker.cut_off = cut_off.into_iter().map(|id| config.roster.member(id).key).collect();
        if self.chosen_by != chosen_by(config, office, self.panel_height(config, own)) {
            self.handle_roster(now, (config, around), office, own);
        } else if self.is_second_hand() {
            let everybody = self.witnesses.panel.everybody.take();
            self.seat(now, Panel::of_pins(config, around).among(everybody));
        }
        if now - std::mem::replace(&mut self.ran_at, now) >= FROZEN_AFTER {
            (self.resumed_at, self.witnesses.wanted, self.turn) = (now, now, OWN_TURN);
        }
        if self.denial.is_some_and(|(_, is_wanted)| is_wanted) {
            self.begin_denial(now);
        }
        if now - self.witnesses.wanted >= POLL_EVERY + LEEWAY && !self.goes_by_vouchers(now) {
            (self.witnesses.wanted, self.turn) = (now - LEEWAY, OWN_TURN);
        }
        self.former.take_if(|former| now - former.ended_at > STALE_AFTER);
        self.review(now, own);
        self.review_defended(own.table.floor());
        // Pins that have just started catch up only on this node's word. So it makes do with theirs, as after a start.
        if self.witnesses.panel.is_of_dependants(&config.roster) && self.is_stale(now) {
            self.asker.is_settled = false;
        }
    }

    /// Whether the grapevine vouches for this node, and the witnesses have been read lately.
    fn goes_by_vouchers(&self, now: Time) -> bool {
        let since = self.resumed_at.max(now - READ_WITNESSES_EVERY);
        let vouches = self.grapevine.as_ref().is_some_and(|vine| vine.vouches(now, &self.asker));
        vouches && self.witnesses.word_since(since, &self.asker).is_some()
    }

    /// Goes through the answers again, since this node may have got blocks.
    pub fn review(&mut self, now: Time, own: &Holdings<'_>) {
        self.asker.sample.review(own.table, self.asker.is_settled);
        self.review_range(own.table);
        self.witnesses.review(now, &self.asker, own);
        if let Some(grapevine) = &mut self.grapevine {
            grapevine.votes.review(now, &self.asker, own);
        }
    }

    /// The polls that are due.
    pub fn poll_round(&mut self, now: Time) -> Vec<(PeerId, Poll)> {
        if matches!(self.witnesses.panel.basis, Basis::Attestations(_)) {
            return Vec::new();
        }
        let (stamp, is_for_denial) = (self.stamp(now), self.is_denying(now));
        let ((hops, asked_by), max_age) = if self.is_second_hand() {
            (self.turn, now - self.witnesses.wanted)
        } else {
            Default::default()
        };
        let asker =
            self.asker.needing(if is_for_denial { self.range.most } else { self.range.least });
        let mut due = self.witnesses.poll_round(now, &asker, is_for_denial);
        if due.is_empty() && self.seeks_anchors(now) {
            due = self.witnesses.poll_rest(now, &self.asker, false);
        }
        let (wants_clock, has_nearer_pins) =
            (self.grapevine.is_some(), self.witnesses.panel.has_nearer_pins);
        let poll = |(member, room)| {
            // A pin that waits for this node must not poll in turn, or each would renew the other's wait.
            let hops = if Some(member) == asked_by { 1 } else { hops };
            (
                member,
                Poll { stamp, hops, max_age, is_for_denial, wants_clock, has_nearer_pins, room },
            )
        };
        due.into_iter().map(poll).collect()
    }

    /// Whether the read that is under way should reach more witnesses than a majority.
    fn seeks_anchors(&self, now: Time) -> bool {
        // Those anchors last until the next regular read.
        let since = now - (WITNESSES_STALE_AFTER - READ_WITNESSES_EVERY);
        now - self.witnesses.wanted < ANCHORING_LASTS
            && self
                .grapevine
                .as_ref()
                .is_some_and(|vine| vine.stands_in && vine.lacks_anchors(since))
    }

    /// Takes in the vouchers that a neighbour has passed on.
    pub fn handle_vouchers<S: Signatures>(
        &mut self,
        now: Time,
        (from, vouchers): (Slot, Vouchers),
        network: &[u8; 32],
        own: &Holdings<'_>,
    ) -> Result<(), Forged> {
        let Some(grapevine) = &mut self.grapevine else { return Ok(()) };
        grapevine.handle_vouchers::<S>(now, (from, vouchers), (network, &self.asker), own)
    }

    /// Signs this node's voucher if that is due, and returns the vouchers to pass on to these neighbours.
    pub fn poll_vouchers<S: Signatures>(
        &mut self,
        now: Time,
        (config, post, table): (&Config, &Post, &Table),
        neighbours: impl Iterator<Item = (Slot, PeerId)>,
    ) -> Vec<(PeerId, Vouchers)> {
        let has_vote = self.asker.is_settled && self.has_vote(post);
        let is_due = has_vote && self.grapevine.as_mut().is_some_and(|vine| vine.poll_turn(now));
        let own = is_due.then(|| self.newest_held(now, table)).filter(|own| !own.is_cut);
        let clock = self.clock(now);
        let Some(grapevine) = &mut self.grapevine else { return Vec::new() };
        if let Some(own) = own {
            grapevine.sign::<S>(config, clock, own.held);
        }
        grapevine.poll_frames(neighbours)
    }

    /// The [contacts] that are due for these neighbours, which are members. Each comes with when it was last heard.
    pub fn poll_contacts(
        &mut self,
        now: Time,
        table: &Table,
        neighbours: impl Iterator<Item = (PeerId, Time)>,
    ) -> Vec<(PeerId, Contacts)> {
        let Read { reach, panel, .. } = &mut self.witnesses;
        let Some(everybody) = panel.everybody.as_ref().filter(|_| reach.poll_turn(now)) else {
            return Vec::new();
        };
        let neighbours = Vec::from_iter(neighbours);
        reach.review_links(&neighbours, everybody);
        let (held, Read { reach, panel, .. }) =
            (self.newest_held(now, table).held, &self.witnesses);
        let me = (panel.me, self.asker.sample.is_empty);
        let frames = |(peer, _)| {
            let frames = reach.frames((peer, self.stamp(now)), me, &held);
            frames.into_iter().map(move |frame| (peer, frame))
        };
        neighbours.into_iter().flat_map(frames).collect()
    }

    /// Takes in the contacts of a neighbour that is a member.
    pub fn handle_contacts(&mut self, now: Time, from: PeerId, contacts: Contacts) {
        let echoed = self.stamped_at(contacts.echo);
        let Read { reach, panel, .. } = &mut self.witnesses;
        if let Some(everybody) = &panel.everybody {
            reach.handle_contacts(now, (from, echoed), contacts, everybody);
        }
    }

    /// The heights that an asker needs in order to be ready. The answer is cut if they are too scattered for one list.
    fn newest_held(&self, now: Time, table: &Table) -> Answer {
        let listing = Listing { used: Vec::new(), ..Listing::of(table) };
        let oldest = listing.oldest;
        let mut answer =
            Answer::own((now, self.range.most), listing, table.floor(), &Spans::default());
        self.add_defended(&mut answer);
        answer.held.retain(|span| *span.end() >= oldest);
        answer.fit(MAX_SPAN_BYTES, oldest);
        answer
    }

    fn clock(&self, now: Time) -> u64 {
        now.as_nanos().wrapping_add(self.clock_offset)
    }

    /// Takes in a member's answer.
    pub fn handle_answer(
        &mut self,
        now: Time,
        from: PeerId,
        answer: &PollAnswer,
        own: &Holdings<'_>,
    ) {
        let sent_at = self.stamped_at(answer.stamp);
        if sent_at > now || matches!(self.witnesses.panel.basis, Basis::Attestations(_)) {
            return;
        }
        self.record_pin(from, None);
        self.witnesses.handle_answer(now, (from, sent_at), answer, &self.asker, own);
        if let Some(grapevine) = &mut self.grapevine {
            grapevine.votes.handle_answer(now, (from, sent_at), answer, &self.asker, own);
            if let Some(clock) = answer.clock {
                grapevine.handle_clock(from, sent_at, clock);
            }
        }
    }

    /// Takes in what a member has signed for open followers, as of the time of this node's token.
    pub fn handle_attestation(
        &mut self,
        now: Time,
        (member, as_of, attestation): (PublicKey, Time, Attestation),
        own: &Holdings<'_>,
    ) {
        if self.witnesses.panel.set.contains(&member) {
            let needs = attestation.needs;
            let answer = Answer::attested(attestation, as_of, self.range.most);
            self.witnesses.receive(now, member, (answer, needs), &self.asker, own);
        }
    }

    /// Answers a poll. One that has hops gets no vote while this node is stale, and may make it poll in turn.
    pub fn handle_poll(
        &mut self,
        now: Time,
        (from, poll): (PeerId, Poll),
        (post, is_granted, closed): (Post, bool, &Spans),
        table: &Table,
    ) -> PollAnswer {
        let Poll { stamp, hops, max_age, is_for_denial, wants_clock, has_nearer_pins, room } = poll;
        self.record_pin(from, Some(hops > 0 && !has_nearer_pins));
        // The asker's own word would bring it nothing.
        if hops > 1 && self.members().any(|member| member != from) {
            self.poll_in_turn(
                now,
                (hops.min(MAX_HOPS) - 1, Some(from)),
                now - max_age,
                is_for_denial,
            );
        }
        let listing = Listing::of(table);
        let oldest = listing.oldest;
        let mut answer = Answer::own((now, self.range.most), listing, table.floor(), closed);
        self.add_defended(&mut answer);
        if hops == 0 && self.asker.sample.hides_blocks(table.roster().finality()) {
            (answer.held, answer.used) = Default::default();
        }
        let age =
            if hops > 0 { self.add_word(now, &mut answer, is_for_denial) } else { Duration::ZERO };
        let needs = answer.fit(room, oldest) as u16;
        let (Answer { strength, is_cut, floor, held, used, .. }, is_settled) =
            (answer, self.asker.is_settled);
        PollAnswer {
            stamp,
            post,
            is_settled,
            is_firm: strength == Strength::Firm || hops == 0,
            is_sampled: strength <= Strength::Sampled,
            is_founding: strength == Strength::Founding,
            is_granted,
            has_leap: table.has_leap(),
            is_cut,
            age,
            clock: wants_clock.then(|| self.clock(now)),
            floor,
            needs,
            held,
            used,
        }
    }

    /// Makes an answer speak for those whom this node goes by, and returns its age. The answer has the strongest word that
    /// is fresh, or else the latest that keeps the asker ready.
    fn add_word(&self, now: Time, answer: &mut Answer, is_for_denial: bool) -> Duration {
        // A denial rests on no voucher, and on no former witness.
        let reads = || self.reads().take(if is_for_denial { 1 } else { usize::MAX });
        let latest = |strength, max_age| {
            let asker = self.asker.needing(strength);
            let words = reads().filter_map(|read| Some((read.latest_word(now, &asker)?, read)));
            let recent = words.filter(|(word, _)| now - word.as_of < max_age);
            recent.min_by_key(|(word, _)| now - word.as_of)
        };
        let (Range { least, most }, usual) = (self.range, self.range.usual());
        let wanted = if is_for_denial { most } else { usual };
        let fresh_for = if wanted == Strength::Firm { POLL_EVERY } else { 2 * POLL_EVERY };
        let fresh = (wanted > least).then(|| latest(wanted, fresh_for)).flatten();
        let Some((word, read)) = fresh.or_else(|| latest(least, STALE_AFTER)) else {
            answer.strength = usual;
            return STALE_AFTER;
        };
        read.add_word(answer, word, &self.asker);
        // The asker keeps the answer that seems newest, which must be the stronger one of the same round.
        now - word.as_of + if word.strength < wanted { LEEWAY } else { Duration::ZERO }
    }

    /// Makes this node poll for a pinned peer that needs word as of `since`, unless it is doing so.
    fn poll_in_turn(&mut self, now: Time, turn: Turn, since: Time, is_for_denial: bool) {
        if is_for_denial {
            if self.denial.is_none_or(|(at, _)| at < since) {
                self.deny(now, turn);
            }
            return;
        }
        // Newer vouchers come by themselves.
        if self.witnesses.wanted < since && !self.goes_by_vouchers(now) {
            (self.witnesses.wanted, self.turn) = (now, turn);
        }
    }

    /// Reads the witnesses if these heights keep the vouchers from agreeing. Refused blocks never come, and the witnesses
    /// must name them before the vouchers are stale.
    pub fn bypass_vouchers(&mut self, now: Time, refused: &[Height]) {
        let awaits = |read: &Read| !read.awaited(refused, Time::ZERO, &self.asker).is_empty();
        if now - self.witnesses.wanted >= POLL_EVERY && self.vouchers().is_some_and(awaits) {
            self.renew(now);
        }
    }

    /// See [`Read::excuse`].
    pub fn excuse(&mut self, member: PeerId, name: BlockName, until: Time) {
        self.witnesses.excuse(member, name, until);
    }

    /// See [`Read::needed`].
    pub fn needed(&self, own: &Holdings<'_>) -> BTreeSet<Height> {
        self.witnesses.needed(own)
    }

    /// Whether members list a height, and each of those lists so many above it that "ready" says nothing of it.
    pub fn is_too_old(&self, height: Height, own: &Holdings<'_>) -> bool {
        self.witnesses.lists(height) && !self.needed(own).contains(&height)
    }

    /// See [`Read::awaited`].
    /// A block that this node refuses never comes. If `any_refused`, members that have missed the last poll are not counted on.
    pub fn awaited(&self, now: Time, stuck: &[Height], any_refused: bool) -> Vec<Height> {
        let wanted = self.witnesses.wanted;
        let since = if any_refused && now - wanted >= POLL_EVERY / 2 { wanted } else { Time::ZERO };
        self.witnesses.awaited(stuck, since, &self.asker)
    }

    /// The highest height at or above which most members hold a block, or 0. With it comes the *lead*: the same if it may
    /// take the node across a term that producers share, or 0. No single peer may, and nor may pins unless the node
    /// prunes by its host.
    pub fn newest(&self, position: &Position) -> (Height, Height) {
        let near = position.end_of_near_terms();
        let may_lead = position.has_host() || !self.is_second_hand();
        let (mut newest, mut lead) = (Height::ZERO, Height::ZERO);
        for read in std::iter::once(&self.witnesses).chain(self.vouchers()) {
            let reached = read.newest(near, &self.asker);
            (newest, lead) = (newest.max(reached.by_enough), lead.max(reached.by_two));
        }
        (newest, if may_lead { lead } else { Height::ZERO })
    }
}

fn chosen_by(config: &Config, office: Office<'_>, height: Height) -> (Digest, bool, usize) {
    (office.to_read().0, office.post.is_in_office(), config.roster.terms().run_of(height.0))
}
