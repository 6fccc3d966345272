//! The callers who have put a block again, and wait until this node's own disk has synced it.
//!
//! The mesh may know a block's header before the disk has the bytes: they may be on their way back from
//! the neighbours, or the file may be under repair.

use std::time::Duration;

use rhizome_mesh::{BlockName, Time};
use tokio::sync::oneshot;

use super::Shared;
use crate::chain::Records;
use crate::{NotReady, PublishError};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct OwnCopies(Vec<Wait>);

struct Wait {
    name: BlockName,
    until: Time,
    reply: oneshot::Sender<Result<(), PublishError>>,
}

impl OwnCopies {
    pub fn wait(
        &mut self,
        now: Time,
        name: BlockName,
    ) -> oneshot::Receiver<Result<(), PublishError>> {
        let (reply, answer) = oneshot::channel();
        self.0.push(Wait { name, until: now + GIVE_UP_AFTER, reply });
        answer
    }

    /// Answers the callers whose wait is over.
    pub fn handle_timeout(&mut self, now: Time, shared: &Shared) {
        for wait in std::mem::take(&mut self.0) {
            let answer = if shared.vouches_for(wait.name) {
                Ok(())
            } else if wait.name.height.0 <= shared.store.ledger().floor() {
                Err(PublishError::TooOld)
            } else if now >= wait.until {
                let why = "this block is not synced here yet; put the same bytes again";
                Err(PublishError::NotReady(NotReady::Disk(why.into())))
            } else {
                self.0.extend((!wait.reply.is_closed()).then_some(wait));
                continue;
            };
            let _ = wait.reply.send(answer);
        }
    }
}
