//! The frames with which a node learns that it is up to date.

use std::time::Duration;

use bytes::{Buf, BufMut};

use super::spans::{self, put_varint, take_varint};
use super::{Malformed, Post};
use crate::names::Height;
use crate::spans::Span;

/// The bytes that an answer has beyond a poll with no room.
fn answer_extra(has_clock: bool) -> usize {
    Post::LEN + 11 + if has_clock { size_of::<u64>() } else { 0 }
}

/// Asks which blocks the receiver holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Poll {
    /// Comes back in the answer, and tells the sender when it asked.
    pub stamp: u64,
    /// If this is not 0, the receiver answers for all members, as of the time when it was last up to date.
    /// If that is too long ago it polls in turn, with one less, unless none is left.
    pub hops: u8,
    /// The greatest [age](PollAnswer::age) that the sender can use.
    pub max_age: Duration,
    /// The sender needs a [firm](PollAnswer::is_firm) answer that reaches far back.
    pub is_for_denial: bool,
    /// The sender wants the receiver's [clock](PollAnswer::clock).
    pub wants_clock: bool,
    /// The sender has pins that are nearer to the public members, so it does not depend on pins of its own standing.
    pub has_nearer_pins: bool,
    /// The bytes that the answer may spend on spans. The poll is padded, so that it is no shorter than an
    /// answer with no age.
    pub room: usize,
}

/// The blocks that the sender holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PollAnswer {
    /// The poll's [stamp](Poll::stamp).
    pub stamp: u64,
    /// The sender's epoch.
    pub post: Post,
    /// The sender has caught up since its start, so its disk is not an old or empty one.
    pub is_settled: bool,
    /// With more room its floor would be lower.
    pub is_cut: bool,
    /// The answer can carry a denial. One to a poll with hops can only if it rests on a quorum of the present epoch.
    pub is_firm: bool,
    /// The sender leaves finality to its host, so the answer rests on no witness.
    pub is_sampled: bool,
    /// The poll had hops, and the answer holds only if the chain has no block yet.
    pub is_founding: bool,
    /// The witnesses that the sender's post wishes for are in office.
    pub is_granted: bool,
    /// The sender keeps blocks on both sides of a leap that is on probation.
    pub has_leap: bool,
    /// If the poll had hops: how long ago the sender was last up to date.
    pub age: Duration,
    /// If the poll wanted it: the nanoseconds on the clock that dates the sender's [vouchers](super::Voucher).
    pub clock: Option<u64>,
    /// The sender cannot tell whether the heights up to this one had blocks.
    pub floor: Height,
    /// The room that its newest blocks take. If the poll had less, the answer is incomplete.
    pub needs: u16,
    /// The heights whose blocks it can supply, highest first.
    pub held: Vec<Span>,
    /// Further heights at which it has delivered a block, highest first.
    pub used: Vec<Span>,
}

impl Poll {
    pub(super) fn parse(rest: &mut &[u8]) -> Result<Poll, Malformed> {
        let (stamp, hops) = (rest.try_get_u64()?, rest.try_get_u8()?);
        let max_age = Duration::from_nanos(take_varint(rest)?);
        let flags = rest.try_get_u8()?;
        let [is_for_denial, wants_clock, has_nearer_pins] = [1, 2, 4].map(|bit| flags & bit != 0);
        let room = std::mem::take(rest).len().checked_sub(answer_extra(wants_clock));
        Ok(Poll {
            stamp,
            hops,
            max_age,
            is_for_denial,
            wants_clock,
            has_nearer_pins,
            room: room.ok_or(Malformed)?,
        })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.stamp);
        out.put_u8(self.hops);
        put_varint(out, self.max_age.as_nanos() as u64);
        out.put_u8(
            u8::from(self.is_for_denial)
                | u8::from(self.wants_clock) << 1
                | u8::from(self.has_nearer_pins) << 2,
        );
        out.put_bytes(0, answer_extra(self.wants_clock) + self.room);
    }
}

impl PollAnswer {
    pub(super) fn parse(rest: &mut &[u8]) -> Result<PollAnswer, Malformed> {
        let (stamp, flags) = (rest.try_get_u64()?, rest.try_get_u8()?);
        let [is_settled, is_cut, is_firm, is_granted, has_leap, has_clock, is_sampled, is_founding] =
            [1, 2, 4, 8, 16, 32, 64, 128].map(|bit| flags & bit != 0);
        let age = Duration::from_nanos(take_varint(rest)?);
        let clock = has_clock.then(|| rest.try_get_u64()).transpose()?;
        let (floor, needs) = (Height(rest.try_get_u64()?), rest.try_get_u16()?);
        let post = Post::parse(rest)?;
        let (held, used) = (spans::parse(rest)?, spans::parse(rest)?);
        Ok(PollAnswer {
            stamp,
            is_settled,
            is_cut,
            is_firm,
            is_sampled,
            is_founding,
            is_granted,
            has_leap,
            age,
            clock,
            floor,
            needs,
            post,
            held,
            used,
        })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.stamp);
        out.put_u8(
            u8::from(self.is_settled)
                | u8::from(self.is_cut) << 1
                | u8::from(self.is_firm) << 2
                | u8::from(self.is_granted) << 3
                | u8::from(self.has_leap) << 4
                | u8::from(self.clock.is_some()) << 5
                | u8::from(self.is_sampled) << 6
                | u8::from(self.is_founding) << 7,
        );
        put_varint(out, self.age.as_nanos() as u64);
        if let Some(clock) = self.clock {
            out.put_u64(clock);
        }
        out.put_u64(self.floor.0);
        out.put_u16(self.needs);
        self.post.write(out);
        spans::write(&self.held, out);
        spans::write(&self.used, out);
    }
}
