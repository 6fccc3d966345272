//! The memory that clients can make a node hold. Each use has its own part, so that none starves another.
//!
//! Invariant: a body or an answer that is longer than a connection's buffer has room here for as long as it exists.

use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};

use super::connections::{Connection, MAX_BUFFER};
use super::error::Refusal;
use super::room::{Rooms, leased};
use super::seats::{MAX_CONNECTIONS, MAX_STREAMS};
use super::{Ctx, archive};
use crate::{MAX_VOTE_LEN, Subscription};

/// The clients' part of a node's gibibyte.
const WHOLE: usize = 704 << 20;

/// Each has a main room and a spare one.
const UPLOADS: [usize; 2] = [64 << 20, archive::with_proof(32 << 20)];
const DOWNLOADS: [usize; 2] = [128 << 20, 32 << 20];
const MESSAGES: [usize; 2] = [8 << 20, 16 * MAX_VOTE_LEN];
const CALLS: [usize; 2] = [8 << 20, 4 << 20];
const ANSWERS: [usize; 2] = [32 << 20, 16 << 20];
/// What downloads and answers have besides, for the node's own client.
const RESERVED: [usize; 2] = [24 << 20, 4 << 20];
/// A stream holds one event beyond a full buffer. The longest has a message in base64.
const PER_STREAM: usize = MAX_BUFFER + 2 * MAX_VOTE_LEN;
/// Rosters are parsed one at a time, and each [in parts](crate::Roster::is_too_intricate).
const ROSTER_PARSER: usize = 64 << 20;

const _: () = {
    const fn both([main, spare]: [usize; 2]) -> usize {
        main + spare
    }
    let rooms = both(UPLOADS) + both(DOWNLOADS) + both(MESSAGES) + both(CALLS) + both(ANSWERS);
    let rooms = rooms + both(RESERVED);
    let connections = MAX_CONNECTIONS as usize * MAX_BUFFER + MAX_STREAMS * PER_STREAM;
    assert!(rooms + connections + Subscription::MAX_BACKLOGS + ROSTER_PARSER <= WHOLE);
};

pub struct Budget {
    /// Blocks and rosters.
    pub uploads: Rooms,
    /// Blocks and their proofs.
    pub downloads: Rooms,
    pub messages: Rooms,
    /// The bodies of all other calls.
    pub calls: Rooms,
    /// All other answers, and the copies of the log that streams begin with.
    pub answers: Rooms,
}

impl Default for Budget {
    fn default() -> Self {
        let [uploads, downloads, messages, calls, answers] =
            [UPLOADS, DOWNLOADS, MESSAGES, CALLS, ANSWERS]
                .map(|[main, spare]| Rooms::new(main, spare));
        let (downloads, answers) =
            (downloads.with_reserved(RESERVED[0]), answers.with_reserved(RESERVED[1]));
        Self { uploads, downloads, messages, calls, answers }
    }
}

/// Counts an answer that a route has made in one piece. It cannot wait for room, as it has its memory already.
pub async fn charge_answer(
    State(context): Ctx,
    Extension(connection): Extension<Arc<Connection>>,
    response: Response,
) -> Response {
    let len = response.body().size_hint().exact().unwrap_or(0) as usize;
    if len <= MAX_BUFFER {
        return response;
    }
    let Some(place) = context.budget.answers.take_now_for(&connection, len) else {
        return busy().into_response();
    };
    let (head, body) = response.into_parts();
    let Ok(bytes) = axum::body::to_bytes(body, len).await else { return busy().into_response() };
    Response::from_parts(head, Body::from(leased(bytes, place.begin(&connection))))
}

pub fn busy() -> Refusal {
    let message = "too many long answers are still unread; a change may have taken effect";
    Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "busy", message)
}
