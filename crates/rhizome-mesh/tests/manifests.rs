//! Manifests that share a signature, and those of stored blocks that do not.
#![cfg(test)]

use std::cell::Cell;

use bytes::Bytes;
use rhizome_codec::Geometry;
use rhizome_mesh::backend::Signatures;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Identity, Manifest, Ristretto, SignedHeader};

/// A header of 0.3.0, and its manifest of generation 3, from that release's test vectors.
const OLD_HEADER: &str = "\
    0202020202020202020202020202020202020202020202020202020202020202e25796ac1afb73b4119ad9ab2c\
    d14942146d3ad3668ec7ce27c0bf701bb7a4310000000000000007000000000000000500800000002a0f0000076c0303\
    030303030303030303030303030303030303030303030303030303030303040404040404040404040404040404040404\
    040404040404040404040404040400003e23083c7cf4a13deabab505a316771c714ab027c28d71d6a65106c1a656948e\
    0ae5cddeb0b8d65febd989496b19b2701a9546e5e9ca7bb110cff74cb8bae200";
const OLD_MANIFEST: &str = "\
    000000000000000000000000000000000000000000000000000000000000000009\
    901e9eadc7e3a7d625b588bbf7f5c3096557af67b075b44979930a4e6efcbde7d4a2be5c311cd8440eb2030133702623\
    29bd36ecfe0c4b38557274ca3a1901";

fn producer() -> Identity {
    Identity::from_secret([1; 32])
}

fn old_header() -> SignedHeader {
    SignedHeader::parse(&hex::decode(OLD_HEADER).unwrap()).unwrap()
}

fn header() -> SignedHeader {
    old_header().fields().clone().sign::<Ristretto>(&producer())
}

/// The manifests of `len` generations from the third on, and how many signatures they took.
fn group(header: &SignedHeader, len: u8, commitment_bytes: usize) -> (Vec<Manifest>, usize) {
    let commitments: Vec<_> = (0..len).map(|position| vec![position; commitment_bytes]).collect();
    let (producer, signatures) = (producer(), Cell::new(0));
    let sign = |digest: &_| {
        signatures.set(signatures.get() + 1);
        Ristretto::sign(producer.signing_key(), digest)
    };
    (Manifest::sign_group(header, 3, &commitments, sign), signatures.get())
}

fn holds(header: &SignedHeader, generation: usize, bytes: &[u8]) -> bool {
    Manifest::parse(header, generation, Bytes::copy_from_slice(bytes))
        .is_some_and(|manifest| manifest.is_signed::<Ristretto>(header))
}

#[test]
fn a_group_of_any_length_has_one_signature_and_each_manifest_holds_alone() {
    let header = header();
    for len in 1..=32 {
        let (manifests, signatures) = group(&header, len, 32);
        assert_eq!(signatures, 1);
        for (manifest, generation) in manifests.iter().zip(3..) {
            let parsed = Manifest::parse(&header, generation, manifest.bytes().clone());
            assert_eq!(parsed.as_ref(), Some(manifest));
            assert!(manifest.is_signed::<Ristretto>(&header));
            assert_eq!(manifest.seal(), manifests[0].seal());
        }
    }
}

#[test]
fn no_bit_or_length_of_a_manifest_can_be_changed() {
    let header = header();
    // The last of five has leaves of zeros in its path.
    let bytes = group(&header, 5, 32).0[4].bytes().to_vec();
    assert!(holds(&header, 7, &bytes));
    for bit in 0..bytes.len() * 8 {
        let mut forged = bytes.clone();
        forged[bit / 8] ^= 1 << (bit % 8);
        assert!(!holds(&header, 7, &forged), "bit {bit}");
    }
    for len in (0..bytes.len() + 40).filter(|&len| len != bytes.len()) {
        let mut forged = bytes.clone();
        forged.resize(len, 0);
        assert!(!holds(&header, 7, &forged), "{len} bytes");
    }
}

#[test]
fn a_manifest_cannot_be_moved_to_another_generation_whatever_place_it_claims() {
    let header = header();
    let mut bytes = group(&header, 5, 32).0[1].bytes().to_vec();
    for (generation, position) in (0..12).flat_map(|at| (0..8).map(move |position| (at, position)))
    {
        bytes[0] = position;
        assert_eq!(holds(&header, generation, &bytes), (generation, position) == (4, 1));
    }
}

#[test]
fn a_note_gives_its_manifest_back_only_among_the_manifests_that_were_signed_with_it() {
    for header in [header(), old_header()] {
        let (manifests, _) = group(&header, 5, 32);
        let mut digests = vec![[0; 32]; 3];
        digests.extend(manifests.iter().map(Manifest::digest));
        let note = manifests[1].note();
        assert_eq!(Manifest::digest_of_note(&header, 4, &note), Some(digests[4]));
        assert_eq!(Manifest::from_note(&header, 4, &note, &digests).as_ref(), Some(&manifests[1]));
        let is_alone = !header.has_groups();
        assert_eq!(Manifest::from_note(&header, 4, &note, &digests[..7]).is_some(), is_alone);
        digests[7][0] ^= 1;
        let among_others = Manifest::from_note(&header, 4, &note, &digests).unwrap();
        assert_eq!(among_others.is_signed::<Ristretto>(&header), is_alone);
    }
}

#[test]
fn the_longest_manifest_fits_the_smallest_datagram() {
    let header = header();
    let (manifests, _) = group(&header, Manifest::MAX_GROUP as u8, 32 * 32);
    let (height, tag, manifest) = (header.height(), header.tag(), manifests[0].bytes());
    let frame = Frame::Manifest { height, tag, generation: 3, manifest }.to_vec();
    assert!(frame.len() + rhizome_link::BULK_OVERHEAD + 48 <= 1280);
}

#[test]
fn the_groups_of_the_sources_begin_small_and_never_reach_into_the_parity() {
    let geometry = Geometry::new(3 << 20, 42).unwrap().with_parity(8).unwrap();
    let mut groups = Vec::new();
    for source in 0..geometry.sources() {
        groups.push(Manifest::source_group(geometry, source));
        assert!(groups[source].contains(&source));
    }
    groups.dedup();
    assert_eq!(groups, [0..8, 8..40, 40..72, 72..77]);
}

#[test]
fn a_block_with_the_old_header_is_read_and_signed_again_as_it_was() {
    let (old, stored) = (old_header(), hex::decode(OLD_MANIFEST).unwrap());
    assert!(old.is_signed::<Ristretto>() && holds(&old, 3, &stored));
    let (again, signatures) = group(&old, 2, 32);
    assert!(*again[0].bytes() == stored && holds(&old, 4, again[1].bytes()) && signatures == 2);
    assert!(!holds(&header(), 3, &stored));
}

#[test]
fn a_header_that_is_not_of_a_whole_block_is_malformed() {
    for flag in [0x40, 0x20, 0x10] {
        let mut bytes = header().as_bytes().to_vec();
        bytes[84] |= flag;
        assert!(SignedHeader::parse(&bytes).is_err());
    }
}
