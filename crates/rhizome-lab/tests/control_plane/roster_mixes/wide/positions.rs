//! Hosts that give their nodes the position: late, not at all for a while, or a lower one than before.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_mesh::{Positions, Time, WithoutPosition};

use super::Trouble;
use crate::roster_mixes::Seen;
use crate::roster_mixes::drafts::Draft;
use crate::roster_mixes::story::Story;

pub struct Host {
    /// A host that has begun to give positions goes on with that.
    gives: bool,
    /// By so many heights it trails the chain.
    lag: u64,
    stuck_until: Time,
}

impl Story {
    pub(super) fn draw_hosts(&mut self) {
        let lags: &[u64] = if self.has(Trouble::Positions) { &[0, 0, 3, 12, 40] } else { &[0] };
        for node in 0..self.files.len() {
            // A producer whose host trails by more than the horizon would end the chain.
            let most = if self.producers.contains(&node) { 3 } else { u64::MAX };
            let lag = most.min(*lags.choose(&mut self.dice).expect("a lag"));
            self.wide.hosts.push(Host { gives: false, lag, stuck_until: Time::ZERO });
        }
    }

    /// What the host of a running node says now, if anything. Its consensus knows the confirmed blocks and the node's
    /// `newest`. Once the troubles are over, it also passes the heights whose blocks got nowhere.
    pub fn wide_position(&mut self, node: usize, newest: u64) -> Option<u64> {
        let top = self.wide.calm_above.map(|_| self.top());
        let host = &mut self.wide.hosts[node];
        if top.is_none() && self.net.now < host.stuck_until {
            return host.gives.then(|| self.clients[node].position.unwrap_or(0));
        }
        host.gives |= matches!(
            self.net.nodes[node].config.roster.without_position(),
            Some(WithoutPosition::WaitsAsAsked | WithoutPosition::WaitsByDefault)
        );
        let known = self.confirmed.keys().next_back().map_or(newest, |&height| height.max(newest));
        host.gives.then(|| top.unwrap_or(known.saturating_sub(host.lag)))
    }

    pub(super) fn upset_position(&mut self, node: usize) {
        let now = self.net.now;
        let until = now + Duration::from_secs(self.dice.random_range(1..9));
        self.count(Seen::UpsetPositions);
        match self.clients[node].position {
            Some(last) if self.dice.random() => {
                let lower = self.dice.random_range(0..=last);
                self.log(format_args!("the position of {node} falls to {lower}"));
                self.net.report(node, lower);
            }
            None if self.dice.random_bool(0.2) => {
                self.log(format_args!("all hosts give positions, and those that gave none say 0"));
                for host in &mut self.wide.hosts {
                    (host.gives, host.stuck_until) = (true, until);
                }
            }
            _ => {
                self.log(format_args!("the host of {node} is stuck for {:?}", until - now));
                self.wide.hosts[node].stuck_until = until;
            }
        }
    }

    /// Now and then an edit also changes whether the producers are trusted for the position.
    pub fn change_trust(&mut self, draft: &mut Draft) {
        if self.has(Trouble::Positions) && self.dice.random_bool(0.3) {
            draft.positions =
                [Positions::Given, Positions::Trusted].choose(&mut self.dice).copied();
        }
    }
}
