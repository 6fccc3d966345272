//! Which peers have been asked something and have not answered, so that their names are looked up again.

use std::collections::BTreeMap;

use crate::time::LONGEST_RTT;
use crate::{PeerId, Time};

/// For each watched peer, the time of the first request since its last answer.
///
/// Only an answer that names the peer counts, because another node may have taken over its address.
#[derive(Default)]
pub struct Silences(BTreeMap<PeerId, Option<Time>>);

impl Silences {
    /// Starts to watch a peer, or starts afresh. Calls about other peers do nothing.
    pub fn watch(&mut self, peer: PeerId) {
        self.0.insert(peer, None);
    }

    /// Stops watching a peer.
    pub fn forget(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    /// Records a request to the peer's listed addresses.
    #[inline]
    pub fn record_request(&mut self, now: Time, peer: PeerId) {
        if let Some(asked) = self.0.get_mut(&peer) {
            asked.get_or_insert(now);
        }
    }

    /// Records an answer from the peer.
    #[inline]
    pub fn record_answer(&mut self, peer: PeerId) {
        if let Some(asked) = self.0.get_mut(&peer) {
            *asked = None;
        }
    }

    /// The peers that have left a request unanswered for a second. Each is given once for each silence.
    pub fn take(&mut self, now: Time) -> impl Iterator<Item = PeerId> {
        self.0.iter_mut().filter_map(move |(&peer, asked)| {
            asked.take_if(|asked| now - *asked >= LONGEST_RTT).map(|_| peer)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_watched_peer_that_was_asked_and_has_not_answered_is_silent() {
        let (mut silences, at) = (Silences::default(), |ms| Time::ZERO + Duration::from_millis(ms));
        let [silent, answering, unasked, unwatched] = [0, 1, 2, 3].map(PeerId);
        for peer in [silent, answering, unasked] {
            silences.watch(peer);
        }
        for (ms, peer) in [(0, silent), (0, answering), (0, unwatched), (900, silent)] {
            silences.record_request(at(ms), peer);
        }
        silences.record_answer(answering);
        let taken = [999, 1000, 5000].map(|ms| Vec::from_iter(silences.take(at(ms))));
        assert_eq!(taken, [vec![], vec![silent], vec![]]);
    }
}
