//! The cookies, the rations and the roster's pages, with which a node answers strangers and keeps nothing for them.

use std::net::SocketAddr;
use std::time::Duration;

use rhizome_link::{Budget, Time};

use super::datagrams::{Cookie, PAGE_LEN, Reply, Request};
use crate::roster::Roster;

/// A cookie is good in the period in which it was made, and in the next.
const COOKIE_PERIOD: Duration = Duration::from_secs(30);

/// What to do with a request.
pub(super) enum Answer<'a> {
    Reply(Reply<'a>),
    /// The sender has proved its address, and wants a slot for this key or only a welcome.
    Welcome(Option<[u8; 32]>),
}

/// The three rations come to under 8 Mbit/s, whatever strangers send.
pub(super) struct Door {
    secret: [u8; 32],
    cookies: Budget,
    welcomes: Budget,
    pages: Budget,
    text: String,
    hash: [u8; 32],
}

impl Door {
    pub fn new(secret: [u8; 32]) -> Door {
        Door {
            secret,
            cookies: Budget::per_second(2000, 200),
            welcomes: Budget::per_second(250, 50),
            pages: Budget::per_second(500, 64),
            text: String::new(),
            hash: [0; 32],
        }
    }

    pub fn set_roster(&mut self, roster: &Roster) {
        (self.text, self.hash) = (String::new(), roster.hash());
    }

    pub fn answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        request: Request,
        roster: &Roster,
    ) -> Option<Answer<'_>> {
        let present = self.cookie(now, from);
        // The comparison of two hashes takes constant time.
        let is_good = |cookie: Cookie| {
            let is_shown = |own: Cookie| blake3::hash(&own) == blake3::hash(&cookie);
            is_shown(present) || is_shown(self.cookie(now - COOKIE_PERIOD, from))
        };
        match request {
            Request::Knock { cookie, applicant } if is_good(cookie) => {
                self.welcomes.take(now).then_some(Answer::Welcome(applicant))
            }
            Request::Page { cookie, page } if is_good(cookie) => {
                self.pages.take(now).then(|| self.page(page, roster))?.map(Answer::Reply)
            }
            _ => self.cookies.take(now).then_some(Answer::Reply(Reply::Cookie(present))),
        }
    }

    fn page(&mut self, page: u32, roster: &Roster) -> Option<Reply<'_>> {
        if self.text.is_empty() {
            self.text = roster.to_toml();
        }
        let bytes = self.text.as_bytes().chunks(PAGE_LEN).nth(page as usize)?;
        Some(Reply::Page { hash: self.hash, len: self.text.len().try_into().ok()?, page, bytes })
    }

    fn cookie(&self, now: Time, from: SocketAddr) -> Cookie {
        let period = (now - Time::ZERO).as_secs() / COOKIE_PERIOD.as_secs();
        let hash = blake3::keyed_hash(&self.secret, format!("{period} {from}").as_bytes());
        std::array::from_fn(|at| hash.as_bytes()[at])
    }
}
