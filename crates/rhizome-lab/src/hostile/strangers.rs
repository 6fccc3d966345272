//! The lies that only an open follower can tell.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rhizome_mesh::wire::{Frame, Token};
use rhizome_mesh::{Outgoing, PeerId, Time, Transmit};
use rhizome_overlay::{MAX_REFERRALS, Referral, Reply, Request};

use super::scene::{Scene, edit, first_frame};
use super::{LabBackend, Tactic};

/// Says that it has the witnesses' word at first hand, so that its neighbours take that from it.
pub(super) struct ClaimWord;

impl<B: LabBackend> Tactic<B> for ClaimWord {
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Challenge(challenge) = frame {
                challenge.offer = Some(0);
            }
        })
    }
}

/// Passes attestations on only once they are stale.
#[derive(Default)]
pub(super) struct Hoard {
    kept: VecDeque<(Time, Outgoing)>,
}

impl<B: LabBackend> Tactic<B> for Hoard {
    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        if !matches!(first_frame(&outgoing), Some(Frame::Attestations(_))) {
            return Some(outgoing);
        }
        self.kept.push_back((scene.now + Duration::from_secs(6), outgoing));
        None
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        while let Some((_, outgoing)) = self.kept.pop_front_if(|(due, _)| *due <= scene.now) {
            scene.added.push_back(outgoing);
        }
    }
}

/// Makes attestations say that the witnesses hold nothing, or passes true ones off as answers to the latest token.
#[derive(Default)]
pub(super) struct Perjure {
    tokens: BTreeMap<PeerId, Token>,
}

impl<B: LabBackend> Tactic<B> for Perjure {
    fn hear(&mut self, _: &mut Scene<B>, from: PeerId, frame: &mut Frame<'_>) {
        if let Frame::Challenge(challenge) = frame {
            self.tokens.insert(from, challenge.token);
        }
    }

    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        let latest = self.tokens.get(&outgoing.peer).copied();
        edit(outgoing, |frame| {
            let Frame::Attestations(attestations) = frame else { return };
            if let Some(latest) = latest.filter(|_| scene.rng.random()) {
                attestations.token = latest;
            } else {
                attestations.all.iter_mut().for_each(|attestation| attestation.held.clear());
            }
        })
    }
}

/// Refers every newcomer to its target's host, at as many ports as a welcome holds.
pub(super) struct Misrefer;

impl<B: LabBackend> Tactic<B> for Misrefer {
    fn release(&mut self, scene: &mut Scene<B>, transmit: &Transmit, sealed: &[u8]) -> bool {
        let Some((nonce, Reply::Welcome(mut welcome))) = Reply::parse(sealed) else { return true };
        let victim = scene.config.roster.member(scene.target.unwrap_or(PeerId(0)));
        let Some(victim) = victim.address.single() else { return true };
        let ports = std::iter::repeat_with(|| scene.rng.random_range(1024..=u16::MAX));
        let referral = |port| Referral { address: (victim.ip(), port).into(), has_vacancy: true };
        welcome.referrals = ports.take(MAX_REFERRALS).map(referral).collect();
        scene.send_raw(transmit.to, Reply::Welcome(welcome).to_vec(nonce), None);
        false
    }
}

/// Asks its target, or the first producer, for cookies, pages and slots under ever new keys, 3,000 times a second.
#[derive(Default)]
pub(super) struct Gatecrash {
    cookie: [u8; 16],
}

impl Gatecrash {
    const NONCE: [u8; 8] = *b"crashing";
}

impl<B: LabBackend> Tactic<B> for Gatecrash {
    fn admit(&mut self, _: &mut Scene<B>, _: SocketAddr, datagram: &mut [u8]) -> bool {
        if let Some((Self::NONCE, Reply::Cookie(cookie))) = Reply::parse(datagram) {
            self.cookie = cookie;
        }
        true
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let victim = scene.config.roster.member(scene.target.unwrap_or(PeerId(0)));
        let (Some(victim), cookie) = (victim.address.single(), self.cookie) else { return };
        for _ in 0..5 {
            let knock = Request::Knock { cookie, applicant: Some(scene.rng.random()) };
            for request in [Request::Hello, knock, Request::Page { cookie, page: 0 }] {
                scene.send_raw(victim, request.to_vec(Self::NONCE), None);
            }
        }
    }
}
