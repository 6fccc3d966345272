//! `GET /v1/deliveries`

use std::sync::Arc;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Sse};
use futures_util::{StreamExt, stream};
use serde::Deserialize;

use super::Ctx;
use super::blocks::bad_query;
use super::budget::busy;
use super::connections::Connection;
use super::error::Refusal;
use super::room::Lease;
use crate::{Deliveries, Entry};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Start {
    after: Option<String>,
}

struct Reader {
    deliveries: Deliveries,
    /// For the reader's copy of the log.
    room: Option<Lease>,
}

pub async fn stream(
    State(context): Ctx,
    Extension(connection): Extension<Arc<Connection>>,
    start: Result<Query<Start>, QueryRejection>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Refusal> {
    // A browser that reconnects repeats its first URL and adds the header, so the header is the newer.
    let resumed =
        headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()).into_owned());
    let after = [resumed, start.map_err(bad_query)?.0.after];
    let cursor = after
        .into_iter()
        .flatten()
        .find(|text| !text.is_empty())
        .map(|text| text.parse())
        .transpose()?;
    let deliveries = context.node.deliveries(cursor)?;
    connection.begin_stream()?;
    let place = context
        .budget
        .answers
        .take_now_for(&connection, deliveries.copied_bytes())
        .ok_or_else(busy)?;
    let reader = Reader { deliveries, room: Some(place.begin(&connection)) };
    let events = stream::unfold(Some(reader), next_event);
    // Some proxies and clients pass nothing on until the body has begun.
    let opening = stream::iter([Ok(Event::default().comment("deliveries"))]);
    Ok(Sse::new(opening.chain(events)).keep_alive(KeepAlive::default()))
}

/// A reader that has fallen behind the log gets an `error` event, and then the stream ends.
async fn next_event(
    reader: Option<Reader>,
) -> Option<(Result<Event, axum::Error>, Option<Reader>)> {
    let mut reader = reader?;
    if reader.deliveries.copied_bytes() == 0 {
        reader.room.take();
    }
    Some(match reader.deliveries.next().await.transpose()? {
        Ok(entry) => {
            let name = match entry {
                Entry::Delivered(_) => "delivered",
                Entry::Gap(_) => "gap",
                Entry::Disputed(_) => "disputed",
            };
            (
                Event::default().event(name).id(entry.cursor().to_string()).json_data(entry),
                Some(reader),
            )
        }
        Err(error) => (Event::default().event("error").json_data(Refusal::from(error).body), None),
    })
}
