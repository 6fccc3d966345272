//! Transports whose host names the leaders.
#![cfg(test)]

mod ports;
mod settings;

use std::net::SocketAddr;
use std::time::Duration;

use rhizome_transport::{
    Event, Finality, Identity, LeadersError, Member, Positions, PublishError, Roster, Schedule,
    Transport,
};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn only_the_named_leader_signs_and_its_block_waits_at_a_transport_that_lacks_the_list() {
    let identity = |index: u8| Identity::from_secret([index; 32]);
    let (first_port, keys) = (ports::reserve(3), [0, 1].map(|index| identity(index).key()));
    let member = |index: u8| {
        let address = SocketAddr::from(([127, 0, 0, 1], first_port + u16::from(index)));
        Member::producer(&identity(index), address, 1500).unwrap()
    };
    let roster = Roster::new("led", 1500, 1000, Schedule::Given, (0..3).map(member).collect());
    let roster = roster.unwrap().with_positions(Positions::Given).with_finality(Finality::Host);
    let [(leader, _own), (other, _others), (late, mut events)] = [0, 1, 2].map(|index| {
        let started =
            Transport::start(settings::defaults(identity(index), roster.clone())).unwrap();
        started.0.set_position(1);
        started.0.set_highest_signed(0);
        started
    });
    for transport in [&leader, &other, &late] {
        timeout(PATIENCE, transport.ready()).await.unwrap().unwrap();
    }
    assert!(matches!(leader.publish(1, "", "a").await, Err(PublishError::NotReady(_))));

    for transport in [&leader, &other] {
        transport.set_leaders(1, keys.into()).await.unwrap();
    }
    let contradiction = other.set_leaders(1, vec![keys[1]]).await;
    assert!(
        matches!(contradiction, Err(LeadersError::Contradicts { leader, .. }) if leader == keys[0])
    );
    assert!(matches!(other.publish(1, "", "b").await, Err(PublishError::NotProducer)));
    let name = leader.publish(1, "", "a").await.unwrap();
    assert_eq!(other.fetch(name).await.unwrap().bytes(), "a");

    let mut delivered = async || loop {
        if let Event::Delivered(block) = events.next().await.unwrap() {
            return block.name();
        }
    };
    assert!(timeout(Duration::from_secs(1), delivered()).await.is_err());
    assert_eq!(late.leader(1).await.unwrap(), None);
    late.set_leaders(1, keys.into()).await.unwrap();
    assert_eq!(timeout(PATIENCE, delivered()).await.unwrap(), name);
    assert_eq!(late.leader(2).await.unwrap(), Some(keys[1]));
}
