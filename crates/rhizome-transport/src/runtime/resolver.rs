//! Looks up the host names in the roster and the pins, and again from time to time.
//!
//! The system's resolver blocks, for as long as a member's name server likes. So look-ups have
//! several threads of their own, and nothing waits for them, not even a node that is stopping.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rhizome_link::{Addresses, PeerId};
use rhizome_mesh::{MemberAddress, Place};
use tracing::warn;

const THREADS: usize = 8;
/// A member that moves dials out from its new address, so this need not be short.
const REFRESH: Duration = Duration::from_secs(300);
/// The wait after a failed look-up doubles from this up to [`REFRESH`].
const FIRST_RETRY: Duration = Duration::from_secs(1);

type LookUp = Box<dyn Fn(&str, u16) -> io::Result<Vec<SocketAddr>> + Send + Sync>;
type Report = Box<dyn Fn(PeerId, MemberAddress, Addresses) + Send + Sync>;

pub struct Resolver {
    shared: Arc<Shared>,
    threads: usize,
}

struct Shared {
    /// `None` once the resolver has been dropped.
    members: Mutex<Option<BTreeMap<PeerId, Named>>>,
    changed: Condvar,
    look_up: LookUp,
    report: Report,
}

/// A member whose entry has a host name.
#[derive(Clone)]
struct Named {
    address: MemberAddress,
    /// For each place, what it last resolved to.
    found: Vec<Vec<SocketAddr>>,
    due: Instant,
    failures: u32,
    /// Whether a thread is looking the name up. A name that hangs must not hold more than one.
    busy: bool,
}

impl Resolver {
    /// `report` is given a member, its entry, and the addresses that were found for it.
    pub fn new(report: impl Fn(PeerId, MemberAddress, Addresses) + Send + Sync + 'static) -> Self {
        let system = |host: &str, port| Ok((host, port).to_socket_addrs()?.collect());
        Self::with(Box::new(system), Box::new(report))
    }

    fn with(look_up: LookUp, report: Report) -> Self {
        let members = Mutex::new(Some(BTreeMap::new()));
        Self {
            shared: Arc::new(Shared { members, changed: Condvar::new(), look_up, report }),
            threads: 0,
        }
    }

    /// Starts a lookup of every name among these addresses, and forgets all others.
    pub fn set_contacts<'a>(
        &mut self,
        contacts: impl Iterator<Item = (PeerId, &'a MemberAddress)>,
    ) {
        let mut members = self.shared.members.lock();
        let mut old = members.take().unwrap_or_default();
        let members = members.insert(BTreeMap::new());
        for (id, address) in contacts {
            if address.places().iter().any(|place| matches!(place, Place::Name(..))) {
                let same = old.remove(&id).filter(|old| old.address == *address);
                let busy = same.as_ref().is_some_and(|old| old.busy);
                let found = same.map_or(vec![Vec::new(); address.places().len()], |old| old.found);
                let (address, due) = (address.clone(), Instant::now());
                members.insert(id, Named { address, found, due, failures: 0, busy });
            }
        }
        while self.threads < members.len().min(THREADS) {
            let shared = self.shared.clone();
            if let Err(error) =
                thread::Builder::new().name("resolver".into()).spawn(move || shared.run())
            {
                warn!(%error, "cannot start a thread to look up host names");
                break;
            }
            self.threads += 1;
        }
        self.shared.changed.notify_all();
    }
}

impl Drop for Resolver {
    fn drop(&mut self) {
        *self.shared.members.lock() = None;
        self.shared.changed.notify_all();
    }
}

impl Shared {
    fn run(&self) {
        let mut guard = self.members.lock();
        while let Some(members) = guard.as_mut() {
            let idle = members.iter_mut().filter(|(_, named)| !named.busy);
            let Some((&id, next)) = idle.min_by_key(|(_, named)| named.due) else {
                self.changed.wait(&mut guard);
                continue;
            };
            let due = next.due;
            if due > Instant::now() {
                self.changed.wait_until(&mut guard, due);
                continue;
            }
            let mut named = next.clone();
            next.busy = true;
            MutexGuard::unlocked(&mut guard, || named.refresh(&self.look_up));
            let entry = guard.as_mut().and_then(|members| members.get_mut(&id));
            if let Some(entry) = entry.filter(|entry| entry.address == named.address) {
                (self.report)(id, named.address.clone(), named.addresses());
                *entry = named;
            }
        }
    }
}

impl Named {
    /// A name that fails keeps the addresses that it had.
    fn refresh(&mut self, look_up: &LookUp) {
        let mut failed = false;
        for (place, found) in self.address.places().iter().zip(&mut self.found) {
            match place {
                Place::Ip(address) => *found = vec![*address],
                Place::Name(host, port) => match look_up(host, *port) {
                    Ok(addresses) => *found = addresses,
                    Err(error) => {
                        failed = true;
                        if self.failures == 0 {
                            warn!(host, %error, "cannot look up a member's host name");
                        }
                    }
                },
            }
        }
        let retry = FIRST_RETRY.saturating_mul(2u32.saturating_pow(self.failures));
        self.due = Instant::now() + if failed { retry.min(REFRESH) } else { REFRESH };
        self.failures = if failed { self.failures.saturating_add(1) } else { 0 };
    }

    /// If there are too many, each place and IP version keeps one before any has two.
    fn addresses(&self) -> Addresses {
        let usable =
            |address: &SocketAddr| !address.ip().is_unspecified() && !address.ip().is_multicast();
        let mut ranked = Vec::new();
        for found in &self.found {
            for ipv6 in [false, true] {
                let canonical = found
                    .iter()
                    .map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()));
                ranked.extend(
                    canonical
                        .filter(|address| address.is_ipv6() == ipv6 && usable(address))
                        .enumerate(),
                );
            }
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, address)| address).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn addresses(text: &str) -> Vec<SocketAddr> {
        text.split(' ').map(|address| address.parse().unwrap()).collect()
    }

    #[test]
    fn a_name_is_retried_followed_and_kept_through_failures_while_another_hangs() {
        let (answer, answers) = mpsc::channel();
        let (report, reports) = mpsc::channel();
        let (_never, hang) = mpsc::channel::<io::Result<Vec<SocketAddr>>>();
        let (answers, hang) = (Mutex::new(answers), Mutex::new(hang));
        let look_up = move |host: &str, _| {
            let source = if host == "slow" { &hang } else { &answers };
            source.lock().recv().map_err(io::Error::other)?
        };
        let report =
            move |id, _, found: Addresses| _ = report.send((id, Vec::from_iter(found.iter())));
        let mut resolver = Resolver::with(Box::new(look_up), Box::new(report));
        let members =
            ["slow:1", "192.0.2.1:1", "moves:1"].map(|it| it.parse::<MemberAddress>().unwrap());
        let contacts = || (0..).map(PeerId).zip(&members);
        let next = |given: Option<&str>| {
            answer.send(given.map(addresses).ok_or(io::Error::other("no such name"))).unwrap();
            let (id, found) = reports.recv_timeout(Duration::from_secs(60)).unwrap();
            assert_eq!(id, PeerId(2));
            found
        };

        resolver.set_contacts(contacts());
        assert_eq!(next(None), []);
        assert_eq!(next(Some("192.0.2.2:1")), addresses("192.0.2.2:1"));
        resolver.set_contacts(contacts());
        assert_eq!(next(None), addresses("192.0.2.2:1"));
        let many = "0.0.0.0:1 192.0.2.3:1 192.0.2.4:1 192.0.2.5:1 192.0.2.6:1 [2001:db8::1]:1";
        assert_eq!(
            next(Some(many)),
            addresses("192.0.2.3:1 [2001:db8::1]:1 192.0.2.4:1 192.0.2.5:1")
        );
    }
}
