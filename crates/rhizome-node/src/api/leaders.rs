//! `PUT /v1/leaders` and `GET /v1/leaders/{height}`

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use rhizome_mesh::Schedule;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::blocks::{SYNC_PATIENCE, parse_height};
use super::consensus::{Body, parse};
use super::error::Refusal;
use super::{Ctx, Parameter};
use crate::{LeadersError, MAX_LEADERS, PublicKey, Stopped};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    first_height: u64,
    leaders: Vec<PublicKey>,
}

pub async fn put(State(context): Ctx, body: Body) -> Result<StatusCode, Refusal> {
    let List { first_height, leaders } = parse(body)?;
    timeout(SYNC_PATIENCE, context.node.set_leaders(first_height, leaders)).await.map_err(
        |_| {
            let message = "the leaders count, but the disk has not noted them; put them again";
            Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "slow_disk", message)
        },
    )??;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn get(
    State(context): Ctx,
    Parameter(height): Parameter,
) -> Result<Json<Value>, Refusal> {
    let height = parse_height(&height)?;
    if context.node.roster().schedule() != Schedule::Given {
        return Err(LeadersError::NotGiven.into());
    }
    let leader = context.node.leader(height).await?.ok_or_else(|| {
        let message = "no leader has been named for this height, or it is below the watermark";
        Refusal::new(StatusCode::NOT_FOUND, "not_named", message)
    })?;
    Ok(Json(json!({ "height": height, "leader": leader })))
}

impl From<LeadersError> for Refusal {
    fn from(error: LeadersError) -> Self {
        let refusal = |status, name| Self::new(status, name, error);
        match error {
            LeadersError::NotGiven => refusal(StatusCode::CONFLICT, "other_schedule"),
            LeadersError::BadHeight => refusal(StatusCode::BAD_REQUEST, "bad_height"),
            LeadersError::Contradicts { height, leader } => {
                refusal(StatusCode::CONFLICT, "other_leader")
                    .with("height", height.0)
                    .with("leader", leader.to_string())
            }
            LeadersError::TooMany => refusal(StatusCode::UNPROCESSABLE_ENTITY, "too_many_leaders")
                .with("max", MAX_LEADERS),
            LeadersError::Stopped => Stopped.into(),
        }
    }
}
