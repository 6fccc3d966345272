//! The votes that this node sends one member.
//!
//! A vote goes in *rounds* of as many parts as the loss calls for, until a receipt says that it has arrived. That is
//! type II hybrid ARQ. While the member has given no ticket or does not answer, hellos look for it.
//!
//! A part is *doubtful* if it repeats a vote to a member that is silent, or to one that has had [ample](Pending::ample) parts
//! of it. Such parts wait for the member's own small allowance.
//!
//! Invariant: a vote that may have been taken under one ticket is never sent under another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rhizome_link::{Pacer, Time};

use super::gauge::{Gauge, parts_for};
use super::packet::{Label, Packet, Part, Receipts, Session, Welcome};
use super::ration::{self, Ration};
use super::shards::{LEAST_WINDOW, Shape, Shards, WINDOW};

/// A vote is given up after this long.
const LIFETIME: Duration = Duration::from_secs(10);
/// The most votes that wait for one member. The oldest makes room.
pub const MAX_PENDING: usize = 1024;
/// The time from the first copy of a round to the last, so that one burst of loss does not take all.
const SPREAD: Duration = Duration::from_millis(60);
/// The time between the parts of a coded vote, which makes about 90 Mbit/s.
const CODED_GAP: Duration = Duration::from_micros(100);
/// How many shards the coded votes that are in their first rounds may need together. Each adds to the rate.
const MAX_STARTING: usize = LEAST_WINDOW;
/// What the coded votes that await their receipts may [cost](ration::cost) together: both rations, for a round trip of 1 s.
const MAX_IN_FLIGHT: usize = 600 << 10;
/// While no receipt speaks of a vote, its last parts go one at a time. So neither an outage nor the member's used-up
/// ration exhausts them within its lifetime.
const RESERVE: usize = 40;
/// A member that leaves packets unanswered for this long is sought by every way.
const SEEK_AFTER: Duration = Duration::from_millis(700);
/// After this long it is sent nothing but hellos.
const ABSENT_AFTER: Duration = Duration::from_secs(2);

/// How many bytes of doubtful parts may go at once. The ordinary repair of a vote whose receipt is lost takes less.
const DOUBTFUL_BURST: usize = 16 << 10;

/// Votes of one shard go before coded ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Small,
    Coded,
}

impl Lane {
    pub fn of(shape: Shape) -> Lane {
        if shape.is_coded() { Lane::Coded } else { Lane::Small }
    }
}

struct Pending {
    shards: Arc<Shards>,
    number: u32,
    expires: Time,
    /// When the first part left, or [`Time::MAX`].
    first_sent: Time,
    /// When the next part is due.
    due: Time,
    sent: usize,
    /// How many parts were charged to the lane's share before they left.
    prepaid: usize,
    /// When the first part since the last receipt for this vote left, or [`Time::MAX`].
    unanswered_since: Time,
    has_had_a_round: bool,
    /// The parts that are left of this round, and the time between them.
    round: (usize, Duration),
    /// How many shards the next round must bring. With no word from the member that is 1, to draw a receipt.
    lacking: usize,
}

impl Pending {
    /// Over a round at 51 % loss, which is 30 % on each side of a relay.
    fn ample(&self) -> usize {
        3 * self.shards.shape.needed() + 12
    }
}

pub struct Outbound {
    session: Session,
    next_vote: u32,
    next_serial: u32,
    pending: VecDeque<Pending>,
    /// The allowance for doubtful parts.
    doubtful: Pacer,
    /// The bytes that are yet to be charged: a new vote's first round, or a part beyond that.
    unpaid: usize,
    /// Keeps a backlog within what the member takes.
    pace: Ration,
    gauge: Gauge,
    last_stamp: u64,
    /// The newest stamp that an answer has repeated.
    last_echo: u64,
    /// When the first packet since the last answer left, or [`Time::MAX`].
    unanswered_since: Time,
    /// How many hellos this search has taken, and when the next may go.
    hellos: (u32, Time),
}

impl Outbound {
    pub fn new(run: u64) -> Outbound {
        Outbound {
            session: Session { run, ticket: 0 },
            next_vote: 0,
            next_serial: 0,
            pending: VecDeque::new(),
            doubtful: Pacer::new(u64::MAX, DOUBTFUL_BURST),
            unpaid: 0,
            pace: Ration::for_pacing(),
            gauge: Gauge::default(),
            last_stamp: 0,
            last_echo: 0,
            unanswered_since: Time::MAX,
            hellos: (0, Time::ZERO),
        }
    }

    pub fn push(&mut self, now: Time, shards: Arc<Shards>, prior_loss: f32) {
        let prepaid = parts_for(shards.shape.needed(), self.gauge.loss(prior_loss));
        self.unpaid += prepaid * shards.shape.part_cost();
        if self.pending.is_empty() {
            self.hurry();
        } else if self.pending.len() == MAX_PENDING {
            self.pending.pop_front();
        }
        self.enqueue(now, shards, now + LIFETIME, (0, prepaid));
    }

    pub fn allow_doubtful(&mut self, now: Time, bits_per_s: u64) {
        self.doubtful.set(now, bits_per_s, DOUBTFUL_BURST);
    }

    pub fn take_unpaid(&mut self) -> usize {
        std::mem::take(&mut self.unpaid)
    }

    fn enqueue(
        &mut self,
        now: Time,
        shards: Arc<Shards>,
        expires: Time,
        (sent, prepaid): (usize, usize),
    ) {
        self.pending.push_back(Pending {
            lacking: shards.shape.needed(),
            shards,
            number: self.next_vote,
            expires,
            first_sent: Time::MAX,
            due: now,
            sent,
            prepaid,
            unanswered_since: Time::MAX,
            has_had_a_round: false,
            round: (0, Duration::ZERO),
        });
        self.next_vote = self.next_vote.wrapping_add(1);
    }

    pub fn expire(&mut self, now: Time) {
        while self.pending.pop_front_if(|vote| vote.expires <= now).is_some() {}
    }

    /// Starts any search afresh, because it may now succeed.
    pub fn hurry(&mut self) {
        self.hellos = (0, Time::ZERO);
    }

    /// Whether the way to the member seems not to work.
    pub fn is_lost(&self, now: Time) -> bool {
        now >= self.unanswered_since + SEEK_AFTER
    }

    pub fn is_absent(&self, now: Time) -> bool {
        now >= self.unanswered_since + ABSENT_AFTER
    }

    /// Gives each vote a whole round, for a member that was absent. Returns what that costs in each lane.
    pub fn resume(&mut self, now: Time, prior_loss: f32) -> [usize; 2] {
        self.expire(now);
        self.gauge.skip_outage();
        let (loss, mut backlog) = (self.gauge.loss(prior_loss), [0; _]);
        for vote in &mut self.pending {
            let shape = vote.shards.shape;
            let parts = parts_for(shape.needed(), loss);
            (vote.prepaid, vote.lacking, vote.round.0) = (vote.sent + parts, shape.needed(), 0);
            backlog[Lane::of(shape) as usize] += parts * shape.part_cost();
        }
        backlog
    }

    /// Whether the search has had no time yet for answers by other ways.
    pub fn is_newly_lost(&self, now: Time) -> bool {
        self.is_lost(now) && !self.is_lost(now - SEEK_AFTER)
    }

    pub fn ticket(&self) -> u64 {
        self.session.ticket
    }

    pub fn label(&mut self, now: Time) -> Label {
        self.last_stamp = now.as_nanos().max(self.last_stamp + 1);
        Label { session: self.session, stamp: self.last_stamp }
    }

    pub fn hello_at(&self) -> Time {
        match self.session.ticket {
            _ if self.pending.is_empty() => Time::MAX,
            0 => self.hellos.1,
            _ => self.hellos.1.max(self.unanswered_since + SEEK_AFTER),
        }
    }

    /// The label of the next hello, if one is due.
    pub fn poll_hello(&mut self, now: Time) -> Option<Label> {
        if now < self.hello_at() {
            return None;
        }
        let gap_ms = match self.hellos.0 {
            0..8 => 20,
            8..32 => 100,
            _ => 400,
        };
        self.hellos = (self.hellos.0.saturating_add(1), now + Duration::from_millis(gap_ms));
        self.unanswered_since = self.unanswered_since.min(now);
        Some(self.label(now))
    }

    /// When the lane's next part is due, and the place of its vote.
    pub fn next_part(&self, now: Time, lane: Lane) -> Option<(Time, usize)> {
        if self.session.ticket == 0 || self.is_absent(now) {
            return None;
        }
        let is_coded = lane == Lane::Coded;
        let (mut starting, mut needed, mut cost) = (0, 0, 0);
        // The member takes a vote that is far behind the newest for a replay, and would confirm it unread.
        let oldest = self.pending.front()?.number;
        let is_near = |vote: &&Pending| vote.number.wrapping_sub(oldest) < MAX_PENDING as u32;
        let votes = self.pending.iter().take_while(is_near).zip(0..);
        let of_kind = votes.filter(|(vote, _)| vote.shards.shape.is_coded() == is_coded);
        let in_window = of_kind.take_while(|(vote, _)| {
            let shape = vote.shards.shape;
            starting += if vote.has_had_a_round { 0 } else { shape.needed() };
            needed += shape.needed();
            cost += ration::cost(shape);
            !is_coded || (starting <= MAX_STARTING && needed <= WINDOW && cost <= MAX_IN_FLIGHT)
        });
        // Later votes leave enough of the pace for the first in line, or cheap ones would starve a costly one.
        let first_in_line = self.pending.iter().find(|vote| vote.first_sent == Time::MAX);
        let due = |vote: &Pending| match vote.first_sent {
            Time::MAX => {
                let ahead = first_in_line.filter(|first| first.number != vote.number);
                let shapes = ahead.into_iter().chain([vote]).map(|vote| vote.shards.shape);
                vote.due.max(self.pace.ready_at(shapes))
            }
            _ if self.is_doubtful(now, vote) => vote.due.max(self.doubtful.ready_at(0)),
            _ => vote.due,
        };
        in_window.map(|(vote, place)| (due(vote), place)).min()
    }

    fn is_doubtful(&self, now: Time, vote: &Pending) -> bool {
        let is_silent = || now >= self.unanswered_since + self.gauge.patience();
        vote.sent >= vote.ample() || (vote.has_had_a_round && is_silent())
    }

    /// The lane's next part, as a packet's bytes and what it costs the uplink, if one is due.
    pub fn poll_part(
        &mut self,
        now: Time,
        lane: Lane,
        prior_loss: f32,
    ) -> Option<(Vec<u8>, usize)> {
        let (_, place) = self.next_part(now, lane).filter(|&(due, _)| due <= now)?;
        let (label, serial) = (self.label(now), self.next_serial);
        self.next_serial = serial.wrapping_add(1);
        let shape = self.pending[place].shards.shape;
        if self.is_doubtful(now, &self.pending[place]) {
            self.doubtful.spend(now, shape.part_cost());
        }
        self.unanswered_since = self.unanswered_since.min(now);

        let vote = &mut self.pending[place];
        if vote.sent >= vote.prepaid {
            self.unpaid += shape.part_cost();
        }
        if vote.round.0 == 0 {
            let parts = parts_for(vote.lacking, self.gauge.loss(prior_loss));
            let gap = if shape.is_coded() { CODED_GAP } else { SPREAD / (parts as u32 - 1).max(1) };
            (vote.round, vote.lacking, vote.due) = ((parts, gap), 1, now);
        }
        let index = vote.sent % shape.total();
        let shard = vote.shards.get(index);
        let part = Part { serial, vote: vote.number, shape, index: index as u16, shard };
        let packet = Packet::Part(label, part).to_vec();

        if vote.first_sent == Time::MAX {
            vote.first_sent = now;
            self.pace.take(now, shape);
        }
        vote.unanswered_since = vote.unanswered_since.min(now);
        vote.sent += 1;
        vote.round.0 -= 1;
        vote.has_had_a_round |= vote.round.0 == 0;
        vote.due =
            if vote.round.0 == 0 { now + self.gauge.patience() } else { vote.due + vote.round.1 };
        let is_silent = now - vote.unanswered_since > SPREAD + self.gauge.patience();
        // Twice what the highest loss calls for. A member that lies in its receipts gets no more.
        match 5 * shape.needed() + 20 + RESERVE - vote.sent {
            0 => drop(self.pending.remove(place)),
            1..=RESERVE if is_silent => {
                (vote.round.0, vote.due) = (0, now + LIFETIME / RESERVE as u32)
            }
            _ => {}
        }
        Some((packet, shape.part_cost()))
    }

    /// Records an answer, and returns whether it is to a later packet of this session than any before.
    pub fn handle_answer(&mut self, now: Time, Label { session, stamp }: Label) -> bool {
        let is_news = session == self.session && self.last_echo < stamp && stamp <= self.last_stamp;
        if is_news {
            if self.is_lost(now) {
                self.pending.iter_mut().for_each(|vote| vote.due = now);
            }
            (self.last_echo, self.unanswered_since, self.hellos.0) = (stamp, Time::MAX, 0);
            self.gauge.record_round_trip(now - Time::from_nanos(stamp));
        }
        is_news
    }

    /// Takes in a welcome that is [news](Self::handle_answer).
    pub fn handle_welcome(&mut self, now: Time, welcome: &Welcome) {
        if welcome.ticket == self.session.ticket {
            return;
        }
        (self.session.ticket, self.next_vote, self.next_serial) = (welcome.ticket, 0, 0);
        self.gauge.begin_session();
        // The welcome's time on the way only makes this later. An eighth is left for clocks that run apart.
        let clear_since = now - welcome.clear_for / 8 * 7;
        for vote in std::mem::take(&mut self.pending) {
            if vote.first_sent > clear_since {
                self.enqueue(now, vote.shards, vote.expires, (vote.sent, vote.prepaid));
            }
        }
    }

    /// Takes in receipts after [their label](Self::handle_answer), and returns how many votes they confirm.
    /// Those that were overtaken count for nothing else.
    pub fn handle_receipts(&mut self, label: Label, receipts: &Receipts) -> u64 {
        let is_newest = label.stamp == self.last_echo;
        if label.session != self.session {
            return 0;
        } else if is_newest {
            self.gauge.record_tally(receipts.tally);
        }
        let (mut confirmed, next) = (0, self.next_vote);
        for &(number, lacking) in &receipts.lacking {
            let order = |vote: &Pending| vote.number.wrapping_sub(next);
            let Ok(place) = self.pending.binary_search_by_key(&number.wrapping_sub(next), order)
            else {
                continue;
            };
            if lacking == 0 {
                self.pending.remove(place);
                confirmed += 1;
            } else if is_newest {
                let vote = &mut self.pending[place];
                vote.lacking = vote.shards.shape.needed().min(lacking.into());
                vote.unanswered_since = Time::MAX;
            }
        }
        confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn votes_wait_before_they_are_so_far_ahead_of_a_lost_one_that_it_looks_replayed() {
        let (mut outbound, topic) = (Outbound::new(1), "test".parse().unwrap());
        outbound.session.ticket = 1;
        let shards = Arc::new(Shards::new(Shape::of(&topic, b"a").unwrap(), &topic, b"a"));
        let mut is_sent = |number: u32| {
            let now = crate::fixtures::at(number.into());
            outbound.push(now, shards.clone(), 0.0);
            let is_sent = outbound.poll_part(now, Lane::Small, 0.0).is_some();
            let lacking = vec![(number, u8::from(number == 0))];
            let label = outbound.label(now);
            outbound.handle_receipts(label, &Receipts { tally: Default::default(), lacking });
            is_sent
        };
        assert_eq!((0..3000).take_while(|&number| is_sent(number)).count(), MAX_PENDING);
    }
}
