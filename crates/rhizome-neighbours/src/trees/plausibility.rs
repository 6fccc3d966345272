//! Lower bounds on the distances that a neighbour is believed to have.
//!
//! A distance cannot be verified, and a false one spreads: honest nodes pass it on, until whole trees
//! hang from the liar. That is the sinkhole attack (Karlof and Wagner, 2003). But every node can
//! measure its delay straight to the producer, and no route through relays is as quick as that. So a
//! liar can at best seem as good as the best honest relay, and only until a block shows its lag.

use rhizome_wire::wire::{Advert, Advertised, STRIPES};

use super::link_cost::LinkCost;

/// A producer that seems farther than this, in milliseconds, has only been slow to answer.
const MAX_DIRECT_MS: f32 = 220.0;
/// No honest way down a tree takes this many milliseconds. Claims of longer ones are cut to it, and it
/// is the bound for routes through a suspect.
pub const LONGEST_WAY_MS: u16 = 380;
/// Corrections come in steps of this many milliseconds, because every change runs down the trees.
const STEP_MS: u16 = 8;

/// With fewer neighbours than this, one of them may have to supply most stripes.
const ENOUGH_NEIGHBOURS: usize = 4;
/// Given [`ENOUGH_NEIGHBOURS`], no honest node takes this many stripes from one parent.
const TOO_MANY_STRIPES: usize = STRIPES * 5 / 8;

/// The shortest distances that are believed here, in milliseconds. With `d` the direct delay:
///
/// ```text
/// best  = d + min(0.3 d, 45)
/// usual = d + min(0.7 d + 30, 110)
/// ```
///
/// These are fitted to the detours of honest routes; see `journal/distances.md`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    /// The bound for every stripe.
    best: u16,
    /// The bound for all but the best quarter of one neighbour's stripes.
    usual: u16,
}

impl Bounds {
    pub fn new(direct_ms: f32) -> Bounds {
        let step = f32::from(STEP_MS / 2);
        let direct = (direct_ms.min(MAX_DIRECT_MS) / step).round() * step;
        Bounds {
            best: (direct + (direct * 0.3).min(45.0)) as u16,
            usual: (direct + (30.0 + direct * 0.7).min(110.0)) as u16,
        }
    }

    /// What to add to all of a neighbour's offers. Stripes take different paths, so an honest relay
    /// is close to the best in only a few of them.
    pub fn correction(self, advert: &Advert, link: &LinkCost) -> u16 {
        let mut distances = advert.stripes.map(|entry| match entry {
            Advertised::Offer { distance, .. } => link.extend(distance),
            _ => u16::MAX,
        });
        let excess = self.usual.saturating_sub(*distances.select_nth_unstable(STRIPES / 4).1);
        excess / STEP_MS * STEP_MS
    }

    /// A distance through a neighbour, as this node believes it. One that is too short is raised only
    /// most of the way to the bound, so that shorter stays shorter.
    pub fn believe(self, distance: u16, is_suspect: bool) -> u16 {
        let least = if is_suspect { LONGEST_WAY_MS } else { self.best };
        distance + least.saturating_sub(distance) * 7 / 8
    }
}

/// Whether no honest pair of nodes would have so many stripes between them, beside so many neighbours.
pub(super) fn is_too_many(stripes: usize, neighbours: usize) -> bool {
    neighbours >= ENOUGH_NEIGHBOURS && stripes >= TOO_MANY_STRIPES
}

/// Ignores the subtrees that a neighbour claims, if it subscribes to most stripes. It is still
/// served, but last, and its claims go no further up the trees.
pub(super) fn discount_subtrees(advert: &mut Advert, neighbours: usize) {
    let subscribed = advert.stripes.iter().filter(|entry| entry.is_subscription()).count();
    if is_too_many(subscribed, neighbours) {
        for entry in advert.stripes.iter_mut().filter(|entry| entry.is_subscription()) {
            *entry = Advertised::Subscription { delay: 0, size: 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEAR: LinkCost = LinkCost {
        delay: 12,
        handicap: 0.0,
        is_suspect: false,
        is_unproven: false,
        lag: 0,
        narrowness: 0.0,
        stripe_time: None,
        socket_lag: None,
        low_stake: 0.0,
        penalty: 0.0,
    };

    /// The best stripe as believed 100 ms from the producer, if so many are offered at no distance.
    fn best_with_lies_in(lies: usize) -> u16 {
        let stripes = std::array::from_fn(|stripe| Advertised::Offer {
            distance: if stripe < lies { 0 } else { 200 },
            hops: 1,
        });
        let advert = Advert {
            producer: [0; 8],
            load: 0,
            large_subtrees: 0,
            stripe_time: 1,
            tree_delay: 0,
            socket_lag: 0,
            stripes,
        };
        let bounds = Bounds::new(100.0);
        bounds.believe(NEAR.extend(0) + bounds.correction(&advert, &NEAR), NEAR.is_suspect)
    }

    #[test]
    fn no_stripe_beats_the_direct_delay_and_most_stripes_cannot_come_near_it() {
        assert!((100..140).contains(&best_with_lies_in(4)));
        assert!(best_with_lies_in(STRIPES) > 180);
    }
}
