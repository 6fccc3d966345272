//! How far each producer's keys have signed.
//!
//! A roster can strike a signer's key out, which cures a leap. The far header then stays the producer's highest, so
//! nothing here goes by one height for all of a producer's keys.

use std::collections::BTreeMap;

use rhizome_mesh::{PublicKey, Roster, SignedHeader};

use super::Ledger;
use crate::record::Header;

/// The highest delivery under each of one producer's keys. Their records stay in force when the blocks are pruned.
///
/// A delivery makes all lower ones needless, so only a cured leap keeps more than one here for long.
#[derive(Clone, Default)]
pub(super) struct Peaks(Vec<Peak>);

#[derive(Clone, Copy)]
struct Peak {
    signer: Option<PublicKey>,
    height: u64,
    index: u64,
}

impl Peaks {
    /// Takes in the delivery with the record of this index.
    pub fn insert(&mut self, header: &Header, index: u64) {
        let (signer, height) = (header.signer(), header.height);
        if !self.0.iter().any(|peak| peak.signer == signer && peak.height > height) {
            self.0.retain(|peak| peak.height > height);
            self.0.push(Peak { signer, height, index });
        }
    }

    /// The indices of the records, the highest block's first.
    pub fn indices(&self) -> impl ExactSizeIterator<Item = &u64> {
        self.0.iter().map(|peak| &peak.index)
    }
}

/// Up to which height a disk accounts for the headers of its own node, under each key.
#[derive(Clone, Debug, Default)]
pub struct Accounts {
    by_signer: BTreeMap<Option<PublicKey>, u64>,
    /// The bound for every key, since the log forgets who signed what it has pruned.
    any: u64,
}

impl Accounts {
    /// Headers up to this height may have been signed on the disk by this signer, or with `None` by the node's own key.
    pub fn under(&self, signer: Option<PublicKey>) -> u64 {
        self.by_signer.get(&signer).copied().unwrap_or(0).max(self.any)
    }
}

impl Ledger {
    /// The highest of a producer's blocks that this log has ever delivered, even if it has been pruned.
    pub fn highest(&self, producer: &PublicKey) -> Option<&Header> {
        self.header(self.highest.get(producer)?.indices().next()?)
    }

    /// The same, except for blocks whose signer `roster` has struck out. It may miss one at or below the floor.
    pub fn highest_in(&self, producer: &PublicKey, roster: &Roster) -> Option<&Header> {
        let counts = |header: &&Header| {
            header.producer().as_ref() == Some(producer) && !header.is_struck_out_by(roster)
        };
        let highest = self.highest(producer)?;
        if counts(&highest) {
            return Some(highest);
        }
        let peaks = self.highest.get(producer)?.indices().filter_map(|index| self.header(index));
        // The key that leapt has signed true blocks too.
        let mut kept = self.delivered.values().rev().filter_map(|index| self.header(index));
        peaks.filter(counts).chain(kept.find(counts)).max_by_key(|header| header.height)
    }

    /// Divides [`Start::signed`](crate::Start::signed) among the keys of the node, whose own key is `own`.
    pub fn accounts(&self, own: &PublicKey) -> Accounts {
        let signed = self.start(own).signed;
        let Some(highest) = self.highest_signed.and_then(|(_, index)| self.header(&index)) else {
            return Accounts { by_signer: BTreeMap::new(), any: signed };
        };
        let mut by_signer = BTreeMap::from([(highest.signer(), signed)]);
        let headers = self.records.keys().filter_map(|index| self.header(index));
        for header in headers.filter(|header| header.producer().as_ref() == Some(own)) {
            let height = by_signer.entry(header.signer()).or_default();
            *height = header.height.min(signed).max(*height);
        }
        Accounts { by_signer, any: self.floor().min(signed) }
    }
}

impl Header {
    /// The key that has signed for the producer, if the header parses and names one.
    pub(crate) fn signer(&self) -> Option<PublicKey> {
        SignedHeader::parse(&self.signed).ok()?.fields().signer
    }

    fn is_struck_out_by(&self, roster: &Roster) -> bool {
        SignedHeader::parse(&self.signed)
            .is_ok_and(|header| header.fields().producer_in(roster).is_none())
    }
}
