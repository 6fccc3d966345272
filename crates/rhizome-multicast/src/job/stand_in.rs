//! A block whose own header can no longer travel, under one that a key of no member signs.
//!
//! Whoever asks by hash takes a block under any header, and checks its bytes against that hash. No node lists or delivers
//! it, since no roster admits the header.

use std::time::Duration;

use bytes::Bytes;
use rhizome_codec::Geometry;
use rhizome_overlay::{Identity, Roster};
use rhizome_wire::header::Header;
use rhizome_wire::manifest::Manifest;
use rhizome_wire::names::BlockName;

use crate::backend::{Backend, Ristretto, Shape};
use crate::block::Block;

impl Block {
    /// Signs the bytes of a block anew, with the key of a `stand_in`. This takes about as long as publishing them.
    pub fn signed_by(
        stand_in: &Identity,
        name: BlockName,
        bytes: Bytes,
        roster: &Roster,
    ) -> Option<Block> {
        let geometry = Geometry::new(bytes.len(), roster.width()).ok()?;
        let trapdoor = Ristretto::trapdoor(&stand_in.trapdoor_seed(), roster.width());
        let generators = Bytes::from(trapdoor.generators().to_bytes());
        let header = Header {
            network: roster.network_id(),
            producer: stand_in.key(),
            signer: None,
            height: name.height,
            previous: name.height.below(),
            geometry,
            pace: Duration::ZERO,
            generators: Header::name_generators(roster.width(), &generators),
            hash: name.hash,
            hub: None,
            note: Bytes::new(),
            stream: None,
        }
        .sign::<Ristretto>(stand_in);
        let manifest = |generation| {
            let chunk = Ristretto::chunk(&bytes, geometry, generation);
            let commitments = Ristretto::commit(&trapdoor, &chunk, Shape::of(geometry, generation));
            Manifest::sign::<Ristretto>(stand_in, &header, generation, commitments).bytes().clone()
        };
        let manifests = (0..geometry.sources()).map(manifest).collect();
        Some(Block { header, manifests, generators, chunks: vec![bytes] })
    }
}

#[cfg(test)]
mod tests {
    use rhizome_wire::names::{BlockHash, Height};

    use super::*;
    use crate::fixtures::{ME, config};

    #[test]
    fn a_large_block_under_a_stand_ins_header_is_sound_and_fits_no_roster() {
        let (roster, bytes) =
            (config(ME).roster, Bytes::from_iter((0..=250).cycle().take(600_000)));
        let name = BlockName { height: Height(3), hash: BlockHash::of(&bytes) };
        let stand_in = Identity::from_secret([0xee; 32]);
        let block = Block::signed_by(&stand_in, name, bytes, &roster).unwrap();
        assert!(block.is_sound(&roster, [1; 32]) && !block.header.fields().fits(&roster));
    }
}
