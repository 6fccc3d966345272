//! A limit on the live blocks that one producer may announce without sending them.
//!
//! A live header costs every node feedback, so a producer whose blocks do not come soon runs out of
//! credit. Any of its blocks that do exist are still caught up on.

use rhizome_link::Time;

use crate::names::PublicKey;
use crate::time::LIVE_FOR;

/// The most live blocks of one account that may have been announced and not yet have come.
const MAX_OUTSTANDING: usize = 24;

/// A producer's key, or none for the one account that all blocks far ahead of the chain share.
pub(super) type Account = Option<PublicKey>;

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn only_blocks_that_do_not_come_use_up_credit_and_only_their_producer_s() {
        let (mut credit, spammer) = (Credit::default(), Some(PublicKey([1; 32])));
        assert_eq!((1..100).filter(|&it| credit.take(at(0), spammer, it)).count(), MAX_OUTSTANDING);
        assert!(credit.take(at(0), Some([2; 32].into()), 100));
        credit.repay(1);
        assert!(credit.take(at(0), spammer, 101) && !credit.take(at(0), spammer, 102));
        assert!(credit.take(at(0) + LIVE_FOR, spammer, 102));
    }
}
