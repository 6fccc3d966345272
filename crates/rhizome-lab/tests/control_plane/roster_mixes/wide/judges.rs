//! Clients that judge headers: slowly, with silences, and not always in favour.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_mesh::{Admission, BlockName, Header, Time};

use super::Trouble;
use crate::roster_mixes::Seen;
use crate::roster_mixes::story::Story;

pub struct Judge {
    delay: Duration,
    /// All strict judges refuse the same blocks, which the other nodes take.
    is_strict: bool,
    silent_until: Time,
    docket: Arc<Mutex<Docket>>,
}

/// The headers that one process has shown its judge.
#[derive(Default)]
struct Docket {
    /// When each verdict is due, once the judge has seen the header.
    open: BTreeMap<BlockName, Option<Time>>,
    verdicts: BTreeMap<BlockName, Admission>,
}

impl Story {
    pub(super) fn appoint_judges(&mut self) {
        let shares: &[f64] = if self.has(Trouble::Judges) { &[0.2, 0.5, 1.0] } else { &[0.0] };
        let share = *shares.choose(&mut self.dice).expect("a share");
        for node in 0..self.files.len() {
            let ms = *[0, 40, 400, 1500].choose(&mut self.dice).expect("a delay");
            let is_strict = self.dice.random_bool(0.3);
            let is_judged = self.dice.random_bool(share) && !self.cast.liars.contains(&node);
            if is_judged {
                self.log(format_args!(
                    "{node} has a judge that takes {ms} ms, strict: {is_strict}"
                ));
            }
            let (delay, (silent_until, docket)) = (Duration::from_millis(ms), Default::default());
            let judge = Judge { delay, is_strict, silent_until, docket };
            self.wide.judges.push(is_judged.then_some(judge));
        }
    }

    /// Connects a node that has just started to its judge, if it has one.
    pub fn seat_judge(&mut self, node: usize) {
        let Some(Some(judge)) = self.wide.judges.get_mut(node) else { return };
        judge.docket = Arc::default();
        let docket = Arc::clone(&judge.docket);
        self.net.mesh(node).set_judge(Arc::new(move |header: &Header| {
            let name = BlockName { height: header.height, hash: header.hash };
            let mut docket = docket.lock();
            docket.verdicts.get(&name).copied().unwrap_or_else(|| {
                docket.open.entry(name).or_default();
                Admission::Later
            })
        }));
    }

    /// Gives a running node the verdicts that are due.
    pub fn give_verdicts(&mut self, node: usize) {
        let (now, Some(Some(judge))) = (self.net.now, self.wide.judges.get(node)) else { return };
        if now < judge.silent_until && self.wide.calm_above.is_none() {
            return;
        }
        let mut docket = judge.docket.lock();
        let due = docket.open.extract_if(.., |_, at| *at.get_or_insert(now + judge.delay) <= now);
        let due = Vec::from_iter(due.map(|(name, _)| name));
        for &name in &due {
            let refuses = self.refuses(node, name);
            docket
                .verdicts
                .insert(name, if refuses { Admission::Ignore } else { Admission::Relay });
            self.tally.add(Seen::RefusedHeaders, refuses);
        }
        drop(docket);
        if !due.is_empty() {
            self.net.mesh(node).reconsider_headers(now);
        }
    }

    /// Whether a node's judge refuses a block, once it is asked.
    pub(super) fn refuses(&self, node: usize, name: BlockName) -> bool {
        self.wide.judges[node].as_ref().is_some_and(|judge| judge.is_strict)
            && blake3::hash(&name.hash.0).as_bytes()[0] < 24
            && self.wide.calm_above.is_none_or(|calm| name.height.0 <= calm)
    }

    /// Whether the client of a running node has told it that it does not want a block.
    pub(super) fn has_waived(&self, node: usize, name: BlockName) -> bool {
        let verdict = |judge: &Judge| judge.docket.lock().verdicts.get(&name).copied();
        self.clients[node].cancelled.contains(&name)
            || self.wide.judges[node].as_ref().and_then(verdict) == Some(Admission::Ignore)
    }

    pub(super) fn silence_judges(&mut self) {
        let seconds = *[1, 4, 9, 15].choose(&mut self.dice).expect("a length");
        for node in self.live() {
            if let Some(judge) =
                self.wide.judges[node].as_mut().filter(|_| self.dice.random_bool(0.3))
            {
                judge.silent_until = self.net.now + Duration::from_secs(seconds);
                self.log(format_args!("the judge of {node} is silent for {seconds} s"));
                self.count(Seen::SilentJudges);
            }
        }
    }

    /// A client cancels the newest block, which its node may not have.
    pub(super) fn cancel_unseen(&mut self, node: usize) {
        if let Some(name) = self.net.signed.last().map(|header| header.name()) {
            self.log(format_args!("{node} cancels {}", name.height.0));
            self.cancel_at(node, name);
        }
    }
}
