//! What a node takes from a neighbour when its host asks for a block by hash.

use bytes::Bytes;
use rhizome_lab::sim::Hollow;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Header, Identity, SignedHeader};

use crate::findings::push;
use crate::world::{HONEST, IDENTITIES, ROSTER, World, draft};

/// Node 1 asks for a block, and a hostile neighbour offers and sends it under this header. Returns
/// whether the host is given the block.
fn is_fetched(header: SignedHeader, bytes: Bytes) -> bool {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    world.guilty[0] = !header.is_signed::<Hollow>();
    world.nodes[1].mesh.fetch(world.now, header.name());
    world.run(10);
    world.send(0, 1, &Frame::Offer { hops: 0, header: header.as_bytes() }.to_vec());
    world.run(10);
    push(&mut world, 1, &(header, bytes));
    world.run(5100);
    world.nodes[1].mesh.poll_fetched().expect("an answer within 5 s").block.is_some()
}

#[test]
fn an_offered_block_is_refused_unless_its_producer_signed_the_header() {
    let (header, bytes) = draft::<Hollow>(HONEST, 1, 1000);
    let signed_by = |signer: &Identity| header.clone().sign::<Hollow>(signer);
    assert!(is_fetched(signed_by(&IDENTITIES[HONEST]), bytes.clone()));
    assert!(!is_fetched(signed_by(&IDENTITIES[HONEST + 1]), bytes));
}

#[test]
fn an_offered_block_is_refused_unless_its_header_fits_the_roster() {
    let (header, bytes) = draft::<Hollow>(HONEST, 1, 1000);
    let of_another_network = Header { network: [9; 32], ..header };
    assert!(!is_fetched(of_another_network.sign::<Hollow>(&IDENTITIES[HONEST]), bytes));

    let (too_large, bytes) = draft::<Hollow>(HONEST, 1, ROSTER.max_block_size() + 1);
    assert!(!is_fetched(too_large.sign::<Hollow>(&IDENTITIES[HONEST]), bytes));
}
