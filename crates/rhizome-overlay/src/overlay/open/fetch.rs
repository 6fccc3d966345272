//! Fetching the roster from one node that serves strangers, before this node has anything but the roster's digest.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use rhizome_link::Time;
use serde::{Deserialize, Serialize};

use super::datagrams::{Cookie, Nonce, PAGE_LEN, Reply, Request};

/// Pages are asked for at this pace, which is a little under the rate at which a node serves them.
const PACE: Duration = Duration::from_micros(2500);
/// The least time between two requests for one thing.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A source is given up once it has taken this long, and this much for each page that it has sent.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_millis(50));

/// The start of a roster's [hash](crate::Roster::hash), as 16 to 64 hex digits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct RosterDigest(Vec<u8>);

impl RosterDigest {
    /// Whether this names the roster with this text, as [`Roster::to_toml`](crate::Roster::to_toml) writes it.
    pub fn is_of(&self, text: &[u8]) -> bool {
        blake3::hash(text).as_bytes().starts_with(&self.0)
    }
}

impl FromStr for RosterDigest {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = hex::decode(text.trim()).ok().filter(|bytes| (8..=32).contains(&bytes.len()));
        bytes.map(RosterDigest).ok_or(
            "a roster's digest is 16 to 64 hex digits, as in `roster` or `roster_hash` of `/v1/status`",
        )
    }
}

impl TryFrom<String> for RosterDigest {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<RosterDigest> for String {
    fn from(digest: RosterDigest) -> String {
        digest.to_string()
    }
}

impl fmt::Display for RosterDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0))
    }
}

/// Why one source did not supply the roster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchFault {
    /// Nothing came, or too little.
    #[error(
        "does not answer, or too slowly; it must run with `open_followers`, or be an open follower"
    )]
    Silent,
    /// The source has a roster with this digest.
    #[error("has another roster, {0}")]
    OtherRoster(RosterDigest),
    /// The source announces so many bytes.
    #[error("offers a roster of {0} bytes, but at most {max} are fetched", max = RosterFetch::MAX_LEN)]
    TooLarge(u32),
    /// The pages are not those of the roster that the source has named.
    #[error("sent a text that does not have the digest")]
    Forged,
}

/// One attempt at one source.
pub struct RosterFetch {
    digest: RosterDigest,
    nonce: Nonce,
    cookie: Option<Cookie>,
    /// Empty until the first page has told the length.
    text: Vec<u8>,
    has: Vec<bool>,
    lacking: usize,
    /// The pages that may be lacking, and when each may be asked for, soonest first.
    turns: VecDeque<(u32, Time)>,
    send_at: Time,
    deadline: Time,
}

impl RosterFetch {
    /// The longest text that is fetched. It holds about 10,000 producers.
    pub const MAX_LEN: usize = 32 << 20;

    /// `nonce` must be random.
    pub fn new(now: Time, digest: RosterDigest, nonce: Nonce) -> RosterFetch {
        RosterFetch {
            digest,
            nonce,
            cookie: None,
            text: Vec::new(),
            has: vec![false],
            lacking: 1,
            turns: VecDeque::from([(0, now)]),
            send_at: now,
            deadline: now + PATIENCE.0,
        }
    }

    /// When [`poll_transmit`](Self::poll_transmit) is next needed.
    pub fn poll_timeout(&self) -> Time {
        self.turns.front().map_or(self.deadline, |&(_, at)| at.max(self.send_at))
    }

    /// The next datagram for the source, if one is due.
    pub fn poll_transmit(&mut self, now: Time) -> Result<Option<Vec<u8>>, FetchFault> {
        if now > self.deadline {
            return Err(FetchFault::Silent);
        }
        while self.turns.pop_front_if(|(page, _)| self.has[*page as usize]).is_some() {}
        let is_due = now >= self.poll_timeout();
        let Some((page, _)) = self.turns.pop_front_if(|_| is_due) else { return Ok(None) };
        self.turns.push_back((page, now + ASK_AGAIN_AFTER));
        // A timer that is a little late costs no rate.
        self.send_at = self.send_at.max(now - 8 * PACE) + PACE;
        let request = self.cookie.map_or(Request::Hello, |cookie| Request::Page { cookie, page });
        Ok(Some(request.to_vec(self.nonce)))
    }

    /// Takes in a datagram from the source. Returns the roster's text once that is whole and has the digest.
    pub fn handle_datagram(&mut self, datagram: &[u8]) -> Result<Option<Vec<u8>>, FetchFault> {
        match Reply::parse(datagram).filter(|(nonce, _)| *nonce == self.nonce) {
            Some((_, Reply::Cookie(cookie))) => {
                if self.cookie.replace(cookie).is_none() {
                    self.turns = VecDeque::from([(0, Time::ZERO)]);
                }
                Ok(None)
            }
            Some((_, Reply::Page { hash, .. })) if !hash.starts_with(&self.digest.0) => {
                Err(FetchFault::OtherRoster(RosterDigest(hash[..self.digest.0.len()].into())))
            }
            Some((_, Reply::Page { len, .. })) if len as usize > Self::MAX_LEN => {
                Err(FetchFault::TooLarge(len))
            }
            Some((_, Reply::Page { len, page, bytes, .. })) if self.cookie.is_some() => {
                self.handle_page(len as usize, page as usize, bytes)
            }
            _ => Ok(None),
        }
    }

    fn handle_page(
        &mut self,
        len: usize,
        page: usize,
        bytes: &[u8],
    ) -> Result<Option<Vec<u8>>, FetchFault> {
        if self.text.is_empty() && len > 0 {
            self.lacking = len.div_ceil(PAGE_LEN);
            (self.text, self.has) = (vec![0; len], vec![false; self.lacking]);
            self.turns = (0..self.lacking as u32).map(|page| (page, Time::ZERO)).collect();
        }
        let place = self.text.chunks_mut(PAGE_LEN).nth(page);
        let place = place.filter(|place| place.len() == bytes.len()).ok_or(FetchFault::Forged)?;
        if !std::mem::replace(&mut self.has[page], true) {
            place.copy_from_slice(bytes);
            self.lacking -= 1;
            self.deadline += PATIENCE.1;
        }
        if self.lacking > 0 {
            Ok(None)
        } else if self.digest.is_of(&self.text) {
            Ok(Some(self.text.clone()))
        } else {
            Err(FetchFault::Forged)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fetches `wanted` from a source that names it, announces `len` bytes, sends `text` and loses every third request.
    fn fetch(wanted: &[u8], len: u32, text: &[u8]) -> (Result<Vec<u8>, FetchFault>, Duration) {
        let hash = blake3::hash(wanted);
        let mut fetch = RosterFetch::new(Time::ZERO, hash.to_hex().parse().unwrap(), [1; 8]);
        let mut now = Time::ZERO;
        let mut run = || {
            for count in 0.. {
                now = now.max(fetch.poll_timeout());
                let Some(request) = fetch.poll_transmit(now)?.filter(|_| count % 3 > 0) else {
                    continue;
                };
                let (nonce, request) = Request::parse(&request).unwrap();
                let reply = match request {
                    Request::Page { page, .. } => {
                        let Some(bytes) = text.chunks(PAGE_LEN).nth(page as usize) else {
                            continue;
                        };
                        Reply::Page { hash: hash.into(), len, page, bytes }
                    }
                    _ => Reply::Cookie([2; 16]),
                };
                if let Some(text) = fetch.handle_datagram(&reply.to_vec(nonce))? {
                    return Ok(text);
                }
            }
            unreachable!()
        };
        (run(), now - Time::ZERO)
    }

    #[test]
    fn the_roster_of_3000_producers_comes_through_heavy_loss() {
        let text = Vec::from_iter((0..9_200_000).map(|at| (at % 251) as u8));
        assert!(fetch(&text, 9_200_000, &text).0 == Ok(text));
    }

    #[test]
    fn a_source_that_lies_overstates_or_stalls_is_given_up() {
        let (text, other) = ([1; 5000], [2; 5000]);
        assert_eq!(fetch(&text, 5000, &other).0, Err(FetchFault::Forged));
        let (oversized, took) = fetch(&text, u32::MAX, &text);
        assert!(oversized == Err(FetchFault::TooLarge(u32::MAX)) && took < Duration::from_secs(1));
        let (stalled, took) = fetch(&text, 30 << 20, &text[..PAGE_LEN]);
        assert!(stalled == Err(FetchFault::Silent) && took < 2 * PATIENCE.0);
    }
}
