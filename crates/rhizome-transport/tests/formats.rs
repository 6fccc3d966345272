//! A transport whose host chooses the format of its blocks.
#![cfg(test)]

mod ports;
mod settings;

use std::net::SocketAddr;
use std::time::Duration;

use rhizome_transport::{
    Format, FormatError, Height, Identity, Member, Roster, Schedule, Transport,
};
use tokio::time::timeout;

#[tokio::test]
async fn a_newer_format_needs_force_while_a_member_has_not_said_that_it_reads_it() {
    let (identity, first_port) =
        (|index: u8| Identity::from_secret([index; 32]), ports::reserve(4));
    let address = |index: u8| SocketAddr::from(([127, 0, 0, 1], first_port + u16::from(index)));
    let mut members = vec![Member::producer(&identity(0), address(0), 1500).unwrap()];
    members.extend((1..4).map(|index| Member::relay(&identity(index), address(index))));
    let roster = Roster::new("switch", 1500, 1000, Schedule::Any, members).unwrap();
    let [(producer, _own), (relay, _relays), _third] = [0, 1, 2].map(|index| {
        let mut config = settings::defaults(identity(index), roster.clone());
        config.tuning.format = Format::Dense;
        Transport::start(config).unwrap()
    });
    timeout(Duration::from_secs(60), producer.ready()).await.unwrap().unwrap();

    let refusal = producer.set_format(Format::Compact, 2, false).await;
    assert!(
        matches!(refusal, Err(FormatError::TooFewReaders { share: ..=0.75, .. })),
        "{refusal:?}"
    );
    assert_eq!(producer.format().await.unwrap().at(Height(2)), Format::Dense);
    producer.set_format(Format::Compact, 2, true).await.unwrap();
    assert_eq!(producer.set_format(Format::Compact, 2, false).await, Ok(()), "it is a repeat");
    for (height, format) in [(1, Format::Dense), (2, Format::Compact)] {
        let name = producer.publish(height, "", "a block").await.unwrap();
        assert_eq!(relay.fetch(name).await.unwrap().header.fields().geometry.format(), format);
    }
}
