//! How a node learns what is final without voting: as a follower, or from genesis, or after it has
//! missed the end of an epoch. It needs only a certificate, since every block then comes by hash.

use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, BufMut};
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{Epochable, Viewable};
use commonware_p2p::{CheckedSender, LimitedSender, Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use rand::seq::IndexedRandom;
use rhizome_simplex::{BlockRelay, VoteReceiver, VoteSender};
use tokio::task::JoinSet;

use crate::app::{App, Certificate};
use crate::committee::Scheme;
use crate::past::Past;
use crate::roll_call::{Place, RollCall};
use crate::store::Store;

const ASK_EVERY: Duration = Duration::from_millis(100);
/// Blocks are fetched as their certificates come, several at once, or a follower would fall behind.
const MAX_FETCHES: usize = 4;
/// Precedes the asker's epoch, the last view that it knows to be final, and the height of the view that it is in.
const QUESTION: u8 = 0;
/// Precedes a certificate of that epoch for a later view.
const ANSWER: u8 = 1;

/// Asks one peer after another, and answers them, for as long as `app`'s epoch lasts.
pub async fn run(
    app: &App,
    scheme: &Scheme,
    (store, relay): (&Store, &BlockRelay),
    (roll_call, past): (&RollCall, &Past),
    (sender, receiver): &mut (VoteSender, VoteReceiver),
) -> Result<()> {
    let known_view = || app.finalised().map_or(0, |newest| newest.view().get());
    let answer = |question: &[u8]| {
        let (epoch, view) = place_in(question)?;
        if epoch < app.epoch() {
            return store.certificate(epoch);
        }
        let newest = app.finalised().filter(|_| epoch == app.epoch() && view < known_view())?;
        Some(newest.encode().to_vec())
    };
    let (mut asking, mut fetches) = (tokio::time::interval(ASK_EVERY), JoinSet::new());
    loop {
        tokio::select! {
            _ = asking.tick() => {
                let linked = sender.check(Recipients::All).map(|all| all.recipients());
                if let Some(peer) = linked.unwrap_or_default().choose(&mut rand::rng()) {
                    let mut question = vec![QUESTION];
                    question.put_u64(app.epoch());
                    question.put_u64(known_view());
                    question.put_u64(relay.entered());
                    sender.send(Recipients::One(peer.clone()), question, false);
                }
            }
            message = receiver.recv() => {
                let (peer, message) = message?;
                if let [QUESTION, question @ ..] = message.as_ref()
                    && let Some(theirs) = place_in(question)
                {
                    roll_call.record(&peer, theirs, (app.epoch(), known_view()));
                    past.record(&peer, question.last_chunk().map_or(0, |last| u64::from_be_bytes(*last)));
                }
                match message.as_ref() {
                    [QUESTION, question @ ..] if let Some(certificate) = answer(question) => {
                        sender.send(Recipients::One(peer), [vec![ANSWER], certificate].concat(), false);
                    }
                    [ANSWER, ..] if let Ok(certificate) = Certificate::decode(message.slice(1..))
                        && certificate.epoch().get() == app.epoch()
                        && certificate.view().get() > known_view()
                        && certificate.verify(&mut rand::rng(), scheme, &Sequential) =>
                    {
                        while fetches.try_join_next().is_some() {}
                        if fetches.len() < MAX_FETCHES {
                            let (app, view) = (app.clone(), certificate.view().get());
                            let name = (view, certificate.proposal.payload);
                            fetches.spawn(async move { app.ancestry(name).await });
                        }
                        app.finalise(certificate);
                    }
                    _ => {}
                }
            }
        }
    }
}

fn place_in(mut question: &[u8]) -> Option<Place> {
    Some((question.try_get_u64().ok()?, question.try_get_u64().ok()?))
}
