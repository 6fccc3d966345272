//! The trees down which blocks are pushed, built before any block exists.
//!
//! Asking for data costs a round trip, and across an ocean that is most of the time there is. So a
//! block's generations are divided into [`STRIPES`] stripes, and for each stripe a node subscribes
//! to one neighbour, its parent. Each stripe then has a tree rooted at the producer, and together
//! they form a [`Forest`] in which every node relays about as much as it receives. This is striped
//! multi-tree multicast, as in SplitStream (Castro et al., SOSP 2003).
//!
//! Trees are only a head start: whatever they fail to bring is pulled, by
//! [`transfer`](crate::transfer).
//!
//! [`Trees`] keeps a forest for each of the next few producers. Invariant: there are never more than
//! [`MAX_FORESTS`], whatever headers arrive.

mod first_hops;
mod forest;
mod link_cost;
mod parents;
mod plausibility;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rhizome_link::{PeerId, Time};

pub(crate) use self::forest::{Forest, USUAL_TREE_DELAY_MS, subtree_weight};
use self::link_cost::LinkCost;
use crate::config::Config;
use crate::neighbours::Neighbours;
use crate::score::Scores;
use crate::slot::{Slot, Slots};
use crate::time::LIVE_FOR;
use crate::wire::{Advert, STRIPES};

/// How long a forest is kept once its producer is no longer expected. One whose producer was not
/// expected is kept while its block is live.
const KEEP_FOR: Duration = Duration::from_secs(5);
/// The most producers that forests are kept for, counting unexpected ones.
const MAX_FORESTS: usize = 16;
/// The bits that one stripe of an 8 MiB block takes at 30 % loss. Only ratios of prices matter.
const STRIPE_BITS: u32 = 108_000_000 / STRIPES as u32;
/// The highest rate that a node advertises for relaying, in Mbit/s. Relaying costs CPU too, so a
/// faster line should not attract still more children.
const MOST_MBIT_OFFERED: u32 = 300;
/// A block arrives over about this many links at once. So a path with a rate limit is as good as a
/// line of this many times its rate.
const BUSY_LINKS: u64 = 6;
/// How long a node goes without a route to any expected producer before it looks for other
/// neighbours.
const STARVED_AFTER: Duration = Duration::from_secs(2);

/// The outcome of a [review](Trees::review).
#[derive(Default)]
pub(crate) struct Review {
    /// The adverts to send.
    pub adverts: Vec<(PeerId, Advert)>,
    /// How many stripes changed their parent.
    pub changes: usize,
    /// A forest was started, and wants another review at once.
    pub started: bool,
}

pub(crate) struct Trees {
    me: PeerId,
    /// Each producer's forest, and the time until which it is kept.
    forests: BTreeMap<PeerId, (Forest, Time)>,
    links: Slots<LinkCost>,
    /// The producers that the host has named, if it names any.
    named: Vec<PeerId>,
    /// The height of the last live block, from which the next producers follow if there is no position.
    current_height: Option<u64>,
    expects_producer: bool,
    /// The rate at which this node can relay.
    bits_per_s: u64,
    /// Since when no forest has had a route to its producer, although one is expected.
    unfed_since: Option<Time>,
}

impl Trees {
    pub fn new(me: PeerId) -> Trees {
        Trees {
            me,
            forests: BTreeMap::new(),
            links: Slots::default(),
            named: Vec::new(),
            current_height: None,
            bits_per_s: u64::MAX,
            expects_producer: false,
            unfed_since: None,
        }
    }

    pub fn forest(&self, producer: PeerId) -> Option<&Forest> {
        self.forests.get(&producer).map(|(forest, _)| forest)
    }

    fn forests(&self) -> impl Iterator<Item = &Forest> {
        self.forests.values().map(|(forest, _)| forest)
    }

    /// Forgets all about a slot, because a neighbour has joined or left it.
    pub fn reset(&mut self, slot: Slot) {
        self.links.remove(slot);
        self.forests.values_mut().for_each(|(forest, _)| forest.reset(slot));
    }

    /// Works out again what each link costs.
    pub fn refresh_links(&mut self, neighbours: &Neighbours, scores: &Scores, hop_ms: f32) {
        // A link without a cost carries no route to this node.
        for (slot, neighbour) in neighbours.sources() {
            let cost = LinkCost::new(self.links.get(slot), neighbour, scores, hop_ms);
            self.links.insert(slot, cost);
        }
    }

    /// Takes in an advert. Returns its producer, if some stripe of that producer's forest still has
    /// no parent.
    pub fn handle_advert(&mut self, slot: Slot, advert: Advert) -> Option<PeerId> {
        let mut forests = self.forests.iter_mut();
        let (&producer, (forest, _)) = forests.find(|(_, (forest, _))| forest.is_for(&advert))?;
        forest.handle_advert(slot, advert);
        forest.is_incomplete().then_some(producer)
    }

    /// Builds trees for a live block's producer, if there is room. Returns whether a forest was started.
    pub fn follow_block(
        &mut self,
        now: Time,
        config: &Config,
        producer: PeerId,
        height: u64,
    ) -> bool {
        self.current_height = Some(height);
        self.keep(now + LIVE_FOR, config, producer)
    }

    /// Sets the producers that the host expects next. They replace the roster's schedule.
    pub fn expect(&mut self, producers: impl Iterator<Item = PeerId>) {
        self.named = producers.take(MAX_FORESTS).collect();
    }

    /// Keeps or starts a producer's forest. Returns whether it was started.
    fn keep(&mut self, until: Time, config: &Config, producer: PeerId) -> bool {
        if let Some((_, kept_until)) = self.forests.get_mut(&producer) {
            *kept_until = until.max(*kept_until);
            return false;
        }
        let has_room = config.tuning.push && self.forests.len() < MAX_FORESTS;
        if has_room {
            let forest = Forest::new(&config.roster.member(producer).key, producer == self.me);
            self.forests.insert(producer, (forest, until));
        }
        has_room
    }

    /// Starts forests for the upcoming producers, and chooses parents again in each forest that is
    /// due. Who is upcoming follows from the consensus `position`, or failing that from the last
    /// live block's height, or else from the `newest` known height. `range` gives the one-way delay
    /// straight to a producer.
    pub fn review(
        &mut self,
        now: Time,
        config: &Config,
        neighbours: &Neighbours,
        (position, newest): (Option<u64>, u64),
        mut range: impl FnMut(PeerId) -> Option<Duration>,
        rng: &mut impl Rng,
    ) -> Review {
        let mut review = Review::default();
        let height = position.or(self.current_height).unwrap_or(newest);
        let expected = match self.named.is_empty() {
            true => config.roster.upcoming(height, config.tuning.warm_producers),
            false => self.named.clone(),
        };
        self.expects_producer = !expected.is_empty();
        for &producer in &expected {
            // Make room by dropping the forest that expires first, so that producers that publish
            // out of turn cannot keep the next ones from having trees. A forest whose producer was
            // expected within the last second stays, or a fast rotation would leave none standing.
            if self.forests.len() == MAX_FORESTS && !self.forests.contains_key(&producer) {
                let ends = self.forests.iter().map(|(&id, &(_, kept_until))| (kept_until, id));
                let stalest = ends.min().filter(|it| it.0 <= now + LIVE_FOR).map(|(_, id)| id);
                self.forests.retain(|&id, _| Some(id) != stalest);
            }
            review.started |= self.keep(now + KEEP_FOR, config, producer);
        }
        self.forests.retain(|_, (_, kept_until)| now < *kept_until);

        for (&producer, (forest, _)) in &mut self.forests {
            if !forest.is_due(now) {
                continue;
            }
            if producer != self.me
                && let Some(one_way) = range(producer)
            {
                forest.set_direct_delay(one_way);
            }
            let changes = forest.review(now, &self.links, neighbours.slot_of(producer), rng);
            if changes > 0 {
                tracing::debug!(producer = producer.0, stripes = changes, "changed parents");
            }
            review.changes += changes;
            for (slot, neighbour) in neighbours.iter() {
                // A producer shares out its stripes by the advertised stripe time, so in the advert
                // to the producer that time reflects any rate limit on the path between the two.
                let path = neighbour.rates.path_limit.filter(|_| neighbour.id == producer);
                let rate = path.map_or(u64::MAX, |rate| rate * BUSY_LINKS).min(self.bits_per_s);
                let advert = forest.poll_advert(now, slot, stripe_time(rate));
                review.adverts.extend(advert.map(|advert| (neighbour.id, advert)));
            }
        }
        review
    }

    /// Sets the rate at which this node can relay. The lower it is, the more its adverts deter
    /// children.
    pub fn set_rate(&mut self, bits_per_s: u64) {
        self.bits_per_s = bits_per_s;
    }

    /// In how many stripes a neighbour is this node's parent, and in how many its child.
    pub fn subscriptions(&self, slot: Slot) -> (usize, usize) {
        let counts = self.forests().map(|forest| forest.subscriptions(slot));
        counts.fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1))
    }

    /// Whether no neighbour has led to any expected producer for a while.
    pub fn poll_starved(&mut self, now: Time) -> bool {
        let is_fed = !self.expects_producer || self.forests().any(Forest::reaches_producer);
        self.unfed_since = if is_fed { None } else { self.unfed_since.or(Some(now)) };
        self.unfed_since.is_some_and(|since| now - since >= STARVED_AFTER)
    }
}

/// The microseconds that one stripe takes at a rate. The result goes in steps of 25 %, because
/// every change is advertised to every neighbour.
fn stripe_time(bits_per_s: u64) -> u32 {
    let slowness = MOST_MBIT_OFFERED as f32 * 1e6 / bits_per_s.max(1) as f32;
    let steps = slowness.log(1.25).round().max(0.0) as i32;
    ((STRIPE_BITS / MOST_MBIT_OFFERED) as f32 * 1.25f32.powi(steps)) as u32
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::fixtures::{ME, PRODUCER, advert, at, config, identity, neighbourhood, peer};
    use crate::neighbourhood::Neighbourhood;
    use crate::wire::Advertised;

    struct Node {
        around: Neighbourhood,
        config: Config,
        now: Time,
        rng: SmallRng,
    }

    impl Node {
        fn new(me: PeerId, rtts_ms: &[u64]) -> Node {
            let (around, rng) = (neighbourhood(me, rtts_ms), SmallRng::seed_from_u64(1));
            let mut node = Node { around, config: config(me), now: at(1000), rng };
            node.review();
            node
        }

        fn hear(&mut self, slot: Slot, entry: Advertised) {
            self.around.trees.handle_advert(slot, advert(entry));
        }

        fn review(&mut self) -> Review {
            self.now += Duration::from_millis(50);
            let Neighbourhood { trees, neighbours, .. } = &mut self.around;
            trees.review(self.now, &self.config, neighbours, (None, 0), |_| None, &mut self.rng)
        }

        fn children_of(&self, slot: Slot) -> usize {
            self.around.trees.subscriptions(slot).0
        }
    }

    fn offer(distance: u16) -> Advertised {
        Advertised::Offer { distance, hops: 2 }
    }

    #[test]
    fn equal_neighbours_share_the_stripes_and_a_far_one_gets_none() {
        let mut node = Node::new(ME, &[20, 20, 20]);
        [100, 100, 390].into_iter().enumerate().for_each(|(slot, ms)| node.hear(slot, offer(ms)));
        node.review();
        assert_eq!([0, 1, 2].map(|slot| node.children_of(slot)), [16, 16, 0]);
    }

    #[test]
    fn a_parent_is_sent_a_subscription_and_the_others_a_longer_offer() {
        let mut node = Node::new(ME, &[20, 20]);
        node.hear(0, offer(100));
        let adverts = node.review().adverts;
        let told = |slot| adverts.iter().find(|(to, _)| *to == peer(slot)).unwrap().1.stripes[0];
        assert_eq!(told(0), Advertised::Subscription { delay: 0, size: 1 });
        assert_eq!(told(1), Advertised::Offer { distance: 119, hops: 3 });
    }

    #[test]
    fn an_offer_that_may_come_from_its_own_subtree_is_not_taken_until_that_has_heard() {
        let mut node = Node::new(ME, &[20, 20, 20]);
        node.hear(0, offer(100));
        node.hear(1, Advertised::Subscription { delay: 10, size: 2 });
        node.hear(2, offer(390));
        node.review();
        node.hear(0, Advertised::Nothing);
        node.review();
        assert_eq!(node.children_of(2), 0);
        (0..20).for_each(|_| drop(node.review()));
        assert_eq!(node.children_of(2), STRIPES);
    }

    #[test]
    fn the_producer_offers_each_stripe_to_one_neighbour() {
        let mut node = Node::new(PRODUCER, &[10, 20, 30, 40, 50, 60, 70, 80]);
        (0..8).for_each(|slot| node.hear(slot, Advertised::Nothing));
        let adverts = node.review().adverts;
        for stripe in 0..STRIPES {
            let offers = adverts.iter().filter(|(_, it)| it.stripes[stripe] != Advertised::Nothing);
            assert_eq!(offers.count(), 1);
        }
    }

    #[test]
    fn blocks_out_of_turn_leave_room_for_the_producers_that_the_host_names() {
        let mut node = Node::new(ME, &[20]);
        for id in 1..16 {
            node.around.trees.follow_block(node.now, &node.config, PeerId(id), 1);
        }
        assert_eq!(node.around.trees.forests.len(), MAX_FORESTS);
        node.around
            .trees
            .forests
            .insert(PeerId(99), (Forest::new(&identity(ME).key(), false), at(4000)));
        node.around.trees.forests.remove(&PeerId(15));
        node.around.trees.expect([PeerId(15)].into_iter());
        node.review();
        let kept = [15, 99, 0].map(|id| node.around.trees.forest(PeerId(id)).is_some());
        assert_eq!(kept, [true, false, true]);
    }
}
