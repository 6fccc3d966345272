//! The end of a history: all becomes whole, the liars fall silent, and blocks must be confirmed again.

use std::collections::BTreeSet;

use rand::RngExt;

use super::kind::{Kind, Nodes, Weights, one, some};
use super::story::Story;
use super::{Breach, Judged, Seen};
use crate::net::Disk;

/// How long the nodes may take to be ready under the witnesses that they wish for, with no new block to help them.
const SETTLE_WITHIN_MS: u64 = 60_000;
/// A `PUT` is answered within 10 s.
const ANSWER_WITHIN_MS: u64 = 11_000;
/// A producer says `busy` until its earlier blocks are confirmed, or it has given up on them after a minute.
const BUSY_FOR_S: u64 = 75;
/// So many blocks in a row may go without a 201, as when a handover begins meanwhile.
const TRIES: usize = 3;

impl Story {
    pub fn finish(&mut self) -> Judged {
        self.log(format_args!("the network heals"));
        {
            let mut wire = self.wire.borrow_mut();
            wire.heal();
            (wire.loss, wire.stragglers) = (0.0, 0.0);
        }
        self.end_troubles();
        self.cast.liars.iter().for_each(|&liar| self.net.stop(liar));
        if self.cast.kind == Kind::Overlap && !self.offices.is_empty() {
            let like = self.last().draft.clone();
            let last = self.draw(&like).map_or(like, |edition| edition.draft);
            self.write(last);
        }
        self.recover()?;
        self.demand_young_blocks()?;
        match self.cast.kind {
            Kind::Absent => self.announce_absent_witnesses(),
            Kind::Small => self.replace_one_of_three(),
            Kind::Emptied => self.empty_the_holders(),
            Kind::Replaced => self.replace_the_disks(),
            Kind::Returning => self.lose_and_readmit_a_quorum(),
            _ => Ok(()),
        }?;
        if self.is_wide() { self.put_the_window_again() } else { Ok(()) }
    }

    pub fn await_answers(&mut self) -> Judged {
        let are_answered = |story: &Story| !story.clients.iter().any(|client| client.is_putting());
        self.run_until(ANSWER_WITHIN_MS, are_answered).map(drop)
    }

    /// Demands progress. Each cure is tried only where the design says that it may be needed.
    fn recover(&mut self) -> Judged {
        if self.roll_out(None)? {
            return Ok(());
        }
        let (like, wanted) =
            (self.last().draft.clone(), self.last().wish(&self.cast, self.top() + 1));
        let newest = self.newest().cloned().ok_or_else(|| self.stall())?;
        let known = Vec::from_iter(
            self.running().into_iter().filter_map(|node| Some((node, self.status(node)?.1))),
        );
        let knowing = known.iter().filter(|(_, office)| *office == newest).map(|&(node, _)| node);
        let moved = known.iter().filter(|(_, office)| office.number > newest.number);
        let moved =
            Vec::from_iter(BTreeSet::from_iter(moved.map(|(_, office)| office.weights.clone())));
        match &moved[..] {
            [] if !wanted.is_third(&knowing.collect()) => {
                self.count(Seen::CuredByJoiningWithoutStake);
                self.write(like.with_witnesses(&newest.weights));
                self.demand(None)?;
                self.write(like);
            }
            [abandoned] if self.may_overlap() && *abandoned != wanted => {
                self.count(Seen::CuredByTheAbandonedRoster);
                self.write(like.with_witnesses(abandoned));
            }
            [_, _, ..] if self.may_overlap() => {
                self.count(Seen::CuredByRefounding);
                self.refound(like);
            }
            _ if (1..=self.top()).any(|height| self.is_disowned(height)) => {
                self.count(Seen::CuredByOneMoreBlock);
                // A new producer cannot ask witnesses that have yet to take office.
                let top = self.top();
                self.producers_of(top + 1).into_iter().for_each(|node| self.net.vouch(node, top));
                self.put_next()?;
            }
            _ => return Err(self.stall()),
        }
        self.demand(None)
    }

    pub fn demand(&mut self, staying: Option<&Weights>) -> Judged {
        if self.roll_out(staying)? { Ok(()) } else { Err(self.stall()) }
    }

    /// Runs all nodes with the newest roster. Returns whether all become ready under the witnesses that it wishes
    /// for, or under those that are `staying`, and a new block in its last term gets a 201.
    fn roll_out(&mut self, staying: Option<&Weights>) -> Judged<bool> {
        let number = self.editions.len() - 1;
        for node in &self.live() - &self.cast.liars {
            if self.last().admits(&self.cast, node) {
                self.load(node, number);
                self.start(node);
            }
        }
        self.run_until(SETTLE_WITHIN_MS, |story| {
            story.net.nodes.iter().all(|node| !node.is_paused)
        })?;
        let last_term = self.last().draft.producers.values().map(|one| *one.term.start()).max();
        let mut failures = 0;
        while failures < TRIES {
            let mut waited = 0;
            while !self.has_arrived(staying) {
                if waited >= SETTLE_WITHIN_MS {
                    return Ok(false);
                }
                self.run(200)?;
                waited += 200;
            }
            if !self.put_next()? {
                failures += 1;
            } else if Some(self.top()) >= last_term {
                self.count(Seen::Recoveries);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_arrived(&self, staying: Option<&Weights>) -> bool {
        let running = self.running();
        if !running.iter().all(|&node| self.net.is_ready(node) && !self.clients[node].is_putting())
        {
            return false;
        }
        // Blocks that got no 201 may or may not have moved the nodes into the next term.
        let confirmed = self.confirmed.keys().next_back().copied().unwrap_or(0);
        let wished = [confirmed, self.top()].map(|height| self.last().wish(&self.cast, height + 1));
        let wished = match self.last().wishes.len() {
            1 | 2 => &wished[..],
            _ => &self.last().wishes,
        };
        self.settled().is_some_and(|office| {
            let is_wanted =
                staying.map_or(wished.contains(&office.weights), |set| *set == office.weights);
            let serves = |node| {
                self.status(node).is_some_and(|(post, own)| own == *office && post.is_in_office())
            };
            is_wanted && (&office.weights.witnesses() & &running).into_iter().all(serves)
        })
    }

    /// Puts a block above all others, and returns whether it gets a 201.
    fn put_next(&mut self) -> Judged<bool> {
        let height = self.top() + 1;
        let producers = self.producers_of(height);
        let producer = one(&mut self.dice, producers).expect("a producer for every height");
        for waited_s in 0..BUSY_FOR_S {
            self.tally.add(Seen::LongRefusals, waited_s == 10);
            self.put(producer, height);
            self.run(1000)?;
            if self.top() == height {
                break;
            }
        }
        self.run_until(ANSWER_WITHIN_MS, |story| !story.clients[producer].is_putting())?;
        Ok(self.confirmed.contains_key(&height))
    }

    /// The witnesses in office stay, and go on confirming, when the roster wishes for others that do not run.
    fn announce_absent_witnesses(&mut self) -> Judged {
        let mut staying = self.newest().expect("an epoch").weights.clone();
        self.stop_leavers(&staying, 1.0);
        // If no node could be spared, one leaves office first.
        if let Some(leaver) = self.spare().pop_first().filter(|_| self.gone.is_empty()) {
            staying = self.all_but(leaver);
            self.write(self.last().draft.with_witnesses(&staying));
            self.recover()?;
            self.stop_for_good(leaver);
        }
        let (mut wished, heavy) = (staying.clone(), staying.0.iter().sum());
        self.gone.iter().for_each(|&node| wished.0[node] = heavy);
        self.tally.add(Seen::AbsentSets, wished != staying);
        self.write(self.last().draft.with_witnesses(&wished));
        self.demand(Some(&staying))?;
        self.run(12_000)?;
        self.demand(Some(&staying))
    }

    /// The other public nodes, with equal weights.
    fn all_but(&self, left_out: usize) -> Weights {
        let weight = |node| (node != left_out && node < self.cast.public).into();
        Weights((0..self.files.len()).map(weight).collect())
    }

    fn replace_one_of_three(&mut self) -> Judged {
        let three = self.newest().expect("an epoch").weights.witnesses();
        let mortal = &self.spare() & &three;
        let Some(dead) = one(&mut self.dice, mortal).filter(|_| three.len() == 3) else {
            return Ok(());
        };
        self.stop_for_good(dead);
        let mut draft = self.last().draft.with_witnesses(&self.all_but(dead));
        draft.stakes.remove(&dead);
        self.write(draft);
        self.recover()
    }

    /// A bare quorum confirms a block. Of 3 witnesses one, of 4 or 5 two, and of 7 three then come back with empty
    /// disks, while the other holders are down.
    fn empty_the_holders(&mut self) -> Judged {
        let (weights, height) = (self.newest().expect("an epoch").weights.clone(), self.top() + 1);
        let producers = self.producers_of(height);
        let producer = one(&mut self.dice, producers).expect("a producer for every height");
        let quorum = self.bare_quorum(&weights, [producer].into());
        self.run(3000)?;
        self.split(&quorum);
        self.put(producer, height);
        if self.run_until(3000, |story| story.confirmed.contains_key(&height))? {
            let holds = |&node: &usize| self.net.nodes[node].disk.delivered.contains_key(&height);
            let holders = Nodes::from_iter(self.running().into_iter().filter(holds));
            let (witnesses, others) =
                (weights.witnesses(), &(&self.running() - &quorum) - &holders);
            let count = [0, 0, 0, 1, 2, 2, 2, 3][witnesses.len()];
            let emptied = some(&mut self.dice, &holders & &witnesses, count);
            self.log(format_args!("{emptied:?} come back empty, and only {others:?} stay up"));
            (&self.running() - &others).into_iter().for_each(|node| self.stop(node));
            self.split(&Nodes::new());
            if self.dice.random() {
                // A node that has just started makes do with the word of others that have.
                others.iter().for_each(|&node| self.stop(node));
                others.iter().for_each(|&node| self.start(node));
            }
            for node in emptied {
                self.replace_disk(node, Disk::default());
                self.start(node);
            }
            for _ in 0..10 {
                self.running().into_iter().for_each(|node| self.get(node, height));
                self.run(1000)?;
            }
            self.count(Seen::EmptiedQuorums);
        }
        self.split(&Nodes::new());
        self.demand(None)
    }

    pub fn stall(&self) -> (Breach, String) {
        let state = |node| {
            let post = self.status(node).map(|(post, office)| (post.phase, office.number));
            let mesh = self.net.nodes[node].mesh.as_ref().expect("a running node");
            let (now, has_heard) = (self.net.now, self.net.has_heard_its_witnesses(node));
            let (disk, readiness) = (&self.net.nodes[node].disk, mesh.readiness(now));
            let signed = self.net.signed.iter().map(|header| header.height().0);
            let lacks = |height: &u64| *height > disk.floor && !disk.delivered.contains_key(height);
            let (floor, lacking) = (disk.floor, BTreeSet::from_iter(signed.filter(lacks)));
            let neighbours = self.net.neighbours(node);
            format!(
                "\n    {node}: {post:?} {readiness:?}, has heard: {has_heard}, \
                 lacks {lacking:?} above {floor}, is linked to {neighbours:?}"
            )
        };
        (Breach::Stall, self.running().into_iter().take(10).map(state).collect())
    }
}
