//! All that a decision about one block may look at.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_trace::Recorder;
use rhizome_wire::wire::{Advertised, STRIPES};

use super::assembly::Assembly;
use super::availability::Availability;
use super::stretch;
use crate::backend::Backend;
use crate::neighbourhood::Neighbourhood;
use crate::neighbours::{Neighbour, Neighbours};
use crate::score::Scores;
use crate::settings::Tuning;
use crate::slot::Slot;
use crate::time::ms;
use crate::trees::{Forest, LONGEST_WAY_MS, Trees, USUAL_TREE_DELAY_MS};

/// A live block should be everywhere by this age, which leaves time to store it.
pub(super) const DEADLINE: Duration = Duration::from_millis(1250);
/// The time that is left should hold this many tries at a generation.
pub(super) const TRIES: f32 = 3.0;
/// Time for a few rounds of feedback, so that the loss of one or two causes no timeout.
pub(super) const SHORT: Duration = Duration::from_millis(60);
/// A node has *news* each time that it completes one in this many of a block's generations.
const NEWS_SHARE: usize = 6;
/// How many feedback frames tell each piece of news. At 30 % loss all are lost once in 120 times.
const FRAMES_PER_NEWS: u32 = 4;
/// On a block that comes slowly, a piece of news has up to so many times fewer frames.
const MOST_STRETCH: f32 = 2.0;
/// The longest period of feedback on an unfinished block.
const SLOWEST_FEEDBACK: Duration = Duration::from_millis(200);
/// A peer from which nothing has come in this many periods of feedback is [out](View::is_out).
const OUT_AFTER_PERIODS: f32 = 3.5;
/// A neighbour on a busy machine may not run for this long, and for so many times the socket lag that it advertises.
const USUAL_STALL: Duration = Duration::from_millis(80);
const LAGS_IN_A_STALL: f32 = 4.0;
/// A node that is no further behind its socket than this has nothing left to read.
const EMPTY_SOCKET_LAG: Duration = Duration::from_millis(2);
/// The most that a shortage of CPU adds to a timeout. Without a bound, the timeouts of a node that waits
/// for a core over half of the time would recede faster than the clock runs.
const MAX_STARVED_DELAY: Duration = Duration::from_secs(3);
/// A node that lacks no more generations than this has only the block's tail to wait for.
pub(super) const TAIL: usize = 8;

/// Under a flow a producer's window holds at least what is taken in so many milliseconds: for signing and saving the next block,
/// a series of checks at each hop, and the feedback. Among near nodes the tree delay alone would leave them idle.
const FLOW_DELAY_MS: f32 = 80.0;

pub(super) struct View<'a, B: Backend> {
    pub now: Time,
    /// What this node has.
    pub block: &'a Assembly<B>,
    /// What the block's peers have.
    pub peers: &'a Availability,
    pub neighbours: &'a Neighbours,
    pub scores: &'a Scores,
    pub trees: &'a Trees,
    /// The trees that the block goes down.
    pub forest: Option<&'a Forest>,
    /// How many members the roster has.
    pub members: usize,
    /// See [`Neighbourhood::spare_bytes`].
    pub spare_bytes: usize,
    /// By how much [`FLOW_DELAY_MS`] widens the window. A generation may wait so long in queues.
    pub flow_queue_ms: f32,
    /// See [`Neighbourhood::stakes`].
    pub stakes: &'a [f32],
    pub tuning: &'a Tuning,
    pub trace: &'a Recorder,
    /// How far the node is behind its socket.
    pub socket_lag: Duration,
    /// See [`Congestion::wander`](crate::congestion::Congestion::wander). It includes `flow_queue_ms`.
    pub wander: Duration,
    /// The node waits far longer for its cores than its neighbours do.
    pub is_slow: bool,
    /// How long pieces have usually waited in the node's socket, in milliseconds.
    pub usual_lag_ms: f32,
}

impl<'a, B: Backend> View<'a, B> {
    pub fn new(
        now: Time,
        block: &'a Assembly<B>,
        peers: &'a Availability,
        around: &'a Neighbourhood,
    ) -> Self {
        let Neighbourhood { neighbours, scores, trees, tuning, trace, .. } = around;
        let forest = trees.forest(block.root());
        let (members, socket_lag) = (around.members, now - around.socket.read_through(now));
        let (mut wander, mut flow_queue_ms) = (around.congestion.wander(), 0.0);
        if let Some(forest) = forest.filter(|_| around.flow_cores.is_some()) {
            flow_queue_ms = (FLOW_DELAY_MS - forest.tree_delay_ms()).max(0.0);
            wander += ms(flow_queue_ms);
        }
        View {
            now,
            block,
            peers,
            neighbours,
            scores,
            trees,
            forest,
            members,
            spare_bytes: around.spare_bytes,
            flow_queue_ms,
            stakes: &around.stakes,
            tuning,
            trace,
            socket_lag,
            wander,
            is_slow: around.strain.is_slow(),
            usual_lag_ms: around.socket.usual_ms(),
        }
    }

    /// The neighbours that take part in the block.
    pub fn peer_links(&self) -> impl Iterator<Item = (Slot, &'a Neighbour)> {
        self.neighbours.iter().filter(|&(slot, _)| self.peers.peers().contains(slot))
    }

    /// How long ago the block was published, if it is live.
    pub fn age(&self) -> Option<Duration> {
        self.block.age(self.now)
    }

    /// How much later than otherwise anything may come, because delays wander or the node is short of
    /// CPU. Its neighbours are taken to wait for a core as long as it does. That does not explain a block
    /// of which nothing at all arrives, whose timeouts would else recede until it is given up.
    pub fn slowdown(&self) -> Duration {
        let is_moving = self.block.stalled_for(self.now) < DEADLINE;
        let starved = (self.block.starved_for() * 2).min(MAX_STARVED_DELAY);
        self.wander + if is_moving { starved } else { Duration::ZERO }
    }

    /// The time between feedback frames to a peer. It follows the news, so a block costs as many frames
    /// however slowly it comes, and one that stands still costs ever fewer.
    ///
    /// Only the tail cannot wait for news: while a peer has the whole block and the deadline can be met,
    /// each frame is another try at the last few generations. Nor can [an idle slow node](Self::is_idle_though_slow).
    pub fn feedback_period(&self) -> Duration {
        let is_at_hand = || self.peers.peers().iter().any(|slot| self.peers.has_enough(slot));
        if (self.is_in_tail() || self.is_idle_though_slow()) && is_at_hand() {
            return ms(self.tuning.feedback_ms);
        }
        let since = self.block.completed_since(self.block.sources().div_ceil(NEWS_SHARE));
        let stretch = stretch::of_periods(self.block, self.now);
        ((self.now - since) / FRAMES_PER_NEWS)
            .mul_f64(stretch.min(MOST_STRETCH).into())
            .min(SLOWEST_FEEDBACK)
            .max(ms(self.tuning.feedback_ms))
    }

    /// Whether a neighbour has gone quiet, when feedback on the block should be streaming from it.
    /// A muted one is out too, since its manifests go unread.
    pub fn is_out(&self, slot: Slot) -> bool {
        let (Some(neighbour), Some(born)) = (self.neighbours.get(slot), self.block.born()) else {
            return false;
        };
        let due = neighbour.link.last_heard.max(born + neighbour.link.rtt);
        let periods = || self.feedback_period().mul_f32(OUT_AFTER_PERIODS);
        let is_quiet = || self.now > due + periods() + self.unheard(slot);
        self.is_live() && (is_quiet() || self.scores.is_muted(self.now, neighbour.id))
    }

    /// For how long a shortage of CPU explains a neighbour's silence. A slow sender is late with its pieces by the sum of
    /// its stalls, but silent only for the longest, or while its packets wait in this node's socket.
    fn unheard(&self, slot: Slot) -> Duration {
        let stall = USUAL_STALL + ms(LAGS_IN_A_STALL * f32::from(self.trees.socket_lag_of(slot)));
        self.slowdown().min(self.wander + self.socket_lag + stall)
    }

    pub fn is_live(&self) -> bool {
        self.age().is_some()
    }

    /// How long to wait for one try at a generation: `(DEADLINE − age − delay) / TRIES`, where
    /// `delay` is the time that the last try needs on the link. Unlimited if the block is not live.
    pub fn time_for_a_try(&self, delay: Duration) -> Duration {
        let Some(age) = self.age() else { return Duration::MAX };
        DEADLINE.saturating_sub(age + delay).div_f32(TRIES)
    }

    /// Whether a generation's repair by this sender needs no haste: no peer waits for the generation, and
    /// the rest of the block takes longer than several rounds of periodic feedback.
    pub fn can_wait(&self, generation: usize, sender: Slot) -> bool {
        let later = self.block.sources().saturating_sub(generation).min(self.block.lacking());
        let round = || self.rtt(sender) + self.feedback_period();
        self.is_before_deadline()
            && self.peers.requested_by(generation).is_empty()
            && self.time_for(later) > round().mul_f32(TRIES)
    }

    /// Whether the block is live and can still be on time.
    pub fn is_before_deadline(&self) -> bool {
        self.age().is_some_and(|age| age < DEADLINE)
    }

    /// Whether a slow node has read its socket empty, and still lacks part of a block that can be on time. The socket has
    /// probably overflowed, and senders learn of that only from feedback.
    pub fn is_idle_though_slow(&self) -> bool {
        self.is_slow
            && self.is_before_deadline()
            && self.block.lacking() > 0
            && self.socket_lag < EMPTY_SOCKET_LAG
    }

    /// Whether this node lacks only the block's [`TAIL`], and can still be on time.
    pub fn is_in_tail(&self) -> bool {
        self.block.lacking() <= TAIL && self.is_before_deadline()
    }

    /// How long the producer expects to take to send so many generations, [stretched](stretch) if they come more slowly.
    pub fn seeding_time(&self, generations: usize) -> Duration {
        let stated = self.block.header().fields().pace * generations as u32;
        stated.mul_f64(stretch::of_schedule(self.block).into())
    }

    /// Whether the block leaves its producer within half a timeout.
    pub fn is_swift(&self) -> bool {
        self.seeding_time(self.block.sources()) < SHORT / 2
    }

    /// How long so many generations take. That is their [`seeding_time`](Self::seeding_time), unless the block has come
    /// twice as fast: its producer signed it before learning that its line was no longer slow.
    pub fn time_for(&self, generations: usize) -> Duration {
        let (stated, block) = (self.seeding_time(generations), self.block);
        let is_outrun =
            |born| (self.now - born) * 2 < self.seeding_time(block.completed_after(born));
        let is_paced = !block.is_own() && block.header().fields().stream.is_none();
        if is_paced && block.born().is_some_and(is_outrun) {
            stated.min(block.recent_pace(self.now) * generations as u32)
        } else {
            stated
        }
    }

    /// How long a generation takes from the root to the farthest nodes.
    pub fn tree_delay_ms(&self) -> f32 {
        self.forest.map_or(USUAL_TREE_DELAY_MS.into(), Forest::tree_delay_ms)
    }

    /// How long a generation takes from the producer up to the root.
    pub fn climb(&self) -> Duration {
        let hub = self.block.header().fields().hub;
        ms(hub.map_or(0, |hub| hub.climb_ms.get()).min(LONGEST_WAY_MS).into())
    }

    /// The block's age when a generation should set out from the root.
    pub fn at_root(&self, generation: usize) -> Duration {
        self.time_for(generation) + self.climb()
    }

    /// How long a generation takes from the root to here, if its stripe has a route.
    pub fn distance(&self, generation: usize) -> Option<Duration> {
        Some(ms(self.forest?.distance(generation % STRIPES)?.min(LONGEST_WAY_MS).into()))
    }

    pub fn rtt(&self, slot: Slot) -> Duration {
        self.neighbours.get(slot).map_or(Duration::ZERO, |neighbour| neighbour.link.rtt)
    }

    /// What a neighbour last said about a generation's stripe.
    pub fn advertised(&self, slot: Slot, generation: usize) -> Advertised {
        let (Some(forest), stripe) = (self.forest, generation % STRIPES) else {
            return Advertised::Nothing;
        };
        match forest.advertised(slot, stripe) {
            // All the tree waits for a generation that is still climbing.
            Advertised::Offer { distance, .. }
                if self.peers.climbs_to(generation) == Some(slot) =>
            {
                let delay = distance.saturating_add(forest.tree_delay_ms() as u16);
                Advertised::Subscription { delay, size: u8::MAX }
            }
            advertised => advertised,
        }
    }

    /// Whether this node is the producer, and a neighbour the first hop or a further root of a generation's stripe.
    pub fn is_first_hop(&self, slot: Slot, generation: usize) -> bool {
        self.first_hop(generation) == Some(slot) || self.is_further_root(slot, generation)
    }

    /// Whether this node is the producer, and sends a generation to a neighbour as well as to its first hop.
    pub fn is_further_root(&self, slot: Slot, generation: usize) -> bool {
        let own = self.forest.filter(|_| self.block.is_own());
        own.is_some_and(|forest| forest.roots(generation).skip(1).any(|root| root == slot))
    }

    /// The first hop of a generation's stripe, if this node is the producer.
    pub fn first_hop(&self, generation: usize) -> Option<Slot> {
        if !self.block.is_own() {
            None
        } else if self.block.is_borrowing() {
            self.peers.climbs_to(generation)
        } else {
            self.forest?.first_hop(generation % STRIPES)
        }
    }

    /// Whether this node still wants a generation. Once it has enough of the block it can restore
    /// any source generation, so it wants only the parity that its own peers request. That ends with
    /// the block's time as a live one, or two peers could pass such a request to and fro for ever.
    pub fn wants(&self, generation: usize) -> bool {
        let is_relayed = || generation >= self.block.sources() && self.is_live();
        self.block.lacking() > 0
            || (!self.peers.requested_by(generation).is_empty() && is_relayed())
    }
}
