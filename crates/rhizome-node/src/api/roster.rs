//! `GET` and `PUT /v1/roster`, and `POST /v1/roster/reload`

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::timeout;
use toml_parser::Source;
use toml_parser::lexer::TokenKind;

use super::Ctx;
use super::blocks::{SYNC_PATIENCE, bad_query};
use super::error::Refusal;
use super::upload::{Upload, too_large};
use crate::membership::aside;
use crate::{ReloadOptions, Reloaded, Roster, Stopped};

/// Room for 10,000 producers at the usual MTU, or for the most members that a roster can have.
const MAX_BYTES: usize = 32 << 20;

/// The TOML parser needs up to 100 bytes for each mark, such as a comma, and 1 KB for each that opens a table. So 30 MiB
/// of `1,` took 2.6 GB. These are what the most members need, with a name, a salt, a stake and a proof each.
const MAX_MARKS: usize = 64 * Roster::MAX_MEMBERS;
/// These two count only outside strings and comments, so that no address's dots leave room for a table.
const MAX_VALUES: usize = 12 * Roster::MAX_MEMBERS;
const MAX_OPENINGS: usize = 4 * Roster::MAX_MEMBERS;

type Options = Result<Query<ReloadOptions>, QueryRejection>;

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
    options: Options,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Reloaded>, Refusal> {
    let upload = Upload::read(&context.uploads, &headers, body, MAX_BYTES).await?;
    let Query(options) = options.map_err(bad_query)?;
    let Upload { bytes, room } = upload.ok_or_else(|| too_large("a roster", MAX_BYTES))?;
    check_marks(&bytes)?;
    let change = async {
        let (turn, node) =
            (context.rosters.change.clone().lock_owned().await, context.node.clone());
        // In a task, or a client that hung up could leave its roster saved and not in force.
        tokio::spawn(async move {
            let _held = (turn, room);
            node.give_roster(bytes, options).await
        })
        .await
    };
    let outcome = timeout(SYNC_PATIENCE, change).await.map_err(|_| {
        let message = "the disk is slow, and the roster may still be taken; put it again";
        Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "slow_disk", message)
    })?;
    Ok(Json(outcome.map_err(|_| Stopped)??))
}

fn check_marks(text: &[u8]) -> Result<(), Refusal> {
    let marks = text.iter().filter(|byte| !byte.is_ascii_alphanumeric()).count();
    let (mut values, mut openings) = (0, 0);
    // The node refuses a text that is not UTF-8 without parsing it.
    let parsed = str::from_utf8(text).ok().filter(|_| marks <= MAX_MARKS).unwrap_or_default();
    for token in Source::new(parsed).lex() {
        match token.kind() {
            TokenKind::Equals | TokenKind::Comma => values += 1,
            TokenKind::Dot | TokenKind::LeftSquareBracket | TokenKind::LeftCurlyBracket => {
                openings += 1;
            }
            _ => {}
        }
    }
    if marks <= MAX_MARKS && values <= MAX_VALUES && openings <= MAX_OPENINGS {
        return Ok(());
    }
    let message =
        format!("this has more values and tables than a roster of {} members", Roster::MAX_MEMBERS);
    Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message))
}

pub async fn reload(State(context): Ctx, options: Options) -> Result<Json<Reloaded>, Refusal> {
    let Query(options) = options.map_err(bad_query)?;
    Ok(Json(context.node.reload_with(options).await?))
}
