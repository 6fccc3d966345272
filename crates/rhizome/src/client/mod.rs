//! What the commands that talk to a node's HTTP API have in common.

mod address;
mod answer;
mod connection;
mod target;

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use rhizome_explain::Traces;
use rhizome_node::{BLOCK_HEADER, BlockHash, NetworkView, Peers, Status, Trace};
use serde::de::DeserializeOwned;
use ureq::http::{Method, Response};
use ureq::{AsSendBody, Body};

pub use self::answer::Refusal;
use self::answer::{Expected, parse, read_whole};
use self::target::{Target, Token};

/// A node answers most requests within 6 s, and one that is silent for this long is taken for frozen.
const PATIENCE: Duration = Duration::from_secs(15);
/// A node may take 66 s over a `PUT`, for the upload, the disk and the copies.
const PUT_PATIENCE: Duration = Duration::from_secs(75);
/// A quiet stream still carries a comment every 15 s.
const STREAM_PATIENCE: Duration = Duration::from_secs(40);

/// Which node to talk to. The variables are read in [`Target::of`], which must tell them from flags.
#[derive(clap::Args)]
pub struct Client {
    /// The address of the node's HTTP API, or the http:// or https:// URL of a proxy [default: that of --config, or 127.0.0.1:7400] [env: RHIZOME_API].
    #[arg(long, value_name = "HOST:PORT")]
    api: Option<String>,
    /// The node's settings, from which the API's address and token are read [env: RHIZOME_CONFIG].
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// A file with the API's bearer token [env: RHIZOME_API_TOKEN_FILE].
    #[arg(long, value_name = "FILE")]
    api_token_file: Option<PathBuf>,
}

impl Client {
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        parse(self.ask(Method::GET, path, (), Expected::Json, PATIENCE)?)
    }

    pub fn put<T: DeserializeOwned>(&self, path: &str, body: impl AsSendBody) -> anyhow::Result<T> {
        parse(self.ask(Method::PUT, path, body, Expected::Json, PUT_PATIENCE)?)
    }

    /// A `PUT` whose answer has no body.
    pub fn set(&self, path: &str, body: &serde_json::Value) -> anyhow::Result<()> {
        self.ask(Method::PUT, path, body.to_string(), Expected::Nothing, PATIENCE).map(drop)
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        parse(self.ask(Method::POST, path, "", Expected::Json, PATIENCE)?)
    }

    pub fn delete(&self, path: &str) -> anyhow::Result<()> {
        self.ask(Method::DELETE, path, (), Expected::Nothing, PATIENCE).map(drop)
    }

    /// The lines of a stream of server-sent events, until it ends or breaks.
    pub fn stream(&self, path: &str) -> anyhow::Result<impl Iterator<Item = String> + use<>> {
        let response = self.ask(Method::GET, path, (), Expected::Events, STREAM_PATIENCE)?;
        Ok(BufReader::new(response.into_body().into_reader()).lines().map_while(Result::ok))
    }

    /// A block's bytes, checked against `hash`, or else against the hash that the node names.
    pub fn block(&self, height: u64, hash: Option<BlockHash>) -> anyhow::Result<Vec<u8>> {
        let query = hash.map(|hash| format!("?hash={hash}")).unwrap_or_default();
        let path = format!("/v1/blocks/{height}{query}");
        let response = self.ask(Method::GET, &path, (), Expected::Bytes, PATIENCE)?;
        let named = response.headers().get(BLOCK_HEADER).cloned();
        let bytes = read_whole(response)?;
        let found = BlockHash::of(&bytes);
        let is_right = match hash {
            Some(hash) => hash == found,
            None => {
                let unnamed = "the answer does not name its block, as that of a node after 0.4.0 does; give `--hash`";
                named.context(unnamed)? == format!("{height}-{found}")
            }
        };
        ensure!(is_right, "the bytes that came are not block {height}; is a proxy in the way?");
        Ok(bytes)
    }

    pub fn status(&self) -> anyhow::Result<Status> {
        self.get("/v1/status")
    }

    pub fn peers(&self) -> anyhow::Result<Peers> {
        self.get("/v1/peers")
    }

    pub fn network(&self) -> anyhow::Result<NetworkView> {
        self.get("/v1/network")
    }

    pub fn traces(&self, path: &str) -> anyhow::Result<Traces> {
        let bytes = read_whole(self.ask(Method::GET, path, (), Expected::Bytes, PATIENCE)?)?;
        Ok(Traces::new([Trace::from_bytes(&bytes).context("cannot use the node's trace")?])?)
    }

    /// Looks for the node and its token anew each time, because a node that has lost its disk makes another.
    fn ask(
        &self,
        method: Method,
        path: &str,
        body: impl AsSendBody,
        expected: Expected,
        patience: Duration,
    ) -> anyhow::Result<Response<Body>> {
        let token = if !method.is_safe() {
            Token::Needed
        } else if path.contains("?hash=") {
            Token::Useful
        } else {
            Token::Needless
        };
        let reached = Target::of(self)?.reach(token)?;
        match reached.connection.exchange(method, path, body, expected, patience) {
            Err(error) if Refusal::is(&error, "unauthorized") => Err(error.context(reached.advice)),
            answer => answer,
        }
    }
}
