//! Who is in a Rhizome network, and who a node's neighbours are. Nothing here knows of blocks, does
//! I/O or reads a clock.
//!
//! - An [`Identity`] is a node's secret, from which all its keys follow.
//! - A [`Roster`] lists the members, where they are, and which of them produce.
//! - An [`Overlay`] keeps a node linked to up to [`MAX_NEIGHBOURS`] members, most of them near, and
//!   seals and opens the datagrams that pass between them.

mod identity;
mod link_proof;
mod names;
mod overlay;
mod roster;

pub use identity::{Identity, KeyFileError, Signatures};
pub use link_proof::LinkProof;
pub use names::PublicKey;
pub use overlay::{
    Beacon, Change, DialReason, FetchFault, MAX_NEIGHBOURS, MAX_REFERRALS, Openness, Overlay,
    OverlayTuning, Pin, Referral, Reply, Request, Role, RosterDigest, RosterFetch, Welcome,
    eligible, lot,
};
pub use roster::{
    AddressError, ChangeKind, Committee, Digest, Edit, Finality, FinalityError, Genesis, Keepers,
    Member, MemberAddress, MemberChange, MemberFault, MemberName, NameError, NoSchedule, Place,
    Positions, Roster, RosterError, Schedule, SiftedEntry, SignerKey, SlotClock, Stakes, Standing,
    SuccessionError, Terms, Votes, WithoutPosition, WitnessSet,
};
