//! The trees down which blocks are pushed, built before any block exists.
//!
//! Asking for data costs a round trip, and across an ocean that is most of the time there is. So a
//! block's generations are divided into 32 stripes, and for each stripe a node subscribes
//! to one neighbour, its parent. Each stripe then has a tree rooted at the producer, and together
//! they form a [`Forest`] in which every node relays about as much as it receives. This is striped
//! multi-tree multicast, as in SplitStream (Castro et al., SOSP 2003).
//!
//! Trees are only a head start: whatever they fail to bring is pulled, by
//! `transfer` in `rhizome-multicast`.
//!
//! [`Trees`] *tends* a forest for the large blocks of each of the next few producers, and one for the
//! [small](Size) blocks of many more. Once a producer's turn is over its
//! forest lies *dormant*: it still carries the block, but costs no more adverts. A producer that has
//! no forest *borrows* one: each stripe of its block climbs from parent to parent to that forest's
//! root, and spreads from every node on the way, as in a core-based tree (Ballardie et al.,
//! SIGCOMM 1993).
//!
//! Invariant: whatever headers arrive, there are never more than [`MAX_FORESTS`] of a size, and the expected
//! producers have theirs.

mod first_hops;
mod forest;
mod link_cost;
mod parents;
mod plausibility;
mod size;
mod urgency;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use rand::Rng;
use rhizome_link::{PeerId, Time};
use rhizome_overlay::Roster;
use rhizome_wire::header::{Header, Hub};
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Advert, MAX_ADVERTS};

use self::first_hops::REFRESH;
use self::forest::Care;
pub use self::forest::Forest;
use self::link_cost::{LinkCost, discount_rate, strained, stripe_time};
pub use self::plausibility::LONGEST_WAY_MS;
use self::plausibility::is_too_many;
use self::size::OwnLoad;
pub use self::size::Size;
pub use self::size::USUAL_TREE_DELAY_MS;
pub use self::urgency::Urgency;
use crate::neighbours::Neighbours;
use crate::score::Scores;
use crate::settings::Settings;
use crate::slot::{PerSlot, Slot, Slots};
use crate::strain::lead_ms;
use crate::time::LIVE_FOR;

/// The most forests of a size, tended or dormant.
const MAX_FORESTS: usize = 32;
/// The most forests that are tended because of a block, and not because its producer is expected.
const MAX_UNEXPECTED: usize = MAX_FORESTS / 4;
/// While blocks may be small, so many of the next producers have a forest for those.
pub const MAX_EXPECTED: usize = MAX_FORESTS - MAX_UNEXPECTED;
/// A block of this many bytes is worth the adverts for its producer's forest for as long as it is
/// live, in case more follow.
const LARGE_BLOCK: usize = 3 << 20;
/// A block arrives over about this many links at once. So a path with a rate limit is as good as a
/// line of this many times its rate.
const BUSY_LINKS: u64 = 6;

/// The producer at a forest's root, and the blocks that the forest is for.
pub type ForestId = (PeerId, Size);

/// The outcome of a [review](Trees::review).
#[derive(Default)]
pub struct Reviewed {
    /// The adverts to send, a frame's worth at a time.
    pub adverts: Vec<(PeerId, Vec<Advert>, Urgency)>,
    /// How many stripes changed their parent.
    pub changes: usize,
    /// A forest was started, and wants another review at once.
    pub started: bool,
}

pub struct Trees {
    me: PeerId,
    /// Each producer's forests, and the time until which each is tended.
    forests: BTreeMap<ForestId, (Forest, Time)>,
    links: Slots<LinkCost>,
    /// The producers that the host has named, if it names any.
    named: Vec<PeerId>,
    /// The coming leaders, if the roster leaves the schedule to the host.
    leaders: Option<Vec<PeerId>>,
    /// The height of the last live block, from which the next producers follow if there is no position.
    current_height: Option<Height>,
    /// The producers that were expected at the last review.
    expected: Vec<PeerId>,
    reviewed_at: Time,
    /// Until when small blocks are likely, or `None` before any block.
    small_until: Option<Time>,
    own_load: OwnLoad,
    /// The rate at which this node can relay.
    bits_per_s: u64,
    /// See [`Self::set_strain`].
    strain: f32,
    socket_lag: u8,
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
            leaders: None,
            current_height: None,
            expected: Vec::new(),
            reviewed_at: Time::ZERO,
            small_until: None,
            own_load: OwnLoad::default(),
            bits_per_s: u64::MAX,
            strain: 1.0,
            socket_lag: 0,
            unfed_since: None,
        }
    }

    pub fn forest(&self, id: ForestId) -> Option<&Forest> {
        self.forests.get(&id).map(|(forest, _)| forest)
    }

    /// The forests that are being tended.
    fn forests(&self) -> impl Iterator<Item = &Forest> {
        let tended = self.forests.values().filter(|(_, until)| *until >= self.reviewed_at);
        tended.map(|(forest, _)| forest)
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

    /// Takes in an advert. Returns its forest, if some stripe of that still has no parent.
    pub fn handle_advert(&mut self, slot: Slot, mut advert: Advert) -> Option<ForestId> {
        let mut forests = self.forests.iter_mut();
        let (&id @ (producer, _), (forest, _)) =
            forests.find(|(_, (forest, _))| forest.is_for(&advert))?;
        discount_rate(&mut advert, self.bits_per_s);
        if let Some(link) = self.links.get_mut(slot) {
            link.socket_lag = Some(advert.socket_lag);
            if producer == self.me || !self.expected.contains(&self.me) {
                link.stripe_time = Some(advert.stripe_time);
            }
        }
        forest.handle_advert(slot, advert);
        forest.is_incomplete().then_some(id)
    }

    /// The nearest expected producer that is [no sinkhole](Self::is_sinkhole), unless this node has a forest of its
    /// own for its next block.
    pub fn choose_hub(
        &self,
        roster: &Roster,
        neighbours: &Neighbours,
        draft: &Header,
    ) -> Option<Hub> {
        let size = Size::of(draft);
        let own = self.forests.get(&(self.me, size));
        if own.is_some_and(|(_, tended_until)| self.reviewed_at < *tended_until + LIVE_FOR) {
            return None;
        }
        let climbs = |&hub: &PeerId| Some((self.forest((hub, size))?.usual_distance()?, hub));
        let hubs = self.expected.iter().filter(|&&hub| !self.is_sinkhole((hub, size), neighbours));
        let (climb_ms, hub) = hubs.filter_map(climbs).min()?;
        Some(Hub { key: roster.member(hub).key, climb_ms: NonZeroU16::new(climb_ms)? })
    }

    /// Whether a forest's root is a neighbour that a borrowed block may vanish into. A root's offers must be taken,
    /// whatever its score, so it could draw the whole block. Only a pin may have too few first hops to do otherwise.
    fn is_sinkhole(&self, id @ (root, _): ForestId, neighbours: &Neighbours) -> bool {
        let Some((slot, neighbour)) = neighbours.iter().find(|(_, it)| it.id == root) else {
            return false;
        };
        let stripes = self.forest(id).map_or(0, |forest| forest.subscriptions(slot).0);
        self.links.get(slot).is_some_and(|link| link.is_suspect)
            || (!neighbour.role.is_pinned() && is_too_many(stripes, self.links.len()))
    }

    /// Takes note of a live block that goes down the forest of `root`. While it lives, that forest
    /// is tended if it is missing here, and its producer's if the block is large. Returns whether a
    /// forest was started.
    pub fn follow_block(
        &mut self,
        now: Time,
        config: &Settings,
        header: &Header,
        (producer, root): (PeerId, PeerId),
    ) -> bool {
        self.current_height = Some(header.height);
        let (size, small_until) = (Size::of(header), self.small_until.get_or_insert(now));
        if size == Size::Small {
            *small_until = now + LIVE_FOR;
            if let Some((forest, _)) = self.forests.get_mut(&(root, size)) {
                forest.keep_brisk(now + LIVE_FOR);
            }
            if producer == self.me {
                self.own_load.record_block(now, header);
            }
        }
        let missing = (!self.forests.contains_key(&(root, size))).then_some(root);
        let earned = (header.geometry.block_len() >= LARGE_BLOCK || header.stream.is_some())
            .then_some(producer);
        let mut started = false;
        for id in missing.into_iter().chain(earned).map(|id| (id, size)) {
            let others =
                self.forests.iter().filter(|&(&other, &(_, until))| other != id && until > now);
            if others.count() < MAX_UNEXPECTED {
                started |= self.tend(now, now + LIVE_FOR, config, id);
            }
        }
        started
    }

    /// Sets the producers that the host expects next. They replace the roster's schedule.
    pub fn expect(&mut self, producers: impl Iterator<Item = PeerId>) {
        self.named = producers.take(MAX_EXPECTED).collect();
    }

    /// The producers that the host [expects](Self::expect).
    pub fn named(&self) -> &[PeerId] {
        &self.named
    }

    /// Sets the leaders after the [height](Self::height), soonest first, or `None` if the roster knows them.
    pub fn set_leaders(&mut self, leaders: Option<Vec<PeerId>>) {
        self.leaders = leaders;
    }

    /// The height that the upcoming producers follow: the consensus `position`, or failing that the last live
    /// block's height, or else the `newest` known height.
    pub fn height(&self, position: Option<Height>, newest: Height) -> Height {
        position.or(self.current_height).unwrap_or(newest)
    }

    /// Tends a producer's forest, or starts one in place of the stalest. Returns whether it was
    /// started.
    fn tend(&mut self, now: Time, until: Time, config: &Settings, id: ForestId) -> bool {
        let (producer, size) = id;
        if let Some((_, tended_until)) = self.forests.get_mut(&id) {
            *tended_until = until.max(*tended_until);
            return false;
        }
        let alike = self.forests.iter().filter(|((_, other), _)| *other == size);
        if alike.clone().count() == MAX_FORESTS {
            let stalest = alike.map(|(&id, &(_, until))| (until, id)).min();
            self.forests.retain(|&id, _| Some(id) != stalest.map(|forest| forest.1));
        }
        if config.tuning.push {
            let key = &config.roster.member(producer).key;
            self.forests.insert(id, (Forest::new(now, key, size, producer == self.me), until));
        }
        config.tuning.push
    }

    /// Starts forests for the upcoming producers, and chooses parents again in each forest that is
    /// due. Who is upcoming follows from the [height](Self::height). `range` gives the one-way delay
    /// straight to a producer.
    pub fn review(
        &mut self,
        now: Time,
        config: &Settings,
        neighbours: &Neighbours,
        (position, newest): (Option<Height>, Height),
        mut range: impl FnMut(PeerId) -> Option<Duration>,
        rng: &mut impl Rng,
    ) -> Reviewed {
        for (slot, neighbour) in neighbours.sources() {
            // The operator vouches for a pin, whatever its stake.
            if let Some(link) = self.links.get_mut(slot).filter(|_| !neighbour.role.is_pinned()) {
                link.read_stakes(&config.roster, self.me, neighbour.id);
            }
        }
        let mut review = Reviewed::default();
        let height = self.height(position, newest);
        let (mut expected, large) = if self.named.is_empty() {
            let scheduled = || config.roster.upcoming(height.0, MAX_EXPECTED);
            (self.leaders.clone().unwrap_or_else(scheduled), config.tuning.warm_producers)
        } else {
            (self.named.clone(), MAX_FORESTS / 2)
        };
        let mut small = MAX_EXPECTED;
        if self.small_until.is_some_and(|until| until <= now) {
            expected.truncate(large);
            small = large / 2;
        }
        for (size, count) in [(Size::Large, large), (Size::Small, small)] {
            for &producer in expected.iter().take(count) {
                review.started |= self.tend(now, now, config, (producer, size));
            }
        }
        (self.expected, self.reviewed_at) = (expected, now);
        // A producer uses its dormant forest for one lifetime of a block, which then needs another.
        self.forests.retain(|_, (_, tended_until)| now < *tended_until + LIVE_FOR * 2);

        let mut adverts = PerSlot::<Vec<Advert>>::default();
        let mut urgencies = PerSlot::<Urgency>::default();
        let roots = self.own_load.roots(now);
        for (&(producer, size), (forest, tended_until)) in &mut self.forests {
            let care = match now.cmp(tended_until) {
                Ordering::Greater => Care::Dormant,
                Ordering::Equal if self.expected.first() != Some(&producer) => Care::Waiting,
                _ => Care::Pressing,
            };
            if !forest.is_due(now, care) {
                continue;
            }
            if producer != self.me
                && let Some(one_way) = range(producer)
            {
                forest.set_direct_delay(one_way);
            }
            let own = (roots, if size == Size::Large { lead_ms(self.strain) } else { 0 });
            let changes = forest.review(now, &self.links, neighbours.slot_of(producer), own, rng);
            if changes > 0 {
                tracing::debug!(producer = producer.0, stripes = changes, "changed parents");
            }
            review.changes += changes;
            for (slot, neighbour) in neighbours.iter() {
                // A producer shares out its stripes by the advertised stripe time, so in the advert
                // to the producer that time reflects any rate limit on the path between the two.
                let path = neighbour.rates.path_limit.filter(|_| neighbour.id == producer);
                let rate = path.map_or(u64::MAX, |rate| rate * BUSY_LINKS).min(self.bits_per_s);
                let own = (stripe_time(strained(rate, self.strain)), self.socket_lag);
                if let Some((advert, urgency)) = forest.poll_advert(now, slot, own) {
                    adverts[slot].push(advert);
                    urgencies[slot] = urgencies[slot].max(urgency);
                }
            }
        }
        for (slot, neighbour) in neighbours.iter() {
            let frames = adverts[slot].chunks(MAX_ADVERTS);
            review
                .adverts
                .extend(frames.map(|frame| (neighbour.id, frame.to_vec(), urgencies[slot])));
        }
        review
    }

    /// Sets the rate at which this node can relay. The lower it is, the more its adverts deter
    /// children.
    pub fn set_rate(&mut self, bits_per_s: u64) {
        self.bits_per_s = bits_per_s;
    }

    /// Sets this node's [strain](crate::strain), by which its adverts deter children, and the socket lag that they tell.
    pub fn set_strain(&mut self, strain: f32, socket_lag: u8) {
        (self.strain, self.socket_lag) = (strain, socket_lag);
    }

    /// The socket lags that the sources have advertised, in milliseconds.
    pub fn socket_lags(&self) -> impl Iterator<Item = u8> {
        self.links.values().filter_map(|link| link.socket_lag)
    }

    /// The socket lag that one source has advertised, in milliseconds.
    pub fn socket_lag_of(&self, slot: Slot) -> u8 {
        self.links.get(slot).and_then(|link| link.socket_lag).unwrap_or(0)
    }

    /// In how many stripes a neighbour is this node's parent, and in how many its child.
    pub fn subscriptions(&self, slot: Slot) -> (usize, usize) {
        let counts = self.forests().map(|forest| forest.subscriptions(slot));
        counts.fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1))
    }

    /// In how many stripes each neighbour is this node's parent.
    pub fn stripes_taken(&self) -> PerSlot<usize> {
        let mut taken = PerSlot::<usize>::default();
        for parent in self.forests().flat_map(Forest::parents) {
            taken[parent] += 1;
        }
        taken
    }

    /// Whether no neighbour has led to any expected producer through two refreshes of the adverts.
    pub fn poll_starved(&mut self, now: Time) -> bool {
        let is_fed = self.expected.is_empty() || self.forests().any(Forest::reaches_producer);
        self.unfed_since = if is_fed { None } else { self.unfed_since.or(Some(now)) };
        self.unfed_since.is_some_and(|since| now - since >= REFRESH * 2)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use rhizome_overlay::{Member, Role, Schedule};
    use rhizome_wire::wire::{Advertised, STRIPES};

    use super::*;
    use crate::fixtures::{
        ME, PRODUCER, advert, at, config, header, identity, link, neighbourhood, peer,
    };
    use crate::neighbourhood::Neighbourhood;
    use crate::score::Observation;

    struct Node {
        around: Neighbourhood,
        config: Settings,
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

        fn review(&mut self) -> Reviewed {
            self.now += Duration::from_millis(50);
            let Neighbourhood { trees, neighbours, .. } = &mut self.around;
            trees.review(
                self.now,
                &self.config,
                neighbours,
                (None, Height::ZERO),
                |_| None,
                &mut self.rng,
            )
        }

        fn hub(&self) -> Option<Hub> {
            let Neighbourhood { trees, neighbours, .. } = &self.around;
            trees.choose_hub(&self.config.roster, neighbours, &header(1, 1 << 20))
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

    /// How many stripes a node takes from, or as the producer gives to, the last of twelve equally near neighbours.
    /// That one has a `claimed` stripe time, and the others 300 Mbit/s.
    fn stripes_of_last(me: PeerId, mbit: u64, poor: &[PeerId], claimed: u32) -> usize {
        let mut node = Node::new(me, &[20; 12]);
        node.around.trees.set_rate(mbit * 1_000_000);
        let roster = &node.config.roster;
        let stake = |id| if poor.contains(&id) { 1 } else { 10 };
        let members =
            roster.ids().map(|id| Member { stake: stake(id), ..roster.member(id).clone() });
        let roster = Roster::new("test", 1500, 16 << 20, Schedule::Any, members.collect());
        node.config.roster = roster.unwrap().into();
        for slot in 0..12 {
            let advert = advert(if me == ME { offer(100) } else { Advertised::Nothing });
            let stripe_time = if slot == 11 { claimed } else { 11_250 };
            let advert = Advert { stripe_time, load: 32, ..advert };
            node.around.trees.handle_advert(slot, advert);
        }
        node.review();
        let forest = node.around.trees.forest((PRODUCER, Size::Large)).unwrap();
        let given = (0..STRIPES).filter(|&stripe| forest.first_hop(stripe) == Some(11));
        if me == ME { node.children_of(11) } else { given.count() }
    }

    #[test]
    fn a_wide_line_wins_more_stripes_and_no_claim_wins_most() {
        for (me, mbit, expected) in [
            (ME, 300, 5..=10),
            (ME, 10_000, 5..=16),
            (PRODUCER, 300, 2..=3),
            (PRODUCER, 10_000, 5..=5),
        ] {
            assert!(stripes_of_last(me, mbit, &[], 11_250) <= 3);
            for claimed in [0, 1_400] {
                let won = stripes_of_last(me, mbit, &[], claimed);
                assert!(expected.contains(&won), "{won} at {me:?}, {mbit} Mbit/s, for {claimed}");
            }
        }
    }

    #[test]
    fn a_strained_node_asks_more_for_its_load_on_any_line_and_still_offers_its_routes() {
        let told = |mbit: u64, strain| {
            let mut node = Node::new(ME, &[20, 20]);
            node.around.trees.set_rate(mbit * 1_000_000);
            node.around.trees.set_strain(strain, 40);
            node.hear(0, offer(100));
            let (_, adverts, _) = node.review().adverts.pop().unwrap();
            assert!(matches!(adverts[0].stripes[0], Advertised::Offer { .. }));
            assert_eq!(adverts[0].socket_lag, 40);
            adverts[0].stripe_time / 11_250
        };
        assert_eq!([told(300, 1.0), told(300, 9.3), told(10_000, 10.3)], [1, 9, 9]);
    }

    #[test]
    fn a_strained_leaf_asks_for_large_blocks_as_early_as_a_relay() {
        let asked = |strain| {
            let mut node = Node::new(ME, &[20]);
            node.around.trees.set_strain(strain, 40);
            node.hear(0, offer(100));
            node.review().adverts.pop().unwrap().1[0].stripes[0]
        };
        let leaf = |delay| Advertised::Subscription { delay, size: 1 };
        assert_eq!([asked(3.0), asked(9.0)], [leaf(0), leaf(150)]);
    }

    #[test]
    fn a_poor_neighbour_relays_only_to_the_poor() {
        let won = |me, poor: &[PeerId]| stripes_of_last(me, 300, poor, 11_250);
        assert_eq!([won(ME, &[peer(11)]), won(PRODUCER, &[peer(11), PRODUCER])], [0, 0]);
        assert!(won(ME, &[peer(11), ME]) >= 2);
    }

    #[test]
    fn a_distance_that_drifts_rides_along_and_a_lost_route_goes_at_once() {
        let mut node = Node::new(ME, &[20, 20]);
        node.hear(0, offer(100));
        (0..60).for_each(|_| drop(node.review()));
        let mut told_after = |entry| {
            node.hear(0, entry);
            let adverts = (0..3).flat_map(|_| node.review().adverts);
            Vec::from_iter(adverts.filter(|(to, ..)| *to == peer(1)).map(|(.., urgency)| urgency))
        };
        assert_eq!(told_after(offer(130)), [Urgency::Rider; 3]);
        assert_eq!(told_after(Advertised::Nothing), [Urgency::Due; 3]);
    }

    #[test]
    fn a_parent_is_sent_a_subscription_and_the_others_a_longer_offer() {
        let mut node = Node::new(ME, &[20, 20]);
        node.hear(0, offer(100));
        let adverts = node.review().adverts;
        let told =
            |slot| adverts.iter().find(|(to, ..)| *to == peer(slot)).unwrap().1[0].stripes[0];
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
    fn a_small_blocks_stripe_has_four_roots_from_near_to_far() {
        let mut node = Node::new(PRODUCER, &[2, 4, 6, 100, 102, 104, 200, 202, 204, 300, 302, 304]);
        (0..12).for_each(|slot| node.hear(slot, Advertised::Nothing));
        node.review();
        let forest = node.around.trees.forest((PRODUCER, Size::Small)).unwrap();
        for stripe in 0..STRIPES {
            assert!(forest.roots(stripe).map(|slot| slot / 3).eq([0, 1, 2, 3]));
        }
    }

    #[test]
    fn many_producers_have_a_small_forest_unless_the_blocks_are_large() {
        let mut node = Node::new(ME, &[20]);
        node.config = crate::fixtures::config_among(ME, 40);
        node.around.trees.expect((0..40).map(PeerId));
        let mut tended_after = |len: Option<usize>| {
            if let Some(block) = len.map(|len| header(1, len)) {
                let trees = &mut node.around.trees;
                trees.follow_block(node.now, &node.config, &block, (PRODUCER, PRODUCER));
            }
            node.review();
            node.around.trees.forests().count()
        };
        let counts = [None, Some(1 << 20), Some(1000)].map(&mut tended_after);
        assert_eq!(counts, [16 + 24, 16 + 8, 16 + 24]);
    }

    #[test]
    fn the_producer_offers_each_stripe_to_one_neighbour() {
        let mut node = Node::new(PRODUCER, &[10, 20, 30, 40, 50, 60, 70, 80]);
        (0..8).for_each(|slot| node.hear(slot, Advertised::Nothing));
        let adverts = node.review().adverts;
        for stripe in 0..STRIPES {
            let offers =
                adverts.iter().filter(|(_, all, _)| all[0].stripes[stripe] != Advertised::Nothing);
            assert_eq!(offers.count(), 1);
        }
    }

    #[test]
    fn a_suspect_is_no_first_hop() {
        let mut node = Node::new(PRODUCER, &[20; 12]);
        let Neighbourhood { trees, neighbours, scores, .. } = &mut node.around;
        (0..4).for_each(|slot| _ = scores.observe(node.now, peer(slot), Observation::Deaf));
        trees.refresh_links(neighbours, scores, 9.0);
        (0..12).for_each(|slot| node.hear(slot, Advertised::Nothing));
        node.review();
        let forest = node.around.trees.forest((PRODUCER, Size::Large)).unwrap();
        let stripes = |slot| (0..STRIPES).filter(|&it| forest.first_hop(it) == Some(slot)).count();
        assert_eq!([0, 1, 2, 3].map(stripes), [0; 4]);
    }

    #[test]
    fn a_suspect_that_is_cleared_gets_stripes_again() {
        let mut node = Node::new(PRODUCER, &[20; 12]);
        let has_stripes = |node: &mut Node| {
            let Neighbourhood { trees, neighbours, scores, .. } = &mut node.around;
            trees.refresh_links(neighbours, scores, 9.0);
            (0..12).for_each(|slot| node.hear(slot, Advertised::Nothing));
            node.review();
            let forest = node.around.trees.forest((PRODUCER, Size::Large)).unwrap();
            (0..STRIPES).any(|stripe| forest.first_hop(stripe) == Some(0))
        };
        node.around.scores.observe(node.now, peer(0), Observation::Deaf);
        assert!(!has_stripes(&mut node));
        for _ in 0..20 {
            node.around.scores.observe(node.now, peer(0), Observation::Behaved);
        }
        assert!(!node.around.scores.is_suspect(peer(0)));
        assert!((0..800).any(|_| has_stripes(&mut node)));
    }

    #[test]
    fn a_first_hop_that_did_not_take_up_its_stripes_is_tried_again_later() {
        let mut node = Node::new(PRODUCER, &[20; 12]);
        let stripes_of_first = |node: &Node| {
            let forest = node.around.trees.forest((PRODUCER, Size::Large)).unwrap();
            (0..STRIPES).filter(|&it| forest.first_hop(it) == Some(0)).count()
        };
        let mut history = Vec::new();
        for _ in 0..800 {
            node.hear(0, Advertised::Nothing);
            for slot in 1..12 {
                let (mut advert, trees) = (advert(offer(30)), &mut node.around.trees);
                let forest = trees.forest((PRODUCER, Size::Large)).unwrap();
                for stripe in (0..STRIPES).filter(|&it| forest.first_hop(it) == Some(slot)) {
                    advert.stripes[stripe] = Advertised::Subscription { delay: 0, size: 1 };
                }
                trees.handle_advert(slot, advert);
            }
            node.review();
            history.push(stripes_of_first(&node) > 0);
        }
        history.dedup();
        assert!(history.ends_with(&[true, false, true, false]), "{history:?}");
    }

    #[test]
    fn an_unproven_parent_loses_its_stripes_to_a_better_offer_at_once() {
        let kept = |observation| {
            let mut node = Node::new(ME, &[20, 20]);
            node.hear(0, offer(250));
            node.review();
            let Neighbourhood { trees, neighbours, scores, .. } = &mut node.around;
            scores.observe(node.now, peer(0), observation);
            trees.refresh_links(neighbours, scores, 9.0);
            node.hear(1, offer(100));
            node.review();
            node.children_of(0)
        };
        let [proven, unproven] = [Observation::Proven, Observation::Unproven].map(kept);
        assert!(unproven + 3 < proven, "{proven} and {unproven}");
    }

    #[test]
    fn a_new_forest_waits_a_while_for_a_better_offer_than_a_suspects() {
        let mut node = Node::new(ME, &[20]);
        let Neighbourhood { trees, neighbours, scores, .. } = &mut node.around;
        scores.observe(node.now, peer(0), Observation::Deaf);
        trees.refresh_links(neighbours, scores, 9.0);
        node.hear(0, offer(0));
        node.review();
        assert_eq!(node.children_of(0), 0);
        (0..40).for_each(|_| drop(node.review()));
        assert_eq!(node.children_of(0), STRIPES);
    }

    #[test]
    fn a_forest_costs_no_adverts_once_its_turn_is_over_except_to_a_latecomer() {
        let mut node = Node::new(ME, &[20, 20]);
        node.hear(0, offer(100));
        node.review();
        node.around.trees.expect([PeerId(15)].into_iter());
        let told = |node: &mut Node| {
            let adverts = (0..30).flat_map(|_| node.review().adverts).flat_map(|(_, all, _)| all);
            adverts.filter(|it| it.producer == advert(Advertised::Nothing).producer).count()
        };
        assert_eq!(told(&mut node), 0);
        assert_eq!(node.around.trees.forest((PRODUCER, Size::Large)).unwrap().parent(0), Some(0));
        node.hear(1, Advertised::Nothing);
        assert!((1..=2).contains(&told(&mut node)));
    }

    #[test]
    fn a_producer_borrows_a_forest_that_reaches_it_until_it_has_its_own() {
        let mut node = Node::new(ME, &[20]);
        let hub = Node::hub;
        assert_eq!(hub(&node), None);
        node.hear(0, offer(100));
        node.review();
        let found = hub(&node).map(|hub| (hub.key, hub.climb_ms.get()));
        assert_eq!(found, Some((identity(PRODUCER).key(), 119)));
        for (len, borrows) in [(1 << 20, true), (8 << 20, false)] {
            let (trees, block) = (&mut node.around.trees, header(1, len));
            trees.follow_block(node.now, &node.config, &block, (ME, PRODUCER));
            assert_eq!(hub(&node).is_some(), borrows);
        }
    }

    /// Whether a node with four other neighbours borrows from one that offers it so many stripes.
    fn borrows_from_neighbour(role: Role, stripes: usize, conduct: Observation) -> bool {
        let mut node = Node::new(ME, &[20; 4]);
        let slot = node.around.join(node.now, (PRODUCER, role), link(node.now, 20), [9; 32]);
        node.around.scores.observe(node.now, PRODUCER, conduct);
        node.around.refresh(node.now, |_| None);
        let mut from_root = advert(Advertised::Nothing);
        from_root.stripes[..stripes].fill(Advertised::Offer { distance: 0, hops: 0 });
        node.around.trees.handle_advert(slot.unwrap(), from_root);
        node.hear(0, offer(100));
        node.review();
        node.hub().is_some()
    }

    #[test]
    fn a_producer_borrows_from_no_suspect_and_from_no_root_that_would_take_most_of_the_block() {
        assert!(borrows_from_neighbour(Role::Matched, 5, Observation::Served));
        assert!(!borrows_from_neighbour(Role::Matched, 5, Observation::Withheld));
        assert!(!borrows_from_neighbour(Role::Matched, STRIPES, Observation::Served));
        assert!(borrows_from_neighbour(Role::Pinned, STRIPES, Observation::Served));
    }

    #[test]
    fn blocks_out_of_turn_leave_room_for_the_producers_that_the_host_names() {
        let mut node = Node::new(ME, &[20]);
        let (trees, block) = (&mut node.around.trees, header(1, 8 << 20));
        for id in (1..15).map(PeerId) {
            trees.follow_block(node.now, &node.config, &block, (id, id));
        }
        let large = trees.forests.keys().filter(|(_, size)| *size == Size::Large).count();
        assert_eq!(large, 1 + MAX_UNEXPECTED);
        for id in 100..100 + MAX_FORESTS - large {
            let dormant =
                (Forest::new(node.now, &identity(ME).key(), Size::Large, false), at(id as u64));
            trees.forests.insert((PeerId(id as u32), Size::Large), dormant);
        }
        trees.expect([PeerId(15)].into_iter());
        node.review();
        let kept = [15, 100, 101, 0]
            .map(|id| node.around.trees.forest((PeerId(id), Size::Large)).is_some());
        assert_eq!(kept, [true, false, true, true]);
    }
}
