//! Rosters with hidden members and one public one, in which nothing hands over from one set of witnesses to the next.

use std::fs;

use rhizome_node::{Layout, Member, MemberAddress, Positions, Roster, Schedule, Standing};

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::membership::{laid_out, reload, roster, roster_file, start_with};
use crate::network::{Network, Node, rhizome};

fn hide(layout: &mut Layout, node: usize, pins: &[usize]) {
    layout.nodes[node].standing = Standing::Hidden;
    layout.nodes[node].settings.listen = layout.nodes[node].address.single();
    pins.iter().for_each(|&pin| layout.pin(node, pin));
}

fn check(node: &Node, roster: &Roster) -> std::process::Command {
    fs::write(roster_file(node), roster.to_toml()).unwrap();
    let mut command = rhizome(["config", "check", "--config"]);
    command.arg(&node.files.config);
    command
}

fn with_list(members: &[Member], producer: usize, list: &[usize]) -> Member {
    let witnesses = list.iter().map(|&witness| members[witness].key).collect();
    Member { witnesses, ..members[producer].clone() }
}

#[test]
fn another_public_member_needs_a_refounding() {
    let (mut network, members) = laid_out(3, |layout| hide(layout, 0, &[1, 2]));
    let [old, new] = [1, 2].map(|public| roster(Schedule::Any, &members, &[0, public]));
    network.nodes[..2].iter_mut().for_each(|node| start_with(node, &old));
    network.spread([1]);
    let producer = &network.nodes[0];
    assert_refused(&mut check(producer, &new), "rhizome roster refound");
    assert!(!client(producer, &["reload"]).output().unwrap().status.success());

    let refound = ["roster", "refound", "--above", "1"];
    text(client(producer, &refound).arg("--roster").arg(roster_file(producer)));
    let new = Roster::parse(&fs::read_to_string(roster_file(producer)).unwrap()).unwrap();
    reload(producer, &new);
    network.nodes[1].kill();
    start_with(&mut network.nodes[2], &new);
    network.spread([2]);
}

/// Nodes 0 and 1 produce, node 2 is public, and node 0 pins it and nodes 3 and 4.
fn two_producers() -> (Network, Vec<Member>) {
    let (network, mut members) = laid_out(6, |layout| {
        (layout.nodes[1].producer, layout.positions) = (true, Some(Positions::Trusted));
        hide(layout, 0, &[2, 3, 4]);
        hide(layout, 1, &[2]);
    });
    members[3..].iter_mut().for_each(|member| member.address = MemberAddress::default());
    (network, members)
}

fn listing(members: &[Member], schedule: Schedule, lists: [&[usize]; 2]) -> Roster {
    let mut all = members.to_vec();
    (0..2).for_each(|producer| all[producer] = with_list(members, producer, lists[producer]));
    roster(schedule, &all, &[0, 1, 2, 3, 4, 5]).with_positions(Positions::Trusted)
}

#[test]
fn producers_that_may_sign_one_height_need_the_same_witnesses() {
    let (network, members) = two_producers();
    let check = |schedule, lists| check(&network.nodes[0], &listing(&members, schedule, lists));
    assert_refused(&mut check(Schedule::Any, [&[3, 4], &[4, 5]]), "the same `witnesses`");
    text(&mut check(Schedule::Turns { length: 1 }, [&[3, 4], &[4, 5]]));
    text(&mut check(Schedule::Any, [&[2], &[]]));
    text(&mut check(Schedule::Any, [&[3, 4], &[3, 4]]));
    text(&mut check(Schedule::Any, [&[1, 2, 3, 4], &[0, 2, 3, 4]]));
}

#[test]
fn a_producer_must_pin_the_hidden_witnesses_that_it_lists() {
    let (network, members) = two_producers();
    let roster = listing(&members, Schedule::Any, [&[2, 3, 4]; 2]);
    assert_refused(&mut check(&network.nodes[1], &roster), "give it a `[[pin]]` of each");
    text(&mut check(&network.nodes[0], &roster));
}
