//! Sends and reads one node's votes, with a thread for each.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use rhizome_mesh::PublicKey;

use super::{Api, Recorder, Shared};
use crate::lock;
use crate::plan::{NodeId, Plan, VotePlan};
use crate::record::Fact;
use crate::votes::{Heard, TOPIC};

const RECONNECT_AFTER: Duration = Duration::from_millis(20);

impl Recorder {
    /// Reads a node's votes from now on, through all its restarts, and sends those that the plan has for it.
    pub(crate) fn vote(&mut self, node: NodeId, api: &Api, votes: &VotePlan, start: Instant) {
        let parts = || (Arc::clone(&self.shared), api.clone(), votes.clone());
        if votes.senders.contains(&node) {
            let (shared, api, votes) = parts();
            thread::spawn(move || send(&shared, &api, node, &votes, start));
        }
        let ((shared, api, votes), heard) = (parts(), Arc::default());
        self.heard.push((node, Arc::clone(&heard)));
        thread::spawn(move || read(&shared, &api, &votes, &heard));
    }

    /// Records what each node's client has read.
    pub(crate) fn note_votes(&self, plan: &Plan) {
        for (node, heard) in &self.heard {
            let heard: Heard = std::mem::take(&mut *lock(heard));
            heard.into_facts(*node, plan).for_each(|fact| self.note(fact));
        }
    }
}

fn send(shared: &Shared, api: &Api, node: NodeId, votes: &VotePlan, start: Instant) {
    for (number, at) in (0..).map_while(|number| Some((number, votes.at(number)?))) {
        thread::sleep(at.saturating_sub(start.elapsed()));
        if shared.is_finished() {
            return;
        }
        let to = votes.to(number);
        let key = to.and_then(|to| shared.key_of(to));
        let (began, accepted) = (Instant::now(), api.vote(TOPIC, key, &votes.bytes(node, number)));
        shared.note_at(began, Fact::Voted { node, number, accepted, to });
    }
}

fn read(shared: &Shared, api: &Api, votes: &VotePlan, heard: &Mutex<Heard>) {
    while !shared.is_finished() {
        for (from, data) in api.votes(TOPIC).into_iter().flatten() {
            match shared.ids.get(&PublicKey(from.0)) {
                Some(&from) => {
                    lock(heard).record(shared.clock.micros(Instant::now()), from, &data, votes)
                }
                None => shared.note(Fact::Warning { text: "a vote came from no member".into() }),
            }
        }
        thread::sleep(RECONNECT_AFTER);
    }
}
