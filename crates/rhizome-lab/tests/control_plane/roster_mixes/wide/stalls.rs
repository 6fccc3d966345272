//! Telling the stalls of [open bugs](crate::starved_nodes) from all others.

use rhizome_mesh::BlockName;

use crate::roster_mixes::Breach;
use crate::roster_mixes::kind::Nodes;
use crate::roster_mixes::story::Story;

impl Story {
    /// A stall is an open bug's only if that bug keeps a block from every node that is not ready.
    pub fn kind_of_stall(&self) -> Breach {
        let unready = self.running().into_iter().filter(|&node| !self.net.is_ready(node));
        let cause = |node| {
            let mut headers = self.net.signed.iter().filter(|_| self.is_wide());
            headers.find_map(|header| self.starvation(node, header.name()))
        };
        let causes: Option<Vec<_>> = unready.map(cause).collect();
        causes.and_then(|causes| causes.first().copied()).unwrap_or(Breach::Stall)
    }

    /// Why a running node cannot get a witness's block, if an open bug is the reason.
    fn starvation(&self, node: usize, name: BlockName) -> Option<Breach> {
        let (height, weights) = (name.height.0, &self.newest()?.weights);
        let (this, disk) = (&self.net.nodes[node], |node: usize| &self.net.nodes[node].disk);
        let witnesses = &weights.witnesses() & &self.running();
        let holders =
            Nodes::from_iter(witnesses.into_iter().filter(|&one| disk(one).has_file(name)));
        if height <= this.disk.floor || self.has_delivered_file(node, height) || holders.is_empty()
        {
            return None;
        }
        let is_passed_over = self.clients[node].position >= Some(height)
            && this.mesh.as_ref()?.header(name.height).is_none()
            && !this.disk.entered.iter().any(|span| span.contains(&name.height));
        let is_split =
            !weights.is_most(&holders) && !weights.is_most(&(&self.running() - &holders));
        (is_passed_over && is_split).then_some(Breach::StarvedOfPlaces)
    }
}
