//! The flags that `rhizome run` and `rhizome config check` share.

use std::net::SocketAddr;
use std::path::PathBuf;

use rhizome_node::{ConfigError, MemberAddress, Settings};

// A doc comment here would replace that of the command.
#[derive(Clone, clap::Args)]
pub struct Options {
    /// The node's settings, as `rhizome init` writes them.
    #[arg(long, env = "RHIZOME_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// The UDP address to bind. It may differ from the one in the roster.
    #[arg(long, env = "RHIZOME_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where other members reach this one, if it has moved from the address in the roster.
    #[arg(long, env = "RHIZOME_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<MemberAddress>,
    /// The TCP address of the HTTP API. Any but loopback needs a token.
    #[arg(long, env = "RHIZOME_API", value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    // Off by default. `Settings::api_token_file` in rhizome-node says why, and when to set it.
    /// A file with the bearer token that API clients must show.
    #[arg(long, env = "RHIZOME_API_TOKEN_FILE", value_name = "FILE")]
    api_token_file: Option<PathBuf>,
    // Off by default. `Settings::api_open` in rhizome-node says why, and when to set it.
    /// Take calls that sign or change something with no token. Loopback only.
    #[arg(long, env = "RHIZOME_API_OPEN", value_name = "BOOL", value_parser = switch)]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    api_open: Option<bool>,
    /// Where to keep blocks and the delivery log.
    #[arg(long, env = "RHIZOME_DATA_DIR", value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Whether the kernel and the network card may segment and join datagrams. By default true.
    #[arg(long, env = "RHIZOME_OFFLOAD", value_name = "BOOL", value_parser = switch)]
    offload: Option<bool>,
    // The ceilings are off by default. `Config::uplink_mbit` in rhizome-node says why, from journal/measured-limits.md.
    /// A ceiling on the rate to send at. Below it the node finds the rate itself.
    #[arg(long, env = "RHIZOME_UPLINK_MBIT", value_name = "MBIT/S")]
    uplink_mbit: Option<u32>,
    /// A ceiling on the rate to receive at.
    #[arg(long, env = "RHIZOME_DOWNLINK_MBIT", value_name = "MBIT/S")]
    downlink_mbit: Option<u32>,
}

/// Reads a boolean variable in any of the usual spellings. One that is set to nothing is off.
pub fn switch(text: &str) -> Result<bool, &'static str> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "1" | "yes" | "on" => Ok(true),
        "false" | "0" | "no" | "off" | "" => Ok(false),
        _ => Err("give true, 1, yes or on, or else false, 0, no or off"),
    }
}

impl Options {
    /// Flags beat variables, which beat the file.
    pub fn settings(self) -> Result<Settings, ConfigError> {
        let file = Settings::read(&self.config)?;
        Ok(Settings {
            listen: self.listen.or(file.listen),
            advertise: self.advertise.or(file.advertise),
            api: self.api.or(file.api),
            api_token_file: self.api_token_file.or(file.api_token_file),
            api_open: self.api_open.unwrap_or(file.api_open),
            data_dir: self.data_dir.unwrap_or(file.data_dir),
            offload: self.offload.or(file.offload),
            uplink_mbit: self.uplink_mbit.or(file.uplink_mbit),
            downlink_mbit: self.downlink_mbit.or(file.downlink_mbit),
            ..file
        })
    }
}
