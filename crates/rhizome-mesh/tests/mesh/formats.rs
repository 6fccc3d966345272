//! Which format and width a producer takes, and what a node does with each.

use std::time::Duration;

use rhizome_codec::{Format, Geometry};
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{BlockHash, Header, Height, PublishError, Ristretto, SignedHeader};

use crate::identity;
use crate::streams::net::{FAR, NODES, Net, OTHER, PRODUCER, Setup, USUAL, block};

const COMPACT: Setup = Setup { format: Some(Format::Compact), loss: 0.2, ..USUAL };
const LEN: usize = 300_000;

fn spread(net: &mut Net, producer: usize, height: u64) -> Geometry {
    let (height, bytes) = (Height(height), block(height, LEN));
    (0..NODES).for_each(|node| net.call(node, |mesh, now| mesh.set_position(now, height)));
    net.run(1000);
    net.publish(producer, height, &bytes);
    net.expect_everywhere(height, &bytes, 3000);
    net.hosts[FAR].delivered[&height].header.fields().geometry
}

fn fragments(net: &Net) -> u64 {
    let peers = net.meshes.iter().flat_map(|mesh| mesh.peers());
    peers.map(|peer| peer.fragmented_out).sum()
}

#[test]
fn compact_pieces_fill_each_mtu_and_need_no_fragments() {
    for (mtu, width) in [(1280, 38), (1500, 45), (9000, 280)] {
        let net = &mut Net::with(Setup { mtu, ..COMPACT });
        let geometry = spread(net, PRODUCER, 1);
        assert_eq!((geometry.format(), geometry.width()), (Format::Compact, width));
        assert_eq!(fragments(net), 0, "{mtu}");
    }
}

#[test]
fn pieces_are_as_wide_at_any_height() {
    let net = &mut Net::with(COMPACT);
    for height in [(1 << 20) - 1, 1 << 20, (1 << 20) + 1, (1 << 32) - 1, 1 << 32, 1 << 62] {
        assert_eq!(spread(net, PRODUCER, height).width(), 45, "{height}");
    }
    assert_eq!(fragments(net), 0);
}

#[test]
fn a_producer_whose_entry_has_fewer_generators_uses_those() {
    let net = &mut Net::with(Setup { generators: 42, ..COMPACT });
    let geometry = spread(net, PRODUCER, 1);
    assert_eq!((geometry.format(), geometry.width()), (Format::Compact, 42));
}

#[test]
fn a_producer_fits_its_pieces_to_its_own_paths_but_not_below_the_first_formats() {
    for (far_datagram_len, width) in [(1440 - 28, 43), (1280 - 28, 42)] {
        let net = &mut Net::with(Setup { far_datagram_len, loss: 0.0, ..COMPACT });
        net.run(10_000);
        assert_eq!(spread(net, OTHER, 1).width(), width);
        assert_eq!(spread(net, PRODUCER, 2).width(), 45, "it has no link to the narrow node");
    }
}

#[test]
fn a_stream_keeps_its_width_when_a_path_widens() {
    let net = &mut Net::with(Setup { far_datagram_len: 1440 - 28, loss: 0.0, ..COMPACT });
    net.run(10_000);
    let bytes = block(1, 4 * LEN);
    let id = net.begin(OTHER, Height(1), &bytes[..2 * LEN]);
    net.setup.far_datagram_len = usize::MAX;
    while net.meshes[OTHER].peers().iter().any(|peer| peer.mtu < 1500) {
        net.run(10);
    }
    net.build(OTHER, id, &bytes[2 * LEN..]);
    net.publish(OTHER, Height(1), &bytes);
    net.expect_everywhere(Height(1), &bytes, 10_000);
    let header = net.hosts[FAR].delivered[&Height(1)].header.fields();
    assert_eq!((header.stream.is_some(), header.geometry.width()), (true, 43));
}

#[test]
fn blocks_of_both_formats_are_served_from_the_disk_to_a_node_that_has_lost_them() {
    let net = &mut Net::with(Setup { format: Some(Format::Dense), ..COMPACT });
    assert_eq!(spread(net, PRODUCER, 1).format(), Format::Dense);
    net.setup.format = Some(Format::Compact);
    net.restart(PRODUCER);
    net.run(5000);
    assert_eq!(spread(net, PRODUCER, 2).format(), Format::Compact);
    net.hosts[FAR].delivered.clear();
    (0..NODES).for_each(|node| net.restart(node));
    (1..=2).for_each(|height| net.expect_everywhere(Height(height), &block(height, LEN), 20_000));
}

#[test]
fn a_producer_switches_at_the_height_and_a_signed_block_keeps_its_header() {
    let net = &mut Net::with(COMPACT);
    net.meshes[PRODUCER].set_format(Format::Dense, Height(2), false).unwrap();
    assert_eq!(
        [1, 2].map(|at| spread(net, PRODUCER, at).format()),
        [Format::Compact, Format::Dense]
    );

    let signed = net.meshes[PRODUCER].header(Height(2)).cloned();
    net.meshes[PRODUCER].set_format(Format::Compact, Height(1), false).unwrap();
    let again = net.call(PRODUCER, |mesh, now| mesh.publish(now, Height(2), block(2, LEN)));
    assert_eq!(again, Err(PublishError::Taken { hash: BlockHash::of(&block(2, LEN)) }));
    assert_eq!(net.meshes[PRODUCER].header(Height(2)), signed.as_ref());
    assert_eq!(spread(net, PRODUCER, 3).format(), Format::Compact);
}

#[test]
fn a_stream_ends_in_the_format_in_which_it_has_begun() {
    let (net, bytes) = (&mut Net::with(COMPACT), block(1, 4 * LEN));
    let id = net.begin(PRODUCER, Height(1), &bytes[..2 * LEN]);
    net.run(500);
    net.meshes[PRODUCER].set_format(Format::Dense, Height(1), false).unwrap();
    net.build(PRODUCER, id, &bytes[2 * LEN..]);
    net.publish(PRODUCER, Height(1), &bytes);
    net.expect_everywhere(Height(1), &bytes, 10_000);
    let header = net.hosts[FAR].delivered[&Height(1)].header.fields();
    assert_eq!((header.stream.is_some(), header.geometry.format()), (true, Format::Compact));
    assert_eq!(spread(net, PRODUCER, 2).format(), Format::Dense);
}

fn usual_header(net: &mut Net) -> Header {
    spread(net, OTHER, 1);
    Header { height: Height(2), ..net.hosts[FAR].delivered[&Height(1)].header.fields().clone() }
}

#[test]
fn a_header_whose_width_its_format_may_not_have_is_foreign() {
    let net = &mut Net::with(COMPACT);
    let (usual, generators) =
        (usual_header(net), &net.roster.member(net.roster.producers()[OTHER]).generators);
    let fits = |format, width| {
        let geometry = Geometry::new(LEN, width).unwrap().in_format(format);
        let generators = Header::name_generators(width, generators);
        Header { geometry, generators, ..usual.clone() }.fits(&net.roster)
    };
    assert_eq!(
        [41, 42, 45, 46].map(|width| fits(Format::Compact, width)),
        [false, true, true, false]
    );
    assert_eq!([41, 42, 45].map(|width| fits(Format::Dense, width)), [false, true, false]);
}

#[test]
fn a_header_of_an_unknown_format_is_declined_and_counts_against_nobody() {
    let net = &mut Net::with(Setup { loss: 0.0, ..COMPACT });
    let known = usual_header(net).sign::<Ristretto>(&identity(OTHER));
    let from = net.roster.find(&identity(OTHER).key()).unwrap();
    let send = |net: &mut Net, header: &[u8]| {
        assert!(SignedHeader::parse_any(header).is_err());
        let frame = Frame::Header { age: Some(Duration::ZERO), header }.to_vec();
        (0..30).for_each(|_| net.call(FAR, |mesh, now| mesh.handle_payload(now, from, 0, &frame)));
        let answers = std::iter::from_fn(|| net.call(FAR, |mesh, now| mesh.poll_outgoing(now)));
        let declines = |frame: &[u8]| matches!(Frame::parse(frame), Ok(Frame::Feedback(it)) if it.is_cancellation() && it.height == Height(2));
        let declined =
            answers.filter(|answer| answer.peer == from && declines(&answer.frames)).count();
        net.run(200);
        declined
    };
    let mut later = known.as_bytes().to_vec();
    later[84] |= 0x0e;
    assert!(send(net, &later) > 0);
    assert_eq!(net.meshes[FAR].counters().headers_of_unknown_formats, 30);
    assert_eq!(net.meshes[FAR].counters().expelled, 0);

    assert_eq!(send(net, &known.as_bytes()[..200]), 0);
    assert_eq!(net.meshes[FAR].counters().expelled, 1, "a header that is cut short does count");
}
