//! A second receive queue on the socket's port, for the [quiet](rhizome_link::QUIET) packets that wake nobody.
//!
//! Linux lets a filter choose among the sockets of one port (`SO_ATTACH_REUSEPORT_CBPF`). The owner waits only
//! for the first socket, and reads both whenever it runs. The kernel's timestamps restore the order of arrival.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::UdpSocket;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use quinn_udp::{RecvMeta, UdpSocketState};

use crate::buffers::{RECEIVE_SLOT, SmallBuffers};
use crate::errors::FLOOD_LASTS;

const BATCH: usize = 16;
/// Twelve neighbours send fewer packets than this between two beats, and the smallest buffer holds more.
const CROWD: usize = 96;

pub(crate) struct QuietQueue {
    pub socket: UdpSocket,
    state: UdpSocketState,
    slots: Vec<u8>,
    /// What has been read, and waits for earlier datagrams of the first socket.
    waiting: VecDeque<(RecvMeta, Vec<u8>)>,
    crowded_at: Option<Instant>,
}

impl QuietQueue {
    /// `first` was bound without `SO_REUSEPORT`, so a second node on its port is still refused.
    pub fn beside(first: &UdpSocket) -> io::Result<QuietQueue> {
        let socket = bind_second(first)?;
        SmallBuffers::enlarge(&socket);
        let (state, slots) =
            (UdpSocketState::new((&socket).into())?, vec![0; BATCH * RECEIVE_SLOT]);
        Ok(QuietQueue { socket, state, slots, waiting: VecDeque::new(), crowded_at: None })
    }

    pub fn read(&mut self) {
        let mut slots = self.slots.chunks_mut(RECEIVE_SLOT);
        let mut slots: [_; BATCH] =
            std::array::from_fn(|_| IoSliceMut::new(slots.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH];
        while self.waiting.len() < CROWD {
            let filled = self.state.recv((&self.socket).into(), &mut slots, &mut metas);
            let filled = filled.unwrap_or(0);
            let runs = metas[..filled].iter().zip(&slots);
            self.waiting.extend(runs.map(|(meta, slot)| (*meta, slot[..meta.len].to_vec())));
            if filled < BATCH {
                return;
            }
        }
        self.crowded_at = Some(Instant::now());
    }

    /// Whether the last read may have left datagrams in the socket.
    pub fn is_full(&self) -> bool {
        self.waiting.len() >= CROWD
    }

    /// The next run that arrived no later than this Unix time.
    #[inline]
    pub fn pop_through(&mut self, time: Duration) -> Option<(RecvMeta, Vec<u8>)> {
        self.waiting.pop_front_if(|(meta, _)| meta.timestamp <= Some(time))
    }

    /// Anyone can send to this queue. After a crowd it wakes its owner like the first, so that it overflows no sooner.
    pub fn if_crowded(&self) -> Option<BorrowedFd<'_>> {
        self.crowded_at.filter(|at| at.elapsed() < FLOOD_LASTS).map(|_| self.socket.as_fd())
    }
}

#[cfg(target_os = "linux")]
fn bind_second(first: &UdpSocket) -> io::Result<UdpSocket> {
    use nix::libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, sock_filter, sock_fprog};
    use nix::sys::socket::{setsockopt, sockopt::AttachReusePortCbpf};
    use rustix::net::{SocketFlags, SocketType, sockopt};

    let (address, family) = (first.local_addr()?, sockopt::socket_domain(first)?);
    let second = rustix::net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    if address.is_ipv6() {
        sockopt::set_ipv6_v6only(&second, sockopt::ipv6_v6only(first)?)?;
    }
    sockopt::set_socket_reuseport(first, true)?;
    sockopt::set_socket_reuseport(&second, true)?;
    rustix::net::bind(&second, &address)?;

    // The filter sees the UDP payload, and returns a socket's number in the order of binding.
    let step = |code: u32, jf, k| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut steps = [
        step(BPF_LD | BPF_B | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ, 1, rhizome_link::QUIET.into()),
        step(BPF_RET, 0, 1),
        step(BPF_RET, 0, 0),
    ];
    let filter = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    setsockopt(&second, AttachReusePortCbpf, &filter)?;
    Ok(second.into())
}

#[cfg(not(target_os = "linux"))]
fn bind_second(_: &UdpSocket) -> io::Result<UdpSocket> {
    Err(io::ErrorKind::Unsupported.into())
}
