//! Keeping a block in the window until it is confirmed, whether or not a client still waits for it.
//!
//! The side of a partition that has no quorum may hold the only copies of a block. So a producer *guards*
//! each block of its own, and each of another producer's that came while it was out of touch with most
//! members. It asks for their receipts by itself, and signs nothing that would push one out.
//!
//! Invariant: a producer's own block is guarded until it is confirmed or is *abandoned*, unless it is cancelled,
//! disowned or lost here, or rivals leave it no quorum. The host keeps an abandoned block beside the window,
//! durably, and then releases it.
//!
//! A block is abandoned in these cases:
//! - Too many nodes have a rival, decline it, or have answered for later blocks alone for [`PATIENCE`]. See
//!   [`prospects`](super::prospects).
//! - Other producers' blocks have filled the window and its slack.
//! - It has long held its producer back in a *stalemate*: the nodes in reach could confirm new blocks, and only absent
//!   ones could confirm this one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_mesh::wire::Digest;
use rhizome_mesh::{Backend, BlockName, Height, Mesh, PublicKey, SignedHeader, Time};
use tracing::warn;

use super::prospects::{Prospects, Say};
use super::receipts::MAX_WAITING;
use super::wire::{CLOSED, DECLINED, KEPT, PRUNED};
use super::witnesses::Witnesses;

/// How often the guarded blocks are listed anew, and their receipts asked for.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// Receipts are asked for only for this many blocks, the oldest. The last wait is for the probe.
const MAX_ASKED: usize = MAX_WAITING - 1;
/// How often the prospects of a block are judged, unless a node has just refused it.
const JUDGE_EVERY: Duration = Duration::from_secs(1);
/// A node finds out that it is out of touch up to this long after it was cut off.
const NOTICED_WITHIN: Duration = Duration::from_secs(6);
/// While a block is this old and unconfirmed, the newest confirmed one is confirmed again at this
/// interval, to learn whether the witnesses are in reach.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// As long as a node may take to catch up. Each overdue block that is confirmed restarts it.
const PATIENCE: Duration = Duration::from_secs(60);
/// A block is set aside only at this age. That outlasts a witness's reboot, since the window then closes the height.
const SET_ASIDE_AFTER: Duration = Duration::from_secs(180);
const SET_ASIDE_AGAIN_AFTER: Duration = Duration::from_secs(10);

struct Guarded {
    name: BlockName,
    is_own: bool,
    listed_at: Time,
    prospects: Prospects,
    judge_at: Time,
    /// From when the block may be set aside, while it is in a stalemate.
    set_aside_at: Option<Time>,
    /// The witnesses that have another block at this height.
    with_rivals: BTreeSet<PublicKey>,
    /// Those leave this block no quorum.
    is_beaten: bool,
    /// The producer has been out of touch since it listed the block.
    was_cut_off: bool,
    /// Most witnesses have stored the block, or too many have turned it down while its height was open.
    is_spare: bool,
}

/// A node's answers for later blocks, while an older one is stuck.
struct Presence {
    last_at: Time,
    /// For how long they have come, without the node's absences.
    total: Duration,
}

/// The blocks that a producer guards.
#[derive(Default)]
pub(super) struct Unconfirmed {
    blocks: BTreeMap<Height, Guarded>,
    /// The abandoned blocks that the host has yet to release, each with the time at which to ask it next, and whether
    /// it is spare.
    abandoned: BTreeMap<BlockName, (Time, bool)>,
    review_at: Time,
    in_touch_at: Option<Time>,
    /// The highest block that is known to be confirmed.
    newest: Option<BlockName>,
    /// When any block was last confirmed.
    confirmed_at: Time,
    /// The nodes that have answered since a quorum came in reach, or last confirmed an overdue block.
    present: BTreeMap<PublicKey, Presence>,
    /// The highest block of another producer's that is not guarded.
    foreign: Option<BlockName>,
    /// The highest height that the client's last block would have pushed out.
    in_the_way: Option<Height>,
}

impl Unconfirmed {
    /// Begins with the `newest` block that an earlier process saw confirmed. A producer whose window is full may sign no
    /// other, so only that one can show who passes an older block over.
    pub fn after(newest: Option<BlockName>) -> Unconfirmed {
        Unconfirmed { newest, ..Unconfirmed::default() }
    }

    /// How many of the guarded blocks this node has signed.
    pub fn own_len(&self) -> usize {
        self.blocks.values().filter(|block| block.is_own).count()
    }

    /// Whether signing a block at this height would push a guarded one out of the window.
    pub fn forbids<B: Backend>(&mut self, now: Time, mesh: &Mesh<B>, height: Height) -> bool {
        self.follow_mesh(now, mesh);
        let abandoned = self.abandoned.keys().map(|name| name.height);
        let oldest = abandoned.take(1).chain(self.blocks.keys().next().copied()).min();
        self.in_the_way = oldest.and_then(|_| mesh.pushed_out_by(now, height));
        oldest.is_some() && oldest <= self.in_the_way
    }

    /// The blocks whose receipts are to be asked for, oldest first, once a review is due.
    pub fn review<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        witnesses: &Witnesses,
        may_have_used: impl Fn(Height) -> bool,
    ) -> Option<Vec<BlockName>> {
        if now < self.review_at {
            return None;
        }
        self.review_at = now + REVIEW_EVERY;
        self.follow_mesh(now, mesh);
        if now - self.confirmed_at > 2 * PROBE_EVERY {
            self.present.clear();
        }
        // Silence counts against a block only once the nodes have had time to answer for it.
        for block in self.blocks.values_mut().skip(MAX_ASKED) {
            block.judge_at = now + 2 * PROBE_EVERY;
        }
        for height in self.hopeless(now, (mesh, witnesses), may_have_used) {
            self.give_up(mesh, height, "too many nodes have a rival, decline it or pass it over");
        }
        let overflow = (!self.blocks.is_empty()).then(|| mesh.overflow(now)).flatten();
        while let Some(&height) = self.blocks.keys().next().filter(|&&at| Some(at) <= overflow) {
            self.give_up(mesh, height, "later blocks have filled the window");
        }
        for (&name, (at, is_spare)) in self.abandoned.iter_mut().filter(|(_, (at, _))| *at <= now) {
            *at = now + SET_ASIDE_AGAIN_AFTER;
            mesh.abandon(name, *is_spare);
        }
        for (_, block) in self.blocks.range_mut(..=self.in_the_way.unwrap_or(Height::ZERO)) {
            if let Some(at) = block.set_aside_at.as_mut().filter(|at| **at <= now) {
                *at = now + SET_ASIDE_AGAIN_AFTER;
                mesh.abandon(block.name, block.is_spare);
            }
        }
        let probe = self.probe(now);
        if self.blocks.is_empty() {
            self.present.clear();
        }
        Some(self.blocks.values().take(MAX_ASKED).map(|block| block.name).chain(probe).collect())
    }

    /// Enough nodes have stored a block.
    pub fn handle_confirmed<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, height: Height) {
        mesh.release(height);
        let ended = self.blocks.remove(&height);
        let was_away = now - self.confirmed_at > 2 * PROBE_EVERY;
        if was_away || ended.is_some_and(|block| now - block.listed_at >= PROBE_EVERY) {
            self.present.clear();
        }
        self.confirmed_at = now;
        self.newest = self.newest.max(mesh.header(height).map(SignedHeader::name));
    }

    /// Takes in what a node has at some heights, or that it declines them.
    pub fn handle_receipts(
        &mut self,
        now: Time,
        witnesses: &Witnesses,
        (from, office): (PublicKey, Digest),
        names: &[BlockName],
    ) {
        for name in names {
            let Some(block) = self.blocks.get_mut(&name.height) else { continue };
            let is_copy = *name == block.name;
            let is_over = [CLOSED, KEPT, PRUNED].contains(&name.hash.0);
            let say = Say { is_copy, is_over, is_kept: name.hash.0 == KEPT, office, at: now };
            block.prospects.record(from, say);
            if !is_copy {
                block.judge_at = now;
            }
            let is_rival = !is_copy && !is_over && name.hash.0 != DECLINED;
            if is_rival && witnesses.contains(&from) && witnesses.are_in(office) {
                block.with_rivals.insert(from);
                block.is_beaten = witnesses.are_blocked_by(&|key| block.with_rivals.contains(key));
            }
        }
        let has_a_say = !witnesses.contains(&from) || witnesses.are_in(office);
        if has_a_say
            && self.is_overtaken()
            && names.iter().any(|name| Some(name.height) >= self.newest.map(|newest| newest.height))
        {
            let new = Presence { last_at: now, total: Duration::ZERO };
            let presence = self.present.entry(from).or_insert(new);
            presence.total += (now - presence.last_at).min(2 * PROBE_EVERY);
            presence.last_at = now;
        }
    }

    /// Witnesses have left a block no quorum. A third of them show that, and it takes most to show that the block is spare.
    pub fn handle_ruled_out<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        witnesses: &Witnesses,
        height: Height,
    ) {
        let Some(block) = self.blocks.get_mut(&height) else { return };
        block.is_spare |= block.prospects.is_spread(mesh, witnesses);
        if block.is_spare || !block.prospects.may_be_spread(now) {
            self.give_up(mesh, height, "its witnesses have a rival, or have closed the height");
        }
    }

    /// Stops asking for a block's receipts. One of this node's own is abandoned, unless rivals have beaten it.
    fn give_up<B: Backend>(&mut self, mesh: &mut Mesh<B>, height: Height, why: &str) {
        // A block that no review has listed yet comes here again once one has.
        let Some(block) = self.blocks.remove(&height) else { return };
        if block.is_own {
            warn!(height = height.0, "no longer waiting for copies of a block: {why}");
        }
        if block.is_own && !block.is_beaten {
            self.abandoned.insert(block.name, (Time::ZERO, block.is_spare));
        } else {
            mesh.release(height);
        }
    }

    /// Whether a guarded block is below a confirmed one.
    fn is_overtaken(&self) -> bool {
        self.newest.is_some_and(|newest| self.blocks.range(..newest.height).next().is_some())
    }

    /// A later block to confirm beside an overdue one, which shows who is in reach.
    fn probe(&self, now: Time) -> Option<BlockName> {
        let later = if self.is_overtaken() { self.newest } else { self.foreign }?;
        let listed_at =
            self.blocks.range(..later.height).map(|(_, block)| block.listed_at).min()?;
        (now - listed_at.max(self.confirmed_at) >= PROBE_EVERY).then_some(later)
    }

    /// Of the blocks that are due to be judged, those that cannot be confirmed. This notes the stalemates too.
    fn hopeless<B: Backend>(
        &mut self,
        now: Time,
        judges: (&Mesh<B>, &Witnesses),
        may_have_used: impl Fn(Height) -> bool,
    ) -> Vec<Height> {
        let (mut hopeless, newest) = (Vec::new(), self.newest.map(|name| name.height));
        for (&height, block) in self.blocks.iter_mut().filter(|(_, block)| block.judge_at <= now) {
            block.judge_at = now + JUDGE_EVERY;
            // The first probe comes only once the block is overdue.
            let patience = PATIENCE - PROBE_EVERY;
            let is_long = |presence: &Presence| {
                presence.total.min(presence.last_at - block.listed_at) >= patience
            };
            let pass_over = |node: &PublicKey| {
                Some(height) < newest && self.present.get(node).is_some_and(is_long)
            };
            let (prospects, at) = (&block.prospects, (height, may_have_used(height)));
            if prospects.lack_a_quorum(judges, at, &pass_over) && !prospects.may_be_spread(now)
                || prospects.lack_copies(now, judges, at, &pass_over)
            {
                hopeless.push(height);
            }
            // Release 0.6.0 declines a height that it has pruned too, and only these signs show that.
            let is_turned_down = || {
                !block.was_cut_off
                    && prospects.is_turned_down(judges.1, at)
                    && !judges.0.is_left_behind(height)
                    && !judges.0.is_pruned_by_most(height)
            };
            block.is_spare = prospects.is_spread(judges.0, judges.1) || is_turned_down();
            let first = (now + PATIENCE).max(block.listed_at + SET_ASIDE_AFTER);
            let is_stalemate = prospects.have_enough_in_reach(now, judges, height, &pass_over);
            block.set_aside_at = is_stalemate.then(|| block.set_aside_at.unwrap_or(first));
        }
        hopeless
    }

    fn follow_mesh<B: Backend>(&mut self, now: Time, mesh: &Mesh<B>) {
        let mut cut_off_at = None;
        if mesh.is_out_of_touch(now) {
            cut_off_at = self.in_touch_at.map(|at| at - NOTICED_WITHIN);
        } else {
            self.in_touch_at = Some(now);
        }
        let (me, mut before) = (mesh.config().identity.key(), std::mem::take(&mut self.blocks));
        let mut abandoned = std::mem::take(&mut self.abandoned);
        self.foreign = None;
        for (header, listed_at) in mesh.unreleased() {
            let (name, is_own) = (header.name(), header.fields().producer == me);
            let known = before.remove(&name.height).filter(|block| block.name == name);
            if let Some(at) = abandoned.remove(&name) {
                self.abandoned.insert(name, at);
            } else if known.is_some() || is_own || cut_off_at.is_some_and(|at| at < listed_at) {
                let new = || Guarded {
                    name,
                    is_own,
                    listed_at,
                    prospects: Prospects::default(),
                    judge_at: now + JUDGE_EVERY,
                    set_aside_at: None,
                    with_rivals: BTreeSet::new(),
                    is_beaten: false,
                    was_cut_off: false,
                    is_spare: false,
                };
                let mut block = known.unwrap_or_else(new);
                block.was_cut_off |= self.in_touch_at != Some(now);
                self.blocks.insert(name.height, block);
            } else {
                self.foreign = self.foreign.max(Some(name));
            }
        }
    }
}
