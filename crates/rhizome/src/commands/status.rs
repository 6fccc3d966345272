//! `rhizome status`

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use rhizome_explain::Cause;
use rhizome_node::{
    CutOffPeer, Finality, MemberName, PeerStatus, Peers, Standing, Status, YoungLimit,
};
use serde::Serialize;

use super::witnesses;
use crate::client::Client;
use crate::output::stdout;

const DEADLINE_MS: u64 = 1500;
/// Trust falls this far only by withholding or by being late again and again.
const LOW_TRUST: f32 = 0.8;
/// Well beyond the 30 % that the mesh is made for, because estimates vary by chance.
const HEAVY_LOSS: f32 = 0.45;
/// Below this rate a block of 8 MiB may be late.
const ENOUGH_MBIT: f32 = 180.0;
const FEW_NEIGHBOURS: usize = 4;
/// For this long, a twin, or a header that the roster does not allow, counts against the node's health.
const RECENT_S: u64 = 60;

/// Say whether a node is healthy, and who is to blame if not. Exits with 1 if it is not ready, or may lack a block that it has vouched for.
#[derive(clap::Args)]
pub struct Args {
    /// Print the node's own answers, as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: Client,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Health {
    status: Status,
    peers: Peers,
    problems: Vec<String>,
    /// What has a cost, but is no fault.
    notes: Vec<String>,
    /// What holds the node back now, going by its flight recorder.
    limit: Option<Cause>,
}

pub fn run(Args { json, client }: Args) -> anyhow::Result<ExitCode> {
    let (status, peers) = (client.status()?, client.peers()?);
    let unlinked = peers.unlinked_pins.iter().map(|key| format!("it has no link to its pin {key}"));
    let problems = [
        witnesses::problems(&status),
        own_problems(&status),
        unlinked.collect(),
        blame(&peers.neighbours),
    ]
    .concat();
    let limits = rate_limits(status.uplink_mbit, status.downlink_mbit, &peers.neighbours);
    let notes = [limits, narrow_paths(&peers.neighbours), host_notes(&status)].concat();
    // A node of another version still has a status.
    let limit = client.traces("/v1/trace").map(|traces| traces.limit_now());
    let is_settled = status.ready && !witnesses::may_lack_confirmed_blocks(&status);
    let verdict = if is_settled { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    let out = &mut stdout();
    if json {
        writeln!(
            out,
            "{}",
            serde_json::to_string_pretty(&Health {
                status,
                peers,
                problems,
                notes,
                limit: limit.ok().flatten()
            })?
        )?;
    } else {
        print_status(out, &status, &problems)?;
        notes.iter().try_for_each(|note| writeln!(out, "note     {note}"))?;
        match limit {
            Ok(Some(cause)) => {
                writeln!(out, "limit    {}", cause.to_string().replace("\n     ", "\n"))?
            }
            Ok(None) => writeln!(out, "limit    nothing unusual holds it back")?,
            Err(error) => writeln!(out, "limit    unknown: {error:#}")?,
        }
        print_peers(out, &peers)?;
    }
    Ok(verdict)
}

fn own_problems(status: &Status) -> Vec<String> {
    let mut problems = Vec::new();
    if status.last_twin_s.is_some_and(|seconds| seconds < RECENT_S) {
        problems.push("another process runs with the same key, and the two take links from each other; stop one".into());
    }
    let late = status.delivery_ms.iter().filter(|&&ms| ms > DEADLINE_MS).count();
    let all = status.delivery_ms.len();
    if late * 20 > all {
        problems.push(format!("{late} of the last {all} blocks took over {DEADLINE_MS} ms"));
    }
    let (neighbours, others) = (status.neighbours, status.public_members.saturating_sub(1));
    if has_few_links(status) {
        problems.push(format!(
            "it has links to only {neighbours} of the other {others} public members"
        ));
    }
    problems.extend(status.mismatch.clone().filter(|_| lacks_links(status)));
    problems.extend(status.signing_error.clone());
    problems.extend(status.outdated.then(|| match status.finality {
        Finality::Witnesses => rhizome_node::PublishError::Outdated.to_string(),
        Finality::Host => "it signs nothing until its host calls PUT /v1/highest-signed".into(),
    }));
    problems.extend(status.position_warning.clone());
    if let Some(error) = &status.roster_error {
        problems.push(format!("its last roster was refused: {error}"));
    }
    if status.last_foreign_header_s.is_some_and(|seconds| seconds < RECENT_S) {
        problems.push(
            "neighbours pass on blocks that its roster does not allow; is it out of date?".into(),
        );
    }
    if !status.damaged.is_empty() {
        problems.push(format!("the files of blocks {:?} are damaged", status.damaged));
    }
    problems.extend(status.file_errors.clone());
    problems
}

fn has_few_links(status: &Status) -> bool {
    let others = status.public_members.saturating_sub(1);
    status.standing == Standing::Public && status.neighbours < FEW_NEIGHBOURS.min(others)
}

/// Anyone can send a datagram of another protocol, so that is a problem only for a node that lacks links.
fn lacks_links(status: &Status) -> bool {
    !status.ready || has_few_links(status)
}

fn host_notes(status: &Status) -> Vec<String> {
    let mut notes = Vec::from_iter(status.mismatch.clone().filter(|_| !lacks_links(status)));
    notes.extend(status.position_note.clone());
    let (broken, all) = (status.links_with_broken_offload, status.neighbours);
    if !status.offload {
        notes.push("segmentation offload is off or missing, which costs CPU".into());
    } else if broken > 0 {
        notes.push(format!(
            "segmented sends (GSO) do not arrive on {broken} of its {all} links, so those do without offload, which costs CPU; check the network card and its driver"
        ));
    }
    notes
}

/// What is wrong with single neighbours, the least trusted first, or else with this node's own line.
/// Strangers do not count, since anybody can be one.
fn blame(neighbours: &[PeerStatus]) -> Vec<String> {
    let is_known = |peer: &&PeerStatus| peer.pinned || peer.standing != Standing::Follower;
    let mut neighbours = Vec::from_iter(neighbours.iter().filter(is_known));
    let loss = |peer: &PeerStatus| peer.loss_in.max(peer.loss_out);
    let lossy = neighbours.iter().filter(|peer| loss(peer) > HEAVY_LOSS).count();
    if lossy > 1 && lossy * 2 > neighbours.len() {
        return vec![format!(
            "{lossy} of its {} links lose heavily, so the fault is probably on this host's own line",
            neighbours.len()
        )];
    }
    neighbours.sort_by(|a, b| a.trust.total_cmp(&b.trust));
    let fault = |peer: &PeerStatus| {
        let (address, trust) = (label(peer), peer.trust);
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

/// The lines and paths that have shown themselves too slow for large blocks.
fn rate_limits(uplink: f32, downlink: Option<f32>, neighbours: &[PeerStatus]) -> Vec<String> {
    let mut notes = Vec::new();
    if uplink < ENOUGH_MBIT {
        notes.push(format!("its own uplink holds it to {uplink:.0} Mbit/s"));
    }
    if let Some(mbit) = downlink.filter(|&mbit| mbit < ENOUGH_MBIT) {
        notes.push(format!("its own downlink or CPU holds it to {mbit:.0} Mbit/s"));
    }
    // One link carries about a sixth of a block.
    notes.extend(neighbours.iter().filter_map(|peer| {
        let mbit = peer.path_mbit.filter(|&mbit| mbit < ENOUGH_MBIT / 6.0)?;
        Some(format!("the path from {} is congested, and brings {mbit:.0} Mbit/s", label(peer)))
    }));
    notes
}

/// The links on which more than a few packets travel in fragments.
fn narrow_paths(neighbours: &[PeerStatus]) -> Vec<String> {
    const COST: &str = "an MTU too small for a piece; fragments cost bytes and raise the loss";
    let is_narrow = |peer: &&PeerStatus| {
        let fragmented_bytes = (peer.fragmented_in + peer.fragmented_out) * peer.mtu as u64;
        fragmented_bytes * 20 > peer.bytes_in + peer.bytes_out
    };
    let narrow: Vec<_> = neighbours.iter().filter(is_narrow).collect();
    let outward = narrow.iter().filter(|peer| peer.fragmented_out > 0).map(|peer| peer.mtu).min();
    if narrow.len() > 1 && narrow.len() * 2 > neighbours.len() {
        let size = outward.map_or("inward".into(), |mtu| format!("{mtu} bytes"));
        let (narrow, all) = (narrow.len(), neighbours.len());
        return vec![format!(
            "this host's own line ({size}, on {narrow} of {all} links) probably has {COST}"
        )];
    }
    let describe = |peer: &&PeerStatus| match peer.fragmented_out {
        0 => format!("the path from {} has {COST}", label(peer)),
        _ => format!("the path to {} ({} bytes) has {COST}", label(peer), peer.mtu),
    };
    narrow.iter().map(describe).collect()
}

/// A key or an address, with the member's name if it has one.
pub fn named(id: impl Display, name: Option<&MemberName>) -> String {
    name.map_or_else(|| id.to_string(), |name| format!("{id} ({name})"))
}

fn label(peer: &PeerStatus) -> String {
    named(peer.address, peer.name.as_ref())
}

/// What to call a node.
pub fn role(standing: Standing, is_producer: bool) -> &'static str {
    match (standing, is_producer) {
        (Standing::Public, true) => "producer",
        (Standing::Public, false) => "relay",
        (Standing::Hidden, true) => "hidden producer",
        (Standing::Hidden, false) => "hidden member",
        (Standing::Follower, _) => "follower",
    }
}

fn print_status(out: &mut impl Write, status: &Status, problems: &[String]) -> io::Result<()> {
    match (&status.reason, problems.is_empty()) {
        (Some(reason), _) => writeln!(out, "state    NOT READY: {reason}")?,
        (None, false) => writeln!(out, "state    ready, but DEGRADED")?,
        (None, true) => writeln!(out, "state    ready and healthy")?,
    }
    problems.iter().try_for_each(|problem| writeln!(out, "problem  {problem}"))?;
    let role = role(status.standing, status.producer);
    let run = |&(from, to): &(u64, u64)| {
        if from == to { from.to_string() } else { format!("{from}-{to}") }
    };
    let heights: Vec<_> = status.heights.iter().map(run).collect();
    writeln!(out, "node     {role} in {}, up {} s", status.network, status.uptime_s)?;
    if let Some(name) = &status.name {
        writeln!(out, "name     {name}")?;
    }
    writeln!(out, "key      {}", hex::encode(status.key))?;
    writeln!(out, "roster   {}, {} members", status.roster, status.members)?;
    witnesses::print(out, status)?;
    writeln!(
        out,
        "holds    {}",
        if heights.is_empty() { "nothing".to_owned() } else { heights.join(", ") }
    )?;
    if let Some(limit) = status.young_limit {
        writeln!(out, "limit    blocks go before `retain_seconds`, {}", cause_of(limit))?;
    }
    let Status { seq, missing, damaged, unconfirmed_blocks, .. } = status;
    write!(out, "blocks   {seq} delivered, {missing} missing, {} damaged", damaged.len())?;
    match status.finality {
        Finality::Witnesses => writeln!(out, ", {unconfirmed_blocks} unconfirmed")?,
        Finality::Host => writeln!(out)?,
    }
    status.position.iter().try_for_each(|position| writeln!(out, "position {position}"))?;
    let downlink =
        status.downlink_mbit.map_or("no limit".into(), |mbit| format!("{mbit:.0} Mbit/s"));
    writeln!(out, "rates    {:.0} Mbit/s up, {downlink} down", status.uplink_mbit)?;
    let mut times = status.delivery_ms.clone();
    times.sort_unstable();
    if let (Some(worst), Some(ago)) = (times.last(), status.last_block_s) {
        writeln!(
            out,
            "delivery {} ms at the median and {worst} ms at worst, of the last {}; the newest {ago} s ago",
            times[times.len() / 2],
            times.len(),
        )?;
    }
    Ok(())
}

fn cause_of(limit: YoungLimit) -> &'static str {
    match limit {
        YoungLimit::Blocks => "since a node keeps at most 8,192 young ones",
        YoungLimit::Bytes => "since they fill the bytes that `retain_blocks` allows",
        YoungLimit::Disk => "since the disk is short of space",
        YoungLimit::Inodes => "since the disk is short of inodes",
    }
}

fn print_peers(out: &mut impl Write, peers: &Peers) -> io::Result<()> {
    if !peers.neighbours.is_empty() {
        writeln!(
            out,
            "\nneighbour                key       rtt ms  loss in  loss out    MiB in   MiB out  trust"
        )?;
    }
    let mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
    for peer in &peers.neighbours {
        let note = match peer.standing {
            Standing::Public if peer.pinned => "  pinned",
            Standing::Public => "",
            Standing::Hidden => "  pinned, hidden",
            Standing::Follower if peer.pinned => "  pinned, follower",
            Standing::Follower => "  open follower",
        };
        let note = named(note, peer.name.as_ref());
        writeln!(
            out,
            "{:<24} {:.8} {:>7.1} {:>7.0}% {:>8.0}% {:>9.1} {:>9.1} {:>6.2}{note}",
            peer.address,
            peer.key,
            peer.rtt_ms,
            peer.loss_in * 100.0,
            peer.loss_out * 100.0,
            mib(peer.bytes_in),
            mib(peer.bytes_out),
            peer.trust,
        )?;
    }
    for CutOffPeer { key, name, address, reason, bad_pieces } in &peers.cut_off {
        let place =
            address.as_ref().map_or(", which has no address in the roster".into(), |address| {
                format!(" at {address}")
            });
        writeln!(out, "\ncut off  {}{place}", named(key, name.as_ref()))?;
        writeln!(out, "         after {bad_pieces} bad pieces: {reason}")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(host: u8, loss_in: f32) -> PeerStatus {
        PeerStatus {
            protocol: 4,
            mtu: 1500,
            fragmented_in: 0,
            fragmented_out: 0,
            key: String::new(),
            name: None,
            standing: Standing::Public,
            pinned: false,
            address: ([10, 0, 0, host], 7400).into(),
            rtt_ms: 20.0,
            loss_in,
            loss_out: 0.3,
            random_loss_in: loss_in,
            random_loss_out: 0.3,
            path_mbit: None,
            granted_mbit: None,
            bytes_in: 0,
            bytes_out: 0,
            trust: 1.0,
            stripes_in: 0,
            stripes_out: 0,
        }
    }

    #[test]
    fn a_strangers_lossy_line_is_no_problem_and_a_pinned_followers_is() {
        let follower = |pinned| PeerStatus { standing: Standing::Follower, pinned, ..peer(1, 0.9) };
        assert_eq!([false, true].map(|pinned| blame(&[follower(pinned)]).len()), [0, 1]);
    }

    #[test]
    fn fragments_are_put_down_to_one_path_unless_most_links_have_them() {
        let link = |host, fragmented_out| PeerStatus {
            mtu: 1400,
            fragmented_out,
            bytes_out: 1_400_000,
            ..peer(host, 0.0)
        };
        let one = narrow_paths(&[link(1, 1000), link(2, 10), link(3, 0)]);
        assert!(one.len() == 1 && one[0].starts_with("the path to 10.0.0.1:7400 (1400 bytes)"));
        let most = narrow_paths(&[link(1, 1000), link(2, 1000), link(3, 0)]);
        assert!(most.len() == 1 && most[0].starts_with("this host's own line (1400 bytes"));
    }

    #[test]
    fn a_slow_line_or_path_is_named_and_a_fast_one_is_not() {
        let link = |host, mbit| PeerStatus { path_mbit: Some(mbit), ..peer(host, 0.0) };
        assert!(rate_limits(300.0, None, &[link(1, 90.0)]).is_empty());
        assert_eq!(
            rate_limits(99.6, Some(48.0), &[link(1, 90.0), link(2, 5.0)]),
            [
                "its own uplink holds it to 100 Mbit/s",
                "its own downlink or CPU holds it to 48 Mbit/s",
                "the path from 10.0.0.2:7400 is congested, and brings 5 Mbit/s",
            ]
        );
    }

    #[test]
    fn loss_is_blamed_on_one_link_unless_most_links_have_it() {
        assert_eq!(
            blame(&[peer(1, 0.3), peer(2, 0.6), peer(3, 0.3)]),
            ["the link to 10.0.0.2:7400 loses 60 % of its packets"]
        );
        assert!(blame(&[peer(1, 0.6), peer(2, 0.6), peer(3, 0.3)])[0].ends_with("own line"));
    }
}
