//! Evidence, from a node to a third party.

use std::fs;

use rhizome_node::{BlockHash, Case};
use serde_json::{Value, json};

use crate::network::{Network, block, eventually, rhizome};

#[test]
fn anybody_with_the_roster_can_check_a_nodes_evidence_and_nobody_can_alter_it() {
    let mut network = Network::laid_out(3, |layout| {
        layout.nodes[0].settings.publish_quorum = Some(1);
        layout.nodes[0].settings.publish_copies = Some(1);
        layout.nodes[1..].iter_mut().for_each(|node| node.stake = 0);
    });
    let [producer, first, second] = &mut network.nodes[..] else { unreachable!() };
    // The producer is the only witness, so with an empty disk it signs the height again.
    for (node, bytes) in [(&mut *first, block(1)), (&mut *second, block(2))] {
        node.start();
        producer.start();
        assert_eq!(producer.publish(1, &bytes).status, 201);
        node.await_bytes(1, &bytes);
        assert_eq!(node.get("/v1/evidence").json(), json!([]));
        producer.kill();
        node.kill();
        fs::remove_dir_all(&producer.files.data_dir).unwrap();
    }
    first.start();
    second.start();
    fs::write(first.path("evidence/damaged"), "00\n11\n").unwrap();
    let evidence = eventually("the node has evidence", || {
        Some(first.get("/v1/evidence").json()).filter(|cases| *cases != json!([]))
    });
    let [case]: [Case; 1] = serde_json::from_value(evidence.clone()).unwrap();
    let hashes = [1, 2].map(|seed| BlockHash::of(&block(seed)));
    assert_eq!((case.producer, case.height, case.hashes), (producer.files.key, 1, hashes));

    let verify = |evidence: &Value, code, because: &str| {
        fs::write(network.dir.path().join("cases"), format!("\u{feff}{evidence:#}")).unwrap();
        let mut command = rhizome(["evidence", "verify", "--roster", "roster.toml", "cases"]);
        let output = command.current_dir(&network.dir).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code() == Some(code) && said.contains(because), "{said}");
    };
    verify(&evidence, 0, &format!("valid    {}", case.producer));
    verify(&evidence[0], 0, "at height 1");
    let [one, other] = case.headers.clone();
    let mut forged = hex::decode(&other).unwrap();
    *forged.iter_mut().nth_back(9).unwrap() ^= 1;
    for (altered, because) in [
        (Case { producer: first.files.key, ..case.clone() }, "another producer"),
        (Case { height: 2, ..case.clone() }, "another producer, height"),
        (Case { headers: [one.clone(), one.clone()], ..case.clone() }, "the same block"),
        (
            Case { headers: [one.clone(), hex::encode(forged)], ..case.clone() },
            "signature is false",
        ),
        (Case { headers: [one, "not hex".into()], ..case.clone() }, "not a header"),
    ] {
        verify(&json!([case, altered]), 1, because);
    }
    verify(&json!([]), 1, "no case");
    verify(&json!({"error": "busy"}), 2, "missing field");
}
