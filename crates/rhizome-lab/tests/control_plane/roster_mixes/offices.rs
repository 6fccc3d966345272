//! What the operator reads in the nodes' `status`: who has which epoch, and who is in office.

use rhizome_mesh::wire::{Digest, Post};

use super::kind::{Kind, Nodes, Weights};
use super::lies::USURPED;
use super::story::Story;
use super::{Breach, Judged, Seen};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Office {
    pub number: u64,
    pub digest: Digest,
    pub weights: Weights,
}

impl Story {
    /// A running node's post, with the epoch that it names.
    pub fn status(&self, node: usize) -> Option<(Post, Office)> {
        let mesh = self.net.nodes[node].mesh.as_ref()?;
        let (post, weights) = (mesh.post(), self.cast.weights(&mesh.epoch()?.witnesses));
        Some((post, Office { number: post.number, digest: post.epoch, weights }))
    }

    /// Checks that no epoch gets two successors, and that none goes back to a roster that has been replaced.
    pub fn read_status(&mut self, node: usize) -> Judged {
        let post = self.net.nodes[node].mesh.as_ref().expect("a running node").post();
        if std::mem::replace(&mut self.wire.borrow_mut().posts[node], post) == post {
            return Ok(());
        }
        let Some((_, office)) = self.status(node) else { return Ok(()) };
        self.log(format_args!(
            "{node} is {:?} in {} {:?}",
            post.phase, office.number, office.weights.0
        ));
        self.stirred = Some(node);
        Breach::TwoSuccessors
            .unless(office.number < USURPED, || format!("{node} follows a liar"))?;
        if !post.is_in_office() {
            return Ok(());
        }
        if !self.offices.contains_key(&office.number) && post.parent != Digest::default() {
            self.count(Seen::Handovers);
            let is_wanted = self.may_overlap() || self.last().wishes.contains(&office.weights);
            Breach::RolledBack.unless(is_wanted, || format!("{node} in {office:?}"))?;
        }
        let first = self.offices.entry(office.number).or_insert_with(|| office.clone());
        Breach::TwoSuccessors.unless(*first == office, || format!("{node} in {office:?}"))
    }

    /// Whether a change of witnesses may begin before the last one has ended.
    pub fn may_overlap(&self) -> bool {
        matches!(self.cast.kind, Kind::Hasty | Kind::Overlap)
            || self.editions.iter().any(|edition| edition.wishes.len() > 1)
    }

    /// The newest epoch in which an honest witness has taken office.
    pub fn newest(&self) -> Option<&Office> {
        self.offices.values().next_back()
    }

    /// The newest epoch, if a quorum say that they are in office there.
    pub fn settled(&self) -> Option<&Office> {
        let (newest, wire) = (self.newest()?, self.wire.borrow());
        let serves = |&node: &usize| {
            self.cast.liars.contains(&node)
                || wire.posts[node].epoch == newest.digest && wire.posts[node].is_in_office()
        };
        let serving = Nodes::from_iter(self.live().into_iter().filter(serves));
        newest.weights.is_quorum(&serving).then_some(newest)
    }
}
