//! Looks up host names, and again from time to time or when their addresses do not answer.
//!
//! The system's resolver blocks, for as long as a member's name server likes. So each look-up has a
//! thread of its own, and nothing waits for it, not even a node that is stopping. Names that hang
//! cannot take all the threads from those that answer.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rhizome_link::{Addresses, PeerId};
use rhizome_overlay::{MemberAddress, Place};
use tracing::warn;

/// How many look-ups run at once, apart from those that have turned out slow.
const AT_ONCE: usize = 8;
/// A look-up that takes this long is slow.
const SLOW_AFTER: Duration = Duration::from_millis(200);
/// The most look-ups at once. Names that were slow the last time get half of them.
const MAX_THREADS: usize = 256;
/// A name whose address is silent is looked up sooner, so this need not be short.
const REFRESH: Duration = Duration::from_secs(300);
/// The wait after a look-up that failed, or whose address is silent, doubles from the first of these to the second, so a node has its
/// peers back soon after an outage of any length.
const RETRIES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];

/// A silence this long after the last look-up is a new one.
const NEW_SILENCE_AFTER: Duration = Duration::from_secs(30);

type LookUp = Box<dyn Fn(&str, u16) -> io::Result<Vec<SocketAddr>> + Send + Sync>;
type Report = Box<dyn Fn(PeerId, MemberAddress, Addresses) + Send + Sync>;

/// Keeps the addresses of named peers current.
pub struct Resolver {
    shared: Arc<Shared>,
    is_started: bool,
}

struct Shared {
    /// `None` once the resolver has been dropped.
    state: Mutex<Option<State>>,
    changed: Condvar,
    look_up: LookUp,
    report: Report,
}

#[derive(Default)]
struct State {
    members: BTreeMap<PeerId, Named>,
    running: Vec<Running>,
}

/// A look-up that has a thread.
struct Running {
    id: PeerId,
    address: MemberAddress,
    slow_at: Instant,
    was_slow: bool,
}

/// A member whose entry has a host name.
#[derive(Clone)]
struct Named {
    address: MemberAddress,
    /// For each place, what it last resolved to.
    found: Vec<Vec<SocketAddr>>,
    due: Instant,
    failures: u32,
    looked_up: Instant,
    /// How many look-ups in a row a silence has brought forward.
    silences: u32,
    /// Whether a thread is looking the name up. A name that hangs must not hold more than one.
    busy: bool,
    was_slow: bool,
}

impl Resolver {
    /// `report` is given a member, its entry, and the addresses that were found for it.
    pub fn new(report: impl Fn(PeerId, MemberAddress, Addresses) + Send + Sync + 'static) -> Self {
        let system = |host: &str, port| Ok((host, port).to_socket_addrs()?.collect());
        Self::with(Box::new(system), Box::new(report))
    }

    /// Like [`new`](Self::new), with another source of addresses than the system's.
    pub fn with(look_up: LookUp, report: Report) -> Self {
        let state = Mutex::new(Some(State::default()));
        let shared = Arc::new(Shared { state, changed: Condvar::new(), look_up, report });
        // A later roster may be the first with names, and by then the system may have no thread to spare.
        Self { is_started: shared.spawn(Shared::run).is_ok(), shared }
    }

    /// Starts a lookup of every name among these addresses, and forgets all others.
    pub fn set_contacts<'a>(
        &mut self,
        contacts: impl Iterator<Item = (PeerId, &'a MemberAddress)>,
    ) {
        let mut guard = self.shared.state.lock();
        let State { members, running } = guard.get_or_insert_default();
        let mut old = std::mem::take(members);
        for (id, address) in contacts {
            if address.places().iter().any(|place| matches!(place, Place::Name(..))) {
                let same = old.remove(&id).filter(|old| old.address == *address);
                let busy = running.iter().any(|running| running.is_of(id, address));
                let was_slow = same.as_ref().is_some_and(|old| old.was_slow);
                let found = same.map_or(vec![Vec::new(); address.places().len()], |old| old.found);
                members.insert(id, Named { found, busy, was_slow, ..Named::new(address.clone()) });
            }
        }
        if !self.is_started && !members.is_empty() {
            let started = self.shared.spawn(Shared::run);
            self.is_started = started
                .inspect_err(|error| warn!(%error, "cannot start a thread to look up host names"))
                .is_ok();
        }
        self.shared.changed.notify_all();
    }

    /// Brings forward the look-ups of peers that do not answer. One that stays silent costs one look-up in 8 s.
    pub fn look_again(&self, silent: &[PeerId]) {
        if silent.is_empty() {
            return;
        }
        let (mut guard, now) = (self.shared.state.lock(), Instant::now());
        for id in silent {
            if let Some(named) = guard.as_mut().and_then(|state| state.members.get_mut(id)) {
                named.handle_silence(now);
            }
        }
        self.shared.changed.notify_all();
    }
}

impl Drop for Resolver {
    fn drop(&mut self) {
        *self.shared.state.lock() = None;
        self.shared.changed.notify_all();
    }
}

impl Shared {
    fn spawn(self: &Arc<Self>, work: impl FnOnce(&Arc<Self>) + Send + 'static) -> io::Result<()> {
        let shared = self.clone();
        thread::Builder::new().name("resolver".into()).spawn(move || work(&shared)).map(drop)
    }

    /// Starts each look-up when it is due.
    fn run(self: &Arc<Self>) {
        let mut guard = self.state.lock();
        while let Some(state) = guard.as_mut() {
            let now = Instant::now();
            match state.next(now) {
                None => self.changed.wait(&mut guard),
                Some((_, at)) if at > now => _ = self.changed.wait_until(&mut guard, at),
                Some((id, _)) => {
                    let Some(named) = state.members.get(&id).cloned() else { continue };
                    state.begin(now, id);
                    let copy = named.clone();
                    // At a limit on threads, names are looked up one after the other.
                    if self.spawn(move |shared| shared.refresh(id, copy)).is_err() {
                        MutexGuard::unlocked(&mut guard, || self.refresh(id, named));
                    }
                }
            }
        }
    }

    fn refresh(&self, id: PeerId, mut named: Named) {
        named.refresh(&self.look_up);
        let mut guard = self.state.lock();
        let Some(State { members, running }) = guard.as_mut() else { return };
        running.retain(|running| !running.is_of(id, &named.address));
        if let Some(entry) = members.get_mut(&id).filter(|entry| entry.address == named.address) {
            (self.report)(id, named.address.clone(), named.addresses());
            *entry = named;
        }
        self.changed.notify_all();
    }
}

impl State {
    /// The member to look up next, and when. `None` if a look-up has to end first.
    fn next(&self, now: Instant) -> Option<(PeerId, Instant)> {
        let has_room = self.running.len() < MAX_THREADS;
        let slow = self.running.iter().filter(|running| running.was_slow).count();
        let may_start =
            |named: &Named| has_room && !named.busy && (!named.was_slow || slow < MAX_THREADS / 2);
        let idle = self.members.iter().filter(|(_, named)| may_start(named));
        let (&id, named) =
            idle.min_by_key(|(_, named)| (named.due.max(now), named.was_slow, named.due))?;
        // `running` is in the order of starting.
        let free_at =
            self.running.iter().nth_back(AT_ONCE - 1).map_or(now, |running| running.slow_at);
        Some((id, named.due.max(free_at)))
    }

    fn begin(&mut self, now: Instant, id: PeerId) {
        if let Some(named) = self.members.get_mut(&id) {
            named.busy = true;
            let (address, was_slow) = (named.address.clone(), named.was_slow);
            self.running.push(Running { id, address, slow_at: now + SLOW_AFTER, was_slow });
        }
    }
}

impl Running {
    fn is_of(&self, id: PeerId, address: &MemberAddress) -> bool {
        self.id == id && self.address == *address
    }
}

fn retry_after(tries: u32) -> Duration {
    RETRIES[0].saturating_mul(2u32.saturating_pow(tries)).min(RETRIES[1])
}

impl Named {
    fn new(address: MemberAddress) -> Named {
        let (found, now) = (vec![Vec::new(); address.places().len()], Instant::now());
        Named {
            address,
            found,
            due: now,
            failures: 0,
            looked_up: now,
            silences: 0,
            busy: false,
            was_slow: false,
        }
    }

    fn handle_silence(&mut self, now: Instant) {
        if now - self.looked_up >= NEW_SILENCE_AFTER {
            self.silences = 0;
        }
        if self.due > self.looked_up + RETRIES[1] {
            self.due = self.looked_up + retry_after(self.silences);
            self.silences = self.silences.saturating_add(1);
        }
    }

    /// A name that fails keeps the addresses that it had.
    fn refresh(&mut self, look_up: &LookUp) {
        let (began, mut failed) = (Instant::now(), false);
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
        self.was_slow = began.elapsed() >= SLOW_AFTER;
        // A resolver that filters names answers with an address that nobody can send to.
        failed |= self.addresses().iter().next().is_none();
        self.looked_up = Instant::now();
        self.due = self.looked_up + if failed { retry_after(self.failures) } else { REFRESH };
        self.failures = if failed { self.failures.saturating_add(1) } else { 0 };
    }

    /// If there are too many, each place and IP version keeps one before any has two.
    fn addresses(&self) -> Addresses {
        let usable =
            |address: &SocketAddr| !address.ip().is_unspecified() && !address.ip().is_multicast();
        let mut ranked = Vec::new();
        for found in &self.found {
            for ipv6 in [false, true] {
                // This keeps the scope of a link-local address.
                let canonical = found.iter().copied().map(|mut address| {
                    address.set_ip(address.ip().to_canonical());
                    address
                });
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

    fn named(was_slow: bool) -> Named {
        Named { was_slow, ..Named::new("name:1".parse().unwrap()) }
    }

    #[test]
    fn a_silent_address_is_looked_up_again_soon_but_not_ever_faster() {
        let look_up: LookUp = Box::new(|_, _| Ok(addresses("[fe80::1%2]:1")));
        let mut named = named(false);
        let waits = [0, 0, 0, 0, 0, 60].map(|quiet_s| {
            named.refresh(&look_up);
            for _ in 0..10 {
                named.handle_silence(named.looked_up + Duration::from_secs(quiet_s));
            }
            (named.due - named.looked_up).as_secs()
        });
        assert_eq!(waits, [1, 2, 4, 8, 8, 1]);
        assert_eq!(Vec::from_iter(named.addresses().iter()), addresses("[fe80::1%2]:1"));
    }

    #[test]
    fn a_name_is_tried_every_few_seconds_however_long_it_has_failed() {
        let answers: [LookUp; 2] = [
            Box::new(|_, _| Err(io::Error::other("no such name"))),
            Box::new(|_, _| Ok(addresses("0.0.0.0:1"))),
        ];
        for look_up in answers {
            let mut named = Named { found: vec![addresses("192.0.2.1:1")], ..named(false) };
            for _ in 0..100 {
                named.refresh(&look_up);
                assert!(named.due <= Instant::now() + Duration::from_secs(8));
            }
        }
    }

    #[test]
    fn a_name_is_found_behind_many_that_hang() {
        let ((report, reports), (_never, hang)) = (mpsc::channel(), mpsc::channel::<()>());
        let hang = Mutex::new(hang);
        let look_up = move |host: &str, _| {
            if host == "slow" {
                hang.lock().recv().map_err(io::Error::other)?;
            }
            Ok(addresses("192.0.2.1:1"))
        };
        let report = move |id, _, _| _ = report.send(id);
        let mut resolver = Resolver::with(Box::new(look_up), Box::new(report));
        let [slow, quick] = ["slow:1", "quick:1"].map(|text| text.parse().unwrap());
        resolver.set_contacts((0..).map(PeerId).zip([&slow; 20].into_iter().chain([&quick])));
        assert_eq!(reports.recv_timeout(Duration::from_secs(60)), Ok(PeerId(20)));
    }

    #[test]
    fn names_that_are_known_to_hang_leave_threads_for_the_others() {
        let members = (0..1000).map(|id| (PeerId(id), named(true))).collect();
        let (mut state, mut now) = (State { members, running: Vec::new() }, Instant::now());
        while let Some((id, at)) = state.next(now) {
            now = now.max(at);
            state.begin(now, id);
        }
        assert_eq!(state.running.len(), MAX_THREADS / 2);
        state.members.insert(PeerId(1000), named(false));
        assert!(
            state.next(now).is_some_and(|(id, at)| id == PeerId(1000) && at <= now + SLOW_AFTER)
        );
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
