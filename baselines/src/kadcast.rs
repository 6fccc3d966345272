//! A node of the `kadcast` crate.
//!
//! The crate sends to three peers in each bucket, which cannot be set. But `KADCAST_K` sets the
//! size of a bucket when it is compiled, and a bucket of one or two peers has the same effect.
//! `.cargo/config.toml` sets it.

use std::time::Duration;

use anyhow::Result;
use kadcast::config::Config;
use kadcast::{MessageInfo, NetworkListen, Peer};
use serde_json::json;
use tokio::sync::mpsc;

use crate::chunks::Cut;
use crate::client::Client;
use crate::host;

/// The most that a datagram adds to a RaptorQ symbol: IP, UDP and the crate's own headers.
const PACKET_OVERHEAD: usize = 112;

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Settings {
    /// The size of a message, in KiB
    #[arg(long, default_value_t = 256)]
    chunk_kib: usize,
    /// RaptorQ repair packets on each hop, as a share of a message's own
    #[arg(long, default_value_t = 0.15)]
    redundancy: f64,
    // Parity lets a node do without a lost message: at 5 % loss, a share of 0.03 took the p99 from 1.79 to 1.66 s, in
    // one run each. It is off because Kadcast as shipped has none, and a clean path needs none. Turn it on under loss,
    // as settings.toml does. See journal/baselines.md.
    /// Reed-Solomon messages added by the producer, as a share of the block's own
    #[arg(long, default_value_t = 0.0)]
    parity: f64,
}

struct Listener(mpsc::Sender<Vec<u8>>);

impl NetworkListen for Listener {
    fn on_message(&self, message: Vec<u8>, _: MessageInfo) {
        if self.0.try_send(message).is_err() {
            eprintln!("the client cannot keep up");
            std::process::exit(2);
        }
    }
}

pub async fn run(settings: &Settings, client: Client) -> Result<()> {
    let plan = &client.plan;
    // A node's id is a hash of its address, so each seed gets other buckets.
    let address = |node| format!("{}:{}", host::address(node), 9000 + plan.seed % 1000);
    let mut config = Config {
        public_address: address(client.node),
        bootstrapping_nodes: plan.ids().map(address).collect(),
        channel_size: 1 << 16,
        ..Config::default()
    };
    config.bucket.min_peers = plan.nodes.len();
    config.bucket.node_ttl = Duration::from_secs(3600);
    // This is also how long a send waits for room in the socket before the packet is given up.
    config.network.udp_send_retry_interval = Duration::from_secs(1);
    // The encoder's fields can be set only by deserialising.
    config.fec.encoder = serde_json::from_value(json!({
        "mtu": plan.mtu - PACKET_OVERHEAD,
        "fec_redundancy": settings.redundancy,
        "min_repair_packets_per_block": 2,
    }))?;

    let cut = Cut { chunk: settings.chunk_kib << 10, parity: settings.parity };
    let mut channels = client.start(cut);
    let peer = Peer::new(config, Listener(channels.arrived))?;
    while let Some(messages) = channels.to_publish.recv().await {
        for message in messages {
            peer.broadcast(&message, None).await;
        }
    }
    std::future::pending().await
}
