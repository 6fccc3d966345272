//! Pins the bytes of every frame. `docs/protocol.md` quotes them; a change here is a new version.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rhizome_codec::{Format, Geometry, Share, make_parity};
use rhizome_mesh::backend::Signatures;
use rhizome_mesh::wire::{
    Advert, Advertised, AgedReport, Backlist, Bulletin, BulletinRequest, Bundle, Canvass, Contact,
    Contacts, EPOCH_PAGE, Feedback, Flood, Frame, Inventory, Lane, Mark, Name, NameTopic, Names,
    NamesRequest, Phase, PieceHead, Poll, PollAnswer, Post, Query, RankReport, ReportList,
    ReportRequest, STRIPES, SignedName, Tallies, Tally, Voucher, Vouchers,
};
use rhizome_mesh::{
    DeliveryTimes, Header, Height, Identity, Manifest, MemberReport, Ristretto, SignedHeader,
    SignedReport,
};

const PROTOCOL: &str = include_str!("../../../docs/protocol.md");
const TOPIC: NameTopic = NameTopic { office: [6; 16], height: Height(7) };
const SIGNED_NAME: SignedName =
    SignedName { seat: 3, hash: rhizome_mesh::BlockHash([4; 32]), signature: [5; 64] };

fn producer() -> Identity {
    Identity::from_secret([1; 32])
}

fn geometry(len: usize, spares: usize) -> Geometry {
    Geometry::new(len, 42).and_then(|it| it.with_parity(spares)).expect("a valid geometry")
}

fn header() -> SignedHeader {
    let header = Header {
        network: [2; 32],
        producer: producer().key(),
        height: Height(7),
        previous: Height(5),
        geometry: geometry(8 << 20, 15),
        pace: Duration::from_micros(1900),
        generators: [3; 32],
        hash: [4; 32].into(),
        hub: None,
        stream: None,
        signer: None,
        note: Default::default(),
    };
    header.sign::<Ristretto>(&producer())
}

fn streamed(len: usize, spares: usize, is_open: bool) -> SignedHeader {
    let stream = Some(rhizome_mesh::Stream { nonce: [6; 8], is_open });
    let geometry = geometry(len, spares).streamed();
    Header { geometry, stream, ..header().fields().clone() }.sign::<Ristretto>(&producer())
}

const STREAM_GROUP: usize = 8 * 31 * 1323;

#[test]
fn a_streams_headers_are_as_the_document_says() {
    let (segment, last) = (streamed(STREAM_GROUP, 0, true), streamed(8 << 20, 15, false));
    let shared = [&[2; 32][..], &producer().key().0, &7u64.to_be_bytes(), &[3; 32], &[6; 8]];
    let anchor = blake3::derive_key("rhizome 1 stream", &shared.concat());
    for (header, flags) in [(&segment, 0xe0), (&last, 0xa0)] {
        let bytes = header.as_bytes();
        assert_eq!(
            (&bytes[84..86], &bytes[157..165], bytes.len()),
            (&[flags, 42][..], &[6; 8][..], 229)
        );
        assert_eq!(
            (SignedHeader::parse_any(bytes).ok().as_ref(), header.anchor()),
            (Some(header), &anchor)
        );
    }
    assert!(anchor.starts_with(&segment.tag()) && last.digest().starts_with(&last.tag()));
    assert!(last.continues(&segment) && !segment.continues(&last) && !segment.continues(&segment));
}

/// Four coefficients take three bytes in either format, so a piece of one would parse in the other, and fail its check.
#[test]
fn one_stream_in_two_formats_has_two_anchors_so_no_piece_is_bound_to_both() {
    let dense = streamed(5000, 0, false);
    let geometry = dense.fields().geometry.in_format(Format::Compact);
    let compact = Header { geometry, ..dense.fields().clone() }.sign::<Ristretto>(&producer());
    let [ours, theirs] = [&dense, &compact].map(|header| {
        Manifest::sign::<Ristretto>(&producer(), header, 0, vec![0; 4 * 32]).binding(&[5; 32])
    });
    assert!(dense.anchor() != compact.anchor() && ours != theirs);
}

#[test]
fn a_segment_is_no_block_and_must_be_able_to_grow() {
    assert!(SignedHeader::parse(streamed(STREAM_GROUP, 0, true).as_bytes()).is_err());
    for (len, spares) in [(STREAM_GROUP + 1, 0), (STREAM_GROUP / 8, 0), (STREAM_GROUP, 1)] {
        assert!(SignedHeader::parse_any(streamed(len, spares, true).as_bytes()).is_err());
        assert!(SignedHeader::parse(streamed(len, spares, false).as_bytes()).is_ok());
    }
}

#[test]
fn a_header_with_a_signer_is_no_longer_than_the_longest_without() {
    let (signer, key) = (Identity::from_secret([9; 32]), producer().key());
    let with = |has_hub: bool, note: usize| {
        let hub =
            has_hub.then_some(rhizome_mesh::Hub { key, climb_ms: std::num::NonZero::<u16>::MIN });
        let (note, usual) = (vec![7; note].into(), header().fields().clone());
        Header { signer: Some(signer.key()), hub, note, ..usual }.sign::<Ristretto>(&signer)
    };
    for longest in [with(false, 128), with(true, 96)] {
        assert!(longest.as_bytes().len() == 381 && longest.is_signed::<Ristretto>());
        assert_eq!(SignedHeader::parse(longest.as_bytes()), Ok(longest));
    }
    assert!(SignedHeader::parse(with(true, 97).as_bytes()).is_err());
}

#[test]
fn a_header_names_its_format_and_the_first_is_as_it_always_was() {
    let usual = header().fields().clone();
    let geometry = Geometry::new(8 << 20, 45).unwrap().in_format(Format::Compact);
    let compact = Header { geometry, ..usual }.sign::<Ristretto>(&producer());
    assert_eq!(
        [&header().as_bytes()[84..86], &compact.as_bytes()[84..86]],
        [[0x80, 42], [0x82, 45]]
    );
    assert_eq!(SignedHeader::parse(compact.as_bytes()), Ok(compact));
}

#[test]
fn a_pieces_head_is_short_whenever_its_fields_allow() {
    let usual = PieceHead::new(Format::Compact, Height(7), 3, manifest().binding(&[5; 32]));
    let lines =
        format!("short piece:\n  {};", hex::encode(Frame::Piece(usual, &[0xee; 4]).to_vec()));
    assert!(PROTOCOL.contains(&lines), "docs/protocol.md lacks\n{lines}");
    let most = PieceHead {
        height: Height((1 << 20) - 1),
        generation: 4095,
        left: 63,
        last_run: true,
        ..usual
    };
    for (head, len) in [
        (most, 11),
        (PieceHead { height: Height(1 << 20), ..most }, 11),
        (PieceHead { height: Height(u64::MAX), ..most }, 11),
        (PieceHead { height: Height(1 << 20), left: 64, ..most }, 14),
        (PieceHead { height: Height(u64::MAX), left: 64, ..most }, 19),
        (PieceHead { generation: 4096, ..usual }, 12),
        (PieceHead { left: 64, ..usual }, 12),
    ] {
        let frame = Frame::Piece(head, &[0xee]).to_vec();
        assert_eq!((head.encoded_len(), frame.len()), (len, len + 1));
        let lowest = Mark::of(head.height).first_from(Height::ZERO).unwrap();
        let height = if len == 11 { lowest } else { head.height };
        let read = PieceHead { is_short: len == 11, height, ..head };
        assert_eq!(Frame::parse(&frame), Ok(Frame::Piece(read, &[0xee])));
        assert!(!Bundle::default().push(&frame));
    }
}

/// That of generation 3, in a group of three.
fn manifest() -> Manifest {
    let sign = |digest: &_| Ristretto::sign(producer().signing_key(), digest);
    Manifest::sign_group(&header(), 2, &vec![vec![0; 32]; 3], sign).remove(1)
}

fn member_report() -> SignedReport {
    let report = MemberReport {
        key: producer().key(),
        serial: 3,
        formats: 0b110,
        protocols: 14..=15,
        roster: [6; 8],
        roster_number: 2,
        height: Height(7),
        deliveries: DeliveryTimes { blocks: 32, late: 1, p50_ms: 600, max_ms: 1600 },
        release: "0.6.0".into(),
        advertised: std::net::SocketAddr::from(([192, 0, 2, 1], 7400)).into(),
    };
    report.sign::<Ristretto>(&producer(), &[2; 32]).expect("a plain release")
}

/// One frame of each kind, by the name that the document gives it.
fn vectors() -> Vec<(&'static str, Vec<u8>)> {
    let (header, manifest) = (header(), manifest());
    let (height, tag) = (7, header.tag());
    let binding = manifest.binding(&[5; 32]);
    let head = PieceHead {
        height: Height(height),
        generation: 3,
        binding,
        left: 9,
        last_run: true,
        is_short: false,
    };
    let mut reports = vec![RankReport::new(32, true, false); 10];
    reports.extend([RankReport::new(30, true, true), RankReport::default()]);
    let backlog = Duration::from_millis(8);
    let mut stripes = [Advertised::Nothing; STRIPES];
    stripes[0] = Advertised::Offer { distance: 90, hops: 4 };
    stripes[1] = Advertised::Subscription { delay: 20, size: 3 };
    let advert = Advert {
        producer: [6; 8],
        load: 33,
        large_subtrees: 0,
        stripe_time: 11_250,
        tree_delay: 240,
        socket_lag: 0,
        stripes,
    };
    let heights = [(9, false), (8, true), (7, true), (2, true)]
        .map(|(height, held)| (Height(height), held))
        .to_vec();
    let flood = Flood { asker: [6; 32].into(), asked_ms: 8, signature: [7; 64] };
    let spans = [Height(512)..=Height(513), Height(256)..=Height(256)];
    let bulletin = Bulletin::sign::<Ristretto>(&producer(), &[2; 32], 3, spans);
    let held = vec![Height(5)..=Height(7)];
    let voucher = Voucher::sign::<Ristretto>(&producer(), (&[2; 32], &[6; 16]), (3, 9), held);
    let frames = [
        (
            "header",
            Frame::Header { age: Some(Duration::from_millis(40)), header: header.as_bytes() },
        ),
        (
            "manifest",
            Frame::Manifest {
                height: Height(height),
                tag,
                generation: 3,
                manifest: manifest.bytes(),
            },
        ),
        ("piece", Frame::Piece(head, &[0xee; 4])),
        (
            "feedback",
            Frame::Feedback(Feedback {
                height: Height(height),
                tag,
                through: 258,
                backlog,
                is_recovering: false,
                first: 0,
                reports,
            }),
        ),
        ("advert", Frame::Adverts(vec![advert])),
        (
            "inventory",
            Frame::Inventory(Inventory {
                synced: true,
                is_filling: false,
                position: None,
                heights,
            }),
        ),
        (
            "backlist",
            Frame::Backlist(Backlist::fitting(Height(1), [(Height(2), true)].into_iter())),
        ),
        ("header-request", Frame::HeaderRequest(vec![Height(7), Height(2)])),
        ("query", Frame::Query(Query { name: header.name(), flood: None })),
        ("flooded", Frame::Query(Query { name: header.name(), flood: Some(flood) })),
        ("offer", Frame::Offer { hops: 2, header: &[0xee; 4] }),
        ("message", Frame::Message(&[5; 4])),
        ("bulletins", Frame::Bulletins(vec![bulletin])),
        (
            "bulletin-request",
            Frame::BulletinRequest(BulletinRequest { keepers: [6; 8], numbers: vec![0, 3, 300] }),
        ),
        ("fingerprints", Frame::Fingerprints(vec![(Height(7), [6; 8])])),
        ("conflict", Frame::Conflict([&[1; 3], &[2; 2]])),
        ("conflict-heard", Frame::ConflictHeard(Height(7), [6; 16])),
        ("forward", Frame::Forward(&[11; 4])),
        (
            "poll",
            Frame::Poll(Poll {
                stamp: 9,
                hops: 2,
                max_age: Duration::from_nanos(5),
                is_for_denial: true,
                wants_clock: false,
                has_nearer_pins: false,
                room: 4,
            }),
        ),
        (
            "poll-answer",
            Frame::PollAnswer(PollAnswer {
                stamp: 9,
                is_settled: true,
                is_cut: false,
                is_firm: true,
                is_sampled: false,
                is_founding: false,
                has_leap: false,
                is_granted: false,
                age: Duration::from_nanos(3),
                clock: None,
                floor: Height(1),
                needs: 4,
                post: rhizome_mesh::wire::Post::default(),
                held: vec![Height(5)..=Height(7), Height(2)..=Height(2)],
                used: vec![Height(9)..=Height(9)],
            }),
        ),
        ("vouchers", Frame::Vouchers(Vouchers { office: [6; 16], all: vec![voucher] })),
    ];
    written(frames)
}

/// The same for the frames of epochs, names and tallies.
fn epoch_vectors() -> Vec<(&'static str, Vec<u8>)> {
    let (epoch, parent, wish) = ([1; 16], [2; 16], [3; 16]);
    let post = Post { phase: Phase::InOffice, number: 6, epoch, parent, wish };
    let name = |height, previous, is_held| Name {
        height: Height(height),
        hash: [4; 32].into(),
        previous: Height(previous),
        is_held,
        is_inherited: false,
    };
    let (stamp, heights) = (9, Height(2)..=Height(8));
    let request = NamesRequest {
        stamp,
        heights: heights.clone(),
        is_second_hand: true,
        wants_proven: true,
        is_for_office: false,
        guess: None,
        room: 4,
    };
    let (closed, names) = (vec![Height(3)..=Height(4)], vec![name(9, 7, true), name(7, 6, false)]);
    let (floor, proven) = (Height(2), vec![Height(2)..=Height(2)]);
    let canvass = Canvass {
        stamp,
        hops: 2,
        max_age: Duration::from_micros(5),
        heights: vec![Height(7)],
        is_for_denial: false,
    };
    let tally = |height, is_final, held| Tally {
        height: Height(height),
        candidates: vec![[4; 32].into()],
        age: Duration::from_micros(3),
        is_final,
        held: Some([held; 32].into()),
    };
    let tallies = vec![tally(7, true, 4), tally(8, false, 5)];
    let names = Names { stamp, post, floor, heights, closed, proven, names, is_as_guessed: false };
    let guessing = NamesRequest { guess: Some(Name::digest(&names.names[1..])), ..request.clone() };
    let as_guessed = Names { names: vec![names.names[0]], is_as_guessed: true, ..names.clone() };
    written([
        ("canvass", Frame::Canvass(canvass)),
        (
            "tallies",
            Frame::Tallies(Tallies {
                stamp,
                post,
                is_settled: true,
                is_for_denial: false,
                tallies,
            }),
        ),
        ("roll-call", Frame::RollCall),
        ("post", Frame::Post(post)),
        ("epoch-page", Frame::EpochPage { epoch, page: 1, bytes: &[0xee; 4] }),
        ("names-request", Frame::NamesRequest(request)),
        ("names", Frame::Names(names)),
        ("guess", Frame::NamesRequest(guessing)),
        ("as-guessed", Frame::Names(as_guessed)),
    ])
}

/// A release that does not know these ignores them, so they need no version.
fn optional_vectors() -> Vec<(&'static str, Vec<u8>)> {
    let name = rhizome_mesh::BlockName { height: Height(7), hash: [4; 32].into() };
    written([
        ("doubt", Frame::Doubt { name, expected_ms: 8 }),
        (
            "report-request",
            Frame::ReportRequest(ReportRequest { after: [Some(5), None], wanted: vec![[6; 8]] }),
        ),
        (
            "report-list",
            Frame::ReportList(ReportList {
                lane: Lane::Ordinary,
                after: 5,
                through: 9,
                entries: vec![([6; 8], 3)],
            }),
        ),
        ("reports", Frame::Reports(vec![AgedReport { age_ms: 40, report: member_report() }])),
        ("address-test", Frame::AddressTest(7)),
        ("address-proof", Frame::AddressProof(7)),
        ("signed-name-request", Frame::SignedNameRequest(TOPIC)),
        ("signed-name", Frame::SignedName(TOPIC, SIGNED_NAME)),
        ("names-wanted", Frame::NamesWanted(TOPIC, 5)),
        ("signed-names", Frame::SignedNames(TOPIC, vec![SIGNED_NAME])),
        (
            "contacts",
            Frame::Contacts(Contacts {
                stamp: 9,
                echo: 8,
                held: vec![Height(5)..=Height(7)],
                all: vec![Contact { key: [6; 8], age: Duration::from_millis(3), is_empty: true }],
            }),
        ),
    ])
}

fn written<const N: usize>(frames: [(&'static str, Frame<'_>); N]) -> Vec<(&'static str, Vec<u8>)> {
    let written = frames.map(|(name, frame)| {
        let bytes = frame.to_vec();
        assert_eq!(Frame::parse(&bytes), Ok(frame), "{name} changed on its way through the wire");
        (name, bytes)
    });
    written.into()
}

#[test]
fn frames_are_as_the_document_says() {
    let document: String = PROTOCOL.split_whitespace().collect();
    for (name, bytes) in [vectors(), epoch_vectors(), optional_vectors()].concat() {
        let line = format!("{name}:{};", hex::encode(bytes));
        assert!(document.contains(&line), "docs/protocol.md lacks\n{line}");
    }
}

#[test]
fn an_adverts_lag_takes_a_byte_only_if_there_is_one() {
    let (_, plain) = vectors().into_iter().find(|(name, _)| *name == "advert").unwrap();
    let Ok(Frame::Adverts(mut adverts)) = Frame::parse(&plain) else { panic!("no adverts") };
    adverts[0].socket_lag = 40;
    let (_, mut lagging) = written([("advert", Frame::Adverts(adverts))]).remove(0);
    assert_eq!(lagging, [&plain[..17], &[0x82, 40], &plain[18..]].concat());
    lagging[18] = 0;
    assert!(Frame::parse(&lagging).is_err());
}

#[test]
fn a_bundle_is_as_the_document_says() {
    let mut bundle = Bundle::default();
    for frame in [Frame::Message(&[5]), Frame::Forward(&[11; 2])] {
        assert!(bundle.push(&frame.to_vec()));
    }
    let lines = format!("bundle:\n  {};", hex::encode(bundle.into_payload()));
    assert!(PROTOCOL.contains(&lines), "docs/protocol.md lacks\n{lines}");
}

/// Nodes that read frames differently and think that they agree give wrong answers. When this fails, raise
/// `Offer::CURRENT`, and the store's format too if headers or manifests have changed.
#[test]
fn frames_change_only_with_the_version() {
    let frames: Vec<u8> =
        vectors().into_iter().chain(epoch_vectors()).flat_map(|(_, bytes)| bytes).collect();
    let hash = blake3::hash(&frames).to_hex();
    assert_eq!((rhizome_link::Offer::CURRENT.newest, &hash[..16]), (14, "c9b4b15ca415c118"));
}

#[test]
fn a_request_for_an_epoch_or_a_post_is_as_long_as_its_longest_answer() {
    let (epoch, page) = ([1; 16], 2);
    let request = Frame::EpochRequest { epoch, page }.to_vec();
    assert_eq!(request, [&[0x25][..], &epoch, &[page], &[0; 917]].concat());
    let answer = |bytes| Frame::EpochPage { epoch, page, bytes }.to_vec();
    assert_eq!(answer(&[7; EPOCH_PAGE]).len(), request.len());
    assert!(Frame::parse(&answer(&[7; EPOCH_PAGE + 1])).is_err());
    assert_eq!(Frame::RollCall.to_vec().len(), Frame::Post(Post::default()).to_vec().len());
    for unpadded in [request, Frame::RollCall.to_vec()] {
        assert!(Frame::parse(&unpadded).is_ok());
        assert!(Frame::parse(&unpadded[..unpadded.len() - 1]).is_err());
    }
}

/// Another version of the erasure code's crate must not change them unnoticed.
#[test]
fn spares_are_as_the_document_says() {
    let geometry = geometry(600_000, 3);
    let block: Vec<_> = (0..geometry.block_len()).map(|at| (at % 251) as u8).collect();
    let share = |generation| Share {
        chunk: block[geometry.bytes(generation)].to_vec(),
        note: vec![generation as u8; 96],
    };
    let sources: Vec<_> = (0..geometry.sources()).map(share).collect();
    let hash = blake3::hash(&make_parity(geometry, &sources).unwrap().concat());
    assert!(PROTOCOL.contains(&*hash.to_hex()), "docs/protocol.md lacks {hash}");
}

#[test]
fn a_header_with_more_spares_than_it_may_have_is_malformed() {
    let with_parity = |spares| {
        let mut bytes = header().as_bytes().to_vec();
        assert_eq!(std::mem::replace(&mut bytes[86], spares), 15);
        SignedHeader::parse(&bytes).is_ok()
    };
    assert_eq!([0, 64, 65, 255].map(with_parity), [true, true, false, false]);
}

#[test]
fn beyond_64_a_header_counts_parity_in_steps_of_8() {
    for (parity, byte) in [(64, 0x40), (72, 0x41), (1024, 0xb8)] {
        let fields = Header { geometry: geometry(128 << 20, parity), ..header().fields().clone() };
        let mut bytes = fields.sign::<Ristretto>(&producer()).as_bytes().to_vec();
        let read = SignedHeader::parse(&bytes).unwrap().fields().geometry;
        assert_eq!((bytes[86], read.generations() - read.sources()), (byte, parity));
        assert!(PROTOCOL.contains(&format!(" as `{byte:x}`")));
        bytes[86] += 1;
        assert_eq!(SignedHeader::parse(&bytes).is_ok(), parity < 1024);
    }
}

#[test]
fn a_header_with_any_bit_flipped_is_not_signed() {
    let bytes = header().as_bytes().to_vec();
    assert!(header().is_signed::<Ristretto>());
    for bit in 0..bytes.len() * 8 {
        let mut forged = bytes.clone();
        forged[bit / 8] ^= 1 << (bit % 8);
        assert!(!SignedHeader::parse(&forged).is_ok_and(|header| header.is_signed::<Ristretto>()));
    }
}

#[test]
fn a_manifest_holds_only_for_its_own_header_and_generation() {
    let other =
        Header { hash: [9; 32].into(), ..header().fields().clone() }.sign::<Ristretto>(&producer());
    let signed_for = |header: &SignedHeader, generation| {
        let parsed = Manifest::parse(header, generation, manifest().bytes().clone());
        parsed.is_some_and(|manifest| manifest.is_signed::<Ristretto>(header))
    };
    assert!(signed_for(&header(), 3));
    assert!(!signed_for(&header(), 4));
    assert!(!signed_for(&other, 3));
}

#[test]
fn whatever_parses_is_written_back_with_the_same_meaning() {
    let mut rng = SmallRng::seed_from_u64(1);
    for (_, bytes) in [vectors(), epoch_vectors(), optional_vectors()].concat() {
        for _ in 0..20_000 {
            let mut mangled = bytes[..rng.random_range(1..=bytes.len())].to_vec();
            let at = rng.random_range(0..mangled.len());
            mangled[at] = rng.random();
            if let Ok(frame) = Frame::parse(&mangled) {
                assert_eq!(Frame::parse(&frame.to_vec()), Ok(frame));
            }
        }
    }
}

#[test]
fn the_pages_of_a_scattered_backlist_fit_the_smallest_datagram_and_leave_nothing_out() {
    for shift in [0, 8, 52] {
        let all: Vec<_> = (1..=4000u64).map(|i| (Height(i << shift), i % 3 == 0)).collect();
        let (mut first, mut told) = (Some(Height::ZERO), Vec::new());
        while let Some(from) = first {
            let page = Backlist::fitting(from, all.iter().copied().filter(|entry| entry.0 >= from));
            let bytes = Frame::Backlist(page.clone()).to_vec();
            assert!(bytes.len() + rhizome_link::CONTROL_OVERHEAD + 48 <= 1280);
            assert_eq!(Frame::parse(&bytes), Ok(Frame::Backlist(page.clone())));
            first = page.range.end().0.checked_add(1).map(Height);
            told.extend(page.heights.into_iter().rev());
        }
        assert_eq!(told, all);
    }
}

#[test]
fn the_most_scattered_holdings_fit_the_smallest_datagram() {
    let heights = (1..=160u64).rev().map(|i| (Height(i << 56), i % 2 == 0)).collect();
    let bytes =
        Frame::Inventory(Inventory { synced: true, is_filling: false, position: None, heights })
            .to_vec();
    assert!(bytes.len() + rhizome_link::CONTROL_OVERHEAD + 48 <= 1280);
    assert!(Frame::parse(&bytes).is_ok());
}
