//! Finding new neighbours by surveys: probe a random sample of the pool, then dial the best.
//!
//! Near neighbours are the nearest of a sample, which is proximity neighbour selection (Gummadi et
//! al., "The impact of DHT routing geometry on resilience and proximity", SIGCOMM 2003). Echoes
//! return nearest first, so a node dials as they arrive and does not wait for the survey to end.
//!
//! Invariants:
//!
//! - A random neighbour is the first live candidate in the survey's shuffled order. Answering
//!   quickly or claiming a vacancy does not improve a peer's chance.
//! - One survey fills only a few slots. When a whole network starts at once, filling them all
//!   gives longer links and three times the evictions (`journal/neighbours.md`).

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rhizome_link::{PeerId, Time};

use super::neighbours::{HEALTHY_DEGREE, LOW_DEGREE, MAX_NEIGHBOURS, Neighbours};
use super::pool::{Leniency, Pool};
use super::signals::{Beacon, DialReason};
use super::tuning::OverlayTuning;

/// Candidates that have not answered are probed again this long into a survey.
const RETRY_AT: Duration = Duration::from_millis(200);
/// Longer than any round trip on Earth. A candidate that is still silent is passed over.
const ANSWERS_DUE: Duration = Duration::from_millis(450);
const SURVEY_TIME: Duration = Duration::from_millis(600);
/// The fewest candidates that a survey probes, however low `closest_of` is, if the pool has them.
const MIN_CANDIDATES: usize = 32;
/// The most candidates that a survey probes, however high `closest_of` is.
const MAX_CANDIDATES: usize = 128;
/// A survey fills this many slots, or more if the node would still have under half of
/// [`MAX_NEIGHBOURS`].
const SLOTS_PER_SURVEY: usize = 2;
/// The pause after a survey that added nobody. At a healthy degree it doubles each time, five
/// times at most.
const PAUSE: Duration = Duration::from_millis(400);
/// If fewer than one candidate in this many answers, the node assumes a partition. No small
/// group of peers can cause that by keeping silent.
const PARTITION_RATIO: usize = 4;
/// A partition is assumed for this long, or until a survey is answered well.
const PARTITION_TIME: Duration = Duration::from_secs(5);

pub(super) struct Discovery {
    tuning: OverlayTuning,
    needs_route: bool,
    survey: Option<Survey>,
    next_survey: Time,
    /// Surveys begun since a dial of ours last succeeded.
    attempts: u32,
    partitioned_until: Time,
}

impl Discovery {
    pub fn new(first_survey: Time, tuning: OverlayTuning) -> Discovery {
        Discovery {
            tuning,
            needs_route: false,
            survey: None,
            next_survey: first_survey,
            attempts: 0,
            partitioned_until: Time::ZERO,
        }
    }

    pub fn set_tuning(&mut self, tuning: OverlayTuning) {
        self.tuning = tuning;
    }

    /// Whether the node is looking for a neighbour that has a route to a producer.
    pub fn needs_route(&self) -> bool {
        self.needs_route
    }

    pub fn set_needs_route(&mut self, now: Time, needs_route: bool) {
        self.needs_route = needs_route;
        self.start_by(now);
    }

    /// Cuts any pause short, because the node's needs have changed.
    pub fn start_by(&mut self, time: Time) {
        self.next_survey = if self.attempts == 0 { time } else { self.next_survey.min(time) };
    }

    /// Records that one of our dials was accepted.
    pub fn record_success(&mut self) {
        self.attempts = 0;
    }

    pub fn handle_echo(&mut self, peer: PeerId, rtt: Duration, beacon: Beacon) {
        let mut candidates = self.survey.iter_mut().flat_map(|survey| &mut survey.candidates);
        if let Some(candidate) = candidates.find(|candidate| candidate.peer == peer) {
            candidate.echo = Some((candidate.echo.map_or(rtt, |echo| echo.0.min(rtt)), beacon));
        }
    }

    /// Takes a peer out of the current survey.
    pub fn forget(&mut self, peer: PeerId) {
        if let Some(survey) = &mut self.survey {
            survey.candidates.retain(|candidate| candidate.peer != peer);
        }
    }

    /// Which rules to set aside, by how the surveys have gone.
    pub fn leniency(&self, now: Time, neighbours: &Neighbours) -> Leniency {
        Leniency {
            whole_pool: now < self.partitioned_until,
            ignore_history: neighbours.degree() < LOW_DEGREE && self.is_failing(),
        }
    }

    /// Ends a survey that is over, and starts one if it is due. Returns the peers to probe.
    pub fn poll_survey(
        &mut self,
        now: Time,
        neighbours: &Neighbours,
        pool: &Pool,
        rng: &mut StdRng,
    ) -> Vec<PeerId> {
        if let Some(survey) = self.survey.take_if(|it| now - it.started >= SURVEY_TIME) {
            self.partitioned_until =
                if survey.suggests_partition() { now + PARTITION_TIME } else { now };
            self.next_survey = now + self.pause(neighbours.degree());
        }
        if self.survey.is_some() || self.is_satisfied(neighbours) || now < self.next_survey {
            return Vec::new();
        }
        let mut members: Vec<_> = (pool.dialable(now, self.leniency(now, neighbours)))
            .filter(|it| !neighbours.contains(it.peer) && !neighbours.is_dialling(it.peer))
            .collect();
        let other_hosts_failed = self.is_failing() && neighbours.degree() < 2 * LOW_DEGREE;
        if !other_hosts_failed && members.iter().any(|it| !it.same_host) {
            members.retain(|it| !it.same_host);
        }
        members.shuffle(rng);
        members.truncate(self.tuning.closest_of.clamp(MIN_CANDIDATES, MAX_CANDIDATES));

        let candidates = members.iter().map(|it| Candidate {
            peer: it.peer,
            we_may_draw: it.we_may_draw,
            echo: None,
        });
        let fill_to = (neighbours.committed() + SLOTS_PER_SURVEY).max(MAX_NEIGHBOURS / 2);
        self.attempts = self.attempts.saturating_add(1);
        self.survey = Some(Survey {
            started: now,
            candidates: candidates.collect(),
            retried: false,
            fill_to: fill_to.min(self.tuning.target),
            dialled_for_route: false,
        });
        members.iter().map(|it| it.peer).collect()
    }

    /// The next peer to dial. The caller must [`forget`](Self::forget) it before asking again.
    pub fn poll_dial(
        &mut self,
        now: Time,
        neighbours: &Neighbours,
    ) -> Option<(PeerId, DialReason)> {
        let failing = self.is_failing();
        let survey = self.survey.as_mut()?;
        if neighbours.missing_random() > 0
            && let Some(peer) = survey.draw(now)
        {
            return Some((peer, DialReason::Random));
        }
        let (age, among) = (now - survey.started, self.tuning.closest_of);
        if neighbours.committed() < survey.fill_to {
            if let Some(peer) = survey.nearest(now, among, |beacon| beacon.has_vacancy) {
                return Some((peer, DialReason::Vacancy));
            }
            let urgent = match neighbours.taken() {
                ..LOW_DEGREE => age >= RETRY_AT,
                LOW_DEGREE..HEALTHY_DEGREE => age >= ANSWERS_DUE && failing,
                _ => false,
            };
            if urgent && let Some(peer) = survey.nearest(now, among, |_| true) {
                return Some((peer, DialReason::Urgent));
            }
        }
        // Only a peer that claims a route is worth a swap. So when the producer is down and nobody
        // has one, the graph stays as it is.
        if self.needs_route && !survey.dialled_for_route && age >= ANSWERS_DUE {
            let peer = survey.nearest(now, 1, |beacon| !beacon.needs_route)?;
            survey.dialled_for_route = true;
            return Some((peer, DialReason::Urgent));
        }
        None
    }

    /// Once in each survey, the candidates to probe again.
    pub fn poll_retries(&mut self, now: Time) -> Vec<PeerId> {
        match &mut self.survey {
            Some(survey) if !survey.retried && now - survey.started >= RETRY_AT => {
                survey.retried = true;
                survey.candidates.iter().filter(|it| it.echo.is_none()).map(|it| it.peer).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn poll_timeout(&self, now: Time, neighbours: &Neighbours) -> Time {
        match &self.survey {
            Some(Survey { started, .. }) => {
                let next = [RETRY_AT, ANSWERS_DUE].into_iter().find(|&it| it > now - *started);
                *started + next.unwrap_or(SURVEY_TIME)
            }
            None if self.is_satisfied(neighbours) => Time::MAX,
            None => self.next_survey,
        }
    }

    fn is_satisfied(&self, neighbours: &Neighbours) -> bool {
        neighbours.committed() >= self.tuning.target
            && neighbours.missing_random() == 0
            && !self.needs_route
    }

    /// Whether a whole survey has ended without adding a neighbour.
    fn is_failing(&self) -> bool {
        self.attempts > u32::from(self.survey.is_some())
    }

    fn pause(&self, degree: usize) -> Duration {
        match (degree, self.attempts) {
            (..LOW_DEGREE, _) => Duration::ZERO,
            _ if self.needs_route => PAUSE,
            (_, 0) => Duration::ZERO,
            (..HEALTHY_DEGREE, _) => PAUSE,
            (_, attempts) => PAUSE * (1 << (attempts - 1).min(5)),
        }
    }
}

struct Survey {
    started: Time,
    /// In random order.
    candidates: Vec<Candidate>,
    retried: bool,
    /// It stops dialling near neighbours when this many slots are committed.
    fill_to: usize,
    dialled_for_route: bool,
}

struct Candidate {
    peer: PeerId,
    we_may_draw: bool,
    /// The least round trip, and the latest beacon.
    echo: Option<(Duration, Beacon)>,
}

impl Survey {
    fn suggests_partition(&self) -> bool {
        let answers = self.candidates.iter().filter(|candidate| candidate.echo.is_some());
        answers.count() * PARTITION_RATIO < self.candidates.len()
    }

    /// The first candidate that we may draw, once it has answered. One that stays silent holds up
    /// those behind it until [`ANSWERS_DUE`].
    fn draw(&self, now: Time) -> Option<PeerId> {
        let waiting = now - self.started < ANSWERS_DUE;
        let mut drawable = self.candidates.iter().filter(|candidate| candidate.we_may_draw);
        let first = drawable.find(|candidate| waiting || candidate.echo.is_some())?;
        first.echo.map(|_| first.peer)
    }

    /// The nearest suitable candidate, among the first `among` that are suitable or may still answer.
    fn nearest(&self, now: Time, among: usize, suitable: fn(Beacon) -> bool) -> Option<PeerId> {
        let waiting = now - self.started < ANSWERS_DUE;
        (self.candidates.iter())
            .filter(|candidate| candidate.echo.map_or(waiting, |(_, beacon)| suitable(beacon)))
            .take(among)
            .filter_map(|candidate| Some((candidate.echo?.0, candidate.peer)))
            .min()
            .map(|(_, peer)| peer)
    }
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::{at_ms, ms, neighbours, pool, rng};
    use super::super::neighbours::Role;
    use super::*;

    const VACANT: Beacon =
        Beacon { degree: 5, has_vacancy: true, needs_route: false, receiving: false };

    /// A survey begun at time zero, and its candidates in order.
    fn survey(neighbours: &Neighbours) -> (Discovery, Vec<PeerId>) {
        let mut discovery = Discovery::new(Time::ZERO, OverlayTuning::default());
        let probed = discovery.poll_survey(Time::ZERO, neighbours, &pool(30), &mut rng());
        (discovery, probed)
    }

    #[test]
    fn a_quick_answer_earns_no_random_slot() {
        let neighbours = neighbours(&[(Role::NearOutbound, 10)]);
        let (mut discovery, probed) = survey(&neighbours);
        discovery.handle_echo(probed[5], ms(1), VACANT);
        assert_eq!(discovery.poll_dial(at_ms(1), &neighbours), None);
        discovery.handle_echo(probed[1], ms(300), Beacon::default());
        assert_eq!(discovery.poll_dial(at_ms(300), &neighbours), None, "the first may yet answer");
        let dial = discovery.poll_dial(Time::ZERO + ANSWERS_DUE, &neighbours);
        assert_eq!(dial, Some((probed[1], DialReason::Random)));
    }

    #[test]
    fn a_near_slot_goes_to_the_nearest_candidate_with_a_vacancy() {
        let neighbours = neighbours(&[(Role::RandomOutbound, 1), (Role::NearOutbound, 5)]);
        let (mut discovery, probed) = survey(&neighbours);
        discovery.handle_echo(probed[0], ms(30), VACANT);
        discovery.handle_echo(probed[1], ms(10), Beacon::default());
        discovery.handle_echo(probed[2], ms(20), VACANT);
        assert_eq!(
            discovery.poll_dial(at_ms(30), &neighbours),
            Some((probed[2], DialReason::Vacancy))
        );
        assert_eq!(discovery.poll_retries(Time::ZERO + RETRY_AT), probed[3..]);
        assert_eq!(discovery.poll_retries(Time::ZERO + RETRY_AT), []);
    }

    #[test]
    fn an_isolated_node_turns_lenient_after_one_unanswered_survey() {
        let (neighbours, end) = (neighbours(&[]), Time::ZERO + SURVEY_TIME);
        let (mut discovery, _) = survey(&neighbours);
        assert_eq!(discovery.leniency(Time::ZERO, &neighbours), Leniency::default());
        assert!(!discovery.poll_survey(end, &neighbours, &pool(30), &mut rng()).is_empty());
        let lenient = Leniency { whole_pool: true, ignore_history: true };
        assert_eq!(discovery.leniency(end, &neighbours), lenient);
    }
}
