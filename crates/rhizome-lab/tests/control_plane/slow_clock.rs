//! A node whose clock is behind, but within the tolerance.

use std::num::NonZeroU64;
use std::time::Duration;

use rhizome_mesh::{SlotClock, Time};

use crate::net::{Net, TURNS, bytes, members, roster};

const SLOT_MS: u64 = 12;

/// How many blocks of a fast chain took over 1.5 s to reach a relay whose clock is so far `behind`.
fn late_blocks(behind: Duration) -> usize {
    let slot_ms = NonZeroU64::new(SLOT_MS).expect("a number above 0");
    let clock = SlotClock { genesis_ms: 0, slot_ms, heights_per_slot: NonZeroU64::MIN };
    let mut net =
        Net::new(5, roster(members(5, 2), TURNS).with_clock(clock)).keeping_young_blocks();
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 20);
    net.start_all();
    let mut published = Vec::new();
    for step in 0..1700 {
        let (now, time) = (net.now, net.now - Time::ZERO);
        (0..4).for_each(|node| net.mesh(node).handle_clock(now, time));
        net.mesh(4).handle_clock(now, time.saturating_sub(behind));
        let height = time.as_millis() as u64 / SLOT_MS + 1;
        if (500..1500).contains(&step)
            && net.publish(net.owner(height), height, bytes(height, 1000, 0)).is_ok()
        {
            published.push((height, now));
        }
        net.run(SLOT_MS);
    }
    assert!(published.len() > 900, "only {} blocks were taken", published.len());
    let delivered = &net.nodes[4].disk.delivered;
    let is_late = |(height, sent): &&(u64, Time)| {
        delivered.get(height).is_none_or(|&at| (at - *sent).as_millis() > 1500)
    };
    published.iter().filter(is_late).count()
}

/// See `journal/bugs/dk6-slow-clock-makes-a-node-late.md`.
#[test]
#[should_panic(expected = "blocks were late")]
fn a_relay_whose_clock_is_under_five_seconds_behind_is_on_time_on_a_fast_chain() {
    assert_eq!(late_blocks(Duration::ZERO), 0, "with a right clock");
    let late = late_blocks(Duration::from_millis(4500));
    assert!(late < 10, "{late} blocks were late");
}
