//! What one neighbour has done with this node's requests, across all blocks and producers.
//!
//! A neighbour gets a *strike* for one generation that it had, was free to send, and did not send. Every other
//! failure has an innocent twin: a failed parent, a backlog or an outage. No excuse for those is examined. They count
//! as *lateness*, and earn a strike only if the neighbour is later than its fellows for several rounds, or
//! brings nothing at all of a block that is too short to fill them.
//!
//! A strike sets a *debt*, which fades. See `journal/ledger.md`.

use rhizome_link::Time;

use crate::time::{LIVE_FOR, Timer};

/// From this penalty on a peer is a *suspect*: it leaves all trees, and the ranks that it claims are not trusted.
pub const SUSPECT_MS: f32 = 100.0;
/// A *round* ends once so many generations were served or late, and as many upkeeps as [`ROUNDS`] have passed.
const ROUND_GENERATIONS: u32 = 6;
/// Lateness is the mean of about this many rounds.
const ROUNDS: u8 = 4;
/// The first debt halves in this many lifetimes of a block. Each further strike adds as many, up to this many times.
const HALF_LIFE_BLOCKS: u32 = 4;

#[derive(Default)]
pub struct Ledger {
    debt_ms: f32,
    faded_at: Time,
    strikes: u32,
    /// The share of generations that were late in recent rounds.
    lateness: f32,
    /// The generations of the open round.
    late: u32,
    served: u32,
    has_served: bool,
    /// The neighbour sent nothing of the last block that another kept back, so it may have been waiting to do the same.
    pub is_unproven: bool,
    /// When the open round began, and when it last had a late generation.
    round_at: Time,
    late_at: Time,
}

impl Ledger {
    pub fn debt_ms(&self) -> f32 {
        self.debt_ms
    }

    pub fn lateness(&self) -> f32 {
        self.lateness
    }

    pub fn has_served(&self) -> bool {
        self.has_served
    }

    pub fn record_served(&mut self, now: Time) {
        self.open_round(now);
        self.served = self.served.saturating_add(1);
        self.has_served = true;
    }

    pub fn record_late(&mut self, now: Time) {
        self.open_round(now);
        self.late = self.late.saturating_add(1);
        self.late_at = now;
    }

    /// Makes the neighbour a suspect for two half-lives. Strikes that come together count once.
    pub fn strike(&mut self, now: Time) {
        let debt_ms = 4.0 * SUSPECT_MS;
        self.strikes += u32::from(self.debt_ms < debt_ms / 2.0);
        (self.debt_ms, self.faded_at) = (debt_ms, now);
    }

    /// Fades the debt, and ends the round if it is over. Returns whether that round has earned a strike, beside
    /// fellows of the `usual` lateness.
    ///
    /// A round lasts until the neighbour is heard again, so an outage of any length falls into one or two.
    pub fn review(&mut self, now: Time, heard_at: Time, usual: f32) -> bool {
        let half_life = LIVE_FOR * HALF_LIFE_BLOCKS * self.strikes.clamp(1, HALF_LIFE_BLOCKS);
        let elapsed = now - std::mem::replace(&mut self.faded_at, now);
        self.debt_ms *= 0.5f32.powf(elapsed.div_duration_f32(half_life));

        let generations = self.late.saturating_add(self.served);
        if generations < ROUND_GENERATIONS
            || now - self.round_at < Timer::Upkeep.period() * ROUNDS.into()
            || heard_at < self.late_at
        {
            return false;
        }
        let share = (self.late as f32 / generations as f32).min(0.5);
        self.lateness += (share - self.lateness) / f32::from(ROUNDS);
        (self.late, self.served) = (0, 0);
        share.min(self.lateness) > usual + 1.0 / f32::from(ROUNDS)
    }

    fn open_round(&mut self, now: Time) {
        if (self.late, self.served) == (0, 0) {
            self.round_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::fixtures::{ME, at, link, neighbourhood, peer};
    use crate::neighbourhood::Neighbourhood;
    use crate::score::Observation::{self, Late, Proven, Served, Unproven, Withheld};

    const NEIGHBOURS: usize = 10;

    struct Node {
        around: Neighbourhood,
        now_ms: u64,
    }

    impl Node {
        fn new() -> Node {
            Node { around: neighbourhood(ME, &[10; NEIGHBOURS]), now_ms: 0 }
        }

        /// Each neighbour is asked for ten generations, and then 200 ms pass. The first `silent` are not heard.
        fn block(&mut self, silent: usize, conduct: impl Fn(usize, usize) -> Observation) {
            for (slot, generation) in (0..NEIGHBOURS * 10).map(|index| (index / 10, index % 10)) {
                assert!(!self.around.scores.observe(
                    at(self.now_ms),
                    peer(slot),
                    conduct(slot, generation)
                ));
            }
            self.wait(200, silent);
        }

        fn wait(&mut self, ms: u64, silent: usize) {
            self.now_ms += ms;
            let heard = link(at(self.now_ms - 1), 10);
            self.around.refresh(at(self.now_ms), |id| {
                (0..silent).all(|slot| peer(slot) != id).then_some(heard)
            });
        }

        fn suspects(&self) -> Vec<usize> {
            (0..NEIGHBOURS).filter(|&slot| self.around.scores.is_suspect(peer(slot))).collect()
        }
    }

    #[test]
    fn one_strike_convicts_however_long_the_neighbour_has_served() {
        let mut node = Node::new();
        (0..100).for_each(|_| node.block(0, |_, _| Served));
        node.block(
            0,
            |slot, generation| if (slot, generation) == (3, 0) { Withheld } else { Served },
        );
        assert_eq!(node.suspects(), [3]);
    }

    #[test]
    fn a_conviction_expires_and_later_after_a_second_strike() {
        let mut node = Node::new();
        let seconds = [(); 2].map(|()| {
            node.block(0, |slot, _| if slot == 3 { Withheld } else { Served });
            (1..1000).find(|_| {
                node.wait(1000, 0);
                node.suspects().is_empty()
            })
        });
        assert_eq!(seconds, [Some(32), Some(64)]);
    }

    #[test]
    fn quick_blocks_forgive_a_withholder_no_sooner() {
        let mut node = Node::new();
        node.block(0, |slot, _| if slot == 3 { Withheld } else { Served });
        while node.now_ms < 31_000 {
            node.block(0, |_, _| Served);
            assert_eq!(node.suspects(), [3], "after {} ms", node.now_ms);
        }
    }

    #[test]
    fn at_most_half_of_the_neighbours_are_convicted() {
        let mut node = Node::new();
        node.block(0, |_, _| Withheld);
        assert_eq!(node.suspects().len(), NEIGHBOURS / 2);
    }

    #[test]
    fn an_untried_neighbour_costs_less_than_any_that_has_a_strike() {
        let mut node = Node::new();
        (1..NEIGHBOURS)
            .for_each(|slot| _ = node.around.scores.observe(at(0), peer(slot), Withheld));
        node.wait(200, 0);
        let penalty = |slot| node.around.scores.penalty(peer(slot));
        assert!((1..NEIGHBOURS).all(|slot| penalty(0) < penalty(slot)));
    }

    #[test]
    fn an_unproven_neighbour_is_dear_however_it_serves_until_nobody_is_a_suspect() {
        let mut node = Node::new();
        let penalty = |node: &Node, slot| node.around.scores.penalty(peer(slot)).round();
        node.block(0, |_, _| Served);
        node.block(0, |slot, _| *[Withheld, Unproven].get(slot).unwrap_or(&Proven));
        node.block(0, |_, _| Served);
        assert_eq!((node.suspects(), penalty(&node, 1), penalty(&node, 2)), (vec![0], 100.0, 0.0));
        node.wait(33_000, 0);
        node.block(0, |slot, _| if slot == 0 { Withheld } else { Served });
        assert_eq!(penalty(&node, 1), 0.0);
    }

    #[test]
    fn lateness_convicts_only_a_neighbour_that_is_later_than_its_fellows() {
        let suspects =
            |late_neighbours| {
                let mut node = Node::new();
                for _ in 0..5 {
                    node.block(0, |slot, generation| {
                        if slot < late_neighbours && generation < 5 { Late } else { Served }
                    });
                }
                node.suspects().len()
            };
        assert_eq!([2, NEIGHBOURS].map(suspects), [2, 0]);
    }

    #[test]
    fn an_outage_of_any_length_convicts_nobody() {
        for blocks in [1, 3, 30] {
            let mut node = Node::new();
            node.block(0, |_, _| Served);
            (0..blocks).for_each(|_| node.block(2, |slot, _| if slot < 2 { Late } else { Served }));
            (0..3).for_each(|_| node.block(0, |_, _| Served));
            assert!(node.suspects().is_empty(), "{blocks} blocks");
        }
    }
}
