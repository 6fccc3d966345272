//! The mesh's loads of pruned blocks, while they wait for the client's archive.
//!
//! Invariants:
//! - Every lookup ends, with the client's answer or without, so a client that is slow or gone holds up nothing else.
//! - The line is here and not at the client. The mesh charges a neighbour for a block when its lookup ends, so a client
//!   that answered from a long backlog would be reading for free.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_mesh::{BlockName, Time};
use tokio::sync::broadcast;

const MOST_ASKED: usize = 8;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// By the end of this wait and of [`ANSWER_WITHIN`], whoever wanted the block has given up.
const ASK_WITHIN: Duration = Duration::from_secs(3);

pub struct Lookups {
    clients: broadcast::Sender<BlockName>,
    /// Each with its deadline, oldest first. The mesh rations its loads, which bounds these.
    waiting: VecDeque<(BlockName, Time)>,
    asked: VecDeque<(BlockName, Time)>,
}

impl Default for Lookups {
    fn default() -> Self {
        let (waiting, asked) = Default::default();
        Self { clients: broadcast::Sender::new(MOST_ASKED), waiting, asked }
    }
}

impl Lookups {
    pub fn subscribe(&self) -> broadcast::Receiver<BlockName> {
        self.clients.subscribe()
    }

    pub fn has_client(&self) -> bool {
        self.clients.receiver_count() > 0
    }

    pub fn begin(&mut self, now: Time, name: BlockName) {
        if self.asked.iter().chain(&self.waiting).all(|&(other, _)| other != name) {
            self.waiting.push_back((name, now + ASK_WITHIN));
            self.ask(now);
        }
    }

    /// Returns whether the client had been asked for this block.
    pub fn handle_answer(&mut self, now: Time, name: BlockName) -> bool {
        let place = self.asked.iter().position(|&(asked, _)| asked == name);
        let answered = place.and_then(|place| self.asked.remove(place));
        self.ask(now);
        answered.is_some()
    }

    /// A lookup that has ended without an answer.
    pub fn poll_overdue(&mut self, now: Time) -> Option<BlockName> {
        let is_overdue = |&mut (_, deadline): &mut (_, Time)| deadline <= now;
        let overdue = self.waiting.pop_front_if(is_overdue);
        let (name, _) = overdue.or_else(|| self.asked.pop_front_if(is_overdue))?;
        self.ask(now);
        Some(name)
    }

    fn ask(&mut self, now: Time) {
        while self.asked.len() < MOST_ASKED
            && let Some((name, _)) = self.waiting.pop_front()
        {
            // If the client has just left, the lookup becomes overdue.
            let _ = self.clients.send(name);
            self.asked.push_back((name, now + ANSWER_WITHIN));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use rhizome_mesh::{BlockHash, Height};

    use super::*;

    #[test]
    fn the_client_has_few_questions_at_once_and_every_lookup_ends_once() {
        let name = |height| BlockName { height: Height(height), hash: BlockHash::of(b"") };
        let mut lookups = Lookups::default();
        let mut client = lookups.subscribe();
        let mut asked = || Vec::from_iter(from_fn(|| Some(client.try_recv().ok()?.height.0)));
        for height in (1..=20).chain([1, 20]) {
            lookups.begin(Time::ZERO, name(height));
        }
        assert_eq!(asked(), [1, 2, 3, 4, 5, 6, 7, 8]);
        let answers = [1, 1, 20].map(|height| lookups.handle_answer(Time::ZERO, name(height)));
        assert_eq!((answers, asked()), ([true, false, false], vec![9]));
        assert_eq!(lookups.poll_overdue(Time::ZERO + ANSWER_WITHIN / 2), None);
        let mut ended = Vec::from_iter(from_fn(|| lookups.poll_overdue(Time::ZERO + ASK_WITHIN)));
        ended.sort();
        assert_eq!((ended, asked()), (Vec::from_iter((2..=20).map(name)), vec![]));
    }
}
