//! Who pays for a query that is passed on to the whole mesh.
//!
//! The member that signed the query pays, from a token bucket. The member signs the time by its own
//! clock too, so a query that is replayed later is free and goes nowhere, as with the timestamps of
//! WireGuard's handshake. Clocks are never compared between nodes.
//!
//! Invariant: each signature that is checked is charged to its signer or to the link, or it is false
//! and ends the link.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{Budget, PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::{Slot, Slots};
use rhizome_wire::names::BlockName;
use rhizome_wire::wire::{Flood, Query};

use super::{Forged, GIVE_UP_AFTER};
use rhizome_multicast::settings::Settings;

/// How many queries a member may have passed on to the whole mesh in a second.
const FLOODS_PER_SECOND: u32 = 4;
/// How many flooded queries a member may start at once, after a pause.
pub(super) const FLOOD_BURST: u32 = 16;
/// How many signatures of members that have used up their budgets are checked for a link in a second.
const CHECKS_PER_SECOND: u32 = 64;
/// How long a reading of a member's clock is kept, so that a clock that was set back is accepted again.
const READING_KEPT_FOR: Duration = Duration::from_secs(60);
/// No neighbour can move this node's clock so far that it would stop.
const LATEST_MS: u64 = 1 << 62;

/// What a clock showed at a time.
#[derive(Clone, Copy, Default)]
struct Reading {
    ms: u64,
    at: Time,
}

impl Reading {
    fn ms_at(self, now: Time) -> u64 {
        self.ms.saturating_add((now - self.at).as_millis() as u64)
    }
}

/// What becomes of a neighbour's flooded query.
pub(super) enum Charge {
    PassOn(Flood),
    /// The asker is unknown, or has used up its budget.
    Unpaid,
    /// The query is a replay, or the asker has restarted with a clock that is behind this time.
    Stale {
        expected_ms: u64,
    },
}

#[derive(Default)]
pub(super) struct Floods {
    own_clock: Reading,
    /// What the neighbours' budgets for this node allow, by its own count.
    own_budget: Option<Budget>,
    /// The most advanced reading of each asker's clock.
    clocks: BTreeMap<PeerId, Reading>,
    /// The budget of each member, and under `None` that of this node's followers.
    budgets: BTreeMap<Option<PeerId>, Budget>,
    checks: Slots<Budget>,
}

impl Floods {
    pub fn join(&mut self, slot: Slot) {
        self.checks.insert(slot, Budget::per_second(CHECKS_PER_SECOND, CHECKS_PER_SECOND));
    }

    /// Moves this node's clock on, and never back: the others would take its queries for replays.
    pub fn advance_clock(&mut self, now: Time, ms: u64) {
        if (self.own_clock.ms_at(now) + 1..LATEST_MS).contains(&ms) {
            self.own_clock = Reading { ms, at: now };
        }
    }

    /// Signs a query of this node's own, if the neighbours would pass it on. A block's first query may
    /// use up the budget, its second all but one token, and a later one only half of it.
    pub fn sign<B: Backend>(
        &mut self,
        now: Time,
        config: &Settings,
        name: BlockName,
        earlier: u32,
    ) -> Option<Flood> {
        let (rate, burst) = ration(config.roster.find(&config.identity.key()));
        let budget = self.own_budget.get_or_insert(Budget::per_second(rate, burst));
        let (mut rest, reserve) = (*budget, if earlier < 2 { earlier } else { burst / 2 });
        let is_paid = (0..=reserve).all(|_| rest.take(now)) && budget.take(now);
        if !is_paid {
            return None;
        }
        let asked_ms = self.own_clock.ms_at(now);
        let digest = Query::digest(&config.roster.network_id(), name, asked_ms);
        let signature = B::sign(config.identity.signing_key(), &digest);
        Some(Flood { asker: config.identity.key(), asked_ms, signature })
    }

    /// Charges a neighbour's flooded query.
    pub fn charge<B: Backend>(
        &mut self,
        now: Time,
        config: &Settings,
        slot: Slot,
        (name, flood): (BlockName, Flood),
    ) -> Result<Charge, Forged> {
        let member = config.roster.find(&flood.asker);
        let is_pinned = config.pins.iter().any(|pin| pin.key == flood.asker);
        // The sender may hold another roster.
        let asker = config.roster.id(&flood.asker).filter(|_| member.is_some() || is_pinned);
        let Some(asker) = asker else { return Ok(Charge::Unpaid) };
        let clock = self.clocks.get(&asker).filter(|reading| now - reading.at < READING_KEPT_FOR);
        let expected_ms = clock.map_or(0, |reading| reading.ms_at(now));
        let age_ms = expected_ms.saturating_sub(flood.asked_ms);
        if Duration::from_millis(age_ms) > GIVE_UP_AFTER {
            return Ok(Charge::Stale { expected_ms });
        }

        let (rate, burst) = ration(member);
        let mut budget =
            self.budgets.get(&member).copied().unwrap_or(Budget::per_second(rate, burst));
        let is_paid = budget.take(now);
        // An unpaid query is checked too, because its time may show those that used up the budget as stale.
        if !is_paid && !self.checks.get_mut(slot).is_some_and(|checks| checks.take(now)) {
            return Ok(Charge::Unpaid);
        }
        let digest = Query::digest(&config.roster.network_id(), name, flood.asked_ms);
        if !B::is_signed(&flood.asker, &digest, &flood.signature) {
            return Err(Forged);
        }
        self.budgets.insert(member, budget);
        if age_ms == 0 {
            self.clocks.insert(asker, Reading { ms: flood.asked_ms, at: now });
        }
        let pass_on =
            || if member.is_some() { Some(flood) } else { self.sign::<B>(now, config, name, 0) };
        Ok(is_paid.then(pass_on).flatten().map_or(Charge::Unpaid, Charge::PassOn))
    }
}

/// An asker's floods in a second, and at once. The mesh does not know a follower's key, so whoever pins one asks
/// in its own name. All its followers together may use a quarter of its rate, and all but a quarter of its burst.
fn ration(member: Option<PeerId>) -> (u32, u32) {
    match member {
        Some(_) => (FLOODS_PER_SECOND, FLOOD_BURST),
        None => (FLOODS_PER_SECOND / 4, FLOOD_BURST - FLOOD_BURST / 4),
    }
}
