//! `rhizome devnet`

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use rhizome_lab::devnet::{Devnet, DevnetError, comfortable_size};
use rhizome_lab::scenario::Options;

/// With the time for the mesh to form, a run of this many blocks takes about a minute.
const DEFAULT_BLOCKS: usize = 15;
/// What a shell reports for a command that Ctrl-C has ended.
const INTERRUPTED: u8 = 130;

/// Run real nodes on this machine behind lossy links, publish blocks and judge the promises.
///
/// With no scenario and no overrides, the run has a polluter and a node that is killed.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: Options,
    // This gives a client a mesh to try itself on. It is off so that a run ends and cleans up by itself. Give it while
    // you develop a client. There is no gain to measure. It has no journal entry.
    /// Leave the nodes running for clients, until Ctrl-C.
    #[arg(long)]
    keep: bool,
    /// Where the nodes keep their blocks during the run [default: the temporary directory].
    #[arg(long, value_name = "DIR")]
    disks: Option<PathBuf>,
}

pub fn run(Args { mut options, keep, disks }: Args) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        cfg!(target_os = "linux"),
        "the devnet needs Linux; `rhizome sim` runs anywhere"
    );
    let is_bare = options.is_bare();
    if options.scenario.is_none() {
        options.nodes.get_or_insert_with(comfortable_size);
        options.blocks.get_or_insert(DEFAULT_BLOCKS);
    }
    let plan = if is_bare { options.plan_first_minute()? } else { options.plan()? };
    if is_bare {
        eprintln!(
            "A polluter sits beside the producer, and one node will be killed and lose its disk."
        );
    }
    let interrupted = super::interruption()?;
    let mut devnet =
        Devnet::start(&plan, &std::env::current_exe()?, &disks.unwrap_or_else(std::env::temp_dir))?;
    let outcome = devnet.play(&interrupted, &|line| eprintln!("{line}"));
    if let Some(directory) = &options.out {
        devnet.save_logs(&directory.join("logs"))?;
    }
    if matches!(outcome, Err(DevnetError::Interrupted)) {
        eprintln!("Interrupted: stopping the nodes.");
        return Ok(ExitCode::from(INTERRUPTED));
    }
    eprintln!();
    let verdict = rhizome_lab::conclude(outcome?, devnet.traces(), &options)?;
    if keep {
        eprintln!(
            "\nThe nodes run on until Ctrl-C. The next free height is {}.",
            plan.blocks.len() + 1
        );
        for (node, api) in plan.ids().zip(devnet.apis()) {
            let role = if (node as usize) < plan.producers { ", a producer" } else { "" };
            eprintln!(
                "rhizome status --api {api}  # node {node} in {}{role}",
                plan.city(node).name
            );
        }
        while !interrupted.load(Ordering::Relaxed) {
            thread::sleep(Duration::from_millis(100));
        }
    }
    Ok(verdict)
}
