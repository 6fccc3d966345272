//! The producer's view of its own block: whom it gave each generation to, and what came of that.
//!
//! The producer's uplink sets the pace for everyone, so it sends each generation once, to the first
//! hop of its stripe, and a second time only if the first copy went nowhere. This is BitTorrent's
//! super-seeding (BEP 16). While a first hop is silent, another *stands in* for it: the generation is
//! pushed to that one, and climbs from there as it would in borrowed trees.
//!
//! The producer receives no pieces, so it never has proof against anyone. But its neighbours report
//! their ranks, and a generation that several of them have without being sent it has got into the
//! mesh. A few lying neighbours cannot change the outcome of that test. Many could, by reporting
//! every generation as complete, so a neighbour that claims a generation before it was sent is no
//! witness for that generation.
//!
//! When all are slow, nobody is to blame. So every limit follows the first hops that are seen to pass
//! generations on. Those that pass nothing on move no limit, however many they are. See `journal/blame.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_codec::Geometry;
use rhizome_link::{PeerId, Time};
use rhizome_overlay::MAX_NEIGHBOURS;
use rhizome_trace::Stage;
use rhizome_wire::wire::{RankReport, STRIPES};

use super::download::short;
use super::view::{DEADLINE, SHORT, TAIL, View};
use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::score::Observation;
use crate::slot::{PerSlot, Slot, SlotSet, median};
use crate::time::{ON_TIME, in_ms, ms};
use crate::trees::Size;

/// A generation has spread once one in this many of the producer's neighbours has it from others.
const WITNESS_SHARE: usize = 3;
/// What relays may add to the links' delays before a second neighbour has a generation, in milliseconds.
const RELAYING_MS: f32 = 80.0;
/// Where it is longer, they may add this many times the [usual wait](Seeding::usual_wait_ms). A first hop
/// that is seen to relay the block may add twice that.
const USUAL_WAITS: f32 = 2.0;
/// A neighbour that lacks only one in this many generations may have peers that have restored the block.
const LAST_PART: usize = 8;
/// So many second copies of one generation are more than one failed child explains.
const BYPASSING_COPIES: usize = 3;
/// Parity is not released until seeding is within this many generations of its end. By then a first
/// hop that was only slow has caught up, and a release cannot be taken back.
const RELEASE_LEAD: usize = 48;
/// With fewer members than this, pulls reach everyone in a hop or two, and parity for a generation
/// that has had a second copy would only be received as well.
const DEEP_FROM: usize = 100;
/// A narrow grant below this rate in bit/s is that of a slow line. It is a fifth of the envelope's least.
const SLOW_LINE: u64 = 40_000_000;
/// How long the stripes go on moving once a producer's links have come up.
const TREES_FORM_IN: Duration = Duration::from_secs(4);
/// The score penalty, in milliseconds, at which a neighbour's [reliability](Seeding::reliability)
/// is a half.
const HALF_RELIABLE_MS: f32 = 60.0;

/// The offset in the producer's queue, in milliseconds behind first copies, of a generation that some
/// neighbour has been sent already. One that nobody has been sent goes halfway between.
const SECOND_COPY_MS: f32 = 200.0;
/// Added to a second copy's offset for each reliable neighbour that holds the generation. A requester
/// with no reliability waits as if a quarter of all neighbours did.
const EACH_HOLDER_MS: f32 = 300.0;

/// The first copy of one generation.
#[derive(Clone, Copy, Debug)]
struct FirstCopy {
    /// The neighbour that the copy was sent to, or `None` once that neighbour has left.
    to: Option<Slot>,
    at: Time,
    /// When some neighbour first had the generation without having been sent it from here.
    escaped_at: Option<Time>,
    /// That neighbour can only have had it by way of the first hop: there was no second copy, and the
    /// block was too far from its end to be restored from parity.
    is_passed_on: bool,
    /// A second copy has been sent.
    is_repeated: bool,
    /// When one in [`WITNESS_SHARE`] of the neighbours had the generation in that way.
    spread_at: Option<Time>,
    /// It left under a segment that some neighbours declined, and needs no parity for that.
    is_excused: bool,
}

impl FirstCopy {
    /// Whether the generation is lost to the trees: the first copy had got nowhere when a second
    /// copy was asked for. Others then have the generation too, but by pulls, which take a round
    /// trip at every hop. In borrowed trees a second copy shows nothing, because the producer has
    /// subscribers of its own.
    fn is_written_off<B: Backend>(&self, view: &View<'_, B>) -> bool {
        self.is_repeated
            && self.escaped_at.is_none()
            && view.members >= DEEP_FROM
            && !view.block.is_borrowing()
    }
}

pub(super) struct Seeding {
    first_copies: Vec<Option<FirstCopy>>,
    /// The number of source generations. First hops are judged by these alone, because parity goes
    /// no further than it is needed.
    sources: usize,
    /// How many generations should get into the mesh.
    enough: usize,
    /// How many generations are being sent so that `enough` get in. Later parity is held back.
    released: usize,
    /// The first hops whose generations mostly do not spread.
    failing: SlotSet,
    /// How long a generation may take to get beyond each first hop. It is 0 for one that is failing, or
    /// is not seen to relay in trees that have formed.
    trusted_ms: PerSlot<f32>,
    /// The same for every first hop.
    limit_ms: PerSlot<f32>,
    /// The first hops whose conduct has been returned.
    judged: SlotSet,
    /// For each generation, the neighbours that said that they had it before it was sent.
    claimed_early: Vec<SlotSet>,
    /// The source generations that no neighbour has yet reported as complete.
    unreceived: BTreeSet<usize>,
    /// When the last of the others was first reported so.
    received_at: Option<Time>,
    /// The block has never been out before, so all that there is of it came from here.
    is_first: bool,
}

impl Seeding {
    /// `parity` is how many parity generations are sent even if no stripe fails.
    pub fn new(geometry: Geometry, parity: usize, is_first: bool) -> Seeding {
        let enough = geometry.sources() + parity.min(geometry.parity_count());
        Seeding {
            first_copies: vec![None; geometry.generations()],
            sources: geometry.sources(),
            enough,
            released: enough,
            failing: SlotSet::default(),
            trusted_ms: PerSlot::default(),
            limit_ms: PerSlot::default(),
            judged: SlotSet::default(),
            claimed_early: vec![SlotSet::default(); geometry.generations()],
            unreceived: (0..geometry.sources()).collect(),
            received_at: None,
            is_first,
        }
    }

    /// Takes in a stream's further generations.
    pub fn grow(&mut self, geometry: Geometry) {
        self.first_copies.resize(geometry.generations(), None);
        self.claimed_early.resize(geometry.generations(), SlotSet::default());
        self.unreceived.extend(self.sources..geometry.sources());
        self.sources = geometry.sources();
        self.set_usual_parity(0);
    }

    /// Sends so many parity generations even if no stripe fails.
    pub fn set_usual_parity(&mut self, parity: usize) {
        self.enough = self.sources + parity;
        self.released = self.enough;
    }

    /// How many generations, from the first, are to be sent.
    pub fn released(&self) -> usize {
        self.released
    }

    /// How many first copies a neighbour has been sent.
    pub fn dealt(&self, slot: Slot) -> usize {
        self.first_copies.iter().flatten().filter(|copy| copy.to == Some(slot)).count()
    }

    /// Whether each source generation has reached some neighbour.
    pub fn has_got_out(&self) -> bool {
        self.unreceived.is_empty()
    }

    /// Whether a source generation has yet to reach any neighbour.
    pub fn is_unreceived(&self, generation: usize) -> bool {
        self.unreceived.contains(&generation)
    }

    /// Whether further source generations still reach the neighbours.
    pub fn is_getting_out(&self, now: Time) -> bool {
        self.received_at.is_some_and(|at| now - at < ON_TIME)
    }

    /// Forgets the first copies that these neighbours have dropped unread, since they took no segment. Nor can
    /// they have shown what became of the others, so no first hop answers for those.
    pub fn begin_anew(&mut self, decliners: SlotSet) {
        self.failing = SlotSet::default();
        for first in &mut self.first_copies {
            first.take_if(|copy| {
                copy.to.is_some_and(|to| decliners.contains(to)) && !copy.is_repeated
            });
            if let Some(copy) = first {
                (copy.to, copy.is_excused) = (None, true);
            }
        }
    }

    pub fn leave(&mut self, slot: Slot) {
        self.failing.remove(slot);
        self.claimed_early.iter_mut().for_each(|slots| slots.remove(slot));
        for copy in self.first_copies.iter_mut().flatten() {
            copy.to.take_if(|to| *to == slot);
        }
    }

    /// A neighbour is being sent its first pieces of a generation.
    pub fn record_sent(&mut self, now: Time, slot: Slot, generation: usize) {
        match &mut self.first_copies[generation] {
            Some(copy) => copy.is_repeated = true,
            first => {
                *first = Some(FirstCopy {
                    to: Some(slot),
                    at: now,
                    escaped_at: None,
                    is_passed_on: false,
                    is_repeated: false,
                    spread_at: None,
                    is_excused: false,
                });
            }
        }
    }

    /// A neighbour says that it has all of a generation. Returns whether that is too early to have
    /// come from here: the generation has not been sent, and too few others have been to restore it.
    pub fn is_early_claim(&mut self, slot: Slot, generation: usize) -> bool {
        let is_early = self.is_first
            && self.first_copies[generation].is_none()
            && self.first_copies.iter().flatten().count() < self.sources;
        if is_early {
            self.claimed_early[generation].insert(slot);
        }
        is_early
    }

    /// One more neighbour says that it has all of a generation.
    pub fn handle_complete<B: Backend>(&mut self, view: &View<'_, B>, generation: usize) {
        if self.unreceived.remove(&generation) {
            self.received_at = Some(view.now);
        }
        let Some(copy) = &mut self.first_copies[generation] else { return };
        let (sent_to, early) = (view.peers.sent_to(generation), self.claimed_early[generation]);
        let others = witnesses(view)
            .map(|(slot, _)| slot)
            .filter(|&slot| !sent_to.contains(slot) && !early.contains(slot));
        let answered = others.clone().filter(|&slot| view.peers.has_answered(slot)).count();
        let holders = others.filter(|&slot| view.peers.is_complete(slot, generation));
        if let Some(holder) = holders.clone().next()
            && copy.escaped_at.is_none()
            && !copy.is_written_off(view)
        {
            copy.escaped_at = Some(view.now);
            copy.is_passed_on =
                !copy.is_repeated && view.peers.lacking(holder) * LAST_PART > self.sources;
        }
        if holders.count() * WITNESS_SHARE >= answered {
            copy.spread_at.get_or_insert(view.now);
        }
    }

    /// Finds the first hops that are silent or whose generations mostly go nowhere, and releases parity for their stripes.
    /// Returns whether there is more to send.
    pub fn review<B: Backend>(&mut self, view: &View<'_, B>) -> bool {
        let (usual_rtt_ms, usual_wait_ms) = (usual_rtt_ms(view), self.usual_wait_ms(view));
        // Trees that are still forming are slow, and each neighbour would take a second copy before any first hop is
        // seen to relay. A block that is sent again is not pushed, so it needs those copies.
        let is_on_credit =
            self.is_first && view.neighbours.are_all_younger(view.now, TREES_FORM_IN);
        for (slot, neighbour) in view.neighbours.iter() {
            let links_ms = usual_rtt_ms + in_ms(neighbour.link.rtt + view.slowdown());
            let relays = self.passed_on_share(view, slot) > 0.0
                && self.skipped(view, slot, links_ms + RELAYING_MS) < 2;
            let times = if relays { 2.0 * USUAL_WAITS } else { USUAL_WAITS };
            let limit = links_ms + RELAYING_MS.max(times * usual_wait_ms);
            let verdict = |copy: &FirstCopy| {
                if copy.escaped_at.is_some() {
                    -1
                } else {
                    let is_lost = !relays && copy.is_written_off(view);
                    i32::from(is_lost || in_ms(view.now - copy.at) > limit)
                }
            };
            let stuck: i32 = self.first_copies_to(view, slot).map(verdict).sum();
            // Only another neighbour can show that a generation has got on.
            let is_stuck = stuck >= 2 && view.neighbours.len() > 1;
            // One that has the block has nothing more to report.
            let is_finished = view.peers.has_answered(slot) && view.peers.has_enough(slot);
            self.failing.set(slot, is_stuck || (view.is_out(slot) && !is_finished));
            self.limit_ms[slot] = limit;
            self.trusted_ms[slot] =
                if (relays || is_on_credit) && !self.failing.contains(slot) { limit } else { 0.0 };
        }
        view.forest.is_some() && self.release_parity(view)
    }

    /// Lowers to 1 the rank that a neighbour is told of each generation that a sound first hop is
    /// spreading, so that the neighbour asks for no second copy. Only the producer can tell such a
    /// generation from one that is stuck. Rank 1 still shows when the generation left.
    pub fn understate<B: Backend>(
        &self,
        view: &View<'_, B>,
        slot: Slot,
        reports: &mut [RankReport],
    ) {
        if !view.is_before_deadline() || view.peers.lacking(slot) <= TAIL {
            return;
        }
        for (generation, report) in reports.iter_mut().enumerate() {
            let copy = self.first_copies[generation];
            let moved_at = copy.map_or(view.now, |copy| copy.escaped_at.unwrap_or(copy.at));
            if let Some(first_hop) = view.first_hop(generation)
                && first_hop != slot
                && copy.is_none_or(|copy| !copy.is_repeated)
                && in_ms(view.now - moved_at) < self.trusted_ms[first_hop]
                && !view.peers.requested_by(generation).contains(slot)
            {
                *report = RankReport::new(report.rank().min(1), report.has_manifest(), false);
            }
        }
    }

    /// The source generations that a silent first hop has not passed on, each with a stand-in.
    pub fn stand_ins<B: Backend>(&self, view: &View<'_, B>) -> Vec<(usize, Slot)> {
        let first_hops = (0..STRIPES).filter_map(|stripe| view.first_hop(stripe));
        let is_sound =
            |&slot: &Slot| view.peers.expecting().contains(slot) && !self.failing.contains(slot);
        let sound: Vec<_> = first_hops.filter(is_sound).collect();
        let orphaned = (0..self.sources).filter(|&generation| {
            is_orphaned(view, generation)
                && self.first_copies[generation].is_none_or(|copy| copy.escaped_at.is_none())
        });
        let stand_in =
            |generation: usize| Some(sound[(generation % STRIPES).checked_rem(sound.len())?]);
        orphaned.filter_map(|generation| Some((generation, stand_in(generation)?))).collect()
    }

    /// How far back in the producer's queue a neighbour's request goes, in milliseconds.
    ///
    /// Until every generation is out once, a second copy of any delays the whole mesh. After that,
    /// what the fewest hold goes first, to whoever is likeliest to pass it on.
    pub fn offset_ms<B: Backend>(&self, view: &View<'_, B>, generation: usize, slot: Slot) -> f32 {
        let (reliability, sent_to) = (self.reliability(view, slot), view.peers.sent_to(generation));
        let is_first_copy = match self.first_copies[generation] {
            Some(copy) => copy.to == Some(slot),
            None => view.is_first_hop(slot, generation),
        };
        let stands_in =
            view.peers.climbs_to(generation) == Some(slot) && is_orphaned(view, generation);
        if is_first_copy || stands_in {
            return if self.failing.contains(slot) { SECOND_COPY_MS } else { 0.0 };
        }
        let for_peer = (1.0 - reliability) * EACH_HOLDER_MS * (MAX_NEIGHBOURS / 4) as f32;
        if sent_to.is_empty() {
            return SECOND_COPY_MS / 2.0 + for_peer / 4.0;
        } else if sent_to.contains(slot) {
            return SECOND_COPY_MS + for_peer;
        }
        let holders = (view.peers.peers().iter())
            .filter(|&other| sent_to.contains(other) || view.peers.is_complete(other, generation));
        let held: f32 = holders.map(|other| self.reliability(view, other)).sum();
        SECOND_COPY_MS + for_peer + held * EACH_HOLDER_MS
    }

    /// What became of a first hop's copies, once each has had its time. It is returned only once.
    ///
    /// A copy is late if it was not passed on, and no other neighbour had it within the first hop's limit. A first
    /// hop withholds if most of its copies are late, and it passes on hardly any. If none relays, the
    /// verdict waits for the deadline. It also withholds if it [was bypassed](Self::was_bypassed).
    pub fn poll_conduct<B: Backend>(&mut self, view: &View<'_, B>) -> Vec<(PeerId, Observation)> {
        let mut conduct = Vec::new();
        let is_relaying = |slot| self.passed_on_share(view, slot) > 0.0;
        let is_plain = self.has_got_out() && view.peers.peers().iter().any(is_relaying);
        // Only another neighbour can show that a generation has got on.
        if !view.is_live() || view.neighbours.len() < 2 || (view.is_before_deadline() && !is_plain)
        {
            return conduct;
        }
        for (slot, hop) in view.peer_links() {
            // The usual wait grows without end if the only first hop that relays has passed on just a few.
            let limit = ms(self.limit_ms[slot]).min(DEADLINE / 2 + view.slowdown());
            let copies = Vec::from_iter(self.first_copies_to(view, slot).copied());
            if self.judged.contains(slot) || copies.iter().any(|copy| view.now < copy.at + limit) {
                continue;
            }
            self.judged.insert(slot);
            // On a clean link timeouts bring second copies sooner, and those must not pass for the first.
            let links = ms(usual_rtt_ms(view)) + hop.link.rtt + view.slowdown();
            let haste = if is_plain { short(view, hop).div_duration_f32(SHORT) } else { 1.0 };
            let repeated_limit = limit - limit.saturating_sub(links).mul_f32(1.0 - haste);
            let is_late = |copy: &&FirstCopy| {
                let limit = if copy.is_repeated { repeated_limit } else { limit };
                !copy.is_passed_on
                    && copy.escaped_at.or(copy.spread_at).is_none_or(|at| at > copy.at + limit)
            };
            let late = copies.iter().filter(is_late).count();
            let verdict =
                |index| if index < late { Observation::Late } else { Observation::Served };
            conduct.extend((0..copies.len()).map(|index| (hop.id, verdict(index))));
            let is_up = !hop.has_outages(view.now) && !hop.is_silent(view.now);
            let is_failing = late > (copies.len() / 2).max(1)
                && self.passed_on_share(view, slot) * (LAST_PART as f32) < 1.0;
            if is_up && (is_failing || is_plain && self.was_bypassed(view, slot, hop)) {
                conduct.push((hop.id, Observation::Withheld));
            }
        }
        conduct
    }

    /// Whether several neighbours took second copies of half of an idle first hop's generations, in a [swift](View::is_swift) block.
    /// Such copies and parity are everywhere before any limit, so a first hop that keeps back a part is never late.
    fn was_bypassed<B: Backend>(&self, view: &View<'_, B>, slot: Slot, hop: &Neighbour) -> bool {
        let own = (0..self.sources).filter(|&generation| view.first_hop(generation) == Some(slot));
        let bypassed = own.clone().filter(|&generation| {
            view.peers.is_complete(slot, generation)
                && view.peers.sent_to(generation).len() > BYPASSING_COPIES
                && self.first_copies[generation].is_some_and(|copy| !copy.is_passed_on)
        });
        let is_idle = hop.backlog.is_zero() && !hop.has_lagged(view.now, view.block.opened_at());
        view.is_swift()
            && view.block.root().1 == Size::Large
            && !view.block.is_borrowing()
            && is_idle
            && bypassed.count() >= own.count().div_ceil(2).max(2)
    }

    /// Releases parity to make up for generations that went, or will go, to failing first hops.
    /// Parity in a working stripe reaches everyone unasked, whereas a second copy has to be pulled
    /// at every hop. Returns whether any was released.
    fn release_parity<B: Backend>(&mut self, view: &View<'_, B>) -> bool {
        let near_end = &self.first_copies[self.enough.saturating_sub(RELEASE_LEAD)..];
        if near_end.iter().all(Option::is_none) || is_among_slow_lines(view) {
            return false;
        }
        let is_failing = |slot| self.failing.contains(slot);
        let gets_out = |&generation: &usize| {
            let first_hop = view.first_hop(generation);
            match self.first_copies[generation] {
                Some(copy) if copy.is_excused => true,
                Some(copy) if copy.is_written_off(view) => !copy.to.is_none_or(is_failing),
                Some(copy) if copy.escaped_at.or(copy.spread_at).is_some() => true,
                Some(copy) if copy.to != first_hop => {
                    copy.to.is_some_and(|to| !is_failing(to) && is_slowed_by_bursts(view, to))
                }
                _ => !first_hop.is_none_or(is_failing),
            }
        };
        let count = self.first_copies.len();
        let needed =
            (0..count).filter(gets_out).nth(self.enough - 1).map_or(count, |last| last + 1);
        let is_more = needed > self.released;
        if is_more {
            view.trace.stage(view.now, view.block.id().height.0, Stage::Released(needed as u32));
            self.released = needed;
        }
        is_more
    }

    /// The estimated chance that a neighbour passes on what it is sent. It is 0 for a first hop
    /// whose generations of this block mostly do not spread (see [`Self::review`]), and otherwise
    /// `HALF_RELIABLE_MS / (HALF_RELIABLE_MS + its score's penalty)`.
    fn reliability<B: Backend>(&self, view: &View<'_, B>, slot: Slot) -> f32 {
        let neighbour = view.neighbours.get(slot).filter(|_| !self.failing.contains(slot));
        neighbour.map_or(0.0, |neighbour| {
            HALF_RELIABLE_MS / (HALF_RELIABLE_MS + view.scores.penalty(neighbour.id))
        })
    }

    /// The first copies of a first hop's own stripes. Any others have no tree to spread by.
    fn first_copies_to<B: Backend>(
        &self,
        view: &View<'_, B>,
        slot: Slot,
    ) -> impl Iterator<Item = &FirstCopy> {
        let own = (0..self.sources)
            .filter(move |&generation| view.first_hop(generation).is_none_or(|hop| hop == slot));
        let copies = own.filter_map(|generation| self.first_copies[generation].as_ref());
        copies.filter(move |copy| copy.to == Some(slot))
    }

    /// The share of a first hop's generations that it was seen to pass on.
    fn passed_on_share<B: Backend>(&self, view: &View<'_, B>, slot: Slot) -> f32 {
        let passed_on = self.first_copies_to(view, slot).map(|copy| copy.is_passed_on);
        mean(passed_on.map(f32::from)).unwrap_or(0.0)
    }

    /// How many generations a first hop has not passed on within this time, although it has passed on a
    /// later one of their stripe. A slow relay keeps the order, and one that withholds a part does not.
    fn skipped<B: Backend>(&self, view: &View<'_, B>, slot: Slot, within_ms: f32) -> usize {
        let of_stripe = |stripe| {
            let copies = self.first_copies.iter().skip(stripe).step_by(STRIPES).rev().flatten();
            let overtaken = copies.skip_while(|copy| !copy.is_passed_on);
            overtaken
                .filter(|copy| !copy.is_passed_on && in_ms(view.now - copy.at) > within_ms)
                .count()
        };
        (0..STRIPES).filter(|&stripe| view.is_first_hop(slot, stripe)).map(of_stripe).sum()
    }

    /// How long generations have waited so far to be passed on, beyond the link's round trip, at the
    /// median of the first hops that have passed any on.
    fn usual_wait_ms<B: Backend>(&self, view: &View<'_, B>) -> f32 {
        let waited = |copy: &FirstCopy| {
            in_ms(copy.escaped_at.or(copy.spread_at).unwrap_or(view.now) - copy.at)
        };
        let relaying =
            view.neighbours.iter().filter(|&(slot, _)| self.passed_on_share(view, slot) > 0.0);
        let waits = relaying.filter_map(|(slot, neighbour)| {
            Some(mean(self.first_copies_to(view, slot).map(waited))? - in_ms(neighbour.link.rtt))
        });
        median(waits).unwrap_or(0.0)
    }
}

fn mean(values: impl Iterator<Item = f32>) -> Option<f32> {
    let (count, sum) = values.fold((0, 0.0), |(count, sum), value| (count + 1, sum + value));
    (count > 0).then(|| sum / count as f32)
}

/// Whether a generation's first hop has fallen silent.
fn is_orphaned<B: Backend>(view: &View<'_, B>, generation: usize) -> bool {
    view.first_hop(generation).is_some_and(|slot| view.is_out(slot))
}

/// The neighbours whose reports are believed: all that are not suspects.
fn witnesses<'a, B: Backend>(
    view: &'a View<'a, B>,
) -> impl Iterator<Item = (Slot, &'a Neighbour)> + Clone {
    view.neighbours.sources().filter(|(_, neighbour)| !view.scores.is_suspect(neighbour.id))
}

/// About how long a generation takes from its first hop to a witness, and the news back: the median
/// round trip to the [`witnesses`], by way of the root. Sentries stand beside the producer, but reach
/// each other through the mesh, so theirs is the tree delay.
fn usual_rtt_ms<B: Backend>(view: &View<'_, B>) -> f32 {
    let rtt_ms = |neighbour: &Neighbour| match view.forest {
        Some(forest) if neighbour.role.is_pinned() => forest.tree_delay_ms(),
        _ => in_ms(neighbour.link.rtt),
    };
    median(witnesses(view).map(|(_, neighbour)| rtt_ms(neighbour))).unwrap_or(0.0)
        + 2.0 * in_ms(view.climb())
}

/// Whether most neighbours are on slow lines, beside some that are not, in a shallow mesh. The slow ones show too late what
/// has spread. The others take second copies meanwhile, and would receive parity as well.
fn is_among_slow_lines<B: Backend>(view: &View<'_, B>) -> bool {
    let grants = view.neighbours.iter().filter_map(|(_, neighbour)| neighbour.link.grant);
    let slow = grants.clone().filter(|grant| grant.is_narrow && grant.bits_per_s < SLOW_LINE);
    view.members < DEEP_FROM
        && 2 * slow.count() > view.neighbours.len()
        && grants.filter(|grant| !grant.is_narrow).count() >= 2
}

/// Whether bursts of loss explain why a neighbour has lost a stripe, and has yet to pass on its copies.
///
/// A first hop often takes a burst for a narrow path, and its toll then moves the stripe. Its copies still get out, after
/// their repairs. In a shallow mesh pulls bring them to everyone, so parity for them would only be received as well.
fn is_slowed_by_bursts<B: Backend>(view: &View<'_, B>, slot: Slot) -> bool {
    let is_narrow = |hop: &Neighbour| hop.link.grant.is_some_and(|grant| grant.is_narrow);
    let with_bursts = view.neighbours.iter().filter(|(_, other)| other.has_bursts()).count();
    view.members < DEEP_FROM
        && 2 * with_bursts > view.neighbours.len()
        && view.neighbours.get(slot).is_some_and(is_narrow)
}

#[cfg(test)]
mod tests {
    use rhizome_link::PeerId;
    use rhizome_wire::names::Height;
    use rhizome_wire::wire::RankReport;

    use super::*;
    use crate::backend::Ristretto;
    use crate::fixtures::{ME, PRODUCER, at, header, link, neighbourhood, peer};
    use crate::job::BlockId;
    use crate::transfer::assembly::Assembly;
    use crate::transfer::availability::Availability;

    /// Whether the first hop of three generations is failing, once a third neighbour has them.
    fn is_failing(has_second_copies: bool, members: usize, root: PeerId) -> bool {
        let mut around = neighbourhood(PRODUCER, &[10, 10, 10]);
        around.members = members;
        let id = BlockId { height: Height(1), attempt: 1 };
        let mut block = Assembly::<Ristretto>::new(at(0), id, header(1, 1 << 20), PRODUCER);
        block.set_root(root);
        let mut peers = Availability::new(block.geometry());
        let mut seeding = Seeding::new(block.geometry(), 0, true);
        for generation in 0..3 {
            for slot in 0..=usize::from(has_second_copies) {
                seeding.record_sent(at(0), slot, generation);
                peers.record_sent(slot, generation);
            }
            peers.record_report(2, generation, RankReport::new(32, true, false));
            seeding.handle_complete(&View::new(at(20), &block, &peers, &around), generation);
        }
        seeding.review(&View::new(at(20), &block, &peers, &around));
        seeding.failing.contains(0)
    }

    #[test]
    fn silence_counts_against_a_first_hop_only_while_it_lacks_the_block() {
        let around = neighbourhood(PRODUCER, &[10, 10]);
        let id = BlockId { height: Height(1), attempt: 1 };
        let mut block = Assembly::<Ristretto>::new(at(0), id, header(1, 1 << 20), PRODUCER);
        block.set_born(at(0), at(0));
        let mut peers = Availability::new(block.geometry());
        for slot in 0..2 {
            peers.join(slot);
            peers.begin_feedback(slot, 1);
            for generation in slot..block.sources() {
                peers.record_report(slot, generation, RankReport::new(32, true, false));
            }
        }
        let mut seeding = Seeding::new(block.geometry(), 0, true);
        let view = View::new(at(1000), &block, &peers, &around);
        assert!(view.is_out(0) && view.is_out(1));
        seeding.review(&view);
        assert_eq!([0, 1].map(|slot| seeding.failing.contains(slot)), [false, true]);
    }

    #[test]
    fn in_a_large_mesh_what_spreads_from_second_copies_does_not_excuse_a_first_hop() {
        assert!(is_failing(true, 1000, PRODUCER));
        assert!(!is_failing(false, 1000, PRODUCER) && !is_failing(true, 12, PRODUCER));
        assert!(!is_failing(true, 1000, ME), "the trees are borrowed");
    }

    /// The last verdicts on four first hops, whose generations reach a fifth neighbour after these times.
    /// Those of the first `repeated` have had second copies by then.
    fn verdicts(took_ms: [u64; 4], repeated: usize) -> [Option<Observation>; 4] {
        let mut around = neighbourhood(PRODUCER, &[0; 6]);
        around.refresh(at(3000), |_| Some(link(at(3000), 0)));
        let id = BlockId { height: Height(1), attempt: 1 };
        let mut block = Assembly::<Ristretto>::new(at(0), id, header(1, 1 << 20), PRODUCER);
        block.set_born(at(0), at(0));
        let mut peers = Availability::new(block.geometry());
        let mut seeding = Seeding::new(block.geometry(), 0, true);
        for generation in 0..12 {
            let first_hop = generation % 4;
            peers.join(first_hop);
            for slot in [first_hop].into_iter().chain((first_hop < repeated).then_some(5)) {
                seeding.record_sent(at(0), slot, generation);
                peers.record_sent(slot, generation);
            }
            peers.record_report(4, generation, RankReport::new(32, true, false));
            let view = View::new(at(took_ms[first_hop]), &block, &peers, &around);
            seeding.handle_complete(&view, generation);
        }
        let view = View::new(at(3000), &block, &peers, &around);
        seeding.review(&view);
        let conduct = seeding.poll_conduct(&view);
        std::array::from_fn(|slot| Some(conduct.iter().rfind(|(id, _)| *id == peer(slot))?.1))
    }

    #[test]
    fn a_first_hop_that_passes_its_generations_on_has_served_however_slowly() {
        let served = [Some(Observation::Served); 4];
        assert_eq!(verdicts([600, 550, 500, 100], 0), served);
        assert_eq!(verdicts([600, 550, 500, 100], 1), served);
        assert_eq!(verdicts([600, 100, 100, 100], 0), served);
    }

    #[test]
    fn first_hops_that_pass_nothing_on_do_not_excuse_each_other() {
        let (withheld, served) = (Some(Observation::Withheld), Some(Observation::Served));
        assert_eq!(verdicts([600, 550, 500, 100], 3), [withheld, withheld, withheld, served]);
        assert_eq!(verdicts([600, 550, 500, 450], 4), [withheld; 4]);
    }

    #[test]
    fn a_borrowing_producer_can_look_for_stand_ins_with_fewer_generations_than_stripes() {
        let around = neighbourhood(PRODUCER, &[10, 10, 10]);
        let id = BlockId { height: Height(1), attempt: 1 };
        let mut block = Assembly::<Ristretto>::new(at(0), id, header(1, 1 << 18), PRODUCER);
        block.begin_own();
        block.set_root(ME);
        let peers = Availability::new(block.geometry());
        let seeding = Seeding::new(block.geometry(), 0, true);
        assert_eq!(seeding.stand_ins(&View::new(at(20), &block, &peers, &around)), []);
    }
}
