//! Rosters that change under running nodes.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use std::{fs, thread};

use rhizome_node::{Entry, Layout, Member, Roster, Schedule};
use rustix::process::Signal;
use serde_json::json;

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::epochs::await_status;
use crate::network::{Network, Node, addresses, block, eventually, rhizome};
use crate::position::set_position;

/// Nodes that each have a roster file of their own, and the entries of all of them.
pub fn laid_out(nodes: usize, change: impl FnOnce(&mut Layout)) -> (Network, Vec<Member>) {
    let mut members = Vec::new();
    let network = Network::laid_out(nodes, |layout| {
        change(layout);
        layout.nodes.iter_mut().for_each(|node| node.settings.roster = "roster.toml".into());
        let roster = layout.roster().unwrap();
        members.extend(roster.ids().map(|id| roster.member(id).clone()));
    });
    (network, members)
}

pub fn roster(schedule: Schedule, members: &[Member], chosen: &[usize]) -> Roster {
    let chosen = chosen.iter().map(|&index| members[index].clone()).collect();
    Roster::new("test", 1500, 1 << 20, schedule, chosen).unwrap()
}

pub fn roster_file(node: &Node) -> PathBuf {
    node.files.config.with_file_name("roster.toml")
}

pub fn start_with(node: &mut Node, roster: &Roster) {
    fs::write(roster_file(node), roster.to_toml()).unwrap();
    node.start();
}

pub fn reload(node: &Node, roster: &Roster) -> String {
    fs::write(roster_file(node), roster.to_toml()).unwrap();
    text(&mut client(node, &["reload"]))
}

pub fn reload_disowning(node: &Node, roster: &Roster) -> String {
    fs::write(roster_file(node), roster.to_toml()).unwrap();
    text(&mut client(node, &["reload", "--disown"]))
}

fn await_neighbours(node: &Node, members: &[Member], expected: &[usize]) {
    let expected: BTreeSet<_> =
        expected.iter().map(|&at| members[at].address.to_string()).collect();
    eventually(&format!("{} has the neighbours {expected:?}", node.address), || {
        let peers = node.get("/v1/peers").json();
        let peers = peers["neighbours"].as_array()?.iter();
        let found: BTreeSet<_> =
            peers.filter_map(|peer| Some(peer["address"].as_str()?.to_owned())).collect();
        (found == expected).then_some(())
    });
}

/// Raises its flag even if the test fails, so that a scope can end.
struct Raise<'a>(&'a AtomicBool);

impl Drop for Raise<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn members_join_leave_move_and_change_key_while_blocks_flow() {
    let (mut network, mut members) = laid_out(7, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(1024));
    });
    let [producer, steady, leaver, mover, old_key, new_key, joiner] = &mut network.nodes[..] else {
        unreachable!()
    };
    let before = roster(Schedule::Any, &members, &[0, 1, 2, 3, 4]);
    // Two of five are over a third, so they give up their stakes before they leave.
    (members[2].stake, members[4].stake) = (0, 0);
    let between = roster(Schedule::Any, &members, &[0, 1, 2, 3, 4]);
    members[3].address = addresses(1).next().unwrap().into();
    members[5].address = members[4].address.clone();
    // Every member that stays has another position.
    let after = roster(Schedule::Any, &members, &[6, 5, 3, 1, 0]);
    for node in [&mut *producer, steady, leaver, mover, old_key] {
        start_with(node, &before);
    }

    let (producer, newest, done) = (&*producer, AtomicU64::new(0), AtomicBool::new(false));
    let await_next_block = |node: &Node| node.await_blocks([newest.load(SeqCst) + 2]);
    thread::scope(|scope| {
        let _done = Raise(&done);
        scope.spawn(|| {
            while !done.load(SeqCst) {
                let height = newest.load(SeqCst) + 1;
                assert_eq!(producer.publish(height, &block(height)).status, 201);
                newest.store(height, SeqCst);
                thread::sleep(Duration::from_millis(250));
            }
        });
        await_next_block(steady);
        for node in [producer, steady, leaver, mover, old_key] {
            reload(node, &between);
        }
        [producer, steady, mover].iter().for_each(|node| node.await_office(3));
        await_next_block(steady);

        let report = reload(steady, &after);
        assert!(report.contains("5 members, 2 joined, 2 left, 1 moved"), "{report}");

        // The producer has not heard of the newcomer yet, so one relay is its only way in.
        start_with(joiner, &after);
        await_next_block(joiner);
        await_next_block(leaver);
        await_neighbours(joiner, &members, &[1]);

        fs::write(roster_file(producer), after.to_toml()).unwrap();
        producer.signal(Signal::HUP);
        mover.end(Signal::TERM);
        start_with(mover, &after);
        old_key.end(Signal::TERM);
        start_with(new_key, &after);
        await_neighbours(producer, &members, &[1, 3, 5, 6]);
        await_neighbours(leaver, &members, &[]);
        [producer, steady, mover, new_key, joiner].iter().for_each(|node| node.await_office(5));
        await_next_block(steady);
    });

    let heights = 1..=newest.into_inner();
    for node in [producer, steady, mover, new_key, joiner] {
        node.await_blocks(heights.clone());
        node.assert_delivered_once(heights.clone());
        assert_eq!(node.get("/v1/status").json()["roster"], after.digest());
        assert_eq!(node.get("/v1/peers").json()["cut_off"], json!([]));
    }
    leaver.block(*heights.end()).assert_error(503, "not_ready");
}

#[test]
fn a_bad_roster_is_refused_with_its_line_and_the_old_one_stays() {
    let (mut network, members) = laid_out(3, |_| {});
    let good = roster(Schedule::Any, &members, &[0, 1, 2]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &good));
    let relay = &network.nodes[1];
    let [first, second] = [0, 1].map(|at| members[at].address.to_string());
    for (bad, reason) in [
        (good.to_toml().replace(&second, &first), "line 13: member 1: `address` is the same"),
        (good.to_toml().replace("\"test\"", "\"other\""), "the roster of another network"),
        (roster(Schedule::Any, &members, &[0, 2]).to_toml(), "is not in the roster"),
    ] {
        fs::write(roster_file(relay), bad).unwrap();
        assert_refused(&mut client(relay, &["reload"]), reason);
        let status = relay.get("/v1/status").json();
        assert_eq!(status["roster"], good.digest());
        assert!(status["roster_error"].as_str().unwrap().contains(reason));
    }
    network.spread([1]);
    reload(relay, &good);
    assert_eq!(relay.get("/v1/status").json()["roster_error"], json!(null));
}

#[test]
fn a_node_of_another_network_is_refused_with_a_message() {
    let (mut network, members) = laid_out(2, |_| {});
    let other = Roster::new("other", 1500, 1 << 20, Schedule::Any, members.clone()).unwrap();
    start_with(&mut network.nodes[0], &roster(Schedule::Any, &members, &[0, 1]));
    start_with(&mut network.nodes[1], &other);
    for node in &network.nodes {
        eventually("it says why", || node.log().contains("another network name").then_some(()));
        node.get("/readyz").assert_error(503, "not_ready");
    }
}

#[test]
fn a_producer_hands_over_at_a_height_and_its_blocks_can_still_be_fetched() {
    hand_over_to_a_producer_that_wants(1);
}

#[test]
fn a_successor_that_wants_two_copies_waits_for_a_second_member() {
    hand_over_to_a_producer_that_wants(2);
}

fn hand_over_to_a_producer_that_wants(copies: usize) {
    let (mut network, mut members) = laid_out(4, |layout| {
        (layout.nodes[1].producer, layout.nodes[1].settings.publish_copies) = (true, Some(copies));
    });
    let [old, new, relay, late] = &mut network.nodes[..] else { unreachable!() };
    let turns = Schedule::Turns { length: 1 };
    let before = roster(turns, &members, &[0, 2]);
    start_with(old, &before);
    start_with(relay, &before);
    assert_eq!(old.publish(1, &block(1)).status, 201);

    (members[0].last_height, members[1].first_height) = (Some(2), Some(3));
    let after = roster(turns, &members, &[1, 0, 2, 3]);
    start_with(new, &after);
    reload(old, &after);
    reload(relay, &after);
    new.put(2, &block(2)).assert_error(403, "not_producer");
    assert_eq!(old.publish(2, &block(2)).status, 201);
    old.put(3, &block(3)).assert_error(403, "not_producer");
    new.await_blocks([1, 2]);
    // It may sign only once two neighbours have answered, and soon it will have just one.
    new.await_ready();
    [&*new, relay].iter().for_each(|node| node.await_office(3));
    old.kill();
    if copies == 1 {
        assert_eq!(new.publish(3, &block(3)).status, 201);
    } else {
        new.put(3, &block(3)).assert_error(503, "unconfirmed");
    }
    relay.await_blocks([3]);
    start_with(late, &after);
    assert_eq!(new.publish(3, &block(3)).status, 200);
    late.await_blocks(1..=3);
    late.kill();

    // Struck out altogether, it takes its blocks with it, but a newcomer must still become ready.
    let without = roster(turns, &members, &[1, 2, 3]);
    for node in [&*new, relay] {
        fs::write(roster_file(node), without.to_toml()).unwrap();
        assert_eq!(
            node.request("POST", "/v1/roster/reload?disown=true", &[], &[]).json()["disowned"],
            2
        );
    }
    fs::remove_dir_all(&late.files.data_dir).unwrap();
    start_with(late, &without);
    late.await_ready();
    late.await_blocks([3]);
}

/// A lone producer that has these blocks, and its roster for any `first_height`.
fn alone_with_blocks(heights: RangeInclusive<u64>) -> (Network, impl Fn(u64) -> Roster) {
    let (mut network, members) = laid_out(1, |layout| {
        let settings = &mut layout.nodes[0].settings;
        (settings.publish_copies, settings.retain_blocks) = (Some(0), Some(4));
    });
    let from = move |first: u64| {
        roster(Schedule::Any, &members, &[0]).with_first_height(first.try_into().unwrap())
    };
    start_with(&mut network.nodes[0], &from(1));
    heights.for_each(|height| assert_eq!(network.nodes[0].publish(height, b"block").status, 202));
    (network, from)
}

#[test]
fn a_first_height_above_a_block_is_refused_by_a_reload_and_by_a_start() {
    let (mut network, from) = alone_with_blocks(10..=20);
    let node = &mut network.nodes[0];
    // The node holds block 20, and has pruned block 10.
    for first in [21, 11] {
        fs::write(roster_file(node), from(first).to_toml()).unwrap();
        assert_refused(&mut client(node, &["reload"]), "a block at height 10");
        assert_eq!(node.get("/v1/status").json()["first_height"], 1);
    }
    node.kill();
    assert_refused(&mut node.command(), "a block at height 10");
    start_with(node, &from(1));
    reload(node, &from(10));
}

#[test]
fn nothing_raises_the_first_height_once_the_log_has_forgotten_the_first_blocks() {
    // A producer's log has three records for each block, and keeps 4,096.
    let (mut network, from) = alone_with_blocks(2..=1600);
    let node = &mut network.nodes[0];
    fs::write(roster_file(node), from(2).to_toml()).unwrap();
    assert_refused(&mut client(node, &["reload"]), "cannot raise `first_height`");
    reload(node, &from(1));
    node.kill();
    fs::write(roster_file(node), from(3).to_toml()).unwrap();
    let config = node.files.config.to_str().unwrap();
    assert_refused(&mut rhizome(["config", "check", "--config", config]), "a block at height 2");
    assert_refused(&mut node.command(), "a block at height 2");
    start_with(node, &from(2));
}

#[test]
fn an_empty_node_reports_the_confirmed_blocks_below_its_rosters_first_height_as_a_gap() {
    let (mut network, members) = laid_out(4, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(8));
    });
    let right = roster(Schedule::Any, &members, &[0, 1, 2, 3]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &right));
    network.spread(1..=6);
    let empty = &mut network.nodes[3];
    empty.kill();
    fs::remove_dir_all(&empty.files.data_dir).unwrap();
    start_with(empty, &right.with_first_height(4.try_into().unwrap()));
    empty.await_blocks(4..=6);
    await_status(empty, &["epoch    0"]);
    // Time for a poll of the witnesses.
    thread::sleep(Duration::from_secs(5));
    network.spread(7..=20);
    let empty = &network.nodes[3];
    eventually("the watermark passes", || (empty.block(7).status == 410).then_some(()));
    network.spread([21]);
    assert_eq!(gaps_before(empty, 21), [(1, 3)]);
}

/// The gaps that a node has reported before it delivered the block at a height.
pub fn gaps_before(node: &Node, height: u64) -> Vec<(u64, u64)> {
    let mut stream = node.stream(None);
    let entries = std::iter::from_fn(|| stream.entry())
        .take_while(|entry| !matches!(entry, Entry::Delivered(block) if block.height == height));
    let gaps = entries.filter_map(|entry| match entry {
        Entry::Gap(gap) => Some((gap.from, gap.to)),
        _ => None,
    });
    gaps.collect()
}

#[test]
fn a_skipped_turn_is_not_reported_as_missed() {
    let network = Network::laid_out(3, |layout| {
        layout.nodes[1].producer = true;
        layout.schedule = Schedule::Turns { length: 2 };
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(3));
    });
    let network = network.start();
    // The second producer never publishes, and the window of three blocks passes over its turns.
    let heights = [1, 2, 5, 6, 9, 10, 13];
    network.spread(heights);
    for node in &network.nodes {
        node.assert_delivered_once(heights);
        node.block(11).assert_error(404, "not_found");
        let status = node.get("/v1/status").json();
        assert_eq!((&status["missing"], &status["ready"]), (&json!(0), &json!(true)));
    }
}

#[test]
fn heights_that_a_sole_producer_skips_are_not_found_and_then_too_old_but_never_a_gap() {
    let network = Network::laid_out(2, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(3));
    });
    let network = network.start();
    let relay = &network.nodes[1];
    network.spread([1, 4]);
    relay.block(2).assert_error(404, "not_found");
    network.spread([5, 6, 7]);
    eventually("the watermark passes", || (relay.block(2).status == 410).then_some(()));
    network.spread([8]);
    relay.assert_delivered_once([1, 4, 5, 6, 7, 8]);
}

#[test]
fn a_header_that_waited_does_not_enter_once_its_producer_has_been_retired() {
    let (mut network, mut members) = laid_out(3, |layout| {
        layout.nodes[1].producer = true;
        layout.nodes[0].settings.publish_copies = Some(0);
    });
    let turns = |members: &[Member]| roster(Schedule::Turns { length: 1 }, members, &[0, 1, 2]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &turns(&members)));
    network.nodes.iter().for_each(|node| set_position(node, 0));
    network.nodes.iter().for_each(Node::await_ready);
    let [retired, honest, relay] = &network.nodes[..] else { unreachable!() };
    // Far beyond the others' horizon, so its header waits there.
    set_position(retired, 100);
    assert_eq!(retired.publish(101, b"of the retired key").status, 202);
    thread::sleep(Duration::from_secs(2));

    members[0].last_height = Some(10);
    // Both reload first. Under the old roster, a second keeper's position would rightly let the header in.
    [honest, relay].into_iter().for_each(|node| _ = reload(node, &turns(&members)));
    [honest, relay].into_iter().for_each(|node| set_position(node, 100));
    thread::sleep(Duration::from_secs(2));
    // The retired node still offers its block, so the relay cannot say that there is none.
    assert_eq!(relay.block(101).status, 503, "it delivered a block that its roster forbids");
    honest.put(101, &block(101));
    relay.await_blocks([101]);
}

/// Node 0 signs blocks 1 to 6, of which node 4 misses the last three. Then node 1 takes over as the
/// only producer, as after the theft of a key.
fn after_a_stolen_key() -> Network {
    let (mut network, members) = laid_out(5, |layout| {
        layout.nodes[1].producer = true;
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(8));
    });
    let [old, new] = [0, 1].map(|key| roster(Schedule::Any, &members, &[key, 2, 3, 4]));
    [0, 2, 3, 4].into_iter().for_each(|index| start_with(&mut network.nodes[index], &old));
    network.spread(1..=3);
    network.nodes[4].kill();
    network.spread(4..=6);
    network.nodes[0].kill();
    network.nodes[2..4].iter().for_each(|node| drop(reload_disowning(node, &new)));
    start_with(&mut network.nodes[1], &new);
    let away = &mut network.nodes[4];
    fs::write(roster_file(away), new.to_toml()).unwrap();
    away.start();
    network.nodes[1..].iter().for_each(Node::await_ready);
    network
}

#[test]
fn blocks_of_a_replaced_key_that_a_node_missed_are_a_gap() {
    let network = after_a_stolen_key();
    let (producer, away) = (&network.nodes[1], &network.nodes[4]);
    for height in 7..=20 {
        assert_eq!(producer.publish(height, &block(height)).status, 201);
        away.await_blocks([height]);
    }
    eventually("the watermark passes", || (away.block(7).status == 410).then_some(()));
    assert_eq!(producer.publish(21, &block(21)).status, 201);
    assert_eq!(gaps_before(away, 21), [(4, 6)], "the missed heights are not one gap");
}

#[test]
fn a_new_key_is_refused_the_heights_that_the_old_one_used_up() {
    let network = after_a_stolen_key();
    assert_eq!(network.nodes[1].put(2, b"another block").status, 410, "it signed height 2");
}

#[test]
fn a_new_key_gets_the_heights_back_that_a_stolen_one_has_leapt_over() {
    let (mut network, members) = laid_out(5, |layout| {
        layout.nodes[1].producer = true;
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(8));
    });
    let [old, new] = [0, 1].map(|key| roster(Schedule::Any, &members, &[key, 2, 3, 4]));
    [0, 2, 3, 4].into_iter().for_each(|index| start_with(&mut network.nodes[index], &old));
    network.spread(1..=3);
    network.spread(1_000_000..=1_000_050);
    network.nodes[0].kill();
    network.nodes[2..].iter().for_each(|node| drop(reload_disowning(node, &new)));
    start_with(&mut network.nodes[1], &new);
    network.nodes[1..].iter().for_each(Node::await_ready);
    assert_eq!(network.nodes[1].publish(4, &block(4)).status, 201);
    network.nodes[2..].iter().for_each(|node| assert_eq!(node.block(3).status, 200));
}

/// The roster file is a pipe at first, which holds the start up while the signal is sent.
#[test]
fn a_sighup_while_the_start_reads_the_roster_is_a_reload_after_it() {
    let (mut network, members) = laid_out(3, |_| {});
    let [old, new] = [&[0, 1][..], &[0, 1, 2]].map(|it| roster(Schedule::Any, &members, it));
    let node = &mut network.nodes[0];
    let file = roster_file(node);
    assert!(Command::new("mkfifo").arg(&file).status().unwrap().success());
    node.spawn(&mut node.command());
    let mut pipe = fs::File::options().write(true).open(&file).unwrap();
    fs::remove_file(&file).unwrap();
    fs::write(&file, new.to_toml()).unwrap();
    node.signal(Signal::HUP);
    pipe.write_all(old.to_toml().as_bytes()).expect("the node has ended");
    drop(pipe);
    eventually("it takes the new roster", || node.log().find("joined=1"));
}

#[test]
fn the_default_quorum_follows_a_roster_that_shrinks() {
    let (mut network, members) = laid_out(7, |_| {});
    let all = roster(Schedule::Any, &members, &[0, 1, 2, 3, 4, 5, 6]);
    network.nodes[..3].iter_mut().for_each(|node| start_with(node, &all));
    await_neighbours(&network.nodes[1], &members, &[0, 2]);
    assert_eq!(network.nodes[1].get("/readyz").status, 503);
    // A node that starts with four members needs two of the other three.
    let four = roster(Schedule::Any, &members, &[0, 1, 2, 3]);
    network.nodes[..3].iter().for_each(|node| drop(reload(node, &four)));
    network.nodes[1].await_ready();
}
