//! The two ends of a signer's Unix socket.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use rhizome_mesh::{Format, Header};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketType};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::protocol::{self, MAX_LINE};
use crate::{Asker, SignError, Signer};

/// How long either end waits for the other. It allows for an HSM across a network.
const PATIENCE: Duration = Duration::from_secs(2);

/// A [`Signer`] in another process, written as `unix:PATH`. Each block has a connection of its own, so either end may
/// restart at any time.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct SocketSigner {
    /// The signer's socket.
    pub path: PathBuf,
}

impl SocketSigner {
    /// Binds the socket, in place of one that a dead signer has left. The umask says who may connect.
    pub fn bind(&self) -> io::Result<UnixListener> {
        let is_socket =
            fs::symlink_metadata(&self.path).is_ok_and(|file| file.file_type().is_socket());
        if is_socket
            && self.connect().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
        {
            fs::remove_file(&self.path)?;
        }
        UnixListener::bind(&self.path)
    }

    /// Answers nodes for ever.
    pub fn serve(listener: &UnixListener, signer: &dyn Signer) -> ! {
        thread::scope(|scope| {
            loop {
                // With a thread each, a client that says nothing holds up no other.
                let spawn = |(stream, _)| {
                    thread::Builder::new().spawn_scoped(scope, || answer(stream, signer))
                };
                if let Err(error) = listener.accept().and_then(spawn) {
                    warn!(%error, "cannot take a connection");
                    thread::sleep(Duration::from_millis(100));
                }
            }
        })
    }

    /// Unlike [`UnixStream::connect`], this gives up on a frozen signer whose backlog is full.
    fn connect(&self) -> io::Result<UnixStream> {
        let stream = UnixStream::from(net::socket(AddressFamily::UNIX, SocketType::STREAM, None)?);
        fcntl_setfd(&stream, FdFlags::CLOEXEC)?;
        stream.set_write_timeout(Some(PATIENCE))?;
        net::connect(&stream, &SocketAddrUnix::new(&self.path)?)?;
        Ok(stream)
    }

    fn ask(&self, request: &[u8]) -> io::Result<Vec<u8>> {
        let (deadline, mut stream) = (Instant::now() + PATIENCE, self.connect()?);
        stream.write_all(request)?;
        read_line(&stream, deadline)
    }
}

impl Signer for SocketSigner {
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError> {
        self.sign_for(header, Asker::default())
    }

    fn sign_for(&self, header: &Header, asker: Asker) -> Result<[u8; 64], SignError> {
        let answer =
            self.ask(&protocol::write_request(header, asker)).map_err(|error| match error.kind() {
                ErrorKind::WouldBlock | ErrorKind::TimedOut => {
                    format!("{self} did not answer within {} s", PATIENCE.as_secs())
                }
                _ => format!("no signer answers at {self}: {error}"),
            });
        protocol::read_answer(&answer.map_err(SignError::Unavailable)?)
    }

    fn reads(&self, format: Format) -> bool {
        let answer = self.ask(&protocol::write_reads(format));
        answer.is_ok_and(|answer| protocol::read_reads(&answer) == Some(format))
    }
}

fn answer(mut stream: UnixStream, signer: &dyn Signer) -> io::Result<()> {
    let line = read_line(&stream, Instant::now() + PATIENCE)?;
    if let Some(format) = protocol::read_reads(&line).filter(|&format| signer.reads(format)) {
        return stream.write_all(&protocol::write_reads(format));
    }
    let request = protocol::read_request(&line);
    stream.write_all(&protocol::write_answer(
        request.and_then(|(header, asker)| signer.sign_for(&header, asker)),
    ))
}

/// A line that is too long is cut short, so that its parser refuses it.
fn read_line(mut stream: &UnixStream, deadline: Instant) -> io::Result<Vec<u8>> {
    let (mut line, mut len) = (vec![0; MAX_LINE], 0);
    while len < MAX_LINE && !line[..len].contains(&b'\n') {
        let left = deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
        stream.set_read_timeout(Some(left))?;
        match stream.read(&mut line[len..]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => len += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    line.truncate(len);
    Ok(line)
}

impl FromStr for SocketSigner {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let path = text.strip_prefix("unix:").filter(|path| !path.is_empty());
        Ok(Self { path: path.ok_or("a signer's address is `unix:PATH`")?.into() })
    }
}

impl fmt::Display for SocketSigner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "unix:{}", self.path.display())
    }
}

impl TryFrom<String> for SocketSigner {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<SocketSigner> for String {
    fn from(signer: SocketSigner) -> Self {
        signer.to_string()
    }
}
