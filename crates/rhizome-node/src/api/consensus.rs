//! What a consensus tells its node: the position, the coming producers, and which blocks matter.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Sse};
use futures_util::{StreamExt, stream};
use rhizome_mesh::Height;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::blocks::{SYNC_PATIENCE, parse_height};
use super::connections::Connection;
use super::error::Refusal;
use super::upload::Upload;
use super::{Context, Ctx, Parameter};
use crate::node::Caller;
use crate::{Admission, BlockHash, BlockName, PublicKey};

/// Room for the keys of 30,000 coming producers.
const MAX_BYTES: usize = 2 << 20;

/// A request's whole body, with its room.
pub struct Body(Upload);

impl FromRequest<Arc<Context>> for Body {
    type Rejection = Refusal;

    async fn from_request(request: Request, context: &Arc<Context>) -> Result<Self, Refusal> {
        let (head, body) = request.into_parts();
        let upload = Upload::read(&context.budget.calls, &head.headers, body, MAX_BYTES).await?;
        upload.map(Self).ok_or_else(|| bad_body(format!("the body has over {MAX_BYTES} bytes")))
    }
}

#[derive(Deserialize)]
struct OneHeight {
    height: u64,
}

/// A misspelt `from` must not pass for a missing one. The other bodies here have no optional field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Position {
    height: u64,
    from: Option<u64>,
}

/// `PUT /v1/position`
pub async fn set_position(State(context): Ctx, body: Body) -> Result<StatusCode, Refusal> {
    let Position { height, from } = parse(body)?;
    let from = from.unwrap_or(height);
    if from > height {
        return Err(bad_body(format!("`from` is {from}, which is above the `height` {height}")));
    }
    let noted = context.node.set_position_from(from, height);
    timeout(SYNC_PATIENCE, noted).await.map_err(|_| {
        let message = "the position counts, but the disk has not noted that positions are given; put it again";
        Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "slow_disk", message)
    })??;
    Ok(StatusCode::NO_CONTENT)
}

/// `PUT /v1/highest-signed`
pub async fn set_highest_signed(State(context): Ctx, body: Body) -> Result<StatusCode, Refusal> {
    context.node.set_highest_signed(parse::<OneHeight>(body)?.height).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// `PUT /v1/producers`
pub async fn expect(State(context): Ctx, body: Body) -> Result<StatusCode, Refusal> {
    #[derive(Deserialize)]
    struct Producers {
        next: Vec<PublicKey>,
    }
    context.node.expect(parse::<Producers>(body)?.next).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// `POST /v1/blocks/{height}/cancel`
pub async fn cancel(
    State(context): Ctx,
    Parameter(height): Parameter,
    body: Body,
) -> Result<StatusCode, Refusal> {
    #[derive(Deserialize)]
    struct Cancel {
        hash: BlockHash,
    }
    let name =
        BlockName { height: Height(parse_height(&height)?), hash: parse::<Cancel>(body)?.hash };
    context.node.cancel(name).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// `GET /v1/headers`
pub async fn questions(
    State(context): Ctx,
    Extension(connection): Extension<Arc<Connection>>,
    Extension(caller): Extension<Caller>,
) -> Result<impl IntoResponse, Refusal> {
    let questions = context.node.questions().ok_or_else(|| {
        let message = "this node asks about no header; set `client_judges = true`";
        Refusal::new(StatusCode::CONFLICT, "not_judging", message)
    })?;
    let events = stream::unfold(questions, async |mut questions| {
        Some((Event::default().event("header").json_data(questions.next().await?), questions))
    });
    // The node takes no block without its judge.
    connection.set_favoured(caller == Caller::Host);
    connection.begin_stream()?;
    // Some proxies and clients pass nothing on until the body has begun.
    let opening = stream::iter([Ok(Event::default().comment("headers"))]);
    Ok(Sse::new(opening.chain(events)).keep_alive(KeepAlive::default()))
}

/// `PUT /v1/headers/{id}`
pub async fn answer(
    State(context): Ctx,
    Parameter(id): Parameter,
    body: Body,
) -> Result<StatusCode, Refusal> {
    #[derive(Deserialize)]
    struct Verdict {
        relay: bool,
    }
    let verdict = if parse::<Verdict>(body)?.relay { Admission::Relay } else { Admission::Ignore };
    match id.parse() {
        Ok(id) if context.node.answer(id, verdict).await? => Ok(StatusCode::NO_CONTENT),
        _ => {
            let message = "no such header waits here; one that has had a verdict keeps it";
            Err(Refusal::new(StatusCode::NOT_FOUND, "not_asked", message))
        }
    }
}

/// Reads the body as JSON whatever its content type, so that a plain `curl -d` will do.
pub fn parse<T: DeserializeOwned>(Body(body): Body) -> Result<T, Refusal> {
    serde_json::from_slice(&body.bytes).map_err(|error| bad_body(error.to_string()))
}

fn bad_body(error: String) -> Refusal {
    // The parser's message may quote the whole body.
    Refusal::new(StatusCode::BAD_REQUEST, "bad_body", format!("{error:.400}"))
}
