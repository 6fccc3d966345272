//! The frames with which a node learns which block a member has stored at each height.

use bytes::{Buf, BufMut};

use super::spans::{self, put_varint, take_varint, varint_len};
use super::{MAX_DIRECT_FRAME, Malformed, Post, take};
use crate::names::{BlockHash, Height};
use crate::spans::Span;

/// The bytes that an answer with no spans and no names has beyond a request with no padding.
const ANSWER_EXTRA: usize = Post::LEN + 8 + 1;
/// The most bytes that two LEB128 numbers take, and so a span.
const TWO_NUMBERS: usize = 20;
/// The most bytes that a name takes.
const MAX_NAME_LEN: usize = TWO_NUMBERS + 32 + 1;
/// The most names in an answer that are above its heights.
const MAX_ABOVE: usize = 2;

/// Asks which blocks the receiver has delivered at some heights.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamesRequest {
    /// Comes back in the answer.
    pub stamp: u64,
    /// The heights. There is at least one.
    pub heights: Span,
    /// The sender goes by its pins. So each [`Name::previous`] is to be what the receiver has proven, and not
    /// what it has promised. The receiver also names a rival where it has delivered no block of the height's own,
    /// but never as [held](Name::is_held).
    pub is_second_hand: bool,
    /// The answer is to list the [proven](Names::proven) heights too.
    pub wants_proven: bool,
    /// The sender is taking office or returning to it, and rules out the blocks that too few name.
    pub is_for_office: bool,
    /// The [digest](Name::digest) of the names that the sender expects at the heights. If that is right, the answer
    /// leaves them out. There are at most [`Self::MAX_GUESSED`].
    pub guess: Option<[u8; 32]>,
    /// The bytes that the answer may spend on spans and names. The request is padded, so that it is no
    /// shorter than the answer.
    pub room: usize,
}

/// The first block that a node has delivered at a height, whether or not it still has the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    /// The block's height.
    pub height: Height,
    /// The hash of the block's bytes.
    pub hash: BlockHash,
    /// The node never gives a receipt for a height between this one and the block's.
    pub previous: Height,
    /// The node lists the height as [held](super::PollAnswer::held) when it is polled.
    pub is_held: bool,
    /// The node has only inherited the block, at an open height. So its disk has given no receipt for the block.
    pub is_inherited: bool,
}

/// The blocks that the sender has delivered at some heights.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Names {
    /// The request's [stamp](NamesRequest::stamp).
    pub stamp: u64,
    /// The sender's epoch.
    pub post: Post,
    /// The sender cannot tell whether the heights up to this one had blocks.
    pub floor: Height,
    /// The top part of the request's heights, for which this answer is complete.
    pub heights: Span,
    /// Those of the heights that the sender has closed, highest first.
    pub closed: Vec<Span>,
    /// Those of the heights for which the sender has a proof that no block can be confirmed there.
    /// Highest first, and only [on request](NamesRequest::wants_proven).
    pub proven: Vec<Span>,
    /// The names at the heights, highest first. Up to two from above come before them, if their skips reach into
    /// the heights: the nearest, and the one that reaches lowest. A closed height may have several, the likeliest first.
    pub names: Vec<Name>,
    /// The names at the heights are left out, since they are those of the request's [guess](NamesRequest::guess).
    pub is_as_guessed: bool,
}

impl NamesRequest {
    /// The most names that a guess stands for.
    pub const MAX_GUESSED: usize = 256;
    /// The least room with which an answer always covers one height.
    pub const MIN_ROOM: usize = (MAX_ABOVE + 1) * MAX_NAME_LEN + TWO_NUMBERS;
    /// The most room that a direct datagram has.
    pub const MAX_ROOM: usize = MAX_DIRECT_FRAME - (1 + 8 + 16 + 1) - ANSWER_EXTRA;

    /// A request with room for a name at each height, or with all the room there is.
    pub fn new(stamp: u64, heights: Span) -> NamesRequest {
        let more = heights.end().0.saturating_sub(heights.start().0).min(Self::MAX_ROOM as u64);
        let room = (Self::MIN_ROOM + more as usize * MAX_NAME_LEN).min(Self::MAX_ROOM);
        let [is_second_hand, wants_proven, is_for_office] = [false; 3];
        NamesRequest {
            stamp,
            heights,
            is_second_hand,
            wants_proven,
            is_for_office,
            guess: None,
            room,
        }
    }

    /// The answer of a node that has these `closed` heights and `names`, both highest first and neither limited
    /// to the request's heights. There is none if the request has too little room.
    pub fn answer(
        &self,
        (post, floor): (Post, Height),
        closed: impl Iterator<Item = Span>,
        names: impl Iterator<Item = Name>,
    ) -> Option<Names> {
        let (bottom, top) = self.heights.clone().into_inner();
        let spare = self.room.min(Self::MAX_ROOM).checked_sub(Self::MIN_ROOM)?;
        let all_closed = Vec::from_iter(within(closed, bottom, top));
        let (closed, closed_len) = spans::fitting(all_closed.clone(), TWO_NUMBERS + spare / 2);
        let mut lowest = all_closed.get(closed.len()).map_or(bottom, |span| span.end().plus(1));

        let mut names = names.peekable();
        let above = std::iter::from_fn(|| names.next_if(|name| name.height > top));
        let skipping = Vec::from_iter(above.filter(|name| name.previous < top));
        let deepest = skipping.iter().rev().min_by_key(|name| name.previous.max(bottom.below()));
        let mut fitting = Vec::from_iter(deepest.into_iter().chain(skipping.last()).copied());
        fitting.dedup();
        let mut room = Self::MIN_ROOM + spare - closed_len - fitting.len() * MAX_NAME_LEN;
        let within_heights = std::iter::from_fn(|| names.next_if(|name| name.height >= bottom));
        let most = if self.guess.is_some() { Self::MAX_GUESSED + 1 } else { 0 };
        let first = Vec::from_iter(within_heights.take(most));
        let is_as_guessed = first.len() < most && self.guess == Some(Name::digest(&first));
        for name in first.into_iter().chain(names).take_while(|_| !is_as_guessed) {
            let len = name.numbers(fitting.last()).map(varint_len).iter().sum::<usize>() + 32 + 1;
            if name.height < lowest || len > room {
                // A height's names stay together, but an answer covers one height at least.
                lowest = lowest.max(name.height.plus(1).min(top));
                fitting.retain(|name| name.height >= lowest);
                break;
            }
            room -= len;
            fitting.push(name);
        }
        let closed = within(closed.into_iter(), lowest, top).collect();
        Some(Names {
            stamp: self.stamp,
            post,
            floor,
            heights: lowest..=top,
            closed,
            proven: Vec::new(),
            names: fitting,
            is_as_guessed,
        })
    }

    /// Adds the `proven` heights, highest first, to this request's answer if they are wanted. The answer then
    /// ends above the first span or name that does not fit.
    pub fn add_proven(&self, page: &mut Names, proven: impl Iterator<Item = Span>) {
        if !self.wants_proven {
            return;
        }
        let (mut asked, mut said) = (Vec::new(), Vec::new());
        NamesRequest { room: self.room.min(Self::MAX_ROOM), ..self.clone() }.write(&mut asked);
        let (mut bottom, top) = page.heights.clone().into_inner();
        let all = Vec::from_iter(within(proven, bottom, top));
        let (fitting, lowest) = loop {
            said.clear();
            page.write(&mut said);
            let wanted = || within(all.iter().cloned(), bottom, top);
            let fitting = spans::fitting(wanted(), asked.len() - said.len()).0;
            let left_out = wanted().nth(fitting.len());
            // An answer covers one height at least. To leave a proof out is safe.
            let lowest = left_out.map_or(bottom, |span| span.end().plus(1).min(top));
            match page.names.pop_if(|name| name.height < lowest) {
                Some(name) => bottom = name.height.plus(1),
                None => break (fitting, lowest),
            }
        };
        (page.proven, page.heights) = (fitting, lowest..=top);
        page.closed = within(page.closed.drain(..), lowest, top).collect();
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<NamesRequest, Malformed> {
        let (stamp, heights) = (rest.try_get_u64()?, take_heights(rest)?);
        let flags = rest.try_get_u8()?;
        let [is_second_hand, wants_proven, is_for_office] = [1, 2, 4].map(|bit| flags & bit != 0);
        let mut padding = std::mem::take(rest);
        let room = padding.len().checked_sub(ANSWER_EXTRA).ok_or(Malformed)?;
        let guess = (flags & 8 != 0).then(|| take(&mut padding)).transpose()?;
        Ok(NamesRequest {
            stamp,
            heights,
            is_second_hand,
            wants_proven,
            is_for_office,
            guess,
            room,
        })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.stamp);
        put_heights(out, &self.heights);
        out.put_u8(
            u8::from(self.is_second_hand)
                | u8::from(self.wants_proven) << 1
                | u8::from(self.is_for_office) << 2
                | u8::from(self.guess.is_some()) << 3,
        );
        let guess = self.guess.as_ref().map_or(&[][..], |guess| guess);
        out.put_slice(guess);
        out.put_bytes(0, ANSWER_EXTRA + self.room - guess.len());
    }
}

impl Name {
    /// Stands for these names, which are highest first.
    pub fn digest(names: &[Name]) -> [u8; 32] {
        let mut bytes = Vec::new();
        put_names(&mut bytes, names);
        blake3::derive_key("rhizome 1 names", &bytes)
    }

    /// The height or its distance below the name before, and then how many heights are skipped.
    fn numbers(&self, above: Option<&Name>) -> [u64; 2] {
        let step = above.map_or(self.height.0, |above| above.height.0 - self.height.0);
        [step, self.height.below().0.saturating_sub(self.previous.0)]
    }

    fn parse(rest: &mut &[u8], above: Option<&Name>) -> Option<Name> {
        let step = take_varint(rest).ok()?;
        let height = above.map_or(Some(step), |above| above.height.0.checked_sub(step))?;
        let previous = height.checked_sub(1)?.checked_sub(take_varint(rest).ok()?)?;
        let (hash, flags) = (take(rest).ok()?.into(), rest.try_get_u8().ok()?);
        let (height, previous) = (Height(height), Height(previous));
        Some(Name { height, hash, previous, is_held: flags & 1 != 0, is_inherited: flags & 2 != 0 })
    }
}

impl Names {
    pub(super) fn parse(rest: &mut &[u8], is_as_guessed: bool) -> Result<Names, Malformed> {
        let (stamp, heights) = (rest.try_get_u64()?, take_heights(rest)?);
        let (post, floor) = (Post::parse(rest)?, Height(rest.try_get_u64()?));
        let (closed, proven, mut names) = (spans::parse(rest)?, spans::parse(rest)?, Vec::new());
        while !rest.is_empty() {
            names.push(Name::parse(rest, names.last()).ok_or(Malformed)?);
        }
        let is_stray = |span: &Span| span.start() < heights.start() || span.end() > heights.end();
        if closed.iter().chain(&proven).any(is_stray)
            || names.last().is_some_and(|lowest| lowest.height < *heights.start())
            || is_as_guessed && names.last().is_some_and(|lowest| lowest.height <= *heights.end())
            || names.get(MAX_ABOVE).is_some_and(|name| name.height > *heights.end())
        {
            return Err(Malformed);
        }
        Ok(Names { stamp, post, floor, heights, closed, proven, names, is_as_guessed })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.stamp);
        put_heights(out, &self.heights);
        self.post.write(out);
        out.put_u64(self.floor.0);
        spans::write(&self.closed, out);
        spans::write(&self.proven, out);
        put_names(out, &self.names);
    }
}

fn put_names(out: &mut Vec<u8>, names: &[Name]) {
    let mut above = None;
    for name in names {
        for number in name.numbers(above.replace(name)) {
            put_varint(out, number);
        }
        out.put_slice(&name.hash.0);
        out.put_u8(u8::from(name.is_held) | u8::from(name.is_inherited) << 1);
    }
}

/// The parts of these spans from `bottom` to `top`.
fn within(
    spans: impl Iterator<Item = Span>,
    bottom: Height,
    top: Height,
) -> impl Iterator<Item = Span> {
    let clipped = spans.map(move |span| bottom.max(*span.start())..=top.min(*span.end()));
    clipped.filter(|span| !span.is_empty())
}

fn take_heights(rest: &mut &[u8]) -> Result<Span, Malformed> {
    let heights = Height(rest.try_get_u64()?)..=Height(rest.try_get_u64()?);
    if heights.is_empty() { Err(Malformed) } else { Ok(heights) }
}

fn put_heights(out: &mut Vec<u8>, heights: &Span) {
    out.put_u64(heights.start().0);
    out.put_u64(heights.end().0);
}
