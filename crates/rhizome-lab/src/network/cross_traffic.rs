//! Other people's traffic in a queue: a fixed rate, pings, or a TCP download that reacts to what
//! the queue does to it.
//!
//! A flow is played packet by packet, but meets only this one queue: the rest of its path is a
//! fixed round trip without loss. The TCP models keep the rules that decide how a queue is shared,
//! and leave out the rest. A sender hears of a drop one round trip later, and has no timeouts.

use std::collections::VecDeque;

use super::nanos;
use crate::plan::{Flow, FlowKind};

const PACKET_BYTES: usize = 1500;
/// A hundred small packets a second, as the votes of a consensus would be.
const PING_BYTES: usize = 228;
const PING_INTERVAL_NS: u64 = 10_000_000;
const INITIAL_WINDOW: f64 = 10.0;

/// The sending end of a [`Flow`].
#[derive(Clone, Debug)]
pub(super) struct Sender {
    control: Control,
    round_trip_ns: u64,
    stops_at: u64,
    /// The earliest time at which pacing lets the next packet go.
    paced_until: u64,
    /// In the order in which the sender will hear of them.
    in_flight: VecDeque<Sent>,
    delivered: u64,
}

#[derive(Clone, Debug)]
enum Control {
    Fixed { interval_ns: u64, bytes: usize },
    Cubic(Cubic),
    Bbr(Bbr),
}

#[derive(Clone, Copy, Debug)]
struct Sent {
    at: u64,
    heard_of_at: u64,
    dropped: bool,
    /// How many packets had been acknowledged when this one was sent.
    delivered: u64,
}

impl Sender {
    pub(super) fn new(flow: &Flow) -> Self {
        let round_trip_ns = nanos(flow.round_trip).max(1);
        let control = match flow.kind {
            FlowKind::Mbit(mbit) => Control::Fixed {
                interval_ns: PACKET_BYTES as u64 * 8_000 / u64::from(mbit.max(1)),
                bytes: PACKET_BYTES,
            },
            FlowKind::Ping => Control::Fixed { interval_ns: PING_INTERVAL_NS, bytes: PING_BYTES },
            FlowKind::Cubic => Control::Cubic(Cubic::new(round_trip_ns)),
            FlowKind::Bbr => Control::Bbr(Bbr::new(round_trip_ns)),
        };
        Self {
            control,
            round_trip_ns,
            stops_at: nanos(flow.during.end),
            paced_until: nanos(flow.during.start),
            in_flight: VecDeque::new(),
            delivered: 0,
        }
    }

    /// When it next sends, or hears of a packet.
    pub(super) fn due(&self) -> u64 {
        let hears = self.in_flight.front().map_or(u64::MAX, |sent| sent.heard_of_at);
        let may_send = (self.in_flight.len() as f64) < self.window();
        let due = if may_send { hears.min(self.paced_until) } else { hears };
        if due < self.stops_at { due } else { u64::MAX }
    }

    /// Does the one thing that is [`due`](Self::due). `offer` puts so many bytes into the queue,
    /// and says when they leave it.
    pub(super) fn step(&mut self, now: u64, offer: impl FnOnce(usize) -> Option<u64>) {
        if let Some(sent) = self.in_flight.pop_front_if(|sent| sent.heard_of_at <= now) {
            self.paced_until = self.paced_until.max(now);
            self.delivered += u64::from(!sent.dropped);
            match &mut self.control {
                Control::Cubic(cubic) => cubic.hear_of(now, sent),
                Control::Bbr(bbr) if !sent.dropped => bbr.acknowledge(now, sent, self.delivered),
                Control::Bbr(_) | Control::Fixed { .. } => {}
            }
            return;
        }
        let interval_ns = match &self.control {
            &Control::Fixed { interval_ns, bytes } => {
                offer(bytes);
                self.paced_until = now + interval_ns;
                return;
            }
            Control::Cubic(cubic) => 1.0 / cubic.pace(),
            Control::Bbr(bbr) => 1.0 / bbr.pace(),
        };
        self.paced_until = now + interval_ns as u64;
        let left = offer(PACKET_BYTES);
        let last = self.in_flight.back().map_or(0, |sent| sent.heard_of_at);
        let heard_of_at = last.max(left.unwrap_or(now) + self.round_trip_ns);
        let (dropped, delivered) = (left.is_none(), self.delivered);
        self.in_flight.push_back(Sent { at: now, heard_of_at, dropped, delivered });
    }

    /// How many packets may be in flight.
    fn window(&self) -> f64 {
        match &self.control {
            Control::Fixed { .. } => f64::INFINITY,
            Control::Cubic(cubic) => cubic.window,
            Control::Bbr(bbr) => bbr.window(),
        }
    }
}

/// Windows are in packets. The names in brackets are those of RFC 9438.
#[derive(Clone, Debug)]
struct Cubic {
    window: f64,
    round_trip_ns: u64,
    /// When the window was last reduced; `None` during slow start.
    reduced_at: Option<u64>,
    /// The window before that (`W_max`).
    plateau: f64,
    /// The seconds that the curve takes to get back there (`K`).
    plateau_after: f64,
    /// The window that Reno would have (`W_est`), which is larger on short paths.
    reno: f64,
}

impl Cubic {
    const C: f64 = 0.4;
    const BETA: f64 = 0.7;

    fn new(round_trip_ns: u64) -> Self {
        let window = INITIAL_WINDOW;
        Self {
            window,
            round_trip_ns,
            reduced_at: None,
            plateau: 0.0,
            plateau_after: 0.0,
            reno: 0.0,
        }
    }

    /// Packets a nanosecond, with the gains that Linux uses.
    fn pace(&self) -> f64 {
        let gain = if self.reduced_at.is_none() { 2.0 } else { 1.2 };
        gain * self.window / self.round_trip_ns as f64
    }

    fn hear_of(&mut self, now: u64, sent: Sent) {
        match self.reduced_at {
            // The window is reduced once for all the losses of a round trip.
            Some(reduced_at) if sent.at <= reduced_at => {}
            _ if sent.dropped => {
                self.plateau = self.window;
                self.window = (self.window * Self::BETA).max(2.0);
                self.plateau_after = cube_root((self.plateau - self.window) / Self::C);
                (self.reno, self.reduced_at) = (self.window, Some(now));
            }
            None => self.window += 1.0,
            Some(reduced_at) => {
                let t = (now - reduced_at) as f64 / 1e9 - self.plateau_after;
                let target = (Self::C * t * t * t + self.plateau).min(1.5 * self.window);
                self.reno += 3.0 * (1.0 - Self::BETA) / (1.0 + Self::BETA) / self.window;
                self.window += (target - self.window).max(0.0) / self.window;
                self.window = self.window.max(self.reno);
            }
        }
        if !sent.dropped {
            self.round_trip_ns = now - sent.at;
        }
    }
}

/// By Newton's method, because the last bit of `f64::cbrt` depends on the platform.
fn cube_root(x: f64) -> f64 {
    (0..64).fold(x + 1.0, |root, _| (2.0 * root + x / (root * root)) / 3.0)
}

/// Rates are in packets a nanosecond. The least round trip is known, so it is never probed for.
#[derive(Clone, Debug)]
struct Bbr {
    least_round_trip_ns: u64,
    /// The highest delivery rate in each of the last rounds.
    rates: [f64; 10],
    round: usize,
    round_began: u64,
    /// The rate that start-up last grew to, and the round in which it did; `None` afterwards.
    start_up: Option<(f64, usize)>,
}

impl Bbr {
    const START_UP_GAIN: f64 = 2.885;
    const GAINS: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];

    fn new(least_round_trip_ns: u64) -> Self {
        let rates = [INITIAL_WINDOW / least_round_trip_ns as f64; 10];
        Self { least_round_trip_ns, rates, round: 0, round_began: 0, start_up: Some((0.0, 0)) }
    }

    fn rate(&self) -> f64 {
        self.rates.into_iter().fold(0.0, f64::max)
    }

    fn pace(&self) -> f64 {
        let cycling = Self::GAINS[self.round % Self::GAINS.len()];
        self.rate() * if self.start_up.is_some() { Self::START_UP_GAIN } else { cycling }
    }

    fn window(&self) -> f64 {
        let gain = if self.start_up.is_some() { Self::START_UP_GAIN } else { 2.0 };
        (gain * self.rate() * self.least_round_trip_ns as f64).max(4.0)
    }

    fn acknowledge(&mut self, now: u64, sent: Sent, delivered: u64) {
        if sent.at >= self.round_began {
            let rate = self.rate();
            (self.round, self.round_began) = (self.round + 1, now);
            self.rates[self.round % self.rates.len()] = 0.0;
            // Start-up ends after three rounds that did not gain a quarter.
            self.start_up = self.start_up.and_then(|(reached, round)| match rate / reached {
                1.25.. => Some((rate, self.round)),
                _ => (self.round < round + 3).then_some((reached, round)),
            });
        }
        let highest = &mut self.rates[self.round % self.rates.len()];
        *highest = highest.max((delivered - sent.delivered) as f64 / (now - sent.at) as f64);
    }
}
