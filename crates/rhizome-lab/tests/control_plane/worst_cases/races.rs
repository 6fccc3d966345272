//! A producer's own block races a rival that its host asks for, on a slow disk and across a restart.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rhizome_mesh::Schedule;

use crate::net::{Net, bytes, members, roster};

/// Returns whether node 0 has delivered its own block too.
fn race(seed: u64) -> bool {
    let mut dice = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut net = Net::new(5, roster(members(5, 2), Schedule::Any)).with_seed(seed);
    net.start_all();
    net.tell(0..5, 1);
    let [sync_ms, size] = [[0, 30, 200, 700], [1, 1000, 300_000, 4 << 20]]
        .map(|choices| *choices.choose(&mut dice).expect("a choice"));
    net.nodes[0].sync_ms = sync_ms;
    net.nodes[0].failing_rivals = dice.random_range(0..2);
    let [own_at, rival_at, fetch_at, restart_at] =
        [400, 400, 600, 3000].map(|latest| dice.random_range(0..latest));
    let rival = net.dud(1, 1, 1).name();
    let has_own =
        |net: &Net| net.nodes[0].disk.blocks.get(&1).is_some_and(|block| block.name() != rival);
    let has_rival = |net: &Net| {
        let disk = &net.nodes[0].disk;
        disk.blocks.values().chain(disk.archive.values()).any(|block| block.name() == rival)
    };
    for ms in 0..20_000 {
        if ms == restart_at {
            net.stop(0);
            net.start(0);
            net.tell([0], 1);
        }
        if ms == own_at {
            // The rival may have taken the height by now.
            _ = net.publish(0, 1, bytes(1, size as usize, 0));
        }
        if ms == rival_at {
            assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
        }
        if ms % 7000 == fetch_at {
            let now = net.now;
            net.mesh(0).fetch(now, rival);
        }
        net.nodes[0].side = u8::from(ms < rival_at + 50);
        let has_only_the_rival = has_rival(&net) && !has_own(&net);
        net.run(1);
        assert!(!(has_only_the_rival && has_own(&net)), "seed {seed}: a second block came unasked");
    }
    assert!(has_rival(&net), "seed {seed}: the rival never came");
    has_own(&net)
}

#[test]
fn a_producers_own_block_never_follows_the_rival_and_never_keeps_it_out() {
    let with_both = (0..150).filter(|&seed| race(seed)).count();
    assert!((30..120).contains(&with_both), "the races are one-sided: {with_both}");
}
