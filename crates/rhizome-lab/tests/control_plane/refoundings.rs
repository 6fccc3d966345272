//! An operator who changes their mind about a refounding, and the way back from the host's finality.

use rhizome_mesh::{Finality, Genesis, Height, Positions, Schedule};

use crate::custody::confirm_all;
use crate::epochs::{number, put, refounded, running, staked};
use crate::net::{Net, bytes, members, roster};
use crate::returns::is_healthy;

#[test]
fn a_second_refounding_opens_the_heights_that_a_mistyped_one_has_closed() {
    let mut net = running(4, staked(4, 0..4));
    confirm_all(&mut net, [1]);
    let mistyped = refounded(staked(4, 0..4), 1001);
    net.reload(&mistyped);
    net.run(10_000);
    assert_eq!(put(&mut net, 0, 2), Err("TooOld".into()));

    let line = Genesis::after(mistyped.genesis().unwrap().epoch, &mistyped.wish(2), 1);
    net.reload(&staked(4, 0..4).with_genesis(line));
    net.run(10_000);
    assert_eq!(put(&mut net, 0, 2), Ok(()));
}

#[test]
fn a_witness_that_has_loaded_a_refounding_alone_returns_when_that_is_called_off() {
    let old = staked(5, 0..5);
    let mut net = running(5, old.clone());
    confirm_all(&mut net, [1]);
    for roster in [refounded(staked(5, 0..3), 1), old] {
        let now = net.now;
        net.mesh(1).set_roster(now, &roster).unwrap();
        net.run(10_000);
    }
    assert_eq!(number(&mut net, 1), Some(0), "it is stranded in an epoch of its own");
    net.stop(4);
    assert!(is_healthy(&net, 1) && net.is_ready(1));
    confirm_all(&mut net, [2]);
}

/// Witness 2 starts with the line on an empty disk, or on its own beside three newcomers: four of eight are no quorum.
#[test]
fn so_does_one_with_an_empty_disk_and_one_that_newcomers_have_joined() {
    for has_newcomers in [false, true] {
        let old = staked(8, 0..4);
        let mut net = Net::new(8, old.clone());
        (0..4).for_each(|node| net.start(node));
        net.run(10_000);
        let old = old.clone().with_genesis(Genesis::of(&old.wish(1)));
        confirm_all(&mut net, [1]);
        let (starters, witnesses) =
            if has_newcomers { (&[2, 4, 5, 6][..], 0..8) } else { (&[2][..], 0..4) };
        if !has_newcomers {
            net.wipe(2);
        }
        for &node in starters {
            net.nodes[node].config.roster = refounded(staked(8, witnesses.clone()), 1).into();
            net.start(node);
        }
        net.run(4000);
        (4..8).for_each(|node| net.stop(node));
        net.reload(&old);
        let is_back = net.run_until(30_000, |net| is_healthy(net, 2) && net.is_ready(2));
        assert!(is_back, "it is stranded; with newcomers: {has_newcomers}");
    }
}

#[test]
fn the_hosts_word_still_covers_a_lost_disk_after_the_way_back_to_witnesses() {
    let witnessed = roster(members(4, 1), Schedule::Any).with_positions(Positions::Given);
    let mut net = running(4, witnessed.clone());
    net.nodes[0].gives_word = false;
    net.tell(0..4, 1);
    confirm_all(&mut net, [1]);
    net.reload(&witnessed.clone().with_finality(Finality::Host));
    net.wipe(0);
    net.start(0);
    net.tell(0..4, 2);
    net.run(10_000);
    net.vouch(0, 1);
    assert_eq!(net.publish(0, 2, bytes(2, 1000, 0)), Ok(()));
    net.run(1000);
    assert_eq!(net.mesh(0).newest_signed(), Some(Height(2)));

    net.reload(&refounded(witnessed, 2));
    net.run(15_000);
    net.tell(0..4, 3);
    assert_eq!(put(&mut net, 0, 3), Ok(()));
}
