//! Ports for nodes that listen on 127.0.0.1 or on every address, where tests cannot keep apart by IP address.
//! The command's tests and the simplex chain include this file too.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

/// Above the ports of devnets and of tests with IP addresses of their own.
const PORTS: Range<u16> = 30_002..31_380;
/// A port belongs to the process that has bound the one this far above it. The system hands out none of those.
const MARKER_OFFSET: u16 = PORTS.end - PORTS.start;

/// The first of `count` ports in a row that are free for UDP and TCP on every address of the host.
/// No other call, in any process, gets one of them until this process ends, so a node can stop and take its port again.
pub fn reserve(count: u16) -> u16 {
    let mark = |port: u16| {
        let marker = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + MARKER_OFFSET)).ok()?;
        let address = (Ipv4Addr::UNSPECIFIED, port);
        (UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok()).then_some(marker)
    };
    // A node can outlive its test for a moment, so the search does not begin at the port that was freed last.
    let last = PORTS.end - count;
    let start = rand::random_range(PORTS.start..=last);
    for first in (start..=last).chain(PORTS.start..start) {
        if let Some(markers) = (first..first + count).map(mark).collect::<Option<Vec<_>>>() {
            std::mem::forget(markers);
            return first;
        }
    }
    panic!("no {count} ports in a row are free in {PORTS:?}");
}
