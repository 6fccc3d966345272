//! A chain that chooses its own leaders, and adds a validator while it runs. It needs no files of
//! keys or settings.
//!
//! `cargo run -p rhizome-node --example own_schedule`

use std::error::Error;
use std::net::UdpSocket;
use std::sync::Arc;

use rhizome_node::{Config, Identity, Member, Node, PublishError, Roster, Schedule};

/// Stands in for a draw by stake. Every node must get the same answer.
fn leader(height: u64) -> usize {
    usize::from(blake3::hash(&height.to_le_bytes()).as_bytes()[0] % 2)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let dir = tempfile::tempdir()?;
    let identities = [(); 3].map(|()| Identity::from_secret(rand::random()));
    let mut members = Vec::new();
    for (identity, socket) in
        identities.iter().zip([(); 3].map(|()| UdpSocket::bind("127.0.0.1:0")))
    {
        members.push(Member::producer(identity, socket?.local_addr()?, Roster::DEFAULT_MTU)?);
    }
    let keys = identities.each_ref().map(Identity::key);
    let roster = |count: usize| {
        Roster::new(
            "example",
            Roster::DEFAULT_MTU,
            1 << 20,
            Schedule::Any,
            members[..count].to_vec(),
        )
        .map(|roster| roster.with_schedule(move |height| Some(keys[leader(height)])))
    };
    let start = |index: usize, roster: Roster| -> Result<Node, Box<dyn Error>> {
        let data_dir = dir.path().join(index.to_string());
        Ok(Node::start(Config::new(identities[index].clone(), Arc::new(roster), data_dir)?)?)
    };

    let nodes = [start(0, roster(2)?)?, start(1, roster(2)?)?];
    for height in 1..=6 {
        let (leader, other) = (&nodes[leader(height)], &nodes[1 - leader(height)]);
        assert!(matches!(other.publish(height, "mine").await, Err(PublishError::NotProducer)));
        leader.ready().await?;
        leader.publish(height, format!("block {height}")).await?;
        other.delivered(height).await?;
        for node in &nodes {
            node.set_position(height).await?;
        }
    }

    for node in &nodes {
        node.set_roster(roster(3)?).await?;
    }
    let newcomer = start(2, roster(3)?)?;
    for height in 1..=6 {
        newcomer.delivered(height).await?;
        assert_eq!(newcomer.block(height).await?, format!("block {height}"));
        println!("the newcomer has block {height}, which node {} signed", leader(height));
    }
    tokio::join!(nodes[0].stop(), nodes[1].stop(), newcomer.stop());
    Ok(())
}

#[test]
fn the_example_runs() -> Result<(), Box<dyn Error>> {
    main()
}
