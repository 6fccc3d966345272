//! `PUT /v1/format` and `GET /v1/format`

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Ctx;
use super::blocks::SYNC_PATIENCE;
use super::consensus::{Body, parse};
use super::error::Refusal;
use crate::{Format, FormatError, FormatPlan, Stopped};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Switch {
    format: u64,
    from_height: u64,
    #[serde(default)]
    force: bool,
}

pub async fn put(State(context): Ctx, body: Body) -> Result<StatusCode, Refusal> {
    let Switch { format: number, from_height, force } = parse(body)?;
    let format = number.try_into().ok().and_then(Format::from_number).ok_or_else(|| {
        let known = Format::ALL.map(Format::number);
        let message = format!("this release has no format {number}; it has {known:?}");
        Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, "unknown_format", message)
    })?;
    timeout(SYNC_PATIENCE, context.node.set_format(format, from_height, force)).await.map_err(
        |_| {
            let message = "the format counts, but the disk has not noted it; put it again";
            Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "slow_disk", message)
        },
    )??;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn get(State(context): Ctx) -> Result<Json<Value>, Refusal> {
    let FormatPlan { before, format, from, .. } = context.node.format().await?;
    Ok(Json(json!({
        "format": format.number(),
        "from_height": from.0,
        "before": before.number(),
        "reads": Format::ALL.map(Format::number),
    })))
}

impl From<FormatError> for Refusal {
    fn from(error: FormatError) -> Self {
        match error {
            FormatError::BadHeight => Self::new(StatusCode::BAD_REQUEST, "bad_height", error),
            FormatError::TooFewReaders { share, .. }
            | FormatError::TooFewWitnesses { share, .. } => {
                Self::new(StatusCode::CONFLICT, "too_few_readers", error).with("share", share)
            }
            FormatError::Stopped => Stopped.into(),
        }
    }
}
