//! Our model of Monad's RaptorCast, written from its published design. None of it is Monad's code.
//!
//! The producer codes each message into datagrams with a fixed redundancy, and deals them evenly
//! over the other nodes. Each of those sends its share on to all the rest. Nothing is sent again.
//!
//! The code is Reed-Solomon, which needs no datagram to spare, where a Raptor code needs a few.
//! Signatures, Merkle proofs and encryption take their room in each datagram, but no time.

use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Context, Result};
use nix::sys::socket::{setsockopt, sockopt};
use tokio::sync::mpsc;

use crate::chunks::{Assembler, Cut, HEADER};
use crate::client::{Channels, Client, spawn_or_die};
use crate::host;

const PORT: u16 = 9000;
/// A datagram's last byte says which hop it is on.
const FIRST_HOP: u8 = 1;
const SECOND_HOP: u8 = 2;

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Settings {
    /// Datagrams sent for each one that a message needs. Monad fixes this at 2.5
    #[arg(long, default_value_t = 2.5)]
    redundancy: f64,
    /// The size of a message, in KiB. Each is coded by itself
    #[arg(long, default_value_t = 2048)]
    chunk_kib: usize,
    /// The bytes of a datagram that go to headers and proofs. Monad's take 433 in a message of 2 MiB
    #[arg(long, default_value_t = 433, value_parser = clap::value_parser!(u16).range(32..1000))]
    overhead: u16,
}

pub fn run(settings: &Settings, client: &Client) -> Result<()> {
    let address = |node| SocketAddr::from((host::address(node), PORT));
    let others = Vec::from_iter(client.plan.ids().filter(|&node| node != client.node).map(address));
    let socket = UdpSocket::bind(address(client.node))?;
    setsockopt(&socket, sockopt::RcvBuf, &(4 << 20))?;
    setsockopt(&socket, sockopt::SndBuf, &(4 << 20))?;
    let size = client.plan.mtu - rhizome_lab::network::IP_OVERHEAD;
    let symbol = (size - usize::from(settings.overhead)).next_multiple_of(2);
    let code = Cut { chunk: symbol, parity: settings.redundancy - 1.0 };
    // The threads use it until the process ends.
    let node = &*Box::leak(Box::new(Node { socket, others, size, code }));

    let Channels { to_publish, arrived } =
        client.start(Cut { chunk: settings.chunk_kib << 10, parity: 0.0 });
    let ((coded, to_deal), (own, to_relay), (heard, to_decode)) = (channel(), channel(), channel());
    let first_number = u64::from(client.node) << 32;
    spawn_or_die(move || node.encode(first_number, to_publish, &coded));
    spawn_or_die(move || node.deal(&to_deal));
    spawn_or_die(move || node.relay(&to_relay));
    spawn_or_die(move || node.decode(&to_decode, &arrived));
    node.receive(&own, &heard)
}

/// Each method is a thread's work, so that neither coding nor a full uplink holds up the others.
struct Node {
    socket: UdpSocket,
    others: Vec<SocketAddr>,
    /// The bytes in a datagram.
    size: usize,
    code: Cut,
}

impl Node {
    fn encode(
        &self,
        mut number: u64,
        mut blocks: mpsc::Receiver<Vec<Vec<u8>>>,
        coded: &Sender<Vec<Vec<u8>>>,
    ) -> Result<()> {
        for message in std::iter::from_fn(|| blocks.blocking_recv()).flatten() {
            number += 1;
            coded.send(self.code.split(number, message)?)?;
        }
        Ok(())
    }

    fn deal(&self, coded: &Receiver<Vec<Vec<u8>>>) -> Result<()> {
        for (mut datagram, relay) in coded.iter().flatten().zip(self.others.iter().cycle()) {
            datagram.resize(self.size, FIRST_HOP);
            self.socket.send_to(&datagram, relay)?;
        }
        Ok(())
    }

    fn receive(&self, own: &Sender<(Vec<u8>, SocketAddr)>, heard: &Sender<Vec<u8>>) -> Result<()> {
        loop {
            let mut datagram = vec![0; self.size];
            let (_, from) = self.socket.recv_from(&mut datagram)?;
            let hop = datagram.last_mut().context("an empty datagram")?;
            if std::mem::replace(hop, SECOND_HOP) == FIRST_HOP {
                own.send((datagram.clone(), from))?;
            }
            heard.send(datagram)?;
        }
    }

    fn relay(&self, own: &Receiver<(Vec<u8>, SocketAddr)>) -> Result<()> {
        for (datagram, producer) in own {
            for peer in self.others.iter().filter(|&&peer| peer != producer) {
                self.socket.send_to(&datagram, peer)?;
            }
        }
        Ok(())
    }

    fn decode(&self, heard: &Receiver<Vec<u8>>, arrived: &mpsc::Sender<Vec<u8>>) -> Result<()> {
        let mut assembler = Assembler::new(self.code);
        for datagram in heard {
            if let Some((_, message)) = assembler.add(&datagram[..HEADER + self.code.chunk])? {
                arrived.blocking_send(message)?;
            }
        }
        Ok(())
    }
}
