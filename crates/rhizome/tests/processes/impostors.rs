//! Listeners that are not the node that a client means: a proxy's pages, thieves of the token, and other nodes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use rhizome_node::{BlockHash, Challenge, Ends, Introduction, Settings};
use serde_json::json;

use crate::bad_input::assert_refused;
use crate::commands::text;
use crate::network::{Network, Node, addresses, rhizome};
use crate::proxy::read_request;
use crate::python::{client_at, lacks_python, run_with_client};

/// What makes [`listen`] close the connection without an answer.
pub const HANG_UP: &str = "";
const GIVEN: &str = "sixteen-letters-or-more";

/// All that clients have sent to a listener.
#[derive(Clone, Default)]
pub struct Heard(Arc<Mutex<String>>);

impl Heard {
    fn add(&self, text: &str) {
        self.0.lock().unwrap().push_str(text);
    }

    /// Each request's method and path, in order.
    pub fn requests(&self) -> Vec<String> {
        let heard = self.0.lock().unwrap();
        let lines = heard.lines().filter_map(|line| line.strip_suffix(" HTTP/1.1"));
        lines.map(|line| line.split('?').next().unwrap().to_owned()).collect()
    }

    pub fn has(&self, text: &str) -> bool {
        self.0.lock().unwrap().contains(text)
    }
}

pub fn page(status: &str, kind: &str, body: &str) -> String {
    let len = body.len();
    format!("HTTP/1.1 {status}\r\ncontent-type: {kind}\r\ncontent-length: {len}\r\n\r\n{body}")
}

/// Answers each request by its head, and keeps the connection unless the answer says otherwise.
pub fn listen(
    address: SocketAddr,
    answer: impl Fn(&str, Ends) -> String + Send + 'static,
) -> Heard {
    let (listener, heard) = (TcpListener::bind(address).unwrap(), Heard::default());
    let noted = heard.clone();
    thread::spawn(move || {
        while let Ok((mut stream, client)) = listener.accept() {
            while let Ok((head, _)) = read_request(&mut stream) {
                noted.add(&head);
                let answer = answer(&head, Ends::new(client, address));
                let is_last = answer == HANG_UP || answer.contains("connection: close");
                if stream.write_all(answer.as_bytes()).is_err() || is_last {
                    break;
                }
            }
        }
    });
    heard
}

/// Passes all bytes on, as a tunnel does.
fn relay(address: SocketAddr, node: SocketAddr) -> Heard {
    let (listener, heard) = (TcpListener::bind(address).unwrap(), Heard::default());
    let noted = heard.clone();
    thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let (mut node, noted) = (TcpStream::connect(node).unwrap(), noted.clone());
            let (mut from, mut to) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut part = [0; 4096];
                while let Ok(len @ 1..) = client.read(&mut part) {
                    noted.add(&String::from_utf8_lossy(&part[..len]));
                    node.write_all(&part[..len])?;
                }
                node.shutdown(Shutdown::Both)
            });
        }
    });
    heard
}

/// One ready producer, with its own token or with [`GIVEN`], and a small file `block`.
fn producer(is_given: bool) -> Network {
    let network = Network::laid_out(1, |layout| {
        layout.nodes[0].settings.api_token_file = is_given.then(|| "../token".into());
    });
    fs::write(network.dir.path().join("block"), "x").unwrap();
    fs::write(network.dir.path().join("token"), GIVEN).unwrap();
    let network = network.start();
    if !is_given {
        fs::copy(network.nodes[0].path("api-token"), network.dir.path().join("token")).unwrap();
    }
    network
}

#[derive(Clone, Copy, Debug)]
enum Told {
    Nothing,
    Settings,
    TokenFile,
}

/// Each client's command to publish at an address.
fn publishers(network: &Network, address: &str, told: Told) -> Vec<Command> {
    let mut commands = vec![rhizome(["publish", "--height", "1", "--api", address])];
    if let Told::Settings = told {
        commands[0].arg("--config").arg(&network.nodes[0].files.config);
    }
    if !lacks_python() {
        commands.push(client_at(address));
        commands[1].args(["publish", "--patience", "0", "1"]);
    }
    for command in &mut commands {
        match told {
            Told::Nothing => &mut *command,
            Told::Settings => command.env("RHIZOME_CONFIG", &network.nodes[0].files.config),
            Told::TokenFile => {
                command.env("RHIZOME_API_TOKEN_FILE", network.dir.path().join("token"))
            }
        }
        .arg(network.dir.path().join("block"));
    }
    commands
}

#[track_caller]
fn assert_gets_no_token(network: &Network, address: SocketAddr, heard: &Heard, ways: &[Told]) {
    for &told in ways {
        for mut command in publishers(network, &address.to_string(), told) {
            let output = command.output().unwrap();
            assert!(heard.has("HTTP/1.1") && !heard.has("Bearer"), "{told:?}: {command:?}");
            assert!(output.stderr.starts_with(b"error: "), "{output:?}");
        }
    }
}

const EVERY_WAY: &[Told] = &[Told::Nothing, Told::Settings, Told::TokenFile];

#[test]
fn a_program_that_takes_a_stopped_nodes_port_and_repeats_its_answers_gets_no_token() {
    for is_given in [false, true] {
        let mut network = producer(is_given);
        let node = &mut network.nodes[0];
        let copy = |node: &Node, method, path: &str| {
            let answer = node.request_as_stranger(method, path, &[], &[]);
            let body = String::from_utf8(answer.body).unwrap();
            page(&format!("{} Copy", answer.status), "application/json", &body)
        };
        let introduction = copy(node, "GET", &Challenge::new(Some(GIVEN)).path());
        let refusal = copy(node, "PUT", "/v1/blocks/1");
        node.kill();
        let address = node.files.api;
        let heard = listen(address, move |head, _| {
            if head.contains(Challenge::ROUTE) { introduction.clone() } else { refusal.clone() }
        });
        assert_gets_no_token(&network, address, &heard, EVERY_WAY);
    }
}

#[test]
fn a_program_that_relays_to_the_node_gets_no_token_unless_the_user_vouches_for_it() {
    for is_given in [false, true] {
        let network = producer(is_given);
        let (node, host) = (network.nodes[0].files.api, addresses(1).next().unwrap().ip());
        let [same_port, other_port] = [0, 1].map(|more| SocketAddr::new(host, node.port() + more));
        assert_gets_no_token(&network, same_port, &relay(same_port, node), EVERY_WAY);
        assert_gets_no_token(&network, other_port, &relay(other_port, node), EVERY_WAY);
        for tunnel in [same_port, other_port].map(|address| format!("http://{address}")) {
            for mut command in publishers(&network, &tunnel, Told::TokenFile) {
                assert!(text(&mut command).contains(&BlockHash::of(b"x").to_string()));
            }
        }
    }
}

/// Takes the port of the stopped producer, and confirms every block. Its proof is made with `token`.
fn confirm_in_its_place(
    network: &mut Network,
    status: &'static str,
    token: Option<&'static str>,
) -> Heard {
    let file = network.dir.path().join("api-token");
    let node = &mut network.nodes[0];
    node.kill();
    let key = node.files.key;
    listen(node.files.api, move |head, ends| {
        let Some((_, rest)) = head.split_once("challenge=") else {
            let body = json!({ "key": key, "height": 1, "hash": BlockHash::of(b"x"), "size": 1 });
            return page("201 Created", "application/json", &body.to_string());
        };
        let challenge = serde_json::from_value(json!({ "challenge": rest[..64] })).unwrap();
        let mut introduction = Introduction::new(&challenge, key, ends, token);
        introduction.token_file = Some(file.clone());
        page(status, "application/json", &json!(introduction).to_string())
    })
}

#[track_caller]
fn assert_is_not_believed(network: &Network, heard: &Heard, ways: &[Told]) {
    let files = &network.nodes[0].files;
    let mut by_settings = rhizome(["publish", "--height", "1", "--config"]);
    by_settings.arg(&files.config).arg(network.dir.path().join("block"));
    let others = ways.iter().flat_map(|&told| publishers(network, &files.api.to_string(), told));
    for mut command in others.chain([by_settings]) {
        let output = command.output().unwrap();
        assert!(!output.status.success(), "a stranger has confirmed the block: {command:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("has not proved"), "{output:?}");
    }
    assert!(!heard.has("PUT"));
}

const STRANGERS: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

#[test]
fn a_listener_whose_proof_is_wrong_empty_or_refused_gets_no_request() {
    let refused = "404 Not Found\r\nconnection: close";
    for (status, token) in [("200 OK", Some(STRANGERS)), ("200 OK", None), (refused, None)] {
        for is_given in [false, true] {
            let mut network = producer(is_given);
            let heard = confirm_in_its_place(&mut network, status, token);
            assert_is_not_believed(&network, &heard, &[Told::Settings, Told::TokenFile]);
        }
    }
}

#[test]
fn a_listener_cannot_put_its_own_token_in_the_place_of_the_clients() {
    for is_given in [false, true] {
        let mut network = producer(is_given);
        let file = network.dir.path().join("api-token");
        fs::write(&file, STRANGERS).unwrap();
        // Only root can play another user. A given token yields to no file, whoever owns that.
        if std::os::unix::fs::chown(&file, Some(12345), None).is_ok() || is_given {
            let heard = confirm_in_its_place(&mut network, "200 OK", Some(STRANGERS));
            assert_is_not_believed(&network, &heard, &[Told::Settings, Told::TokenFile]);
        }
    }
}

#[test]
fn settings_whose_token_is_lost_still_tell_their_node_from_a_stranger() {
    let refused = "404 Not Found\r\nconnection: close";
    for (status, token) in [("200 OK", None), ("200 OK", Some(STRANGERS)), (refused, None)] {
        let mut network = producer(false);
        fs::write(network.dir.path().join("api-token"), STRANGERS).unwrap();
        let heard = confirm_in_its_place(&mut network, status, token);
        fs::remove_file(network.nodes[0].path("api-token")).unwrap();
        assert_is_not_believed(&network, &heard, &[Told::Settings]);
    }
}

#[test]
fn neither_an_open_api_nor_an_unreadable_key_makes_settings_believe_a_stranger() {
    let mut network = producer(false);
    let heard = confirm_in_its_place(&mut network, "200 OK", None);
    let node = &network.nodes[0];
    for lost in [node.path("api-token"), Settings::read(&node.files.config).unwrap().key] {
        fs::remove_file(lost).unwrap();
        for mut command in publishers(&network, &node.files.api.to_string(), Told::Settings) {
            let output = command.env("RHIZOME_API_OPEN", "true").output().unwrap();
            assert!(String::from_utf8_lossy(&output.stderr).contains("unauthorized"), "{output:?}");
        }
    }
    assert!(!heard.has("PUT"));
}

/// See journal/bugs/tk3b-client-without-a-token-believes-a-stranger.md.
#[test]
#[should_panic(expected = "a stranger has confirmed the block")]
fn an_address_alone_tells_a_node_from_a_stranger() {
    let mut network = producer(false);
    let heard = confirm_in_its_place(&mut network, "200 OK", None);
    assert_is_not_believed(&network, &heard, &[Told::Nothing]);
}

#[test]
fn a_node_that_shares_the_token_does_not_vouch_for_a_stopped_nodes_port() {
    let (mut network, sibling) = (producer(true), producer(true));
    network.nodes[0].kill();
    let [address, other] = [&network, &sibling].map(|network| network.nodes[0].files.api);
    for address in [address, SocketAddr::new(address.ip(), address.port() + 1)] {
        assert_gets_no_token(&network, address, &relay(address, other), EVERY_WAY);
    }
}

#[test]
fn settings_lead_to_the_token_of_a_node_that_sees_its_folder_at_another_path() {
    let network = producer(false);
    let files = &network.nodes[0].files;
    let outside = network.dir.path().join("outside");
    fs::create_dir(&outside).unwrap();
    fs::rename(network.nodes[0].path("api-token"), outside.join("api-token")).unwrap();
    let settings = fs::read_to_string(&files.config).unwrap();
    let line = settings.lines().find(|line| line.starts_with("data_dir")).unwrap();
    fs::write(&files.config, settings.replace(line, &format!("data_dir = {outside:?}"))).unwrap();
    for mut command in publishers(&network, &files.api.to_string(), Told::Settings) {
        assert!(text(&mut command).contains(&BlockHash::of(b"x").to_string()));
    }
}

#[test]
fn a_proof_holds_only_for_its_own_connection() {
    let (network, address) = (producer(true), addresses(1).next().unwrap());
    let key = network.nodes[0].files.key;
    // It plays a node that stops just after a true proof, and then the next owner of the port.
    let heard = listen(address, move |head, ends| {
        let Some((_, rest)) = head.split_once("challenge=") else { return HANG_UP.into() };
        let challenge = serde_json::from_value(json!({ "challenge": rest[..64] })).unwrap();
        let body = json!(Introduction::new(&challenge, key, ends, Some(GIVEN))).to_string();
        page("200 OK\r\nconnection: close", "application/json", &body)
    });
    assert_gets_no_token(&network, address, &heard, EVERY_WAY);
}

#[test]
fn a_given_token_is_proved_only_to_its_holders_and_their_knock_opens_nothing_else() {
    let network = producer(true);
    let node = &network.nodes[0];
    for token in [None, Some("a-guess-of-enough-letters")] {
        node.get(&Challenge::new(token).path()).assert_error(401, "unauthorized");
    }
    let challenge = Challenge::new(Some(GIVEN));
    let answer: Introduction = serde_json::from_slice(&node.get(&challenge.path()).body).unwrap();
    assert!(answer.proves(&challenge, GIVEN) && !answer.proves(&Challenge::new(None), GIVEN));
    node.get(&challenge.path().replace("identity", "status")).assert_error(401, "unauthorized");
}

#[test]
fn settings_lead_a_command_to_their_own_node_or_to_none() {
    for is_open in [false, true] {
        let network = Network::laid_out(2, |layout| {
            layout.nodes.iter_mut().for_each(|node| node.settings.api_open = is_open);
            layout.nodes[1].settings.api = layout.nodes[1].address.single();
        });
        let mut network = network.start();
        let [other, meant] = &mut network.nodes[..] else { unreachable!() };
        let config = meant.files.config.clone();
        let settings = fs::read_to_string(&config).unwrap();
        let [old, new] = [&meant, &other].map(|node| node.files.api.to_string());
        fs::write(&config, settings.replace(&old, &new)).unwrap();
        let config = config.to_str().unwrap();
        let command = |args: &[&str]| rhizome([args, &["--config", config]].concat());
        let said: serde_json::Value =
            serde_json::from_str(&text(&mut command(&["status", "--json"]))).unwrap();
        assert_eq!(said["status"]["key"], meant.files.key.to_string());

        meant.kill();
        for args in [&["status"][..], &["reload"], &["publish", "--height", "1", config]] {
            assert_refused(&mut command(args), "no node answers");
        }
        assert!(other.get("/v1/status").json()["newest_height"].is_null());
    }
}

#[test]
fn no_page_with_status_200_passes_for_a_nodes_answer() {
    let (dir, hash) = (tempfile::tempdir().unwrap(), BlockHash::of(b"x").to_string());
    let file = dir.path().join("block");
    fs::write(&file, "x").unwrap();
    let other = json!({ "height": 1, "hash": BlockHash::of(b"y"), "size": 1 }).to_string();
    let digest = "LXEWQrcmsEQBYnyp+6wy9chTD7GQPMTbAiWHF5IaSIE="; // The SHA-256 of `x`.
    let named = format!("200 OK\r\nrhizome-block: 1-{hash}");
    for answer in [
        page("200 OK", "text/html", "<html>Back soon.</html>"),
        page("200 OK", "application/octet-stream", "Back soon."),
        page("200 OK", "application/json", &other),
        page(&named, "application/octet-stream", "y"),
        page(
            &format!("{named}\r\ncontent-digest: sha-256=:{digest}:"),
            "application/octet-stream",
            "y",
        ),
    ] {
        let address = addresses(1).next().unwrap();
        listen(address, move |_, _| answer.clone());
        for args in [
            &["publish", "--height", "1", file.to_str().unwrap()][..],
            &["get", "1"],
            &["get", "1", "--hash", &hash],
            &["lift", &hash],
            &["reload"],
            &["watch"],
        ] {
            assert_refused(
                &mut rhizome([args, &["--api", &address.to_string()]].concat()),
                "error",
            );
        }
        run_with_client(&format!(
            "
node, hash = client.Node('{address}', patience=0), '{hash}'
for call in '''publish(1, b'x'); block(1); block(1, hash); block(1, part=range(1)); proof(1, hash); send('t', b'x'); roster()
set_roster('x'); set_position(1); evidence(); status(); deliveries().__next__()'''.replace('\\n', ';').split(';'):
    try:
        sys.exit(f'{{call}} gave {{eval(\"node.\" + call)}}')
    except TimeoutError:
        pass
"
        ));
    }
}

#[test]
fn watch_waits_out_a_maintenance_page() {
    let address = addresses(1).next().unwrap();
    let event = r#"data: {"cursor":"0-0000000000000001","from":1,"to":2}"#;
    let stream = |body: &str| page("200 OK", "text/event-stream", body);
    let html = page("200 OK", "text/html", &format!("{}\n", event.replace(":2", ":3")));
    let answers = Mutex::new(vec![stream(&format!("{event}\n\n")), html, stream(":\n\n")]);
    listen(address, move |_, _| answers.lock().unwrap().pop().unwrap());
    let mut watch = rhizome(["watch", "--count", "1", "--api", &address.to_string()]);
    assert!(text(&mut watch).contains("\"to\":2"));
}
