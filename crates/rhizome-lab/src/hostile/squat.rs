//! Dialling everyone, to take the slots of nodes that start or restart.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_link::{Class, Config, Contact, Endpoint, Event, Offer, PeerId};
use rhizome_mesh::wire::{Advertised, Frame, Inventory};
use rhizome_mesh::{Roster, Transmit};
use rhizome_overlay::{Beacon, DialReason, eligible};

use super::lie::adverts;
use super::scene::{Beat, Scene};
use super::{LabBackend, Tactic};

const MAX_LINKS: usize = 512;
const DIAL_EVERY_MS: u64 = 20;
const TELL_EVERY_MS: u64 = 500;
/// Long enough to be no lure, so that squatting is measured by itself.
const DISTANCE_MS: u16 = 400;

/// Takes the mesh off the wire and holds as many links as it can get. On each it claims a route, so
/// that the victim does not know that it lacks one, and that no block was ever made.
#[derive(Default)]
pub(super) struct Squat {
    endpoint: Option<Endpoint>,
    reachable: Vec<PeerId>,
    linked: BTreeSet<PeerId>,
    dial: Beat,
    tell: Beat,
}

impl Squat {
    fn start<B: LabBackend>(&mut self, scene: &mut Scene<B>) -> Endpoint {
        let (roster, me) = (&scene.config.roster, scene.me);
        self.reachable = roster.ids().filter(|&peer| eligible(roster, me, peer)).collect();
        let config = Config {
            link_secret: scene.config.identity.link_secret(),
            network_id: roster.network_id(),
            mtu: scene.config.roster.mtu(),
            offer: Offer::CURRENT,
            max_links: MAX_LINKS,
            seed: scene.rng.random(),
        };
        let mut endpoint = Endpoint::new(scene.now, config);
        // It looks open to all, and too short of neighbours to be evicted.
        endpoint.set_beacon(
            Beacon { degree: 2, has_vacancy: true, needs_route: false, receiving: true }.into(),
        );
        endpoint
    }
}

impl<B: LabBackend> Tactic<B> for Squat {
    fn admit(&mut self, scene: &mut Scene<B>, from: SocketAddr, datagram: &mut [u8]) -> bool {
        let roster = &scene.config.roster;
        if let Some(endpoint) = &mut self.endpoint {
            let admit = |key: &_| Some(contact(roster, roster.find_link_key(key)?));
            endpoint.handle_datagram(scene.now, from, datagram, admit);
            flush(scene, endpoint);
        }
        false
    }

    fn release(&mut self, _: &mut Scene<B>, _: &Transmit, _: &[u8]) -> bool {
        false
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let now = scene.now;
        let mut endpoint = self.endpoint.take().unwrap_or_else(|| self.start(scene));
        endpoint.handle_timeout(now);
        while let Some(event) = endpoint.poll_event() {
            match event {
                Event::Up { peer, .. } => self.linked.insert(peer),
                Event::Down { peer, .. } => self.linked.remove(&peer),
                _ => false,
            };
        }
        if self.dial.is_due(now, DIAL_EVERY_MS) {
            let anyone = self.reachable.choose(&mut scene.rng).copied();
            for peer in scene.target.into_iter().chain(anyone) {
                let reason =
                    if scene.rng.random() { DialReason::Plain } else { DialReason::Urgent };
                endpoint.dial(now, &contact(&scene.config.roster, peer), reason as u8);
            }
        }
        if self.tell.is_due(now, TELL_EVERY_MS) {
            let mut frames = adverts(scene, Advertised::Offer { distance: DISTANCE_MS, hops: 8 });
            frames.push(Frame::Inventory(Inventory {
                synced: true,
                is_filling: false,
                position: None,
                heights: Vec::new(),
            }));
            for frame in frames.iter().map(Frame::to_vec) {
                for &peer in &self.linked {
                    let mut datagram = Vec::new();
                    if let Some(to) =
                        endpoint.seal(now, peer, Class::Control, &frame, &mut datagram)
                    {
                        scene.send_raw(to, datagram, None);
                    }
                }
            }
        }
        flush(scene, &mut endpoint);
        self.endpoint = Some(endpoint);
    }
}

fn flush<B: LabBackend>(scene: &mut Scene<B>, endpoint: &mut Endpoint) {
    let mut datagram = Vec::new();
    while let Some(to) = endpoint.poll_transmit(scene.now, &mut datagram) {
        scene.send_raw(to, std::mem::take(&mut datagram), None);
    }
}

fn contact(roster: &Roster, peer: PeerId) -> Contact {
    let member = roster.member(peer);
    Contact { peer, addresses: member.address.literal(), link_key: member.link_key }
}
