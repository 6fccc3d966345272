//! How much of the producer's block its neighbours have yet to take, and how fast they take it.
//!
//! Invariant: whatever a third of the neighbours report, the excess of [`InFlight::lacking`] over
//! [`InFlight::taken`] lies between those of two other neighbours. But a block that two neighbours report
//! on time [leaves the window](Spread::has_had_its_turn) in the end, since `on-time` ranks above `stable`.

use std::iter::Sum;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::wire::STRIPES;

use super::view::{DEADLINE, View};
use crate::backend::Backend;
use crate::neighbours::SILENT_AFTER;
use crate::slot::{PerSlot, Slot, median};
use crate::time::{ON_TIME, in_ms};
use crate::trees::{Trees, USUAL_TREE_DELAY_MS};

/// The longest that slow neighbours hold up the next block of others that are on time. It is a little under
/// the envelope's 2 s between blocks.
const TURN: Duration = Duration::from_millis(1800);
/// How many neighbours must be on time for that, so that one liar is not enough.
const ON_TIME_QUORUM: usize = 2;
/// A neighbour is on time if it lacks only one in this many generations, since its last feedback may be lost.
const LAST_PART: usize = 16;
/// Each millisecond by which the neighbours' usual socket lag exceeds this adds 1 to [`InFlight::crowding`].
const UNCROWDED_MS: f32 = 3.0;
/// The window then still opens before the last two generations.
const MOST_CROWDING: f32 = 15.0;

/// Where a neighbour stands with the producer's blocks, in generations.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct InFlight {
    pub lacking: usize,
    /// What the neighbour has completed in about the last tree delay.
    pub taken: f32,
    /// Each lacking generation counts this many times more, because the relays are short of CPU.
    pub crowding: f32,
}

impl InFlight {
    /// Whether the producer's window has room. Without crowding it always holds one generation for each stripe.
    pub fn has_room(self) -> bool {
        (self.lacking as f32 * (1.0 + self.crowding)) as usize <= STRIPES.max(self.taken as usize)
    }

    /// What should be left after this time, if the neighbour goes on at its present rate.
    pub fn after(self, time: Duration) -> InFlight {
        let more = self.taken * in_ms(time) / f32::from(USUAL_TREE_DELAY_MS);
        InFlight { lacking: self.lacking.saturating_sub(more as usize), ..self }
    }
}

impl Sum for InFlight {
    fn sum<I: Iterator<Item = InFlight>>(blocks: I) -> InFlight {
        blocks.fold(InFlight::default(), |sum, block| InFlight {
            lacking: sum.lacking + block.lacking,
            taken: sum.taken + block.taken,
            crowding: sum.crowding.max(block.crowding),
        })
    }
}

/// One neighbour's progress with the block.
#[derive(Clone, Copy, Default)]
struct Progress {
    /// The most generations that the neighbour has reported as complete.
    complete: usize,
    /// When its last feedback came, and [`InFlight::taken`] as of then.
    heard_at: Time,
    taken: f32,
    /// It had all but the [`LAST_PART`] of the block by the [`DEADLINE`], or all of it [`ON_TIME`].
    is_on_time: bool,
}

impl Progress {
    fn taken<B: Backend>(&self, view: &View<'_, B>) -> f32 {
        // On crowded machines the tree delay includes the strained nodes' lead, which puts nothing more on its way.
        let most_ms = if crowding(view) > 0.0 { f32::from(USUAL_TREE_DELAY_MS) } else { f32::MAX };
        let delay_ms = view.tree_delay_ms().clamp(1.0, most_ms) + view.flow_queue_ms;
        self.taken * (-in_ms(view.now - self.heard_at) / delay_ms).exp()
    }
}

#[derive(Default)]
pub(super) struct Spread(PerSlot<Progress>);

impl Spread {
    /// Takes in a neighbour's latest feedback.
    pub fn record<B: Backend>(&mut self, view: &View<'_, B>, slot: Slot) {
        let old = self.0[slot];
        let complete = view.peers.complete(slot).clamp(old.complete, view.block.sources());
        // A neighbour may have had part of a block that is sent again, and did not take that just now.
        let gained = if old.heard_at == Time::ZERO { 0 } else { complete - old.complete };
        let taken = old.taken(view) + gained as f32;
        // The feedback shows where the neighbour stood when it was sent.
        let rtt = view.neighbours.get(slot).map(|neighbour| neighbour.link.rtt);
        let sent_at = view.now - (rtt.unwrap_or_default() / 2).min(ON_TIME - DEADLINE);
        let lacking = view.block.sources() - complete;
        let allowed = if lacking == 0 { ON_TIME } else { DEADLINE };
        let is_in_time = view.block.born().is_some_and(|born| sent_at < born + allowed);
        let has_nearly_all = lacking * LAST_PART <= view.block.sources();
        let is_on_time = old.is_on_time || (is_in_time && has_nearly_all);
        self.0[slot] = Progress { complete, heard_at: view.now, taken, is_on_time };
    }

    /// Whether the block has left the window, however many neighbours lack it. Some had it on time, so the
    /// others are slow by their own lines or cores, and must not make the next block late for all.
    pub fn has_had_its_turn<B: Backend>(&self, view: &View<'_, B>) -> bool {
        let on_time = view.neighbours.sources().filter(|&(slot, _)| self.0[slot].is_on_time);
        view.block.born().is_some_and(|born| view.now - born >= TURN)
            && on_time.count() >= ON_TIME_QUORUM
    }

    /// Whether a neighbour has reported all of the block's `sources`.
    pub fn has_all(&self, slot: Slot, sources: usize) -> bool {
        self.0[slot].complete >= sources
    }

    pub fn leave(&mut self, slot: Slot) {
        self.0[slot] = Progress::default();
    }

    /// The state of the neighbour that comes just after the best third.
    ///
    /// A neighbour that has sent no feedback on the block for [`SILENT_AFTER`] and a round trip is *idle*,
    /// and counts as lacking nothing. It has failed, has declined the block, or has
    /// finished and its last feedback was lost. In no case would it gain if the producer waited.
    /// One that asks and gets nothing is not idle: then the producer's own line may be what has failed.
    /// A neighbour that has not even answered by the time that another has finished is idle too,
    /// and so is one that declines the segments of a stream that still grows.
    pub fn in_flight<B: Backend>(&self, view: &View<'_, B>) -> InFlight {
        // No neighbour is idle while this node is still making the block, or waiting for a core.
        let made_at = view.block.born().map_or(view.now, |_| view.block.progress_at());
        let patience = SILENT_AFTER + view.block.starved_for();
        let is_out = self.0.iter().any(|progress| progress.complete == view.block.sources());
        let states = view.neighbours.sources().map(|(slot, neighbour)| {
            let progress = &self.0[slot];
            let is_idle = view.now - progress.heard_at.max(made_at) > patience + neighbour.link.rtt
                || (is_out && !view.peers.has_answered(slot))
                || (view.block.is_growing() && view.peers.is_declining(slot));
            let lacking = if is_idle { 0 } else { view.block.sources() - progress.complete };
            (InFlight { lacking, taken: progress.taken(view), crowding: 0.0 }, view.stakes[slot])
        });
        let mut states: Vec<_> = states.collect();
        let excess = |state: &InFlight| state.lacking as f32 - state.taken;
        states.sort_by(|a, b| excess(&a.0).total_cmp(&excess(&b.0)));
        let third = first_third(states.iter().map(|&(_, stake)| stake));
        let state = states.get(third).map(|&(state, _)| state).unwrap_or_default();
        InFlight { crowding: if state.lacking > 0 { crowding(view) } else { 0.0 }, ..state }
    }
}

/// What [`InFlight::crowding`] is for a block. Where relays wait for their cores, what the neighbours lack is queued
/// and not on its way, and a block that followed would only make both late. Small blocks need the pipeline even so.
fn crowding<B: Backend>(view: &View<'_, B>) -> f32 {
    crowding_for(view.block.sources(), view.trees)
}

/// The same for a block of so many source generations.
pub(crate) fn crowding_for(sources: usize, trees: &Trees) -> f32 {
    let lag_ms = median(trees.socket_lags().map(f32::from)).unwrap_or(0.0);
    let is_large = sources > 2 * STRIPES;
    if is_large { (lag_ms - UNCROWDED_MS).clamp(0.0, MOST_CROWDING) } else { 0.0 }
}

/// The position at which over a third of the seats or of the stake is reached. So cheap seats hold no producer back.
fn first_third(mut stakes: impl ExactSizeIterator<Item = f32> + Clone) -> usize {
    let (by_seat, total) = (stakes.len() / 3, stakes.clone().sum::<f32>());
    let mut reached = 0.0;
    let by_stake = stakes.position(|stake| {
        reached += stake;
        3.0 * reached > total
    });
    by_stake.map_or(by_seat, |by_stake| by_stake.min(by_seat))
}

#[cfg(test)]
mod tests {
    use rhizome_wire::names::Height;
    use rhizome_wire::wire::RankReport;

    use super::*;
    use crate::backend::Ristretto;
    use crate::fixtures::{PRODUCER, at, header, neighbourhood};
    use crate::job::BlockId;
    use crate::transfer::{Assembly, Availability};

    const GENERATIONS: usize = 100;

    #[test]
    fn a_third_of_the_seats_or_of_the_stake_opens_the_window() {
        let third = |rich: Slot, stake| {
            first_third((0..12).map(move |at| if at == rich { stake } else { 1.0 }))
        };
        assert_eq!([third(1, 1.0), third(1, 9.0), third(11, 99.0)], [4, 1, 4]);
    }

    /// What is lacking at an age, if each of twelve neighbours has so many generations at each age.
    fn lacking_at(age_ms: u64, complete: impl Fn(Slot, u64) -> usize) -> usize {
        lacking_as_reported(age_ms, |slot, ms| Some(complete(slot, ms)))
    }

    /// The same, for neighbours that may send no feedback.
    fn lacking_as_reported(age_ms: u64, complete: impl Fn(Slot, u64) -> Option<usize>) -> usize {
        observe(age_ms, complete, Spread::in_flight).lacking
    }

    fn observe<T>(
        age_ms: u64,
        complete: impl Fn(Slot, u64) -> Option<usize>,
        look: impl Fn(&Spread, &View<'_, Ristretto>) -> T,
    ) -> T {
        let around = neighbourhood(PRODUCER, &[50; 12]);
        let (id, header) =
            (BlockId { height: Height(1), attempt: 1 }, header(1, GENERATIONS * 32 * 1323));
        let mut block = Assembly::<Ristretto>::new(at(0), id, header, PRODUCER);
        block.set_born(at(0), at(0));
        let (mut peers, mut spread) = (Availability::new(block.geometry()), Spread::default());
        for ms in (0..=age_ms).step_by(100) {
            for slot in 0..12 {
                let Some(complete) = complete(slot, ms) else { continue };
                peers.begin_feedback(slot, ms);
                for generation in 0..complete {
                    peers.record_report(slot, generation, RankReport::new(32, true, false));
                }
                spread.record(&View::new(at(ms), &block, &peers, &around), slot);
            }
        }
        look(&spread, &View::new(at(age_ms), &block, &peers, &around))
    }

    #[test]
    fn a_block_leaves_the_window_after_its_turn_only_if_two_neighbours_had_it_on_time() {
        let has_left = |age_ms, fast: usize, done_ms| {
            let complete = |slot, ms| {
                Some(if slot < fast && ms >= done_ms { GENERATIONS } else { slowly(ms) })
            };
            observe(age_ms, complete, Spread::has_had_its_turn)
        };
        assert!(has_left(1800, 2, 1200) && has_left(1800, 2, 1500));
        assert!(!has_left(1700, 2, 1200) && !has_left(1800, 1, 1200) && !has_left(1800, 2, 1600));
    }

    #[test]
    fn a_neighbour_that_lacks_the_last_part_is_on_time_only_by_the_deadline() {
        let has_left = |done_ms| {
            let complete = |slot, ms| {
                Some(if slot < 2 && ms >= done_ms { GENERATIONS - 1 } else { slowly(ms) })
            };
            observe(1800, complete, Spread::has_had_its_turn)
        };
        assert_eq!([1200, 1300].map(has_left), [true, false]);
    }

    fn slowly(ms: u64) -> usize {
        ms as usize / 200
    }

    #[test]
    fn a_block_that_spreads_slowly_stays_in_flight_however_old() {
        assert_eq!(lacking_at(10_000, |_, ms| slowly(ms)), GENERATIONS / 2);
    }

    #[test]
    fn a_third_that_lie_or_are_dead_can_neither_open_the_window_nor_hold_it_shut() {
        for claim in [0, GENERATIONS] {
            let lacking = lacking_at(2000, |slot, ms| if slot < 4 { claim } else { slowly(ms) });
            assert_eq!(lacking, GENERATIONS - 10);
        }
        assert_eq!(lacking_at(2000, |slot, ms| if slot < 7 { slowly(ms) } else { GENERATIONS }), 0);
    }

    #[test]
    fn a_block_that_nobody_takes_is_not_waited_for_long() {
        let declined = |age_ms| lacking_as_reported(age_ms, |_, ms| (ms == 0).then_some(0));
        assert_eq!([700, 800].map(declined), [GENERATIONS, 0]);
    }

    #[test]
    fn a_block_that_neighbours_ask_for_in_vain_stays_in_flight() {
        assert_eq!(lacking_at(10_000, |_, _| 0), GENERATIONS);
    }
}
