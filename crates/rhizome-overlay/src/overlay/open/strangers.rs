//! The ids of the strangers that this node has lately met, and the strangers that it refuses.
//!
//! Invariant: both tables are bounded, and hold no member's cut-off. So no flood of new keys can lift one.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rhizome_link::{PeerId, Time};

use super::sites::share_site;
use crate::roster::Roster;

/// The most refusals that are remembered. The oldest goes first.
pub const MAX_BANS: usize = 1024;
/// For how long a polluter's site is refused too. Honest nodes may share it.
const SITE_BAN: Duration = Duration::from_secs(600);

/// A peer's link key, and an address at which it has answered.
pub(super) type Known = ([u8; 32], SocketAddr);

struct Ban {
    peer: Known,
    key_until: Time,
    site_until: Time,
}

#[derive(Default)]
pub(super) struct Strangers {
    /// By id. Ids are dealt in a circle, so a job that outlives a link still names the right stranger.
    ids: Vec<Known>,
    next: usize,
    bans: VecDeque<Ban>,
}

impl Strangers {
    /// Gives a stranger the next id that `is_free`.
    pub fn name(&mut self, stranger: Known, is_free: impl Fn(PeerId) -> bool) -> PeerId {
        loop {
            let (index, id) = (self.next, PeerId(Roster::STRANGERS.start + self.next as u32));
            self.next = (index + 1) % Roster::STRANGERS.len();
            match self.ids.get_mut(index) {
                Some(_) if !is_free(id) => continue,
                Some(old) => *old = stranger,
                None => self.ids.push(stranger),
            }
            return id;
        }
    }

    pub fn get(&self, id: PeerId) -> Option<Known> {
        self.ids.get(id.0.checked_sub(Roster::STRANGERS.start)? as usize).copied()
    }

    /// Refuses a key for as long as the list remembers it, and its site for a while.
    pub fn ban(&mut self, now: Time, peer: Known) {
        self.refuse(Ban { peer, key_until: Time::MAX, site_until: now + SITE_BAN });
    }

    pub fn shun(&mut self, peer: Known, until: Time) {
        self.refuse(Ban { peer, key_until: until, site_until: Time::ZERO });
    }

    fn refuse(&mut self, ban: Ban) {
        if self.bans.len() == MAX_BANS {
            let shun = self.bans.iter().position(|old| old.key_until != Time::MAX);
            if shun.is_none() && ban.key_until != Time::MAX {
                return;
            }
            self.bans.remove(shun.unwrap_or(0));
        }
        self.bans.push_back(ban);
    }

    pub fn refuses(&self, now: Time, (key, address): Known) -> bool {
        self.bans.iter().any(|ban| {
            now < ban.key_until && ban.peer.0 == key
                || now < ban.site_until && share_site(ban.peer.1, address)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stranger(number: u16) -> Known {
        let [high, low] = number.to_be_bytes();
        ([[high, low]; 16].as_flattened().try_into().unwrap(), ([11, high, low, 1], 7400).into())
    }

    #[test]
    fn a_ban_holds_for_the_key_until_the_list_is_full_and_for_the_site_only_a_while() {
        let (mut strangers, later) = (Strangers::default(), Time::ZERO + SITE_BAN);
        strangers.ban(Time::ZERO, stranger(0));
        let next_door = (stranger(1).0, stranger(0).1);
        assert!(strangers.refuses(Time::ZERO, next_door) && !strangers.refuses(later, next_door));

        (1..3000).for_each(|number| strangers.shun(stranger(number), later));
        (1..MAX_BANS as u16).for_each(|number| strangers.ban(Time::ZERO, stranger(number)));
        strangers.shun(stranger(5000), later);
        assert!(strangers.refuses(later, stranger(0)), "a shun pushes no ban out");
        strangers.ban(Time::ZERO, stranger(5000));
        assert!(!strangers.refuses(later, stranger(0)));
        assert_eq!(strangers.bans.len(), MAX_BANS);
    }

    #[test]
    fn an_id_that_is_in_use_is_not_dealt_again() {
        let mut strangers = Strangers::default();
        let linked = strangers.name(stranger(0), |_| true);
        for number in 1..1000 {
            let id = strangers.name(stranger(number), |id| id != linked);
            assert!(id != linked && Roster::is_stranger(id));
        }
        assert_eq!(strangers.get(linked), Some(stranger(0)));
    }
}
