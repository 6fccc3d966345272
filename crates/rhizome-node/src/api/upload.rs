//! Request bodies.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use futures_util::StreamExt;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::error::Refusal;
use super::room::Rooms;

const UPLOAD_PATIENCE: Duration = Duration::from_secs(30);

/// A whole body, which keeps its room for as long as `room` lives.
pub struct Upload {
    pub bytes: Bytes,
    pub room: OwnedSemaphorePermit,
}

impl Upload {
    /// `None` if the body has more than `max` bytes.
    pub async fn read(
        rooms: &Rooms,
        headers: &HeaderMap,
        body: Body,
        max: usize,
    ) -> Result<Option<Upload>, Refusal> {
        Self::read_showing(rooms, headers, body, max, |_| {}).await
    }

    /// Like [`read`](Self::read). Whenever the body grows, `show` gets all of it so far, unless the request's headers may
    /// yet have it refused.
    pub async fn read_showing(
        rooms: &Rooms,
        headers: &HeaderMap,
        body: Body,
        max: usize,
        show: impl FnMut(&[u8]),
    ) -> Result<Option<Upload>, Refusal> {
        let announced =
            body.size_hint().exact().map_or(max, |len| len.try_into().unwrap_or(usize::MAX));
        // A client that asked before sending can be spared the upload. Any other would not see an
        // answer that came early, so its body is read to the end even if it is of no use.
        if announced > max && headers.contains_key(header::EXPECT) {
            return Ok(None);
        }
        let capacity = if announced > max { 0 } else { announced };
        let place = rooms.take(capacity).await.ok_or_else(busy)?;
        let is_sound = check_plain(headers).is_ok() && !headers.contains_key(header::CONTENT_RANGE);
        let upload = timeout(UPLOAD_PATIENCE, receive(body, capacity, is_sound.then_some(show)));
        let (bytes, room) = place.receive(upload).await.ok_or_else(busy)?;
        let Some(bytes) = bytes.map_err(|_| too_slow())?? else { return Ok(None) };
        check_plain(headers)?;
        check_whole(headers, bytes.len())?;
        // A body without a length has had the capacity of the largest, and only its length is counted from here on. A copy
        // frees that buffer whole, for the next upload to use.
        let bytes = if bytes.len() < capacity / 2 { bytes.as_slice().to_vec() } else { bytes };
        Ok(Some(Upload { bytes: bytes.into(), room }))
    }
}

/// Reads the whole body. `None` if it is longer than `capacity`.
async fn receive(
    body: Body,
    capacity: usize,
    mut show: Option<impl FnMut(&[u8])>,
) -> Result<Option<Vec<u8>>, Refusal> {
    let mut bytes = Some(Vec::with_capacity(capacity));
    let mut parts = body.into_data_stream();
    while let Some(part) = parts.next().await {
        let part =
            part.map_err(|error| Refusal::new(StatusCode::BAD_REQUEST, "bad_body", error))?;
        match &mut bytes {
            Some(bytes) if bytes.len() + part.len() <= capacity => {
                bytes.extend_from_slice(&part);
                show.iter_mut().for_each(|show| show(bytes));
            }
            _ => bytes = None,
        }
    }
    Ok(bytes)
}

/// Refuses a body whose coding the server has not undone. It undoes one `chunked`, and nothing else.
fn check_plain(headers: &HeaderMap) -> Result<(), Refusal> {
    let is_at_most = |name, plain: &str| {
        let mut codings = headers.get_all(name).iter();
        codings.next().is_none_or(|first| first.as_bytes().eq_ignore_ascii_case(plain.as_bytes()))
            && codings.next().is_none()
    };
    if is_at_most(header::CONTENT_ENCODING, "identity")
        && is_at_most(header::TRANSFER_ENCODING, "chunked")
    {
        return Ok(());
    }
    let message = "the node decodes no body; put the bytes themselves, with no coding";
    Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "encoded", message))
}

/// Refuses a part of a body, as a client sends that resumes an upload (RFC 9110, section 14.5).
fn check_whole(headers: &HeaderMap, len: usize) -> Result<(), Refusal> {
    let whole = format!("bytes 0-{}/{len}", len.saturating_sub(1));
    if headers.get_all(header::CONTENT_RANGE).iter().all(|range| *range == whole) {
        return Ok(());
    }
    let message = "an upload cannot be resumed; put all of it, without `Content-Range`";
    Err(Refusal::new(StatusCode::BAD_REQUEST, "bad_body", message))
}

fn too_slow() -> Refusal {
    Refusal::new(StatusCode::REQUEST_TIMEOUT, "upload_timeout", "the body took too long to arrive")
}

pub fn busy() -> Refusal {
    Refusal::new(
        StatusCode::SERVICE_UNAVAILABLE,
        "busy",
        "too many bytes are in transit, or the disk is slow",
    )
}

pub fn too_large(what: &str, max: usize) -> Refusal {
    let message = format!("{what} may have at most {max} bytes");
    Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message).with("max", max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_short_body_without_a_length_does_not_keep_the_buffer_of_the_largest() {
        let parts = futures_util::stream::iter([Ok::<_, std::io::Error>("a short block")]);
        let (rooms, headers) = (Rooms::new(1 << 20, 1 << 20), HeaderMap::new());
        let upload = Upload::read(&rooms, &headers, Body::from_stream(parts), 1 << 20).await;
        let bytes = upload.ok().flatten().unwrap().bytes.try_into_mut().unwrap();
        assert!(bytes == "a short block" && bytes.capacity() <= 2 * bytes.len());
    }
}
