//! The frames that neighbours exchange. `docs/protocol.md` lays them out.
//!
//! None is acknowledged. Each says how things stand, so it can be lost, repeated or overtaken.

mod advert;
mod attestations;
mod bulletin;
mod bundle;
mod canvass;
mod contacts;
mod epoch;
mod feedback;
mod inventory;
mod member_report;
mod names;
mod piece;
mod poll;
mod reports;
mod search;
mod signed_names;
mod spans;
mod vouchers;

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::names::{BlockName, Height};
use bytes::{Buf, BufMut, TryGetError};
use rhizome_codec::payload_len;

pub use advert::{Advert, Advertised, MAX_ADVERTS, STRIPES};
pub use attestations::{
    Attestation, AttestationRequest, Attestations, Challenge, MAX_STEPS, Scope, Step, Token,
};
pub use bulletin::{Bulletin, BulletinRequest};
pub use bundle::{Bundle, frames_in};
pub use canvass::{Canvass, Tallies, Tally};
pub use contacts::{Contact, Contacts};
pub use epoch::{Digest, EPOCH_PAGE, Phase, Post};
pub use feedback::{Feedback, MAX_REPORTS, RankReport};
pub use inventory::find;
pub use inventory::{Backlist, Inventory, MAX_HEIGHTS};
pub use member_report::{DeliveryTimes, MemberReport, SignedReport};
pub use names::{Name, Names, NamesRequest};
pub use piece::{Mark, PieceHead};
pub use poll::{Poll, PollAnswer};
pub use reports::{AgedReport, KeyPrefix, Lane, ReportList, ReportRequest};
pub use rhizome_link::max_payload_len as max_frame_len;
pub use search::{Flood, Query};
pub use signed_names::{NameTopic, SignedName};
pub use spans::{MAX_SPAN_BYTES, fitting as fitting_spans};
pub use vouchers::{Voucher, Vouchers};

const HEADER: u8 = 0x10;
const MANIFEST: u8 = 0x11;
const PIECE: u8 = 0x12;
const FEEDBACK: u8 = 0x13;
const ADVERT: u8 = 0x14;
const INVENTORY: u8 = 0x15;
const HEADER_REQUEST: u8 = 0x16;
const QUERY: u8 = 0x17;
const OFFER: u8 = 0x18;
const GENERATORS: u8 = 0x19;
const GENERATORS_REQUEST: u8 = 0x1a;
const BULLETINS: u8 = 0x1b;
const BULLETIN_REQUEST: u8 = 0x1c;
const BACKLIST: u8 = 0x1d;
const MESSAGE: u8 = 0x1e;
const FORWARD: u8 = 0x1f;
const FINGERPRINTS: u8 = 0x20;
const POLL: u8 = 0x21;
const POLL_ANSWER: u8 = 0x22;
const ROLL_CALL: u8 = 0x23;
const POST: u8 = 0x24;
const EPOCH_REQUEST: u8 = 0x25;
const EPOCH_ANSWER: u8 = 0x26;
const NAMES_REQUEST: u8 = 0x27;
const NAMES: u8 = 0x28;
const NAMES_AS_GUESSED: u8 = 0x35;
const BUNDLE: u8 = 0x29;
const CANVASS: u8 = 0x2e;
const TALLIES: u8 = 0x2f;
const VOUCHERS: u8 = 0x30;
const ATTESTATION_REQUEST: u8 = 0x36;
const ATTESTATION: u8 = 0x37;
const CHALLENGE: u8 = 0x3a;
const ATTESTATIONS: u8 = 0x3b;
const CONFLICT: u8 = 0x38;
const CONFLICT_HEARD: u8 = 0x39;
const DOUBT: u8 = 0x41;
const REPORT_REQUEST: u8 = 0x43;
const REPORT_LIST: u8 = 0x44;
const REPORTS: u8 = 0x45;
const ADDRESS_TEST: u8 = 0x46;
const CONTACTS: u8 = 0x4c;
const SIGNED_NAME_REQUEST: u8 = 0x4d;
const SIGNED_NAME: u8 = 0x4e;
const NAMES_WANTED: u8 = 0x4f;
const SIGNED_NAMES: u8 = 0x50;
/// All kinds from this one on are a piece with a short head.
const SHORT_PIECE: u8 = 0x80;
/// The kinds that later releases may send without asking. Any other needs a version or a feature.
const OPTIONAL: RangeInclusive<u8> = 0x40..=0x7f;

/// The most headers that one frame may ask for.
pub const MAX_ASKED: usize = 16;

/// The longest frame in a direct datagram, which has 1,024 bytes at most with its head and tag.
pub const MAX_DIRECT_FRAME: usize = 935;

/// The usual bytes around a piece's payload: IP, UDP, the link, the frame and the coefficients.
const PIECE_OVERHEAD: usize = 90;

/// Whether a payload is a piece, with either form of head.
pub fn is_piece(payload: &[u8]) -> bool {
    matches!(payload.first(), Some(&(PIECE | SHORT_PIECE..)))
}

/// Whether a link's payload need not wake its receiver: a keepalive, or frames that only the upkeep acts on.
pub fn may_wait(payload: &[u8]) -> bool {
    frames_in(payload).all(|frame| {
        matches!(
            frame.first(),
            None | Some(
                &(ADVERT
                    | INVENTORY
                    | BACKLIST
                    | FINGERPRINTS
                    | VOUCHERS
                    | CONTACTS
                    | CHALLENGE
                    | ATTESTATIONS
                    | REPORT_REQUEST..=REPORTS)
            )
        )
    })
}

/// The bytes are not a frame of this version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed frame")]
pub struct Malformed;

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Malformed
    }
}

/// The first bytes of a header's digest, which say which block of a height a frame is about. They are
/// too many for a producer to find two headers that share them.
pub type Tag = [u8; 16];

/// A short keyed hash of a manifest. Each piece carries one to say which manifest its sender meant,
/// so that the piece is never verified against another. See
/// [`Manifest::binding`](crate::manifest::Manifest::binding).
pub type Binding = [u8; 6];

/// A short hash of a block's hash, keyed with the secret of one link.
pub type Fingerprint = [u8; 8];

/// The payload of one datagram, or a part of a [`Bundle`].
#[derive(Clone, Debug, PartialEq)]
pub enum Frame<'a> {
    /// A block exists.
    Header {
        /// How long ago the sender thinks it was published, if that is recent.
        age: Option<Duration>,
        /// A [`SignedHeader`](crate::header::SignedHeader).
        header: &'a [u8],
    },
    /// One generation's commitments.
    Manifest {
        /// The block's height.
        height: Height,
        /// The tag of the header that the manifest is bound to.
        tag: Tag,
        /// The generation.
        generation: u16,
        /// A [`Manifest`](crate::manifest::Manifest).
        manifest: &'a [u8],
    },
    /// A coded piece, with its coefficients.
    Piece(PieceHead, &'a [u8]),
    /// What the sender has of one block, and wants from the receiver.
    Feedback(Feedback),
    /// The sender's offers and subscriptions for the stripes of up to [`MAX_ADVERTS`] producers.
    Adverts(Vec<Advert>),
    /// The heights that the sender knows of.
    Inventory(Inventory),
    /// A page of the heights that the sender knows of, when they are too many for its inventory.
    Backlist(Backlist),
    /// A request for the headers at these heights.
    HeaderRequest(Vec<Height>),
    /// The blocks that the sender goes by at up to [`MAX_ASKED`] heights.
    Fingerprints(Vec<(Height, Fingerprint)>),
    /// Two [`SignedHeader`](crate::header::SignedHeader)s for one height that cannot both stand.
    Conflict([&'a [u8]; 2]),
    /// The sender needs the conflict of this name no more.
    ConflictHeard(Height, Tag),
    /// Somebody wants one particular block.
    Query(Query),
    /// The sender can supply the block that a query named.
    Offer {
        /// How many nodes would have to fetch it first, the sender included.
        hops: u8,
        /// A [`SignedHeader`](crate::header::SignedHeader).
        header: &'a [u8],
    },
    /// A query may not have reached every holder, or one has yet to look. So silence shows nothing.
    Doubt {
        /// The block that the query named.
        name: BlockName,
        /// If the receiver's own query was too old: the time that the sender expects of it. Otherwise 0.
        expected_ms: u64,
    },
    /// Asks for the generators of an offered block, because the sender's roster lacks them.
    GeneratorsRequest(BlockName),
    /// The generators that a header of this block names.
    Generators(BlockName, &'a [u8]),
    /// What keepers have signed of where the chain is.
    Bulletins(Vec<Bulletin>),
    /// Asks for newer bulletins.
    BulletinRequest(BulletinRequest),
    /// Asks which blocks the receiver holds.
    Poll(Poll),
    /// The blocks that the sender holds.
    PollAnswer(PollAnswer),
    /// What witnesses have signed of the blocks that they hold.
    Vouchers(Vouchers),
    /// The members that the sender is in touch with.
    Contacts(Contacts),
    /// Asks a witness to sign what it holds.
    AttestationRequest(AttestationRequest),
    /// What the sender holds, signed with the request's root.
    Attestation(Token, Attestation),
    /// An open follower's token.
    Challenge(Challenge),
    /// Witnesses' attestations, for an open follower.
    Attestations(Attestations),
    /// Asks a witness to sign the name of its block at a height.
    SignedNameRequest(NameTopic),
    /// The block that the sender holds there.
    SignedName(NameTopic, SignedName),
    /// An open follower wants such names. It has those of the seats whose bits are set.
    NamesWanted(NameTopic, u64),
    /// Witnesses' names, for an open follower.
    SignedNames(NameTopic, Vec<SignedName>),
    /// Asks for news of the members' reports, or for some of them.
    ReportRequest(ReportRequest),
    /// Which members' reports the sender has.
    ReportList(ReportList),
    /// What members have signed of themselves.
    Reports(Vec<AgedReport>),
    /// A token that went only to an address which the receiver advertises.
    AddressTest(u64),
    /// The same token, returned.
    AddressProof(u64),
    /// Asks for the receiver's post.
    RollCall,
    /// Where the sender stands among the epochs.
    Post(Post),
    /// Asks for a page of an epoch's bytes.
    EpochRequest {
        /// The epoch.
        epoch: Digest,
        /// The page's number, from 0.
        page: u8,
    },
    /// A page of an epoch's bytes.
    EpochPage {
        /// The epoch.
        epoch: Digest,
        /// The page's number, from 0.
        page: u8,
        /// At most [`EPOCH_PAGE`] bytes.
        bytes: &'a [u8],
    },
    /// Asks which blocks the receiver has delivered.
    NamesRequest(NamesRequest),
    /// The blocks that the sender has delivered.
    Names(Names),
    /// Asks which blocks may have been confirmed at some heights.
    Canvass(Canvass),
    /// The blocks that may have been.
    Tallies(Tallies),
    /// Bytes from the sender's host to the receiver's.
    Message(&'a [u8]),
    /// A sealed direct datagram between two members, which a neighbour of the one that asks passes on.
    Forward(&'a [u8]),
    /// A frame of a later release, which is ignored.
    Unknown {
        /// The frame's first byte.
        kind: u8,
        /// The rest.
        fields: &'a [u8],
    },
}

impl<'a> Frame<'a> {
    /// Reads a whole payload.
    pub fn parse(mut bytes: &'a [u8]) -> Result<Frame<'a>, Malformed> {
        let rest = &mut bytes;
        let frame = match rest.try_get_u8()? {
            HEADER => {
                let age = Some(rest.try_get_u16()?).filter(|&ms| ms != u16::MAX);
                let age = age.map(|ms| Duration::from_millis(ms.into()));
                Frame::Header { age, header: std::mem::take(rest) }
            }
            MANIFEST => Frame::Manifest {
                height: Height(rest.try_get_u64()?),
                tag: take(rest)?,
                generation: rest.try_get_u16()?,
                manifest: std::mem::take(rest),
            },
            kind @ (PIECE | SHORT_PIECE..) => {
                Frame::Piece(PieceHead::parse(kind, rest)?, std::mem::take(rest))
            }
            FEEDBACK => Frame::Feedback(Feedback::parse(rest)?),
            ADVERT => Frame::Adverts(Advert::parse_all(rest)?),
            INVENTORY => Frame::Inventory(Inventory::parse(rest)?),
            BACKLIST => Frame::Backlist(Backlist::parse(rest)?),
            HEADER_REQUEST if rest.len() <= MAX_ASKED * 8 => Frame::HeaderRequest(
                std::iter::from_fn(|| rest.try_get_u64().ok().map(Height)).collect(),
            ),
            FINGERPRINTS if rest.len() <= MAX_ASKED * 16 && rest.len().is_multiple_of(16) => {
                let next = || Some((Height(rest.try_get_u64().ok()?), take(rest).ok()?));
                Frame::Fingerprints(std::iter::from_fn(next).collect())
            }
            CONFLICT => {
                let len = usize::from(rest.try_get_u16()?);
                Frame::Conflict([rest.split_off(..len).ok_or(Malformed)?, std::mem::take(rest)])
            }
            CONFLICT_HEARD => Frame::ConflictHeard(Height(rest.try_get_u64()?), take(rest)?),
            QUERY => Frame::Query(Query::parse(rest)?),
            OFFER => Frame::Offer { hops: rest.try_get_u8()?, header: std::mem::take(rest) },
            DOUBT => Frame::Doubt { name: take_name(rest)?, expected_ms: rest.try_get_u64()? },
            GENERATORS => Frame::Generators(take_name(rest)?, std::mem::take(rest)),
            GENERATORS_REQUEST => Frame::GeneratorsRequest(take_name(rest)?),
            BULLETINS => Frame::Bulletins(Bulletin::parse_all(rest)?),
            BULLETIN_REQUEST => Frame::BulletinRequest(BulletinRequest::parse(rest)?),
            POLL => Frame::Poll(Poll::parse(rest)?),
            POLL_ANSWER => Frame::PollAnswer(PollAnswer::parse(rest)?),
            VOUCHERS => Frame::Vouchers(Vouchers::parse(rest)?),
            CONTACTS => Frame::Contacts(Contacts::parse(rest)?),
            ATTESTATION_REQUEST => Frame::AttestationRequest(AttestationRequest::parse(rest)?),
            ATTESTATION => Frame::Attestation(take(rest)?, Attestation::parse(rest)?),
            CHALLENGE => Frame::Challenge(Challenge::parse(rest)?),
            ATTESTATIONS => Frame::Attestations(Attestations::parse(rest)?),
            SIGNED_NAME_REQUEST => {
                let topic = NameTopic::parse(rest)?;
                take::<{ SignedName::LEN }>(rest)?;
                Frame::SignedNameRequest(topic)
            }
            SIGNED_NAME => Frame::SignedName(NameTopic::parse(rest)?, SignedName::parse(rest)?),
            NAMES_WANTED => Frame::NamesWanted(NameTopic::parse(rest)?, rest.try_get_u64()?),
            SIGNED_NAMES => {
                Frame::SignedNames(NameTopic::parse(rest)?, SignedName::parse_all(rest)?)
            }
            REPORT_REQUEST => Frame::ReportRequest(ReportRequest::parse(rest)?),
            REPORT_LIST => Frame::ReportList(ReportList::parse(rest)?),
            REPORTS => Frame::Reports(AgedReport::parse_all(rest)?),
            ADDRESS_TEST => match rest.try_get_u8()? {
                0 => Frame::AddressTest(rest.try_get_u64()?),
                1 => Frame::AddressProof(rest.try_get_u64()?),
                _ => return Err(Malformed),
            },
            ROLL_CALL => {
                take::<{ Post::LEN }>(rest)?;
                Frame::RollCall
            }
            POST => Frame::Post(Post::parse(rest)?),
            EPOCH_REQUEST => {
                let (epoch, page) = (take(rest)?, rest.try_get_u8()?);
                take::<EPOCH_PAGE>(rest)?;
                Frame::EpochRequest { epoch, page }
            }
            EPOCH_ANSWER if rest.len() < MAX_DIRECT_FRAME => Frame::EpochPage {
                epoch: take(rest)?,
                page: rest.try_get_u8()?,
                bytes: std::mem::take(rest),
            },
            NAMES_REQUEST => Frame::NamesRequest(NamesRequest::parse(rest)?),
            NAMES => Frame::Names(Names::parse(rest, false)?),
            NAMES_AS_GUESSED => Frame::Names(Names::parse(rest, true)?),
            CANVASS => Frame::Canvass(Canvass::parse(rest)?),
            TALLIES => Frame::Tallies(Tallies::parse(rest)?),
            MESSAGE => Frame::Message(std::mem::take(rest)),
            FORWARD => Frame::Forward(std::mem::take(rest)),
            kind if OPTIONAL.contains(&kind) => {
                Frame::Unknown { kind, fields: std::mem::take(rest) }
            }
            _ => return Err(Malformed),
        };
        if rest.is_empty() { Ok(frame) } else { Err(Malformed) }
    }

    /// Appends the frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Frame::Header { age, header } => {
                out.put_u8(HEADER);
                out.put_u16(
                    age.and_then(|age| age.as_millis().try_into().ok()).unwrap_or(u16::MAX),
                );
                out.put_slice(header);
            }
            Frame::Manifest { height, tag, generation, manifest } => {
                out.put_u8(MANIFEST);
                out.put_u64(height.0);
                out.put_slice(tag);
                out.put_u16(*generation);
                out.put_slice(manifest);
            }
            Frame::Piece(head, piece) => {
                head.write(out);
                out.put_slice(piece);
            }
            Frame::Feedback(feedback) => {
                out.put_u8(FEEDBACK);
                feedback.write(out);
            }
            Frame::Adverts(adverts) => {
                out.put_u8(ADVERT);
                adverts.iter().for_each(|advert| advert.write(out));
            }
            Frame::Inventory(inventory) => {
                out.put_u8(INVENTORY);
                inventory.write(out);
            }
            Frame::Backlist(backlist) => {
                out.put_u8(BACKLIST);
                backlist.write(out);
            }
            Frame::Generators(name, generators) => {
                put_named(out, GENERATORS, name);
                out.put_slice(generators);
            }
            Frame::Doubt { name, expected_ms } => {
                put_named(out, DOUBT, name);
                out.put_u64(*expected_ms);
            }
            Frame::GeneratorsRequest(name) => put_named(out, GENERATORS_REQUEST, name),
            Frame::Bulletins(bulletins) => {
                out.put_u8(BULLETINS);
                bulletins.iter().for_each(|bulletin| bulletin.write(out));
            }
            Frame::BulletinRequest(request) => {
                out.put_u8(BULLETIN_REQUEST);
                request.write(out);
            }
            Frame::Poll(poll) => {
                out.put_u8(POLL);
                poll.write(out);
            }
            Frame::PollAnswer(answer) => {
                out.put_u8(POLL_ANSWER);
                answer.write(out);
            }
            Frame::Vouchers(vouchers) => {
                out.put_u8(VOUCHERS);
                vouchers.write(out);
            }
            Frame::Contacts(contacts) => {
                out.put_u8(CONTACTS);
                contacts.write(out);
            }
            Frame::AttestationRequest(request) => {
                out.put_u8(ATTESTATION_REQUEST);
                request.write(out);
            }
            Frame::Attestation(root, attestation) => {
                out.put_u8(ATTESTATION);
                out.put_slice(root);
                attestation.write(out);
            }
            Frame::Challenge(challenge) => {
                out.put_u8(CHALLENGE);
                challenge.write(out);
            }
            Frame::Attestations(attestations) => {
                out.put_u8(ATTESTATIONS);
                attestations.write(out);
            }
            Frame::SignedNameRequest(topic) => {
                out.put_u8(SIGNED_NAME_REQUEST);
                topic.write(out);
                out.put_bytes(0, SignedName::LEN);
            }
            Frame::SignedName(topic, name) => {
                out.put_u8(SIGNED_NAME);
                topic.write(out);
                name.write(out);
            }
            Frame::NamesWanted(topic, seats) => {
                out.put_u8(NAMES_WANTED);
                topic.write(out);
                out.put_u64(*seats);
            }
            Frame::SignedNames(topic, names) => {
                out.put_u8(SIGNED_NAMES);
                topic.write(out);
                names.iter().for_each(|name| name.write(out));
            }
            Frame::ReportRequest(request) => {
                out.put_u8(REPORT_REQUEST);
                request.write(out);
            }
            Frame::ReportList(list) => {
                out.put_u8(REPORT_LIST);
                list.write(out);
            }
            Frame::Reports(reports) => {
                out.put_u8(REPORTS);
                reports.iter().for_each(|report| report.write(out));
            }
            Frame::AddressTest(token) | Frame::AddressProof(token) => {
                out.put_slice(&[ADDRESS_TEST, matches!(self, Frame::AddressProof(_)).into()]);
                out.put_u64(*token);
            }
            Frame::RollCall => {
                out.put_u8(ROLL_CALL);
                out.put_bytes(0, Post::LEN);
            }
            Frame::Post(post) => {
                out.put_u8(POST);
                post.write(out);
            }
            Frame::EpochRequest { epoch, page } => {
                out.put_u8(EPOCH_REQUEST);
                out.put_slice(epoch);
                out.put_u8(*page);
                out.put_bytes(0, EPOCH_PAGE);
            }
            Frame::EpochPage { epoch, page, bytes } => {
                out.put_u8(EPOCH_ANSWER);
                out.put_slice(epoch);
                out.put_u8(*page);
                out.put_slice(bytes);
            }
            Frame::NamesRequest(request) => {
                out.put_u8(NAMES_REQUEST);
                request.write(out);
            }
            Frame::Names(names) => {
                out.put_u8(if names.is_as_guessed { NAMES_AS_GUESSED } else { NAMES });
                names.write(out);
            }
            Frame::Canvass(canvass) => {
                out.put_u8(CANVASS);
                canvass.write(out);
            }
            Frame::Tallies(tallies) => {
                out.put_u8(TALLIES);
                tallies.write(out);
            }
            Frame::Message(bytes) => {
                out.put_u8(MESSAGE);
                out.put_slice(bytes);
            }
            Frame::Forward(datagram) => {
                out.put_u8(FORWARD);
                out.put_slice(datagram);
            }
            Frame::Fingerprints(fingerprints) => {
                out.put_u8(FINGERPRINTS);
                for (height, fingerprint) in fingerprints {
                    out.put_u64(height.0);
                    out.put_slice(fingerprint);
                }
            }
            Frame::Conflict([first, second]) => {
                out.put_u8(CONFLICT);
                out.put_u16(first.len() as u16);
                out.put_slice(first);
                out.put_slice(second);
            }
            Frame::ConflictHeard(height, tag) => {
                out.put_u8(CONFLICT_HEARD);
                out.put_u64(height.0);
                out.put_slice(tag);
            }
            Frame::Query(query) => {
                out.put_u8(QUERY);
                query.write(out);
            }
            Frame::Offer { hops, header } => {
                out.put_slice(&[OFFER, *hops]);
                out.put_slice(header);
            }
            Frame::Unknown { kind, fields } => {
                out.put_u8(*kind);
                out.put_slice(fields);
            }
            Frame::HeaderRequest(heights) => {
                out.put_u8(HEADER_REQUEST);
                heights.iter().for_each(|&height| out.put_u64(height.0));
            }
        }
    }

    /// Whether any member may ask any other this, by link or by direct datagram. The answer is no longer.
    pub fn is_question(&self) -> bool {
        matches!(
            self,
            Frame::Poll(_)
                | Frame::AttestationRequest(_)
                | Frame::SignedNameRequest(_)
                | Frame::RollCall
                | Frame::EpochRequest { .. }
                | Frame::NamesRequest(_)
                | Frame::Canvass(_)
                | Frame::AddressTest(_)
        )
    }

    /// Whether this answers such a [question](Self::is_question).
    pub fn is_answer(&self) -> bool {
        matches!(
            self,
            Frame::PollAnswer(_)
                | Frame::Attestation(..)
                | Frame::SignedName(..)
                | Frame::Post(_)
                | Frame::EpochPage { .. }
                | Frame::Names(_)
                | Frame::Tallies(_)
                | Frame::AddressProof(_)
        )
    }

    /// The frame as a payload of its own.
    pub fn to_vec(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(256);
        self.write(&mut out);
        out
    }
}

/// About how many bytes a piece of this width takes on the wire, with all its headers.
pub fn piece_wire_bytes(width: usize) -> usize {
    payload_len(width) + PIECE_OVERHEAD
}

fn take_name(rest: &mut &[u8]) -> Result<BlockName, Malformed> {
    Ok(BlockName { height: Height(rest.try_get_u64()?), hash: take(rest)?.into() })
}

fn put_named(out: &mut Vec<u8>, kind: u8, name: &BlockName) {
    out.put_u8(kind);
    out.put_u64(name.height.0);
    out.put_slice(&name.hash.0);
}

/// Splits off the first `N` bytes.
pub fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], Malformed> {
    let (head, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
    *bytes = rest;
    Ok(*head)
}
