//! Finds the node that a command was pointed at, and decides whether that may have the token.
//!
//! Invariant: a token leaves only after a fresh proof that its node answers, or to an `https://` address that the user has
//! named together with it. A client that has a token or the node's key makes no request without one of those.

use std::path::PathBuf;
use std::{env, fs};

use anyhow::{Context, anyhow, ensure};
use rhizome_node::{Challenge, DEFAULT_PORT, Identity, Introduction, Settings, TokenFile};

use super::Client;
use super::address::Address;
use super::answer::{Expected, Refusal, parse};
use super::connection::Connection;

const GIVE_TOKEN: &str =
    "give `--api-token-file` with the node's token, or `--config` with its settings";

pub struct Target {
    /// Where the node may be, the likeliest first.
    addresses: Vec<Address>,
    /// Whether the user has given the address. Any node there that proves the token is then meant.
    is_address_named: bool,
    has_settings: bool,
    /// That of the settings, if this user can read their key file.
    identity: Option<Identity>,
    token: Option<String>,
    /// Whether the user has given the token's file.
    is_token_named: bool,
}

/// A connection that is ready for one request.
pub struct Reached {
    pub connection: Connection,
    /// What to do if the request turns out to need a token.
    pub advice: String,
}

/// What the token does for a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Token {
    /// A read needs no token that only the node could point to, so it may do without a challenge.
    Needless,
    /// A read by hash has its block delivered only with the token.
    Useful,
    Needed,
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
        let is_address_named = address.is_some();
        let settings = config.map(Settings::read).transpose()?;
        let settings = settings.filter(|_| !is_address_named || client.api_token_file.is_none());
        let api = settings.as_ref().map(Settings::usual_api).transpose()?;
        let identity = match settings.as_ref().map(Settings::identity) {
            Some(identity) if !is_address_named => Some(identity?),
            identity => identity.and_then(Result::ok),
        };
        let has_settings = settings.is_some();
        let addresses = match (address, settings.zip(api.as_ref())) {
            (Some(address), _) => vec![address],
            (None, None) => vec![format!("127.0.0.1:{DEFAULT_PORT}")],
            (None, Some((settings, api))) => {
                // A node goes on with its old roster if the file is bad, and its clients must still find it.
                let usual = settings.resolve().map_or(api.address, |config| config.api.address);
                let last = api.last_address().filter(|&last| last != usual);
                [usual].iter().chain(&last).map(ToString::to_string).collect()
            }
        };
        let addresses = addresses.iter().map(|text| text.parse()).collect::<anyhow::Result<_>>();

        let is_settled =
            client.config.is_some() && api.as_ref().is_some_and(|api| api.token.is_some());
        let in_variable = variable("RHIZOME_API_TOKEN_FILE").filter(|_| !is_settled);
        let named_file = client.api_token_file.clone().or(in_variable.map(PathBuf::from));
        let token = match &named_file {
            Some(file) => {
                let text = fs::read_to_string(file)
                    .with_context(|| format!("cannot read {}", file.display()))?;
                Some(text.trim().into())
            }
            None => api.and_then(|api| api.token.or_else(|| api.own_token.or_spare().read().ok())),
        };
        let addresses = addresses.context("cannot use the API's address")?;
        let is_token_named = named_file.is_some();
        Ok(Self { addresses, is_address_named, has_settings, identity, token, is_token_named })
    }

    pub fn reach(&self, token: Token) -> anyhow::Result<Reached> {
        ensure!(
            token != Token::Needed || self.has_secret() || !self.has_settings,
            Refusal::unproven("this user can read neither the key nor the token of these settings, and so cannot tell their node from a stranger; run as the node's user, give `--api-token-file`, or give only `--api` to believe whatever listens there".into())
        );
        let mut failure = anyhow!("the node has no address");
        for address in &self.addresses {
            let reached = Connection::open(address).and_then(|connection| {
                if token == Token::Needless && !self.has_secret() {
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
        if address.has_tls() && self.is_token_named {
            // The certificate shows that this is the host for which the user means the token.
            connection.token = self.token.clone();
            return Ok(Reached { connection, advice: "the token is not this node's".into() });
        }
        let challenge = Challenge::new(self.token.as_deref());
        let node: Introduction = match connection.get(&challenge.path(), Expected::Json) {
            Err(error) if Refusal::is_final(&error) => {
                ensure!(!self.has_secret(), error.context(unproven(address)));
                // The request's own answer says what is wrong, if anything is.
                let connection = Connection::open(address)?;
                return Ok(Reached { connection, advice: GIVE_TOKEN.into() });
            }
            answer => parse(answer?)?,
        };
        let identity = self.identity.as_ref();
        ensure!(
            self.is_address_named || identity.is_none_or(|identity| identity.key() == node.key),
            "the node at {address} is not the one of these settings; start that one, or give `--api` with its address"
        );
        let is_proved = |token: &String| node.proves(&challenge, token);
        let token = self.token.clone().filter(is_proved);
        let is_known = token.is_some()
            || identity.is_some_and(|identity| node.is_signed_by(&challenge, identity));
        ensure!(is_known || !self.has_secret(), unproven(address));
        let is_direct = node.ends == connection.ends;
        // The node may run with another data directory than that of its settings.
        let is_local = is_direct && connection.ends.server.ip().is_loopback();
        let file = node.token_file.as_deref().filter(|_| is_local);
        let token = token.or_else(|| TokenFile::named(file?)?.read().ok());
        ensure!(is_known || token.as_ref().is_none_or(is_proved), unproven(address));
        if !is_direct {
            // Nothing tells a proxy from a thief that relays the challenge, so only the user can vouch for one.
            ensure!(
                !is_known || address.is_url(),
                Refusal::unproven(format!(
                    "{address} only passes requests on to a node, so it was not sent the token; if it is your proxy, tunnel or NAT, give `--api http://{address}`"
                ))
            );
            // A proxy may close a connection after each answer.
            connection = Connection::open(address)?;
        }
        connection.token = token.filter(is_proved);
        let advice = match &node.token_file {
            Some(file) => format!(
                "give `--api-token-file` with the node's token; on the node's machine it is in {file:?}, which only the node's user can read"
            ),
            None => GIVE_TOKEN.into(),
        };
        Ok(Reached { connection, advice })
    }

    fn has_secret(&self) -> bool {
        self.token.is_some() || self.identity.is_some()
    }
}

fn unproven(address: &Address) -> Refusal {
    Refusal::unproven(format!(
        "{address} has not proved that it has the token or the key, so it was sent no request; check the address, give `--api-token-file` with the token that the node was given, if any, and restart a node that still runs 0.4.0 or older"
    ))
}
