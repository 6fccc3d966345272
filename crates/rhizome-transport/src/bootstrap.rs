//! What an open follower does before it starts: it looks up its first contacts, and fetches the roster from one.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use rhizome_mesh::{FetchFault, MemberAddress, Place, Roster, RosterDigest, RosterFetch, Time};
use tracing::{info, warn};

/// Sources that are silent are tried in turn for this long, since they may be starting too.
const TRY_FOR: Duration = Duration::from_secs(20);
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

/// Fetches the roster with this digest from the first of the `sources` that has it. Those need not be trusted. It blocks.
pub fn fetch_roster(
    sources: &[SocketAddr],
    digest: &RosterDigest,
) -> Result<Roster, BootstrapError> {
    let started = Instant::now();
    let mut faults = Vec::from_iter(sources.iter().map(|&at| (at, FetchFault::Silent.into())));
    loop {
        let is_open =
            |fault: &Fault| matches!(fault, Fault::Fetch(FetchFault::Silent) | Fault::Io(_));
        for (source, fault) in faults.iter_mut().filter(|(_, fault)| is_open(fault)) {
            match fetch_from(*source, digest) {
                Ok(roster) => {
                    info!(%source, members = roster.len(), "fetched the roster");
                    return Ok(roster);
                }
                Err(new) => *fault = new,
            }
        }
        if started.elapsed() >= TRY_FOR || !faults.iter().any(|(_, fault)| is_open(fault)) {
            return Err(BootstrapError(faults));
        }
        thread::sleep(TRY_FOR / 100);
    }
}

fn fetch_from(source: SocketAddr, digest: &RosterDigest) -> Result<Roster, Fault> {
    let any =
        if source.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
    socket.connect(source)?;
    let (started, mut buffer) = (Instant::now(), [0; BUFFER_LEN]);
    let now = || Time::ZERO + started.elapsed();
    let mut fetch = RosterFetch::new(now(), digest.clone(), rand::random());
    loop {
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
}
