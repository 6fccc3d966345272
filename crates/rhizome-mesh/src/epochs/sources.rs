//! Whose word a witness needs before it takes office.
//!
//! Invariant: members that are [enough](Sources::is_enough) include a sound one of every quorum that has confirmed a
//! block, while under a third of each set's weight is faulty.

use std::collections::BTreeMap;

use rhizome_overlay::{PublicKey, Votes, WitnessSet};
use rhizome_wire::wire::{Phase, Post};

use super::epoch::Epoch;
use super::record::SavedDenials;
use crate::limits::Limits;
use crate::survey::Sheet;

/// A witness that has moved to an epoch and is not in office.
pub(super) struct Candidate<'a> {
    pub me: PublicKey,
    pub post: Post,
    pub epoch: &'a Epoch,
    /// The limits that it has from earlier epochs.
    pub limits: &'a Limits,
    /// Who had denied its inherited blocks, as its record says.
    pub denials: &'a SavedDenials,
    /// The members that this node has cut off.
    pub cut_off: &'a [PublicKey],
    /// What other members have last said of their epochs. A cut takes none of that back.
    pub posts: BTreeMap<PublicKey, Post>,
    /// The roster does not say that the chain has begun: it has no `genesis`, or an open one.
    pub may_begin: bool,
    /// See [`Recovered::has_had_blocks`](crate::Recovered::has_had_blocks).
    pub has_had_blocks: bool,
    /// A member that may know of a later epoch has yet to answer.
    pub awaits_posts: bool,
    /// The epoch had begun when this process first heard of it, so an old disk may have forgotten an office there.
    pub may_have_served: bool,
}

/// The ways to take office. Each says whose word is enough.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    /// A quorum of the predecessors have stopped.
    Handover,
    /// A third of the epoch's own witnesses have taken office, and have copied from the predecessors.
    Late,
    /// The witness was in office before its start, and most of the others have answered.
    Return,
    /// The same with a bare quorum that includes the witness, after the others have had time. Two of three equals could
    /// otherwise not restart. The witness stays [unsure](super::Epochs::is_unsure) until it has heard the third.
    BareReturn,
}

/// The members that have given their names, as one way counts them.
pub(super) struct Sources<'a> {
    pub candidate: &'a Candidate<'a>,
    pub way: Way,
    /// All public members, if the disk is from before epochs. Any few of them may have confirmed a block, so all but one must answer.
    pub legacy: Option<&'a WitnessSet>,
    pub sheets: &'a BTreeMap<PublicKey, &'a Sheet>,
}

impl Sources<'_> {
    /// The set of which a third cannot all be liars.
    pub fn judges(&self) -> &WitnessSet {
        let Epoch { predecessors, witnesses, .. } = self.candidate.epoch;
        if self.way == Way::Handover { predecessors } else { witnesses }
    }

    /// Whether the word of these members, of whom the candidate may be one, meets every quorum that may have confirmed
    /// a block.
    pub fn is_enough(&self, votes: Votes<'_>) -> bool {
        let &Candidate { me, post: own, epoch, cut_off, .. } = self.candidate;
        let Epoch { predecessors, witnesses, .. } = epoch;
        let names = self.those(votes, |post| epoch.is_named_by(post));
        let has_most_others =
            || witnesses.is_most_besides(|key| *key == me || cut_off.contains(key), &names);
        let has_inherited = match self.way {
            Way::Return => return witnesses.is_most(&names) && has_most_others(),
            Way::BareReturn => return witnesses.is_quorum(&names),
            Way::Handover => {
                predecessors.is_quorum(&names)
                    && self.has_no_loss(predecessors, votes, epoch.is_founding())
                    && self.legacy.is_none_or(|public| {
                        let has_answered = self.those(votes, |_| true);
                        public.weight(|key| !has_answered(key)) <= 1
                    })
            }
            Way::Late => witnesses.is_third(self.those(votes, |post| {
                post.epoch == epoch.digest() && post.has_taken_office()
                    || post.parent == epoch.digest()
            })),
        };
        // A witness with an empty disk may have given receipts in this very epoch.
        has_inherited
            && (!self.candidate.may_have_served || has_most_others())
            && (own.phase != Phase::Empty
                || self.has_no_loss(witnesses, votes, true) && has_most_others())
    }

    /// Whether a returning witness may leave out a block that these members lack: it had no quorum even with the
    /// witness's own receipt.
    pub fn is_stray(&self, lacks: Votes<'_>) -> bool {
        let epoch = self.candidate.epoch;
        let denies = self.those(lacks, |post| epoch.is_served_by(post));
        self.is_return() && epoch.witnesses.meets_every_quorum(denies)
    }

    /// Whether it may take office before it knows that, if only these members may have had the block. The block can have been confirmed only if the witness's disk
    /// is old, and a copy would make a producer's stray pass for a confirmed block.
    pub fn may_put_off(&self, holds: Votes<'_>) -> bool {
        self.is_return() && !self.judges().is_third(holds) && !self.candidate.is_heavy()
    }

    pub fn is_return(&self) -> bool {
        matches!(self.way, Way::Return | Way::BareReturn)
    }

    /// Whether these members of a set cannot all have lost a confirmed block with their disks. Nothing is confirmed
    /// before a quorum is in office, so while the set `may_be_new` an empty disk may have lost nothing.
    fn has_no_loss(&self, set: &WitnessSet, votes: Votes<'_>, may_be_new: bool) -> bool {
        let &Candidate { post: own, epoch, may_begin, ref posts, .. } = self.candidate;
        // A migrated disk may lack what the earlier release confirmed, which only another migrated witness looks for.
        let is_behind = |post: &Post| {
            post.phase == Phase::Migrated && epoch.number == 0 && own.phase != Phase::Migrated
        };
        let is_sound =
            |post: &Post| epoch.is_named_by(post) && post.phase != Phase::Empty && !is_behind(post);
        if set.meets_every_quorum(self.those(votes, is_sound)) {
            return true;
        }
        let is_early = self.those(votes, |post| {
            post.epoch == epoch.digest() && !has_begun(post) && !is_behind(post)
        });
        let has_answered = self.those(votes, |post| epoch.is_named_by(post));
        let is_contradicted = self.candidate.answered().is_third(|key| {
            let post = &posts[key];
            // Only a liar claims an office in an epoch of which it is no witness.
            let serves = post.epoch == epoch.digest() && epoch.witnesses.contains(key);
            post.number > epoch.number && post.phase != Phase::Empty
                || serves && has_begun(post) && !has_answered(key)
        });
        // Where a chain precedes a founding, any witness may be the last to have its blocks.
        let has_past =
            epoch.genesis.above > 0 || self.candidate.has_had_blocks && own.phase == Phase::Empty;
        let has_survivors =
            !epoch.is_founding() || !has_past || set.keys().all(|key| has_answered(&key));
        may_be_new && may_begin && set.is_quorum(is_early) && !is_contradicted && has_survivors
    }

    /// Whether a member is among the `votes`, and its post passes a test.
    fn those(&self, votes: Votes<'_>, test: impl Fn(&Post) -> bool) -> impl Fn(&PublicKey) -> bool {
        move |key| {
            let own = (*key == self.candidate.me).then_some(&self.candidate.post);
            votes(key) && own.or_else(|| Some(&self.sheets.get(key)?.post)).is_some_and(&test)
        }
    }
}

impl Candidate<'_> {
    /// Whether a returning witness may be in an epoch that has ended, and weighs too much for the others to lead it on:
    /// most of those that have answered, by heads, are in a later one. They have not just abandoned a handover, since
    /// they have taken office there, or have another roster.
    pub fn may_be_outdated(&self) -> bool {
        let is_past = |post: &Post| {
            post.number > self.epoch.number
                && (post.has_taken_office() || post.wish != self.post.wish)
        };
        self.is_heavy() && self.answered().is_most(|key| is_past(&self.posts[key]))
    }

    /// Each member counts alike here, since one faulty disk may have most of the weight.
    fn answered(&self) -> WitnessSet {
        WitnessSet::of_equals(self.posts.keys().copied())
    }

    /// Whether this witness alone is beyond the bound on faulty weight.
    pub fn is_heavy(&self) -> bool {
        self.epoch.witnesses.is_third(|key| *key == self.me)
    }
}

/// Whether a member has seen its epoch serve, or may have.
pub(super) fn has_begun(post: &Post) -> bool {
    matches!(post.phase, Phase::Established | Phase::Returning)
}
