//! Rosters that disown blocks which nodes hold.

use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use rhizome_node::{BlockHash, Member, Positions, Roster, Schedule};

use crate::commands::client;
use crate::epochs::await_status;
use crate::membership::{
    gaps_before, laid_out, reload, reload_disowning, roster, roster_file, start_with,
};
use crate::network::{Network, Node, block, eventually, rhizome};

fn check(node: &Node) -> Command {
    let mut command = rhizome(["config", "check", "--config"]);
    command.arg(&node.files.config);
    command
}

#[track_caller]
fn assert_refused(command: &mut Command) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("disowns 3 blocks"), "{output:?}");
}

fn taking_turns(members: &[Member], chosen: &[usize]) -> Roster {
    roster(Schedule::Turns { length: 1 }, members, chosen).with_positions(Positions::Trusted)
}

/// Nodes 0 and 1 have signed heights 1 to 6 in turn, and node 1 has been stopped. Without its entry, the
/// even heights are disowned.
fn after_six_turns() -> (Network, Vec<Member>) {
    let (mut network, members) = laid_out(6, |layout| {
        layout.nodes[1].producer = true;
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(8));
    });
    let first = taking_turns(&members, &[0, 1, 2, 3, 4, 5]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &first));
    for height in 1..=6 {
        let producer = &network.nodes[(height as usize - 1) % 2];
        assert_eq!(producer.publish(height, &block(height)).status, 201);
        network.nodes.iter().for_each(|node| node.await_blocks([height]));
    }
    network.nodes[1].kill();
    (network, members)
}

#[test]
fn a_roster_that_disowns_held_blocks_is_refused_until_the_operator_has_said_so_once() {
    let (mut network, members) = after_six_turns();
    let without = taking_turns(&members, &[0, 2, 3, 4, 5]);
    let [.., reloaded, restarted] = &mut network.nodes[..] else { unreachable!() };

    let in_force = reloaded.get("/v1/status").json()["roster"].clone();
    fs::write(roster_file(reloaded), without.to_toml()).unwrap();
    assert_refused(&mut check(reloaded));
    assert_refused(&mut client(reloaded, &["reload"]));
    reloaded.request("POST", "/v1/roster/reload", &[], &[]).assert_error(422, "disowning");
    assert_eq!(reloaded.get("/v1/status").json()["roster"], in_force);
    reload_disowning(reloaded, &without);
    assert_eq!(reloaded.request("POST", "/v1/roster/reload", &[], &[]).status, 200);
    eventually("the consent is on disk", || {
        check(reloaded).output().ok()?.status.success().then_some(())
    });

    restarted.kill();
    fs::write(roster_file(restarted), without.to_toml()).unwrap();
    assert!(check(restarted).arg("--disown").output().unwrap().status.success());
    assert_refused(&mut check(restarted));
    // A node that was down cannot tell whether the chain has left those blocks behind, so it starts.
    restarted.start();
    restarted.await_blocks(1..=6);

    // The consent is for those blocks, so it outlasts a change that disowns no others.
    for node in [reloaded, restarted] {
        for chosen in [&[0, 2, 3, 4, 5][..], &[0, 3, 4, 5]] {
            node.kill();
            start_with(node, &taking_turns(&members, chosen));
            node.await_blocks(1..=6);
        }
    }
}

#[test]
fn a_node_that_lacks_disowned_blocks_names_the_cause_and_reports_each_as_a_gap() {
    let (mut network, members) = after_six_turns();
    let without = taking_turns(&members, &[0, 2, 3, 4, 5]);
    [0, 2, 3, 4, 5]
        .into_iter()
        .for_each(|node| drop(reload_disowning(&network.nodes[node], &without)));
    let [producer, .., empty] = &mut network.nodes[..] else { unreachable!() };
    empty.kill();
    fs::remove_dir_all(&empty.files.data_dir).unwrap();
    empty.start();
    empty.await_blocks([1, 3, 5]);
    eventually("the answer names the roster", || {
        let refusal = empty.block(4).assert_error(503, "not_ready");
        refusal["message"].as_str()?.contains("the roster disowns it").then_some(())
    });

    for height in 7..=20 {
        assert_eq!(producer.publish(height, &block(height)).status, 201);
        empty.await_blocks([height]);
    }
    eventually("the watermark passes", || (empty.block(7).status == 410).then_some(()));
    assert_eq!(producer.publish(21, &block(21)).status, 201);
    assert_eq!(gaps_before(empty, 21), [(2, 2), (4, 4), (6, 6)]);
}

/// Open: see `journal/bugs/nc4-status-stays-degraded.md`.
#[test]
#[should_panic(expected = "the newest roster is called out of date")]
fn such_a_node_does_not_doubt_the_roster_that_all_have() {
    let (mut network, members) = after_six_turns();
    let without = taking_turns(&members, &[0, 2, 3, 4, 5]);
    drop(network.nodes.remove(1));
    network.nodes.iter().for_each(|node| drop(reload_disowning(node, &without)));
    let empty = &mut network.nodes[4];
    empty.kill();
    fs::remove_dir_all(&empty.files.data_dir).unwrap();
    empty.start();
    empty.await_blocks([1, 3, 5]);
    for _ in 0..100 {
        let said = await_status(empty, &["state"]);
        assert!(!said.contains("is it out of date?"), "the newest roster is called out of date");
        thread::sleep(Duration::from_millis(100));
    }
}

#[track_caller]
fn assert_objects(node: &Node) {
    let refusal = node.get("/readyz").assert_error(503, "not_ready");
    let said = refusal["message"].as_str().unwrap();
    assert!(said.contains("disowns 3 blocks") && said.contains("reload --disown"), "{said}");
}

/// The five others start at once without node 1's entry, the last with an empty disk.
fn all_restarted_without_an_entry() -> (Network, Vec<Member>) {
    let (mut network, members) = after_six_turns();
    let without = taking_turns(&members, &[0, 2, 3, 4, 5]);
    drop(network.nodes.remove(1));
    network.nodes.iter_mut().for_each(Node::kill);
    fs::remove_dir_all(&network.nodes[4].files.data_dir).unwrap();
    network.nodes.iter_mut().for_each(|node| start_with(node, &without));
    (network, members)
}

#[test]
fn a_start_that_disowns_blocks_stops_the_chain_and_none_is_lost_denied_or_replaced() {
    let (mut network, members) = all_restarted_without_an_entry();
    // A second start is no consent either.
    network.nodes[0].kill();
    network.nodes[0].start();
    let [holders @ .., empty] = &network.nodes[..] else { unreachable!() };
    empty.await_blocks([1, 3, 5]);
    // Time for the holders to poll each other.
    thread::sleep(Duration::from_secs(5));
    for node in holders {
        assert_objects(node);
        let log = node.log();
        assert!(log.lines().any(|line| line.contains("WARN") && line.contains("disowns 3 blocks")));
        node.await_blocks(1..=6);
    }
    for height in [2, 4, 6] {
        holders[0].publish(height, b"another block").assert_error(409, "conflict");
        empty.block(height).assert_error(503, "not_ready");
    }
    holders[0].put(7, &block(7)).assert_error(503, "not_ready");
    assert_eq!(empty.get("/readyz").status, 503, "it is ready without confirmed blocks");
    assert_refused(&mut client(&holders[0], &["reload"]));

    let whole = taking_turns(&members, &[0, 1, 2, 3, 4, 5]);
    network.nodes[..2].iter().for_each(|node| drop(reload(node, &whole)));
    for node in &mut network.nodes[2..] {
        node.kill();
        start_with(node, &whole);
    }
    network.spread([7]);
    for node in &network.nodes {
        node.await_blocks(1..=7);
        node.assert_delivered_once(1..=7);
    }
}

#[test]
fn witnesses_that_a_disowning_roster_has_chosen_cannot_show_that_a_block_was_unconfirmed() {
    let (mut network, members) = laid_out(7, |layout| layout.nodes[1].producer = true);
    let first = taking_turns(&members, &[0, 1, 2, 3, 4, 5, 6]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &first));
    network.nodes.iter().for_each(|node| node.await_office(7));
    network.nodes[5..].iter_mut().for_each(Node::kill);
    for height in 1..=6 {
        let producer = &network.nodes[(height as usize - 1) % 2];
        assert_eq!(producer.publish(height, &block(height)).status, 201);
    }
    drop(network.nodes.remove(1));
    network.nodes[..4].iter_mut().for_each(Node::kill);
    let without = taking_turns(&members, &[0, 2, 3, 4, 5, 6]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &without));
    network.nodes[5].await_blocks([1, 3, 5]);
    // Time for the handover, and for the polls after it.
    for _ in 0..600 {
        let is_ready = network.nodes[..4].iter().any(|node| node.get("/readyz").status == 200);
        assert!(!is_ready, "the objection has ended without consent");
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn an_accepted_block_that_a_start_disowns_outlasts_its_pruning() {
    let (mut network, members) = after_six_turns();
    network.nodes[2..].iter_mut().for_each(Node::kill);
    let large = vec![7; 1 << 20];
    eventually("the producer accepts a block", || {
        let answer = network.nodes[0].request("PUT", "/v1/blocks/7?confirm=false", &[], &large);
        (answer.status == 202).then_some(())
    });
    network.nodes[0].kill();
    let smaller = Roster::new("test", 1500, 1000 << 10, Schedule::Turns { length: 1 }, members);
    let smaller = smaller.unwrap().with_positions(Positions::Trusted);
    network.nodes.iter_mut().for_each(|node| start_with(node, &smaller));
    let [producer, other, ..] = &network.nodes[..] else { unreachable!() };
    for height in (8..40).step_by(2) {
        assert_eq!(other.publish(height, &block(height)).status, 201);
    }
    eventually("the watermark passes", || (producer.block(10).status == 410).then_some(()));
    producer.await_ready();
    let answer = producer.get(&format!("/v1/blocks/7?hash={}", BlockHash::of(&large)));
    assert!(answer.status == 200 && answer.body == large, "{}", answer.status);
}

#[test]
fn witnesses_that_start_with_a_disowning_roster_confirm_nothing() {
    let (mut network, members) = after_six_turns();
    let without = taking_turns(&members, &[0, 2, 3, 4, 5]);
    for node in &mut network.nodes[2..] {
        node.kill();
        start_with(node, &without);
    }
    let answer = eventually("the producer signs", || {
        Some(network.nodes[0].put(7, &block(7)))
            .filter(|answer| answer.json()["error"] != "not_ready")
    });
    answer.assert_error(503, "unconfirmed");
    network.nodes[2..].iter().for_each(assert_objects);
}

#[test]
fn the_consent_of_a_third_of_the_witnesses_ends_the_others_objection() {
    let (network, _) = all_restarted_without_an_entry();
    for node in &network.nodes[2..4] {
        assert_objects(node);
        assert!(client(node, &["reload", "--disown"]).output().unwrap().status.success());
    }
    for node in &network.nodes[..4] {
        eventually("the consent is on disk", || {
            check(node).output().ok()?.status.success().then_some(())
        });
        assert!(!node.get("/v1/status").json()["reason"].to_string().contains("disowns"));
    }
}

#[test]
fn a_node_that_was_down_while_a_producer_was_retired_resumes_unaided() {
    let (mut network, mut members) = after_six_turns();
    network.nodes[1].start();
    network.nodes[5].kill();
    members[1].last_height = Some(6);
    let retired = taking_turns(&members, &[0, 1, 2, 3, 4, 5]);
    network.nodes[..5].iter().for_each(|node| drop(reload(node, &retired)));
    network.spread(7..=20);
    let without = taking_turns(&members, &[0, 2, 3, 4, 5]);
    for node in [0, 2, 3, 4].map(|at| &network.nodes[at]) {
        node.await_office(5);
        eventually("the watermark passes", || (node.block(7).status == 410).then_some(()));
        reload(node, &without);
    }
    network.nodes[1].kill();
    start_with(&mut network.nodes[5], &without);
    network.nodes[5].await_ready();
    network.nodes[5].await_office(5);
    // Each quorum now needs its receipts.
    network.nodes[4].kill();
    network.spread([21]);
}
