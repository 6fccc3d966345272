//! Prometheus metrics.
//!
//! The mesh and the links count in plain integers that only the packet thread touches. A scrape asks
//! that thread for a [`Snapshot`], so the path of a packet pays for no atomics.

use std::fmt;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{
    DescriptorEncoder, EncodeCounterValue, EncodeGaugeValue, EncodeMetric, MetricEncoder,
};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::Registry;
use rhizome_link::Dropped;
use rhizome_mesh::votes::VoteCounters;
use rhizome_mesh::{Counters, PeerStatus, Standing};
use rhizome_net::{DropMeter, SocketCounters};

use crate::sans_io::Vitals;
use crate::{Driver, Holdings, Host, Peers, Remote, Status};

const PREFIX: &str = "rhizome";
/// The packet thread waits for nothing, so one that takes this long is stuck.
const PATIENCE: Duration = Duration::from_secs(2);

/// Takes a new snapshot for each scrape.
struct Live<H: Host>(Remote<H>);

pub(crate) fn register<H: Host>(remote: Remote<H>, registry: &mut Registry) {
    registry.sub_registry_with_prefix(PREFIX).register_collector(Box::new(Live(remote)));
}

impl<H: Host> Collector for Live<H> {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (reply, answer) = mpsc::channel();
        let ask = move |driver: &mut Driver<H>| drop(reply.send(Snapshot::of(driver)));
        self.0.tell(ask);
        // An error would cost the embedding program all its other metrics.
        answer.recv_timeout(PATIENCE).map_or(Ok(()), |snapshot| snapshot.encode(encoder))
    }
}

impl<H: Host> fmt::Debug for Live<H> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Live").finish_non_exhaustive()
    }
}

/// Everything that the metrics show, taken at one moment.
#[derive(Debug)]
struct Snapshot {
    status: Status,
    peers: Peers,
    mesh: Counters,
    votes: VoteCounters,
    links: rhizome_link::Counters,
    socket: SocketCounters,
    socket_drops: Arc<DropMeter>,
    dropped: [(&'static str, u64); Dropped::ALL.len()],
    vitals: Vitals,
    holdings: Holdings,
    worked: Duration,
    jobs_waiting: usize,
}

impl Snapshot {
    fn of<H: Host>(driver: &Driver<H>) -> Self {
        let (worked, jobs_waiting) = driver.workers();
        let socket = driver.socket().counters();
        let socket_drops = Arc::clone(driver.socket().drops());
        Self {
            status: Status::of(driver),
            peers: Peers::of(driver),
            mesh: driver.mesh.counters().clone(),
            votes: driver.mesh.vote_counters(),
            links: *driver.mesh.overlay().counters(),
            socket,
            socket_drops,
            dropped: Dropped::ALL.map(|reason| (reason.name(), driver.mesh.dropped(reason))),
            vitals: driver.vitals().clone(),
            holdings: driver.host.holdings(),
            worked,
            jobs_waiting,
        }
    }
}

impl Collector for Snapshot {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let page = &mut Page(encoder);
        self.state(page)?;
        self.blocks(page)?;
        self.witnesses(page)?;
        self.protocol(page)?;
        self.votes(page)?;
        self.transport(page)?;
        self.queues(page)?;
        self.neighbours(page)
    }
}

/// One counter for each field of a struct, named after it. The pattern is exhaustive, so a new field
/// does not compile until it has its help here, or is listed as shown in another way.
macro_rules! counters {
    ($page:expr, $value:expr => $type:ident { $($field:ident: $help:literal,)* } $(except $($other:ident),*)?) => {
        let $type { $($field,)* $($($other: _,)*)? } = $value;
        $($page.counter(stringify!($field), $help, $field)?;)*
    };
}

#[rustfmt::skip] // One metric to a line or two reads as a table.
impl Snapshot {
    fn state(&self, page: &mut Page) -> fmt::Result {
        let Self { status, peers, .. } = self;
        let labels = [("version", &status.version), ("network", &status.network), ("roster", &status.roster)];
        page.describe("info", "The version, the network and the digest of the roster.", MetricType::Gauge)?
            .encode_family(&labels)?
            .encode_gauge(&1)?;
        page.gauge("ready", "1 if the node has neighbours, has caught up and can store blocks.",
            u32::from(status.ready))?;
        page.gauge("uptime_seconds", "Time since the node started.", status.uptime_s)?;
        page.gauge("roster_members", "Members of the roster in force.", status.members)?;
        page.gauge("roster_public_members", "Members that have an address.", status.public_members)?;
        page.gauge("public", "1 if the roster has an address for the node, so that it finds its own neighbours.",
            u32::from(status.standing == crate::Standing::Public))?;
        page.gauge("unlinked_pins", "Pinned peers that it has no link with.", peers.unlinked_pins.len())?;
        page.gauge("roster_refused", "1 if the last roster that the node was given was refused.",
            u32::from(status.roster_error.is_some()))?;
        page.gauge("neighbours", "Links that are up.", status.neighbours)?;
        page.gauge("uplink_bits_per_second", "The rate at which the node sends.", status.uplink_mbit * 1e6)?;
        page.gauge("downlink_limit_bits_per_second", "The most that the node lets arrive, or 0 if it sets no limit.",
            status.downlink_mbit.unwrap_or(0.0) * 1e6)?;
        page.gauge("peers_cut_off", "Peers that are cut off for sending bad pieces.", peers.cut_off.len())
    }

    fn blocks(&self, page: &mut Page) -> fmt::Result {
        let Self { status, vitals, .. } = self;
        page.gauge("newest_height", "The highest height that the node holds or has a signed header for.",
            status.newest_height.unwrap_or(0))?;
        page.gauge("blocks_held", "Blocks that the host keeps.",
            status.heights.iter().map(|(from, to)| to - from + 1).sum::<u64>())?;
        page.gauge("blocks_missing", "Blocks that the node knows of and does not hold.", status.missing)?;
        page.gauge("blocks_damaged", "Delivered blocks whose files await repair.", status.damaged.len())?;
        page.counter("deliveries", "Blocks that the host has delivered. A disk counts them across restarts.", status.seq)?;
        page.counter("gaps", "Runs of heights that the watermark has passed undelivered.", self.holdings.gaps)?;
        page.counter("equivocations", "Times that a producer was seen to sign two conflicting things.",
            vitals.equivocations)?;
        page.metric("delivery_seconds",
            "From the producer's first packet until a block is verified and synced here, estimated from round trips. A missed block counts from the live one before it.",
            &vitals.delivery)?;
        page.metric("signing_seconds",
            "From the call to publish until the block is signed and synced, and its first packet can go.",
            &vitals.signing)
    }

    fn witnesses(&self, page: &mut Page) -> fmt::Result {
        let status = &self.status;
        let is_hosted = status.finality == crate::Finality::Host;
        page.gauge("host_finality", "1 if the roster leaves finality to the host.", u32::from(is_hosted))?;
        page.gauge("outdated", "1 while this producer signs nothing, because its key may have signed what its disk does not show.",
            u64::from(status.outdated))?;
        if is_hosted {
            return Ok(());
        }
        page.gauge("blocks_unconfirmed", "Blocks that this node has signed, and that are not confirmed yet.",
            status.unconfirmed_blocks)?;
        page.gauge("unconfirmed_seconds", "Time for which there have been such blocks, and none has been confirmed.",
            status.unconfirmed_s)?;
        let Some(epoch) = &status.epoch else { return Ok(()) };
        // A gauge's integers end at 2^63. Floats round, so `quorum_up` has the exact comparison.
        page.gauge("epoch", "The number of the node's epoch.", epoch.number as f64)?;
        page.gauge("quorum_up", "1 if the witnesses that are up can confirm a block.",
            u32::from(epoch.weight_up >= epoch.weight_needed))?;
        page.gauge("witnesses", "Witnesses of the epoch.", epoch.witnesses)?;
        page.gauge("witnesses_up", "Witnesses that answer, and are in office.", epoch.witnesses_up)?;
        page.gauge("witnesses_needed", "Witnesses that make a quorum, the heaviest of those that are up first.",
            epoch.witnesses_needed)?;
        page.gauge("witness_weight", "The stake of all witnesses, or their seats if they are drawn.", epoch.weight as f64)?;
        page.gauge("witness_weight_up", "The weight of the witnesses that are up.", epoch.weight_up as f64)?;
        page.gauge("witness_weight_needed", "The least weight that confirms a block.", epoch.weight_needed as f64)?;
        page.gauge("witness", "1 if this node is a witness of the epoch.", u32::from(epoch.is_witness))?;
        page.gauge("in_office", "1 if this node has taken office as a witness.", u32::from(epoch.is_in_office))?;
        page.gauge("witnesses_changing", "1 if the roster asks for other witnesses or stakes than the epoch has.",
            u32::from(epoch.is_changing))?;
        let lists = [
            ("witness_absent", "1 for each witness that is not up.", &epoch.absent),
            ("change_waits_for", "1 for each old or new witness that is not known to ask for the same change.",
                &epoch.change_waits_for),
        ];
        for (name, help, keys) in lists {
            let mut encoder = page.describe(name, help, MetricType::Gauge)?;
            for key in keys {
                let known = status.witness_addresses.iter().find(|known| known.key == *key);
                let address = known.map(|known| known.address.to_string()).unwrap_or_default();
                encoder.encode_family(&[("key", key.to_string()), ("address", address)])?.encode_gauge(&1)?;
            }
        }
        Ok(())
    }

    fn protocol(&self, page: &mut Page) -> fmt::Result {
        let mesh = &self.mesh;
        let kinds = [
            ("innovative", mesh.innovative_bytes),
            ("surplus", mesh.surplus_bytes),
            ("manifest", mesh.manifest_bytes),
            ("control", mesh.control_bytes),
        ];
        page.family("received_bytes",
            "Bytes of frames received: pieces that raised a rank, pieces that did not, manifests and the rest.",
            "kind", kinds, ConstCounter::new)?;
        counters!(page, *mesh => Counters {
            pieces_produced: "Pieces sent of this node's own blocks.",
            pieces_relayed: "Pieces sent of others' blocks.",
            pieces_mixed_before_decode: "Relayed pieces that were recoded from two or more others below full rank.",
            rows_mixed: "Rows that were read to make pieces, each once for a run of pieces.",
            stalls: "Generations taken from a parent that was late.",
            hedges: "Further requests for a generation because outages left little time.",
            nearby_top_ups: "Generations finished by a nearer neighbour than their parent.",
            route_changes: "Changes of a stripe's parent.",
            rate_cuts: "Times that congestion cut the rate of the uplink, the downlink or a path.",
            padding_bytes: "Bytes of padding sent to measure the uplink.",
            restored_generations: "Source generations worked out from parity, rather than waited for.",
            caught_up_blocks: "Missed blocks that were fetched later.",
            misses: "Runs of heights that the watermark has passed undelivered, and that may have had blocks.",
            blocks_relayed_by_hash: "Blocks fetched only to pass them on to a node that asked by hash.",
            checks: "Batches of pieces given the homomorphic check.",
            reports_checked: "Members' reports whose signatures were verified.",
            bad_pieces: "Pieces that failed the homomorphic check.",
            cut_offs: "Peers cut off since the start.",
            expelled: "Neighbours replaced for their conduct.",
            dropped_pieces: "Pieces dropped unexamined.",
            malformed_frames: "Frames that did not parse.",
            forgeries: "Headers and manifests with a false signature.",
            foreign_headers: "Headers that this node's roster or schedule does not allow.",
            headers_of_unknown_formats: "Headers of a format that this release does not read.",
            producer_faults: "Generations and blocks that did not decode to what their producer signed.",
        } except innovative_bytes, surplus_bytes, manifest_bytes, control_bytes);
        Ok(())
    }

    fn votes(&self, page: &mut Page) -> fmt::Result {
        let VoteCounters { sent, confirmed, received, datagrams, bytes } = self.votes;
        page.counter("messages_sent", "Votes and other messages that the node has taken on, once for each addressee.", sent)?;
        page.counter("messages_confirmed", "Those whose addressee has said that they arrived.", confirmed)?;
        page.counter("messages_received", "Messages that have arrived, whether or not their topic had a reader.", received)?;
        page.counter("message_datagrams", "Datagrams sent for messages, those that the node relays included.", datagrams)?;
        page.counter("message_bytes", "The IP bytes of those datagrams.", bytes)
    }

    fn transport(&self, page: &mut Page) -> fmt::Result {
        counters!(page, self.socket => SocketCounters {
            datagrams_received: "Datagrams that the kernel handed over, valid or not.",
            datagrams_sent: "Datagrams that the kernel took.",
            datagrams_refused: "Datagrams that the kernel would not send: too large, with no route, or with no room in the socket or the interface's queue.",
            datagrams_withheld: "Replies to unproven sources that were not sent, to keep room in the socket for the links.",
        });
        if let Some(drops) = self.socket_drops.read() {
            page.counter("socket_drops",
                "Datagrams that the kernel dropped at the socket, as when its buffer was full. A run that offload had joined counts as long as those that were read. Linux only.",
                drops.datagrams)?;
            page.counter("socket_dropped_runs", "The kernel's own count of those drops, in which a joined run is one. Linux only.",
                drops.runs)?;
        }
        let links = &self.links;
        page.family("datagrams_dropped", "Datagrams that arrived and were thrown away, by reason.",
            "reason", self.dropped, ConstCounter::new)?;
        page.counter("handshakes", "Link handshakes begun or answered, one for each address tried, finished or not.", links.handshakes)?;
        page.counter("link_migrations", "Times that a link moved to another address of its peer.", links.migrations)?;
        page.gauge("offload", "1 if the socket has segmentation offload and may use it.", u32::from(self.status.offload))?;
        page.gauge("links_with_broken_offload", "Links whose segmented sends are lost, and that do without.",
            self.status.links_with_broken_offload)?;
        page.counter("twin_sightings", "Proofs that another process runs with this node's key.", links.twin_sightings)?;
        page.counter("links_lost", "Links that ended in silence.", links.links_lost)
    }

    fn queues(&self, page: &mut Page) -> fmt::Result {
        page.counter("worker_busy_seconds", "Time that workers spent verifying, decoding, hashing and committing.",
            self.worked.as_secs_f64())?;
        page.gauge("queued_jobs", "Jobs waiting for a worker.", self.jobs_waiting)?;
        page.gauge("queued_reads", "Blocks waiting to be read from disk.", self.holdings.reads_waiting)?;
        page.family("queued_write_bytes", "Bytes waiting to be written, by writer.",
            "writer",
            [("live", self.holdings.live_bytes_waiting), ("catch_up", self.holdings.catch_up_bytes_waiting)],
            ConstGauge::new)
    }

    fn neighbours(&self, page: &mut Page) -> fmt::Result {
        // Metrics are shared and stored far more widely than the settings, which alone may know where a hidden node is.
        let label = |peer: &PeerStatus| match peer.standing {
            Standing::Public => peer.address.to_string(),
            Standing::Hidden | Standing::Follower => peer.key.clone(),
        };
        let mut each = |name, help, value: fn(&PeerStatus) -> f32| {
            let values = self.peers.neighbours.iter().map(|peer| (label(peer), value(peer)));
            page.family(name, help, "address", values, ConstGauge::new)
        };
        each("neighbour_rtt_seconds", "The smoothed round trip to a neighbour.", |peer| peer.rtt_ms / 1e3)?;
        each("neighbour_loss_in_ratio", "The share of a neighbour's packets that are lost, outages aside.",
            |peer| peer.loss_in)?;
        each("neighbour_loss_out_ratio", "The share of our packets that a neighbour reports as lost, up to 0.6.",
            |peer| peer.loss_out)?;
        each("neighbour_random_loss_in_ratio", "The part of the loss inward that is there while the node is idle.",
            |peer| peer.random_loss_in)?;
        each("neighbour_random_loss_out_ratio", "The part of the loss outward that is there while the node is idle.",
            |peer| peer.random_loss_out)?;
        each("neighbour_path_bits_per_second", "The limit that the path from a neighbour has shown, or 0.",
            |peer| peer.path_mbit.unwrap_or(0.0) * 1e6)?;
        each("neighbour_granted_bits_per_second", "The most that a neighbour lets this node send, or 0 for no limit.",
            |peer| peer.granted_mbit.unwrap_or(0.0) * 1e6)?;
        each("neighbour_trust_ratio",
            "From 1, for a neighbour that has not been late, down to 0, at which it is replaced.", |peer| peer.trust)
    }
}

/// Shorthand for encoding values that are already known. The encoder adds `_total` to counters.
struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn counter(&mut self, name: &str, help: &str, value: impl EncodeCounterValue) -> fmt::Result {
        self.metric(name, help, &ConstCounter::new(value))
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl EncodeGaugeValue) -> fmt::Result {
        self.metric(name, help, &ConstGauge::new(value))
    }

    fn metric(&mut self, name: &str, help: &str, metric: &impl EncodeMetric) -> fmt::Result {
        metric.encode(self.describe(name, help, metric.metric_type())?)
    }

    /// One series for each value of `label`.
    fn family<V, M: EncodeMetric + TypedMetric>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        series: impl IntoIterator<Item = (impl fmt::Display, V)>,
        metric: fn(V) -> M,
    ) -> fmt::Result {
        let mut encoder = self.describe(name, help, M::TYPE)?;
        series.into_iter().try_for_each(|(labelled, value)| {
            metric(value).encode(encoder.encode_family(&[(label, labelled.to_string())])?)
        })
    }

    fn describe<'s>(
        &'s mut self,
        name: &'s str,
        help: &str,
        kind: MetricType,
    ) -> Result<MetricEncoder<'s>, fmt::Error> {
        self.0.encode_descriptor(name, help, None, kind)
    }
}
