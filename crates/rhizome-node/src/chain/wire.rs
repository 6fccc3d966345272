//! What a producer and its witnesses say to each other. `docs/protocol.md` lays the messages out.
//!
//! A question is at least as long as its answer, or the answer could not go to a source that is unproven.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};
use rhizome_mesh::{BlockHash, BlockName, Height};

const RECEIPTS: u8 = 1;
const RECEIPTS_REQUEST: u8 = 2;
const HISTORY_REQUEST: u8 = 3;
const HISTORY: u8 = 4;

/// The most blocks that one message names.
pub const MAX_NAMES: usize = 16;
/// The most runs of heights in a [`History`].
pub const MAX_RUNS: usize = 8;
/// The longest history, with as long a header as the log holds.
const HISTORY_LEN: usize = 1 + size_of::<Nonce>() + 8 + 1 + MAX_RUNS * 16 + 384;

/// In place of a receipt's hash: the sender will store no block unasked at this height.
pub const DECLINED: [u8; 32] = [0; 32];

/// Drawn at each start, so that no answer from before it counts.
pub type Nonce = [u8; 16];

#[derive(Debug, PartialEq, Eq)]
pub enum Said<'a> {
    /// The sender has synced these blocks, each as the one block of its height, unless the hash is [`DECLINED`].
    Receipts(Vec<BlockName>),
    /// Asks for the receipts at the heights of these blocks.
    ReceiptsRequest(Vec<BlockName>),
    HistoryRequest(Nonce),
    History(Nonce, History<'a>),
}

/// What a witness has delivered.
#[derive(Debug, PartialEq, Eq)]
pub struct History<'a> {
    /// The witness has closed all heights up to this one.
    pub floor: u64,
    /// These cover the heights above the floor at which it has a block that the roster disowns, and that
    /// no inventory shows.
    pub runs: Vec<RangeInclusive<u64>>,
    /// The asker's highest header that the witness has ever delivered, or nothing.
    pub header: &'a [u8],
}

impl Said<'_> {
    /// `None` if the bytes are malformed, or of a kind that only a later release knows.
    pub fn parse(mut bytes: &[u8]) -> Option<Said<'_>> {
        let rest = &mut bytes;
        Some(match rest.try_get_u8().ok()? {
            RECEIPTS => Said::Receipts(parse_names(rest)?),
            RECEIPTS_REQUEST => Said::ReceiptsRequest(parse_names(rest)?),
            HISTORY_REQUEST => Said::HistoryRequest(take(rest)?),
            HISTORY => {
                let (nonce, floor) = (take(rest)?, rest.try_get_u64().ok()?);
                let count =
                    rest.try_get_u8().ok().filter(|&count| usize::from(count) <= MAX_RUNS)?;
                let run = |_| Some(rest.try_get_u64().ok()?..=rest.try_get_u64().ok()?);
                let runs = (0..count).map(run).collect::<Option<_>>()?;
                Said::History(nonce, History { floor, runs, header: rest })
            }
            _ => return None,
        })
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut out = Vec::new();
        match self {
            Said::Receipts(names) => put_names(&mut out, RECEIPTS, names),
            Said::ReceiptsRequest(names) => put_names(&mut out, RECEIPTS_REQUEST, names),
            Said::HistoryRequest(nonce) => {
                out.put_u8(HISTORY_REQUEST);
                out.put_slice(nonce);
                out.resize(HISTORY_LEN, 0);
            }
            Said::History(nonce, History { floor, runs, header }) => {
                out.put_u8(HISTORY);
                out.put_slice(nonce);
                out.put_u64(*floor);
                out.put_u8(runs.len() as u8);
                for run in runs {
                    out.put_u64(*run.start());
                    out.put_u64(*run.end());
                }
                out.put_slice(header);
            }
        }
        out
    }
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}

fn parse_names(rest: &mut &[u8]) -> Option<Vec<BlockName>> {
    let mut names = Vec::new();
    while !rest.is_empty() && names.len() < MAX_NAMES {
        let height = Height(rest.try_get_u64().ok()?);
        names.push(BlockName { height, hash: BlockHash(take(rest)?) });
    }
    rest.is_empty().then_some(names)
}

fn put_names(out: &mut Vec<u8>, kind: u8, names: &[BlockName]) {
    out.put_u8(kind);
    for name in names {
        out.put_u64(name.height.0);
        out.put_slice(&name.hash.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_answers_read_back_and_are_no_longer_than_their_questions() {
        let names = vec![BlockName { height: Height(7), hash: BlockHash([9; 32]) }; MAX_NAMES];
        let history = History { floor: 3, runs: vec![4..=u64::MAX; MAX_RUNS], header: &[5; 384] };
        for pair in [
            [Said::ReceiptsRequest(names.clone()), Said::Receipts(names)],
            [Said::HistoryRequest([1; 16]), Said::History([1; 16], history)],
        ] {
            let [question, answer] = pair.each_ref().map(Said::to_vec);
            assert_eq!(question.len(), answer.len());
            assert_eq!([Said::parse(&question), Said::parse(&answer)], pair.map(Some));
        }
    }

    #[test]
    fn a_message_that_is_cut_short_or_names_too_much_is_ignored() {
        let names = vec![BlockName { height: Height(7), hash: BlockHash([9; 32]) }; MAX_NAMES + 1];
        let too_many = Said::Receipts(names).to_vec();
        let history = History { floor: 3, runs: vec![4..=5; MAX_RUNS + 1], header: &[] };
        let too_long = Said::History([1; 16], history).to_vec();
        for bytes in [&too_many[..], &too_many[..40], &too_long, &too_long[..20], &[], &[9]] {
            assert_eq!(Said::parse(bytes), None);
        }
    }
}
