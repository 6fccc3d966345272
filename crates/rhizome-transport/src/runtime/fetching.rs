//! The callers who wait for a block that they have asked for by hash.

use std::collections::BTreeMap;

use rhizome_link::Time;
use rhizome_mesh::{Block, BlockName, Fetched, Mesh, NoBlock, Ristretto};
use tokio::sync::oneshot;

/// Holds each caller for at most as long as the mesh searches.
#[derive(Default)]
pub struct Fetching(BTreeMap<BlockName, Vec<oneshot::Sender<Result<Block, NoBlock>>>>);

impl Fetching {
    pub fn begin(
        &mut self,
        now: Time,
        mesh: &mut Mesh<Ristretto>,
        name: BlockName,
    ) -> oneshot::Receiver<Result<Block, NoBlock>> {
        let (reply, answer) = oneshot::channel();
        self.0.entry(name).or_default().push(reply);
        mesh.fetch(now, name);
        answer
    }

    pub fn end(&mut self, Fetched { name, block }: Fetched) {
        for caller in self.0.remove(&name).into_iter().flatten() {
            // The caller may have gone.
            let _ = caller.send(block.clone());
        }
    }
}
