//! Followers that nobody has pinned, and that start from one address and the roster's digest.

use std::fs;
use std::ops::Range;

use rhizome_node::{Finality, Layout, Roster, Settings, Standing};
use serde_json::Value;

use crate::network::{Network, Node, block, eventually, rhizome};

/// Each of the first nodes is a member that serves so many strangers. The others know only of node 1.
fn open_network(members: usize, guests: usize, strangers: usize, finality: Finality) -> Network {
    Network::laid_out(members + strangers, |layout: &mut Layout| {
        layout.finality = finality;
        layout.positions = (finality == Finality::Host).then_some(rhizome_node::Positions::Given);
        layout.nodes[members..].iter_mut().for_each(|node| node.standing = Standing::Follower);
        let (digest, contact) =
            (layout.roster().unwrap().digest(), layout.nodes[1].address.clone());
        for node in &mut layout.nodes[..members] {
            node.settings.open_followers = Some(guests);
        }
        for node in &mut layout.nodes[members..] {
            node.settings = Settings {
                roster: Default::default(),
                roster_digest: Some(digest.parse().unwrap()),
                bootstrap: Some(vec![contact.clone()]),
                listen: node.address.single(),
                ..node.settings.clone()
            };
        }
    })
}

fn neighbours(node: &Node, standing: &str) -> usize {
    let peers = node.get("/v1/peers").json();
    let has_it = |peer: &&Value| peer["standing"] == standing;
    peers["neighbours"].as_array().unwrap().iter().filter(has_it).count()
}

fn await_unready(nodes: &[Node]) {
    for node in nodes {
        eventually("it is not ready", || (node.get("/readyz").status == 503).then_some(()));
    }
}

fn run(command: &[&str], node: &Node) -> (Option<i32>, String) {
    let mut command = rhizome(command.iter().copied().chain(["--config"]));
    let output = command.arg(&node.files.config).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn edit_settings(node: &Node, old: &str, new: &str) {
    let text = fs::read_to_string(&node.files.config).unwrap();
    assert!(text.contains(old), "{text}");
    fs::write(&node.files.config, text.replace(old, new)).unwrap();
}

#[test]
fn strangers_join_by_one_address_relay_to_each_other_and_outlive_their_first_contact() {
    const STRANGERS: Range<usize> = 4..12;
    let network = open_network(4, 1, STRANGERS.len(), Finality::Witnesses);
    let (code, said) = run(&["config", "check"], &network.nodes[4]);
    assert!(code == Some(0) && said.contains("fetches its roster"), "{said}");

    let mut network = network.start();
    network.spread([1]);
    for member in &network.nodes[..4] {
        assert!(neighbours(member, "follower") <= 1 && neighbours(member, "public") == 3);
    }
    for stranger in &network.nodes[STRANGERS] {
        eventually("it has several parents", || {
            (neighbours(stranger, "follower") >= 3).then_some(())
        });
    }

    network.nodes[1].kill();
    network.spread([2]);
    // A restart needs no first contact, since the data directory has the roster.
    network.nodes[4].kill();
    network.spread([3]);
    network.nodes[4].start();
    for stranger in &network.nodes[STRANGERS] {
        stranger.await_ready();
        stranger.await_blocks(1..=3);
        eventually("it denies a height", || (stranger.block(4).status == 404).then_some(()));
    }
}

#[test]
fn followers_that_hear_only_each_other_and_one_member_are_not_ready_and_deny_nothing() {
    let mut network = open_network(4, 2, 3, Finality::Witnesses).start();
    network.spread([1]);
    [0, 2, 3].into_iter().for_each(|member| network.nodes[member].kill());
    await_unready(&network.nodes[4..]);
    assert_eq!(network.nodes[4].block(2).status, 503);
    assert!(neighbours(&network.nodes[4], "follower") > 0);

    [0, 2, 3].into_iter().for_each(|member| network.nodes[member].start());
    network.nodes.iter().for_each(Node::await_ready);
}

#[test]
fn where_finality_is_the_hosts_a_follower_needs_its_position_and_most_of_the_stake() {
    let mut network = open_network(3, 1, 2, Finality::Host);
    network.nodes.iter_mut().for_each(Node::start);
    await_unready(&network.nodes[3..]);
    for node in &network.nodes {
        assert_eq!(node.request("PUT", "/v1/position", &[], br#"{"height": 0}"#).status, 204);
    }
    network.nodes.iter().for_each(Node::await_ready);
    network.nodes[0].set_highest_signed(0);
    assert_eq!(network.nodes[0].publish(1, &block(1)).status, 202);
    network.nodes.iter().for_each(|node| node.await_blocks([1]));
    assert_eq!(network.nodes[4].block(2).status, 503);

    [0, 2].into_iter().for_each(|member| network.nodes[member].kill());
    await_unready(&network.nodes[3..]);
}

#[test]
fn a_follower_takes_later_rosters_from_its_host_and_keeps_them_through_a_restart() {
    let mut network = open_network(5, 1, 2, Finality::Witnesses).start();
    network.spread([1]);
    let old = fs::read_to_string(network.dir.path().join("roster.toml")).unwrap();
    let new = &old[..old.rfind("[[member]]").unwrap()];
    for node in network.nodes[..4].iter().chain(&network.nodes[5..]) {
        assert_eq!(node.request("PUT", "/v1/roster", &[], new.as_bytes()).status, 200);
    }
    network.nodes[4].kill();
    network.nodes[5].kill();
    network.nodes[5].start();
    network.spread([2]);
    for follower in &network.nodes[5..] {
        follower.await_ready();
        let hash = hex::encode(Roster::parse(new).unwrap().hash());
        assert_eq!(follower.get("/v1/status").json()["roster_hash"], hash);
    }
}

#[test]
fn settings_that_cannot_work_are_refused_with_the_cause() {
    let mut network = open_network(2, 1, 1, Finality::Witnesses);
    network.nodes[1].start();
    let digest = network.nodes[1].get("/v1/status").json()["roster"].as_str().unwrap().to_owned();
    let [member, _, stranger] = &network.nodes[..] else { unreachable!() };
    let refuses = |command: &[&str], node, cause: &str| {
        let (code, said) = run(command, node);
        assert!(code == Some(2) && said.contains(cause), "{code:?}: {said}");
    };

    edit_settings(stranger, &digest, "0123456789abcdef");
    refuses(&["run"], stranger, &format!("has another roster, {digest}"));
    edit_settings(stranger, "0123456789abcdef", "0123");
    refuses(&["config", "check"], stranger, "16 to 64 hex digits");
    edit_settings(stranger, "roster_digest = \"0123\"", "");
    refuses(&["config", "check"], stranger, "`bootstrap` needs `roster_digest`");
    edit_settings(member, "open_followers = 1", "open_followers = 150");
    refuses(&["config", "check"], member, "this node can serve 4");
}

#[test]
fn the_heights_that_a_sole_producer_skips_are_no_gaps_at_a_follower() {
    let network = open_network(4, 1, 1, Finality::Witnesses);
    for node in &network.nodes {
        edit_settings(node, "data_dir =", "retain_blocks = 8\ndata_dir =");
    }
    let network = network.start();
    let mut stream = network.nodes[4].stream(None);
    network.spread((1..=41).step_by(2));
    eventually("it prunes", || (network.nodes[4].block(11).status == 410).then_some(()));
    network.spread([43]);
    let heights = stream.deliveries(22).into_iter().map(|delivery| delivery.height);
    assert!(heights.eq((1..=43).step_by(2)));
}
