//! When the [fetcher](crate::catch_up::fetcher) may pull the blocks that are not live, and how much at once: only in the
//! [slack](rhizome_multicast::slack) that live ones leave.
//!
//! | What a live block needs | Old blocks |
//! |---|---|
//! | The cores of a [crowded](Around::is_crowded) node | Their requests are taken back while it passes, and none is made just before it is due |
//! | The downlink, for over [`BRIEF`] | Their requests stand, and no more are made |
//! | Neither | They go on, with little under way at any time |

mod focus;
mod rhythm;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rhizome_codec::GENERATION_PIECES;
use rhizome_link::Time;
use rhizome_multicast::Around;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::job::BlockId;
use rhizome_multicast::multicast::Pulling;
use rhizome_multicast::slack::Slack;
use rhizome_multicast::slot::{PerSlot, Slot};
use rhizome_multicast::time::ON_TIME;
use rhizome_multicast::transfer::{Assembly, Stage, Transfer};
use rhizome_multicast::transfers::Transfers;

use self::focus::Focus;
use self::rhythm::Rhythm;
use crate::table::Table;

/// The time over which a sender's rate is averaged.
const RATE_OVER: Duration = Duration::from_millis(250);
/// A late block that lacks no more generations than this is finished first.
const TAIL: usize = 8;
/// How many generations all windows together hold while no sender has sent anything lately.
const LEAST_WINDOWS: usize = 32;
/// A sought block has few senders, and no time for their windows to grow. So each holds at least this many.
const SOUGHT_WINDOW: usize = 16;
/// A window also holds what its sender delivers in two of its least round trips and this time. So about this much
/// work waits ahead of a live block, wherever the queue is: on the line, in a tunnel, in the socket or for a check.
const WINDOW_SLACK: Duration = Duration::from_millis(120);

/// Live blocks that the downlink could finish within this time share it with old ones. A request takes about as long to be
/// answered, and the line would stand idle meanwhile.
const BRIEF: Duration = Duration::from_millis(100);

/// What holds until the next review.
pub(crate) struct Turn {
    /// How many generations of blocks that are not live may be pulled from each neighbour at once: enough to keep it
    /// busy, and to let its rate grow. More would only wait in a queue, ahead of the next live block.
    pub windows: PerSlot<usize>,
    /// A live block goes before a sought one that has time.
    pub is_live_first: bool,
    /// How far missed blocks give way.
    pub missed: Pulling,
    /// The live blocks that are lost causes give way, if they were published before this time.
    lost_wait_before: Option<Time>,
    /// The block for which all other large ones wait, at a node that is slow.
    focus: Option<BlockId>,
}

impl Turn {
    /// Whether a block waits because another is in [`focus`].
    pub fn is_out_of_focus<B: Backend>(&self, block: &Assembly<B>) -> bool {
        self.focus.is_some_and(|id| id != block.id()) && block.lacking() > focus::LAST_PART
    }

    /// Whether a live block gives way to a newer or a sought one, because it has missed its time and lacks more than
    /// its tail. It would make that one late too. A block that the host waits for by hash has a deadline still.
    pub fn holds_back<B: Backend>(&self, now: Time, transfer: &Transfer<B>) -> bool {
        let block = transfer.block();
        let is_lost = |born| now - born > ON_TIME && Some(born) < self.lost_wait_before;
        block.lacking() > TAIL && block.born().is_some_and(is_lost) && !transfer.is_pressing()
    }
}

pub(crate) struct Turns {
    /// The useful pieces of old blocks that each neighbour has sent in about the last [`RATE_OVER`] of slack.
    pieces: PerSlot<f32>,
    /// When a block was last sought, if one was at the last review. Its pieces come outside the slack too.
    sought_at: Option<Time>,
    slack: Slack,
    rhythm: Rhythm,
    focus: Focus,
}

impl Default for Turns {
    fn default() -> Turns {
        let (pieces, sought_at, rhythm, focus) = Default::default();
        Turns { pieces, sought_at, slack: Slack::in_long_turns(), rhythm, focus }
    }
}

impl Turns {
    /// A neighbour's piece has raised a rank, in a block that `is_live` or not.
    pub fn record_piece(&mut self, slot: Slot, is_live: bool) {
        if !is_live {
            self.pieces[slot] += 1.0;
        }
    }

    pub fn review<B: Backend>(
        &mut self,
        now: Time,
        transfers: &Transfers<B>,
        around: Around<'_>,
        is_any_sought: bool,
    ) -> Turn {
        let mut passing = transfers.iter().filter(|transfer| transfer.is_passing(now));
        let newest_passing = passing.clone().filter_map(|transfer| transfer.block().born()).max();
        self.rhythm.begin_review(now);
        for block in transfers.blocks() {
            let is_unfinished = block.stage() == Stage::Gathering && block.is_live(now);
            if let Some(born) = block.born() {
                self.rhythm.record(now, born, is_unfinished);
            }
        }
        let is_crowded = around.is_crowded(now);
        let winds_down = is_crowded && !is_any_sought;
        let time_left = if winds_down { self.rhythm.time_left(now) } else { Duration::MAX };
        let mut windows = self.windows(now, around, time_left);
        self.sought_at = is_any_sought.then_some(now);
        if is_any_sought {
            windows = windows.map(|window| window.max(SOUGHT_WINDOW));
        } else if time_left.is_zero() {
            windows = PerSlot::default();
        }
        let is_pressed = is_any_sought || is_crowded && newest_passing.is_some();
        let needs_line = line_time(passing.clone(), around) > BRIEF;
        let missed_wait = self.slack.review(now, is_pressed || needs_line);
        let is_slow = around.is_slow();
        Turn {
            focus: (is_slow && !is_any_sought).then(|| self.focus.review(now, transfers)).flatten(),
            windows,
            is_live_first: passing
                .any(|transfer| transfer.block().lacking() > 0 && !transfer.block().is_own()),
            missed: match (missed_wait, is_pressed) {
                (false, _) => Pulling::Free,
                (true, false) => Pulling::Paused,
                (true, true) => Pulling::Withdrawn,
            },
            // A slow node gains nothing by dropping a late block. See `journal/slack.md`.
            lost_wait_before: newest_passing
                .max(is_any_sought.then_some(now))
                .filter(|_| missed_wait && !is_slow),
        }
    }

    /// A sender's rate is kept while old blocks wait, so each stretch of slack begins at full speed. No
    /// window holds more than its sender delivers in the `time_left`.
    fn windows(&mut self, now: Time, around: Around<'_>, time_left: Duration) -> PerSlot<usize> {
        let pulled_for = self.sought_at.map_or(self.slack.open_for(now), |at| now - at);
        let kept = (-pulled_for.div_duration_f32(RATE_OVER)).exp();
        self.pieces.iter_mut().for_each(|pieces| *pieces *= kept);
        let least = LEAST_WINDOWS / around.neighbours.len().max(1);
        std::array::from_fn(|slot| {
            let rtt = around.neighbours.get(slot).map_or(Duration::ZERO, |to| to.link.min_rtt);
            let depth = (rtt * 2 + WINDOW_SLACK).min(time_left);
            let pieces = self.pieces[slot] * depth.div_duration_f32(RATE_OVER);
            least + pieces as usize / GENERATION_PIECES
        })
    }
}

/// How long the downlink needs for what these blocks lack.
fn line_time<'a, B: Backend>(
    transfers: impl Iterator<Item = &'a Transfer<B>>,
    around: Around<'_>,
) -> Duration {
    let arriving = transfers.map(Transfer::block).filter(|block| !block.is_own());
    let bytes =
        arriving.map(|block| block.header().block_len() * block.lacking() / block.sources());
    Duration::from_micros(bytes.sum::<usize>() as u64 * 8_000_000 / around.downlink_rate().max(1))
}

/// Whether a block that is not live goes before the missed ones. Another node's search has this node's missed blocks
/// sought too, which does not make them urgent.
pub(crate) fn is_sought<B: Backend>(now: Time, transfer: &Transfer<B>, table: &Table) -> bool {
    transfer.is_awaited(now) && (transfer.is_pressing() || !table.wants(transfer.block().header()))
}
