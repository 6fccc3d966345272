//! A bundle: several small frames in one datagram, each after its length.
//!
//! Invariant: a bundle holds no piece, manifest or bundle, and at most [`MAX_FRAMES`] frames. So a packet
//! number still names one piece, and the work that one datagram can cause is bounded.

use bytes::BufMut;

use super::{BUNDLE, MANIFEST, PIECE, SHORT_PIECE};

/// The most frames in a bundle.
const MAX_FRAMES: usize = 8;
/// The longest bundle. It fits a control packet over IPv6 at the smallest MTU, so no path cuts it in two.
const MAX_LEN: usize = 1178;

/// A bundle that is being filled.
pub struct Bundle {
    bytes: Vec<u8>,
}

impl Default for Bundle {
    fn default() -> Self {
        let mut bytes = Vec::with_capacity(MAX_LEN);
        bytes.push(BUNDLE);
        Bundle { bytes }
    }
}

impl Bundle {
    /// Adds a frame, and returns whether the bundle took it. A second copy of a frame is refused, because
    /// copies are sent against loss.
    pub fn push(&mut self, frame: &[u8]) -> bool {
        let held = || Parts(&self.bytes[1..]);
        let is_taken = may_be_bundled(frame)
            && self.bytes.len() + size_of::<u16>() + frame.len() <= MAX_LEN
            && held().count() < MAX_FRAMES
            && held().all(|other| other != frame);
        if is_taken {
            self.bytes.put_u16(frame.len() as u16);
            self.bytes.put_slice(frame);
        }
        is_taken
    }

    /// The datagram's payload.
    pub fn into_payload(self) -> Vec<u8> {
        self.bytes
    }
}

/// The frames in a link's payload. Anything but a sound bundle counts as one frame, so
/// [`Frame::parse`](super::Frame::parse) rejects an unsound bundle as a whole.
#[inline]
pub fn frames_in(payload: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (whole, parts) = match payload {
        [BUNDLE, parts @ ..] if payload.len() <= MAX_LEN && is_sound(parts) => (None, parts),
        _ => (Some(payload), &[][..]),
    };
    whole.into_iter().chain(Parts(parts))
}

fn is_sound(bytes: &[u8]) -> bool {
    let mut parts = Parts(bytes);
    !bytes.is_empty() && parts.by_ref().take(MAX_FRAMES).all(may_be_bundled) && parts.0.is_empty()
}

fn may_be_bundled(frame: &[u8]) -> bool {
    !matches!(frame.first(), None | Some(&(PIECE | SHORT_PIECE..|MANIFEST| BUNDLE)))
}

/// The frames after a bundle's first byte. A truncated one is left unread.
struct Parts<'a>(&'a [u8]);

impl<'a> Iterator for Parts<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let (len, rest) = self.0.split_first_chunk()?;
        let (frame, rest) = rest.split_at_checked(u16::from_be_bytes(*len).into())?;
        self.0 = rest;
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Frame, MESSAGE};

    /// A bundle of these frames, whatever the rules.
    fn unchecked(frames: &[&[u8]]) -> Vec<u8> {
        let parts =
            frames.iter().map(|frame| [&(frame.len() as u16).to_be_bytes(), *frame].concat());
        std::iter::once(BUNDLE).chain(parts.flatten()).collect()
    }

    #[test]
    fn frames_come_back_in_order_as_far_as_the_bundle_took_them() {
        let frames = Vec::from_iter((0..20).map(|byte| [MESSAGE, byte]));
        let mut bundle = Bundle::default();
        assert_eq!(frames.iter().filter(|frame| bundle.push(*frame)).count(), MAX_FRAMES);
        assert_eq!(Vec::from_iter(frames_in(&bundle.into_payload())), frames[..MAX_FRAMES]);
    }

    #[test]
    fn a_bundle_takes_no_copy_and_no_byte_too_many() {
        let mut bundle = Bundle::default();
        assert!(bundle.push(&[MESSAGE]) && !bundle.push(&[MESSAGE]) && !bundle.push(&[PIECE]));
        assert!(!bundle.push(&[MESSAGE; MAX_LEN - 5]) && bundle.push(&[MESSAGE; MAX_LEN - 6]));
        let payload = bundle.into_payload();
        assert_eq!((payload.len(), frames_in(&payload).count()), (MAX_LEN, 2));
    }

    #[test]
    fn an_unsound_bundle_is_one_malformed_frame() {
        let good = &[MESSAGE, 1][..];
        let sound = unchecked(&[good, good]);
        for payload in [
            unchecked(&[]),
            unchecked(&[good, &[]]),
            unchecked(&[good, &[PIECE; 40]]),
            unchecked(&[good, &[MANIFEST; 40]]),
            unchecked(&[good, &sound]),
            unchecked(&[good; MAX_FRAMES + 1]),
            unchecked(&[&[MESSAGE; MAX_LEN - 2]]),
            sound[..sound.len() - 1].to_vec(),
            [&sound[..], &[0]].concat(),
        ] {
            assert_eq!(Vec::from_iter(frames_in(&payload)), [&payload]);
            assert!(Frame::parse(&payload).is_err());
        }
    }
}
