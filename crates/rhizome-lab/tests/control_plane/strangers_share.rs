//! Whatever strangers ask for, they get at most half of a member's uplink.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Outgoing, PublicKey, Schedule, Time};

use crate::custody::{confirm_all, name};
use crate::net::{Meddler, Net, address, members, roster};

const GUESTS: Range<usize> = 4..8;
const UPLINK_MBIT: u32 = 20;

/// Counts what node 0 sends to its guests.
#[derive(Default)]
struct Meter(usize);

impl Meddler for Meter {
    fn rewrite(&mut self, _: usize, _: &PublicKey, _: &mut Outgoing) -> bool {
        true
    }

    fn carry(&mut self, at: Time, ends: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        self.0 += if ends.0 == 0 && GUESTS.contains(&ends.1) { bytes.len() } else { 0 };
        Some((at, bytes))
    }
}

#[test]
fn guests_that_ask_for_generators_without_end_stay_within_their_share() {
    let mut net = Net::new(GUESTS.end, roster(members(GUESTS.start, 1), Schedule::Any));
    net.nodes[0].config.openness.followers = Some(GUESTS.len());
    net.nodes[0].config.uplink_mbit = Some(UPLINK_MBIT);
    for guest in GUESTS {
        let openness = &mut net.nodes[guest].config.openness;
        (openness.bootstrap, openness.followers) = (Some(vec![address(0)]), Some(0));
    }
    net.start_all();
    confirm_all(&mut net, [1]);
    let (meter, request) = (Rc::new(RefCell::new(Meter::default())), name(&net, 0, 1));
    net.meddler = Some(meter.clone());
    for _ in 0..1000 {
        for guest in GUESTS.chain(GUESTS) {
            net.inject(guest, 0, &Frame::GeneratorsRequest(request));
        }
        net.run(5);
    }
    let mbit = meter.borrow().0 as f64 * 8.0 / 5e6;
    assert!(mbit > 1.0, "the requests drew nothing");
    assert!(mbit <= f64::from(UPLINK_MBIT) / 2.0, "the guests drew {mbit} Mbit/s");
    confirm_all(&mut net, [2]);
}
