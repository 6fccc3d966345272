//! [Sifting](Roster::sift) the text of a roster, in which an entry may not even parse.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::member::default_stake;
use super::sections::{self, Part};
use super::{Entries, Member, MemberFault, Roster, RosterError, RosterFile, as_text};
use crate::names::PublicKey;

/// An entry that a sifted roster does not have as it was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiftedEntry {
    /// The entry's position in the text, from 0.
    pub index: usize,
    /// Its key, if that can be read.
    pub key: Option<PublicKey>,
    /// What is wrong with the entry.
    pub error: String,
    /// Whether the roster has the key all the same, by the member's last entry or by an earlier one in the text.
    pub is_member: bool,
}

/// The fields of an entry that its chain decides. The member may have written the others.
#[derive(Deserialize)]
struct Grant {
    key: PublicKey,
    #[serde(default = "default_stake")]
    stake: u64,
    #[serde(default)]
    producer: bool,
    first_height: Option<u64>,
    last_height: Option<u64>,
}

#[derive(Deserialize)]
struct Grants {
    member: [Grant; 1],
}

impl Grant {
    fn of(&Member { key, stake, producer, first_height, last_height, .. }: &Member) -> Grant {
        Grant { key, stake, producer, first_height, last_height }
    }

    /// The member's entry in the `last` roster, with what the chain now gives it. An entry without generators stays a relay's.
    fn with_entry_in(&self, last: &Roster) -> Option<Member> {
        let &Grant { key, stake, producer, first_height, last_height } = self;
        let former = Member { stake, ..last.member(last.find(&key)?).clone() };
        Some(if producer && former.producer {
            Member { first_height, last_height, ..former }
        } else {
            let (generators, signers, witnesses, first_height, last_height) = Default::default();
            Member {
                producer: false,
                generators,
                signers,
                witnesses,
                first_height,
                last_height,
                ..former
            }
        })
    }
}

/// An entry that cannot be taken as it is, and why.
type Unfit = (Option<Grant>, String);

impl Roster {
    /// Reads a roster file that follows this roster, and [sifts](Self::sift) its entries with the `seed`. This takes no
    /// account of blocks, so a chain that has begun calls [`sift_next_after`](Self::sift_next_after).
    pub fn sift_next(
        &self,
        bytes: &[u8],
        seed: [u8; 32],
    ) -> Result<(Roster, Vec<SiftedEntry>), RosterError> {
        self.sift_next_after(bytes, seed, |_| 0)
    }

    /// Reads a roster file that follows this roster, and [sifts](Self::sift_after) its entries.
    ///
    /// A member whose entry has gone bad stays with its last one, and gets its new stake and term. Otherwise a recent
    /// leader could have its own blocks disowned, or the whole roster refused for that. The text must be TOML, and
    /// the settings above the entries must be right.
    pub fn sift_next_after(
        &self,
        bytes: &[u8],
        seed: [u8; 32],
        signed_up_to: impl Fn(&PublicKey) -> u64,
    ) -> Result<(Roster, Vec<SiftedEntry>), RosterError> {
        let text = as_text(bytes)?;
        let parts = sections::split_off_entries(text);
        let mut file: RosterFile = parts[0].parse(text)?;
        let count = file.member.len() + parts.len() - 1;
        if count > Self::MAX_MEMBERS {
            return Err(RosterError::TooManyMembers(count));
        }
        let mtu = file.mtu.unwrap_or(Self::DEFAULT_MTU);
        let inline = std::mem::take(&mut file.member).into_iter().map(Spanned::into_inner);
        let tables = parts[1..].iter().map(|part| read_entry(part, text));

        let (mut members, mut written, mut faults) = (Vec::new(), Vec::new(), Vec::new());
        for (index, entry) in inline.map(|member| Ok(Ok(member))).chain(tables).enumerate() {
            let member = entry?.and_then(|member| self.check_if_member(member, mtu));
            let member = member.map(Some).unwrap_or_else(|(grant, error)| {
                faults.push((index, grant.as_ref().map(|grant| grant.key), error));
                grant?.with_entry_in(self)
            });
            written.extend(member.as_ref().map(|member| (index, member.key)));
            members.extend(member);
        }
        for (place, mut fault) in
            Self::sift_after(&mut members, mtu, Some(self), seed, signed_up_to)
        {
            if let MemberFault::Duplicate { other, .. } = &mut fault {
                *other = written[*other as usize].0 as u32;
            }
            let (index, key) = written[place];
            faults.push((index, Some(key), fault.to_string()));
        }
        faults.sort_by_key(|&(index, ..)| index);
        faults.dedup_by_key(|&mut (index, ..)| index);

        let roster = Self::of_file(file, members)?;
        let sifted = faults.into_iter().map(|(index, key, error)| {
            let is_member = key.is_some_and(|key| roster.find(&key).is_some());
            SiftedEntry { index, key, error, is_member }
        });
        let sifted = sifted.collect();
        Ok((roster, sifted))
    }

    /// Checks the entry of one of this roster's members, unless its last entry would be no different.
    fn check_if_member(&self, member: Member, mtu: usize) -> Result<Member, Unfit> {
        let grant = Grant::of(&member);
        if let Some(last) = grant.with_entry_in(self)
            && member != (Member { salt: member.salt, link_proof: member.link_proof, ..last })
            && let Err(fault) = member.check(mtu)
        {
            return Err((Some(grant), fault.to_string()));
        }
        Ok(member)
    }
}

/// Fails as a whole if the part is not TOML, since a stray bracket or quote would swallow the entries after it.
fn read_entry(part: &Part, text: &str) -> Result<Result<Member, Unfit>, RosterError> {
    match part.try_parse::<Entries>(text) {
        Ok(Entries { member }) => {
            let only = member.into_iter().next().expect("each part begins with `[[member]]`");
            Ok(Ok(only.into_inner()))
        }
        Err((_, error)) => {
            part.parse::<IgnoredAny>(text)?;
            let grant = part.try_parse(text).ok().map(|Grants { member: [grant] }| grant);
            Ok(Err((grant, error)))
        }
    }
}
