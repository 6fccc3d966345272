//! Pieces whose short heads carry only a mark of their height.

use rhizome_mesh::Height;
use rhizome_mesh::wire::Mark;

use crate::streams::net::{FAR, NODES, Net, OTHER, PRODUCER, Setup, USUAL, block};

const LAP: u64 = 1 << 20;

fn move_to(net: &mut Net, height: Height) {
    (0..NODES).for_each(|node| net.call(node, |mesh, now| mesh.set_position(now, height)));
}

/// Has two blocks under way at once. The net's hosts panic at a cut-off.
fn spread_together(seed: u64, first: Height, second: Height) {
    let net = &mut Net::with(Setup { seed, loss: 0.2, ..USUAL });
    let blocks = [(first, block(1, 2_000_000)), (second, block(2, 2_000_000))];
    move_to(net, first);
    net.run(1000);
    for (producer, (height, bytes)) in [PRODUCER, OTHER].into_iter().zip(&blocks) {
        move_to(net, *height);
        net.publish(producer, *height, bytes);
        net.run(30);
    }
    let is_open = |height| {
        net.meshes[FAR].header(height).is_some() && !net.hosts[FAR].delivered.contains_key(&height)
    };
    assert!(is_open(first) && is_open(second));
    blocks.iter().for_each(|(height, bytes)| net.expect_everywhere(*height, bytes, 1500));
    let mut counters = net.meshes.iter().map(|mesh| mesh.counters());
    assert!(counters.all(|node| node.expelled + node.bad_pieces == 0));
}

#[test]
fn two_open_blocks_a_lap_apart_both_arrive() {
    for first in [7, LAP - 1, 1 << 40] {
        spread_together(1, Height(first), Height(first + LAP));
    }
}

#[test]
fn two_open_blocks_with_one_mark_both_arrive_and_nobody_is_blamed() {
    for (seed, first) in (1..=4).zip([7, LAP - 1, LAP, 1 << 40].map(Height)) {
        let second = Mark::of(first).first_from(Height(first.0 + 1)).unwrap();
        spread_together(seed, first, second);
    }
}

#[test]
fn pieces_that_overtake_the_header_of_a_far_height_are_kept_for_it() {
    let (net, near, far) = (&mut Net::with(USUAL), Height(5 * LAP - 1), Height(9 * LAP + 700_000));
    move_to(net, near);
    net.run(1000);
    net.publish(OTHER, near, &block(1, 300_000));
    net.expect_everywhere(near, &block(1, 300_000), 1500);
    net.run(1000);

    move_to(net, far);
    net.deaf = Some(FAR);
    net.publish(OTHER, far, &block(2, 300_000));
    net.run(20);
    let before = net.meshes[FAR].counters().innovative_bytes;
    let header = net.hosts[OTHER].signed[&far].0.clone();
    net.inject(FAR, &header);
    net.call(FAR, |mesh, now| {
        while let Some(job) = mesh.poll_job(now) {
            mesh.handle_done(now, job.run());
        }
    });
    assert!(net.meshes[FAR].counters().innovative_bytes > before);
}
