//! What the window knows of one height.

use rhizome_link::{PeerId, Time};

use crate::header::SignedHeader;
use crate::slot::SlotSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// Not being fetched. No attempt may start before the given time, unless there is a new offer.
    Missing(Time),
    Fetching,
    /// Complete, and handed to the disk, which has not answered yet.
    Storing,
    Held,
    /// The host has no use for it, so it is neither fetched nor offered.
    Cancelled,
}

/// How long a producer refuses to push one of its own blocks out of the window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// While its neighbours' inventories show that the block has yet to spread, within bounds.
    Usual,
    /// The same, and in any case until this time.
    Until(Time),
    /// The host knows that other nodes have the block, even if no inventory shows that.
    Spread,
}

/// One height's header and the state of its block. Only the window changes it.
pub(crate) struct Entry {
    pub header: SignedHeader,
    pub state: State,
    /// It is in the delivery log, even if its bytes have since been lost.
    pub delivered: bool,
    /// What the host has said about this node's own block keeping its place.
    pub hold: Hold,
    pub failures: u32,
    /// The neighbours that offered it when an attempt began. Only their offers are backed off from.
    pub tried: SlotSet,
    /// The peers that earlier transfers exchanged pieces with. They count towards the limit on peers.
    pub former_peers: Vec<PeerId>,
    /// Its producer is known to have signed something in conflict with it.
    pub disputed: bool,
    /// The present roster would not admit its header.
    pub(super) disowned: bool,
    pub listed_at: Time,
    /// It was listed before the node started.
    pub is_recovered: bool,
    /// This node never heard of it as a live block.
    pub was_missed: bool,
}

impl Entry {
    pub(super) fn new(now: Time, header: SignedHeader) -> Entry {
        let state = State::Missing(Time::ZERO);
        Entry {
            header,
            state,
            delivered: false,
            hold: Hold::Usual,
            failures: 0,
            tried: SlotSet::default(),
            former_peers: Vec::new(),
            disputed: false,
            disowned: false,
            listed_at: now,
            is_recovered: false,
            was_missed: true,
        }
    }
}
