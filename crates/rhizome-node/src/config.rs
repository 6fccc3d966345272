//! A node's settings: as they stand in `rhizome.toml`, and checked and ready to use.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

use rhizome_mesh::{
    Identity, Judge, MemberAddress, Openness, Pin, Roster, RosterDigest, Schedule, Standing, Tuning,
};
use rhizome_transport::{DEFAULT_PORT, TransportConfig, own_entry};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::TokenFile;
use crate::error::MIN_TOKEN_LEN;
use crate::roster_file::{RosterFiles, RosterSource, keep_reading};
use crate::sans_io::{Knowledge, Past, check_none_disowned, judge_roster};
use crate::store::{Directory, Disk, Label, Ledger, OpenError, Opening, Store};
use crate::succession::{self, Descent};
use crate::{ConfigError, Signer, SocketSigner, StartError};

/// Twice the 64 blocks that a returning node must be able to fetch, because that window moves while it
/// catches up.
const DEFAULT_RETAIN_BLOCKS: usize = 128;

/// The contents of `rhizome.toml`. Whatever is left out gets its default in [`Settings::resolve`].
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The node's key file.
    pub key: PathBuf,
    /// The network's roster file. It is empty if `roster_digest` stands in for it.
    #[serde(default, skip_serializing_if = "is_empty")]
    pub roster: PathBuf,
    /// The roster to [fetch](Self::fetch) from the nodes in `bootstrap`.
    pub roster_digest: Option<RosterDigest>,
    /// With this, a node that is not in the roster is an open follower, and starts its search for parents here.
    pub bootstrap: Option<Vec<MemberAddress>>,
    // This lets anybody follow the chain with no operator's consent. It is off at members because each stranger takes a
    // slot and a share of the uplink. Set it at those that are to serve the public. See journal/open-followers.md.
    /// How many followers the node serves that nobody has pinned. By default none, or 7 at an open follower.
    pub open_followers: Option<usize>,
    /// See [`Config::data_dir`].
    pub data_dir: PathBuf,
    /// See [`Config::listen`]. By default `advertise`, or the node's address in the roster. If that has names or
    /// several addresses, or some member needs the other IP version, `[::]` with the same port.
    /// With no address in the roster, `[::]:7400`.
    pub listen: Option<SocketAddr>,
    /// See [`Config::advertise`].
    pub advertise: Option<MemberAddress>,
    /// The TCP address of the HTTP API. By default the UDP port's number, on loopback.
    pub api: Option<SocketAddr>,
    // The operator's token guards reads too, and outlasts the data directory. It is off because a node on loopback makes
    // its own. Set it behind a proxy, or for a client of another user; any other address requires it. There is no gain
    // to measure. See journal/api-token.md.
    /// A file with the [token](ApiConfig::token) that clients must show. Needed unless the API is on loopback.
    pub api_token_file: Option<PathBuf>,
    // This spares clients the token. It is off because any local user can then have the node sign. Turn it on only
    // where every program on the machine is trusted. There is no gain to measure. See journal/api-token.md.
    /// See [`ApiConfig::open`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub api_open: bool,
    // A signer keeps the key that can be slashed out of the process that faces the network. It is off because it is a
    // second process to keep running, and adds a sync to each block. Set it for a validator with stake to lose. See
    // journal/signer.md, which has the cost.
    /// The process that has the keys of this producer's [`signers`](crate::Member::signers), as `unix:PATH`.
    pub signer: Option<SocketSigner>,
    /// See [`Config::offload`]. By default true.
    pub offload: Option<bool>,
    /// See [`Config::uplink_mbit`].
    pub uplink_mbit: Option<u32>,
    /// See [`Config::downlink_mbit`].
    pub downlink_mbit: Option<u32>,
    /// See [`Config::retain_blocks`]. By default 128.
    pub retain_blocks: Option<usize>,
    /// See [`Config::retain_seconds`].
    pub retain_seconds: Option<u32>,
    /// See [`Config::publish_quorum`]. By default 3, or half of fewer possible neighbours.
    pub publish_quorum: Option<usize>,
    /// See [`Config::publish_copies`]. By default 2.
    pub publish_copies: Option<usize>,
    /// See [`Config::workers`]. By default one fewer than the cores, from 2 to 6.
    pub workers: Option<usize>,
    /// See [`Config::client_judges`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub client_judges: bool,
    /// See [`Config::pins`]. In the file each is a `[[pin]]`.
    #[serde(default, rename = "pin", skip_serializing_if = "Vec::is_empty")]
    pub pins: Vec<Pin>,
    /// The file that these settings were read from.
    #[serde(skip)]
    pub file: Option<PathBuf>,
}

fn is_empty(path: &Path) -> bool {
    path.as_os_str().is_empty()
}

/// Everything that a node needs to start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The node's keys.
    pub identity: Identity,
    /// The file that those were read from. The node notes beside it, as `NAME.used`, that the key has had a block.
    pub key_file: Option<PathBuf>,
    // Off by default. `Settings::signer` says why, and when to set it.
    /// Signs the blocks for which this member's entry has [`signers`](crate::Member::signers).
    pub signer: Option<Arc<dyn Signer>>,
    /// The network. A node that is not in it is a follower.
    pub roster: Arc<Roster>,
    // Pins give followers and hidden members their links: behind a firewall and without pins, five of ten members among
    // 1,000 got no block. There are none by default because both operators must agree on each. Set them for sentries
    // and followers. See journal/pins.md.
    /// The peers that the node keeps a link with, whatever else happens. They are the only
    /// neighbours of a follower, or of a member that has no address in the roster.
    pub pins: Vec<Pin>,
    /// Whether the node follows the network as a stranger, and how many strangers it serves.
    pub openness: Openness,
    /// The file that [`Node::reload`](crate::Node::reload) reads.
    pub roster_file: Option<PathBuf>,
    /// Whether `roster` is that file's, or one that a client [gave](crate::Node::give_roster).
    pub roster_source: RosterSource,
    /// The settings file whose pins the node reads too.
    pub pins_file: Option<PathBuf>,
    /// Where blocks and the delivery log are kept. It is created if it is missing.
    pub data_dir: PathBuf,
    /// The UDP address to bind; `[::]` is every address of both IP versions.
    /// Behind NAT it differs from the one in the roster.
    pub listen: SocketAddr,
    /// Where other members reach this one, if it has moved from the address in the roster. They use the address once
    /// it has answered them. Only a public member may have one.
    pub advertise: Option<MemberAddress>,
    /// Whether the kernel and the network card may segment and join runs of datagrams, which saves CPU. A link whose
    /// segmented sends are lost does without by itself.
    pub offload: bool,
    // The two ceilings leave the rest of a shared line to others. They are off because a node measures its rates
    // itself. Set them where the line is shared or metered. What other traffic gains was not measured; true ceilings
    // changed the p99 by -14 ± 5 ms at the target's links (simulated, 100 nodes). See journal/measured-limits.md.
    /// A ceiling on the rate at which the node sends, in Mbit/s of IP packets. It measures what
    /// its line can carry, so this is needed only to leave some of the line to others.
    pub uplink_mbit: Option<u32>,
    /// The same for the rate at which it lets its neighbours send to it.
    pub downlink_mbit: Option<u32>,
    /// How many of the highest blocks are kept for clients and for neighbours that catch up. Among
    /// several producers, those above the position and those that are still spreading come on top.
    pub retain_blocks: usize,
    /// Older blocks are kept too until they are this old, within the bytes of `retain_blocks` + 32 blocks of
    /// the largest size or of 8 MiB. By default 120, or 0 if `retain_blocks` is under 64.
    ///
    /// That also ends at 8,192 blocks, or once blocks take as much of the disk as is free. A restart begins the time anew.
    pub retain_seconds: Option<u32>,
    /// How many neighbours must have told a producer their newest height before it signs anything.
    /// By default 3, or half of fewer possible neighbours, under the roster and the pins in force.
    pub publish_quorum: Option<usize>,
    /// The fewest other nodes that must have synced a block before publishing it succeeds. A quorum of the
    /// producer's [witnesses](Roster::wish) must in any case, so a higher number never means fewer copies.
    /// With 0 there are no witnesses, and a `PUT` gets 202: a lost disk can then lose a block, and sign its height again.
    pub publish_copies: usize,
    /// Whether a producer refuses a `publish_copies` of up to 2 that it could never meet, as it does a higher one, and never
    /// settles for one copy among three nodes. Settings that give the number do. The default must suit a network of two.
    pub insists_on_copies: bool,
    /// Threads for checking, decoding and committing.
    pub workers: usize,
    // A judge keeps a producer from taking heights that it does not lead, as one validator did under random leaders. It
    // is off because only the host knows the leaders. Set it when the roster's schedule cannot name them. The gain is a
    // stall avoided, and was not measured as a time. See journal/embedding.md.
    /// Decides which headers' blocks are carried. Without one, all that the roster allows are.
    pub judge: Option<Arc<dyn Judge>>,
    // This gives a client in another language a judge's protection from producers that do not lead. It is off because
    // no block is taken until a client answers, and the client's delay adds to every hop. Turn it on when the roster's
    // schedule cannot name the leaders. Neither the gain nor that delay was measured. journal/embedding.md says why
    // there is a judge, and journal/bugs/u05-judge-that-was-away-starves.md how the questions are kept.
    /// Whether a header that the `judge` lets pass also waits for the client to
    /// [answer](crate::Node::answer) a question about it.
    pub client_judges: bool,
    /// What only the lab has reason to change.
    #[doc(hidden)]
    pub tuning: Tuning,
    /// Where the HTTP API is served, by a program that serves it.
    pub api: ApiConfig,
}

/// Where the HTTP API listens, and whom it lets in.
#[derive(Clone)]
pub struct ApiConfig {
    /// The TCP address.
    pub address: SocketAddr,
    /// The bearer token that every request under `/v1` and `/metrics` must carry.
    pub token: Option<String>,
    /// Without a `token`, the API makes one and keeps it here. Only messages, and calls that sign or change something, need
    /// that one.
    pub own_token: TokenFile,
    /// Without a `token`, takes those calls from anybody on loopback.
    pub open: bool,
}

impl Settings {
    /// Reads a settings file. The paths in it are taken to be relative to the file.
    pub fn read(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let text = read(path)?;
        let mut settings: Self = toml::from_str(&text).map_err(|error| {
            // The parser's own message quotes the line, and this may be a key file or a token.
            let before = text.bytes().take(error.span().map_or(0, |span| span.start));
            let line = 1 + before.filter(|&byte| byte == b'\n').count();
            ConfigError::Syntax(path.into(), format!("line {line}: {}", error.message()))
        })?;
        settings.check_roster_source().map_err(|why| ConfigError::Syntax(path.into(), why))?;
        let Self { key, roster, data_dir, api_token_file, signer, .. } = &mut settings;
        let socket = signer.as_mut().map(|signer| &mut signer.path);
        let roster = Some(roster).filter(|roster| !is_empty(roster));
        for relative in
            [key, data_dir].into_iter().chain(roster).chain(api_token_file).chain(socket)
        {
            *relative = path.parent().unwrap_or(path).join(&*relative);
        }
        Ok(Self { file: Some(path.into()), ..settings })
    }

    /// Reads the key, the roster and the token, fills in the defaults and checks the whole.
    pub fn resolve(self) -> Result<Config, ConfigError> {
        let files = RosterFiles { file: self.roster_file()?, data_dir: self.data_dir.clone() };
        let (identity, (roster, roster_source)) = (self.identity()?, files.read_as_any_user()?);
        let (usual_api, openness) = (self.usual_api()?, self.openness());
        let usual = TransportConfig::new(identity, roster);
        let default = Config::with_transport(
            TransportConfig { pins: self.pins, openness, ..usual },
            self.data_dir,
        )?;
        let (listen, advertise) = (self.listen, self.advertise.clone());
        let listen =
            TransportConfig { listen, advertise, ..default.for_transport() }.listen_address();
        let api = match default.roster.standing_of(&default.identity.key()) {
            Standing::Public => default.api.address,
            Standing::Hidden | Standing::Follower => default_api_address(&listen.into()),
        };
        let config = Config {
            roster_file: Some(files.file),
            roster_source,
            signer: self.signer.map(|signer| Arc::new(signer) as _),
            key_file: Some(self.key),
            pins_file: self.file,
            listen,
            advertise: self.advertise,
            offload: self.offload.unwrap_or(default.offload),
            uplink_mbit: self.uplink_mbit,
            downlink_mbit: self.downlink_mbit,
            retain_blocks: self.retain_blocks.unwrap_or(default.retain_blocks),
            retain_seconds: self.retain_seconds,
            publish_quorum: self.publish_quorum,
            publish_copies: self.publish_copies.unwrap_or(default.publish_copies),
            insists_on_copies: self.publish_copies.is_some(),
            workers: self.workers.unwrap_or(default.workers),
            client_judges: self.client_judges,
            api: ApiConfig { address: self.api.unwrap_or(api), ..usual_api },
            ..default
        };
        config.check()?;
        Ok(config)
    }

    /// Reads the key file.
    pub fn identity(&self) -> Result<Identity, ConfigError> {
        Identity::parse(&Zeroizing::new(read(&self.key)?))
            .map_err(|error| ConfigError::Key(self.key.clone(), error))
    }

    /// The API as far as these settings say without the roster. Unless `api` is set, the address is a guess.
    pub fn usual_api(&self) -> Result<ApiConfig, ConfigError> {
        let guess = default_api_address(&self.listen.map(Into::into).unwrap_or_default());
        let token = self.api_token_file.as_deref().map(read).transpose()?;
        let token = token.map(|text| text.trim().to_owned());
        let own_token = TokenFile::in_data_dir(&self.data_dir);
        Ok(ApiConfig { address: self.api.unwrap_or(guess), token, own_token, open: self.api_open })
    }
}

impl Config {
    /// Reads a settings file and the files that it names, and [fetches](Settings::fetch) a roster that it names by digest.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        Settings::read(path)?.fetch()?.resolve()
    }

    /// What a start would do with the data directory. It writes nothing, and is safe beside a
    /// running node.
    pub fn opening(&self) -> Result<Opening, OpenError> {
        Opening::of(&Directory::unlocked(&self.data_dir), self.label())
    }

    /// Brings the data directory to this release's format, after which the node cannot go back. The node must be stopped.
    pub fn migrate(&self) -> Result<(), OpenError> {
        let (directory, _lock) = Directory::lock(&self.data_dir)?;
        keep_reading(self.roster_file.as_deref(), &directory)?;
        Store::migrate(directory, self.label(), rand::random())
    }

    /// Fails if a start or a reload would refuse the roster for what the data directory holds. It writes nothing either.
    /// With `may_disown` the roster passes although it disowns blocks there.
    pub fn check_stored_blocks(&self, may_disown: bool) -> Result<(), StartError> {
        let disk = Directory::unlocked(&self.data_dir);
        let unusable = |error| StartError::DataDir(self.data_dir.clone(), error);
        let ledger = Store::peek(&disk, self.label()).map_err(|error| unusable(error.into()))?;
        let epoch = Store::peek_epoch(&disk, self.label()).map_err(unusable)?;
        self.check_against(&ledger, &disk, &epoch, Knowledge::Current)?;
        Store::rehearse(Directory::unlocked(&self.data_dir), self.label()).map_err(unusable)?;
        if !may_disown {
            let disowned = ledger.newly_disowned(&self.roster, &disk);
            check_none_disowned(disowned.map_err(|error| unusable(error.into()))?.into_iter())?;
        }
        Ok(())
    }

    /// What the roster says of the witnesses and has no effect. This reads the data directory, and writes nothing.
    pub fn witness_warnings(&self) -> Vec<String> {
        match Store::peek_epoch(&Directory::unlocked(&self.data_dir), self.label()) {
            Ok(saved) => succession::warnings(&self.roster, Descent::saved(&saved)),
            Err(error) => {
                let unknown = format!("the roster was not compared with the node's epoch: {error}");
                [succession::warnings(&self.roster, None), vec![unknown]].concat()
            }
        }
    }

    fn label(&self) -> Label {
        Label::new(self.roster.network_id(), self.identity.key())
    }

    pub(crate) fn check_against(
        &self,
        ledger: &Ledger,
        disk: &dyn Disk,
        saved_epoch: &[u8],
        knowledge: Knowledge,
    ) -> Result<(), StartError> {
        let last = ledger
            .outline(disk)
            .map_err(|error| StartError::DataDir(self.data_dir.clone(), error.into()))?;
        let epoch = rhizome_mesh::saved_epoch(saved_epoch);
        Ok(judge_roster(&self.roster, &Past { last, ledger, epoch, knowledge })?)
    }

    /// Says so if nothing in these settings keeps one producer from taking another's heights.
    pub fn trusted_producers(&self) -> Option<String> {
        let (roster, is_judged) = (&self.roster, self.judge.is_some() || self.client_judges);
        let ids = roster.producers().iter();
        let signers = ids.filter(|&&id| roster.may_produce(id, u64::MAX)).count();
        (signers > 1 && !is_judged && roster.schedule() != Schedule::Given).then(|| {
            format!(
                "each of {signers} producers may sign any height, so they must trust each other; give them turns or a judge, and give every node the position"
            )
        })
    }

    /// Says so if only one of the settings and the roster has a signer.
    pub fn signer_warning(&self) -> Option<&'static str> {
        let entry = self.roster.find(&self.identity.key()).map(|id| self.roster.member(id));
        match (&self.signer, entry.and_then(|entry| entry.signer_at(u64::MAX))) {
            (None, Some(_)) => {
                Some("its entry has `signers`, so it needs the setting `signer` to produce")
            }
            (Some(_), None) => Some(
                "`signer` is set, but its entry's `signers` do not end with another key, so its key file signs its blocks",
            ),
            _ => None,
        }
    }

    /// What the transport is told of these settings.
    pub fn for_transport(&self) -> TransportConfig {
        TransportConfig {
            pins: self.pins.clone(),
            openness: self.openness.clone(),
            listen: Some(self.listen),
            advertise: self.advertise.clone(),
            offload: self.offload,
            uplink_mbit: self.uplink_mbit,
            downlink_mbit: self.downlink_mbit,
            retain_blocks: self.retain_blocks,
            retain_seconds: self.retain_seconds,
            publish_quorum: self.publish_quorum,
            publish_copies: self.publish_copies,
            workers: Some(self.workers),
            judge: self.judge.clone(),
            signer: self.signer.clone(),
            trace_dir: Some(self.data_dir.join("traces")),
            tuning: self.tuning,
            ..TransportConfig::new(self.identity.clone(), Arc::clone(&self.roster))
        }
    }

    /// The defaults for one member of a network.
    pub fn new(
        identity: Identity,
        roster: Arc<Roster>,
        data_dir: impl Into<PathBuf>,
    ) -> Result<Self, ConfigError> {
        Self::with_pins(identity, roster, data_dir, Vec::new())
    }

    /// The defaults for a node with these [`pins`](Self::pins), which need not be a member.
    pub fn with_pins(
        identity: Identity,
        roster: Arc<Roster>,
        data_dir: impl Into<PathBuf>,
        pins: Vec<Pin>,
    ) -> Result<Self, ConfigError> {
        let usual = TransportConfig { pins, ..TransportConfig::new(identity, roster) };
        Self::with_transport(usual, data_dir.into())
    }

    /// The defaults for an open follower, which starts its search for parents at these addresses.
    pub fn with_bootstrap(
        identity: Identity,
        roster: Arc<Roster>,
        data_dir: impl Into<PathBuf>,
        bootstrap: Vec<SocketAddr>,
    ) -> Result<Self, ConfigError> {
        let openness = Openness { bootstrap: Some(bootstrap), followers: None };
        let usual = TransportConfig { openness, ..TransportConfig::new(identity, roster) };
        Self::with_transport(usual, data_dir.into())
    }

    fn with_transport(usual: TransportConfig, data_dir: PathBuf) -> Result<Self, ConfigError> {
        let member = own_entry(&usual.identity, &usual.roster)?;
        let address = member.map(|member| member.address.clone()).unwrap_or_default();
        usual.check()?;
        let (address, own_token) =
            (default_api_address(&address), TokenFile::in_data_dir(&data_dir));
        Ok(Self {
            roster_file: None,
            roster_source: RosterSource::Operator,
            key_file: None,
            pins_file: None,
            data_dir,
            listen: usual.listen_address(),
            advertise: None,
            offload: usual.offload,
            uplink_mbit: None,
            downlink_mbit: None,
            retain_blocks: DEFAULT_RETAIN_BLOCKS,
            retain_seconds: None,
            publish_quorum: None,
            publish_copies: usual.publish_copies,
            insists_on_copies: false,
            workers: usual.worker_count(),
            judge: None,
            signer: None,
            client_judges: false,
            tuning: usual.tuning,
            api: ApiConfig { address, token: None, own_token, open: false },
            identity: usual.identity,
            roster: usual.roster,
            pins: usual.pins,
            openness: usual.openness,
        })
    }

    pub(crate) fn check(&self) -> Result<(), ConfigError> {
        let transport = self.for_transport();
        transport.check()?;
        crate::confirmability::check(&transport.for_mesh(), self.insists_on_copies)?;
        self.api.check()
    }
}

impl ApiConfig {
    /// Where the node last served its API. The settings may say otherwise by now, as when the node has left the roster.
    pub fn last_address(&self) -> Option<SocketAddr> {
        fs::read_to_string(self.address_file()).ok()?.trim().parse().ok()
    }

    pub(crate) fn address_file(&self) -> PathBuf {
        self.own_token.0.with_file_name("api-address")
    }

    pub(crate) fn check(&self) -> Result<(), ConfigError> {
        match &self.token {
            None if !self.address.ip().is_loopback() => Err(ConfigError::TokenNeeded(self.address)),
            Some(token)
                if token.len() < MIN_TOKEN_LEN
                    || !token.bytes().all(|byte| byte.is_ascii_graphic()) =>
            {
                Err(ConfigError::WeakToken)
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Debug for ApiConfig {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ApiConfig").field("address", &self.address).finish_non_exhaustive()
    }
}

/// The node's own port number, over TCP and on loopback, so that nodes on one host do not collide.
pub(crate) fn default_api_address(member: &MemberAddress) -> SocketAddr {
    let loopback = member.single().filter(|address| address.ip().is_loopback());
    loopback.unwrap_or((Ipv4Addr::LOCALHOST, member.port().unwrap_or(DEFAULT_PORT)).into())
}

fn read(path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path).map_err(|error| ConfigError::Read(path.into(), error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_given_as_the_settings_is_not_quoted() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, Identity::from_secret([0xab; 32]).to_toml()).unwrap();
        let error = Settings::read(&file).unwrap_err();
        assert!(!format!("{error} {error:?}").contains("abababab"), "{error}");
    }
}
