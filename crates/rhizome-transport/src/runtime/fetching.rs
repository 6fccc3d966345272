//! The callers who wait for a block that they have asked for by hash.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_mesh::{Block, BlockName, Fetched, Mesh, NoBlock, Ristretto};
use tokio::sync::oneshot;

/// How often the callers that have gone are looked for.
const REVIEW_EVERY: Duration = Duration::from_millis(20);

/// How a caller asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Seek {
    /// By [`Mesh::fetch`].
    Fetch,
    /// By [`Mesh::peek`].
    Peek,
}

type Reply = oneshot::Sender<Result<Block, NoBlock>>;

/// Holds each caller, with the time of its call, for at most as long as the mesh searches.
#[derive(Default)]
pub struct Fetching {
    callers: BTreeMap<BlockName, Vec<(Time, Seek, Reply)>>,
    review_at: Time,
}

impl Fetching {
    pub fn begin(
        &mut self,
        now: Time,
        mesh: &mut Mesh<Ristretto>,
        (name, seek): (BlockName, Seek),
    ) -> oneshot::Receiver<Result<Block, NoBlock>> {
        let (reply, answer) = oneshot::channel();
        self.callers.entry(name).or_default().push((now, seek, reply));
        match seek {
            Seek::Fetch => mesh.fetch(now, name),
            Seek::Peek => mesh.peek(now, name),
        }
        answer
    }

    /// Ends the searches whose callers have all gone. One that only readers still wait for delivers nothing.
    pub fn review(&mut self, now: Time, mesh: &mut Mesh<Ristretto>) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        self.callers.retain(|&name, callers| {
            let is_fetched = |callers: &[(Time, Seek, Reply)]| {
                callers.iter().any(|(_, seek, _)| *seek == Seek::Fetch)
            };
            let was_fetched = is_fetched(callers);
            callers.retain(|(.., caller)| !caller.is_closed());
            if callers.is_empty() {
                mesh.abandon_fetch(now, name);
            } else if was_fetched && !is_fetched(callers) {
                mesh.abandon_fetch(now, name);
                mesh.peek(now, name);
            }
            !callers.is_empty()
        });
    }

    pub fn end(&mut self, Fetched { name, calls_until, block }: Fetched) {
        let Some(callers) = self.callers.get_mut(&name) else { return };
        for (.., caller) in callers.extract_if(.., |(called_at, ..)| *called_at <= calls_until) {
            // The caller may have gone.
            let _ = caller.send(block.clone());
        }
        if callers.is_empty() {
            self.callers.remove(&name);
        }
    }
}
