//! The control frames that wait to be sent.
//!
//! A datagram costs more than the bytes in it. So the frames that are due for one neighbour share a
//! [`Bundle`], and a *rider* waits until a control packet goes to its neighbour anyway. No timer is
//! needed for that, because every link sends a keepalive when it has sent nothing else.
//!
//! Invariant: a neighbour's frames leave in the order in which they were queued.

use std::collections::VecDeque;

use rhizome_link::PeerId;
use rhizome_wire::wire::Bundle;

/// The most frames that are due, and the most riders.
const MAX_FRAMES: usize = 1024;

#[derive(Default)]
pub(super) struct Control {
    due: VecDeque<(PeerId, Vec<u8>)>,
    riders: Vec<(PeerId, Vec<u8>)>,
}

impl Control {
    pub fn push(&mut self, peer: PeerId, frame: Vec<u8>) {
        self.release_riders(peer);
        if self.due.len() < MAX_FRAMES {
            self.due.push_back((peer, frame));
        }
    }

    /// A copy of a waiting rider takes the rider's place, since the two would share a datagram.
    pub fn push_rider(&mut self, peer: PeerId, frame: Vec<u8>) {
        let rider = (peer, frame);
        self.riders.retain(|other| *other != rider);
        if self.riders.len() < MAX_FRAMES {
            self.riders.push(rider);
        }
    }

    /// Makes a neighbour's riders due.
    pub fn release_riders(&mut self, peer: PeerId) {
        self.due.extend(self.riders.extract_if(.., |(to, _)| *to == peer));
        self.due.truncate(MAX_FRAMES);
    }

    pub fn drop_riders(&mut self, peer: PeerId) {
        self.riders.retain(|(to, _)| *to != peer);
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn has_due_for(&self, peer: PeerId) -> bool {
        self.due.iter().any(|(to, _)| *to == peer)
    }

    pub fn pop(&mut self) -> Option<(PeerId, Vec<u8>)> {
        self.due.pop_front()
    }

    /// Turns a frame that was just popped into a bundle with the neighbour's next frames, if any fits.
    pub fn bundle(&mut self, peer: PeerId, payload: &mut Vec<u8>) {
        if !self.has_due_for(peer) {
            return;
        }
        let (mut bundle, before) = (Bundle::default(), self.due.len());
        let mut is_open = bundle.push(payload);
        self.due.retain(|(to, frame)| {
            if *to != peer {
                return true;
            }
            is_open = is_open && bundle.push(frame);
            !is_open
        });
        if self.due.len() < before {
            *payload = bundle.into_payload();
        }
    }
}

#[cfg(test)]
mod tests {
    use rhizome_wire::wire::{Frame, frames_in};

    use super::*;

    fn frame(mark: u8, len: usize) -> Vec<u8> {
        Frame::Message(&vec![mark; len]).to_vec()
    }

    /// Each datagram's neighbour, and the marks of its frames.
    fn sent(control: &mut Control) -> Vec<(u32, Vec<u8>)> {
        Vec::from_iter(std::iter::from_fn(|| {
            let (peer, mut payload) = control.pop()?;
            control.bundle(peer, &mut payload);
            Some((peer.0, frames_in(&payload).map(|frame| frame[1]).collect()))
        }))
    }

    #[test]
    fn one_neighbours_frames_share_datagrams_in_order_and_copies_do_not() {
        let mut control = Control::default();
        for (peer, mark, len) in [(0, 1, 700), (1, 2, 9), (0, 3, 700), (0, 4, 9), (1, 2, 9)] {
            control.push(PeerId(peer), frame(mark, len));
        }
        assert_eq!(sent(&mut control), [(0, vec![1]), (1, vec![2]), (0, vec![3, 4]), (1, vec![2])]);
    }

    #[test]
    fn a_rider_waits_for_a_packet_to_its_own_neighbour() {
        let mut control = Control::default();
        for (peer, mark) in [(0, 1), (1, 2), (1, 3), (1, 2), (2, 4)] {
            control.push_rider(PeerId(peer), frame(mark, 9));
        }
        assert_eq!(sent(&mut control), []);
        control.push(PeerId(0), frame(5, 9));
        assert_eq!(sent(&mut control), [(0, vec![1, 5])]);
        control.drop_riders(PeerId(2));
        (0..3).for_each(|peer| control.release_riders(PeerId(peer)));
        assert_eq!(sent(&mut control), [(1, vec![3, 2])]);
    }
}
