//! Making a roster of entries that strangers wrote.

use rhizome_link::PeerId;

use super::{Claims, Member, MemberFault, Roster};
use crate::names::PublicKey;

impl Roster {
    /// Leaves only entries that [`Self::new`] takes, and returns the former positions and faults of the
    /// others. `last` is the roster before this one, which only a network's first lacks.
    ///
    /// A link key goes to the entry that [proves](Member::link_proof) it to be its own. Otherwise a
    /// member of `last` that still has an entry keeps its link key and address, so no copy of them
    /// displaces it. If the new ones that it writes are taken, it stays in with its old ones. Other
    /// entries that clash are removed, and the earlier stays.
    ///
    /// Each newcomer gets its [salt](Member::salt) from `seed`, and members keep theirs, whatever the entries
    /// say. All nodes need the same `seed`, which nobody must have known while entries could be written.
    ///
    /// This takes no account of blocks, so a chain that has begun calls [`sift_after`](Self::sift_after).
    pub fn sift(
        members: &mut Vec<Member>,
        mtu: usize,
        last: Option<&Roster>,
        seed: [u8; 32],
    ) -> Vec<(usize, MemberFault)> {
        Self::sift_after(members, mtu, last, seed, |_| 0)
    }

    /// Like [`sift`](Self::sift), once members have blocks. `signed_up_to` gives the highest height that a member may have
    /// signed under `last`, and must be alike at all nodes. A member whose entry would disown such a block stays
    /// in with its old `generators` and `signers`.
    pub fn sift_after(
        members: &mut Vec<Member>,
        mtu: usize,
        last: Option<&Roster>,
        seed: [u8; 32],
        signed_up_to: impl Fn(&PublicKey) -> u64,
    ) -> Vec<(usize, MemberFault)> {
        let former =
            |member: &Member| last.and_then(|last| Some(last.member(last.find(&member.key)?)));
        let (mut claims, mut faults) = (Claims::default(), Vec::new());
        // Backwards, so that of two entries with one key the first holds the claims.
        for (index, member) in members.iter().enumerate().rev() {
            if let Some(former) = former(member) {
                claims.reserve(PeerId(index as u32), former);
            }
        }
        for (index, member) in members.iter().enumerate().rev() {
            if member.owns_link_key() {
                claims.link_keys.insert(member.link_key, PeerId(index as u32));
            }
        }
        for (index, mut member) in std::mem::take(members).into_iter().enumerate() {
            let id = PeerId(index as u32);
            member.salt =
                former(&member).map_or_else(|| draw_salt(&seed, &member), |former| former.salt);
            let changed =
                former(&member).filter(|former| !member.keeps_blocks_of(former, u64::MAX));
            let disowned = (changed.map(|former| (former, signed_up_to(&member.key))))
                .filter(|&(former, signed)| !member.keeps_blocks_of(former, signed));
            if let Some((former, _)) = disowned {
                member.generators.clone_from(&former.generators);
                member.signers.clone_from(&former.signers);
            }
            let Err(fault) = claims.admit(id, &member, mtu) else {
                faults.extend(disowned.map(|(_, signed)| (index, MemberFault::Disowning(signed))));
                members.push(member);
                continue;
            };
            if let (MemberFault::Duplicate { .. }, Some(former)) = (&fault, former(&member)) {
                (member.address, member.link_key) = (former.address.clone(), former.link_key);
                if claims.admit(id, &member, mtu).is_ok() {
                    members.push(member);
                }
            }
            faults.push((index, fault));
        }
        faults
    }
}

fn draw_salt(seed: &[u8; 32], newcomer: &Member) -> [u8; 16] {
    let hash = blake3::keyed_hash(seed, &newcomer.key.0);
    std::array::from_fn(|i| hash.as_bytes()[i])
}
