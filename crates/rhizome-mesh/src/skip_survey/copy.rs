//! Copying the proofs of skips whose headers this node has never had, as after an empty disk or a long absence.
//!
//! Without it each such fault would cost those skips one vote for good, until no majority could vouch for them. The
//! [`rule`] is that of any proof: enough of the witnesses have the proof, or have had nothing at the height and have
//! promised no receipt there. This node has no vote in favour.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Span, Spans};
use rhizome_wire::wire::{Names, NamesRequest};

use super::{LEAST_PAUSE, LONGEST_RETRY, rule};
use crate::survey::{Sheet, Survey};
use crate::table::{Proof, Table};
use crate::word::polls::Polls;

/// Requests go out only this often, which leaves most of a member's ration to polls and to new skips.
const STEP: Duration = Duration::from_millis(125);
/// A younger hole between two headers is most likely a header that is still on its way.
const HOLE_AGE: Duration = Duration::from_secs(1);
/// How long an attempt goes on after over half have answered. The others may have the deciding votes.
const LINGER: Duration = Duration::from_secs(2);
/// An attempt with too few answers ends after this long, since members may have taken office since they answered.
const PATIENCE: Duration = Duration::from_secs(15);

struct Attempt {
    survey: Survey,
    /// The survey's heights. A sheet says nothing of others.
    heights: Span,
    /// The heights that most witnesses have neither vouched for nor refused.
    undecided: Spans,
    /// How many sheets have been counted.
    counted: usize,
    ends_at: Time,
}

pub(super) struct ProofCopy {
    attempt: Option<Attempt>,
    /// The heights for the next attempt.
    wanted: Spans,
    stepped_at: Time,
    /// When the last attempt began, and how long after that the next may.
    pause: (Time, Duration),
}

impl ProofCopy {
    pub fn new(now: Time) -> ProofCopy {
        let pause = (now, Duration::ZERO);
        ProofCopy { attempt: None, wanted: Spans::NONE, stepped_at: now, pause }
    }

    pub fn handle_names(&mut self, from: PeerId, names: &Names) {
        if let Some(attempt) = &mut self.attempt {
            attempt.survey.handle_names(from, names);
        }
    }

    /// Gives the table what the answers prove, begins an attempt if one is due, and returns the requests to send.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        polls: &Polls,
        table: &mut Table,
    ) -> Vec<(PeerId, NamesRequest)> {
        if now - self.stepped_at < STEP {
            return Vec::new();
        }
        let since = std::mem::replace(&mut self.stepped_at, now);
        let news = table.take_unproven(|listed_at| (since..now).contains(&(listed_at + HOLE_AGE)));
        if !news.is_empty() {
            self.want(news);
            self.pause.1 = self.pause.1.min(LEAST_PAUSE);
        }
        if let Some(attempt) = &mut self.attempt {
            attempt.review(now, polls, table);
        }
        let is_over =
            |attempt: &mut Attempt| now >= attempt.ends_at || attempt.undecided.highest().is_none();
        if let Some(attempt) = self.attempt.take_if(is_over) {
            self.want(attempt.undecided.highest_first().collect());
        }
        if self.attempt.is_none() && now - self.pause.0 >= self.pause.1 {
            self.attempt = self.begin(now, polls);
        }
        let Some(attempt) = &mut self.attempt else { return Vec::new() };
        attempt.survey.poll_round(now, polls.members())
    }

    fn want(&mut self, mut heights: Vec<Span>) {
        heights.extend(self.wanted.highest_first());
        self.wanted = Spans::covering(heights);
    }

    fn begin(&mut self, now: Time, polls: &Polls) -> Option<Attempt> {
        let heights = *self.wanted.highest_first().last()?.start()..=self.wanted.highest()?;
        self.pause = (now, (self.pause.1 * 2).clamp(LEAST_PAUSE, LONGEST_RETRY));
        // A survey of new skips may begin at the same instant.
        let survey = Survey::new(!polls.stamp(now), heights.clone());
        let undecided = std::mem::take(&mut self.wanted);
        Some(Attempt { survey, heights, undecided, counted: 0, ends_at: now + PATIENCE })
    }
}

impl Attempt {
    fn review(&mut self, now: Time, polls: &Polls, table: &mut Table) {
        let sheets = BTreeMap::from_iter(self.survey.sheets());
        let posts = sheets.iter().map(|(&member, sheet)| (member, sheet.post));
        if sheets.len() == self.counted || !polls.is_most(posts.clone(), true) {
            return;
        }
        (self.counted, self.ends_at) = (sheets.len(), self.ends_at.min(now + LINGER));
        let of_all = |list: &dyn Fn(&Sheet) -> Spans, has_proof| {
            Vec::from_iter(sheets.iter().map(|(&member, sheet)| ((member, has_proof), list(sheet))))
        };
        let mut lists = of_all(&|sheet| vouched(sheet, &self.heights), false);
        lists.extend(of_all(&|sheet| sheet.proven.clone(), true));
        let proven = Spans::from_iter(spans::exactly_listed_by(&lists, |lists_it| {
            let those = |has_proof| {
                posts.clone().filter(move |&(member, _)| lists_it(&(member, has_proof)))
            };
            rule::is_proof((those(false), false), those(true), polls)
        }));
        let lists = of_all(&|sheet| refused(sheet, &self.heights), false);
        let refused = Spans::from_iter(spans::exactly_listed_by(&lists, |lists_it| {
            polls.is_most(posts.clone().filter(|&(member, _)| lists_it(&(member, false))), true)
        }));
        self.undecided = self.undecided.without(&proven).without(&refused);
        table.record_proofs(proven.highest_first().map(Proof::of_skip).collect());
    }
}

/// The heights that a member has proven, or at which it has had nothing and has promised no receipt.
fn vouched(sheet: &Sheet, asked: &Span) -> Spans {
    let mut used = sheet.floor.max(asked.start().below());
    let promised = sheet.names.values().map(|name| {
        let below = name.height.below();
        let closed = sheet.closed.highest_up_to(below).unwrap_or(Height::ZERO);
        let used = std::mem::replace(&mut used, name.height.max(sheet.floor));
        name.previous.max(used).max(closed).plus(1)..=below.min(*asked.end())
    });
    promised.chain(sheet.proven.highest_first()).collect()
}

/// The heights for which a member cannot vouch, whatever blocks it may yet deliver.
fn refused(sheet: &Sheet, asked: &Span) -> Spans {
    let used = sheet.names.keys().map(|&height| height..=height);
    let used = used.chain(sheet.closed.highest_first()).chain([Height::ZERO..=sheet.floor]);
    Spans::covering(used.collect()).without(&vouched(sheet, asked))
}
