//! What a chain in another language can do over HTTP: judge headers, name producers and cancel.

use std::thread::{self, sleep};
use std::time::Duration;

use rhizome_node::{BlockHash, Positions, Roster, Schedule};
use serde_json::{Value, json};

use crate::commands::text;
use crate::membership::{laid_out, reload, roster, start_with};
use crate::network::{Answer, Network, Node, block, eventually, noise, rhizome};

fn send(node: &Node, method: &str, path: &str, body: Value) -> Answer {
    node.request(method, path, &[], body.to_string().as_bytes())
}

fn status(node: &Node) -> String {
    text(rhizome(["status", "--config"]).arg(&node.files.config))
}

fn config_warnings(node: &Node) -> String {
    let check = rhizome(["config", "check", "--config"]).arg(&node.files.config).output().unwrap();
    assert!(check.status.success());
    String::from_utf8(check.stderr).unwrap()
}

#[test]
fn a_client_that_judges_decides_which_blocks_its_node_takes() {
    let network = Network::laid_out(2, |layout| {
        layout.nodes[0].settings.publish_copies = Some(0);
        layout.nodes[1].settings.client_judges = true;
    });
    let network = network.start();
    let [producer, judge] = &network.nodes[..] else { unreachable!() };
    producer.get("/v1/headers").assert_error(409, "not_judging");
    let mut questions = judge.questions();
    let [refused, elected] = [(1, "bad0"), (2, "900d")].map(|(height, note)| {
        let path = format!("/v1/blocks/{height}?note={note}");
        assert_eq!(producer.request("PUT", &path, &[], &block(height)).status, 202);
        let question = questions.next().unwrap();
        assert_eq!((&question["height"], &question["note"]), (&json!(height), &json!(note)));
        question
    });
    // Time enough for both blocks to arrive, if they were taken.
    sleep(Duration::from_secs(1));
    assert_eq!(judge.get("/v1/status").json()["seq"], 0);
    assert_eq!(judge.questions().next().unwrap(), refused);

    for (question, relay) in [(refused, false), (elected, true)] {
        let path = format!("/v1/headers/{}", question["id"].as_str().unwrap());
        assert_eq!(send(judge, "PUT", &path, json!({ "relay": relay })).status, 204);
    }
    judge.await_blocks([2]);
    assert_is_only_elsewhere(judge, 1);
    let unknown = format!("/v1/headers/{}", BlockHash::default());
    send(judge, "PUT", &unknown, json!({ "relay": true })).assert_error(404, "not_asked");
}

#[test]
fn a_cancelled_block_stops_coming() {
    let network = Network::laid_out(2, |layout| {
        // At this rate the block would take over a minute.
        let settings = &mut layout.nodes[0].settings;
        (settings.uplink_mbit, settings.publish_copies) = (Some(1), Some(0));
    });
    let network = network.start();
    let [producer, relay] = &network.nodes[..] else { unreachable!() };
    let next = json!({ "next": [producer.files.key] });
    assert_eq!(send(relay, "PUT", "/v1/producers", next).status, 204);
    send(relay, "PUT", "/v1/producers", json!({ "next": ["nobody"] }))
        .assert_error(400, "bad_body");

    let hash = producer.publish(1, &noise(1, 8 << 20)).json()["hash"].clone();
    eventually("the block is on its way", || (relay.block(1).status == 503).then_some(()));
    assert_eq!(send(relay, "POST", "/v1/blocks/1/cancel", json!({ "hash": hash })).status, 204);
    assert_is_only_elsewhere(relay, 1);
}

/// The node neither has the block nor fetches it, and does not deny what the producer has.
fn assert_is_only_elsewhere(node: &Node, height: u64) {
    let response = node.block(height);
    response.assert_error(503, "not_ready");
    assert!(response.json()["message"].as_str().unwrap().contains("ask for it by its hash"));
}

#[test]
fn producers_that_must_trust_each_other_and_an_absurd_position_draw_warnings() {
    let network = Network::laid_out(3, |layout| {
        (layout.nodes[1].producer, layout.positions) = (true, Some(Positions::Trusted));
    });
    let network = network.start();
    let relay = &network.nodes[2];
    let check = rhizome(["config", "check", "--config"]).arg(&relay.files.config).output().unwrap();
    for said in [String::from_utf8(check.stderr).unwrap(), relay.log()] {
        assert!(said.contains("each of 2 producers may sign any height"), "{said}");
    }
    network.spread([1]);
    assert!(status(relay).contains("2 producers and no position"), "{}", status(relay));

    send(relay, "PUT", "/v1/position", json!({ "height": 1 }));
    assert!(status(relay).contains("\nposition 1\n") && !status(relay).contains("no position"));
    send(relay, "PUT", "/v1/position", json!({ "height": u64::MAX }));
    assert!(status(relay).contains("far above the newest block"), "{}", status(relay));
}

#[test]
fn a_missing_position_and_blocks_that_no_position_has_named_draw_warnings() {
    let network = Network::laid_out(3, |layout| {
        layout.nodes[1].producer = true;
        layout.nodes[2].settings.retain_blocks = Some(4);
    });
    let network = network.start();
    let relay = &network.nodes[2];
    network.spread(1..=4);
    assert!(status(relay).contains("it has no position, and takes no block"), "{}", status(relay));
    send(relay, "PUT", "/v1/position", json!({ "height": 100 }));
    assert!(status(relay).contains("that no position has named"), "{}", status(relay));
}

#[test]
fn config_check_warns_of_producers_in_office_together_unless_the_roster_says_who_leads() {
    for positions in [None, Some(Positions::Given), Some(Positions::Trusted)] {
        let network = Network::laid_out(3, |layout| {
            (layout.nodes[1].producer, layout.positions) = (true, positions);
        });
        let said = config_warnings(&network.nodes[2]);
        assert_eq!(said.contains("blocks stop after the horizon"), positions.is_none(), "{said}");
    }
}

#[test]
fn keys_whose_terms_follow_each_other_draw_no_warning_about_the_position() {
    let (mut network, mut members) = laid_out(3, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.producer = true);
    });
    (members[0].last_height, members[1].first_height) = (Some(40), Some(41));
    (members[1].last_height, members[2].first_height) = (Some(80), Some(81));
    let two = roster(Schedule::Any, &members, &[0, 1]);
    network.nodes[..2].iter_mut().for_each(|node| start_with(node, &two));
    let node = &network.nodes[0];
    assert_eq!(node.publish(1, &block(1)).status, 201);
    let warns = |roster: Roster| {
        reload(node, &roster);
        [status(node).contains("no position"), config_warnings(node).contains("the horizon")]
    };
    assert_eq!(warns(two), [false, false]);
    let three = roster(Schedule::Any, &members, &[0, 1, 2]);
    assert_eq!(warns(three.clone()), [false, false]);
    assert_eq!(warns(three.with_positions(Positions::Given)), [true, false]);
    members[2].first_height = Some(80);
    assert_eq!(warns(roster(Schedule::Any, &members, &[0, 1, 2])), [true, true]);
}

#[test]
fn a_client_that_judges_and_was_away_for_400_blocks_gets_the_newest() {
    const AWAY: u64 = 400;
    let network = Network::laid_out(4, |layout| layout.nodes[3].settings.client_judges = true);
    let network = network.start();
    let (producer, judge) = (&network.nodes[0], &network.nodes[3]);
    for height in 1..=AWAY {
        assert_eq!(producer.publish(height, &noise(height, 100)).status, 201);
        sleep(Duration::from_millis(20));
    }
    // It says yes to every header, and takes 20 ms for each. All 400 would take it 8 s.
    let (api, bearer, questions) = (judge.files.api, judge.bearer(), judge.questions());
    thread::spawn(move || {
        for question in questions {
            sleep(Duration::from_millis(20));
            let url = format!("http://{api}/v1/headers/{}", question["id"].as_str().unwrap());
            let _ = ureq::put(url)
                .header("authorization", &bearer)
                .config()
                .proxy(None)
                .build()
                .send(r#"{"relay": true}"#);
        }
    });
    eventually("it has the newest 64 blocks", || {
        (AWAY - 63..=AWAY).all(|height| judge.block(height).status == 200).then_some(())
    });
}

fn cancel(node: &Node, height: u64, bytes: &[u8], headers: &[(&str, &str)]) -> u16 {
    let body = json!({ "hash": BlockHash::of(bytes) }).to_string();
    node.request("POST", &format!("/v1/blocks/{height}/cancel"), headers, body.as_bytes()).status
}

/// The producer has cancelled its block 1 while that was going out.
fn cancelled_at_its_producer() -> (Network, Vec<u8>) {
    let network = Network::laid_out(3, |layout| {
        let settings = &mut layout.nodes[0].settings;
        (settings.uplink_mbit, settings.publish_copies) = (Some(20), Some(0));
    });
    let (network, bytes) = (network.start(), noise(1, 8 << 20));
    thread::scope(|scope| {
        scope.spawn(|| network.nodes[0].publish(1, &bytes));
        eventually("it is on its way", || (network.nodes[1].block(1).status == 503).then_some(()));
        assert_eq!(cancel(&network.nodes[0], 1, &bytes, &[]), 204);
    });
    (network, bytes)
}

#[test]
fn a_block_that_its_producer_has_cancelled_can_still_be_fetched_by_hash() {
    let (network, bytes) = cancelled_at_its_producer();
    let answer = network.nodes[0].get(&format!("/v1/blocks/1?hash={}", BlockHash::of(&bytes)));
    assert!(answer.status == 200 && answer.body == bytes, "{}", answer.status);
    network.nodes[0].await_bytes(1, &bytes);
    // At 20 Mbit/s the block would have arrived in this time, had it been sent.
    sleep(Duration::from_secs(6));
    assert!(network.nodes[1..].iter().all(|relay| relay.block(1).status != 200));
    let path = format!("/v1/blocks/1?hash={}", BlockHash::of(&bytes));
    let fetch = || Some(network.nodes[1].get(&path)).filter(|answer| answer.status == 200);
    assert!(eventually("another node fetches it", fetch).body == bytes);
}

#[test]
fn a_block_that_its_producer_has_cancelled_goes_out_if_it_is_put_again() {
    let (network, bytes) = cancelled_at_its_producer();
    assert_eq!(network.nodes[0].publish(1, &bytes).status, 202);
    network.nodes[1].await_bytes(1, &bytes);
}

/// A browser sends these without asking the server first, and with the loopback address as `Host`.
#[test]
fn a_web_page_can_neither_cancel_a_block_nor_reload_the_roster() {
    let network = Network::ready(2);
    let node = &network.nodes[0];
    let page = [("Origin", "https://example.org"), ("Content-Type", "text/plain")];
    let reloaded = node.request("POST", "/v1/roster/reload", &page, &[]).status;
    assert_eq!([cancel(node, 1, &block(1), &page), reloaded], [421, 421]);
    // An image or a link has no `Origin`. What the user types is no page's doing.
    let get = |site| node.request("GET", "/v1/status", &[("Sec-Fetch-Site", site)], &[]).status;
    assert_eq!(["cross-site", "same-site", "none"].map(get), [421, 421, 200]);
}

#[test]
fn a_verdict_can_be_repeated_but_not_changed() {
    let network = Network::laid_out(2, |layout| {
        layout.nodes[0].settings.publish_copies = Some(0);
        layout.nodes[1].settings.client_judges = true;
    });
    let network = network.start();
    let [producer, judge] = &network.nodes[..] else { unreachable!() };
    let mut questions = judge.questions();
    for (height, relay) in [(1, false), (2, true)] {
        assert_eq!(producer.publish(height, &block(height)).status, 202);
        let path = format!("/v1/headers/{}", questions.next().unwrap()["id"].as_str().unwrap());
        let answer = |relay| send(judge, "PUT", &path, json!({ "relay": relay }));
        assert_eq!([answer(relay).status, answer(relay).status], [204, 204]);
        answer(!relay).assert_error(404, "not_asked");
    }
    judge.await_blocks([2]);
}
