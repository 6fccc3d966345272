//! What a producer and its witnesses say to each other. `docs/protocol.md` lays the messages out.
//!
//! A question is at least as long as its answer, or the answer could not go to a source that is unproven.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};
use rhizome_mesh::wire::Digest;
use rhizome_mesh::{BlockHash, BlockName, Height, PublicKey};

use super::claim::{Nonce, SignedClaim, take};

const RECEIPTS: u8 = 1;
const RECEIPTS_REQUEST: u8 = 2;
const HISTORY_REQUEST: u8 = 3;
const HISTORY: u8 = 4;
const PAGE: u8 = 5;
const PAGE_READ: u8 = 6;
const STAMPED_RECEIPTS: u8 = 7;
const STAMPED_REQUEST: u8 = 8;
const CALM_RECEIPTS: u8 = 9;
const STAMPED_CALM_RECEIPTS: u8 = 10;

/// The most blocks that one message names.
pub const MAX_NAMES: usize = 16;
/// The most runs of heights in a [`History`].
pub const MAX_RUNS: usize = 8;
/// The most claims in a [`Said::Page`].
pub const MAX_PAGE: usize = 7;
/// The longest history, with as long a header as the log holds.
const HISTORY_LEN: usize =
    1 + size_of::<Nonce>() + size_of::<Digest>() + SignedClaim::LEN + 8 + 1 + MAX_RUNS * 16 + 384;

/// In place of a receipt's hash: the sender will store no block unasked at this height.
pub const DECLINED: [u8; 32] = [0; 32];
/// As [`DECLINED`], because the sender has pruned the height. It may never have seen the block.
pub const PRUNED: [u8; 32] = [0xfd; 32];
/// In place of a receipt's hash: the sender will never give a receipt at this height.
pub const CLOSED: [u8; 32] = [0xff; 32];
/// As [`CLOSED`], and the sender has stored the block that it was asked about.
pub const KEPT: [u8; 32] = [0xfe; 32];

#[derive(Debug, PartialEq, Eq)]
pub enum Said<'a> {
    /// The sender has synced these blocks, each as the one block of its height, unless the hash is [`DECLINED`],
    /// [`PRUNED`], [`CLOSED`] or [`KEPT`]. The number is the stamp of the request, if that had one.
    Receipts(Giver, Option<u64>, Vec<BlockName>),
    /// Asks for the receipts at the heights of these blocks. The number is a stamp.
    ReceiptsRequest(Seeker, Option<u64>, Vec<BlockName>),
    HistoryRequest(Nonce, Digest, SignedClaim),
    History(Nonce, History<'a>),
    /// The digest of all the sender's claims, and some of them.
    Page(Digest, Vec<(PublicKey, SignedClaim)>),
    /// The digest of all the sender's claims, once it has read a page.
    PageRead(Digest),
}

/// What a node says of itself as it asks for receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seeker {
    pub epoch: Digest,
    /// It reads receipts that name a [calm](Giver::calm), which release 0.6.0 ignores, and [`PRUNED`], which that
    /// would take for a rival.
    pub reads_calms: bool,
}

/// What a node says of itself with its receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Giver {
    /// The epoch in which the node is in office, or all zeros.
    pub office: Digest,
    /// The low bits of the number of the addressee's highest claim.
    pub claim: u16,
    /// Drawn at each start.
    pub incarnation: u32,
    /// The low bits of the number of the node's [calm](rhizome_mesh::Mesh::calm). The incarnation takes the carry.
    pub calm: Option<u16>,
}

/// What a witness has delivered.
#[derive(Debug, PartialEq, Eq)]
pub struct History<'a> {
    /// The epoch in which the witness is in office, or all zeros.
    pub office: Digest,
    /// The asker's highest claim, which the witness has synced.
    pub claim: SignedClaim,
    /// The witness has closed all heights up to this one.
    pub floor: u64,
    /// These cover the heights above the floor at which it gives no receipt for a new block, and that
    /// no inventory shows.
    pub runs: Vec<RangeInclusive<u64>>,
    /// The asker's highest header that the witness has ever delivered under a key that its roster lists, or nothing.
    pub header: &'a [u8],
}

impl Said<'_> {
    /// `None` if the bytes are malformed, or of a kind that only a later release knows.
    pub fn parse(mut bytes: &[u8]) -> Option<Said<'_>> {
        let rest = &mut bytes;
        Some(match rest.try_get_u8().ok()? {
            kind @ (RECEIPTS | STAMPED_RECEIPTS | CALM_RECEIPTS | STAMPED_CALM_RECEIPTS) => {
                let giver = Giver {
                    office: take(rest)?,
                    claim: rest.try_get_u16().ok()?,
                    incarnation: rest.try_get_u32().ok()?,
                    calm: Some(rest.try_get_u16().ok()?).filter(|_| kind >= CALM_RECEIPTS),
                };
                let is_stamped = matches!(kind, STAMPED_RECEIPTS | STAMPED_CALM_RECEIPTS);
                let stamp = is_stamped.then(|| rest.try_get_u64());
                Said::Receipts(giver, stamp.transpose().ok()?, parse_names(rest)?)
            }
            kind @ (RECEIPTS_REQUEST | STAMPED_REQUEST) => {
                let (epoch, [.., flags]) = (take(rest)?, take::<8>(rest)?);
                let seeker = Seeker { epoch, reads_calms: flags & 1 != 0 };
                let stamp = (kind == STAMPED_REQUEST).then(|| rest.try_get_u64());
                Said::ReceiptsRequest(seeker, stamp.transpose().ok()?, parse_names(rest)?)
            }
            HISTORY_REQUEST => {
                Said::HistoryRequest(take(rest)?, take(rest)?, SignedClaim::parse(rest)?)
            }
            HISTORY => {
                let (nonce, office) = (take(rest)?, take(rest)?);
                let (claim, floor) = (SignedClaim::parse(rest)?, rest.try_get_u64().ok()?);
                let count =
                    rest.try_get_u8().ok().filter(|&count| usize::from(count) <= MAX_RUNS)?;
                let run = |_| Some(rest.try_get_u64().ok()?..=rest.try_get_u64().ok()?);
                let runs = (0..count).map(run).collect::<Option<_>>()?;
                Said::History(nonce, History { office, claim, floor, runs, header: rest })
            }
            PAGE => Said::Page(
                take(rest)?,
                SignedClaim::parse_list(rest).filter(|page| page.len() <= MAX_PAGE)?,
            ),
            PAGE_READ => Said::PageRead(take(rest)?),
            _ => return None,
        })
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut out = Vec::new();
        match self {
            Said::Receipts(giver, stamp, names) => {
                out.put_u8(match (giver.calm, stamp) {
                    (None, None) => RECEIPTS,
                    (None, Some(_)) => STAMPED_RECEIPTS,
                    (Some(_), None) => CALM_RECEIPTS,
                    (Some(_), Some(_)) => STAMPED_CALM_RECEIPTS,
                });
                out.put_slice(&giver.office);
                out.put_u16(giver.claim);
                out.put_u32(giver.incarnation);
                // Release 0.6.0 reads 0 as a calm that has only just begun, and asks again with a stamp.
                out.put_u16(giver.calm.unwrap_or(0));
                put_names(&mut out, *stamp, names);
            }
            Said::ReceiptsRequest(seeker, stamp, names) => {
                out.put_u8(if stamp.is_some() { STAMPED_REQUEST } else { RECEIPTS_REQUEST });
                out.put_slice(&seeker.epoch);
                out.put_u64(seeker.reads_calms.into());
                put_names(&mut out, *stamp, names);
            }
            Said::HistoryRequest(nonce, epoch, claim) => {
                out.put_u8(HISTORY_REQUEST);
                out.put_slice(nonce);
                out.put_slice(epoch);
                claim.put(&mut out);
                out.resize(HISTORY_LEN, 0);
            }
            Said::History(nonce, History { office, claim, floor, runs, header }) => {
                out.put_u8(HISTORY);
                out.put_slice(nonce);
                out.put_slice(office);
                claim.put(&mut out);
                out.put_u64(*floor);
                out.put_u8(runs.len() as u8);
                for run in runs {
                    out.put_u64(*run.start());
                    out.put_u64(*run.end());
                }
                out.put_slice(header);
            }
            Said::Page(digest, page) => {
                out.put_u8(PAGE);
                out.put_slice(digest);
                SignedClaim::put_list(&mut out, page.iter().copied());
            }
            Said::PageRead(digest) => {
                out.put_u8(PAGE_READ);
                out.put_slice(digest);
            }
        }
        out
    }
}

fn parse_names(rest: &mut &[u8]) -> Option<Vec<BlockName>> {
    let mut names = Vec::new();
    while !rest.is_empty() && names.len() < MAX_NAMES {
        let height = Height(rest.try_get_u64().ok()?);
        names.push(BlockName { height, hash: BlockHash(take(rest)?) });
    }
    rest.is_empty().then_some(names)
}

fn put_names(out: &mut Vec<u8>, stamp: Option<u64>, names: &[BlockName]) {
    if let Some(stamp) = stamp {
        out.put_u64(stamp);
    }
    for name in names {
        out.put_u64(name.height.0);
        out.put_slice(&name.hash.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIVER: Giver = Giver { office: [2; 16], claim: 6, incarnation: 8, calm: Some(10) };

    #[test]
    fn the_longest_answers_read_back_and_are_no_longer_than_their_questions() {
        let names = vec![BlockName { height: Height(7), hash: BlockHash([9; 32]) }; MAX_NAMES];
        let history = History {
            office: [2; 16],
            claim: SignedClaim::NONE,
            floor: 3,
            runs: vec![4..=u64::MAX; MAX_RUNS],
            header: &[5; 384],
        };
        let receipts = |stamp, reads_calms| {
            let calm = GIVER.calm.filter(|_| reads_calms);
            [
                Said::ReceiptsRequest(Seeker { epoch: [2; 16], reads_calms }, stamp, names.clone()),
                Said::Receipts(Giver { calm, ..GIVER }, stamp, names.clone()),
            ]
        };
        for pair in [
            receipts(None, false),
            receipts(None, true),
            receipts(Some(11), false),
            receipts(Some(11), true),
            [
                Said::HistoryRequest([1; 16], [2; 16], SignedClaim::NONE),
                Said::History([1; 16], history),
            ],
        ] {
            let [question, answer] = pair.each_ref().map(Said::to_vec);
            assert_eq!(question.len(), answer.len());
            assert_eq!([Said::parse(&question), Said::parse(&answer)], pair.map(Some));
        }
    }

    #[test]
    fn a_message_that_is_cut_short_or_names_too_much_is_ignored() {
        let names = vec![BlockName { height: Height(7), hash: BlockHash([9; 32]) }; MAX_NAMES + 1];
        let too_many = Said::Receipts(GIVER, None, names).to_vec();
        let history = History {
            office: [2; 16],
            claim: SignedClaim::NONE,
            floor: 3,
            runs: vec![4..=5; MAX_RUNS + 1],
            header: &[],
        };
        let too_long = Said::History([1; 16], history).to_vec();
        let page = Said::Page([2; 16], vec![(PublicKey([3; 32]), SignedClaim::NONE); MAX_PAGE + 1])
            .to_vec();
        for bytes in [
            &too_many[..],
            &page,
            &page[..100],
            &too_many[..40],
            &too_long,
            &too_long[..20],
            &[],
            &[9],
            &[11],
        ] {
            assert_eq!(Said::parse(bytes), None);
        }
    }
}
