//! `GET /v1/identity`

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::{Extension, Json};

use super::Ctx;
use super::blocks::bad_query;
use super::connections::Connection;
use super::error::Refusal;
use crate::{Challenge, Introduction};

pub async fn get(
    State(context): Ctx,
    Extension(connection): Extension<Arc<Connection>>,
    challenge: Result<Query<Challenge>, QueryRejection>,
) -> Result<Json<Introduction>, Refusal> {
    let Query(challenge) = challenge.map_err(bad_query)?;
    let (identity, guard) = (&context.node.0.identity, &context.guard);
    let mut introduction =
        Introduction::new(&challenge, identity.key(), connection.ends, guard.token())
            .signed(&challenge, identity);
    // JSON has no room for a path that is not UTF-8.
    introduction.token_file = guard.token_file().and_then(|file| Some(file.to_str()?.into()));
    Ok(Json(introduction))
}
