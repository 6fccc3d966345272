//! `rhizome keygen`

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use rhizome_mesh::{Identity, Member, MemberAddress, Pin, Roster};

use crate::output::stdout;

/// Write a new key file and print its roster entry.
#[derive(clap::Args)]
pub struct Args {
    /// The key file to write. An existing file is never overwritten.
    #[arg(long, value_name = "FILE", required_unless_present = "existing")]
    out: Option<PathBuf>,
    /// Make no key, and print the entry for this key file.
    #[arg(long, value_name = "FILE", conflicts_with = "out")]
    existing: Option<PathBuf>,
    /// Make the entry a producer's.
    #[arg(long)]
    producer: bool,
    /// Where the other nodes will reach this one: `host:port`, or up to four with commas.
    #[arg(long, default_value = "127.0.0.1:7400")]
    address: MemberAddress,
    /// Leave the address out, for a node that dials its pins and is not dialled.
    #[arg(long, conflicts_with = "address")]
    hidden: bool,
    /// Print the `[[pin]]` for other nodes' settings, in place of the roster entry.
    #[arg(long, conflicts_with = "producer")]
    pin: bool,
    /// The largest MTU that a producer's entry will serve.
    #[arg(long, default_value_t = Roster::DEFAULT_MTU)]
    mtu: usize,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let identity = match &args.existing {
        Some(path) => {
            let read = || anyhow::Ok(Identity::parse(&fs::read_to_string(path)?)?);
            read().with_context(|| format!("cannot read {}", path.display()))?
        }
        None => Identity::from_secret(rand::random()),
    };
    let address = if args.hidden { MemberAddress::default() } else { args.address };
    let entry = if args.pin {
        format!("[[pin]]\n{}", toml::to_string(&Pin::of(&identity, address))?)
    } else if args.producer {
        Member::producer(&identity, address, args.mtu)?.to_toml()
    } else {
        Member::relay(&identity, address).to_toml()
    };
    if let Some(path) = &args.out {
        rhizome_node::write_key_file(path, &identity)?;
    }
    stdout().write_all(entry.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
