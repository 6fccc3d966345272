//! Plays a plan: starts the nodes on their hosts, collects what their clients saw, and ends them.

use std::io::{BufRead, BufReader};
use std::process::{ChildStdout, Command, ExitCode, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rhizome_lab::plan::{NodeId, Plan, Role};
use rhizome_lab::record::{Fact, Record, Setting};

use crate::client::{unix_us, until};
use crate::shaper::{Carried, Shaper};
use crate::summary::{CpuTimes, Summary};
use crate::{Args, System, host};

/// Copies that are still on their way after the last delivery are part of the cost.
const LINGER: Duration = Duration::from_millis(500);

pub fn run(args: &Args, plan: &Plan) -> Result<ExitCode> {
    ensure!(
        plan.steps.is_empty() && plan.nodes.iter().all(|node| node.role == Role::Honest),
        "the baselines have no hostile nodes, kills or pauses"
    );
    let tuning = match &args.system {
        System::Gossipsub(settings) => settings.host(),
        System::Shards(settings) => settings.host(),
        System::Kadcast(_) | System::Raptorcast(_) => {
            host::Tuning { pace: true, ..host::Tuning::default() }
        }
    };
    let first_block = plan.blocks[0].at;
    let skipped = first_block.saturating_sub(Duration::from_secs(args.warmup_s));
    let shaper = Shaper::new(plan, skipped);
    let zero_us = unix_us() - skipped.as_micros() as u64;
    let mut records = plan.records(Setting::OneMachine, true, zero_us);

    let (tell, told) = mpsc::channel();
    let (hosts, busy) = thread::scope(|scope| {
        let (shaper, tuning) = (&shaper, &tuning);
        let hosts = Vec::from_iter(plan.ids().map(|node| {
            let tell = tell.clone();
            scope.spawn(move || {
                let outcome = run_host(plan, node, tuning, shaper, zero_us, tell);
                shaper.stop();
                outcome.with_context(|| format!("node {node}"))
            })
        }));
        drop(tell);
        thread::sleep(until(zero_us, first_block));
        let before = CpuTimes::read();
        let end = plan.quiet + Duration::from_secs(args.wait_s);
        collect(plan, &told, || until(zero_us, end), &mut records);
        let busy = before.and_then(|before| Ok(CpuTimes::read()?.busy_since(&before)));
        thread::sleep(LINGER);
        shaper.stop();
        let hosts = hosts.into_iter().map(|host| host.join().map_err(|_| anyhow!("a panic"))?);
        (hosts.collect::<Result<Vec<_>>>(), busy)
    });
    let (carried, overflows): (Vec<_>, Vec<_>) = hosts?.into_iter().unzip();

    let at_us = unix_us();
    for (node, &Carried { received_bytes, sent_bytes, .. }) in plan.ids().zip(&carried) {
        records.push(Record { at_us, fact: Fact::Traffic { node, received_bytes, sent_bytes } });
    }
    records.push(Record { at_us, fact: Fact::Ended });
    if let Some(directory) = &args.options.out {
        std::fs::create_dir_all(directory)?;
        rhizome_lab::check::save(&directory.join("records.jsonl"), &records)?;
    }
    let summary = Summary::new(plan, records, &carried, overflows.iter().sum(), busy?)?;
    if args.options.json {
        println!("{}", serde_json::to_string(&summary)?);
    } else {
        print!("{summary}");
    }
    Ok(ExitCode::SUCCESS)
}

/// Runs one node and its links until the shaper stops. Also gives the host's overflows.
fn run_host(
    plan: &Plan,
    node: NodeId,
    tuning: &host::Tuning,
    shaper: &Shaper,
    zero_us: u64,
    tell: Sender<Record>,
) -> Result<(Carried, u64)> {
    let device = host::enter(plan, node, tuning)?;
    // As in the devnet, nodes yield to the shaper, whose lateness would be charged to every packet.
    let mut process = Command::new("nice")
        .args(["-n", "5"])
        .arg(std::env::current_exe()?)
        .args([format!("--node={node}"), format!("--zero-us={zero_us}")])
        .args(std::env::args_os().skip(1))
        // Keep freed memory, so that no block waits for the kernel to map it again.
        .env("MIMALLOC_PURGE_DELAY", "-1")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let output = process.stdout.take().context("no pipe")?;
    thread::spawn(move || pass_on(output, &tell));
    let carried = shaper.carry(node, &device)?;
    let overflows = host::overflows()?;
    // Waiting closes its standard input, which ends it.
    let status = process.wait()?;
    ensure!(status.success(), "it ended with {status}");
    Ok((carried, overflows))
}

fn pass_on(output: ChildStdout, tell: &Sender<Record>) -> Result<()> {
    for line in BufReader::new(output).lines() {
        tell.send(serde_json::from_str(&line?)?)?;
    }
    Ok(())
}

/// Listens until every node has every block, or no time is left.
fn collect(
    plan: &Plan,
    told: &Receiver<Record>,
    time_left: impl Fn() -> Duration,
    records: &mut Vec<Record>,
) {
    let mut missing = plan.blocks.len() * (plan.nodes.len() - 1);
    while missing > 0
        && let Ok(record) = told.recv_timeout(time_left())
    {
        missing -= usize::from(matches!(record.fact, Fact::Delivered { .. }));
        records.push(record);
    }
}
