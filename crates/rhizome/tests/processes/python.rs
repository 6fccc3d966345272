//! The example client in Python.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::{fs, thread};

use rhizome_node::BlockHash;

use crate::commands::text;
use crate::network::{Network, Node, PATIENCE, block, eventually, noise};

fn client(node: &Node) -> Command {
    client_at(&node.files.api.to_string())
}

pub fn client_at(address: &str) -> Command {
    let mut command = Command::new("python3");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/client.py"));
    command.arg(address);
    command
}

/// Runs a script that may import the client, with the nodes' API addresses as its arguments.
pub fn script(source: &str, network: &Network) -> Command {
    let mut command = Command::new("python3");
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples"));
    command.args(["-B", "-c", source]);
    command.args(network.nodes.iter().map(|node| node.files.api.to_string()));
    command
}

pub fn lacks_python() -> bool {
    let found = Command::new("python3").arg("--version").output();
    let lacks = !found.is_ok_and(|output| output.status.success());
    if lacks {
        // The test harness would swallow a `println!`.
        writeln!(std::io::stderr(), "skipping the Python client: no python3").unwrap();
    }
    lacks
}

/// It would wait for its node for ever, so it must not outlive the test.
pub struct Follower(Child, Receiver<String>);

impl Follower {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let (sender, lines) = mpsc::channel();
        let output = BufReader::new(child.stdout.take().unwrap());
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self(child, lines)
    }

    pub fn lines(&self, count: usize) -> Vec<String> {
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
    if lacks_python() {
        return;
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
fn the_python_client_syncs_a_file_after_it_has_written_it() {
    run_with_client(
        "
import os, pathlib
synced, fsync = [], os.fsync
os.fsync = lambda file: (synced.append(os.fstat(file).st_size), fsync(file))
client.save(pathlib.Path(sys.argv[2]) / '1', b'a small block')
assert synced[0] == 13, f'{synced[0]} bytes were synced'
",
    );
}

#[test]
fn the_python_client_saves_or_reports_each_height_once_after_its_cursor_has_become_too_old() {
    assert_tells_of_each_height_once("follow", "saved", |height| height.to_string());
}

#[test]
fn the_python_archive_keeps_or_reports_each_height_once_after_its_cursor_has_become_too_old() {
    let name = |height| format!("{height}-{}", BlockHash::of(&noise(height, 100)));
    assert_tells_of_each_height_once("archive", "archived", name);
}

fn assert_tells_of_each_height_once(command: &str, verb: &str, file_name: impl Fn(u64) -> String) {
    // A producer's log has three records for each block, and keeps 4,096.
    const LAST: u64 = 1600;
    if lacks_python() {
        return;
    }
    let network = Network::laid_out(1, |layout| {
        let settings = &mut layout.nodes[0].settings;
        (settings.publish_copies, settings.retain_blocks) = (Some(0), Some(8));
    });
    let network = network.start();
    let (node, saved) = (&network.nodes[0], network.dir.path().join("saved"));
    let publish = |height| assert_eq!(node.publish(height, &noise(height, 100)).status, 202);
    publish(1);
    let follower = Follower::start(client(node).arg(command).arg(&saved));
    assert_eq!(follower.lines(1), [format!("{verb} 1")]);
    eventually("the cursor is saved", || saved.join("cursor").exists().then_some(()));
    drop(follower);
    (2..=LAST).for_each(publish);
    let cursor = fs::read_to_string(saved.join("cursor")).unwrap();
    node.get(&format!("/v1/deliveries?after={cursor}")).assert_error(410, "cursor_too_old");

    let follower = Follower::start(client(node).arg(command).arg(&saved));
    let mut told = Vec::new();
    while (told.len() as u64) < LAST - 1 {
        let line = follower.1.recv_timeout(PATIENCE).expect("some heights are never mentioned");
        let ends = Vec::from_iter(line.split([' ', '-']).filter_map(|end| end.parse::<u64>().ok()));
        told.extend(ends[0]..=ends[ends.len() - 1]);
    }
    told.sort_unstable();
    assert_eq!(told, Vec::from_iter(2..=LAST));
    let proof = format!("/v1/blocks/{LAST}/proof?hash={}", BlockHash::of(&noise(LAST, 100)));
    let proof = if command == "archive" { node.get(&proof).body } else { Vec::new() };
    assert_eq!(fs::read(saved.join(file_name(LAST))).unwrap(), [proof, noise(LAST, 100)].concat());
}

#[test]
fn the_python_client_gives_up_publishing_and_says_why() {
    if lacks_python() {
        return;
    }
    let mut network = Network::laid_out(3, |_| {});
    let file = network.dir.path().join("block");
    fs::write(&file, block(1)).unwrap();
    let mut publish = client(&network.nodes[0]);
    publish.args(["publish", "--patience", "1", "1"]).arg(&file);
    let mut assert_gives_up = |because| {
        let output = publish.output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        let error = said.lines().last().unwrap();
        assert!(!output.status.success() && error.contains(because), "{said}");
    };
    assert_gives_up("refused");
    network.nodes[0].start();
    assert_gives_up("not_ready");
}

/// Runs a script in which `client` is the example, and `sys.argv[2]` an empty directory.
pub fn run_with_client(script: &str) {
    if lacks_python() {
        return;
    }
    let script = format!("import sys\nsys.path.insert(0, sys.argv[1])\nimport client\n{script}");
    let (dir, mut python) = (tempfile::tempdir().unwrap(), Command::new("python3"));
    python.args(["-B", "-c", &script, concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples")]);
    let output = python.arg(dir.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn the_python_client_asks_again_for_a_block_whose_answer_is_cut_within_its_headers() {
    run_with_client(
        r"
import socket, threading
server, name = socket.create_server(('127.0.0.1', 0)), client.block_hash(b'block').encode()
whole = b'HTTP/1.1 200 OK\r\nrhizome-block: 1-%s\r\ncontent-length: 5\r\n\r\nblock' % name
def serve():
    for answer in whole[:17], whole:
        with server.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(answer)
threading.Thread(target=serve, daemon=True).start()
assert client.Node('127.0.0.1:%d' % server.getsockname()[1], patience=20).block(1) == b'block'
",
    );
}

#[test]
fn the_python_client_reports_what_the_log_has_forgotten_before_its_first_event() {
    run_with_client(
        "
import itertools, pathlib
class Node:
    def deliveries(self, cursor):
        yield 'gap', {'from': 6, 'to': 8, 'cursor': 'a'}
        yield 'delivered', {'height': 9, 'hash': '09', 'cursor': 'b'}
    last_pruned = lambda self: 8
    block = lambda self, height, final: b'block'
lines = sorted(itertools.islice(client.follow(Node(), pathlib.Path(sys.argv[2])), 2))
assert lines == ['missed 1-8', 'saved 9'], lines
",
    );
}

#[test]
fn the_python_client_follows_on_when_its_node_has_lost_a_block_that_it_had_just_delivered() {
    run_with_client(
        "
import pathlib
heights = iter([1, 2])
class Node:
    deliveries = lambda self, cursor: [('delivered', {'height': next(heights), 'hash': '01', 'cursor': 'a'})]
    last_pruned = lambda self: 0
    def block(self, height, final):
        if height == 1:
            raise client.Refused({'error': 'not_found', 'message': 'no such block'})
        return b'block'
assert next(client.follow(Node(), pathlib.Path(sys.argv[2]))) == 'saved 2'
",
    );
}

/// A node whose `GET`s of these paths get these refusals, and whose other reads succeed. It has no patience.
const REFUSING_NODE: &str = "
import io
class Node(client.Node):
    heights, refusals = iter([1, 2]), {}
    deliveries = lambda self, cursor: [('delivered', {'height': next(self.heights), 'hash': 'a' * 64, 'cursor': '1-1'})]
    serve_archive = is_pruned = last_pruned = lambda self, *_: 0
    status = lambda self: {'seq': 2}
    def _ask(self, method, path, **options):
        return super()._ask(method, path, **options) if path in self.refusals else b'bytes'
    def _send(self, method, path, *_):
        status, error = self.refusals[path]
        answer = io.BytesIO(client.json.dumps({'error': error, 'message': ''}).encode())
        answer.status = status
        return answer
";

#[test]
fn so_it_does_if_the_others_have_pruned_that_block() {
    for refusal in ["424, 'forgotten'", "503, 'not_here'"] {
        run_with_client(&format!(
            "{REFUSING_NODE}
Node.refusals['/v1/blocks/1'] = {refusal}
assert next(client.follow(Node('127.0.0.1:1', patience=0), client.Path(sys.argv[2]))) == 'saved 2'
"
        ));
    }
}

#[test]
fn the_python_archive_goes_on_if_a_block_is_pruned_before_its_proof_is_read() {
    run_with_client(&format!(
        "{REFUSING_NODE}
Node.refusals['/v1/blocks/1/proof?hash=' + 'a' * 64] = 503, 'not_here'
archive = client.archive(Node('127.0.0.1:1', patience=0), client.Path(sys.argv[2]))
assert [next(archive), next(archive)] == ['missed 1-1', 'archived 2']
"
    ));
}

#[test]
fn the_python_client_publishes_again_wherever_the_answer_is_cut() {
    run_with_client(
        r#"
import socket, threading
client.RETRY_SECONDS = 0
def answer(status, body):
    return b'HTTP/1.1 %s\r\ncontent-length: %d\r\n\r\n%s' % (status, len(body), body)
published = {'height': 1, 'hash': client.block_hash(b'the block')}
created = answer(b'201 Created', client.json.dumps(published).encode())
busy = answer(b'503 Service Unavailable', b'{"error": "busy", "message": ""}')
cuts = lambda *wholes: [whole[:end] for whole in wholes for end in range(len(whole))]
server = socket.create_server(('127.0.0.1', 0))
def read_until(connection, end):
    request = b''
    while not request.endswith(end):
        request += connection.recv(4096) or sys.exit('the client has hung up')
    return request
def introduce(connection):
    request = read_until(connection, b'\r\n\r\n').decode()
    challenge = client.re.match(r'GET /v1/identity\?challenge=(\w+)', request)[1]
    node = {'key': 'k', 'client': '%s:%d' % connection.getpeername(), 'server': '%s:%d' % server.getsockname()}
    node.update(proof=client.sign('token', 'proof', challenge, *node.values()), token_file=None)
    return answer(b'200 OK', client.json.dumps(node).encode())
def serve():
    for end in range(999):
        with server.accept()[0] as connection:
            whole = introduce(connection)
            connection.sendall(whole[:end])
        if end == len(whole) - 1:
            break
    for cut in cuts(busy):
        with server.accept()[0] as connection:
            introduce(connection)
            connection.sendall(cut)
    while left:
        with server.accept()[0] as connection:
            connection.sendall(introduce(connection))
            assert b'Bearer token' in read_until(connection, b'the block')
            connection.sendall(left.pop(0))
left = [*cuts(created, busy), created]
threading.Thread(target=serve, daemon=True).start()
node = client.Node('127.0.0.1:%d' % server.getsockname()[1], 'token', patience=60)
assert node.publish(1, b'the block') == published and not left
"#,
    );
}

#[test]
fn the_python_client_resumes_from_the_start_of_the_log_after_a_stream_without_events() {
    run_with_client(
        r#"
import io
streams, asked = [b'', b'event: gap\ndata: {"cursor": "1-1"}\n\n'], []
node = client.Node('127.0.0.1:1')
node._ask = lambda method, path, then: asked.append(path) or io.BytesIO(streams.pop(0))
next(node.deliveries())
assert asked == ['/v1/deliveries?after=', '/v1/deliveries?after=0-0'], asked
"#,
    );
}

#[test]
fn the_python_clients_own_blake3_agrees_at_every_kind_of_length() {
    let lengths = [0, 1, 64, 65, 1023, 1024, 1025, 2048, 2049, 3072, 5121, 7168, 200_000];
    let bytes = Vec::from_iter((0..200_000).map(|index| (index % 251) as u8));
    let cases = lengths.map(|len| (len, BlockHash::of(&bytes[..len]).to_string()));
    run_with_client(&format!(
        "
for length, hash in {cases:?}:
    assert client.plain_blake3(bytes(index % 251 for index in range(length))) == hash, length
"
    ));
}

#[test]
fn the_python_archive_keeps_a_block_that_is_served_below_the_oldest_height() {
    run_with_client(
        "
import pathlib
class Node(client.Node):
    def deliveries(self, cursor):
        yield 'delivered', {'height': 3, 'hash': 'a' * 64, 'cursor': '1-1'}
    serve_archive = lambda self, load: None
    status = lambda self: {'oldest_height': 9, 'seq': 2}
    is_pruned = lambda self, height: height != 3
    block = proof = lambda self, height, hash, **_: b'bytes'
line = next(client.archive(Node('127.0.0.1:1'), pathlib.Path(sys.argv[2])))
assert line == 'archived 3', line
",
    );
}

#[test]
fn the_python_client_follows_and_archives_without_its_own_slow_blake3() {
    let network = Network::ready(1);
    network.spread([1]);
    let (address, hash) = (network.nodes[0].files.api, BlockHash::of(&block(1)));
    run_with_client(&format!(
        "
plain, lengths = client.plain_blake3, []
client.blake3, client.plain_blake3 = None, lambda data: lengths.append(len(data)) or plain(data)
node, path = client.Node('{address}', patience=60), client.Path(sys.argv[2])
assert next(client.follow(node, path / 'saved')) == 'saved 1'
assert list(client.Archive(path / 'kept').take_delivered(node, 1, '{hash}')) == ['archived 1']
block = (path / 'saved' / '1').read_bytes()
assert plain(block) == '{hash}' and len(block) not in lengths, lengths
assert node.block(1, '{hash}') == block and len(block) in lengths, 'the hash that the caller gave is not checked'
"
    ));
}

#[test]
fn the_python_archive_reports_no_height_as_missed_that_it_goes_on_to_keep() {
    run_with_client(
        "
class Node(client.Node):
    # While block 1 is fetched, the watermark passes block 2, which the node still serves.
    seq = 1
    def deliveries(self, cursor):
        for height in 1, 2:
            yield 'delivered', {'height': height, 'hash': 'a' * 64, 'cursor': f'{height}-1'}
    def block(self, height, hash, **_):
        self.seq = 3
        return b'bytes'
    proof = block
    serve_archive = is_pruned = lambda self, _: False
    status = lambda self: {'first_height': 1, 'seq': self.seq}
    last_pruned = lambda self: self.seq - 1
lines = list(client.itertools.islice(client.archive(Node('127.0.0.1:1'), client.Path(sys.argv[2])), 2))
assert lines == ['archived 1', 'archived 2'], lines
",
    );
}
