//! `rhizome status`

use std::io::{self, Write};
use std::process::ExitCode;

use serde_json::{Value, json};

use crate::client::Client;

const DEADLINE_MS: u64 = 1500;
/// Trust falls this far only by withholding or by being late again and again.
const LOW_TRUST: f64 = 0.8;
/// Well beyond the 30 % that the mesh is made for, because estimates vary by chance.
const HEAVY_LOSS: f64 = 0.45;
const FEW_NEIGHBOURS: u64 = 4;
/// For this long, a header that the roster does not allow counts against the node's health.
const RECENT_S: u64 = 60;

/// Say whether a node is healthy, and who is to blame if not. Exits with 1 if it is not ready.
#[derive(clap::Args)]
pub struct Args {
    /// Print the node's own answers, as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { json, client }: Args) -> anyhow::Result<ExitCode> {
    let (status, peers) = (client.get_json("/v1/status")?, client.get_json("/v1/peers")?);
    let problems = [own_problems(&status), blame(list(&peers["neighbours"]))].concat();
    let out = &mut io::stdout().lock();
    let printed = if json {
        writeln!(out, "{:#}", json!({ "status": status, "peers": peers, "problems": problems }))
    } else {
        print_status(out, &status, &problems).and_then(|()| print_peers(out, &peers))
    };
    // `rhizome status | head -1` has all that it wants.
    printed.or_else(
        |error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) },
    )?;
    Ok(if status["ready"] == true { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn own_problems(status: &Value) -> Vec<String> {
    let number = |field: &str| status[field].as_u64().unwrap_or(0);
    let mut problems = Vec::new();
    let (late, all) =
        (delivery_ms(status).filter(|&ms| ms > DEADLINE_MS).count(), delivery_ms(status).count());
    if late * 20 > all {
        problems.push(format!("{late} of the last {all} blocks took over {DEADLINE_MS} ms"));
    }
    let neighbours = number("neighbours");
    if neighbours < FEW_NEIGHBOURS.min(number("members").saturating_sub(1)) {
        problems.push(format!(
            "it has links to only {neighbours} of the other {} members",
            number("members") - 1
        ));
    }
    problems.extend(status["signing_error"].as_str().map(str::to_owned));
    if let Some(error) = status["roster_error"].as_str() {
        problems.push(format!("its last roster was refused: {error}"));
    }
    if status["last_foreign_header_s"].as_u64().is_some_and(|seconds| seconds < RECENT_S) {
        problems.push(
            "neighbours pass on blocks that its roster does not allow; is it out of date?".into(),
        );
    }
    if !list(&status["damaged"]).is_empty() {
        problems.push(format!("the files of blocks {} are damaged", status["damaged"]));
    }
    problems
}

/// What is wrong with single neighbours, the least trusted first, or else with this node's own line.
fn blame(neighbours: &[Value]) -> Vec<String> {
    let number = |peer: &Value, field: &str| peer[field].as_f64().unwrap_or(f64::NAN);
    let loss = |peer: &Value| number(peer, "loss_in").max(number(peer, "loss_out"));
    let lossy = neighbours.iter().filter(|peer| loss(peer) > HEAVY_LOSS).count();
    if lossy > 1 && lossy * 2 > neighbours.len() {
        return vec![format!(
            "{lossy} of its {} links lose heavily, so the fault is probably on this host's own line",
            neighbours.len()
        )];
    }
    let mut neighbours = Vec::from_iter(neighbours);
    neighbours.sort_by(|a, b| number(a, "trust").total_cmp(&number(b, "trust")));
    let fault = |peer: &Value| {
        let (address, trust) = (text(&peer["address"]), number(peer, "trust"));
        if loss(peer) > HEAVY_LOSS {
            return Some(format!(
                "the link to {address} loses {:.0} % of its packets",
                loss(peer) * 100.0
            ));
        }
        (trust < LOW_TRUST).then(|| {
            format!(
                "neighbour {address} is late with blocks or does not take them (trust {trust:.2})"
            )
        })
    };
    neighbours.into_iter().filter_map(fault).collect()
}

fn delivery_ms(status: &Value) -> impl Iterator<Item = u64> {
    list(&status["delivery_ms"]).iter().filter_map(Value::as_u64)
}

fn print_status(out: &mut impl Write, status: &Value, problems: &[String]) -> io::Result<()> {
    match (status["reason"].as_str(), problems.is_empty()) {
        (Some(reason), _) => writeln!(out, "state    NOT READY: {reason}")?,
        (None, false) => writeln!(out, "state    ready, but DEGRADED")?,
        (None, true) => writeln!(out, "state    ready and healthy")?,
    }
    problems.iter().try_for_each(|problem| writeln!(out, "problem  {problem}"))?;
    let role = if status["producer"] == true { "producer" } else { "relay" };
    let run = |run: &Value| {
        if run[0] == run[1] { run[0].to_string() } else { format!("{}-{}", run[0], run[1]) }
    };
    let heights: Vec<_> = list(&status["heights"]).iter().map(run).collect();
    writeln!(out, "node     {role} in {}, up {} s", text(&status["network"]), status["uptime_s"])?;
    writeln!(out, "key      {}", text(&status["key"]))?;
    writeln!(out, "roster   {}, {} members", text(&status["roster"]), status["members"])?;
    writeln!(
        out,
        "holds    {}",
        if heights.is_empty() { "nothing".to_owned() } else { heights.join(", ") }
    )?;
    writeln!(
        out,
        "blocks   {} delivered, {} missing, {} damaged",
        status["seq"],
        status["missing"],
        list(&status["damaged"]).len()
    )?;
    let mut times: Vec<_> = delivery_ms(status).collect();
    times.sort_unstable();
    if let Some(worst) = times.last() {
        writeln!(
            out,
            "delivery {} ms at the median and {worst} ms at worst, of the last {}; the newest {} s ago",
            times[times.len() / 2],
            times.len(),
            status["last_block_s"]
        )?;
    }
    Ok(())
}

fn print_peers(out: &mut impl Write, peers: &Value) -> io::Result<()> {
    if !list(&peers["neighbours"]).is_empty() {
        writeln!(
            out,
            "\nneighbour                key       rtt ms  loss in  loss out    MiB in   MiB out  trust"
        )?;
    }
    for peer in list(&peers["neighbours"]) {
        let number = |field: &str| peer[field].as_f64().unwrap_or(f64::NAN);
        writeln!(
            out,
            "{:<24} {:.8} {:>7.1} {:>7.0}% {:>8.0}% {:>9.1} {:>9.1} {:>6.2}",
            text(&peer["address"]),
            text(&peer["key"]),
            number("rtt_ms"),
            number("loss_in") * 100.0,
            number("loss_out") * 100.0,
            number("bytes_in") / f64::from(1 << 20),
            number("bytes_out") / f64::from(1 << 20),
            number("trust"),
        )?;
    }
    for peer in list(&peers["cut_off"]) {
        writeln!(out, "\ncut off  {} at {}", text(&peer["key"]), text(&peer["address"]))?;
        writeln!(
            out,
            "         after {} bad pieces: {}",
            peer["bad_pieces"],
            text(&peer["reason"])
        )?;
    }
    Ok(())
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or("?")
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_is_blamed_on_one_link_unless_most_links_have_it() {
        let peer = |address, loss| json!({ "address": address, "loss_in": loss, "loss_out": 0.3, "trust": 1.0 });
        assert_eq!(
            blame(&[peer("a", 0.3), peer("b", 0.6), peer("c", 0.3)]),
            ["the link to b loses 60 % of its packets"]
        );
        assert!(blame(&[peer("a", 0.6), peer("b", 0.6), peer("c", 0.3)])[0].ends_with("own line"));
    }
}
