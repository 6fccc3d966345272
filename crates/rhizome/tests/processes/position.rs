//! Where the chain is, as a client or a clock says.

use std::num::NonZeroU64;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use rhizome_node::{Layout, Positions, Schedule, SlotClock, Standing};

use crate::commands::text;
use crate::membership::{laid_out, roster, start_with};
use crate::network::{Network, Node, block, eventually, rhizome};
use crate::python::{lacks_python, script};

/// Nodes 0 and 1 take turns, and keep four blocks. A `PUT` does not wait for copies.
fn two_producers(clock: Option<SlotClock>) -> Network {
    let change = |layout: &mut Layout| {
        layout.nodes[1].producer = true;
        (layout.schedule, layout.clock) = (Schedule::Turns { length: 1 }, clock);
        for node in &mut layout.nodes {
            (node.settings.retain_blocks, node.settings.publish_copies) = (Some(4), Some(0));
        }
    };
    Network::laid_out(3, change).start()
}

pub fn set_position(node: &Node, height: u64) {
    let body = format!("{{\"height\": {height}}}");
    assert_eq!(node.request("PUT", "/v1/position", &[], body.as_bytes()).status, 204);
}

fn position(node: &Node) -> Option<u64> {
    node.get("/v1/status").json()["position"].as_u64()
}

/// The second producer signs three windows of far turns, and then the first signs its own.
fn run_ahead_and_publish(network: &Network, honest: u64) {
    for height in (1000..1024).step_by(2) {
        assert_eq!(network.nodes[1].publish(height, &block(height)).status, 202);
    }
    // Time enough for those to spread, and to push older heights out.
    sleep(Duration::from_secs(3));
    assert_eq!(network.nodes[0].publish(honest, &block(honest)).status, 202);
    network.nodes[2].await_blocks([honest]);
    network.nodes[2].block(1000).assert_error(404, "not_found");
}

#[test]
fn future_turns_wait_until_the_client_says_that_they_are_near() {
    let network = two_producers(None);
    network.nodes.iter().for_each(|node| set_position(node, 0));
    run_ahead_and_publish(&network, 1);

    let relay = &network.nodes[2];
    [990, 5].into_iter().for_each(|height| set_position(relay, height));
    assert_eq!(position(relay), Some(990));
    relay.await_blocks([1000, 1006]);
    relay.block(1008).assert_error(404, "not_found");
    relay.request("PUT", "/v1/position", &[], b"990").assert_error(400, "bad_body");
}

/// Only blocks at named heights push older ones out of a window of four.
#[test]
fn a_position_names_the_heights_before_it_only_with_from() {
    let network = two_producers(None);
    let (producer, relay) = (&network.nodes[0], &network.nodes[2]);
    network.nodes.iter().for_each(|node| set_position(node, 0));
    for height in (1..=11).step_by(2) {
        assert_eq!(producer.publish(height, &block(height)).status, 202);
    }
    relay.await_blocks((1..=11).step_by(2));
    set_position(relay, 12);
    // Time enough for those to push older heights out.
    sleep(Duration::from_secs(3));
    assert_eq!(relay.block(1).status, 200, "blocks at heights that nobody has named count");

    let put = |body: &str| relay.request("PUT", "/v1/position", &[], body.as_bytes());
    for bad in [r#"{"height": 12, "from": 13}"#, r#"{"height": 12, "from": -1}"#, r#"{"from": 1}"#]
    {
        put(bad).assert_error(400, "bad_body");
    }
    if lacks_python() {
        assert_eq!(put(r#"{"height": 12, "from": 1}"#).status, 204);
    } else {
        let source =
            "import client, sys; client.Node(sys.argv[3], sys.argv[4]).set_position(12, from_=1)";
        text(script(source, &network).arg(relay.bearer().trim_start_matches("Bearer ")));
    }
    eventually("the oldest is pruned", || (relay.block(1).status == 410).then_some(()));
    assert_eq!((position(relay), relay.block(5).status), (Some(12), 200));
}

#[test]
fn a_clock_in_the_roster_gives_the_position() {
    let (hour_ms, one) = (NonZeroU64::new(3_600_000).unwrap(), NonZeroU64::MIN);
    let genesis_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 100 * hour_ms.get();
    let network =
        two_producers(Some(SlotClock { genesis_ms, slot_ms: hour_ms, heights_per_slot: one }));
    assert_eq!(position(&network.nodes[2]), Some(100));
    run_ahead_and_publish(&network, 101);
}

#[test]
fn a_node_whose_client_knows_nothing_yet_catches_up_by_its_neighbours_position() {
    let mut network = two_producers(None);
    network.nodes[2].kill();
    network.nodes[..2].iter().for_each(|node| set_position(node, 500));
    assert_eq!(network.nodes[0].publish(501, &block(501)).status, 202);
    assert_eq!(network.nodes[1].publish(1000, &block(1000)).status, 202);

    network.nodes[2].start();
    let relay = &network.nodes[2];
    set_position(relay, 0);
    relay.await_blocks([501]);
    eventually("it goes by its neighbours", || (position(relay) == Some(500)).then_some(()));
    relay.await_ready();
    relay.block(1000).assert_error(404, "not_found");
}

#[test]
fn a_follower_goes_on_when_the_validator_beside_one_of_its_pins_stops() {
    let network = Network::laid_out(6, |layout| {
        (layout.nodes[1].producer, layout.schedule) = (true, Schedule::Turns { length: 1 });
        let follower = &mut layout.nodes[5];
        (follower.standing, follower.settings.listen) =
            (Standing::Follower, follower.address.single());
        (3..=4).for_each(|member| layout.pin(5, member));
    });
    let network = network.start();
    let [members @ .., follower] = &network.nodes[..] else { unreachable!() };
    members.iter().for_each(|node| set_position(node, 0));
    // Time enough for the follower to hear of that.
    sleep(Duration::from_secs(2));
    for height in 1..=30 {
        assert_eq!(members[(height as usize - 1) % 2].publish(height, &block(height)).status, 201);
        members[..4].iter().for_each(|node| set_position(node, height));
    }
    members[3].await_blocks([30]);
    eventually("the follower goes on", || (follower.block(30).status == 200).then_some(()));
    follower.await_blocks([30]);
}

#[test]
fn trusted_producers_without_a_position_are_a_note_and_no_problem() {
    let (mut network, members) = laid_out(2, |layout| layout.nodes[1].producer = true);
    let trusted = roster(Schedule::Any, &members, &[0, 1]).with_positions(Positions::Trusted);
    network.nodes.iter_mut().for_each(|node| start_with(node, &trusted));
    network.nodes.iter().for_each(Node::await_ready);
    network.spread([1]);
    let mut status = rhizome(["status", "--json", "--config"]);
    let health: serde_json::Value =
        serde_json::from_str(&text(status.arg(&network.nodes[0].files.config))).unwrap();
    let says_it = |list: &str| health[list].to_string().contains("no position");
    assert!(says_it("notes") && !says_it("problems"), "{health}");
}
