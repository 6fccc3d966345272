//! The number that a producer gives one of its [starts](super::starts).

use bytes::{Buf, BufMut};
use rhizome_mesh::{Backend, Config, PublicKey};

/// Drawn at each start, so that no answer from before it counts.
pub type Nonce = [u8; 16];

/// A number, and the nonce of the process that chose it. The default, with number 0, is that of a key that never started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    pub number: u64,
    pub nonce: Nonce,
}

/// A claim with the signature of its node's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedClaim {
    pub claim: Claim,
    signature: [u8; 64],
}

impl Claim {
    pub fn sign<B: Backend>(self, config: &Config) -> SignedClaim {
        let signature = B::sign(config.identity.signing_key(), &self.digest(config));
        SignedClaim { claim: self, signature }
    }

    fn digest(&self, config: &Config) -> [u8; 32] {
        let network = config.roster.network_id();
        let body = [&network[..], &self.number.to_be_bytes(), &self.nonce].concat();
        blake3::derive_key("rhizome v1 claim", &body)
    }
}

impl SignedClaim {
    pub const LEN: usize = 8 + size_of::<Nonce>() + 64;

    /// What a node shows for a key of which it has no claim.
    pub const NONE: SignedClaim =
        SignedClaim { claim: Claim { number: 0, nonce: [0; _] }, signature: [0; _] };

    pub fn is_signed_by<B: Backend>(&self, key: &PublicKey, config: &Config) -> bool {
        B::is_signed(key, &self.claim.digest(config), &self.signature)
    }

    pub fn parse(rest: &mut &[u8]) -> Option<SignedClaim> {
        let claim = Claim { number: rest.try_get_u64().ok()?, nonce: take(rest)? };
        Some(SignedClaim { claim, signature: take(rest)? })
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_u64(self.claim.number);
        out.put_slice(&self.claim.nonce);
        out.put_slice(&self.signature);
    }

    /// Reads claims, each after its key, as pages and the file `claims` have them.
    pub fn parse_list(mut bytes: &[u8]) -> Option<Vec<(PublicKey, SignedClaim)>> {
        let mut list = Vec::new();
        while !bytes.is_empty() {
            list.push((PublicKey(take(&mut bytes)?), SignedClaim::parse(&mut bytes)?));
        }
        Some(list)
    }

    pub fn put_list(out: &mut Vec<u8>, list: impl IntoIterator<Item = (PublicKey, SignedClaim)>) {
        for (key, claim) in list {
            out.put_slice(&key.0);
            claim.put(out);
        }
    }
}

pub fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}
