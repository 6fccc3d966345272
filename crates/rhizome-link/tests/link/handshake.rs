//! Links coming up, or rightly not.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rand::RngExt;
use rhizome_link::{CloseReason, Config, Dropped, Endpoint, Event, Offer, Time, VERSION};

use crate::net::{Net, address, config, contact, id, ms, quantile};

#[test]
fn a_link_comes_up_in_little_over_two_round_trips_at_heavy_loss() {
    for loss in [0.0, 0.3, 0.4] {
        let time = |seed| {
            let mut net = Net::new(2, ms(100), loss, seed);
            net.dial(0, 1);
            let took = net.run_until(ms(1000), |net| net.linked(0, 1));
            assert_eq!(net.nodes[0].events, [Event::Up { peer: id(1), greeting: None }]);
            assert_eq!(net.nodes[1].events, [Event::Up { peer: id(0), greeting: Some(40) }]);
            assert_eq!(net.nodes[1].endpoint.counters().handshakes, 1, "copies cost no arithmetic");
            took
        };
        let mut times: Vec<_> = (0..300).map(time).collect();
        let (median, p99) = (quantile(&mut times, 0.5), quantile(&mut times, 0.99));
        println!("loss {loss}: median {median:?}, p99 {p99:?}");
        assert!(median < ms(230) && p99 < ms(450));
    }
}

#[test]
fn crossed_dials_give_one_link() {
    for seed in 0..500 {
        let mut net = Net::new(2, ms(60), 0.4, seed);
        net.jitter = ms(40);
        let first = seed as usize % 2;
        net.dial(first, 1 - first);
        let gap = net.rng.random_range(0..250);
        net.run(ms(gap));
        net.dial(1 - first, first);
        net.run(ms(4000));
        assert!(net.linked(0, 1), "seed {seed}");
        for node in &net.nodes {
            assert!(
                matches!(node.events[..], [Event::Up { .. }]),
                "seed {seed}: {:?}",
                node.events
            );
        }
    }
}

#[test]
fn a_restarted_peer_replaces_its_session() {
    for restarted in [0, 1] {
        let other = 1 - restarted;
        let mut net = Net::star(2, ms(50), 0.3, 1);
        let old_key = net.nodes[other].endpoint.binding_key(id(restarted));
        net.restart(restarted);
        net.dial(restarted, other);
        net.run_until(ms(500), |net| net.linked(0, 1));
        let peer = id(restarted);
        let up = Event::Up { peer, greeting: Some(40 + restarted as u8) };
        assert_eq!(
            net.nodes[other].events,
            [Event::Down { peer, reason: CloseReason::Replaced }, up]
        );
        assert_ne!(net.nodes[other].endpoint.binding_key(peer), old_key);
    }
}

#[test]
fn a_refused_caller_hears_so_and_never_sees_a_link() {
    for seed in 0..100 {
        let mut net = Net::new(2, ms(50), 0.4, seed);
        net.nodes[1].refuses = true;
        net.dial(0, 1);
        net.run(ms(1000));
        let refusal = Event::DialFailed { peer: id(1), reason: CloseReason::Closed };
        assert_eq!(net.nodes[0].events, [refusal]);
    }
}

#[test]
fn another_network_version_or_key_is_counted_and_gets_no_answer() {
    let drops_with = |change: fn(&mut Config), version: Option<u8>| {
        let mut net = Net::new(2, ms(10), 0.0, 1);
        let mut config = config(0, [1; 32]);
        change(&mut config);
        net.act(0, |endpoint, now| *endpoint = Endpoint::new(now, config));
        (net.tap, net.nodes[0].loss) = (Some(Vec::new()), 1.0);
        net.dial(0, 1);
        let mut initiation = net.tap.replace(Vec::new()).unwrap().remove(0).bytes;
        initiation[1] = version.unwrap_or(initiation[1]);
        net.inject(1, &initiation);
        net.run(ms(2500));
        assert!(net.tap.unwrap().iter().all(|datagram| datagram.from == 0));
        let failure = Event::DialFailed { peer: id(1), reason: CloseReason::TimedOut };
        assert_eq!(net.nodes[0].events, [failure]);
        *net.nodes[1].endpoint.counters()
    };
    assert_eq!(drops_with(|it| it.network_id[0] = 0, None).dropped(Dropped::OtherNetwork), 1);
    assert_eq!(drops_with(|it| it.network_id[31] = 0, None).dropped(Dropped::Forged), 1);
    // Release 0.1.0 speaks version 1, and could read none of today's block headers.
    for version in [1, VERSION + 1] {
        assert_eq!(drops_with(|_| (), Some(version)).dropped(Dropped::OtherVersion), 1);
    }
    assert_eq!(drops_with(|it| it.link_secret = [99; 32], None).dropped(Dropped::Stranger), 1);
}

#[test]
fn a_probe_gives_the_round_trip_and_the_note_without_a_session() {
    let mut net = Net::new(2, ms(80), 0.0, 1);
    net.nodes[1].endpoint.set_beacon(9);
    net.act(0, |endpoint, now| endpoint.probe(now, &contact(1), 1));
    net.run(ms(100));
    let [Event::Echo { peer, rtt, beacon: 9, linked: false }] = net.nodes[0].events[..] else {
        panic!("{:?}", net.nodes[0].events);
    };
    assert_eq!((peer, rtt.as_millis()), (id(1), 80));
    assert_eq!(net.nodes[1].endpoint.counters().handshakes, 0);
}

/// The responder has the keys a whole round trip before the dialler's first sealed packet reaches it.
#[test]
fn a_responder_that_does_not_wait_for_the_dialler_cannot_shorten_the_handshakes_round_trip() {
    let (ours, theirs, rtt) = (config(0, [1; 32]), config(1, [2; 32]), ms(300));
    let mut endpoint = Endpoint::new(Time::ZERO, ours.clone());
    assert!(endpoint.dial(Time::ZERO, &contact(1), 0));
    let mut initiation = Vec::new();
    endpoint.poll_transmit(Time::ZERO, &mut initiation);

    let prologue = [&b"rhizome link"[..], &[VERSION], &ours.network_id].concat();
    let dialler = contact(0).link_key;
    let mut noise = snow::Builder::new("Noise_KK_25519_AESGCM_SHA256".parse().unwrap())
        .fixed_ephemeral_key_for_testing_only(&[9; 32])
        .prologue(&prologue)
        .and_then(|builder| builder.local_private_key(&theirs.link_secret))
        .and_then(|builder| builder.remote_public_key(&dialler))
        .and_then(snow::Builder::build_responder)
        .unwrap();
    let (mut call, mut answer) = ([0; 10], [0; 57]);
    noise.read_message(&initiation[40..98], &mut call).unwrap();
    let Offer { oldest, newest, .. } = Offer::CURRENT;
    noise.write_message(&[1, 2, 3, oldest, newest, 0, 0, 0, 0], &mut answer).unwrap();
    let response = [&[4], &initiation[98..114], &answer[..]].concat();

    let key = blake3::derive_key("rhizome link 1 packet key", &noise.dangerously_get_raw_split().1);
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).unwrap());
    let (header, mut report) = ([6, call[0], call[1], call[2], 0, 0, 0, 0], vec![0; 30]);
    report[12..14].fill(0xff);
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    key.seal_in_place_append_tag(nonce, Aad::from(header), &mut report).unwrap();

    for mut datagram in [response, [&header[..], &report].concat()] {
        endpoint.handle_datagram(Time::ZERO + rtt, address(1), &mut datagram, |_| None);
    }
    let measured = endpoint.handshake_rtt(id(1)).expect("a link");
    assert!(measured >= rtt, "a peer that is {rtt:?} away was measured at {measured:?}");
}
