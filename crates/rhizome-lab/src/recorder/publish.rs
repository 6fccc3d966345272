//! Publishes one producer's blocks, each at its time even if earlier ones are not yet confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use super::Shared;
use super::api::Api;
use crate::lock;
use crate::plan::BlockPlan;
use crate::record::{Fact, Hash, Outcome};

/// A block's bytes are made this long before its time, when the last block is out of the way.
const PREPARATION: Duration = Duration::from_millis(200);
/// How often the producer is asked whether it has signed a block that the next one waits for.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(super) fn run(
    shared: &Arc<Shared>,
    api: &Api,
    blocks: &[BlockPlan],
    seed: u64,
    start: Instant,
) {
    let mut to_do: BTreeMap<_, _> = blocks.iter().map(|block| (block.height, *block)).collect();
    // The heights of the calls that are under way, and of the last if it may not be signed yet.
    let (mut pending, mut signing) = (BTreeSet::new(), None);
    let (answer, answers) = mpsc::channel::<(BlockPlan, Option<Duration>)>();
    let mut not_before = start;
    while !shared.is_finished() && (!to_do.is_empty() || !pending.is_empty()) {
        let now = Instant::now();
        let due = to_do.values().next().map(|block| not_before.max(start + block.at));
        let wait = match due.map(|due| due.saturating_duration_since(now + PREPARATION)) {
            // A later height that overtook an earlier one would get that refused for good.
            Some(Duration::ZERO) if signing.is_none_or(|height| api.holds(height)) => {
                signing = None;
                Duration::ZERO
            }
            Some(Duration::ZERO) => LOOK_EVERY,
            wait => wait.unwrap_or(PREPARATION),
        };
        if let Ok((block, retry_after)) = answers.recv_timeout(wait) {
            pending.remove(&block.height);
            signing.take_if(|height| *height == block.height);
            if let Some(wait) = retry_after {
                to_do.insert(block.height, block);
                not_before = Instant::now() + wait;
            } else {
                shared.unpublished.fetch_sub(1, Ordering::Release);
            }
        } else if let (Some(due), Duration::ZERO) = (due, wait)
            && let Some((height, block)) = to_do.pop_first()
        {
            if now > start + block.at && height > blocks[0].height {
                shared.note_at(start + block.at, Fact::Due { height });
            }
            pending.insert(height);
            signing = Some(height);
            let (shared, api, answer) = (Arc::clone(shared), api.clone(), answer.clone());
            thread::spawn(move || answer.send((block, call(&shared, &api, &block, seed, due))));
        }
    }
}

/// Puts a block at a time, and says after how long to try again, if at all.
fn call(
    shared: &Shared,
    api: &Api,
    block: &BlockPlan,
    seed: u64,
    due: Instant,
) -> Option<Duration> {
    let bytes = block.bytes(seed);
    let (node, height, size, hash) =
        (block.producer, block.height, block.size as u64, Hash::of(&bytes));
    thread::sleep(due.saturating_duration_since(Instant::now()));
    let fact = |outcome| Fact::Published { node, height, size, hash, outcome };
    {
        let mut under_way = lock(&shared.calls_under_way);
        if shared.is_finished() {
            return None;
        }
        under_way.insert((node, height), (Instant::now(), fact(Outcome::Unknown)));
    }
    let (outcome, retry_after) = api.publish(block, &bytes);
    let mut under_way = lock(&shared.calls_under_way);
    if let Some((began, _)) = under_way.remove(&(node, height)) {
        shared.note_at(began, fact(outcome));
    }
    retry_after
}
