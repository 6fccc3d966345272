//! What a host sends and gets.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use rhizome_overlay::PublicKey;

/// The most bytes in a vote.
pub const MAX_VOTE_LEN: usize = 64 << 10;
/// The largest roster in which a vote may go to all members. Its sender pays for each.
pub const MAX_COMMITTEE: usize = 512;

/// What a vote is about: 1 to 64 ASCII letters, digits, `.`, `_` and `-`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topic(Arc<str>);

impl Topic {
    /// The most bytes in a topic.
    pub const MAX_LEN: usize = 64;

    /// The topic's name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Topic {
    type Err = VoteError;

    fn from_str(name: &str) -> Result<Topic, VoteError> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let is_valid = (1..=Topic::MAX_LEN).contains(&name.len()) && name.bytes().all(is_plain);
        is_valid.then(|| Topic(name.into())).ok_or(VoteError::BadTopic)
    }
}

impl fmt::Display for Topic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// A vote, or any other message of a consensus, that has arrived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    /// The member that sent the vote. The receiver can be sure of that, but cannot prove it to others.
    pub from: PublicKey,
    /// What the sender says that the vote is about.
    pub topic: Topic,
    /// The sender's bytes.
    pub data: Bytes,
}

/// Why a vote was sent to nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoteError {
    /// The name is no [`Topic`].
    #[error("a topic has 1 to {} ASCII letters, digits, `.`, `_` and `-`", Topic::MAX_LEN)]
    BadTopic,
    /// The vote has more than [`MAX_VOTE_LEN`] bytes.
    #[error("a message may have at most {MAX_VOTE_LEN} bytes")]
    TooLarge,
    /// This node is a follower.
    #[error("only members send messages, and this node is not in the roster")]
    NotMember,
    /// The addressee is not in the roster, or is cut off.
    #[error("the addressee is not in the roster, or this node has cut it off")]
    UnknownMember,
    /// The vote is for all, and the roster has more than [`MAX_COMMITTEE`] members.
    #[error(
        "a message to all serves a roster of at most {MAX_COMMITTEE} members, and this one has {0}; name one addressee"
    )]
    LargeCommittee(usize),
    /// The sender's ration, or the votes' share of its uplink, is used up for now.
    #[error("this node sends messages faster than its ration or its uplink allows; try again soon")]
    OverRation,
    /// The transport has stopped. A mesh never says so.
    #[error("the node has stopped")]
    Stopped,
}

/// Totals since the start. A vote to all counts once for each addressee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VoteCounters {
    /// Votes that this node has taken on.
    pub sent: u64,
    /// Those whose addressee has said that they arrived.
    pub confirmed: u64,
    /// Votes that have arrived here.
    pub received: u64,
    /// Datagrams sent for votes, those that this node relays included.
    pub datagrams: u64,
    /// Their IP bytes.
    pub bytes: u64,
}
