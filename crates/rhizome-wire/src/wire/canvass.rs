//! The frames with which a node that goes by its pins learns which blocks may have been confirmed at some heights.

use std::time::Duration;

use bytes::{Buf, BufMut};

use super::{MAX_DIRECT_FRAME, Malformed, Post, take};
use crate::names::{BlockHash, Height};

/// The bytes of each frame besides its heights, with its kind.
const CANVASS_HEAD: usize = 1 + 8 + 1 + 4 + 1 + 1;
const TALLIES_HEAD: usize = 1 + 8 + Post::LEN + 1;
/// The bytes of a tally before its hashes.
const TALLY_HEAD: usize = 8 + 4 + 1;
/// A canvass has room for one hash at each height, and for this many bytes more, so that any one tally fits.
const SPARE_ROOM: usize = 32 * Tally::MAX_CANDIDATES;

const COUNT: u8 = 3;
const IS_FINAL: u8 = 4;
const HOLDS_FIRST: u8 = 8;
const HOLDS_OTHER: u8 = 16;

/// Asks for a [`Tally`] at each of some heights. It is padded, so that it is no shorter than the answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Canvass {
    /// Comes back in the answer.
    pub stamp: u64,
    /// At 0 the receiver speaks for itself alone. At 1 it says what it knows from those whom it goes by, and with
    /// more it asks them in turn.
    pub hops: u8,
    /// The receiver is to ask in turn if what it knows is older.
    pub max_age: Duration,
    /// At most [`Self::MAX_HEIGHTS`].
    pub heights: Vec<Height>,
    /// The tallies must rest on a quorum, and name the blocks that those have had but cannot supply too.
    pub is_for_denial: bool,
}

/// Which blocks may have been confirmed at a height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally {
    /// The height.
    pub height: Height,
    /// A majority held no other block there. Those with the most holders come first.
    pub candidates: Vec<BlockHash>,
    /// How long ago that was.
    pub age: Duration,
    /// A majority hold the one candidate, so the tally never changes.
    pub is_final: bool,
    /// The block that the sender holds there itself.
    pub held: Option<BlockHash>,
}

/// The answer to a [`Canvass`]. It leaves out the heights of which the sender knows nothing yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tallies {
    /// The canvass's [stamp](Canvass::stamp).
    pub stamp: u64,
    /// The sender's epoch.
    pub post: Post,
    /// See [`PollAnswer::is_settled`](super::PollAnswer::is_settled).
    pub is_settled: bool,
    /// As [in the canvass](Canvass::is_for_denial).
    pub is_for_denial: bool,
    /// As many as [fit](Canvass::fitting).
    pub tallies: Vec<Tally>,
}

impl Canvass {
    /// The most heights that a direct datagram has room for.
    pub const MAX_HEIGHTS: usize =
        (MAX_DIRECT_FRAME - TALLIES_HEAD - SPARE_ROOM) / (TALLY_HEAD + 32);

    /// The first of these tallies, as far as the answer has room.
    pub fn fitting(&self, tallies: impl Iterator<Item = Tally>) -> Vec<Tally> {
        let fitting = tallies.scan(self.room(), |room, tally| {
            *room = room.checked_sub(TALLY_HEAD + 32 * tally.hashes().count())?;
            Some(tally)
        });
        fitting.collect()
    }

    fn room(&self) -> usize {
        SPARE_ROOM + self.heights.len() * (TALLY_HEAD + 32)
    }

    fn padding(&self) -> usize {
        TALLIES_HEAD + self.room() - CANVASS_HEAD - 8 * self.heights.len()
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Canvass, Malformed> {
        let (stamp, hops, max_age) = (rest.try_get_u64()?, rest.try_get_u8()?, take_age(rest)?);
        let heights = (0..rest.try_get_u8()?).map(|_| rest.try_get_u64().map(Height));
        let heights = heights.collect::<Result<_, _>>()?;
        let is_for_denial = rest.try_get_u8()? & 1 != 0;
        let canvass = Canvass { stamp, hops, max_age, heights, is_for_denial };
        let is_sound = canvass.heights.len() <= Self::MAX_HEIGHTS
            && std::mem::take(rest).len() == canvass.padding();
        is_sound.then_some(canvass).ok_or(Malformed)
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.stamp);
        out.put_u8(self.hops);
        put_age(out, self.max_age);
        out.put_u8(self.heights.len() as u8);
        self.heights.iter().for_each(|height| out.put_u64(height.0));
        out.put_u8(self.is_for_denial.into());
        out.put_bytes(0, self.padding());
    }
}

impl Tally {
    /// A confirmed block has the most or the second most holders in any majority. One more is for liars.
    pub const MAX_CANDIDATES: usize = COUNT as usize;

    /// The held block, unless it is the first candidate.
    fn other_held(&self) -> Option<&BlockHash> {
        self.held.as_ref().filter(|&held| Some(held) != self.candidates.first())
    }

    /// The candidates, and then the held block.
    pub fn hashes(&self) -> impl Iterator<Item = BlockHash> {
        self.candidates.iter().chain(self.other_held()).copied()
    }

    fn parse(rest: &mut &[u8]) -> Result<Tally, Malformed> {
        let (height, age) = (Height(rest.try_get_u64()?), take_age(rest)?);
        let flags = rest.try_get_u8()?;
        let mut take_hash = || take::<32>(rest).map(BlockHash::from);
        let candidates: Vec<_> =
            (0..flags & COUNT).map(|_| take_hash()).collect::<Result<_, _>>()?;
        let held = match flags & (HOLDS_FIRST | HOLDS_OTHER) {
            0 => None,
            HOLDS_FIRST => Some(*candidates.first().ok_or(Malformed)?),
            HOLDS_OTHER => Some(take_hash()?),
            _ => return Err(Malformed),
        };
        let is_final = flags & IS_FINAL != 0;
        if is_final && candidates.len() != 1 {
            return Err(Malformed);
        }
        Ok(Tally { height, candidates, age, is_final, held })
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.height.0);
        put_age(out, self.age);
        let holds = match (self.held, self.other_held()) {
            (None, _) => 0,
            (_, None) => HOLDS_FIRST,
            _ => HOLDS_OTHER,
        };
        out.put_u8(self.candidates.len() as u8 | holds | if self.is_final { IS_FINAL } else { 0 });
        self.hashes().for_each(|hash| out.put_slice(&hash.0));
    }
}

impl Tallies {
    pub(super) fn parse(rest: &mut &[u8]) -> Result<Tallies, Malformed> {
        let (stamp, post) = (rest.try_get_u64()?, Post::parse(rest)?);
        let (flags, mut tallies) = (rest.try_get_u8()?, Vec::new());
        while !rest.is_empty() {
            tallies.push(Tally::parse(rest)?);
        }
        Ok(Tallies {
            stamp,
            post,
            is_settled: flags & 1 != 0,
            is_for_denial: flags & 2 != 0,
            tallies,
        })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.stamp);
        self.post.write(out);
        out.put_u8(u8::from(self.is_settled) | u8::from(self.is_for_denial) << 1);
        self.tallies.iter().for_each(|tally| tally.write(out));
    }
}

fn take_age(rest: &mut &[u8]) -> Result<Duration, Malformed> {
    Ok(Duration::from_micros(rest.try_get_u32()?.into()))
}

/// Rounds up, so that no tally gets younger on its way.
fn put_age(out: &mut Vec<u8>, age: Duration) {
    out.put_u32(age.as_nanos().div_ceil(1000).try_into().unwrap_or(u32::MAX));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Frame;

    #[test]
    fn an_answer_has_a_tally_and_is_no_longer_than_its_canvass() {
        for (count, candidates) in (1..=Canvass::MAX_HEIGHTS as u64).zip([3, 0, 1, 2].repeat(9)) {
            for held in [None, Some(0), Some(9)].map(|byte| byte.map(|byte| BlockHash([byte; 32])))
            {
                let (heights, age) = ((1..=count).map(Height).collect(), Duration::from_millis(7));
                let is_for_denial = held.is_some();
                let canvass = Canvass { stamp: 1, hops: 2, max_age: age, heights, is_for_denial };
                let tallies = canvass.fitting(canvass.heights.iter().map(|&height| Tally {
                    height,
                    candidates: (0..candidates).map(|byte| BlockHash([byte; 32])).collect(),
                    age,
                    is_final: candidates == 1,
                    held,
                }));
                assert!(tallies.len() as u64 == count || tallies[0].hashes().count() > 1);
                let answer = Tallies {
                    stamp: 1,
                    post: Post::default(),
                    is_settled: true,
                    is_for_denial,
                    tallies,
                };
                let [asked, said] =
                    [Frame::Canvass(canvass), Frame::Tallies(answer)].map(|frame| {
                        let bytes = frame.to_vec();
                        assert_eq!(Frame::parse(&bytes), Ok(frame));
                        assert_eq!(Frame::parse(&bytes[..bytes.len() - 1]), Err(Malformed));
                        bytes.len()
                    });
                assert!(said <= asked && asked <= MAX_DIRECT_FRAME);
            }
        }
    }
}
