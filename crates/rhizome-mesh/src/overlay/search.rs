//! Finding new neighbours: probe a random sample of strangers, then dial the best.
//!
//! Echoes come back nearest first, so the near are dialled as they answer and nobody waits for a
//! survey to end. Each survey adds only a few links. When a whole network starts at once, filling
//! every slot in one go would give longer links and many more refusals and evictions.

use std::time::Duration;

use rand::seq::SliceRandom;
use rhizome_link::{PeerId, Time};

use super::{FEW, Note, Overlay, PLENTY, Request, Role};

/// Strangers that have not answered are probed again this far into a survey.
const SECOND_TRY: Duration = Duration::from_millis(200);
/// By now anyone on Earth could have answered.
const ANSWERS_DUE: Duration = Duration::from_millis(450);
const SURVEY_TIME: Duration = Duration::from_millis(600);
const PROBE_COPIES: u8 = 2;
const SMALLEST_SURVEY: usize = 32;
const LARGEST_SURVEY: usize = 128;
/// The slots that one survey may fill, and those that it may fill for a node with none.
const STEP: usize = 2;
const FIRST_STEP: usize = 6;
/// The pause after a survey that found nobody. It doubles up to 32 times this for a node with plenty.
const PAUSE: Duration = Duration::from_millis(400);
/// A node whose survey is answered by fewer than one in this many looks beyond its circle...
const SILENT_SURVEY: usize = 4;
/// ...for this long, or until one is answered well.
const LONELY_FOR: Duration = Duration::from_secs(5);

struct Candidate {
    peer: PeerId,
    pickable: bool,
    echo: Option<(Duration, Note)>,
}

struct Survey {
    started: Time,
    /// In random order, which is how random picks are drawn.
    candidates: Vec<Candidate>,
    tried_twice: bool,
    /// How many slots may be committed before it stops.
    allowance: usize,
    /// Whether it may still swap a neighbour for a stranger that is not starved.
    may_swap: bool,
}

impl Survey {
    fn was_silent(&self) -> bool {
        let answers = self.candidates.iter().filter(|candidate| candidate.echo.is_some());
        answers.count() * SILENT_SURVEY < self.candidates.len()
    }

    /// The first that may be picked and has not failed to answer, once it has answered.
    fn pick(&self, now: Time) -> Option<PeerId> {
        let waiting = now - self.started < ANSWERS_DUE;
        let mut pickable = self.candidates.iter().filter(|candidate| candidate.pickable);
        let first = pickable.find(|candidate| waiting || candidate.echo.is_some())?;
        first.echo.map(|_| first.peer)
    }

    /// The nearest that is `suitable` among the first `among` that are, or may yet prove to be.
    fn nearest(&self, now: Time, among: usize, suitable: fn(Note) -> bool) -> Option<PeerId> {
        let waiting = now - self.started < ANSWERS_DUE;
        (self.candidates.iter())
            .filter(|candidate| candidate.echo.map_or(waiting, |(_, note)| suitable(note)))
            .take(among)
            .filter_map(|candidate| Some((candidate.echo?.0, candidate.peer)))
            .min()
            .map(|(_, peer)| peer)
    }
}

pub(super) struct Search {
    survey: Option<Survey>,
    next_survey: Time,
    /// Surveys begun since a dial of ours last succeeded.
    attempts: u32,
    lonely_until: Time,
}

impl Search {
    pub fn new(first_survey: Time) -> Search {
        Search { survey: None, next_survey: first_survey, attempts: 0, lonely_until: Time::ZERO }
    }

    /// Cuts any pause short, because the node's needs have changed.
    pub fn start_by(&mut self, time: Time) {
        self.next_survey = if self.attempts == 0 { time } else { self.next_survey.min(time) };
    }

    pub fn succeeded(&mut self) {
        self.attempts = 0;
    }

    pub fn record(&mut self, peer: PeerId, rtt: Duration, note: Note) {
        let mut candidates = self.survey.iter_mut().flat_map(|survey| &mut survey.candidates);
        if let Some(candidate) = candidates.find(|candidate| candidate.peer == peer) {
            candidate.echo = Some((candidate.echo.map_or(rtt, |echo| echo.0.min(rtt)), note));
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        if let Some(survey) = &mut self.survey {
            survey.candidates.retain(|candidate| candidate.peer != peer);
        }
    }

    /// Whether most members seem to be out of reach. No few of them can make it seem so.
    pub fn is_lonely(&self, now: Time) -> bool {
        now < self.lonely_until
    }

    /// Whether a whole survey has come to nothing.
    fn is_failing(&self) -> bool {
        self.attempts > u32::from(self.survey.is_some())
    }
}

impl Overlay {
    /// Returns when to call again.
    pub(super) fn look_for_neighbours(&mut self, now: Time) -> Time {
        if let Some(survey) = self.search.survey.take_if(|it| now - it.started >= SURVEY_TIME) {
            self.search.lonely_until = if survey.was_silent() { now + LONELY_FOR } else { now };
            self.search.next_survey = now + self.pause();
        }
        if self.search.survey.is_none() {
            if self.committed() >= self.tuning.target && self.missing_picks() == 0 && !self.starved
            {
                return Time::MAX;
            }
            if now < self.search.next_survey {
                return self.search.next_survey;
            }
            self.start_survey(now);
        }
        while let Some((peer, role, request)) = self.next_choice(now) {
            self.dial(now, peer, role, request);
        }
        let Some(survey) = &mut self.search.survey else { return Time::MAX };
        let age = now - survey.started;
        if age >= SECOND_TRY && !std::mem::replace(&mut survey.tried_twice, true) {
            for silent in survey.candidates.iter().filter(|it| it.echo.is_none()) {
                self.endpoint.probe(now, &self.pool.contact(silent.peer), PROBE_COPIES);
            }
        }
        let next_stage = [SECOND_TRY, ANSWERS_DUE].into_iter().find(|&stage| stage > age);
        survey.started + next_stage.unwrap_or(SURVEY_TIME)
    }

    /// Whether to take even those whom we would rather avoid.
    pub(super) fn is_desperate(&self) -> bool {
        self.neighbours.len() < FEW && self.search.is_failing()
    }

    fn pause(&self) -> Duration {
        match (self.neighbours.len(), self.search.attempts) {
            (..FEW, _) => Duration::ZERO,
            _ if self.starved => PAUSE,
            (_, 0) => Duration::ZERO,
            (..PLENTY, _) => PAUSE,
            (_, attempts) => PAUSE * (1 << (attempts - 1).min(5)),
        }
    }

    fn start_survey(&mut self, now: Time) {
        let desperate = self.is_desperate();
        let mut strangers: Vec<_> = (self.pool.allowed())
            .filter(|it| it.in_circle || self.search.is_lonely(now))
            .filter(|it| desperate || now >= it.avoided_until.max(it.shunned_until))
            .filter(|it| !self.neighbours.contains(it.peer))
            .filter(|it| self.dials.iter().all(|dial| dial.0 != it.peer))
            .collect();
        let others_failed = self.search.is_failing() && self.neighbours.len() < 2 * FEW;
        if !others_failed && strangers.iter().any(|it| !it.sibling) {
            strangers.retain(|it| !it.sibling);
        }
        strangers.shuffle(&mut self.rng);
        strangers.truncate(self.tuning.closest_of.clamp(SMALLEST_SURVEY, LARGEST_SURVEY));
        for stranger in &strangers {
            self.endpoint.probe(now, &self.pool.contact(stranger.peer), PROBE_COPIES);
        }
        self.search.attempts = self.search.attempts.saturating_add(1);
        self.search.survey = Some(Survey {
            started: now,
            candidates: strangers
                .iter()
                .map(|it| Candidate { peer: it.peer, pickable: it.pickable, echo: None })
                .collect(),
            tried_twice: false,
            allowance: (self.committed() + STEP).max(FIRST_STEP).min(self.tuning.target),
            may_swap: true,
        });
    }

    fn next_choice(&mut self, now: Time) -> Option<(PeerId, Role, Request)> {
        let survey = self.search.survey.as_ref()?;
        // A pick is the first in the survey's order that is alive: being quick or claiming to have
        // room earns nobody a place.
        if self.missing_picks() > 0
            && let Some(peer) = survey.pick(now)
        {
            return Some((peer, Role::Pick, Request::Pick));
        }
        let (age, among) = (now - survey.started, self.tuning.closest_of);
        if self.committed() < survey.allowance {
            if let Some(peer) = survey.nearest(now, among, |note| note.open) {
                return Some((peer, Role::Chosen, Request::Vacancy));
            }
            let needy = match self.taken() {
                ..FEW => age >= SECOND_TRY,
                FEW..PLENTY => age >= ANSWERS_DUE && self.search.is_failing(),
                _ => false,
            };
            if needy && let Some(peer) = survey.nearest(now, among, |_| true) {
                return Some((peer, Role::Chosen, Request::Needy));
            }
        }
        if self.starved && survey.may_swap && age >= ANSWERS_DUE {
            let peer = survey.nearest(now, 1, |note| !note.starved)?;
            self.search.survey.as_mut()?.may_swap = false;
            return Some((peer, Role::Chosen, Request::Needy));
        }
        None
    }
}
