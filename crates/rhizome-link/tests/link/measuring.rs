//! Estimates of loss and delay.

use rhizome_link::MAX_LOSS;

use crate::net::{Net, id, ms, quantile};

/// A link that has carried a few blocks' worth at this loss.
fn seasoned(loss: f64, seed: u64) -> Net {
    let mut net = Net::star(2, ms(2), loss, seed);
    stream(&mut net, 3000);
    net
}

/// Sends 2,500 packets a second, which is one neighbour's share of a block.
fn stream(net: &mut Net, packets: usize) {
    for _ in 0..packets / 10 {
        net.send(0, 1, 10);
        net.run(ms(4));
    }
}

fn error(net: &Net, peer: usize, loss: f64) -> f64 {
    (f64::from(net.stats(0, peer).loss_out) - loss).abs()
}

fn rms(errors: &[f64]) -> f64 {
    (errors.iter().map(|error| error * error).sum::<f64>() / errors.len() as f64).sqrt()
}

#[test]
fn keepalives_alone_give_a_good_estimate_before_the_first_block() {
    let mut nets: Vec<_> = (0..10).map(|seed| Net::star(13, ms(60), 0.3, seed)).collect();
    for (seconds, limit) in [(1, 0.06), (3, 0.05), (26, 0.03)] {
        nets.iter_mut().for_each(|net| net.run(ms(1000 * seconds)));
        let errors: Vec<_> =
            nets.iter().flat_map(|net| (1..13).map(|p| error(net, p, 0.3))).collect();
        println!("after {seconds} s more: rms error {:.3}", rms(&errors));
        assert!(rms(&errors) < limit);
    }
}

#[test]
fn a_new_link_starts_from_the_loss_of_the_others() {
    for loss in [0.0, 0.4] {
        let mut net = Net::new(13, ms(60), loss, 1);
        (1..12).for_each(|node| net.dial(0, node));
        net.run(ms(5000));
        net.dial(0, 12);
        net.run_until(ms(1000), |net| net.linked(0, 12));
        assert!(error(&net, 12, loss) < 0.08);
    }
}

#[test]
fn steady_loss_gives_a_steady_estimate_even_with_reordering() {
    for (loss, jitter) in [(0.0, 10), (0.2, 0), (0.3, 0), (0.3, 10)] {
        let mut net = Net::star(2, ms(2), loss, 1);
        net.jitter = ms(jitter);
        stream(&mut net, 3000);
        let sample = |_| {
            stream(&mut net, 100);
            error(&net, 1, loss)
        };
        let mut errors: Vec<_> = (0..1000).map(sample).collect();
        let p99 = quantile(&mut errors, 0.99);
        println!("loss {loss}, jitter {jitter} ms: rms error {:.3}, p99 {p99:.3}", rms(&errors));
        assert!(rms(&errors) < 0.025);
    }
}

#[test]
fn a_sudden_change_is_followed_within_a_few_hundred_packets() {
    for (from, to) in [(0.0, 0.3), (0.3, 0.05), (0.1, 0.3), (0.2, 0.3)] {
        let packets_needed = |seed| {
            let mut net = seasoned(from, seed);
            net.nodes[0].loss = to;
            let follows = |_: &usize| {
                stream(&mut net, 10);
                error(&net, 1, to) < 0.05
            };
            (10..5000).step_by(10).find(follows).unwrap()
        };
        let mut needed: Vec<_> = (0..20).map(packets_needed).collect();
        let (median, most) = (quantile(&mut needed, 0.5), quantile(&mut needed, 1.0));
        println!("{from} to {to}: within five points after {median} packets, at most {most}");
        assert!(median <= 500);
    }
}

#[test]
fn an_outage_hardly_moves_the_estimate() {
    for loss in [0.0, 0.3] {
        let worst_error = |seed| {
            let mut net = seasoned(loss, seed);
            net.nodes[0].loss = 1.0;
            stream(&mut net, 380);
            net.nodes[0].loss = loss;
            let errors = (0..30).map(|_| {
                stream(&mut net, 10);
                error(&net, 1, loss)
            });
            errors.fold(0.0, f64::max)
        };
        let mut errors: Vec<_> = (0..20).map(worst_error).collect();
        let (median, most) = (quantile(&mut errors, 0.5), quantile(&mut errors, 1.0));
        println!(
            "loss {loss}: worst error after 150 ms of outage: median {median:.3}, most {most:.3}"
        );
        assert!(median < 0.03 && most < 0.08);
    }
}

#[test]
fn each_direction_has_its_own_estimate_and_the_outward_one_is_capped() {
    let mut net = seasoned(0.0, 1);
    net.nodes[0].loss = 0.75;
    stream(&mut net, 2000);
    assert_eq!(net.stats(0, 1).loss_out, MAX_LOSS);
    assert!(net.stats(1, 0).loss_in > 0.65 && net.stats(0, 1).loss_in < 0.05);
}

#[test]
fn the_round_trip_leaves_out_the_time_that_a_report_was_held() {
    let mut net = Net::star(2, ms(140), 0.3, 1);
    net.run(ms(10_000));
    let stats = net.stats(0, 1);
    assert_eq!((stats.rtt.as_millis(), stats.min_rtt.as_millis()), (140, 140));
    net.one_way = ms(100);
    net.run(ms(11_000));
    assert_eq!(net.stats(1, 0).min_rtt.as_millis(), 200);
}

#[test]
fn a_peer_can_feign_a_longer_round_trip_but_not_an_absurd_one_nor_a_longer_handshake() {
    for (feigned, measured) in [(500, 480..520), (5000, 30..50)] {
        let mut net = Net::star(2, ms(40), 0.0, 1);
        // Echoes that are dated back this far must still fall within the link's life.
        net.run(ms(10_000));
        net.act(1, |endpoint, _| endpoint.feign_rtt(ms(feigned)));
        net.run(ms(20_000));
        let rtt = net.stats(0, 1).rtt.as_millis();
        assert!(measured.contains(&rtt), "{rtt} ms");
        assert_eq!(net.nodes[0].endpoint.handshake_rtt(id(1)).unwrap().as_millis(), 40);
    }
}

#[test]
fn packets_that_are_overtaken_by_far_are_not_lost() {
    // The faster stream has more packets under way than a narrow replay window holds.
    for (loss, per_ms) in [(0.0, 3), (0.3, 3), (0.0, 24)] {
        let mut net = Net::watchful(ms(40), loss, None);
        net.jitter = ms(120);
        let mut stream = |millis| {
            net.nodes[1].received.clear();
            for _ in 0..millis {
                net.send(0, 1, per_ms);
                net.run(ms(1));
            }
        };
        stream(1000);
        stream(1000);
        assert!(error(&net, 1, loss) < 0.04, "{loss} {per_ms}: {}", net.stats(0, 1).loss_out);
        assert!(net.nodes[1].received.len() as f64 > (0.96 - loss) * (1000 * per_ms) as f64);
    }
}
