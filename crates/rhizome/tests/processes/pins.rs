//! Pinned peers, members without an address, and followers.

use std::fs;
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use rhizome_node::{BlockHash, Config, Layout, Member, Pin, Roster, Schedule, Settings, Standing};
use serde_json::Value;

use crate::bad_input::assert_refused;
use crate::commands::client;
use crate::epochs::{await_epoch, await_status};
use crate::membership::{laid_out, reload, roster, roster_file, start_with};
use crate::network::{Network, Node, block, eventually, rhizome};

/// Takes a node's address, or the node itself, out of the roster, and pins it to others.
fn place(layout: &mut Layout, node: usize, standing: Standing, upstreams: &[usize]) {
    let plan = &mut layout.nodes[node];
    (plan.standing, plan.settings.listen) = (standing, plan.address.single());
    upstreams.iter().for_each(|&upstream| layout.pin(node, upstream));
}

fn peer(node: &Node, other: &Node) -> Option<Value> {
    let peers = node.get("/v1/peers").json();
    let key = other.files.key.to_string();
    peers["neighbours"].as_array().unwrap().iter().find(|it| it["key"] == key).cloned()
}

fn output<'a>(args: impl IntoIterator<Item = &'a str>) -> String {
    let output = rhizome(args).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn status(node: &Node) -> String {
    output(["status", "--api", &node.files.api.to_string()])
}

fn behind_sentries(nodes: usize) -> Network {
    Network::laid_out(nodes, |layout| {
        place(layout, 0, Standing::Hidden, &[1, 2]);
        place(layout, 6, Standing::Hidden, &[3, 4]);
    })
}

#[test]
fn a_hidden_producer_and_a_hidden_member_work_through_either_of_their_sentries() {
    let network = behind_sentries(7);
    let roster = fs::read_to_string(network.dir.path().join("roster.toml")).unwrap();
    assert!([0, 6].iter().all(|&node| !roster.contains(&network.nodes[node].address.to_string())));
    // Three of five witnesses are no quorum, so the answer waits for the sentries. The block does not.
    assert_either_sentry_suffices(network.start(), false);
}

/// Of seven witnesses, two may be down.
#[test]
fn either_sentry_suffices_for_a_confirmation_while_a_quorum_is_left() {
    assert_either_sentry_suffices(behind_sentries(9).start(), true);
}

/// Of these three witnesses, one is down at a time.
#[test]
fn either_sentry_suffices_with_listed_witnesses_too() {
    let network = behind_sentries(7);
    let file = network.dir.path().join("roster.toml");
    let witnesses = [1, 2, 5].map(|node| network.nodes[node].files.key.to_string());
    let listed = format!("producer = true\nwitnesses = {witnesses:?}");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("producer = true", &listed))
        .unwrap();
    assert_either_sentry_suffices(network.start(), true);
}

fn assert_either_sentry_suffices(mut network: Network, keeps_a_quorum: bool) {
    network.spread([1]);
    let [producer, sentry, other] = [0, 1, 5].map(|node| &network.nodes[node]);
    let seen = eventually("the sentry has its link", || peer(sentry, producer));
    assert_eq!((&seen["standing"], &seen["pinned"]), (&"hidden".into(), &true.into()));
    assert!(peer(other, producer).is_none() && status(producer).contains("hidden producer"));

    for sentries in [[1, 3], [2, 4]] {
        sentries.into_iter().for_each(|node| network.nodes[node].kill());
        let missing = format!("no link to its pin {}", network.nodes[sentries[0]].files.key);
        eventually("status names it", || status(&network.nodes[0]).find(&missing));
        let height = sentries[1] as u64;
        if keeps_a_quorum {
            network.spread([height]);
        } else {
            network.nodes[0].put(height, &block(height)).assert_error(503, "unconfirmed");
            let running = (0..7).filter(|node| !sentries.contains(node));
            running.for_each(|node| network.nodes[node].await_blocks([height]));
        }
        sentries.into_iter().for_each(|node| network.nodes[node].start());
        assert_eq!(network.nodes[0].publish(height, &block(height)).status, 200);
    }
    network.nodes[6].assert_delivered_once([1, 3, 4]);
}

#[test]
fn a_sentrys_metrics_name_hidden_members_and_followers_by_their_keys() {
    let network = Network::laid_out(4, |layout| {
        place(layout, 2, Standing::Hidden, &[1]);
        place(layout, 3, Standing::Follower, &[1]);
    });
    let network = network.start();
    let [producer, sentry, hidden @ ..] = &network.nodes[..] else { unreachable!() };
    for other in hidden.iter().chain([producer]) {
        eventually("the sentry has its link", || peer(sentry, other));
    }
    let metrics = String::from_utf8(sentry.get("/metrics").body).unwrap();
    let series = |label: String| format!("rhizome_neighbour_rtt_seconds{{address=\"{label}\"}}");
    assert!(metrics.contains(&series(producer.address.to_string())), "{metrics}");
    for node in hidden {
        assert!(!metrics.contains(&node.address.to_string()), "it shows a hidden address");
        assert!(metrics.contains(&series(node.files.key.to_string())), "{metrics}");
    }
}

#[test]
fn a_hidden_member_neither_probes_nor_answers_a_member_that_it_does_not_pin() {
    let mut network = Network::laid_out(3, |layout| place(layout, 2, Standing::Hidden, &[1]));
    let [producer, sentry, hidden] = &mut network.nodes[..] else { unreachable!() };
    let socket = UdpSocket::bind(producer.address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    sentry.start();
    hidden.start();
    eventually("the pins link", || peer(sentry, hidden));

    // The sentry's probe, in the producer's name. `docs/protocol.md` has the layout.
    let mut probe = [0; 1500];
    let len = socket.recv(&mut probe).unwrap();
    probe[8..40]
        .copy_from_slice(&Config::load(&producer.files.config).unwrap().identity.link_key());
    let (mut datagram, mut echoes) = ([0; 1500], 0);
    while echoes < 5 {
        let (_, from) = socket.recv_from(&mut datagram).unwrap();
        assert_eq!(from, sentry.address);
        if datagram[0] == probe[0] {
            socket.send_to(&probe[..len], hidden.address).unwrap();
            socket.send_to(&probe[..len], sentry.address).unwrap();
            std::thread::sleep(Duration::from_millis(200));
        } else {
            echoes += 1;
        }
    }
}

#[test]
fn followers_deliver_catch_up_and_serve_each_other_and_a_stranger_gets_nothing() {
    let mut network = Network::laid_out(7, |layout| {
        layout.nodes[2].settings.retain_blocks = Some(1);
        place(layout, 4, Standing::Follower, &[1]);
        place(layout, 5, Standing::Follower, &[4]);
        place(layout, 6, Standing::Follower, &[1]);
        // Nobody has agreed to serve the last one.
        layout.nodes[1].settings.pins.pop();
    });
    let mut stranger = network.nodes.pop().unwrap();
    stranger.start();
    let mut network = network.start();
    network.spread([1]);
    network.nodes[5].kill();
    network.spread([2, 3]);
    network.nodes[5].start();
    network.nodes[5].assert_delivered_once(1..=3);

    let [_, member, .., near, far] = &network.nodes[..] else { unreachable!() };
    assert_eq!(peer(member, near).unwrap()["standing"], "follower");
    assert_eq!(far.get("/v1/status").json()["members"], 4);
    assert!(status(far).contains("node     follower"), "{}", status(far));
    far.put(4, &block(4)).assert_error(403, "not_producer");
    assert!(stranger.block(1).status != 200 && peer(member, &stranger).is_none());
}

#[test]
fn a_follower_of_a_follower_finds_by_hash_what_only_a_distant_member_holds() {
    let network = Network::laid_out(4, |layout| {
        layout.nodes[1..].iter_mut().for_each(|node| node.settings.retain_blocks = Some(1));
        place(layout, 2, Standing::Follower, &[1]);
        place(layout, 3, Standing::Follower, &[2]);
    });
    let network = network.start();
    network.spread(1..=3);
    for node in &network.nodes[1..] {
        eventually("it has pruned the block", || (node.block(1).status == 410).then_some(()));
    }
    let answer = network.nodes[3].get(&format!("/v1/blocks/1?hash={}", BlockHash::of(&block(1))));
    assert!(answer.body == block(1), "{}", answer.status);
}

#[test]
fn a_producer_takes_no_followers_word_for_a_quorum_or_a_copy() {
    let mut network = Network::laid_out(3, |layout| place(layout, 2, Standing::Follower, &[0]));
    let [producer, member, follower] = &mut network.nodes[..] else { unreachable!() };
    producer.start();
    follower.start();
    eventually("the two are neighbours", || {
        producer.get("/v1/peers").json()["neighbours"].get(0).cloned()
    });
    // A neighbour that has only just started counts after 2 s.
    sleep(Duration::from_secs(3));
    let refusal = producer.put(1, &block(1)).assert_error(503, "not_ready");
    assert!(refusal["message"].as_str().unwrap().contains("0 of the 1 peers"), "{refusal}");
    follower.block(1).assert_error(503, "not_ready");

    member.start();
    assert_eq!(producer.publish(1, &block(1)).status, 201);
    member.kill();
    producer.put(2, &block(2)).assert_error(503, "unconfirmed");
    follower.await_blocks([1, 2]);
}

#[test]
fn a_follower_that_joins_the_roster_becomes_a_member_without_a_restart() {
    let mut roster = String::new();
    let network = Network::laid_out(3, |layout| {
        roster = layout.roster().unwrap().to_toml();
        place(layout, 2, Standing::Follower, &[1]);
    });
    let network = network.start();
    network.spread([1]);
    fs::write(network.dir.path().join("roster.toml"), roster).unwrap();
    for node in &network.nodes {
        assert_eq!(node.request("POST", "/v1/roster/reload", &[], &[]).status, 200);
    }
    let [producer, member, joined] = &network.nodes[..] else { unreachable!() };
    eventually("it finds a neighbour of its own", || peer(joined, producer));
    let seen = eventually("the pin is back", || peer(member, joined));
    assert_eq!((&seen["standing"], &seen["pinned"]), (&"public".into(), &true.into()));
    network.spread([2]);
}

#[test]
fn the_entry_that_keygen_prints_makes_a_follower_and_mistakes_are_named() {
    let mut network = Network::laid_out(3, |layout| place(layout, 2, Standing::Follower, &[]));
    let path = |node: &Node, name| node.files.config.with_file_name(name).display().to_string();
    let check = |node: &Node| output(["config", "check", "--config", &path(node, "rhizome.toml")]);
    let pin = |node: &Node, other: &Node, address: &str| {
        let entry = output(["keygen", "--pin", address, "--existing", &path(other, "node.key")]);
        let settings = fs::read_to_string(&node.files.config).unwrap();
        fs::write(&node.files.config, settings + &entry).unwrap();
    };
    let [_, member, follower] = &network.nodes[..] else { unreachable!() };
    assert!(check(follower).contains("a follower needs a `[[pin]]`"), "{}", check(follower));
    pin(follower, member, "--hidden");
    pin(member, follower, "--hidden");
    assert!(check(follower).contains("# A follower") && check(follower).contains("one source"));

    network = network.start();
    network.spread([1]);
    let [_, member, follower] = &network.nodes[..] else { unreachable!() };
    pin(member, follower, "--hidden");
    assert!(check(member).contains("is there twice"), "{}", check(member));
}

/// Rewrites a node's pins, and has it reload them together with this roster.
fn repin(node: &Node, pinned: &[&Member], roster: &Roster) -> String {
    let pin = |member: &&Member| {
        let Member { address, key, link_key, .. } = (*member).clone();
        Pin { address, key, link_key }
    };
    let mut settings = Settings::read(&node.files.config).unwrap();
    settings.pins = pinned.iter().map(pin).collect();
    fs::write(&node.files.config, toml::to_string(&settings).unwrap()).unwrap();
    reload(node, roster)
}

/// Sees a hidden producer refuse to pin only a hidden member. Gives the roster in which that is its one witness.
fn with_only_a_hidden_pin(nodes: usize) -> (Network, Roster) {
    let (mut network, mut members) = laid_out(nodes, |layout| {
        place(layout, 0, Standing::Hidden, &[2]);
        place(layout, 1, Standing::Hidden, &[nodes - 1]);
    });
    let everyone = Vec::from_iter(0..nodes);
    let all = roster(Schedule::Any, &members, &everyone);
    network.nodes.iter_mut().for_each(|node| start_with(node, &all));
    network.spread([1]);

    let (producer, refusal) = (&network.nodes[0], "cannot reach its witnesses");
    let said = output(["config", "check", "--config", producer.files.config.to_str().unwrap()]);
    assert!(said.contains("one source"), "{said}");
    let mut settings = Settings::read(&producer.files.config).unwrap();
    let Member { address, key, link_key, .. } = members[1].clone();
    settings.pins = vec![Pin { address, key, link_key }];
    fs::write(&producer.files.config, toml::to_string(&settings).unwrap()).unwrap();
    let (api, config) = (producer.files.api.to_string(), producer.files.config.to_str().unwrap());
    let check = ["config", "check", "--config", config];
    for args in [&["reload", "--api", &api][..], &check, &["run", "--config", config]] {
        let said = output(args.iter().copied());
        assert!(said.contains(refusal), "{args:?}: {said}");
    }
    network.spread([2]);

    members[0].witnesses = vec![key];
    (network, roster(Schedule::Any, &members, &everyone))
}

#[test]
fn a_hidden_producer_that_could_not_reach_its_witnesses_is_refused() {
    // A hidden member has no seat in an epoch, whoever lists it.
    let (network, listed) = with_only_a_hidden_pin(4);
    let producer = &network.nodes[0];
    fs::write(roster_file(producer), listed.to_toml()).unwrap();
    assert_refused(&mut client(producer, &["reload"]), "cannot reach its witnesses");
    network.spread([3]);
}

#[test]
fn beside_one_public_member_a_producer_must_pin_that_whatever_witnesses_it_lists() {
    let (network, listed) = with_only_a_hidden_pin(3);
    let producer = &network.nodes[0];
    let genesis = rhizome_node::Genesis::after(0, &listed.wish(3), 2);
    let listed = listed.with_genesis(genesis);
    fs::write(roster_file(producer), listed.to_toml()).unwrap();
    assert_refused(&mut client(producer, &["reload"]), "`[[pin]]` of a public member");

    let mut members = Vec::from_iter(listed.ids().map(|id| listed.member(id).clone()));
    members[1].address = network.nodes[1].address.into();
    repin(producer, &[&members[1], &members[2]], &listed);
    repin(&network.nodes[1], &[&members[0], &members[2]], &listed);
    reload(&network.nodes[2], &listed);
    network.spread([3]);
    network.nodes[2].signal(rustix::process::Signal::STOP);
    assert_eq!(producer.put(4, &block(4)).status, 503, "the public member could deny this block");
}

#[test]
fn with_no_public_member_each_of_several_producers_must_pin_everybody() {
    let hidden = |pins: [&[usize]; 3]| {
        Network::laid_out(3, |layout| {
            layout.nodes[1].producer = true;
            (0..3).for_each(|node| place(layout, node, Standing::Hidden, pins[node]));
        })
    };
    let apart = hidden([&[2], &[2], &[]]);
    let check = ["config", "check", "--config", apart.nodes[0].files.config.to_str().unwrap()];
    assert_refused(&mut rhizome(check), "a `[[pin]]` of every other member");
    hidden([&[1, 2], &[2], &[]]).start().spread([1]);
}

#[test]
fn a_producer_is_refused_more_copies_than_its_pins_and_witnesses_could_give() {
    let (mut network, mut members) = laid_out(5, |layout| {
        place(layout, 0, Standing::Hidden, &[1, 2, 3]);
        layout.nodes[0].settings.publish_copies = Some(4);
    });
    let keys = Vec::from_iter(members.iter().map(|member| member.key));
    let [short, enough] = [3, 5].map(|end| {
        members[0].witnesses = keys[1..end].to_vec();
        roster(Schedule::Any, &members, &[0, 1, 2, 3, 4])
    });
    let (producer, refusal) =
        (&network.nodes[0], "`publish_copies` is 4, but this producer has only 3");
    fs::write(roster_file(producer), short.to_toml()).unwrap();
    let check = ["config", "check", "--config", producer.files.config.to_str().unwrap()];
    assert_refused(&mut rhizome(check), refusal);
    assert_refused(&mut producer.command(), refusal);

    network.nodes.iter_mut().for_each(|node| start_with(node, &enough));
    network.spread([1]);
    network.nodes[4].kill();
    let producer = &network.nodes[0];
    producer.put(2, &block(2)).assert_error(503, "unconfirmed");
    fs::write(roster_file(producer), short.to_toml()).unwrap();
    assert_refused(&mut client(producer, &["reload"]), refusal);
}

#[test]
fn three_nodes_do_not_settle_for_one_copy_if_the_settings_ask_for_two() {
    let mut network =
        Network::laid_out(3, |layout| layout.nodes[0].settings.publish_copies = Some(2));
    network.nodes.iter_mut().for_each(Node::start);
    network.spread([1]);
    network.nodes[2].kill();
    network.nodes[0].put(2, &block(2)).assert_error(503, "unconfirmed");
}

#[test]
fn the_settings_that_config_check_prints_ask_for_copies_only_if_the_file_does() {
    for copies in [None, Some(2)] {
        let network =
            Network::laid_out(3, |layout| layout.nodes[0].settings.publish_copies = copies);
        let config = &network.nodes[0].files.config;
        let output = rhizome(["config", "check", "--config"]).arg(config).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let printed: Settings = toml::from_str(str::from_utf8(&output.stdout).unwrap()).unwrap();
        assert_eq!(printed.publish_copies, copies);
    }
}

#[test]
fn two_copies_are_refused_in_a_network_of_two_only_if_the_settings_ask_for_them() {
    let network = Network::laid_out(2, |layout| layout.nodes[0].settings.publish_copies = Some(2));
    let check = ["config", "check", "--config", network.nodes[0].files.config.to_str().unwrap()];
    assert_refused(&mut rhizome(check), "`publish_copies` is 2, but this producer has only 1");
    Network::ready(2).spread([1]);
}

#[test]
fn a_member_leaves_follows_and_returns_without_a_restart() {
    let (mut network, members) = laid_out(3, |_| {});
    let [all, rest] = [&[0, 1, 2][..], &[0, 1]].map(|it| roster(Schedule::Any, &members, it));
    network.nodes.iter_mut().for_each(|node| start_with(node, &all));
    network.spread([1]);
    let [producer, sentry, leaver] = &network.nodes[..] else { unreachable!() };

    reload(producer, &rest);
    repin(sentry, &[&members[2]], &rest);
    assert!(repin(leaver, &[&members[1]], &rest).contains("follows through 1 pins"));
    eventually("it follows", || peer(sentry, leaver).filter(|it| it["standing"] == "follower"));
    network.spread([2]);

    repin(sentry, &[], &rest);
    assert!(peer(sentry, leaver).is_none());

    for node in [leaver, producer, sentry] {
        repin(node, &[], &all);
    }
    eventually("it is a member", || peer(sentry, leaver).filter(|it| it["pinned"] == false));
    network.spread([3]);
    leaver.assert_delivered_once([1, 2, 3]);
}

#[test]
fn a_hidden_member_is_not_healthy_while_a_change_waits_for_its_leavers() {
    let (mut network, mut members) =
        laid_out(5, |layout| place(layout, 4, Standing::Hidden, &[0, 1]));
    let all = [0, 1, 2, 3, 4];
    network
        .nodes
        .iter_mut()
        .for_each(|node| start_with(node, &roster(Schedule::Any, &members, &all)));
    network.nodes[..4].iter().for_each(|node| drop(await_epoch(node, 0, 4)));
    (members[2].stake, members[3].stake) = (0, 0);
    for node in [0, 1, 4] {
        reload(&network.nodes[node], &roster(Schedule::Any, &members, &all));
    }
    await_status(&network.nodes[1], &["the change waits for"]);
    let said = await_status(&network.nodes[4], &["state    ready"]);
    assert!(
        said.contains("asks for other witnesses"),
        "the hidden member is healthy too soon: {said}"
    );
}
