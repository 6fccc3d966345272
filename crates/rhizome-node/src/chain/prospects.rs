//! Whether a block can still be confirmed.
//!
//! Invariant: a node counts against a block only by its own answers. One that is down or cut off may yet store it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_mesh::wire::Digest;
use rhizome_mesh::{Backend, Height, Mesh, PublicKey, Time, Votes};

use super::witnesses::Witnesses;

/// A producer asks only its witnesses and its neighbours for copies. With fewer neighbours than this it can expect
/// more, if the roster has them.
const EXPECTED_NEIGHBOURS: usize = 8;
/// A refusal is quicker than a fetch. So a block that cannot get all its copies is kept this long after the first
/// refusal, for those that it can get.
const SPREAD_WITHIN: Duration = Duration::from_secs(10);

/// What a node last said of a block, and the epoch in which the node was in office then.
#[derive(Clone, Copy)]
pub(super) struct Say {
    /// Otherwise the node has a rival, has closed the height, or declines the block.
    pub is_copy: bool,
    pub office: Digest,
}

/// What nodes have said of one block, over all the waits for its receipts.
#[derive(Default)]
pub(super) struct Prospects {
    says: BTreeMap<PublicKey, Say>,
    first_refused_at: Option<Time>,
}

impl Prospects {
    pub fn record(&mut self, now: Time, node: PublicKey, say: Say) {
        self.says.insert(node, say);
        if !say.is_copy {
            self.first_refused_at.get_or_insert(now);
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
            && !witnesses.confirm(&may_store, mesh.may_vouch(height), (height, may_have_used))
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
        let most = config.possible_sources().max(witnesses.others().count());
        refusals > 0
            && expected - refusals < config.publish_copies.min(most)
            && witnesses.confirm(&has_it, true, height)
    }
}
