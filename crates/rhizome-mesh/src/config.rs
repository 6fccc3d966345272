//! What a mesh is told when it starts.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::overlay::OverlayTuning;
use crate::{Identity, Roster};

/// A node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its keys.
    pub identity: Identity,
    /// Everyone in the network, this node included.
    pub roster: Arc<Roster>,
    /// The most it may send.
    pub uplink_mbit: u32,
    /// The most it can receive.
    pub downlink_mbit: u32,
    /// How many of the newest blocks it keeps, and fetches if it missed them.
    pub retain_blocks: usize,
    /// How many neighbours must have told it their heights before it signs or calls itself ready.
    pub publish_quorum: usize,
    /// How many other nodes must have stored a block before it is [confirmed](crate::Mesh::confirm).
    pub publish_copies: usize,
    /// Numbers that only the lab has reason to change.
    pub tuning: Tuning,
}

/// Why a mesh cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    /// The node is not a member.
    #[error("this node's key is not in the roster")]
    NotInRoster,
    /// A setting that must be positive is not.
    #[error("{0} must be at least 1")]
    Zero(&'static str),
}

/// The protocol's free parameters. Times are in milliseconds. The defaults come from the sweeps
/// in `journal/tuning.md`, which `scripts/sweep.py` repeats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How neighbours are chosen.
    pub overlay: OverlayTuning,
    /// For how many of the next producers routes are kept ready.
    pub warm_producers: usize,
    /// Whether lanes are offered ahead of data at all. If not, everything is pulled.
    pub offers: bool,
    /// What a relay adds to a route, beyond the link's delay.
    pub hop_ms: f32,
    /// What each lane that a neighbour already has counts against it as the root of another.
    pub root_step_ms: f32,
    /// The most lanes that the producer likes to hand to one neighbour.
    pub root_lanes: usize,
    /// What each lane already taken from a neighbour counts against taking another from it.
    pub spread_ms: f32,
    /// How much a millisecond of a neighbour's uplink counts against a millisecond of delay.
    pub price_gain: f32,
    /// With this many orders of large subtrees, a relay delays each by one lane's time.
    pub trunk_room: f32,
    /// Delay counts for the number of nodes that suffer it, to this power.
    pub size_power: f32,
    /// Routes longer than this share of the horizon count extra, by the square of the excess.
    pub knee: f32,
    /// The excess at which a further millisecond counts double.
    pub knee_scale_ms: f32,
    /// A route that is better by one lane's price is taken once in this many reviews.
    pub reluctance: f32,
    /// How much longer than the direct delay from a far producer a route is believed to be, at least.
    pub detour_ms: f32,
    /// The same for all but the best quarter of one neighbour's routes.
    pub usual_detour_ms: f32,
    /// The same for a route through a neighbour that has yet to serve a block.
    pub trial_detour_ms: f32,
    /// Bursts aim to arrive within this share of the horizon, which is that of the very last node.
    pub horizon_share: f32,
    /// How long a new neighbour may go without a standing order in either direction.
    pub idle_ms: f32,

    /// The margin, in standard deviations, when there is no time to make up a shortfall.
    pub margin_urgent: f32,
    /// What is added to that for each 100 ms that the repair would take.
    pub margin_far: f32,
    /// What is added to the margin for an order that 255 nodes depend on. Few orders are such.
    pub margin_trunk: f32,
    /// The same for the producer, whose uplink sets the pace for everyone.
    pub margin_root: f32,
    /// The margin while the sender lacks full rank and will send again anyway.
    pub margin_partial: f32,
    /// The accepted chance that all copies of a manifest are lost, at no margin.
    pub manifest_risk: f32,
    /// How many rounds of repair must fit in the time left for a burst to count as relaxed.
    pub repair_rounds: f32,
    /// How far each generation is put behind the one before in a send queue.
    pub generation_step_ms: f32,
    /// How far a pulled generation is put back for each neighbour that has been sent it.
    pub copy_ms: f32,
    /// How far forward in a send queue the last pieces of a generation go.
    pub top_up_ms: f32,
    /// How far back a neighbour goes that seems to pass nothing on.
    pub dead_end_ms: f32,
    /// Whether a relay mixes before it has decoded.
    pub recode_early: bool,
    /// Whether it passes on the first checked pieces of a burst that is still arriving.
    pub cut_through: bool,
    /// Whether shortfalls are reported and made up at once.
    pub feedback: bool,

    /// How often neighbours hear a node's ranks while a block is live.
    pub status_ms: f32,
    /// How late a generation may be before it is ordered elsewhere.
    pub patience_ms: f32,
    /// The same, if its supplier has finished nothing and has no excuse.
    pub suspect_patience_ms: f32,
    /// How much longer a supplier that has delivered before may keep a generation in its queue.
    pub queue_patience_ms: f32,
    /// The share of that patience that a node has if many others depend on it.
    pub trunk_patience: f32,
    /// After this long without a packet while a block is live, a link is taken to be out.
    pub silence_ms: f32,
    /// From this long after the producer should have finished, new orders add to the old ones.
    pub hedge_after_ms: f32,
    /// How long after its publication a block should be whole, at the very latest.
    pub deadline_ms: f32,
    /// Under outages, how many more orders for a generation must always fit before the deadline.
    pub tries: f32,
    /// How long a supplier that lacks the last pieces itself is waited for.
    pub top_up_wait_ms: f32,
    /// How long pieces that nobody waits for may sit unchecked, to share a check with others.
    pub lazy_check_ms: f32,
    /// How long after a piece the socket and the timers are left alone, to be served together.
    pub gather_ms: f32,
    /// That stops with the first piece of this many last generations, which have no time to spare.
    pub prompt_generations: usize,
    /// The most unproven pieces of one sender in a check. It cannot be raised above 20.
    pub check_batch: usize,
    /// How many generations the producer's manifests start ahead of its pieces.
    pub manifest_lead: usize,
    /// Whether the producer makes up for lanes that fail with more spares in the others.
    pub reserve: bool,
    /// Spare generations for each source generation, if that is not to follow the loss.
    pub spare_share: Option<f32>,
}

impl Default for Tuning {
    fn default() -> Self {
        Tuning {
            overlay: OverlayTuning::default(),
            warm_producers: 5,
            offers: true,
            hop_ms: 9.0,
            root_step_ms: 20.0,
            root_lanes: 5,
            spread_ms: 3.0,
            price_gain: 2.0,
            trunk_room: 14.0,
            size_power: 0.6,
            knee: 0.5,
            knee_scale_ms: 60.0,
            reluctance: 200.0,
            detour_ms: 45.0,
            usual_detour_ms: 110.0,
            trial_detour_ms: 100.0,
            horizon_share: 0.85,
            idle_ms: 3000.0,
            margin_urgent: 0.4,
            margin_far: 0.55,
            margin_trunk: 1.6,
            margin_root: 0.3,
            margin_partial: -0.8,
            manifest_risk: 0.08,
            repair_rounds: 3.0,
            generation_step_ms: 0.1,
            copy_ms: 150.0,
            top_up_ms: 100.0,
            dead_end_ms: 400.0,
            recode_early: true,
            cut_through: true,
            feedback: true,
            status_ms: 17.0,
            patience_ms: 260.0,
            suspect_patience_ms: 60.0,
            queue_patience_ms: 70.0,
            trunk_patience: 0.5,
            silence_ms: 70.0,
            hedge_after_ms: 150.0,
            deadline_ms: 1250.0,
            tries: 3.0,
            top_up_wait_ms: 70.0,
            lazy_check_ms: 25.0,
            gather_ms: 2.0,
            prompt_generations: 20,
            check_batch: 20,
            manifest_lead: 100,
            reserve: true,
            spare_share: None,
        }
    }
}

/// Milliseconds as a duration; none if negative.
pub(crate) fn ms(ms: f32) -> Duration {
    Duration::from_micros((ms * 1e3) as u64)
}

/// A duration in milliseconds.
pub(crate) fn in_ms(duration: Duration) -> f32 {
    duration.as_secs_f32() * 1e3
}
