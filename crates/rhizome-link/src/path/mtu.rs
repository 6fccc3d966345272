//! Path MTU discovery by probing, after RFC 8899. Sizes are those of IP packets.
//!
//! ICMP is not used, since it is often filtered and anyone can forge it. Unlike the RFC, a new
//! path is presumed to carry the network's MTU, as nearly all do. And since a third of all packets
//! may be lost at random, it takes many unanswered probes to show that it does not.

use std::time::Duration;

use crate::Time;

/// What IPv6 guarantees. A path that carries less is *blocked*.
pub(super) const BASE: usize = 1280;
/// A search tries every multiple of this up to Ethernet's MTU, and the network's own.
const STEP: usize = 20;
const ETHERNET: usize = 1500;
/// A size is given up after this many probes in a row. At 30 % loss each way, with two copies of
/// the answer, that happens by chance with probability (1 - 0.7 * 0.91)^16 < 10^-7.
const CONFIRM_PROBES: u8 = 16;
/// After this many, the other probes go together. Each round waits for a new echo, and a narrowed path loses every
/// piece meanwhile.
const SINGLE_PROBES: u8 = 11;
/// How often a search tries each size. A miss costs only one [`STEP`], until the next search.
const SEARCH_ROUNDS: u8 = 6;
/// Routes change, so the size in use is confirmed again after this long...
const CONFIRM_EVERY: Duration = Duration::from_secs(15);
/// ...or this many bulk packets, which makes probes about 0.15 % of a busy link's traffic.
const CONFIRM_EVERY_PACKETS: u32 = 1024;
/// The pause between searches doubles from the first of these to the second.
const SEARCH_PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(128)];
/// Between searches, a link that carries bulk tries the network's MTU alone this often. Below that size
/// every piece is fragmented, and heavy loss of large packets may have been taken for a narrow path.
const RETRY_CEILING_EVERY: Duration = Duration::from_millis(100);
/// How often a blocked path is probed, and the peer's other addresses are tried.
pub(super) const RETRY_BLOCKED_EVERY: Duration = Duration::from_millis(200);

pub(super) struct MtuDiscovery {
    /// The network's MTU.
    ceiling: usize,
    mtu: usize,
    /// Not even the probes of [`BASE`] are answered.
    is_blocked: bool,
    /// Probes of `mtu` since the last that was answered.
    unanswered: u8,
    confirm_at: Time,
    packets_since_confirmed: u32,
    /// The rounds of the present search that have been sent.
    rounds: u8,
    search_at: Time,
    search_pause: Duration,
    /// Whether bulk has been sent since the ceiling was last retried, and when it may be again.
    is_busy: bool,
    retry_ceiling_at: Time,
}

impl MtuDiscovery {
    pub fn new(ceiling: usize) -> MtuDiscovery {
        MtuDiscovery {
            ceiling,
            mtu: ceiling,
            is_blocked: false,
            unanswered: 0,
            confirm_at: Time::ZERO,
            packets_since_confirmed: 0,
            rounds: 0,
            search_at: Time::ZERO,
            search_pause: SEARCH_PAUSES[0],
            is_busy: false,
            retry_ceiling_at: Time::ZERO,
        }
    }

    #[inline]
    pub fn mtu(&self) -> usize {
        self.mtu
    }

    #[inline]
    pub fn ceiling(&self) -> usize {
        self.ceiling
    }

    #[inline]
    pub fn record_bulk_packet(&mut self) {
        self.packets_since_confirmed = self.packets_since_confirmed.saturating_add(1);
        self.is_busy = true;
    }

    #[inline]
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Confirms the size in use without waiting for its turn.
    pub fn confirm_soon(&mut self) {
        self.packets_since_confirmed = CONFIRM_EVERY_PACKETS;
    }

    /// Whether so many probes are unanswered that the next should follow quickly.
    #[inline]
    pub fn is_suspect(&self) -> bool {
        self.unanswered > CONFIRM_PROBES / 4
    }

    /// Takes the peer's word that a probe of this size arrived.
    pub fn handle_ack(&mut self, now: Time, size: usize) {
        if size >= self.mtu {
            self.is_blocked = false;
            self.mtu = size.min(self.ceiling);
            (self.unanswered, self.packets_since_confirmed) = (0, 0);
            self.confirm_at = now + CONFIRM_EVERY;
        }
    }

    /// The sizes to probe now, largest first. Call it only when a small packet has got through
    /// since the last call, so that an outage is not taken for a narrow path.
    pub fn poll_probes(&mut self, now: Time, rtt: Duration) -> Vec<usize> {
        if self.is_blocked {
            if now < self.confirm_at {
                return Vec::new();
            }
            self.confirm_at = now + RETRY_BLOCKED_EVERY;
            return vec![self.mtu];
        }
        let worn = self.unanswered == 0 && self.packets_since_confirmed >= CONFIRM_EVERY_PACKETS;
        // Only bulk needs packets of the base size, so a link that may never carry any does not probe that.
        let is_needed = self.ceiling > BASE || self.packets_since_confirmed > 0;
        let confirming = is_needed && (now >= self.confirm_at || worn);
        if confirming && self.unanswered < CONFIRM_PROBES {
            let copies =
                if self.unanswered < SINGLE_PROBES { 1 } else { CONFIRM_PROBES - SINGLE_PROBES };
            self.unanswered += copies;
            // The first probe is nearly always enough, and the last decides: both are waited for.
            let waits = matches!(self.unanswered, 1 | CONFIRM_PROBES);
            self.confirm_at = if waits { now + rtt } else { now };
            return vec![self.mtu; copies.into()];
        }
        if confirming {
            let (mtu, is_blocked) = (self.mtu.min(BASE), self.mtu <= BASE);
            *self = MtuDiscovery { mtu, is_blocked, ..MtuDiscovery::new(self.ceiling) };
        }
        if self.mtu == self.ceiling {
            return Vec::new();
        } else if now < self.search_at {
            if now < self.retry_ceiling_at || !std::mem::take(&mut self.is_busy) {
                return Vec::new();
            }
            self.retry_ceiling_at = now + RETRY_CEILING_EVERY;
            return vec![self.ceiling];
        }
        self.rounds = (self.rounds + 1) % SEARCH_ROUNDS;
        if self.rounds == 0 {
            self.search_at = now + self.search_pause;
            self.search_pause = (self.search_pause * 2).min(SEARCH_PAUSES[1]);
        }
        let steps = (BASE..ETHERNET + 1).step_by(STEP).filter(|&size| size < self.ceiling);
        steps.chain([self.ceiling]).filter(|&size| size > self.mtu).rev().collect()
    }
}
