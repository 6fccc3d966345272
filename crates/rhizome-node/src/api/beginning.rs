//! `GET /v1/blocks/{height}/beginning`

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Sse};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{StreamExt, stream};
use serde_json::json;

use super::blocks::parse_height;
use super::connections::Connection;
use super::error::Refusal;
use super::{Ctx, Parameter};
use crate::{Beginning, Early};

pub async fn stream(
    State(context): Ctx,
    Extension(connection): Extension<Arc<Connection>>,
    Parameter(height): Parameter,
) -> Result<impl IntoResponse, Refusal> {
    let beginning = context.node.beginning(parse_height(&height)?).await?;
    connection.begin_stream()?;
    // Some proxies and clients pass nothing on until the body has begun.
    let opening = stream::iter([Ok(Event::default().comment("beginning"))]);
    let events = opening.chain(stream::unfold(Some(beginning), next_event));
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}

async fn next_event(
    beginning: Option<Beginning>,
) -> Option<(Result<Event, axum::Error>, Option<Beginning>)> {
    let mut beginning = beginning?;
    let (name, data, rest) = match beginning.next().await {
        Ok(Early::Undelivered { offset, bytes }) => {
            let data = json!({ "offset": offset, "data": BASE64_STANDARD.encode(bytes) });
            ("undelivered", data, Some(beginning))
        }
        Ok(Early::Withdrawn) => ("withdrawn", json!({}), Some(beginning)),
        Ok(Early::Whole { name, size }) => {
            ("whole", json!({ "height": name.height, "hash": name.hash, "size": size }), None)
        }
        Err(error) => ("error", Refusal::from(error).body, None),
    };
    Some((Event::default().event(name).json_data(data), rest))
}
