//! Searches for a block by its hash.

use std::num::NonZeroU64;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{
    BlockHash, BlockName, Height, Member, MemberAddress, NoBlock, Schedule, SignedHeader,
};

use crate::chain;
use crate::net::{Net, TURNS, bytes, members, pin, roster};

const HORIZON: NonZeroU64 = NonZeroU64::new(4).unwrap();

/// Four nodes that keep 8 blocks of 20. Node 1 has the rest in its archive.
fn with_an_archive() -> Net {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.nodes[1].has_archive = true;
    net.start_all();
    chain(&mut net, 1..=20, 700, &[]);
    net.run(6000);
    net
}

/// What node 3 answers if it is asked for a block, and `meanwhile` follows at once.
fn answer(net: &mut Net, name: BlockName, meanwhile: impl FnOnce(&mut Net)) -> Result<(), NoBlock> {
    let now = net.now;
    net.mesh(3).fetch(now, name);
    meanwhile(net);
    assert!(net.run_until(5100, |net| !net.nodes[3].fetched.is_empty()));
    net.nodes[3].fetched.remove(0).1
}

fn unsigned(height: u64) -> BlockName {
    BlockName { height: Height(height), hash: BlockHash::default() }
}

#[test]
fn a_node_that_is_in_touch_says_that_nobody_has_a_block() {
    assert_eq!(answer(&mut with_an_archive(), unsigned(1), |_| {}), Err(NoBlock::NotFound));
}

#[test]
fn a_node_that_was_paused_or_cut_off_does_not_deny_a_block() {
    let mut net = with_an_archive();
    let name = net.signed[0].name();
    let after_a_pause = answer(&mut net, name, |net| {
        net.nodes[3].is_paused = true;
        net.run(5200);
        net.nodes[3].is_paused = false;
    });
    let mut net = with_an_archive();
    let as_it_is_cut_off = answer(&mut net, name, |net| net.nodes[3].side = 1);
    let alone = answer(&mut net, name, |_| {});
    assert_eq!([after_a_pause, as_it_is_cut_off, alone], [Err(NoBlock::Unknown); 3]);
}

#[test]
fn a_block_that_is_on_offer_is_not_denied_however_slowly_it_comes() {
    let mut net = with_an_archive();
    net.nodes[1].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    let name = net.signed[0].name();
    assert_eq!(answer(&mut net, name, |_| {}), Err(NoBlock::Arriving));
    assert_eq!(answer(&mut net, name, |net| net.nodes[1].filter = None), Ok(()));
}

/// The transfer stays open for as long as the host goes on asking.
#[test]
fn a_block_whose_only_holder_has_gone_is_not_said_to_be_arriving() {
    let mut net = with_an_archive();
    net.nodes[1].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    let name = net.signed[0].name();
    assert_eq!(answer(&mut net, name, |_| {}), Err(NoBlock::Arriving));
    net.stop(1);
    assert_eq!(answer(&mut net, name, |_| {}), Err(NoBlock::Unknown));
}

/// A member may flood 16 queries at once, and four more in each second. A denial takes two floods.
#[test]
fn a_node_denies_only_the_blocks_for_which_it_could_ask_the_whole_mesh() {
    for (asked, denied) in [(8, 8), (100, 0)] {
        let mut net = with_an_archive();
        let now = net.now;
        (1..=asked).for_each(|height| net.mesh(3).fetch(now, unsigned(height as u64)));
        net.run(5100);
        let count = |why| net.nodes[3].fetched.iter().filter(|(_, said)| *said == Err(why)).count();
        assert_eq!((count(NoBlock::NotFound), count(NoBlock::Unknown)), (denied, asked - denied));
    }
}

/// The holder, two hops away, misses the first flood of each query.
#[test]
fn a_short_outage_of_the_holder_does_not_hide_its_blocks() {
    // The waits move the requests against the nodes' timers.
    (6000..6100).step_by(5).for_each(assert_found_despite_an_outage);
}

fn assert_found_despite_an_outage(wait_ms: u64) {
    let mut all = members(5, 1);
    all[4].address = MemberAddress::default();
    let mut net = Net::new(5, roster(all, Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.nodes[1].has_archive = true;
    (net.nodes[2].config.pins, net.nodes[4].config.pins) = (vec![pin(4)], vec![pin(2)]);
    net.start_all();
    chain(&mut net, 1..=32, 700, &[]);
    net.run(wait_ms);
    for index in 0..16 {
        let (now, name) = (net.now, net.signed[index].name());
        net.mesh(4).fetch(now, name);
    }
    net.nodes[1].side = 1;
    net.run(700);
    net.nodes[1].side = 0;
    net.run(4400);
    let answers = Vec::from_iter(net.nodes[4].fetched.iter().map(|(_, answer)| *answer));
    assert_eq!(answers, [Ok(()); 16]);
}

/// The followers share their pin's budget for floods, and only a member that is not that pin has the blocks.
fn with_two_followers() -> Net {
    let mut net = Net::new(6, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.nodes[1].has_archive = true;
    net.nodes[2].config.pins = vec![pin(4), pin(5)];
    (4..6).for_each(|follower| net.nodes[follower].config.pins = vec![pin(2)]);
    net.start_all();
    chain(&mut net, 1..=32, 700, &[]);
    net.run(6000);
    net
}

#[test]
fn a_follower_gets_twelve_far_blocks_within_3_s() {
    fetch_at_a_follower(12);
}

/// Open: see `journal/bugs/o08-follower-denies-a-block.md`.
#[test]
#[should_panic(expected = "blocks in 3 s")]
fn a_follower_gets_twenty_far_blocks_within_3_s() {
    fetch_at_a_follower(20);
}

fn fetch_at_a_follower(blocks: usize) {
    let mut net = with_two_followers();
    for index in 0..blocks {
        let (now, name) = (net.now, net.signed[index].name());
        net.mesh(4).fetch(now, name);
    }
    net.run(3000);
    assert_eq!(net.nodes[4].fetched.len(), blocks, "blocks in 3 s");
}

#[test]
fn followers_do_not_deny_blocks_for_which_their_pin_could_not_ask() {
    let mut net = with_two_followers();
    for index in 0..24 {
        let (now, name) = (net.now, net.signed[index].name());
        net.mesh(4 + index % 2).fetch(now, name);
    }
    net.run(5100);
    let answers: Vec<_> = net.nodes.iter().flat_map(|node| &node.fetched).collect();
    let count = |expected| answers.iter().filter(|(_, answer)| *answer == expected).count();
    assert!(answers.len() == 24 && count(Ok(())) >= 4 && count(Err(NoBlock::NotFound)) == 0);
}

/// The first tier passes each query on in its own name, and the member then drops some.
#[test]
fn followers_of_followers_do_not_deny_blocks_for_which_the_member_could_not_ask() {
    let mut net = Net::new(8, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.nodes[1].has_archive = true;
    net.nodes[2].config.pins = vec![pin(4), pin(5)];
    for follower in 4..6 {
        net.nodes[follower].config.pins = vec![pin(2), pin(follower + 2)];
        net.nodes[follower + 2].config.pins = vec![pin(follower)];
    }
    net.start_all();
    chain(&mut net, 1..=32, 700, &[]);
    net.run(6000);
    for index in 0..8 {
        let (now, name) = (net.now, net.signed[index].name());
        net.mesh(6 + index % 2).fetch(now, name);
    }
    net.run(5100);
    let answers: Vec<_> = net.nodes.iter().flat_map(|node| &node.fetched).collect();
    let count = |expected| answers.iter().filter(|(_, answer)| *answer == expected).count();
    assert!(answers.len() == 8 && count(Ok(())) >= 4);
    assert_eq!(count(Err(NoBlock::NotFound)), 0, "false denials");
}

#[test]
fn a_cancelled_block_stops_coming_although_the_first_word_of_it_is_lost() {
    let mut all = members(3, 1);
    all[2].address = MemberAddress::default();
    let mut net = Net::new(3, roster(all, Schedule::Any));
    (net.nodes[1].config.pins, net.nodes[2].config.pins) = (vec![pin(2)], vec![pin(1)]);
    cancel_unheard(net);
}

#[test]
fn a_cancelled_block_stops_coming_from_its_producer() {
    cancel_unheard(Net::new(3, roster(members(3, 1), Schedule::Any)));
}

/// All bytes count here, padding too. On a real clock a stall can move a train of that into the two seconds.
#[test]
fn a_cancelled_block_leaves_the_uplink_to_the_next() {
    let mut net = Net::new(2, roster(members(2, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.uplink_mbit = Some(4));
    net.start_all();
    assert_eq!(net.publish(0, 1, bytes(1, 10_000_000, 0)), Ok(()));
    net.run(10);
    let (now, name) = (net.now, net.signed[0].name());
    net.mesh(0).cancel(now, name);
    let before = net.mesh(0).peers()[0].bytes_out;
    assert_eq!(net.publish(0, 2, bytes(2, 1000, 0)), Ok(()));
    net.run(2000);
    assert_eq!(Vec::from_iter(net.nodes[1].disk.blocks.keys().copied()), [2]);
    assert!(net.mesh(0).peers()[0].bytes_out - before < 100_000);
}

#[test]
fn a_block_that_is_cancelled_while_it_waits_to_be_signed_goes_only_by_hash() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[0].config.uplink_mbit = Some(20);
    net.start_all();
    assert_eq!(net.publish(0, 1, bytes(1, 2_000_000, 0)), Ok(()));
    assert_eq!(net.publish(0, 2, bytes(2, 1000, 0)), Ok(()));
    let (now, name) = (net.now, net.dud(0, 2, 0).name());
    net.mesh(0).cancel(now, name);
    net.run(10_000);
    assert_eq!(net.signed[1].name(), name);
    assert_eq!([1, 2, 3].map(|node| net.undelivered(node, [1, 2])), [1; 3]);
    assert_eq!(answer(&mut net, name, |_| {}), Ok(()));
}

/// Node 2 cancels a block that is arriving, and what it sends at that moment is lost.
fn cancel_unheard(mut net: Net) {
    net.nodes[2].config.downlink_mbit = Some(20);
    net.start_all();
    assert_eq!(net.publish(0, 1, bytes(1, 8 << 20, 0)), Ok(()));
    net.run(900);
    let (now, name) = (net.now, net.signed[0].name());
    net.mesh(2).cancel(now, name);
    net.nodes[2].side = 1;
    net.run(2);
    net.nodes[2].side = 0;
    net.run(300);
    let dropped = net.mesh(2).counters().dropped_pieces;
    net.run(2000);
    assert_eq!(net.mesh(2).counters().dropped_pieces, dropped, "pieces keep coming");
}

#[test]
fn searches_for_blocks_that_nobody_has_do_not_hold_up_another_for_long() {
    assert!(milliseconds_behind(24) < 1500);
    assert!(milliseconds_behind(128) < 3000);
}

#[test]
fn nor_do_two_hundred_such_searches() {
    assert!(milliseconds_behind(200) < 3000, "over 3 s");
}

/// The API takes 512 calls at once.
#[test]
fn nor_do_as_many_as_a_client_can_have_open() {
    fetch_between(511, 0);
}

/// Open: see `journal/bugs/f04-absent-hashes-delay-a-block.md`.
#[test]
#[should_panic(expected = "over 3 s")]
fn nor_do_hundreds_before_it_and_hundreds_after() {
    (0..511).step_by(32).for_each(|before| fetch_between(before, 511 - before));
}

/// Asks for a neighbour's block between so many hashes that nobody has, whose names sort before its own.
fn fetch_between(before: u64, after: u64) {
    let mut net = with_an_archive();
    let ask = |net: &mut Net, names: Vec<BlockName>| {
        let now = net.now;
        names.into_iter().for_each(|name| net.mesh(3).fetch(now, name));
        net.run(1);
    };
    let absent = |n| BlockName { height: Height(1 + n % 8), hash: BlockHash([(n / 8) as u8; 32]) };
    let name = net.signed[9].name();
    ask(&mut net, (0..before).map(absent).collect());
    ask(&mut net, vec![name]);
    ask(&mut net, (before..before + after).map(absent).collect());
    net.run(2998);
    assert_eq!(net.nodes[3].fetched, [(name, Ok(()))], "over 3 s behind {before}");
}

/// How long a neighbour's block takes that is asked for after so many hashes that nobody has.
fn milliseconds_behind(absent: u64) -> u128 {
    let mut net = with_an_archive();
    let now = net.now;
    (1..=absent).for_each(|height| net.mesh(3).fetch(now, unsigned(height)));
    net.run(1);
    let name = net.signed[0].name();
    assert_eq!(answer(&mut net, name, |_| {}), Ok(()));
    (net.now - now).as_millis()
}

/// The blocks are beyond the others' horizon, so no neighbour takes them unasked.
#[test]
fn blocks_that_only_their_producer_holds_come_by_hash_at_once() {
    let mut net = Net::new(7, roster(members(7, 2), TURNS).with_horizon(HORIZON));
    net.nodes[0].config.publish_copies = 0;
    net.start_all();
    net.tell(1..7, 0);
    for height in (21..53).step_by(2) {
        net.tell([0], height);
        assert_eq!(net.publish(0, height, bytes(height, 1 << 20, 0)), Ok(()));
        net.run(1000);
    }
    net.run(6000);
    assert!(net.nodes[1..].iter().all(|node| node.disk.blocks.is_empty()));
    let now = net.now;
    for name in net.signed.iter().map(|header| header.name()).collect::<Vec<_>>() {
        net.mesh(3).fetch(now, name);
    }
    net.run(1500);
    assert_eq!(net.nodes[3].fetched.iter().filter(|(_, answer)| answer.is_ok()).count(), 16);
}

#[test]
fn many_blocks_from_a_slow_holder_come_one_after_another_and_by_no_detour() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    (net.nodes[1].has_archive, net.nodes[1].config.uplink_mbit) = (true, Some(50));
    net.start_all();
    for height in 1..=24 {
        assert_eq!(net.publish(0, height, bytes(height, 1 << 20, 0)), Ok(()));
        net.run(700);
    }
    net.run(6000);
    for index in 0..16 {
        let (now, name) = (net.now, net.signed[index].name());
        net.mesh(3).fetch(now, name);
    }
    // The holder's line carries five blocks in a second.
    let came = [(); 4].map(|()| {
        net.run(1000);
        net.nodes[3].fetched.iter().filter(|(_, answer)| answer.is_ok()).count()
    });
    assert!(came[0] >= 3 && came[3] == 16, "{came:?}");
    assert_eq!([0, 2].map(|node| net.mesh(node).counters().blocks_relayed_by_hash), [0, 0]);
}

/// The header reaches node 3 only after the call, and then waits in its gate.
#[test]
fn a_block_that_is_cancelled_before_its_header_is_listed_comes_only_by_hash() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any).with_horizon(HORIZON));
    net.start_all();
    net.tell(0..4, 0);
    net.nodes[3].side = 1;
    net.tell([0], 19);
    chain(&mut net, [20], 500, &[]);
    let (now, name) = (net.now, net.signed[0].name());
    net.mesh(3).cancel(now, name);
    net.nodes[3].side = 0;
    net.run(3000);
    net.tell(0..4, 20);
    net.run(10_000);
    assert_eq!([2, 3].map(|node| net.undelivered(node, [20])), [0, 1]);
    assert_eq!(answer(&mut net, name, |_| {}), Ok(()));
}

/// A node fetches old blocks one after another, from archives, while the chain makes 50 a second.
#[test]
fn old_blocks_come_by_hash_from_the_holders_of_a_fast_chain() {
    let mut net = Net::new(5, roster(members(5, 4), TURNS));
    for node in &mut net.nodes {
        (node.has_archive, node.delay_ms, node.config.retain_blocks) = (true, 1, 32);
    }
    net.loss = 0.1;
    net.start_all();
    net.stop(4);
    net.tell(0..4, 0);
    let (mut asked, mut asked_at, mut slow) = (0, net.now, Vec::new());
    for height in 1..=2000 {
        let _ = net.publish(net.owner(height), height, bytes(height, 200_000, 0));
        if height == 400 {
            net.start(4);
            net.tell([4], 0);
        }
        for _ in 0..20 {
            net.run(1);
            if height >= 500 && net.nodes[4].fetched.len() == asked && asked < 400 {
                let took = (net.now - asked_at).as_millis();
                slow.extend((asked > 0 && took > 1000).then_some(took));
                let (now, name): (_, BlockName) = (net.now, net.signed[asked].name());
                net.mesh(4).fetch(now, name);
                (asked, asked_at) = (asked + 1, now);
            }
        }
        net.tell(0..4, height);
    }
    let found = net.nodes[4].fetched.iter().filter(|(_, answer)| answer.is_ok()).count();
    assert_eq!((found, slow), (400, vec![]), "blocks in 30 s, and the ms of the slow ones");
}

/// One member in fifty offers a `lie` for each block that is asked for, and sends nothing. One relay holds the
/// blocks. Each must come within 3 s.
fn search_among_liars(lie: impl Fn(&Net, usize, usize) -> SignedHeader) {
    const NODES: usize = 100;
    let mut net = Net::new(NODES, roster(members(NODES, 1), Schedule::Any));
    for (index, node) in net.nodes.iter_mut().enumerate() {
        (node.delay_ms, node.config.retain_blocks) = (5 + (index as u64 * 7) % 70, 8);
    }
    net.nodes[9].has_archive = true;
    net.start_all();
    chain(&mut net, 1..=28, 700, &[]);
    net.loss = 0.2;
    net.run(6000);
    for height in 1..=20 {
        let (now, asker, name) = (net.now, 4 * height + 11, net.signed[height - 1].name());
        net.mesh(asker).fetch(now, name);
        for _ in 0..100 {
            for liar in [50, 98].into_iter().filter(|_| height % 2 == 0) {
                let header = lie(&net, liar, height);
                for node in net.neighbours(liar) {
                    net.inject(liar, node, &Frame::Offer { hops: 0, header: header.as_bytes() });
                }
            }
            net.run(30);
        }
        assert_eq!(net.nodes[asker].fetched, [(name, Ok(()))], "block {height} took over 3 s");
        net.run(2500);
    }
}

#[test]
fn a_false_offer_does_not_hide_a_far_holder() {
    search_among_liars(|net, liar, height| net.dud(liar, height as u64, 0));
}

#[test]
fn a_false_offer_of_the_true_header_does_not_hide_a_far_holder() {
    search_among_liars(|net, _, height| net.signed[height - 1].clone());
}

/// Open: see `journal/bugs/far-large-block-is-late-by-hash.md`.
#[test]
#[should_panic(expected = "over 3 s")]
fn a_large_block_comes_within_3_s_over_two_long_lossy_hops() {
    let mut all = members(5, 1);
    all[4].address = MemberAddress::default();
    let mut net = Net::new(5, roster(all, Schedule::Any));
    net.nodes.iter_mut().for_each(|node| (node.delay_ms, node.config.retain_blocks) = (50, 8));
    net.nodes[1].has_archive = true;
    (net.nodes[2].config.pins, net.nodes[4].config.pins) = (vec![pin(4)], vec![pin(2)]);
    net.start_all();
    assert_eq!(net.publish(0, 1, bytes(1, 8 << 20, 0)), Ok(()));
    net.run(3000);
    chain(&mut net, 2..=12, 700, &[]);
    net.loss = 0.2;
    net.run(6000);
    let (now, name) = (net.now, net.signed[0].name());
    net.mesh(4).fetch(now, name);
    assert!(net.run_until(5100, |net| net.nodes[4].fetched == [(name, Ok(()))]));
    assert!((net.now - now).as_millis() <= 3000, "over 3 s: {:?}", net.now - now);
}

/// Hidden members in a line lead from node 2 to the holder. Open: see `journal/bugs/c21-false-offers-hide-a-holder.md`.
#[test]
#[should_panic(expected = "over 3 s")]
fn a_liar_beside_the_only_relay_does_not_hide_a_far_holder() {
    let (asker, liar, holder) = (6, 1, 5);
    let mut all = members(7, 1);
    all[3..].iter_mut().for_each(|member| member.address = MemberAddress::default());
    let mut net = Net::new(7, roster(all, Schedule::Any));
    for (a, b) in [(asker, 2), (2, 3), (3, 4), (4, holder)] {
        net.nodes[a].config.pins.push(pin(b));
        net.nodes[b].config.pins.push(pin(a));
    }
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.nodes[holder].has_archive = true;
    net.start_all();
    chain(&mut net, 1..=12, 700, &[]);
    net.run(6000);
    let (now, header) = (net.now, net.signed[0].clone());
    net.mesh(asker).fetch(now, header.name());
    for _ in 0..100 {
        for node in net.neighbours(liar) {
            net.inject(liar, node, &Frame::Offer { hops: 0, header: header.as_bytes() });
        }
        net.run(30);
    }
    assert_eq!(net.nodes[asker].fetched, [(header.name(), Ok(()))], "over 3 s");
}

#[test]
fn a_block_that_its_producer_cancels_in_flight_is_asked_for_as_soon_as_it_stalls() {
    for sent_ms in [100, 150, 200] {
        let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
        net.start_all();
        for height in 1..=3 {
            assert_eq!(net.publish(0, height, bytes(height, 8 << 20, 0)), Ok(()));
            net.run(if height < 3 { 2500 } else { sent_ms });
        }
        let (name, asked_at) = (net.signed[2].name(), net.now);
        net.mesh(0).cancel(asked_at, name);
        assert_eq!(answer(&mut net, name, |_| {}), Ok(()));
        let took = net.now - asked_at;
        assert!(took.as_millis() < 1000, "{took:?} after {sent_ms} ms");
    }
}

#[test]
fn a_stored_block_that_is_cancelled_and_then_fetched_is_offered_and_confirmed_again() {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.start_all();
    net.stop(4);
    net.produce(1);
    net.run(5000);
    let (name, now) = (net.signed[0].name(), net.now);
    (0..4).for_each(|node| net.mesh(node).cancel(now, name));
    net.start(4);
    net.run(3000);
    let now = net.now;
    // Its query makes the others load the block, so they have it in memory when their own hosts ask.
    net.mesh(4).fetch(now, name);
    net.run(100);
    net.wipe(4);
    let now = net.now;
    (0..4).for_each(|node| net.mesh(node).fetch(now, name));
    net.start(4);
    net.run(10_000);
    assert_eq!(net.undelivered(4, [1]), 0);
    assert!(net.confirm(0, 1).is_safe());
}

/// Node 4 is nearest, and only its own roster makes it a producer.
#[test]
fn a_cancelled_block_is_delivered_by_hash_although_a_liar_offers_it_under_another_header() {
    let mut all = members(5, 1);
    all[4].stake = 0;
    let mut net = Net::new(5, roster(all, Schedule::Any));
    (0..3).for_each(|node| net.nodes[node].delay_ms = 100);
    let mut own = members(5, 0);
    own[4] = Member { stake: 100, ..members(5, 5).remove(4) };
    (net.nodes[4].config.roster, net.nodes[4].side) = (roster(own, Schedule::Any).into(), 1);
    net.nodes[4].quorum = Some(0);
    net.start_all();
    let (now, name) = (net.now, net.dud(0, 1, 0).name());
    net.mesh(3).cancel(now, name);
    assert_eq!(net.mesh(4).publish(now, Height(1), bytes(1, 1000, 0)), Ok(()));
    assert_eq!(crate::epochs::put(&mut net, 0, 1), Ok(()));
    net.run(10_000);
    assert_eq!(net.nodes[4].disk.blocks[&1].name(), name);
    net.nodes[4].side = 0;
    net.run(15_000);
    assert!(net.neighbours(3).contains(&4) && net.undelivered(3, [1]) == 1);
    assert_eq!(answer(&mut net, name, |_| {}), Ok(()));
    net.run(5000);
    assert_eq!(net.undelivered(3, [1]), 0, "the fetched block is not delivered");
}

#[test]
fn a_far_block_comes_through_a_pin_whose_line_needs_many_seconds_for_it() {
    let fetches = |asker: usize| {
        let mut net = Net::new(5, roster(members(4, 1), Schedule::Any));
        (3..5).for_each(|node| net.nodes[node].config.retain_blocks = 8);
        (net.nodes[3].config.pins, net.nodes[4].config.pins) = (vec![pin(4)], vec![pin(3)]);
        net.nodes[3].config.downlink_mbit = Some(6);
        net.start_all();
        (3..5).for_each(|node| net.stop(node));
        assert_eq!(net.publish(0, 1, bytes(1, 8 << 20, 0)), Ok(()));
        net.run(5000);
        chain(&mut net, 2..=50, 200, &[]);
        (3..5).for_each(|node| net.start(node));
        net.run(15_000);
        assert_eq!([3, 4].map(|node| net.get(node, 1)), ["410"; 2]);
        let (began, name) = (net.now, net.signed[0].name());
        while (net.now - began).as_secs() < 60 {
            let now = net.now;
            net.mesh(asker).fetch(now, name);
            assert!(net.run_until(60_000, |net| !net.nodes[asker].fetched.is_empty()));
            if net.nodes[asker].fetched.remove(0).1.is_ok() {
                return true;
            }
        }
        false
    };
    assert!(fetches(3), "the pin's line is too slow");
    assert!(fetches(4), "the block never comes");
}

/// Open: see `journal/bugs/jn16-pruned-block-gets-404-by-hash.md`.
#[test]
#[should_panic(expected = "a confirmed block is denied")]
fn a_confirmed_block_that_the_witnesses_have_pruned_gets_no_404() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    chain(&mut net, 1..=1, 700, &[]);
    let confirmed = net.confirm(0, 1);
    assert!(confirmed.is_safe());
    chain(&mut net, 2..=20, 700, &[]);
    net.run(6000);
    let answer = answer(&mut net, confirmed.name(), |_| {});
    assert_ne!(answer, Err(NoBlock::NotFound), "a confirmed block is denied");
}
