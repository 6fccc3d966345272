//! Verifying signatures, faster for the keys that have just signed much: the producers of live blocks.

use std::collections::VecDeque;

use ed25519_dalek::{Signature, VerifyingKey};
use rhizome_codec::PreparedKey;
use rhizome_overlay::PublicKey;

/// The most keys that one thread remembers.
const MAX_SIGNERS: usize = 4;
/// Preparing a key costs about this many verifications. Waiting for as many true signatures keeps
/// any sequence of keys within twice the plain cost.
const PREPARE_AFTER: usize = 10;

struct Signer {
    key: PublicKey,
    signatures: usize,
    prepared: Option<PreparedKey>,
}

/// The keys of the last true signatures, newest first.
#[derive(Default)]
pub(super) struct Signers(VecDeque<Signer>);

impl Signers {
    /// dalek has the last word on whatever a prepared key refuses.
    pub fn is_signed(&mut self, key: &PublicKey, digest: &[u8; 32], signature: &[u8; 64]) -> bool {
        let known = self.0.iter().position(|signer| signer.key == *key);
        let prepared = known.and_then(|at| self.0[at].prepared.as_ref());
        let is_signed = prepared.is_some_and(|prepared| prepared.accepts(digest, signature))
            || VerifyingKey::from_bytes(key)
                .and_then(|key| key.verify_strict(digest, &Signature::from_bytes(signature)))
                .is_ok();
        if is_signed {
            let new = Signer { key: *key, signatures: 0, prepared: None };
            let mut signer = known.and_then(|at| self.0.remove(at)).unwrap_or(new);
            signer.signatures += 1;
            if signer.signatures == PREPARE_AFTER {
                signer.prepared = PreparedKey::new(key);
            }
            self.0.push_front(signer);
            self.0.truncate(MAX_SIGNERS);
        }
        is_signed
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer as _, SigningKey};
    use rhizome_codec::Kernel;

    use super::*;

    #[test]
    fn only_true_signatures_get_a_key_prepared_and_a_prepared_key_vouches_for_no_other() {
        let mut signers = Signers::default();
        let [(key, signature), (other, by_other)] = [1, 2].map(|seed| {
            let signer = SigningKey::from_bytes(&[seed; 32]);
            (PublicKey(signer.verifying_key().to_bytes()), signer.sign(&[7; 32]).to_bytes())
        });
        for _ in 0..2 * PREPARE_AFTER {
            assert!(signers.is_signed(&key, &[7; 32], &signature));
            assert!(!signers.is_signed(&key, &[8; 32], &signature));
            assert!(!signers.is_signed(&key, &[7; 32], &by_other));
            assert!(!signers.is_signed(&other, &[7; 32], &signature));
        }
        let remembered = signers.0.iter().map(|signer| (signer.key, signer.prepared.is_some()));
        assert!(remembered.eq([(key, Kernel::available().count() > 1)]));
    }
}
