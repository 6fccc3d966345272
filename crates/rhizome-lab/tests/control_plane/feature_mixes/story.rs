//! One history: a calm start, a rush with its fault, and a calm end.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rhizome_mesh::{Roster, Time};

use super::chain::{Host, Signed};
use super::checks::Watch;
use super::plot::{Fault, Leaders, NEWCOMER, NODES, OUTSIDER, Outsider, Plot, SENTRIES, STAKED};
use super::{Breach, Judged};
use crate::net::{Net, address};
use crate::pins::link;
use crate::store::Store;

const RUSH_SLOT_MS: u64 = 20;
const CALM_SLOT_MS: u64 = 500;
/// All are healthy within this time of a fault's end.
const RECOVERS_WITHIN_MS: u64 = 90_000;

pub struct Story {
    pub plot: Plot,
    pub net: Net,
    /// The roster that admits the newcomer.
    pub later: Arc<Roster>,
    pub hosts: Vec<Host>,
    /// The slot that the consensus has reached.
    pub slot: u64,
    pub blocks: BTreeMap<u64, Signed>,
    /// The leaders that have yet to ask for receipts, and their heights.
    pub unconfirmed: Vec<(usize, u64)>,
    pub away: BTreeSet<usize>,
    pub watch: Watch,
    is_logged: bool,
}

impl Story {
    pub fn new(plot: Plot, is_logged: bool) -> Story {
        let mut net =
            Net::new(NODES, plot.roster(false)).keeping_young_blocks().with_seed(plot.seed);
        for (index, node) in net.nodes.iter_mut().enumerate() {
            (node.store, node.gives_word) = (Some(Store::default()), false);
            if plot.has_short_keepers && index < 3 {
                node.config.retain_seconds = Some(0);
            }
        }
        if plot.outsider == Outsider::Open {
            SENTRIES.iter().for_each(|&seed| net.nodes[seed].config.openness.followers = Some(2));
            net.nodes[OUTSIDER].config.openness.bootstrap = Some(SENTRIES.map(address).into());
        } else {
            SENTRIES.iter().for_each(|&sentry| link(&mut net, OUTSIDER, sentry));
        }
        let (later, hosts) = (Arc::new(plot.roster(true)), vec![Host::default(); NODES]);
        let (slot, blocks, unconfirmed, away, watch) = Default::default();
        Story { plot, net, later, hosts, slot, blocks, unconfirmed, away, watch, is_logged }
    }

    pub fn play(&mut self) -> Judged {
        self.log(format_args!("{}", self.plot));
        (0..NODES).for_each(|node| self.start(node));
        self.pass(15_000)?;
        self.advance(10, CALM_SLOT_MS)?;
        self.await_health()?;
        if self.plot.fault == Fault::Replace {
            self.advance(self.plot.rush, RUSH_SLOT_MS)?;
            for node in STAKED {
                self.await_health()?;
                self.check_copies()?;
                self.log(format_args!("{node} gets an empty disk"));
                self.net.wipe(node);
                self.watch.forget(node);
                self.start(node);
                self.pass(CALM_SLOT_MS)?;
            }
        } else {
            // One staked node is all that a quorum can spare.
            let mut dice = Xoshiro256PlusPlus::seed_from_u64(!self.plot.seed);
            let staked = STAKED.skip(usize::from(self.plot.leaders == Leaders::Sole));
            let victims = [staked.choose(&mut dice).expect("a node"), NEWCOMER, OUTSIDER];
            victims.iter().for_each(|&node| self.set_away(node, true));
            self.advance(self.plot.rush, RUSH_SLOT_MS)?;
            self.pass(5000)?;
            victims.iter().for_each(|&node| self.set_away(node, false));
        }
        self.await_health()?;
        self.check_copies()?;
        self.await_young_blocks()?;
        let before = self.blocks.len();
        self.advance(8, CALM_SLOT_MS)?;
        let settled = self.blocks.values().skip(before).filter(|block| block.settled_at.is_some());
        self.demand(settled.count() >= 5, Breach::Stall, || "the chain takes too few blocks".into())
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.net.nodes[node].mesh.is_some() && !self.net.nodes[node].is_paused
    }

    pub fn demand(&self, holds: bool, breach: Breach, details: impl FnOnce() -> String) -> Judged {
        if holds { Ok(()) } else { Err((breach, format!("{} at {}", details(), self.clock()))) }
    }

    fn set_away(&mut self, node: usize, is_away: bool) {
        self.log(format_args!("{node} is {}", if is_away { "away" } else { "back" }));
        if is_away {
            self.away.insert(node);
        } else {
            self.away.remove(&node);
        }
        match self.plot.fault {
            Fault::Pause => self.net.nodes[node].is_paused = is_away,
            Fault::Cut => self.net.nodes[node].side = if is_away { 1 + node as u8 } else { 0 },
            Fault::Stop | Fault::Replace if is_away => self.net.stop(node),
            Fault::Stop | Fault::Replace => self.start(node),
        }
    }

    fn advance(&mut self, slots: u64, slot_ms: u64) -> Judged {
        (0..slots).try_for_each(|_| {
            self.produce(200);
            self.pass(slot_ms)
        })
    }

    fn pass(&mut self, ms: u64) -> Judged {
        (0..ms / RUSH_SLOT_MS).try_for_each(|_| {
            self.net.run(RUSH_SLOT_MS);
            self.run_hosts();
            self.check()
        })
    }

    /// Lets a calm chain go on until no node is `amiss`.
    fn await_all(&mut self, amiss: impl Fn(&Story, usize) -> Option<String>) -> Judged {
        let first = |story: &Story| (0..NODES).find_map(|node| amiss(story, node));
        for _ in 0..RECOVERS_WITHIN_MS / CALM_SLOT_MS {
            self.advance(1, CALM_SLOT_MS)?;
            if first(self).is_none() {
                break;
            }
        }
        first(self).map_or(Ok(()), |why| self.demand(false, Breach::Stall, || why))
    }

    fn await_health(&mut self) -> Judged {
        self.await_all(|story, node| Some(format!("{node}: {}", story.ailment(node)?)))?;
        self.log(format_args!("all are healthy"));
        Ok(())
    }

    fn await_young_blocks(&mut self) -> Judged {
        self.await_all(|story, node| Some(format!("{node} lacks {}", story.owed(node).next()?)))
    }

    fn clock(&self) -> String {
        format!("{:.1} s, slot {}", (self.net.now - Time::ZERO).as_secs_f64(), self.slot)
    }

    fn log(&self, what: fmt::Arguments<'_>) {
        if self.is_logged {
            let held = Vec::from_iter(self.net.nodes.iter().map(|node| node.disk.blocks.len()));
            println!("{}: {what}; the disks have {held:?}", self.clock());
        }
    }
}
