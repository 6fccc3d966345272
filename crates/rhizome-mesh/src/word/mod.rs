//! What a node's "ready" and its denials rest on.
//!
//! [`polls`] and [`attestations`] gather votes, and enough of those make a [`Word`]. That one value decides the node's own
//! answers, and all that it tells the nodes that pin it.
//!
//! Invariants:
//! - A word is no stronger than its [`Basis`] allows, and a node that does not know its basis has no word.
//! - A word is no stronger and no younger than the votes in it. A pin's vote is that pin's word, so passing a word on
//!   never improves it.
//! - A node takes only the [`Range`] of strengths that its own roster and position allow.

pub(crate) mod attestations;
pub(crate) mod polls;

use rhizome_link::Time;
use rhizome_overlay::Finality;
use rhizome_wire::wire::{Digest, Phase, Post};

/// The node lacks no block that those whom it goes by held at some time.
#[derive(Clone, Copy)]
pub(crate) struct Word {
    pub strength: Strength,
    /// By this node's clock.
    pub as_of: Time,
    /// All the voters have caught up since their starts, so a block that they lack was never confirmed. Otherwise
    /// they may all have old disks.
    pub is_settled: bool,
}

/// What a word is good for, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Strength {
    /// Members without blocks are a quorum of a sample. That is enough only for a chain that may be new.
    Founding,
    /// Most of a sample agree. That is enough for "ready" where finality is the host's.
    Sampled,
    /// Most of the witnesses agree. That is enough for "ready" under any finality.
    Witnessed,
    /// A quorum of the present witnesses have answered, as far back as they can. That is enough for a denial.
    Firm,
}

/// Whose votes make a word.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Basis {
    /// The network has epochs, and the node has heard of none.
    Unknown,
    /// The witnesses that are in office in this epoch.
    Epoch(Digest),
    /// The signed answers of the witnesses with this [office](attestations::Attesters::office), at an open follower.
    Attestations(Digest),
    /// The members that the roster wishes for, as far as they keep no epoch. Among transports nothing is confirmed, and a
    /// transport that hears of an epoch goes by that.
    Transports,
    /// The members that the producers list or pin, since too few are public for an epoch.
    Lists,
    /// A sample of the members, since finality is the host's.
    Sample,
    /// The node sends nothing except on its links, so its pins poll for it. Half of them must agree. If they are
    /// of its own standing they may depend on it in turn, so one must do, or half of those that do not.
    Pins { are_peers: bool },
}

impl Basis {
    /// Whether votes on this basis can make a word of this strength.
    pub fn allows(self, strength: Strength) -> bool {
        match self {
            Basis::Unknown => false,
            Basis::Sample => strength <= Strength::Sampled,
            Basis::Epoch(_)
            | Basis::Attestations(_)
            | Basis::Transports
            | Basis::Lists
            | Basis::Pins { .. } => true,
        }
    }

    /// Whether a member that answers with this post has a say.
    pub fn admits(self, post: &Post) -> bool {
        match self {
            Basis::Unknown | Basis::Attestations(_) => false,
            Basis::Epoch(epoch) => post.epoch == epoch && post.is_in_office(),
            Basis::Transports => post.phase == Phase::Diskless,
            Basis::Lists | Basis::Sample | Basis::Pins { .. } => true,
        }
    }

    /// Whether the voters confirm blocks by a quorum of their weight.
    pub fn has_quorums(self) -> bool {
        matches!(self, Basis::Unknown | Basis::Epoch(_) | Basis::Attestations(_))
    }
}

/// The weakest word on which a node is ready, and the strongest that it gives.
#[derive(Clone, Copy)]
pub(crate) struct Range {
    pub least: Strength,
    pub most: Strength,
}

impl Range {
    pub fn of(finality: Finality, may_be_new: bool) -> Range {
        match finality {
            Finality::Witnesses => Range { least: Strength::Witnessed, most: Strength::Firm },
            Finality::Host => Range {
                least: if may_be_new { Strength::Founding } else { Strength::Sampled },
                most: Strength::Sampled,
            },
        }
    }

    /// The strength of the words that keep a sound network ready.
    pub fn usual(self) -> Strength {
        self.most.min(Strength::Witnessed)
    }
}
