//! What a Byzantine validator does to the relay. Its votes stay honest.

use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::types::Round;
use rhizome_simplex::height;
use rhizome_transport::{PublishError, Transport};

/// In this time a block gets to a neighbour first.
const HEAD_START: Duration = Duration::from_millis(50);
const SQUATTED_HEIGHTS: u64 = 100;

#[derive(Clone)]
pub enum Attacker {
    /// Sends each proposal through the first transport, and at the same moment another through the second.
    Twin(Transport, Transport),
    /// Sends another block ahead of each of its proposals.
    Decoy(Transport),
    /// Signs one byte for each of the coming heights, whoever leads them.
    Squatter(Transport),
}

impl Attacker {
    /// Is given the block that the validator is about to vote for, and another that it could have.
    pub async fn before_proposing(&self, round: Round, block: Bytes, other: Bytes) {
        let height = height(round);
        match self {
            Self::Twin(first, second) => {
                second.set_position(height);
                let _ = tokio::join!(
                    first.publish(height, "", block),
                    second.publish(height, "", other)
                );
            }
            Self::Decoy(transport) => {
                if transport.publish(height, "", other).await.is_ok() {
                    tokio::time::sleep(HEAD_START).await;
                }
            }
            Self::Squatter(transport) => {
                // It tells its own transport whatever makes that sign.
                for coming in height..height + SQUATTED_HEIGHTS {
                    transport.set_position(coming);
                    loop {
                        match transport.publish(coming, "", "x").await {
                            Ok(_) => break println!("squatted {coming}"),
                            Err(PublishError::Busy) => {
                                tokio::time::sleep(Duration::from_millis(1)).await
                            }
                            Err(_) => break,
                        }
                    }
                }
            }
        }
    }
}
