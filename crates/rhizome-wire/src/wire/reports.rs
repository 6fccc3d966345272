//! The frames by which neighbours pass on [members' reports](SignedReport).
//!
//! A node numbers the reports in the order in which it took them. That is its *log*. It has two, one for each
//! [`Lane`], so that a new address never waits behind thousands of ordinary reports.

use bytes::{Buf, BufMut};

use super::member_report::SignedReport;
use super::{Malformed, take};

/// The first bytes of a member's key.
pub type KeyPrefix = [u8; 8];

/// One of a node's two logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Reports that bring or withdraw an address.
    Moves = 0,
    /// All others.
    Ordinary = 1,
}

impl Lane {
    /// Both, the more urgent first.
    pub const ALL: [Lane; 2] = [Lane::Moves, Lane::Ordinary];
}

/// Asks for the next page of a log, for reports, or for both.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReportRequest {
    /// For each lane, the place after which the sender wants one [`ReportList`], as soon as there is one.
    pub after: [Option<u32>; 2],
    /// At most [`ReportRequest::MAX_WANTED`] members whose reports the sender wants.
    pub wanted: Vec<KeyPrefix>,
}

/// A page of a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportList {
    /// The log.
    pub lane: Lane,
    /// The place that the request named.
    pub after: u32,
    /// The page's last place.
    pub through: u32,
    /// At most [`ReportList::MAX_ENTRIES`] members, each with its report's serial number.
    pub entries: Vec<(KeyPrefix, u64)>,
}

/// A report, and how many milliseconds ago the sender thinks that it was signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AgedReport {
    /// The sum of the times for which nodes have held the report. Nobody signs it.
    pub age_ms: u32,
    /// The report.
    pub report: SignedReport,
}

impl ReportRequest {
    /// As many usual reports as [fit a frame](AgedReport::MAX_FRAME_LEN).
    pub const MAX_WANTED: usize = 4;

    pub(super) fn parse(rest: &mut &[u8]) -> Result<ReportRequest, Malformed> {
        let after = [rest.try_get_u32()?, rest.try_get_u32()?];
        let wanted = std::iter::from_fn(|| take(rest).ok()).take(Self::MAX_WANTED).collect();
        Ok(ReportRequest { after: after.map(|at| Some(at).filter(|&at| at != u32::MAX)), wanted })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        for after in self.after {
            out.put_u32(after.unwrap_or(u32::MAX));
        }
        out.put_slice(self.wanted.as_flattened());
    }
}

impl ReportList {
    /// A full page leaves its datagram room for adverts.
    pub const MAX_ENTRIES: usize = 32;

    pub(super) fn parse(rest: &mut &[u8]) -> Result<ReportList, Malformed> {
        let lane = *Lane::ALL.get(usize::from(rest.try_get_u8()?)).ok_or(Malformed)?;
        let (after, through, mut entries) = (rest.try_get_u32()?, rest.try_get_u32()?, Vec::new());
        while !rest.is_empty() && entries.len() < Self::MAX_ENTRIES {
            entries.push((take(rest)?, rest.try_get_u64()?));
        }
        Ok(ReportList { lane, after, through, entries })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u8(self.lane as u8);
        out.put_u32(self.after);
        out.put_u32(self.through);
        for (member, serial) in &self.entries {
            out.put_slice(member);
            out.put_u64(*serial);
        }
    }
}

impl AgedReport {
    /// The most bytes of reports in an honest sender's frame, which leaves its datagram room for adverts.
    pub const MAX_FRAME_LEN: usize = 704;

    /// The bytes that it takes in a frame.
    pub fn encoded_len(&self) -> usize {
        4 + 2 + self.report.as_bytes().len()
    }

    pub(super) fn parse_all(rest: &mut &[u8]) -> Result<Vec<AgedReport>, Malformed> {
        let mut all = Vec::new();
        while !rest.is_empty() && all.len() < ReportRequest::MAX_WANTED {
            let (age_ms, len) = (rest.try_get_u32()?, usize::from(rest.try_get_u16()?));
            let report = SignedReport::parse(rest.split_off(..len).ok_or(Malformed)?)?;
            all.push(AgedReport { age_ms, report });
        }
        Ok(all)
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u32(self.age_ms);
        out.put_u16(self.report.as_bytes().len() as u16);
        out.put_slice(self.report.as_bytes());
    }
}
