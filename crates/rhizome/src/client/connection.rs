//! One TCP connection to a node or its proxy.
//!
//! Invariant: a [`Connection`] never dials again, so a request cannot reach a program that has taken the port since a proof.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use rhizome_node::Ends;
use ureq::http::{self, Method, Response};
use ureq::tls::{Certificate, TlsConfig};
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, RustlsConnector, Transport,
};
use ureq::{Agent, AsSendBody, Body};

use super::PATIENCE;
use super::address::Address;
use super::answer::Expected;

const CONNECT_PATIENCE: Duration = Duration::from_secs(5);

pub struct Connection {
    address: Address,
    agent: Agent,
    pub ends: Ends,
    /// Goes with every request.
    pub token: Option<String>,
}

/// Gives the agent its one socket.
#[derive(Debug)]
struct Dialled(Mutex<Option<TcpStream>>);

/// Gives the agent the address of its socket. A further look-up could only fail a sound connection.
#[derive(Debug)]
struct Resolved(SocketAddr);

#[derive(Debug)]
struct Socket {
    stream: TcpStream,
    buffers: LazyBuffers,
}

impl Connection {
    pub fn open(address: &Address) -> anyhow::Result<Self> {
        let mut config = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            // A redirect may turn a `PUT` into a `GET`, whose success would pass for the `PUT`'s.
            .max_redirects(0)
            .timeout_per_write(Some(PATIENCE));
        if address.has_tls() {
            config = config.tls_config(tls()?);
        }
        let (stream, ends) = dial(address).with_context(|| silent(address))?;
        let resolver = Resolved(stream.peer_addr()?);
        let connector = Dialled(Some(stream).into()).chain(RustlsConnector::default());
        let agent = Agent::with_parts(config.build(), connector, resolver);
        Ok(Self { address: address.clone(), agent, ends, token: None })
    }

    pub fn get(&self, path: &str, expected: Expected) -> anyhow::Result<Response<Body>> {
        self.exchange(Method::GET, path, (), expected, PATIENCE)
    }

    /// The answer if it is a success of the expected kind, and otherwise its [`Refusal`](super::Refusal).
    /// Gives up whenever no byte has moved for `patience`, so a slow line is no error.
    pub fn exchange(
        &self,
        method: Method,
        path: &str,
        body: impl AsSendBody,
        expected: Expected,
        patience: Duration,
    ) -> anyhow::Result<Response<Body>> {
        let mut request = http::Request::builder().method(method).uri(self.address.url(path));
        if let Some(token) = &self.token {
            request = request.header(http::header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = self.agent.configure_request(request.body(body)?);
        let response = self.agent.run(request.timeout_per_read(Some(patience)).build());
        expected.check(response.with_context(|| silent(&self.address))?, &self.address)
    }
}

fn silent(address: &Address) -> String {
    format!("no node answers at {address}")
}

fn dial(address: &Address) -> io::Result<(TcpStream, Ends)> {
    let mut stream = Err(io::ErrorKind::AddrNotAvailable.into());
    for socket in address.sockets()? {
        stream = stream.or_else(|_| TcpStream::connect_timeout(&socket, CONNECT_PATIENCE));
    }
    let stream = stream?;
    stream.set_nodelay(true)?;
    let ends = Ends::new(stream.local_addr()?, stream.peer_addr()?);
    Ok((stream, ends))
}

/// Trusts the system's certificates, or those in `SSL_CERT_FILE` and `SSL_CERT_DIR`.
fn tls() -> anyhow::Result<TlsConfig> {
    let found = rustls_native_certs::load_native_certs().certs;
    ensure!(
        !found.is_empty(),
        "found no trusted certificate; name a file of them in SSL_CERT_FILE"
    );
    let roots = found.iter().map(|root| Certificate::from_der(root).to_owned());
    Ok(TlsConfig::builder()
        .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .root_certs(roots.into())
        .build())
}

impl Resolver for Resolved {
    fn resolve(
        &self,
        _: &http::Uri,
        _: &ureq::config::Config,
        _: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let mut addresses = self.empty();
        addresses.push(self.0);
        Ok(addresses)
    }
}

impl Connector for Dialled {
    type Out = Socket;

    fn connect(
        &self,
        ConnectionDetails { config, .. }: &ConnectionDetails<'_>,
        _: Option<()>,
    ) -> Result<Option<Socket>, ureq::Error> {
        let stream = self.0.lock().ok().and_then(|mut stream| stream.take());
        let stream = stream.ok_or(io::Error::from(io::ErrorKind::ConnectionAborted))?;
        let buffers = LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size());
        Ok(Some(Socket { stream, buffers }))
    }
}

impl Transport for Socket {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        let timeout = timeout.for_write();
        self.stream.set_write_timeout(timeout.not_zero().map(|after| *after))?;
        let written = self.stream.write_all(&self.buffers.output()[..amount]);
        written.map_err(|error| name_timeout(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        let timeout = timeout.for_read();
        self.stream.set_read_timeout(timeout.not_zero().map(|after| *after))?;
        loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                Ok(amount) => {
                    self.buffers.input_appended(amount);
                    return Ok(amount > 0);
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(name_timeout(error, timeout)),
            }
        }
    }

    /// No other socket could take its place, so the next request may as well find out.
    fn is_open(&mut self) -> bool {
        true
    }
}

fn name_timeout(error: io::Error, timeout: NextTimeout) -> ureq::Error {
    if error.kind() == io::ErrorKind::WouldBlock {
        ureq::Error::Timeout(timeout.reason)
    } else {
        error.into()
    }
}
