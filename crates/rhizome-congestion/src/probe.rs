//! Trains of padding, which test the uplink's limit when no block does.
//!
//! A block is over within a few round trips, so the uplink's rate has to be known beforehand. A *train*
//! fills the limit for a moment, spread over all neighbours so that none of their lines is the
//! bottleneck, and the [`Limit`] judges it as a sample. WebRTC probes in the same way. A train leaves
//!
//! - in a *search*, which doubles the rate until a train is congested, as at the first start;
//! - every few seconds while blocks flow and the rate is *slow*, below the first guess, and sooner after
//!   a deep cut. A node that has had no blocks sends it as the next one begins;
//! - between pieces, if a backlog keeps the limit full and cannot judge it, as when few links carry it;
//! - otherwise when blocks have earned one, and none has confirmed the rate.
//!
//! Invariant: no train is faster than the ceiling, and trains that show nothing become ever rarer.

use std::time::Duration;

use rhizome_link::{BULK_OVERHEAD, Time, YOUTH};

use super::limit::{ALIKE, Bottleneck, Effect, FIRST_STEP, HOLD, Limit, SEARCH_STEP};
use super::peak::LAPSE;
use super::sample::{Common, Sample};
use super::{FIRST_GUESS, IDLE_AFTER, INTERVAL};

/// The payload of a packet of padding in bytes, which fits the smallest MTU.
pub const PADDING_LEN: usize = 1200;
/// The IP bytes of a packet of padding over IPv4.
const PADDING_BYTES: usize = PADDING_LEN + BULK_OVERHEAD + 28;
/// The fewest and the most packets in a train that doubles the rate. At 30 % loss the most give the
/// share that survives to within 2 %.
const TRAIN_PACKETS: (usize, usize) = (100, 900);
/// Such a train has about this many *runs*, which go to one neighbour each. Runs are short so that a
/// full queue hits all links alike.
const RUNS: usize = 200;
/// The most trains in one search, which is enough to go from the lowest rate to the highest.
const MAX_TRAINS: u8 = 10;
/// So many bytes of blocks, sent or received, earn a train, which then adds under 1 % to them.
const EARNED_BY: usize = 512 << 20;
/// No train is faster than this many bit/s, which is about what a relay's packet thread carries. Padding costs its
/// receiver far less than pieces do, so the rate rises further only where blocks fill it. See `journal/large-blocks.md`.
const FASTEST: f64 = 2.4e9;

/// What blocks are doing to the uplink.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Load {
    Idle,
    Busy,
    /// Blocks keep the limit full and cannot raise it, so a pause may never come.
    Pressed,
}

/// What a train is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    /// To try the first guess at the rate.
    Guess,
    /// To see whether the first train's loss persists below the rate that it found.
    Control,
    Double,
    /// To try a rate a quarter higher. A congested check ends a search.
    Check,
    /// To try the rate from before a deep cut, or at least the first guess.
    Return,
}

#[derive(Clone, Copy, Debug)]
struct Train {
    purpose: Purpose,
    rate: f64,
    packets_left: usize,
    run: usize,
}

#[derive(Default)]
pub(super) struct Probe {
    /// The latest train.
    train: Option<Train>,
    /// The next train of the search, if one is under way.
    next: Option<Purpose>,
    /// How many trains the latest search has had.
    searched: u8,
    /// Some train has clearly overloaded the line, or blocks have passed.
    has_met_line: bool,
    /// The loss [at worst](Common::at_worst) of the train at the first guess, during its search.
    guess_loss: f64,
    /// When the next train may leave an idle node.
    due_at: Time,
    /// The wait after the next train, unless that continues a search. It doubles each time.
    backoff: Duration,
    /// The bytes of blocks since the last train, or `None` before the first block.
    earned: Option<usize>,
}

impl Probe {
    pub fn new(is_rate_known: bool) -> Probe {
        let next = (!is_rate_known).then_some(Purpose::Guess);
        Probe { next, due_at: Time::MAX, backoff: IDLE_AFTER, ..Probe::default() }
    }

    /// The rate of the latest train.
    pub fn rate(&self) -> Option<f64> {
        self.train.map(|train| train.rate)
    }

    pub fn is_sending(&self) -> bool {
        self.train.is_some_and(|train| train.packets_left > 0)
    }

    pub fn link_came_up(&mut self, now: Time) {
        if self.due_at == Time::MAX {
            // By then the link's first reports have shown its random loss.
            self.due_at = now + YOUTH + HOLD;
        }
    }

    pub fn earn(&mut self, bytes: usize) {
        self.earned = Some(self.earned.unwrap_or(0).saturating_add(bytes));
    }

    /// Blocks have cut the rate `from` a higher one, which ends a search. Most deep falls soon end, so
    /// look again soon.
    pub fn handle_cut(&mut self, now: Time, from: f64, limit: &Limit) {
        self.next = None;
        if (limit.rate()..=from).contains(&(limit.uncut() / 2.0)) {
            self.backoff = 4 * IDLE_AFTER;
            self.due_at = now + self.backoff;
        }
    }

    /// Takes the loss that most links claimed at the first guess out of what they claim of a later train.
    ///
    /// A bottleneck passes half as much of twice the rate, so what remains still shows it, and vouches
    /// for no more than the first guess. Loss that does not grow with the rate ceases to count.
    pub fn discount(&mut self, Common { at_best, at_worst }: &mut Common) {
        if self.train.is_some_and(|train| train.purpose == Purpose::Guess) {
            self.guess_loss = (1.0 - at_worst.survival).clamp(0.0, 0.9);
        } else {
            at_worst.survival = at_best.survival.min(at_worst.survival / (1.0 - self.guess_loss));
        }
    }

    /// Takes in the verdict on the latest train. One that showed nothing is repeated later.
    pub fn handle_effect(&mut self, now: Time, sample: &Sample, effect: Effect, limit: &Limit) {
        let Some(Train { purpose, .. }) = self.train else { return };
        let is_policed = limit.bottleneck() == Bottleneck::Policer;
        let passed = sample.common.at_best.survival * sample.stretch;
        self.has_met_line |= self.earned.is_some()
            || passed < 1.0 / (1.0 + SEARCH_STEP)
            || (effect == Effect::Congested && !is_policed);
        let may_be_random = limit.is_slow() && self.searched == 1;
        self.next = match (effect, purpose) {
            // Only a queue proves a slow rate. Drops may be random, so try a far higher rate as well.
            (Effect::Unclear | Effect::Congested, Purpose::Check)
                if may_be_random && (effect == Effect::Unclear || is_policed) =>
            {
                Some(Purpose::Return)
            }
            (Effect::Unclear, _) => return,
            (Effect::Clean, Purpose::Return | Purpose::Control) => Some(Purpose::Check),
            _ if self.searched >= MAX_TRAINS => None,
            (Effect::Disputed, Purpose::Check) => None,
            (Effect::Clean | Effect::Disputed | Effect::Undone, _) => Some(Purpose::Double),
            (_, Purpose::Guess) if is_policed => Some(Purpose::Control),
            // A young baseline can be too low, and then every train seems to lose a little.
            (_, Purpose::Check | Purpose::Double) if !self.has_met_line => Some(Purpose::Double),
            (_, Purpose::Guess | Purpose::Control | Purpose::Double) => Some(Purpose::Check),
            (_, Purpose::Check | Purpose::Return) => None,
        };
        if self.next.is_some() {
            self.due_at = now;
        }
    }

    /// Starts a train if one is due. Call it while no other is under way or awaits its verdict.
    /// No train is briefer than `shortest`.
    pub fn start_if_due(&mut self, now: Time, limit: &Limit, load: Load, shortest: Duration) {
        let (is_idle, is_pressed) = (load == Load::Idle, load == Load::Pressed);
        let (is_slow, is_stale) = (limit.is_slow(), now - limit.confirmed_at() > LAPSE);
        // A train delays a block, so a busy node sends one only if that could double its rate. Even
        // then it waits a little for a pause.
        let has_fallen = is_slow && limit.rate() < limit.uncut() / 2.0;
        let is_urgent = has_fallen || is_pressed || (is_stale && limit.is_very_slow());
        if is_pressed {
            self.backoff = self.backoff.min(2 * LAPSE);
            self.due_at = self.due_at.min(now + self.backoff);
        }
        if now < self.due_at || !(is_idle || (is_urgent && now - self.due_at >= self.backoff / 8)) {
            return;
        }
        // A policer's bucket passes a short train at any rate. Once blocks have met a policer, trains
        // make sure only that the rate is not slow.
        let is_policed = limit.bottleneck() == Bottleneck::Policer && self.earned.is_some();
        // The receivers of a pressed uplink have taken its rate in pieces, so they can be tried with a step more.
        let fastest =
            FASTEST.max(if is_pressed { limit.rate() * (1.0 + SEARCH_STEP) } else { 0.0 });
        let most = limit.ceiling.min(if is_policed { FIRST_GUESS } else { fastest });
        let has_woken = !is_idle && now - self.due_at > LAPSE;
        let purpose = match self.next {
            Some(Purpose::Guess) => Purpose::Guess,
            _ if limit.rate() >= (1.0 - FIRST_STEP) * most || (is_policed && !is_slow) => return,
            Some(purpose) => purpose,
            None if is_pressed && !is_slow => Purpose::Check,
            None if self.earned.unwrap_or(0) <= if is_slow { 0 } else { EARNED_BY } => return,
            None if has_fallen || has_woken || (is_slow && is_stale && is_policed) => {
                Purpose::Return
            }
            None if is_stale || (is_slow && is_idle && limit.is_searching()) => Purpose::Check,
            None => return,
        };
        let rate = most.min(match purpose {
            Purpose::Guess => limit.rate(),
            Purpose::Control => limit.rate() * ALIKE,
            Purpose::Double => limit.rate().max(self.rate().unwrap_or(0.0)) * 2.0,
            Purpose::Check => limit.rate() * (1.0 + SEARCH_STEP),
            Purpose::Return => limit.uncut().clamp(FIRST_GUESS, 2.0 * FIRST_GUESS),
        });
        let packets_in =
            |time: Duration| (rate * time.as_secs_f64() / 8.0) as usize / PADDING_BYTES;
        let packets = packets_in(INTERVAL).clamp(TRAIN_PACKETS.0, TRAIN_PACKETS.1);
        // A smaller step needs a longer train to build a queue or to empty a policer's bucket.
        let packets_left = if purpose == Purpose::Check { 2 * packets } else { packets };
        // Only disputed trains lead so far beyond the rate. If that is right, even a brief train makes a queue
        // that shows, and a long one would be mostly dropped.
        let is_far = rate >= 4.0 * limit.rate() && shortest <= INTERVAL;
        let packets_left =
            if is_far { packets_left } else { packets_left.max(packets_in(shortest)) };
        self.train = Some(Train { purpose, rate, packets_left, run: packets.div_ceil(RUNS) });
        if self.next.is_none() {
            (self.searched, self.guess_loss) = (0, 0.0);
        }
        self.searched = self.searched.saturating_add(1);
        self.earned = self.earned.map(|_| 0);
        self.backoff = self.backoff.min(if is_slow { LAPSE } else { 16 * LAPSE });
        self.due_at = now + self.backoff;
        self.backoff *= 2;
    }

    /// The number of packets in the train's next run.
    pub fn poll_run(&mut self) -> Option<usize> {
        let train = self.train.as_mut().filter(|train| train.packets_left > 0)?;
        let run = train.run.min(train.packets_left);
        train.packets_left -= run;
        Some(run)
    }
}
