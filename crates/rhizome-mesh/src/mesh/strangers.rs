//! The [attestations](crate::word::attestations) that witnesses sign, members gather and open followers go by.

use rhizome_link::{Budget, PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::messages::ReplyPath;
use rhizome_multicast::slot::Sender;
use rhizome_overlay::Standing;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::wire::{
    Attestation, AttestationRequest, Attestations, Digest, Frame, MAX_SPAN_BYTES, NameTopic, Poll,
    PollAnswer, SignedName, Token, fitting_spans,
};

use super::Mesh;
use crate::answers;
use crate::table::Proof;
use crate::word::attestations::{Attesters, Relay};
use crate::word::polls::Holdings;

pub(super) struct Strangers {
    /// It is out while the upkeep uses it.
    pub relay: Option<Box<Relay>>,
    /// As of the roster in force, the witnesses with this digest and this run of terms. A public lot takes a hash for
    /// each member.
    attesters: Option<((Digest, usize), Attesters)>,
    /// See [`Attesters::offices`].
    offices: Option<Vec<(Digest, Height)>>,
    /// As a witness. Each member with guests asks for one signature a second.
    signatures: Budget,
    /// The same for names, which must not use up the attestations' share.
    name_signatures: Budget,
}

impl Strangers {
    pub fn new(relay: Relay) -> Strangers {
        let signatures = Budget::per_second(1000, 200);
        Strangers {
            relay: Some(Box::new(relay)),
            attesters: None,
            offices: None,
            signatures,
            name_signatures: Budget::per_second(1000, 200),
        }
    }

    pub fn handle_roster(&mut self) {
        (self.attesters, self.offices) = (None, None);
    }
}

impl<B: Backend> Mesh<B> {
    fn attesters(&mut self) -> &Attesters {
        let (witnesses, known) = (self.epochs.office().witnesses, &mut self.strangers.attesters);
        let roster = self.table.roster();
        let height = self
            .polls
            .panel_height(&self.config, &Holdings { table: &self.table, gate: &self.gate });
        let chosen_by = (witnesses.digest(), roster.terms().run_of(height.0));
        let choose = || {
            if self.config.is_open_follower() {
                Attesters::wished(roster, height)
            } else {
                Attesters::of(roster, witnesses, height)
            }
        };
        known.take_if(|(of, _)| *of != chosen_by);
        &known.get_or_insert_with(|| (chosen_by, choose())).1
    }

    /// Lets a stale follower go by another office, if its roster wishes for that in its own term or a later one. Only
    /// witnesses in office sign, so a neighbour that names a false one gains nothing.
    fn try_office(&mut self, now: Time, office: Digest) {
        let (roster, own) =
            (self.table.roster(), Holdings { table: &self.table, gate: &self.gate });
        if self.polls.is_stale(now) {
            let run_of = |height: Height| roster.terms().run_of(height.0);
            let mut terms =
                self.strangers.offices.get_or_insert_with(|| Attesters::offices(roster)).iter();
            let term = terms
                .find(|&&(of, first)| of == office && run_of(first) >= run_of(own.panel_height()));
            if let Some(&(_, first)) = term {
                self.polls.attested_term = first;
            }
        }
    }

    pub(super) fn review_strangers(&mut self, now: Time) {
        let me = self.multicast.around().me;
        let takes_part =
            self.config.is_open_follower() || self.roster().standing(me) == Standing::Public;
        let Some(mut relay) = self.strangers.relay.take_if(|relay| takes_part && relay.has_peers())
        else {
            return;
        };
        relay.set_attesters(self.attesters());
        if self.config.is_open_follower() {
            for (peer, challenge) in relay.poll_challenges(now, me, self.multicast.neighbours()) {
                self.multicast.links().send_along(peer, &challenge);
            }
            for (peer, wish) in relay.poll_names_wanted(now, self.multicast.neighbours()) {
                self.multicast.links().send(peer, &wish);
            }
            let floor = self.table.floor();
            let proven = relay.poll_proven().into_iter().filter(|skip| *skip.end() > floor);
            self.table.record_proofs(proven.map(Proof::of_skip).collect());
            if !self.polls.is_stale(now) {
                self.multicast.record_up_to_date(now);
            }
        } else {
            for (key, request) in relay.poll_requests(now, me, self.multicast.neighbours()) {
                let Some(witness) = self.roster().find(&key) else { continue };
                if witness != me {
                    self.multicast.ask(now, witness, &Frame::AttestationRequest(request));
                } else if let Some(own) = self.attest(now, me, request) {
                    let _ = relay.handle_answer::<B>(now, &key, request.root, own);
                }
            }
            for (key, topic) in relay.poll_name_requests(now) {
                let Some(witness) = self.roster().find(&key) else { continue };
                if witness != me {
                    self.multicast.ask(now, witness, &Frame::SignedNameRequest(topic));
                } else if let Some(own) = self.sign_name(now, topic) {
                    let _ = relay.handle_signed_name::<B>(now, &key, (topic, own));
                }
            }
        }
        for (peer, frame) in relay.poll_attestations(now, self.multicast.neighbours()) {
            self.multicast.links().send(peer, &frame);
        }
        self.strangers.relay = Some(relay);
    }

    pub(super) fn handle_attestation_request(
        &mut self,
        now: Time,
        from: (PeerId, ReplyPath),
        request: AttestationRequest,
    ) {
        if self.roster().standing(from.0) == Standing::Public
            && let Some(attestation) = self.attest(now, from.0, request)
        {
            self.multicast.answer(now, from, &Frame::Attestation(request.root, attestation));
        }
    }

    /// This node's seat, if it is one of those that an office names, and has a vote.
    fn seat_in(&mut self, office: Digest) -> Option<u8> {
        let has_vote = self.polls.has_vote(&self.epochs.post()) || self.polls.is_of_sample();
        let (may_sign, me) = (has_vote && self.roster().can_attest(), self.config.identity.key());
        let attesters = self.attesters();
        attesters.seat_of(&me).filter(|_| may_sign && attesters.office == office)
    }

    /// This node's signed answer, if it has a seat.
    fn attest(
        &mut self,
        now: Time,
        from: PeerId,
        request: AttestationRequest,
    ) -> Option<Attestation> {
        let AttestationRequest { office, root, room } = request;
        let seat = self.seat_in(office).filter(|_| self.strangers.signatures.take(now))?;
        let poll = Poll {
            stamp: 0,
            hops: 0,
            max_age: Default::default(),
            is_for_denial: false,
            wants_clock: false,
            has_nearer_pins: false,
            room: room.min(MAX_SPAN_BYTES),
        };
        let own = (self.epochs.post(), self.epochs.is_granted(), self.epochs.closed());
        let PollAnswer { is_settled, is_cut, has_leap, needs, floor, held, used, .. } =
            self.polls.handle_poll(now, (from, poll), own, &self.table);
        let (proven, signature) = (Vec::new(), [0; 64]);
        let mut unsigned = Attestation {
            seat,
            is_settled,
            is_cut,
            has_leap,
            needs,
            floor,
            held,
            used,
            proven,
            signature,
        };
        unsigned.proven =
            fitting_spans(self.table.proven(), room.saturating_sub(unsigned.spans_len())).0;
        let scope = (&self.roster().network_id(), &office, &root);
        Some(unsigned.signed::<B>(&self.config.identity, scope))
    }

    pub(super) fn handle_attestation(
        &mut self,
        now: Time,
        from: PeerId,
        root: Token,
        attestation: Attestation,
    ) {
        let key = self.roster().member(from).key;
        if self.roster().standing(self.multicast.around().me) == Standing::Public
            && let Some(relay) = &mut self.strangers.relay
            && relay.handle_answer::<B>(now, &key, root, attestation).is_err()
        {
            self.multicast.cut_off_forger(now, from);
        }
    }

    pub(super) fn handle_attestations(&mut self, now: Time, from: Sender, frame: Attestations) {
        // The roster may have changed since the last upkeep, and the polls' panel with it.
        let office = self.attesters().office;
        let Some(relay) =
            self.strangers.relay.as_mut().filter(|relay| relay.is_upstream(from.slot))
        else {
            return;
        };
        if office != frame.office {
            return self.try_office(now, frame.office);
        }
        let Ok(news) = relay.handle_attestations::<B>(now, from.slot, frame) else {
            return self.multicast.cut_off_forger(now, from.id);
        };
        let own = Holdings { table: &self.table, gate: &self.gate };
        for attested in news {
            self.polls.handle_attestation(now, attested, &own);
        }
    }

    pub(super) fn handle_name_request(
        &mut self,
        now: Time,
        from: (PeerId, ReplyPath),
        topic: NameTopic,
    ) {
        if self.roster().standing(from.0) == Standing::Public
            && let Some(name) = self.sign_name(now, topic)
        {
            self.multicast.answer(now, from, &Frame::SignedName(topic, name));
        }
    }

    fn sign_name(&mut self, now: Time, topic: NameTopic) -> Option<SignedName> {
        let hash = answers::held_at(topic.height, self.epochs.limits(), &self.table)?;
        let seat =
            self.seat_in(topic.office).filter(|_| self.strangers.name_signatures.take(now))?;
        let scope = (&self.roster().network_id(), topic);
        Some(SignedName::sign::<B>(&self.config.identity, scope, (seat, hash)))
    }

    pub(super) fn handle_signed_name(
        &mut self,
        now: Time,
        from: PeerId,
        said: (NameTopic, SignedName),
    ) {
        let key = self.roster().member(from).key;
        if let Some(relay) = &mut self.strangers.relay
            && relay.handle_signed_name::<B>(now, &key, said).is_err()
        {
            self.multicast.cut_off_forger(now, from);
        }
    }

    pub(super) fn handle_names_wanted(&mut self, now: Time, from: Sender, wish: (NameTopic, u64)) {
        let Some(relay) = &mut self.strangers.relay else { return };
        let mut links = self.multicast.links();
        for frame in relay.handle_names_wanted(now, from.slot, wish) {
            if links.allow_reply(now, from.slot) {
                links.send(from.id, &frame);
            }
        }
    }

    pub(super) fn handle_signed_names(
        &mut self,
        now: Time,
        from: Sender,
        said: (NameTopic, Vec<SignedName>),
    ) {
        if let Some(relay) = &mut self.strangers.relay
            && relay.handle_signed_names::<B>(now, from.slot, said).is_err()
        {
            self.multicast.cut_off_forger(now, from.id);
        }
    }

    /// At an open follower: the blocks to search for at those `stuck` heights that keep the attestations from agreeing.
    pub(super) fn poll_contenders(&mut self, now: Time, stuck: &[Height]) -> Vec<BlockName> {
        let Mesh { strangers, contenders, polls, table, gate, .. } = self;
        let Some(relay) = strangers.relay.as_mut().filter(|_| self.config.is_open_follower())
        else {
            return Vec::new();
        };
        contenders.handle_upkeep(now, stuck, &self.searches);
        let awaited = polls.awaited(now, stuck, false);
        let seek = |height| {
            let named = (height, relay.want_names(now, height));
            contenders.poll_sought(now, named, (table, gate, &self.disputes), polls)
        };
        awaited.into_iter().filter_map(seek).collect()
    }
}
