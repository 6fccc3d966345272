//! One entry of a roster.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;

use ed25519_dalek::VerifyingKey;
use rhizome_codec::{Generators, POINT_BYTES, Trapdoor};
use serde::{Deserialize, Serialize};

use super::fields::{Fields, write_fields};
use super::{MemberAddress, MemberName, RosterError, WitnessSet, widths_at};
use crate::identity::Identity;
use crate::link_proof::LinkProof;
use crate::names::PublicKey;

/// One validator.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// What `status` and `explain` call the member. The protocol never reads it.
    pub name: Option<MemberName>,
    /// Where the others reach the member. With none it is [hidden](Standing::Hidden).
    #[serde(default)]
    pub address: MemberAddress,
    /// The Ed25519 key that names the member.
    pub key: PublicKey,
    /// The member's X25519 key, for link handshakes.
    #[serde(with = "hex")]
    pub link_key: [u8; 32],
    /// Shows that `link_key` is this member's own. Only [`Roster::sift`](super::Roster::sift) reads it, and
    /// a roster does not keep it.
    pub link_proof: Option<LinkProof>,
    /// Goes into the member's [lots](crate::lot), so that it cannot choose them with its key. Whoever
    /// admits the member draws it, after the key is final, as [`Roster::sift`](super::Roster::sift) does.
    #[serde(default, with = "hex")]
    pub salt: [u8; 16],
    /// The member's weight in every quorum. With 0 it is no witness.
    #[serde(default = "default_stake")]
    pub stake: u64,
    /// Whether the member may sign blocks.
    #[serde(default)]
    pub producer: bool,
    /// The compressed points that the member's commitments are made with. Empty unless the member is a
    /// producer.
    #[serde(default, with = "hex")]
    pub generators: Vec<u8>,
    /// The first height that this producer may sign, if not 1.
    pub first_height: Option<u64>,
    /// The last height that this producer may sign. Ending its term here, rather than removing its
    /// entry, keeps its earlier blocks valid.
    pub last_height: Option<u64>,
    /// The members that should confirm blocks in this producer's term, in place of all public members. The list
    /// [counts](super::Roster::wish) only if all producers of that term have the same.
    #[serde(default)]
    pub witnesses: Vec<PublicKey>,
    /// The keys that sign this producer's blocks in place of its own, by rising height.
    #[serde(default)]
    pub signers: Vec<SignerKey>,
}

/// A key that signs a producer's blocks from a height on, until the next one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerKey {
    /// An Ed25519 key. The member's own ends the use of a signer.
    pub key: PublicKey,
    /// The first height that the key signs.
    pub first_height: u64,
}

/// The inline table that stands in a roster file.
impl fmt::Display for SignerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{{ key = \"{}\", first_height = {} }}", self.key, self.first_height)
    }
}

fn is_usable(key: &PublicKey) -> bool {
    VerifyingKey::from_bytes(key).is_ok_and(|key| !key.is_weak())
}

pub(super) fn default_stake() -> u64 {
    Member::DEFAULT_STAKE
}

/// What the roster makes of a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// A member with an address. It finds its own neighbours, and is found.
    #[default]
    Public,
    /// A member without an address. It speaks only to the peers that it pins, its sentries.
    Hidden,
    /// Not a member. It speaks only to the peers that it pins, and no member depends on it.
    Follower,
}

/// What is wrong with one member's entry.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum MemberFault {
    /// A field that must be unique is not.
    #[error("`{field}` is the same as that of member {other}")]
    Duplicate {
        /// The field's name.
        field: &'static str,
        /// The member that has the same value.
        other: u32,
    },
    /// The address is a wildcard, a group or port 0.
    #[error("nobody can send to {0}; give the address at which the others reach it")]
    Address(SocketAddr),
    /// The key is not a point of full order.
    #[error("`key` is not a usable Ed25519 key")]
    Key,
    /// The generators were made for a smaller MTU, or are missing.
    #[error(
        "a producer needs {needed} generators at this MTU, not {found}; see `rhizome keygen --existing FILE --producer --mtu`"
    )]
    TooFewGenerators {
        /// How many the entry has.
        found: usize,
        /// How many the network's MTU calls for.
        needed: usize,
    },
    /// The generators are not points of the group.
    #[error("`generators` are not valid points")]
    Generators,
    /// The term is empty, or is a relay's.
    #[error("`first_height` and `last_height` are for producers, and must be in that order")]
    Term,
    /// The list of witnesses is a relay's, is too long, or has a key twice.
    #[error(
        "`witnesses` are for producers, and must be at most {} keys, each once",
        Member::MAX_WITNESSES
    )]
    Witnesses,
    /// The list of signers is a relay's, is too long or out of order, or has a bad key.
    #[error(
        "`signers` are for producers, and must be at most {} Ed25519 keys, each with a higher `first_height` than the last",
        Member::MAX_SIGNERS
    )]
    Signers,
    /// The entry would disown blocks that the member may have signed.
    #[error(
        "the member may have signed blocks up to height {0}, so `signers` may change only above that, and `generators` only grow"
    )]
    Disowning(u64),
    /// The stake is more than a roster file can hold.
    #[error("`stake` must be at most {}", Member::MAX_STAKE)]
    Stake,
}

impl Member {
    /// The most witnesses that a producer lists.
    pub const MAX_WITNESSES: usize = WitnessSet::SEATS;
    /// The most [`signers`](Self::signers) that a producer lists.
    pub const MAX_SIGNERS: usize = 64;
    /// The [`stake`](Self::stake) of an entry that names none.
    pub const DEFAULT_STAKE: u64 = 1;
    /// The largest whole number of TOML.
    pub const MAX_STAKE: u64 = i64::MAX as u64;
    /// The [`salt`](Self::salt) of an entry that names none.
    pub const NO_SALT: [u8; 16] = [0; 16];

    /// The entry of a node that only relays.
    pub fn relay(identity: &Identity, address: impl Into<MemberAddress>) -> Self {
        let link_proof = Some(LinkProof::of(identity));
        Self {
            address: address.into(),
            link_proof,
            ..Self::of_keys(identity.key(), identity.link_key())
        }
    }

    pub(super) fn of_keys(key: PublicKey, link_key: [u8; 32]) -> Self {
        Self {
            name: None,
            address: MemberAddress::default(),
            key,
            link_key,
            link_proof: None,
            salt: Self::NO_SALT,
            stake: Self::DEFAULT_STAKE,
            producer: false,
            generators: Vec::new(),
            first_height: None,
            last_height: None,
            witnesses: Vec::new(),
            signers: Vec::new(),
        }
    }

    /// The entry of a producer, for networks whose MTU is at most `mtu`.
    pub fn producer(
        identity: &Identity,
        address: impl Into<MemberAddress>,
        mtu: usize,
    ) -> Result<Self, RosterError> {
        let trapdoor = Trapdoor::from_seed(&identity.trapdoor_seed(), *widths_at(mtu)?.end());
        let generators = trapdoor.generators().to_bytes();
        Ok(Self { producer: true, generators, ..Self::relay(identity, address) })
    }

    /// The entry as it stands in a roster file.
    pub fn to_toml(&self) -> String {
        let mut text = "[[member]]\n".to_owned();
        write_fields(&mut text, self.fields());
        text
    }

    pub(super) fn fields(&self) -> Fields {
        let in_hex = |bytes: &[u8]| format!("\"{}\"", hex::encode(bytes));
        let mut fields = Fields::new();
        if let Some(name) = &self.name {
            fields.push(("name", toml::Value::from(name.to_string()).to_string()));
        }
        if !self.address.is_none() {
            fields.push(("address", format!("\"{}\"", self.address)));
        }
        fields.extend([("key", in_hex(&self.key.0)), ("link_key", in_hex(&self.link_key))]);
        fields.extend(self.link_proof.map(|proof| ("link_proof", format!("\"{proof}\""))));
        if self.salt != Self::NO_SALT {
            fields.push(("salt", in_hex(&self.salt)));
        }
        if self.stake != Self::DEFAULT_STAKE {
            fields.push(("stake", self.stake.to_string()));
        }
        if self.producer {
            fields.extend([("producer", "true".into()), ("generators", in_hex(&self.generators))]);
        }
        fields.extend(self.first_height.map(|height| ("first_height", height.to_string())));
        fields.extend(self.last_height.map(|height| ("last_height", height.to_string())));
        if !self.witnesses.is_empty() {
            let keys: Vec<_> =
                self.witnesses.iter().map(|key| format!("    \"{key}\",\n")).collect();
            fields.push(("witnesses", format!("[\n{}]", keys.concat())));
        }
        if !self.signers.is_empty() {
            let lines: String =
                self.signers.iter().map(|signer| format!("    {signer},\n")).collect();
            fields.push(("signers", format!("[\n{lines}]")));
        }
        fields
    }

    /// The key that signs this producer's block at `height`, unless that is its own.
    pub fn signer_at(&self, height: u64) -> Option<PublicKey> {
        let signer = self.signers.iter().rfind(|signer| signer.first_height <= height)?;
        (signer.key != self.key).then_some(signer.key)
    }

    /// Whether the member is a producer whose term includes `height`.
    pub(super) fn is_in_office(&self, height: u64) -> bool {
        self.producer && self.term().contains(&height)
    }

    /// The heights that the member may sign if it is a producer.
    pub fn term(&self) -> std::ops::RangeInclusive<u64> {
        self.first_height.unwrap_or(1)..=self.last_height.unwrap_or(u64::MAX)
    }

    pub(super) fn has_term(&self) -> bool {
        self.first_height.or(self.last_height).is_some()
    }

    /// Whether this entry, taken alone, may stand in a roster of this MTU. A chain can ask when the
    /// entry is submitted. [`Roster::sift`](super::Roster::sift) also looks for clashes between entries.
    pub fn check(&self, mtu: usize) -> Result<(), MemberFault> {
        for address in self.address.literal().iter() {
            if address.ip().is_unspecified() || address.ip().is_multicast() || address.port() == 0 {
                return Err(MemberFault::Address(address));
            }
        }
        if self.has_term() && !self.is_in_office(self.first_height.unwrap_or(1)) {
            return Err(MemberFault::Term);
        }
        let distinct: BTreeSet<_> = self.witnesses.iter().collect();
        let most = if self.producer { Self::MAX_WITNESSES } else { 0 };
        if distinct.len() < self.witnesses.len() || distinct.len() > most {
            return Err(MemberFault::Witnesses);
        }
        if self.stake > Self::MAX_STAKE {
            return Err(MemberFault::Stake);
        }
        if !is_usable(&self.key) {
            return Err(MemberFault::Key);
        }
        if self.signers.len() > if self.producer { Self::MAX_SIGNERS } else { 0 }
            || !self
                .signers
                .is_sorted_by(|earlier, later| earlier.first_height < later.first_height)
            || !self.signers.iter().all(|signer| is_usable(&signer.key))
        {
            return Err(MemberFault::Signers);
        }
        let (found, needed) = (self.generators.len() / POINT_BYTES, self.generators_needed(mtu));
        if found < needed {
            return Err(MemberFault::TooFewGenerators { found, needed });
        }
        if self.producer && !Generators::are_valid(&self.generators[..needed * POINT_BYTES]) {
            return Err(MemberFault::Generators);
        }
        Ok(())
    }

    /// Whether this entry admits all that the `former` one does at heights up to `last`, the terms aside.
    pub(super) fn keeps_blocks_of(&self, former: &Member, last: u64) -> bool {
        let signed = *former.term().start()..=last.min(*former.term().end());
        let changes = self.signers.iter().chain(&former.signers).map(|signer| signer.first_height);
        let mut heights = changes.chain([*signed.start()]).filter(|height| signed.contains(height));
        !(self.producer && former.producer)
            || signed.is_empty()
            || self.generators.starts_with(&former.generators)
                && heights.all(|height| self.signer_at(height) == former.signer_at(height))
    }

    /// Whether the entry proves that its link key is its own.
    pub(super) fn owns_link_key(&self) -> bool {
        self.link_proof.is_some_and(|proof| proof.holds(&self.key, &self.link_key))
    }

    /// Drops what a roster has no use for: the proof, and the generators that only a larger MTU needs.
    /// Those for a smaller one come first. Any beyond the [needed](Self::check) ones allow wider pieces, if they are valid.
    pub(super) fn fit(&mut self, mtu: usize) {
        self.link_proof = None;
        let needed = self.generators_needed(mtu).saturating_mul(POINT_BYTES);
        let useful = widths_at(mtu).map_or(0, |widths| widths.end() * POINT_BYTES);
        self.generators.truncate(useful);
        let further = self.generators.get(needed..).unwrap_or_default();
        if !self.producer || !Generators::are_valid(further) {
            self.generators.truncate(needed);
        }
    }

    fn generators_needed(&self, mtu: usize) -> usize {
        if self.producer { widths_at(mtu).map_or(usize::MAX, |widths| *widths.start()) } else { 0 }
    }
}
