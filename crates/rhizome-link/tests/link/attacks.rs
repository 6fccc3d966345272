//! An attacker who sees every datagram and can send anything, but holds no roster key.
//! Each attack is made from an address of its own, and from that of either node.

use std::net::SocketAddr;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_link::{Class, Dropped, Endpoint, Event, Time, ip_overhead};

use crate::net::{Net, Overheard, STRANGER, address, config, contact, id, ms};

const INITIATION: u8 = 3;

/// A link in its third session, and every kind of datagram that led up to it.
fn overheard_history(attacker: SocketAddr) -> (Net, Vec<Overheard>) {
    let mut net = Net::new(2, ms(20), 0.0, 1);
    net.attacker = attacker;
    net.tap = Some(Vec::new());
    for caller in [0, 1, 0] {
        net.act(caller, |endpoint, now| {
            endpoint.close(now, id(1 - caller));
            endpoint.probe(now, &contact(1 - caller), 1);
        });
        net.run(ms(100));
        net.dial(caller, 1 - caller);
        net.run(ms(300));
        net.send(0, 1, 5);
        net.send(1, 0, 5);
        net.run(ms(100));
    }
    let history = net.tap.take().unwrap_or_default();
    net.run(ms(2500));
    for node in &mut net.nodes {
        node.events.clear();
        node.received.clear();
    }
    (net, history)
}

fn assert_undisturbed(net: &mut Net, key: Option<[u8; 32]>) {
    net.run(ms(3000));
    assert!(net.linked(0, 1) && net.nodes[0].endpoint.binding_key(id(1)) == key);
    assert!(net.nodes.iter().all(|node| node.events.is_empty() && node.received.is_empty()));
    assert!(net.stats(0, 1).loss_out < 0.02 && net.stats(0, 1).rtt < ms(21));
    net.send(0, 1, 1);
    net.run(ms(50));
    assert_eq!(net.nodes[1].received.len(), 1);
}

#[test]
fn replayed_and_reflected_datagrams_change_nothing() {
    for attacker in [STRANGER, address(0), address(1)] {
        let (mut net, history) = overheard_history(attacker);
        let key = net.nodes[0].endpoint.binding_key(id(1));
        for _ in 0..3 {
            for datagram in &history {
                net.inject(datagram.to, &datagram.bytes);
                net.inject(datagram.from, &datagram.bytes);
                net.run(ms(5));
            }
        }
        assert!(net.nodes[1].endpoint.counters().dropped(Dropped::Replayed) > 15);
        assert_undisturbed(&mut net, key);
    }
}

#[test]
fn a_whole_replayed_session_gives_a_restarted_node_no_link() {
    for attacker in [STRANGER, address(0), address(1)] {
        let (mut net, history) = overheard_history(attacker);
        net.restart(0);
        net.restart(1);
        for datagram in &history {
            net.inject(datagram.to, &datagram.bytes);
            net.run(ms(5));
        }
        assert!(net.nodes[1].endpoint.counters().handshakes > 0);
        assert!(net.nodes.iter().all(|node| node.events.is_empty() && node.received.is_empty()));
    }
}

#[test]
fn mangled_datagrams_change_nothing() {
    for attacker in [STRANGER, address(0), address(1)] {
        let (mut net, history) = overheard_history(attacker);
        let key = net.nodes[0].endpoint.binding_key(id(1));
        for _ in 0..50_000 {
            let Overheard { to, mut bytes, .. } = history.choose(&mut net.rng).unwrap().clone();
            let at = net.rng.random_range(0..bytes.len());
            match net.rng.random_range(0..4) {
                0 => bytes.truncate(at),
                1 => bytes[0] = net.rng.random_range(0..10),
                2 => bytes[at % 8] ^= net.rng.random_range(1..=255u8),
                _ => bytes[at] ^= net.rng.random_range(1..=255u8),
            }
            net.inject(to, &bytes);
            net.run(ms(1) / 10);
        }
        assert!(net.nodes[1].endpoint.counters().dropped(Dropped::Forged) > 500);
        // A probe with a mangled ticket is echoed, but the echo is not believed.
        assert_undisturbed(&mut net, key);
    }
}

#[test]
fn a_forged_response_does_not_spoil_a_dial() {
    for attacker in [STRANGER, address(0), address(1)] {
        let mut net = Net::new(2, ms(100), 0.0, 1);
        net.attacker = attacker;
        net.tap = Some(Vec::new());
        net.dial(0, 1);
        let initiation = net.tap.take().unwrap().remove(0).bytes;
        let forgery = [&[4], &initiation[98..114], &[7; 57]].concat();
        net.inject(0, &forgery);
        assert_eq!(net.nodes[0].endpoint.counters().dropped(Dropped::Forged), 1);
        net.run_until(ms(250), |net| net.linked(0, 1));
    }
}

#[test]
fn nothing_that_a_stranger_can_send_is_amplified() {
    for attacker in [STRANGER, address(0), address(1)] {
        let (mut net, history) = overheard_history(attacker);
        net.act(1, |endpoint, now| endpoint.close(now, id(0)));
        net.nodes[0].loss = 1.0;
        for datagram in history.iter().filter(|datagram| datagram.to == 1) {
            net.run(ms(30));
            net.tap = Some(Vec::new());
            net.inject(1, &datagram.bytes);
            let sent: usize = net.tap.take().unwrap().iter().map(|reply| reply.bytes.len()).sum();
            assert!(sent <= datagram.bytes.len());
        }
    }
}

/// Open: see `journal/bugs/a25-two-floods-draw-more-replies.md`. The promise is "about 13".
#[test]
#[should_panic(expected = "the floods draw too much")]
fn floods_of_probes_and_initiations_at_once_draw_about_13_mbit_at_most() {
    let start = Time::ZERO + ms(10_000);
    let [mut node, mut caller] = [0, 1].map(|at| Endpoint::new(start, config(at, [at as u8; 32])));
    caller.probe(start, &contact(0), 1);
    caller.dial(start, &contact(0), 0);
    let mut flood = [Vec::new(), Vec::new()];
    flood.iter_mut().for_each(|datagram| _ = caller.poll_transmit(start, datagram));
    let (mut bits, mut ports) = (0, (1..=u16::MAX).cycle());
    // The first 200 ms use up the bursts. Half of the flood seems to come from the caller's host.
    for millis in 0..1200 {
        let now = start + ms(millis);
        for host in [STRANGER.ip(), address(1).ip()] {
            for (datagram, port) in flood.iter().cycle().take(30).zip(&mut ports) {
                let (from, mut reply) = (SocketAddr::new(host, port), Vec::new());
                node.handle_datagram(now, from, &mut datagram.clone(), |_| Some(contact(1)));
                if node.poll_transmit(now, &mut reply).is_some() && millis >= 200 {
                    bits += (reply.len() + ip_overhead(from)) * 8;
                }
            }
        }
    }
    assert!(bits < 13_500_000, "the floods draw too much: {bits} bit/s");
}

/// Open: see `journal/bugs/b70-limits-of-the-link-keys.md`. Two runs on one seed end with the same memory.
#[test]
#[should_panic(expected = "both copies use one key stream")]
fn two_copies_of_a_node_give_an_eavesdropper_nothing_of_their_payloads() {
    let [first, second] = [0x00, 0xff].map(|byte| {
        let (mut net, mut datagram) = (Net::star(2, ms(20), 0.0, 1), Vec::new());
        net.act(0, |node, now| node.seal(now, id(1), Class::Bulk, &[byte; 64], &mut datagram))
            .expect("a link");
        datagram
    });
    let difference = Vec::from_iter(first.iter().zip(second).map(|(a, b)| a ^ b));
    assert!(difference.windows(64).all(|it| it != [0xff; 64]), "both copies use one key stream");
}

#[test]
fn an_honest_caller_gets_through_a_flood_of_initiations() {
    for attacker in [STRANGER, address(0), address(1)] {
        // The flood is of true initiations from the caller itself, recorded earlier.
        let mut net = Net::new(2, ms(100), 1.0, 1);
        net.attacker = attacker;
        net.tap = Some(Vec::new());
        for _ in 0..1000 {
            net.dial(0, 1);
            net.act(0, |endpoint, now| endpoint.close(now, id(1)));
        }
        let flood: Vec<_> = net.tap.take().unwrap().into_iter().step_by(3).collect();
        assert!(flood.iter().all(|datagram| datagram.bytes[0] == INITIATION));
        net.nodes.iter_mut().for_each(|node| node.loss = 0.3);

        let mut flood = flood.iter().cycle();
        let mut linked_after = None;
        for millis in 0..3000 {
            flood.by_ref().take(10).for_each(|datagram| net.inject(1, &datagram.bytes));
            if millis == 1000 {
                net.dial(0, 1);
            }
            net.run(ms(1));
            linked_after = linked_after.or(net.linked(0, 1).then(|| millis - 1000));
        }
        let counters = net.nodes[1].endpoint.counters();
        println!("linked after {linked_after:?} ms; 30,000 initiations cost {counters:?}");
        assert!(linked_after.is_some_and(|millis| millis < 1000));
        assert!(counters.handshakes < 200 && counters.cookies_sent > 1000);
        assert!(matches!(net.nodes[1].events[..], [Event::Up { .. }]));
    }
}

/// Whether a sentry answers its hidden pin's initiation, after so many from a stranger who names node 2.
fn answers_its_pin_after(flood: u16) -> bool {
    let now = Time::ZERO + ms(10_000);
    let [mut sentry, mut pin, mut other] =
        [0, 1, 2].map(|node| Endpoint::new(now, config(node, [node as u8; 32])));
    sentry.set_pins([contact(1).link_key].into_iter(), false);
    pin.set_pins([contact(0).link_key].into_iter(), true);
    let strangers = (0..flood).map(|port| SocketAddr::new(STRANGER.ip(), port)).collect();
    for (caller, node, sources) in [(&mut other, 2, strangers), (&mut pin, 1, vec![address(1)])] {
        let mut initiation = Vec::new();
        caller.dial(now, &contact(0), 0);
        caller.poll_transmit(now, &mut initiation);
        for from in sources {
            sentry.handle_datagram(now, from, &mut initiation.clone(), |_| Some(contact(node)));
        }
    }
    std::iter::from_fn(|| sentry.poll_transmit(now, &mut Vec::new())).any(|to| to == address(1))
}

#[test]
fn a_flood_of_initiations_leaves_an_answer_for_a_pin_that_shows_its_pass() {
    assert!(answers_its_pin_after(0), "the control");
    assert!(answers_its_pin_after(1000), "the pin got no answer");
}

#[test]
fn of_all_replies_only_a_few_to_a_pin_that_shows_its_pass_are_not_expendable() {
    let now = Time::ZERO + ms(10_000);
    let [mut sentry, mut pin, mut other] =
        [0, 1, 2].map(|node| Endpoint::new(now, config(node, [node as u8; 32])));
    sentry.set_pins([contact(1).link_key].into_iter(), false);
    pin.set_pins([contact(0).link_key].into_iter(), true);
    let mut kept = |caller: &mut Endpoint, node| {
        caller.probe(now, &contact(0), 1);
        caller.dial(now, &contact(0), 0);
        let [mut probe, mut initiation] = [Vec::new(), Vec::new()];
        caller.poll_transmit(now, &mut probe);
        caller.poll_transmit(now, &mut initiation);
        let mut kinds = Vec::new();
        for (port, datagram) in (0..1000).zip([probe, initiation].iter().cycle()) {
            let (from, mut reply) = (SocketAddr::new(STRANGER.ip(), port), Vec::new());
            sentry.handle_datagram(now, from, &mut datagram.clone(), |_| Some(contact(node)));
            if sentry.poll_sending(now, &mut reply).is_some_and(|sending| !sending.is_expendable) {
                kinds.push(reply[0]);
            }
        }
        kinds
    };
    let kinds = kept(&mut pin, 1);
    assert_eq!((&kinds[..2], kinds.len()), (&[2, 4][..], 16), "an echo and a response come first");
    assert_eq!(kept(&mut other, 2), []);
}

#[cfg(target_os = "linux")]
#[test]
fn the_memory_of_an_endpoint_does_not_give_away_the_keys_of_a_handshake_that_has_ended() {
    use std::os::unix::fs::FileExt;

    let seed = blake3::hash(b"a seed that the reader finds").into();
    let dial = |entropy: Option<[u8; 32]>| {
        let mut endpoint = Box::new(Endpoint::new(Time::ZERO, config(0, seed)));
        if let Some(entropy) = entropy {
            endpoint.set_entropy(&entropy);
        }
        let mut initiation = Vec::new();
        endpoint.dial(Time::ZERO, &contact(1), 0);
        endpoint.poll_transmit(Time::ZERO, &mut initiation);
        endpoint.close(Time::ZERO, id(1));
        (endpoint, initiation)
    };
    let (endpoint, overheard) = dial(Some(blake3::hash(b"fresh bytes").into()));
    let (mut dump, at) = (vec![0; size_of::<Endpoint>()], (&raw const *endpoint).addr());
    std::fs::File::open("/proc/self/mem").unwrap().read_exact_at(&mut dump, at as u64).unwrap();

    // Whoever can make the same initiation has its ephemeral secret, and so the session's keys.
    let guesses = dump.windows(32).map(|bytes| bytes.try_into().ok());
    let is_found = guesses.chain([None]).any(|entropy| dial(entropy).1 == overheard);
    assert!(!is_found, "the endpoint's memory gives the handshake away");
}
