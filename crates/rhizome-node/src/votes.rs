//! Votes, and a consensus's other messages. The node keeps none of them.

use bytes::Bytes;

use crate::{Node, PublicKey, Subscription, VoteError};

impl Node {
    /// See [`Transport::broadcast`](rhizome_transport::Transport::broadcast).
    pub async fn broadcast(&self, topic: &str, data: impl Into<Bytes>) -> Result<(), VoteError> {
        self.0.transport.broadcast(topic, data).await
    }

    /// See [`Transport::send_to`](rhizome_transport::Transport::send_to).
    pub async fn send_to(
        &self,
        member: PublicKey,
        topic: &str,
        data: impl Into<Bytes>,
    ) -> Result<(), VoteError> {
        self.0.transport.send_to(member, topic, data).await
    }

    /// See [`Transport::subscribe`](rhizome_transport::Transport::subscribe).
    pub async fn subscribe(&self, topic: &str) -> Result<Subscription, VoteError> {
        self.0.transport.subscribe(topic).await
    }
}
