//! Faults of real hosts, as an operator sees them.

use std::net::UdpSocket;

use rustix::process::Signal;

use crate::commands::client;
use crate::network::{Network, Node, eventually};

/// The first byte of a probe.
const PROBE: u8 = 1;
const TWIN: &str = "another process runs with the same key";

/// The output of `rhizome status`, whether or not the node is ready.
fn status(node: &Node) -> String {
    String::from_utf8(client(node, &["status"]).output().unwrap().stdout).unwrap()
}

/// Starts a process with `original`'s key at the address, API and data directory of `place`.
fn start_copy(original: &Node, place: &mut Node) {
    let mut command = original.command();
    command.arg(format!("--listen={}", place.address)).arg(format!("--api={}", place.files.api));
    command.arg("--data-dir").arg(&place.files.data_dir);
    place.start_as(&mut command);
}

#[test]
fn two_processes_with_one_key_are_named_and_a_restart_or_a_move_is_not() {
    let (mut network, mut spare) = (Network::ready(3), Network::laid_out(1, |_| {}));
    let (original, elsewhere) = (&mut network.nodes[2], &mut spare.nodes[0]);
    for signal in [Signal::KILL, Signal::TERM] {
        original.end(signal);
        start_copy(original, elsewhere);
        elsewhere.await_ready();
        assert!(elsewhere.get("/v1/status").json()["last_twin_s"].is_null());
        elsewhere.end(signal);
        original.start();
        original.await_ready();
    }
    assert!(!(status(original) + &original.log() + &elsewhere.log()).contains(TWIN));

    start_copy(original, elsewhere);
    for twin in [original, elsewhere] {
        eventually("status and the log name the twin", || {
            (status(twin).contains(&format!("problem  {TWIN}")) && twin.log().contains(TWIN))
                .then_some(())
        });
        let page = String::from_utf8(twin.get("/metrics").body).unwrap();
        let sightings =
            page.lines().find_map(|line| line.strip_prefix("rhizome_twin_sightings_total "));
        assert_ne!(sightings.unwrap(), "0");
    }
    assert!(!status(&network.nodes[0]).contains(TWIN));
}

#[test]
fn offload_can_be_turned_off_and_status_says_so() {
    let network =
        Network::laid_out(2, |layout| layout.nodes[0].settings.offload = Some(false)).start();
    network.spread(1..=2);
    let is_off = |node| status(node).contains("note     segmentation offload is off");
    assert!(is_off(&network.nodes[0]));
    assert_eq!(is_off(&network.nodes[1]), cfg!(not(target_os = "linux")));
}

#[test]
fn status_names_a_node_that_speaks_another_protocol() {
    let mut network = Network::laid_out(2, |_| {});
    let peer = UdpSocket::bind(network.nodes[1].address).unwrap();
    peer.set_read_timeout(Some(crate::network::PATIENCE)).unwrap();
    network.nodes[0].start();
    // The node's own probe, with the next version in its second byte.
    let mut probe = [0; 1500];
    let len = loop {
        let len = peer.recv(&mut probe).unwrap();
        if probe[0] == PROBE {
            break len;
        }
    };
    probe[1] += 1;
    peer.send_to(&probe[..len], network.nodes[0].address).unwrap();
    let problem =
        format!("problem  {} speaks protocol version {}", network.nodes[1].address, probe[1]);
    eventually("status names the node", || {
        status(&network.nodes[0]).contains(&problem).then_some(())
    });
}
