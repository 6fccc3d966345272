//! Direct datagrams: one request and one reply between two members that have no link.
//!
//! Neither end keeps a session. Both derive one key from a secret that they share, and seal with
//! AES-256-GCM-SIV (RFC 8452), which survives a repeated nonce. So a datagram is authentic and
//! secret, but it can be replayed and has no forward secrecy. Rationing is the caller's business.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use zeroize::Zeroizing;

use crate::wire::{DIRECT_REPLY, DIRECT_REQUEST, TAG_LEN};

/// The version of direct datagrams and of their frames. It has nothing to do with a link's [`Offer`](crate::Offer), which
/// every release may change. No handshake agrees on it, so a change takes three releases: the first also tries the new
/// version's key on what it receives, the second sends with it, and the third drops the old one.
const VERSION: u8 = 14;

const HEAD_LEN: usize = 1 + 32 + 32 + 8;

/// The clear start of a direct datagram, which the tag covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectHead {
    /// Whether the datagram answers a request.
    pub is_reply: bool,
    /// The key that names the addressee in the roster.
    pub to: [u8; 32],
    /// The key that names the sender in the roster.
    pub from: [u8; 32],
    /// In a request, a number that rises with each. In a reply, the request's [`ticket`](Self::ticket).
    pub number: u64,
}

impl DirectHead {
    /// Reads the head, if the datagram is a direct one.
    #[inline]
    pub fn parse(datagram: &[u8]) -> Option<DirectHead> {
        let (&kind @ (DIRECT_REQUEST | DIRECT_REPLY), rest) = datagram.split_first()? else {
            return None;
        };
        let (&to, rest) = rest.split_first_chunk()?;
        let (&from, rest) = rest.split_first_chunk()?;
        let (&number, sealed) = rest.split_first_chunk()?;
        let (is_reply, number) = (kind == DIRECT_REPLY, u64::from_le_bytes(number));
        (sealed.len() >= TAG_LEN).then_some(DirectHead { is_reply, to, from, number })
    }

    /// The end of a sealed request's tag. Only someone who has seen the request knows it, so a node
    /// that forwards requests can tell their replies from a stranger's datagrams without the key.
    pub fn ticket(request: &[u8]) -> u64 {
        request.last_chunk().map_or(0, |&end| u64::from_le_bytes(end))
    }

    fn to_bytes(self) -> Vec<u8> {
        let kind = if self.is_reply { DIRECT_REPLY } else { DIRECT_REQUEST };
        [&[kind][..], &self.to, &self.from, &self.number.to_le_bytes()].concat()
    }

    /// The two members share one key, so the nonce includes which of them sends.
    fn nonce(self) -> Nonce {
        let mut nonce = [0; 12];
        (nonce[0], nonce[1]) = (self.is_reply.into(), (self.from < self.to).into());
        nonce[4..].copy_from_slice(&self.number.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The key of the direct datagrams between two members.
pub struct DirectKey(Zeroizing<[u8; 32]>);

impl DirectKey {
    /// How much longer a datagram is than its payload.
    pub const OVERHEAD: usize = HEAD_LEN + TAG_LEN;

    /// The key that follows from a secret of the two members and their keys in the roster, given in any order.
    ///
    /// It also depends on the version, so that a node cannot misread frames of one that it lacks.
    pub fn derive(shared: &[u8; 32], mut members: [[u8; 32]; 2], network_id: &[u8; 32]) -> Self {
        members.sort_unstable();
        let parts = [&shared[..], members.as_flattened(), network_id, &[VERSION]];
        let material = Zeroizing::new(parts.concat());
        DirectKey(blake3::derive_key("rhizome link 2 direct", &material).into())
    }

    /// A whole datagram.
    pub fn seal(&self, head: DirectHead, payload: &[u8]) -> Vec<u8> {
        let (clear, mut sealed) = (head.to_bytes(), payload.to_vec());
        self.cipher()
            .seal_in_place_append_tag(head.nonce(), Aad::from(&clear), &mut sealed)
            .expect("a datagram is far shorter than the cipher's limit");
        [clear, sealed].concat()
    }

    /// The payload, if the other member sealed this datagram.
    pub fn open(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        let (head, (clear, sealed)) = (DirectHead::parse(datagram)?, datagram.split_at(HEAD_LEN));
        let mut payload = sealed.to_vec();
        let len =
            self.cipher().open_in_place(head.nonce(), Aad::from(clear), &mut payload).ok()?.len();
        payload.truncate(len);
        Some(payload)
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &*self.0).expect("the key has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: DirectHead = DirectHead { is_reply: false, to: [8; 32], from: [9; 32], number: 7 };

    fn key(own: u8, theirs: u8, network: u8) -> DirectKey {
        DirectKey::derive(&[7; 32], [[own; 32], [theirs; 32]], &[network; 32])
    }

    #[test]
    fn only_the_other_member_of_the_same_network_opens_a_datagram() {
        let datagram = key(1, 2, 0).seal(HEAD, b"a secret");
        assert_eq!(DirectHead::parse(&datagram), Some(HEAD));
        assert!(!datagram.windows(8).any(|window| window == b"a secret"));
        assert_eq!(key(2, 1, 0).open(&datagram).unwrap(), b"a secret");
        assert_eq!([key(3, 1, 0).open(&datagram), key(2, 1, 1).open(&datagram)], [None, None]);
    }

    /// If this changes, votes and receipts no longer pass between this release and the last.
    #[test]
    fn the_key_is_that_of_version_14_whatever_links_speak() {
        let material = [&[7; 32][..], &[1; 32], &[2; 32], &[0; 32], &[14]].concat();
        assert_eq!(*key(2, 1, 0).0, blake3::derive_key("rhizome link 2 direct", &material));
    }

    #[test]
    fn no_altered_or_shortened_datagram_opens() {
        let (datagram, key) = (key(1, 2, 0).seal(HEAD, b"a secret"), key(2, 1, 0));
        for at in 0..datagram.len() {
            for flip in [1, DIRECT_REQUEST ^ DIRECT_REPLY] {
                let mut altered = datagram.clone();
                altered[at] ^= flip;
                assert_eq!(key.open(&altered), None, "byte {at}");
            }
            assert_eq!(key.open(&datagram[..at]), None, "{at} bytes");
        }
    }
}
