//! Sets of heights, as runs of consecutive ones.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rhizome_overlay::{PublicKey, Votes};

use crate::names::Height;

/// Consecutive heights.
pub type Span = RangeInclusive<Height>;

/// The most spans in a set. The lowest are forgotten first.
const MAX_SPANS: usize = 1024;
/// A chain can go on for a while in a gap of more heights.
const LONG_GAP: u64 = 256;

/// The last height of each span, by its first. No two spans touch.
#[derive(Clone, Default)]
pub struct Spans(BTreeMap<Height, Height>);

impl Spans {
    /// The empty set.
    pub const NONE: Spans = Spans(BTreeMap::new());

    /// A set with all these heights. Where they are too many spans, it has some between them too, and forgets none.
    pub fn covering(spans: Vec<Span>) -> Spans {
        cover(spans, MAX_SPANS).into_iter().collect()
    }

    /// Whether the set has this height.
    pub fn contains(&self, height: Height) -> bool {
        self.covers(height..=height)
    }

    /// Whether it has all these heights.
    pub fn covers(&self, span: Span) -> bool {
        self.0.range(..=span.start()).next_back().is_some_and(|(_, last)| span.end() <= last)
    }

    /// The highest height in the set.
    pub fn highest(&self) -> Option<Height> {
        self.0.values().next_back().copied()
    }

    /// The highest one that is not above `limit`.
    pub fn highest_up_to(&self, limit: Height) -> Option<Height> {
        self.0.range(..=limit).next_back().map(|(_, &last)| last.min(limit))
    }

    /// The set's spans, which do not touch.
    pub fn highest_first(&self) -> impl Iterator<Item = Span> {
        self.0.iter().rev().map(|(&first, &last)| first..=last)
    }

    /// Removes the heights above this one.
    pub fn truncate(&mut self, highest: Height) {
        self.0.retain(|&first, last| {
            *last = highest.min(*last);
            first <= highest
        });
    }

    /// The heights that `others` lacks.
    pub fn without(&self, others: &Spans) -> Spans {
        let mut left = Spans::default();
        for (&first, &last) in &self.0 {
            let mut top = Some(last);
            for (&start, &end) in
                others.0.range(..=last).rev().take_while(|(_, end)| **end >= first)
            {
                left.extend(top.filter(|&top| end < top).map(|top| end.plus(1)..=top));
                top = (start > first).then(|| start.below());
            }
            left.extend(top.map(|top| first..=top));
        }
        left
    }

    /// Adds heights. Returns whether any is new.
    pub fn insert(&mut self, span: Span) -> bool {
        let (mut first, mut last) = span.into_inner();
        if first > last || self.covers(first..=last) {
            return false;
        }
        while let Some((&start, &end)) = self.0.range(..=last.plus(1)).next_back()
            && first <= end.plus(1)
        {
            self.0.remove(&start);
            (first, last) = (first.min(start), last.max(end));
        }
        self.0.insert(first, last);
        let forgotten = (self.0.len() > MAX_SPANS).then(|| self.0.pop_first()).flatten();
        forgotten != Some((first, last))
    }
}

impl Extend<Span> for Spans {
    fn extend<I: IntoIterator<Item = Span>>(&mut self, spans: I) {
        spans.into_iter().for_each(|span| _ = self.insert(span));
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Spans {
        let mut set = Spans::default();
        set.extend(spans);
        set
    }
}

/// The spans that these heights make. Both go highest first.
pub fn of_heights(heights: impl Iterator<Item = Height>) -> Vec<Span> {
    let heights: Vec<_> = heights.collect();
    heights
        .chunk_by(|high, low| high.below() == *low)
        .map(|run| run[run.len() - 1]..=run[0])
        .collect()
}

/// At most so many spans, highest first, that have all these heights. The widest gaps stay open.
pub fn cover(mut spans: Vec<Span>, most: usize) -> Vec<Span> {
    spans.retain(|span| !span.is_empty());
    spans.sort_unstable_by_key(|span| Reverse(*span.end()));
    let join = |spans: &mut Vec<Span>, joins: &dyn Fn(&Span, &Span) -> bool| {
        spans.dedup_by(|low, high| {
            let is_joined = joins(low, high);
            if is_joined {
                *high = *low.start().min(high.start())..=*high.end();
            }
            is_joined
        });
    };
    join(&mut spans, &|low, high| *high.start() <= low.end().plus(1));
    let gaps = spans.windows(2).map(|pair| (pair[0].start().0 - pair[1].end().0, *pair[1].end()));
    let mut gaps = Vec::from_iter(gaps);
    gaps.sort_unstable_by_key(|&gap| Reverse(gap));
    let narrow =
        BTreeSet::from_iter(gaps.into_iter().skip(most.saturating_sub(1)).map(|(_, below)| below));
    join(&mut spans, &|low, _| narrow.contains(low.end()));
    spans
}

/// Like [`cover`], for two spans or more. The first long gap from the chain's `next` height on stays open, however much
/// wider those beyond it are.
pub fn cover_around(spans: Vec<Span>, most: usize, next: Height) -> Vec<Span> {
    let mut far = cover(spans, usize::MAX);
    let is_long = |pair: &[Span]| *pair[0].start() > next.max(*pair[1].end()).plus(LONG_GAP);
    let Some(gap) = far.windows(2).rposition(is_long) else { return cover(far, most) };
    let near = far.split_off(gap + 1);
    let near = cover(near, most.saturating_sub(far.len()).max(most / 2));
    [cover(far, most - near.len()), near].concat()
}

/// The heights at which the members whose lists have them are `enough`. There may be [more](Spans::covering).
pub fn listed_by(lists: &[(PublicKey, Spans)], enough: impl Fn(Votes<'_>) -> bool) -> Spans {
    Spans::covering(exactly_listed_by(lists, enough))
}

/// Exactly the heights at which the members whose lists have them are `enough`, lowest first.
pub fn exactly_listed_by<M: Copy + Ord>(
    lists: &[(M, Spans)],
    enough: impl Fn(&dyn Fn(&M) -> bool) -> bool,
) -> Vec<Span> {
    // Where each member begins and ceases to list heights.
    let mut edges = BTreeMap::<Height, Vec<(M, bool)>>::new();
    for (member, spans) in lists {
        for span in spans.highest_first() {
            edges.entry(*span.start()).or_default().push((*member, true));
            if *span.end() < Height::MAX {
                edges.entry(span.end().plus(1)).or_default().push((*member, false));
            }
        }
    }
    let (mut edges, mut members, mut found) =
        (edges.into_iter().peekable(), BTreeSet::new(), Vec::new());
    while let Some((first, changes)) = edges.next() {
        for (member, begins) in changes {
            if begins {
                members.insert(member)
            } else {
                members.remove(&member)
            };
        }
        if !members.is_empty() && enough(&|member| members.contains(member)) {
            found.push(first..=edges.peek().map_or(Height::MAX, |(next, _)| next.below()));
        }
    }
    found
}

/// Exactly the heights at which the number and the weight of the spans that have them are `enough`, lowest first.
///
/// [`listed_by`] may add heights, and asks about every member at each edge. This adds none, and keeps a running sum,
/// since hostile keepers can sign thousands of edges several times a second.
pub fn shared_by(
    spans: impl Iterator<Item = (Span, u64)>,
    enough: impl Fn(usize, u128) -> bool,
) -> Vec<Span> {
    // At one height, the spans that begin sort before those that end.
    let edges =
        |(span, weight): (Span, u64)| [(*span.start(), false, weight), (*span.end(), true, weight)];
    let mut edges: Vec<_> = spans.flat_map(edges).collect();
    edges.sort_unstable();
    let (mut count, mut sum, mut first, mut shared) = (0, 0, None, Vec::new());
    for (height, is_end, weight) in edges {
        if is_end {
            (count, sum) = (count - 1, sum - u128::from(weight));
            shared.extend(first.take_if(|_| !enough(count, sum)).map(|first| first..=height));
        } else {
            (count, sum) = (count + 1, sum + u128::from(weight));
            first = first.or(enough(count, sum).then_some(height));
        }
    }
    shared
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn draw(rng: &mut SmallRng) -> Span {
        let first = rng.random_range(1..60);
        Height(first)..=Height(first + rng.random_range(0..4))
    }

    #[test]
    fn a_set_has_exactly_the_heights_that_were_inserted() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut spans, mut model) = (Spans::default(), BTreeSet::new());
            for _ in 0..20 {
                let (span, before) = (draw(&mut rng), model.len());
                model.extend((span.start().0..=span.end().0).map(Height));
                assert_eq!(spans.insert(span), model.len() > before);
                assert!((0..70).map(Height).all(|at| spans.contains(at) == model.contains(&at)));
                assert!(spans.highest_first().eq(of_heights(model.iter().rev().copied())));
            }
        }
    }

    #[test]
    fn a_set_without_another_has_the_heights_that_only_it_has() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..400 {
            let [one, other] =
                [20, 12].map(|count| Spans::from_iter((0..count).map(|_| draw(&mut rng))));
            let left = one.without(&other);
            for height in (0..70).map(Height) {
                assert_eq!(left.contains(height), one.contains(height) && !other.contains(height));
            }
        }
    }

    #[test]
    fn a_set_forgets_its_lowest_spans() {
        let mut spans = Spans::default();
        assert!((1..=5000).map(|at| Height(at << 8)).all(|at| spans.insert(at..=at)));
        assert!(!spans.insert(Height(1)..=Height(1)) && spans.insert(Height::MAX..=Height::MAX));
        assert_eq!((spans.0.len(), spans.highest()), (MAX_SPANS, Some(Height::MAX)));
    }

    #[test]
    fn a_cover_has_every_height_and_leaves_the_widest_gaps_open() {
        let covered = |heights: &[u64], most| {
            let spans = heights.iter().map(|&height| Height(height)..=Height(height)).collect();
            Vec::from_iter(cover(spans, most).iter().map(|span| span.start().0..=span.end().0))
        };
        assert_eq!([covered(&[], 8), covered(&[1, 3, 2, 7, 2], 8)], [vec![], vec![7..=7, 1..=3]]);
        assert_eq!(covered(&[2, 4, 9, 11, u64::MAX], 3), [u64::MAX..=u64::MAX, 9..=11, 2..=4]);
    }

    #[test]
    fn a_height_is_listed_exactly_if_its_members_are_enough() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..200 {
            let list = |member| (PublicKey([member; 32]), (0..9).map(|_| draw(&mut rng)).collect());
            let lists: Vec<(_, Spans)> = (0..5).map(list).collect();
            let weight =
                |votes: Votes<'_>| (0..5).filter(|&at| votes(&PublicKey([at; 32]))).sum::<u8>();
            let found = listed_by(&lists, |votes| weight(votes) > 4);
            for height in (0..70).map(Height) {
                let lists_it = |key: &PublicKey| lists[usize::from(key.0[0])].1.contains(height);
                assert_eq!(found.contains(height), weight(&lists_it) > 4);
            }
        }
    }

    #[test]
    fn a_height_is_shared_exactly_if_enough_spans_have_it() {
        let mut rng = SmallRng::seed_from_u64(1);
        for enough in (1..=4).cycle().take(400) {
            let spans: Vec<_> = (0..40).map(|_| draw(&mut rng)).collect();
            let count = |spans: &[Span], at| spans.iter().filter(|span| span.contains(&at)).count();
            let weighed = spans.iter().map(|span| (span.clone(), 1));
            let shared = shared_by(weighed, |count, _| count >= enough);
            for height in (0..70).map(Height) {
                assert_eq!(count(&shared, height), usize::from(count(&spans, height) >= enough));
            }
        }
    }

    #[test]
    fn so_it_is_if_they_weigh_enough() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..400 {
            let spans: Vec<_> = (0..40).map(|weight| (draw(&mut rng), weight % 7)).collect();
            let shared = shared_by(spans.iter().cloned(), |_, weight| weight >= 6);
            for height in (0..70).map(Height) {
                let covering = spans.iter().filter(|(span, _)| span.contains(&height));
                let weight: u64 = covering.map(|(_, weight)| weight).sum();
                assert_eq!(shared.iter().any(|span| span.contains(&height)), weight >= 6);
            }
        }
    }
}
