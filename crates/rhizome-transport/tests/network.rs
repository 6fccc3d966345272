//! A transport's view of the network.
#![cfg(test)]

mod ports;
mod settings;

use std::net::SocketAddr;
use std::time::Duration;

use rhizome_transport::{Identity, Member, Roster, Schedule, Transport};
use tokio::time::{sleep, timeout};

#[tokio::test]
async fn a_transport_sees_every_member_and_follows_one_that_advertises_a_host_name() {
    let identity = |index: u16| Identity::from_secret([index as u8; 32]);
    let first_port = ports::reserve(4);
    let address = |index: u16| SocketAddr::from(([127, 0, 0, 1], first_port + index));
    let member = |index| Member::producer(&identity(index), address(index), 1500).unwrap();
    let roster = Roster::new("viewed", 1500, 1000, Schedule::Any, (0..3).map(member).collect());
    let (roster, moved_to) = (roster.unwrap(), address(3));
    let transports = [0, 1, 2].map(|index| {
        let mut config = settings::defaults(identity(index), roster.clone());
        if index == 2 {
            config.advertise = Some(format!("localhost:{}", moved_to.port()).parse().unwrap());
            config.listen = Some(moved_to);
        }
        Transport::start(config).unwrap()
    });
    let is_whole = async || {
        let view = transports[0].0.network().await.unwrap();
        let moved = view.members[2].report.as_ref();
        view.formats[&2] == 1.0 && moved.is_some_and(|report| report.proven == [moved_to])
    };
    let whole = async {
        while !is_whole().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), whole).await.unwrap();
}
