//! A producer whose blocks are signed by `rhizome signer`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use rhizome_node::{
    Block, BlockHash, Format, Header, Height, Identity, Member, Roster, Schedule, SignError,
    Signer, SignerKey, SocketSigner, write_key_file,
};
use rustix::process::{Pid, Signal, kill_process};

use crate::bad_input::assert_refused;
use crate::commands::text;
use crate::membership::{laid_out, reload, reload_disowning, roster, start_with};
use crate::network::{Network, Node, block, edit, eventually, noise, rhizome};
use crate::plain_answers::pipe;
use crate::streaming::{Upload, assert_clean};

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The files of a signer, with two keys.
struct Home(PathBuf);

impl Home {
    fn new(producer: &Node) -> Self {
        let home = Self(producer.files.config.with_file_name(""));
        for number in [1, 2] {
            write_key_file(&home.0.join(number.to_string()), &key(number)).unwrap();
        }
        text(&mut home.command(&["--init", "0"]));
        home
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = rhizome(["signer", "--roster", "roster.toml", "--record", "record"]);
        command.args(args).current_dir(&self.0);
        command
    }

    fn start(&self, socket: &str, keys: &[&str]) -> Running {
        let mut command = self.command(&["--listen", &format!("unix:{socket}")]);
        command.args(keys.iter().flat_map(|key| ["--key", key])).stderr(Stdio::null());
        let running = Running(command.spawn().unwrap());
        eventually("the signer listens", || UnixStream::connect(self.0.join(socket)).ok());
        running
    }
}

fn key(number: u8) -> Identity {
    Identity::from_secret([number; 32])
}

fn from(first_height: u64, number: u8) -> SignerKey {
    SignerKey { key: key(number).key(), first_height }
}

fn with_signers(members: &[Member], signers: &[SignerKey]) -> Roster {
    let mut members = members.to_vec();
    members[0].signers = signers.to_vec();
    roster(Schedule::Any, &members, &Vec::from_iter(0..members.len()))
}

/// Ready nodes, whose producer has the first key sign from `first_height`, at the socket `signer`.
fn started(nodes: usize, first_height: u64) -> (Network, Vec<Member>, Home) {
    let (mut network, members) = laid_out(nodes, |layout| {
        layout.nodes[0].settings.signer = "unix:signer".parse().ok();
    });
    let first = with_signers(&members, &[from(first_height, 1)]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &first));
    network.nodes.iter().for_each(Node::await_ready);
    let home = Home::new(&network.nodes[0]);
    (network, members, home)
}

fn header(node: &Node, height: u64) -> Header {
    let proof =
        node.get(&format!("/v1/blocks/{height}/proof?hash={}", BlockHash::of(&block(height))));
    Block::from_parts(&proof.body, block(height).into()).unwrap().header.fields().clone()
}

#[test]
fn a_running_producer_goes_from_its_key_file_to_one_key_and_the_next_and_all_its_blocks_stay_valid()
{
    let (mut network, members, home) = started(4, 2);
    network.spread([1]);
    let signer = home.start("signer", &["1"]);
    network.spread([2]);
    let put = |node: &Node, first_height| {
        let next = with_signers(&members, &[from(2, 1), from(first_height, 2)]);
        node.request("PUT", "/v1/roster", &[], next.to_toml().as_bytes())
    };
    for node in &network.nodes {
        assert_eq!(put(node, 4).json()["other_witnesses"], false);
    }
    network.spread([3]);
    put(&network.nodes[1], 3).assert_error(422, "disowning");
    let refusal = network.nodes[0].put(4, &block(9)).assert_error(503, "signer");
    assert!(refusal.to_string().contains(&key(2).key().to_string()), "{refusal}");
    drop(signer);
    let _signer = home.start("signer", &["1", "2"]);
    network.spread([4]);

    let newcomer = &mut network.nodes[3];
    newcomer.kill();
    fs::remove_dir_all(&newcomer.files.data_dir).unwrap();
    start_with(newcomer, &with_signers(&members, &[from(2, 1), from(4, 2)]));
    newcomer.await_blocks(1..=4);
    let [first, second] = [1, 2].map(|number| Some(key(number).key()));
    assert_eq!(
        [1, 2, 3, 4].map(|height| header(newcomer, height).signer),
        [None, first, first, second]
    );
    let longest_note = format!("/v1/blocks/5?note={}", "ab".repeat(Header::MAX_NOTE));
    assert_eq!(network.nodes[0].request("PUT", &longest_note, &[], &block(5)).status, 201);
}

#[test]
fn a_block_under_a_key_that_has_been_replaced_gets_a_final_answer() {
    let (network, members, home) = started(4, 1);
    let _signer = home.start("signer", &["1", "2"]);
    network.spread([1]);
    let (producer, next) = (&network.nodes[0], with_signers(&members, &[from(1, 1), from(2, 2)]));
    network.nodes[1..].iter().for_each(|node| drop(reload(node, &next)));
    assert_eq!(producer.request("PUT", "/v1/blocks/2?confirm=false", &[], &block(2)).status, 202);
    reload_disowning(producer, &next);
    producer.publish(2, &block(2)).assert_error(410, "too_old");
    network.spread([3]);
}

#[test]
fn a_stream_that_is_repeated_after_a_cured_leap_takes_one_height() {
    let (mut network, members, home) = started(4, 1);
    let _signer = home.start("signer", &["1", "2"]);
    leap_and_cure(&mut network, &members);
    let [first, second] = [(); 2].map(|()| pipe(&network.nodes[0], &block(99)));
    assert_eq!(first, second);
}

#[test]
fn a_new_signers_key_cures_a_wrong_leap() {
    let (mut network, members, home) = started(4, 1);
    let _signer = home.start("signer", &["1", "2"]);
    leap_and_cure(&mut network, &members);
    network.nodes[0].kill();
    network.nodes[0].start();
    network.spread([3]);
    network
        .nodes
        .iter()
        .for_each(|node| assert_eq!(node.get("/v1/status").json()["newest_height"], 3));
}

#[test]
fn so_it_does_if_the_producer_has_restarted_since_the_leap() {
    let (mut network, members, home) = started(4, 1);
    let _signer = home.start("signer", &["1", "2"]);
    network.spread([1, 1_000_000]);
    network.nodes[0].kill();
    network.nodes[0].start();
    network.nodes[0].await_ready();
    let next = with_signers(&members, &[from(1, 1), from(2, 2)]);
    network.nodes.iter().for_each(|node| drop(reload_disowning(node, &next)));
    network.spread([2]);
    network.nodes[0].put(5_000_000, b"leap").assert_error(422, "leap");
}

#[test]
fn a_restart_after_a_cured_leap_still_guards_the_unconfirmed_blocks() {
    let (mut network, members, home) = started(4, 1);
    let _signer = home.start("signer", &["1", "2"]);
    network.spread([1]);
    let leap = network.nodes[0].request("PUT", "/v1/blocks/5000000?leap=true", &[], b"leap");
    assert_eq!(leap.status, 201);
    eventually("the leap is noted as confirmed", || {
        let mark = fs::read(network.nodes[0].files.data_dir.join("confirmed")).ok()?;
        mark.starts_with(&5_000_000_u64.to_le_bytes()).then_some(())
    });
    let next = with_signers(&members, &[from(1, 1), from(2, 2)]);
    network.nodes.iter().for_each(|node| drop(reload_disowning(node, &next)));
    network.nodes[1..].iter_mut().for_each(Node::kill);
    let producer = &mut network.nodes[0];
    eventually("the producer accepts a block", || {
        let answer = producer.request("PUT", "/v1/blocks/2?confirm=false", &[], &block(2));
        (answer.status == 202).then_some(())
    });
    producer.await_blocks([2]);
    producer.kill();
    producer.start();
    eventually("the producer guards that block", || {
        producer.get("/v1/status").json()["unconfirmed_blocks"].as_u64().filter(|&count| count > 0)
    });
}

#[test]
fn neither_the_nodes_own_key_nor_an_unlisted_one_gets_a_block_delivered() {
    for signers in [vec![], vec![from(1, 2)]] {
        let (mut network, members, home) = started(2, 1);
        let _signer = home.start("signer", &["2"]);
        let [thief, relay] = &mut network.nodes[..] else { unreachable!() };
        thief.kill();
        start_with(thief, &with_signers(&members, &signers));
        eventually("the thief signs", || {
            let answer = thief.request("PUT", "/v1/blocks/1?confirm=false", &[], &block(1));
            (answer.status == 202).then_some(())
        });
        eventually("the relay refuses the header", || {
            relay.get("/v1/status").json()["last_foreign_header_s"].as_u64()
        });
        assert_ne!(relay.block(1).status, 200);
        assert_eq!(relay.get("/v1/status").json()["seq"], 0);
    }
}

#[test]
fn an_absent_or_frozen_signer_gives_503_and_holds_up_nothing_else() {
    let (network, _, home) = started(3, 2);
    network.spread([1]);
    let producer = &network.nodes[0];
    let assert_fails = |bytes: &[u8], because: &str| {
        let refusal = producer.put(2, bytes).assert_error(503, "signer");
        let status = producer.get("/v1/status").json();
        for said in [&refusal["message"], &status["signing_error"]] {
            assert!(said.as_str().unwrap().contains(because), "{said}");
        }
    };
    assert_fails(&[7; 300_000], "no signer answers at unix:");

    let signer = home.start("signer", &["1"]);
    kill_process(Pid::from_child(&signer.0), Signal::STOP).unwrap();
    assert_fails(&block(2), "did not answer within 2 s");
    kill_process(Pid::from_child(&signer.0), Signal::CONT).unwrap();
    network.spread([2]);
    assert!(producer.get("/v1/status").json()["signing_error"].is_null());

    // This signer answers only after the node has, which the node could not if it were waiting.
    drop(signer);
    let listener = SocketSigner { path: home.0.join("signer") }.bind().unwrap();
    thread::scope(|scope| {
        let put = scope.spawn(|| producer.put(3, &block(3)));
        let (mut stream, _) = listener.accept().unwrap();
        assert_eq!(producer.get("/livez").status, 200);
        writeln!(stream, r#"{{"signature": "{}"}}"#, "11".repeat(64)).unwrap();
        let refusal = put.join().unwrap().assert_error(503, "signer");
        assert!(refusal.to_string().contains("not by the roster's key"), "{refusal}");
    });
}

/// Block 9 is signed and reaches nobody. The producer then loses its disk, and its signer gets back a copy of its record.
fn sign_again_after_a_lost_disk(copy_record: impl Fn(&mut Network, &[Member], &dyn Fn())) {
    let (mut network, members, home) = started(4, 1);
    let (signer, [record, copy]) =
        (home.start("signer", &["1", "2"]), ["record", "copy"].map(|name| home.0.join(name)));
    copy_record(&mut network, &members, &|| _ = fs::copy(&record, &copy).unwrap());
    network.nodes[1..].iter_mut().for_each(Node::kill);
    let put = || network.nodes[0].request("PUT", "/v1/blocks/9?confirm=false", &[], &block(9));
    assert_eq!(put().status, 202);
    drop(signer);
    network.nodes[0].kill();
    fs::remove_dir_all(&network.nodes[0].files.data_dir).unwrap();
    fs::rename(&copy, &record).unwrap();
    let _signer = home.start("signer", &["1", "2"]);
    network.nodes.iter_mut().for_each(Node::start);
    let answer = eventually("the producer has heard its witnesses", || {
        let answer = network.nodes[0].put(9, b"other bytes");
        (!["not_ready", "busy"].map(Some).contains(&answer.json()["error"].as_str()))
            .then_some(answer)
    });
    answer.assert_error(503, "outdated");
    let producer = &network.nodes[0];
    let says_outdated = || {
        let metrics = String::from_utf8(producer.get("/metrics").body).unwrap();
        let status = producer.get("/v1/status").json();
        [
            metrics.contains("\nrhizome_outdated 1\n"),
            status["outdated"] == true,
            status["signing_error"].is_string(),
        ]
    };
    assert_eq!(says_outdated(), [true; 3]);
    producer.set_highest_signed(9);
    assert_eq!(says_outdated(), [false; 3]);
    network.spread([10]);
}

#[test]
fn a_record_from_before_the_last_start_signs_nothing_for_a_node_that_has_lost_its_disk() {
    sign_again_after_a_lost_disk(|network, _, copy| {
        network.spread([1]);
        copy();
        network.nodes[0].kill();
        network.nodes[0].start();
        network.nodes[0].await_ready();
    });
}

#[test]
fn nor_does_one_from_before_a_block_that_the_witnesses_show() {
    sign_again_after_a_lost_disk(|network, _, copy| {
        copy();
        network.spread([1]);
    });
}

/// The second key takes over at height 2, below the first one's leap.
fn leap_and_cure(network: &mut Network, members: &[Member]) {
    network.spread([1]);
    let leap = network.nodes[0].request("PUT", "/v1/blocks/5000000?leap=true", &[], b"leap");
    assert_eq!(leap.status, 201);
    network.nodes.iter().for_each(|node| node.await_bytes(5_000_000, b"leap"));
    let next = with_signers(members, &[from(1, 1), from(2, 2)]);
    network.nodes.iter().for_each(|node| drop(reload_disowning(node, &next)));
    network.spread([2]);
}

#[test]
fn nor_does_it_after_a_cured_leap() {
    sign_again_after_a_lost_disk(|network, members, copy| {
        leap_and_cure(network, members);
        copy();
        network.spread([3]);
    });
}

#[test]
fn a_signer_says_which_formats_it_reads() {
    let (_network, _, home) = started(1, 1);
    let (running, path) = (home.start("signer", &["1"]), home.0.join("signer"));
    assert!(ask(&path, r#"{"reads": 8}"#).contains("error"));
    let signer = SocketSigner { path };
    assert!(Format::ALL.into_iter().all(|format| signer.reads(format)));
    drop(running);
    assert!(!signer.reads(Format::Compact));
}

#[test]
fn the_signer_refuses_bad_requests_and_does_not_start_without_its_record() {
    let (mut network, _, home) = started(1, 1);
    let signer = home.start("signer", &["1"]);
    network.spread([1]);
    let (producer, path) = (&mut network.nodes[0], home.0.join("signer"));
    let (first, socket) = (header(producer, 1), SocketSigner { path: path.clone() });
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o007, 0);
    let _silent = UnixStream::connect(&path).unwrap();
    for junk in ["", "{}", r#"{"sign": "00"}"#, &"x".repeat(5000)] {
        assert!(ask(&path, junk).contains("a request is"), "{junk}");
    }
    let refusal = socket.sign(&Header { network: [9; 32], ..first.clone() }).unwrap_err();
    assert_eq!(refusal.to_string(), "it signs for another network");

    producer.kill();
    fs::remove_dir_all(&producer.files.data_dir).unwrap();
    producer.start();
    let conflict = producer.publish(1, &block(2)).assert_error(409, "conflict");
    assert_eq!(conflict["hash"], first.hash.to_string());
    network.spread([1]);

    let second = || home.command(&["--key", "1", "--listen", "unix:other"]);
    assert_refused(&mut second(), "another signer is using it");
    drop(signer);
    assert_refused(&mut home.command(&["--init", "0"]), "it exists");
    edit(&home.0.join("record"), |bytes| bytes.chunks_mut(4096).for_each(|copy| copy[3] ^= 1));
    assert_refused(&mut second(), "--init HEIGHT");
    fs::remove_file(home.0.join("record")).unwrap();
    assert_refused(&mut second(), "--init HEIGHT");
    text(&mut home.command(&["--init", "5"]));
    let _signer = home.start("signer", &["1"]);
    assert_eq!(socket.sign(&Header { height: Height(5), ..first }), Err(SignError::TooOld));
    network.nodes[0].publish(4, &block(4)).assert_error(410, "too_old");
    network.spread([6]);
}

/// Open: see `journal/bugs/b71-what-a-remote-signer-does-not-guard.md`. The caller has no key of the node's.
#[test]
#[should_panic(expected = "a stranger has a block signed")]
fn the_signer_signs_only_for_its_node() {
    let (network, _, home) = started(1, 1);
    let _signer = home.start("signer", &["1"]);
    network.spread([1]);
    let (height, hash) = (Height(2), BlockHash::of(b"a stranger's"));
    let forged = Header { height, hash, ..header(&network.nodes[0], 1) };
    let answer = SocketSigner { path: home.0.join("signer") }.sign(&forged);
    assert!(answer.is_err(), "a stranger has a block signed");
}

#[test]
fn the_command_names_a_signers_new_record_and_goes_on_once_the_node_has_its_height() {
    let (network, _, home) = started(1, 1);
    fs::remove_file(home.0.join("record")).unwrap();
    text(&mut home.command(&["--init", "20"]));
    let (_signer, producer) = (home.start("signer", &["1"]), &network.nodes[0]);
    fs::write(home.0.join("block"), block(21)).unwrap();
    let mut publish = rhizome(["publish", "block", "--api", &producer.files.api.to_string()]);
    assert_refused(publish.current_dir(&home.0), "above a signer's `--init`");
    producer.set_highest_signed(20);
    text(&mut publish);
    producer.await_blocks([21]);
}

fn ask(socket: &Path, line: &str) -> String {
    let mut stream = UnixStream::connect(socket).unwrap();
    stream.write_all(format!("{line}\n").as_bytes()).unwrap();
    BufReader::new(stream).lines().next().unwrap().unwrap()
}

/// Stands between the node and its signer, and sees every signature, even one that the node dies before it can use.
#[derive(Debug)]
struct Tap {
    signer: SocketSigner,
    signed: Mutex<BTreeMap<Height, BTreeSet<BlockHash>>>,
    conflicts: AtomicU64,
}

impl Signer for Tap {
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError> {
        let outcome = self.signer.sign(header);
        match outcome {
            Ok(_) => {
                _ = self
                    .signed
                    .lock()
                    .unwrap()
                    .entry(header.height)
                    .or_default()
                    .insert(header.hash)
            }
            Err(SignError::Conflict(_)) => _ = self.conflicts.fetch_add(1, SeqCst),
            Err(_) => {}
        }
        outcome
    }
}

/// The node is its network's only member and loses its disk at each kill, so only the signer can refuse. The client
/// never puts the same bytes twice, and goes back three heights after each error.
#[test]
fn no_kill_of_the_node_or_the_signer_gets_two_blocks_signed_for_a_height() {
    let (mut network, _, home) = started(1, 1);
    let (node, mut signer) = (&mut network.nodes[0], home.start("real", &["1"]));
    let (signed, conflicts) = Default::default();
    let tap =
        Arc::new(Tap { signer: SocketSigner { path: home.0.join("real") }, signed, conflicts });
    let listener = SocketSigner { path: home.0.join("signer") }.bind().unwrap();
    let (serving, api, is_over) = (tap.clone(), node.files.api, Arc::new(AtomicBool::new(false)));
    thread::spawn(move || SocketSigner::serve(&listener, &*serving));
    let (token, stop, tapped) = (node.path("api-token"), is_over.clone(), tap.clone());
    let client = thread::spawn(move || {
        let mut height = 1u64;
        while !stop.load(SeqCst) {
            let bearer =
                format!("Bearer {}", fs::read_to_string(&token).unwrap_or_default().trim());
            let request = ureq::put(format!("http://{api}/v1/blocks/{height}?confirm=false"));
            let request = request.config().proxy(None).build().header("authorization", bearer);
            height = match request.send(&rand::random::<[u8; 32]>()) {
                Ok(_) | Err(ureq::Error::StatusCode(409 | 410)) => height + 1,
                Err(_) => {
                    thread::sleep(Duration::from_millis(1));
                    let newest =
                        tapped.signed.lock().unwrap().keys().last().map_or(0, |height| height.0);
                    newest.saturating_sub(3).max(1)
                }
            };
        }
    });
    let count = || tap.signed.lock().unwrap().len();
    for round in 0..45 {
        let before = count();
        eventually("another block is signed", || (count() > before).then_some(()));
        thread::sleep(Duration::from_micros(rand::random_range(0..10_000)));
        let (kills_node, kills_signer) = (round % 3 != 0, round % 3 != 1);
        if kills_signer {
            signer.0.kill().unwrap();
        }
        if kills_node {
            node.kill();
            fs::remove_dir_all(&node.files.data_dir).unwrap();
            node.start();
        }
        if kills_signer {
            drop(signer);
            signer = home.start("real", &["1"]);
        }
    }
    is_over.store(true, SeqCst);
    client.join().unwrap();
    let signed = tap.signed.lock().unwrap();
    assert_eq!(signed.iter().find(|(_, hashes)| hashes.len() > 1), None);
    assert!(tap.conflicts.load(SeqCst) >= 29, "each new node has asked for a second block");
}

#[test]
fn a_stream_goes_whole_where_a_signer_signs_and_so_a_broken_one_binds_nothing() {
    let (network, _, home) = started(2, 1);
    let (_signer, bytes) = (home.start("signer", &["1"]), noise(1, 1 << 20));
    let _broken = Upload::begin(&network.nodes[0], 1, &noise(9, 1 << 20));
    assert_eq!(Upload::begin(&network.nodes[0], 1, &bytes).finish(&[]).status, 201);
    network.nodes[1].await_bytes(1, &bytes);
    assert!(!network.nodes[0].path("segments").exists());
    assert_clean(&network, &[1]);
}

#[test]
fn a_block_that_the_signer_has_signed_and_the_disk_refuses_is_in_doubt() {
    let (network, _, home) = started(2, 1);
    let _signer = home.start("signer", &["1"]);
    network.spread([1]);
    let producer = &network.nodes[0];
    producer.unmount_blocks();
    producer.put(2, &block(2)).assert_error(503, "in_doubt");
    producer.mount_blocks();
    network.spread([2]);
}

/// Open: see `journal/bugs/up6-signer-hides-that-a-producer-is-outdated.md`.
#[test]
#[should_panic(expected = "the status hid it until a block was due")]
fn a_producer_whose_next_block_its_signer_will_refuse_says_outdated() {
    let (mut network, _, home) = started(4, 1);
    let _signer = home.start("signer", &["1"]);
    network.spread([1]);
    let producer = &mut network.nodes[0];
    producer.kill();
    producer.start();
    producer.await_ready();
    producer.kill();
    fs::remove_dir_all(&producer.files.data_dir).unwrap();
    producer.start();
    producer.await_ready();
    let has_warned = producer.get("/v1/status").json()["outdated"] == true;
    let error = eventually("the signer is asked", || {
        let error = producer.put(2, &block(2)).json()["error"].take();
        (error != "not_ready" && error != "busy").then_some(error)
    });
    assert!(has_warned || error != "outdated", "the status hid it until a block was due");
}
