//! Playing many histories, on all cores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use parking_lot::Mutex;

use super::kind::Kind;
use super::story::Story;
use super::wide::Trouble;
use super::{Breach, Seen, Tally};

/// All that decides a history.
#[derive(Clone, Debug)]
pub struct Plot {
    pub seed: u64,
    pub kind: Kind,
    /// Only a [wide](super::wide) history has these.
    pub troubles: Option<BTreeSet<Trouble>>,
    /// Whether the nodes keep young blocks, as they do by default.
    pub has_tail: bool,
}

#[derive(Default)]
pub struct Findings {
    histories: usize,
    tally: Tally,
    /// The seeds that had each kind of breach.
    pub breaches: BTreeMap<Breach, BTreeSet<u64>>,
}

/// The seeds that `MIXES` names, or else the `usual` ones.
pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("MIXES") else { return usual };
    let (first, end) = text.split_once("..").expect("FIRST..END");
    first.parse().expect("a number")..end.parse().expect("a number")
}

fn only_kind() -> Option<String> {
    std::env::var("MIX_KIND").ok()
}

/// Plays the histories, or only as many as it takes to find the `sought` breach.
pub fn play(plots: impl Iterator<Item = Plot>, sought: Option<Breach>) -> Findings {
    let only = only_kind();
    let is_wanted =
        |plot: &Plot| only.as_ref().is_none_or(|only| *only == format!("{:?}", plot.kind));
    let plots = Vec::from_iter(plots.filter(is_wanted));
    let (queue, findings) = (Mutex::new(plots.iter()), Mutex::new(Findings::default()));
    let play = || {
        while let Some(plot) = { queue.lock().next() } {
            let mut story = Story::new(plot, plots.len() == 1);
            let ending = catch_unwind(AssertUnwindSafe(|| story.play()));
            story.note(ending.unwrap_or(Err((Breach::Panic, String::new()))));
            let findings = &mut *findings.lock();
            findings.add(plot, story);
            if sought.is_some_and(|breach| findings.breaches.contains_key(&breach)) {
                break;
            }
        }
    };
    // A search would waste what further threads have begun.
    let most = if sought.is_some() { 2 } else { usize::MAX };
    let threads = thread::available_parallelism().map_or(1, usize::from).min(most);
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(play))));

    let findings = findings.into_inner();
    println!("{:?}", findings.tally.0);
    for (breach, seeds) in &findings.breaches {
        println!("{breach:?}: {} of {} seeds", seeds.len(), findings.histories);
    }
    findings
}

impl Findings {
    /// Demands that each hundred histories have seen so much, unless there were few, or all of one kind.
    pub fn assert_seen(&self, least: &[(Seen, usize)]) {
        for (seen, least) in least.iter().filter(|_| self.histories >= 50 && only_kind().is_none())
        {
            let times = self.times(*seen);
            let is_enough = times >= least * self.histories / 100;
            assert!(is_enough, "too little happened: {seen:?} {times} times");
        }
    }

    pub fn times(&self, seen: Seen) -> usize {
        self.tally.0.get(&seen).copied().unwrap_or(0)
    }

    fn add(&mut self, Plot { seed, kind, troubles, .. }: &Plot, story: Story) {
        self.histories += 1;
        story.tally.0.into_iter().for_each(|(seen, times)| self.tally.add(seen, times));
        for (breach, details) in story.breaches {
            let troubles = Vec::from_iter(troubles.iter().flatten());
            println!("seed {seed}, {kind:?} {troubles:?}: {breach:?} {details}");
            self.breaches.entry(breach).or_default().insert(*seed);
        }
    }
}
