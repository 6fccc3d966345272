//! Lists of spans of heights, as bulletins and the answers to polls carry them.

use bytes::{Buf, BufMut};

use super::Malformed;
use crate::names::Height;
use crate::spans::Span;

/// The most spans in a list, which cover a usual window of blocks at sparse heights.
const MAX_SPANS: usize = 128;
/// The most bytes that they take.
pub const MAX_SPAN_BYTES: usize = 400;

/// The first of these spans, as many as fit in `room` bytes and in a list, and the bytes that they take.
/// They must go highest first, and must not overlap.
pub fn fitting(spans: impl IntoIterator<Item = Span>, room: usize) -> (Vec<Span>, usize) {
    let (mut fitting, mut len) = (Vec::<Span>::new(), 0);
    for span in spans.into_iter().take(MAX_SPANS) {
        let more: usize = numbers(&span, fitting.last()).map(varint_len).iter().sum();
        if len + more > room.min(MAX_SPAN_BYTES) {
            break;
        }
        len += more;
        fitting.push(span);
    }
    (fitting, len)
}

pub(super) fn write(spans: &[Span], out: &mut Vec<u8>) {
    out.put_u8(spans.len() as u8);
    let mut above = None;
    for span in spans {
        for number in numbers(span, above.replace(span)) {
            put_varint(out, number);
        }
    }
}

pub(super) fn parse(rest: &mut &[u8]) -> Result<Vec<Span>, Malformed> {
    let (count, before) = (usize::from(rest.try_get_u8()?), rest.len());
    let mut spans = Vec::<Span>::new();
    for _ in 0..count {
        let step = take_varint(rest)?;
        // Spans that overlapped would give one keeper several votes.
        let last = match spans.last() {
            Some(above) => above.start().0.checked_sub(step).filter(|_| step > 0),
            None => Some(step),
        };
        let last = last.ok_or(Malformed)?;
        let first = last.checked_sub(take_varint(rest)?).ok_or(Malformed)?;
        spans.push(Height(first)..=Height(last));
    }
    if count > MAX_SPANS || before - rest.len() > MAX_SPAN_BYTES {
        return Err(Malformed);
    }
    Ok(spans)
}

/// A span's last height or that height's distance below the span before, and then its length less one.
fn numbers(span: &Span, above: Option<&Span>) -> [u64; 2] {
    let (first, last) = (span.start().0, span.end().0);
    [above.map_or(last, |above| above.start().0 - last), last - first]
}

pub(super) fn varint_len(value: u64) -> usize {
    value.max(1).ilog2() as usize / 7 + 1
}

/// Writes LEB128.
pub(super) fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.put_u8(value as u8 | 0x80);
        value >>= 7;
    }
    out.put_u8(value as u8);
}

pub(super) fn take_varint(rest: &mut &[u8]) -> Result<u64, Malformed> {
    let mut value = 0u128;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = rest.try_get_u8()?;
        value |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return value.try_into().map_err(|_| Malformed);
        }
    }
    Err(Malformed)
}
