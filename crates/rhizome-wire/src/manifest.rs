//! What a producer signs about one generation: its commitments, bound to the header.

use bytes::Bytes;
use rhizome_overlay::{Identity, Signatures};

use crate::header::SignedHeader;
use crate::wire::Binding;

const SIGNATURE_BYTES: usize = 64;

/// One generation's commitments with their signature, which may not have been verified yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    bytes: Bytes,
    digest: [u8; 32],
}

impl Manifest {
    /// Signs a generation's commitments.
    pub fn sign<S: Signatures>(
        identity: &Identity,
        header: &SignedHeader,
        generation: usize,
        mut commitments: Vec<u8>,
    ) -> Manifest {
        let digest = digest(header, generation, &commitments);
        commitments.extend(S::sign(identity.signing_key(), &digest));
        Manifest { bytes: commitments.into(), digest }
    }

    /// Reads a manifest without verifying its signature.
    pub fn parse(header: &SignedHeader, generation: usize, bytes: Bytes) -> Option<Manifest> {
        let end = bytes.len().checked_sub(SIGNATURE_BYTES)?;
        Some(Manifest { digest: digest(header, generation, &bytes[..end]), bytes })
    }

    /// Whether the header's producer signed the manifest.
    pub fn is_signed<S: Signatures>(&self, header: &SignedHeader) -> bool {
        self.bytes.last_chunk().is_some_and(|signature| {
            S::is_signed(&header.fields().producer, &self.digest, signature)
        })
    }

    /// The commitments, still compressed.
    pub fn commitments(&self) -> &[u8] {
        &self.bytes[..self.bytes.len() - SIGNATURE_BYTES]
    }

    /// What the signature covers.
    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }

    /// The manifest as it is sent and stored.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The *binding* that this generation's pieces carry on one link: a short hash of the manifest,
    /// keyed with the link's secret.
    ///
    /// A piece may be verified only against the very manifest that its sender meant. A full digest
    /// has no room in a piece, and a producer could sign two manifests whose digests begin alike.
    /// The producer cannot aim at a collision under a key that only the link's two ends know.
    pub fn binding(&self, link_key: &[u8; 32]) -> Binding {
        let hash = blake3::keyed_hash(link_key, &self.digest);
        std::array::from_fn(|i| hash.as_bytes()[i])
    }
}

fn digest(header: &SignedHeader, generation: usize, commitments: &[u8]) -> [u8; 32] {
    blake3::Hasher::new()
        .update(b"rhizome 1 manifest")
        .update(header.digest())
        .update(&(generation as u16).to_be_bytes())
        .update(commitments)
        .finalize()
        .into()
}
