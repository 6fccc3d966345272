//! What an operator sees of a node: metrics and the files that use them, status, and systemd.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixDatagram;
use std::thread;
use std::time::{Duration, Instant};

use rhizome_mesh::{Mesh, Ristretto, Time};
use rhizome_node::{Config, Schedule, Settings};
use rustix::process::Signal;

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::membership::{laid_out, reload, roster, start_with};
use crate::network::{Network, Node, PATIENCE, block, eventually, rhizome};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana.json");
const GUIDE: &str = include_str!("../../../../docs/operating.md");

/// Each series, with its labels as they are written.
pub fn scrape(node: &Node) -> BTreeMap<String, f64> {
    let page = String::from_utf8(node.get("/metrics").body).unwrap();
    let samples = page.lines().filter(|line| !line.starts_with('#'));
    let samples = samples.map(|line| line.rsplit_once(' ').unwrap());
    samples.map(|(series, value)| (series.to_owned(), value.parse().unwrap())).collect()
}

#[test]
fn metrics_count_what_happened() {
    let network = Network::ready(2);
    network.spread(1..=3);
    let [producer, relay] = [0, 1].map(|at| {
        eventually("three blocks are timed", || {
            Some(scrape(&network.nodes[at]))
                .filter(|it| it["rhizome_delivery_seconds_count"] == 3.0)
        })
    });
    assert_eq!(producer["rhizome_signing_seconds_count"], 3.0);
    assert_eq!(relay["rhizome_signing_seconds_count"], 0.0);
    assert!(relay["process_cpu_seconds_total"] > 0.0);
    assert!((1e6..1e9).contains(&relay["process_resident_memory_bytes"]));
    assert!(relay["rhizome_delivery_seconds_sum"] > 0.0);
    assert!(relay[r#"rhizome_received_bytes_total{kind="innovative"}"#] > 600_000.0);
    assert!(relay[r#"rhizome_received_bytes_total{kind="manifest"}"#] > 0.0);
    assert!(
        relay["rhizome_checks_total"] > 0.0 && relay["rhizome_worker_busy_seconds_total"] > 0.0
    );
}

#[test]
fn every_series_has_help_and_a_type() {
    let network = Network::ready(2);
    let page = String::from_utf8(network.nodes[0].get("/metrics").body).unwrap();
    for series in scrape(&network.nodes[0]).keys() {
        let name = series.split('{').next().unwrap();
        let parts = ["_bucket", "_sum", "_count"];
        let name = parts.iter().find_map(|part| name.strip_suffix(part)).unwrap_or(name);
        for comment in ["HELP", "TYPE"] {
            assert!(page.contains(&format!("# {comment} {name} ")), "{name} has no {comment}");
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn datagrams_that_find_the_socket_full_are_counted() {
    let mut network = Network::laid_out(2, |_| {});
    let node = &mut network.nodes[0];
    node.start();
    assert_eq!(scrape(node)["rhizome_socket_drops_total"], 0.0);
    node.signal(Signal::STOP);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    (0..1000).for_each(|_| drop(socket.send_to(&[0; 60_000], node.address)));
    node.signal(Signal::CONT);
    assert!(scrape(node)["rhizome_socket_drops_total"] > 0.0);
}

#[cfg(target_os = "linux")]
#[test]
fn the_dashboard_the_alerts_and_the_guide_name_only_series_that_a_node_has() {
    let mut network = Network::ready(4);
    network.nodes[3].kill();
    let series = eventually("a witness is missed", || {
        let has_absent = |series: &String| series.starts_with("rhizome_witness_absent");
        Some(scrape(&network.nodes[0])).filter(|series| series.keys().any(has_absent))
    });
    serde_json::from_str::<serde_json::Value>(DASHBOARD).unwrap();
    for text in [ALERTS, &DASHBOARD.replace("\\\"", "\""), GUIDE] {
        let mentions: Vec<_> = text.match_indices("rhizome_").map(|(at, _)| &text[at..]).collect();
        assert!(!mentions.is_empty());
        for mention in mentions {
            let end = mention.find(|it: char| !it.is_ascii_lowercase() && it != '_').unwrap();
            let (name, rest) = mention.split_at(end);
            let labels = rest.strip_prefix('{').map_or("", |rest| rest.split('}').next().unwrap());
            let exact = || labels.split(',').map(str::trim).filter(|label| label.contains("=\""));
            let is_it = |known: &String| {
                known.split('{').next() == Some(name) && exact().all(|label| known.contains(label))
            };
            assert!(series.keys().any(is_it), "a node has no {name}{{{labels}}}");
        }
    }
    for alert in ALERTS.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(GUIDE.contains(&format!("`{alert}`")), "the guide does not explain {alert}");
    }
}

/// Keeps a node's links up and sends its inventories, but reads no frame, until `is_over`.
fn play_deaf(node: &Node, is_over: impl Fn() -> bool) {
    let config = Config::load(&node.files.config).unwrap().for_transport().for_mesh();
    let (socket, began) = (UdpSocket::bind(node.address).unwrap(), Instant::now());
    socket.set_read_timeout(Some(Duration::from_millis(5))).unwrap();
    let mut mesh = Mesh::<Ristretto>::new(Time::ZERO, config, Default::default(), [1; 32]).unwrap();
    let (mut datagram, mut out) = ([0; 2000], Vec::new());
    while !is_over() {
        let now = Time::ZERO + began.elapsed();
        if let Ok((len, from)) = socket.recv_from(&mut datagram) {
            mesh.open(now, from, &mut datagram[..len]);
        }
        mesh.handle_timeout(now);
        while let Some(transmit) = mesh.poll_transmit(now, &mut out) {
            for datagram in out.chunks(transmit.segment_size) {
                let _ = socket.send_to(datagram, transmit.to);
            }
        }
    }
}

#[test]
fn status_names_the_neighbour_to_blame() {
    let mut network =
        Network::laid_out(2, |layout| layout.nodes[0].settings.publish_copies = Some(0));
    network.nodes[0].start();
    let [producer, deaf] = &network.nodes[..] else { unreachable!() };
    let (mut heights, blamed) = (1.., format!("problem  neighbour {} is late", deaf.address));
    thread::scope(|scope| {
        let blaming = scope.spawn(|| {
            eventually("the producer blames its neighbour", || {
                producer.publish(heights.next()?, b"unwanted");
                thread::sleep(Duration::from_millis(300));
                let status = client(producer, &["status"]).output().unwrap().stdout;
                String::from_utf8(status).unwrap().contains(&blamed).then_some(())
            })
        });
        play_deaf(deaf, || blaming.is_finished());
    });
}

#[test]
fn status_says_that_the_roster_refuses_what_neighbours_send() {
    let (mut network, members) = laid_out(3, |layout| {
        layout.nodes[1].producer = true;
        // Its only neighbour is going to refuse its blocks.
        layout.nodes[0].settings.publish_copies = Some(0);
    });
    let [producer, _, stale] = &mut network.nodes[..] else { unreachable!() };
    let current = roster(Schedule::Any, &members, &[0, 2]);
    start_with(producer, &current);
    start_with(stale, &current);
    let status = |node: &Node| {
        String::from_utf8(client(node, &["status"]).output().unwrap().stdout).unwrap()
    };
    eventually("it is healthy", || {
        status(stale).contains("state    ready and healthy").then_some(())
    });
    assert_eq!(producer.publish(1, &block(1)).status, 202);
    stale.await_blocks([1]);

    // This roster gives every height to a producer that is not running.
    let mut wrong = members.clone();
    wrong[0].last_height = Some(1);
    reload(stale, &roster(Schedule::Any, &wrong, &[0, 1, 2]));
    assert_eq!(producer.publish(2, b"unwanted").status, 202);
    eventually("it says why", || status(stale).contains("its roster does not allow").then_some(()));
}

#[test]
fn config_check_prints_the_effective_settings_and_warns() {
    let network = Network::laid_out(2, |layout| layout.nodes[0].settings.retain_blocks = Some(8));
    let node = &network.nodes[0];
    fs::set_permissions(
        node.files.config.with_file_name("node.key"),
        Permissions::from_mode(0o644),
    )
    .unwrap();
    let mut check = rhizome(["config", "check", "--uplink-mbit", "900", "--config"]);
    check.arg(&node.files.config).env("RHIZOME_DOWNLINK_MBIT", "800");
    let settings: Settings = toml::from_str(&text(&mut check)).unwrap();
    assert_eq!(
        (settings.uplink_mbit, settings.downlink_mbit, settings.retain_blocks, settings.listen),
        (Some(900), Some(800), Some(8), Some(node.address))
    );

    let warnings = String::from_utf8(check.output().unwrap().stderr).unwrap();
    assert!(warnings.contains("chmod o=") && warnings.contains("`retain_blocks`"), "{warnings}");
    let limit = |name| {
        fs::read_to_string(format!("/proc/sys/net/core/{name}")).ok()?.trim().parse::<u32>().ok()
    };
    if let Some(limit) = limit("rmem_max").min(limit("wmem_max")) {
        assert_eq!(warnings.contains("raise `net.core.rmem_max`"), limit < 4 << 20);
    }
    assert_refused(check.args(["--api", "192.0.2.1:7400"]), "`api_token_file` is needed");
}

#[test]
fn a_service_manager_hears_that_the_node_has_started_is_ready_and_stops() {
    let mut network = Network::laid_out(2, |_| {});
    let path = network.dir.path().join("notify");
    let manager = UnixDatagram::bind(&path).unwrap();
    manager.set_read_timeout(Some(PATIENCE)).unwrap();
    let hear = |expected: &str| {
        eventually(expected, || {
            let mut message = [0; 1024];
            let len = manager.recv(&mut message).unwrap();
            String::from_utf8_lossy(&message[..len]).contains(expected).then_some(())
        })
    };
    let mut command = network.nodes[0].command();
    network.nodes[0].start_as(command.env("NOTIFY_SOCKET", &path));
    hear("READY=1");
    hear("STATUS=not ready: no neighbours yet\nWATCHDOG=1");
    network.nodes[1].start();
    hear("STATUS=ready");
    network.nodes[0].signal(Signal::TERM);
    hear("STOPPING=1");
}

#[test]
fn completions_know_the_commands_and_their_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let script = text(&mut rhizome(["completions", shell]));
        assert!(script.contains("reload") && script.contains("uplink-mbit"));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_service_manager_with_an_abstract_socket_hears_of_the_start() {
    use std::os::linux::net::SocketAddrExt;
    let (mut network, name) = (Network::laid_out(1, |_| {}), rand::random::<u64>().to_string());
    let address = std::os::unix::net::SocketAddr::from_abstract_name(&name).unwrap();
    let (manager, mut message) = (UnixDatagram::bind_addr(&address).unwrap(), [0; 1024]);
    manager.set_read_timeout(Some(PATIENCE)).unwrap();
    let node = &mut network.nodes[0];
    node.start_as(node.command().env("NOTIFY_SOCKET", format!("@{name}")));
    manager.recv(&mut message).unwrap();
    assert!(message.starts_with(b"READY=1"));
}

#[test]
fn a_block_whose_header_waited_for_a_frozen_node_counts_as_late() {
    let network = Network::ready(5);
    let node = &network.nodes[4];
    network.spread([1]);
    node.signal(rustix::process::Signal::STOP);
    assert_eq!(network.nodes[0].publish(2, &block(2)).status, 201);
    // Its links outlast this.
    std::thread::sleep(std::time::Duration::from_millis(1600));
    node.signal(rustix::process::Signal::CONT);
    node.await_blocks([2]);
    eventually("the status has a late block", || {
        (node.get("/v1/status").json()["delivery_ms"][0].as_u64()? > 1500).then_some(())
    });
}
