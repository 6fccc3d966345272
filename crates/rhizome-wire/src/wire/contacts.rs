//! The frame with which members that have no addresses learn how many of them are in touch.

use std::time::Duration;

use bytes::{Buf, BufMut};

use super::{KeyPrefix, Malformed, spans, take};
use crate::spans::Span;

const IS_EMPTY: u16 = 1 << 15;

/// The members whose blocks the sender has, each as of some time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contacts {
    /// The receiver's next frames echo this.
    pub stamp: u64,
    /// The last stamp that the sender has had from the receiver. Ages count back from its arrival.
    pub echo: u64,
    /// The sender's newest heights, highest first.
    pub held: Vec<Span>,
    /// At most [`Self::MAX_LEN`].
    pub all: Vec<Contact>,
}

/// The sender lacks no block that one member held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contact {
    /// The member.
    pub key: KeyPrefix,
    /// How long ago that was.
    pub age: Duration,
    /// The member's disk may have lost the chain.
    pub is_empty: bool,
}

impl Contacts {
    /// The most members in one frame.
    pub const MAX_LEN: usize = 48;

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Contacts, Malformed> {
        let (stamp, echo, held) = (rest.try_get_u64()?, rest.try_get_u64()?, spans::parse(rest)?);
        let mut all = Vec::new();
        while !rest.is_empty() && all.len() < Self::MAX_LEN {
            let (key, field) = (take(rest)?, rest.try_get_u16()?);
            let age = Duration::from_millis((field & !IS_EMPTY).into());
            all.push(Contact { key, age, is_empty: field & IS_EMPTY != 0 });
        }
        Ok(Contacts { stamp, echo, held, all })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.stamp);
        out.put_u64(self.echo);
        spans::write(&self.held, out);
        for Contact { key, age, is_empty } in &self.all {
            // Rounding up keeps a contact from getting younger on its way.
            let ms = age.as_nanos().div_ceil(1_000_000).min((!IS_EMPTY).into()) as u16;
            out.put_slice(key);
            out.put_u16(ms | if *is_empty { IS_EMPTY } else { 0 });
        }
    }
}
