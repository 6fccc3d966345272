//! Real datagrams through the shaper.
#![cfg(target_os = "linux")]

use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use quinn_udp::UdpSocketState;
use rhizome_lab::map::Map;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::shaper::{Addresses, Shaper};

/// Tests run side by side, so each has a `subnet` of its own.
fn two_sockets(subnet: u8) -> ([UdpSocket; 2], [Addresses; 2]) {
    let corner = rand::random_range(1..255);
    let sockets = [1, 2].map(|host| {
        UdpSocket::bind((Ipv4Addr::new(127, corner, subnet, host), 0)).expect("a free port")
    });
    let addresses = sockets.each_ref().map(|socket| {
        let listen = socket.local_addr().expect("a bound socket");
        Addresses { listen, roster: (listen.ip(), 9_999).into() }
    });
    (sockets, addresses)
}

#[test]
fn datagrams_arrive_whole_in_order_thinned_delayed_and_from_the_roster_address() {
    let text = "nodes = 2\nproducer_city = 'London'\n[[group]]\ncity = 'Sydney'";
    let plan = Scenario::parse(text).unwrap().resolve(Map::built_in()).unwrap();
    let (sockets, addresses) = two_sockets(255);
    let shaper = Shaper::start(&plan, &addresses, Instant::now()).unwrap();

    // Few enough for the smallest socket buffers, in sizes that make runs of every shape.
    let datagram = |number: u8| vec![number; [300, 300, 300, 20, 500][usize::from(number % 5)]];
    let sent = Instant::now();
    for number in 0..100 {
        sockets[0].send_to(&datagram(number), addresses[1].roster).unwrap();
    }
    let mut numbers = Vec::new();
    let mut buffer = [0; 2000];
    sockets[1].set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    while let Ok((length, from)) = sockets[1].recv_from(&mut buffer) {
        let delay = plan.map.delay(plan.nodes[0].city, plan.nodes[1].city);
        assert!(sent.elapsed() + Duration::from_millis(1) >= delay);
        assert_eq!((from, &buffer[..length]), (addresses[0].roster, &datagram(buffer[0])[..]));
        numbers.push(buffer[0]);
    }

    assert!(numbers.is_sorted() && (55..=85).contains(&numbers.len()), "{numbers:?}");
    let ip_bytes = |number| datagram(number).len() as u64 + 28;
    assert_eq!(shaper.traffic(0).0.bytes, (0..100).map(ip_bytes).sum::<u64>());
    assert_eq!(shaper.traffic(1).1.bytes, numbers.into_iter().map(ip_bytes).sum::<u64>());
}

#[test]
fn single_datagrams_reach_a_socket_that_takes_runs_one_by_one() {
    let longest_receive = |single_datagrams: bool| {
        let text = format!("nodes = 2\nlinks.loss = 0\nsingle_datagrams = {single_datagrams}");
        let plan = Scenario::parse(&text).unwrap().resolve(Map::built_in()).unwrap();
        let (sockets, addresses) = two_sockets(254);
        // This turns on receive offload, as a node does.
        UdpSocketState::new((&sockets[1]).into()).unwrap();
        sockets[1].set_nonblocking(false).unwrap();
        sockets[1].set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        let _shaper = Shaper::start(&plan, &addresses, Instant::now()).unwrap();

        for _ in 0..50 {
            sockets[0].send_to(&[0; 100], addresses[1].roster).unwrap();
        }
        let (mut received, mut longest) = (0, 0);
        while received < 50 * 100 {
            let length = sockets[1].recv(&mut [0; 10_000]).unwrap();
            (received, longest) = (received + length, longest.max(length));
        }
        longest
    };
    assert!(longest_receive(false) > 100);
    assert_eq!(longest_receive(true), 100);
}
