//! A node whose log, or whose service manager, is not being read.

use std::io::{self, BufRead, BufReader, PipeReader, Write};
use std::os::unix::net::UnixDatagram;
use std::process::Command;

use rustix::process::Signal;

use crate::network::{Network, Node, eventually};

/// Gives the command a full pipe for its log.
fn stall(command: &mut Command) -> PipeReader {
    let (reader, mut writer) = io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    command.stderr(writer);
    reader
}

fn dropped_lines(node: &Node) -> u64 {
    let metrics = String::from_utf8(node.get("/metrics").body).unwrap();
    let value = |line: &str| line.strip_prefix("rhizome_log_lines_dropped_total ")?.parse().ok();
    metrics.lines().find_map(value).unwrap()
}

#[test]
fn a_node_whose_log_has_stalled_delivers_answers_and_stops() {
    let mut network = Network::laid_out(3, |_| {});
    let mut readers = Vec::new();
    for node in &mut network.nodes {
        let mut command = node.command();
        readers.push(stall(&mut command));
        node.adopt(command.spawn().unwrap());
        node.await_api();
    }
    network.nodes.iter().for_each(Node::await_ready);
    network.spread(1..=3);
    assert_eq!(dropped_lines(&network.nodes[1]), 0, "the lines wait");
    assert!(network.nodes[1].end(Signal::TERM).success());

    let mut second = network.nodes[0].command();
    readers.push(stall(&mut second));
    let mut second = second.spawn().unwrap();
    assert_eq!(
        eventually("a start that fails ends", || second.try_wait().unwrap()).code(),
        Some(2)
    );
}

#[test]
fn lines_that_find_no_room_are_counted_and_the_log_says_so_when_it_is_read_again() {
    let mut network = Network::laid_out(1, |_| {});
    let node = &mut network.nodes[0];
    let mut command = node.command();
    let reader = stall(&mut command);
    node.adopt(command.spawn().unwrap());
    node.await_api();
    // Each refusal is logged, with this name.
    std::fs::write(&node.files.config, format!("{} = 1", "x".repeat(50_000))).unwrap();
    eventually("lines are dropped", || {
        node.request("POST", "/v1/roster/reload", &[], &[]).assert_error(422, "bad_roster");
        (dropped_lines(node) >= 3).then_some(())
    });
    let dropped = dropped_lines(node);
    let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
    let report = lines.find(|line| line.contains("dropped lines")).unwrap();
    assert!(report.ends_with(&format!("lines={dropped}")), "{report}");
}

#[test]
fn a_service_manager_that_reads_nothing_holds_nothing_up() {
    let mut network = Network::laid_out(1, |_| {});
    let path = network.dir.path().join("notify");
    let _manager = UnixDatagram::bind(&path).unwrap();
    // A sender's own buffer may fill before the manager's queue does.
    let fill = || {
        let sender = UnixDatagram::unbound().unwrap();
        sender.set_nonblocking(true).unwrap();
        (0..).take_while(|_| sender.send_to(b"x", &path).is_ok()).count()
    };
    while fill() > 0 {}
    let node = &mut network.nodes[0];
    node.start_as(node.command().env("NOTIFY_SOCKET", &path));
    network.spread([1]);
    assert!(network.nodes[0].end(Signal::TERM).success());
}
