//! The frames with which keepers' bulletins spread.

use bytes::{Buf, BufMut};
use rhizome_overlay::{Identity, Keepers, PublicKey, Signatures};

use super::{Malformed, take};
use crate::names::Height;
use crate::spans::Span;

/// The most spans in a bulletin, which cover a usual window of blocks at sparse heights.
const MAX_SPANS: usize = 128;
/// The most bytes that they take.
const MAX_SPAN_BYTES: usize = 400;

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
        let mut spans: Vec<_> = spans.into_iter().take(MAX_SPANS).collect();
        while encode(&spans).len() > MAX_SPAN_BYTES {
            spans.pop();
        }
        spans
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
        let count = [self.spans.len() as u8];
        [&self.keeper.0[..], &self.number.to_be_bytes(), &count, &encode(&self.spans)].concat()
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
        let (count, before) = (usize::from(rest.try_get_u8()?), rest.len());
        let mut spans = Vec::<Span>::new();
        for _ in 0..count {
            let step = take_varint(rest)?;
            // Spans that overlapped would give one keeper several votes.
            let last = match spans.last() {
                Some(above) => above.start().0.checked_sub(step).filter(|_| step > 0),
                None => Some(step),
            };
            let last = last.ok_or(Malformed)?;
            let first = last.checked_sub(take_varint(rest)?).ok_or(Malformed)?;
            spans.push(Height(first)..=Height(last));
        }
        if count > MAX_SPANS || before - rest.len() > MAX_SPAN_BYTES {
            return Err(Malformed);
        }
        Ok(Bulletin { keeper, number, spans, signature: take(rest)? })
    }
}

impl BulletinRequest {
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

/// For each span, its last height or that height's distance below the span before, and then its
/// length less one.
fn encode(spans: &[Span]) -> Vec<u8> {
    let (mut out, mut above) = (Vec::new(), None);
    for span in spans {
        let (first, last) = (span.start().0, span.end().0);
        put_varint(&mut out, above.replace(first).map_or(last, |above| above - last));
        put_varint(&mut out, last - first);
    }
    out
}

/// Writes LEB128.
fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.put_u8(value as u8 | 0x80);
        value >>= 7;
    }
    out.put_u8(value as u8);
}

fn take_varint(rest: &mut &[u8]) -> Result<u64, Malformed> {
    let mut value = 0u128;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = rest.try_get_u8()?;
        value |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return value.try_into().map_err(|_| Malformed);
        }
    }
    Err(Malformed)
}
