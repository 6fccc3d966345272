//! Keeps the mesh's view of addresses current: those of names, and the host's own.

use std::net::SocketAddr;
use std::time::Duration;

use rhizome_link::{Addresses, Lines, PeerId, Time};
use rhizome_mesh::{Config, MemberAddress, Place};
use rhizome_net::{Resolver, is_own, reaches};
use tracing::warn;

use super::engine::Message;
use super::mailbox::Address;
use crate::Mesh;

/// How often the names of silent peers are handed to the resolver.
const REVIEW_NAMES: Duration = Duration::from_millis(250);
/// How often the host is asked which of the node's listed addresses it has. A line can come up late.
const REVIEW_LINES: Duration = Duration::from_secs(5);

/// Some members have only addresses of an IP version that the node does not listen on.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "{members} of the members cannot be reached from {listen}, which is of the other IP version; give this host both, and start with `listen = \"[::]:{}\"`",
    listen.port()
)]
pub struct UnreachableMembers {
    members: usize,
    listen: SocketAddr,
}

impl UnreachableMembers {
    /// Counts the unreachable members. A host name is presumed to be within reach.
    pub fn find(listen: SocketAddr, config: &Config) -> Option<Self> {
        let is_beyond = |place: &Place| matches!(*place, Place::Ip(to) if !reaches(listen, to));
        let unreachable =
            |member: &&MemberAddress| !member.is_none() && member.places().iter().all(is_beyond);
        let members = config.contacts().map(|(_, address)| address).filter(unreachable).count();
        (members > 0).then_some(Self { members, listen })
    }
}

pub(super) struct Network {
    listen: SocketAddr,
    resolver: Resolver,
    next_names: Time,
    next_lines: Time,
}

impl Network {
    pub fn new<D: 'static>(listen: SocketAddr, packets: Address<Message<D>>) -> Self {
        let resolver = Resolver::new(report_to(packets));
        Self { listen, resolver, next_names: Time::ZERO, next_lines: Time::ZERO }
    }

    /// Call this at the start, and for each new roster or set of pins.
    pub fn set_contacts(&mut self, config: &Config) {
        self.resolver.set_contacts(config.contacts());
        if let Some(unreachable) = UnreachableMembers::find(self.listen, config) {
            warn!("{unreachable}");
        }
    }

    pub fn handle_resolved(
        &mut self,
        mesh: &mut Mesh,
        peer: PeerId,
        entry: &MemberAddress,
        addresses: Addresses,
    ) {
        // The roster may have changed while this message waited.
        if mesh.config().address(peer) == entry {
            mesh.set_addresses(peer, addresses);
            if mesh.roster().member(peer).key == mesh.config().identity.key() {
                self.next_lines = Time::ZERO;
            }
        }
    }

    /// Does what is due. The links' timers wake the packet thread often enough for this.
    #[inline]
    pub fn review(&mut self, now: Time, mesh: &mut Mesh) {
        if now < self.next_names {
            return;
        }
        self.next_names = now + REVIEW_NAMES;
        self.resolver.look_again(&mesh.take_silent(now));
        if now >= self.next_lines && self.listen.ip().is_unspecified() {
            self.next_lines = now + REVIEW_LINES;
            let me = mesh.roster().find(&mesh.config().identity.key());
            let listed = me.map(|me| mesh.overlay().addresses(me)).unwrap_or_default();
            let has_several = listed.iter().count() > 1;
            mesh.set_lines(Lines(
                listed.iter().filter(|&own| has_several && is_own(own)).collect(),
            ));
        }
    }
}

/// Hands the resolver's results to the packet thread.
fn report_to<D>(
    packets: Address<Message<D>>,
) -> impl Fn(PeerId, MemberAddress, Addresses) + Send + Sync {
    move |peer, entry, addresses| packets.send(Message::Resolved(peer, entry, addresses))
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{Identity, Member, Pin, Roster, Schedule, Transport, TransportConfig};

    /// The sentry has no address of the hidden member, so only a new look-up can bring the link back.
    #[tokio::test]
    async fn a_hidden_member_finds_a_sentry_that_moves_and_keeps_its_name() {
        let (subnet, port) = (rand::random(), rand::random_range(20_000..30_000));
        let at = move |host| SocketAddr::from(([127, 120, subnet, host], port));
        let [sentry, hidden] = [0, 1].map(|secret| Identity::from_secret([secret; 32]));
        let members = vec![
            Member::producer(&sentry, at(200), 1500).unwrap(),
            Member::relay(&hidden, MemberAddress::default()),
        ];
        let roster = Roster::new("moves", 1500, 1 << 20, Schedule::Any, members).unwrap();
        let start = |identity: &Identity, pins, host| {
            let config = TransportConfig::new(identity.clone(), roster.clone());
            Transport::start(TransportConfig { pins, listen: Some(at(host)), ..config }).unwrap()
        };
        let (validator, _events) = start(&hidden, vec![Pin::of(&sentry, at(200))], 201);
        let name_server = Arc::new(Mutex::new(at(202)));
        let packets = validator.engine().packets.clone();
        let (asked, report) = (Arc::clone(&name_server), Box::new(report_to(packets)));
        let resolver = Resolver::with(Box::new(move |_, _| Ok(vec![*asked.lock()])), report);
        let pins = vec![Pin::of(&sentry, "sentry.test:1".parse::<MemberAddress>().unwrap())];
        validator.ask(|driver| driver.network.resolver = resolver).await.unwrap();
        validator.set_pins(pins).await.unwrap();

        for host in [202, 203] {
            *name_server.lock() = at(host);
            let (moved, _events) =
                start(&sentry, vec![Pin::of(&hidden, MemberAddress::default())], host);
            let linked = async {
                while moved.peers().await.unwrap().neighbours.is_empty() {
                    sleep(Duration::from_millis(20)).await;
                }
            };
            timeout(Duration::from_secs(60), linked).await.unwrap();
            moved.stop().await;
        }
    }
}
