//! Asking members which block each has delivered at some heights.
//!
//! A [poll](crate::polls) says only that a member has a block at a height. A survey gets the blocks' *names*, which
//! take many datagrams. So each member answers a page at a time, from the top down.
//!
//! Invariants:
//! - A [`Sheet`] is given out only when it covers all the heights, and all its pages come from one epoch and one
//!   state of office.
//! - Each page was written after the survey began. Pages are not of one instant.
//! - A member that pages for ever is cut short, as if it had pruned the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{PeerId, Time};

use crate::names::Height;
use crate::spans::{Span, Spans};
use crate::wire::{Name, Names, NamesRequest, Post};

/// After a round of requests the next waits this long for each that was sent, and at least [`LEAST_PAUSE`].
const PAUSE_PER_REQUEST: Duration = Duration::from_millis(6);
const LEAST_PAUSE: Duration = Duration::from_millis(45);
/// The most pages of a sheet, which hold some 24,000 names. The sheet's floor stands for whatever is left.
const MAX_PAGES: usize = 1024;

/// What one member has at a survey's heights.
#[derive(Clone, Default)]
pub(crate) struct Sheet {
    /// As of the last page.
    pub post: Post,
    /// The member cannot tell whether the heights up to this one had blocks.
    pub floor: Height,
    pub closed: Spans,
    /// The names at the heights, and those above whose skips reach into them.
    pub names: BTreeMap<Height, Name>,
}

/// How far a member has got with its answer.
struct Progress {
    sheet: Sheet,
    /// The top of the next page, unless the sheet is complete.
    next: Option<Height>,
    pages: usize,
    /// The last request has had its answer, so the next need not wait.
    is_answered: bool,
}

pub(crate) struct Survey {
    stamp: u64,
    heights: Span,
    /// The members that have been asked.
    asked: BTreeMap<PeerId, Progress>,
    send_at: Time,
}

impl Survey {
    /// Begins a survey of at least one height. No earlier survey may have had the `stamp`.
    pub fn new(stamp: u64, heights: Span) -> Survey {
        debug_assert!(!heights.is_empty());
        Survey { stamp, heights, asked: BTreeMap::new(), send_at: Time::ZERO }
    }

    /// The requests that are due: one for the next page of each member whose sheet is not complete. Only first
    /// and repeated requests wait for a pause.
    pub fn poll_round(
        &mut self,
        now: Time,
        members: impl Iterator<Item = PeerId>,
    ) -> Vec<(PeerId, NamesRequest)> {
        let (may_repeat, mut repeats) = (now >= self.send_at, 0);
        let requests = Vec::from_iter(members.filter_map(|member| {
            let progress = self.asked.entry(member).or_insert_with(|| Progress::new(&self.heights));
            let (top, is_answered) = (progress.next?, std::mem::take(&mut progress.is_answered));
            repeats += usize::from(may_repeat && !is_answered);
            let request = NamesRequest::new(self.stamp, *self.heights.start()..=top);
            (may_repeat || is_answered).then_some((member, request))
        }));
        if repeats > 0 {
            self.send_at = now + pause_after(repeats);
        }
        requests
    }

    /// Takes in a page, if it is the one that this survey awaits from the member.
    pub fn handle_names(&mut self, from: PeerId, page: &Names) {
        let (bottom, top) = page.heights.clone().into_inner();
        let Some(progress) = self.asked.get_mut(&from) else { return };
        if page.stamp != self.stamp || progress.next != Some(top) || bottom < *self.heights.start()
        {
            return;
        }
        let (sheet, office) = (&mut progress.sheet, |post: Post| (post.epoch, post.is_in_office()));
        if progress.pages > 0 && office(sheet.post) != office(page.post) {
            return self.forget(from);
        }
        (sheet.post, sheet.floor) = (page.post, sheet.floor.max(page.floor));
        sheet.closed.extend(page.closed.iter().cloned());
        sheet.names.extend(page.names.iter().map(|&name| (name.height, name)));
        progress.next = (bottom > *self.heights.start()).then(|| bottom.below());
        (progress.pages, progress.is_answered) = (progress.pages + 1, true);
        if let Some(rest) = progress.next.take_if(|_| progress.pages == MAX_PAGES) {
            sheet.floor = sheet.floor.max(rest);
        }
    }

    /// The sheets that are complete.
    pub fn sheets(&self) -> impl Iterator<Item = (PeerId, &Sheet)> + Clone {
        let complete = self.asked.iter().filter(|(_, progress)| progress.next.is_none());
        complete.map(|(&member, progress)| (member, &progress.sheet))
    }

    /// Drops what a member has said, so that it is asked again from the top.
    pub fn forget(&mut self, member: PeerId) {
        self.asked.remove(&member);
    }
}

impl Progress {
    fn new(heights: &Span) -> Progress {
        Progress {
            sheet: Sheet::default(),
            next: Some(*heights.end()),
            pages: 0,
            is_answered: false,
        }
    }
}

/// How long the next round waits after one of so many polls or other requests.
pub(crate) fn pause_after(requests: usize) -> Duration {
    LEAST_PAUSE.max(PAUSE_PER_REQUEST * requests as u32)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::fixtures::{at, peer};
    use crate::wire::{Frame, MAX_DIRECT_FRAME, Phase};

    fn name(height: u64, previous: u64) -> Name {
        let (hash, is_held) = ([height as u8; 32].into(), height.is_multiple_of(2));
        Name { height: Height(height), hash, previous: Height(previous), is_held }
    }

    fn dense(count: u64) -> Sheet {
        let names = (1..=count).map(|height| (Height(height), name(height, height - 1)));
        Sheet { names: names.collect(), ..Sheet::default() }
    }

    /// Has a member that holds `truth` answer one round by way of the wire. Returns the page, if one was asked for.
    fn answer(survey: &mut Survey, round: u64, truth: &Sheet) -> Option<Names> {
        let (_, request) = survey.poll_round(at(round * 45), [peer(0)].into_iter()).pop()?;
        let (closed, names) = (truth.closed.highest_first(), truth.names.values().rev().copied());
        let page = request.answer((truth.post, truth.floor), closed, names).unwrap();
        let (asked, said) =
            (Frame::NamesRequest(request).to_vec(), Frame::Names(page.clone()).to_vec());
        assert!(said.len() <= asked.len() && asked.len() <= MAX_DIRECT_FRAME);
        assert_eq!(Frame::parse(&said), Ok(Frame::Names(page.clone())));
        survey.handle_names(peer(0), &page);
        Some(page)
    }

    #[test]
    fn pages_are_no_longer_than_their_requests_and_leave_nothing_out() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..300 {
            let stride = 2u64 << rng.random_range(0..54);
            let mut truth = Sheet::default();
            for _ in 0..rng.random_range(0..300) {
                let height = rng.random_range(1..300 * stride);
                let previous = height.saturating_sub(rng.random_range(1..20 * stride));
                truth.names.insert(Height(height), name(height, previous));
            }
            for _ in 0..rng.random_range(0..300) {
                let first = rng.random_range(1..300 * stride);
                truth
                    .closed
                    .insert(Height(first)..=Height(first + rng.random_range(0..stride / 2)));
            }
            let bottom = Height(rng.random_range(0..200 * stride));
            let top = bottom.plus(rng.random_range(0..300 * stride) >> rng.random_range(0..12));
            let mut survey = Survey::new(7, bottom..=top);
            assert!((0..100).any(|round| answer(&mut survey, round, &truth).is_none()));

            let (_, sheet) = survey.sheets().next().unwrap();
            assert!(sheet.names.range(bottom..=top).eq(truth.names.range(bottom..=top)));
            let outside = [Height::ZERO..=bottom.below(), top.plus(1)..=Height::MAX];
            let closed = truth.closed.without(&outside.into_iter().collect());
            assert!(sheet.closed.highest_first().eq(closed.highest_first()));
            let reach = |sheet: &Sheet| {
                let previous = sheet.names.range(top.plus(1)..).map(|(_, name)| name.previous);
                previous.fold(top, Height::min).max(bottom.below())
            };
            assert_eq!(reach(sheet), reach(&truth));
        }
    }

    #[test]
    fn a_member_that_takes_office_or_moves_between_pages_starts_again() {
        let in_office = Post { phase: Phase::InOffice, ..Post::default() };
        for post in [in_office, Post { epoch: [1; 16], ..Post::default() }] {
            let mut survey = Survey::new(7, Height(1)..=Height(30));
            answer(&mut survey, 0, &dense(30));
            answer(&mut survey, 1, &Sheet { post, ..dense(30) });
            assert_eq!(survey.sheets().count(), 0);
            let again = answer(&mut survey, 2, &Sheet { post, ..dense(30) }).unwrap();
            assert_eq!(*again.heights.end(), Height(30));
        }
    }

    #[test]
    fn a_page_counts_only_with_the_stamp_and_from_a_member_that_was_asked() {
        let page = answer(&mut Survey::new(7, Height(1)..=Height(1)), 0, &dense(1)).unwrap();
        let counts = [(7, 0), (8, 0), (7, 1)].map(|(stamp, from)| {
            let mut survey = Survey::new(stamp, Height(1)..=Height(1));
            survey.poll_round(at(0), [peer(0)].into_iter());
            survey.handle_names(peer(from), &page);
            survey.sheets().count()
        });
        assert_eq!(counts, [1, 0, 0]);
    }

    #[test]
    fn a_member_that_names_blocks_for_ever_is_cut_short_by_a_floor() {
        let mut survey = Survey::new(7, Height(1)..=Height::MAX);
        for round in 0..MAX_PAGES as u64 {
            let (_, request) = survey.poll_round(at(round * 45), [peer(0)].into_iter()).remove(0);
            let names = (1..=request.heights.end().0).rev().map(|height| name(height, height - 1));
            let page = request.answer(Default::default(), std::iter::empty(), names).unwrap();
            survey.handle_names(peer(0), &page);
        }
        let (_, sheet) = survey.sheets().next().unwrap();
        assert_eq!(sheet.floor, sheet.names.keys().next().unwrap().below());
    }
}
