//! Who is in each [`Slot`] (a neighbour's index in the per-neighbour tables), and what has been
//! measured of the link to it.
//!
//! This module only records measurements. [`score`](crate::score) judges them.
//!
//! Invariant: a peer has at most one slot, and keeps it until the overlay says that it has left.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::{Budget, LinkStats, PeerId, Reordering, Time};
use rhizome_overlay::Role;
use rhizome_wire::wire::Frame;

use crate::slot::{Slot, Slots};
pub use crate::time::SILENT_AFTER;
use crate::time::{LIVE_FOR, ON_TIME, RUN_SLACK};
use rhizome_congestion::{CalmLoss, LinkRates};

/// The greatest age that a live header is believed to have. An honest one crosses the world in
/// less, and a false age would make everyone who hears it treat the block as stale. The one-way
/// delay that is added to the age has the same cap, because a neighbour can feign a long round
/// trip.
const MAX_AGE: Duration = Duration::from_millis(200);
/// A link *lags* while its newest echo is this much older than its path explains. Packets then wait at one end or the
/// other, as in the socket of a node that is short of CPU.
const LAG: Duration = Duration::from_millis(500);
/// It also lags while queues add this much to its round trip. That is slower to show, but loss has no part in it.
const LONG_QUEUE: Duration = Duration::from_millis(150);
/// Until this long after a neighbour has left, its pieces may still be on their way.
const DRAIN_TIME: Duration = Duration::from_millis(500);
/// How many of a sender's questions other than polls are answered in a second. A survey stays just below that.
pub const QUESTIONS: u32 = 48;
/// A link that loses so many packets in a row has had an *outage*. A steady loss of 30 % does so once in 20,000.
const OUTAGE_PACKETS: u64 = 8;
/// Bursts that lose a smaller share of a link's packets than this hold up few generations.
const BURST_LOSS: f32 = 0.08;
/// How many keepalives an idle link carries in a second.
const KEEPALIVES: u64 = 10;
/// The most departed neighbours that are remembered for [`DRAIN_TIME`].
const MAX_DEPARTED: usize = 3;

/// One neighbour. Only [`Neighbours`] changes it.
pub struct Neighbour {
    pub id: PeerId,
    pub role: Role,
    pub joined_at: Time,
    /// The link's estimates, as of the last [`Neighbours::refresh`].
    pub link: LinkStats,
    /// What congestion control has concluded from the link's estimates.
    pub rates: LinkRates,
    /// A secret that only the link's two ends know. Each piece carries a *binding*, a short hash of
    /// its manifest under this key, which says what the sender vouches for it against.
    pub binding_key: [u8; 32],
    /// How long the neighbour says that its uplink needs for what is already requested from it.
    pub backlog: Duration,
    /// When the *run* (pieces sent back to back) that is now arriving will have come or been lost.
    pub run_ends_at: Time,
    /// When the link was last seen to have had an outage.
    outage_at: Option<Time>,
    /// When the link was last seen to [lag](LAG).
    lagged_at: Option<Time>,
    /// The packet number that ends that run.
    run_last: u64,
    order: Reordering,
    calm: CalmLoss,
    /// The number of the packet that arrived last.
    latest: u64,
    /// When that packet was read.
    read_at: Time,
    rations: Rations,
}

/// How many frames of each kind are read. Each ration is well above what an honest neighbour sends, and
/// a flood of one kind leaves the others alone. All of these frames are repeated or asked for again.
struct Rations {
    /// A few bytes of feedback can speak of a thousand generations.
    feedback: Budget,
    /// Each may cost the check of a signature, and an answer.
    headers: Budget,
    /// Each may cost the check of a signature on the packet thread, or a hash.
    offers: Budget,
    /// Each is merged into a long list.
    backlists: Budget,
    /// Each goes through the table of blocks.
    polls: Budget,
    /// Roll calls, and requests for epochs and names.
    questions: Budget,
    /// The answers to those.
    answers: Budget,
    /// Each may cost 32 hashes.
    attestations: Budget,
    /// All of a guest's frames together.
    guest: Budget,
}

impl Default for Rations {
    fn default() -> Rations {
        Rations {
            feedback: Budget::per_second(4_000, 4_000),
            headers: Budget::per_second(2_000, 2_000),
            // A neighbour sends at most 500 replies a second, which these are.
            offers: Budget::per_second(1_000, 1_000),
            backlists: Budget::per_second(40, 40),
            polls: Budget::per_second(64, 64),
            questions: Budget::per_second(QUESTIONS, QUESTIONS),
            answers: Budget::per_second(2 * QUESTIONS, 2 * QUESTIONS),
            attestations: Budget::per_second(200, 200),
            guest: Budget::per_second(500, 250),
        }
    }
}

impl Neighbour {
    /// Whether anything may be taken from it or rest on its word. See [`Role::Follower`].
    pub fn is_source(&self) -> bool {
        !matches!(self.role, Role::Follower | Role::Guest)
    }

    /// Whether the neighbour has been silent for longer than loss explains. The link takes longer to time
    /// out.
    pub fn is_silent(&self, now: Time) -> bool {
        now - self.link.last_heard > SILENT_AFTER
    }

    /// Whether the link has [lagged](LAG) at any time from `since` until `now`.
    pub fn has_lagged(&self, now: Time, since: Time) -> bool {
        self.lags(now) || self.lagged_at >= Some(since)
    }

    fn lags(&self, now: Time) -> bool {
        // A wait that lasts raises the least round trip too.
        let path = 2 * self.one_way().min(MAX_AGE);
        now - self.link.echoed.max(self.joined_at) > path + LAG || self.link.rtt > path + LONG_QUEUE
    }

    /// Whether at this time the link was so old that any which it displaced had drained.
    pub fn is_settled(&self, at: Time) -> bool {
        at - self.joined_at >= DRAIN_TIME
    }

    /// The loss that a generation sent now most likely meets: on a link with bursts, the [`CalmLoss`].
    pub fn likely_loss(&self) -> f32 {
        self.rates.loss_to_cover.min(self.calm.loss().unwrap_or(1.0))
    }

    /// Whether bursts of loss, which no redundancy covers, make many of the generations that it is sent need a repair.
    pub fn has_bursts(&self) -> bool {
        self.calm.loss_in_bursts() > BURST_LOSS
    }

    /// Whether the link has had an outage within the lifetime of a block.
    pub fn has_outages(&self, now: Time) -> bool {
        self.outage_at.is_some_and(|at| now - at < LIVE_FOR)
    }

    pub fn one_way(&self) -> Duration {
        self.link.min_rtt / 2
    }

    /// Estimates when a block was published, from the `age` in a header that has just come from
    /// this neighbour. `None` if the block is not live.
    pub fn date_header(&self, now: Time, age: Option<Duration>) -> Option<Time> {
        let age = age.filter(|&age| age < LIVE_FOR)?;
        Some(now - (age.min(MAX_AGE) + self.one_way().min(MAX_AGE)))
    }

    /// The packet number up to which everything that it sent has either arrived or is lost.
    pub fn accounted_through(&self, now: Time) -> u64 {
        let settled = self.order.settled(now);
        if now >= self.run_settles_at() { settled.max(self.run_last) } else { settled }
    }

    /// When even the stragglers of the run that is now arriving will have come or been lost.
    pub fn run_settles_at(&self) -> Time {
        self.run_ends_at + self.order.window()
    }
}

#[derive(Default)]
pub struct Neighbours {
    slots: Slots<Neighbour>,
    /// The last few that left for no fault of theirs, and when. The newest is first.
    departed: VecDeque<(PeerId, Time)>,
    /// When a source that has since left was last heard.
    heard_at: Time,
    /// When a neighbour last left because it had failed.
    failed_at: Option<Time>,
}

impl Neighbours {
    pub fn get(&self, slot: Slot) -> Option<&Neighbour> {
        self.slots.get(slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &Neighbour)> + Clone {
        self.slots.iter()
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// The neighbours that are [sources](Neighbour::is_source).
    pub fn sources(&self) -> impl Iterator<Item = (Slot, &Neighbour)> + Clone {
        self.iter().filter(|(_, neighbour)| neighbour.is_source())
    }

    /// When any source was last heard, present or past.
    pub fn heard_at(&self) -> Time {
        self.sources().map(|(_, source)| source.link.last_heard).fold(self.heard_at, Time::max)
    }

    pub fn is_source(&self, slot: Slot) -> bool {
        self.get(slot).is_some_and(Neighbour::is_source)
    }

    /// Whether one end of the link is a stranger to the other.
    pub fn is_open(&self, slot: Slot) -> bool {
        self.get(slot).is_some_and(|neighbour| neighbour.role.is_open())
    }

    /// Whether a neighbour's frame is always read. A member's follower can only ask for things, and say what
    /// it lacks. Nothing that rests on who its sender is passes on an open link.
    pub fn heeds(&self, slot: Slot, frame: &Frame<'_>) -> bool {
        if self.is_open(slot)
            && (frame.is_question()
                || frame.is_answer()
                || matches!(
                    frame,
                    Frame::Message(_) | Frame::Forward(_) | Frame::Vouchers(_) | Frame::Contacts(_)
                ))
        {
            return false;
        }
        self.is_source(slot)
            || frame.is_question()
            || matches!(
                frame,
                Frame::Feedback(_)
                    | Frame::Challenge(_)
                    | Frame::NamesWanted(..)
                    | Frame::Adverts(_)
                    | Frame::Inventory(_)
                    | Frame::Backlist(_)
                    | Frame::HeaderRequest(_)
                    | Frame::BulletinRequest(_)
                    | Frame::ReportRequest(_)
                    | Frame::Conflict(_)
                    | Frame::ConflictHeard(..)
                    | Frame::Query(_)
                    | Frame::GeneratorsRequest(_)
            )
    }

    pub fn slot_of(&self, id: PeerId) -> Option<Slot> {
        self.iter().find(|(_, neighbour)| neighbour.id == id).map(|(slot, _)| slot)
    }

    /// The mean share of this node's packets that its neighbours do not get.
    pub fn mean_loss_out(&self) -> f32 {
        let sum: f32 = self.sources().map(|(_, neighbour)| neighbour.rates.loss_to_cover).sum();
        sum / self.sources().count().max(1) as f32
    }

    /// Former neighbours that may still be serving subscriptions, unaware that the link has ended.
    pub fn draining(&self, now: Time) -> impl Iterator<Item = PeerId> {
        self.departed.iter().filter(move |&&(_, at)| now - at < DRAIN_TIME).map(|&(id, _)| id)
    }

    /// Gives a new neighbour a slot, if one is free.
    pub fn join(
        &mut self,
        now: Time,
        (id, role): (PeerId, Role),
        link: LinkStats,
        binding_key: [u8; 32],
    ) -> Option<Slot> {
        let slot = self.slots.first_free()?;
        let neighbour = Neighbour {
            id,
            role,
            joined_at: now,
            link,
            rates: LinkRates::default(),
            binding_key,
            backlog: Duration::ZERO,
            run_ends_at: Time::ZERO,
            outage_at: None,
            lagged_at: None,
            run_last: 0,
            order: Reordering::default(),
            calm: CalmLoss::default(),
            latest: 0,
            read_at: now,
            rations: Rations::default(),
        };
        self.slots.insert(slot, neighbour);
        Some(slot)
    }

    /// Frees a slot. A neighbour that has not `failed` counts as [draining](Self::draining).
    pub fn leave(&mut self, now: Time, slot: Slot, failed: bool) {
        self.heard_at = self.heard_at();
        if failed {
            self.failed_at = Some(now);
        }
        if let Some(Neighbour { id, .. }) = self.slots.remove(slot)
            && !failed
        {
            self.departed.retain(|&(other, _)| other != id);
            self.departed.push_front((id, now));
            self.departed.truncate(MAX_DEPARTED);
        }
    }

    /// Whether the node has gained all of its links so lately that its trees are still forming.
    pub fn are_all_new(&self, now: Time) -> bool {
        self.are_all_younger(now, ON_TIME)
    }

    /// Whether every link is under this `age`.
    pub fn are_all_younger(&self, now: Time, age: Duration) -> bool {
        self.slots.values().all(|neighbour| now - neighbour.joined_at < age)
    }

    /// Whether a neighbour has failed within this time.
    pub fn has_one_failed(&self, now: Time, within: Duration) -> bool {
        self.failed_at.is_some_and(|at| now - at < within)
    }

    /// Copies the links' estimates, which are read far more often than they change.
    pub fn refresh(&mut self, now: Time, stats: impl Fn(PeerId) -> Option<LinkStats>) {
        for neighbour in self.slots.values_mut() {
            neighbour.link = stats(neighbour.id).unwrap_or(neighbour.link);
            neighbour.calm.update(neighbour.link.outward);
            if neighbour.lags(now) {
                neighbour.lagged_at = Some(now);
            }
        }
    }

    pub fn record_rates(&mut self, rates: impl Fn(Slot, &LinkStats) -> LinkRates) {
        for (slot, neighbour) in self.slots.iter_mut() {
            neighbour.rates = rates(slot, &neighbour.link);
        }
    }

    pub fn record_packet(&mut self, now: Time, slot: Slot, number: u64) {
        let Some(neighbour) = self.slots.get_mut(slot) else { return };
        // Keepalives have numbers too, and are not seen here.
        let keepalives = (now - neighbour.read_at).as_millis() as u64 * KEEPALIVES / 1000;
        let missing = number.saturating_sub(neighbour.order.highest()).saturating_sub(keepalives);
        if neighbour.latest > 0 && missing > OUTAGE_PACKETS {
            neighbour.outage_at = Some(now);
        }
        neighbour.order.saw_packet(now, number);
        (neighbour.latest, neighbour.read_at) = (number, now);
    }

    /// Records that `left` more packets follow the latest, which `arrived` then, about `spacing` apart.
    pub fn record_run(&mut self, arrived: Time, slot: Slot, left: u8, spacing: Duration) {
        let Some(neighbour) = self.slots.get_mut(slot) else { return };
        if neighbour.latest < neighbour.order.highest() {
            // A straggler says nothing about when its run ends.
            return;
        }
        let wait = if left == 0 { Duration::ZERO } else { spacing * left.into() + RUN_SLACK };
        neighbour.run_last = neighbour.latest.saturating_add(left.into());
        // The rest of a run that is still arriving is not read in this turn, and must not count as lost meanwhile.
        let is_over = arrived + wait <= neighbour.read_at;
        neighbour.run_ends_at = if is_over { arrived } else { neighbour.read_at } + wait;
    }

    pub fn record_backlog(&mut self, slot: Slot, backlog: Duration) {
        if let Some(neighbour) = self.slots.get_mut(slot) {
            neighbour.backlog = backlog;
        }
    }

    /// Whether a neighbour's frame is within the ration for its kind. If so, it is counted.
    pub fn allow_frame(&mut self, now: Time, slot: Slot, frame: &Frame<'_>) -> bool {
        let Some(Neighbour { rations, role, .. }) = self.slots.get_mut(slot) else { return false };
        match frame {
            _ if *role == Role::Guest && !rations.guest.take(now) => false,
            Frame::AttestationRequest(_) | Frame::Attestation(..) => rations.polls.take(now),
            Frame::Challenge(_) | Frame::Attestations(_) => rations.attestations.take(now),
            Frame::Feedback(_) => rations.feedback.take(now),
            Frame::Header { .. } => rations.headers.take(now),
            Frame::Offer { .. } | Frame::Generators(..) => rations.offers.take(now),
            Frame::Backlist(_) => rations.backlists.take(now),
            Frame::Poll(_) | Frame::PollAnswer(_) => rations.polls.take(now),
            Frame::RollCall
            | Frame::EpochRequest { .. }
            | Frame::NamesRequest(_)
            | Frame::SignedNameRequest(_)
            | Frame::NamesWanted(..)
            | Frame::Canvass(_) => rations.questions.take(now),
            Frame::Post(_)
            | Frame::EpochPage { .. }
            | Frame::Names(_)
            | Frame::SignedName(..)
            | Frame::Tallies(_) => rations.answers.take(now),
            // The module `messages` rations these.
            Frame::Message(_) | Frame::Forward(_) => true,
            // The module `bulletins` rations the checks and the answers.
            Frame::Bulletins(_) | Frame::BulletinRequest(_) => true,
            // The module `grapevine` rations the checks.
            Frame::Vouchers(_) => true,
            // So does the module `attestations`, which reads only what it has asked for.
            Frame::SignedNames(..) => true,
            // The mesh's `view` rations requests, reads only what it has asked for, and takes no test of an address by link.
            Frame::ReportRequest(_)
            | Frame::ReportList(_)
            | Frame::Reports(_)
            | Frame::AddressTest(_)
            | Frame::AddressProof(_) => true,
            // The module `disputes` rations the checks.
            Frame::Conflict(_) | Frame::ConflictHeard(..) => true,
            // The verifier rations what these cost. A dropped piece could be a bad one that goes unseen.
            Frame::Piece(..) | Frame::Manifest { .. } => true,
            // These cost little more than their decryption, and what they start has its own ration.
            Frame::HeaderRequest(_)
            | Frame::GeneratorsRequest(_)
            | Frame::Query(_)
            | Frame::Adverts(_)
            | Frame::Inventory(_)
            | Frame::Fingerprints(_)
            | Frame::Doubt { .. }
            | Frame::Contacts(_)
            | Frame::Unknown { .. } => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use rhizome_wire::names::Height;
    use rhizome_wire::wire::Backlist;

    use super::*;
    use crate::fixtures::{ME, at, neighbourhood, peer};

    #[test]
    fn a_run_whose_end_is_lost_is_accounted_for_once_its_time_is_up() {
        let mut neighbours = neighbourhood(ME, &[20]).neighbours;
        neighbours.record_packet(at(100), 0, 50);
        neighbours.record_run(at(100), 0, 10, Duration::from_millis(1));
        let through = |ms| neighbours.get(0).unwrap().accounted_through(at(ms));
        assert_eq!((through(105), through(111)), (50, 60));
    }

    #[test]
    fn a_flood_of_one_kind_of_frame_uses_up_only_its_senders_ration_of_that_kind() {
        let mut neighbours = neighbourhood(ME, &[20, 20]).neighbours;
        let frames = [
            (Frame::Header { age: None, header: &[] }, 2_000),
            (Frame::Offer { hops: 0, header: &[] }, 1_000),
            (Frame::Backlist(Backlist::fitting(Height::ZERO, std::iter::empty())), 40),
            (Frame::RollCall, 48),
        ];
        for (ms, slot) in [(0, 0), (0, 1), (1000, 0)] {
            for (frame, ration) in &frames {
                let read = (0..10_000).filter(|_| neighbours.allow_frame(at(ms), slot, frame));
                assert_eq!(read.count(), *ration);
            }
        }
    }

    #[test]
    fn neither_a_false_age_nor_a_false_round_trip_makes_a_header_stale() {
        let neighbours = neighbourhood(ME, &[2300]).neighbours;
        let born = neighbours.get(0).unwrap().date_header(at(5000), Some(Duration::from_secs(3)));
        assert_eq!(born, Some(at(4600)));
    }

    #[test]
    fn a_neighbour_that_left_in_good_order_drains_for_a_while_and_a_failed_one_does_not() {
        let mut neighbours = neighbourhood(ME, &[20, 20]).neighbours;
        neighbours.leave(at(0), 0, false);
        neighbours.leave(at(0), 1, true);
        assert_eq!(neighbours.draining(at(100)).collect::<Vec<_>>(), [peer(0)]);
        assert_eq!(neighbours.draining(at(1000)).count(), 0);
    }
}
