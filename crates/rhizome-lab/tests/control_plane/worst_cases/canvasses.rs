//! A pin's tallies, with many witnesses and beside a follower that abuses them.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use rhizome_mesh::wire::{Canvass, Frame};
use rhizome_mesh::{Height, Schedule};

use super::corrupt;
use crate::net::{Net, members, pin, roster};

/// The producer, which lists its blocks whoever cancels them.
const PIN: usize = 0;

/// The two nodes after the members follow one pin.
fn two_followers(count: usize) -> Net {
    followers(count, &[PIN, PIN])
}

/// The nodes after the members follow one of these `pins` each.
fn followers(count: usize, pins: &[usize]) -> Net {
    let mut net = Net::new(count + pins.len(), roster(members(count, 1), Schedule::Any));
    for (follower, &pinned) in (count..).zip(pins) {
        net.nodes[follower].config.pins.push(pin(pinned));
        net.nodes[pinned].config.pins.push(pin(follower));
    }
    net.start_all();
    net.run(15_000);
    net
}

/// What a follower asks of its `pin` in each 100 ms: so many `canvasses`, about the `heights` in turn.
struct Greed {
    pin: usize,
    canvasses: usize,
    heights: RangeInclusive<u64>,
    hops: u8,
}

const GREED: Greed =
    Greed { pin: PIN, canvasses: 1, heights: u64::MAX - 255..=u64::MAX, hops: u8::MAX };

fn unready_ms(net: &mut Net, canvasses: usize) -> u64 {
    unready_ms_beside(net, Greed { canvasses, ..GREED })
}

/// The relays and the honest followers cancel every other block, and the last follower is greedy. Gives the time
/// for which the one before it was unready, of 30 s.
fn unready_ms_beside(net: &mut Net, Greed { pin, canvasses, heights, hops }: Greed) -> u64 {
    let (honest, greedy) = (net.nodes.len() - 2, net.nodes.len() - 1);
    let (mut unready, mut heights) = (0, heights.rev().cycle().map(Height));
    let has_asked = Rc::new(Cell::new(false));
    let seen = Rc::clone(&has_asked);
    net.nodes[honest].filter = Some(Box::new(move |frame| {
        seen.set(seen.get() || matches!(frame, Frame::Canvass(_)));
        true
    }));
    for step in 0..300 {
        if step % 10 == 0 {
            let height = 1 + step / 10;
            let (now, name) = (net.now, net.dud(0, height, 0).name());
            if height % 2 == 0 {
                (1..=honest).for_each(|node| net.mesh(node).cancel(now, name));
            }
            net.produce(height);
        }
        for _ in 0..canvasses {
            let heights = heights.by_ref().take(Canvass::MAX_HEIGHTS).collect();
            let canvass = Canvass {
                stamp: step,
                hops,
                max_age: Duration::ZERO,
                heights,
                is_for_denial: false,
            };
            net.inject(greedy, pin, &Frame::Canvass(canvass));
        }
        net.run(100);
        assert!(net.is_ready(PIN), "the pin's own polls suffer");
        unready += 100 * u64::from(!net.is_ready(honest));
    }
    assert!(has_asked.get(), "the follower needs no tally");
    unready
}

#[test]
fn cancels_make_no_follower_unready_among_64_witnesses() {
    assert_eq!(unready_ms(&mut two_followers(64), 0), 0);
}

/// See `journal/bugs/greedy-follower-delays-tallies.md`.
#[test]
fn nor_does_a_follower_that_asks_the_same_pin_about_many_heights() {
    assert_eq!(unready_ms(&mut two_followers(8), 1), 0);
    assert_eq!(unready_ms(&mut two_followers(64), 1), 0, "another follower keeps it unready");
}

#[test]
fn nor_does_one_that_shares_a_pin_of_the_second_tier() {
    let mut net = followers(64, &[PIN, 64, 64]);
    assert_eq!(unready_ms_beside(&mut net, Greed { pin: 64, ..GREED }), 0);
}

#[test]
fn nor_does_one_that_asks_about_the_same_heights_with_too_few_hops() {
    let mut net = followers(8, &[PIN, 8, 8]);
    let greed = Greed { pin: 8, canvasses: 2, heights: 1..=30, hops: 2 };
    assert_eq!(unready_ms_beside(&mut net, greed), 0);
}

fn invent_blocks(frame: &mut Frame<'_>) {
    let Frame::Tallies(answer) = frame else { return };
    for tally in &mut answer.tallies {
        tally.candidates = (0..3).map(|byte| [byte; 32].into()).collect();
        (tally.held, tally.is_final) = (Some([0xff; 32].into()), false);
        tally.age = if tally.height.0 % 4 == 0 { Duration::MAX } else { Duration::ZERO };
    }
}

#[test]
fn nor_does_a_witness_that_invents_blocks_and_ages() {
    let mut net = two_followers(8);
    corrupt(&mut net, [2], invent_blocks);
    assert_eq!(unready_ms(&mut net, 0), 0);
}
