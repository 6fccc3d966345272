//! The callers who wait for a block that they have asked for by hash.

use std::collections::BTreeMap;

use rhizome_link::Time;
use rhizome_mesh::{Block, BlockName, Fetched, Mesh, NoBlock, Ristretto};
use tokio::sync::oneshot;

type Reply = oneshot::Sender<Result<Block, NoBlock>>;

/// Holds each caller, with the time of its call, for at most as long as the mesh searches.
#[derive(Default)]
pub struct Fetching(BTreeMap<BlockName, Vec<(Time, Reply)>>);

impl Fetching {
    pub fn begin(
        &mut self,
        now: Time,
        mesh: &mut Mesh<Ristretto>,
        name: BlockName,
    ) -> oneshot::Receiver<Result<Block, NoBlock>> {
        let (reply, answer) = oneshot::channel();
        self.0.entry(name).or_default().push((now, reply));
        mesh.fetch(now, name);
        answer
    }

    pub fn end(&mut self, Fetched { name, calls_until, block }: Fetched) {
        let Some(callers) = self.0.get_mut(&name) else { return };
        for (_, caller) in callers.extract_if(.., |(called_at, _)| *called_at <= calls_until) {
            // The caller may have gone.
            let _ = caller.send(block.clone());
        }
        if callers.is_empty() {
            self.0.remove(&name);
        }
    }
}
