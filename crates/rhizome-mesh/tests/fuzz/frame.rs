//! The parsers of frames, and of the headers and manifests inside them.

use std::time::Duration;

use bytes::Bytes;
use curve25519_dalek::ristretto::CompressedRistretto;
use rhizome_codec::Geometry;
use rhizome_mesh::backend::Shape;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Backend, Header, Height, Identity, Manifest, Ristretto, SignedHeader};

/// Whatever parses means the same when it is written and read again, and no signature holds.
pub fn check(input: &[u8]) {
    let Ok(frame) = Frame::parse(input) else { return };
    let written = frame.to_vec();
    match (&frame, Frame::parse(&written).expect("what is written parses")) {
        // The oldest heights are left out if they do not fit.
        (Frame::Inventory(all), Frame::Inventory(kept)) => {
            assert!(all.heights.starts_with(&kept.heights))
        }
        (frame, again) => assert_eq!(*frame, again),
    }

    match frame {
        Frame::Header { header: bytes, .. } => {
            let Ok(header) = SignedHeader::parse(bytes) else { return };
            assert!(header.as_bytes() == bytes && !header.is_signed::<Ristretto>());
            let again = header.fields().clone().sign::<Ristretto>(&Identity::from_secret([1; 32]));
            assert_eq!(again.digest(), header.digest(), "a header has one encoding");
        }
        Frame::Manifest { generation, manifest, .. } => {
            let header = any_header();
            let bytes = Bytes::copy_from_slice(manifest);
            let Some(manifest) = Manifest::parse(&header, generation.into(), bytes) else { return };
            assert!(!manifest.is_signed::<Ristretto>(&header));
            // The codec's own decoder of points must accept just what dalek does.
            let (points, rest) = manifest.commitments().as_chunks();
            let is_point = |bytes: &[u8; 32]| CompressedRistretto(*bytes).decompress().is_some();
            let sound =
                rest.is_empty() && (1..=32).contains(&points.len()) && points.iter().all(is_point);
            let shape = Shape { pieces: points.len(), width: 1, bytes: 1 };
            assert_eq!(Ristretto::commitments(manifest.commitments(), shape).is_some(), sound);
        }
        _ => {}
    }
}

fn any_header() -> SignedHeader {
    let identity = Identity::from_secret([1; 32]);
    let header = Header {
        network: [0; 32],
        producer: identity.key(),
        height: Height(1),
        previous: Height::ZERO,
        geometry: Geometry::new(1, 1).expect("the smallest block"),
        pace: Duration::ZERO,
        generators: [0; 32],
        hash: [0; 32].into(),
        hub: None,
        note: Default::default(),
    };
    header.sign::<Ristretto>(&identity)
}
