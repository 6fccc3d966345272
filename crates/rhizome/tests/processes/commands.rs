//! The commands that set a network up and talk to it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use rhizome_mesh::{Roster, Schedule};
use rhizome_node::{Config, Entry};
use rustix::process::Signal;

use crate::bad_input::assert_refused;
use crate::impostors::{HANG_UP, listen, page};
use crate::membership::{laid_out, roster, start_with};
use crate::network::{Network, Node, addresses, block, eventually, noise, rhizome};

#[track_caller]
pub fn output(command: &mut Command) -> Vec<u8> {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

pub fn text(command: &mut Command) -> String {
    String::from_utf8(output(command)).unwrap()
}

pub fn client(node: &Node, args: &[&str]) -> Command {
    let mut command = rhizome(args.iter().copied());
    command.arg("--api").arg(node.files.api.to_string());
    command
}

#[test]
fn keygen_prints_a_roster_entry_and_guards_its_key() {
    let dir = tempfile::tempdir().unwrap();
    let keygen = || {
        let mut command = rhizome(["keygen", "--producer", "--mtu", "9000", "--out", "key"]);
        command.current_dir(&dir);
        command
    };
    let entry = text(&mut keygen());
    let secret = fs::read(dir.path().join("key")).unwrap();
    assert_eq!(fs::metadata(dir.path().join("key")).unwrap().permissions().mode() & 0o777, 0o600);
    assert_refused(&mut keygen(), "exists");
    let mut again = rhizome(["keygen", "--producer", "--mtu", "9000", "--existing", "key"]);
    assert_eq!(text(again.current_dir(&dir)), entry);
    assert_eq!(fs::read(dir.path().join("key")).unwrap(), secret);
    Roster::parse(&format!("network = \"mine\"\nmtu = 9000\n{entry}")).unwrap();

    let pin = text(rhizome(["keygen", "--pin", "--existing", "key"]).current_dir(&dir));
    assert!(!pin.contains("address"), "{pin}");
    let mut nowhere = rhizome(["keygen", "--address", "0.0.0.0:7400", "--out", "other"]);
    assert_refused(nowhere.current_dir(&dir), "no roster would take");
    assert!(!dir.path().join("other").exists());
}

#[test]
fn init_lays_out_a_network_once() {
    let dir = tempfile::tempdir().unwrap();
    let init = |addresses: &str| {
        fs::write(dir.path().join("addresses"), addresses).unwrap();
        let mut command =
            rhizome("init --dir net --addresses addresses --producers 2 --turn 4".split(' '));
        command.current_dir(&dir);
        command
    };
    assert_refused(&mut init("127.0.0.1:7400\nno port\n"), "line 2");
    let three = "# ours\nlocalhost:7400\n\n192.0.2.1:7400\n[::1]:7401\n";
    output(&mut init(three));
    assert_refused(&mut init(three), "exists");

    let config = Config::load(dir.path().join("net/node-1/rhizome.toml")).unwrap();
    assert_eq!(
        (config.listen.to_string(), config.api.address.ip().is_loopback()),
        ("[::]:7400".into(), true),
        "one member has only IPv6"
    );
    let mut check =
        rhizome("config check --config net/node-1/rhizome.toml --listen 0.0.0.0:7400".split(' '));
    let warnings = String::from_utf8(check.current_dir(&dir).output().unwrap().stderr).unwrap();
    assert!(warnings.contains("1 of the members cannot be reached"), "{warnings}");
    let roster = config.roster;
    assert_eq!(
        (roster.len(), roster.producers().len(), roster.schedule()),
        (3, 2, Schedule::Turns { length: 4 })
    );
}

#[test]
fn flags_beat_variables_which_beat_the_file() {
    let mut network = Network::laid_out(2, |_| {});
    let node = &mut network.nodes[0];
    let [variable, flag] = [(); 2].map(|()| addresses(1).next().unwrap());
    let mut command = node.command();
    node.files.api = variable;
    node.start_as(command.env("RHIZOME_API", variable.to_string()));
    node.kill();
    node.files.api = flag;
    node.start_as(command.args(["--api", &flag.to_string()]));
}

#[test]
fn the_settings_that_a_clients_flag_names_beat_its_variables() {
    let mut network = Network::laid_out(2, |layout| {
        layout.nodes[0].settings.api_token_file = Some("token".into());
    });
    let token = network.nodes[0].files.config.with_file_name("token");
    fs::write(token, "a-token-of-enough-length").unwrap();
    network.nodes.iter_mut().for_each(Node::start);
    let [named, other] = &network.nodes[..] else { unreachable!() };
    let is_of = |node: &Node, command: &mut Command| {
        // The exit status says whether the node is ready, which does not matter here.
        let health = serde_json::from_slice::<serde_json::Value>(&command.output().unwrap().stdout);
        health.is_ok_and(|health| health["status"]["key"] == node.files.key.to_string())
    };
    let mut command = rhizome(["status", "--json"]);
    command.env("RHIZOME_CONFIG", &named.files.config);
    assert!(is_of(named, &mut command));
    assert!(is_of(other, command.env("RHIZOME_API", other.files.api.to_string())));
    assert!(is_of(named, command.arg("--config").arg(&named.files.config)));
    assert!(is_of(named, command.env("RHIZOME_API_TOKEN_FILE", "/dev/null")));
}

#[test]
fn publish_begins_a_new_chain_at_its_first_height() {
    let (mut network, members) = laid_out(2, |_| {});
    let late = roster(Schedule::Any, &members, &[0, 1]).with_first_height(500.try_into().unwrap());
    network.nodes.iter_mut().for_each(|node| start_with(node, &late));
    network.nodes.iter().for_each(Node::await_ready);
    let file = network.dir.path().join("block");
    for height in [500, 501] {
        fs::write(&file, format!("block {height}")).unwrap();
        let said = text(client(&network.nodes[0], &["publish"]).arg(&file));
        assert!(said.contains(&format!("\"height\":{height}")), "{said}");
    }
}

#[test]
fn the_clients_publish_get_and_report() {
    let network = Network::ready(2);
    let [producer, relay] = &network.nodes[..] else { unreachable!() };
    network.spread([7]);
    let file = network.dir.path().join("block");
    fs::write(&file, block(8)).unwrap();
    assert!(text(client(producer, &["publish"]).arg(&file)).contains("\"height\":8"));
    assert_refused(client(relay, &["publish", "--height", "9"]).arg(&file), "not_producer");

    relay.await_blocks([8]);
    assert!(output(&mut client(relay, &["get", "8"])) == block(8));
    assert_refused(&mut client(relay, &["get", "9"]), "not_found");
    let status = text(&mut client(relay, &["status"]));
    assert!(status.contains("7-8") && status.contains(&producer.address.to_string()), "{status}");
    assert_refused(&mut client(relay, &["lift", &hex::encode(producer.files.key)]), "not_cut_off");
    assert_refused(&mut rhizome(["status", "--api", "127.0.0.1:1"]), "no node answers");
}

#[test]
fn watch_goes_on_across_a_restart_with_nothing_missed_or_repeated() {
    let mut network = Network::ready(3);
    let mut watch = client(&network.nodes[2], &["watch", "--count", "3"]);
    let mut watch = watch.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut entries = lines.map(|line| serde_json::from_str::<Entry>(&line.unwrap()).unwrap());
    network.spread([1]);
    let mut seen = vec![entries.next().unwrap()];
    network.nodes[2].kill();
    network.spread(2..=3);
    network.nodes[2].start();

    seen.extend(entries);
    assert!(watch.wait().unwrap().success());
    assert_eq!(
        seen,
        network.nodes[2]
            .assert_delivered_once(1..=3)
            .into_iter()
            .map(Entry::Delivered)
            .collect::<Vec<_>>()
    );
}

/// Breaks the stream of a `watch` before its first event. `watch` finds its node again after `blocks` blocks.
fn watch_after_a_break_before_the_first_event(blocks: u64) -> Output {
    let network = Network::laid_out(1, |layout| {
        let settings = &mut layout.nodes[0].settings;
        (settings.publish_copies, settings.retain_blocks) = (Some(0), Some(8));
    });
    let mut network = network.start();
    let node = &mut network.nodes[0];
    node.kill();
    // The listener plays the beginning of the node's stream, so that the test knows when `watch` has connected.
    let listener = TcpListener::bind(node.files.api).unwrap();
    let mut watch = client(node, &["watch", "--count", "1"]);
    let watch = watch.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stream, _) = listener.accept().unwrap();
    BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
    stream
        .write_all(b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\n\r\n: deliveries\n\n")
        .unwrap();
    drop((listener, stream));

    // The node's API is elsewhere meanwhile.
    let api = std::mem::replace(&mut node.files.api, addresses(1).next().unwrap());
    node.start_as(node.command().args(["--api", &node.files.api.to_string()]));
    (1..=blocks).for_each(|height| assert_eq!(node.publish(height, b"block").status, 202));
    node.kill();
    node.files.api = api;
    node.start();
    watch.wait_with_output().unwrap()
}

#[test]
fn watch_begins_with_the_first_block_after_a_break_before_its_first_event() {
    let Output { status, stdout, .. } = watch_after_a_break_before_the_first_event(20);
    assert!(status.success() && String::from_utf8(stdout).unwrap().contains("\"seq\":1,"));
}

#[test]
fn watch_fails_if_the_log_has_forgotten_events_during_a_break_before_its_first() {
    // A producer's log has three records for each block, and keeps 4,096.
    let Output { status, stdout, stderr } = watch_after_a_break_before_the_first_event(1600);
    assert_eq!(String::from_utf8(stdout).unwrap(), "");
    assert!(!status.success() && String::from_utf8(stderr).unwrap().contains("cursor_too_old"));
}

#[test]
fn status_does_not_call_a_producer_healthy_that_can_no_longer_sign() {
    let mut network = Network::ready(3);
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("block");
    fs::write(&file, "block").unwrap();
    let publish = |node: &Node, args: &[&str]| {
        client(node, &[&["publish", file.to_str().unwrap()], args].concat())
    };
    let status = |node: &Node| text(&mut client(node, &["status"]));
    let producer = &network.nodes[0];

    // Its client's heights are now far behind.
    assert_eq!(producer.publish(1_000_000, b"a slip").status, 201);
    producer.put(2, b"block").assert_error(410, "too_old");
    assert!(status(producer).contains("refused to sign height 2"), "{}", status(producer));
    output(&mut publish(producer, &[]));
    assert!(!status(producer).contains("refused"), "{}", status(producer));

    let last = u64::MAX.to_string();
    assert_refused(&mut publish(producer, &["--height", &last]), "--leap");
    output(&mut publish(producer, &["--height", &last, "--leap"]));
    network.nodes[0].kill();
    network.nodes[0].start();
    network.nodes[0].await_ready();
    let status = status(&network.nodes[0]);
    assert!(status.contains("DEGRADED") && status.contains("no height left"), "{status}");
}

#[test]
fn a_closed_pipe_changes_nothing_but_the_output() {
    let network = Network::ready(2);
    network.spread([1]);
    let node = &network.nodes[0];
    let mut check = rhizome(["config", "check", "--uplink-mbit", "1", "--config"]);
    check.arg(&node.files.config);
    let others = [&["status"][..], &["get", "1"], &["reload"]].map(|args| client(node, args));
    for mut command in [check, rhizome(["completions", "bash"])].into_iter().chain(others) {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let status = command.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap();
        assert!(status.success(), "{command:?}: {status}");
    }
}

#[test]
fn only_a_build_with_the_lab_has_its_commands() {
    for command in ["devnet", "sim", "record", "check", "tether", "peer"] {
        let help = rhizome([command, "--help"]).output().unwrap();
        assert_eq!(help.status.success(), cfg!(feature = "lab"), "{command}");
    }
    assert!(text(&mut rhizome(["--version"])).starts_with("rhizome "));
}

#[test]
fn watch_fails_if_it_cannot_write_a_delivery() {
    let network = Network::ready(2);
    network.spread([1]);
    let full = File::options().write(true).open("/dev/full").unwrap();
    let watched = client(&network.nodes[1], &["watch"]).stdout(full).output().unwrap();
    assert!(!watched.status.success(), "`watch` exits with 0");
}

#[test]
fn the_clients_give_up_on_a_node_that_is_frozen() {
    let network = Network::ready(2);
    let (node, file) = (&network.nodes[0], network.dir.path().join("block"));
    // More than the sockets hold, so that the upload stalls.
    fs::write(&file, vec![0; 16 << 20]).unwrap();
    node.signal(Signal::STOP);
    let (key, file) = (network.nodes[1].files.key.to_string(), file.to_str().unwrap());
    let commands: [&[&str]; _] = [
        &["status"],
        &["get", "1"],
        &["explain", "1"],
        &["reload"],
        &["lift", &key],
        &["publish", "--height", "1", file],
        &["watch"],
    ];
    let children = commands.map(|args| {
        client(node, args).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    });
    for (args, mut child) in commands.into_iter().zip(children) {
        let status = eventually(&format!("{args:?} ends"), || child.try_wait().unwrap());
        let said = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
        assert!(!status.success() && said.contains("no node answers"), "{args:?}: {said}");
    }
}

#[test]
fn status_gives_up_on_an_answer_that_stalls_half_way() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut status = rhizome(["status", "--api", &listener.local_addr().unwrap().to_string()]);
    let mut status = status.stderr(Stdio::null()).spawn().unwrap();
    let (mut stream, _) = listener.accept().unwrap();
    stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 100\r\n\r\n{").unwrap();
    assert!(!eventually("`status` ends", || status.try_wait().unwrap()).success());
}

#[test]
fn init_does_not_quote_a_key_file_or_a_token_that_is_given_as_the_addresses() {
    let network = Network::laid_out(1, |_| {});
    let file = network.nodes[0].files.config.with_file_name("node.key");
    let text = fs::read_to_string(&file).unwrap();
    let secret = text.split('"').nth(1).unwrap();
    for contents in [&text, secret] {
        fs::write(&file, contents).unwrap();
        let mut init = rhizome(["init", "--dir", "unused", "--addresses"]);
        let said = String::from_utf8(init.arg(&file).output().unwrap().stderr).unwrap();
        assert!(said.contains(", line ") && !said.contains(secret), "{said}");
    }
}

#[test]
fn a_large_upload_with_the_wrong_token_is_told_so() {
    let mut network = Network::laid_out(1, |layout| {
        layout.nodes[0].settings.api_token_file = Some("token".into())
    });
    let file = network.dir.path().join("block");
    let node = &mut network.nodes[0];
    fs::write(node.files.config.with_file_name("token"), "sixteen-letters-or-more").unwrap();
    fs::write(&file, vec![7; 16 << 20]).unwrap();
    node.start();
    assert_refused(client(node, &["publish", "--height", "1"]).arg(&file), "unauthorized");
}

#[test]
fn a_bad_roster_file_hides_no_node_from_its_clients_and_leads_them_to_no_other() {
    let network = Network::laid_out(2, |layout| {
        let second = &mut layout.nodes[1];
        (second.settings.listen, second.settings.api) = (second.address.single(), None);
    });
    let network = network.start();
    let [first, second] = &network.nodes[..] else { unreachable!() };
    fs::write(network.dir.path().join("roster.toml"), "not a roster").unwrap();
    let status = |node: &Node| {
        let mut command = rhizome(["status", "--json", "--config"]);
        command.arg(&node.files.config);
        command
    };
    assert!(text(&mut status(second)).contains(&second.files.key.to_string()));

    // Its settings now suggest the other node's address.
    let settings = fs::read_to_string(&second.files.config).unwrap();
    let settings = settings.replace(&second.address.to_string(), &first.address.to_string());
    fs::write(&second.files.config, settings).unwrap();
    assert!(text(&mut status(second)).contains(&second.files.key.to_string()));
    fs::remove_file(second.path("api-address")).unwrap();
    assert_refused(&mut status(second), "give `--api`");
}

#[test]
fn a_publish_whose_outcome_is_open_names_its_height() {
    let (network, dir) = (Network::ready(1), tempfile::tempdir().unwrap());
    network.spread([1]);
    fs::write(dir.path().join("block"), "x").unwrap();
    let status = String::from_utf8(network.nodes[0].get("/v1/status").body).unwrap();
    let event = serde_json::to_string(&network.nodes[0].stream(None).entry()).unwrap();
    let in_doubt = r#"{"error": "in_doubt", "message": ""}"#;
    for last in [HANG_UP.into(), page("503 Service Unavailable", "application/json", in_doubt)] {
        // It plays the node's answers to the reads, and gives this one to the upload.
        let (status, event, address) =
            (status.clone(), event.clone(), addresses(1).next().unwrap());
        let heard = listen(address, move |head, _| match head.split(' ').nth(1).unwrap() {
            "/v1/status" => page("200 OK", "application/json", &status),
            "/v1/published" => page("200 OK", "application/json", &format!("[{event}]")),
            _ if head.starts_with("PUT") => last.clone(),
            _ => page("404 Not Found", "text/html", ""),
        });
        let mut publish = rhizome(["publish", "--api", &address.to_string()]);
        assert_refused(publish.arg(dir.path().join("block")), "give `--height 2`");
        let requests = [
            "GET /v1/published",
            "GET /v1/status",
            "GET /v1/published",
            "GET /v1/identity",
            "PUT /v1/blocks/2",
        ];
        assert_eq!(heard.requests(), requests);
    }
}

#[test]
fn publish_does_not_advise_the_height_of_a_producer_that_is_not_ready() {
    let mut network = Network::ready(3);
    network.spread([1]);
    network.nodes.iter_mut().for_each(Node::kill);
    fs::remove_dir_all(&network.nodes[0].files.data_dir).unwrap();
    network.nodes[0].start();
    let file = network.dir.path().join("block");
    fs::write(&file, block(2)).unwrap();
    let refused = client(&network.nodes[0], &["publish"]).arg(&file).output().unwrap();
    let said = String::from_utf8(refused.stderr).unwrap();
    assert!(said.contains("not_ready") && !said.contains("--height 1"), "{said}");

    network.nodes[1..].iter_mut().for_each(Node::start);
    network.nodes[0].give_word();
    network.nodes[0].await_ready();
    assert!(text(client(&network.nodes[0], &["publish"]).arg(&file)).contains("\"height\":2"));
}

#[test]
fn a_publish_that_is_repeated_after_an_open_outcome_takes_one_height() {
    let mut network = Network::ready(4);
    network.spread([1]);
    network.nodes[2..].iter_mut().for_each(Node::kill);
    let file = network.dir.path().join("block");
    fs::write(&file, block(2)).unwrap();
    assert_refused(client(&network.nodes[0], &["publish"]).arg(&file), "unconfirmed");
    network.nodes[2..].iter_mut().for_each(Node::start);
    network.nodes.iter().for_each(|node| node.await_blocks([2]));
    let assert_takes_height_2 = |args: &[&str]| {
        let mut publish = client(&network.nodes[0], args);
        publish.arg(&file);
        let said = eventually("the block is confirmed", || {
            publish.output().ok().filter(|output| output.status.success())
        });
        assert!(said.stdout.starts_with(b"{\"height\":2,"), "{said:?}");
    };
    assert_takes_height_2(&["publish"]);
    assert_takes_height_2(&["publish", "--stream"]);
    network.spread([3]);
    assert_takes_height_2(&["publish"]);
    network.nodes[1].assert_delivered_once(1..=3);
}

#[test]
fn a_publish_that_is_repeated_after_the_producer_has_lost_its_disk_takes_one_height() {
    let mut network = Network::ready(4);
    let file = network.dir.path().join("block");
    for height in [1, 5, 9, 13] {
        // The small blocks are back before this one.
        let bytes = noise(height, 4_000_000);
        fs::write(&file, &bytes).unwrap();
        assert!(network.nodes[0].publish(height, &bytes).status <= 201);
        for later in height + 1..height + 4 {
            assert!(network.nodes[0].publish(later, &noise(later, 100)).status <= 201);
        }
        let node = &mut network.nodes[0];
        node.kill();
        fs::remove_dir_all(&node.files.data_dir).unwrap();
        node.start();
        let said = eventually("the block is confirmed", || {
            let output = client(node, &["publish"]).arg(&file).output().unwrap();
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
        });
        assert!(said.starts_with(&format!("{{\"height\":{height},")), "{said}");
        node.give_word();
        node.await_ready();
    }
}

#[test]
fn a_publish_finds_its_bytes_in_a_block_that_is_delivered_between_its_reads() {
    let network = Network::ready(1);
    let (node, file) = (&network.nodes[0], network.dir.path().join("block"));
    fs::write(&file, "x").unwrap();
    assert_eq!(node.publish(1, b"x").status, 201);
    node.await_ready();
    let event = serde_json::to_string(&node.stream(None).entry()).unwrap();
    let status = String::from_utf8(node.get("/v1/status").body).unwrap();
    let (address, is_delivered) = (addresses(1).next().unwrap(), AtomicBool::new(false));
    let heard = listen(address, move |head, _| match head.split(' ').nth(1).unwrap() {
        "/v1/status" => {
            is_delivered.store(true, Ordering::Relaxed);
            page("200 OK", "application/json", &status)
        }
        "/v1/published" => {
            let listed = if is_delivered.load(Ordering::Relaxed) { event.as_str() } else { "" };
            page("200 OK", "application/json", &format!("[{listed}]"))
        }
        _ => page("404 Not Found", "text/html", ""),
    });
    rhizome(["publish", "--api", &address.to_string()]).arg(&file).output().unwrap();
    assert_eq!(heard.requests().last().unwrap(), "PUT /v1/blocks/1");
}

#[test]
fn a_restarted_producer_that_needs_no_majority_publishes_without_a_height() {
    let network = Network::laid_out(8, |layout| layout.nodes[0].settings.publish_copies = Some(0));
    let mut network = network.start();
    network.spread([1]);
    network.nodes[4..].iter_mut().for_each(Node::kill);
    network.nodes[0].end(Signal::TERM);
    network.nodes[0].start();
    let file = network.dir.path().join("block");
    fs::write(&file, block(2)).unwrap();
    let said = eventually("the block is signed", || {
        let output = client(&network.nodes[0], &["publish"]).arg(&file).output().unwrap();
        output.status.success().then_some(output)
    });
    assert!(said.stdout.starts_with(b"{\"height\":2,"), "{said:?}");
}
