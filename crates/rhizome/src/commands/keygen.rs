//! `rhizome keygen`

use std::fs;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use rhizome_mesh::{Identity, Member, MemberAddress, MemberName, Pin, Roster, SignerKey};
use rhizome_node::DEFAULT_PORT;
use zeroize::Zeroizing;

use crate::output::stdout;

/// Write a new key file and print its entry, for `rhizome roster admit`.
#[derive(clap::Args)]
pub struct Args {
    /// The key file to write. An existing file is never overwritten.
    #[arg(long, value_name = "FILE", required_unless_present = "existing")]
    out: Option<PathBuf>,
    /// Make no key, and print the entry for this key file.
    #[arg(long, value_name = "FILE", conflicts_with = "out")]
    existing: Option<PathBuf>,
    /// What `status` and `explain` should call this member.
    #[arg(long, conflicts_with = "pin")]
    name: Option<MemberName>,
    /// Make the entry a producer's.
    #[arg(long)]
    producer: bool,
    /// Where the other nodes will reach this one: `host:port`, or up to four with commas.
    /// [default: 127.0.0.1:7400, and none in a pin]
    #[arg(long)]
    address: Option<MemberAddress>,
    // This keeps a member's address from attackers. It is off because the member then needs sentries, and is slower: a
    // producer behind two had a p99 of 715 ms against 636 (simulated, 300 nodes). Give it for a validator that has
    // sentries. The protection was not measured. See journal/pins.md.
    /// Leave the address out, for a node that dials its pins and is not dialled.
    #[arg(long, conflicts_with = "address")]
    hidden: bool,
    /// Print the `[[pin]]` for other nodes' settings, in place of the roster entry.
    #[arg(long, conflicts_with = "producer")]
    pin: bool,
    /// Make a key for `rhizome signer`, and print the line `signers` for its producer's entry.
    #[arg(long, conflicts_with_all = ["producer", "pin", "name", "address", "hidden"])]
    signer: bool,
    /// The first height that the signer's key signs.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1, requires = "signer")]
    first_height: u64,
    /// The largest MTU that a producer's entry will serve.
    #[arg(long, default_value_t = Roster::DEFAULT_MTU)]
    mtu: usize,
}

pub fn read_key(path: &Path) -> anyhow::Result<Identity> {
    let read = || anyhow::Ok(Identity::parse(&Zeroizing::new(fs::read_to_string(path)?))?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let identity = match &args.existing {
        Some(path) => read_key(path)?,
        None => Identity::from_secret(rand::random()),
    };
    // A pin's address beats the roster's, so a pin has none unless it is given.
    let usual = (!args.hidden && !args.pin)
        .then(|| SocketAddr::from((Ipv4Addr::LOCALHOST, DEFAULT_PORT)).into());
    let address = args.address.or(usual).unwrap_or_default();
    let member = if args.producer {
        Member::producer(&identity, address.clone(), args.mtu)?
    } else {
        Member::relay(&identity, address.clone())
    };
    let member = Member { name: args.name, ..member };
    member.check(args.mtu).context("no roster would take this entry")?;
    let entry = if args.pin {
        format!("[[pin]]\n{}", toml::to_string(&Pin::of(&identity, address))?)
    } else if args.signer {
        format!(
            "signers = [{}]\n",
            SignerKey { key: identity.key(), first_height: args.first_height }
        )
    } else {
        member.to_toml()
    };
    if let Some(path) = &args.out {
        rhizome_node::write_key_file(path, &identity)?;
    }
    stdout().write_all(entry.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
