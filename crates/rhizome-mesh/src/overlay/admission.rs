//! Who gets a slot when a link comes up, and who makes way.

use std::time::Duration;

use rhizome_link::{CloseReason, PeerId, Time};

use super::neighbours::Neighbour;
use super::{MAX_NEIGHBOURS, Note, Overlay, PLENTY, Request, Role};

/// How long to leave alone a peer that had no room for us.
const AVOID_FULL: Duration = Duration::from_secs(5);
/// How long to leave alone a peer that answered a probe but not a dial.
const AVOID_SILENT: Duration = Duration::from_secs(30);

impl Overlay {
    pub(super) fn handle_up(&mut self, now: Time, peer: PeerId, greeting: Option<u8>) {
        self.search.forget(peer);
        self.lost.forget(peer);
        if !self.pool.get_mut(peer).is_some_and(|standing| standing.sessions.take(now)) {
            self.pool.avoid(peer, now + AVOID_FULL);
            return self.dismiss(now, peer);
        }
        if let Some(neighbour) = self.neighbours.get_mut(peer) {
            neighbour.worth = 0.0;
            return self.neighbours.rejoin(peer);
        }
        // When dials crossed, theirs may be the one that came up. We wanted the peer all the same.
        let role = match self.end_dial(peer) {
            Some(role) => self.seat_own(now, role).then_some(role),
            None => self.seat_caller(now, peer, Request::parse(greeting.unwrap_or_default())),
        };
        match role {
            Some(role) => self.neighbours.add(now, peer, role),
            None => self.endpoint.close(now, peer),
        }
    }

    pub(super) fn handle_down(&mut self, now: Time, peer: PeerId, reason: CloseReason) {
        match reason {
            CloseReason::Replaced => {}
            CloseReason::TimedOut => {
                if let Some(neighbour) = self.neighbours.remove(peer) {
                    self.lost.add(now, peer, neighbour.role == Role::Pick);
                    self.search.start_by(now + super::lost::HEAD_START);
                }
            }
            CloseReason::Closed => {
                self.neighbours.remove(peer);
                self.pool.avoid(peer, now + AVOID_FULL);
                self.search.start_by(now);
            }
        }
    }

    pub(super) fn handle_refusal(&mut self, now: Time, peer: PeerId, reason: CloseReason) {
        self.end_dial(peer);
        let wait = if reason == CloseReason::TimedOut { AVOID_SILENT } else { AVOID_FULL };
        self.pool.avoid(peer, now + wait);
    }

    /// Whether we would grant a [`Request::Vacancy`].
    pub(super) fn is_open(&self) -> bool {
        self.committed() < MAX_NEIGHBOURS && self.neighbours.incoming() < self.tuning.most_incoming
    }

    /// Finds a slot for a peer that we dialled.
    fn seat_own(&mut self, now: Time, role: Role) -> bool {
        self.search.succeeded();
        if role == Role::Pick && self.neighbours.count(Role::Pick) >= self.picks {
            // A lost pick is back, so its stand-in goes.
            let newest = self.neighbours.iter().rfind(|it| it.role == Role::Pick).map(|it| it.peer);
            newest.into_iter().for_each(|stand_in| self.dismiss(now, stand_in));
        }
        if self.neighbours.len() == MAX_NEIGHBOURS && (role == Role::Pick || self.starved) {
            let reluctance = |neighbour: &Neighbour| {
                let note = self.note_of(neighbour.peer);
                let may_feed_us = self.starved && !note.starved;
                (may_feed_us, neighbour.role == Role::Picker, usize::from(note.degree) <= PLENTY)
            };
            let others = || self.neighbours.iter().filter(|it| it.role != Role::Pick);
            let least = others().map(reluctance).min();
            let victim = least_worth(others().filter(|it| Some(reluctance(it)) == least));
            victim.into_iter().for_each(|victim| self.dismiss(now, victim));
        }
        self.neighbours.len() < MAX_NEIGHBOURS
    }

    /// Finds a slot for a peer that dialled us.
    fn seat_caller(&mut self, now: Time, peer: PeerId, request: Request) -> Option<Role> {
        let standing = self.pool.get(peer)?;
        let shunned = now < standing.shunned_until && !self.is_desperate();
        if shunned || !(standing.in_circle || self.search.is_lonely(now)) {
            return None;
        }
        let most_pickers = 2 * self.tuning.random_picks.ceil() as usize;
        let role = match request {
            Request::Vacancy => return self.is_open().then_some(Role::Guest),
            Request::Pick if !standing.may_pick_us => return self.is_open().then_some(Role::Guest),
            Request::Pick if self.neighbours.count(Role::Picker) >= most_pickers => return None,
            Request::Pick => Role::Picker,
            Request::Needy => Role::Guest,
        };
        let room =
            self.taken() < MAX_NEIGHBOURS && self.neighbours.incoming() < self.tuning.most_incoming;
        (room || self.evict_for(now, peer)).then_some(role)
    }

    /// Anyone can claim to be in need, so evictions are rationed: over all, and ever more tightly
    /// for a caller that keeps asking.
    fn evict_for(&mut self, now: Time, caller: PeerId) -> bool {
        let can_spare = |neighbour: &&Neighbour| {
            neighbour.role == Role::Guest
                && usize::from(self.note_of(neighbour.peer).degree) > PLENTY
        };
        let victim = least_worth(self.neighbours.iter().filter(can_spare));
        let (Some(victim), Some(standing)) = (victim, self.pool.get_mut(caller)) else {
            return false;
        };
        if !standing.deserves_favour(now) || !self.evictions.take(now) {
            return false;
        }
        standing.count_favour(now);
        self.dismiss(now, victim);
        true
    }

    fn note_of(&self, peer: PeerId) -> Note {
        self.endpoint.beacon(peer).map(Note::from).unwrap_or_default()
    }
}

/// Of equals the oldest, which has had its chance to be of use.
fn least_worth<'a>(neighbours: impl Iterator<Item = &'a Neighbour>) -> Option<PeerId> {
    let least = neighbours.min_by(|a, b| a.worth.total_cmp(&b.worth).then(a.since.cmp(&b.since)));
    least.map(|neighbour| neighbour.peer)
}
