//! How a transport starts: first its socket, then its host and its threads.

use std::sync::Arc;

use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use rhizome_link::Time;
use rhizome_mesh::Recovered;
use rhizome_net::Socket;

use super::driver::Driver;
use super::engine::{Engine, Message};
use super::mailbox::{Mailbox, mailbox};
use super::remote::Remote;
use super::signing::Signing;
use super::traces::Traces;
use crate::{
    ConfigError, Events, Host, Memory, Mesh, Signer, StartError, Transport, TransportConfig,
    cut_offs,
};

/// A transport that has its socket, and waits for its [`Host`].
pub struct Bound<H: Host> {
    engine: Arc<Engine<Driver<H>>>,
    mesh: Mesh,
    socket: Socket,
    mailbox: Mailbox<Message<Driver<H>>>,
    workers: usize,
    signer: Option<Arc<dyn Signer>>,
}

impl<H: Host> Bound<H> {
    /// Binds the UDP socket. `recovered` is what the host has kept from its last run.
    pub fn new(config: &TransportConfig, recovered: Recovered) -> Result<Self, StartError> {
        config.check()?;
        let listen = config.listen_address();
        let mut socket = Socket::bind(listen).map_err(|error| StartError::Listen(listen, error))?;
        if !config.offload {
            socket.disable_offload();
        }
        rhizome_mesh::prepare_parity();
        let mut mesh = Mesh::new(Time::ZERO, config.for_mesh(), recovered, rand::random())
            .map_err(ConfigError::from)?;
        // The thread's own generator would keep its key.
        mesh.set_entropy(&UnwrapErr(SysRng).random());
        mesh.watch_for_twins(rand::random());
        if socket.has_offload() {
            mesh.enable_offload();
        }
        if let Some(judge) = &config.judge {
            mesh.set_judge(Arc::clone(judge));
        }
        let (packets, mailbox) = mailbox().map_err(StartError::Threads)?;
        let traces = Traces::new(mesh.recorder().clone(), config.trace_dir.clone());
        let engine = Arc::new(Engine::new(config, packets, traces));
        Ok(Self {
            engine,
            mesh,
            socket,
            mailbox,
            workers: config.worker_count(),
            signer: config.signer.clone(),
        })
    }

    /// What the host needs in order to answer.
    pub fn remote(&self) -> Remote<H> {
        Remote::new(Arc::clone(&self.engine))
    }

    /// Starts the packet thread and the workers, and begins to look for neighbours.
    pub fn start(self, host: H) -> Result<Transport<H>, StartError> {
        let (remote, Self { engine, mesh, socket, mailbox, workers, signer }) =
            (self.remote(), self);
        let signing = Signing::start(&engine, signer, mesh.config().tuning.format)?;
        let driver = Driver::new(Arc::clone(&engine), mesh, host, signing, socket);
        remote.spawn("packets", move || driver.run(mailbox))?;
        for _ in 0..workers {
            let engine = Arc::clone(&engine);
            remote.spawn("worker", move || engine.work())?;
        }
        let transport = Transport::new(Arc::clone(&engine));
        remote.spawn("traces", move || engine.traces.run()).map(|()| transport)
    }
}

impl Transport {
    /// Binds the UDP socket and starts looking for neighbours. For another host, see [`Bound`].
    pub fn start(config: TransportConfig) -> Result<(Self, Events), StartError> {
        let file = &config.cut_off_file;
        let cut_offs =
            cut_offs::read(file).map_err(|error| StartError::CutOffs(file.clone(), error))?;
        let recovered = Recovered { cut_offs: cut_offs.clone(), ..Recovered::default() };
        let bound = Bound::new(&config, recovered)?;
        let (memory, events) = Memory::start(config, bound.remote(), cut_offs)?;
        Ok((bound.start(memory)?, events))
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;
    use crate::{Identity, Member, Roster, Schedule};

    /// A node syncs a file between the two steps.
    #[tokio::test]
    async fn a_host_that_is_slow_to_start_does_not_make_the_trace_early() {
        let port = rand::random_range(20_000..30_000);
        let address = SocketAddr::from(([127, 121, rand::random(), 1], port));
        let identity = Identity::from_secret([1; 32]);
        let members = vec![Member::producer(&identity, address, 1500).unwrap()];
        let roster = Roster::new("slow", 1500, 1 << 20, Schedule::Any, members).unwrap();
        let config = TransportConfig::new(identity, roster);
        let bound = Bound::new(&config, Recovered::default()).unwrap();
        let (memory, _events) = Memory::start(config, bound.remote(), Default::default()).unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;

        let unix_us = || UNIX_EPOCH.elapsed().unwrap().as_micros() as i64;
        let before = unix_us();
        let transport = bound.start(memory).unwrap();
        assert!((before..=unix_us()).contains(&transport.trace().zero_us));
    }
}
