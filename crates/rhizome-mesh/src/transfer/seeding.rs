//! The producer's view of its own block: whom it gave each generation to, and what came of that.
//!
//! The producer's uplink sets the pace for everyone, so it sends each generation once, to the first
//! hop of its stripe, and a second time only if the first copy went nowhere. This is BitTorrent's
//! super-seeding (BEP 16).
//!
//! The producer receives no pieces, so it never has proof against anyone. But its neighbours report
//! their ranks, and a generation that several of them have without being sent it has got into the
//! mesh. A few neighbours can neither fake nor spoil that test. Many can. So first hops are also timed
//! by the neighbours that the producer drew at random, and a neighbour that claims what was sent to
//! nobody is not believed at all.

use std::time::Duration;

use rhizome_codec::Geometry;
use rhizome_link::Time;

use super::view::View;
use crate::backend::Backend;
use crate::score::{Conduct, WITHHELD_MS};
use crate::slot::{PerSlot, Slot, SlotSet, Slots, median};
use crate::time::in_ms;
use crate::trees::Forest;
use crate::wire::STRIPES;

/// A generation has spread once one in this many of the producer's neighbours has it from others.
const WITNESS_SHARE: usize = 3;
/// What relays may add to the links' delays before a generation is overdue, in milliseconds.
const RELAYING_MS: f32 = 150.0;
/// The same until the first other neighbour has it.
const FIRST_RELAYS_MS: f32 = 80.0;
/// Parity is not released until seeding is within this many generations of its end. By then a first
/// hop that was only slow has caught up, and a release cannot be taken back.
const RELEASE_LEAD: usize = 48;
/// The penalty, in milliseconds, at which a neighbour starts a block with a reliability of a half.
const HALF_RELIABLE_MS: f32 = 60.0;
/// How many generations' worth of evidence that starting value counts for.
const PRIOR: f32 = 2.0;
/// A first hop that is less reliable than this is sent its stripe only if nobody else asks.
const UNRELIABLE: f32 = 0.3;
/// What is left of the reliability of a neighbour that gets nothing from the rest of the mesh.
const ISOLATED: f32 = 0.25;
/// That is judged after this long, and once two neighbours have had this many generations from it.
const FED_WITHIN: Duration = Duration::from_millis(200);
const WELL_FED: usize = 24;
/// No one generation counts for more delay than this, in milliseconds.
const MAX_SPREAD_MS: f32 = 800.0;
/// How much longer one honest first hop's way to the random neighbours may be than another's.
const DETOUR_MS: f32 = 50.0;
/// A first hop is not judged on fewer generations.
const FEWEST_JUDGED: usize = 3;
/// How many milliseconds longer than the best first hop's another's generations may take to spread.
const GRACE_MS: f32 = 130.0;

/// Places in the producer's queue, in milliseconds behind the first copies that go to first hops.
const UNSENT_MS: f32 = 100.0;
const SECOND_COPY_MS: f32 = 200.0;
const EACH_HOLDER_MS: f32 = 300.0;
const UNRELIABLE_MS: f32 = 900.0;
const EACH_COPY_TAKEN_MS: f32 = 3.0;

/// The first copy of one generation.
#[derive(Clone, Copy, Debug)]
struct FirstCopy {
    /// None once that neighbour has gone.
    to: Option<Slot>,
    at: Time,
    /// Some neighbour has it from another.
    escaped: bool,
    /// When enough of them had.
    spread_at: Option<Time>,
    /// When the first of the random neighbours had it.
    seen_afar_at: Option<Time>,
}

pub(super) struct Seeding {
    first_copies: Vec<Option<FirstCopy>>,
    /// First hops are judged by these alone, because parity goes no further than it is needed.
    sources: usize,
    /// How many generations should get into the mesh.
    enough: usize,
    /// How many are being sent for that. The rest is parity that is held back.
    released: usize,
    /// The first hops whose generations mostly do not spread.
    failing: SlotSet,
    /// The chance that what each neighbour is given gets any further.
    reliability: PerSlot<f32>,
    /// How many generations each has been sent that were already out.
    second_copies: PerSlot<usize>,
    /// Neighbours that are not believed, and so are no witnesses.
    suspects: SlotSet,
    /// The neighbours that the producer drew at random.
    random: SlotSet,
    /// The block has never been out before, so all that there is of it came from here.
    is_first: bool,
    /// Neighbours that claimed a generation which nobody could have had.
    liars: SlotSet,
}

impl Seeding {
    /// `parity` generations are sent in any case.
    pub fn new(geometry: Geometry, parity: usize, is_first: bool) -> Seeding {
        let enough = geometry.sources() + parity.min(geometry.parity_count());
        Seeding {
            first_copies: vec![None; geometry.generations()],
            sources: geometry.sources(),
            enough,
            released: enough,
            failing: SlotSet::default(),
            reliability: std::array::from_fn(|_| 1.0),
            second_copies: PerSlot::default(),
            suspects: SlotSet::default(),
            random: SlotSet::default(),
            is_first,
            liars: SlotSet::default(),
        }
    }

    /// How many generations, from the first, are to be sent.
    pub fn released(&self) -> usize {
        self.released
    }

    pub fn leave(&mut self, slot: Slot) {
        self.liars.remove(slot);
        self.failing.remove(slot);
        self.second_copies[slot] = 0;
        for copy in self.first_copies.iter_mut().flatten() {
            copy.to.take_if(|to| *to == slot);
        }
    }

    /// A neighbour is being sent its first pieces of a generation.
    pub fn record_sent(&mut self, now: Time, slot: Slot, generation: usize) {
        match &mut self.first_copies[generation] {
            Some(_) => self.second_copies[slot] += 1,
            first => {
                let (to, escaped, spread_at, seen_afar_at) = (Some(slot), false, None, None);
                *first = Some(FirstCopy { to, at: now, escaped, spread_at, seen_afar_at });
            }
        }
    }

    /// A neighbour says that it has all of a generation.
    pub fn handle_complete<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        holder: Slot,
        generation: usize,
    ) {
        let Some(copy) = &mut self.first_copies[generation] else {
            // It is not out, so an honest node can have it only if enough is out to restore it.
            if self.is_first && self.first_copies.iter().flatten().count() < self.sources {
                self.liars.insert(holder);
            }
            return;
        };
        if self.random.contains(holder) {
            copy.seen_afar_at.get_or_insert(view.now);
        }
        let sent_to = view.peers.sent_to(generation);
        let others = (view.peers.peers().iter())
            .filter(|&slot| !sent_to.contains(slot) && !self.suspects.contains(slot));
        let answered = others.clone().filter(|&slot| view.peers.has_answered(slot)).count();
        let witnesses = others.filter(|&slot| view.peers.is_complete(slot, generation)).count();
        copy.escaped |= witnesses > 0;
        if witnesses * WITNESS_SHARE >= answered {
            copy.spread_at.get_or_insert(view.now);
        }
    }

    /// Works out each neighbour's reliability, from its past and from this block so far, and releases
    /// parity for the stripes that fail. Returns whether there is more to send.
    pub fn review<B: Backend>(&mut self, view: &View<'_, B>, random: SlotSet) -> bool {
        self.random = random;
        let (now, isolated, allowed) = (view.now, isolated(view), allowed_ms(view));
        let began = self.first_copies.iter().flatten().map(|copy| copy.at).min();
        for (slot, neighbour) in view.neighbours.iter() {
            self.suspects.set(slot, view.scores.is_suspect(slot) || self.liars.contains(slot));
            if self.liars.contains(slot) {
                self.random.remove(slot);
                self.reliability[slot] = 0.0;
                self.failing.insert(slot);
                continue;
            }
            let prior = HALF_RELIABLE_MS / (HALF_RELIABLE_MS + view.scores.penalty(slot));
            let (mut good, mut all) = (prior * PRIOR, PRIOR);
            for copy in self.first_copies_to(slot) {
                let took = copy.spread_at.unwrap_or(now) - copy.at;
                let overdue = in_ms(took) > allowed + in_ms(neighbour.one_way());
                good += f32::from(copy.spread_at.is_some() && !overdue);
                all += f32::from(copy.spread_at.is_some() || overdue);
            }
            // A far neighbour needs its round trip to have anything, and to say so.
            let min_rtt = neighbour.link.min_rtt;
            let had_time = began.is_some_and(|at| now - at > min_rtt + FED_WITHIN);
            let share = if had_time && isolated.contains(slot) { ISOLATED } else { 1.0 };
            self.reliability[slot] = share * good / all;
            let limit = allowed - RELAYING_MS + FIRST_RELAYS_MS + in_ms(min_rtt);
            let due = self.first_copies_to(slot).filter(|copy| in_ms(now - copy.at) > limit);
            let stuck: i32 = due.map(|copy| if copy.escaped { -1 } else { 1 }).sum();
            self.failing.set(slot, stuck >= 2);
        }
        view.forest.is_some_and(|forest| self.release_parity(forest))
    }

    /// How far back in the producer's queue a neighbour's request goes, in milliseconds.
    ///
    /// Until every generation is out once, a second copy of any delays the whole mesh. After that,
    /// what the fewest hold goes first, to whoever is likeliest to pass it on.
    pub fn offset_ms<B: Backend>(&self, view: &View<'_, B>, generation: usize, slot: Slot) -> f32 {
        let (reliability, sent_to) = (self.reliability[slot], view.peers.sent_to(generation));
        let is_first_copy = match self.first_copies[generation] {
            Some(copy) => copy.to == Some(slot),
            None => view.is_first_hop(slot, generation),
        };
        if is_first_copy {
            return if reliability >= UNRELIABLE { 0.0 } else { SECOND_COPY_MS };
        }
        let for_peer = (1.0 - reliability) * UNRELIABLE_MS;
        if sent_to.is_empty() {
            return UNSENT_MS + for_peer / 4.0;
        } else if sent_to.contains(slot) {
            return SECOND_COPY_MS + for_peer;
        }
        let holders = (view.peers.peers().iter())
            .filter(|&other| sent_to.contains(other) || view.peers.is_complete(other, generation));
        let held: f32 = holders.map(|other| self.reliability[other]).sum();
        SECOND_COPY_MS
            + for_peer
            + held * EACH_HOLDER_MS
            + self.second_copies[slot] as f32 * EACH_COPY_TAKEN_MS
    }

    /// Each neighbour's mark for the block, by how much longer than they should its generations took
    /// to spread.
    pub fn conduct<B: Backend>(&self, view: &View<'_, B>) -> Slots<Conduct> {
        let (mut took, mut took_afar) = (Slots::default(), Slots::default());
        for (slot, neighbour) in view.neighbours.iter() {
            let one_way = in_ms(neighbour.one_way());
            if let Some(ms) = self.mean_ms(view.now, slot, |copy| copy.spread_at) {
                took.insert(slot, ms - one_way);
            }
            // One random neighbour alone might be hostile, and none is a witness for itself.
            if let Some(ms) = self.mean_ms(view.now, slot, |copy| copy.seen_afar_at)
                && self.random.len() > 1
                && !self.random.contains(slot)
            {
                took_afar.insert(slot, (ms, 2.0 * one_way));
            }
        }
        // When the whole mesh is slow, no first hop is to blame.
        let best = took.values().copied().fold(f32::MAX, f32::min);
        let usual = best.max(allowed_ms(view) - RELAYING_MS);
        let best_afar = took_afar.values().map(|&(ms, _)| ms).fold(f32::MAX, f32::min);
        let late_ms = |slot| {
            let afar = took_afar.get(slot).map(|(ms, rtt)| ms - rtt - best_afar - DETOUR_MS);
            Some((took.get(slot)? - usual).max(afar.unwrap_or(f32::MIN)))
        };
        let conduct = |slot| match late_ms(slot) {
            _ if self.liars.contains(slot) => Conduct::Lied,
            Some(ms) if ms > GRACE_MS => {
                Conduct::Withheld((2.0 * (ms - GRACE_MS)).min(WITHHELD_MS))
            }
            Some(_) => Conduct::Good,
            None => Conduct::Untried,
        };
        view.peers.peers().iter().map(|slot| (slot, conduct(slot))).collect()
    }

    /// Makes up for the generations that are stuck, or will be. Parity in a sound stripe reaches
    /// everyone unasked, where a second copy has to be pulled at every hop.
    fn release_parity(&mut self, forest: &Forest) -> bool {
        let near_end = &self.first_copies[self.enough.saturating_sub(RELEASE_LEAD)..];
        if near_end.iter().all(Option::is_none) {
            return false;
        }
        let gets_out = |&generation: &usize| {
            let first_hop = forest.first_hop(generation % STRIPES);
            match self.first_copies[generation] {
                Some(copy) if copy.escaped || copy.spread_at.is_some() => true,
                Some(copy) if copy.to != first_hop => false,
                _ => first_hop.is_some_and(|slot| !self.failing.contains(slot)),
            }
        };
        let count = self.first_copies.len();
        let needed =
            (0..count).filter(gets_out).nth(self.enough - 1).map_or(count, |last| last + 1);
        let is_more = needed > self.released;
        if is_more {
            tracing::debug!(generations = needed - self.released, "released more parity");
            self.released = needed;
        }
        is_more
    }

    fn first_copies_to(&self, slot: Slot) -> impl Iterator<Item = &FirstCopy> {
        self.first_copies[..self.sources].iter().flatten().filter(move |it| it.to == Some(slot))
    }

    /// How long a first hop's generations took to get somewhere, if it had enough to be judged on.
    fn mean_ms(&self, now: Time, slot: Slot, seen: fn(&FirstCopy) -> Option<Time>) -> Option<f32> {
        let took = |copy: &FirstCopy| in_ms(seen(copy).unwrap_or(now) - copy.at).min(MAX_SPREAD_MS);
        let count = self.first_copies_to(slot).count();
        let sum: f32 = self.first_copies_to(slot).map(took).sum();
        (count >= FEWEST_JUDGED).then(|| sum / count as f32)
    }
}

/// How long after it reaches its first hop the producer should hear that a generation has spread.
fn allowed_ms<B: Backend>(view: &View<'_, B>) -> f32 {
    let witnesses = view.neighbours.iter().filter(|&(slot, _)| !view.scores.is_suspect(slot));
    median(witnesses.map(|(_, neighbour)| neighbour.link.min_rtt)).map_or(0.0, in_ms) + RELAYING_MS
}

/// The neighbours that have nothing but what the producer sent them, while others have plenty. They
/// are dead, or everyone else has cut them off, and what they are given ends there.
fn isolated<B: Backend>(view: &View<'_, B>) -> SlotSet {
    let from_others = |slot| {
        let generations = 0..view.block.generations().len();
        let unsent = generations.filter(|&it| !view.peers.sent_to(it).contains(slot));
        unsent.filter(|&generation| view.peers.is_complete(slot, generation)).count()
    };
    let counts: Slots<usize> = view.peers.peers().iter().map(|it| (it, from_others(it))).collect();
    let can_tell = counts.values().filter(|&&count| count >= WELL_FED).count() >= 2;
    counts.iter().filter(|&(_, &count)| can_tell && count == 0).map(|(slot, _)| slot).collect()
}
