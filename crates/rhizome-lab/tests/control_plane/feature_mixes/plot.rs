//! What a history is made of. No feature's draw depends on another's.

use std::fmt;
use std::num::NonZeroU64;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rhizome_mesh::{Finality, MemberAddress, Positions, Roster, Schedule};

use crate::net::members;

/// These have all the stake. The first three may produce.
pub const STAKED: Range<usize> = 0..5;
/// A public member without stake, which may become a producer.
pub const NEWCOMER: usize = 5;
/// A hidden member, a pinned follower or an open one.
pub const OUTSIDER: usize = 6;
pub const NODES: usize = 7;
/// The outsider's pins or seeds.
pub const SENTRIES: [usize; 2] = [3, 4];
/// The block in this slot admits the newcomer, whose term begins in the second.
pub const ADMISSION: (u64, u64) = (40, 80);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaders {
    Sole,
    Any,
    Turns,
    Given,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outsider {
    Hidden,
    Pinned,
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Stop,
    Pause,
    Cut,
    /// The staked nodes lose their disks one by one, each as soon as all say "healthy".
    Replace,
}

#[derive(Clone, Debug)]
pub struct Plot {
    pub seed: u64,
    pub finality: Finality,
    pub leaders: Leaders,
    pub outsider: Outsider,
    pub fault: Fault,
    /// The heights of two slots are so far apart, as with `height * 256 + round`.
    pub step: u64,
    /// Hosts execute blocks in order, and learn positions, leaders and rosters only from those.
    pub hosts_learn: bool,
    /// The judges of the nodes without stake refuse every fifth block.
    pub has_judges: bool,
    pub admits_newcomer: bool,
    /// Three of the staked nodes keep only their windows.
    pub has_short_keepers: bool,
    pub max_block_size: usize,
    /// How many slots the rush has.
    pub rush: u64,
}

/// Deals a feature's values evenly to each twelve seeds, in an order of its own, so that few histories cover all pairs.
fn deal<T: Copy>(seed: u64, feature: u64, values: &[T]) -> T {
    const HAND: u64 = 12;
    let mut hand = Vec::from_iter(values.iter().copied().cycle().take(HAND as usize));
    hand.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(((seed / HAND) << 8) | feature));
    hand[(seed % HAND) as usize]
}

impl Plot {
    pub fn draw(seed: u64) -> Plot {
        use {Fault::*, Leaders::*, Outsider::*};
        Plot {
            seed,
            finality: deal(seed, 0, &[Finality::Witnesses, Finality::Host]),
            leaders: deal(seed, 1, &[Sole, Any, Turns, Given]),
            outsider: deal(seed, 2, &[Hidden, Pinned, Open]),
            fault: deal(seed, 3, &[Stop, Pause, Cut, Replace]),
            step: deal(seed, 4, &[1, 256]),
            hosts_learn: deal(seed, 5, &[false, true]),
            has_judges: deal(seed, 6, &[false, true]),
            admits_newcomer: deal(seed, 7, &[false, true]),
            has_short_keepers: deal(seed, 8, &[false, false, true]),
            max_block_size: deal(seed, 9, &[16 << 20, 1024]),
            rush: Xoshiro256PlusPlus::seed_from_u64(seed).random_range(450..900),
        }
    }

    pub fn features(&self) -> Vec<String> {
        vec![
            format!("finality {:?}", self.finality),
            format!("leaders {:?}", self.leaders),
            format!("outsider {:?}", self.outsider),
            format!("fault {:?}", self.fault),
            format!("step {}", self.step),
            format!("learning {}", self.hosts_learn),
            format!("judges {}", self.has_judges),
            format!("newcomer {}", self.admits_newcomer),
            format!("short {}", self.has_short_keepers),
            format!("largest {}", self.max_block_size),
        ]
    }

    /// The roster before or after the newcomer's admission.
    pub fn roster(&self, is_later: bool) -> Roster {
        let producers = if self.leaders == Leaders::Sole { 1 } else { 3 };
        let mut all = members(OUTSIDER + usize::from(self.outsider == Outsider::Hidden), producers);
        if is_later && self.admits_newcomer {
            all[NEWCOMER] = members(NODES, NODES).swap_remove(NEWCOMER);
            all[NEWCOMER].first_height = Some(ADMISSION.1 * self.step);
        }
        all[STAKED.end..].iter_mut().for_each(|member| member.stake = 0);
        if let Some(hidden) = all.get_mut(OUTSIDER) {
            hidden.address = MemberAddress::default();
        }
        let schedule = match self.leaders {
            Leaders::Sole | Leaders::Any => Schedule::Any,
            Leaders::Turns => Schedule::Turns { length: self.step },
            Leaders::Given => Schedule::Given,
        };
        let steps = |count| NonZeroU64::new(count * self.step).expect("a step");
        Roster::new("control", 1500, self.max_block_size, schedule, all)
            .expect("a sound roster")
            .with_positions(Positions::Given)
            .with_first_height(steps(1))
            .with_horizon(steps(16))
            .with_finality(self.finality)
    }

    /// Whether a node's judge refuses the block of a slot.
    pub fn refuses(&self, node: usize, slot: u64) -> bool {
        self.has_judges && node >= STAKED.end && slot % 5 == 2
    }
}

impl fmt::Display for Plot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, rush {}", self.features().join(", "), self.rush)
    }
}
