//! A transport whose roster leaves finality to the host.
#![cfg(test)]

mod ports;
mod settings;

use std::net::SocketAddr;

use rhizome_transport::{
    Finality, Identity, Member, Positions, PublishError, Roster, Schedule, Transport,
};

#[tokio::test]
async fn nothing_is_signed_without_the_hosts_word_or_up_to_it_and_no_rival_either() {
    let identity = Identity::from_secret([1; 32]);
    let address = SocketAddr::from(([127, 0, 0, 1], ports::reserve(1)));
    let members = vec![Member::producer(&identity, address, 1500).unwrap()];
    let roster = Roster::new("alone", 1500, 1000, Schedule::Any, members).unwrap();
    let roster = roster.with_positions(Positions::Given).with_finality(Finality::Host);
    let (transport, _events) = Transport::start(settings::defaults(identity, roster)).unwrap();
    transport.set_position(3);
    transport.ready().await.unwrap();

    assert!(transport.status().await.unwrap().outdated);
    assert!(matches!(transport.publish_rival(3, "", "a").await, Err(PublishError::Outdated)));
    transport.set_highest_signed(2);
    assert!(matches!(transport.publish_rival(2, "", "a").await, Err(PublishError::TooOld)));
    let first = transport.publish(3, "", "a").await.unwrap();

    transport.set_highest_signed(3);
    let rival = transport.publish_rival(3, "", "b").await;
    assert!(matches!(rival, Err(PublishError::Conflict { hash }) if hash == first.hash));
}
