//! The token that a node makes for itself, and how clients find it.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::{fs, thread};

use rhizome_node::Settings;
use rustix::process::Signal;

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::network::{Network, Node, block, rhizome};
use crate::proxy::read_request;
use crate::python::{client_at, lacks_python, run_with_client};

fn token(node: &Node) -> String {
    fs::read_to_string(node.path("api-token")).unwrap()
}

#[test]
fn every_call_that_changes_something_needs_the_token_and_reading_blocks_does_not() {
    let network = Network::ready(2);
    let (node, other) = (&network.nodes[0], &network.nodes[1]);
    let description = node.get("/openapi.json").json();
    for (pattern, item) in description["paths"].as_object().unwrap() {
        let path = pattern.replace("{height}", "1").replace("{key}", &"0".repeat(64));
        for method in ["PUT", "POST", "DELETE"] {
            if item.get(method.to_lowercase()).is_none() {
                continue;
            }
            node.request_as_stranger(method, &path, &[], b"x").assert_error(401, "unauthorized");
            node.request(method, &path, &[("authorization", &other.bearer())], b"x")
                .assert_error(401, "unauthorized");
        }
    }
    network.spread([1]);
    for path in ["/v1/blocks/1", "/v1/status", "/v1/peers", "/metrics"] {
        assert_eq!(node.request_as_stranger("GET", path, &[], &[]).status, 200, "{path}");
    }
    assert!(!node.log().contains(token(node).trim()));
}

#[test]
fn the_token_is_private_outlasts_a_restart_and_is_made_anew_if_damaged() {
    let mut network = Network::ready(1);
    let node = &mut network.nodes[0];
    let mode = |node: &Node| fs::metadata(node.path("api-token")).unwrap().permissions().mode();
    let first = token(node);
    assert_eq!(mode(node) & 0o777, 0o600);
    node.kill();
    node.start();
    assert_eq!(token(node), first);

    node.kill();
    fs::write(node.path("api-token"), "").unwrap();
    node.start();
    assert!(token(node).len() == first.len() && token(node) != first);
    assert_eq!(mode(node) & 0o777, 0o600);
    node.request("PUT", "/v1/blocks/1", &[("authorization", "Bearer ")], b"x")
        .assert_error(401, "unauthorized");
    assert_eq!(node.publish(1, &block(1)).status, 201);
}

#[test]
fn a_node_that_cannot_save_its_token_starts_closed_and_saves_it_later() {
    let mut network = Network::laid_out(1, |_| {});
    let node = &mut network.nodes[0];
    fs::create_dir_all(node.path("api-token.draft")).unwrap();
    node.start();
    node.put(1, &block(1)).assert_error(401, "unauthorized");
    fs::remove_dir(node.path("api-token.draft")).unwrap();
    crate::network::eventually("the token is saved", || {
        node.path("api-token").exists().then_some(())
    });
    assert_eq!(node.publish(1, &block(1)).status, 201);
}

#[test]
fn api_open_takes_any_usual_spelling_and_never_overrides_a_given_token() {
    let mut network = Network::laid_out(1, |layout| layout.nodes[0].settings.api_open = true);
    let node = &mut network.nodes[0];
    let given = network.dir.path().join("token");
    fs::write(&given, "sixteen-letters-or-more").unwrap();
    let mut status_with = |variables: &[(&str, &str)]| {
        node.start_as(node.command().envs(variables.iter().copied()));
        let answer = node.request_as_stranger("PUT", "/v1/position", &[], br#"{"height": 0}"#);
        node.end(Signal::TERM);
        answer.status
    };
    assert_eq!(status_with(&[]), 204);
    for (value, status) in [("true", 204), ("1", 204), ("Yes", 204), ("0", 401), ("false", 401)] {
        assert_eq!(
            status_with(&[("RHIZOME_API_OPEN", value), ("RHIZOME_LOG_JSON", value)]),
            status
        );
    }
    assert_eq!(status_with(&[("RHIZOME_API_TOKEN_FILE", given.to_str().unwrap())]), 401);
    assert_eq!(
        node.log()
            .lines()
            .filter(|line| line.starts_with('{') && line.contains("starting"))
            .count(),
        3
    );
    assert_refused(node.command().env("RHIZOME_API_OPEN", "maybe"), "give true");
    assert_refused(node.command().args(["--api", "192.0.2.1:7400"]), "for loopback only");
}

#[test]
fn clients_find_the_token_by_the_settings_or_by_the_address_wherever_the_data_is() {
    let mut network = Network::laid_out(1, |_| {});
    let (node, file) = (&mut network.nodes[0], network.dir.path().join("block"));
    fs::write(&file, block(1)).unwrap();
    let mut height = 0;
    for data in
        [Settings::read(&node.files.config).unwrap().data_dir, network.dir.path().join("moved")]
    {
        node.start_as(node.command().arg("--data-dir").arg(data));
        node.await_ready();
        let mut by_settings = rhizome(["publish", "--config", node.files.config.to_str().unwrap()]);
        for command in [&mut by_settings, &mut client(node, &["publish"])] {
            height += 1;
            assert!(text(command.arg(format!("--height={height}")).arg(&file)).contains("200000"));
        }
        if !lacks_python() {
            height += 1;
            let mut python = client_at(&node.files.api.to_string());
            assert!(
                text(python.args(["publish", &height.to_string()]).arg(&file)).contains("200000")
            );
        }
        node.kill();
    }
}

#[test]
fn a_listener_that_repeats_a_nodes_refusal_is_not_given_its_token() {
    let network = Network::ready(1);
    let (node, file) = (&network.nodes[0], network.dir.path().join("block"));
    fs::write(&file, "x").unwrap();
    let refusal = node.request_as_stranger("PUT", "/v1/blocks/1", &[], b"x").body;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (sender, requests) = std::sync::mpsc::channel();
    thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            sender.send(read_request(&mut stream).unwrap().0).unwrap();
            write!(stream, "HTTP/1.1 401 No\r\ncontent-length: {}\r\n\r\n", refusal.len()).unwrap();
            stream.write_all(&refusal).unwrap();
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    let mut publish = rhizome(["publish", "--height", "1", "--api", &address]);
    assert_refused(publish.arg(&file), "give `--api-token-file`");
    if !lacks_python() {
        let said = client_at(&address).args(["publish", "1"]).arg(&file).output().unwrap().stderr;
        assert!(String::from_utf8(said).unwrap().contains("RHIZOME_API_TOKEN_FILE"));
    }
    let requests = String::from_iter(requests.try_iter());
    assert!(requests.contains("PUT") && !requests.contains(token(node).trim()), "{requests}");
}

#[test]
fn reading_messages_needs_the_token_unless_the_api_is_open() {
    let network = Network::laid_out(2, |layout| layout.nodes[1].settings.api_open = true).start();
    let as_stranger = |node: &Node| node.request_as_stranger("GET", "/v1/messages/t", &[], &[]);
    as_stranger(&network.nodes[0]).assert_error(401, "unauthorized");
    assert_eq!(network.nodes[0].get("/v1/messages/t").status, 200);
    assert_eq!(as_stranger(&network.nodes[1]).status, 200);
}

#[test]
fn a_token_whose_name_is_damaged_goes_on_under_a_spare_one() {
    let network = Network::laid_out(1, |_| {});
    // As with a damaged inode, this name can be neither read nor replaced.
    fs::create_dir_all(network.nodes[0].path("api-token")).unwrap();
    let network = network.start();
    let (node, file) = (&network.nodes[0], network.dir.path().join("block"));
    fs::write(&file, block(1)).unwrap();
    assert!(text(client(node, &["publish"]).arg(&file)).contains("200000"));
    if !lacks_python() {
        let mut python = client_at(&node.files.api.to_string());
        assert!(text(python.args(["publish", "2"]).arg(&file)).contains("200000"));
    }
}

#[test]
fn a_spare_token_that_has_been_replaced_does_not_come_back() {
    let mut network = Network::laid_out(1, |_| {});
    let node = &mut network.nodes[0];
    let [first, second] = [(); 2].map(|()| {
        fs::create_dir_all(node.path("api-token")).unwrap();
        node.start();
        let spare = fs::read_to_string(node.path("api-token.spare1")).unwrap();
        node.kill();
        fs::remove_dir(node.path("api-token")).unwrap();
        node.start();
        node.kill();
        fs::remove_file(node.path("api-token")).unwrap();
        spare
    });
    assert_ne!(first, second);
}

#[test]
fn a_leftover_token_keeps_no_client_from_a_node_that_the_variable_has_opened() {
    let mut network = Network::ready(1);
    let node = &mut network.nodes[0];
    node.end(Signal::TERM);
    let config = node.files.config.clone();
    let variables = [("RHIZOME_API_OPEN", "Yes"), ("RHIZOME_CONFIG", config.to_str().unwrap())];
    node.start_as(node.command().envs(variables));
    node.await_ready();
    let status = text(rhizome(["status", "--json"]).envs(variables));
    assert!(status.contains(&node.files.key.to_string()));
    if !lacks_python() {
        let mut python = client_at(&node.files.api.to_string());
        assert_eq!(text(python.arg("evidence").envs(variables)).trim(), "[]");
    }
}

#[test]
fn settings_reach_a_node_that_a_flag_has_opened() {
    let mut network = Network::ready(1);
    let node = &mut network.nodes[0];
    node.end(Signal::TERM);
    node.start_as(node.command().arg("--api-open"));
    node.await_ready();
    let config = node.files.config.to_str().unwrap();
    assert!(text(&mut rhizome(["publish", "--config", config, config])).contains("hash"));
    if !lacks_python() {
        let mut python = client_at(&node.files.api.to_string());
        assert!(text(python.args(["--config", config, "publish", "2", config])).contains("hash"));
    }
}

#[test]
fn the_python_archive_waits_while_its_token_is_being_changed() {
    let network = Network::ready(1);
    let node = &network.nodes[0];
    let (address, file) = (node.files.api, node.path("api-token"));
    run_with_client(&format!(
        "
file = client.Path({file:?})
token = file.read_text()
client.time.sleep = lambda _: file.write_text(token)
class Answered(Exception): pass
for given, change in (None, file.unlink), (file, lambda: file.write_text('0' * 64)):
    def events(stream):
        change()
        yield 'wanted', dict(height=1, hash='a' * 64)
        raise Answered
    client.events = events
    try:
        client.Node('{address}', given).serve_archive(lambda height, hash: None)
    except Answered:
        assert file.read_text() == token
"
    ));
}
