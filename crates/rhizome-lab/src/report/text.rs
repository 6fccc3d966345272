//! The report for people.

use std::fmt::{self, Display, Formatter};

use super::{CrossTraffic, QueueUse, Report, Spread, Verdict};
use crate::network::FlowKind;

/// Of a longer run only the slowest blocks are listed.
const BLOCKS_LISTED: usize = 10;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let hostile =
            if self.hostile > 0 { format!(" ({} hostile)", self.hostile) } else { String::new() };
        let setting = self.setting.map_or(String::new(), |setting| format!(", {setting}"));
        writeln!(f, "{} nodes{hostile}, {} blocks{setting}\n", self.nodes, self.blocks)?;

        self.write_feats(f)?;

        let latency = &self.latency_ms;
        writeln!(f, "{:<28}{:>9}{:>9}{:>9}", "", "p50", "p99", "max")?;
        row(f, "publish to delivery, ms", latency.overall, 0)?;
        for (continent, &spread) in &latency.by_continent {
            row(f, &format!("  {continent}"), Some(spread), 0)?;
        }
        let mut blocks: Vec<_> = latency.by_block.iter().collect();
        blocks.sort_by(|a, b| b.1.p99.total_cmp(&a.1.p99));
        blocks.truncate(BLOCKS_LISTED);
        blocks.sort_by_key(|(height, _)| **height);
        for (height, &spread) in blocks {
            row(f, &format!("  block {height}"), Some(spread), 0)?;
        }
        if latency.by_block.len() > BLOCKS_LISTED {
            writeln!(
                f,
                "  (the other {} blocks were faster)",
                latency.by_block.len() - BLOCKS_LISTED
            )?;
        }
        if let Some(streams) = self.streams {
            row(f, "after the last byte", streams.after_last_byte_ms, 0)?;
        }
        row(f, "to two thirds of the stake", self.two_thirds_of_stake_ms, 0)?;
        if (self.two_thirds_of_stake_ms.zip(latency.overall))
            .is_some_and(|(stake, owed)| stake.max > owed.max)
        {
            writeln!(
                f,
                "  (that waited for members that were hostile, down or cut off; no promise covers it)"
            )?;
        }
        if let Some(votes) = self.votes {
            row(f, "votes beyond the delay, ms", votes.beyond_delay_ms, 0)?;
            row(f, "  each sender's first", votes.first_beyond_delay_ms, 0)?;
        }
        row(f, "received / block size", self.received_ratio, 3)?;
        row(f, "sent / block size", self.sent_ratio, 3)?;
        row(f, "CPU a block, ms", self.cpu_ms_per_block, 0)?;
        row(f, "memory, MiB", self.rss_mib, 0)?;

        let graced = latency
            .p99_without_grace
            .filter(|&p99| latency.overall.is_none_or(|spread| spread.p99 != p99));
        let datagrams = self.datagrams_per_block;
        let singles = [
            ("physical limit of the p99", latency.bound, "ms"),
            ("p99 without partition grace", graced, "ms"),
            (
                "mixed before decoding",
                self.mixed_before_decode.map(|share| share * 100.0),
                "% of relayed pieces",
            ),
            ("sent on", self.relayed_share.map(|share| share * 100.0), "% of a node's generations"),
            (
                "datagrams sent",
                datagrams.map(|all| all.sent as f64),
                "a block, by the median relay",
            ),
            ("datagrams received", datagrams.map(|all| all.received as f64), "a block"),
            ("largest clock offset", self.clock_offset_ms, "ms, corrected for"),
            ("error of that, at most", self.clock_error_ms, "ms"),
        ];
        writeln!(f)?;
        for (name, value, unit) in singles {
            value
                .map_or(Ok(()), |value| writeln!(f, "{name:<28}{:>9} {unit}", figure(value, 0)))?;
        }

        if let Some(hops) = self.hops {
            writeln!(f, "{:<28}{:>9} for the mean generation", "hops", figure(hops, 1))?;
        }

        self.write_queues(f)?;

        writeln!(f)?;
        for (name, finding) in self.findings() {
            let verdict = if finding.verdict == Verdict::Broken {
                "BROKEN"
            } else {
                finding.verdict.as_str()
            };
            let mut label = format!("{name:<13}{verdict}");
            for reason in &finding.reasons {
                writeln!(f, "{:<28}{reason}", std::mem::take(&mut label))?;
            }
        }
        writeln!(f)?;
        if let Some(explanation) = self.explanation_of_lateness() {
            writeln!(f, "{explanation}")?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(f, "Warning: {warning}."))?;
        writeln!(f, "{}.", self.conclusion().1)
    }
}

impl Report {
    /// Opens with what the nodes withstood, which no figure shows.
    fn write_feats(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let feats = [
            ("cut-off", "Whoever sent bad pieces was caught"),
            ("catch-up", "Whoever was away caught up"),
        ];
        let held = self.findings().filter(|(_, finding)| finding.verdict == Verdict::Held);
        let lines = held.filter_map(|(name, finding)| {
            let (_, feat) = feats.iter().find(|(promise, _)| promise == name)?;
            Some(format!("{feat}: {}.\n", finding.reasons.first()?))
        });
        match lines.collect::<String>().as_str() {
            "" => Ok(()),
            lines => writeln!(f, "{lines}"),
        }
    }

    fn write_queues(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.notable_queues().next().is_some() {
            writeln!(
                f,
                "\n{:<28}{:>9}{:>9}{:>9}{:>9}",
                "dropped by queues", "MB in", "at first", "later", "wait, ms"
            )?;
        }
        for QueueUse { queue, first_blocks: first, later_blocks: later } in self.notable_queues() {
            writeln!(
                f,
                "  {:<26}{:>9.0}{:>7.1} %{:>7.1} %{:>9}",
                queue.to_string(),
                (first.bytes + later.bytes) as f64 / 1e6,
                first.dropped_share() * 100.0,
                later.dropped_share() * 100.0,
                first.longest_wait_us.max(later.longest_wait_us) / 1000,
            )?;
        }
        for CrossTraffic { queue, kind, mbit, loss, longest_wait_ms } in &self.cross_traffic {
            let name = match kind {
                FlowKind::Mbit(_) => "A fixed rate",
                FlowKind::Ping => "Ping",
                FlowKind::Cubic => "Cubic",
                FlowKind::Bbr => "BBR",
            };
            writeln!(
                f,
                "{name} through {queue} got {mbit:.1} Mbit/s, lost {:.1} % and waited up to \
                 {longest_wait_ms:.0} ms.",
                loss * 100.0
            )?;
        }
        Ok(())
    }
}

fn row(f: &mut Formatter<'_>, name: &str, spread: Option<Spread>, decimals: usize) -> fmt::Result {
    let Some(Spread { p50, p99, max, .. }) = spread else { return Ok(()) };
    let [p50, p99, max] = [p50, p99, max].map(|value| figure(value, decimals));
    writeln!(f, "{name:<28}{p50:>9}{p99:>9}{max:>9}")
}

fn figure(value: f64, decimals: usize) -> String {
    if value.is_finite() { format!("{value:.decimals$}") } else { "never".into() }
}
