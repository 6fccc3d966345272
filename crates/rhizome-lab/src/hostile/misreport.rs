//! Members that abuse the reports from which nodes make their view of the network.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::RngExt;
use rhizome_link::Addresses;
use rhizome_mesh::wire::{AgedReport, Frame, KeyPrefix, Lane, ReportList, ReportRequest};
use rhizome_mesh::{DeliveryTimes, Height, MemberReport, Outgoing, PeerId, SignedReport};

use super::scene::{Beat, Scene, first_frame};
use super::{LabBackend, Tactic};

/// What a [`Misreport`] lies about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lie {
    /// Has a new report of its own at every moment, and another for each neighbour. Sends those unasked too.
    Chatter,
    /// The same, with a new address in each: its target's, or else the first member's, at ever other ports.
    Aim,
    /// Lists newer reports of all members, and signs them itself.
    Forge,
    /// Lists newer reports of all members as urgent, and sends only old ones, as older still.
    Censor,
}

/// Answers requests for reports in the mesh's place.
pub(super) struct Misreport {
    lie: Lie,
    /// The first report that it has heard of each member.
    oldest: BTreeMap<PeerId, SignedReport>,
    beat: Beat,
}

impl Misreport {
    pub fn new(lie: Lie) -> Misreport {
        Misreport { lie, oldest: BTreeMap::new(), beat: Beat::default() }
    }

    fn list<B: LabBackend>(&self, scene: &mut Scene<B>, lane: Lane, after: u32) -> ReportList {
        let roster = &scene.config.roster;
        let members = match self.lie {
            Lie::Chatter | Lie::Aim => vec![scene.me],
            Lie::Forge | Lie::Censor => {
                let skipped = after as usize * ReportList::MAX_ENTRIES % roster.len();
                roster.ids().cycle().skip(skipped).take(ReportList::MAX_ENTRIES).collect()
            }
        };
        let entry =
            |member| (std::array::from_fn(|at| roster.member(member).key[at]), serial(scene));
        let entries = members.into_iter().map(entry).collect();
        ReportList { lane, after, through: after.saturating_add(1), entries }
    }

    fn report<B: LabBackend>(&self, scene: &mut Scene<B>, of: &KeyPrefix) -> Option<AgedReport> {
        let roster = &scene.config.roster;
        let member = roster.find_prefix(of)?;
        if self.lie == Lie::Censor {
            return Some(AgedReport {
                age_ms: u32::MAX,
                report: self.oldest.get(&member)?.clone(),
            });
        }
        let victim =
            roster.member(scene.target.unwrap_or(PeerId(0))).address.literal().iter().next();
        let aimed =
            victim.filter(|_| self.lie == Lie::Aim).into_iter().cycle().take(Addresses::MAX);
        let advertised = aimed.map(|to| SocketAddr::new(to.ip(), scene.rng.random())).collect();
        let report = MemberReport {
            key: roster.member(member).key,
            serial: serial(scene),
            formats: scene.rng.random(),
            protocols: 0..=u8::MAX,
            roster: scene.rng.random(),
            roster_number: u64::MAX,
            height: Height::MAX,
            deliveries: DeliveryTimes { blocks: 0, late: u8::MAX, p50_ms: u32::MAX, max_ms: 0 },
            release: format!("{:0>48}", scene.rng.random::<u64>()),
            advertised,
        };
        let report = report.sign::<B>(&scene.config.identity, &roster.network_id()).ok()?;
        Some(AgedReport { age_ms: 0, report })
    }
}

/// Rises with the time, far above any honest number.
fn serial<B: LabBackend>(scene: &Scene<B>) -> u64 {
    1 << 60 | scene.now.as_nanos()
}

impl<B: LabBackend> Tactic<B> for Misreport {
    fn hear(&mut self, scene: &mut Scene<B>, from: PeerId, frame: &mut Frame<'_>) {
        match frame {
            Frame::ReportRequest(request) => {
                let ReportRequest { after, wanted } = std::mem::take(request);
                for (lane, after) in Lane::ALL.into_iter().zip(after) {
                    if let Some(list) = after.map(|after| self.list(scene, lane, after)) {
                        scene.send(from, &Frame::ReportList(list));
                    }
                }
                let reports = Vec::from_iter(wanted.iter().filter_map(|of| self.report(scene, of)));
                if !reports.is_empty() {
                    scene.send(from, &Frame::Reports(reports));
                }
            }
            Frame::Reports(reports) => {
                for AgedReport { report, .. } in reports {
                    if let Some(member) = scene.config.roster.find(&report.fields().key) {
                        self.oldest.entry(member).or_insert_with(|| report.clone());
                    }
                }
            }
            _ => {}
        }
    }

    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        let is_true =
            matches!(first_frame(&outgoing), Some(Frame::ReportList(_) | Frame::Reports(_)));
        (!is_true).then_some(outgoing)
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        if matches!(self.lie, Lie::Chatter | Lie::Aim) && self.beat.is_due(scene.now, 20) {
            let own = std::array::from_fn(|at| scene.config.identity.key()[at]);
            for peer in scene.neighbours() {
                if let Some(report) = self.report(scene, &own) {
                    scene.send(peer, &Frame::Reports(vec![report]));
                }
            }
        }
    }
}
