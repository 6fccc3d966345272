//! The neighbours and the line, as the multicast's owner sees them.

use rhizome_link::{PeerId, Time};
use rhizome_overlay::Roster;

use crate::neighbourhood::Neighbourhood;
use crate::neighbours::Neighbours;

/// Who the neighbours are, and what the node can do just now.
#[derive(Clone, Copy)]
pub struct Around<'a> {
    pub me: PeerId,
    pub neighbours: &'a Neighbours,
    all: &'a Neighbourhood,
}

impl<'a> Around<'a> {
    pub(crate) fn new(all: &'a Neighbourhood) -> Self {
        Around { me: all.me, neighbours: &all.neighbours, all }
    }

    pub fn is_cut_off(self, peer: PeerId) -> bool {
        self.all.scores.is_cut_off(peer)
    }

    pub fn cut_off_members(self, roster: &Roster) -> Vec<PeerId> {
        self.all.scores.cut_off_members(roster)
    }

    /// The rate in bit/s at which the node sends.
    pub fn uplink_rate(self) -> u64 {
        self.all.congestion.uplink_rate()
    }

    /// How many times faster than [`uplink_rate`](Self::uplink_rate) blocks should be let go. On a fast line a block is
    /// briefer than a sample, so only a flow that keeps up with the limit can test it.
    pub fn haste(self) -> f64 {
        let step = self.all.congestion.pacing_rate() as f64 / self.uplink_rate().max(1) as f64;
        if self.all.flow_cores.is_some() { step.clamp(1.0, 1.5) } else { 1.0 }
    }

    /// The best guess at the rate at which it can receive.
    pub fn downlink_rate(self) -> u64 {
        self.all.congestion.downlink_rate()
    }

    /// The most that it lets arrive, if its downlink or its CPU has shown a limit or it has a ceiling.
    pub fn downlink_limit(self) -> Option<u64> {
        self.all.congestion.downlink_limit()
    }

    /// Whether the node is short of CPU.
    pub fn is_starved(self, now: Time) -> bool {
        self.all.congestion.is_starved(now)
    }

    /// Whether its timers or its pieces wait for a core, so that work on old blocks would delay a live one.
    pub fn is_crowded(self, now: Time) -> bool {
        self.is_starved(now) || self.all.strain.lags()
    }

    /// See [`Neighbourhood::takes_strides`].
    pub fn takes_strides(self) -> bool {
        self.all.takes_strides()
    }

    /// Whether it waits far longer for its cores than its neighbours do.
    pub fn is_slow(self) -> bool {
        self.all.strain.is_slow()
    }
}
