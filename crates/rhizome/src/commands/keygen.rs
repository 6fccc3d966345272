//! `rhizome keygen`

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use rhizome_mesh::{Identity, Member, Roster};

use crate::output::stdout;

/// Write a new key file and print its roster entry.
#[derive(clap::Args)]
pub struct Args {
    /// The key file to write. An existing file is never overwritten.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Make the entry a producer's.
    #[arg(long)]
    producer: bool,
    /// The address at which the other nodes will reach this one.
    #[arg(long, default_value = "127.0.0.1:7400")]
    address: SocketAddr,
    /// The largest MTU that a producer's entry will serve.
    #[arg(long, default_value_t = Roster::DEFAULT_MTU)]
    mtu: usize,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let identity = Identity::from_secret(rand::random());
    let member = match args.producer {
        true => Member::producer(&identity, args.address, args.mtu)?,
        false => Member::relay(&identity, args.address),
    };
    rhizome_node::write_key_file(&args.out, &identity)?;
    write!(stdout(), "{}", member.to_toml())?;
    Ok(ExitCode::SUCCESS)
}
