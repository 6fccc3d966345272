//! Networks whose roster leaves finality to the host.

use std::fs;

use rhizome_node::{Finality, Positions};

use crate::network::{Network, Node, block, eventually, rhizome};

const LINE: &str = "finality = \"host\"\n";

fn tell(network: &Network, height: u64) {
    let body = format!("{{\"height\": {height}}}");
    for node in &network.nodes {
        assert_eq!(node.request("PUT", "/v1/position", &[], body.as_bytes()).status, 204);
    }
}

/// Running nodes, whose hosts have said nothing yet.
fn running(nodes: usize, finality: Finality) -> Network {
    let mut network = Network::laid_out(nodes, |layout| {
        (layout.finality, layout.positions) = (finality, Some(Positions::Given));
    });
    network.nodes.iter_mut().for_each(Node::start);
    network
}

/// Runs a command with a node's settings, and gives all that it prints.
fn output(node: &Node, args: &[&str]) -> String {
    let mut command = rhizome(args.iter().copied());
    let output = command.arg("--config").arg(&node.files.config).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn a_node_claims_nothing_that_only_the_host_knows() {
    let mut network = running(4, Finality::Host);
    let [producer, relay] = [0, 1].map(|index| &network.nodes[index]);
    assert!(output(relay, &["status"]).contains("not been given the position"));
    tell(&network, 1);
    network.nodes.iter().for_each(Node::await_ready);
    assert!(output(producer, &["status"]).contains("until its host calls PUT /v1/highest-signed"));
    producer.put(1, &block(1)).assert_error(503, "outdated");

    producer.set_highest_signed(0);
    for _ in 0..2 {
        let answer = producer.publish(1, &block(1));
        assert_eq!((answer.status, &answer.json()["confirmed"]), (202, &false.into()));
    }
    producer.put(1, &block(2)).assert_error(409, "conflict");
    relay.await_blocks([1]);
    for path in ["/v1/blocks/2".to_owned(), format!("/v1/blocks/2?hash={}", "ab".repeat(32))] {
        eventually("a ready node has looked", || {
            let answer = relay.get(&path);
            assert_eq!(answer.status, 503);
            (answer.json()["error"] == "not_here").then_some(())
        });
    }

    // The operator is told nothing of witnesses.
    let metrics = String::from_utf8(producer.get("/metrics").body).unwrap();
    assert!(metrics.contains("rhizome_host_finality 1"));
    for text in [output(producer, &["status"]), output(producer, &["config", "check"]), metrics] {
        for word in ["witness", "epoch", "unconfirmed", "never confirmed"] {
            assert!(!text.contains(word), "{word} in {text}");
        }
    }

    network.nodes[1..].iter_mut().for_each(Node::kill);
    assert_eq!(network.nodes[0].put(2, &block(2)).status, 202);
}

#[test]
fn a_wiped_producer_whose_host_has_forgotten_too_signs_only_above_its_neighbours_headers() {
    let mut network = running(4, Finality::Host);
    network.nodes[0].taken = 202;
    network.nodes[0].set_highest_signed(0);
    tell(&network, 4);
    network.spread([1, 3]);

    network.nodes[0].kill();
    fs::remove_dir_all(&network.nodes[0].files.data_dir).unwrap();
    network.nodes[0].start();
    tell(&network, 4);
    let producer = &network.nodes[0];
    producer.await_ready();
    producer.put(4, &block(4)).assert_error(503, "outdated");
    producer.set_highest_signed(0);
    producer.put(2, &block(2)).assert_error(410, "too_old");
    producer.put(3, &block(9)).assert_error(409, "conflict");
    network.spread([4]);
}

#[test]
fn a_running_network_gives_finality_to_the_host_by_a_reload_and_takes_it_back_by_a_refounding() {
    let mut network = running(4, Finality::Witnesses);
    tell(&network, 4);
    network.nodes.iter().for_each(Node::await_ready);
    network.spread([1]);

    let file = network.dir.path().join("roster.toml");
    let witnessed = fs::read_to_string(&file).unwrap();
    let reload = |node: &Node| node.request("POST", "/v1/roster/reload", &[], &[]);
    fs::write(&file, format!("{LINE}{witnessed}")).unwrap();
    network.nodes.iter().for_each(|node| assert_eq!(reload(node).status, 200));
    network.nodes[0].taken = 202;
    network.spread([2]);
    network.nodes[3].kill();
    network.nodes[3].start();

    fs::write(&file, witnessed).unwrap();
    network.nodes[3].kill();
    for refusal in [output(&network.nodes[3], &["run"]), output(&network.nodes[0], &["reload"])] {
        assert!(refusal.contains("rhizome roster refound"), "{refusal}");
    }
    let refound = ["roster", "refound", "--above", "2", "--roster", file.to_str().unwrap()];
    let advice = output(&network.nodes[0], &refound);
    assert!(advice.contains("genesis ="), "{advice}");
    network.nodes[..3].iter().for_each(|node| assert_eq!(reload(node).status, 200));
    network.nodes[3].start();
    tell(&network, 4);
    network.nodes.iter().for_each(|node| node.await_office(4));
    network.nodes[0].taken = 201;
    network.spread([3]);
}
