//! The callers who wait for a block to be signed and synced.

use std::collections::BTreeMap;

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_mesh::{BlockHash, Height, PublishError as Refused, Roster};
use rhizome_trace::Stage;
use tracing::info;

use super::calls::{Outcome, Publish, Repeat};
use super::environment::Environment;
use super::vitals::Vitals;
use crate::PublishError;

/// Callers who may wait behind the first for one height.
const MAX_QUEUED: usize = 8;

/// Holds as many heights as the mesh has agreed to publish at once.
pub struct Publishing<R>(BTreeMap<Height, Waiting<R>>);

struct Waiting<R> {
    first: R,
    since: Time,
    hash: BlockHash,
    /// Later callers for the same height, whose answer depends on what becomes of the first.
    queued: Vec<(Publish, R)>,
}

impl<R> Default for Publishing<R> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<R> Publishing<R> {
    pub fn repeat(
        &mut self,
        now: Time,
        env: &mut impl Environment<Reply = R>,
        vitals: &mut Vitals,
        Repeat { height, hash, bytes }: Repeat,
        reply: R,
    ) {
        if self.0.contains_key(&height) {
            let call = Publish { height, note: Bytes::new(), bytes, may_leap: true };
            return self.publish(now, env, vitals, call, reply);
        }
        match env.mesh().publish_again(now, height, bytes) {
            Ok(true) => self.wait(now, height, hash, reply),
            Ok(false) => env.answer(reply, Ok(Outcome::Taken { hash })),
            Err(_) => env.answer(reply, Err(PublishError::Busy)),
        }
    }

    /// The mesh has hashed and signed a block.
    pub fn record_hash(&mut self, height: Height, hash: BlockHash) {
        self.0.entry(height).and_modify(|waiting| waiting.hash = hash);
    }

    pub fn handle_saved(
        &mut self,
        now: Time,
        env: &mut impl Environment<Reply = R>,
        vitals: &mut Vitals,
        height: Height,
        result: Result<(), PublishError>,
    ) {
        let Some(Waiting { first, since, hash, queued }) = self.0.remove(&height) else { return };
        if result.is_ok() {
            vitals.signing.observe((now - since).as_secs_f64());
            info!(height = height.0, took = ?(now - since), "signed and synced a block");
        }
        env.answer(first, result.map(|()| Outcome::Signed { hash }));
        for (call, reply) in queued {
            self.publish(now, env, vitals, call, reply);
        }
    }

    pub fn publish(
        &mut self,
        now: Time,
        env: &mut impl Environment<Reply = R>,
        vitals: &mut Vitals,
        call: Publish,
        reply: R,
    ) {
        if let Err((reply, error)) = self.try_publish(now, env, vitals, &call, reply) {
            env.answer(reply, Err(error));
        }
    }

    /// Like [`publish`](Self::publish), but a refusal comes back unanswered.
    pub fn try_publish(
        &mut self,
        now: Time,
        env: &mut impl Environment<Reply = R>,
        vitals: &mut Vitals,
        call: &Publish,
        reply: R,
    ) -> Result<(), (R, PublishError)> {
        let height = call.height;
        if let Some(waiting) = self.0.get_mut(&height) {
            if waiting.queued.len() == MAX_QUEUED {
                return Err((reply, PublishError::Busy));
            }
            waiting.queued.push((call.clone(), reply));
            return Ok(());
        }
        match accept(now, env, call.clone()) {
            Ok(()) => {
                vitals.refused_height = None;
                self.wait(now, height, [0; 32].into(), reply);
            }
            Err(PublishError::Conflict { hash }) => env.answer(reply, Ok(Outcome::Taken { hash })),
            Err(error) => {
                if matches!(error, PublishError::TooOld) {
                    vitals.refused_height = Some(height);
                }
                return Err((reply, error));
            }
        }
        Ok(())
    }

    /// The highest height whose caller waits for the disk or the signer.
    pub fn highest(&self) -> Option<Height> {
        self.0.keys().next_back().copied()
    }

    fn wait(&mut self, now: Time, height: Height, hash: BlockHash, first: R) {
        self.0.insert(height, Waiting { first, since: now, hash, queued: Vec::new() });
    }
}

/// Gives a block to the mesh to sign, if the block is valid and the host agrees.
fn accept(now: Time, env: &mut impl Environment, call: Publish) -> Result<(), PublishError> {
    let (height, roster) = (call.height, env.mesh().roster().clone());
    let refused = |why| PublishError::of(why, height, &roster);
    env.mesh().check_block(height, &call.note, &call.bytes).map_err(refused)?;
    if env.mesh().header(height).is_none()
        && let Err(error) = env.check_signing(now, &call)
    {
        env.mesh().recorder().stage(now, height.0, Stage::Refused(error.to_string().into()));
        return Err(error);
    }
    env.mesh().publish_with_note(now, height, call.note, call.bytes.clone()).map_err(refused)?;
    env.handle_accepted(height, call.bytes);
    Ok(())
}

impl PublishError {
    /// The mesh's refusal to sign for a height, as a caller is told of it.
    pub(crate) fn of(why: Refused, height: Height, roster: &Roster) -> PublishError {
        match why {
            Refused::Taken { hash } => PublishError::Conflict { hash },
            Refused::NotProducer => PublishError::NotProducer,
            Refused::NoLeader => {
                PublishError::NotReady(rhizome_mesh::NotReady::NoLeader { height }.into())
            }
            Refused::Empty => PublishError::Empty,
            Refused::LongNote => PublishError::LongNote,
            Refused::TooLarge => PublishError::TooLarge { max: roster.max_block_size() },
            Refused::BadHeight if height == Height::ZERO => PublishError::BadHeight,
            Refused::BadHeight => PublishError::TooOld,
            Refused::Busy | Refused::InProgress => PublishError::Busy,
        }
    }
}
