//! What an open follower does before it starts: it looks up its first contacts, and fetches the roster from one.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::panic::resume_unwind;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use rhizome_mesh::{FetchFault, MemberAddress, Place, Roster, RosterDigest, RosterFetch, Time};
use tracing::{info, warn};

/// Sources that are silent are tried again for this long, since they may be starting too.
const TRY_FOR: Duration = Duration::from_secs(20);
/// Each source is asked this long after the one before, so that a small roster comes only once.
const HEAD_START: Duration = Duration::from_millis(100);
/// Longer than any reply, so that one which is too long is not cut to a valid one.
const BUFFER_LEN: usize = 2048;

/// No source has supplied the roster. It lists what was wrong with each.
#[derive(Debug, thiserror::Error)]
pub struct BootstrapError(Vec<(SocketAddr, Fault)>);

#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error(transparent)]
    Fetch(#[from] FetchFault),
    #[error("cannot be reached: {0}")]
    Io(#[from] io::Error),
    #[error("has the roster, which this release cannot read: {0}")]
    Roster(#[from] rhizome_mesh::RosterError),
}

impl fmt::Display for BootstrapError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("cannot fetch the roster that `roster_digest` names")?;
        if self.0.is_empty() {
            return f.write_str(": no name in `bootstrap` has an address");
        }
        self.0.iter().try_for_each(|(source, fault)| write!(f, "; {source} {fault}"))
    }
}

/// The addresses of these contacts. It blocks on the system's resolver, and logs the names that have none.
pub fn look_up(contacts: &[MemberAddress]) -> Vec<SocketAddr> {
    let addresses = |place: &Place| match place {
        Place::Ip(address) => vec![*address],
        Place::Name(name, port) => (name.as_str(), *port)
            .to_socket_addrs()
            .inspect_err(|error| warn!(name, %error, "cannot look up a name in `bootstrap`"))
            .map_or_else(|_| Vec::new(), Iterator::collect),
    };
    contacts.iter().flat_map(MemberAddress::places).flat_map(addresses).collect()
}

/// Fetches the roster with this digest from the first of the `sources` that supplies it. Those need not be trusted, so
/// none waits for another to end. It blocks.
pub fn fetch_roster(
    sources: &[SocketAddr],
    digest: &RosterDigest,
) -> Result<Roster, BootstrapError> {
    let (started, fetched) = (Instant::now(), OnceLock::new());
    let ask = |source: SocketAddr| loop {
        match fetch_from(source, digest, &fetched) {
            Ok(roster) => {
                fetched.get_or_init(|| (source, roster));
                return Ok(());
            }
            Err(Fault::Fetch(FetchFault::Silent) | Fault::Io(_))
                if started.elapsed() < TRY_FOR && fetched.get().is_none() =>
            {
                thread::sleep(TRY_FOR / 100);
            }
            Err(fault) => return Err(fault),
        }
    };
    let faults = thread::scope(|scope| {
        let begin = |(index, &source): (usize, &SocketAddr)| {
            thread::sleep(if index == 0 { Duration::ZERO } else { HEAD_START });
            let spawn =
                || (source, thread::Builder::new().spawn_scoped(scope, move || ask(source)));
            fetched.get().is_none().then(spawn)
        };
        let asking = Vec::from_iter(sources.iter().enumerate().map_while(begin));
        let fault = |(source, spawned): (_, io::Result<thread::ScopedJoinHandle<'_, _>>)| {
            let ended = spawned
                .map_err(Fault::Io)
                .and_then(|asker| asker.join().unwrap_or_else(|panic| resume_unwind(panic)));
            Some((source, ended.err()?))
        };
        asking.into_iter().filter_map(fault).collect()
    });
    let (source, roster) = fetched.into_inner().ok_or(BootstrapError(faults))?;
    info!(%source, members = roster.len(), "fetched the roster");
    Ok(roster)
}

/// Gives up once another source's roster has been `fetched`.
fn fetch_from(
    source: SocketAddr,
    digest: &RosterDigest,
    fetched: &OnceLock<(SocketAddr, Roster)>,
) -> Result<Roster, Fault> {
    let any =
        if source.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
    socket.connect(source)?;
    let (started, mut buffer) = (Instant::now(), [0; BUFFER_LEN]);
    let now = || Time::ZERO + started.elapsed();
    let mut fetch = RosterFetch::new(now(), digest.clone(), rand::random());
    while fetched.get().is_none() {
        while let Some(request) = fetch.poll_transmit(now())? {
            socket.send(&request)?;
        }
        socket
            .set_read_timeout(Some((fetch.poll_timeout() - now()).max(Duration::from_millis(1))))?;
        match socket.recv(&mut buffer) {
            Ok(len) => {
                if let Some(text) = fetch.handle_datagram(&buffer[..len])? {
                    return Ok(Roster::from_bytes(&text)?);
                }
            }
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Err(FetchFault::Silent.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_source_is_not_given_up_before_the_next_is_asked() {
        let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let sources = sockets.each_ref().map(|socket| socket.local_addr().unwrap());
        let digest = "0123456789abcdef".parse().unwrap();
        thread::spawn(move || fetch_roster(&sources, &digest));
        let sender = |index: usize| sockets[index].recv_from(&mut [0; BUFFER_LEN]).unwrap().1;
        let first = sender(0);
        sender(1);
        sockets[0].set_nonblocking(true).unwrap();
        while sockets[0].recv(&mut [0; BUFFER_LEN]).is_ok() {}
        sockets[0].set_nonblocking(false).unwrap();
        // Each attempt has a socket of its own.
        assert_eq!(sender(0), first);
    }
}
