//! `GET` and `PUT /v1/roster`, and `POST /v1/roster/reload`

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::Ctx;
use super::blocks::{SYNC_PATIENCE, bad_query};
use super::error::Refusal;
use super::upload::{Upload, too_large};
use crate::membership::aside;
use crate::{ReloadOptions, Reloaded, Roster, RosterEdits, SiftedEntry, Stopped};

/// Room for 10,000 producers at the usual MTU, or for the most members that a roster can have.
const MAX_BYTES: usize = 32 << 20;

type Options = Result<Query<ReloadOptions>, QueryRejection>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PutOptions {
    dry_run: bool,
    disown: bool,
    sift: bool,
    seed: Option<Seed>,
    signed_up_to: Option<u64>,
    number: Option<u64>,
}

#[derive(Deserialize)]
struct Seed(#[serde(with = "hex")] [u8; 32]);

#[derive(Serialize)]
pub struct Taken {
    #[serde(flatten)]
    reloaded: Reloaded,
    #[serde(skip_serializing_if = "Option::is_none")]
    sifted: Option<Vec<SiftedEntry>>,
}

#[derive(Default)]
pub struct Rosters {
    /// The digest and the text of the roster that was last asked for. All its readers share the one copy.
    text: Mutex<(String, Bytes)>,
    /// Bounds the tasks that outlive their requests to one.
    change: Arc<Mutex<()>>,
}

pub async fn get(State(context): Ctx) -> Result<impl IntoResponse, Refusal> {
    let mut last = context.rosters.text.lock().await;
    let roster = context.node.roster();
    if last.0 != roster.digest() {
        *last = aside(move || (roster.digest(), roster.to_toml().into())).await?;
    }
    Ok(([(header::CONTENT_TYPE, "application/toml")], last.1.clone()))
}

pub async fn put(
    State(context): Ctx,
    options: Result<Query<PutOptions>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Taken>, Refusal> {
    let upload = Upload::read(&context.budget.uploads, &headers, body, MAX_BYTES).await?;
    let Query(PutOptions { dry_run, disown, sift, seed, signed_up_to, number }) =
        options.map_err(bad_query)?;
    if sift != seed.is_some() || !sift && signed_up_to.is_some() {
        let message = "`sift=true` and `seed` go together, and `signed_up_to` needs them; the seed is 64 hex digits, the same at every node, and drawn after the entries were final";
        return Err(Refusal::new(StatusCode::BAD_REQUEST, "bad_query", message));
    }
    let edits = RosterEdits { sift_with: seed.map(|Seed(seed)| seed), signed_up_to, number };
    let options = ReloadOptions { dry_run, disown, replace: false };
    let Upload { bytes, room } = upload.ok_or_else(|| too_large("a roster", MAX_BYTES))?;
    let change = async {
        let (turn, node) =
            (context.rosters.change.clone().lock_owned().await, context.node.clone());
        // In a task, or a client that hung up could leave its roster saved and not in force.
        tokio::spawn(async move {
            let _held = (turn, room);
            check_shape(bytes.clone()).await?;
            let (reloaded, sifted) = node.give_roster_as(bytes, edits, options).await?;
            Ok::<_, Refusal>(Taken { reloaded, sifted: sift.then_some(sifted) })
        })
        .await
    };
    let outcome = timeout(SYNC_PATIENCE, change).await.map_err(|_| {
        let message = "the disk is slow, and the roster may still be taken; put it again";
        Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "slow_disk", message)
    })?;
    Ok(Json(outcome.map_err(|_| Stopped)??))
}

async fn check_shape(text: Bytes) -> Result<(), Refusal> {
    if !aside(move || Roster::is_too_intricate(&text)).await? {
        return Ok(());
    }
    let message = "this has more values and tables than a roster needs; give each member a `[[member]]` table";
    Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message))
}

pub async fn reload(State(context): Ctx, options: Options) -> Result<Json<Reloaded>, Refusal> {
    let Query(options) = options.map_err(bad_query)?;
    Ok(Json(context.node.reload_with(options).await?))
}
