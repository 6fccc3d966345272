//! What a producer signs about one generation: its commitments, bound to the header.
//!
//! The manifests of a *group* of generations share one signature, over a Merkle root. Each carries that signature
//! and its own path, so none waits for another datagram:
//!
//! ```text
//! position in the group 1 | the group's length 1 | commitments | signature 64 | path
//! ```
//!
//! Under a header [without groups](SignedHeader::has_groups) a manifest is its commitments and their own signature.

mod tree;

use std::ops::Range;

use bytes::Bytes;
use rhizome_codec::Geometry;
use rhizome_overlay::{Identity, Signatures};

use self::tree::{Group, Tree};
use crate::header::{SignedHeader, Stream};
use crate::wire::Binding;

const SIGNATURE_BYTES: usize = 64;
/// The bytes that place a manifest in its group.
const PLACE_BYTES: usize = 2;

/// One generation's commitments with their signature, which may not have been verified yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    bytes: Bytes,
    /// Where the commitments lie in `bytes`. The signature follows them.
    commitments: Range<usize>,
    digest: [u8; 32],
    group: Range<usize>,
    /// What the signature covers.
    signed: [u8; 32],
}

/// A signature and what it covers. All manifests of one group have the same seal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    /// The group's generations.
    pub generations: Range<usize>,
    signed: [u8; 32],
    signature: [u8; SIGNATURE_BYTES],
}

impl Manifest {
    /// The most manifests in a group. A longer path would not fit the smallest datagram.
    pub const MAX_GROUP: usize = 32;
    /// The length of a group that the uplink waits for. Sending it takes longer than committing to a full one.
    pub const URGENT_GROUP: usize = 8;

    /// The group in which a producer signs a source generation. It depends on the geometry alone, because parity
    /// covers the signatures, and a block that is sent again must get the same parity.
    pub fn source_group(geometry: Geometry, source: usize) -> Range<usize> {
        let (start, len) = match source.checked_sub(Self::URGENT_GROUP) {
            _ if geometry == geometry.streamed() => {
                (source - source % Stream::GROUP, Stream::GROUP)
            }
            Some(beyond) => (source - beyond % Self::MAX_GROUP, Self::MAX_GROUP),
            None => (0, Self::URGENT_GROUP),
        };
        start..geometry.sources().min(start + len)
    }

    /// Signs a generation's commitments as a group of one.
    pub fn sign<S: Signatures>(
        identity: &Identity,
        header: &SignedHeader,
        generation: usize,
        commitments: Vec<u8>,
    ) -> Manifest {
        let sign = |digest: &_| S::sign(identity.signing_key(), digest);
        Self::sign_group(header, generation, &[commitments], sign).remove(0)
    }

    /// Signs the commitments of the generations from `first` on. `sign` signs a digest with the producer's key.
    ///
    /// # Panics
    ///
    /// If there are more than [`MAX_GROUP`](Self::MAX_GROUP).
    pub fn sign_group(
        header: &SignedHeader,
        first: usize,
        commitments: &[Vec<u8>],
        sign: impl Fn(&[u8; 32]) -> [u8; SIGNATURE_BYTES],
    ) -> Vec<Manifest> {
        assert!(commitments.len() <= Self::MAX_GROUP);
        let digests: Vec<_> = (commitments.iter().zip(first..))
            .map(|(commitments, generation)| digest(header, generation, commitments))
            .collect();
        let members = commitments.iter().zip(&digests).enumerate();
        if !header.has_groups() {
            let alone = members.map(|(position, (commitments, &digest))| Manifest {
                bytes: [&commitments[..], &sign(&digest)].concat().into(),
                commitments: 0..commitments.len(),
                digest,
                group: first + position..first + position + 1,
                signed: digest,
            });
            return alone.collect();
        }
        let group = Group { header, generations: first..first + digests.len() };
        let tree = Tree::new(&group, &digests);
        let signed = group.digest(tree.root());
        let signature = sign(&signed);
        let grouped = members.map(|(position, (commitments, &digest))| {
            let place = [position as u8, digests.len() as u8];
            Manifest {
                bytes: [&place[..], commitments, &signature, &tree.path(position)].concat().into(),
                commitments: PLACE_BYTES..PLACE_BYTES + commitments.len(),
                digest,
                group: group.generations.clone(),
                signed,
            }
        });
        grouped.collect()
    }

    /// Reads a manifest without verifying its signature.
    pub fn parse(header: &SignedHeader, generation: usize, bytes: Bytes) -> Option<Manifest> {
        let (group, start) = parse_place(header, generation, &bytes)?;
        let path_at = bytes.len().checked_sub(tree::path_bytes(group.len()))?;
        let commitments = start..path_at.checked_sub(SIGNATURE_BYTES)?;
        let digest = digest(header, generation, bytes.get(commitments.clone())?);
        let signed = if header.has_groups() {
            let position = generation - group.start;
            let group = Group { header, generations: group.clone() };
            group.digest(group.climb(position, tree::leaf(&digest), &bytes[path_at..]))
        } else {
            digest
        };
        Some(Manifest { bytes, commitments, digest, group, signed })
    }

    /// What parity carries of the manifest: all but the path, for which it has no room.
    pub fn note(&self) -> Bytes {
        self.bytes.slice(..self.commitments.end + SIGNATURE_BYTES)
    }

    /// The [digest](Self::digest) of the manifest that a [note](Self::note) is of.
    pub fn digest_of_note(
        header: &SignedHeader,
        generation: usize,
        note: &[u8],
    ) -> Option<[u8; 32]> {
        let (_, start) = parse_place(header, generation, note)?;
        let commitments = note.get(start..note.len().checked_sub(SIGNATURE_BYTES)?)?;
        Some(digest(header, generation, commitments))
    }

    /// Makes a [note](Self::note) whole again, given the digests of all the sources' manifests. The signature
    /// is not verified.
    pub fn from_note(
        header: &SignedHeader,
        generation: usize,
        note: &[u8],
        digests: &[[u8; 32]],
    ) -> Option<Manifest> {
        let (generations, _) = parse_place(header, generation, note)?;
        let (position, digests) =
            (generation - generations.start, digests.get(generations.clone())?);
        let path = Tree::new(&Group { header, generations }, digests).path(position);
        Manifest::parse(header, generation, [note, &path].concat().into())
    }

    /// Whether the header's producer signed the manifest.
    pub fn is_signed<S: Signatures>(&self, header: &SignedHeader) -> bool {
        S::is_signed(&header.fields().producer, &self.signed, &self.seal().signature)
    }

    /// All that [`is_signed`](Self::is_signed) depends on.
    pub fn seal(&self) -> Seal {
        let signature = std::array::from_fn(|i| self.bytes[self.commitments.end + i]);
        Seal { generations: self.group.clone(), signed: self.signed, signature }
    }

    /// The commitments, still compressed.
    pub fn commitments(&self) -> &[u8] {
        &self.bytes[self.commitments.clone()]
    }

    /// Whether another manifest of this generation begins with the same commitments, in whatever group.
    pub fn is_repeated_by(&self, other: &[u8]) -> bool {
        other.get(self.commitments.clone()) == Some(self.commitments())
    }

    /// The hash of the header, the generation and the commitments. It is the same in any group.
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

/// The group that a manifest or its note claims, and where the commitments begin.
fn parse_place(
    header: &SignedHeader,
    generation: usize,
    bytes: &[u8],
) -> Option<(Range<usize>, usize)> {
    if !header.has_groups() {
        return Some((generation..generation + 1, 0));
    }
    let [position, len] = bytes.first_chunk::<PLACE_BYTES>()?.map(usize::from);
    let first = generation.checked_sub(position)?;
    (position < len && len <= Manifest::MAX_GROUP).then_some((first..first + len, PLACE_BYTES))
}

fn digest(header: &SignedHeader, generation: usize, commitments: &[u8]) -> [u8; 32] {
    blake3::Hasher::new()
        .update(b"rhizome 1 manifest")
        .update(header.anchor())
        .update(&(generation as u16).to_be_bytes())
        .update(commitments)
        .finalize()
        .into()
}
