//! A prepared key against ed25519-dalek's strict verification.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use rand::RngExt;
use sha2::{Digest, Sha512};

use super::*;

/// Each kernel that can prepare keys.
fn with_lanes(test: impl Fn(&mut StdRng)) {
    for kernel in Kernel::available().skip(1) {
        kernel.select();
        test(&mut rng(1));
    }
}

/// Whether both accept the signature. They must agree.
fn is_accepted(
    key: &VerifyingKey,
    prepared: &PreparedKey,
    message: &[u8],
    bytes: [u8; 64],
) -> bool {
    let expected = key.verify_strict(message, &Signature::from_bytes(&bytes)).is_ok();
    assert_eq!(prepared.accepts(message, &bytes), expected, "{key:?} {bytes:02x?}");
    expected
}

#[test]
fn true_signatures_are_accepted_and_no_bit_of_them_can_change() {
    with_lanes(|rng| {
        for _ in 0..20 {
            let signer = SigningKey::from_bytes(&rng.random());
            let key = signer.verifying_key();
            let prepared = PreparedKey::new(key.as_bytes()).expect("an honest key");
            for bit in 0..512 {
                let message: [u8; 32] = rng.random();
                let mut signature = signer.sign(&message).to_bytes();
                assert!(is_accepted(&key, &prepared, &message, signature));
                assert!(!prepared.accepts(&message[1..], &signature));
                signature[bit / 8] ^= 1 << (bit % 8);
                assert!(!is_accepted(&key, &prepared, &message, signature));
            }
        }
    });
}

#[test]
fn the_signer_cannot_make_a_signature_on_which_verifiers_disagree() {
    with_lanes(|rng| {
        let signer = SigningKey::from_bytes(&rng.random());
        let key = signer.verifying_key();
        let prepared = PreparedKey::new(key.as_bytes()).expect("an honest key");
        for nonce in [Scalar::ZERO, Scalar::ONE, Scalar::from_bytes_mod_order(rng.random())] {
            for (index, torsion) in EIGHT_TORSION.iter().enumerate() {
                let r = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
                let hash = Sha512::digest([&r[..], key.as_bytes(), b"message"].concat());
                let s =
                    nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * signer.to_scalar();
                let accepts = |s: [u8; 32]| {
                    let signature = [r, s].as_flattened().try_into().expect("64 bytes");
                    is_accepted(&key, &prepared, b"message", signature)
                };
                assert_eq!(accepts(s.to_bytes()), index == 0 && nonce != Scalar::ZERO);

                // The same scalar plus ℓ, which is −1 with a carry into it.
                let (mut unreduced, mut carry) = (s.to_bytes(), true);
                for (byte, order) in unreduced.iter_mut().zip((-Scalar::ONE).to_bytes()) {
                    (*byte, carry) = byte.carrying_add(order, carry);
                }
                assert!(!accepts(unreduced));
            }
        }
    });
}

#[test]
fn only_a_key_of_prime_order_is_prepared() {
    with_lanes(|_| {
        let honest = EdwardsPoint::mul_base(&Scalar::from(7_u8));
        for (index, torsion) in EIGHT_TORSION.iter().enumerate() {
            assert!(PreparedKey::new(&torsion.compress().0).is_none());
            assert_eq!(PreparedKey::new(&(honest + torsion).compress().0).is_some(), index == 0);
        }
    });
}
