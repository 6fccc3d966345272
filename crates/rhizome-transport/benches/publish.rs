//! Times [`Transport::publish`] among four transports on loopback, for blocks of several sizes.
//!
//! `cargo bench -p rhizome-transport [-- BYTES...]`

use std::collections::VecDeque;
use std::error::Error;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rhizome_transport::{
    BlockHash, Event, Events, Format, Identity, Member, PublishError, Roster, Schedule, Transport,
    TransportConfig,
};

const SIZES: [usize; 5] = [1, 5_000, 90_000, 3_000_000, 20_000_000];
const TIME_FOR_EACH: Duration = Duration::from_secs(3);
/// The most blocks that are on their way at once, where calls overlap.
const OVERLAP: usize = 16;

type Outcome<T> = Result<T, Box<dyn Error>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome<()> {
    let dir = tempfile::tempdir()?;
    let identities = [(); 4].map(|()| Identity::from_secret(rand::random()));
    let (mtu, mut members) = (Roster::DEFAULT_MTU, Vec::new());
    for (index, identity) in identities.iter().enumerate() {
        let address = UdpSocket::bind("127.0.0.1:0")?.local_addr()?;
        members.push(match index {
            0 => Member::producer(identity, address, mtu)?,
            _ => Member::relay(identity, address),
        });
    }
    let roster = Roster::new("bench", mtu, 128 << 20, Schedule::Any, members)?;
    let (mut transports, mut receivers) = (Vec::new(), Vec::new());
    for (index, identity) in identities.into_iter().enumerate() {
        let cut_off_file = dir.path().join(index.to_string());
        let defaults = TransportConfig::new(identity, roster.clone());
        // The default window keeps no blocks by time, and holds a sole producer to about 100 a second.
        let config = TransportConfig { cut_off_file, retain_blocks: 128, ..defaults };
        let (transport, events) = Transport::start(config)?;
        transports.push(transport);
        receivers.push(events);
    }
    for transport in &transports {
        transport.ready().await?;
    }
    // Idle transports find their lines' rates in this time.
    tokio::time::sleep(Duration::from_secs(4)).await;

    let mut height = 0;
    println!("{:>10} {:>12} {:>12}", "bytes", "alone, ms", "blocks/s");
    let given = Vec::from_iter(std::env::args().filter_map(|word| word.parse().ok()));
    for size in if given.is_empty() { SIZES.to_vec() } else { given } {
        let bytes = Bytes::from_iter(std::iter::repeat_with(rand::random).take(size));
        let mut rate = async |overlap| {
            blocks_per_second(&transports[0], &mut receivers, &mut height, &bytes, overlap).await
        };
        let (alone, overlapping) = (rate(1).await?, rate(OVERLAP).await?);
        println!("{size:>10} {:>12.2} {overlapping:>12.1}", 1000.0 / alone);
    }

    let began = Instant::now();
    transports[0].network().await?;
    println!("network: {:.2?}", began.elapsed());
    let began = Instant::now();
    transports[0].set_format(Format::Dense, height + 1, true).await?;
    println!("set_format: {:.2?}", began.elapsed());
    Ok(())
}

/// Publishes blocks above `height` for a while, and checks that every transport delivers each.
async fn blocks_per_second(
    producer: &Transport,
    receivers: &mut [Events],
    height: &mut u64,
    bytes: &Bytes,
    overlap: usize,
) -> Outcome<f64> {
    let hash = BlockHash::of(bytes);
    let (began, first, mut on_their_way) = (Instant::now(), *height, VecDeque::new());
    let mut delivered = vec![first; receivers.len()];
    loop {
        while began.elapsed() < TIME_FOR_EACH && on_their_way.len() < overlap {
            *height += 1;
            let (producer, height, bytes) = (producer.clone(), *height, bytes.clone());
            let call = tokio::spawn(async move {
                loop {
                    match producer.publish(height, "", bytes.clone()).await {
                        Err(PublishError::Busy) => tokio::time::sleep(TIME_FOR_EACH / 100).await,
                        answer => break answer,
                    }
                }
            });
            on_their_way.push_back((height, call));
        }
        let Some((oldest, call)) = on_their_way.pop_front() else { break };
        call.await??;
        for (events, delivered) in receivers.iter_mut().zip(&mut delivered) {
            while *delivered < oldest {
                match events.next().await {
                    Some(Event::Delivered(block)) if block.header.hash() == hash => *delivered += 1,
                    other => return Err(format!("not the block: {other:?}").into()),
                }
            }
        }
    }
    Ok((*height - first) as f64 / began.elapsed().as_secs_f64())
}
