//! Votes, from the packet thread to the program's readers.
//!
//! Invariant: the packet thread never waits for a reader, and a reader's backlog is bounded.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rhizome_mesh::votes::{Topic, Vote};
use tokio::sync::watch;

/// How many bytes of votes may wait for one reader.
const MAX_BACKLOG: usize = 16 << 20;
/// What a waiting vote counts for beside its data.
const VOTE_OVERHEAD: usize = 256;

/// One reader's votes of one topic.
pub struct Subscription {
    backlog: Arc<Mutex<Backlog>>,
    arrivals: watch::Receiver<()>,
}

/// A reader fell 16 MiB behind, and so many of its oldest votes were dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the reader was too slow, and has missed {0} messages")]
pub struct Missed(pub u64);

impl Subscription {
    /// The next vote, or how many were missed before it. `None` once the transport has stopped. Cancelling the
    /// call loses nothing.
    pub async fn next(&mut self) -> Option<Result<Vote, Missed>> {
        loop {
            if let Some(next) = self.backlog.lock().pop() {
                return Some(next);
            }
            self.arrivals.changed().await.ok()?;
        }
    }
}

#[derive(Default)]
struct Backlog {
    votes: VecDeque<Vote>,
    bytes: usize,
    missed: u64,
}

impl Backlog {
    fn push(&mut self, vote: Vote) {
        self.bytes += vote.data.len() + VOTE_OVERHEAD;
        self.votes.push_back(vote);
        while self.bytes > MAX_BACKLOG {
            self.pop_vote();
            self.missed += 1;
        }
    }

    fn pop(&mut self) -> Option<Result<Vote, Missed>> {
        match std::mem::take(&mut self.missed) {
            0 => self.pop_vote().map(Ok),
            count => Some(Err(Missed(count))),
        }
    }

    fn pop_vote(&mut self) -> Option<Vote> {
        self.votes.pop_front().inspect(|vote| self.bytes -= vote.data.len() + VOTE_OVERHEAD)
    }
}

struct Reader {
    backlog: Weak<Mutex<Backlog>>,
    arrivals: watch::Sender<()>,
}

/// The packet thread's ends of the subscriptions.
#[derive(Default)]
pub(crate) struct Readers(BTreeMap<Topic, Vec<Reader>>);

impl Readers {
    pub fn add(&mut self, topic: Topic) -> Subscription {
        self.0.retain(|_, readers| {
            readers.retain(|reader| !reader.arrivals.is_closed());
            !readers.is_empty()
        });
        let (backlog, (sender, arrivals)) = (Arc::default(), watch::channel(()));
        let reader = Reader { backlog: Arc::downgrade(&backlog), arrivals: sender };
        self.0.entry(topic).or_default().push(reader);
        Subscription { backlog, arrivals }
    }

    pub fn hand_out(&self, vote: &Vote) {
        for reader in self.0.get(&vote.topic).into_iter().flatten() {
            if let Some(backlog) = reader.backlog.upgrade() {
                backlog.lock().push(vote.clone());
                reader.arrivals.send_replace(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rhizome_mesh::PublicKey;

    use super::*;

    #[tokio::test]
    async fn a_slow_reader_is_told_what_it_missed_and_costs_the_others_nothing() {
        let (mut readers, topic) = (Readers::default(), "a".parse::<Topic>().unwrap());
        let [mut quick, mut slow] = [(); 2].map(|()| readers.add(topic.clone()));
        let mut elsewhere = readers.add("b".parse().unwrap());
        let vote = |number: u16| Vote {
            from: PublicKey([0; 32]),
            topic: topic.clone(),
            data: number.to_le_bytes().repeat(((64 << 10) - VOTE_OVERHEAD) / 2).into(),
        };
        for number in 0..300 {
            readers.hand_out(&vote(number));
            assert!(quick.next().await == Some(Ok(vote(number))));
        }
        drop(readers);
        assert_eq!(slow.next().await, Some(Err(Missed(44))));
        for number in 44..300 {
            assert!(slow.next().await == Some(Ok(vote(number))));
        }
        assert_eq!([slow.next().await, elsewhere.next().await], [None, None]);
    }
}
