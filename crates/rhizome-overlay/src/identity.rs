//! A node's secrets, all derived from the 32 bytes in its key file.

use std::fmt;

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{SigningKey, VerifyingKey};
use rhizome_link::DirectKey;
use serde::Deserialize;
use zeroize::Zeroizing;

use crate::names::PublicKey;

/// Everything secret about one node.
///
/// Signing, link handshakes and commitments each get a key of their own, so that a flaw in one of them says
/// nothing about the others. Its secrets are wiped when it is dropped.
#[derive(Clone)]
pub struct Identity {
    secret: Zeroizing<[u8; 32]>,
    signing_key: SigningKey,
    link_key: [u8; 32],
}

/// Signatures, which a simulator replaces with something cheaper.
pub trait Signatures {
    /// Signs a digest.
    fn sign(key: &SigningKey, digest: &[u8; 32]) -> [u8; 64];
    /// Whether `key` signed this digest.
    fn is_signed(key: &PublicKey, digest: &[u8; 32], signature: &[u8; 64]) -> bool;
}

/// The text is not a key file. It carries no detail, because a parser's message would quote the secret.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("not a key file: expected `secret = \"<64 hex digits>\"`, as `rhizome keygen` writes it")]
pub struct KeyFileError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    #[serde(with = "hex")]
    secret: [u8; 32],
}

impl Identity {
    /// Derives every key from `secret`, which must be uniformly random.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        let signing_key =
            SigningKey::from_bytes(&blake3::derive_key("rhizome v1 signing key", &secret));
        let link_key = MontgomeryPoint::mul_base_clamped(link_secret(&secret)).to_bytes();
        Self { secret: secret.into(), signing_key, link_key }
    }

    /// Reads the text of a key file.
    pub fn parse(text: &str) -> Result<Self, KeyFileError> {
        let file: KeyFile = toml::from_str(text).map_err(|_| KeyFileError)?;
        Ok(Self::from_secret(file.secret))
    }

    /// The text of this identity's key file. It holds the secret.
    pub fn to_toml(&self) -> Zeroizing<String> {
        let (key, secret) = (self.key().to_string(), Zeroizing::new(hex::encode(&self.secret)));
        // `concat` allocates once, so no outgrown buffer keeps a copy.
        ["# The secret of the Rhizome node ", &key, "\nsecret = \"", &secret, "\"\n"]
            .concat()
            .into()
    }

    /// Signs headers and manifests.
    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// The Ed25519 public key, which is the node's name in the roster.
    pub fn key(&self) -> PublicKey {
        self.signing_key.verifying_key().to_bytes().into()
    }

    /// The X25519 secret for link handshakes.
    pub fn link_secret(&self) -> [u8; 32] {
        link_secret(&self.secret)
    }

    /// The X25519 public key for link handshakes.
    pub fn link_key(&self) -> [u8; 32] {
        self.link_key
    }

    /// The key of the direct datagrams with this member, unless its key is of low order or no point at all.
    ///
    /// Noise forbids other uses of its static keys, and a roster has only one other key. Its conversion to
    /// X25519 is that of libsodium. See `journal/direct-key.md`.
    pub fn direct_key(&self, theirs: &PublicKey, network_id: &[u8; 32]) -> Option<DirectKey> {
        let point = VerifyingKey::from_bytes(theirs).ok()?.to_montgomery();
        let shared =
            Zeroizing::new(point.mul_clamped(self.signing_key.to_scalar_bytes()).to_bytes());
        (*shared != [0; 32])
            .then(|| DirectKey::derive(&shared, [self.key().0, theirs.0], network_id))
    }

    /// The secret by which two processes with this identity know each other.
    pub(crate) fn twin_key(&self) -> Zeroizing<[u8; 32]> {
        blake3::derive_key("rhizome v1 twin key", &*self.secret).into()
    }

    /// The secret by which a client that can read the key file knows the node. It is a plain hash, since that is all
    /// the BLAKE3 that a small client has.
    pub fn api_secret(&self) -> Zeroizing<String> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"rhizome v1 api secret").update(&*self.secret);
        hex::encode(hasher.finalize().as_bytes()).into()
    }

    /// The seed of the logarithms behind a producer's generators.
    pub fn trapdoor_seed(&self) -> Zeroizing<[u8; 32]> {
        blake3::derive_key("rhizome v1 trapdoor seed", &*self.secret).into()
    }
}

fn link_secret(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("rhizome v1 link key", secret)
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Identity").field("key", &hex::encode(self.key())).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_reads_back_as_the_same_keys() {
        let identity = Identity::from_secret([7; 32]);
        let read = Identity::parse(&identity.to_toml()).unwrap();
        assert_eq!(read.key(), identity.key());
        assert_eq!(read.link_key(), identity.link_key());
        assert_eq!(read.trapdoor_seed(), identity.trapdoor_seed());
    }

    #[test]
    fn two_link_keys_agree_on_a_shared_secret() {
        let (a, b) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
        assert_eq!(
            MontgomeryPoint(a.link_key()).mul_clamped(b.link_secret()),
            MontgomeryPoint(b.link_key()).mul_clamped(a.link_secret())
        );
    }

    #[test]
    fn direct_keys_follow_from_the_signing_keys_and_not_from_the_link_keys() {
        let [a, b, c] = [1, 2, 3].map(|secret| Identity::from_secret([secret; 32]));
        let key =
            |own: &Identity, theirs: &Identity| own.direct_key(&theirs.key(), &[0; 32]).unwrap();
        let head =
            rhizome_link::DirectHead { is_reply: false, to: b.key().0, from: a.key().0, number: 1 };
        let datagram = key(&a, &b).seal(head, b"a poll");
        let with_other_link_key = Identity { signing_key: b.signing_key.clone(), ..c.clone() };
        assert_eq!(key(&with_other_link_key, &a).open(&datagram).unwrap(), b"a poll");
        assert_eq!(key(&c, &a).open(&datagram), None);
        assert!(a.direct_key(&PublicKey([0; 32]), &[0; 32]).is_none(), "a key of low order");
    }

    #[test]
    fn neither_debug_output_nor_an_error_shows_the_secret() {
        let identity = Identity::from_secret([0xab; 32]);
        assert!(!format!("{identity:?}").contains("abababab"));
        let cut_short = identity.to_toml().replace("ab\"", "\"");
        assert!(!Identity::parse(&cut_short).unwrap_err().to_string().contains("abababab"));
    }
}
