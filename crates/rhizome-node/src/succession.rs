//! The changes of a roster that need a line `genesis`, or two edits.
//!
//! A quorum of members with empty disks see just what the founders of a network see. So if they cannot reach the
//! witnesses in office, only that line keeps them from founding an epoch of their own. The check runs on the nodes
//! that have an epoch, because only they can tell. It is there to stop the operator, and protects no node that makes it.
//! So a node that may have missed rosters, and cannot know who is new, takes the roster.

use std::collections::BTreeSet;

use rhizome_mesh::{Epoch, Finality, Genesis, Member, PublicKey, Roster, saved_epoch};

use crate::ConfigError;
use crate::store::{Ledger, Outline};

/// Of three, the two that are left cannot show that a restarted one's disk is not an old one.
const FEWEST_WITNESSES: usize = 4;

/// How far a node's last roster and its epoch can be taken for the network's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Knowledge {
    /// The node has not caught up since its start. Any number of rosters may have passed it by.
    Starting,
    /// It had caught up, but the witnesses do not answer now.
    OutOfTouch,
    /// It is up to date, or the operator asks what a node that is would say.
    Current,
}

/// What a roster is judged against.
pub struct Past<'a> {
    /// The node's last roster, if it has had one.
    pub last: Option<Outline>,
    /// Its log.
    pub ledger: &'a Ledger,
    /// Its epoch.
    pub epoch: Option<Epoch>,
    /// Whether those may be out of date.
    pub knowledge: Knowledge,
}

/// A node's epoch, as far as the check needs it.
#[derive(Clone, Copy)]
pub(crate) struct Descent {
    pub number: u64,
    pub genesis: Genesis,
}

impl Descent {
    pub fn of(epoch: &Epoch) -> Descent {
        Descent { number: epoch.number, genesis: epoch.genesis }
    }

    /// From the bytes of the file `epoch`.
    pub fn saved(record: &[u8]) -> Option<Descent> {
        saved_epoch(record).as_ref().map(Descent::of)
    }

    /// Whether a line names this epoch's founding, or one that outranks the epoch.
    fn admits(self, line: Genesis) -> bool {
        line.closed() == self.genesis || line.epoch > self.number
    }
}

/// Checks the roster that follows the `last`.
pub(crate) fn check(last: &Outline, next: &Roster, past: &Past<'_>) -> Result<(), ConfigError> {
    let epoch = past.epoch.as_ref().map(Descent::of);
    let newest = past.ledger.heights().next_back().unwrap_or(past.ledger.floor());
    // Nobody has relied on the witnesses of a network that is still being put together.
    if epoch.is_none() && newest == 0 || next.finality() == Finality::Host {
        return Ok(());
    }
    let line = next.genesis().filter(|&line| epoch.is_none_or(|epoch| epoch.admits(line)));
    if last.finality == Finality::Host {
        // Any number of members may have joined meanwhile, and they know of no epoch.
        return line.map(drop).ok_or(ConfigError::WitnessesUnfounded(epoch.map(|old| old.genesis)));
    } else if !last.can_hand_over_to(&Outline::of(next)) {
        let is_refounded = line.is_some_and(|line| line.epoch > last.founded);
        return if is_refounded { Ok(()) } else { Err(ConfigError::NoHandover) };
    }
    let is_new = |key: &PublicKey| {
        !last.members.contains(key)
            && past.epoch.as_ref().is_none_or(|epoch| !epoch.witnesses.contains(key))
    };
    let has_newcomers = next.public_members().any(|member| is_new(&member.key));
    let Some(epoch) = epoch.filter(|_| has_newcomers && next.has_epochs()) else {
        return Ok(());
    };
    // A node with an empty disk wishes for the witnesses of the first height. It reaches a later term only by
    // following the chain, as a member with no stake does.
    let wishes = [next.first_height(), newest.saturating_add(1)].map(|height| next.wish(height));
    // Newcomers found a new line's epoch by themselves. Any other they learn from a third of their wish.
    let is_refounded =
        line.is_some_and(|line| line.epoch > last.founded && line.epoch >= epoch.number);
    if is_refounded || past.knowledge == Knowledge::Starting {
        Ok(())
    } else if past.knowledge == Knowledge::Current
        && wishes.iter().all(|wish| !wish.is_third(|key| !is_new(key)))
    {
        Err(ConfigError::TooManyNewcomers)
    } else if line.is_none() && wishes.iter().any(|wish| wish.is_quorum(is_new)) {
        Err(ConfigError::GenesisNeeded(epoch.genesis))
    } else {
        Ok(())
    }
}

/// What a roster says of the witnesses that is fragile or has no effect, at a node with this epoch.
pub(crate) fn warnings(roster: &Roster, epoch: Option<Descent>) -> Vec<String> {
    let mut warnings = Vec::new();
    for member in roster.ids().map(|id| roster.member(id)) {
        let (key, term) = (member.key, member.term());
        if member.address.is_none() && member.stake > Member::DEFAULT_STAKE {
            warnings.push(format!(
                "the `stake` of {key} counts for nothing, as that member is hidden; give it to its sentry"
            ));
        }
        if roster.finality() == Finality::Host {
            let has_list = !member.witnesses.is_empty();
            let unused = || "lists of `witnesses` have no effect with `finality = \"host\"`".into();
            warnings.extend(has_list.then(unused));
            continue;
        }
        let mut heights = roster.terms().edges().filter(|height| term.contains(height));
        if roster.has_epochs()
            && !member.witnesses.is_empty()
            && let Some(height) = heights.find(|&height| !roster.heeds_list(height))
        {
            warnings.push(format!(
                "the `witnesses` of {key} are ignored from height {height}, and the public members confirm its blocks; a list counts only if all producers of a term have the same, with some stake and no hidden member"
            ));
        }
        let outcome = if roster.has_epochs() { "is left out" } else { "counts as down" };
        let strangers = member.witnesses.iter().filter(|listed| roster.find(listed).is_none());
        for listed in strangers {
            warnings.push(format!("the witness {listed} is not a member, and so {outcome}"));
        }
    }
    let last_heights = roster.producers().iter().map(|&id| *roster.member(id).term().end());
    let count = roster.wish(last_heights.max().unwrap_or(u64::MAX)).len();
    if roster.has_epochs() && roster.len() > 1 && count < FEWEST_WITNESSES {
        warnings.push(format!(
            "the roster has {count} of the {FEWEST_WITNESSES} witnesses that it takes to go on confirming blocks through restarts while one is down; give more public members a stake"
        ));
    }
    if let Some((line, epoch)) = roster.genesis().zip(epoch).filter(|_| roster.has_epochs()) {
        let mut heights = roster.terms().edges().chain([line.above.saturating_add(1)]);
        if !epoch.admits(line) {
            warnings.push(format!(
                "the roster's `genesis` is not that of this node's epoch, so members with empty disks may found another; the line should be `genesis = {}`",
                epoch.genesis
            ));
        } else if line.epoch > epoch.number
            && !heights.any(|height| roster.wish(height).digest() == line.witnesses)
        {
            warnings.push("the roster's `genesis` is for other witnesses or stakes than it has, so this node cannot found that epoch; if no node has, run `rhizome roster refound` again, after all other edits".into());
        }
    }
    // Many producers have the same list.
    BTreeSet::from_iter(warnings).into_iter().collect()
}
