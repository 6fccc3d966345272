//! Takes each frame to the component that it concerns.

use std::borrow::Cow;

use bytes::Bytes;
use rhizome_link::{Decrypted, PeerId, Route, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::messages::ReplyPath;
use rhizome_multicast::{Observation, Outgoing, Unpacked};
use rhizome_wire::wire::{Frame, frames_in};

use super::Mesh;
use crate::answers;
use crate::comparisons::{self};
use crate::event::{Event, Message};
use crate::word::polls::Holdings;

impl<B: Backend> Mesh<B> {
    /// Takes in one UDP datagram, which it decrypts in place.
    pub fn handle_datagram(&mut self, now: Time, from: impl Into<Route>, datagram: &mut [u8]) {
        if let Some((peer, number, payload)) = self.open(now, from, datagram) {
            self.handle_payload(now, peer, number, &payload);
        }
    }

    /// Like [`handle_datagram`](Mesh::handle_datagram), for what the overlay's keyring has made of a datagram.
    /// The piece that is `unpacked` must be this datagram's.
    pub fn handle_decrypted(
        &mut self,
        now: Time,
        from: Route,
        datagram: &mut [u8],
        decrypted: Option<Decrypted>,
        unpacked: Option<Unpacked<B>>,
    ) {
        self.multicast.set_decrypted(decrypted);
        match self.open(now, from, datagram) {
            // A piece is alone in its packet.
            Some((peer, number, payload)) if unpacked.is_some() => {
                self.handle_frame(now, (peer, number), &payload, unpacked)
            }
            Some((peer, number, payload)) => self.handle_payload(now, peer, number, &payload),
            None => {}
        }
    }

    /// Says that every datagram which reached the socket before `at` has been taken in. Call it before
    /// each datagram with its time of arrival, and with the time now whenever the socket is empty.
    ///
    /// A node that is far behind its socket sends no pieces, since any neighbour may have sent bad
    /// ones. Without this call the mesh assumes that datagrams never wait.
    pub fn set_read_through(&mut self, at: Time) {
        self.multicast.set_read_through(at);
    }

    /// The first half of [`handle_datagram`](Mesh::handle_datagram), for those who want to see
    /// the frames. Gives the neighbour, the packet's number and its payload.
    pub fn open<'a>(
        &mut self,
        now: Time,
        from: impl Into<Route>,
        datagram: &'a mut [u8],
    ) -> Option<(PeerId, u64, Cow<'a, [u8]>)> {
        let incoming = self.multicast.handle_datagram(now, from, datagram);
        self.follow_multicast(now);
        incoming
    }

    /// Takes in a message, a question or an answer, whether it has come by link or directly.
    pub(super) fn handle_members_frame(
        &mut self,
        now: Time,
        from: (PeerId, ReplyPath),
        frame: Frame<'_>,
    ) {
        let ((peer, path), key) = (from, self.config.roster.member(from.0).key);
        match frame {
            Frame::Message(bytes) => {
                let bytes = Bytes::copy_from_slice(bytes);
                self.events.push_back(Event::Message(Message { from: key, bytes, path }));
            }
            Frame::Poll(poll) => self.handle_poll(now, from, poll),
            Frame::PollAnswer(answer) => {
                self.epochs.handle_post(now, key, answer.post);
                self.polls.handle_answer(
                    now,
                    peer,
                    &answer,
                    &Holdings { table: &self.table, gate: &self.gate },
                );
            }
            Frame::Names(names) => {
                self.epochs.handle_names(now, (peer, key), &names);
                self.skip_survey.handle_names(peer, &names);
                self.inquiries.handle_names(peer, &names);
            }
            Frame::AttestationRequest(request) => {
                self.handle_attestation_request(now, from, request)
            }
            Frame::Attestation(root, signed) => self.handle_attestation(now, peer, root, signed),
            Frame::SignedNameRequest(topic) => self.handle_name_request(now, from, topic),
            Frame::SignedName(topic, name) => self.handle_signed_name(now, peer, (topic, name)),
            Frame::RollCall => self.multicast.answer(now, from, &Frame::Post(self.epochs.post())),
            Frame::Post(post) => self.epochs.handle_post(now, key, post),
            Frame::EpochRequest { epoch, page } => {
                if let Some(bytes) = &self.epochs.page(epoch, page) {
                    self.multicast.answer(now, from, &Frame::EpochPage { epoch, page, bytes });
                }
            }
            Frame::EpochPage { epoch, page, bytes } => {
                self.epochs.handle_page(now, key, (epoch, page), bytes, self.table.roster())
            }
            Frame::AddressTest(token) => {
                self.multicast.answer(now, from, &Frame::AddressProof(token))
            }
            Frame::AddressProof(token) => self.handle_address_proof(now, peer, token),
            Frame::Canvass(canvass) => self.handle_canvass(now, from, &canvass),
            Frame::Tallies(tallies) => self.handle_tallies(now, peer, tallies),
            Frame::NamesRequest(request) => {
                if request.is_for_office && self.witnesses().contains(&key) {
                    self.epochs.calm += 1;
                    self.skip_survey.handle_return();
                }
                let (epochs, table) = (&self.epochs, &self.table);
                let seat = (epochs.post(), epochs.limits());
                if let Some(names) = answers::names(&request, seat, epochs.doubted(table), table) {
                    self.multicast.answer(now, from, &Frame::Names(names));
                }
            }
            _ => {}
        }
    }

    /// Lets other frames for the same neighbour share the datagram or the send of those just polled. A caller that
    /// must see every frame leaves this out.
    pub fn bundle(&mut self, now: Time, outgoing: &mut Outgoing) {
        self.multicast.bundle(now, outgoing);
    }

    /// The second half of [`handle_datagram`](Mesh::handle_datagram).
    pub fn handle_payload(&mut self, now: Time, peer: PeerId, number: u64, payload: &[u8]) {
        for frame in frames_in(payload) {
            self.handle_frame(now, (peer, number), frame, None);
        }
    }

    fn handle_frame(
        &mut self,
        now: Time,
        (peer, number): (PeerId, u64),
        payload: &[u8],
        unpacked: Option<Unpacked<B>>,
    ) {
        let Some((from, frame)) = self.multicast.read_frame(now, (peer, number), payload) else {
            return self.follow_multicast(now);
        };
        let (slot, neighbours) = (from.slot, self.multicast.neighbours());
        let is_heeded = neighbours.heeds(slot, &frame)
            || !neighbours.is_open(slot)
                && self.searches.heeds_follower(
                    now,
                    (slot, &frame),
                    self.multicast.transfers(),
                    neighbours,
                );
        match frame {
            _ if !is_heeded || !self.multicast.admit_frame(now, from, &frame) => {}
            Frame::Piece(..) | Frame::Manifest { .. } => {
                let gained = |slot, is_live| self.fetcher.record_piece(slot, is_live);
                self.multicast.handle_data(
                    now,
                    from,
                    (&frame, payload, unpacked),
                    &self.table,
                    gained,
                );
            }
            Frame::Feedback(feedback) => self.handle_feedback(now, from, number, &feedback),
            Frame::Header { age, header } => self.handle_header(now, from, age, header),
            Frame::HeaderRequest(heights) => {
                self.disputes.handle_request(slot, &heights);
                self.twins.handle_request(slot, &heights);
                let (transfers, mut links) = self.multicast.transfers_and_links();
                answers::headers(now, from, &heights, (&self.table, transfers), &mut links);
            }
            Frame::Fingerprints(all) => {
                let known = (&self.table, &self.disputes);
                comparisons::handle_fingerprints(
                    now,
                    from,
                    &all,
                    known,
                    &mut self.multicast.links(),
                )
            }
            Frame::Conflict(headers) => self.handle_conflict(now, from, headers),
            Frame::ConflictHeard(height, tag) => self.disputes.handle_heard(slot, (height, tag)),
            Frame::Adverts(all) => self.multicast.handle_adverts(now, slot, all),
            Frame::Backlist(page) => self.handle_backlist(slot, page),
            Frame::Inventory(inventory) => self.handle_inventory(now, slot, inventory),
            Frame::Bulletins(bulletins) => {
                let roster = &self.config.roster;
                if self.bulletins.handle_bulletins::<B>(now, slot, bulletins, roster).is_err() {
                    self.multicast.cut_off_forger(now, peer);
                }
            }
            Frame::Vouchers(vouchers) => self.handle_vouchers(now, from, vouchers),
            Frame::Contacts(contacts) => self.polls.handle_contacts(now, peer, contacts),
            Frame::Challenge(challenge) => {
                if let Some(relay) = &mut self.strangers.relay {
                    relay.handle_challenge(slot, challenge);
                }
            }
            Frame::Attestations(attestations) => self.handle_attestations(now, from, attestations),
            Frame::NamesWanted(topic, seats) => self.handle_names_wanted(now, from, (topic, seats)),
            Frame::SignedNames(topic, names) => self.handle_signed_names(now, from, (topic, names)),
            Frame::BulletinRequest(request) => {
                let (roster, links) = (&self.config.roster, &mut self.multicast.links());
                self.bulletins.handle_request(now, from, &request, roster, links);
            }
            Frame::ReportRequest(_) | Frame::ReportList(_) | Frame::Reports(_) => {
                self.handle_view_frame(now, from, frame)
            }
            Frame::Unknown { .. } | Frame::AddressTest(_) | Frame::AddressProof(_) => {
                self.multicast.blame(now, peer, Observation::Useless)
            }
            Frame::Query(query) => self.handle_query(now, from, query),
            Frame::Offer { hops, header } => self.handle_offer(now, from, hops, header),
            Frame::Doubt { name, expected_ms } => {
                self.searches.handle_doubt(now, name, expected_ms);
                self.search(now, name);
            }
            Frame::GeneratorsRequest(name) => self.handle_generators_request(now, from, name),
            Frame::Generators(name, generators) => {
                self.searches.handle_generators(slot, name, generators);
                self.search(now, name);
            }
            Frame::Message(_)
            | Frame::Poll(_)
            | Frame::PollAnswer(_)
            | Frame::AttestationRequest(_)
            | Frame::Attestation(..)
            | Frame::SignedNameRequest(_)
            | Frame::SignedName(..)
            | Frame::RollCall
            | Frame::Post(_)
            | Frame::EpochRequest { .. }
            | Frame::EpochPage { .. }
            | Frame::Canvass(_)
            | Frame::Tallies(_)
            | Frame::NamesRequest(_)
            | Frame::Names(_) => self.handle_members_frame(now, (peer, ReplyPath::Link), frame),
            Frame::Forward(datagram) => self.multicast.handle_forward(now, peer, datagram),
        }
        self.settle(now);
    }
}
