//! The frame in which neighbours pass on what witnesses hold.

use bytes::{Buf, BufMut};
use rhizome_overlay::{Identity, PublicKey, Signatures};

use super::{Digest, Malformed, spans, take};
use crate::spans::Span;

/// A witness's signed word on the blocks that it held at one moment, in office and caught up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voucher {
    /// The witness's place among the keys of its set.
    pub seat: u8,
    /// What the witness's [clock](super::PollAnswer::clock) read.
    pub clock: u64,
    /// The newest heights whose blocks it could supply, highest first.
    pub held: Vec<Span>,
    /// Covers the network, the [office](Vouchers::office) and the fields above.
    pub signature: [u8; 64],
}

/// Vouchers of one set of witnesses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vouchers {
    /// A digest of the set and its epoch.
    pub office: Digest,
    /// At most [`Vouchers::MAX_LEN`] bytes of them, if the sender is honest.
    pub all: Vec<Voucher>,
}

impl Voucher {
    /// Signs what a witness holds. The spans must [fit](super::fitting_spans) one list.
    pub fn sign<S: Signatures>(
        identity: &Identity,
        (network, office): (&[u8; 32], &Digest),
        (seat, clock): (u8, u64),
        held: Vec<Span>,
    ) -> Voucher {
        let unsigned = Voucher { seat, clock, held, signature: [0; 64] };
        let signature = S::sign(identity.signing_key(), &unsigned.digest(network, office));
        Voucher { signature, ..unsigned }
    }

    /// Whether the witness with this key did sign it, for this network and office.
    pub fn is_signed<S: Signatures>(
        &self,
        key: &PublicKey,
        (network, office): (&[u8; 32], &Digest),
    ) -> bool {
        S::is_signed(key, &self.digest(network, office), &self.signature)
    }

    /// The bytes that it takes in a frame.
    pub fn encoded_len(&self) -> usize {
        1 + 8 + 1 + spans::fitting(self.held.iter().cloned(), usize::MAX).1 + 64
    }

    fn digest(&self, network: &[u8; 32], office: &Digest) -> [u8; 32] {
        let mut signed = [&network[..], office].concat();
        self.write_unsigned(&mut signed);
        blake3::derive_key("rhizome 1 voucher", &signed)
    }

    fn write_unsigned(&self, out: &mut Vec<u8>) {
        out.put_u8(self.seat);
        out.put_u64(self.clock);
        spans::write(&self.held, out);
    }
}

impl Vouchers {
    /// The most bytes of vouchers in a frame, which leaves its datagram room for adverts.
    pub const MAX_LEN: usize = 640;

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Vouchers, Malformed> {
        let (office, mut all) = (take(rest)?, Vec::new());
        while !rest.is_empty() {
            let (seat, clock) = (rest.try_get_u8()?, rest.try_get_u64()?);
            all.push(Voucher { seat, clock, held: spans::parse(rest)?, signature: take(rest)? });
        }
        Ok(Vouchers { office, all })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.office);
        for voucher in &self.all {
            voucher.write_unsigned(out);
            out.put_slice(&voucher.signature);
        }
    }
}
