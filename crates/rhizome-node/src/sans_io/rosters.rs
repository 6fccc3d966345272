//! Whether a node takes a roster, given what its log and its epoch say. A start, a reload, a `PUT` and `config check`
//! all ask [`judge_roster`], and differ only in what they know.

use std::collections::BTreeSet;
use std::sync::Arc;

use rhizome_mesh::{Backend, Epoch, Height, Mesh, Roster, Spans, Time};

use crate::ConfigError;
use crate::store::{Ledger, Outline};
use crate::succession::{self, Knowledge, Past};

/// Refuses a roster that would hide blocks, or whose witnesses could not safely follow those in office.
pub fn judge_roster(next: &Roster, past: &Past<'_>) -> Result<(), ConfigError> {
    let first = next.first_height();
    if let Some(block) = past.ledger.lowest_block().filter(|&block| block < first) {
        return Err(ConfigError::BlockBeforeFirstHeight { first, block });
    }
    let Some(last) = &past.last else { return Ok(()) };
    // Earlier releases forgot the lowest block.
    if past.knowledge != Knowledge::Starting
        && last.first_height.is_some_and(|last| last < first)
        && !past.ledger.is_whole()
    {
        return Err(ConfigError::FirstHeightRaised);
    }
    succession::check(last, next, past)
}

/// Judges the `next` roster of a running node.
pub fn check_reload<B: Backend>(
    now: Time,
    mesh: &Mesh<B>,
    ledger: &Ledger,
    next: &Roster,
    may_disown: bool,
) -> Result<(), ConfigError> {
    Standpoint::of(now, mesh).check(ledger, next, may_disown)
}

/// What [`check_reload`] needs of a mesh, so that another thread can judge a large roster.
#[derive(Clone)]
pub(crate) struct Standpoint {
    roster: Arc<Roster>,
    epoch: Option<Epoch>,
    knowledge: Knowledge,
    given_up: Spans,
    defended: BTreeSet<Height>,
}

impl Standpoint {
    pub fn of<B: Backend>(now: Time, mesh: &Mesh<B>) -> Self {
        let knowledge = if !mesh.has_caught_up() {
            Knowledge::Starting
        } else if mesh.is_out_of_touch(now) {
            Knowledge::OutOfTouch
        } else {
            Knowledge::Current
        };
        // A node that is behind may need this very roster in order to catch up, and so to prune those blocks.
        let given_up =
            if knowledge == Knowledge::Current { Default::default() } else { mesh.given_up() };
        let (roster, epoch) = (Arc::clone(mesh.roster()), mesh.last_epoch().cloned());
        Standpoint { roster, epoch, knowledge, given_up, defended: mesh.defended().clone() }
    }

    pub fn check(
        self,
        ledger: &Ledger,
        next: &Roster,
        may_disown: bool,
    ) -> Result<(), ConfigError> {
        let Standpoint { roster, epoch, knowledge, given_up, defended } = self;
        judge_roster(next, &Past { last: Some(Outline::of(&roster)), ledger, epoch, knowledge })?;
        if may_disown {
            return Ok(());
        }
        let needs_consent = ledger.disowned_by(next).filter(|block| {
            let height = Height(block.height);
            !given_up.contains(height)
                && (!block.is_disowned_by(&roster) || defended.contains(&height))
        });
        check_none_disowned(needs_consent.map(|block| block.height))
    }
}

/// Rejects a roster that disowns the blocks at these heights, if there are any.
pub(crate) fn check_none_disowned(heights: impl Iterator<Item = u64>) -> Result<(), ConfigError> {
    let heights = Vec::from_iter(heights);
    let Some((&lowest, &highest)) = heights.iter().min().zip(heights.iter().max()) else {
        return Ok(());
    };
    Err(ConfigError::Disowning { count: heights.len(), lowest, highest })
}
