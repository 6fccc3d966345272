//! A limit on the live blocks that one producer may announce without sending them.
//!
//! A live header costs every node feedback, so a producer whose blocks do not come soon runs out of
//! credit. Any of its blocks that do exist are still caught up on.

use rhizome_link::Time;

use crate::time::LIVE_FOR;

/// The most live blocks of one account that may have been announced and not yet have come.
const MAX_OUTSTANDING: usize = 24;

/// A producer's key, or none for the one account that all blocks far ahead of the chain share.
pub(super) type Account = Option<[u8; 32]>;

#[derive(Default)]
pub(super) struct Credit {
    outstanding: Vec<(Account, u64, Time)>,
}

impl Credit {
    /// Whether the account has credit for one more block.
    pub fn take(&mut self, now: Time, account: Account, height: u64) -> bool {
        self.outstanding.retain(|&(_, _, at)| now - at < LIVE_FOR);
        let used = self.outstanding.iter().filter(|(other, ..)| *other == account).count();
        if used < MAX_OUTSTANDING {
            self.outstanding.push((account, height, now));
        }
        used < MAX_OUTSTANDING
    }

    /// The block at this height has come.
    pub fn repay(&mut self, height: u64) {
        self.outstanding.retain(|&(_, other, _)| other != height);
    }
}
