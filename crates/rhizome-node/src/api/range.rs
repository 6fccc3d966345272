//! `Range` (RFC 9110, section 14)

use std::ops::Range;

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use http_range_header::{RangeInvalid, RangeUnsatisfiableError, parse_range_header};

use super::error::Refusal;

/// The request asks for no byte of a body this long.
pub struct BadRange(usize);

/// The part of `len` bytes that a request asks for. `None` means all, as for several ranges, for another unit, and with
/// `If-Range`, which nothing here can match.
pub fn requested(headers: &HeaderMap, len: usize) -> Result<Option<Range<usize>>, BadRange> {
    let Some(value) =
        headers.get(header::RANGE).filter(|_| !headers.contains_key(header::IF_RANGE))
    else {
        return Ok(None);
    };
    match parse_range_header(&String::from_utf8_lossy(value.as_bytes())) {
        Ok(ranges) if ranges.len() == 1 => {
            let valid = ranges.validate(len as u64).map_err(|_| BadRange(len))?;
            Ok(valid.first().map(|range| *range.start() as usize..*range.end() as usize + 1))
        }
        Ok(_) | Err(RangeUnsatisfiableError::Invalid(RangeInvalid::DoesNotStartWithToken)) => {
            Ok(None)
        }
        Err(_) => Err(BadRange(len)),
    }
}

/// Makes an answer with a `range` of a block of `len` bytes a 206.
pub fn partial(range: &Range<usize>, len: usize, part: impl IntoResponse) -> Response {
    let place = format!("bytes {}-{}/{len}", range.start, range.end - 1);
    (StatusCode::PARTIAL_CONTENT, [(header::CONTENT_RANGE, place)], part).into_response()
}

impl IntoResponse for BadRange {
    fn into_response(self) -> Response {
        let BadRange(len) = self;
        let message = format!(
            "a range is `bytes=FIRST-LAST`, `bytes=FIRST-` or `bytes=-COUNT`, and must begin within the block's {len} bytes"
        );
        let refusal = Refusal::new(StatusCode::RANGE_NOT_SATISFIABLE, "bad_range", message);
        ([(header::CONTENT_RANGE, format!("bytes */{len}"))], refusal).into_response()
    }
}
