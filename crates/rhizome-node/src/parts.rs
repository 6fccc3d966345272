//! A block's bytes as parts that follow one another.

use std::ops::Range;

use bytes::Bytes;

/// A range of the bytes that `parts` make one after another. Nothing is copied.
pub fn cut(parts: &[Bytes], range: Range<usize>) -> Vec<Bytes> {
    let mut end = 0;
    let slices = parts.iter().map(|part| {
        let start = end;
        end += part.len();
        part.slice(range.start.clamp(start, end) - start..range.end.clamp(start, end) - start)
    });
    slices.filter(|part| !part.is_empty()).collect()
}
