//! Small runs on real namespaces. They need root, so they run only with `cargo test -- --ignored`.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

fn run(arguments: &str) -> Result<Value> {
    let output = Command::new(env!("CARGO_BIN_EXE_baseline"))
        .args("--json --nodes 4 --blocks 2 --block-size 1000000 --mbit 20".split(' '))
        .args(arguments.split(' '))
        .output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn figure(summary: &Value, name: &str) -> Result<f64> {
    summary[name]["p50"].as_f64().with_context(|| format!("no {name} in {summary}"))
}

#[test]
#[ignore = "needs root"]
fn gossipsub_delivers_under_loss_and_no_faster_than_the_rate_cap() -> Result<()> {
    let summary = run("--loss 0.05 gossipsub")?;
    assert_eq!(summary["delivered"], 6);
    assert!(figure(&summary, "latency_ms")? > 400.0);
    assert!(figure(&summary, "received_ratio")? > 1.0);
    Ok(())
}

#[test]
#[ignore = "needs root"]
fn kadcast_delivers_under_loss_only_with_enough_redundancy() -> Result<()> {
    assert_eq!(run("--loss 0.3 kadcast --redundancy 1")?["delivered"], 6);
    assert_eq!(run("--loss 0.8 --wait-s 4 kadcast --redundancy 0")?["delivered"], 0);
    Ok(())
}

#[test]
#[ignore = "needs root"]
fn shards_deliver_under_loss_and_fewer_are_sent_if_more_are_needed() -> Result<()> {
    let shipped = run("--loss 0.05 --nodes 7 shards")?;
    let tuned = run("--loss 0.05 --nodes 7 shards --needed 0.85 --parts 4 --networks 2")?;
    assert_eq!([&shipped["delivered"], &tuned["delivered"]], [12, 12]);
    assert!(figure(&tuned, "latency_ms")? > 400.0);
    assert!(figure(&shipped, "received_ratio")? > 1.5 * figure(&tuned, "received_ratio")?);
    Ok(())
}

#[test]
#[ignore = "needs root"]
fn raptorcast_delivers_only_with_redundancy_for_the_loss_of_both_hops() -> Result<()> {
    let shipped = run("--loss 0.3 raptorcast")?;
    assert_eq!(shipped["delivered"], 6);
    assert!(figure(&shipped, "latency_ms")? > 400.0);
    assert_eq!(run("--loss 0.3 --wait-s 4 raptorcast --redundancy 1.5")?["delivered"], 0);
    Ok(())
}
