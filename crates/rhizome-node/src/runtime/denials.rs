//! The callers who are about to be told that a height has no block, and wait until other members have said so too.

use std::time::Duration;

use rhizome_mesh::{Height, NotReady, Time};
use rhizome_transport::Mesh;
use tokio::sync::oneshot;

/// After this long a caller is told that the node cannot tell.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// Polls stop once the node is up to date, which may be before enough have answered for one height.
const POLL_AGAIN_AFTER: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_millis(5);

struct Waiting {
    height: Height,
    since: Time,
    /// Dropping this ends the wait.
    done: oneshot::Sender<()>,
}

#[derive(Default)]
pub struct Denials {
    waiting: Vec<Waiting>,
    check_at: Time,
    polled_at: Time,
}

impl Denials {
    /// Polls the members, and drops `done` once the mesh knows more of the height, or the time is up.
    pub fn begin(&mut self, now: Time, mesh: &mut Mesh, height: Height, done: oneshot::Sender<()>) {
        mesh.poll_members(now);
        self.polled_at = now;
        self.waiting.push(Waiting { height, since: now, done });
    }

    pub fn handle_timeout(&mut self, now: Time, mesh: &mut Mesh) {
        if now < self.poll_timeout() {
            return;
        }
        self.check_at = now + CHECK_EVERY;
        if now - self.polled_at >= POLL_AGAIN_AFTER {
            mesh.poll_members(now);
            self.polled_at = now;
        }
        // A later answer may show that a height which seemed disowned has no block.
        self.waiting.retain(|&Waiting { height, since, ref done }| {
            now - since < ANSWER_WITHIN
                && !done.is_closed()
                && mesh.header(height).is_none_or(|header| !mesh.holds(header.name()))
                && !mesh.is_coming(now, height)
                && matches!(
                    mesh.is_absent(height, since),
                    Err(NotReady::OutOfTouch { .. } | NotReady::Disowned)
                )
        });
    }

    pub fn poll_timeout(&self) -> Time {
        if self.waiting.is_empty() { Time::MAX } else { self.check_at }
    }
}
