//! What the mesh asks of the disk and tells the rest of the node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_multicast::block::Block;
use rhizome_multicast::messages::ReplyPath;
use rhizome_multicast::report::{CutOff, Rates};
use rhizome_overlay::PublicKey;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::spans::Span;

use crate::conflicts::Conflict;

/// The first bytes of a block that is still being built. The block may never be finished.
#[derive(Clone, Debug)]
pub struct Beginning {
    /// While this stays the same at a height, each beginning has the chunks of the last.
    pub attempt: u32,
    /// What the producer signed about these bytes.
    pub segment: SignedHeader,
    /// The bytes. Compare their hash with the segment's before using them.
    pub chunks: Vec<Bytes>,
}

/// How a call to `Mesh::fetch` ended.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// What was asked for.
    pub name: BlockName,
    /// This answers the calls for that name which were made up to this time. Later ones go on waiting.
    pub calls_until: Time,
    /// The block, or why it has not come in time.
    pub block: Result<Block, NoBlock>,
}

/// Why a call to `Mesh::fetch` ended without the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoBlock {
    /// The node was ready and running all through the search, asked the whole mesh, and had no offer. A quorum of the
    /// witnesses have no such block. All of that was asked after the call.
    NotFound,
    /// The same where finality is the host's, so that nobody has denied the block.
    NotHere,
    /// A neighbour has offered the block, or part of it is here.
    Arriving,
    /// The node cannot tell. It was not ready, paused or busy with other searches, or the host has cancelled
    /// the block.
    Unknown,
}

/// What a node's disk remembers when it starts.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// Delivered blocks whose bytes are on disk.
    pub held: Vec<SignedHeader>,
    /// How long ago each of those was stored. A block that has no age counts as stored just now.
    pub ages: BTreeMap<Height, Duration>,
    /// Delivered blocks whose bytes are damaged or missing, to be fetched again.
    pub lost: Vec<SignedHeader>,
    /// Blocks that this node signed and has not delivered to itself, whose bytes are damaged or missing.
    pub lost_signed: Vec<SignedHeader>,
    /// The blocks of [`Event::Inherit`] that are kept, in the order in which they were recorded.
    pub inherited: Vec<SignedHeader>,
    /// Those of them whose bytes are damaged or missing.
    pub lost_inherited: Vec<BlockName>,
    /// The blocks of [`Event::Rival`] that are kept.
    pub rivals: Vec<BlockName>,
    /// The lowest height at which a block was ever delivered, even if it has been pruned.
    pub lowest: Option<Height>,
    /// The blocks that the host has seen confirmed.
    pub confirmed: Vec<BlockName>,
    /// The last [`Event::Released`], which need not have been synced.
    pub released: Height,
    /// The heights that this node has lately signed below another of its own. `released` says nothing of those.
    pub signed_late: BTreeSet<Height>,
    /// The host releases each of this node's own blocks, so the node prunes none before that.
    pub is_guarding: bool,
    /// The highest height that has been pruned, or 0.
    pub floor: Height,
    /// The host has given a position before, so the node prunes nothing until the host gives one again.
    pub was_given_position: bool,
    /// The last [`Event::Unproven`].
    pub is_unproven: bool,
    /// The last [`Event::Entered`].
    pub entered: Vec<Span>,
    /// The last [`Event::Bulletins`].
    pub bulletins: Bytes,
    /// The last [`Event::Skips`]. It is empty if there was none, or if the disk has damaged it.
    pub skips: Bytes,
    /// The leaders that the host had named, as the mesh encodes them. The host may name them again instead.
    pub leaders: Bytes,
    /// The formats that the host had chosen for this node's blocks, as the mesh encodes them.
    pub formats: Bytes,
    /// The last [`Event::Epoch`]. It is empty if there was none, or if the disk has damaged it.
    pub epoch: Bytes,
    /// Which release began the disk.
    pub origin: Origin,
    /// Something outside the disk says that this key has had a block of the network, so an empty disk is no new one.
    /// False proves nothing.
    pub has_had_blocks: bool,
    /// The heights of the stored blocks that the roster disowns without anybody's consent. The node lists each as held
    /// until it is pruned, a third of the witnesses have given it up, or they show that no quorum has it.
    pub defended: Vec<Height>,
    /// Blocks that this node signed but has not delivered to itself.
    pub unfinished: Vec<(SignedHeader, Bytes)>,
    /// The last [`Event::Segment`] of each height above the floor that has no block of this node's.
    pub segments: Vec<Bytes>,
    /// Each [`Event::Conflict`] that is kept, oldest first.
    pub conflicts: Vec<Conflict>,
    /// Blocks that were delivered and have been pruned, as far as the disk remembers their headers.
    pub pruned: Vec<SignedHeader>,
    /// Peers that stay cut off.
    pub cut_offs: Vec<CutOff>,
    /// The keys of the last neighbours.
    pub neighbours: Vec<PublicKey>,
    /// The last [`Event::Rates`].
    pub rates: Rates,
}

/// Which release began a node's disk, and so by which rule its oldest blocks were confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// The host has no disk, and gets no [`Event::Epoch`].
    #[default]
    Memory,
    /// A release with epochs. The host says so of any disk that has ever had an epoch.
    Own,
    /// Release 0.3.0 or an earlier one, or one that the host cannot tell.
    BeforeEpochs,
}

/// The most bytes in an [`Event::Epoch`].
pub const MAX_EPOCH_LEN: usize = 16 << 10;

/// Output of `Mesh::poll_event`, to be acted on in order.
#[derive(Clone, Debug)]
pub enum Event {
    /// This node signed a block. Sync the header and the bytes, then call
    /// `handle_saved`. Nothing is sent before that.
    Signed {
        /// The header.
        header: SignedHeader,
        /// The whole block.
        bytes: Bytes,
    },
    /// This node signed the beginning of a block. Sync the header in place of that height's last, then call
    /// `handle_segment_saved`. Nothing that it covers is sent before that. Keep it until the height is pruned or
    /// its [`Event::Signed`] is saved.
    Segment(SignedHeader),
    /// A block that was to be published is dropped unseen, since the host has got another at its height, or
    /// this node has signed a beginning there that the block lacks.
    Overtaken {
        /// The other block, or the beginning.
        by: BlockName,
    },
    /// A generation decoded. The block's hash does not cover it yet, but writing it now keeps the
    /// final sync short.
    Chunk {
        /// The block's height.
        height: Height,
        /// Where in the block the bytes belong.
        offset: usize,
        /// The bytes.
        bytes: Bytes,
        /// How many more generations must come before the block is whole.
        lacking: usize,
        /// False while catching up, which must not delay a live block's sync.
        live: bool,
    },
    /// Forget the chunks of a block that was given up on.
    Discard {
        /// The block's height.
        height: Height,
    },
    /// A block matches its signed hash. Sync it, record the delivery unless the height is already
    /// recorded, then call `handle_stored`.
    Complete {
        /// The block. Its chunks are those of the [`Event::Chunk`]s.
        block: Block,
        /// False while catching up.
        live: bool,
    },
    /// A block that the host asked for by hash, or signed as a rival, matches its signed hash. It
    /// is not the one that this node takes for its height unasked. Deliver it, unless it has been
    /// delivered already or the log no longer shows whether it has. Once it is durably recorded, or has
    /// failed, call `handle_rival_stored`.
    Rival(Block),
    /// Other witnesses may have confirmed this block, which matches its signed hash. Store it durably, for
    /// [`Event::Load`], without delivering it. Then call `handle_inherited`.
    Inherit {
        /// The block.
        block: Block,
        /// The inherited blocks up to this height are no longer needed.
        spent: Height,
    },
    /// Somebody wants a block that may be in the store. Read it, check it and call
    /// `handle_loaded`.
    Load {
        /// The block.
        name: BlockName,
    },
    /// Two different blocks have been signed for a height.
    Disputed {
        /// The height.
        height: Height,
        /// The block that this node takes unasked, and the other.
        hashes: [BlockHash; 2],
    },
    /// Keep these headers for [`Recovered::conflicts`]. Any [`Event::Evidence`] and [`Event::Disputed`] for them follow.
    Conflict(Conflict),
    /// The watermark has risen: no height up to this one is ever delivered again. Record that
    /// durably, with a gap for each height that was not delivered, and then remove the blocks.
    Prune {
        /// The highest height that is no longer kept.
        height: Height,
        /// A sole producer has skipped the heights above this one, up to `height`, and the witnesses
        /// will confirm no block there. They are no gap.
        last_block: Height,
    },
    /// The host has given its first position since the start. Remember that as
    /// [`Recovered::was_given_position`].
    GivenPosition,
    /// Whether the disk began with no block and has yet to catch up, so that its blocks do not show where the chain is.
    /// Store that durably as [`Recovered::is_unproven`].
    Unproven(bool),
    /// The delivered blocks whose heights the consensus has entered, highest first. After a restart
    /// they show where the chain was. Store the newest list durably, though nothing need wait for that.
    Entered(Vec<Span>),
    /// The keepers' newest bulletins, to start from at the next start. Store them as durably. They need no checksum.
    Bulletins(Bytes),
    /// What this node has proven and waived of the heights that headers skip. Store it as durably, with a
    /// checksum. Losing it costs needless gaps and receipts, but no right answer.
    Skips(Bytes),
    /// The witnesses in office, in at most [`MAX_EPOCH_LEN`] bytes. Replace the last record atomically, with a
    /// checksum, and sync it. Then call `handle_epoch_saved`; no other
    /// comes before that. The record must not outlive a block that was reported as stored before it.
    Epoch(Bytes),
    /// Another member's host has sent this node's host some bytes.
    Message(Message),
    /// A peer was cut off. Store this durably.
    CutOff(CutOff),
    /// One producer has signed two different blocks for a height. Keep their headers, which
    /// [`Equivocation::verify`](crate::evidence::Equivocation::verify) checks.
    Evidence {
        /// The producer's key.
        producer: PublicKey,
        /// The height concerned.
        height: Height,
        /// The header that this node accepted.
        first: Bytes,
        /// The other.
        second: Bytes,
    },
    /// The keys of the present neighbours, to try first at the next start.
    Neighbours(Vec<PublicKey>),
    /// None of this node's own blocks up to this height awaits its release. Storing that needs no sync: after a start with
    /// a lower height the host only asks again about more blocks, and [`Recovered::signed_late`] corrects a higher one.
    Released(Height),
    /// Keep this stored block so that no [`Event::Prune`] removes it, durably, and then call `release`. Only the host's
    /// own call to `abandon` causes this.
    Abandon {
        /// The block.
        name: BlockName,
        /// Most witnesses have stored the block or have turned it down, so it may give way to others.
        is_spare: bool,
        /// The bytes that all abandoned blocks may take before spare ones give way.
        room: usize,
    },
    /// The rates to start from at the next start.
    Rates(Rates),
}

/// Bytes from another member's host, which this node's may answer.
#[derive(Clone, Debug)]
pub struct Message {
    /// The member, whose key has authenticated the bytes.
    pub from: PublicKey,
    /// The bytes. Unless they came over a link, they may be a replay of earlier ones.
    pub bytes: Bytes,
    /// The way back, for `Mesh::reply`.
    pub path: ReplyPath,
}
