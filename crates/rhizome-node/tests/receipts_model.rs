//! An exhaustive model of one block's receipts, among four witnesses that lose their disks in turn.
//! `journal/stable-quorums.md` has the design, and `src/chain/receipts.rs` the rules.
//!
//! A witness that returns asks the others one by one. It rules the block out once two deny it, and otherwise copies the
//! block. The last receipt that a process writes may be delayed for any time. Nobody lies.
//!
//! The claim: while the block is confirmed and nobody is returning, three witnesses hold it. So no rival finds a quorum.
//! Each rule has a flawed twin, which the model must refute.
#![cfg(test)]

use std::collections::BTreeSet;

const WITNESSES: usize = 4;
const QUORUM: usize = 3;
/// How many stamped rounds of requests the producer sends.
const ROUNDS: u8 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Flaw {
    None,
    /// Any three receipts count together.
    TrustsAll,
    /// A witness stays calm after it has answered a survey.
    IgnoresSurveys,
    /// A witness is calm as soon as it has restarted.
    IgnoresStarts,
    /// A calm receipt counts beside those of a round.
    MixesBases,
    /// A second answer counts although another process has given the first.
    IgnoresIncarnations,
    /// A second answer counts for the round in which it arrives.
    IgnoresStamps,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Receipt {
    /// Stands for the incarnation: the witness has not restarted since it wrote this.
    is_current: bool,
    is_calm: bool,
    /// The round that had been sent when the process's first receipt arrived.
    since: u8,
    /// The newest round that the process has answered.
    until: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Witness {
    holds: bool,
    /// It has started or answered a survey since the block was signed.
    is_stirred: bool,
    is_returning: bool,
    /// Whether it has denied the block to the witness that is returning, once it has answered.
    has_denied: Option<bool>,
    on_its_way: Option<Receipt>,
    /// The receipt that the producer has.
    counted: Option<Receipt>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    witnesses: [Witness; WITNESSES],
    round: u8,
    starts: u8,
    is_confirmed: bool,
}

impl State {
    fn count(&self, test: impl Fn(&Witness) -> bool) -> usize {
        self.witnesses.iter().filter(|witness| test(witness)).count()
    }

    fn is_broken(&self) -> bool {
        self.is_confirmed
            && self.count(|witness| witness.is_returning) == 0
            && self.count(|witness| witness.holds) < QUORUM
    }

    fn steps(&self, flaw: Flaw, most_starts: u8) -> Vec<State> {
        let (mut next, is_waiting) = (Vec::new(), !self.is_confirmed);
        let mut step = |change: &dyn Fn(&mut State)| {
            let mut state = *self;
            change(&mut state);
            // The witnesses are alike.
            state.witnesses.sort_unstable();
            next.push(state);
        };
        if is_waiting && self.round < ROUNDS {
            step(&|state| state.round += 1);
        }
        let is_anybody_returning = self.count(|witness| witness.is_returning) > 0;
        for (at, witness) in self.witnesses.iter().enumerate() {
            if let Some(receipt) = witness.on_its_way {
                step(&|state| {
                    state.witnesses[at].on_its_way = None;
                    state.take_receipt(at, receipt, flaw);
                });
            }
            if witness.is_returning {
                continue;
            }
            step(&|state| state.witnesses[at].holds = true);
            let is_calm = !witness.is_stirred;
            let receipt = Receipt { is_current: true, is_calm, since: 0, until: self.round };
            if witness.holds && is_waiting {
                step(&|state| state.take_receipt(at, receipt, flaw));
            }
            if is_anybody_returning && witness.has_denied.is_none() {
                step(&|state| state.answer_survey(at, flaw));
            }
            if !is_anybody_returning && self.starts < most_starts {
                let last = Some(receipt).filter(|_| witness.holds && is_waiting);
                step(&|state| state.restart(at, last, flaw));
                step(&|state| {
                    state.restart(at, last, flaw);
                    (state.witnesses[at].holds, state.witnesses[at].is_returning) = (false, true);
                });
            }
        }
        next
    }

    fn restart(&mut self, at: usize, last: Option<Receipt>, flaw: Flaw) {
        self.starts += 1;
        let witness = &mut self.witnesses[at];
        witness.on_its_way = last.or(witness.on_its_way);
        witness.is_stirred = flaw != Flaw::IgnoresStarts;
        // Receipts of two earlier processes pass for those of one. That only lets more of them count.
        for receipt in witness.counted.iter_mut().chain(&mut witness.on_its_way) {
            receipt.is_current = false;
        }
    }

    fn answer_survey(&mut self, at: usize, flaw: Flaw) {
        let witness = &mut self.witnesses[at];
        witness.has_denied = Some(!witness.holds);
        witness.is_stirred |= flaw != Flaw::IgnoresSurveys;
        let is_stray = self.count(|witness| witness.has_denied == Some(true)) > WITNESSES - QUORUM;
        if is_stray || self.count(|witness| witness.has_denied.is_some()) == WITNESSES - 1 {
            for witness in &mut self.witnesses {
                witness.holds |= witness.is_returning && !is_stray;
                (witness.is_returning, witness.has_denied) = (false, None);
            }
        }
    }

    fn take_receipt(&mut self, at: usize, receipt: Receipt, flaw: Flaw) {
        let until = if flaw == Flaw::IgnoresStamps { self.round } else { receipt.until };
        match &mut self.witnesses[at].counted {
            Some(first)
                if first.is_current == receipt.is_current || flaw == Flaw::IgnoresIncarnations =>
            {
                first.until = first.until.max(until);
            }
            counted => *counted = Some(Receipt { since: self.round, until: 0, ..receipt }),
        }
        let is_quorum = |test: &dyn Fn(Receipt) -> bool| {
            self.count(|witness| witness.counted.is_some_and(test)) >= QUORUM
        };
        let spans = |receipt: Receipt, round: u8| {
            receipt.since < round && round <= receipt.until
                || receipt.is_calm && flaw == Flaw::MixesBases
        };
        if is_quorum(&|receipt| receipt.is_calm || flaw == Flaw::TrustsAll)
            || (1..=ROUNDS).any(|round| is_quorum(&|receipt| spans(receipt, round)))
        {
            // Nothing that the producer knows matters any more.
            (self.is_confirmed, self.round) = (true, 0);
            for witness in &mut self.witnesses {
                (witness.counted, witness.on_its_way) = (None, None);
            }
        }
    }
}

/// All states that can be reached with so many starts, unless one breaks the claim.
fn explore(flaw: Flaw, most_starts: u8) -> Option<BTreeSet<State>> {
    let (mut seen, mut left) = (BTreeSet::from([State::default()]), vec![State::default()]);
    while let Some(state) = left.pop() {
        if state.is_broken() {
            return None;
        }
        left.extend(state.steps(flaw, most_starts).into_iter().filter(|&next| seen.insert(next)));
    }
    Some(seen)
}

#[test]
fn no_order_of_two_lost_disks_or_restarts_leaves_a_confirmed_block_without_a_quorum() {
    let states = explore(Flaw::None, 2).expect("the claim holds");
    println!("{} states", states.len());
    let is_stirred = |state: &State| state.count(|witness| witness.is_stirred) == WITNESSES;
    assert!(states.iter().any(|state| state.is_confirmed && is_stirred(state)));
}

#[test]
fn one_lost_disk_breaks_a_producer_that_trusts_all_receipts() {
    assert!(explore(Flaw::TrustsAll, 0).is_some() && explore(Flaw::TrustsAll, 1).is_none());
}

#[test]
fn a_survey_and_a_start_must_each_end_a_witnesss_calm() {
    assert!(explore(Flaw::IgnoresSurveys, 1).is_none());
    assert!(explore(Flaw::IgnoresStarts, 2).is_none());
}

#[test]
fn a_calm_receipt_must_not_count_in_a_round() {
    assert!(explore(Flaw::MixesBases, 1).is_none());
}

#[test]
fn a_second_answer_must_come_from_the_same_process_and_name_its_round() {
    assert!(explore(Flaw::IgnoresIncarnations, 2).is_none());
    assert!(explore(Flaw::IgnoresStamps, 1).is_none());
}
