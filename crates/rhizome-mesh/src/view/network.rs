//! What an operator sees of the members' reports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rhizome_link::{Addresses, PeerId};
use rhizome_overlay::{MemberName, PublicKey, Roster, Standing};
use rhizome_wire::wire::{MemberReport, SignedReport};
use serde::{Deserialize, Serialize};

use super::own::is_late;
use super::period;

/// A member whose report is older than so many periods is *silent*.
const SILENT_PERIODS: u32 = 3;

/// The reports that a node has. They are quick to copy, so another thread can [sum them up](Reports::view).
pub struct Reports {
    pub(super) roster: Arc<Roster>,
    pub(super) own: MemberReport,
    /// Each with its age, and the addresses in it that have answered.
    pub(super) others: Vec<(PeerId, SignedReport, Duration, Addresses)>,
}

/// What the members say of themselves. Each share is of the roster's stake, from 0 to 1, and is 1 only if that is exact.
/// A member counts by its last report however old that is, and with none it counts in no share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NetworkView {
    /// How often a member reports if it has no news, in seconds.
    pub period_s: f64,
    /// The share that has a report.
    pub reported: f64,
    /// The share whose reports are [old](ReportView::silent).
    pub silent: f64,
    /// The share whose blocks are [late](ReportView::late).
    pub late: f64,
    /// The share that reads each block format.
    pub formats: BTreeMap<u8, f64>,
    /// The share that speaks each version of the link.
    pub protocols: BTreeMap<u8, f64>,
    /// The share that runs each release.
    pub releases: BTreeMap<String, f64>,
    /// The share that has each roster, by the start of its digest.
    pub rosters: BTreeMap<String, f64>,
    /// Every member of this node's roster.
    pub members: Vec<MemberView>,
}

/// One member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberView {
    /// Its key.
    pub key: PublicKey,
    /// Its name in the roster.
    pub name: Option<MemberName>,
    /// Its stake in the roster.
    pub stake: u64,
    /// Its newest report, if this node has one.
    pub report: Option<ReportView>,
}

/// What one member has signed. It may be lying.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportView {
    /// How long ago, by the word of the nodes that passed the report on.
    pub age_s: f64,
    /// That is over three periods, so the member is probably down.
    pub silent: bool,
    /// Its release: letters, digits and `.+-_`.
    pub release: String,
    /// The block formats that it reads.
    pub formats: Vec<u8>,
    /// The oldest and the newest version of the link that it speaks.
    pub protocols: [u8; 2],
    /// The start of its roster's digest.
    pub roster: String,
    /// Its roster's number.
    pub roster_number: u64,
    /// The highest block that it held, or 0.
    pub height: u64,
    /// How many of its newest blocks the next fields describe.
    pub blocks: u8,
    /// How many of those took over 1.5 s.
    pub late_blocks: u8,
    /// That is a quarter of them, and more than one.
    pub late: bool,
    /// The median of their times, if there are any.
    pub delivery_p50_ms: Option<u32>,
    /// The longest of their times.
    pub delivery_max_ms: Option<u32>,
    /// The addresses that it gives in place of the roster's.
    pub advertised: Vec<SocketAddr>,
    /// Those of them that have answered this node's challenge, and that it therefore uses.
    pub proven: Vec<SocketAddr>,
}

impl Reports {
    /// The share of the stake that reads the block format with this number.
    pub fn stake_that_reads(&self, format: u8) -> f64 {
        let readers = self.all().filter(|(_, report, ..)| report.reads(format));
        share(readers.map(|(member, ..)| self.weight(member)).sum(), self.total())
    }

    /// The members that read it.
    pub(crate) fn readers(&self, format: u8) -> BTreeSet<PublicKey> {
        let readers = self.all().filter(|(_, report, ..)| report.reads(format));
        readers.map(|(_, report, ..)| report.key).collect()
    }

    /// How many members have no report here.
    pub fn lacked(&self) -> usize {
        let own = self.roster.find(&self.own.key);
        self.roster.len() - self.others.len() - usize::from(own.is_some())
    }

    /// Sums the reports up, which takes some milliseconds among thousands.
    pub fn view(&self) -> NetworkView {
        let (roster, total) = (&self.roster, self.total());
        let reports = self
            .all()
            .map(|(id, report, age, proven)| (id, self.describe(id, report, age, proven)));
        let mut reports = BTreeMap::from_iter(reports);
        let weighed = Vec::from_iter(reports.iter().map(|(&id, report)| (self.weight(id), report)));
        let share_of = |counts: fn(&ReportView) -> bool| {
            let counted = weighed.iter().filter(|(_, report)| counts(report));
            share(counted.map(|(weight, _)| weight).sum(), total)
        };
        NetworkView {
            period_s: period(roster).as_secs_f64(),
            reported: share_of(|_| true),
            silent: share_of(|report| report.silent),
            late: share_of(|report| report.late),
            formats: self.shares(&weighed, |report| report.formats.clone()),
            protocols: self.shares(&weighed, |report| report.protocols[0]..=report.protocols[1]),
            releases: self.shares(&weighed, |report| [report.release.clone()]),
            rosters: self.shares(&weighed, |report| [report.roster.clone()]),
            members: Vec::from_iter(roster.ids().map(|id| {
                let member = roster.member(id);
                let (name, report) = (member.name.clone(), reports.remove(&id));
                MemberView { key: member.key, name, stake: member.stake, report }
            })),
        }
    }

    fn all(&self) -> impl Iterator<Item = (PeerId, MemberReport, Duration, Addresses)> {
        let own = self.roster.find(&self.own.key);
        let own = own.map(|me| (me, self.own.clone(), Duration::ZERO, self.own.advertised));
        let others = self.others.iter();
        others.map(|(id, signed, age, proven)| (*id, signed.fields(), *age, *proven)).chain(own)
    }

    fn describe(
        &self,
        id: PeerId,
        report: MemberReport,
        age: Duration,
        proven: Addresses,
    ) -> ReportView {
        // A member that has gone into hiding may have advertised before.
        let is_public = self.roster.standing(id) == Standing::Public;
        let times = report.deliveries;
        ReportView {
            age_s: age.as_millis() as f64 / 1e3,
            silent: age > period(&self.roster) * SILENT_PERIODS,
            formats: (0..u32::BITS as u8).filter(|&format| report.reads(format)).collect(),
            protocols: [*report.protocols.start(), *report.protocols.end()],
            roster: hex::encode(report.roster),
            roster_number: report.roster_number,
            height: report.height.0,
            blocks: times.blocks,
            late_blocks: times.late,
            late: is_late(times),
            delivery_p50_ms: (times.blocks > 0).then_some(times.p50_ms),
            delivery_max_ms: (times.blocks > 0).then_some(times.max_ms),
            advertised: report.advertised.iter().filter(|_| is_public).collect(),
            proven: proven.iter().collect(),
            release: report.release,
        }
    }

    fn shares<K: Ord, I: IntoIterator<Item = K>>(
        &self,
        weighed: &[(u128, &ReportView)],
        keys: impl Fn(&ReportView) -> I,
    ) -> BTreeMap<K, f64> {
        let (mut sums, total) = (BTreeMap::<K, u128>::new(), self.total());
        for (weight, report) in weighed {
            for key in keys(report) {
                *sums.entry(key).or_default() += weight;
            }
        }
        sums.into_iter().map(|(key, sum)| (key, share(sum, total))).collect()
    }

    fn weight(&self, member: PeerId) -> u128 {
        self.roster.member(member).stake.into()
    }

    fn total(&self) -> u128 {
        self.roster.ids().map(|member| self.weight(member)).sum()
    }
}

/// Stakes have more digits than a float, and a share must not be rounded up to the whole.
fn share(part: u128, total: u128) -> f64 {
    let share = part as f64 / total.max(1) as f64;
    if part < total { share.min(1f64.next_down()) } else { share }
}
