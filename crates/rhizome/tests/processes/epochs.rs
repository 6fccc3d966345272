//! What an operator sees of the witnesses, and how stakes count.

use std::fs;

use rhizome_node::{Member, Positions, Schedule};
use serde_json::{Value, json};

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::membership::{laid_out, reload, roster, roster_file, start_with};
use crate::monitoring::scrape;
use crate::network::{Network, Node, block, eventually};

/// What `rhizome status` prints, once it has all these texts.
#[track_caller]
pub fn await_status(node: &Node, texts: &[&str]) -> String {
    eventually(&format!("the status of {} has {texts:?}", node.address), || {
        let said = String::from_utf8(client(node, &["status"]).output().unwrap().stdout).unwrap();
        texts.iter().all(|text| said.contains(text)).then_some(said)
    })
}

/// Waits until a node is in this epoch, and all of so many witnesses are up.
#[track_caller]
pub fn await_epoch(node: &Node, number: u64, witnesses: usize) -> Value {
    eventually(&format!("{} has {witnesses} witnesses in epoch {number}", node.address), || {
        let epoch = node.get("/v1/status").json()["epoch"].take();
        let is_whole = epoch["witnesses"] == witnesses && epoch["witnesses_up"] == witnesses;
        (epoch["number"] == number && is_whole).then_some(epoch)
    })
}

fn named(node: &Node) -> String {
    format!("{} at {}", node.files.key, node.address)
}

#[test]
fn status_and_the_metrics_name_an_absent_witness_until_it_is_back() {
    let mut network = Network::laid_out(4, |_| {});
    network.nodes[0].start();
    assert_eq!(network.nodes[0].get("/v1/status").json()["epoch"], Value::Null);
    await_status(&network.nodes[0], &["NOT READY", "epoch    none"]);
    network.nodes[1..].iter_mut().for_each(Node::start);
    let epoch = await_epoch(&network.nodes[0], 0, 4);
    assert_eq!(epoch["witnesses_needed"], 3);
    assert_eq!(epoch["hash"], await_epoch(&network.nodes[1], 0, 4)["hash"]);
    for line in ["moved to an epoch", "took office as a witness"] {
        eventually(line, || (network.nodes[0].log().matches(line).count() == 1).then_some(()));
    }

    network.nodes[3].kill();
    let (node, absent) = (&network.nodes[1], &network.nodes[3]);
    let problem = format!("problem  absent witness {}", named(absent));
    await_status(node, &["ready, but DEGRADED", "3 of 4 witnesses up, 3 needed\n", &problem]);
    let (key, address) = (absent.files.key, absent.address);
    let series = format!(r#"rhizome_witness_absent{{key="{key}",address="{address}"}}"#);
    let metrics = scrape(node);
    assert_eq!((metrics[&series], metrics["rhizome_quorum_up"]), (1.0, 1.0));
    assert_eq!((metrics["rhizome_witnesses_up"], metrics["rhizome_witnesses_needed"]), (3.0, 3.0));

    network.nodes[3].start();
    await_status(&network.nodes[1], &["ready and healthy", "4 of 4 witnesses up"]);
    assert!(!scrape(&network.nodes[1]).contains_key(&series));
}

#[test]
fn three_of_seven_seats_with_most_of_the_stake_confirm_a_block_and_the_other_four_do_not() {
    let mut network = Network::laid_out(7, |layout| {
        let stakes = [3300, 3200, 3200, 75, 75, 75, 75];
        layout.nodes.iter_mut().zip(stakes).for_each(|(node, stake)| node.stake = stake);
        layout.nodes[3].producer = true;
        layout.positions = Some(Positions::Trusted);
    })
    .start();
    network.nodes.iter().for_each(|node| drop(await_epoch(node, 0, 7)));
    network.nodes[3..].iter_mut().for_each(Node::kill);
    network.spread([1]);
    await_status(
        &network.nodes[0],
        &["3 of 7 witnesses up, 3 needed; by weight 9700 of 10000 up, 6667 needed"],
    );

    network.nodes[3..].iter_mut().for_each(Node::start);
    network.nodes.iter().for_each(Node::await_ready);
    assert_eq!(network.nodes[3].publish(2, &block(2)).status, 201);
    network.nodes[..3].iter_mut().for_each(Node::kill);
    let light = &network.nodes[3];
    light.put(3, &block(3)).assert_error(503, "unconfirmed");
    network.nodes[4..].iter().for_each(|node| node.await_blocks([3]));
    light.put(3, &block(3)).assert_error(503, "unconfirmed");
    let texts = [
        "4 of 7 witnesses up",
        "300 of 10000",
        "are no quorum",
        "1 unconfirmed",
        "none of its blocks",
    ];
    await_status(light, &texts);
    assert_eq!(light.get("/v1/status").json()["unconfirmed_blocks"], 1);
    let metrics = scrape(light);
    assert_eq!((metrics["rhizome_quorum_up"], metrics["rhizome_blocks_unconfirmed"]), (0.0, 1.0));
    assert!(metrics["rhizome_unconfirmed_seconds"] >= 10.0);

    network.nodes[..3].iter_mut().for_each(Node::start);
    await_status(&network.nodes[3], &["7 of 7 witnesses up", "0 unconfirmed"]);
    assert_eq!(scrape(&network.nodes[3])["rhizome_unconfirmed_seconds"], 0.0);
}

/// Four of these six lack a quorum by a weight of 1, which no float can show.
#[test]
fn weights_beyond_64_bits_are_shown_exactly() {
    let mut network = Network::laid_out(6, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.stake = Member::MAX_STAKE);
    })
    .start();
    let stake = u128::from(Member::MAX_STAKE);
    await_status(&network.nodes[0], &["6 of 6 witnesses up"]);
    network.nodes[4..].iter_mut().for_each(Node::kill);
    let node = &network.nodes[0];
    await_status(node, &[&format!("{} of {} up, {} needed", 4 * stake, 6 * stake, 4 * stake + 1)]);
    let json = client(node, &["status", "--json"]).output().unwrap().stdout;
    assert!(String::from_utf8(json).unwrap().contains(&format!("\"weight\": {},", 6 * stake)));
    let metrics = scrape(node);
    assert_eq!(metrics["rhizome_witness_weight"], (6 * stake) as f64);
    assert_eq!(metrics["rhizome_quorum_up"], 0.0);
}

#[test]
fn status_says_whom_a_change_of_stakes_waits_for() {
    let (mut network, mut members) = laid_out(4, |_| {});
    let before = roster(Schedule::Any, &members, &[0, 1, 2, 3]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &before));
    network.nodes.iter().for_each(|node| drop(await_epoch(node, 0, 4)));
    members[1].stake = 2;
    let after = roster(Schedule::Any, &members, &[0, 1, 2, 3]);
    network.nodes[..2].iter().for_each(|node| drop(reload(node, &after)));
    let node = &network.nodes[0];
    let mut late = Vec::from_iter(network.nodes[2..].iter().map(|node| node.files.key));
    late.sort();
    eventually("it has heard the second node's wish", || {
        (node.get("/v1/status").json()["epoch"]["change_waits_for"] == json!(late)).then_some(())
    });
    await_status(
        node,
        &["DEGRADED", &format!("the change waits for {}", named(&network.nodes[3]))],
    );
    assert_eq!(scrape(node)["rhizome_witnesses_changing"], 1.0);
    network.spread([1]);

    network.nodes[2..].iter().for_each(|node| drop(reload(node, &after)));
    assert_eq!(await_epoch(node, 1, 4)["weight"], 5);
    await_status(node, &["ready and healthy", "by weight 5 of 5 up, 4 needed"]);
    network.spread([2]);
}

#[test]
fn a_dead_half_is_replaced_by_a_refounding() {
    let (mut network, members) = laid_out(5, |_| {});
    let before = roster(Schedule::Any, &members, &[0, 1, 2, 3]);
    network.nodes[..4].iter_mut().for_each(|node| start_with(node, &before));
    network.spread(1..=3);
    network.nodes[2..4].iter_mut().for_each(Node::kill);

    let (node, file) = (&network.nodes[1], network.dir.path().join("next.toml"));
    let next = roster(Schedule::Any, &members, &[0, 1, 4]).to_toml();
    let next =
        format!("# Ours.\n{}", next.replacen("[[member]]", "# The producer.\n[[member]]", 1));
    fs::write(&file, &next).unwrap();
    let refound = |above| {
        client(node, &["roster", "refound", "--above", above, "--roster", file.to_str().unwrap()])
    };
    assert_refused(&mut refound("2"), "a block at height 3");
    assert_refused(&mut refound("18446744073709551615"), "more than a roster can hold");
    assert_eq!(fs::read_to_string(&file).unwrap(), next);
    assert!(text(&mut refound("3")).contains("No height above 3 has been signed"));
    let line = text(&mut refound("5")).lines().nth(1).unwrap().to_owned() + "\n";
    assert!(line.starts_with("genesis = { epoch = 2000000, above = 5,"), "{line}");
    let written = fs::read_to_string(&file).unwrap();
    assert_eq!(written.replace(&line, ""), next);

    network.nodes.iter().for_each(|node| fs::write(roster_file(node), &written).unwrap());
    network.nodes[..2].iter().for_each(|node| drop(text(&mut client(node, &["reload"]))));
    network.nodes[4].start();
    await_epoch(&network.nodes[0], 2_000_000, 3);
    await_status(&network.nodes[4], &[&line.replace(", open = true", "")]);
    network.nodes[0].publish(5, &block(5)).assert_error(410, "too_old");
    let is_final = |answer: &crate::network::Answer| answer.status != 503;
    let answer = eventually("a final answer", || Some(network.nodes[0].block(4)).filter(is_final));
    answer.assert_error(424, "forgotten");
    fs::write(&file, block(6)).unwrap();
    let mut publish = client(&network.nodes[0], &["publish", file.to_str().unwrap()]);
    eventually("the command finds the height", || {
        publish.output().unwrap().status.success().then_some(())
    });
    [0, 1, 4].into_iter().for_each(|node| network.nodes[node].await_blocks([6]));
    network.nodes[4].await_blocks(1..=3);
}

/// Open: see `journal/bugs/nc4-status-stays-degraded.md`.
#[test]
#[should_panic(expected = "the retired entry counts as a missing link")]
fn a_refounding_that_keeps_a_lost_producers_entry_leaves_no_link_missing() {
    let (mut network, mut members) = laid_out(5, |layout| layout.nodes[4].producer = true);
    let before =
        roster(Schedule::Any, &members, &[0, 1, 2, 3, 4]).with_positions(Positions::Trusted);
    network.nodes.iter_mut().for_each(|node| start_with(node, &before));
    network.spread([1]);
    network.nodes.truncate(3);

    (members[4].stake, members[4].last_height) = (0, Some(1));
    let after = roster(Schedule::Any, &members, &[0, 1, 2, 4]).with_positions(Positions::Trusted);
    let (node, file) = (&network.nodes[0], network.dir.path().join("next.toml"));
    fs::write(&file, after.to_toml()).unwrap();
    text(client(node, &["roster", "refound", "--above", "1"]).arg("--roster").arg(&file));
    for node in &network.nodes {
        fs::copy(&file, roster_file(node)).unwrap();
        text(&mut client(node, &["reload"]));
    }
    await_epoch(node, 1_000_000, 3);
    network.spread([2]);
    eventually("it has links to just those that run", || {
        (node.get("/v1/status").json()["neighbours"] == 2).then_some(())
    });
    let said = await_status(node, &["state    ready"]);
    assert!(!said.contains("links to only"), "the retired entry counts as a missing link:\n{said}");
}
