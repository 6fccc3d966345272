//! Ed25519 signatures of a key that signs often, as a producer does with a block's manifests.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{Identity, IsIdentity};
use sha2::{Digest, Sha512};

use crate::kernel::curve;
use crate::{POINT_BYTES, field};

/// An Ed25519 public key with tables of its multiples, which take 128 KB. They cost about ten
/// ordinary verifications to make, and then save three quarters of each.
pub struct PreparedKey {
    encoded: [u8; POINT_BYTES],
    multiples: curve::FixedPair,
}

impl PreparedKey {
    /// Nothing under the portable kernel, or unless the key is of prime order, as an honest one is.
    pub fn new(encoded: &[u8; POINT_BYTES]) -> Option<Self> {
        let key = CompressedEdwardsY(*encoded).decompress()?;
        if key.is_identity() || !key.is_torsion_free() {
            return None;
        }
        let multiples = curve::FixedPair::new([ED25519_BASEPOINT_POINT, -key])?;
        Some(Self { encoded: *encoded, multiples })
    }

    /// Whether `R = s B − k A` holds to the bit (RFC 8032, section 5.1.7). It accepts just what
    /// ed25519-dalek's `verify_strict` does, but nothing under the portable kernel.
    pub fn accepts(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        let &[r, s] = signature.as_chunks().0 else { return false };
        let hash = Sha512::new().chain_update(r).chain_update(self.encoded).chain_update(message);
        let k = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let scalars = [field::from_bytes(&s), field::from_scalar(&k)];
        // The sum is of prime order, so the identity is the only weak `R` that it can equal.
        field::is_canonical(&scalars[0])
            && r != CompressedEdwardsY::identity().0
            && self.multiples.vartime_encode_sum(scalars) == Some(r)
    }
}
