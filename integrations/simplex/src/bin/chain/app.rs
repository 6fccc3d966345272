//! The application. A block names its parent and its proposer, and is otherwise noise. Like any chain
//! with state, it needs a block's ancestors before it votes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter, Viewable};
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::channel::oneshot;
use parking_lot::Mutex;
use rhizome_transport::BlockHash;
use rhizome_simplex::BlockRelay;
use tokio::sync::{OnceCell, mpsc, watch};

use crate::attacks::Attacker;
use crate::store::Store;
use crate::validator::Scheme;

/// A view, and the digest that the consensus has for it.
type Name = (u64, Digest);
pub const GENESIS: Digest = Digest([0; 32]);

/// The start of a block.
#[derive(Clone, Copy)]
struct Head {
    parent: Name,
    proposer: u8,
}

pub enum Carrier {
    Rhizome(BlockRelay),
    /// For comparison: the leader sends its block to everyone over the engine's network.
    Engine(mpsc::UnboundedSender<Bytes>),
}

#[derive(Clone)]
pub struct App(Arc<State>);

struct State {
    me: u8,
    block_size: usize,
    carrier: Carrier,
    attacker: Option<Attacker>,
    store: Arc<Store>,
    /// The blocks that are not yet executed. Each is fetched once, however many wait for it.
    heads: Mutex<BTreeMap<Digest, Arc<OnceCell<Head>>>>,
    /// Rung when a block has come over the engine's network.
    arrived: watch::Sender<()>,
    finalised: watch::Sender<Name>,
    executed: Mutex<u64>,
}

impl Head {
    fn parse(mut block: &[u8]) -> Option<Head> {
        let (view, proposer) = (block.try_get_u64().ok()?, block.try_get_u8().ok()?);
        Some(Head { parent: (view, Digest(*block.first_chunk()?)), proposer })
    }

    fn build(self, size: usize) -> Bytes {
        let mut block = Vec::with_capacity(size);
        block.put_u64(self.parent.0);
        block.put_u8(self.proposer);
        block.put_slice(&self.parent.1.0);
        let start = block.len();
        block.resize(size.max(start + 32), 0);
        blake3::Hasher::new()
            .update(&rand::random::<[u8; 32]>())
            .finalize_xof()
            .fill(&mut block[start..]);
        block.into()
    }
}

impl App {
    pub fn new(
        me: u8,
        block_size: usize,
        carrier: Carrier,
        attacker: Option<Attacker>,
        store: Arc<Store>,
    ) -> Self {
        Self(Arc::new(State {
            me,
            block_size,
            carrier,
            attacker,
            executed: Mutex::new(store.progress().0),
            store,
            heads: Mutex::default(),
            arrived: watch::Sender::new(()),
            finalised: watch::Sender::new((0, GENESIS)),
        }))
    }

    /// Takes in a block that did not come by Rhizome.
    pub fn receive(&self, block: &[u8]) -> Digest {
        let digest = Digest(BlockHash::of(block).0);
        self.0.heads.lock().insert(digest, Arc::new(OnceCell::new_with(Head::parse(block))));
        self.0.arrived.send_replace(());
        digest
    }

    /// Executes finalised blocks in order, until the relay stops or the disk fails.
    pub async fn execute(self) -> anyhow::Result<()> {
        let (mut finalised, mut count) = (self.0.finalised.subscribe(), self.0.store.progress().1);
        finalised.mark_changed();
        loop {
            finalised.changed().await?;
            let tip = *finalised.borrow_and_update();
            let chain = self
                .ancestry(tip)
                .await
                .ok_or(anyhow::anyhow!("a finalised block is unreadable"))?;
            for ((view, digest), Head { proposer, .. }) in chain {
                count += 1;
                println!(
                    "block {count}, view {view}, by validator {proposer}, {:.16}",
                    BlockHash(digest.0)
                );
                self.0.store.set_progress(view, count)?;
                *self.0.executed.lock() = view;
                self.0.heads.lock().remove(&digest);
            }
        }
    }

    /// Gets a block, and keeps it. `None` if it is not one of this chain's.
    async fn head(&self, (view, digest): Name) -> Option<Head> {
        let mut arrived = self.0.arrived.subscribe();
        let cell = || Arc::clone(self.0.heads.lock().entry(digest).or_default());
        let Carrier::Rhizome(relay) = &self.0.carrier else {
            arrived.wait_for(|()| cell().initialized()).await.ok()?;
            return cell().get().copied();
        };
        let fetch = async || {
            let block = relay
                .get(Round::new(Epoch::zero(), View::new(view)), digest)
                .await
                .map_err(drop)?;
            let (head, store) = (Head::parse(&block.bytes()), Arc::clone(&self.0.store));
            tokio::task::spawn_blocking(move || store.keep(&block).expect("the disk works"));
            head.ok_or(())
        };
        cell().get_or_try_init(fetch).await.ok().copied()
    }

    /// Gets a block and its ancestors back to the last that was executed. Oldest first.
    async fn ancestry(&self, mut name: Name) -> Option<Vec<(Name, Head)>> {
        let mut chain = Vec::new();
        while name.0 > *self.0.executed.lock() {
            let head = self.head(name).await?;
            chain.push((name, head));
            name = head.parent;
        }
        chain.reverse();
        Some(chain)
    }
}

/// Answers the engine, unless it stops listening first or there is no answer.
fn answer<T: Send + 'static>(
    work: impl Future<Output = Option<T>> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut reply, receiver) = oneshot::channel();
    tokio::spawn(async move {
        tokio::select! {
            value = work => drop(value.map(|value| reply.send(value))),
            () = reply.closed() => {}
        }
    });
    receiver
}

impl Automaton for App {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let (app, parent) = (self.clone(), (context.parent.0.get(), context.parent.1));
        answer(async move {
            app.ancestry(parent).await?;
            let build = || Head { parent, proposer: app.0.me }.build(app.0.block_size);
            let block = build();
            if let Some(attacker) = &app.0.attacker {
                attacker.before_proposing(context.round, block.clone(), build()).await;
            }
            Some(match &app.0.carrier {
                Carrier::Rhizome(relay) => relay.stage(context.round, block),
                Carrier::Engine(outgoing) => {
                    outgoing.send(block.clone()).ok()?;
                    app.receive(&block)
                }
            })
        })
    }

    async fn verify(&mut self, context: Self::Context, digest: Digest) -> oneshot::Receiver<bool> {
        let (app, parent) = (self.clone(), (context.parent.0.get(), context.parent.1));
        answer(async move {
            let head = app.head((context.round.view().get(), digest)).await;
            app.ancestry(parent).await?;
            Some(head.is_some_and(|head| head.parent == parent))
        })
    }
}

impl CertifiableAutomaton for App {}

impl Relay for App {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, digest: Digest, plan: Self::Plan) -> Feedback {
        match &self.0.carrier {
            Carrier::Rhizome(relay) => relay.clone().broadcast(digest, plan),
            Carrier::Engine(_) => Feedback::Ok,
        }
    }
}

impl Reporter for App {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match (activity, &self.0.carrier) {
            (Activity::Nullification(it), Carrier::Rhizome(relay)) => relay.nullified(it.round),
            (Activity::Finalization(it), _) => {
                let name = (it.view().get(), it.proposal.payload);
                self.0.finalised.send_modify(|newest| *newest = name.max(*newest));
            }
            _ => {}
        }
        Feedback::Ok
    }
}
