//! How long datagrams wait in the node's own socket.
//!
//! That is where the queue stands when a node is short of CPU. The kernel's timestamps give each
//! datagram's time in it, the *sojourn time* of CoDel (RFC 8289).
//!
//! A relay adds its usual lag to the distances that it offers. So a relay that is short of CPU loses
//! its children, the large subtrees first, and gets them back once it keeps up.

use std::time::Duration;

use rhizome_link::Time;

use crate::time::{LONGEST_STALL, in_ms};

/// The usual lag is that of the last few blocks: a piece's weight halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(4);
/// A piece that waits to be read waits about as long again to be sent on.
const WAITS: f32 = 2.0;
/// The mean includes this many pieces that did not wait, so that it fades while none arrive.
const PRIOR_PIECES: f32 = 1000.0;
/// Every change of a hop's time runs down the trees, so it moves only by this factor, with hysteresis.
const STEP: f32 = 1.5;

#[derive(Default)]
pub struct SocketLag {
    /// `None` under a driver that gives no times of arrival.
    read_through: Option<Time>,
    /// The pieces' waits and their number, both faded up to `faded_at`.
    waited_ms: f32,
    pieces: f32,
    faded_at: Time,
    /// By how many times [`STEP`] the hop is said to be longer than the least.
    steps: f32,
    /// See [`Self::told_ms`].
    told_ms: u8,
}

impl SocketLag {
    pub fn set_read_through(&mut self, at: Time) {
        self.read_through = Some(at);
    }

    /// Every datagram that reached the socket before this time has been taken in. While one is being
    /// taken in, this is its time of arrival.
    pub fn read_through(&self, now: Time) -> Time {
        self.read_through.unwrap_or(now).min(now)
    }

    /// Counts the wait of the piece that is being taken in.
    pub fn record_piece(&mut self, now: Time) {
        self.waited_ms += in_ms((now - self.read_through(now)).min(LONGEST_STALL));
        self.pieces += 1.0;
    }

    /// The usual lag in milliseconds, as of the last [`Self::hop_ms`].
    pub fn usual_ms(&self) -> f32 {
        self.waited_ms / (self.pieces + PRIOR_PIECES)
    }

    /// The same for adverts. Each change is sent to every neighbour, so it ignores small ones.
    pub fn told_ms(&mut self) -> u8 {
        let (usual_ms, told_ms) = (self.usual_ms(), f32::from(self.told_ms));
        if (usual_ms - told_ms).abs() > 1.5 + told_ms / 5.0 {
            self.told_ms = usual_ms.round() as u8;
        }
        self.told_ms
    }

    /// How long this node takes to pass a piece on: the `least_ms` that any relay takes, and the usual lag.
    pub fn hop_ms(&mut self, now: Time, least_ms: f32) -> f32 {
        let elapsed = now - std::mem::replace(&mut self.faded_at, now);
        let fade = 0.5f32.powf(elapsed.div_duration_f32(HALF_LIFE));
        (self.waited_ms, self.pieces) = (self.waited_ms * fade, self.pieces * fade);
        let measured = least_ms + WAITS * self.usual_ms();
        let steps = (measured / least_ms.max(1.0)).max(1.0).log(STEP);
        if (steps - self.steps).abs() >= 0.75 {
            self.steps = steps.round();
        }
        least_ms * STEP.powf(self.steps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    const LEAST_MS: f32 = 9.0;

    /// A block whose pieces each wait so long. Returns the hop's time just before the next.
    fn block(lag: &mut SocketLag, height: u64, wait_ms: u64) -> f32 {
        let now = at(height * 2000);
        lag.set_read_through(now - Duration::from_millis(wait_ms));
        (0..8000).for_each(|_| lag.record_piece(now));
        lag.hop_ms(at(height * 2000 + 1900), LEAST_MS)
    }

    #[test]
    fn a_hop_is_longer_only_while_pieces_wait_in_the_socket() {
        let mut lag = SocketLag::default();
        assert!((1..5).all(|height| block(&mut lag, height, 1) == LEAST_MS));
        let starved: Vec<_> = (5..20).map(|height| block(&mut lag, height, 40)).collect();
        assert!(starved[0] > 2.0 * LEAST_MS && starved[14] > 60.0, "{starved:?}");
        assert_eq!(starved[9], starved[14], "a steady lag changes no advert");
        let recovered: Vec<_> = (20..40).map(|height| block(&mut lag, height, 0)).collect();
        assert!(recovered[2] < starved[14] && recovered[19] == LEAST_MS, "{recovered:?}");
    }

    #[test]
    fn a_lag_fades_while_no_block_comes() {
        let mut lag = SocketLag::default();
        assert!(block(&mut lag, 5, 5000) < 500.0);
        assert_eq!(lag.hop_ms(at(70_000), LEAST_MS), LEAST_MS);
    }
}
