//! What goes out next, and when.
//!
//! [`control`] frames go first. Bursts of pieces wait in a queue for each neighbour, and are served by
//! strict [`Priority`] classes, earliest deadline first within a class (Liu and Layland, 1973). Token
//! buckets pace the whole uplink, and each link at the rate that its receiver grants.
//! [`congestion`](crate::congestion) sets the rates.
//!
//! Invariant: every queue is bounded. Control frames are all repeated or asked for again, so one may
//! be dropped, and a neighbour's queue holds each generation at most once.

mod control;
mod queue;
mod strangers;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rhizome_link::{
    BULK_OVERHEAD, Budget, CONTROL_OVERHEAD, Class, Grant, Offload, Pacer, PeerId, Route, Sending,
    Time, ip_overhead,
};
use rhizome_wire::wire::{Frame, piece_wire_bytes};

use self::control::Control;
use self::queue::Queue;
pub use self::queue::{Priority, Queued};
use self::strangers::Strangers;
use crate::job::BlockId;
use crate::neighbours::Neighbours;
use crate::slot::{Slot, SlotSet, Slots};
pub use crate::trees::Urgency;

/// The uplink pacer's burst, in milliseconds at its rate. It makes up for late timers, but is too
/// short to fill a queue on the path.
const BURST_MS: u64 = 3;
/// The burst of a link's own pacer, in bytes, if there is a bottleneck on its way.
const NARROW_BURST: usize = 4 << 10;
/// If there is none, its burst in milliseconds at the granted rate, so that a few generations at a time
/// pass without delay.
const WIDE_BURST_MS: u64 = 20;
/// No run joins a send of this many datagrams, which is all that Linux takes in a call. On a path with a small MTU,
/// the first fragments of a send all leave before the second ones, and a receiver keeps only twice as many.
const FULL_SEND: usize = 64;

/// Frames of one size for one neighbour, not yet sealed (encrypted) by the link.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// The neighbour.
    pub peer: PeerId,
    /// The class of packet that each frame goes in: control, bulk or padding.
    pub class: Class,
    /// The frames, back to back.
    pub frames: Vec<u8>,
    /// The length of each.
    pub frame_len: usize,
    /// Bytes that a simulation's backend leaves out of each, which still count against rates. It is
    /// 0 with the real backend, [`Ristretto`](crate::backend::Ristretto).
    pub omitted: usize,
}

impl Outgoing {
    pub(crate) fn count(&self) -> usize {
        self.frames.len() / self.frame_len
    }

    /// The length of each frame once it is sealed.
    pub(crate) fn segment_size(&self) -> usize {
        self.frame_len + if self.class == Class::Control { CONTROL_OVERHEAD } else { BULK_OVERHEAD }
    }

    /// The IP bytes that the frames come to.
    pub(crate) fn wire_bytes(&self, to: SocketAddr) -> usize {
        self.count() * (self.segment_size() + self.omitted + ip_overhead(to))
    }
}

/// Datagrams of one size for one address, to be sent with one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// Where the datagrams go.
    pub to: SocketAddr,
    /// The address of this host that they leave from. `None` leaves the choice to the kernel.
    pub source: Option<IpAddr>,
    /// Whether they may go to the kernel in one piece.
    pub offload: Offload,
    /// The length of each.
    pub segment_size: usize,
    /// Bytes that a simulation's backend leaves out of each, which still count against rates. It is
    /// 0 with the real backend, [`Ristretto`](crate::backend::Ristretto).
    pub omitted: usize,
    /// Whether it is a reply to a source that anyone could have forged, and must leave room for the links.
    pub is_expendable: bool,
}

impl From<Sending> for Transmit {
    fn from(Sending { route, segment_size, offload, is_expendable }: Sending) -> Self {
        Transmit {
            to: route.remote,
            source: route.local,
            offload,
            segment_size,
            omitted: 0,
            is_expendable,
        }
    }
}

impl Transmit {
    /// What a socket needs of this.
    pub fn sending(&self) -> Sending {
        let Transmit { to: remote, source: local, offload, segment_size, is_expendable, .. } =
            *self;
        Sending { route: Route { remote, local }, segment_size, offload, is_expendable }
    }
}

struct Outlet {
    queue: Queue,
    /// Holds the link to the rate that the neighbour grants, if it sets one.
    limit: Option<Pacer>,
    /// Limits the rate of control frames that are sent in reply to the neighbour's.
    replies: Budget,
    /// The same for headers. The ranks of many small fetches would leave a returning node none.
    headers: Budget,
    /// Limits the rate of generations that it is sent once it has taken far more of a block than it
    /// can need.
    rations: Budget,
    /// When it was last sent a burst of the background class.
    background_at: Time,
    /// When it was last sent feedback on a block in memory.
    feedback_at: Time,
    /// A full queue on the way would drop all but the first packet of a send.
    is_contested: bool,
}

pub struct Uplink {
    pacer: Pacer,
    /// Nothing was ready to go when the pacer last had room.
    is_idle: bool,
    /// How long before the pacer has room a burst may go.
    lead: Duration,
    control: Control,
    links: Slots<Outlet>,
    pub(crate) strangers: Strangers,
    /// The neighbours whose bursts must wait.
    held: SlotSet,
    /// Those whose bursts of old blocks must.
    old_held: SlotSet,
}

impl Uplink {
    pub fn new(bits_per_s: u64) -> Uplink {
        Uplink {
            pacer: Pacer::new(bits_per_s, (bits_per_s * BURST_MS / 8000) as usize),
            is_idle: true,
            lead: Duration::ZERO,
            control: Control::default(),
            links: Slots::default(),
            strangers: Strangers::default(),
            held: SlotSet::default(),
            old_held: SlotSet::default(),
        }
    }

    pub fn join(&mut self, slot: Slot) {
        let link = Outlet {
            queue: Queue::default(),
            limit: None,
            replies: Budget::per_second(500, 200),
            headers: Budget::per_second(400, 200),
            rations: Budget::per_second(16, 256),
            background_at: Time::ZERO,
            feedback_at: Time::ZERO,
            is_contested: false,
        };
        self.links.insert(slot, link);
    }

    pub fn leave(&mut self, slot: Slot) {
        self.links.remove(slot);
        self.strangers.leave(slot);
    }

    /// Sets the rate of the whole uplink.
    pub fn set_pace(&mut self, now: Time, bits_per_s: u64) {
        self.pacer.set(now, bits_per_s, (bits_per_s * BURST_MS / 8000) as usize);
    }

    /// Sets the pacers to the rate of the whole uplink, and to the rate that each neighbour grants.
    pub fn set_rates(&mut self, now: Time, bits_per_s: u64, neighbours: &Neighbours) {
        self.set_pace(now, bits_per_s);
        for (slot, link) in self.links.iter_mut() {
            let neighbour = neighbours.get(slot);
            link.is_contested = neighbour.is_some_and(|neighbour| neighbour.rates.is_contested);
            let grant = neighbour.and_then(|neighbour| neighbour.link.grant);
            link.limit = grant.map(|Grant { bits_per_s, is_narrow }| {
                let wide = (bits_per_s * WIDE_BURST_MS / 8000) as usize;
                let burst = if is_narrow { NARROW_BURST } else { wide };
                let mut pacer = link.limit.unwrap_or(Pacer::new(bits_per_s, burst));
                pacer.set(now, bits_per_s, burst);
                pacer
            });
        }
    }

    pub fn queue_control(&mut self, peer: PeerId, frame: &Frame<'_>) {
        self.control.push(peer, frame.to_vec());
    }

    /// Queues a frame that waits for the neighbour's next control frame or keepalive.
    pub fn queue_rider(&mut self, peer: PeerId, frame: &Frame<'_>) {
        self.control.push_rider(peer, frame.to_vec());
    }

    /// A keepalive is due for a neighbour. Returns whether a control frame will go in its place.
    pub fn replace_keepalive(&mut self, peer: PeerId) -> bool {
        self.control.release_riders(peer);
        self.control.has_due_for(peer)
    }

    /// Drops the riders of a neighbour that has left.
    pub fn drop_riders(&mut self, peer: PeerId) {
        self.control.drop_riders(peer);
    }

    /// Adds to a control frame the others that are due for its neighbour, as far as one datagram holds them.
    pub fn bundle(&mut self, outgoing: &mut Outgoing) {
        if outgoing.class == Class::Control {
            self.control.bundle(outgoing.peer, &mut outgoing.frames);
            outgoing.frame_len = outgoing.frames.len();
        }
    }

    /// Whether a neighbour may have one more reply now. Without a limit, its small requests could
    /// fill this node's uplink.
    pub fn allow_reply(&mut self, now: Time, slot: Slot) -> bool {
        self.links.get_mut(slot).is_some_and(|link| link.replies.take(now))
    }

    /// The same for a header.
    pub fn allow_header(&mut self, now: Time, slot: Slot) -> bool {
        self.links.get_mut(slot).is_some_and(|link| link.headers.take(now))
    }

    /// Whether a neighbour that has had too much of a block may have one more generation now.
    pub fn allow_ration(&mut self, now: Time, slot: Slot) -> bool {
        self.links.get_mut(slot).is_some_and(|link| link.rations.take(now))
    }

    pub fn record_feedback(&mut self, now: Time, slot: Slot) {
        if let Some(link) = self.links.get_mut(slot) {
            link.feedback_at = now;
        }
    }

    pub fn feedback_at(&self, slot: Slot) -> Time {
        self.links.get(slot).map_or(Time::ZERO, |link| link.feedback_at)
    }

    pub fn has_control(&self) -> bool {
        self.control.has_due()
    }

    pub fn poll_control(&mut self) -> Option<Outgoing> {
        let (peer, frames) = self.control.pop()?;
        Some(Outgoing { peer, class: Class::Control, frame_len: frames.len(), frames, omitted: 0 })
    }

    pub fn queue_burst(&mut self, slot: Slot, queued: Queued) {
        if let Some(link) = self.links.get_mut(slot) {
            link.queue.push(queued);
        }
    }

    /// Keeps back the bursts for these neighbours, until the next call.
    pub fn hold(&mut self, slots: SlotSet) {
        self.held = slots;
    }

    /// Keeps back the bursts of old blocks for these neighbours, until the next call.
    pub fn hold_old(&mut self, slots: SlotSet) {
        self.old_held = slots;
    }

    /// Lets bursts go so long before the pacer has room. The timeout does not move, so the uplink sends in batches.
    pub fn set_lead(&mut self, lead: Duration) {
        self.lead = lead;
    }

    /// The most pressing burst that the pacers allow now.
    pub fn poll_burst(&mut self, now: Time) -> Option<(Slot, Queued)> {
        if self.pacer.available(now + self.lead) < 0 {
            return None;
        }
        let ready = self.fronts().filter(|&(_, _, at)| at <= now);
        let Some((slot, priority, _)) = ready.min_by_key(|&(_, priority, _)| priority) else {
            self.is_idle = true;
            return None;
        };
        self.wake(now);
        let link = self.links.get_mut(slot)?;
        if priority.is_background() {
            link.background_at = now;
        }
        Some((slot, link.queue.pop()?))
    }

    /// The burst that may share a send with the `last` one for a neighbour, whose datagrams and bytes are yet to be
    /// counted. That is one of the same live block which could go next anyway.
    pub fn peek_sequel(
        &self,
        now: Time,
        slot: Slot,
        last: Queued,
        (unsent_datagrams, unsent_bytes): (usize, usize),
    ) -> Option<Queued> {
        let link = self.links.get(slot).filter(|link| !link.is_contested)?;
        let next = link.queue.peek().filter(|next| next.block == last.block)?;
        if next.priority.is_background()
            || unsent_datagrams >= FULL_SEND
            || self.pacer.available(now + self.lead) < unsent_bytes as i64
        {
            return None;
        }
        let ready = self.fronts().filter(|&(_, _, at)| at <= now);
        let (first, ..) = ready.min_by_key(|&(other, priority, _)| (priority, other != slot))?;
        (first == slot).then_some(next)
    }

    /// Takes the burst that [`peek_sequel`](Self::peek_sequel) has given.
    pub fn pop_sequel(&mut self, slot: Slot) -> Option<Queued> {
        self.links.get_mut(slot)?.queue.pop()
    }

    /// When padding, which probes for a higher rate, may go next. A train of padding is brief, and goes
    /// before any burst.
    pub fn padding_at(&self) -> Time {
        self.pacer.ready_at(0)
    }

    /// Call this before sending: it drops the credit that the pacer saved up while the uplink was
    /// idle. That credit is only meant to make up for late timers, and a burst after idling would
    /// overflow a shallow queue or a policer.
    pub fn wake(&mut self, now: Time) {
        if std::mem::take(&mut self.is_idle) {
            self.pacer.forfeit(now);
        }
    }

    /// When [`poll_burst`](Self::poll_burst) next has something.
    pub fn poll_timeout(&self) -> Time {
        let first = self.fronts().map(|(_, _, at)| at).min();
        first.map_or(Time::MAX, |at| at.max(self.pacer.ready_at(0)))
    }

    /// Counts a burst against its link's limit.
    pub fn record_burst(&mut self, now: Time, slot: Slot, bytes: usize) {
        if let Some(limit) = self.links.get_mut(slot).and_then(|link| link.limit.as_mut()) {
            limit.spend(now, bytes);
        }
        self.strangers.record_burst(now, slot, bytes);
    }

    /// Counts IP bytes of any kind against the whole uplink.
    pub fn record_sent(&mut self, now: Time, bytes: usize) {
        self.pacer.spend(now, bytes);
    }

    pub fn forget(&mut self, block: BlockId) {
        self.links.values_mut().for_each(|link| link.queue.forget(block));
    }

    /// How long the queued parts of live blocks will take, in pieces of this width at this rate.
    pub fn backlog(&self, width: usize, bits_per_s: u64) -> Duration {
        let datagrams: usize = self.links.values().map(|link| link.queue.live_datagrams()).sum();
        let bits = (datagrams * piece_wire_bytes(width) * 8) as u64;
        Duration::from_micros(bits * 1_000_000 / bits_per_s.max(1))
    }

    /// The priority at the front of each queue, and when its link may carry that.
    fn fronts(&self) -> impl Iterator<Item = (Slot, Priority, Time)> {
        self.links.iter().filter(|&(slot, _)| !self.held.contains(slot)).filter_map(
            |(slot, link)| {
                // Neighbours take turns, or one that requests fifty blocks would get fifty shares.
                let priority = match link.queue.peek()?.priority {
                    Priority::Background(at) => Priority::Background(at.max(link.background_at)),
                    Priority::Old(_) if self.old_held.contains(slot) => return None,
                    Priority::Old(at) => Priority::Old(at.max(link.background_at)),
                    priority => priority,
                };
                let at = link.limit.as_ref().map_or(Time::ZERO, |limit| limit.ready_at(0));
                Some((slot, priority, at.max(self.strangers.ready_at(slot))))
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use rhizome_wire::names::Height;

    use super::*;
    use crate::fixtures::at;

    const BLOCK: BlockId = BlockId { height: Height(1), attempt: 1 };

    fn uplink_with(bursts: &[(Slot, Priority)]) -> Uplink {
        let mut uplink = Uplink::new(80_000_000);
        (0..2).for_each(|slot| uplink.join(slot));
        for (generation, &(slot, priority)) in bursts.iter().enumerate() {
            uplink.queue_burst(slot, Queued { priority, block: BLOCK, generation, datagrams: 10 });
        }
        uplink
    }

    #[test]
    fn bursts_go_by_class_and_then_by_deadline_whoever_they_are_for() {
        let mut uplink = uplink_with(&[
            (0, Priority::Background(at(0))),
            (0, Priority::Live(20)),
            (1, Priority::Live(10)),
            (1, Priority::Manifest),
        ]);
        let order = std::iter::from_fn(|| uplink.poll_burst(at(100))).map(|(_, it)| it.generation);
        assert_eq!(order.collect::<Vec<_>>(), [3, 2, 1, 0]);
    }

    #[test]
    fn old_bursts_wait_while_they_are_held_although_the_line_has_room() {
        let mut uplink =
            uplink_with(&[(0, Priority::Old(at(0))), (0, Priority::Background(at(1)))]);
        uplink.hold_old(SlotSet::from_iter([0, 1]));
        assert_eq!(uplink.poll_burst(at(100)).map(|(_, burst)| burst.generation), Some(1));
        assert_eq!((uplink.poll_burst(at(100)), uplink.poll_timeout()), (None, Time::MAX));
        uplink.hold_old(SlotSet::default());
        assert_eq!(uplink.poll_burst(at(100)).map(|(_, burst)| burst.generation), Some(0));
    }

    #[test]
    fn a_neighbour_that_has_requested_much_catch_up_only_takes_turns_with_one_that_asks_later() {
        let (early, late) = ((0, Priority::Background(at(1))), (1, Priority::Background(at(2))));
        let mut uplink = uplink_with(&[&[early; 100][..], &[late; 2]].concat());
        let order = (100..105).filter_map(|ms| uplink.poll_burst(at(ms))).map(|(slot, _)| slot);
        assert_eq!(order.collect::<Vec<_>>(), [0, 1, 0, 1, 0]);
    }

    #[test]
    fn a_burst_shares_a_send_only_if_it_could_go_next_anyway() {
        let last =
            Queued { priority: Priority::Manifest, block: BLOCK, generation: 9, datagrams: 1 };
        let follows = |own, others, last, unsent_bytes| {
            let uplink = uplink_with(&[(1, own), (0, others)]);
            uplink.peek_sequel(at(100), 1, last, (1, unsent_bytes)).is_some()
        };
        let (early, late) = (Priority::Live(1), Priority::Live(2));
        assert!(follows(early, late, last, 1500));
        assert!(follows(Priority::Manifest, Priority::Manifest, last, 1500));
        assert!(!follows(late, early, last, 1500));
        assert!(!follows(early, late, last, 100_000));
        assert!(!follows(
            early,
            late,
            Queued { block: BlockId { attempt: 2, ..BLOCK }, ..last },
            1500
        ));
        assert!(!follows(Priority::Background(at(1)), Priority::Background(at(2)), last, 1500));
    }

    #[test]
    fn no_run_joins_a_full_send_however_much_credit_the_pacer_has() {
        let uplink = uplink_with(&[(0, Priority::Live(1))]);
        let last =
            Queued { priority: Priority::Live(0), block: BLOCK, generation: 9, datagrams: 1 };
        let follows = |datagrams| uplink.peek_sequel(at(100), 0, last, (datagrams, 0)).is_some();
        assert_eq!([63, 64].map(follows), [true, false]);
    }

    #[test]
    fn a_neighbour_gets_only_so_many_replies() {
        let mut uplink = uplink_with(&[]);
        let mut replies = |ms, slot| (0..1000).filter(|_| uplink.allow_reply(at(ms), slot)).count();
        assert_eq!([replies(0, 0), replies(100, 0), replies(100, 1)], [200, 50, 200]);
    }

    #[test]
    fn nothing_more_goes_until_what_was_sent_has_had_its_time() {
        let mut uplink = uplink_with(&[(0, Priority::Live(0))]);
        uplink.record_sent(at(100), 230_000);
        assert!(uplink.poll_burst(at(119)).is_none());
        assert_eq!(uplink.poll_timeout(), at(120));
        assert!(uplink.poll_burst(at(120)).is_some());
    }

    #[test]
    fn a_block_that_is_forgotten_leaves_no_backlog() {
        let mut uplink = uplink_with(&[(0, Priority::Live(0)), (1, Priority::Background(at(0)))]);
        assert_eq!(uplink.backlog(42, 80_000_000), Duration::from_micros(1419));
        uplink.forget(BLOCK);
        assert_eq!(
            (uplink.backlog(42, 80_000_000), uplink.poll_timeout()),
            (Duration::ZERO, Time::MAX)
        );
    }
}
