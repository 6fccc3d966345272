//! The handle through which a program uses the mesh.

use std::sync::Arc;

use bytes::Bytes;
use prometheus_client::registry::Registry;
use rhizome_mesh::votes::{Topic, VoteError};
use rhizome_mesh::{
    Block, BlockHash, BlockName, Finality, Format, FormatError, FormatPlan, Height, LeadersError,
    NetworkView, Pin, PublicKey, Roster,
};
use tokio::sync::oneshot;

use crate::reloaded::{aside, successor};
use crate::runtime::Engine;
use crate::runtime::fetching::Seek;
use crate::sans_io::{Outcome, Repeat, is_covered_by_word};
use crate::{
    Driver, FetchError, Host, Memory, Peers, Publish, PublishError, Published, ReloadError,
    Reloaded, Remote, Status, Stopped, Subscription, Trace,
};

/// Moves blocks, and leaves to its host which of them matter and how long they are kept. It writes
/// nothing to disk but [cut-offs, the names of its own blocks](crate::TransportConfig::cut_off_file) and [traces](crate::TransportConfig::trace_dir), and serves no HTTP.
///
/// The transport runs on threads of its own, and works under any executor. Clones share it, and it
/// stops when the last one is dropped. With the usual host it remembers only those across
/// restarts, so blocks are delivered again.
///
/// ```no_run
/// use rhizome_transport::{BlockName, Identity, Roster, Transport, TransportConfig};
///
/// # async fn validator(identity: Identity, roster: Roster, voted_for: BlockName) -> Result<(), Box<dyn std::error::Error>> {
/// let (transport, _events) = Transport::start(TransportConfig::new(identity, roster))?;
/// transport.set_position(7);
/// transport.ready().await?;
/// let proposed = transport.publish(7, "", b"a block".to_vec()).await?; // As the leader.
/// let bytes = transport.fetch(voted_for).await?.bytes(); // As anyone.
/// # Ok(())
/// # }
/// ```
pub struct Transport<H: Host = Memory>(Arc<Running<H>>);

/// Stops the threads when it is dropped.
struct Running<H: Host>(Arc<Engine<Driver<H>>>);

impl<H: Host> Transport<H> {
    pub(crate) fn new(engine: Arc<Engine<Driver<H>>>) -> Self {
        Self(Arc::new(Running(engine)))
    }

    /// Says that the consensus has reached this height. It never goes back. Headers beyond the roster's
    /// [horizon](Roster::with_horizon) wait, so no producer can stall another with its future turns.
    ///
    /// Call it after every start, with 0 if the consensus does not know yet. Until that has caught up,
    /// blocks are fetched by what the producers' hosts have said. A single producer needs none.
    ///
    /// Among several producers a position names only its own height. Name every height that gets a block.
    pub fn set_position(&self, height: impl Into<Height>) {
        let height = height.into();
        self.set_position_from(height, height);
    }

    /// Like [`set_position`](Self::set_position), for a consensus that reports in batches. It also names each lower
    /// height `from` one on, so all of those must have begun.
    pub fn set_position_from(&self, from: impl Into<Height>, height: impl Into<Height>) {
        let (from, height) = (from.into(), height.into());
        self.remote().tell(move |driver| driver.mesh.set_position_from(driver.now(), from, height));
    }

    /// Names the next few producers, soonest first, so that their trees are ready. It is a hint and
    /// never a permission. The [judge](crate::TransportConfig::judge) is asked again about the headers that it put off.
    pub fn expect(&self, producers: Vec<PublicKey>) {
        self.remote().tell(move |driver| driver.mesh.expect(driver.now(), &producers));
    }

    /// Names the leaders of the heights from `first` on, in a network with [`Schedule::Given`](crate::Schedule::Given). Only its leader may
    /// take a height, and a header waits until that is named. So name them some seconds ahead, and after every start as
    /// far back as blocks are kept. A list may repeat earlier ones, and never contradict them. It may have keys that only a
    /// later roster has.
    pub async fn set_leaders(
        &self,
        first: impl Into<Height>,
        leaders: Vec<PublicKey>,
    ) -> Result<(), LeadersError> {
        let first = first.into();
        let named = self.ask(move |driver| driver.mesh.set_leaders(driver.now(), first, &leaders));
        named.await.or(Err(LeadersError::Stopped))?.map(drop)
    }

    /// The leader that was [named](Self::set_leaders) for a height. Those below the watermark are forgotten.
    pub async fn leader(&self, height: impl Into<Height>) -> Result<Option<PublicKey>, Stopped> {
        let height = height.into();
        self.ask(move |driver| driver.mesh.leader(height)).await
    }

    /// Codes this node's blocks in a format from a height on, in place of any switch whose height is still to come. Blocks
    /// that are signed or begun keep theirs. A newer format is refused unless [nearly all](rhizome_mesh::MIN_SHARE) the stake
    /// reads it, or it `is_forced`.
    ///
    /// Each start begins with the release's usual format. Say it again then, and force it if the switch is behind you.
    pub async fn set_format(
        &self,
        format: Format,
        from: impl Into<Height>,
        is_forced: bool,
    ) -> Result<(), FormatError> {
        let from = from.into();
        let set = self.ask(move |driver| driver.mesh.set_format(format, from, is_forced));
        set.await.or(Err(FormatError::Stopped))?
    }

    /// The formats of this node's blocks.
    pub async fn format(&self) -> Result<FormatPlan, Stopped> {
        self.ask(|driver| driver.mesh.format()).await
    }

    /// Signs a block and begins to send it, with a [note](crate::Header::note) for the other members'
    /// judges, which may be empty. Heights should rise. If another block is known for this one, or was signed
    /// before a restart, the answer is [`PublishError::Conflict`].
    ///
    /// Calls may overlap. They are then signed lowest height first, and wait up to 1.2 s in place of [`PublishError::Busy`].
    pub async fn publish(
        &self,
        height: impl Into<Height>,
        note: impl Into<Bytes>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockName, PublishError> {
        let height = height.into();
        let call = Publish { height, note: note.into(), bytes: bytes.into(), may_leap: true };
        Ok(BlockName { height, hash: self.sign(call).await?.hash })
    }

    /// The same with every choice, and with all that there is to say of the outcome.
    pub async fn sign(&self, call: Publish) -> Result<Published, PublishError> {
        let (height, size, bytes) = (call.height, call.bytes.len(), call.bytes.clone());
        match self.engine().call_to_publish(|driver, reply| driver.publish(call, reply)).await?? {
            Outcome::Signed { hash } => Ok(Published { height, hash, size, is_new: true }),
            Outcome::Taken { hash } if BlockHash::of(&bytes) == hash => {
                let call = Repeat { height, hash, bytes };
                self.engine().call(|driver, reply| driver.repeat(call, reply)).await??;
                Ok(Published { height, hash, size, is_new: false })
            }
            Outcome::Taken { hash } => Err(PublishError::Conflict { hash }),
        }
    }

    /// Like [`publish`](Self::publish), even if the height has another block. Members that have that one
    /// take this one only when they [`fetch`](Self::fetch) it.
    ///
    /// If both are this member's, that is an equivocation and others get the [evidence](crate::Event::Evidence).
    /// It is for a consensus that allows a leader a second proposal, as after a crash. A height that has a
    /// [signer](crate::Signer) gets no rival, and the answer stays [`PublishError::Conflict`]. Nor does one that
    /// [`set_highest_signed`](Transport::set_highest_signed) covers.
    pub async fn publish_rival(
        &self,
        height: impl Into<Height>,
        note: impl Into<Bytes>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockName, PublishError> {
        let (height, note, bytes) = (height.into(), note.into(), bytes.into());
        let (roster, key) = (self.roster(), self.engine().identity.key());
        let signer = roster.find(&key).and_then(|id| roster.member(id).signer_at(height.0));
        let name = BlockName { height, hash: BlockHash::of(&bytes) };
        self.remote().tell(move |driver| driver.host.allow_rival(name));
        let first = match self.publish(height, note.clone(), bytes.clone()).await {
            Err(PublishError::Conflict { hash }) if signer.is_none() => hash,
            ended => return ended,
        };
        let (recorded, is_recorded) = oneshot::channel();
        self.remote().tell(move |driver| driver.host.record_rival(name, recorded));
        let _ = is_recorded.await;
        let signing = self.ask(move |driver| {
            let is_hosted = driver.mesh.roster().finality() == Finality::Host;
            if is_hosted && is_covered_by_word(&driver.mesh, height)? {
                return Err(PublishError::Conflict { hash: first });
            }
            let signed = driver.mesh.publish_rival(height, note, bytes);
            signed.map_err(|why| PublishError::of(why, height, driver.mesh.roster()))
        });
        signing.await?.map(|()| name)
    }

    /// That very block, from the host or any member in reach, whatever the position, the judge or
    /// another block for its height. If it is on its way, this waits for it. Only the hash vouches for
    /// the block: its header may be of a former member, or of anyone who had the bytes. The search ends once
    /// all its callers have gone.
    pub async fn fetch(&self, name: BlockName) -> Result<Block, FetchError> {
        let answer = self.ask(move |driver| driver.fetch(name, Seek::Fetch)).await?;
        Ok(answer.await.map_err(|_| Stopped)??)
    }

    /// Like [`fetch`](Self::fetch), for a caller that may only read: this delivers nothing, and undoes no cancel.
    #[doc(hidden)]
    pub async fn peek(&self, name: BlockName) -> Result<Block, FetchError> {
        let answer = self.ask(move |driver| driver.fetch(name, Seek::Peek)).await?;
        Ok(answer.await.map_err(|_| Stopped)??)
    }

    /// Stops sending and receiving a block that the consensus has no use for. Whoever has all of it
    /// still serves it to a [`fetch`](Self::fetch), and its producer always has.
    pub fn cancel(&self, name: BlockName) {
        self.remote().tell(move |driver| driver.mesh.cancel(driver.now(), name));
    }

    /// Sends a vote, or any other message of up to 64 KiB, to every other member. Each gets it at most once and in
    /// no order. `Ok` does not mean that it will arrive: it is repeated for up to ten seconds, and then dropped.
    pub async fn broadcast(&self, topic: &str, data: impl Into<Bytes>) -> Result<(), VoteError> {
        self.send_vote(None, topic.parse()?, data.into()).await
    }

    /// Like [`broadcast`](Self::broadcast), to one member.
    pub async fn send_to(
        &self,
        member: PublicKey,
        topic: &str,
        data: impl Into<Bytes>,
    ) -> Result<(), VoteError> {
        self.send_vote(Some(member), topic.parse()?, data.into()).await
    }

    /// The votes of a topic that arrive from now on. Each reader gets all. With no reader they are dropped.
    pub async fn subscribe(&self, topic: &str) -> Result<Subscription, VoteError> {
        let topic = topic.parse()?;
        self.ask(|driver| driver.readers.add(topic)).await.or(Err(VoteError::Stopped))
    }

    async fn send_vote(
        &self,
        to: Option<PublicKey>,
        topic: Topic,
        data: Bytes,
    ) -> Result<(), VoteError> {
        let sent =
            self.ask(move |driver| driver.mesh.send_vote(driver.now(), to.as_ref(), &topic, &data));
        sent.await.or(Err(VoteError::Stopped))?
    }

    /// The roster in force.
    pub fn roster(&self) -> Arc<Roster> {
        self.engine().roster.lock().clone()
    }

    /// Changes to another roster of the same network. Blocks go on flowing, and cut-offs stay with
    /// their keys. Other nodes need not change at the same moment.
    pub async fn set_roster(&self, roster: Roster) -> Result<Reloaded, ReloadError> {
        self.set_peers(Some(roster), None).await
    }

    /// Replaces the [pins](crate::TransportConfig::pins). Links whose pins are the same stay up.
    pub async fn set_pins(&self, pins: Vec<Pin>) -> Result<Reloaded, ReloadError> {
        self.set_peers(None, Some(pins)).await
    }

    /// Changes the roster, the pins or both in one step, as a node does that joins or leaves the members.
    pub async fn set_peers(
        &self,
        roster: Option<Roster>,
        pins: Option<Vec<Pin>>,
    ) -> Result<Reloaded, ReloadError> {
        self.change_peers(roster.map(Arc::new), pins, false).await
    }

    /// What [`set_peers`](Self::set_peers) would return. Nothing changes.
    pub async fn try_peers(
        &self,
        roster: Option<Roster>,
        pins: Option<Vec<Pin>>,
    ) -> Result<Reloaded, ReloadError> {
        self.change_peers(roster.map(Arc::new), pins, true).await
    }

    /// [`set_peers`](Self::set_peers), or [`try_peers`](Self::try_peers) if it `is_trial`, without a copy of the roster.
    #[doc(hidden)]
    pub async fn change_peers(
        &self,
        roster: Option<Arc<Roster>>,
        pins: Option<Vec<Pin>>,
        is_trial: bool,
    ) -> Result<Reloaded, ReloadError> {
        loop {
            let (old, height) = self.ask(|driver| driver.peers_in_force()).await?;
            let (from, roster, pins) = (old.clone(), roster.clone(), pins.clone());
            let new = match aside(move || successor(&from, roster.as_deref(), pins, height)).await?
            {
                Ok(new) => new,
                Err(error) if is_trial => return Err(error),
                Err(error) => {
                    let text = error.to_string();
                    self.ask(|driver| driver.roster_error = Some(text)).await?;
                    return Err(error);
                }
            };
            if let Some(change) = self.ask(move |driver| driver.succeed(old, new, is_trial)).await?
            {
                return Ok(
                    aside(move || if is_trial { change.tried() } else { change.made() }).await?
                );
            }
        }
    }

    /// Waits until the node has neighbours and has caught up, and its host is ready.
    pub async fn ready(&self) -> Result<(), Stopped> {
        let mut ready = self.engine().ready.subscribe();
        tokio::select! {
            _ = ready.changed() => Ok(()),
            () = self.stopped() => Err(Stopped),
        }
    }

    /// Whether the transport is [ready](Self::ready), or would be if its judge gave the verdicts that it has put off.
    pub async fn is_ready_to_judge(&self) -> Result<bool, Stopped> {
        let readiness = self.ask(|driver| driver.readiness()).await?;
        Ok(matches!(
            readiness,
            Ok(()) | Err(crate::NotReady::Mesh(rhizome_mesh::NotReady::Verdicts { .. }))
        ))
    }

    /// What the host holds, and how the transport is doing.
    pub async fn status(&self) -> Result<Status, Stopped> {
        self.ask(|driver| Status::of(driver)).await
    }

    /// The neighbours, and the peers that are cut off.
    pub async fn peers(&self) -> Result<Peers, Stopped> {
        self.ask(|driver| Peers::of(driver)).await
    }

    /// What the members say of themselves: who has upgraded, and where blocks are late.
    pub async fn network(&self) -> Result<NetworkView, Stopped> {
        Ok(self.ask(|driver| driver.mesh.reports(driver.now())).await?.view())
    }

    /// Adds the metrics, all named `rhizome_*`, to a registry of the caller's.
    ///
    /// Encoding the registry then blocks for a moment, while the packet thread answers. The registry
    /// does not keep the transport running, and one that has stopped adds nothing to it.
    pub fn register_metrics(&self, registry: &mut Registry) {
        crate::metrics::register(self.remote(), registry);
    }

    /// What the flight recorder holds: the last twenty minutes or so, for `rhizome explain` or the
    /// `rhizome-explain` crate.
    pub fn trace(&self) -> Trace {
        self.engine().traces.current()
    }

    /// The recorder's trace or the newest saved one that covers the block at `height`. This reads
    /// files, and blocks.
    pub fn trace_of(&self, height: Height) -> Option<Trace> {
        self.engine().traces.covering(height)
    }

    /// Runs a question on the packet thread, which alone owns the mesh and the host. The question
    /// must not block.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Driver<H>) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        self.engine().call(|driver, reply| drop(reply.send(question(driver)))).await
    }

    /// A handle that does not keep the transport running.
    pub fn remote(&self) -> Remote<H> {
        Remote::new(Arc::clone(&self.0.0))
    }

    /// Stops the transport, and waits until its threads have let go of the socket.
    pub async fn stop(&self) {
        self.engine().stop();
        self.stopped().await;
    }

    /// Waits until the transport has been stopped, or one of its threads has panicked.
    pub async fn stopped(&self) {
        self.remote().stopped().await;
    }

    pub(crate) fn engine(&self) -> &Engine<Driver<H>> {
        &self.0.0
    }
}

impl Transport {
    /// Says that this key has signed no height above `highest`. Under [`Finality::Host`] a transport needs that after
    /// every start, unless it has a [signer](crate::Signer): until then `publish` fails with [`PublishError::Outdated`].
    /// It then signs only above that height, and above each header of its key that its neighbours show.
    pub fn set_highest_signed(&self, highest: impl Into<Height>) {
        let highest = Some(highest.into());
        self.remote().tell(move |driver| {
            driver.mesh.set_highest_signed(highest);
            driver.handle_word();
        });
    }

    /// Lets a peer that was cut off be a neighbour again. Returns whether it was cut off.
    pub async fn lift_cut_off(&self, key: PublicKey) -> Result<bool, Stopped> {
        self.ask(move |driver| {
            driver.mesh.lift_cut_off(key);
            driver.host.lift_cut_off(key)
        })
        .await
    }
}

impl<H: Host> Clone for Transport<H> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<H: Host> Drop for Running<H> {
    fn drop(&mut self) {
        self.0.stop();
    }
}
