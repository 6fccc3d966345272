//! The frames that bring open followers the witnesses' signed answers, and show that those are fresh.

use bytes::{Buf, BufMut};
use rhizome_overlay::{Identity, PublicKey, Signatures, WitnessSet};

use super::spans::{self, MAX_SPAN_BYTES};
use super::{Digest, Malformed, take};
use crate::names::Height;
use crate::spans::Span;

/// A hash that nobody can know before its maker has sent it.
pub type Token = [u8; 16];

/// The most steps from a token to a root. Each relay adds up to four.
pub const MAX_STEPS: usize = 32;
/// The bytes of an attestation beside its spans.
const BARE_LEN: usize = 1 + 1 + 2 + 8 + 3 + 64;

/// One step up a Merkle tree of tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// The other child.
    pub sibling: Token,
    /// Whether the sibling is hashed first.
    pub is_left: bool,
}

/// An open follower's token, and what it has and wants of the witnesses' word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge {
    /// The receiver hashes this into its own tokens.
    pub token: Token,
    /// The steps that the sender's attestations have come by, if it has fresh ones to pass on.
    pub offer: Option<u8>,
    /// If the sender wants the receiver's attestations: the root of its own newest, and a bit for each seat that it has.
    pub holds: Option<(Token, u64)>,
}

/// Asks a witness to sign what it holds, together with a root of tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttestationRequest {
    /// A digest of the witnesses, as the sender knows them.
    pub office: Digest,
    /// The root.
    pub root: Token,
    /// The bytes that the answer may spend on spans, up to [`Attestation::MAX_ROOM`]. The request is padded to the answer's length.
    pub room: usize,
}

/// What one witness in office held after it had seen a root. Most fields are those of a [`PollAnswer`](super::PollAnswer).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attestation {
    /// The witness's place among the keys of its set.
    pub seat: u8,
    /// The witness had caught up since its start.
    pub is_settled: bool,
    /// With more room its floor would be lower.
    pub is_cut: bool,
    /// The witness keeps blocks on both sides of a leap that is on probation.
    pub has_leap: bool,
    /// The room that its newest blocks take.
    pub needs: u16,
    /// The witness cannot tell whether the heights up to this one had blocks.
    pub floor: Height,
    /// The heights whose blocks it could supply, highest first.
    pub held: Vec<Span>,
    /// Further heights at which it had delivered a block, highest first.
    pub used: Vec<Span>,
    /// The newest heights that it has proven to be skipped, highest first.
    pub proven: Vec<Span>,
    /// Covers the network, the office, the root and the fields above.
    pub signature: [u8; 64],
}

/// Attestations of one root, with the way to that root from one of the receiver's tokens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attestations {
    /// A digest of the witnesses.
    pub office: Digest,
    /// The receiver's token.
    pub token: Token,
    /// At most [`MAX_STEPS`].
    pub steps: Vec<Step>,
    /// As many as fit the frame.
    pub all: Vec<Attestation>,
}

/// The network, the office and the root that an attestation is for.
pub type Scope<'a> = (&'a [u8; 32], &'a Digest, &'a Token);

impl Step {
    /// The parent of `token` and the sibling.
    pub fn climb(self, token: Token) -> Token {
        let pair = if self.is_left { [self.sibling, token] } else { [token, self.sibling] };
        let hash = blake3::keyed_hash(b"rhizome 1 tokens of a challenge.", pair.as_flattened());
        std::array::from_fn(|at| hash.as_bytes()[at])
    }
}

impl Challenge {
    pub(super) fn parse(rest: &mut &[u8]) -> Result<Challenge, Malformed> {
        let (token, offer) = (take(rest)?, Some(rest.try_get_u8()?).filter(|&it| it != u8::MAX));
        let holds = if rest.is_empty() { None } else { Some((take(rest)?, rest.try_get_u64()?)) };
        Ok(Challenge { token, offer, holds })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.token);
        out.put_u8(self.offer.unwrap_or(u8::MAX));
        if let Some((root, seats)) = self.holds {
            out.put_slice(&root);
            out.put_u64(seats);
        }
    }
}

impl AttestationRequest {
    const PADDING: usize = BARE_LEN - size_of::<Digest>();

    pub(super) fn parse(rest: &mut &[u8]) -> Result<AttestationRequest, Malformed> {
        let (office, root) = (take(rest)?, take(rest)?);
        let room = std::mem::take(rest).len().checked_sub(Self::PADDING);
        let room = room.filter(|&room| room <= Attestation::MAX_ROOM).ok_or(Malformed)?;
        Ok(AttestationRequest { office, root, room })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.office);
        out.put_slice(&self.root);
        out.put_bytes(0, Self::PADDING + self.room);
    }
}

impl Attestation {
    /// The most bytes of spans. What `held` and `used` leave of it holds the skips of a usual window.
    pub const MAX_ROOM: usize = MAX_SPAN_BYTES + 256;

    /// The same with this node's signature.
    pub fn signed<S: Signatures>(self, identity: &Identity, scope: Scope<'_>) -> Attestation {
        Attestation { signature: S::sign(identity.signing_key(), &self.digest(scope)), ..self }
    }

    /// Whether the witness with this key did sign it.
    pub fn is_signed<S: Signatures>(&self, key: &PublicKey, scope: Scope<'_>) -> bool {
        S::is_signed(key, &self.digest(scope), &self.signature)
    }

    /// The bytes that it takes in a frame.
    pub fn encoded_len(&self) -> usize {
        BARE_LEN + self.spans_len()
    }

    /// The bytes of its spans.
    pub fn spans_len(&self) -> usize {
        let len = |spans: &[Span]| spans::fitting(spans.iter().cloned(), usize::MAX).1;
        len(&self.held) + len(&self.used) + len(&self.proven)
    }

    fn digest(&self, (network, office, root): Scope<'_>) -> [u8; 32] {
        let mut signed = [&network[..], office, root].concat();
        self.write_unsigned(&mut signed);
        blake3::derive_key("rhizome 1 attestation", &signed)
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Attestation, Malformed> {
        let (before, seat, flags) = (rest.len(), rest.try_get_u8()?, rest.try_get_u8()?);
        let [is_settled, is_cut, has_leap] = [1, 2, 4].map(|bit| flags & bit != 0);
        let (needs, floor) = (rest.try_get_u16()?, Height(rest.try_get_u64()?));
        let (held, used, proven) = (spans::parse(rest)?, spans::parse(rest)?, spans::parse(rest)?);
        let signature = take(rest)?;
        if usize::from(seat) >= WitnessSet::SEATS || before - rest.len() > BARE_LEN + Self::MAX_ROOM
        {
            return Err(Malformed);
        }
        Ok(Attestation {
            seat,
            is_settled,
            is_cut,
            has_leap,
            needs,
            floor,
            held,
            used,
            proven,
            signature,
        })
    }

    fn write_unsigned(&self, out: &mut Vec<u8>) {
        out.put_u8(self.seat);
        out.put_u8(
            u8::from(self.is_settled) | u8::from(self.is_cut) << 1 | u8::from(self.has_leap) << 2,
        );
        out.put_u16(self.needs);
        out.put_u64(self.floor.0);
        spans::write(&self.held, out);
        spans::write(&self.used, out);
        spans::write(&self.proven, out);
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        self.write_unsigned(out);
        out.put_slice(&self.signature);
    }
}

impl Attestations {
    /// The bytes that a frame with so many steps has for attestations in one datagram of the least MTU. A longer one
    /// goes alone, in fragments.
    pub fn room(steps: usize) -> usize {
        1170 - (1 + size_of::<Digest>() + size_of::<Token>() * (1 + steps) + 5)
    }

    /// The root that the steps lead to.
    pub fn root(&self) -> Token {
        self.steps.iter().fold(self.token, |token, step| step.climb(token))
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Attestations, Malformed> {
        let (office, token) = (take(rest)?, take(rest)?);
        let (count, sides) = (usize::from(rest.try_get_u8()?), rest.try_get_uint(MAX_STEPS / 8)?);
        if count > MAX_STEPS {
            return Err(Malformed);
        }
        let step = |at| Ok(Step { sibling: take(rest)?, is_left: sides >> at & 1 != 0 });
        let (steps, mut all) =
            ((0..count).map(step).collect::<Result<_, Malformed>>()?, Vec::new());
        while !rest.is_empty() {
            all.push(Attestation::parse(rest)?);
        }
        Ok(Attestations { office, token, steps, all })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.office);
        out.put_slice(&self.token);
        out.put_u8(self.steps.len() as u8);
        let sides = self.steps.iter().rfold(0, |sides, step| sides << 1 | u64::from(step.is_left));
        out.put_uint(sides, MAX_STEPS / 8);
        self.steps.iter().for_each(|step| out.put_slice(&step.sibling));
        self.all.iter().for_each(|attestation| attestation.write(out));
    }
}
