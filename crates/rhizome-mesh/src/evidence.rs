//! Proof that a producer has signed two different blocks for one height, which anybody with the roster can check.
//!
//! Two headers for the same bytes prove nothing: an honest producer that restarts and publishes its block
//! again signs a new header, with another pace or parity.

use rhizome_multicast::backend::Ristretto;
use rhizome_overlay::{PublicKey, Roster};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockHash, Height};

/// What a pair of headers proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Equivocation {
    /// The key that signed both headers.
    pub producer: PublicKey,
    /// Their height.
    pub height: Height,
    /// The two blocks, which differ.
    pub hashes: [BlockHash; 2],
}

/// Why a pair of headers proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    /// One of the two is not a header.
    #[error("one of the two is not a header")]
    Malformed,
    /// The headers name different producers.
    #[error("the headers name different producers")]
    TwoProducers,
    /// The headers are for different heights.
    #[error("the headers are for different heights")]
    TwoHeights,
    /// Both headers are for the same bytes.
    #[error("both headers are for the same block")]
    SameBlock,
    /// A header is not for the roster's network.
    #[error("a header is for another network")]
    OtherNetwork,
    /// The roster lacks the producer's key.
    #[error("the producer is not in the roster")]
    NotMember,
    /// A header is signed by another key than the roster has for the producer at that height.
    #[error("a header is not signed by the key that the roster has for that producer and height")]
    OtherSigner,
    /// The producer did not sign one of the headers.
    #[error("a signature is false")]
    FalseSignature,
}

/// Whether one block could bear out both headers, as far as that shows without its bytes.
fn may_be_of_one_block(first: &SignedHeader, second: &SignedHeader) -> bool {
    match (first.is_segment(), second.is_segment()) {
        (false, false) => first.hash() == second.hash(),
        (true, true) => first.hash() == second.hash() || first.block_len() != second.block_len(),
        (true, false) => first.block_len() < second.block_len(),
        (false, true) => second.block_len() < first.block_len(),
    }
}

impl Equivocation {
    /// Checks that a member of the roster has signed these two headers, for two different blocks at one
    /// height of the roster's network.
    pub fn verify(
        roster: &Roster,
        signed: &[impl AsRef<[u8]>; 2],
    ) -> Result<Equivocation, EvidenceError> {
        let parse = |index: usize| {
            SignedHeader::parse_any(signed[index].as_ref()).map_err(|_| EvidenceError::Malformed)
        };
        let headers = [parse(0)?, parse(1)?];
        let claim = Equivocation::claimed_by(&headers[0], &headers[1])?;
        if headers.iter().any(|header| header.fields().network != roster.network_id()) {
            Err(EvidenceError::OtherNetwork)
        } else if roster.find(&claim.producer).is_none() {
            Err(EvidenceError::NotMember)
        } else if !headers.iter().all(|header| header.fields().has_listed_signer(roster)) {
            Err(EvidenceError::OtherSigner)
        } else if !headers.iter().all(SignedHeader::is_signed::<Ristretto>) {
            Err(EvidenceError::FalseSignature)
        } else {
            Ok(claim)
        }
    }

    /// What two headers prove, if their networks and signatures hold.
    pub fn claimed_by(
        first: &SignedHeader,
        second: &SignedHeader,
    ) -> Result<Equivocation, EvidenceError> {
        let (producer, height) = (first.fields().producer, first.height());
        if producer != second.fields().producer {
            Err(EvidenceError::TwoProducers)
        } else if height != second.height() {
            Err(EvidenceError::TwoHeights)
        } else if may_be_of_one_block(first, second) {
            Err(EvidenceError::SameBlock)
        } else {
            Ok(Equivocation { producer, height, hashes: [first.hash(), second.hash()] })
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rhizome_overlay::Identity;
    use rhizome_wire::header::Header;

    use super::EvidenceError::*;
    use super::*;
    use crate::fixtures::{ME, config, header, identity};

    #[test]
    fn only_two_different_blocks_of_one_member_at_one_height_are_evidence() {
        let (roster, me) = (config(ME).roster, identity(ME));
        let first = Header { producer: me.key(), ..header(5, 1000).fields().clone() };
        let rival = Header { hash: BlockHash::of(b"rival"), ..first.clone() };
        let verify = |pair: [(&Header, &Identity); 2]| {
            let signed = pair.map(|(header, signer)| header.clone().sign::<Ristretto>(signer));
            Equivocation::verify(&roster, &signed.each_ref().map(SignedHeader::as_bytes))
        };
        let (producer, hashes) = (me.key(), [first.hash, rival.hash]);
        let proven = Equivocation { producer, height: Height(5), hashes };
        assert_eq!(verify([(&first, &me), (&rival, &me)]), Ok(proven));

        let stranger = Identity::from_secret([0xee; 32]);
        let by_stranger = |header: &Header| Header { producer: stranger.key(), ..header.clone() };
        for (second, signer, error) in [
            (Header { pace: Duration::from_secs(3), ..first.clone() }, &me, SameBlock),
            (Header { height: Height(6), ..rival.clone() }, &me, TwoHeights),
            (Header { network: [9; 32], ..rival.clone() }, &me, OtherNetwork),
            (by_stranger(&rival), &stranger, TwoProducers),
            (rival.clone(), &stranger, FalseSignature),
            (Header { signer: Some(stranger.key()), ..rival.clone() }, &stranger, OtherSigner),
        ] {
            assert_eq!(verify([(&first, &me), (&second, signer)]), Err(error));
            assert_eq!(verify([(&second, signer), (&first, &me)]), Err(error));
        }
        let strangers = [first, rival].map(|header| by_stranger(&header));
        assert_eq!(verify(strangers.each_ref().map(|header| (header, &stranger))), Err(NotMember));
        assert_eq!(Equivocation::verify(&roster, &[[0; 100]; 2]), Err(Malformed));
    }
}
