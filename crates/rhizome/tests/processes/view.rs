//! The view of the network, and members that move.

use std::fs;
use std::net::SocketAddr;

use serde_json::{Value, json};

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::network::{Network, Node, addresses, eventually, rhizome};
use crate::python::{lacks_python, script};

fn start(node: &mut Node, flags: &[&str]) {
    node.start_as(node.command().args(flags));
}

fn ready(nodes: usize) -> Network {
    let mut network = Network::laid_out(nodes, |_| {});
    network.nodes.iter_mut().for_each(|node| start(node, &[]));
    network.nodes.iter().for_each(Node::await_ready);
    network
}

fn await_report(at: &Node, of: &Node, holds: impl Fn(&Value) -> bool) -> Value {
    eventually("a report arrives", || {
        let view = at.get("/v1/network").json();
        let mut members = view["members"].as_array().unwrap().iter();
        let member = members.find(|member| member["key"] == of.files.key.to_string()).unwrap();
        Some(member["report"].clone()).filter(&holds)
    })
}

#[test]
fn one_node_shows_every_members_release_height_and_times_to_each_kind_of_client() {
    let network = ready(4);
    network.spread(1..=2);
    let asked = &network.nodes[3];
    for node in &network.nodes[1..] {
        let report = await_report(asked, node, |report| report["height"] == 2);
        assert_eq!(report["release"], env!("CARGO_PKG_VERSION"));
        assert!(report["blocks"] == 2 && report["delivery_max_ms"].is_u64(), "{report}");
    }
    await_report(asked, &network.nodes[0], Value::is_object);
    let json: Value =
        serde_json::from_str(&text(&mut client(asked, &["network", "--json"]))).unwrap();
    assert_eq!((&json["formats"]["2"], &json["reported"]), (&json!(1.0), &json!(1.0)));
    let printed = text(&mut client(asked, &["network"]));
    assert!(printed.contains("4 of 4 members") && printed.contains("2: 100.0 %"), "{printed}");
    assert!(network.nodes.iter().all(|node| printed.contains(&node.files.key.to_string()[..8])));
    if !lacks_python() {
        let source =
            "import sys, client; print(client.Node(sys.argv[4]).network()['formats']['2'])";
        assert_eq!(text(&mut script(source, &network)), "1.0\n");
    }
}

#[test]
fn a_member_that_moves_with_an_empty_disk_is_proven_there_and_gets_votes() {
    let mut network = ready(4);
    let new: SocketAddr = addresses(1).next().unwrap();
    await_report(&network.nodes[1], &network.nodes[3], Value::is_object);
    network.nodes[3].kill();
    fs::remove_dir_all(&network.nodes[3].files.data_dir).unwrap();
    start(&mut network.nodes[3], &["--advertise", &new.to_string()]);

    let (voter, mover) = (&network.nodes[1], &network.nodes[3]);
    await_report(voter, mover, |report| report["proven"] == json!([new]));
    assert!(text(&mut client(voter, &["network"])).contains(&format!("at {new}")));
    let mut votes = mover.events("/v1/messages/votes", "message");
    assert_eq!(voter.request("POST", "/v1/messages/votes", &[], b"yes").status, 202);
    assert_eq!(votes.next().unwrap()["from"], voter.files.key.to_string());
}

#[test]
fn advertise_is_refused_for_a_hidden_member_and_for_an_address_that_nobody_would_try() {
    let network = Network::laid_out(3, |layout| {
        layout.nodes[2].standing = rhizome_node::Standing::Hidden;
        layout.pin(2, 1);
    });
    for (node, address, why) in [
        (2, "127.0.0.9:7401", "would give this node's away"),
        (1, "0.0.0.0:7401", "no member would try"),
        (1, "nowhere", "is not an address such as"),
    ] {
        let mut check = rhizome(["config", "check", "--advertise", address, "--config"]);
        assert_refused(check.arg(&network.nodes[node].files.config), why);
    }
}
