//! The proof that an entry's writer holds the secret of its link key.
//!
//! It is a Schnorr signature of the entry's Ed25519 key by the X25519 key, as in XEdDSA (Perrin, 2016),
//! with BLAKE3 as the hash. So it is of no use in an entry with another `key`.

use std::fmt;

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use serde::Deserialize;
use zeroize::Zeroizing;

use crate::identity::Identity;
use crate::names::PublicKey;

/// Shows that the holder of a link key has named this member as its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct LinkProof(#[serde(with = "hex")] pub [u8; 64]);

impl LinkProof {
    pub(crate) fn of(identity: &Identity) -> Self {
        let (key, seed) = (identity.key(), Zeroizing::new(identity.link_secret()));
        let mut secret = Zeroizing::new(Scalar::from_bytes_mod_order(clamp_integer(*seed)));
        // An X25519 key stands for two points. The proof is for the one whose sign bit is 0.
        if EdwardsPoint::mul_base(&secret).compress().0[31] >> 7 == 1 {
            *secret = -*secret;
        }
        let nonce = Zeroizing::new(hash("rhizome v1 link proof nonce", &[&seed, &key.0]));
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let response = *nonce + challenge(&commitment, &identity.link_key(), &key) * *secret;
        let mut proof = [0; 64];
        proof.copy_from_slice([commitment, response.to_bytes()].as_flattened());
        Self(proof)
    }

    pub(crate) fn holds(&self, key: &PublicKey, link_key: &[u8; 32]) -> bool {
        let [commitment, response] = [0, 32].map(|at| std::array::from_fn(|i| self.0[at + i]));
        let point = MontgomeryPoint(*link_key).to_edwards(0);
        let response = Scalar::from_canonical_bytes(response).into_option();
        point.zip(response).is_some_and(|(point, response)| {
            let challenge = challenge(&commitment, link_key, key);
            let found =
                EdwardsPoint::vartime_double_scalar_mul_basepoint(&challenge, &-point, &response);
            found.compress().0 == commitment
        })
    }
}

impl fmt::Display for LinkProof {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

fn challenge(commitment: &[u8; 32], link_key: &[u8; 32], key: &PublicKey) -> Scalar {
    hash("rhizome v1 link proof", &[commitment, link_key, &key.0])
}

fn hash(context: &str, parts: &[&[u8; 32]]) -> Scalar {
    let (mut hasher, mut wide) = (blake3::Hasher::new_derive_key(context), Zeroizing::new([0; 64]));
    for part in parts {
        hasher.update(*part);
    }
    hasher.finalize_xof().fill(&mut *wide);
    Scalar::from_bytes_mod_order_wide(&wide)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_holds_only_whole_and_for_its_own_two_keys() {
        let other = Identity::from_secret([99; 32]);
        for identity in (0..16).map(|seed| Identity::from_secret([seed; 32])) {
            let (proof, key, link_key) =
                (LinkProof::of(&identity), identity.key(), identity.link_key());
            assert!(proof.holds(&key, &link_key));
            assert!(!proof.holds(&other.key(), &link_key) && !proof.holds(&key, &other.link_key()));
            for at in [0, 32] {
                let mut changed = proof;
                changed.0[at] ^= 1;
                assert!(!changed.holds(&key, &link_key));
            }
        }
    }
}
