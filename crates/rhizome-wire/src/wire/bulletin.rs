//! The frames with which keepers' bulletins spread.

use bytes::{Buf, BufMut};
use rhizome_overlay::{Identity, Keepers, PublicKey, Signatures};

use super::spans::{self, MAX_SPAN_BYTES, put_varint, take_varint};
use super::{Malformed, take};
use crate::spans::Span;

/// A keeper's signed word on the heights that its host has entered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bulletin {
    keeper: PublicKey,
    number: u32,
    spans: Vec<Span>,
    signature: [u8; 64],
}

/// Asks for the bulletins that are newer than the sender's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BulletinRequest {
    /// The [digest](Keepers::digest) of the sender's keepers.
    pub keepers: [u8; 8],
    /// The number of each keeper's newest bulletin at the sender, or 0, in the order of their keys.
    pub numbers: Vec<u32>,
}

impl Bulletin {
    /// Signs as many of the spans as [fit](Self::fitting).
    pub fn sign<S: Signatures>(
        identity: &Identity,
        network: &[u8; 32],
        number: u32,
        spans: impl IntoIterator<Item = Span>,
    ) -> Bulletin {
        let (keeper, spans) = (identity.key(), Self::fitting(spans));
        let unsigned = Bulletin { keeper, number, spans, signature: [0; 64] };
        Bulletin {
            signature: S::sign(identity.signing_key(), &unsigned.digest(network)),
            ..unsigned
        }
    }

    /// The first of these spans, as many as a bulletin has room for. They must go highest first, and
    /// must not overlap.
    pub fn fitting(spans: impl IntoIterator<Item = Span>) -> Vec<Span> {
        spans::fitting(spans, MAX_SPAN_BYTES).0
    }

    /// Whether the keeper that the bulletin names did sign it, for this network.
    pub fn is_signed<S: Signatures>(&self, network: &[u8; 32]) -> bool {
        S::is_signed(&self.keeper, &self.digest(network), &self.signature)
    }

    /// The keeper's key.
    pub fn keeper(&self) -> PublicKey {
        self.keeper
    }

    /// A keeper's bulletin replaces those with lower numbers. Numbers begin at 1.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// The heights, highest first. No two spans overlap.
    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    /// The bytes that the bulletin takes in a frame.
    pub fn encoded_len(&self) -> usize {
        self.body().len() + self.signature.len()
    }

    fn digest(&self, network: &[u8; 32]) -> [u8; 32] {
        blake3::derive_key("rhizome 1 bulletin", &[&network[..], &self.body()].concat())
    }

    fn body(&self) -> Vec<u8> {
        let mut body = [&self.keeper.0[..], &self.number.to_be_bytes()].concat();
        spans::write(&self.spans, &mut body);
        body
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.body());
        out.put_slice(&self.signature);
    }

    pub(super) fn parse_all(rest: &mut &[u8]) -> Result<Vec<Bulletin>, Malformed> {
        std::iter::from_fn(|| (!rest.is_empty()).then(|| Self::parse(rest))).collect()
    }

    fn parse(rest: &mut &[u8]) -> Result<Bulletin, Malformed> {
        let (keeper, number) = (take(rest)?.into(), rest.try_get_u32()?);
        Ok(Bulletin { keeper, number, spans: spans::parse(rest)?, signature: take(rest)? })
    }
}

impl BulletinRequest {
    /// A request with as many of the first numbers as fit in `bytes`. The others are read as 0.
    pub fn fitting(
        keepers: [u8; 8],
        numbers: impl IntoIterator<Item = u32>,
        bytes: usize,
    ) -> BulletinRequest {
        let mut encoded = keepers.to_vec();
        let numbers = numbers.into_iter().take_while(|&number| {
            put_varint(&mut encoded, number.into());
            encoded.len() <= bytes
        });
        BulletinRequest { keepers, numbers: numbers.collect() }
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.keepers);
        for &number in &self.numbers {
            put_varint(out, number.into());
        }
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<BulletinRequest, Malformed> {
        let (keepers, mut numbers) = (take(rest)?, Vec::new());
        while !rest.is_empty() && numbers.len() < Keepers::MAX {
            numbers.push(take_varint(rest)?.try_into().map_err(|_| Malformed)?);
        }
        Ok(BulletinRequest { keepers, numbers })
    }
}
