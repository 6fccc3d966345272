//! `rhizome signer`

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use rhizome_node::{KeySigner, Roster, SignerRecord, SocketSigner};
use rustix::fs::Mode;
use rustix::process::umask;
use tracing::info;
use tracing::level_filters::LevelFilter;

use super::keygen::read_key;
use crate::log::Log;
use crate::output::stdout;

/// Keep a producer's block-signing keys out of its node, and sign at most one block for a height.
#[derive(clap::Args)]
pub struct Args {
    /// A file from `rhizome keygen --signer`. Give two while the roster changes from one key to the next.
    #[arg(long, value_name = "FILE", required_unless_present = "init")]
    key: Vec<PathBuf>,
    /// Any roster of the network. Only its `network` and `mtu` count.
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// The file that says what has been signed. Never restore it from a backup.
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    /// The socket, as in the node's setting `signer`. Only this user may connect, and with umask 007 its group.
    #[arg(long, value_name = "unix:PATH", required_unless_present = "init")]
    listen: Option<SocketSigner>,
    // This exits so that it cannot stay in a service's command line, where it would hide the loss of a record.
    /// Make a new record, and exit. Give the highest height that the keys may ever have signed, or 0.
    #[arg(long, value_name = "HEIGHT")]
    init: Option<u64>,
}

pub fn run(Args { key, roster, record, listen, init }: Args) -> anyhow::Result<ExitCode> {
    let read_roster = || anyhow::Ok(Roster::from_bytes(&fs::read(&roster)?)?);
    let roster = read_roster().with_context(|| format!("cannot use {}", roster.display()))?;
    let (network, unusable) = (roster.network_id(), || format!("cannot use {}", record.display()));
    if let Some(height) = init {
        SignerRecord::create(&record, network, height).with_context(unusable)?;
        writeln!(stdout(), "{} allows heights above {height}", record.display())?;
        return Ok(ExitCode::SUCCESS);
    }
    let keys = key.iter().map(|path| read_key(path)).collect::<Result<_, _>>()?;
    let signer = KeySigner::new(keys, SignerRecord::open(&record, network).with_context(unusable)?);
    let socket = listen.context("give `--listen`")?;
    // Whoever can connect can have a block signed, so no umask lets every user.
    umask(umask(Mode::RWXO) | Mode::RWXO);
    let listener = socket.bind().with_context(|| format!("cannot listen on {socket}"))?;
    let _log = Log::start(LevelFilter::INFO, false).context("cannot start the log's thread")?;
    info!(%socket, network = roster.network(), "signing");
    SocketSigner::serve(&listener, &signer)
}
