//! Finding neighbours by surveys: probe a sample of the pool, then dial the cheapest.
//!
//! This is proximity neighbour selection (Gummadi et al., "The impact of DHT routing geometry on
//! resilience and proximity", SIGCOMM 2003). Echoes return nearest first, so a node that is short of
//! neighbours takes free slots as it hears of them. It displaces others only once it has heard more.
//!
//! Invariants:
//!
//! - Having enough neighbours does not end the search, since the first to come may be squatters. It
//!   ends when [`SETTLED_AFTER`] surveys in a row have found nobody better, until a link is lost.
//! - Claiming a vacancy wins a peer only a slot that is free, and only until a cheaper one is found.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rhizome_link::{PeerId, Time};

use super::neighbours::{HEALTHY_DEGREE, LOW_DEGREE, Neighbours};
use super::pool::{Leniency, Pool};
use super::signals::{Beacon, DialReason};

/// Candidates that have not answered are probed again this long into a survey.
const RETRY_AT: Duration = Duration::from_millis(200);
/// Longer than any round trip on Earth. A candidate that is still silent is passed over.
const ANSWERS_DUE: Duration = Duration::from_millis(450);
const SURVEY_TIME: Duration = Duration::from_millis(600);
/// How many members a survey probes. Half are the most promising, and half are drawn at random, in
/// case those are all down.
const SAMPLE: usize = 60;
/// A node with enough neighbours stops looking after this many surveys that have added nobody.
const SETTLED_AFTER: u32 = 3;
/// The pause after a survey that added nobody. At a healthy degree it doubles each time, five
/// times at most.
const PAUSE: Duration = Duration::from_millis(400);
/// If fewer than one candidate in this many answers, the node assumes a partition. No small
/// group of peers can cause that by keeping silent.
const PARTITION_RATIO: usize = 4;
/// A partition is assumed for this long, or until a survey is answered well.
const PARTITION_TIME: Duration = Duration::from_secs(5);

pub(super) struct Discovery {
    /// How many neighbours are enough.
    target: usize,
    needs_route: bool,
    survey: Option<Survey>,
    next_survey: Time,
    /// Surveys begun since a dial of ours last succeeded, or the node's needs changed.
    attempts: u32,
    partitioned_until: Time,
}

impl Discovery {
    pub fn new(first_survey: Time, target: usize) -> Discovery {
        Discovery {
            target,
            needs_route: false,
            survey: None,
            next_survey: first_survey,
            attempts: 0,
            partitioned_until: Time::ZERO,
        }
    }

    pub fn set_target(&mut self, target: usize) {
        self.target = target;
    }

    /// Whether the node is looking for a neighbour that has a route to a producer.
    pub fn needs_route(&self) -> bool {
        self.needs_route
    }

    pub fn set_needs_route(&mut self, now: Time, needs_route: bool) {
        self.needs_route = needs_route;
        self.start_by(now);
    }

    /// Starts the search afresh, because the node's needs have changed.
    pub fn start_by(&mut self, time: Time) {
        (self.next_survey, self.attempts) = (time, 0);
    }

    /// Records that one of our dials was accepted.
    pub fn record_success(&mut self) {
        self.attempts = 0;
    }

    pub fn handle_echo(&mut self, peer: PeerId, beacon: Beacon) {
        let mut candidates = self.survey.iter_mut().flat_map(|survey| &mut survey.candidates);
        if let Some(candidate) = candidates.find(|candidate| candidate.peer == peer) {
            candidate.echo = Some(beacon);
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
    /// `is_better` says whether a peer would displace a neighbour.
    pub fn poll_survey(
        &mut self,
        now: Time,
        neighbours: &Neighbours,
        pool: &Pool,
        is_better: impl Fn(PeerId) -> bool,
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
            .filter(|it| {
                !neighbours.contains(it.peer) && neighbours.dialling().all(|peer| peer != it.peer)
            })
            .collect();
        let other_hosts_failed = self.is_failing() && neighbours.degree() < 2 * LOW_DEGREE;
        if !other_hosts_failed && members.iter().any(|it| !it.same_host) {
            members.retain(|it| !it.same_host);
        }
        let mut peers: Vec<_> = members.iter().map(|it| it.peer).collect();
        // The bits of positive floats are in the order of their values.
        peers.sort_by_cached_key(|&peer| (!is_better(peer), pool.price(peer).lot.to_bits()));
        peers.get_mut(SAMPLE / 2..).unwrap_or_default().shuffle(rng);
        peers.truncate(SAMPLE);

        self.attempts = self.attempts.saturating_add(1);
        self.survey = Some(Survey {
            started: now,
            candidates: peers.iter().map(|&peer| Candidate { peer, echo: None }).collect(),
            retried: false,
            dialled_for_route: false,
        });
        peers
    }

    /// The next peer to dial. The caller must [`forget`](Self::forget) it before asking again.
    pub fn poll_dial(
        &mut self,
        now: Time,
        neighbours: &Neighbours,
        pool: &Pool,
        is_better: impl Fn(PeerId) -> bool,
    ) -> Option<(PeerId, DialReason)> {
        let (failing, is_settled) = (self.is_failing(), self.attempts > SETTLED_AFTER);
        let survey = self.survey.as_mut()?;
        let (age, taken) = (now - survey.started, neighbours.taken());
        if taken < self.target {
            if let Some(peer) = survey.cheapest(pool, |_, beacon| beacon.has_vacancy) {
                return Some((peer, DialReason::Plain));
            }
            let is_urgent =
                taken < LOW_DEGREE || (taken < HEALTHY_DEGREE && (failing || age >= ANSWERS_DUE));
            let reason = if is_urgent { DialReason::Urgent } else { DialReason::Plain };
            let peer = survey.cheapest(pool, |peer, _| {
                age >= RETRY_AT && (is_urgent || !(is_settled || pool.has_refused(peer)))
            });
            return peer.map(|peer| (peer, reason));
        }
        if age < RETRY_AT {
            return None;
        }
        if let Some(peer) = survey.cheapest(pool, |peer, _| !is_settled && is_better(peer)) {
            return Some((peer, DialReason::Plain));
        }
        // Only a peer that claims a route is worth a swap. So when the producer is down and nobody
        // has one, the graph stays as it is.
        if self.needs_route && !survey.dialled_for_route && age >= ANSWERS_DUE {
            let fed = survey.answers().filter(|(_, beacon)| !beacon.needs_route).last()?;
            survey.dialled_for_route = true;
            return Some((fed.0, DialReason::Urgent));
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
        neighbours.taken() >= self.target && self.attempts >= SETTLED_AFTER && !self.needs_route
    }

    /// Whether a whole survey has ended without adding a neighbour.
    fn is_failing(&self) -> bool {
        self.attempts > u32::from(self.survey.is_some())
    }

    fn pause(&self, degree: usize) -> Duration {
        match (degree, self.attempts) {
            (..LOW_DEGREE, _) => Duration::ZERO,
            (_, ..SETTLED_AFTER) => Duration::ZERO,
            _ if self.needs_route => PAUSE,
            (..HEALTHY_DEGREE, _) => PAUSE,
            (_, attempts) => PAUSE * (1 << (attempts - SETTLED_AFTER).min(5)),
        }
    }
}

struct Survey {
    started: Time,
    candidates: Vec<Candidate>,
    retried: bool,
    dialled_for_route: bool,
}

struct Candidate {
    peer: PeerId,
    echo: Option<Beacon>,
}

impl Survey {
    fn suggests_partition(&self) -> bool {
        self.answers().count() * PARTITION_RATIO < self.candidates.len()
    }

    fn answers(&self) -> impl Iterator<Item = (PeerId, Beacon)> {
        self.candidates.iter().filter_map(|candidate| Some((candidate.peer, candidate.echo?)))
    }

    /// The cheapest suitable candidate that has answered.
    fn cheapest(&self, pool: &Pool, suitable: impl Fn(PeerId, Beacon) -> bool) -> Option<PeerId> {
        let peers = self.answers().filter(|&(peer, beacon)| suitable(peer, beacon)).map(|it| it.0);
        peers.min_by_key(|&peer| pool.price(peer).cost().to_bits())
    }
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::{at_ms, ms, neighbours, pool, rng};
    use super::*;

    const VACANT: Beacon =
        Beacon { degree: 5, has_vacancy: true, needs_route: false, receiving: false };

    /// A survey begun at time zero, and its candidates by their lots.
    fn survey(neighbours: &Neighbours) -> (Discovery, Vec<PeerId>) {
        let mut discovery = Discovery::new(Time::ZERO, 11);
        let probed = discovery.poll_survey(Time::ZERO, neighbours, &pool(30), |_| true, &mut rng());
        (discovery, probed)
    }

    #[test]
    fn a_free_slot_goes_to_the_cheapest_with_a_vacancy_and_later_to_the_cheapest_of_all() {
        let (neighbours, mut pool) = (neighbours(6), pool(30));
        let (mut discovery, probed) = survey(&neighbours);
        for (at, rtt, beacon) in [(0, 900, VACANT), (1, 1, Beacon::default()), (2, 20, VACANT)] {
            pool.record_rtt(probed[at], ms(rtt));
            discovery.handle_echo(probed[at], beacon);
        }
        let dial = discovery.poll_dial(at_ms(30), &neighbours, &pool, |_| true);
        assert_eq!(dial, Some((probed[2], DialReason::Plain)));
        [0, 2].into_iter().for_each(|at| discovery.forget(probed[at]));
        assert_eq!(discovery.poll_dial(at_ms(30), &neighbours, &pool, |_| true), None);
        let dial = discovery.poll_dial(Time::ZERO + RETRY_AT, &neighbours, &pool, |_| true);
        assert_eq!(dial, Some((probed[1], DialReason::Plain)));
        assert_eq!(discovery.poll_retries(Time::ZERO + RETRY_AT), probed[3..]);
        assert_eq!(discovery.poll_retries(Time::ZERO + RETRY_AT), []);
    }

    #[test]
    fn a_full_node_dials_only_a_better_peer_and_in_the_end_stops_looking() {
        let (neighbours, pool) = (neighbours(12), pool(30));
        let (mut discovery, probed) = survey(&neighbours);
        discovery.handle_echo(probed[0], VACANT);
        let mut dial = |better| discovery.poll_dial(at_ms(300), &neighbours, &pool, |_| better);
        assert_eq!([dial(false), dial(true)], [None, Some((probed[0], DialReason::Plain))]);
        let surveys = (1..100).filter(|&second| {
            let now = at_ms(1000 * second);
            !discovery.poll_survey(now, &neighbours, &pool, |_| true, &mut rng()).is_empty()
        });
        assert_eq!(surveys.count() as u32 + 1, SETTLED_AFTER);
    }

    #[test]
    fn an_isolated_node_turns_lenient_after_one_unanswered_survey() {
        let (neighbours, end) = (neighbours(0), Time::ZERO + SURVEY_TIME);
        let (mut discovery, _) = survey(&neighbours);
        assert_eq!(discovery.leniency(Time::ZERO, &neighbours), Leniency::default());
        let probed = discovery.poll_survey(end, &neighbours, &pool(30), |_| true, &mut rng());
        assert!(!probed.is_empty());
        let lenient = Leniency { whole_pool: true, ignore_history: true };
        assert_eq!(discovery.leniency(end, &neighbours), lenient);
    }
}
