//! A node's HTTP API, as any client sees it.

use std::io::{self, BufRead, BufReader};
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use rhizome_mesh::{Finality, PublicKey};
use rhizome_node::{TokenFile, TokenHint};
use rhizome_trace::Trace;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use ureq::http::Response;
use ureq::typestate::WithBody;
use ureq::{Agent, Body, RequestBuilder, SendBody};

use super::paced::Paced;
use crate::plan::{BlockPlan, PUBLISH_RETRY};
use crate::record::{Answer, Hash, Outcome};

/// Longer than any promise allows, so that slowness is seen and judged, not cut short.
const PATIENCE: Duration = Duration::from_secs(10);
const BODY_PATIENCE: Duration = Duration::from_secs(30);

/// One node's API.
#[derive(Clone)]
pub struct Api {
    agent: Agent,
    address: SocketAddr,
    token: Option<String>,
    /// Read for each call, because a node that has lost its disk makes another token.
    own_token: Option<TokenFile>,
    /// The file that the node has named, if its data directory is not where its settings say.
    named_token: Arc<OnceLock<TokenFile>>,
    /// The time over which each block is streamed, unless blocks are put whole.
    build: Option<Duration>,
    finality: Finality,
}

/// One event of the stream of deliveries.
#[derive(Deserialize)]
#[serde(untagged)]
pub(super) enum Event {
    Delivered { cursor: String, seq: u64, height: u64, size: u64, hash: Hash },
    Gap { cursor: String, from: u64, to: u64 },
    Disputed { cursor: String, height: u64, hashes: [Hash; 2] },
}

#[derive(Deserialize)]
pub(super) struct Peers {
    pub(super) neighbours: Vec<Peer>,
    pub(super) cut_off: Vec<Peer>,
}

#[derive(Deserialize)]
pub(super) struct Peer {
    /// A key is written like a hash: 32 bytes in hexadecimal.
    pub(super) key: Hash,
    #[serde(default)]
    pub(super) bad_pieces: u32,
}

impl Api {
    /// A client of the API at an address.
    pub fn new(address: SocketAddr, token: Option<String>) -> Self {
        let config = Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_connect(Some(PATIENCE))
            .timeout_send_body(Some(PATIENCE))
            // A connection kept from before a restart would fail, and be held against the node.
            .max_idle_connections(0);
        Self {
            agent: config.build().into(),
            address,
            token,
            own_token: None,
            named_token: Arc::default(),
            build: None,
            finality: Finality::Witnesses,
        }
    }

    /// Says where the node keeps the token that it has made. Otherwise the first upload is sent twice, to find out.
    pub fn with_own_token(self, file: TokenFile) -> Self {
        Self { own_token: Some(file), ..self }
    }

    /// Says which answer to a `PUT` accepts a block.
    pub fn with_finality(self, finality: Finality) -> Self {
        Self { finality, ..self }
    }

    /// Streams each block over this time, if there is one.
    pub fn with_build(self, build: Option<Duration>) -> Self {
        Self { build, ..self }
    }

    /// What the node's flight recorder holds, if the node answers.
    pub fn trace(&self) -> Option<Trace> {
        let request = self.authorised(self.agent.get(self.url("/v1/trace")));
        let mut response = request.config().timeout_global(Some(PATIENCE)).build().call().ok()?;
        Trace::from_bytes(&response.body_mut().read_to_vec().ok()?).ok()
    }

    /// Publishes a block, and says how long to wait if another try could end differently.
    pub(super) fn publish(&self, block: &BlockPlan, bytes: &[u8]) -> (Outcome, Option<Duration>) {
        let soon = Some(PUBLISH_RETRY);
        let path = format!("/v1/blocks/{}", block.height);
        let response = match self.build {
            Some(build) => self.put(&format!("{path}?stream=true"), BODY_PATIENCE, |request| {
                request.send(SendBody::from_reader(&mut Paced::new(block, bytes, build)))
            }),
            None => self.put(&path, BODY_PATIENCE, |request| request.send(bytes)),
        };
        match response {
            Ok(mut response) => match response.status().as_u16() {
                202 if self.finality == Finality::Host => (Outcome::Accepted, None),
                410 if self.finality == Finality::Host => (Outcome::Refused, None),
                200 | 201 if self.finality == Finality::Host => (Outcome::Unknown, None),
                200 | 201 => (Outcome::Accepted, None),
                // The block may be signed, and no further try could have it confirmed.
                202 | 410 => (Outcome::Unknown, None),
                // After any other 503 the block may have been signed, and may be delivered.
                429 | 503 => match response.body_mut().read_to_string() {
                    Ok(body) if body.contains("\"busy\"") => {
                        (Outcome::Refused, retry_after(&response).or(soon))
                    }
                    Ok(body) if body.contains("\"not_ready\"") => (Outcome::Refused, soon),
                    Ok(body) if body.contains("\"outdated\"") => {
                        self.give_word();
                        (Outcome::Refused, soon)
                    }
                    _ => (Outcome::Unknown, soon),
                },
                400..500 => (Outcome::Refused, None),
                _ => (Outcome::Unknown, soon),
            },
            Err(ureq::Error::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                (Outcome::Refused, soon)
            }
            Err(_) => (Outcome::Unknown, soon),
        }
    }

    /// Lets a producer that has lost its disk, or has started under the host's finality, sign again. Each height always gets the same bytes, so none need be barred.
    fn give_word(&self) {
        self.put("/v1/highest-signed", PATIENCE, |request| request.send(&br#"{"height": 0}"#[..]))
            .ok();
    }

    /// Gives the node the position, if it is there to take it.
    pub(super) fn set_position(&self, from: u64, height: u64) {
        let body = format!("{{\"height\": {height}, \"from\": {from}}}");
        self.put("/v1/position", PATIENCE, |request| request.send(body.as_bytes())).ok();
    }

    /// Names the leaders from the first height on.
    pub(super) fn set_leaders(&self, leaders: &[PublicKey]) {
        let body = serde_json::json!({ "first_height": 1, "leaders": leaders }).to_string();
        self.put("/v1/leaders", PATIENCE, |request| request.send(body.as_bytes())).ok();
    }

    /// Whether the node has this height on its disk.
    pub(super) fn holds(&self, height: u64) -> bool {
        #[derive(Deserialize)]
        struct Status {
            heights: Vec<(u64, u64)>,
        }
        let status = self.text("/v1/status").and_then(|text| serde_json::from_str(&text).ok());
        status.is_some_and(|Status { heights }| {
            heights.iter().any(|&(first, last)| (first..=last).contains(&height))
        })
    }

    /// Asks for a block and hashes it as it comes, and says how long the answer took to begin.
    /// `None` if nothing listens.
    pub(super) fn fetch(&self, height: u64, hash: Option<Hash>) -> Option<(Answer, Duration)> {
        let asked = Instant::now();
        let query = hash.map(|hash| format!("?hash={}", String::from(hash))).unwrap_or_default();
        let response = self.get(&format!("/v1/blocks/{height}{query}"), Some(BODY_PATIENCE));
        let took = asked.elapsed();
        let answer = match response {
            Ok(response) if response.status() == 200 => blake3::Hasher::new()
                .update_reader(response.into_body().into_reader())
                .map_or(Answer::Nothing, |hasher| Answer::Bytes(Hash(hasher.finalize().into()))),
            Ok(response) => Answer::Error(response.status().as_u16()),
            Err(ureq::Error::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                return None;
            }
            Err(_) => Answer::Nothing,
        };
        Some((answer, took))
    }

    /// Whether the node says that a cursor is not from its log.
    pub(super) fn refuses(&self, cursor: &str) -> Option<bool> {
        let mut response =
            self.get(&format!("/v1/deliveries?after={cursor}"), Some(PATIENCE)).ok()?;
        match response.status().as_u16() {
            200 => Some(false),
            400..500 => {
                Some(!response.body_mut().read_to_string().ok()?.contains("cursor_too_old"))
            }
            _ => None,
        }
    }

    /// The deliveries from the oldest on, until the connection breaks or has lasted for `limit`.
    pub(super) fn deliveries(
        &self,
        limit: Option<Duration>,
    ) -> Option<impl Iterator<Item = serde_json::Result<Event>> + use<>> {
        self.stream("/v1/deliveries", limit)
    }

    /// Sends a vote to all, and returns whether the node took it on.
    pub(super) fn vote(&self, topic: &str, to: Option<PublicKey>, data: &[u8]) -> bool {
        let query = to.map(|key| format!("?to={key}")).unwrap_or_default();
        let request = self.agent.post(self.url(&format!("/v1/messages/{topic}{query}")));
        let request = bearing(request, self.token_for_changes());
        let response = request.config().timeout_global(Some(PATIENCE)).build().send(data);
        response.is_ok_and(|response| response.status() == 202)
    }

    /// The sender and the data of each vote that arrives. Data that is not base64 is given as empty.
    pub(super) fn votes(
        &self,
        topic: &str,
    ) -> Option<impl Iterator<Item = (Hash, Vec<u8>)> + use<>> {
        #[derive(Deserialize)]
        struct Message {
            from: Hash,
            data: String,
        }
        let messages = self.stream(&format!("/v1/messages/{topic}"), None)?.flatten();
        Some(
            messages.map(|Message { from, data }| {
                (from, BASE64_STANDARD.decode(data).unwrap_or_default())
            }),
        )
    }

    /// The data of a route's server-sent events.
    fn stream<T: DeserializeOwned>(
        &self,
        path: &str,
        limit: Option<Duration>,
    ) -> Option<impl Iterator<Item = serde_json::Result<T>> + use<T>> {
        let response = self.get(path, limit).ok().filter(|response| response.status() == 200)?;
        let lines =
            BufReader::new(response.into_body().into_reader()).lines().map_while(Result::ok);
        Some(lines.filter_map(|line| Some(serde_json::from_str(line.strip_prefix("data:")?))))
    }

    pub(super) fn peers(&self) -> Option<Peers> {
        serde_json::from_str(&self.text("/v1/peers")?).ok()
    }

    /// Some of the node's counters.
    pub(super) fn counters<const N: usize>(&self, names: [&str; N]) -> Option<[u64; N]> {
        let text = self.text("/metrics")?;
        let value = |name| {
            text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
        };
        names.into_iter().map(value).collect::<Option<Vec<_>>>()?.try_into().ok()
    }

    fn text(&self, path: &str) -> Option<String> {
        let mut response =
            self.get(path, Some(PATIENCE)).ok().filter(|response| response.status() == 200)?;
        response.body_mut().read_to_string().ok()
    }

    fn get(&self, path: &str, limit: Option<Duration>) -> Result<Response<Body>, ureq::Error> {
        let has_use = path.starts_with("/v1/messages/") || path.contains("?hash=");
        let token = if has_use { self.token_for_changes() } else { self.token.clone() };
        bearing(self.agent.get(self.url(path)), token).config().timeout_global(limit).build().call()
    }

    fn put(
        &self,
        path: &str,
        limit: Duration,
        send_body: impl Fn(RequestBuilder<WithBody>) -> Result<Response<Body>, ureq::Error>,
    ) -> Result<Response<Body>, ureq::Error> {
        let send = || {
            let request = bearing(self.agent.put(self.url(path)), self.token_for_changes());
            send_body(request.config().timeout_global(Some(limit)).build())
        };
        let mut response = send()?;
        if response.status() == 401
            && let Ok(hint) =
                serde_json::from_reader::<_, TokenHint>(response.body_mut().as_reader())
            && hint.token_for(self.address).is_some()
        {
            self.named_token.get_or_init(|| TokenFile(hint.token_file));
            return send();
        }
        Ok(response)
    }

    fn token_for_changes(&self) -> Option<String> {
        let own = || self.named_token.get().or(self.own_token.as_ref())?.read().ok();
        self.token.clone().or_else(own)
    }

    fn authorised<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        bearing(request, self.token.clone())
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }
}

fn bearing<B>(request: RequestBuilder<B>, token: Option<String>) -> RequestBuilder<B> {
    match token {
        Some(token) => request.header("Authorization", format!("Bearer {token}")),
        None => request,
    }
}

fn retry_after(response: &Response<Body>) -> Option<Duration> {
    let seconds = response.headers().get("retry-after")?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_publisher_that_is_told_to_wait_waits_as_long_as_it_is_told() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let api = Api::new(listener.local_addr().unwrap(), None);
        let node = std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap() == "block");
            let head = "HTTP/1.1 503 Busy\r\nRetry-After: 7\r\nContent-Length: 16\r\n\r\n";
            write!(stream, "{head}{{\"error\":\"busy\"}}").unwrap();
        });
        let block = BlockPlan { at: Duration::ZERO, height: 1, size: 6, producer: 0 };
        assert_eq!(
            api.publish(&block, b"block\n"),
            (Outcome::Refused, Some(Duration::from_secs(7)))
        );
        node.join().unwrap();
    }
}
