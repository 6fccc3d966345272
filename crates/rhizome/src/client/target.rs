//! Finds the node that a command was pointed at, and decides whether that may have the token.
//!
//! Invariant: a token leaves only after a fresh proof that its node answers, or to an `https://` address that the user has
//! named together with it. A client that has a token makes no request without one of those.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, anyhow, ensure};
use rhizome_node::{Challenge, DEFAULT_PORT, Introduction, PublicKey, Settings, TokenFile};
use serde::Deserialize;

use super::Client;
use super::address::Address;
use super::answer::{Expected, Refusal, parse};
use super::connection::Connection;
use crate::options::switch;

const GIVE_TOKEN: &str =
    "give `--api-token-file` with the node's token, or `--config` with its settings";

pub struct Target {
    /// Where the node may be, the likeliest first.
    addresses: Vec<Address>,
    /// The key of the node that is meant, if only its settings say where it is.
    key: Option<PublicKey>,
    token: Option<Token>,
}

struct Token {
    text: String,
    source: Source,
}

#[derive(PartialEq)]
enum Source {
    /// The user has given its file.
    Named,
    /// The setting `api_token_file`.
    Setting,
    /// A node that ran as this user has made it.
    DataDir { owner: u32 },
}

/// A connection that is ready for one request.
pub struct Reached {
    pub connection: Connection,
    /// What to do if the request turns out to need a token.
    pub advice: String,
}

impl Target {
    /// Flags beat variables, and so do the settings that a flag names.
    pub fn of(client: &Client) -> anyhow::Result<Self> {
        let variable = |name| env::var(name).ok().filter(|value| !value.is_empty());
        let (address, config) = match (&client.api, &client.config) {
            // The settings may be those of another node than the one at that address.
            (None, None) => match variable("RHIZOME_API") {
                Some(address) => (Some(address), None),
                None => (None, variable("RHIZOME_CONFIG").map(PathBuf::from)),
            },
            (address, config) => (address.clone(), config.clone()),
        };
        let is_named = address.is_some();
        let settings = config.map(Settings::read).transpose()?;
        let settings = settings.filter(|_| !is_named || client.api_token_file.is_none());
        let api = settings.as_ref().map(Settings::usual_api).transpose()?;
        let (addresses, key) = match (address, settings.zip(api.as_ref())) {
            (Some(address), _) => (vec![address], None),
            (None, None) => (vec![format!("127.0.0.1:{DEFAULT_PORT}")], None),
            (None, Some((settings, api))) => {
                let key = settings.identity()?.key();
                // A node goes on with its old roster if the file is bad, and its clients must still find it.
                let usual = settings.resolve().map_or(api.address, |config| config.api.address);
                let last = api.last_address().filter(|&last| last != usual);
                ([usual].iter().chain(&last).map(ToString::to_string).collect(), Some(key))
            }
        };
        let addresses = addresses.iter().map(|text| text.parse()).collect::<anyhow::Result<_>>();

        let is_settled =
            client.config.is_some() && api.as_ref().is_some_and(|api| api.token.is_some());
        let in_variable = variable("RHIZOME_API_TOKEN_FILE").filter(|_| !is_settled);
        let is_open = env::var("RHIZOME_API_OPEN").ok().and_then(|text| switch(&text).ok());
        let token = match client.api_token_file.clone().or(in_variable.map(PathBuf::from)) {
            Some(file) => {
                let text = fs::read_to_string(&file)
                    .with_context(|| format!("cannot read {}", file.display()))?;
                Some(Token { text: text.trim().into(), source: Source::Named })
            }
            None => api.and_then(|api| match api.token {
                Some(text) => Some(Token { text, source: Source::Setting }),
                None if is_open.unwrap_or(api.open) => None,
                None => {
                    let (text, owner) = api.own_token.or_spare().read_with_owner().ok()?;
                    Some(Token { text, source: Source::DataDir { owner } })
                }
            }),
        };
        let addresses = addresses.context("cannot use the API's address")?;
        Ok(Self { addresses, key, token })
    }

    /// A read needs no token that only the node could point to, so it may do without a challenge.
    pub fn reach(&self, is_read: bool) -> anyhow::Result<Reached> {
        let mut failure = anyhow!("the node has no address");
        for address in &self.addresses {
            let reached = Connection::open(address).and_then(|connection| {
                if is_read && self.token.is_none() && self.key.is_none() {
                    return Ok(Reached { connection, advice: GIVE_TOKEN.into() });
                }
                self.challenge(connection, address)
            });
            match reached {
                Ok(reached) => return Ok(reached),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    fn challenge(&self, mut connection: Connection, address: &Address) -> anyhow::Result<Reached> {
        let in_hand = self.token.as_ref().map(|token| token.text.clone());
        if address.has_tls() && self.has_named_token() {
            // The certificate shows that this is the host for which the user means the token.
            connection.token = in_hand;
            return Ok(Reached { connection, advice: "the token is not this node's".into() });
        }
        let challenge = Challenge::new(in_hand.as_deref());
        let node: Introduction = match connection.get(&challenge.path(), Expected::Json) {
            Err(error) if Refusal::is_final(&error) => {
                ensure!(in_hand.is_none(), error.context(unproven(address)));
                return self.without_proof(address);
            }
            answer => parse(answer?)?,
        };
        self.check_key(node.key, address)?;
        let (ends, is_direct) = (connection.ends, node.ends == connection.ends);
        let file =
            node.token_file.as_deref().filter(|_| is_direct && ends.server.ip().is_loopback());
        let tokens = [in_hand, file.and_then(|file| self.token_in(file))];
        let token = tokens.iter().flatten().find(|token| node.proves(&challenge, token)).cloned();
        ensure!(token.is_some() || tokens == [None, None], unproven(address));
        if !is_direct {
            // Nothing tells a proxy from a thief that relays the challenge, so only the user can vouch for one.
            ensure!(
                token.is_none() || address.is_url(),
                Refusal::unproven(format!(
                    "{address} only passes requests on to a node, so it was not sent the token; if it is your proxy, tunnel or NAT, give `--api http://{address}`"
                ))
            );
            // A proxy may close a connection after each answer.
            connection = Connection::open(address)?;
        }
        connection.token = token;
        let advice = match &node.token_file {
            Some(file) => format!(
                "give `--api-token-file` with the node's token; on the node's machine it is in {file:?}, which only the node's user can read"
            ),
            None => GIVE_TOKEN.into(),
        };
        Ok(Reached { connection, advice })
    }

    /// The token in a file that the listener has named. The node may run with another data directory than that of its
    /// settings, but a file of another user is that user's own token.
    fn token_in(&self, file: &Path) -> Option<String> {
        let (text, owner) = TokenFile::named(file)?.read_with_owner().ok()?;
        self.token
            .as_ref()
            .is_none_or(|token| token.source == Source::DataDir { owner })
            .then_some(text)
    }

    /// A client with no token has no proof to ask for. Its request's own answer says what is wrong, if anything is.
    fn without_proof(&self, address: &Address) -> anyhow::Result<Reached> {
        #[derive(Deserialize)]
        struct Status {
            key: PublicKey,
        }
        if self.key.is_some() {
            let status = Connection::open(address)?.get("/v1/status", Expected::Json);
            self.check_key(parse::<Status>(status.context(GIVE_TOKEN)?)?.key, address)?;
        }
        Ok(Reached { connection: Connection::open(address)?, advice: GIVE_TOKEN.into() })
    }

    fn check_key(&self, found: PublicKey, address: &Address) -> anyhow::Result<()> {
        ensure!(
            self.key.is_none_or(|key| key == found),
            "the node at {address} is not the one of these settings; start that one, or give `--api` with its address"
        );
        Ok(())
    }

    fn has_named_token(&self) -> bool {
        self.token.as_ref().is_some_and(|token| token.source == Source::Named)
    }
}

fn unproven(address: &Address) -> Refusal {
    Refusal::unproven(format!(
        "{address} has not proved that it has the token, so it was sent no request; check the address and the token's file, restart a node that still runs 0.4.0 or older, and give only `--api` for a node that was started with `--api-open`"
    ))
}
