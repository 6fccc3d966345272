//! Settings that change, and what an operator sees.

use std::collections::BTreeSet;
use std::sync::Arc;

use rhizome_link::{Addresses, Dropped, Lines, PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::report::{Counters, PeerStatus, in_mbit};
use rhizome_overlay::{Overlay, Pin, PublicKey, Roster};
use rhizome_trace::Recorder;
use rhizome_wire::names::Height;
use rhizome_wire::spans::Spans;

use super::Mesh;
use crate::config::{Config, ConfigError};
use crate::report::{NotReady, Status};
use crate::table::retention;
use crate::word::polls::Holdings;

impl<B: Backend> Mesh<B> {
    /// Lets a peer that was cut off come back.
    pub fn lift_cut_off(&mut self, key: PublicKey) {
        self.multicast.lift_cut_off(&key);
    }

    /// The settings in force.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The roster in force.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.config.roster
    }

    /// Says where a [contact](Config::contacts) with host names is now, its IP addresses included. Links that
    /// are up stay as they are.
    pub fn set_addresses(&mut self, peer: PeerId, addresses: Addresses) {
        if peer == self.multicast.around().me && self.config.advertise.is_some() {
            self.set_own_addresses(addresses);
        } else {
            self.multicast.set_addresses(peer, addresses);
        }
    }

    /// The contacts with host names that have left a probe or a direct request unanswered for a second.
    /// Look their names up again.
    pub fn take_silent(&mut self, now: Time) -> Vec<PeerId> {
        self.multicast.take_silent(now)
    }

    /// Names those of the node's listed addresses that its host has. Requests try each as their source.
    pub fn set_lines(&mut self, lines: Lines) {
        self.multicast.set_lines(lines);
    }

    /// Says that the socket can send a run in one piece. Each link tests that before it allows it.
    pub fn enable_offload(&mut self) {
        self.multicast.enable_offload();
    }

    /// Says whether the driver gives all jobs to workers that have cores of their own. Jobs that verify pieces are
    /// then longer, and more of them run at once.
    pub fn set_heavy_load(&mut self, is_heavy: bool) {
        self.multicast.set_heavy_load(is_heavy);
    }

    /// Gives the node's cores while block after block passes at a high rate, and `None` otherwise. A relay then
    /// verifies its parents' pieces side by side, and a producer has more blocks on their way.
    pub fn set_flow(&mut self, cores: Option<usize>) {
        self.multicast.set_flow(cores);
    }

    /// Says how many bytes are free where the host stores blocks, after each write of one. Young blocks below the window
    /// leave some of them free, and give way to a shortage once it has lasted for a minute.
    pub fn set_free_disk(&mut self, bytes: u64) {
        self.table.set_free_disk(bytes);
    }

    /// The same for the number of files that the disk can still take.
    pub fn set_free_files(&mut self, files: u64) {
        self.table.set_free_files(files);
    }

    /// Says that a write of a block has found no room. If that goes on although the disk has some, it is taken for a quota.
    pub fn handle_disk_full(&mut self) {
        self.table.handle_disk_full();
    }

    /// The limit that has pushed a young block out within the last [`retain_for`](crate::Config::retain_for), if any.
    pub fn young_limit(&self) -> Option<crate::YoungLimit> {
        self.table.young_limit()
    }

    /// Starts to look out for another process with this node's key. `process` is random and new at every start.
    pub fn watch_for_twins(&mut self, process: [u8; 8]) {
        self.multicast.watch_for_twins(process);
    }

    /// How many datagrams were dropped for this reason, on links or outside them.
    pub fn dropped(&self, reason: Dropped) -> u64 {
        self.multicast.dropped(reason)
    }

    /// Changes to another roster of the same network. Links, trees and blocks that the change does
    /// not concern go on undisturbed, and cut-offs and penalties stay with their keys.
    ///
    /// Returns how many of the blocks that this node knows the new roster disowns. Those are no
    /// longer offered to neighbours, and those that are not delivered yet are dropped.
    pub fn set_roster(&mut self, now: Time, next: &Roster) -> Result<usize, ConfigError> {
        self.set_peers(now, next, self.config.pins.clone())
    }

    /// Like [`set_roster`](Self::set_roster), and replaces the pins in the same step.
    pub fn set_peers(
        &mut self,
        now: Time,
        next: &Roster,
        pins: Vec<Pin>,
    ) -> Result<usize, ConfigError> {
        Ok(self.succeed(now, self.config.succeeded_by(next, pins)?))
    }

    /// The quick part of [`set_peers`](Self::set_peers). Another thread may have made the `config` by
    /// [`Config::succeeded_by`] and [`Config::prepared`], but only from the one that is still in force.
    pub fn succeed(&mut self, now: Time, config: Config) -> usize {
        let old = std::mem::replace(&mut self.config, config).roster;
        self.multicast.set_peers(now, self.config.settings());
        self.follow_multicast(now);
        self.inventories.handle_roster(&self.config);
        self.view.handle_roster(&old, &self.config.roster);
        self.follow_moves(now);
        let disowned = self.apply_roster(now);
        if self.epochs.status().is_some_and(|epoch| epoch.is_changing) {
            self.polls.renew(now);
            self.send_polls(now);
        }
        disowned
    }

    /// What [`set_peers`](Self::set_peers) would return, with the settings that it would lead to.
    pub fn try_peers(&self, next: &Roster, pins: Vec<Pin>) -> Result<(Config, usize), ConfigError> {
        let config = self.config.succeeded_by(next, pins)?;
        let disowned = self.disowned_by(&config.roster);
        Ok((config, disowned))
    }

    /// How many of the blocks that this node knows a roster would disown.
    pub fn disowned_by(&self, next: &Roster) -> usize {
        self.table.newest_first().filter(|entry| !entry.header.fields().fits(next)).count()
    }

    /// Stops [defending](crate::Recovered::defended) any block.
    pub fn end_defence(&mut self) {
        self.polls.defended.clear();
    }

    /// The heights that the node still [defends](crate::Recovered::defended).
    pub fn defended(&self) -> &BTreeSet<Height> {
        &self.polls.defended
    }

    /// The heights that a third of the witnesses have pruned or disowned, by their latest answers.
    pub fn given_up(&self) -> Spans {
        self.polls.given_up()
    }

    /// Shows the components the roster, and counts the blocks that it disowns.
    pub(super) fn apply_roster(&mut self, now: Time) -> usize {
        self.strangers.handle_roster();
        self.bulletins.handle_roster(&self.config.roster);
        let disowned = self.table.set_roster(now, &self.config.roster, &mut self.multicast);
        self.gate.handle_roster(&self.table);
        self.requests.renew(Height::ZERO..=Height::MAX, &self.table, &self.inventories);
        self.producer.handle_roster(&self.table);
        let next_height = Holdings { table: &self.table, gate: &self.gate }.next_height();
        self.epochs.handle_roster(now, &self.config.roster, next_height);
        self.polls.handle_roster(
            now,
            (&self.config, self.multicast.around()),
            self.epochs.office(),
            &Holdings { table: &self.table, gate: &self.gate },
        );
        self.reconsider_headers(now);
        self.follow_table(now);
        disowned
    }

    /// Whether the node has caught up as far as it can, and has delivered each block of its own that is on its way.
    /// Unlike [`readiness`](Self::readiness), this stays true while the node is cut off.
    pub fn has_own_blocks(&self, now: Time) -> Result<(), NotReady> {
        if !self.has_caught_up() {
            match self.readiness(now) {
                // A producer may be allowed to sign without a majority, and can then learn only what its neighbours have.
                Err(
                    NotReady::OutOfTouch { .. }
                    | NotReady::AmongEmpty
                    | NotReady::NoEpoch
                    | NotReady::NoNeighbours,
                ) => self.synced(now)?,
                readiness => readiness?,
            }
        }
        let me = self.config.identity.key();
        let coming = self.table.working().filter(|entry| {
            !entry.is_delivered
                && entry.header.fields().producer == me
                && self.is_coming(now, entry.header.height())
        });
        match coming.count() {
            0 => Ok(()),
            missing => Err(NotReady::CatchingUp { missing }),
        }
    }

    /// The node at a glance.
    pub fn status(&self) -> Status {
        Status {
            neighbours: self.multicast.neighbours().len(),
            newest_known: self.table.newest(),
            position: self.table.position().get(),
            is_crowded: retention::Room::of(&self.table).is_crowded(&self.table),
            missing: self.table.working().filter(|entry| !entry.is_held()).count(),
            in_memory: self.multicast.transfers().len(),
            uplink_mbit: in_mbit(self.multicast.around().uplink_rate()),
            downlink_mbit: self.multicast.around().downlink_limit().map(in_mbit),
        }
    }

    /// Each neighbour.
    pub fn peers(&self) -> Vec<PeerStatus> {
        self.multicast.peers()
    }

    /// The flight recorder.
    pub fn recorder(&self) -> &Recorder {
        self.multicast.recorder()
    }

    /// Totals since the start.
    pub fn counters(&self) -> &Counters {
        self.multicast.counters()
    }

    /// The layer below, for its counters.
    pub fn overlay(&self) -> &Overlay {
        self.multicast.overlay()
    }
}
