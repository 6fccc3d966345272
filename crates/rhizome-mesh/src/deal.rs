//! The producer's view of its own block: whom it gave each generation to, and what came of that.
//!
//! The producer gets no pieces, so it never has proof against anyone. But its neighbours report their
//! ranks, and a generation that several of them have without being sent it has got into the mesh. That
//! test asks nothing about why a root failed, and a few neighbours can neither fake nor spoil it.
//! Many can. So roots are also timed by the producer's random picks, which nobody can arrange to be,
//! and a neighbour that claims what the producer has sent to nobody is not believed at all.

use std::time::Duration;

use rhizome_codec::Geometry;
use rhizome_link::Time;

use crate::Suite;
use crate::block::{Dealings, Generation, Supply, Transfer};
use crate::config::in_ms;
use crate::overlay::MAX_NEIGHBOURS;
use crate::peer::{Peer, Slot, SlotSet, Slots};
use crate::routes::Routes;
use crate::wire::LANES;

/// A generation has spread once one in this many of the producer's neighbours has it from others.
const WITNESS_SHARE: usize = 3;
/// What relays may add to the links' delays before a generation is overdue, in milliseconds.
const RELAYING_MS: f32 = 150.0;
/// The same until the first other neighbour has it.
const FIRST_RELAYS_MS: f32 = 80.0;
/// The reserve is not touched until the deal is within this many generations of its end. By then a
/// root that was only slow has caught up, and a release cannot be taken back.
const RESERVE_LEAD: usize = 48;
/// The penalty, in milliseconds, at which a neighbour starts a block with half its credit.
const HALF_CREDIT_MS: f32 = 60.0;
/// How many generations' worth of evidence that starting credit counts for.
const PRIOR: f32 = 2.0;
/// A root that has less credit than this is dealt to only if nobody else asks.
const DISCREDITED: f32 = 0.3;
/// What is left of the credit of a neighbour that gets nothing from the rest of the mesh.
const STRANDED: f32 = 0.25;
/// That is judged after this long, and once two neighbours have had this many generations from it.
const FED_WITHIN: Duration = Duration::from_millis(200);
const WELL_FED: usize = 24;
/// No one generation counts for more delay than this, in milliseconds.
const MAX_SPREAD_MS: f32 = 800.0;
/// How much longer one honest root's way to the random picks may be than another's, in milliseconds.
const DETOUR_MS: f32 = 50.0;
/// A root is not judged on fewer generations.
const FEWEST_JUDGED: usize = 3;

/// Places in the producer's queue, in milliseconds behind the first copies that go to roots.
const STAND_IN: f32 = 100.0;
const AFTER_THE_DEAL: f32 = 200.0;
const EACH_HOLDER: f32 = 300.0;
const NO_CREDIT: f32 = 900.0;
const EACH_COPY_TAKEN: f32 = 3.0;

/// The first copy of one generation.
#[derive(Clone, Copy, Debug)]
struct Dealt {
    /// None once that neighbour has gone.
    root: Option<Slot>,
    at: Time,
    spread_at: Option<Time>,
    /// Some neighbour has it from another.
    escaped: bool,
    /// When the first of the random picks had it.
    seen_afar_at: Option<Time>,
}

pub(crate) struct Deal {
    dealt: Vec<Option<Dealt>>,
    /// Roots are judged by these alone, because a spare goes no further than it is needed.
    sources: usize,
    /// How many generations should get into the mesh.
    enough: usize,
    /// How many are being dealt for that. The rest are spares in reserve.
    released: usize,
    /// The roots whose generations mostly do not spread.
    failing: SlotSet,
    /// The chance that what each neighbour is given gets any further.
    credit: [f32; MAX_NEIGHBOURS],
    /// How many generations each has been sent that were already out.
    copies: [usize; MAX_NEIGHBOURS],
    /// Neighbours that have kept things back, and so are no witnesses.
    suspects: SlotSet,
    /// The neighbours that the producer drew at random.
    picks: SlotSet,
    /// The block has never been out before, so all that there is of it came from this deal.
    is_first: bool,
    /// Neighbours that claimed a generation which nobody could have had.
    liars: SlotSet,
}

impl Deal {
    pub fn new(geometry: Geometry, spares: usize, is_first: bool) -> Deal {
        let enough = geometry.sources() + spares.min(geometry.parity_count());
        Deal {
            dealt: vec![None; geometry.generations()],
            sources: geometry.sources(),
            enough,
            released: enough,
            failing: SlotSet::default(),
            credit: [1.0; MAX_NEIGHBOURS],
            copies: [0; MAX_NEIGHBOURS],
            suspects: SlotSet::default(),
            picks: SlotSet::default(),
            is_first,
            liars: SlotSet::default(),
        }
    }

    /// Notes that a neighbour is being sent its first pieces of a generation.
    pub fn note_sent(&mut self, now: Time, generation: usize, slot: Slot) {
        match &mut self.dealt[generation] {
            Some(_) => self.copies[slot] += 1,
            first => {
                *first = Some(Dealt {
                    root: Some(slot),
                    at: now,
                    spread_at: None,
                    escaped: false,
                    seen_afar_at: None,
                })
            }
        }
    }

    /// Whether no honest node can have a generation: it is not out, nor is enough to restore it.
    fn is_secret(&self, generation: usize) -> bool {
        self.is_first
            && self.dealt[generation].is_none()
            && self.dealt.iter().flatten().count() < self.sources
    }

    pub fn has_lied(&self, slot: Slot) -> bool {
        self.liars.contains(slot)
    }

    pub fn forget(&mut self, slot: Slot) {
        self.liars.set(slot, false);
        self.failing.set(slot, false);
        self.copies[slot] = 0;
        for dealt in self.dealt.iter_mut().flatten() {
            dealt.root.take_if(|root| *root == slot);
        }
    }

    fn dealt_to(&self, slot: Slot) -> impl Iterator<Item = &Dealt> {
        self.dealt[..self.sources].iter().flatten().filter(move |dealt| dealt.root == Some(slot))
    }

    /// Works out each neighbour's credit from its past and from this block so far.
    pub fn review<S: Suite>(
        &mut self,
        now: Time,
        peers: &Slots<Peer<S>>,
        picks: SlotSet,
        stranded: SlotSet,
    ) {
        self.picks = picks;
        let began = self.dealt.iter().flatten().map(|dealt| dealt.at).min();
        let allowed = allowed_ms(peers);
        for (slot, peer) in peers.iter() {
            self.suspects.set(slot, peer.is_suspect() || self.has_lied(slot));
            if self.has_lied(slot) {
                self.picks.set(slot, false);
                self.credit[slot] = 0.0;
                self.failing.set(slot, true);
                continue;
            }
            let prior = HALF_CREDIT_MS / (HALF_CREDIT_MS + peer.penalty);
            let (mut good, mut all) = (prior * PRIOR, PRIOR);
            for dealt in self.dealt_to(slot) {
                let overdue = in_ms(dealt.took(now)) > allowed + in_ms(peer.one_way());
                good += f32::from(dealt.spread_at.is_some() && !overdue);
                all += f32::from(dealt.spread_at.is_some() || overdue);
            }
            // A far neighbour needs its round trip to have anything, and to say so.
            let had_time = began.is_some_and(|at| now - at > peer.link.min_rtt + FED_WITHIN);
            let share = if had_time && stranded.contains(slot) { STRANDED } else { 1.0 };
            self.credit[slot] = share * good / all;
            let limit = allowed - RELAYING_MS + FIRST_RELAYS_MS + in_ms(peer.link.min_rtt);
            let due = self.dealt_to(slot).filter(|dealt| in_ms(now - dealt.at) > limit);
            let stuck: i32 = due.map(|dealt| if dealt.escaped { -1 } else { 1 }).sum();
            self.failing.set(slot, stuck >= 2);
        }
    }

    pub fn released(&self) -> usize {
        self.released
    }

    /// Makes up for the generations that are stuck, or will be. A spare in a sound lane reaches
    /// everyone unasked, where a second copy has to be pulled at every hop. Returns whether there
    /// are more to deal.
    pub fn release_reserve(&mut self, routes: &Routes) -> bool {
        if self.dealt[self.enough.saturating_sub(RESERVE_LEAD)..].iter().all(Option::is_none) {
            return false;
        }
        let is_sound = |root: Option<Slot>| root.is_some_and(|root| !self.failing.contains(root));
        let gets_out = |&generation: &usize| match self.dealt[generation] {
            Some(dealt) if dealt.escaped || dealt.spread_at.is_some() => true,
            Some(dealt) if dealt.root != routes.root(generation % LANES) => false,
            _ => is_sound(routes.root(generation % LANES)),
        };
        let last = (0..self.dealt.len()).filter(gets_out).nth(self.enough - 1);
        let before = self.released;
        self.released = before.max(last.map_or(self.dealt.len(), |last| last + 1));
        self.released > before
    }

    /// For each root, how many milliseconds longer than they should its generations took to spread.
    pub fn lateness<S: Suite>(&self, now: Time, peers: &Slots<Peer<S>>) -> Slots<f32> {
        let (mut took, mut took_afar) = (Slots::default(), Slots::default());
        for (slot, peer) in peers.iter() {
            let one_way = in_ms(peer.one_way());
            *took.place(slot) = self.mean_ms(now, slot, |it| it.spread_at).map(|ms| ms - one_way);
            // One pick alone might be hostile, and none is a witness for itself.
            *took_afar.place(slot) = (self.mean_ms(now, slot, |it| it.seen_afar_at))
                .filter(|_| self.picks.len() > 1 && !self.picks.contains(slot))
                .map(|ms| (ms, 2.0 * one_way));
        }
        // When the whole mesh is slow, no root is to blame.
        let best = took.iter().map(|(_, &ms)| ms).fold(f32::MAX, f32::min);
        let usual = best.max(allowed_ms(peers) - RELAYING_MS);
        let best_afar = took_afar.iter().map(|(_, &(ms, _))| ms).fold(f32::MAX, f32::min);
        for (slot, ms) in took.iter_mut() {
            *ms -= usual;
            if let Some((afar, there_and_back)) = took_afar.get(slot) {
                *ms = ms.max(afar - there_and_back - best_afar - DETOUR_MS);
            }
        }
        took
    }

    /// How long a root's generations took to get somewhere, if it had enough to be judged on.
    fn mean_ms(&self, now: Time, root: Slot, arrival: fn(&Dealt) -> Option<Time>) -> Option<f32> {
        let took =
            |dealt: &Dealt| in_ms(arrival(dealt).unwrap_or(now) - dealt.at).min(MAX_SPREAD_MS);
        let count = self.dealt_to(root).count();
        (count >= FEWEST_JUDGED).then(|| self.dealt_to(root).map(took).sum::<f32>() / count as f32)
    }
}

impl Dealt {
    fn took(&self, now: Time) -> Duration {
        self.spread_at.unwrap_or(now) - self.at
    }
}

/// How long after it reaches its root the producer should hear that a generation has spread.
fn allowed_ms<S: Suite>(peers: &Slots<Peer<S>>) -> f32 {
    let witnesses = peers.iter().filter(|(_, peer)| !peer.is_suspect());
    let mut trips: Vec<_> = witnesses.map(|(_, peer)| peer.link.min_rtt).collect();
    trips.sort_unstable();
    trips.get(trips.len() / 2).map_or(0.0, |&trip| in_ms(trip)) + RELAYING_MS
}

impl<S: Suite> Transfer<S> {
    /// The neighbours that have next to nothing but what the producer sent them, while others have
    /// plenty. They are dead, or everyone else has cut them off, and what they are given ends there.
    pub fn stranded(&self) -> SlotSet {
        let from_others = |slot, with: &Dealings| {
            let whole = |(state, supply): &(&Generation<S>, &Supply)| {
                !state.sent_to.contains(slot) && supply.have.is_whole(state.shape.pieces)
            };
            self.generations.iter().zip(&with.supplies).filter(whole).count()
        };
        let counts: Vec<_> =
            self.dealings.iter().map(|(slot, with)| (slot, from_others(slot, with))).collect();
        let mut stranded = SlotSet::default();
        if counts.iter().filter(|&&(_, count)| count >= WELL_FED).count() >= 2 {
            counts.iter().for_each(|&(slot, count)| stranded.set(slot, count == 0));
        }
        stranded
    }

    /// Sees whether a generation of the node's own block has spread, now that someone has it whole.
    pub fn note_spread(&mut self, now: Time, generation: usize, holder: Slot) {
        let Some(own) = &mut self.own else { return };
        if own.deal.is_secret(generation) {
            own.deal.liars.set(holder, true);
        }
        let Some(dealt) = &mut own.deal.dealt[generation] else { return };
        if own.deal.picks.contains(holder) {
            dealt.seen_afar_at.get_or_insert(now);
        }
        let state = &self.generations[generation];
        let (mut others, mut witnesses) = (0, 0);
        let may_witness = |slot| !state.sent_to.contains(slot) && !own.deal.suspects.contains(slot);
        for (_, with) in self.dealings.iter().filter(|(slot, _)| may_witness(*slot)) {
            others += usize::from(with.heard.is_some());
            witnesses += usize::from(with.supplies[generation].have.is_whole(state.shape.pieces));
        }
        dealt.escaped |= witnesses > 0;
        if witnesses * WITNESS_SHARE >= others {
            dealt.spread_at.get_or_insert(now);
        }
    }

    /// How far back in the producer's queue a neighbour's order goes, in milliseconds.
    ///
    /// Until every generation is out once, a second copy of any delays the whole mesh. After that,
    /// what the fewest hold goes first, to whoever is likeliest to pass it on.
    pub fn place_in_deal(&self, deal: &Deal, generation: usize, slot: Slot, is_root: bool) -> f32 {
        let state = &self.generations[generation];
        let credit = deal.credit[slot];
        let first = match deal.dealt[generation] {
            Some(dealt) => dealt.root == Some(slot),
            None => is_root,
        };
        if first && credit >= DISCREDITED {
            return 0.0;
        } else if first {
            return AFTER_THE_DEAL;
        }
        let standing = (1.0 - credit) * NO_CREDIT;
        if state.sent_to.is_empty() {
            return STAND_IN + standing / 4.0;
        } else if state.sent_to.contains(slot) {
            return AFTER_THE_DEAL + standing;
        }
        let holders = self.dealings.iter().filter(|(other, with)| {
            state.sent_to.contains(*other)
                || with.supplies[generation].have.is_whole(state.shape.pieces)
        });
        let held: f32 = holders.map(|(other, _)| deal.credit[other]).sum();
        AFTER_THE_DEAL + standing + held * EACH_HOLDER + deal.copies[slot] as f32 * EACH_COPY_TAKEN
    }
}
