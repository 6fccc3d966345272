//! The feedback frame: the sender's ranks and requests for one block, a byte to a generation.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut};
use rhizome_codec::GENERATION_PIECES;

use super::{Malformed, Tag, take};
use crate::names::Height;

/// The most generations that one frame covers, so that it fits the smallest MTU.
pub const MAX_REPORTS: usize = 1024;

/// Run-length coding: this byte and a count stand for that many more of the report before them. No
/// rank is this high.
const REPEAT: u8 = RankReport::RANK;
/// The bit of the first generation's number that carries [`Feedback::is_recovering`].
const RECOVERING: u16 = 0x8000;
const BACKLOG_UNIT: Duration = Duration::from_millis(4);

/// What a node has of one generation, and whether it wants more from the node that it tells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RankReport(u8);

impl RankReport {
    const RANK: u8 = 0x3f;
    const MANIFEST: u8 = 0x40;
    const REQUESTED: u8 = 0x80;

    /// Packs a rank, whether the manifest has come, and whether the generation is requested.
    pub fn new(rank: usize, has_manifest: bool, requested: bool) -> RankReport {
        let manifest = if has_manifest { Self::MANIFEST } else { 0 };
        RankReport(rank.min(GENERATION_PIECES) as u8 | manifest).requesting(requested)
    }

    /// This report, with or without a request.
    pub fn requesting(self, requested: bool) -> RankReport {
        RankReport(self.0 & !Self::REQUESTED | if requested { Self::REQUESTED } else { 0 })
    }

    /// The sender's rank, counting pieces that it has yet to verify.
    pub fn rank(self) -> usize {
        (self.0 & Self::RANK).into()
    }

    /// Whether the sender has the generation's manifest.
    pub fn has_manifest(self) -> bool {
        self.0 & Self::MANIFEST != 0
    }

    /// Whether the sender requests this generation from the receiver.
    pub fn is_requested(self) -> bool {
        self.0 & Self::REQUESTED != 0
    }

    /// Whether the sender lacks nothing of a generation of this many pieces.
    pub fn is_complete(self, pieces: usize) -> bool {
        self.has_manifest() && self.rank() >= pieces
    }
}

/// A node's ranks and requests for consecutive generations of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Feedback {
    /// The block's height.
    pub height: Height,
    /// The header that the sender holds for it.
    pub tag: Tag,
    /// The low 32 bits of the number of a packet that the receiver of this frame sent. Each of its
    /// packets up to that one is either counted in these ranks or lost.
    pub through: u32,
    /// How long the sender's uplink needs for what is already requested from it.
    pub backlog: Duration,
    /// The sender lacks the block because of a fault, and asks to be served beyond the limit of
    /// twelve peers.
    pub is_recovering: bool,
    /// The first generation covered.
    pub first: u16,
    /// One entry for each generation from there on.
    pub reports: Vec<RankReport>,
}

impl Feedback {
    /// Feedback without reports, which says that the sender wants nothing more of the block.
    pub fn cancellation(height: Height, tag: Tag, through: u32) -> Feedback {
        let (backlog, reports) = (Duration::ZERO, Vec::new());
        Feedback { height, tag, through, backlog, is_recovering: false, first: 0, reports }
    }

    /// Whether this is a [cancellation](Self::cancellation).
    pub fn is_cancellation(&self) -> bool {
        self.reports.is_empty()
    }

    /// The generations that the feedback covers.
    pub fn generations(&self) -> Range<usize> {
        usize::from(self.first)..usize::from(self.first) + self.reports.len()
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Feedback, Malformed> {
        let (height, tag, through) = (rest.try_get_u64()?, take(rest)?, rest.try_get_u32()?);
        let (backlog, first) = (rest.try_get_u8()?, rest.try_get_u16()?);
        let mut feedback = Feedback {
            height: Height(height),
            tag,
            through,
            backlog: BACKLOG_UNIT * u32::from(backlog),
            is_recovering: first & RECOVERING != 0,
            first: first & !RECOVERING,
            reports: Vec::with_capacity(256),
        };
        let (reports, mut bytes) = (&mut feedback.reports, std::mem::take(rest).iter());
        while let Some(&byte) = bytes.next() {
            if byte == REPEAT {
                let (&last, &count) = reports.last().zip(bytes.next()).ok_or(Malformed)?;
                reports.resize(reports.len() + usize::from(count), last);
            } else if RankReport(byte).rank() <= GENERATION_PIECES {
                reports.push(RankReport(byte));
            } else {
                return Err(Malformed);
            }
            if reports.len() > MAX_REPORTS {
                return Err(Malformed);
            }
        }
        Ok(feedback)
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.height.0);
        out.put_slice(&self.tag);
        out.put_u32(self.through);
        out.put_u8((self.backlog.as_micros() / BACKLOG_UNIT.as_micros()).min(255) as u8);
        out.put_u16(self.first | if self.is_recovering { RECOVERING } else { 0 });
        out.reserve(self.reports.len());
        let mut rest = &self.reports[..];
        while let Some(&report) = rest.first() {
            let most = rest.len().min(256);
            let len = rest[..most].iter().position(|&other| other != report).unwrap_or(most);
            if len == 1 {
                out.push(report.0);
            } else if len <= 3 {
                out.resize(out.len() + len, report.0);
            } else {
                out.extend_from_slice(&[report.0, REPEAT, (len - 1) as u8]);
            }
            rest = &rest[len..];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes of a frame without reports.
    const HEAD: usize = 8 + size_of::<Tag>() + 7;

    #[test]
    fn runs_of_any_length_are_read_back_and_long_ones_take_three_bytes_for_256() {
        let (full, short) = (RankReport::new(32, true, false), RankReport::new(7, true, true));
        for (len, bytes) in [(1, 1), (2, 2), (3, 3), (4, 3), (256, 3), (257, 4), (512, 6)] {
            let reports = [vec![short], vec![full; len], vec![short]].concat();
            let empty = Feedback::cancellation(Height(1), Tag::default(), 9);
            let (feedback, mut written) = (Feedback { reports, ..empty }, Vec::new());
            feedback.write(&mut written);
            assert_eq!(written.len(), HEAD + bytes + 2);
            assert_eq!(Feedback::parse(&mut &written[..]), Ok(feedback));
        }
    }

    #[test]
    fn a_repeat_of_nothing_an_impossible_rank_and_too_many_reports_are_malformed() {
        let too_many = [0, REPEAT, 255].repeat(MAX_REPORTS / 256 + 1);
        for reports in [&[REPEAT, 1][..], &[1, REPEAT], &[33], &too_many] {
            let frame = [&[0; HEAD], reports].concat();
            assert_eq!(Feedback::parse(&mut &frame[..]), Err(Malformed), "{reports:?}");
        }
    }
}
