//! Members' reports, and the addresses that they bring.

use std::time::Duration;

use rhizome_codec::Format;
use rhizome_link::{Addresses, Offer, PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::Sender;
use rhizome_overlay::Standing;
use rhizome_wire::wire::{Frame, MemberReport};

use super::Mesh;
use crate::view::Reports;

impl<B: Backend> Mesh<B> {
    /// What the members say of themselves, as far as this node has heard.
    pub fn reports(&self, now: Time) -> Reports {
        self.view.reports(now, self.own_report(), self.config())
    }

    /// The share of the stake that reads the block format with this number, from 0 to 1. A member counts by its last
    /// report, and with none it does not count.
    pub fn stake_that_reads(&self, format: u8) -> f64 {
        self.reports(Time::ZERO).stake_that_reads(format)
    }

    /// Takes the IP addresses of [`Config::advertise`](crate::Config::advertise) for this node's own.
    pub(super) fn set_own_addresses(&mut self, addresses: Addresses) {
        self.multicast.set_advertised(Time::ZERO, self.multicast.around().me, addresses);
    }

    /// Says how long the newest few blocks took from their producers to this node's host, for its reports.
    pub fn set_delivery_times(&mut self, times: impl Iterator<Item = Duration>) {
        self.view.own.set_delivery_times(times);
    }

    /// What this node has to say of itself now, without a serial number.
    fn own_report(&self) -> MemberReport {
        let (config, me) = (self.config(), self.multicast.around().me);
        let (roster, advertised) = (&config.roster, self.multicast.overlay().addresses(me));
        let has_moved = config.advertise.is_some()
            && roster.standing(me) == Standing::Public
            && advertised != roster.member(me).address.literal();
        let newest = self.table.newest_first().find(|entry| entry.is_held());
        MemberReport {
            key: roster.member(me).key,
            serial: 0,
            formats: Format::ALL.iter().map(|format| 1 << format.number()).sum(),
            protocols: Offer::CURRENT.oldest..=Offer::CURRENT.newest,
            roster: roster.short_digest(),
            roster_number: roster.number(),
            height: newest.map(|entry| entry.height()).unwrap_or_default(),
            deliveries: self.view.own.deliveries,
            release: env!("CARGO_PKG_VERSION").into(),
            advertised: if has_moved { advertised } else { Addresses::default() },
        }
    }

    pub(super) fn review_view(&mut self, now: Time) {
        if !self.config.tuning.reports || !self.view.poll_review(now) {
            return;
        }
        self.view.review_own::<B>(now, self.own_report(), &self.config);
        let is_passing = self.multicast.transfers().iter().any(|transfer| transfer.is_passing(now));
        for (peer, frame) in self.view.poll_frames(now, is_passing, &self.config.roster) {
            self.multicast.links().send_along(peer, &frame);
        }
        for (member, address, token) in self.view.poll_challenges(now) {
            self.multicast.ask_only_at((member, address), &Frame::AddressTest(token));
        }
        self.follow_moves(now);
    }

    /// Takes in a request for reports, a list of them, or the reports themselves.
    pub(super) fn handle_view_frame(&mut self, now: Time, from: Sender, frame: Frame<'_>) {
        let roster = &self.config.roster;
        match frame {
            Frame::ReportRequest(request) => {
                let reports = self.view.handle_request(now, from.slot, &request, roster);
                if !reports.is_empty() {
                    self.multicast.links().send_along(from.id, &Frame::Reports(reports));
                }
            }
            Frame::ReportList(list) => self.view.handle_list(now, from.slot, &list, roster),
            Frame::Reports(reports) => {
                if self.view.handle_reports::<B>(now, from.slot, reports, roster).is_err() {
                    self.multicast.cut_off_forger(now, from.id);
                }
                self.multicast.counters_mut().reports_checked = self.view.checked;
            }
            _ => {}
        }
    }

    pub(super) fn handle_address_proof(&mut self, now: Time, member: PeerId, token: u64) {
        self.view.handle_response(member, token);
        self.follow_moves(now);
    }

    pub(super) fn follow_moves(&mut self, now: Time) {
        while let Some((member, addresses)) = self.view.poll_moved() {
            self.multicast.set_advertised(now, member, addresses);
        }
    }
}
