//! `/v1/messages/{topic}`: votes, and a consensus's other messages.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Sse};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::json;

use super::blocks::bad_query;
use super::connections::Connection;
use super::error::Refusal;
use super::upload::{Upload, too_large};
use super::{Ctx, Parameter};
use crate::{MAX_COMMITTEE, MAX_VOTE_LEN, Missed, PublicKey, Vote, VoteError};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addressee {
    to: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoOptions {}

/// `POST /v1/messages/{topic}`
pub async fn send(
    State(context): Ctx,
    Parameter(topic): Parameter,
    addressee: Result<Query<Addressee>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Refusal> {
    let upload = Upload::read(&context.budget.messages, &headers, body, MAX_VOTE_LEN).await?;
    let Upload { bytes, room: _room } = upload.ok_or(VoteError::TooLarge)?;
    match addressee.map_err(bad_query)?.to.as_deref().map(str::parse::<PublicKey>) {
        None => context.node.broadcast(&topic, bytes).await?,
        Some(Ok(member)) => context.node.send_to(member, &topic, bytes).await?,
        Some(Err(_)) => {
            return Err(Refusal::new(StatusCode::BAD_REQUEST, "bad_key", "`to` is 64 hex digits"));
        }
    }
    Ok(StatusCode::ACCEPTED)
}

/// `GET /v1/messages/{topic}`
pub async fn stream(
    State(context): Ctx,
    Extension(connection): Extension<Arc<Connection>>,
    Parameter(topic): Parameter,
    options: Result<Query<NoOptions>, QueryRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let Query(NoOptions {}) = options.map_err(bad_query)?;
    let events = stream::unfold(context.node.subscribe(&topic).await?, async |mut votes| {
        let (name, data) = match votes.next().await? {
            Ok(Vote { from, data, .. }) => {
                ("message", json!({ "from": from, "data": BASE64_STANDARD.encode(data) }))
            }
            Err(Missed(count)) => ("missed", json!({ "count": count })),
        };
        Some((Event::default().event(name).json_data(data), votes))
    });
    connection.begin_stream()?;
    // Some proxies and clients pass nothing on until the body has begun.
    let opening = stream::iter([Ok(Event::default().comment("messages"))]);
    Ok(Sse::new(opening.chain(events)).keep_alive(KeepAlive::default()))
}

impl From<VoteError> for Refusal {
    fn from(error: VoteError) -> Self {
        let refusal = |status, name| Self::new(status, name, error);
        match error {
            VoteError::BadTopic => refusal(StatusCode::BAD_REQUEST, "bad_topic"),
            VoteError::TooLarge => too_large("a message", MAX_VOTE_LEN),
            VoteError::NotMember => refusal(StatusCode::FORBIDDEN, "not_member"),
            VoteError::UnknownMember => refusal(StatusCode::NOT_FOUND, "unknown_member"),
            VoteError::LargeCommittee(_) => {
                refusal(StatusCode::CONFLICT, "large_committee").with("max", MAX_COMMITTEE)
            }
            VoteError::OverRation => refusal(StatusCode::SERVICE_UNAVAILABLE, "over_ration"),
            VoteError::Stopped => refusal(StatusCode::SERVICE_UNAVAILABLE, "stopped"),
        }
    }
}
