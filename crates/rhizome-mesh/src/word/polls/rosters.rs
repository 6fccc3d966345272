//! What the answers to polls say of blocks that this node's roster does not admit.
//!
//! A node that starts with such blocks cannot tell a wrong roster from one that came into force while it was down. So it
//! *defends* them: it lists them as held until the others' answers show that nobody needs them. Nodes that all start
//! with the same wrong roster therefore never take each other's word for consent.

use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Spans};
use rhizome_wire::wire::Digest;

use super::Polls;
use super::answer::Answer;
use crate::word::Basis;

impl Polls {
    /// The heights that a third of the weight have pruned, closed or disowned.
    pub fn given_up(&self) -> Spans {
        self.listed_by_a_third(|answer| {
            // The floor of a cut answer may stand for blocks that are held.
            let pruned = (!answer.is_cut).then_some(Height::ZERO..=answer.floor);
            let past = answer.used.iter().cloned().chain(pruned);
            Spans::from_iter(past).without(&held(answer))
        })
    }

    /// Ends the defence of the blocks that are pruned or given up, and of those that no quorum has.
    pub(super) fn review_defended(&mut self, floor: Height) {
        if self.defended.is_empty() {
            return;
        }
        let (given_up, read) = (self.given_up(), &self.witnesses);
        let asker = self.asker.needing(self.range.most);
        self.defended.retain(|height| {
            let lacks = read.latest((self.resumed_at, &asker), |vote| {
                vote.floor < *height && !vote.held.iter().any(|span| span.contains(height))
            });
            let is_unconfirmed = match read.panel.basis {
                Basis::Epoch(_) | Basis::Attestations(_) => {
                    read.panel.set.meets_every_quorum(lacks)
                }
                // A share of these says nothing of a quorum, so it takes as many as "ready" does.
                Basis::Sample | Basis::Pins { .. } => read.panel.is_enough(&lacks, true),
                // Others than the panel confirm blocks.
                Basis::Unknown | Basis::Transports | Basis::Lists => false,
            };
            *height > floor && !given_up.contains(*height) && !is_unconfirmed
        });
    }

    /// Lists the defended heights as held.
    pub(super) fn add_defended(&self, answer: &mut Answer) {
        if self.defended.is_empty() {
            return;
        }
        let mut held = held(answer);
        held.extend(self.defended.iter().map(|&height| height..=height));
        answer.used =
            Spans::from_iter(answer.used.drain(..)).without(&held).highest_first().collect();
        answer.held = held.highest_first().collect();
    }

    /// Whether members that follow epochs have answered, and none has seen these witnesses in office.
    pub fn awaits_handover_to(&self, wish: Digest) -> bool {
        let wishes = self.witnesses.answers().filter_map(|(_, answer)| answer.wish);
        wishes.map(|theirs| theirs == (wish, true)).max() == Some(false)
    }

    fn listed_by_a_third(&self, list: impl Fn(&Answer) -> Spans) -> Spans {
        let set = &self.witnesses.panel.set;
        let lists =
            Vec::from_iter(self.witnesses.answers().map(|(key, answer)| (key, list(answer))));
        spans::exactly_listed_by(&lists, |lists| set.is_third(lists)).into_iter().collect()
    }
}

fn held(answer: &Answer) -> Spans {
    answer.held.iter().cloned().collect()
}
