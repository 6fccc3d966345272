//! The engine's network for votes and certificates, over [`rhizome_messages`].
//!
//! Simplex asks of its network only authenticated messages that mostly arrive. It repeats what matters
//! after a timeout, and takes messages in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
};
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::channel::ring;
use commonware_utils::{NZUsize, ordered::Set};
use parking_lot::Mutex;
use rhizome_messages::{LinkKey, Messenger, SendError};
use rhizome_transport::Stopped;
use tokio::sync::mpsc;
use tracing::{debug, error};

/// How many messages may wait on a channel.
const BACKLOG: NonZeroUsize = NZUsize!(1024);

/// Numbered channels over one [`Messenger`], and the engine's `blocker`. Clones share them.
#[derive(Clone)]
pub struct Votes {
    messenger: Messenger,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    channels: BTreeMap<u64, Route>,
    blocked: BTreeSet<PublicKey>,
    watchers: Vec<ring::Sender<Set<PublicKey>>>,
}

/// Who may speak on a channel, and where their messages go.
struct Route {
    senders: BTreeMap<LinkKey, PublicKey>,
    arrivals: mpsc::Sender<Message<PublicKey>>,
}

/// The sending half of a channel.
#[derive(Clone)]
pub struct VoteSender {
    messenger: Messenger,
    channel: u64,
    peers: Arc<BTreeMap<PublicKey, LinkKey>>,
}

/// A [`VoteSender`] with its recipients chosen.
pub struct Addressed<'a>(&'a VoteSender, Vec<PublicKey>);

/// The receiving half of a channel.
#[derive(Debug)]
pub struct VoteReceiver(mpsc::Receiver<Message<PublicKey>>);

impl Votes {
    /// Takes what [`Messenger::bind`] returns. Call it within a Tokio runtime.
    pub fn new(messenger: Messenger, mut inbox: mpsc::Receiver<rhizome_messages::Message>) -> Self {
        let state = Arc::new(Mutex::new(State::default()));
        let routes = Arc::downgrade(&state);
        tokio::spawn(async move {
            while let (Some(message), Some(routes)) = (inbox.recv().await, routes.upgrade()) {
                routes.lock().route(message);
            }
        });
        Self { messenger, state }
    }

    /// Opens a channel to these peers, which the messenger must have too. Give each epoch channels of
    /// its own, because the engine blocks whoever sends it another epoch's votes.
    pub fn register(
        &self,
        channel: u64,
        peers: BTreeMap<PublicKey, LinkKey>,
    ) -> (VoteSender, VoteReceiver) {
        let (arrivals, receiver) = mpsc::channel(BACKLOG.get());
        let senders = peers.iter().map(|(key, link_key)| (*link_key, key.clone())).collect();
        let channels = &mut self.state.lock().channels;
        channels.retain(|_, route| !route.arrivals.is_closed());
        channels.insert(channel, Route { senders, arrivals });
        let sender = VoteSender { messenger: self.messenger.clone(), channel, peers: peers.into() };
        (sender, VoteReceiver(receiver))
    }
}

impl State {
    /// Drops a message that no channel wants, or has room for.
    fn route(&self, message: rhizome_messages::Message) -> Option<()> {
        let channel = message.bytes.first_chunk()?;
        let route = self.channels.get(&u64::from_be_bytes(*channel))?;
        let sender = route.senders.get(&message.from).filter(|key| !self.blocked.contains(key))?;
        let body = IoBuf::from(message.bytes.slice(channel.len()..));
        route.arrivals.try_send((sender.clone(), body)).ok()
    }

    fn announce_blocked(&mut self) {
        let blocked = Set::from_iter_dedup(self.blocked.iter().cloned());
        self.watchers.retain(|watcher| watcher.send_lossy(blocked.clone()));
    }
}

impl Blocker for Votes {
    type PublicKey = PublicKey;

    /// Ignores the peer until this process ends.
    fn block(&mut self, peer: PublicKey) -> Feedback {
        let mut state = self.state.lock();
        state.blocked.insert(peer);
        state.announce_blocked();
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let ((watcher, subscription), mut state) = (ring::channel(NZUsize!(1)), self.state.lock());
        state.watchers.push(watcher);
        state.announce_blocked();
        subscription
    }
}

impl LimitedSender for VoteSender {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    /// Keeps the recipients that are linked. The quota is checked as the message is sent.
    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let mut recipients = match recipients {
            Recipients::All => self.peers.keys().cloned().collect(),
            Recipients::Some(keys) => keys,
            Recipients::One(key) => vec![key],
        };
        recipients.retain(|key| self.peers.get(key).is_some_and(|to| self.messenger.is_linked(to)));
        Ok(Addressed(self, recipients))
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.1.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let Addressed(VoteSender { messenger, channel, peers }, recipients) = self;
        let message = [&channel.to_be_bytes(), message.into().coalesce().as_ref()].concat();
        let mut outcome = Unreliable::Rejected;
        for to in recipients {
            match messenger.send(&peers[&to], &message) {
                Ok(()) => outcome = Unreliable::new(Feedback::Ok),
                Err(error @ (SendError::TooLarge(_) | SendError::Closed)) => {
                    error!(channel, %error, "cannot send");
                }
                Err(error) => debug!(channel, %to, %error, "cannot send"),
            }
        }
        outcome
    }
}

impl Receiver for VoteReceiver {
    type Error = Stopped;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Stopped> {
        self.0.recv().await.ok_or(Stopped)
    }

    fn capacity(&self) -> NonZeroUsize {
        BACKLOG
    }
}
