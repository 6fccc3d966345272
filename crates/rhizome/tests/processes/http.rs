//! What HTTP itself demands of a server.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::network::{Network, Node};

/// The whole answer, in lower case. Each of the `headers` ends with a line break.
fn ask(node: &Node, line: &str, headers: &str, body: &str) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(node.files.api).unwrap(), String::new());
    let rest = format!("authorization: {}\r\ncontent-length: {}", node.bearer(), body.len());
    write!(stream, "{line}\r\n{headers}connection: close\r\n{rest}\r\n\r\n{body}").unwrap();
    stream.read_to_string(&mut answer).unwrap();
    answer.to_lowercase()
}

fn status(answer: &str) -> u16 {
    answer[9..12].parse().unwrap()
}

#[test]
fn a_request_needs_one_valid_host() {
    let network = Network::ready(1);
    let ask = |line, headers| status(&ask(&network.nodes[0], line, headers, ""));
    for headers in ["", "host: localhost\r\nhost: localhost\r\n", "host: a b\r\n", "host:\r\n"] {
        assert_eq!(ask("GET /livez HTTP/1.1", headers), 400, "{headers}");
    }
    assert_eq!(ask("GET /livez HTTP/1.0", ""), 200);
    assert_eq!(ask("GET /v1/status HTTP/1.1", "host: proxy.example\r\n"), 200, "it has the token");
}

#[test]
fn nothing_is_signed_or_changed_under_a_precondition_that_fails() {
    let network = Network::ready(1);
    let node = &network.nodes[0];
    let ask = |request: &str, header: &str, body| {
        status(&ask(
            node,
            &format!("{request} HTTP/1.1"),
            &format!("host: localhost\r\n{header}\r\n"),
            body,
        ))
    };
    for header in ["if-match: \"tag\"", "if-match: *"] {
        assert_eq!(ask("PUT /v1/blocks/1", header, "refused"), 412);
        assert_eq!(ask("GET /v1/blocks/1", header, ""), 404);
    }
    assert_eq!(ask("PUT /v1/position", "if-match: \"tag\"", r#"{"height": 900}"#), 412);
    assert_ne!(node.get("/v1/status").json()["position"], 900);
    assert_eq!(ask("PUT /v1/blocks/1", "if-none-match: *", "block"), 201);
    for (header, put, get) in [
        ("if-none-match: *", 412, 304),
        ("if-none-match: \"tag\"", 200, 200),
        ("if-match: *", 200, 200),
        ("if-match: \"tag\"", 412, 412),
        ("if-unmodified-since: Sat, 01 Jan 2000 00:00:00 GMT", 200, 200),
    ] {
        assert_eq!(ask("PUT /v1/blocks/1", header, "block"), put, "{header}");
        assert_eq!(ask("GET /v1/blocks/1", header, ""), get, "{header}");
    }
}

#[test]
fn no_answer_may_be_cached() {
    let network = Network::ready(1);
    let paths = ["/v1/blocks/1", "/v1/deliveries?after=9-9", "/nowhere", "/v1/position", "/readyz"];
    for (path, expected) in paths.into_iter().zip([404, 410, 404, 405, 200]) {
        let answer = ask(&network.nodes[0], &format!("GET {path} HTTP/1.0"), "", "");
        assert!(
            status(&answer) == expected && answer.contains("cache-control: no-store"),
            "{answer}"
        );
    }
}

#[test]
fn no_change_is_made_in_spite_of_an_unknown_option() {
    let network = Network::ready(1);
    let (node, hash) = (&network.nodes[0], "0".repeat(64));
    let body = format!(r#"{{"height": 900, "hash": "{hash}", "next": [], "relay": true}}"#);
    for (pattern, item) in node.get("/openapi.json").json()["paths"].as_object().unwrap() {
        let path = pattern.replace("{height}", "1").replace("{key}", &hash).replace(['{', '}'], "");
        for method in ["put", "post", "delete"].iter().filter(|method| item.get(method).is_some()) {
            let line = format!("{} {path}?dryrun=true HTTP/1.0", method.to_uppercase());
            let answer = ask(node, &line, "", &body);
            assert!(status(&answer) == 400 && answer.contains("bad_query"), "{line}: {answer}");
        }
    }
    node.block(1).assert_error(404, "not_found");
    node.get(&format!("/v1/blocks/1?hsah={hash}")).assert_error(400, "bad_query");
}
