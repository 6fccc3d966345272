//! Whose word proves a skip.

use rhizome_link::PeerId;
use rhizome_wire::wire::Post;

use crate::word::polls::Polls;

/// Whether these `vouchers` prove a skip, among which this node may be. The `provers` among them have a proof already.
///
/// A witness that loses its disk forgets its promise, so promises take a quorum. A proof stays true whatever its
/// holder forgets, so a majority will do if it has a prover that must be sound.
pub(super) fn is_proof(
    (vouchers, with_me): (impl Iterator<Item = (PeerId, Post)> + Clone, bool),
    provers: impl Iterator<Item = (PeerId, Post)>,
    polls: &Polls,
) -> bool {
    polls.is_most(vouchers.clone(), with_me)
        && (polls.is_quorum(vouchers, with_me) || polls.is_third(provers))
}
