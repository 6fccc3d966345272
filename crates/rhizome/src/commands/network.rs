//! `rhizome network`

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use rhizome_node::{MemberView, NetworkView, ReportView};

use super::status::named;
use crate::client::Client;
use crate::output::{printable, stdout};

/// The most members that are listed without `--all`.
const USUAL_ROWS: usize = 50;
/// The most releases or rosters on a line. Each member can invent one.
const MOST_SHARES: usize = 8;

/// Show what the members say of themselves: who has upgraded, and where blocks are late.
#[derive(clap::Args)]
pub struct Args {
    /// Print the node's own answer, as JSON.
    #[arg(long)]
    json: bool,
    /// List every member, and not only the 50 that most need a look.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { json, all, client }: Args) -> anyhow::Result<ExitCode> {
    let view = client.network()?;
    if json {
        writeln!(stdout(), "{}", serde_json::to_string_pretty(&view)?)?;
    } else {
        let mut text = Vec::new();
        print_shares(&mut text, &view)?;
        print_members(&mut text, &view, if all { usize::MAX } else { USUAL_ROWS })?;
        write!(stdout(), "{}", printable(&String::from_utf8_lossy(&text)))?;
    }
    Ok(ExitCode::SUCCESS)
}

fn print_shares(out: &mut impl Write, view: &NetworkView) -> io::Result<()> {
    let reporting = view.members.iter().filter(|member| member.report.is_some()).count();
    writeln!(
        out,
        "reports   {reporting} of {} members, with {} of the stake; each reports about every {:.0} s",
        view.members.len(),
        percent(view.reported),
        view.period_s
    )?;
    writeln!(out, "releases  {}", shares(&view.releases))?;
    writeln!(out, "formats   {}", shares(&view.formats))?;
    writeln!(out, "protocols {}", shares(&view.protocols))?;
    writeln!(out, "rosters   {}", shares(&view.rosters))?;
    writeln!(out, "late      {} of the stake", percent(view.late))?;
    writeln!(out, "silent    {} of the stake", percent(view.silent))
}

/// Lists first the members that need a look, and among those the richest.
fn print_members(out: &mut impl Write, view: &NetworkView, most: usize) -> io::Result<()> {
    let mut members = Vec::from_iter(view.members.iter().map(|member| (notes(member), member)));
    let is_unusual = |report: &ReportView| {
        is_minor(&view.releases, &report.release) || is_minor(&view.rosters, &report.roster)
    };
    members.sort_by_cached_key(|(notes, member)| {
        let report = member.report.as_ref();
        let is_amiss = report.is_some_and(|report| report.late || report.silent);
        Reverse((is_amiss, report.is_none_or(is_unusual), !notes.is_empty(), member.stake))
    });
    writeln!(
        out,
        "\nkey           stake  release      roster       height  p50 ms  max ms   age s"
    )?;
    for (notes, member) in members.iter().take(most) {
        write!(out, "{:.8} {:>10}", member.key.to_string(), member.stake)?;
        if let Some(report) = &member.report {
            let ReportView { release, roster, height, age_s, .. } = report;
            let [p50, max] = [report.delivery_p50_ms, report.delivery_max_ms]
                .map(|ms| ms.map_or("-".into(), |ms| ms.to_string()));
            write!(out, "  {release:<12} {roster:.8} {height:>10} {p50:>7} {max:>7} {age_s:>7.0}")?;
        }
        let notes = String::from_iter(notes.iter().map(|note| format!("  {note}")));
        writeln!(out, "{}", named(notes, member.name.as_ref()))?;
    }
    match members.len().saturating_sub(most) {
        0 => Ok(()),
        more => writeln!(out, "and {more} more, which --all lists"),
    }
}

fn notes(member: &MemberView) -> Vec<String> {
    let Some(report) = &member.report else { return vec!["no report".into()] };
    let mut notes = Vec::from_iter(report.silent.then(|| "silent".into()));
    if report.late {
        notes.push(format!("late on {} of {} blocks", report.late_blocks, report.blocks));
    }
    notes.extend(report.advertised.iter().map(|address| {
        let doubt = if report.proven.contains(address) { "" } else { ", unproven" };
        format!("at {address}{doubt}")
    }));
    notes
}

/// Whether some other value has more of the stake.
fn is_minor(shares: &BTreeMap<String, f64>, value: &str) -> bool {
    shares.values().any(|share| Some(share) > shares.get(value))
}

fn shares(shares: &BTreeMap<impl Display, f64>) -> String {
    let mut largest = Vec::from_iter(shares);
    largest.sort_by(|(_, one), (_, other)| other.total_cmp(one));
    let shown = largest.iter().take(MOST_SHARES);
    let mut parts =
        Vec::from_iter(shown.map(|(value, share)| format!("{value}: {}", percent(**share))));
    if largest.len() > MOST_SHARES {
        parts.push(format!("and {} more", largest.len() - MOST_SHARES));
    }
    parts.join(", ")
}

/// Never rounds to all or to nothing.
fn percent(share: f64) -> String {
    let is_exact = share == 0.0 || share == 1.0;
    format!("{:.1} %", if is_exact { share } else { share.clamp(0.001, 0.999) } * 100.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nearly_all_is_not_printed_as_all_and_invented_releases_do_not_fill_the_line() {
        assert_eq!([1.0, 0.99999, 1e-9, 0.0].map(percent), ["100.0 %", "99.9 %", "0.1 %", "0.0 %"]);
        let invented = (0..1000).map(|release| (release, if release == 7 { 0.5 } else { 0.0005 }));
        let line = shares(&invented.collect());
        assert!(line.starts_with("7: 50.0 %, 0: ") && line.ends_with(", and 992 more"), "{line}");
    }
}
