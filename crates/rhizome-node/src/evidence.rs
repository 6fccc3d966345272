//! The evidence that a node has kept against producers, in the form that a third party is given.

use std::io;

use rhizome_mesh::{
    BlockHash, Conflict, Equivocation, EvidenceError, PublicKey, Roster, SignedHeader,
};
use serde::{Deserialize, Serialize};

use crate::Node;

/// The claim that a producer has signed two blocks for one height, and the headers that should prove it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Case {
    /// The producer's key.
    pub producer: PublicKey,
    /// The height.
    pub height: u64,
    /// The two blocks.
    pub hashes: [BlockHash; 2],
    /// The two signed headers, in hex.
    pub headers: [String; 2],
}

/// Why a [`Case`] does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CaseError {
    /// The headers prove nothing.
    #[error(transparent)]
    Headers(#[from] EvidenceError),
    /// The headers prove another claim.
    #[error("the headers are those of another producer, height or block than the case names")]
    OtherClaim,
}

impl Case {
    /// Checks the claim against the headers, and the headers against a roster that has the producer.
    pub fn verify(&self, roster: &Roster) -> Result<(), CaseError> {
        // No header is empty, so text that is not hex is refused as malformed.
        let signed = self.headers.each_ref().map(|text| hex::decode(text).unwrap_or_default());
        let Equivocation { producer, height, hashes } = Equivocation::verify(roster, &signed)?;
        let is_claimed = (producer, height.0, hashes) == (self.producer, self.height, self.hashes);
        if is_claimed { Ok(()) } else { Err(CaseError::OtherClaim) }
    }

    fn of(conflict: &Conflict) -> Self {
        let headers = conflict.headers();
        Self {
            producer: headers[0].fields().producer,
            height: headers[0].height().0,
            hashes: headers.each_ref().map(SignedHeader::hash),
            headers: headers.each_ref().map(|header| hex::encode(header.as_bytes())),
        }
    }
}

impl Node {
    /// The cases of the window and the first eight against each producer, former members and keys too, by height. This may
    /// read files, and block.
    pub fn evidence(&self) -> io::Result<Vec<Case>> {
        let (roster, pairs) = (self.roster(), self.0.shared.store.evidence()?);
        let holds = |case: &Case| {
            matches!(
                case.verify(&roster),
                Ok(())
                    | Err(CaseError::Headers(
                        EvidenceError::NotMember | EvidenceError::OtherSigner
                    ))
            )
        };
        let mut cases = Vec::from_iter(pairs.iter().map(Case::of).filter(holds));
        cases.sort_by_key(|case| (case.height, case.producer));
        Ok(cases)
    }
}
