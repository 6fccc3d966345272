//! Who is in the network, where they are and who may produce which height.

mod address;
mod member;
mod schedule;
mod succession;

use std::{collections::BTreeMap, ops::RangeInclusive};

use rhizome_codec::Geometry;
use rhizome_link::PeerId;
use serde::Deserialize;
use toml::Spanned;

use self::schedule::OwnSchedule;
pub(crate) use self::schedule::capacity;
pub use self::{
    address::{AddressError, MemberAddress, Place},
    member::{Member, MemberFault},
    schedule::{Owner, Rotation, Schedule, Seat},
    succession::SuccessionError,
};
use crate::names::PublicKey;

/// What surrounds a piece in a packet: IPv6 and UDP headers, the link's seal and the longest head.
const PIECE_OVERHEAD: usize = 48 + 24 + 19;

/// The members of one network and the settings that they must share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    network: String,
    mtu: usize,
    max_block_size: usize,
    schedule: Schedule,
    own_schedule: Option<OwnSchedule>,
    /// By id. After [`Self::succeeded_by`] it includes those who have left, as `by_key` does.
    members: Vec<Member>,
    present: Vec<bool>,
    producers: Vec<PeerId>,
    has_terms: bool,
    digest: [u8; 8],
    by_key: BTreeMap<PublicKey, PeerId>,
    by_link_key: BTreeMap<[u8; 32], PeerId>,
}

/// Why a roster was refused.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum RosterError {
    /// The text is not TOML of the expected shape.
    #[error("{0}")]
    Syntax(String),
    /// The network's name is unusable.
    #[error("`network` must be 1 to 64 letters, digits, dots, dashes or underscores")]
    Network,
    /// The MTU is outside [`Roster::MTUS`].
    #[error("`mtu` is {0}, but must be from {min} to {max}", min = Roster::MTUS.start(), max = Roster::MTUS.end())]
    Mtu(usize),
    /// The largest block is outside [`Roster::BLOCK_SIZES`].
    #[error("`max_block_size` is {0}, but must be from 1 to {max}", max = Roster::BLOCK_SIZES.end())]
    MaxBlockSize(usize),
    /// Turns have no length.
    #[error("a turn must be at least one height long")]
    EmptyTurn,
    /// Nobody may sign blocks.
    #[error("no member is a producer")]
    NoProducer,
    /// There are more members than [`Roster::MAX_MEMBERS`].
    #[error("there are {0} members, but at most {max} are supported", max = Roster::MAX_MEMBERS)]
    TooManyMembers(usize),
    /// One member's entry is wrong.
    #[error("{}member {index}: {fault}", line.map(|line| format!("line {line}: ")).unwrap_or_default())]
    Member {
        /// Its position, from 0.
        index: usize,
        /// The line on which its entry starts, if the roster came from text.
        line: Option<usize>,
        /// What is wrong with it.
        fault: MemberFault,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RosterFile {
    network: String,
    mtu: Option<usize>,
    max_block_size: Option<usize>,
    #[serde(default)]
    schedule: Schedule,
    #[serde(default)]
    member: Vec<Spanned<Member>>,
}

impl Roster {
    /// From the least that IPv6 guarantees to a jumbo frame.
    pub const MTUS: RangeInclusive<usize> = 1280..=9000;
    /// The MTU of a roster file that names none.
    pub const DEFAULT_MTU: usize = 1500;
    /// The values that a network may choose for its largest block.
    pub const BLOCK_SIZES: RangeInclusive<usize> = 1..=32 << 20;
    /// The largest block of a roster file that names none.
    pub const DEFAULT_MAX_BLOCK_SIZE: usize = 16 << 20;
    /// The most members that a network can have.
    pub const MAX_MEMBERS: usize = 1 << 16;

    /// Builds a roster from keys that the caller made itself: unlike [`Self::parse`] it does not
    /// check that they are points of the curve.
    pub fn new(
        network: &str,
        mtu: usize,
        max_block_size: usize,
        schedule: Schedule,
        mut members: Vec<Member>,
    ) -> Result<Self, RosterError> {
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if !(1..=64).contains(&network.len()) || !network.bytes().all(plain) {
            return Err(RosterError::Network);
        }
        let width = width_at(mtu)?;
        if !Self::BLOCK_SIZES.contains(&max_block_size) {
            return Err(RosterError::MaxBlockSize(max_block_size));
        }
        if schedule == (Schedule::Turns { length: 0 }) {
            return Err(RosterError::EmptyTurn);
        }
        if members.len() > Self::MAX_MEMBERS {
            return Err(RosterError::TooManyMembers(members.len()));
        }

        let (mut by_key, mut by_link_key, mut by_address) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut producers = Vec::new();
        for (index, member) in members.iter_mut().enumerate() {
            let id = PeerId(index as u32);
            member
                .fit(width)
                .and_then(|()| claim(&mut by_key, member.key, id, "key"))
                .and_then(|()| claim(&mut by_link_key, member.link_key, id, "link_key"))
                .and_then(|()| {
                    member
                        .address
                        .places()
                        .iter()
                        .try_for_each(|place| claim(&mut by_address, place.clone(), id, "address"))
                })
                .map_err(|fault| RosterError::Member { index, line: None, fault })?;
            if member.producer {
                producers.push(id);
            }
        }
        if producers.is_empty() {
            return Err(RosterError::NoProducer);
        }
        let mut roster = Self {
            network: network.to_owned(),
            mtu,
            max_block_size,
            schedule,
            own_schedule: None,
            present: vec![true; members.len()],
            has_terms: members.iter().any(Member::has_term),
            digest: [0; 8],
            members,
            producers,
            by_key,
            by_link_key,
        };
        blake3::Hasher::new()
            .update(roster.to_toml().as_bytes())
            .finalize_xof()
            .fill(&mut roster.digest);
        Ok(roster)
    }

    /// Reads and checks the text of a roster file.
    pub fn parse(text: &str) -> Result<Self, RosterError> {
        let line_at =
            |offset: usize| 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        let file: RosterFile = toml::from_str(text).map_err(|error| {
            let line = error.span().map_or(1, |span| line_at(span.start));
            RosterError::Syntax(format!("line {line}: {}", error.message()))
        })?;
        let starts: Vec<usize> = file.member.iter().map(|member| member.span().start).collect();
        let at_line = |index: usize, fault| RosterError::Member {
            index,
            line: Some(line_at(starts[index])),
            fault,
        };

        let roster = Self::new(
            &file.network,
            file.mtu.unwrap_or(Self::DEFAULT_MTU),
            file.max_block_size.unwrap_or(Self::DEFAULT_MAX_BLOCK_SIZE),
            file.schedule,
            file.member.into_iter().map(Spanned::into_inner).collect(),
        )
        .map_err(|error| match error {
            RosterError::Member { index, fault, .. } => at_line(index, fault),
            other => other,
        })?;
        for (index, member) in roster.members.iter().enumerate() {
            member.check_points().map_err(|fault| at_line(index, fault))?;
        }
        Ok(roster)
    }

    /// The text of this roster's file.
    pub fn to_toml(&self) -> String {
        let Self { network, mtu, max_block_size, .. } = self;
        let schedule = match self.schedule {
            Schedule::Any => "\"any\"".to_owned(),
            Schedule::Turns { length } => format!("{{ turns = {{ length = {length} }} }}"),
        };
        let mut text = format!(
            "network = \"{network}\"\nmtu = {mtu}\nmax_block_size = {max_block_size}\nschedule = {schedule}\n"
        );
        let mut producers = self.producers.iter().copied();
        for id in self.ids() {
            // Turns go by the order of the producers, which after a reload is not that of their ids.
            let id = if self.member(id).producer { producers.next().unwrap_or(id) } else { id };
            text.push('\n');
            text += &self.member(id).to_toml();
        }
        text
    }

    /// The network's name.
    pub fn network(&self) -> &str {
        &self.network
    }

    /// What links, signatures and data directories are bound to. It leaves out the members, so
    /// that nodes whose rosters differ for a while still understand each other.
    pub fn network_id(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("rhizome v1 network id");
        hasher.update(&(self.mtu as u32).to_le_bytes()).update(self.network.as_bytes());
        hasher.finalize().into()
    }

    /// A short hash of the whole roster, by which operators see whether two nodes hold the same.
    pub fn digest(&self) -> String {
        hex::encode(self.digest)
    }

    /// The largest IP packet that any member sends.
    pub fn mtu(&self) -> usize {
        self.mtu
    }

    /// Field elements in a piece.
    pub fn width(&self) -> usize {
        Geometry::width_for(self.mtu - PIECE_OVERHEAD)
    }

    /// The largest block, in bytes.
    pub fn max_block_size(&self) -> usize {
        self.max_block_size
    }

    /// Which producer may sign which height.
    pub fn schedule(&self) -> Schedule {
        self.schedule
    }

    /// The number of members.
    #[expect(clippy::len_without_is_empty, reason = "a roster always has a producer")]
    pub fn len(&self) -> usize {
        self.by_link_key.len()
    }

    /// The member with this id, or its last entry if it has left.
    ///
    /// # Panics
    /// If the id is not from this roster. Ids never come from the wire.
    pub fn member(&self, id: PeerId) -> &Member {
        &self.members[id.0 as usize]
    }

    /// Every member's id, in order.
    pub fn ids(&self) -> impl Iterator<Item = PeerId> + Clone {
        (0..).zip(&self.present).filter(|(_, present)| **present).map(|(id, _)| PeerId(id))
    }

    /// The member with this Ed25519 key.
    pub fn find(&self, key: &PublicKey) -> Option<PeerId> {
        self.find_ever(key).filter(|id| self.present[id.0 as usize])
    }

    /// The member with this X25519 key.
    pub fn find_link_key(&self, link_key: &[u8; 32]) -> Option<PeerId> {
        self.by_link_key.get(link_key).copied()
    }

    /// The producers, in roster order. Never empty.
    pub fn producers(&self) -> &[PeerId] {
        &self.producers
    }
}

fn width_at(mtu: usize) -> Result<usize, RosterError> {
    if !Roster::MTUS.contains(&mtu) {
        return Err(RosterError::Mtu(mtu));
    }
    Ok(Geometry::width_for(mtu - PIECE_OVERHEAD))
}

/// Records that `id` has `value`, unless another member has it already.
fn claim<T: Ord>(
    taken: &mut BTreeMap<T, PeerId>,
    value: T,
    id: PeerId,
    field: &'static str,
) -> Result<(), MemberFault> {
    match taken.insert(value, id) {
        Some(PeerId(other)) => Err(MemberFault::Duplicate { field, other }),
        None => Ok(()),
    }
}
