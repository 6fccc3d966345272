//! The frames that tell open followers which block each witness holds at a height.

use bytes::{Buf, BufMut};
use rhizome_overlay::{Identity, PublicKey, Signatures, WitnessSet};

use super::{Digest, Malformed, take};
use crate::names::{BlockHash, Height};

/// The witnesses, as in an [attestation](super::Attestations::office), and a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NameTopic {
    /// A digest of the witnesses.
    pub office: Digest,
    /// The height.
    pub height: Height,
}

/// The block that one witness holds at a height. It vouches for no other there, so this has no age.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedName {
    /// The witness's place among the keys of its set.
    pub seat: u8,
    /// The block.
    pub hash: BlockHash,
    /// Covers the network, the topic and the fields above.
    pub signature: [u8; 64],
}

impl NameTopic {
    pub(super) fn parse(rest: &mut &[u8]) -> Result<NameTopic, Malformed> {
        Ok(NameTopic { office: take(rest)?, height: Height(rest.try_get_u64()?) })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.office);
        out.put_u64(self.height.0);
    }
}

impl SignedName {
    /// The most in one frame.
    pub const MAX_AT_ONCE: usize = 11;
    pub(super) const LEN: usize = 1 + 32 + 64;

    /// Signs the name of the block that this node holds.
    pub fn sign<S: Signatures>(
        identity: &Identity,
        scope: (&[u8; 32], NameTopic),
        (seat, hash): (u8, BlockHash),
    ) -> SignedName {
        let unsigned = SignedName { seat, hash, signature: [0; 64] };
        SignedName {
            signature: S::sign(identity.signing_key(), &unsigned.digest(scope)),
            ..unsigned
        }
    }

    /// Whether the witness with this key did sign it, for this network and topic.
    pub fn is_signed<S: Signatures>(&self, key: &PublicKey, scope: (&[u8; 32], NameTopic)) -> bool {
        S::is_signed(key, &self.digest(scope), &self.signature)
    }

    fn digest(&self, (network, topic): (&[u8; 32], NameTopic)) -> [u8; 32] {
        let mut signed = network.to_vec();
        topic.write(&mut signed);
        signed.put_u8(self.seat);
        signed.put_slice(&self.hash.0);
        blake3::derive_key("rhizome 1 signed name", &signed)
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<SignedName, Malformed> {
        let (seat, hash) = (rest.try_get_u8()?, take::<32>(rest)?.into());
        let name = SignedName { seat, hash, signature: take(rest)? };
        (usize::from(seat) < WitnessSet::SEATS).then_some(name).ok_or(Malformed)
    }

    pub(super) fn parse_all(rest: &mut &[u8]) -> Result<Vec<SignedName>, Malformed> {
        let count = (rest.len() / Self::LEN).min(Self::MAX_AT_ONCE);
        (0..count).map(|_| SignedName::parse(rest)).collect()
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u8(self.seat);
        out.put_slice(&self.hash.0);
        out.put_slice(&self.signature);
    }
}
