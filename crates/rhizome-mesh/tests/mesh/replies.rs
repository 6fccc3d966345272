//! Which datagrams a mesh lets the socket drop when its buffer fills.

use std::sync::Arc;

use rhizome_link::{is_direct_reply, is_probe};
use rhizome_mesh::{Event, Member, Mesh, Recovered, Ristretto, Roster, Schedule, Time};

use crate::{address, config, identity};

const PRODUCER: usize = 1;
const RELAY: usize = 2;

/// A producer and a relay that have no link yet.
fn start() -> [Mesh<Ristretto>; 2] {
    let producer = Member::producer(&identity(PRODUCER), address(PRODUCER), 1500).unwrap();
    let members = vec![producer, Member::relay(&identity(RELAY), address(RELAY))];
    let roster = Arc::new(Roster::new("test", 1500, 1000, Schedule::Any, members).unwrap());
    [PRODUCER, RELAY].map(|node| {
        Mesh::new(Time::ZERO, config(node, &roster), Recovered::default(), [2; 32]).unwrap()
    })
}

/// All that a mesh has ready, each datagram with whether it is expendable.
fn sent(mesh: &mut Mesh<Ristretto>) -> Vec<(Vec<u8>, bool)> {
    let next = || {
        let mut datagram = Vec::new();
        let transmit = mesh.poll_transmit(Time::ZERO, &mut datagram)?;
        Some((datagram, transmit.is_expendable))
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn an_echo_is_expendable_and_a_probe_is_not() {
    let [mut producer, mut relay] = start();
    producer.handle_timeout(Time::ZERO);
    let (mut probe, is_expendable) = sent(&mut producer).remove(0);
    assert!(is_probe(&probe) && !is_expendable);

    sent(&mut relay);
    relay.handle_datagram(Time::ZERO, address(PRODUCER), &mut probe);
    let (echo, is_expendable) = sent(&mut relay).remove(0);
    assert!(is_probe(&echo) && is_expendable);
}

#[test]
fn a_direct_reply_is_expendable_and_its_request_is_not() {
    let [mut producer, mut relay] = start();
    producer.send_message(Time::ZERO, &identity(RELAY).key(), b"ask");
    let (mut request, is_expendable) = sent(&mut producer).pop().unwrap();
    assert!(!is_expendable);

    relay.handle_datagram(Time::ZERO, address(PRODUCER), &mut request);
    let message = std::iter::from_fn(|| relay.poll_event())
        .find_map(|event| if let Event::Message(message) = event { Some(message) } else { None });
    relay.reply(Time::ZERO, &message.unwrap(), b"yes");
    let (reply, is_expendable) = sent(&mut relay).pop().unwrap();
    assert!(is_direct_reply(&reply) && is_expendable);
}
