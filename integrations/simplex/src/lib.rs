//! Rhizome as the network of [Commonware's simplex](commonware_consensus::simplex).
//!
//! Simplex votes on digests, and leaves it to the application to move the blocks. A [`BlockRelay`] does
//! that, and needs no other way to get blocks beside it. It plugs into the engine in four places:
//!
//! | In the engine's configuration or the application | Use |
//! |---|---|
//! | `relay` | the [`BlockRelay`] itself |
//! | `elector` | [`BlockRelay::follow`] around the chain's own, so that Rhizome learns each view and leader |
//! | `Automaton::propose` and `verify` | [`BlockRelay::stage`] and [`BlockRelay::get`] |
//! | `Reporter::report` | [`BlockRelay::nullified`], to drop a dead proposal |
//!
//! A block's digest is its BLAKE3, and its height is [made of](height) its epoch and view.
//! [`Votes`] can stand in for the engine's own network, which heavy loss brings almost to a halt.
//! `src/bin/chain` is a whole validator.

mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_consensus::Relay;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::elector::{self, Elector, Input, Mode, Terms};
use commonware_consensus::types::{Participant, Round, View};
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::certificate::Scheme;
use commonware_cryptography::ed25519;
use commonware_utils::ordered::Set;
use parking_lot::Mutex;
use rhizome_transport::{
    Admission, Block, BlockHash, BlockName, Events, FetchError, Header, Height, PublicKey,
    PublishError, StartError, Stopped, Transport, TransportConfig,
};
use tokio::runtime::Handle;
use tracing::warn;

pub use self::votes::{Addressed, VoteReceiver, VoteSender, Votes};

/// For how many coming views trees are kept ready, if their leaders can be known.
const VIEWS_AHEAD: u64 = 5;
/// How many views' leaders are remembered. The blocks of older ones come only by hash.
const VIEWS_KEPT: usize = 256;
const RETRY_EVERY: Duration = Duration::from_millis(20);

/// The height under which Rhizome carries a round's block. Views have the low 40 bits.
pub fn height(round: Round) -> u64 {
    round.epoch().get() << 40 | round.view().get()
}

/// The epoch of such a height.
pub fn epoch_of(height: u64) -> u64 {
    height >> 40
}

/// One validator's end of the mesh. Clones share it.
#[derive(Clone)]
pub struct BlockRelay {
    transport: Transport,
    views: Arc<Mutex<Views>>,
    runtime: Handle,
}

/// What the engine has said of recent and coming views, by height.
#[derive(Default)]
struct Views {
    current: u64,
    leaders: BTreeMap<u64, PublicKey>,
    /// The first block that each leader was seen to sign.
    proposals: BTreeMap<u64, BlockHash>,
    /// This validator's own blocks, until the engine has them sent.
    staged: BTreeMap<BlockName, Bytes>,
}

impl Views {
    /// Only a view's leader may take up its height, and nobody until the leader is known.
    fn judge(&mut self, header: &Header) -> Admission {
        match self.leaders.get(&header.height.0) {
            Some(&leader) if leader == header.producer => {
                self.proposals.entry(header.height.0).or_insert(header.hash);
                Admission::Relay
            }
            Some(_) => Admission::Ignore,
            None => Admission::Later,
        }
    }

    fn enter(&mut self, height: u64, leaders: impl Iterator<Item = (u64, PublicKey)>) {
        self.current = self.current.max(height);
        self.leaders.extend(leaders);
        while self.leaders.len() > VIEWS_KEPT {
            self.leaders.pop_first();
        }
        let oldest = self.leaders.keys().next().copied().unwrap_or(0);
        self.proposals.retain(|&height, _| height >= oldest);
        self.staged.retain(|name, _| name.height.0 + VIEWS_AHEAD >= self.current);
    }
}

impl BlockRelay {
    /// Starts a transport, with a judge that admits only each view's leader. Call it within a Tokio runtime.
    ///
    /// The roster should make each validator a producer, under [`Schedule::Any`](rhizome_transport::Schedule::Any).
    /// Give the configuration an [archive](rhizome_transport::Archive), or a validator that has been away
    /// for longer than the window cannot catch up. Start the engine once the relay is
    /// [ready](Self::ready), since a proposal is signed even if there is no neighbour to take it.
    ///
    /// Simplex has its own certificates, so the roster should have [`Finality::Host`](rhizome_transport::Finality::Host).
    /// The validator then proposes only above the height that it gives [`Transport::set_highest_signed`] after each start.
    pub fn start(mut config: TransportConfig) -> Result<(Self, Events), StartError> {
        let views = Arc::new(Mutex::new(Views::default()));
        let judged = Arc::clone(&views);
        config.judge = Some(Arc::new(move |header: &Header| judged.lock().judge(header)));
        let (transport, events) = Transport::start(config)?;
        transport.set_position(0);
        Ok((Self { transport, views, runtime: Handle::current() }, events))
    }

    /// Waits until the transport lacks nothing but the verdicts that only a running engine can give.
    pub async fn ready(&self) -> Result<(), Stopped> {
        while !self.transport.is_ready_to_judge().await? {
            tokio::time::sleep(RETRY_EVERY).await;
        }
        Ok(())
    }

    /// The height of the highest view that an engine has entered since the start, or 0.
    pub fn entered(&self) -> u64 {
        self.views.lock().current
    }

    /// The transport underneath.
    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    /// Wraps the elector of one epoch, to be given to the engine in its place. `validators` are the
    /// Rhizome keys of that epoch's participants, in the engine's order.
    pub fn follow<E>(&self, elector: E, validators: Vec<PublicKey>) -> Followed<E> {
        Followed { elector, validators: validators.into(), relay: self.clone() }
    }

    /// Keeps a block that this validator proposes until the engine has it sent, and gives its digest.
    pub fn stage(&self, round: Round, block: Bytes) -> Digest {
        let name = BlockName { height: Height(height(round)), hash: BlockHash::of(&block) };
        self.views.lock().staged.insert(name, block);
        Digest(name.hash.0)
    }

    /// Waits for the block with this digest, for as long as it takes. It is found wherever an honest
    /// validator has it, whatever else its leader has signed for the round.
    pub async fn get(&self, round: Round, digest: Digest) -> Result<Block, Stopped> {
        let name = BlockName { height: Height(height(round)), hash: BlockHash(digest.0) };
        loop {
            match self.transport.fetch(name).await {
                Ok(block) => return Ok(block),
                Err(FetchError::Stopped(stopped)) => return Err(stopped),
                Err(why) => warn!(%round, %name.hash, %why, "still waiting for a block"),
            }
        }
    }

    /// Frees the links of a round's proposal. Should it be built on after all, [`get`](Self::get) finds it.
    pub fn nullified(&self, round: Round) {
        let height = height(round);
        if let Some(hash) = self.views.lock().proposals.remove(&height) {
            self.transport.cancel(BlockName { height: Height(height), hash });
        }
    }

    /// Tries until the view is over. The engine may propose a second block for a round after a crash,
    /// and promises that its votes name only one. Under the host's finality the transport refuses such a block.
    async fn publish(self, height: u64, block: Bytes) {
        while self.views.lock().current <= height + 1 {
            match self.transport.publish_rival(height, Bytes::new(), block.clone()).await {
                Ok(name) => {
                    self.views.lock().proposals.insert(height, name.hash);
                    return;
                }
                Err(PublishError::Busy | PublishError::NotReady(_)) => {
                    tokio::time::sleep(RETRY_EVERY).await
                }
                Err(error) => return warn!(height, %error, "cannot send a proposal"),
            }
        }
    }
}

impl Relay for BlockRelay {
    type Digest = Digest;
    type PublicKey = ed25519::PublicKey;
    type Plan = Plan<Self::PublicKey>;

    /// A candidate that is only prepared may yet be replaced, so it waits for its proposal. Nothing is
    /// forwarded, because a validator that lacks a block asks for it.
    fn broadcast(&mut self, digest: Digest, plan: Self::Plan) -> Feedback {
        if let Plan::Propose { round } = plan {
            let name = BlockName { height: Height(height(round)), hash: BlockHash(digest.0) };
            if let Some(block) = self.views.lock().staged.remove(&name) {
                self.runtime.spawn(self.clone().publish(name.height.0, block));
            }
        }
        Feedback::Ok
    }
}

/// An elector, or its configuration, that tells a [`BlockRelay`] of each election.
#[derive(Clone)]
pub struct Followed<E> {
    elector: E,
    validators: Arc<[PublicKey]>,
    relay: BlockRelay,
}

impl<S: Scheme, E: elector::Config<S>> elector::Config<S> for Followed<E> {
    type Elector = Followed<E::Elector>;

    fn build(self, participants: &Set<S::PublicKey>) -> Self::Elector {
        let Self { elector, validators, relay } = self;
        assert_eq!(participants.len(), validators.len(), "each validator needs a Rhizome key");
        Followed { elector: elector.build(participants), validators, relay }
    }
}

impl<S: Scheme, E: Elector<S>> Elector<S> for Followed<E> {
    type Mode = E::Mode;

    fn terms(&self) -> Terms {
        self.elector.terms()
    }

    /// The engine elects a view's leader as it enters the view, so this is the position too.
    fn elect(&self, round: Round, input: Input<'_, S, Self>) -> Participant {
        let BlockRelay { transport, views, .. } = &self.relay;
        let leader = self.elector.elect(round, input);
        let coming = (1..VIEWS_AHEAD).map_while(|ahead| {
            let round = Round::new(round.epoch(), View::new(round.view().get() + ahead));
            Some((round, self.elector.elect(round, E::Mode::early()?)))
        });
        let leaders: Vec<_> = [(round, leader)]
            .into_iter()
            .chain(coming)
            .map(|(round, leader)| (height(round), self.validators[usize::from(leader)]))
            .collect();
        views.lock().enter(height(round), leaders.iter().copied());
        transport.set_position(height(round));
        transport.expect(leaders.into_iter().map(|(_, key)| key).collect());
        leader
    }
}
