//! The queue for packets that wake nobody, on the loopback.

#![cfg(test)]
#![cfg(target_os = "linux")]

use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::AsFd;
use std::time::Duration;

use rhizome_link::QUIET;
use rhizome_net::Socket;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

fn pair() -> (UdpSocket, Socket) {
    let mut receiver = Socket::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    receiver.add_quiet_queue().unwrap();
    let sender = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    sender.connect(receiver.address()).unwrap();
    (sender, receiver)
}

fn wakes_within(socket: impl AsFd, ms: u64) -> bool {
    let timeout = Timespec::try_from(Duration::from_millis(ms)).unwrap();
    poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&timeout)).unwrap() > 0
}

fn read_all(socket: &mut Socket) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    while socket.receive(|_, _, datagram| all.push(datagram.to_vec())) {}
    all
}

#[test]
fn quiet_packets_wake_nobody_and_keep_their_place_among_the_others() {
    let (sender, mut receiver) = pair();
    sender.send(&[QUIET]).unwrap();
    assert!(!wakes_within(&receiver, 200));
    assert_eq!(read_all(&mut receiver), [[QUIET]]);

    let sent = Vec::from_iter((0..120).map(|at| [if at % 3 == 2 { QUIET } else { 7 }, at]));
    for datagram in &sent {
        sender.send(datagram).unwrap();
    }
    assert!(wakes_within(&receiver, 60_000));
    assert_eq!(read_all(&mut receiver), sent);
    assert!(receiver.flooded_queue().is_none());
}

#[test]
fn a_flood_of_quiet_packets_is_read_whole_and_then_wakes_the_reader() {
    let (sender, mut receiver) = pair();
    for _ in 0..200 {
        sender.send(&[QUIET]).unwrap();
    }
    assert_eq!(read_all(&mut receiver).len(), 200);
    sender.send(&[QUIET]).unwrap();
    assert!(wakes_within(receiver.flooded_queue().unwrap(), 60_000));
}

#[test]
fn what_the_quiet_queue_drops_is_counted() {
    let (sender, mut receiver) = pair();
    for _ in 0..10_000 {
        sender.send(&[QUIET; 1400]).unwrap();
    }
    let read = read_all(&mut receiver).len() as u64;
    assert!(read < 10_000);
    assert_eq!(receiver.drops().read().unwrap().datagrams, 10_000 - read);
}

#[test]
fn a_second_node_cannot_take_the_port() {
    let (_, receiver) = pair();
    let error = Socket::bind(receiver.address()).err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse);
}
