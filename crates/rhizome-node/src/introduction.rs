//! How a node tells a client who it is, and proves that it has its key and the token before the client asks anything.
//!
//! Any local program can listen on a port. A proof covers the client's random challenge, so a copy is of no use later.
//! It also covers both ends of the connection as the node sees them, so a client can tell whether it was relayed.

use std::net::SocketAddr;
use std::path::PathBuf;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{Identity, PublicKey};

/// The query of `GET /v1/identity`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Challenge {
    #[serde(with = "hex")]
    challenge: [u8; 32],
    /// Shows that the client has the token. An operator's token may be guessable, so a stranger gets no proof to try
    /// guesses on.
    #[serde(default, with = "hex")]
    knock: Vec<u8>,
}

/// The two ends of a TCP connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Ends {
    /// The end that has dialled.
    pub client: SocketAddr,
    /// The end that has accepted.
    pub server: SocketAddr,
}

/// The answer to `GET /v1/identity`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Introduction {
    /// The node's key.
    pub key: PublicKey,
    /// The connection on which the challenge reached the node.
    #[serde(flatten)]
    pub ends: Ends,
    /// The absolute path of the token that the node has made, if it has made one.
    pub token_file: Option<PathBuf>,
    /// Empty if the node has no token.
    #[serde(with = "hex")]
    proof: Vec<u8>,
    /// The same under the node's [`Identity::api_secret`], for a client that has no token.
    #[serde(default, with = "hex")]
    key_proof: Vec<u8>,
}

impl Challenge {
    /// The route that answers a challenge.
    pub const ROUTE: &str = "/v1/identity";

    /// A new challenge, from a client that may have a token already.
    pub fn new(token: Option<&str>) -> Self {
        let mut new = Self { challenge: rand::random(), knock: Vec::new() };
        if let Some(token) = token {
            new.knock = new.mac(token).finalize().into_bytes().to_vec();
        }
        new
    }

    /// The path and the query to ask for.
    pub fn path(&self) -> String {
        let [challenge, knock] = [&self.challenge[..], &self.knock].map(hex::encode);
        format!("{}?challenge={challenge}&knock={knock}", Self::ROUTE)
    }

    /// Whether whoever made this challenge had the token.
    pub fn is_made_with(&self, token: &str) -> bool {
        self.mac(token).verify_slice(&self.knock).is_ok()
    }

    fn mac(&self, token: &str) -> Hmac<Sha256> {
        mac(token, &format!("knock {}", hex::encode(self.challenge)))
    }
}

impl Ends {
    /// Writes the addresses as the other end does, also if one socket takes both IP versions.
    pub fn new(client: SocketAddr, server: SocketAddr) -> Self {
        let plain = |end: SocketAddr| SocketAddr::new(end.ip().to_canonical(), end.port());
        Self { client: plain(client), server: plain(server) }
    }
}

impl Introduction {
    /// The answer of a node that has this token, or none.
    pub fn new(challenge: &Challenge, key: PublicKey, ends: Ends, token: Option<&str>) -> Self {
        let mut new =
            Self { key, ends, token_file: None, proof: Vec::new(), key_proof: Vec::new() };
        if let Some(token) = token {
            new.proof = new.mac(challenge, token).finalize().into_bytes().to_vec();
        }
        new
    }

    /// Adds the proof that the node has this identity.
    pub fn signed(self, challenge: &Challenge, identity: &Identity) -> Self {
        let key_proof =
            self.mac(challenge, &identity.api_secret()).finalize().into_bytes().to_vec();
        Self { key_proof, ..self }
    }

    /// As [`proves`](Self::proves), for the node with this identity, whatever its token.
    pub fn is_signed_by(&self, challenge: &Challenge, identity: &Identity) -> bool {
        self.mac(challenge, &identity.api_secret()).verify_slice(&self.key_proof).is_ok()
    }

    /// Whether a node with this token has given this answer to the challenge. The client must still compare
    /// [`ends`](Self::ends) with its own connection, and send the token on that very connection.
    pub fn proves(&self, challenge: &Challenge, token: &str) -> bool {
        self.mac(challenge, token).verify_slice(&self.proof).is_ok()
    }

    fn mac(&self, challenge: &Challenge, token: &str) -> Hmac<Sha256> {
        let (challenge, Ends { client, server }) = (hex::encode(challenge.challenge), self.ends);
        mac(token, &format!("proof {challenge} {} {client} {server}", self.key))
    }
}

fn mac(token: &str, text: &str) -> Hmac<Sha256> {
    Hmac::new_from_slice(token.as_bytes()).expect("HMAC takes any key").chain_update(text)
}
