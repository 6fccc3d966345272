//! Asking members which block each has delivered at some heights.
//!
//! A [poll](crate::word::polls) says only that a member has a block at a height. A survey gets the blocks' *names*, which
//! take many datagrams. So each member answers in pages. Its first page shows how many heights fit one, and the survey
//! then asks for many pages at once. Where the asker has hundreds of blocks itself, it sends a digest of their names, and
//! a member that has the same only says so.
//!
//! Invariants:
//! - A [`Sheet`] is given out only when it covers all the heights, and all its pages come from one epoch and one
//!   state of office.
//! - Each page was written after the survey began. Pages are not of one instant.
//! - A member that pages for ever is cut short, as if it had pruned the rest.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rhizome_link::{Budget, PeerId, Time};
use rhizome_multicast::neighbours::QUESTIONS;
use rhizome_multicast::time::LEAST_PAUSE;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::spans::{Span, Spans};
use rhizome_wire::wire::{Name, Names, NamesRequest, Post};

use crate::config::SPREADING_BLOCKS;

/// After a round of requests the next waits this long for each that was sent, and at least [`LEAST_PAUSE`].
const PAUSE_PER_REQUEST: Duration = Duration::from_millis(6);
/// The most pages of a sheet, which hold some 24,000 names. The sheet's floor stands for whatever is left.
const MAX_PAGES: usize = 1024;
/// The most pages that one member owes at a time. A roll call must still fit its ration.
const MAX_OWED: u32 = QUESTIONS * 3 / 4;
const PAGES_PER_SECOND: u32 = QUESTIONS * 11 / 12;
/// The members share this many requests in one round, and each gets one at least.
const ROUND: usize = 128;
/// After a page with fewer names, the next asks for all heights that are left, since the chain may have leapt.
const FEW_NAMES: usize = 8;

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
    /// The further blocks that the member holds at heights where it cannot tell which was confirmed.
    pub further: Vec<BlockName>,
    /// Heights that the member has pruned with a proof, if the requests asked for those.
    pub proven: Spans,
    /// Each page's heights and floor.
    floors: Vec<(Span, Height)>,
    /// How many names have gone since, as the floor has risen.
    pruned: usize,
}

impl Sheet {
    /// The blocks that the member holds.
    pub fn held(&self) -> impl Iterator<Item = BlockName> {
        let held = self.names.values().filter(|name| name.is_held);
        held.map(|&Name { height, hash, .. }| BlockName { height, hash })
            .chain(self.further.iter().copied())
    }

    /// The member's floor, if it has named too few blocks to fill a window of this length. Otherwise the heights that
    /// it has pruned are leaving that window too.
    pub fn floor_if_short_of(&self, retain: usize) -> Height {
        let is_short = self.names.len() + self.pruned + SPREADING_BLOCKS < retain;
        if is_short { self.floor } else { Height::ZERO }
    }

    /// The floor as of the pages for these heights. The member may have pruned them before it wrote another page.
    pub fn floor_at(&self, heights: Span) -> Height {
        let overlaps = |page: &Span| page.start() <= heights.end() && heights.start() <= page.end();
        let floors = self.floors.iter().filter(|(page, _)| overlaps(page));
        floors.map(|&(_, floor)| floor).max().unwrap_or(self.floor)
    }
}

/// How far a member has got with its answer.
struct Progress {
    sheet: Sheet,
    /// The heights that have been asked for and not answered, in the order in which they are asked for again.
    owed: VecDeque<Span>,
    /// The names that are expected at some of those, by the highest height of their page.
    guesses: BTreeMap<Height, Vec<Name>>,
    /// The other heights that the sheet lacks.
    unasked: Vec<Span>,
    /// How many heights are likely to fill a page.
    stride: u64,
    pages: usize,
    ration: Budget,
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

    /// The requests that are due. Those for further pages go at once. A first or repeated one waits for a pause.
    pub fn poll_round(
        &mut self,
        now: Time,
        members: impl Iterator<Item = PeerId>,
    ) -> Vec<(PeerId, NamesRequest)> {
        self.poll_round_guessing(now, members, |_| std::iter::empty())
    }

    /// The same for a node that `expects` the members to have its own names at some heights, highest first.
    pub fn poll_round_guessing<I: Iterator<Item = Name>>(
        &mut self,
        now: Time,
        members: impl Iterator<Item = PeerId>,
        expects: impl Fn(Span) -> I,
    ) -> Vec<(PeerId, NamesRequest)> {
        let (members, mut requests, mut repeats) = (Vec::from_iter(members), Vec::new(), 0);
        for &member in &members {
            let progress = self.asked.entry(member).or_insert_with(|| Progress::new(&self.heights));
            let further = std::iter::from_fn(|| progress.further_page(now, &expects));
            let mut pages = Vec::from_iter(further.take(ROUND.div_ceil(members.len())));
            if pages.is_empty() && now >= self.send_at {
                pages.extend(progress.page_to_repeat(now));
                repeats += pages.len();
            }
            let request = |heights: Span| {
                let guess = progress.guesses.get(heights.end()).map(|names| Name::digest(names));
                (member, NamesRequest { guess, ..NamesRequest::new(self.stamp, heights) })
            };
            requests.extend(pages.into_iter().map(request));
        }
        if repeats > 0 {
            self.send_at = now + pause_after(repeats);
        }
        requests
    }

    /// Takes in a page, if the member owes it.
    pub fn handle_names(&mut self, from: PeerId, page: &Names) {
        let Some(progress) = self.asked.get_mut(&from).filter(|_| page.stamp == self.stamp) else {
            return;
        };
        let fits =
            |owed: &Span| owed.end() == page.heights.end() && owed.contains(page.heights.start());
        let is_unasked = page.is_as_guessed && !progress.guesses.contains_key(page.heights.end());
        let place = progress.owed.iter().position(fits).filter(|_| !is_unasked);
        let Some(owed) = place.and_then(|place| progress.owed.remove(place)) else { return };
        let office = |post: Post| (post.epoch, post.is_in_office());
        if progress.pages > 0 && office(progress.sheet.post) != office(page.post) {
            return self.forget(from);
        }
        let guess = progress.guesses.remove(owed.end()).filter(|_| page.is_as_guessed);
        let guessed =
            guess.into_iter().flatten().filter(|name| page.heights.contains(&name.height));
        let names = page.names.iter().copied().chain(guessed).collect();
        progress.add(&Names { names, ..page.clone() }, *owed.start());
    }

    /// The sheets that are complete.
    pub fn sheets(&self) -> impl Iterator<Item = (PeerId, &Sheet)> + Clone {
        let complete =
            self.asked.iter().filter(|(_, progress)| progress.lacking().next().is_none());
        complete.map(|(&member, progress)| (member, &progress.sheet))
    }

    /// Takes the names that a member has since pruned off its complete sheet. Returns whether its floor has risen.
    pub fn raise_floor(&mut self, member: PeerId, floor: Height) -> bool {
        let complete =
            self.asked.get_mut(&member).filter(|progress| progress.lacking().next().is_none());
        let Some(Progress { sheet, .. }) = complete.filter(|it| it.sheet.floor < floor) else {
            return false;
        };
        sheet.pruned += sheet.names.range(..=floor).count();
        sheet.names.retain(|&height, _| height > floor);
        sheet.further.retain(|name| name.height > floor);
        (sheet.floor, sheet.floors) = (floor, Vec::new());
        true
    }

    /// A request whose answer has only the member's floor, and is no page of its sheet.
    pub fn floor_request(&self) -> NamesRequest {
        NamesRequest::new(self.stamp.wrapping_add(1), Height::MAX..=Height::MAX)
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
            owed: VecDeque::from([heights.clone()]),
            guesses: BTreeMap::new(),
            unasked: Vec::new(),
            stride: u64::MAX,
            pages: 0,
            ration: Budget::per_second(PAGES_PER_SECOND, MAX_OWED),
        }
    }

    fn lacking(&self) -> impl Iterator<Item = &Span> {
        self.owed.iter().chain(&self.unasked)
    }

    fn further_page<I: Iterator<Item = Name>>(
        &mut self,
        now: Time,
        expects: impl Fn(Span) -> I,
    ) -> Option<Span> {
        let has_room = self.owed.len() < MAX_OWED as usize;
        let mut page = self.unasked.pop_if(|_| has_room && self.ration.take(now))?;
        // The member has no names up to its floor.
        let mut rest = Height(page.end().0.saturating_sub(self.stride));
        let named = self.sheet.floor.plus(1).max(*page.start()).min(*page.end())..=*page.end();
        let mut expected = expects(named).peekable();
        // What this node has missed goes by ordinary pages, and so does the rest of a wrong guess, which is short.
        if expected.peek().is_some_and(|highest| highest.height > rest) {
            let guess = Vec::from_iter(expected.take(NamesRequest::MAX_GUESSED));
            if let Some(lowest) = guess.get(NamesRequest::MAX_GUESSED - 1) {
                rest = lowest.height.below();
                self.guesses.insert(*page.end(), guess);
            }
        }
        if rest >= *page.start() && rest > self.sheet.floor {
            self.unasked.push(*page.start()..=rest);
            page = rest.plus(1)..=*page.end();
        }
        self.owed.push_back(page.clone());
        Some(page)
    }

    fn page_to_repeat(&mut self, now: Time) -> Option<Span> {
        let page = self.owed.front().filter(|_| self.ration.take(now))?.clone();
        self.owed.rotate_left(1);
        Some(page)
    }

    /// Adds a page that was asked for down to `lowest`.
    fn add(&mut self, page: &Names, lowest: Height) {
        let ((bottom, top), sheet) = (page.heights.clone().into_inner(), &mut self.sheet);
        (sheet.post, sheet.floor) = (page.post, sheet.floor.max(page.floor));
        sheet.closed.extend(page.closed.iter().cloned());
        sheet.proven.extend(page.proven.iter().cloned());
        sheet.floors.push((page.heights.clone(), page.floor));
        for names in page.names.chunk_by(|one, next| one.height == next.height) {
            sheet.names.insert(names[0].height, names[0]);
            sheet.further.extend(
                names[1..].iter().map(|&Name { height, hash, .. }| BlockName { height, hash }),
            );
        }
        if bottom > lowest {
            let highest = page.names.iter().map(|name| name.height).find(|&height| height <= top);
            self.stride = highest.unwrap_or(top).0.saturating_sub(bottom.0) + 1;
            self.unasked.push(lowest..=bottom.below());
        } else if page.names.len() < FEW_NAMES && top.0 - bottom.0 >= self.stride / 2 {
            self.stride = u64::MAX;
        }
        self.pages += 1;
        if self.pages == MAX_PAGES {
            let rest = self.owed.drain(..).chain(self.unasked.drain(..));
            sheet.floor = rest.map(|heights| *heights.end()).fold(sheet.floor, Height::max);
            sheet.floors = vec![(Height::ZERO..=Height::MAX, sheet.floor)];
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
    use rhizome_wire::wire::{Frame, MAX_DIRECT_FRAME, Phase};

    use super::*;
    use crate::fixtures::{at, peer};

    fn name(height: u64, previous: u64) -> Name {
        let (hash, is_held) = ([height as u8; 32].into(), height.is_multiple_of(2));
        Name {
            height: Height(height),
            hash,
            previous: Height(previous),
            is_held,
            is_inherited: false,
        }
    }

    fn dense(count: u64) -> Sheet {
        let names = (1..=count).map(|height| (Height(height), name(height, height - 1)));
        Sheet { names: names.collect(), ..Sheet::default() }
    }

    /// Has a member that holds `truth` answer one round. Returns the last page, if one was asked for.
    fn answer(survey: &mut Survey, round: u64, truth: &Sheet) -> Option<Names> {
        let requests = survey.poll_round(at(round * 45), [peer(0)].into_iter());
        let mut pages = Vec::from_iter(requests.into_iter().map(|(_, asked)| page(asked, truth)));
        pages.iter().for_each(|page| survey.handle_names(peer(0), page));
        pages.pop()
    }

    /// The answer to a request, by way of the wire.
    fn page(request: NamesRequest, truth: &Sheet) -> Names {
        let (closed, names) = (truth.closed.highest_first(), truth.names.values().rev().copied());
        let request = NamesRequest { wants_proven: true, ..request };
        let mut page = request.answer((truth.post, truth.floor), closed, names).unwrap();
        request.add_proven(&mut page, truth.proven.highest_first());
        let (asked, said) =
            (Frame::NamesRequest(request).to_vec(), Frame::Names(page.clone()).to_vec());
        assert!(said.len() <= asked.len() && asked.len() <= MAX_DIRECT_FRAME);
        assert_eq!(Frame::parse(&said), Ok(Frame::Names(page.clone())));
        page
    }

    #[test]
    fn a_long_sheet_comes_within_the_ration_over_a_long_round_trip() {
        // A leap lies below the newest blocks, and each twentieth page is lost.
        let mut truth = dense(2048);
        let leapt = (1..=2048).map(|step| name((1 << 40) + step, (1 << 40) + step - 1));
        truth.names.extend(leapt.map(|name| (name.height, name)));
        let mut survey = Survey::new(7, Height(1)..=Height::MAX);
        let (mut ration, mut sent) = (Budget::per_second(QUESTIONS, QUESTIONS), 0);
        let mut under_way = VecDeque::from_iter((0..6).map(|_| Vec::new()));
        for now in (0..140).map(|round| at(round * 50)) {
            let pages = under_way.pop_front().unwrap();
            pages.iter().for_each(|page| survey.handle_names(peer(0), page));
            let mut pages = Vec::new();
            for (_, request) in survey.poll_round(now, [peer(0)].into_iter()) {
                assert!(ration.take(now));
                sent += 1;
                pages.extend((sent % 20 > 0).then(|| page(request, &truth)));
            }
            under_way.push_back(pages);
        }
        let (_, sheet) = survey.sheets().next().expect("a page at a time would take 50 s");
        assert!(sheet.names == truth.names && sheet.floor == Height::ZERO);
    }

    #[test]
    fn guesses_save_pages_and_give_the_same_sheet_however_wrong_they_are() {
        let mut rng = SmallRng::seed_from_u64(1);
        for differences in [0, 0, 1, 1, 3, 30, 300] {
            let mut own = dense(8000).names;
            let floor = Height(rng.random_range(0..500));
            let mut truth = Sheet { floor, ..dense(8100) };
            truth.names.retain(|&height, _| height > floor);
            for _ in 0..differences {
                let height = Height(rng.random_range(500..8000));
                match rng.random_range(0..5) {
                    0 => _ = own.remove(&height),
                    1 => _ = truth.names.remove(&height),
                    2 => _ = truth.closed.insert(height..=height),
                    3 => _ = own.entry(height).and_modify(|name| name.is_held ^= true),
                    _ => _ = own.insert(height, Name { hash: [7; 32].into(), ..name(height.0, 0) }),
                }
            }
            let (mut survey, mut pages) = (Survey::new(7, Height(1)..=Height::MAX), 0);
            for now in (0..300).map(|round| at(round * 50)) {
                let expects = |heights| own.range(heights).rev().map(|(_, &name)| name);
                for (_, request) in survey.poll_round_guessing(now, [peer(0)].into_iter(), expects)
                {
                    survey.handle_names(peer(0), &page(request, &truth));
                    pages += 1;
                }
            }
            let (_, sheet) = survey.sheets().next().unwrap();
            assert!(sheet.names == truth.names && sheet.floor == floor);
            assert!(sheet.closed.highest_first().eq(truth.closed.highest_first()));
            assert!(pages < (60 + 12 * differences).min(400), "{pages} pages");
        }
    }

    #[test]
    fn a_page_cannot_agree_with_a_guess_that_was_not_made() {
        let heights = Height(1)..=Height(1);
        let page = answer(&mut Survey::new(7, heights.clone()), 0, &dense(1)).unwrap();
        let mut survey = Survey::new(7, heights);
        survey.poll_round(at(0), [peer(0)].into_iter());
        survey.handle_names(peer(0), &Names { names: Vec::new(), is_as_guessed: true, ..page });
        assert_eq!(survey.sheets().count(), 0);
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
    fn pages_list_all_proven_heights_beside_names_and_closed_ones() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..300 {
            let stride = 4u64 << rng.random_range(0..50);
            let skip = |block| Height(block * stride + 1)..=Height((block + 1) * stride - 1);
            let names = (1001..1100).map(|block| name(block * stride, (block - 1) * stride));
            let truth = Sheet {
                floor: Height(1000 * stride),
                closed: (0..1100).step_by(rng.random_range(1..200)).map(skip).collect(),
                proven: (0..1100).map(skip).collect(),
                names: names.map(|name| (name.height, name)).collect(),
                ..Sheet::default()
            };
            let bottom = Height(rng.random_range(1..1000 * stride));
            let top = bottom.plus(rng.random_range(0..1100 * stride) >> rng.random_range(0..12));
            let mut survey = Survey::new(7, bottom..=top);
            assert!((0..100).any(|round| answer(&mut survey, round, &truth).is_none()));

            let (_, sheet) = survey.sheets().next().unwrap();
            let outside =
                Spans::from_iter([Height::ZERO..=bottom.below(), top.plus(1)..=Height::MAX]);
            for (said, all) in [(&sheet.proven, &truth.proven), (&sheet.closed, &truth.closed)] {
                assert!(said.highest_first().eq(all.without(&outside).highest_first()));
            }
        }
    }

    #[test]
    fn what_a_member_prunes_after_a_page_takes_nothing_from_that_page() {
        let mut survey = Survey::new(7, Height(1)..=Height(30));
        answer(&mut survey, 0, &dense(30));
        answer(&mut survey, 1, &Sheet { floor: Height(25), ..Sheet::default() });
        let (_, sheet) = survey.sheets().next().unwrap();
        let floors = [20, 1].map(|first| sheet.floor_at(Height(first)..=Height(22)).0);
        assert_eq!(floors, [0, 25]);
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
            for (_, request) in survey.poll_round(at(round * 45), [peer(0)].into_iter()) {
                let names =
                    (1..=request.heights.end().0).rev().map(|height| name(height, height - 1));
                let page = request.answer(Default::default(), std::iter::empty(), names).unwrap();
                survey.handle_names(peer(0), &page);
            }
        }
        let (_, sheet) = survey.sheets().next().unwrap();
        assert_eq!(sheet.floor, sheet.names.keys().next().unwrap().below());
    }
}
