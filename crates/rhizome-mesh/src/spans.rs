//! Sets of heights, as runs of consecutive ones.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::names::Height;

/// Consecutive heights.
pub type Span = RangeInclusive<Height>;

/// The most spans in a set. The lowest are forgotten first.
const MAX_SPANS: usize = 1024;

/// The last height of each span, by its first. No two spans touch.
#[derive(Clone, Default)]
pub(crate) struct Spans(BTreeMap<Height, Height>);

impl Spans {
    pub fn contains(&self, height: Height) -> bool {
        self.0.range(..=height).next_back().is_some_and(|(_, &last)| height <= last)
    }

    pub fn highest(&self) -> Option<Height> {
        self.0.values().next_back().copied()
    }

    pub fn highest_up_to(&self, limit: Height) -> Option<Height> {
        self.0.range(..=limit).next_back().map(|(_, &last)| last.min(limit))
    }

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
        let covers = |(_, &end): (_, &Height)| last <= end;
        if first > last || self.0.range(..=first).next_back().is_some_and(covers) {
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
pub(crate) fn of_heights(heights: impl Iterator<Item = Height>) -> Vec<Span> {
    let heights: Vec<_> = heights.collect();
    heights
        .chunk_by(|high, low| high.below() == *low)
        .map(|run| run[run.len() - 1]..=run[0])
        .collect()
}

/// The heights that are in at least `enough` of these spans, lowest first.
pub(crate) fn shared_by<'a>(enough: usize, spans: impl Iterator<Item = &'a Span>) -> Vec<Span> {
    // At one height, the spans that begin sort before those that end.
    let mut edges: Vec<_> =
        spans.flat_map(|span| [(*span.start(), false), (*span.end(), true)]).collect();
    edges.sort_unstable();
    let (mut depth, mut first, mut shared) = (0, Height::ZERO, Vec::new());
    for (height, is_end) in edges {
        if is_end {
            shared.extend((depth == enough).then_some(first..=height));
            depth -= 1;
        } else {
            depth += 1;
            if depth == enough {
                first = height;
            }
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
    fn a_height_is_shared_exactly_if_enough_spans_have_it() {
        let mut rng = SmallRng::seed_from_u64(1);
        for enough in (1..=4).cycle().take(400) {
            let spans: Vec<_> = (0..40).map(|_| draw(&mut rng)).collect();
            let count = |spans: &[Span], at| spans.iter().filter(|span| span.contains(&at)).count();
            let shared = shared_by(enough, spans.iter());
            for height in (0..70).map(Height) {
                assert_eq!(count(&shared, height), usize::from(count(&spans, height) >= enough));
            }
        }
    }
}
