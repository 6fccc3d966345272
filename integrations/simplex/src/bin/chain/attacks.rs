//! What a Byzantine validator does to the relay. Its votes stay honest.

use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::types::Round;
use rhizome_node::Transport;
use rhizome_simplex::height;

/// In this time a block gets to a neighbour first.
const HEAD_START: Duration = Duration::from_millis(50);
const SQUATTED_HEIGHTS: u64 = 100;

pub enum Attacker {
    /// Sends another block ahead of each of its proposals, through this transport.
    Equivocator(Transport),
    /// Signs one byte for each of the coming heights, whoever leads them.
    Squatter(Transport),
}

impl Attacker {
    pub async fn before_proposing(&self, round: Round, other: Bytes) {
        let height = height(round);
        match self {
            Self::Equivocator(transport) => {
                transport.set_position(height);
                if transport.publish(height, "", other).await.is_ok() {
                    tokio::time::sleep(HEAD_START).await;
                }
            }
            Self::Squatter(transport) => {
                // It tells its own transport whatever makes that sign.
                for coming in height..height + SQUATTED_HEIGHTS {
                    transport.set_position(coming);
                    while let Err(rhizome_node::PublishError::Busy) = transport
                        .publish(coming, "", "x")
                        .await
                        .inspect(|_| println!("squatted {coming}"))
                    {
                        tokio::time::sleep(Duration::from_millis(1)).await;
                    }
                }
            }
        }
    }
}
