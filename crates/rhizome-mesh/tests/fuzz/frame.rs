//! The parsers of frames, and of the headers, manifests and reports inside them.

use std::time::Duration;

use bytes::Bytes;
use curve25519_dalek::ristretto::CompressedRistretto;
use rhizome_codec::{Format, Geometry};
use rhizome_mesh::backend::Shape;
use rhizome_mesh::wire::{AgedReport, Frame, Mark, frames_in};
use rhizome_mesh::{
    Backend, Header, Height, Identity, Manifest, Ristretto, SignedHeader, SignedReport,
};

/// Whatever parses means the same when it is written and read again, and no signature holds.
pub fn check(input: &[u8]) {
    frames_in(input).for_each(check_frame);
}

fn check_frame(input: &[u8]) {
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
            let again = if header.has_groups() { again } else { without_groups(&again) };
            assert_eq!(again.digest(), header.digest(), "a header has one encoding");
        }
        Frame::Manifest { generation, manifest, .. } => {
            let [dense, compact] = [Format::Dense, Format::Compact].map(any_header);
            for header in [without_groups(&dense), dense, compact] {
                check_manifest(&header, generation.into(), manifest);
            }
        }
        Frame::Piece(head, body) if head.is_short => {
            let newest = Height(body.first_chunk().copied().map_or(0, u64::from_be_bytes));
            let mark = Mark::of(head.height);
            assert!(head.may_be_at(mark.near(newest)));
            let later = mark.first_from(newest);
            assert!(later.is_none_or(|height| height >= newest && head.may_be_at(height)));
        }
        Frame::Reports(reports) => {
            for AgedReport { report, .. } in reports {
                let (fields, identity) = (report.fields(), Identity::from_secret([1; 32]));
                assert!(report.as_bytes().len() <= SignedReport::MAX_LEN);
                assert!(!report.is_signed::<Ristretto>(&[0; 32]));
                assert!(fields.release.bytes().all(|byte| byte.is_ascii_graphic()));
                let again = fields.sign::<Ristretto>(&identity, &[0; 32]).expect("a plain release");
                assert_eq!(again.fields(), fields);
            }
        }
        _ => {}
    }
}

/// Reads the bytes as a note that parity has restored, and as a manifest.
fn check_manifest(header: &SignedHeader, generation: usize, bytes: &[u8]) {
    if let Some(restored) = Manifest::from_note(header, generation, bytes, &[[7; 32]; 64]) {
        assert!(restored.note() == bytes && !restored.is_signed::<Ristretto>(header));
        assert_eq!(Manifest::digest_of_note(header, generation, bytes), Some(*restored.digest()));
    }
    let bytes = Bytes::copy_from_slice(bytes);
    let Some(manifest) = Manifest::parse(header, generation, bytes) else { return };
    assert!(!manifest.is_signed::<Ristretto>(header));
    // The codec's own decoder of points must accept just what dalek does.
    let (points, rest) = manifest.commitments().as_chunks();
    let is_point = |bytes: &[u8; 32]| CompressedRistretto(*bytes).decompress().is_some();
    let sound = rest.is_empty() && (1..=32).contains(&points.len()) && points.iter().all(is_point);
    let shape = Shape { format: Format::Dense, pieces: points.len(), width: 1, bytes: 1 };
    assert_eq!(Ristretto::commitments(manifest.commitments(), shape).is_some(), sound);
}

/// The header as disk format 7 has it, with a signature that no longer holds.
fn without_groups(header: &SignedHeader) -> SignedHeader {
    let mut bytes = header.as_bytes().to_vec();
    bytes[84] &= 0x7f;
    SignedHeader::parse(&bytes).expect("the flag may be clear")
}

fn any_header(format: Format) -> SignedHeader {
    let identity = Identity::from_secret([1; 32]);
    let header = Header {
        network: [0; 32],
        producer: identity.key(),
        height: Height(1),
        previous: Height::ZERO,
        geometry: Geometry::new(1, 1).expect("the smallest block").in_format(format),
        pace: Duration::ZERO,
        generators: [0; 32],
        hash: [0; 32].into(),
        hub: None,
        stream: None,
        signer: None,
        note: Default::default(),
    };
    header.sign::<Ristretto>(&identity)
}
