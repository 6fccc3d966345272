//! The data directories of other releases.

use std::fs;
use std::process::Output;

use rhizome_node::Identity;

use crate::network::{Network, Node, edit, rhizome};

pub const SLOT: usize = 512;
pub const LOGS: [&str; 2] = ["deliveries.log", "deliveries.mirror"];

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
pub fn seal(slot: &mut [u8], key: &[u8; 32]) {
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
