//! Going from one release to the next and back, with two real builds.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rhizome_mesh::{Format, Offer};
use rhizome_node::TokenFile;
use rustix::process::Signal;
use serde_json::json;

use crate::commands::text;
use crate::formats::{format_of, switch};
use crate::network::{Network, Node, block, eventually, noise};
use crate::upgrades::{LOGS, SLOT, seal};

/// A binary.
struct Release(PathBuf);

impl Release {
    fn this() -> Release {
        Release(env!("CARGO_BIN_EXE_rhizome").into())
    }

    /// The build of `scripts/next-release.sh`. CI makes it beforehand, and names it in `RHIZOME_NEXT`.
    fn next() -> Release {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/next-release.sh");
        let built = || text(&mut Command::new(script)).trim().into();
        Release(env::var_os("RHIZOME_NEXT").map_or_else(built, PathBuf::from))
    }

    fn command(&self, words: &[&str], node: &Node) -> Command {
        let mut command = Command::new(&self.0);
        command.args(words).arg("--config").arg(&node.files.config);
        command.env_clear();
        command
    }

    fn start(&self, node: &mut Node) {
        node.start_as(&mut self.command(&["run"], node));
    }

    fn take_over(&self, node: &mut Node) {
        assert!(node.end(Signal::TERM).success());
        self.start(node);
        node.await_ready();
    }

    fn network(&self, nodes: usize, retain_blocks: usize) -> Network {
        let mut network = Network::laid_out(nodes, |layout| {
            layout
                .nodes
                .iter_mut()
                .for_each(|node| node.settings.retain_blocks = Some(retain_blocks));
        });
        network.nodes.iter_mut().for_each(|node| self.start(node));
        network.nodes.iter().for_each(Node::await_ready);
        network
    }

    fn newest_protocol(&self, node: &Node) -> u64 {
        let said = text(&mut self.command(&["config", "check"], node));
        let line = said.lines().find(|line| line.contains("protocol versions")).unwrap();
        line.trim_end_matches('.').rsplit(' ').next().unwrap().parse().unwrap()
    }

    #[track_caller]
    fn assert_refuses(&self, words: &[&str], node: &Node, reason: &str) {
        let Output { status, stderr, .. } = self.command(words, node).output().unwrap();
        let said = String::from_utf8_lossy(&stderr);
        assert!(!status.success() && said.contains(reason), "{said}");
    }
}

/// Appends a record of a kind that this release does not know.
fn append_a_later_record(node: &Node) {
    let config = rhizome_node::Config::load(&node.files.config).unwrap();
    let owner = [config.roster.network_id(), config.identity.key().0].concat();
    let mut log = fs::read(node.path(LOGS[0])).unwrap();
    let end = log.chunks(SLOT).take_while(|slot| slot.iter().any(|&byte| byte != 0)).count() * SLOT;
    let mut record = log[end - SLOT..][..48].to_vec();
    let index = u64::from_le_bytes(record[16..24].try_into().unwrap());
    record[16..24].copy_from_slice(&(index + 1).to_le_bytes());
    record[32] ^= 1;
    record.extend([200, 1, 2, 3]);
    record.resize(SLOT, 0);
    seal(&mut record, &blake3::derive_key("rhizome v1 log records", &owner));
    log[end..][..SLOT].copy_from_slice(&record);
    LOGS.iter().for_each(|name| fs::write(node.path(name), &log).unwrap());
}

/// Every node hears a vote of every other, which takes direct datagrams.
fn assert_votes_pass(network: &Network, topic: &str) {
    let path = format!("/v1/messages/{topic}");
    let readers = Vec::from_iter(network.nodes.iter().map(|node| node.events(&path, "message")));
    for node in &network.nodes {
        assert_eq!(node.request("POST", &path, &[], b"yes").status, 202);
    }
    let others = network.nodes.len() - 1;
    readers.into_iter().for_each(|votes| assert_eq!(votes.take(others).count(), others));
}

fn assert_nobody_is_blamed(node: &Node) {
    let metrics = String::from_utf8(node.get("/metrics").body).unwrap();
    for counter in ["malformed_frames", "bad_pieces"] {
        assert!(metrics.contains(&format!("\nrhizome_{counter}_total 0\n")), "{metrics}");
    }
    assert_eq!(node.get("/v1/peers").json()["cut_off"], json!([]));
}

/// `--nocapture` shows the times.
#[test]
#[ignore = "it needs a second build"]
fn a_network_is_upgraded_and_rolled_back_one_node_at_a_time_while_blocks_flow() {
    // This variable makes the test upgrade from a real release. It is unset because a checkout has no such binary.
    // Set it before a release. There is no gain to measure. See journal/upgrades.md.
    let previous = env::var_os("RHIZOME_PREVIOUS").map(|path| Release(path.into()));
    let is_rehearsal = previous.is_none();
    let [old, new] = match previous {
        Some(previous) => [previous, Release::this()],
        None => [Release::this(), Release::next()],
    };
    let mut network = old.network(6, 400);
    let versions = [&old, &new].map(|release| release.newest_protocol(&network.nodes[0]));
    assert!(
        !is_rehearsal || versions == [0, 1].map(|more| u64::from(Offer::CURRENT.newest + more))
    );
    let block = |height| noise(height, 1 << 20);
    let (api, is_over) = (network.nodes[0].files.api, AtomicBool::new(false));
    let token = TokenFile::in_data_dir(&network.nodes[0].files.data_dir);
    let publish = || {
        let config = ureq::Agent::config_builder().proxy(None).build();
        let agent = ureq::Agent::from(config);
        let put = |height| {
            let bearer = format!("Bearer {}", token.read().unwrap_or_default());
            agent
                .put(format!("http://{api}/v1/blocks/{height}"))
                .header("authorization", bearer)
                .send(block(height))
        };
        let heights = (1..400).take_while(|_| !is_over.load(Ordering::Relaxed));
        heights.fold(0, |_, height| {
            let began = Instant::now();
            eventually("the producer takes a block", || put(height).ok());
            thread::sleep(Duration::from_millis(500).saturating_sub(began.elapsed()));
            height
        })
    };

    let mut times_ms = Vec::new();
    let newest = thread::scope(|scope| {
        let load = scope.spawn(publish);
        let mut is_new = [false; 6];
        for (upgrades, at) in
            [true, false].into_iter().flat_map(|it| (0..6).map(move |at| (it, at)))
        {
            let node = &mut network.nodes[at];
            let status = eventually("it has had a block since its start", || {
                Some(node.get("/v1/status").json()).filter(|it| it["last_block_s"].is_u64())
            });
            times_ms.extend(
                status["delivery_ms"].as_array().unwrap().iter().flat_map(|it| it.as_u64()),
            );
            let seq = status["seq"].as_u64().unwrap();
            let cursor = node.stream(None).deliveries(seq as usize).pop().unwrap().cursor;
            let release = if upgrades { &new } else { &old };
            let said = text(&mut release.command(&["config", "check"], node));
            assert!(!said.contains("will be migrated"), "{said}");
            assert_nobody_is_blamed(node);
            assert!(node.end(Signal::TERM).success());
            if !upgrades {
                append_a_later_record(node);
            }
            release.start(node);
            is_new[at] = upgrades;
            node.await_ready();
            assert_eq!(node.stream(Some(cursor)).deliveries(3)[2].seq, seq + 3);

            let peers = node.get("/v1/peers").json();
            for peer in peers["neighbours"].as_array().unwrap() {
                let other =
                    network.nodes.iter().position(|it| peer["key"] == it.files.key.to_string());
                assert_eq!(
                    peer["protocol"],
                    versions[usize::from(upgrades && is_new[other.unwrap()])]
                );
            }
            assert_votes_pass(&network, &format!("{upgrades}-{at}"));
        }
        is_over.store(true, Ordering::Relaxed);
        load.join().unwrap()
    });
    for node in &network.nodes {
        (1..=newest).for_each(|height| node.await_bytes(height, &block(height)));
        node.assert_delivered_once(1..=newest);
        assert!(!node.log().contains("damaged records"), "{}", node.log());
    }
    times_ms.sort_unstable();
    println!("{newest} blocks; live deliveries took, in ms: {times_ms:?}");
}

#[test]
#[ignore = "it needs a second build"]
fn a_new_format_is_refused_until_the_stake_reads_it_and_then_shuts_the_old_release_out() {
    let (old, new) = (Release::this(), Release::next());
    let (usual, newer) = (Format::Compact.number(), Format::ALL.len() as u8 + 1);
    let mut network = old.network(4, 128);
    switch(&network.nodes[0], newer, 2).assert_error(422, "unknown_format");
    network.nodes[..3].iter_mut().for_each(|node| new.take_over(node));
    eventually("the producer has heard of three upgrades", || {
        let refusal = switch(&network.nodes[0], newer, 2).assert_error(409, "too_few_readers");
        (refusal["share"] == 0.75).then_some(())
    });
    let view = network.nodes[0].get("/v1/network").json();
    let versions = [0, 1].map(|more| (Offer::CURRENT.newest + more).to_string());
    assert_eq!(versions.map(|version| view["protocols"][version].clone()), [1.0, 0.75]);

    // A forced switch that is still to come ends with a roll-back.
    let force = ["format", &newer.to_string(), "--from-height=1", "--force"];
    text(&mut new.command(&force, &network.nodes[0]));
    old.take_over(&mut network.nodes[0]);
    assert!(network.nodes[0].log().contains("a format that this one lacks"));
    network.spread([1]);

    [0, 3].into_iter().for_each(|at| new.take_over(&mut network.nodes[at]));
    assert_eq!(network.nodes[0].get("/v1/format").json()["format"], usual, "the switch is back");
    eventually("all are known to read it", || {
        (switch(&network.nodes[0], newer, 3).status == 204).then_some(())
    });
    let logged = network.nodes[0].log().len();
    new.take_over(&mut network.nodes[0]);
    eventually("it has counted the readers again", || {
        network.nodes[0].log()[logged..].contains(&format!("readable={newer}")).then_some(())
    });
    network.spread(2..=4);
    let formats = [1, 2, 3, 4].map(|height| format_of(&network.nodes[3], height));
    assert_eq!(formats, [usual, usual, newer, newer]);
    network.nodes.iter().for_each(assert_nobody_is_blamed);

    let last = &mut network.nodes[3];
    last.kill();
    for words in [&["config", "check"][..], &["run"]] {
        old.assert_refuses(words, last, &format!("up to height 4 in format {newer}"));
    }
    fs::remove_dir_all(&last.files.data_dir).unwrap();
    old.start(last);
    last.await_blocks(1..=2);
    assert_eq!(network.nodes[0].publish(5, &block(5)).status, 201);
    eventually("the old release has declined a header", || {
        let metrics = String::from_utf8(network.nodes[3].get("/metrics").body).unwrap();
        (!metrics.contains("rhizome_headers_of_unknown_formats_total 0\n")).then_some(())
    });
    assert_eq!(network.nodes[3].block(5).status, 503);
    network.nodes.iter().for_each(assert_nobody_is_blamed);
}

#[test]
#[ignore = "it needs a second build"]
fn a_node_can_go_back_until_its_operator_commits() {
    let (old, new) = (Release::this(), Release::next());
    let mut network = old.network(2, 128);
    for (release, height) in [(&new, 1), (&old, 2), (&new, 3)] {
        release.take_over(&mut network.nodes[1]);
        network.spread([height]);
    }
    let node = &mut network.nodes[1];
    assert!(
        text(&mut new.command(&["migrate"], node)).contains("which the earlier release can use")
    );
    new.assert_refuses(&["migrate", "--commit"], node, "the node is running");
    node.kill();
    assert!(text(&mut new.command(&["migrate", "--commit"], node)).contains("is migrated"));
    assert!(text(&mut new.command(&["migrate", "--commit"], node)).contains("used as it is"));
    old.assert_refuses(&["run"], node, "of a later release");
    new.start(node);
    network.spread([4]);
    network.nodes[1].await_blocks(1..=4);
    network.nodes[1].assert_delivered_once(1..=4);
}
