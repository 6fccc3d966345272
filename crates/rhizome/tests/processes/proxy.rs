//! Clients behind a reverse proxy, with and without TLS.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

use rhizome_node::BlockHash;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::archive::{await_pruned, fetch, with_a_short_window};
use crate::bad_input::assert_refused;
use crate::commands::{output, text};
use crate::network::{Network, Node, block, eventually, noise, rhizome};
use crate::python::{Follower, client_at, lacks_python};

/// Mounts a node at `/node`. As nginx does by default, it speaks HTTP/1.0 to the node, holds an answer back until it is
/// whole unless told not to, and has a page of its own for a node that is down. It redirects any other path, and
/// refuses a body of over 1 MiB.
struct Proxy {
    port: u16,
    bad_gateways: Arc<AtomicUsize>,
}

impl Proxy {
    fn start(node: SocketAddr, tls: Option<Arc<ServerConfig>>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy =
            Self { port: listener.local_addr().unwrap().port(), bad_gateways: Arc::default() };
        let bad_gateways = Arc::clone(&proxy.bad_gateways);
        thread::spawn(move || {
            for stream in listener.incoming().map(Result::unwrap) {
                let (tls, count) = (tls.clone(), Arc::clone(&bad_gateways));
                thread::spawn(move || match tls.map(|tls| ServerConnection::new(tls).unwrap()) {
                    Some(session) => pass_on(StreamOwned::new(session, stream), node, &count),
                    None => pass_on(stream, node, &count),
                });
            }
        });
        proxy
    }
}

fn pass_on(
    mut client: impl Read + Write,
    node: SocketAddr,
    bad_gateways: &AtomicUsize,
) -> io::Result<()> {
    let (head, body) = read_request(&mut client)?;
    let page = "content-length: 13\r\n\r\n<html></html>";
    if !head.contains(" /node/") {
        return write!(client, "HTTP/1.1 302 Found\r\nlocation: /node/livez\r\n{page}");
    }
    if body.len() > 1 << 20 {
        return write!(client, "HTTP/1.1 413 Request Entity Too Large\r\n{page}");
    }
    let Ok(mut upstream) = TcpStream::connect(node) else {
        bad_gateways.fetch_add(1, Ordering::Relaxed);
        return write!(client, "HTTP/1.1 502 Bad Gateway\r\n{page}");
    };
    let host = head.lines().find(|line| line.to_lowercase().starts_with("host:")).unwrap();
    let head = head.replace(host, &format!("host: {node}"));
    upstream.write_all(
        head.replacen(" /node/", " /", 1).replacen("HTTP/1.1", "HTTP/1.0", 1).as_bytes(),
    )?;
    upstream.write_all(&body)?;
    let mut upstream = BufReader::new(upstream);
    let mut answer = read_head(&mut upstream)?.into_bytes();
    if !String::from_utf8_lossy(&answer).contains("x-accel-buffering: no") {
        upstream.read_to_end(&mut answer)?;
    }
    client.write_all(&answer)?;
    io::copy(&mut upstream, &mut client).map(drop)
}

fn read_head(from: &mut impl BufRead) -> io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if from.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(head)
}

/// The head and the body.
pub fn read_request(from: &mut impl Read) -> io::Result<(String, Vec<u8>)> {
    let mut from = BufReader::new(from);
    let head = read_head(&mut from)?;
    let len = head
        .to_lowercase()
        .lines()
        .find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; len.unwrap_or(0)];
    from.read_exact(&mut body).map(|()| (head, body))
}

/// A server for `name`, whose certificate is written to `file`.
fn certified(name: &str, file: &Path) -> Arc<ServerConfig> {
    let made = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    fs::write(file, made.cert.pem()).unwrap();
    let key = PrivateKeyDer::try_from(made.signing_key.serialize_der()).unwrap();
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key).unwrap())
}

#[test]
fn clients_speak_tls_to_an_https_address_and_check_its_certificate() {
    let network = Network::ready(1);
    let (node, path) = (&network.nodes[0], |name| network.dir.path().join(name));
    let proxy = Proxy::start(node.files.api, Some(certified("localhost", &path("trusted.pem"))));
    certified("localhost", &path("other.pem"));
    fs::write(path("block"), block(1)).unwrap();
    let at = |host| format!("https://{host}:{}/node", proxy.port);
    let publishers = |address: &str, trusted| {
        let mut commands = vec![rhizome(["publish", "--api", address, "--height", "1"])];
        commands[0].arg("--config").arg(&node.files.config);
        if !lacks_python() {
            commands.push(client_at(address));
            commands[1]
                .env("RHIZOME_API_TOKEN_FILE", node.path("api-token"))
                .args(["publish", "1"]);
        }
        commands
            .iter_mut()
            .for_each(|command| _ = command.arg(path("block")).env("SSL_CERT_FILE", path(trusted)));
        commands
    };
    for (host, trusted) in [("localhost", "other.pem"), ("127.0.0.1", "trusted.pem")] {
        for mut command in publishers(&at(host), trusted) {
            let refused = command.output().unwrap();
            let said = String::from_utf8(refused.stderr).unwrap();
            assert!(!refused.status.success() && said.contains("certificate"), "{said}");
        }
    }
    node.block(1).assert_error(404, "not_found");
    for mut command in publishers(&at("localhost"), "trusted.pem") {
        assert!(text(&mut command).contains("200000"));
    }
    let mut get = rhizome(["get", "1", "--api", &at("localhost")]);
    assert!(output(get.env("SSL_CERT_FILE", path("trusted.pem"))) == block(1));
}

#[test]
fn followers_get_each_event_through_a_proxy_and_wait_out_its_error_pages() {
    let mut network = Network::ready(3);
    let proxy = Proxy::start(network.nodes[2].files.api, None);
    let address = format!("127.0.0.1:{}/node", proxy.port);
    let mut commands: Vec<Command> = vec![rhizome(["watch", "--api", &address])];
    if !lacks_python() {
        commands.push(client_at(&address));
        commands[1].arg("follow").arg(network.dir.path().join("saved"));
    }
    let followers = Vec::from_iter(commands.iter_mut().map(Follower::start));
    let assert_all_see = |height| {
        for line in followers.iter().flat_map(|follower| follower.lines(1)) {
            assert!(
                line == format!("saved {height}") || line.contains(&format!("\"height\":{height}")),
                "{line}"
            );
        }
    };
    network.spread([1]);
    assert_all_see(1);
    network.nodes[2].kill();
    eventually("both ask again", || {
        (proxy.bad_gateways.load(Ordering::Relaxed) >= 6).then_some(())
    });
    network.nodes[2].start();
    network.spread([2]);
    assert_all_see(2);
}

#[test]
fn an_archive_outlasts_a_block_that_is_too_large_for_its_proxy_and_does_not_deny_it() {
    if lacks_python() {
        return;
    }
    let mut network = with_a_short_window(2);
    let proxy = Proxy::start(network.nodes[1].files.api, None);
    let mut command = client_at(&format!("http://127.0.0.1:{}/node", proxy.port));
    command.env("RHIZOME_API_TOKEN_FILE", network.nodes[1].path("api-token"));
    let archive = Follower::start(command.arg("archive").arg(network.dir.path().join("archive")));
    let large = noise(1, 1 << 20);
    assert_eq!(network.nodes[0].publish(1, &large).status, 201);
    assert_eq!(archive.lines(1), ["archived 1"]);
    for height in 2..=6 {
        network.spread([height]);
        assert_eq!(archive.lines(1), [format!("archived {height}")]);
    }
    await_pruned(&network.nodes, 3);
    // No node has an old block in memory after this.
    network.nodes.iter_mut().for_each(Node::kill);
    let network = network.start();
    let await_served = |height| {
        let is_served = || fetch(&network.nodes[0], height).body == block(height);
        eventually("the archive serves a small block", || is_served().then_some(()));
    };
    await_served(2);
    let answer = network.nodes[0].get(&format!("/v1/blocks/1?hash={}", BlockHash::of(&large)));
    assert_eq!(answer.status, 503, "the block exists");
    await_served(3);
}

#[test]
fn a_redirect_does_not_pass_for_a_confirmed_block() {
    let network = Network::ready(1);
    let (proxy, file) =
        (Proxy::start(network.nodes[0].files.api, None), network.dir.path().join("block"));
    fs::write(&file, "x").unwrap();
    let address = format!("127.0.0.1:{}", proxy.port);
    assert_refused(
        rhizome(["publish", "--height", "1", "--api", &address]).arg(&file),
        "302 Found",
    );
    if !lacks_python() {
        let said = client_at(&address).args(["publish", "1"]).arg(&file).output().unwrap().stderr;
        assert!(String::from_utf8(said).unwrap().starts_with("error: the answer was 302"));
    }
}

#[test]
fn the_python_client_refuses_an_address_that_could_be_misread() {
    if lacks_python() {
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    for address in [
        "https:/localhost:1",
        "https//localhost:1",
        "ftp://localhost:1",
        "a:b@localhost:1",
        "localhost:x",
    ] {
        let said = client_at(address).arg("follow").arg(dir.path()).output().unwrap().stderr;
        assert!(String::from_utf8(said).unwrap().starts_with("error: "), "{address}");
    }
}
