//! Votes, from the packet thread to the program's readers.
//!
//! Invariant: the packet thread never waits for a reader, and the readers' backlogs are bounded, each and together.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rhizome_mesh::votes::{Topic, Vote};
use tokio::sync::watch;

/// How many bytes of votes may wait for one reader.
const MAX_BACKLOG: usize = 16 << 20;
/// The same for all readers together. Beyond it the reader that is furthest behind loses votes.
const MAX_BACKLOGS: usize = 128 << 20;
/// What a waiting vote counts for beside its data.
const VOTE_OVERHEAD: usize = 256;

/// One reader's votes of one topic.
pub struct Subscription {
    backlog: Arc<Mutex<Backlog>>,
    arrivals: watch::Receiver<()>,
}

/// A reader fell 16 MiB behind, or furthest of readers that were 128 MiB behind in all. So many of its oldest votes were
/// dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the reader was too slow, and has missed {0} messages")]
pub struct Missed(pub u64);

impl Subscription {
    /// How many bytes of votes may wait for all of a node's readers together.
    pub const MAX_BACKLOGS: usize = MAX_BACKLOGS;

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

struct Backlog {
    votes: VecDeque<Vote>,
    bytes: usize,
    missed: u64,
    /// The sum of every backlog's `bytes`.
    total: Arc<AtomicUsize>,
}

impl Backlog {
    fn push(&mut self, vote: Vote) {
        self.bytes += vote.data.len() + VOTE_OVERHEAD;
        self.total.fetch_add(vote.data.len() + VOTE_OVERHEAD, Ordering::Relaxed);
        self.votes.push_back(vote);
        self.cut_to(MAX_BACKLOG);
    }

    fn cut_to(&mut self, bytes: usize) {
        while self.bytes > bytes {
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
        let vote = self.votes.pop_front()?;
        self.bytes -= vote.data.len() + VOTE_OVERHEAD;
        self.total.fetch_sub(vote.data.len() + VOTE_OVERHEAD, Ordering::Relaxed);
        // The room of a backlog that has drained is not counted.
        if self.votes.capacity() > 4 * self.votes.len().max(64) {
            self.votes.shrink_to(2 * self.votes.len());
        }
        Some(vote)
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

struct Reader {
    backlog: Weak<Mutex<Backlog>>,
    arrivals: watch::Sender<()>,
}

/// The packet thread's ends of the subscriptions.
#[derive(Default)]
pub(crate) struct Readers {
    topics: BTreeMap<Topic, Vec<Reader>>,
    total: Arc<AtomicUsize>,
}

impl Readers {
    pub fn add(&mut self, topic: Topic) -> Subscription {
        self.topics.retain(|_, readers| {
            readers.retain(|reader| !reader.arrivals.is_closed());
            !readers.is_empty()
        });
        let backlog =
            Backlog { votes: VecDeque::new(), bytes: 0, missed: 0, total: self.total.clone() };
        let (backlog, (sender, arrivals)) = (Arc::new(Mutex::new(backlog)), watch::channel(()));
        let reader = Reader { backlog: Arc::downgrade(&backlog), arrivals: sender };
        self.topics.entry(topic).or_default().push(reader);
        Subscription { backlog, arrivals }
    }

    pub fn hand_out(&self, vote: &Vote) {
        for reader in self.topics.get(&vote.topic).into_iter().flatten() {
            if let Some(backlog) = reader.backlog.upgrade() {
                backlog.lock().push(vote.clone());
                reader.arrivals.send_replace(());
            }
        }
        if self.total.load(Ordering::Relaxed) > MAX_BACKLOGS {
            self.cut_longest();
        }
    }

    /// Cuts the longest backlogs to one length, with room to spare so that this is rare.
    fn cut_longest(&self) {
        let readers = self.topics.values().flatten();
        let mut backlogs = Vec::from_iter(readers.filter_map(|reader| reader.backlog.upgrade()));
        backlogs.sort_by_cached_key(|backlog| backlog.lock().bytes);
        let mut room = MAX_BACKLOGS - MAX_BACKLOGS / 32;
        for (done, backlog) in backlogs.iter().enumerate() {
            let mut backlog = backlog.lock();
            backlog.cut_to(room / (backlogs.len() - done));
            room -= backlog.bytes;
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

    #[tokio::test]
    async fn idle_readers_share_one_budget_and_cost_a_quick_one_nothing() {
        let (mut readers, topic) = (Readers::default(), "a".parse::<Topic>().unwrap());
        let idle = Vec::from_iter((0..100).map(|_| readers.add(topic.clone())));
        let mut quick = readers.add(topic.clone());
        let vote = Vote { from: PublicKey([0; 32]), topic, data: vec![0; 4096].into() };
        for _ in 0..10 {
            (0..100).for_each(|_| readers.hand_out(&vote));
            for _ in 0..100 {
                assert!(quick.next().await == Some(Ok(vote.clone())));
            }
        }
        let backlogs = Vec::from_iter(idle.iter().map(|reader| reader.backlog.lock()));
        assert!(backlogs.iter().map(|backlog| backlog.bytes).sum::<usize>() <= 128 << 20);
        assert!(backlogs.iter().all(|backlog| backlog.votes.len() as u64 + backlog.missed == 1000));
    }
}
