//! The view of the network: each member signs a small report about itself, and every node keeps the newest of each.
//!
//! A datagram and a signature cost more than the bytes in them. So the frames ride on keepalives, and a node pulls:
//! its neighbours list what they have, and it asks one of them for each report that it lacks, at a pace of its own.
//! No clock and no disk has a part in this. `journal/view.md` has the options and the costs.
//!
//! - [`own`] decides when this node signs.
//! - [`log`] keeps the reports, in the order in which they came.
//! - [`exchange`] decides what to ask of each neighbour.
//! - [`moves`] challenges the addresses that reports bring.
//! - [`network`] sums the reports up for an operator.
//!
//! Invariants:
//! - Only a member's own signature counts, and a member takes no frame of reports from a follower.
//! - A node passes on only what it has verified, so a false signature convicts the neighbour that sent it.
//! - A node verifies only what it has asked for, and each report once.

mod exchange;
mod log;
mod moves;
mod network;
mod own;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use rhizome_link::{Addresses, PeerId, Time};
use rhizome_multicast::slack::Slack;
use rhizome_multicast::slot::Slot;
use rhizome_overlay::{Roster, Signatures, Standing};
use rhizome_wire::wire::{
    AgedReport, Frame, MemberReport, ReportList, ReportRequest, SignedReport,
};

use self::exchange::Exchange;
use self::log::Log;
use self::moves::Moves;
pub use self::moves::may_advertise;
pub use self::network::{MemberView, NetworkView, ReportView, Reports};
use self::own::Own;
use crate::config::Config;

/// How many reports all members together sign in a second, while nothing changes.
const REPORTS_PER_S: u32 = 5;
/// The period in a small network.
const SHORTEST_PERIOD: Duration = Duration::from_secs(5);
/// Just under the keepalives' beat, which the frames wait for anyway.
const REVIEW_EVERY: Duration = Duration::from_millis(90);

/// How often a member of this roster signs a report if it has no news.
fn period(roster: &Roster) -> Duration {
    SHORTEST_PERIOD.max(Duration::from_secs(roster.len() as u64) / REPORTS_PER_S)
}

/// A neighbour has sent a report that its member never signed.
pub(crate) struct Forged;

pub(crate) struct View {
    pub own: Own,
    me: PeerId,
    log: Log,
    exchange: Exchange,
    moves: Moves,
    slack: Slack,
    review_at: Time,
    /// How many signatures this node has verified.
    pub checked: u64,
}

impl View {
    /// `seed` must be fresh and secret.
    pub fn new(me: PeerId, seed: &[u8; 32]) -> View {
        let secret =
            |part: u8| blake3::derive_key("rhizome 1 view", &[&seed[..], &[part]].concat());
        View {
            own: Own::new(secret(0)),
            me,
            log: Log::default(),
            exchange: Exchange::new(secret(1)),
            moves: Moves::new(secret(2)),
            slack: Slack::default(),
            review_at: Time::ZERO,
            checked: 0,
        }
    }

    /// Only a source is asked for anything.
    pub fn join(&mut self, slot: Slot, peer: PeerId, is_source: bool) {
        self.exchange.join(slot, peer, is_source);
    }

    pub fn leave(&mut self, slot: Slot) {
        self.exchange.leave(slot);
        self.log.forget_holder(slot);
    }

    /// Follows a change of the roster.
    pub fn handle_roster(&mut self, old: &Roster, new: &Roster) {
        self.log.retain(|member| new.standing(member) != Standing::Follower);
        self.exchange.handle_roster(new);
        for (member, held) in self.log.iter() {
            let is_same = |id| old.member(id).address == new.member(id).address;
            if !is_same(member) || !is_same(self.me) {
                self.moves.forget(member);
                self.moves.handle_report(
                    member,
                    (held.report.fields().advertised, true),
                    (self.me, new),
                );
            }
        }
        self.moves.retain(|member| new.standing(member) == Standing::Public);
    }

    /// Whether it is time to [sign](Self::review_own) and to [ask](Self::poll_frames).
    pub fn poll_review(&mut self, now: Time) -> bool {
        let is_due = now >= self.review_at;
        if is_due {
            self.review_at = now + REVIEW_EVERY;
        }
        is_due
    }

    /// Signs `report` with its next serial number, if that is due.
    pub fn review_own<S: Signatures>(&mut self, now: Time, report: MemberReport, config: &Config) {
        let Config { identity, roster, .. } = config;
        let held = self.log.get(self.me).map(|held| held.serial);
        if roster.standing(self.me) != Standing::Follower
            && let Some(report) = self.own.poll_report(now, report, held, period(roster))
            && let Ok(signed) = report.sign::<S>(identity, &roster.network_id())
        {
            self.log.insert(now, self.me, AgedReport { age_ms: 0, report: signed }, period(roster));
        }
    }

    /// The requests and pages that are due. While a live block `is_passing`, only addresses are asked for.
    pub fn poll_frames(
        &mut self,
        now: Time,
        is_passing: bool,
        roster: &Roster,
    ) -> Vec<(PeerId, Frame<'static>)> {
        let must_wait = self.slack.review(now, is_passing);
        let requests = self.exchange.poll_requests(now, must_wait, &self.log, roster);
        let pages = self.exchange.poll_pages(&self.log, roster);
        let requests = requests.into_iter().map(|(to, ask)| (to, Frame::ReportRequest(ask)));
        requests.chain(pages.into_iter().map(|(to, page)| (to, Frame::ReportList(page)))).collect()
    }

    /// Returns the reports that the neighbour wants.
    pub fn handle_request(
        &mut self,
        now: Time,
        from: Slot,
        request: &ReportRequest,
        roster: &Roster,
    ) -> Vec<AgedReport> {
        if !self.exchange.handle_request(now, from, request) {
            return Vec::new();
        }
        let mut room = AgedReport::MAX_FRAME_LEN;
        let fits = |report: &AgedReport| {
            room.checked_sub(report.encoded_len()).map(|left| room = left).is_some()
        };
        let held = request.wanted.iter().filter_map(|key| self.log.get(roster.find_prefix(key)?));
        held.map(|held| held.aged(now)).filter(fits).collect()
    }

    pub fn handle_list(&mut self, now: Time, from: Slot, list: &ReportList, roster: &Roster) {
        self.exchange.handle_list(now, from, list, &mut self.log, (self.me, roster));
    }

    /// Takes in those of a neighbour's reports that it was asked for.
    pub fn handle_reports<S: Signatures>(
        &mut self,
        now: Time,
        from: Slot,
        reports: Vec<AgedReport>,
        roster: &Roster,
    ) -> Result<(), Forged> {
        for aged in reports {
            let MemberReport { key, serial, advertised, .. } = aged.report.fields();
            let Some(member) = roster.find(&key) else { continue };
            if !self.exchange.take_answer(from, member) || !self.log.takes(now, member, serial) {
                continue;
            }
            self.checked += 1;
            self.exchange.record_check(now, member);
            if !aged.report.is_signed::<S>(&roster.network_id()) {
                return Err(Forged);
            }
            let last = self.log.get(member).map(|held| own::process(held.serial));
            self.log.insert(now, member, aged, period(roster));
            self.exchange.record_holders(member, &mut self.log);
            let has_restarted = last != Some(own::process(serial));
            self.moves.handle_report(member, (advertised, has_restarted), (self.me, roster));
        }
        Ok(())
    }

    /// The next challenges, each with its member and the only address that it may go to.
    pub fn poll_challenges(&mut self, now: Time) -> Vec<(PeerId, SocketAddr, u64)> {
        self.moves.poll_challenges(now)
    }

    /// Takes in a member's answer to a challenge.
    pub fn handle_response(&mut self, member: PeerId, token: u64) {
        self.moves.handle_response(member, token);
    }

    /// A member whose proven addresses have changed. With none, the roster's count again.
    pub fn poll_moved(&mut self) -> Option<(PeerId, Addresses)> {
        self.moves.poll_moved()
    }

    /// The other members' reports, each with its age and the addresses that have answered.
    fn others(&self, now: Time) -> Vec<(PeerId, SignedReport, Duration, Addresses)> {
        let others = self.log.iter().filter(|&(member, _)| member != self.me);
        let describe = |(member, held): (_, &log::Held)| {
            (member, held.report.clone(), held.age(now), self.moves.proven(member))
        };
        others.map(describe).collect()
    }

    /// The start of the digest of each other member's roster, as last reported.
    pub fn rosters(&self) -> impl Iterator<Item = (PeerId, [u8; 8])> {
        let others = self.log.iter().filter(|&(member, _)| member != self.me);
        others.map(|(member, held)| (member, held.report.roster()))
    }

    /// All that this node knows, with its `own` report as of now.
    pub fn reports(&self, now: Time, own: MemberReport, config: &Config) -> Reports {
        Reports { roster: config.roster.clone(), own, others: self.others(now) }
    }
}
