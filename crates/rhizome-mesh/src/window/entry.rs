//! What the window knows of one height.

use std::collections::BTreeMap;

use rhizome_link::{PeerId, Time};

use crate::header::SignedHeader;
use crate::roster::{Owner, Roster};

pub(super) type Entries = BTreeMap<u64, Entry>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// Not to be tried before this time.
    Missing(Time),
    Fetching,
    /// Handed to the disk.
    Storing,
    Held,
    /// The host has no use for it, so it is neither fetched nor offered.
    Cancelled,
}

/// Only the window changes it.
pub(crate) struct Entry {
    pub header: SignedHeader,
    /// The highest height below it that may have had a block. Those in between were skipped.
    pub previous: u64,
    pub state: State,
    /// It is in the delivery log, even if its bytes have since been lost.
    pub delivered: bool,
    /// It is this node's own, and enough others have said that they stored it.
    pub is_confirmed: bool,
    /// Clients have been told of it as a gap.
    pub(super) is_gap: bool,
    pub failures: u32,
    /// Whom a live attempt that failed had exchanged pieces with.
    pub former_peers: Vec<PeerId>,
    /// Its producer is known to have signed something in conflict with it.
    pub disputed: bool,
    /// The present roster would not admit its header.
    pub(super) disowned: bool,
    pub listed_at: Time,
    /// When it was first said to be live.
    pub(super) announced_at: Option<Time>,
}

impl Entry {
    /// Whether this node never heard of it as a live block.
    pub fn was_missed(&self) -> bool {
        self.announced_at.is_none()
    }

    /// Whose watermark it counts towards.
    pub(super) fn owner(&self, roster: &Roster) -> Owner {
        match roster.deals_heights() {
            true => Owner::Producer(self.header.fields().producer),
            false => Owner::Anyone,
        }
    }

    pub(super) fn new(now: Time, header: SignedHeader) -> Entry {
        let state = State::Missing(Time::ZERO);
        Entry {
            previous: header.fields().previous,
            header,
            state,
            delivered: false,
            is_confirmed: false,
            is_gap: false,
            failures: 0,
            former_peers: Vec::new(),
            disputed: false,
            disowned: false,
            listed_at: now,
            announced_at: None,
        }
    }
}
