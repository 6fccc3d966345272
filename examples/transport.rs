//! Three validators move a block with `Transport` alone: no disk, no log and no HTTP.
//!
//! `cargo run -p rhizome-transport --example transport`

use std::error::Error;
use std::net::UdpSocket;

use rhizome_transport::{Identity, Member, Roster, Schedule, Transport, TransportConfig};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    // A real validator has only its own secret, and gets the roster from its chain.
    let identities = [(); 3].map(|()| Identity::from_secret(rand::random()));
    let mut members = Vec::new();
    let sockets = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0"));
    for (identity, socket) in identities.iter().zip(sockets) {
        members.push(Member::producer(identity, socket?.local_addr()?, Roster::DEFAULT_MTU)?);
    }
    let turns = Schedule::Turns { length: 1 };
    let roster = Roster::new("example", Roster::DEFAULT_MTU, 8 << 20, turns, members)?;

    let mut validators = Vec::new();
    for identity in identities {
        // An engine that fetches each block by its hash needs no events.
        let (transport, _events) =
            Transport::start(TransportConfig::new(identity, roster.clone()))?;
        transport.set_position(0);
        validators.push(transport);
    }

    for (height, leader) in (1..).zip(&validators) {
        leader.ready().await?;
        let name = leader.publish(height, "", vec![height as u8; 1 << 20]).await?;

        // The consensus votes on `name`, over its own network. Whoever sees a vote asks for the block.
        for validator in &validators {
            let block = validator.fetch(name).await?;
            assert_eq!(block.bytes(), vec![height as u8; 1 << 20]);
            // Store `block.bytes()` and `block.proof()` here, to serve them later through an `Archive`.
            validator.set_position(height);
        }
        println!("every validator has block {height}, {}", name.hash);
    }

    let status = validators[0].status().await?;
    println!(
        "the first holds heights {:?}, and has {} neighbours",
        status.heights, status.neighbours
    );
    Ok(())
}

#[test]
fn the_example_runs() -> Result<(), Box<dyn Error>> {
    main()
}
