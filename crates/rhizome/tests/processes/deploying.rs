//! The files of `deploy/`, and what its alerts rest on.

use std::ops::RangeInclusive;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use rhizome_node::{Entry, Positions};

use crate::network::{Network, Node, eventually};

#[test]
fn the_script_for_socket_buffers_lowers_no_limit() {
    let root = tempfile::tempdir().unwrap();
    let (core, read) =
        ("proc/sys/net/core", |name: &str| fs::read_to_string(root.path().join(name)).unwrap());
    fs::create_dir_all(root.path().join(core)).unwrap();
    for (limit, bytes) in [("rmem_max", "134217728\n"), ("wmem_max", "212992\n")] {
        fs::write(root.path().join(core).join(limit), bytes).unwrap();
    }
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/raise-buffers.sh");
    for _ in 0..2 {
        assert!(Command::new(script).arg(root.path()).status().unwrap().success());
    }
    assert_eq!(read(&format!("{core}/rmem_max")), "134217728\n");
    assert_eq!(read(&format!("{core}/wmem_max")), "4194304\n");
    assert_eq!(read("etc/sysctl.d/00-rhizome.conf"), "net.core.wmem_max = 4194304\n");
}

fn counted_gaps(node: &Node) -> u64 {
    let metrics = String::from_utf8(node.get("/metrics").body).unwrap();
    let count = metrics.lines().find_map(|line| line.strip_prefix("rhizome_misses_total "));
    count.unwrap().parse().unwrap()
}

#[test]
fn unused_rounds_are_gaps_for_clients_and_only_missed_blocks_count_for_the_alert() {
    let mut network = Network::laid_out(5, |layout| {
        (layout.nodes[1].producer, layout.positions) = (true, Some(Positions::Trusted));
        layout.horizon = 512.try_into().unwrap();
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(8));
    })
    .start();
    network.spread([256]);
    network.nodes[4].kill();
    // Neighbours send their inventories about once a second, so the window must last longer than that.
    let spread = |network: &Network, heights: RangeInclusive<u64>| {
        for height in heights {
            network.spread([height * 256]);
            thread::sleep(Duration::from_millis(500));
        }
    };
    spread(&network, 2..=12);
    let steady = &network.nodes[2];
    eventually("the watermark passes", || (steady.block(4 * 256).status == 410).then_some(()));
    let mut stream = steady.stream(None);
    let gaps = std::iter::from_fn(|| stream.entry()).filter(|entry| matches!(entry, Entry::Gap(_)));
    assert_eq!(gaps.take(4).count(), 4);
    // The roster does not say where the chain begins, so the heights below the first block count.
    assert_eq!(counted_gaps(steady), 1);
    assert_eq!(steady.log().matches("undelivered").count(), 1);

    network.nodes[4].start();
    network.nodes[4].await_blocks([12 * 256]);
    spread(&network, 13..=22);
    let returned = &network.nodes[4];
    eventually("the watermark passes", || (returned.block(13 * 256).status == 410).then_some(()));
    assert_eq!(counted_gaps(returned), 1);
}
