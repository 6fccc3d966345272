//! Where the chain is.

use std::sync::Arc;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_overlay::PublicKey;
use rhizome_wire::names::Height;

use super::Mesh;
use crate::event::Event;
use crate::judge::Judge;
use crate::table::retention::Room;

impl<B: Backend> Mesh<B> {
    /// Says that the consensus has reached this height. The position never goes back. Headers
    /// beyond the roster's [horizon](crate::Roster::with_horizon) wait, and no height above it is ever
    /// closed.
    ///
    /// No third of the producers can push blocks out with heights that are not named. A position names
    /// its own height, even if it is lower than the last. Where the producers are trusted, or one has a
    /// term to itself, a rise of up to 64 also names all that it covers.
    ///
    /// A host that does not know yet should say 0. Until it has caught up, the node fetches by what
    /// the producers' hosts have said.
    pub fn set_position(&mut self, now: Time, height: Height) {
        self.set_position_from(now, height, height);
    }

    /// Like [`set_position`](Self::set_position), for a host that reports in batches. It also names each
    /// lower height `from` one on.
    pub fn set_position_from(&mut self, now: Time, from: Height, height: Height) {
        if self.table.set_position_from(from, height) {
            self.reconsider_headers(now);
        }
        self.follow_table(now);
    }

    /// Gives the time of day, by which queries and direct requests are dated. It should not fall across restarts. It need
    /// agree with other nodes' only if the roster has a [clock](crate::Roster::with_clock).
    pub fn handle_clock(&mut self, now: Time, unix_time: Duration) {
        self.searches.handle_clock(now, unix_time);
        self.multicast.handle_clock(unix_time);
        if let Some(clock) = self.config.roster.clock()
            && self.table.tick(Height(clock.position(unix_time)))
        {
            self.reconsider_headers(now);
        }
    }

    /// Sets the judge, which from now on sees every header before the node takes any piece of its block.
    pub fn set_judge(&mut self, judge: Arc<dyn Judge>) {
        self.gate.set_judge(judge);
        self.disputes.has_judge = true;
    }

    /// Names the next few producers, soonest first, so that their trees are ready. The list is a
    /// hint and never a permission. With none, the roster's schedule is followed. The judge is
    /// asked again.
    pub fn expect(&mut self, now: Time, producers: &[PublicKey]) {
        self.multicast.expect(producers);
        self.reconsider_headers(now);
    }

    pub(super) fn review_position(&mut self, now: Time) {
        let table = &mut self.table;
        let config = &self.config;
        let links = &mut self.multicast.links();
        let position = table.position();
        let (newest, lead) = self.polls.newest(position);
        let named = self.bulletins.handle_upkeep::<B>(now, config, (position, newest), links);
        table.save_entered(now);
        self.events.extend(self.bulletins.poll_save(now).map(Event::Bulletins));
        let has_moved = table.enter(named) | table.follow_members(newest, lead);
        table.review_horizon(now);
        if let Some(lowest) = self.polls.lowest_used_below(table.first_height()) {
            table.lowest_witnessed = lowest;
        }
        table.set_in_touch(now, self.inventories.in_touch_since(now));
        while table
            .doubted_leap()
            .is_some_and(|height| self.polls.have_passed_without_leap(height, table.roster()))
        {
            table.dismiss_leap();
        }
        let is_waiting = self.gate.put_off().next().is_some();
        let needs_word =
            newest > table.position().limit() || is_waiting && Room::of(table).is_short(table);
        let witnessed = needs_word.then(|| self.polls.witnessed(newest, table));
        let has_more_places = table.follow_witnesses(witnessed.unwrap_or_default()) && is_waiting;
        if table.trails_witnesses() {
            // Other polls have room only for the heights that "ready" needs.
            self.polls.seek_quorum(now);
        }
        let is_attested = table.attest(self.gate.put_off(), &self.inventories);
        if self.gate.show_inherited(table) || has_moved || has_more_places || is_attested {
            self.reconsider_headers(now);
        }
    }

    /// Asks the judge again about the headers that were put off.
    pub fn reconsider_headers(&mut self, now: Time) {
        let Mesh { gate, table, inventories, .. } = self;
        gate.forget(table.position(), |height| inventories.is_gone(now, height));
        self.gate.reconsider(&self.table);
        while let Some((header, born)) = self.gate.poll_admitted(now, &self.table) {
            self.list(now, header, born);
        }
    }
}
