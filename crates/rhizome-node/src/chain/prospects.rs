//! Whether a block can still be confirmed.
//!
//! Invariant: a node counts against a block only by its own answers. One that is down or cut off may yet store it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_mesh::wire::Digest;
use rhizome_mesh::{Backend, Height, Mesh, PublicKey, Time, Votes};

use super::witnesses::{Witnesses, office_of};
use crate::confirmability;

/// A producer asks only its witnesses and its neighbours for copies. With fewer neighbours than this it can expect
/// more, if the roster has them.
const EXPECTED_NEIGHBOURS: usize = 8;
/// A refusal is quicker than a fetch. So a block that cannot get all its copies is kept this long after the first
/// refusal, for those that it can get.
const SPREAD_WITHIN: Duration = Duration::from_secs(10);
/// A node that has had its say is asked again with each wait, which takes 10 s.
const IN_REACH_FOR: Duration = Duration::from_secs(25);

/// What a node last said of a block, and the epoch in which the node was in office then.
#[derive(Clone, Copy)]
pub(super) struct Say {
    /// Otherwise the node has a rival, has closed the height, or declines the block.
    pub is_copy: bool,
    /// The node takes no block at this height any more, so its refusal says nothing of this one.
    pub is_over: bool,
    /// The node has stored the block, although it has closed the height.
    pub is_kept: bool,
    pub office: Digest,
    pub at: Time,
}

/// What nodes have said of one block, over all the waits for its receipts.
#[derive(Default)]
pub(super) struct Prospects {
    says: BTreeMap<PublicKey, Say>,
    first_refused_at: Option<Time>,
}

impl Prospects {
    pub fn record(&mut self, node: PublicKey, say: Say) {
        self.says.insert(node, say);
        if !say.is_copy {
            self.first_refused_at.get_or_insert(say.at);
        }
    }

    /// Whether the witnesses that refuse the block, or `pass_over` it in silence, leave too few to confirm it.
    pub fn lack_a_quorum<B: Backend>(
        &self,
        (mesh, witnesses): (&Mesh<B>, &Witnesses),
        (height, may_have_used): (Height, bool),
        pass_over: Votes<'_>,
    ) -> bool {
        let may_store = |member: &PublicKey| match self.says.get(member) {
            Some(say) if say.is_copy || witnesses.are_in(say.office) => say.is_copy,
            _ => !pass_over(member),
        };
        witnesses.weight(&|_| true) > 0
            && !witnesses.confirm(
                &may_store,
                mesh.header(height).is_none_or(|header| !mesh.rules_out(header.name())),
                (height, may_have_used),
            )
    }

    /// Whether the witnesses that have refused the block while its height was open leave too few to confirm it.
    pub fn is_turned_down(&self, witnesses: &Witnesses, height: (Height, bool)) -> bool {
        let has_refused = |say: &Say| !say.is_copy && !say.is_over && witnesses.are_in(say.office);
        let might_store = |member: &PublicKey| !self.says.get(member).is_some_and(has_refused);
        witnesses.weight(&|_| true) > 0 && !witnesses.confirm(&might_store, true, height)
    }

    /// Whether a quorum has the block, and such nodes leave too few for `publish_copies`.
    pub fn lack_copies<B: Backend>(
        &self,
        now: Time,
        (mesh, witnesses): (&Mesh<B>, &Witnesses),
        height: (Height, bool),
        pass_over: Votes<'_>,
    ) -> bool {
        if self.first_refused_at.is_some_and(|at| now - at < SPREAD_WITHIN) {
            return false;
        }
        let has_it = |node: &PublicKey| self.says.get(node).is_some_and(|say| say.is_copy);
        let refuses =
            |node: &&PublicKey| self.says.get(node).map_or(pass_over(node), |say| !say.is_copy);
        let neighbours = mesh.sources(now).map(|(key, _)| key);
        let asked = BTreeSet::from_iter(neighbours.chain(witnesses.others()));
        let (config, refusals) = (mesh.config(), asked.iter().filter(refuses).count());
        let expected = config.possible_sources().min(EXPECTED_NEIGHBOURS).max(asked.len());
        refusals > 0
            && expected - refusals < wanted_copies(mesh, witnesses)
            && witnesses.confirm(&has_it, true, height)
    }

    /// Whether the nodes that have lately had their say, for or against, would be enough to confirm a block.
    pub fn have_enough_in_reach<B: Backend>(
        &self,
        now: Time,
        (mesh, witnesses): (&Mesh<B>, &Witnesses),
        height: Height,
        pass_over: Votes<'_>,
    ) -> bool {
        let say = |node: &PublicKey| self.says.get(node).filter(|say| now - say.at < IN_REACH_FOR);
        let votes = |member: &PublicKey| {
            say(member).is_some_and(|say| witnesses.are_in(say.office)) || pass_over(member)
        };
        let known = BTreeSet::from_iter(self.says.keys().copied().chain(witnesses.others()));
        let in_reach = known.iter().filter(|node| say(node).is_some() || pass_over(node));
        in_reach.count() >= wanted_copies(mesh, witnesses)
            && witnesses.confirm(&votes, witnesses.are_in(office_of(mesh)), (height, false))
    }

    /// Whether over half of the weight and `publish_copies` other nodes have stored the block. Each read meets those.
    pub fn is_spread<B: Backend>(&self, mesh: &Mesh<B>, witnesses: &Witnesses) -> bool {
        let (me, is_stored) =
            (mesh.config().identity.key(), |say: &&Say| say.is_copy || say.is_kept);
        let has_it =
            |node: &PublicKey| *node == me || self.says.get(node).filter(is_stored).is_some();
        2 * witnesses.weight(&has_it) > witnesses.weight(&|_| true)
            && self.says.values().filter(is_stored).count() >= wanted_copies(mesh, witnesses)
    }

    /// Whether a node keeps the block at a closed height, and the others have yet to have their time to say the same.
    pub fn may_be_spread(&self, now: Time) -> bool {
        self.says.values().any(|say| say.is_kept)
            && self.first_refused_at.is_some_and(|at| now - at < SPREAD_WITHIN)
    }
}

fn wanted_copies<B: Backend>(mesh: &Mesh<B>, witnesses: &Witnesses) -> usize {
    let config = mesh.config();
    confirmability::wanted_copies(config, config.possible_sources().max(witnesses.others().count()))
}
