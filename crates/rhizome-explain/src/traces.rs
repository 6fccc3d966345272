//! The traces of one or more nodes, on one clock.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

use rhizome_trace::{Member, Quantity, Trace, TraceError};

use crate::life::Life;
use crate::numbers;

/// A clock that disagrees by more than this with the ages in headers is taken to be wrong. Nodes cap
/// the ages that they believe and neighbours may lie, so far nodes disagree by less with true clocks.
const MAX_SKEW_MS: f64 = 500.0;
/// Blocks agree on a skew if they show it to within this.
const AGREE_MS: f64 = 25.0;

/// The traces of one network's nodes. A node may have several, as after a restart.
pub struct Traces {
    pub(crate) lives: Vec<Life>,
    /// What a reader should know about these traces.
    pub(crate) notes: Vec<String>,
}

/// Why there is no explanation.
#[derive(Debug, thiserror::Error)]
pub enum ExplainError {
    /// A file or directory cannot be read.
    #[error("cannot read {0}: {1}")]
    Io(PathBuf, io::Error),
    /// A file is no trace that this version can read.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, TraceError),
    /// A trace's events cannot be decoded.
    #[error("cannot use a trace: {0}")]
    Trace(TraceError),
    /// The directory has no trace files.
    #[error("there are no .trace files in {0}")]
    NoTraces(PathBuf),
    /// No trace mentions the height.
    #[error("no trace has block {height}; {}", match .known {
        Some((first, last)) => format!("they have blocks from {first} to {last}"),
        None => "they have no blocks at all".into(),
    })]
    #[expect(missing_docs, reason = "the message explains the fields")]
    UnknownHeight { height: u64, known: Option<(u64, u64)> },
    /// The chosen node has no trace from the block's time.
    #[error("there is no trace of node {0} from the time of that block")]
    UnknownNode(u32),
}

// With `#[from]` the cause would be a source too, and be printed twice.
impl From<TraceError> for ExplainError {
    fn from(error: TraceError) -> Self {
        Self::Trace(error)
    }
}

impl Traces {
    /// Lines the traces up by their clocks, corrected by the ages that headers carried.
    pub fn new(traces: impl IntoIterator<Item = Trace>) -> Result<Traces, ExplainError> {
        let traces = numbers::unify(traces.into_iter().collect())?;
        let mut lives = traces.into_iter().map(Life::new).collect::<Result<Vec<_>, _>>()?;
        lives.sort_by(|a, b| a.node.cmp(&b.node).then(a.to.total_cmp(&b.to)));
        let notes = correct_clocks(&mut lives)?;
        Ok(Traces { lives, notes })
    }

    /// The heights of the blocks that any trace mentions, lowest first.
    pub fn heights(&self) -> Vec<u64> {
        let heights = self.lives.iter().flat_map(|life| life.blocks.keys().copied());
        heights.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Each trace with its node's number. [`Trace::records`] has the events.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &Trace)> {
        self.lives.iter().map(|life| (life.node, &life.trace))
    }

    /// A quantity of a node, or of its link to `peer`, over time: milliseconds on the shared clock,
    /// and the value. That is `None` for a zero, or for a limit that is not in force.
    pub fn series(
        &self,
        node: u32,
        peer: Option<u32>,
        quantity: Quantity,
    ) -> Vec<(f64, Option<f64>)> {
        let lives = self.lives.iter().filter(|life| life.node == node);
        let samples = lives.flat_map(|life| life.all_samples(peer));
        samples.map(|sample| (sample.at, sample.get(quantity))).collect()
    }

    /// A node's number, with its name and address if any trace has them.
    pub(crate) fn name(&self, node: u32) -> String {
        match (self.members(node).next(), self.roster_name(node)) {
            (Some(member), Some(name)) => format!("node {node} ({name}, {})", member.address),
            (Some(member), None) => format!("node {node} ({})", member.address),
            (None, _) => format!("node {node}"),
        }
    }

    /// A node's name in the roster, if any trace has one.
    pub(crate) fn roster_name(&self, node: u32) -> Option<&String> {
        self.members(node).find_map(|member| member.name.as_ref())
    }

    fn members(&self, node: u32) -> impl Iterator<Item = &Member> {
        let members = self.lives.iter().flat_map(|life| &life.trace.members);
        members.filter(move |member| member.id == node)
    }
}

/// Each header tells a node when the producer began, and queues only make that seem later. So the
/// least difference from the producer's own record, over several blocks, is the clocks'.
fn correct_clocks(lives: &mut [Life]) -> Result<Vec<String>, TraceError> {
    let mut sent = BTreeMap::new();
    for life in lives.iter() {
        let live = life.blocks.iter().filter_map(|(&height, stages)| Some((height, stages.live?)));
        for (height, live) in live.filter(|(_, live)| live.producer == life.node) {
            sent.entry(height).or_insert((life.node, live.at));
        }
    }
    let Some(&(reference, _)) = sent.values().next() else { return Ok(Vec::new()) };
    let mut notes = Vec::new();
    for life in lives.iter_mut().filter(|life| life.node != reference) {
        let ahead = life.blocks.iter().filter_map(|(height, stages)| {
            let (_, at) = sent.get(height).filter(|(producer, _)| *producer == reference)?;
            Some(stages.live?.born - at)
        });
        let least = ahead.clone().fold(f64::INFINITY, f64::min);
        let agreeing = ahead.filter(|ahead| ahead - least < AGREE_MS).count();
        if least < -MAX_SKEW_MS || (least > MAX_SKEW_MS && agreeing >= 3) {
            life.shift(least)?;
            notes.push(format!(
                "The clock of node {} was corrected by {:.0} ms.",
                life.node, -least
            ));
        }
    }
    if notes.len() > 2 {
        notes = vec![format!("The clocks of {} traces were corrected.", notes.len())];
    }
    Ok(notes)
}
