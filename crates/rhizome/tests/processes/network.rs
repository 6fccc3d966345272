//! A few node processes on loopback addresses of their own, and a plain HTTP client for them.

#[path = "../../../rhizome-transport/tests/ports/mod.rs"]
pub mod ports;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use rhizome_node::{Cursor, Delivery, Entry, LaidOutNode, Layout, TokenFile};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use ureq::{Agent, Body, http};

use crate::openapi;

/// Only a hang should ever reach it.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Node 0 is the producer.
pub struct Network {
    pub nodes: Vec<Node>,
    pub dir: TempDir,
}

pub struct Node {
    /// The status that a new block gets here, by the settings that were laid out.
    pub taken: u16,
    pub files: LaidOutNode,
    /// The UDP address, or that of the API if the roster has no single one.
    pub address: SocketAddr,
    process: Option<Child>,
    /// The token that was last read, for tests that remove the data directory under the node.
    token: Mutex<String>,
}

pub struct Answer {
    pub status: u16,
    pub body: Vec<u8>,
}

/// An open `/v1/deliveries`.
pub struct Stream(BufReader<ureq::BodyReader<'static>>);

impl Network {
    /// Running, and ready for a block.
    pub fn ready(nodes: usize) -> Self {
        Self::laid_out(nodes, |_| {}).start()
    }

    pub fn laid_out(nodes: usize, change: impl FnOnce(&mut Layout)) -> Self {
        let mut layout = Layout::new(addresses(nodes), 1);
        change(&mut layout);
        let dir = tempfile::tempdir().unwrap();
        let files = layout.write(dir.path()).unwrap().into_iter();
        let nodes = files.zip(layout.nodes).map(|(files, plan)| Node {
            address: plan.address.single().unwrap_or(files.api),
            taken: if plan.settings.publish_copies == Some(0) { 202 } else { 201 },
            files,
            process: None,
            token: Mutex::default(),
        });
        Self { nodes: nodes.collect(), dir }
    }

    pub fn start(mut self) -> Self {
        self.nodes.iter_mut().for_each(Node::start);
        self.nodes.iter().for_each(Node::await_ready);
        self
    }

    /// Publishes the usual block for each height, and waits until every running node has it.
    pub fn spread(&self, heights: impl IntoIterator<Item = u64>) {
        for height in heights {
            assert_eq!(self.nodes[0].publish(height, &block(height)).status, self.nodes[0].taken);
            self.nodes
                .iter()
                .filter(|node| node.process.is_some())
                .for_each(|node| node.await_blocks([height]));
        }
    }
}

impl Node {
    pub fn command(&self) -> Command {
        let mut command = rhizome(["run", "--config"]);
        command.arg(&self.files.config);
        command
    }

    pub fn start(&mut self) {
        self.start_as(&mut self.command());
    }

    pub fn start_as(&mut self, command: &mut Command) {
        self.spawn(command);
        self.await_api();
    }

    pub fn await_api(&self) {
        eventually("the API answers", || self.send("GET", "/livez", &[], &[]).ok());
    }

    /// Starts one of the lab's hostile peers in this node's place. It has no API.
    #[cfg(feature = "lab")]
    pub fn start_hostile(&mut self, kind: &str) {
        let mut command = rhizome(["peer", "--kind", kind, "--records", "/dev/null", "--config"]);
        command.arg(&self.files.config);
        self.spawn(&mut command);
    }

    pub fn spawn(&mut self, command: &mut Command) {
        let log = File::options().create(true).append(true).open(self.log_file()).unwrap();
        self.adopt(command.stderr(log).spawn().unwrap());
    }

    pub fn adopt(&mut self, process: Child) {
        assert!(self.process.replace(process).is_none());
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(self.process.as_ref().unwrap())
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(self.pid(), signal).unwrap();
    }

    pub fn end(&mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        let status =
            eventually("the process ends", || self.process.as_mut().unwrap().try_wait().unwrap());
        self.process = None;
        status
    }

    pub fn kill(&mut self) {
        self.end(Signal::KILL);
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.files.data_dir.join(name)
    }

    /// Makes every use of the `blocks` folder fail, as if it were a link to a volume that is not mounted.
    pub fn unmount_blocks(&self) {
        fs::rename(self.path("blocks"), self.path("unmounted")).unwrap();
        std::os::unix::fs::symlink("volume", self.path("blocks")).unwrap();
    }

    /// Undoes [`unmount_blocks`](Self::unmount_blocks).
    pub fn mount_blocks(&self) {
        fs::rename(self.path("unmounted"), self.path("volume")).unwrap();
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.log_file()).unwrap_or_default()
    }

    fn log_file(&self) -> PathBuf {
        self.files.config.with_file_name("log")
    }

    fn send(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<http::Response<Body>, ureq::Error> {
        let mut request =
            http::Request::builder().method(method).uri(format!("http://{}{path}", self.files.api));
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_global(Some(PATIENCE));
        Agent::from(config.build()).run(request.body(body)?)
    }

    /// The value of `Authorization` for the token that the node has made, if it has made one.
    pub fn bearer(&self) -> String {
        let mut token = self.token.lock().unwrap();
        if let Ok(found) = TokenFile::in_data_dir(&self.files.data_dir).read() {
            *token = found;
        }
        format!("Bearer {token}")
    }

    /// A request that changes something or reads messages has the node's own token, unless the headers have another.
    pub fn request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Answer {
        let (bearer, mut headers) = (self.bearer(), headers.to_vec());
        if (method != "GET" || is_private(path))
            && !headers.iter().any(|(name, _)| name.eq_ignore_ascii_case("authorization"))
        {
            headers.push(("authorization", &bearer));
        }
        self.request_as_stranger(method, path, &headers, body)
    }

    pub fn request_as_stranger(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Answer {
        let response = self.send(method, path, headers, body).unwrap();
        let status = response.status().as_u16();
        let body = match response.into_body() {
            endless if endless.mime_type() == Some("text/event-stream") => Vec::new(),
            body => body.into_with_config().read_to_vec().unwrap(),
        };
        openapi::assert_described(method, path, status, &body);
        Answer { status, body }
    }

    pub fn get(&self, path: &str) -> Answer {
        self.request("GET", path, &[], &[])
    }

    pub fn block(&self, height: u64) -> Answer {
        self.get(&format!("/v1/blocks/{height}"))
    }

    pub fn put(&self, height: u64, bytes: &[u8]) -> Answer {
        self.request("PUT", &format!("/v1/blocks/{height}"), &[], bytes)
    }

    /// The first answer other than "try again".
    pub fn publish(&self, height: u64, bytes: &[u8]) -> Answer {
        eventually("the producer answers", || {
            Some(self.put(height, bytes)).filter(|answer| answer.status != 503)
        })
    }

    pub fn set_highest_signed(&self, height: u64) {
        let body = format!("{{\"height\": {height}}}");
        assert_eq!(self.request("PUT", "/v1/highest-signed", &[], body.as_bytes()).status, 204);
    }

    pub fn await_outdated(&self) {
        eventually("the producer is outdated", || {
            (self.get("/v1/status").json()["outdated"] == true).then_some(())
        });
    }

    /// Lets a producer that has lost its disk sign again. It names height 0, as a client that keeps its bytes may.
    pub fn give_word(&self) {
        self.await_outdated();
        self.set_highest_signed(0);
    }

    /// Waits until this node is in office among the witnesses that its roster wishes for, who are so many.
    pub fn await_office(&self, witnesses: usize) {
        eventually(&format!("{} is in office", self.address), || {
            let epoch = self.get("/v1/status").json()["epoch"].take();
            let is_wished = epoch["witnesses"] == witnesses && epoch["is_changing"] == false;
            (is_wished && epoch["is_in_office"] == true).then_some(())
        });
    }

    pub fn await_ready(&self) {
        eventually("the node is ready", || (self.get("/readyz").status == 200).then_some(()));
    }

    /// Waits for the usual block at each height. Other bytes fail the test at once.
    pub fn await_blocks(&self, heights: impl IntoIterator<Item = u64>) {
        heights.into_iter().for_each(|height| self.await_bytes(height, &block(height)));
    }

    pub fn await_bytes(&self, height: u64, bytes: &[u8]) {
        let what = format!("{} has block {height}", self.address);
        let answer =
            eventually(&what, || Some(self.block(height)).filter(|answer| answer.status == 200));
        assert!(answer.body == bytes, "{} gave wrong bytes for height {height}", self.address);
    }

    pub fn stream(&self, after: Option<Cursor>) -> Stream {
        self.stream_with(&after.map(|cursor| format!("?after={cursor}")).unwrap_or_default(), &[])
    }

    /// The headers that the node puts to its client.
    pub fn questions(&self) -> impl Iterator<Item = Value> + use<> {
        self.events("/v1/headers", "header")
    }

    /// The data of a stream whose events all have this name.
    pub fn events(&self, path: &str, name: &'static str) -> impl Iterator<Item = Value> + use<> {
        let headers = [("authorization", &*self.bearer())];
        let body = self.send("GET", path, &headers[..usize::from(is_private(path))], &[]);
        let body = body.unwrap().into_body();
        BufReader::new(body.into_reader()).lines().map_while(Result::ok).filter_map(move |line| {
            let data = line.strip_prefix("data: ")?;
            openapi::assert_event_described(name, data);
            serde_json::from_str(data).ok()
        })
    }

    pub fn stream_with(&self, query: &str, headers: &[(&str, &str)]) -> Stream {
        let response = self.send("GET", &format!("/v1/deliveries{query}"), headers, &[]).unwrap();
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Stream(BufReader::new(response.into_body().into_reader()))
    }

    /// Checks that the log holds exactly these heights, once each and numbered from 1.
    pub fn assert_delivered_once(&self, heights: impl IntoIterator<Item = u64>) -> Vec<Delivery> {
        let expected: BTreeSet<u64> = heights.into_iter().collect();
        let deliveries = self.stream(None).deliveries(expected.len());
        assert_eq!(
            deliveries.iter().map(|delivery| delivery.height).collect::<BTreeSet<_>>(),
            expected
        );
        assert!(deliveries.iter().zip(1..).all(|(delivery, seq)| delivery.seq == seq));
        assert_eq!(self.get("/v1/status").json()["seq"], expected.len());
        deliveries
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
        let log = self.log();
        if thread::panicking() {
            eprintln!("--- the log of {}\n{log}", self.address);
        } else {
            assert!(!log.contains("panicked"), "{log}");
        }
    }
}

impl Answer {
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    #[track_caller]
    pub fn assert_error(&self, status: u16, name: &str) -> Value {
        assert_eq!(
            self.status,
            status,
            "{}",
            String::from_utf8_lossy(&self.body[..self.body.len().min(300)])
        );
        let body = self.json();
        assert_eq!(body["error"], name, "{body}");
        assert!(body["message"].as_str().is_some_and(|message| !message.is_empty()));
        body
    }
}

impl Stream {
    /// `None` if the stream has ended.
    pub fn entry(&mut self) -> Option<Entry> {
        let mut lines = (&mut self.0).lines().map_while(Result::ok);
        let mut field =
            |name: &str| lines.find_map(|line| Some(line.strip_prefix(name)?.to_owned()));
        let (name, id, data) = (field("event: ")?, field("id: ")?, field("data: ")?);
        let entry: Entry = serde_json::from_str(&data).unwrap();
        openapi::assert_event_described(&name, &data);
        assert_eq!(id, entry.cursor().to_string());
        let expected = match entry {
            Entry::Delivered(_) => "delivered",
            Entry::Gap(_) => "gap",
            Entry::Disputed(_) => "disputed",
        };
        assert_eq!(name, expected);
        Some(entry)
    }

    /// The next `count` entries, which must all be deliveries.
    pub fn deliveries(&mut self, count: usize) -> Vec<Delivery> {
        let delivery = |_| match self.entry() {
            Some(Entry::Delivered(delivery)) => delivery,
            other => panic!("expected a delivery, got {other:?}"),
        };
        (0..count).map(delivery).collect()
    }
}

/// Whether a read is one that the node's own client makes with the token.
fn is_private(path: &str) -> bool {
    path.starts_with("/v1/messages/")
        || matches!(path, "/v1/archive" | "/v1/headers")
        || path.contains("?hash=")
}

/// Addresses that no other test is using, but for a chance of one in thirty million.
/// A node that listens on all of the host's addresses must take its port from [`host_port`].
pub fn addresses(count: usize) -> impl Iterator<Item = SocketAddr> {
    let (a, b, port) =
        (rand::random_range(128..255), rand::random(), rand::random_range(20_000..21_000));
    (1..=count as u8).map(move |host| ([127, a, b, host], port).into())
}

/// A port that is free on every address of the host, and that no other test gets.
pub fn host_port() -> u16 {
    ports::reserve(1)
}

pub fn rhizome<'a>(args: impl IntoIterator<Item = &'a str>) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rhizome"));
    command.args(args).env_clear();
    command
}

/// The usual block for a height: several generations of bytes that do not compress.
pub fn block(height: u64) -> Vec<u8> {
    noise(height, 200_000)
}

pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

pub fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "it never happened that {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
