//! A [`Judge`] whose verdicts come later, from a client.
//!
//! Invariant: the docket is only a cache. The mesh asks again about every header that still waits, so
//! a question that was pushed out comes back, and a producer can push out only its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rhizome_mesh::{Admission, BlockHash, Header, Judge, PublicKey};
use serde::Serialize;
use tokio::sync::watch;

/// The most questions and verdicts that are kept for one producer. It is as many headers as may wait
/// for one neighbour.
const MAX_OF_ONE_PRODUCER: usize = rhizome_mesh::wire::MAX_HEIGHTS;

/// Names a [`Question`] by its contents, so a verdict never meets another header after a restart.
pub type QuestionId = BlockHash;

/// A signed header that waits for a verdict.
#[derive(Clone, Debug, Serialize)]
pub struct Question {
    /// What the verdict must name.
    pub id: QuestionId,
    /// The block's height.
    pub height: u64,
    /// The hash of the block's bytes.
    pub hash: BlockHash,
    /// The block's length in bytes.
    pub size: usize,
    /// Who signed the header.
    pub producer: PublicKey,
    /// The producer's [note](Header::note).
    #[serde(with = "hex")]
    pub note: Bytes,
}

/// The questions that have no verdict, and then each new one.
pub struct Questions {
    docket: Arc<Docket>,
    asked: watch::Receiver<u64>,
    /// The number of the last question that was given out.
    seen: u64,
}

struct Case {
    /// Questions are numbered from 1, in the order in which they were asked.
    number: u64,
    question: Question,
    verdict: Admission,
}

pub(crate) struct Docket {
    /// Only the headers that this judge would relay are put to the client.
    first: Option<Arc<dyn Judge>>,
    cases: Mutex<BTreeMap<PublicKey, VecDeque<Case>>>,
    asked: watch::Sender<u64>,
}

impl Question {
    fn about(header: &Header) -> Self {
        let Header { producer, height, hash, ref note, .. } = *header;
        let size = header.geometry.block_len();
        let numbers = [height.0, size as u64].map(u64::to_le_bytes);
        let id = BlockHash::of(&[&producer[..], &hash[..], numbers.as_flattened(), note].concat());
        Self { id, height: height.0, hash, size, producer, note: note.clone() }
    }
}

impl Docket {
    pub fn new(first: Option<Arc<dyn Judge>>) -> Self {
        Self { first, cases: Mutex::default(), asked: watch::Sender::new(0) }
    }

    /// Returns whether the question is on the docket.
    pub fn answer(&self, id: QuestionId, verdict: Admission) -> bool {
        let mut cases = self.cases.lock();
        let case = cases.values_mut().flatten().find(|case| case.question.id == id);
        case.map(|case| case.verdict = verdict).is_some()
    }
}

impl Judge for Docket {
    fn judge(&self, header: &Header) -> Admission {
        match self.first.as_ref().map(|judge| judge.judge(header)) {
            None | Some(Admission::Relay) => {}
            Some(verdict) => return verdict,
        }
        let (question, mut cases) = (Question::about(header), self.cases.lock());
        let cases = cases.entry(header.producer).or_default();
        if let Some(case) = cases.iter().find(|case| case.question.id == question.id) {
            return case.verdict;
        }
        cases.truncate(MAX_OF_ONE_PRODUCER - 1);
        self.asked.send_modify(|asked| {
            *asked += 1;
            cases.push_front(Case { number: *asked, question, verdict: Admission::Later });
        });
        Admission::Later
    }
}

impl Questions {
    pub(crate) fn new(docket: Arc<Docket>) -> Self {
        Self { asked: docket.asked.subscribe(), docket, seen: 0 }
    }

    /// Waits for the next question. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Question {
        loop {
            if let Some(question) = self.poll() {
                return question;
            }
            // The sender is part of the docket, so this cannot fail.
            let _ = self.asked.changed().await;
        }
    }

    fn poll(&mut self) -> Option<Question> {
        let cases = self.docket.cases.lock();
        let unseen = cases
            .values()
            .flat_map(|cases| cases.iter().take_while(|case| case.number > self.seen));
        let case = unseen
            .filter(|case| case.verdict == Admission::Later)
            .min_by_key(|case| case.number)?;
        self.seen = case.number;
        Some(case.question.clone())
    }
}
