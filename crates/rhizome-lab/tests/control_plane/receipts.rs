//! What a confirmation rests on.

use std::cell::RefCell;
use std::rc::Rc;

use rhizome_link::DirectHead;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Height, Outgoing, PublicKey, Schedule, Time};
use rhizome_node::sans_io::Chain;

use crate::net::{Meddler, Net, bytes, members, roster};

#[test]
fn asking_for_more_copies_does_not_confirm_a_block_with_one() {
    let mut net = Net::new(8, roster(members(8, 1), Schedule::Any));
    net.nodes[0].config.publish_copies = 6;
    net.start_all();
    (net.nodes[0].side, net.nodes[1].side) = (1, 1);
    net.run(5000);
    net.produce(1);
    net.run(10);
    let confirmation = net.confirm(0, 1);
    assert!(!confirmation.is_safe(), "one copy is taken for safe: {confirmation:?}");
}

/// Two of eleven neighbours give receipts for a block of which they have only the header.
#[test]
fn two_hostile_receipts_do_not_confirm_a_block_that_has_not_left() {
    let mut net = Net::new(12, roster(members(12, 1), Schedule::Any));
    net.start_all();
    // The producer has heard of their calms, so one receipt of each counts.
    let earlier = Chain::receipt(net.mesh(1).post().epoch, net.dud(0, 9, 0).name());
    (1..3).for_each(|node| net.inject(node, 0, &Frame::Message(&earlier)));
    net.run(15);
    assert_eq!(net.publish(0, 1, bytes(1, 8 << 20, 0)), Ok(()));
    net.run(15);
    let receipt =
        Chain::receipt(net.mesh(1).post().epoch, net.mesh(1).header(Height(1)).unwrap().name());
    (1..3).for_each(|node| net.inject(node, 0, &Frame::Message(&receipt)));
    assert!(net.confirm(0, 1).is_safe());
    net.wipe(0);
    net.run(60_000);
    assert!((3..12).any(|node| net.get(node, 1) == "200"), "the confirmed block is lost");
}

#[test]
fn a_block_that_is_put_again_after_the_witnesses_have_pruned_it_is_too_old_unless_logged_as_confirmed()
 {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[1..].iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    crate::chain(&mut net, 1..=20, 500, &[]);
    net.run(3000);
    assert!(net.confirm(0, 20).is_safe());
    assert!(net.confirm(0, 1).result().is_ok(), "it was confirmed in the background");
    let (now, disk) = (net.now, &mut net.nodes[0].disk);
    disk.ledger = Default::default();
    disk.blocks.clone().into_values().for_each(|block| disk.store(now, block));
    assert_eq!(format!("{:?}", net.confirm(0, 1).result()), "Err(TooOld)");
}

/// Notes the ends of each direct datagram that arrives.
#[derive(Default)]
pub struct Directs(pub Vec<(usize, usize)>);

impl Directs {
    pub fn watch(net: &mut Net) -> Rc<RefCell<Directs>> {
        let directs = Rc::new(RefCell::new(Directs::default()));
        net.meddler = Some(directs.clone());
        directs
    }
}

impl Meddler for Directs {
    fn rewrite(&mut self, _: usize, _: &PublicKey, _: &mut Outgoing) -> bool {
        true
    }

    fn carry(&mut self, at: Time, ends: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        self.0.extend(DirectHead::parse(&bytes).map(|_| ends));
        Some((at, bytes))
    }
}

/// Node 0 publishes among 40 far witnesses with slow disks. Gives the mean ms by which a confirmation comes later than
/// a quorum's receipts could have, and the direct datagrams that arrive for one block and one unlinked witness.
fn lateness_and_datagrams(loss: f64, interval_ms: u64) -> (f64, f64) {
    const BLOCKS: u64 = 16;
    let mut net = Net::new(40, roster(members(40, 1), Schedule::Any));
    for (index, node) in (0..).zip(&mut net.nodes) {
        (node.delay_ms, node.sync_ms) = (30, 20 + index * 37 % 150);
    }
    net.start_all();
    net.loss = loss;
    crate::chain(&mut net, 1..=20, 100, &[]);
    net.run(2000);
    let directs = Directs::watch(&mut net);
    let count = || directs.take().0.iter().filter(|ends| ends.0 == 0 || ends.1 == 0).count() as f64;
    net.run((BLOCKS + 10) * interval_ms);
    let (idle, mut confirmed) = (count(), Vec::new());
    net.nodes[0].confirmations.clear();
    for height in 21..21 + BLOCKS + 10 {
        let mut is_due = height < 21 + BLOCKS;
        if is_due {
            net.produce(height);
        }
        for _ in 0..interval_ms {
            net.run(1);
            if net.mesh(0).header(Height(height)).is_some() && std::mem::take(&mut is_due) {
                net.begin_confirming(0, height);
            }
            let safe = net.nodes[0].confirmations.drain(..).filter(|ended| ended.is_safe());
            confirmed.extend(safe.map(|ended| (ended.height.0, net.now)));
        }
    }
    assert_eq!(confirmed.len() as u64, BLOCKS);
    let lateness = confirmed.iter().map(|(height, at)| {
        let stored = net.nodes.iter().filter_map(|node| node.disk.delivered.get(height).copied());
        let mut stored = Vec::from_iter(stored);
        stored.sort_unstable();
        (*at - stored[26]).as_secs_f64() * 1000.0 - 60.0
    });
    let pairs = BLOCKS as usize * (39 - net.neighbours(0).len());
    (lateness.sum::<f64>() / BLOCKS as f64, (count() - idle) / pairs as f64)
}

#[test]
fn receipts_come_with_the_deliveries_and_take_few_datagrams() {
    let (lateness, datagrams) = lateness_and_datagrams(0.0, 400);
    assert!(lateness < 5.0 && datagrams < 4.0, "{lateness} ms, {datagrams} datagrams");
}

#[test]
fn so_they_do_while_several_blocks_wait() {
    let (lateness, datagrams) = lateness_and_datagrams(0.0, 100);
    assert!(lateness < 5.0 && datagrams < 3.5, "{lateness} ms, {datagrams} datagrams");
}

#[test]
fn so_they_nearly_do_at_30_percent_loss() {
    let (lateness, datagrams) = lateness_and_datagrams(0.3, 400);
    assert!(lateness < 70.0 && datagrams < 5.5, "{lateness} ms, {datagrams} datagrams");
}

#[test]
fn a_confirmed_block_that_its_producer_keeps_is_safe_after_the_witnesses_have_pruned_it() {
    for count in [4, 9] {
        let mut all = members(count, 1);
        all[4..].iter_mut().for_each(|relay| relay.stake = 0);
        let mut net = Net::new(count, roster(all, Schedule::Any));
        net.nodes[1..4].iter_mut().for_each(|node| node.config.retain_blocks = 8);
        net.start_all();
        crate::custody::confirm_all(&mut net, 1..=50);
        net.run(10_000);
        assert_eq!([0, 1, 2, 3].map(|node| net.get(node, 1)), ["200", "410", "410", "410"]);
        assert!(net.confirm(0, 1).result().is_ok(), "the confirmed block is refused among {count}");
    }
}
