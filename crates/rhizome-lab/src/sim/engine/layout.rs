//! Divides actors into shards that lie far apart, so that each can run far ahead of the others.

use std::time::Duration;

use crate::network::nanos;

/// Where an actor lives.
#[derive(Clone, Copy, Default)]
pub(super) struct Seat {
    pub shard: usize,
    pub slot: usize,
}

pub(super) struct Layout {
    seats: Vec<Seat>,
    /// For each shard, the least nanoseconds that a message takes from each other one, nearest first.
    lookahead: Vec<Vec<(u64, usize)>>,
    least_delay: Duration,
}

/// Some of the actors of one place.
struct Group {
    place: usize,
    actors: Vec<usize>,
}

impl Layout {
    /// Makes about `wanted` shards of similar size.
    pub fn new(places: &[usize], delay: impl Fn(usize, usize) -> Duration, wanted: usize) -> Self {
        let most = places.len().div_ceil(wanted).max(1);
        let groups = split(places, most);
        let delay = |from: usize, to: usize| delay(groups[from].place, groups[to].place);
        let shard_of = merge(&groups, delay, most);
        let shards = shard_of.iter().max().map_or(0, |last| last + 1);

        let mut seats = vec![Seat::default(); places.len()];
        for (group, &shard) in groups.iter().zip(&shard_of) {
            group.actors.iter().for_each(|&actor| seats[actor].shard = shard);
        }
        let mut filled = vec![0; shards];
        for seat in &mut seats {
            seat.slot = filled[seat.shard];
            filled[seat.shard] += 1;
        }

        let mut lookahead = vec![vec![u64::MAX; shards]; shards];
        let mut least_delay = Duration::MAX;
        for (from, to) in pairs(groups.len()) {
            least_delay = least_delay.min(delay(from, to));
            if shard_of[from] != shard_of[to] {
                let least = &mut lookahead[shard_of[to]][shard_of[from]];
                *least = (*least).min(nanos(delay(from, to)));
            }
        }
        assert!(!least_delay.is_zero(), "with no delay between actors, none could ever move");
        let nearest_first = |delays: Vec<u64>| {
            let mut others: Vec<_> = delays.into_iter().zip(0..).collect();
            others.sort_unstable();
            others
        };
        Self { seats, lookahead: lookahead.into_iter().map(nearest_first).collect(), least_delay }
    }

    pub fn shards(&self) -> usize {
        self.lookahead.len()
    }

    pub fn seat(&self, actor: usize) -> Seat {
        self.seats[actor]
    }

    /// From now on [`seat`](Self::seat) takes a position in this list of actors.
    pub fn readdress(&mut self, actors: impl Iterator<Item = usize>) {
        self.seats = actors.map(|actor| self.seats[actor]).collect();
    }

    /// No message between any two actors is faster than this.
    pub fn least_delay(&self) -> Duration {
        self.least_delay
    }

    /// How far `shard` can run towards `end` before a message that is not yet sent could reach it,
    /// unless that is too little to be worth it. `slowest` is the least of the clocks.
    pub fn horizon(&self, shard: usize, clocks: &[u64], slowest: u64, end: u64) -> Option<u64> {
        // The slowest shard can always go this far, so the run never sticks.
        let worthwhile = end.min(clocks[shard] + nanos(self.least_delay));
        let mut horizon = end;
        for &(delay, other) in &self.lookahead[shard] {
            if horizon < worthwhile || slowest.saturating_add(delay) >= horizon {
                break;
            }
            horizon = horizon.min(clocks[other] + delay);
        }
        (horizon >= worthwhile && horizon > clocks[shard]).then_some(horizon)
    }
}

fn pairs(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).flat_map(move |first| (0..count).map(move |second| (first, second)))
}

/// Cuts each place's actors into equal groups of at most `most`.
fn split(places: &[usize], most: usize) -> Vec<Group> {
    let mut actors: Vec<usize> = (0..places.len()).collect();
    actors.sort_by_key(|&actor| places[actor]);
    actors
        .chunk_by(|&a, &b| places[a] == places[b])
        .flat_map(|all| all.chunks(all.len().div_ceil(all.len().div_ceil(most))))
        .map(|actors| Group { place: places[actors[0]], actors: actors.to_vec() })
        .collect()
}

/// Joins the closest groups first, while they fit in `most`. Returns each group's shard.
fn merge(groups: &[Group], delay: impl Fn(usize, usize) -> Duration, most: usize) -> Vec<usize> {
    let mut leader: Vec<usize> = (0..groups.len()).collect();
    let mut size: Vec<usize> = groups.iter().map(|group| group.actors.len()).collect();
    let mut closest: Vec<_> = pairs(groups.len()).filter(|(a, b)| a < b).collect();
    closest.sort_by_cached_key(|&(a, b)| delay(a, b));
    for (a, b) in closest {
        let (kept, joined) = (leader[a], leader[b]);
        if kept != joined && size[kept] + size[joined] <= most {
            size[kept] += size[joined];
            leader.iter_mut().filter(|leader| **leader == joined).for_each(|leader| *leader = kept);
        }
    }
    let mut leaders = leader.clone();
    leaders.sort_unstable();
    leaders.dedup();
    leader.iter().map(|leader| leaders.partition_point(|other| other < leader)).collect()
}
