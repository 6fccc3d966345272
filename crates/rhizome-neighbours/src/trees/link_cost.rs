//! A link, as routing sees it.

use rhizome_link::PeerId;
use rhizome_overlay::Roster;
use rhizome_wire::wire::{Advert, STRIPES};

use crate::neighbours::Neighbour;
use crate::score::Scores;
use crate::time::in_ms;

/// The bits that one stripe of an 8 MiB block takes at 30 % loss. Only ratios of prices matter.
const STRIPE_BITS: u32 = 108_000_000 / STRIPES as u32;
/// The microseconds that one stripe takes at 300 Mbit/s, a rate that any neighbour may claim.
const USUAL_STRIPE_TIME: u32 = STRIPE_BITS / 300;
/// What each halving of a neighbour's stake below the mean counts against it, in milliseconds. Nothing shows a
/// withholder up before its first block, and cheap seats are the likeliest to be one.
const HALVED_STAKE_MS: f32 = 60.0;
/// A member with no stake must still be better than a suspect.
const MOST_HALVINGS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct LinkCost {
    /// One way, with the time that a relay takes, in milliseconds.
    pub delay: u16,
    /// The penalty in the neighbour's score, in milliseconds.
    pub penalty: f32,
    /// What counts against the neighbour as a parent: its penalty, and its lack of stake beyond this node's own. So
    /// stripes flow from the rich to the poor, and the poor still relay to each other. Offers do not pass this on.
    pub handicap: f32,
    /// The neighbour's score is so bad that the distances that it offers are not believed.
    pub is_suspect: bool,
    /// See [`Observation::Unproven`](crate::score::Observation::Unproven).
    pub is_unproven: bool,
    /// By how many milliseconds the last block showed that the neighbour understates its distance.
    pub lag: u16,
    /// How many milliseconds longer than at 300 Mbit/s one stripe takes at the path's rate
    /// limit, or 0 if it has none.
    pub narrowness: f32,
    /// The [stripe time](rhizome_wire::wire::Advert::stripe_time) that the neighbour last advertised, in
    /// any forest. With it, the first hops of a new forest are right from the start.
    pub stripe_time: Option<u32>,
    /// The [socket lag](rhizome_wire::wire::Advert::socket_lag) that it last advertised, in any forest.
    pub socket_lag: Option<u8>,
    /// What the neighbour's lack of stake counts against it as a first hop, in milliseconds.
    pub low_stake: f32,
}

impl LinkCost {
    pub fn new(
        old: Option<&LinkCost>,
        neighbour: &Neighbour,
        scores: &Scores,
        hop_ms: f32,
    ) -> LinkCost {
        let measured = (in_ms(neighbour.one_way()) + hop_ms).round() as u16;
        // Every change of a delay runs down the trees, so small ones are ignored.
        let delay = match old {
            Some(old) if old.delay.abs_diff(measured) <= 1 + measured / 16 => old.delay,
            _ => measured.max(1),
        };
        let on_path = stripe_time(neighbour.rates.path_limit.unwrap_or(u64::MAX));
        LinkCost {
            delay,
            stripe_time: old.and_then(|old| old.stripe_time),
            socket_lag: old.and_then(|old| old.socket_lag),
            penalty: scores.penalty(neighbour.id),
            handicap: scores.penalty(neighbour.id),
            is_suspect: scores.is_suspect(neighbour.id),
            is_unproven: scores.is_unproven(neighbour.id),
            lag: scores.lag(neighbour.id),
            narrowness: on_path.saturating_sub(USUAL_STRIPE_TIME) as f32 / 1e3,
            low_stake: 0.0,
        }
    }

    pub fn read_stakes(&mut self, roster: &Roster, me: PeerId, neighbour: PeerId) {
        let [own, other] = [me, neighbour].map(|id| {
            HALVED_STAKE_MS * (-roster.relative_stake(id).log2()).clamp(0.0, MOST_HALVINGS.into())
        });
        (self.low_stake, self.handicap) = (other, self.penalty + (other - own).max(0.0));
    }

    /// What each stripe costs with the neighbour as its first hop. A rate is only a claim, so one above the usual
    /// cannot make a neighbour crowded.
    pub fn first_hop_step_ms(&self, is_crowded: bool) -> f32 {
        let least = if is_crowded { USUAL_STRIPE_TIME } else { 0 };
        step_ms(self.stripe_time.unwrap_or(USUAL_STRIPE_TIME).max(least))
    }

    /// By how much the neighbour must be cheaper for a stripe to move to it.
    pub fn first_hop_margin_ms(&self) -> f32 {
        self.first_hop_step_ms(false).min(step_ms(USUAL_STRIPE_TIME)) / 2.0
    }

    /// This node's distance from the producer through a neighbour that offers `distance`.
    pub fn extend(&self, distance: u16) -> u16 {
        distance.saturating_add(self.delay).saturating_add(self.lag)
    }
}

/// The microseconds that one stripe takes at a rate. The result goes in steps of 25 %, because
/// every change is advertised to every neighbour.
pub(super) fn stripe_time(bits_per_s: u64) -> u32 {
    let exact = STRIPE_BITS as f32 * 1e6 / bits_per_s.max(1) as f32;
    let steps = (exact / USUAL_STRIPE_TIME as f32).log(1.25).round() as i32;
    (USUAL_STRIPE_TIME as f32 * 1.25f32.powi(steps)) as u32
}

/// The rate at which a node with this [strain](crate::strain) says that it relays. Each unit of strain above 1 adds a
/// usual stripe's time, since a wide line is no help to a slow core.
pub(super) fn strained(bits_per_s: u64, strain: f32) -> u64 {
    let added_s = f64::from(strain - 1.0) * f64::from(USUAL_STRIPE_TIME) / 1e6;
    let slowdown = 1.0 + added_s * bits_per_s as f64 / f64::from(STRIPE_BITS);
    (bits_per_s as f64 / slowdown) as u64
}

/// What one more stripe from or to a neighbour costs, in milliseconds: twice its time on that
/// neighbour's uplink.
pub(super) fn step_ms(stripe_time: u32) -> f32 {
    stripe_time as f32 / 1e3 * 2.0
}

/// Restates an advert at no more than this node's own rate, or else the usual one. A false rate would draw stripes
/// like a false distance. So a wider line counts only as less load, and what a claim to be idle wins is bounded.
pub(super) fn discount_rate(advert: &mut Advert, own_bits_per_s: u64) {
    let least = stripe_time(own_bits_per_s).min(USUAL_STRIPE_TIME);
    if advert.stripe_time < least {
        let share = advert.stripe_time as f32 / least as f32;
        advert.load = (f32::from(advert.load) * share).round() as _;
        advert.stripe_time = least;
    }
}
