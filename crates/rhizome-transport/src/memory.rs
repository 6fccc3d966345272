//! The usual host: the blocks of the window in memory, and the program's archive behind them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc;

use bytes::Bytes;
use rhizome_mesh::{Block, BlockHash, BlockName, CutOff, Finality, Height, PublicKey, Time};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::oneshot;

use crate::config::DEFAULT_RETAIN_BLOCKS;
use crate::proposals::Proposals;
use crate::sans_io::check_hosted_height;
use crate::{
    Holdings, Host, Mesh, Publish, PublishError, Remote, StartError, TransportConfig, cut_offs,
};

/// More than the blocks that a producer can have in hand.
const MAX_ALLOWED_RIVALS: usize = 64;

enum ToRecord {
    /// The mesh waits for the answer. The flag says whether the block may be a rival.
    Signed(BlockName, bool),
    /// A caller waits until the sender is dropped.
    Rival(BlockName, oneshot::Sender<()>),
}

impl ToRecord {
    /// The block, and whether it may be a rival.
    fn block(&self) -> (BlockName, bool) {
        match self {
            &ToRecord::Signed(name, may_rival) => (name, may_rival),
            ToRecord::Rival(name, _recorded) => (*name, true),
        }
    }
}

/// The [`Host`] of [`Transport::start`](crate::Transport::start). It remembers only its cut-offs and what it has signed across restarts.
pub struct Memory {
    remote: Remote<Memory>,
    blocks: BTreeMap<BlockName, Block>,
    /// The highest height that has been pruned.
    floor: Height,
    delivered: u64,
    gaps: u64,
    cut_offs: Vec<CutOff>,
    /// To the thread that writes them. It skips to the newest list.
    saves: mpsc::Sender<Vec<CutOff>>,
    /// To the thread that records signed blocks, which the mesh and the callers bound.
    signed: mpsc::Sender<ToRecord>,
    allowed_rivals: VecDeque<BlockName>,
    /// To the thread that waits for the archive. The mesh bounds its loads.
    loads: mpsc::Sender<BlockName>,
    events: broadcast::Sender<Event>,
}

/// What a [`Transport`](crate::Transport) tells its host.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all events are deliveries")]
pub enum Event {
    /// A block matches its signed hash. Unasked, a height has at most one.
    Delivered(Block),
    /// Two blocks have been signed for a height. There may be more.
    Disputed {
        /// The height.
        height: Height,
        /// The block that is taken unasked, and the other.
        hashes: [BlockHash; 2],
    },
    /// One producer has signed two different blocks for a height. Two headers for the same bytes, as
    /// after a restart, are no evidence.
    Evidence {
        /// The producer's key.
        producer: PublicKey,
        /// The two signed headers, for [`Equivocation::verify`](crate::Equivocation::verify).
        signed: [Bytes; 2],
    },
    /// The window has passed these heights, and none was delivered. This is final, though a block that
    /// an [`Archive`](crate::Archive) has can still be fetched by hash.
    Gap {
        /// The lowest of the heights.
        from: Height,
        /// The highest.
        to: Height,
    },
    /// This peer sent a bad piece, and is no longer spoken to.
    CutOff(PublicKey),
    /// So many events were dropped, because the host was a whole window behind. Their blocks can be fetched, but
    /// gaps may have been among them.
    Missed(u64),
}

/// A transport's events. A host that fetches every block by hash may drop this.
pub struct Events(broadcast::Receiver<Event>);

impl Memory {
    pub(crate) fn start(
        config: TransportConfig,
        remote: Remote<Memory>,
        cut_offs: Vec<CutOff>,
    ) -> Result<(Self, Events), StartError> {
        let file = config.cut_off_file.clone();
        let mut proposals = Proposals::beside(&file)?;
        let ((signed, blocks), packets) = (mpsc::channel(), remote.clone());
        remote.spawn("signed", move || {
            while let Ok(first) = blocks.recv() {
                // All that have come during the last sync share the next.
                let batch = Vec::from_iter([first].into_iter().chain(blocks.try_iter()));
                let results = proposals.note(&Vec::from_iter(batch.iter().map(ToRecord::block)));
                for (block, result) in batch.into_iter().zip(results) {
                    if let ToRecord::Signed(name, _) = block {
                        packets.tell(move |driver| driver.handle_saved(name.height, result));
                    }
                }
            }
        })?;
        let (saves, lists) = mpsc::channel();
        remote.spawn("cut-offs", move || cut_offs::keep(&file, lists))?;
        let (events, receiver) =
            broadcast::channel(config.retain_blocks.max(DEFAULT_RETAIN_BLOCKS));
        let ((loads, names), packets) = (mpsc::channel(), remote.clone());
        remote.spawn("read", move || {
            for name in names {
                let archived = config.archive.as_ref().and_then(|archive| archive.load(name));
                let archived =
                    archived.filter(|block| block.is_sound(&config.roster, rand::random()));
                packets.tell(move |driver| {
                    // The block may have been delivered while the archive was searched.
                    let (now, block) = (driver.now(), driver.host.get(name).or(archived));
                    driver.mesh.handle_loaded(now, name, block);
                });
            }
        })?;
        let memory = Memory {
            remote,
            blocks: BTreeMap::new(),
            floor: Height::ZERO,
            delivered: 0,
            gaps: 0,
            cut_offs,
            saves,
            signed,
            allowed_rivals: VecDeque::new(),
            loads,
            events,
        };
        Ok((memory, Events(receiver)))
    }

    fn get(&self, name: BlockName) -> Option<Block> {
        self.blocks.get(&name).cloned()
    }

    fn deliver(&mut self, block: Block) {
        if self.blocks.insert(block.name(), block.clone()).is_none() {
            self.delivered += 1;
            self.emit(Event::Delivered(block));
        }
    }

    /// Drops the blocks up to `height`, and reports the gaps among them up to `last_block`.
    fn prune(&mut self, height: Height, last_block: Height) {
        let pruned = self
            .blocks
            .extract_if(..=BlockName { height, hash: [u8::MAX; 32].into() }, |_, _| true);
        for held in Vec::from_iter(pruned.map(|(name, _)| name.height)) {
            self.report_gap(held.below().min(last_block));
            self.floor = self.floor.max(held);
        }
        self.report_gap(last_block);
        self.floor = height;
    }

    /// Reports the heights above the floor and up to `to`, if there are any.
    fn report_gap(&mut self, to: Height) {
        if to > self.floor {
            self.gaps += 1;
            self.emit(Event::Gap { from: self.floor.plus(1), to });
        }
    }

    pub(crate) fn lift_cut_off(&mut self, key: PublicKey) -> bool {
        let lifted = self.cut_offs.extract_if(.., |cut_off| cut_off.key == key).count();
        if lifted > 0 {
            self.save_cut_offs();
        }
        lifted > 0
    }

    fn save_cut_offs(&self) {
        // If that thread has ended, the transport is stopping.
        let _ = self.saves.send(self.cut_offs.clone());
    }

    fn emit(&self, event: Event) {
        // A program need not listen.
        let _ = self.events.send(event);
    }
}

impl Host for Memory {
    fn holdings(&self) -> Holdings {
        let mut heights: Vec<_> = self.blocks.keys().map(|name| name.height.0).collect();
        heights.dedup();
        let (delivered, gaps, cut_offs) = (self.delivered, self.gaps, self.cut_offs.clone());
        Holdings { delivered, heights, gaps, cut_offs, ..Holdings::default() }
    }

    fn check_signing(
        &mut self,
        now: Time,
        mesh: &Mesh,
        call: &Publish,
    ) -> Result<(), PublishError> {
        match mesh.roster().finality() {
            Finality::Host => check_hosted_height(now, mesh, call.height, call.may_leap),
            Finality::Witnesses => Ok(()),
        }
    }

    fn allow_rival(&mut self, name: BlockName) {
        self.allowed_rivals.retain(|other| *other != name);
        self.allowed_rivals.push_front(name);
        self.allowed_rivals.truncate(MAX_ALLOWED_RIVALS);
    }

    fn record_rival(&mut self, name: BlockName, recorded: oneshot::Sender<()>) {
        let _ = self.signed.send(ToRecord::Rival(name, recorded));
    }

    fn handle_event(&mut self, now: Time, mesh: &mut Mesh, event: rhizome_mesh::Event) {
        use rhizome_mesh::Event as FromMesh;
        match event {
            FromMesh::Load { name } => match self.get(name) {
                Some(block) => mesh.handle_loaded(now, name, Some(block)),
                None => _ = self.loads.send(name),
            },
            FromMesh::Signed { header, .. } if header.fields().signer.is_none() => {
                // If that thread has ended, the transport is stopping.
                let name = header.name();
                let _ =
                    self.signed.send(ToRecord::Signed(name, self.allowed_rivals.contains(&name)));
            }
            // A signer keeps its own record.
            FromMesh::Signed { header, .. } => {
                self.remote.tell(move |driver| driver.handle_saved(header.height(), Ok(())));
            }
            FromMesh::Complete { block, .. } => {
                let height = block.header.height();
                self.remote.tell(move |driver| driver.handle_stored(height, true));
                self.deliver(block);
            }
            FromMesh::Rival(block) => {
                mesh.handle_rival_stored(now, block.name(), true);
                self.deliver(block);
            }
            FromMesh::Prune { height, last_block } => self.prune(height, last_block),
            FromMesh::Disputed { height, hashes } => self.emit(Event::Disputed { height, hashes }),
            FromMesh::Evidence { producer, first, second, .. } => {
                self.emit(Event::Evidence { producer, signed: [first, second] });
            }
            FromMesh::CutOff(cut_off) => {
                self.emit(Event::CutOff(cut_off.key));
                self.cut_offs.push(cut_off);
                self.save_cut_offs();
            }
            // There is no disk to prepare, and so no receipt to give.
            FromMesh::Chunk { .. }
            | FromMesh::Segment(_)
            | FromMesh::Conflict(_)
            | FromMesh::Discard { .. }
            | FromMesh::Overtaken { .. }
            | FromMesh::GivenPosition
            | FromMesh::Unproven(_)
            | FromMesh::Entered(_)
            | FromMesh::Bulletins(_)
            | FromMesh::Message(_)
            | FromMesh::Neighbours(_)
            | FromMesh::Skips(_)
            | FromMesh::Epoch(_)
            | FromMesh::Inherit { .. }
            | FromMesh::Released(_)
            | FromMesh::Abandon { .. }
            | FromMesh::Rates(_) => {}
        }
    }
}

impl Events {
    /// Waits for the next event. `None` once the transport has stopped. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Option<Event> {
        match self.0.recv().await {
            Err(RecvError::Lagged(missed)) => Some(Event::Missed(missed)),
            event => event.ok(),
        }
    }
}
