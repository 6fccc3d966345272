//! The client's archive: `GET /v1/blocks/{height}/proof` fills it, and `/v1/archive` serves it to the mesh.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Sse};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tokio::time::timeout;

use super::blocks::{FETCH_PATIENCE, bad_query, parse_height};
use super::connections::Connection;
use super::downloads::Held;
use super::error::Refusal;
use super::upload::{Upload, busy, too_large};
use super::{Ctx, Parameter};
use crate::node::Caller;
use crate::{Block, BlockHash, BlockName, Height, Roster, SignedHeader};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ByHash {
    hash: BlockHash,
}

type Hash = Result<Query<ByHash>, QueryRejection>;

/// The most that a block of so many bytes and its proof take together. The generators need 9 KB at the largest MTU.
pub const fn with_proof(block_len: usize) -> usize {
    block_len + block_len / 8 + (64 << 10)
}

/// `GET /v1/blocks/{height}/proof`
pub async fn proof(
    State(context): Ctx,
    Extension(connection): Extension<Arc<Connection>>,
    Extension(caller): Extension<Caller>,
    height: Parameter,
    hash: Hash,
) -> Result<impl IntoResponse, Refusal> {
    let read = async {
        let name = name_of(height, hash)?;
        let proof =
            connection.seek(caller, |caller| context.node.seek(name, caller)).await?.proof();
        let room =
            context.budget.downloads.take_now_for(&connection, proof.len()).ok_or_else(busy)?;
        let held = Held::new(vec![proof.into()], [room.begin(&connection)]);
        Ok(context.downloads.send(&connection, &held, &held.parts))
    };
    timeout(FETCH_PATIENCE, read).await.unwrap_or_else(|_| Err(busy()))
}

/// `GET /v1/archive`
pub async fn wanted(
    State(context): Ctx,
    Extension(connection): Extension<Arc<Connection>>,
) -> Result<impl IntoResponse, Refusal> {
    let events = stream::unfold(context.node.wanted().await?, async |mut wanted| {
        let BlockName { height, hash } = wanted.next().await?;
        let data = json!({ "height": height.0, "hash": hash });
        Some((Event::default().event("wanted").json_data(data), wanted))
    });
    connection.begin_stream()?;
    // Some proxies and clients pass nothing on until the body has begun.
    let opening = stream::iter([Ok(Event::default().comment("archive"))]);
    Ok(Sse::new(opening.chain(events)).keep_alive(KeepAlive::default()))
}

/// `PUT /v1/archive/{height}`
pub async fn supply(
    State(context): Ctx,
    height: Parameter,
    hash: Hash,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Refusal> {
    let roster = context.node.roster();
    let max = with_proof(roster.max_size_by_hash());
    let upload = Upload::read(&context.budget.uploads, &headers, body, max).await?;
    let name = name_of(height, hash)?;
    let Upload { bytes, room: _room } =
        upload.ok_or_else(|| too_large("a block with its proof", max))?;
    let block = context.archive.run(move || check(bytes, name, &roster)).await?;
    let refusal = |fault| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, "bad_block", fault);
    context.node.supply_sound(name, Some(block.map_err(refusal)?)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// The block in a body, or what is wrong with it.
fn check(body: Bytes, name: BlockName, roster: &Roster) -> Result<Block, &'static str> {
    Err(match parse(body) {
        None => "the body must be a block's proof and then its bytes, both undamaged",
        Some(block) if block.name() != name => "this block has another height or hash",
        Some(block) if !block.header.fields().can_travel(roster) => {
            "this block is of another network, or larger than the roster allows"
        }
        Some(block) if !block.is_sound(roster, rand::random()) => {
            "the proof has a false signature, or is not of these bytes"
        }
        Some(block) => return Ok(block),
    })
}

/// `DELETE /v1/archive/{height}`
pub async fn decline(
    State(context): Ctx,
    height: Parameter,
    hash: Hash,
) -> Result<StatusCode, Refusal> {
    context.node.supply(name_of(height, hash)?, None).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn name_of(Parameter(height): Parameter, hash: Hash) -> Result<BlockName, Refusal> {
    Ok(BlockName { height: Height(parse_height(&height)?), hash: hash.map_err(bad_query)?.hash })
}

/// Reads a block's proof followed by its bytes, unless either is damaged.
pub fn parse(mut body: Bytes) -> Option<Block> {
    let (len, rest) = body.split_first_chunk()?;
    let header = SignedHeader::parse(rest.get(..u32::from_be_bytes(*len) as usize)?).ok()?;
    let bytes = body.split_off(body.len().checked_sub(header.block_len())?);
    Block::from_parts(&body, bytes).filter(Block::is_whole)
}
