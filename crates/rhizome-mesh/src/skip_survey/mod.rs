//! Proving that the heights which a sole producer's headers skip will never have a confirmed block.
//!
//! A height is proven once a quorum of the witnesses have named the very block above it, have promised no receipt
//! there, and have had nothing there or between. A witness that has pruned the height counts only while it remembers
//! that it did so with a proof. So a node does not wait until it needs a proof: it [surveys](crate::survey) its new
//! skips in batches, and its disk keeps the proofs. A chain without skips causes no such survey. A node also
//! [copies](copy) the proofs that it has missed.
//!
//! Each skip needs [that quorum](rule) only once. After that, witnesses pass the proof on.
//!
//! A node that goes by its pins asks those what they have proven, since a pin may be cut off with the producer.

mod copy;
mod rule;

use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;
use rhizome_wire::spans::Spans;
use rhizome_wire::wire::{Names, NamesRequest, Post};

use self::copy::ProofCopy;
use crate::survey::{Sheet, Survey};
use crate::table::{Proof, Table};
use crate::word::polls::Polls;

/// A batch is this many blocks, or an eighth of the window if that is less.
const BATCH: usize = 16;
/// A survey covers at most this many blocks, so that their names come within [`PATIENCE`].
const MAX_BLOCKS: usize = 256;
/// A new skip waits this long for a batch, for each public member. A witness so gets 100 requests a second.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(10);
const LEAST_PAUSE: Duration = Duration::from_secs(2);
/// While no block comes, a skip that a survey has left open waits twice as long each time, up to this.
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// How long a survey goes on after a quorum have answered, unless those took longer. Some may lack a block, or lie.
const LINGER: Duration = Duration::from_millis(500);
/// A survey that has had too few answers for this long makes way for one of the newer skips too.
const PATIENCE: Duration = Duration::from_secs(2);

struct Running {
    survey: Survey,
    /// The heights of the blocks whose skips are asked about.
    blocks: Vec<Height>,
    begun_at: Time,
    /// When a quorum had answered.
    answered_at: Option<Time>,
    has_news: bool,
}

pub(crate) struct SkipSurvey {
    running: Option<Running>,
    copy: ProofCopy,
    /// When the last survey began, and the newest height then.
    begun: (Time, Height),
    /// The lowest block that the last survey had no room for. The next one begins there.
    left_out: Option<Height>,
    /// When new skips are next asked about, however few. Each node keeps its own phase.
    due_at: Time,
    /// How long after the last survey began the skips that it left open are asked about again.
    retry_after: Duration,
}

impl SkipSurvey {
    pub fn new(now: Time) -> SkipSurvey {
        SkipSurvey {
            running: None,
            copy: ProofCopy::new(now),
            begun: (now, Height::ZERO),
            left_out: None,
            due_at: now,
            retry_after: LEAST_PAUSE,
        }
    }

    pub fn handle_names(&mut self, from: PeerId, names: &Names) {
        self.copy.handle_names(from, names);
        if let Some(running) = &mut self.running {
            running.survey.handle_names(from, names);
            running.has_news = true;
        }
    }

    /// A witness is about to take office, and may have the word that the open skips lack.
    pub fn handle_return(&mut self) {
        self.retry_after = LEAST_PAUSE;
    }

    /// Gives the table what the answers prove, begins a survey if one is due, and returns the requests to send.
    /// This node vouches for none of the heights that it has `closed`.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        polls: &Polls,
        closed: &Spans,
        table: &mut Table,
    ) -> Vec<(PeerId, NamesRequest)> {
        if let Some(running) = &mut self.running
            && std::mem::take(&mut running.has_news)
        {
            running.review(now, polls, closed, table);
            running.review_absent(polls, table);
        }
        self.running.take_if(|running| running.is_over(now, table));
        let is_busy =
            self.running.as_ref().is_some_and(|running| running.is_busy(now, polls, table));
        if !is_busy && self.is_due(now, table) {
            let is_retry = table.open_skips().all(|header| table.was_surveyed(header.height()));
            self.retry_after =
                if is_retry { LONGEST_RETRY.min(self.retry_after * 2) } else { LEAST_PAUSE };
            self.running = Running::begin(now, polls.stamp(now), &self.next_skips(table));
            self.begun = (now, table.newest().unwrap_or(Height::ZERO));
        }
        let mut requests = self.copy.handle_upkeep(now, polls, table);
        if let Some(Running { survey, .. }) = &mut self.running {
            requests.extend(survey.poll_round(now, polls.members()));
        }
        for (_, request) in &mut requests {
            request.is_second_hand = polls.is_second_hand();
            request.wants_proven = true;
        }
        requests
    }

    /// The open skips that the next survey asks about, lowest first.
    fn next_skips<'a>(&mut self, table: &'a Table) -> Vec<&'a SignedHeader> {
        let mut skips = Vec::from_iter(table.open_skips());
        let done = skips.iter().position(|header| Some(header.height()) >= self.left_out);
        skips.drain(..done.unwrap_or(0));
        let first = skips.first().map_or(Height::MAX, |header| header.height());
        let last = table.within(first..=Height::MAX).nth(MAX_BLOCKS - 1);
        let last = last.map_or(Height::MAX, |entry| entry.height());
        let rest = skips.split_off(skips.partition_point(|header| header.height() <= last));
        self.left_out = rest.first().map(|header| header.height());
        skips
    }

    fn is_due(&mut self, now: Time, table: &Table) -> bool {
        let is_time = now >= self.due_at;
        if is_time {
            self.due_at =
                now + LEAST_PAUSE.max(PAUSE_PER_MEMBER * table.roster().public_len() as u32);
        }
        let (asked, new): (Vec<_>, Vec<_>) = (table.open_skips().map(SignedHeader::height))
            .partition(|&height| table.was_surveyed(height));
        let batch = BATCH.min(table.retain().div_ceil(8));
        let batch_begins = table.newest_first().nth(batch - 1).map(|entry| entry.height());
        let is_new_due = new.first().is_some_and(|&oldest| {
            is_time || Some(oldest) <= batch_begins || Some(oldest) == table.awaited_skip()
        });
        let is_urgent = table.has_overdue_skip() && !table.lacks_quorum();
        let is_retry_due = Some(self.begun.1) < batch_begins
            || is_urgent && now - self.begun.0 >= LEAST_PAUSE
            || is_time && now - self.begun.0 >= self.retry_after;
        is_new_due || !asked.is_empty() && is_retry_due
    }
}

impl Running {
    fn begin(now: Time, stamp: u64, skips: &[&SignedHeader]) -> Option<Running> {
        let blocks = Vec::from_iter(skips.iter().map(|header| header.height()));
        let lowest = skips.iter().map(|header| header.fields().previous.plus(1)).min()?;
        let survey = Survey::new(stamp, lowest..=*blocks.last()?);
        Some(Running { survey, blocks, begun_at: now, answered_at: None, has_news: true })
    }

    fn review(&mut self, now: Time, polls: &Polls, closed: &Spans, table: &mut Table) {
        let sheets = Vec::from_iter(self.survey.sheets());
        let answered = sheets.iter().map(|&(member, sheet)| (member, sheet.post));
        if !polls.is_most(answered.clone(), true) {
            return;
        }
        if polls.is_quorum(answered, true) {
            self.answered_at.get_or_insert(now);
        }
        let proofs = self.open(table).map(|header| {
            let said =
                |&(member, sheet): &(_, &Sheet)| ((member, sheet.post), Said::by(sheet, header));
            let (said, own) =
                (Vec::from_iter(sheets.iter().map(said)), Said::by_me(table, closed, header));
            (header.height(), conclude(header, &said, own, polls))
        });
        table.record_proofs(Vec::from_iter(proofs));
    }

    /// Makes the table wait for absent witnesses if an answer shows that an open skip has been proven elsewhere.
    fn review_absent(&self, polls: &Polls, table: &mut Table) {
        let sheets = Vec::from_iter(self.survey.sheets());
        let is_proven_elsewhere = |header: &SignedHeader| {
            sheets.iter().any(|(_, sheet)| sheet.proven.contains(header.height().below()))
        };
        // A survey may have had no room for the lowest open skips.
        let lowest = table.open_skips().next().map(SignedHeader::height);
        let is_settled = lowest.is_none_or(|lowest| Some(&lowest) > self.blocks.last());
        if sheets.len() >= polls.members().count() || is_settled {
            table.set_awaits_absent(false);
        } else if self.open(table).any(is_proven_elsewhere) {
            table.set_awaits_absent(true);
        }
    }

    /// The headers that are asked about and still open.
    fn open<'a>(&self, table: &'a Table) -> impl Iterator<Item = &'a SignedHeader> {
        table.open_skips().filter(|header| self.blocks.binary_search(&header.height()).is_ok())
    }

    /// Whether newer skips must wait. On a fast chain those would otherwise cut the slower witnesses off every time.
    fn is_busy(&self, now: Time, polls: &Polls, table: &Table) -> bool {
        if self.answered_at.is_none() {
            return now - self.begun_at < PATIENCE;
        }
        let lowest = self.open(table).next().map(SignedHeader::height);
        lowest.as_ref() == self.blocks.first()
            && self.survey.sheets().count() < polls.members().count()
    }

    fn is_over(&self, now: Time, table: &Table) -> bool {
        self.answered_at.is_some_and(|at| now - at >= (at - self.begun_at).clamp(LINGER, PATIENCE))
            || self.open(table).next().is_none()
    }
}

/// What one witness says of the skip below a block.
#[derive(Clone, Copy)]
struct Said {
    /// The witness vouches for the heights between this one and the block's.
    previous: Height,
    /// The lowest `previous` that the witness could say later.
    least: Height,
    /// The witness has a proof for the heights between this one and the block's.
    proven: Height,
}

impl Said {
    fn by(sheet: &Sheet, header: &SignedHeader) -> Said {
        let below = header.height().below();
        let floor = sheet.floor_at(header.fields().previous.plus(1)..=header.height());
        let used = sheet.names.range(..=below).next_back().map(|(&height, _)| height);
        let used = used.max(sheet.closed.highest_up_to(below)).unwrap_or(Height::ZERO);
        let name = sheet.names.get(&header.height()).filter(|name| name.hash == header.hash());
        let promise = Said::new(header, used.max(floor), name.map(|name| name.previous));
        let proven = sheet.proven.highest_first().find(|span| span.contains(&below));
        let proven =
            proven.map_or(below, |span| span.start().below().max(header.fields().previous));
        Said { previous: promise.previous.min(proven), least: promise.least.min(proven), proven }
    }

    fn by_me(table: &Table, closed: &Spans, header: &SignedHeader) -> Said {
        let delivered = table.listed(header.height()).filter(|entry| entry.is_delivered);
        let promised = delivered.map(|entry| table.promised_previous(entry));
        let closed = closed.highest_up_to(header.height().below()).unwrap_or(Height::ZERO);
        Said::new(header, table.before(header.height()).max(closed), promised)
    }

    /// The witness may have had blocks up to `used`.
    fn new(header: &SignedHeader, used: Height, promised: Option<Height>) -> Said {
        let below = header.height().below();
        let least = header.fields().previous.max(used).min(below);
        Said { previous: promised.unwrap_or(below).clamp(least, below), least, proven: below }
    }
}

/// Finds the longest part of a skip for which enough witnesses vouch.
fn conclude(
    header: &SignedHeader,
    said: &[((PeerId, Post), Said)],
    own: Said,
    polls: &Polls,
) -> Proof {
    let those = |test: &dyn Fn(&Said) -> bool| {
        Vec::from_iter(said.iter().filter(|(_, said)| test(said)).map(|&(who, _)| who)).into_iter()
    };
    let mut lows =
        Vec::from_iter(said.iter().map(|(_, said)| said).chain([&own]).map(|said| said.previous));
    lows.sort_unstable();
    lows.dedup();
    let proven = lows.into_iter().find(|&low| {
        let vouchers = (those(&|said| said.previous <= low), own.previous <= low);
        rule::is_proof(vouchers, those(&|said| said.proven <= low), polls)
    });
    let previous = proven.unwrap_or(header.height().below());
    let is_final = polls.is_most(those(&|said| said.least >= previous), own.least >= previous);
    Proof { previous, is_final }
}
