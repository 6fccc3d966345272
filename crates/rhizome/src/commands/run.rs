//! `rhizome run`

use std::panic::{self, AssertUnwindSafe};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rhizome_node::{Api, Config, Node, StartError};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::SIGXFSZ;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;
use tracing::level_filters::LevelFilter;
use tracing::{error, info, warn};

use crate::log::Log;
use crate::options::{Options, switch};
use crate::{heap, systemd};

const STOP_PATIENCE: Duration = Duration::from_secs(5);

/// Run a node until SIGTERM or Ctrl-C. SIGHUP reloads the roster and the pins.
///
/// Flags beat variables, which beat the file.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: Options,
    /// How much to log to standard error: error, warn, info, debug or trace.
    #[arg(long, env = "RHIZOME_LOG", value_name = "LEVEL", default_value = "info")]
    log: LevelFilter,
    // JSON lets a collector read the log's fields. It is off because people read plain lines more easily. Turn it on
    // where logs are collected. No gain was measured. It has no journal entry.
    /// Log one JSON object to a line.
    #[arg(long, env = "RHIZOME_LOG_JSON", value_parser = switch)]
    log_json: bool,
    // This shows how a node does on a slow disk. It is off because it only slows the node, and is for the devnet alone
    // to give. There is no gain to measure. The flag has no journal entry.
    /// Make every sync take this much longer. The devnet plays slow disks this way.
    #[cfg(feature = "lab")]
    #[arg(long, hide = true)]
    sync_delay_us: Option<u64>,
}

impl Args {
    fn start(&self, config: Config) -> Result<Node, StartError> {
        #[cfg(feature = "lab")]
        if let Some(delay) = self.sync_delay_us.map(Duration::from_micros) {
            return Node::start_on(config, |disk| rhizome_lab::devnet::SlowSyncs(disk, delay));
        }
        Node::start(config)
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    heap::set_up_for_node();
    // The usual soft limit is low only for programs that use `select`. If this fails, the API takes fewer connections.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let log = Log::start(args.log, args.log_json).context("cannot start the log's thread")?;
    let serving = AssertUnwindSafe(|| runtime.block_on(serve(args, Arc::clone(&log))));
    // `main` would print an error itself, and wait for a stalled reader with SIGTERM caught.
    let outcome = panic::catch_unwind(serving).map(|outcome| {
        outcome.unwrap_or_else(|error| {
            log.push(format!("error: {error:#}\n").into());
            ExitCode::from(2)
        })
    });
    log.drain();
    Ok(outcome.unwrap_or_else(|payload| panic::resume_unwind(payload)))
}

async fn serve(args: Args, log: Arc<Log>) -> anyhow::Result<ExitCode> {
    // A large roster takes a while to check. A reload that is asked for meanwhile follows the start.
    let hangup = signal(SignalKind::hangup())?;
    let config = args.options.clone().settings()?.fetch()?.resolve()?;
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // A limit on file size is then an error that the node reports, and does not end it.
    let _file_too_large = signal(SignalKind::from_raw(SIGXFSZ))?;
    let api = config.api.clone();
    config.trusted_producers().inspect(|warning| warn!("{warning}"));
    config.signer_warning().inspect(|warning| warn!("{warning}"));
    heap::warm(config.roster.max_block_size());
    let node = args.start(config)?;
    let api = Api::bind(&api)
        .await
        .with_context(|| format!("cannot serve the API on {}", api.address))?
        .with_metrics(move |registry| {
            log.register_metrics(registry);
            crate::usage::register_metrics(registry);
        });
    tokio::spawn(reload_on(hangup, node.clone()));
    tokio::spawn(heap::give_back());
    tokio::spawn(systemd::report(node.clone()));
    let failed = tokio::select! {
        _ = terminate.recv() => false,
        _ = interrupt.recv() => false,
        () = api.serve(node.clone()) => true,
    };
    systemd::stopping();
    if timeout(STOP_PATIENCE, node.stop()).await.is_err() {
        warn!(
            "the disk does not answer; stopping without it, which loses nothing that was delivered"
        );
    }
    if failed {
        error!("the node has failed");
        return Ok(ExitCode::FAILURE);
    }
    info!("stopped");
    Ok(ExitCode::SUCCESS)
}

async fn reload_on(mut hangup: Signal, node: Node) {
    while hangup.recv().await.is_some() {
        // The node logs the outcome, and shows a refusal in its status.
        let _ = node.reload().await;
    }
}
