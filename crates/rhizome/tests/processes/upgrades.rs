//! Going from one release to the next, and back.

use std::fs;
use std::process::Output;

use rhizome_node::Identity;

use crate::network::{Network, Node, edit, rhizome};

const SLOT: usize = 512;
const LOGS: [&str; 2] = ["deliveries.log", "deliveries.mirror"];

fn check(node: &Node) -> Output {
    rhizome(["config", "check", "--config"]).arg(&node.files.config).output().unwrap()
}

#[track_caller]
fn assert_check_passes(node: &Node, words: &str) {
    let output = check(node);
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains(words), "{output:?}");
}

/// Fills in the checksum of a slot of the log. `store/record.rs` has the layout.
fn seal(slot: &mut [u8], key: &[u8; 32]) {
    let (checksum, body) = slot.split_at_mut(16);
    checksum.copy_from_slice(&blake3::keyed_hash(key, body).as_bytes()[..16]);
}

/// The log is the one that release 0.1.0 wrote for this key and network, on delivering three blocks.
/// Their files are gone.
#[test]
fn the_directory_of_the_first_release_is_migrated_and_its_cursors_go_on() {
    let mut network = Network::laid_out(2, |layout| {
        layout.network = "old".into();
        layout.nodes[1].identity = Identity::from_secret([7; 32]);
    });
    let node = &network.nodes[1];
    assert_check_passes(node, "is new");
    assert!(!node.files.data_dir.exists());
    let old = include_bytes!("deliveries-0.1.0.log");
    fs::create_dir_all(node.path("blocks")).unwrap();
    LOGS.iter().for_each(|name| fs::write(node.path(name), old).unwrap());
    assert_check_passes(node, "will be migrated from format 1");
    assert_eq!(fs::read(node.path(LOGS[0])).unwrap(), old);

    network = network.start();
    network.spread([4]);
    let node = &network.nodes[1];
    let resumed = node.stream("2-e34a2821acbb1e24".parse().ok()).deliveries(2);
    assert_eq!(Vec::from_iter(resumed.iter().map(|it| (it.seq, it.height))), [(3, 3), (4, 4)]);
    node.block(3).assert_error(410, "too_old");
    assert_check_passes(node, "will be used as it is");
}

#[test]
fn check_and_run_both_refuse_a_directory_that_a_later_release_has_migrated() {
    let mut network = Network::ready(2);
    network.spread([1]);
    let node = &mut network.nodes[1];
    node.kill();
    edit(&node.path(LOGS[0]), |log| {
        log[16] += 1;
        seal(&mut log[..SLOT], b"rhizome v1 data directory label.");
    });
    for output in [check(node), node.command().output().unwrap()] {
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("of a later release"), "{output:?}");
    }
}

/// Appends a record of a kind that this release does not know.
#[cfg(feature = "lab")]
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

/// This build plays the next release too, by offering one more version of the protocol. With
/// `RHIZOME_PREVIOUS` naming another build, that is the old release. `--nocapture` shows the times.
#[cfg(feature = "lab")]
#[test]
fn a_network_is_upgraded_and_rolled_back_one_node_at_a_time_while_blocks_flow() {
    use std::process::Command;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::{Duration, Instant};
    use std::{env, thread};

    use rhizome_mesh::Offer;
    use rhizome_node::TokenFile;
    use rustix::process::Signal;

    use crate::network::{eventually, noise};

    let old = Offer::CURRENT.newest;
    let start = |node: &mut Node, is_new: bool| {
        let mut command = node.command();
        // This variable makes the test upgrade from a real release. It is unset because a checkout has no such binary.
        // Set it before a release. There is no gain to measure. See journal/upgrades.md.
        match env::var_os("RHIZOME_PREVIOUS") {
            _ if is_new => _ = command.arg(format!("--newest-protocol={}", old + 1)),
            Some(previous) => {
                command = Command::new(previous);
                command.args(["run", "--config"]).arg(&node.files.config);
            }
            None => {}
        }
        node.start_as(&mut command);
    };
    let mut network = Network::laid_out(6, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(400));
    });
    network.nodes.iter_mut().for_each(|node| start(node, false));
    network.nodes.iter().for_each(Node::await_ready);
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
            assert_check_passes(node, "will be used as it is");
            assert!(node.end(Signal::TERM).success());
            if !upgrades {
                append_a_later_record(node);
            }
            start(node, upgrades);
            is_new[at] = upgrades;
            node.await_ready();
            assert_eq!(node.stream(Some(cursor)).deliveries(3)[2].seq, seq + 3);

            let peers = node.get("/v1/peers").json();
            for peer in peers["neighbours"].as_array().unwrap() {
                let other =
                    network.nodes.iter().position(|it| peer["key"] == it.files.key.to_string());
                assert_eq!(peer["protocol"], old + u8::from(upgrades && is_new[other.unwrap()]));
            }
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
