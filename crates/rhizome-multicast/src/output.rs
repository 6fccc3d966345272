//! All that the multicast has for its owner to pick up. Every component writes here.

use std::collections::VecDeque;

use bytes::Bytes;
use rhizome_link::{PeerId, Time};
use rhizome_overlay::{PublicKey, Role};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::BlockName;

use crate::backend::Backend;
use crate::job::{BlockId, Task};
use crate::messages::Direct;
use crate::parcel::Mix;
use crate::report::{Counters, CutOff, Rates};
use crate::score::Observation;
use crate::slot::{Sender, Slot};
use crate::time::{Timer, Timers};
use crate::uplink::Uplink;

/// What the multicast tells its owner, to be acted on in order.
pub enum Report {
    /// A peer has become a neighbour.
    Joined(Slot, Role),
    /// A neighbour has gone. It has `failed` if its link died or it is cut off.
    Left {
        from: Sender,
        failed: bool,
    },
    /// The keys of the present neighbours that are no strangers.
    Neighbours(Vec<PublicKey>),
    CutOff(CutOff),
    /// The rates in bit/s at which the node now sends, and can receive.
    Line {
        uplink: u64,
        downlink: u64,
    },
    /// The rates to start from at the next start.
    Rates(Rates),
    /// A member's frame has come outside any link.
    Direct(Direct),
    /// The end of `Multicast::check_header`.
    HeaderChecked {
        from: PeerId,
        header: SignedHeader,
        born: Option<Time>,
        signed: bool,
    },
    /// The end of a [`Signing`](crate::job::Signing).
    Signed {
        header: SignedHeader,
        bytes: Bytes,
    },
    /// Its other end: the block does not begin with this segment.
    Contradicted(BlockName),
    /// The end of `Job::sign_segment`.
    SegmentSigned {
        header: SignedHeader,
        hasher: Box<blake3::Hasher>,
    },
    /// An own block has more for `Multicast::commit_ahead`.
    MayCommit,
    /// A source generation is decoded, and the block is `lacking` so many more.
    Decoded {
        block: BlockId,
        offset: usize,
        bytes: Bytes,
        lacking: usize,
        live: bool,
    },
    /// A block is whole, and has been compared with its signed hash.
    Hashed {
        block: BlockId,
        matches: bool,
    },
    /// The producer has signed two manifests for one generation.
    SecondManifest(BlockId),
    /// The producer has signed what cannot be decoded, so the attempt should end.
    Hopeless(BlockId),
}

pub struct Output<B: Backend> {
    /// Frames for neighbours.
    pub uplink: Uplink,
    /// The payloads of the bare frames that have been served and are in no parcel yet, in order.
    pub mixes: VecDeque<Mix<B>>,
    /// Work for other threads, the most urgent first.
    pub tasks: VecDeque<Task<B>>,
    /// What neighbours were seen to do, for their scores.
    pub observations: VecDeque<(PeerId, Observation)>,
    pub reports: VecDeque<Report>,
    pub timers: Timers,
    pub counters: Counters,
}

impl<B: Backend> Output<B> {
    pub fn new(uplink: Uplink) -> Self {
        Output {
            uplink,
            mixes: VecDeque::new(),
            tasks: VecDeque::new(),
            observations: VecDeque::new(),
            reports: VecDeque::new(),
            timers: Timers::default(),
            counters: Counters::default(),
        }
    }

    pub fn observe(&mut self, peer: PeerId, observation: Observation) {
        self.observations.push_back((peer, observation));
    }

    /// Makes the review of requests due now, because a block needs more than it did.
    pub fn review_at_once(&mut self, now: Time) {
        self.timers.advance(Timer::Review, now);
    }
}
