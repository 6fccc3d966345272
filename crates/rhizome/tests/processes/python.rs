//! The example client in Python.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::{fs, thread};

use crate::commands::text;
use crate::network::{Network, Node, PATIENCE, block};

fn client(node: &Node) -> Command {
    let mut command = Command::new("python3");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/client.py"));
    command.arg(node.files.api.to_string());
    command
}

/// It would wait for its node for ever, so it must not outlive the test.
struct Follower(Child, Receiver<String>);

impl Follower {
    fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let (sender, lines) = mpsc::channel();
        let output = BufReader::new(child.stdout.take().unwrap());
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self(child, lines)
    }

    fn lines(&self, count: usize) -> Vec<String> {
        let mut lines: Vec<_> =
            (0..count).map(|_| self.1.recv_timeout(PATIENCE).unwrap()).collect();
        lines.sort();
        lines
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn the_python_client_misses_and_repeats_nothing_whoever_restarts() {
    if !Command::new("python3").arg("--version").output().is_ok_and(|it| it.status.success()) {
        // The test harness would swallow a `println!`.
        return writeln!(std::io::stderr(), "skipping the Python client: no python3").unwrap();
    }
    let mut network = Network::ready(3);
    let (file, saved) = (network.dir.path().join("block"), network.dir.path().join("saved"));
    let follow = |node: &Node| Follower::start(client(node).arg("follow").arg(&saved));
    let follower = follow(&network.nodes[2]);
    fs::write(&file, block(1)).unwrap();
    assert!(text(client(&network.nodes[0]).args(["publish", "1"]).arg(&file)).contains("200000"));
    assert_eq!(follower.lines(1), ["saved 1"]);

    // With its file gone, only the cursor keeps the block from being saved again.
    fs::remove_file(saved.join("1")).unwrap();
    network.nodes[2].kill();
    network.spread(2..=3);
    network.nodes[2].start();
    assert_eq!(follower.lines(2), ["saved 2", "saved 3"]);

    drop(follower);
    network.spread([4]);
    let follower = follow(&network.nodes[2]);
    assert_eq!(follower.lines(1), ["saved 4"]);

    // A wiped disk refuses the cursor, and the client falls back on what it has.
    network.nodes[2].kill();
    fs::remove_dir_all(&network.nodes[2].files.data_dir).unwrap();
    network.spread([5]);
    network.nodes[2].start();
    assert_eq!(follower.lines(2), ["saved 1", "saved 5"]);
    assert!(
        (1..=5).all(|height| fs::read(saved.join(height.to_string())).unwrap() == block(height))
    );
}

#[test]
#[should_panic(expected = "0 bytes were synced")]
fn the_python_client_syncs_a_file_after_it_has_written_it() {
    let script = "
import os, pathlib, sys
sys.path.insert(0, sys.argv[1])
import client
synced, fsync = [], os.fsync
os.fsync = lambda file: (synced.append(os.fstat(file).st_size), fsync(file))
client.save(pathlib.Path(sys.argv[2]) / '1', b'a small block')
assert synced[0] == 13, f'{synced[0]} bytes were synced'
";
    let (dir, mut python) = (tempfile::tempdir().unwrap(), Command::new("python3"));
    python.args(["-B", "-c", script, concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples")]);
    let Ok(output) = python.arg(dir.path()).output() else { return };
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
