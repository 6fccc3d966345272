//! What a transport's events tell its program of gaps and of producers that sign twice.
#![cfg(test)]

mod settings;

use std::net::SocketAddr;
use std::time::Duration;

use rhizome_transport::{
    Equivocation, Event, Events, Height, Identity, Member, Roster, Schedule, Transport,
    TransportConfig,
};
use tokio::time::timeout;

fn identity(index: u8) -> Identity {
    Identity::from_secret([index + 1; 32])
}

/// Four members, of which the first few produce.
fn roster(producers: u8) -> Roster {
    let (subnet, port) = (rand::random(), rand::random_range(20_000..30_000));
    let member = |index: u8| {
        let address = SocketAddr::from(([127, 119, subnet, index + 1], port));
        if index < producers {
            Member::producer(&identity(index), address, 1500).unwrap()
        } else {
            Member::relay(&identity(index), address)
        }
    };
    Roster::new("events", 1500, 16 << 20, Schedule::Any, (0..4).map(member).collect()).unwrap()
}

fn start(roster: &Roster, index: u8) -> (Transport, Events) {
    let config = settings::defaults(identity(index), roster.clone());
    Transport::start(TransportConfig { retain_blocks: 8, ..config }).unwrap()
}

async fn patiently(story: impl Future<Output = ()>) {
    timeout(Duration::from_secs(120), story).await.unwrap();
}

#[tokio::test]
async fn the_first_evidence_against_a_producer_is_for_two_blocks_and_not_for_its_restart() {
    let roster = roster(4);
    let start = |index| {
        let (transport, events) = start(&roster, index);
        transport.set_position(1);
        (transport, events)
    };
    patiently(async {
        let ((proposer, _), (other, mut events), _rest) = (start(0), start(1), [2, 3].map(start));
        proposer.ready().await.unwrap();
        let first = proposer.publish(1, "", vec![7; 100_000]).await.unwrap();
        other.fetch(first).await.unwrap();
        proposer.stop().await;

        // The note makes sure that the header differs, as its pace usually does.
        let (proposer, _) = start(0);
        assert_eq!(proposer.publish(1, "again", vec![7; 100_000]).await.unwrap(), first);
        proposer.ready().await.unwrap();
        let second = proposer.publish_rival(1, "", vec![8; 100_000]).await.unwrap();
        loop {
            if let Event::Evidence { producer, signed } = events.next().await.unwrap() {
                let (height, hashes) = (Height(1), [first.hash, second.hash]);
                let proven = Equivocation { producer, height, hashes };
                break assert_eq!(Equivocation::verify(&roster, &signed), Ok(proven));
            }
        }
    })
    .await;
}

#[tokio::test]
async fn each_height_that_a_latecomer_has_missed_is_in_one_gap() {
    let roster = roster(1);
    patiently(async {
        let ((producer, _), _relays) =
            (start(&roster, 0), [1, 2].map(|index| start(&roster, index)));
        producer.ready().await.unwrap();
        for height in 1..=60 {
            while producer.publish(height, "", vec![1; 100]).await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        let (_late, mut events) = start(&roster, 3);
        let (mut told, mut gaps) = (Vec::new(), 0);
        while told.len() < 60 {
            match events.next().await.unwrap() {
                Event::Delivered(block) => told.push(block.header.height().0),
                Event::Gap { from, to } => {
                    told.extend(from.0..=to.0);
                    gaps += 1;
                }
                other => panic!("{other:?}"),
            }
        }
        told.sort_unstable();
        assert_eq!(told, Vec::from_iter(1..=60));
        assert!(gaps > 0);
    })
    .await;
}
