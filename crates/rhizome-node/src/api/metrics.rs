//! `GET /metrics`, in the Prometheus text format.

use std::fmt::Display;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use rhizome_mesh::PeerStatus;
use serde::Serialize;

use super::Ctx;
use super::error::Refusal;
use crate::runtime::{Histogram, kernel_drops};
use crate::status::Metrics;

/// A line for each metric: its name, and what it means.
const HELP: &str = include_str!("metrics.txt");

#[derive(Default)]
struct Page(String);

pub async fn render(State(context): Ctx) -> Result<impl IntoResponse, Refusal> {
    let metrics = context.node.metrics().await?;
    let mut page = Page::default();
    page.state(&metrics);
    page.blocks(&metrics);
    page.traffic(&metrics);
    page.queues(&metrics);
    page.neighbours(&metrics.peers.neighbours);
    if let Some(inode) = metrics.socket_inode
        && let Ok(Some(drops)) = tokio::task::spawn_blocking(move || kernel_drops(inode)).await
    {
        page.one("socket_drops_total", drops);
    }
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], page.0))
}

impl Page {
    fn state(&mut self, Metrics { status, peers, .. }: &Metrics) {
        self.head("info", "gauge");
        self.0 += &format!(
            "rhizome_info{{version=\"{}\",network=\"{}\",roster=\"{}\"}} 1\n",
            status.version, status.network, status.roster
        );
        self.one("ready", u8::from(status.ready));
        self.one("uptime_seconds", status.uptime_s);
        self.one("roster_members", status.members);
        self.one("roster_refused", u8::from(status.roster_error.is_some()));
        self.one("neighbours", status.neighbours);
        self.one("peers_cut_off", peers.cut_off.len());
    }

    fn blocks(&mut self, Metrics { status, vitals, gaps, .. }: &Metrics) {
        self.one("newest_height", status.newest_height.unwrap_or(0));
        self.one("blocks_held", status.heights.iter().map(|(from, to)| to - from + 1).sum::<u64>());
        self.one("blocks_missing", status.missing);
        self.one("blocks_damaged", status.damaged.len());
        self.one("deliveries_total", status.seq);
        self.one("gaps_total", gaps);
        self.one("equivocations_total", vitals.equivocations);
        self.histogram("delivery_seconds", &vitals.delivery);
        self.histogram("signing_seconds", &vitals.signing);
    }

    fn traffic(&mut self, Metrics { mesh, links, socket, .. }: &Metrics) {
        let kinds = [
            ("innovative", mesh.innovative_bytes),
            ("surplus", mesh.surplus_bytes),
            ("manifest", mesh.manifest_bytes),
            ("control", mesh.control_bytes),
        ];
        self.family("received_bytes_total", "kind", kinds);
        self.counters(mesh);
        self.counters(socket);
        self.one("handshakes_total", links.handshakes);
        self.one("links_lost_total", links.links_lost);
        self.one("rate_backoffs_total", links.backoffs);
        self.family("datagrams_dropped_total", "reason", links.drops());
    }

    fn queues(&mut self, metrics: &Metrics) {
        self.one("worker_busy_seconds_total", metrics.worked.as_secs_f64());
        self.one("queued_jobs", metrics.jobs_waiting);
        self.one("queued_reads", metrics.reads_waiting);
        let writers = ["live", "catch_up"].into_iter().zip(metrics.bytes_waiting);
        self.family("queued_write_bytes", "writer", writers);
    }

    fn neighbours(&mut self, neighbours: &[PeerStatus]) {
        let mut each = |name, value: fn(&PeerStatus) -> f32| {
            self.family(name, "address", neighbours.iter().map(|peer| (peer.address, value(peer))));
        };
        each("neighbour_rtt_seconds", |peer| peer.rtt_ms / 1e3);
        each("neighbour_loss_in_ratio", |peer| peer.loss_in);
        each("neighbour_loss_out_ratio", |peer| peer.loss_out);
        each("neighbour_trust_ratio", |peer| peer.trust);
    }

    /// One counter for each field of a struct, so that a new field needs no line here. Bytes are
    /// shown by kind instead.
    fn counters(&mut self, totals: &impl Serialize) {
        if let Ok(serde_json::Value::Object(fields)) = serde_json::to_value(totals) {
            for (name, value) in fields {
                if value.is_number() && !name.ends_with("_bytes") {
                    self.one(&format!("{name}_total"), value);
                }
            }
        }
    }

    fn one(&mut self, name: &str, value: impl Display) {
        self.head(name, kind_of(name));
        self.0 += &format!("rhizome_{name} {value}\n");
    }

    fn family(
        &mut self,
        name: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        self.head(name, kind_of(name));
        for (labelled, value) in samples {
            self.0 += &format!("rhizome_{name}{{{label}=\"{labelled}\"}} {value}\n");
        }
    }

    fn histogram(&mut self, name: &str, Histogram { at_most, count, sum }: &Histogram) {
        self.head(name, "histogram");
        let bounds = Histogram::BOUNDS_MS.map(|ms| (ms as f64 / 1e3).to_string());
        for (bound, count) in
            bounds.iter().map(String::as_str).zip(at_most).chain([("+Inf", count)])
        {
            self.0 += &format!("rhizome_{name}_bucket{{le=\"{bound}\"}} {count}\n");
        }
        self.0 += &format!("rhizome_{name}_sum {}\n", sum.as_secs_f64());
        self.0 += &format!("rhizome_{name}_count {count}\n");
    }

    fn head(&mut self, name: &str, kind: &str) {
        if let Some(help) = HELP.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))
        {
            self.0 += &format!("# HELP rhizome_{name} {}\n", help.trim_start());
        }
        self.0 += &format!("# TYPE rhizome_{name} {kind}\n");
    }
}

fn kind_of(name: &str) -> &'static str {
    if name.ends_with("_total") { "counter" } else { "gauge" }
}
