//! The newest heights that a node has signed headers for, and which of them it holds.
//!
//! It is a sliding window with low watermarks, like PBFT's log (Castro and Liskov, 1999), but counted
//! in blocks and not in heights. So a header for a far-future height takes one place in it and moves
//! nothing else.
//!
//! Invariants:
//! - The first block for a height stands, and so does its header unless the block cannot be had under it.
//! - No height at or below a watermark is listed again, so none is delivered twice.
//! - No watermark passes a height that has not been delivered, or reported as a gap or a skip.

mod credit;
mod crowd;
mod entry;
mod places;
#[cfg(test)]
mod tests;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rhizome_link::{PeerId, Time};

use self::credit::Credit;
use self::crowd::{AT_WORK_FOR, Crowd, LONGEST_STEP};
use self::entry::Entries;
pub(crate) use self::entry::{Entry, State};
use self::places::{Claim, places};
use self::watermarks::Watermarks;
use crate::event::{Event, Pruned, Recovered};
use crate::header::SignedHeader;
use crate::names::PublicKey;
use crate::roster::{Owner, Roster, Seat};
use crate::wire::Inventory;

/// The longest wait before another try at a block that could not be fetched.
const MAX_BACKOFF: Duration = Duration::from_secs(16);
/// Neighbours are told of the blocks that a node would keep if it retained this many.
pub(crate) const TOLD_BLOCKS: usize = 160;
/// Headers that are asked for come in any order, and take about this long to fill the window.
const FILLS_WITHIN: Duration = Duration::from_secs(2);
/// A step between two heights beyond which the later is in the far future.
const LEAP: u64 = 1 << 32;

pub(crate) struct Window {
    entries: Entries,
    roster: Arc<Roster>,
    watermarks: Watermarks,
    crowd: Crowd,
    credit: Credit,
    passed: u64,
    /// The highest height that has left. The entries no longer show which below it had blocks.
    highest_left: u64,
    /// No further height above this is listed.
    ceiling: u64,
    retain: usize,
    version: u64,
}

impl Window {
    pub fn new(now: Time, recovered: &Recovered, roster: Arc<Roster>, retain: usize) -> Window {
        let held = recovered.held.iter().map(|header| (header, State::Held));
        let lost = recovered.lost.iter().map(|header| (header, State::Missing(Time::ZERO)));
        let entries = held.chain(lost).map(|(header, state)| {
            let entry = Entry { delivered: true, state, ..Entry::new(now, header.clone()) };
            (header.height(), entry)
        });
        let mut window = Window {
            entries: entries.collect(),
            roster: Arc::clone(&roster),
            watermarks: Watermarks::default(),
            crowd: Crowd::new(retain),
            credit: Credit::default(),
            passed: 0,
            highest_left: 0,
            ceiling: u64::MAX,
            retain,
            version: 0,
        };
        for pruned in &recovered.pruned {
            window.watermarks.prune(&roster, pruned.owner, pruned.height);
            window.passed = window.passed.max(pruned.passed);
            window.highest_left = window.highest_left.max(pruned.height);
        }
        window.set_roster(roster);
        window.ceiling = window.find_ceiling();
        window
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        let kept = self.entries.iter().filter(|(_, entry)| entry.delivered);
        self.watermarks.follow(&roster, kept.map(|(&at, it)| (at, it.header.fields().producer)));
        self.roster = roster;
    }

    /// Rises whenever what [`Self::heights`] gives may have changed.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Whatever is missing up to this height, and not listed, has been reported.
    pub fn passed(&self) -> u64 {
        self.passed
    }

    pub fn get(&self, height: u64) -> Option<&Entry> {
        self.entries.get(&height)
    }

    /// The header that this node goes by for a height.
    pub fn header(&self, height: u64) -> Option<&SignedHeader> {
        self.get(height).map(|entry| &entry.header)
    }

    pub fn state(&self, height: u64) -> Option<State> {
        self.get(height).map(|entry| entry.state)
    }

    pub fn newest(&self) -> Option<u64> {
        self.entries.keys().next_back().copied()
    }

    pub fn is_disputed(&self, height: u64) -> bool {
        self.get(height).is_some_and(|entry| entry.disputed)
    }

    /// Records that something in conflict with a height's header was signed. Returns whether that is news.
    pub fn dispute(&mut self, height: u64) -> bool {
        self.entries.get_mut(&height).is_some_and(|it| !std::mem::replace(&mut it.disputed, true))
    }

    /// Whether a block that is announced as live may be treated so on the strength of its header alone.
    pub fn take_on_credit(&mut self, now: Time, height: u64) -> bool {
        let Some(producer) = self.header(height).map(|it| it.fields().producer) else {
            return false;
        };
        self.record_live(now, height);
        let account = (!self.is_early(now, height)).then_some(producer);
        self.credit.take(now, account, height)
    }

    /// A block has matched its hash, which gives its producer the credit back.
    pub fn repay_credit(&mut self, height: u64) {
        self.credit.repay(height);
    }

    /// Keeps the peers of a live attempt that failed, for the next attempt.
    pub fn keep_peers(&mut self, height: u64, peers: Vec<PeerId>) {
        if let Some(entry) = self.entries.get_mut(&height) {
            entry.former_peers = peers;
        }
    }

    pub fn take_peers(&mut self, height: u64) -> Vec<PeerId> {
        self.entries.get_mut(&height).map_or(Vec::new(), |it| std::mem::take(&mut it.former_peers))
    }

    /// The lowest entry from this height up.
    pub fn at_or_above(&self, height: u64) -> Option<&Entry> {
        self.entries.range(height..).next().map(|(_, entry)| entry)
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().rev()
    }

    /// The highest height known below this one, or 0.
    pub fn before(&self, height: u64) -> u64 {
        let listed = self.entries.range(..height).next_back().map(|(&height, _)| height);
        listed.unwrap_or(self.passed.min(height - 1))
    }

    /// The highest height below this one that may have had a block, or 0.
    pub fn previous(&self, height: u64) -> u64 {
        self.before(height).max(self.highest_left.min(height - 1))
    }

    /// Whether a header for this height would be news.
    pub fn lacks(&self, height: u64) -> bool {
        height <= self.ceiling && !self.entries.contains_key(&height) && !self.is_closed(height)
    }

    /// Whether a watermark has passed this height.
    pub fn is_closed(&self, height: u64) -> bool {
        // A header may have been crowded out before the node knew where the present is.
        (self.watermarks.has_dropped(&self.roster, height)
            && !self.crowd.is_just_past(&self.roster, &self.entries, height))
            || self.watermarks.has_pruned(&self.roster, height)
    }

    /// Whether a producer's headers have come so fast that some left before their blocks came.
    pub fn has_overflowed(&self, producer: &PublicKey) -> bool {
        self.watermarks.has_overflowed(producer)
    }

    pub fn insert(&mut self, now: Time, header: SignedHeader) {
        self.version += 1;
        self.entries.entry(header.height()).or_insert_with(|| Entry::new(now, header));
        self.ceiling = self.find_ceiling();
    }

    /// Records that enough other nodes have stored a block of this node's own.
    pub fn record_confirmed(&mut self, height: u64) {
        self.entries.entry(height).and_modify(|entry| entry.is_confirmed = true);
    }

    /// Records that clients have been told of these heights as a gap.
    pub fn record_gap(&mut self, from: u64, to: u64) {
        self.entries.range_mut(from..=to).for_each(|(_, entry)| entry.is_gap = true);
    }

    /// The gaps that a listed header shows, if it has turned up below heights that were reported.
    /// Its producer was at work out of reach, so its turns since the last that came were not skipped
    /// after all, and nor need those of others have been.
    pub fn gaps_shown_by(&self, height: u64) -> Vec<Event> {
        let Some(entry) = self.get(height).filter(|_| height <= self.passed) else {
            return Vec::new();
        };
        let (mut from, last) =
            (self.watermarks.last_pruned(&self.roster, height) + 1, entry.previous);
        let mut gaps = Vec::new();
        for &listed in self.entries.range(from.min(height)..=height).map(|(listed, _)| listed) {
            let to = (listed - 1).min(last);
            gaps.extend((from <= to).then_some(Event::Gap { from, to }));
            from = listed.saturating_add(1);
        }
        gaps
    }

    /// Whether a header should take the place of the listed one: it is for the same bytes, and those
    /// could not be had. A producer that loses its disk just after signing may sign a block again,
    /// and a node that heard only the first header would otherwise never get it.
    pub fn prefers(&self, header: &SignedHeader) -> bool {
        self.get(header.height()).is_some_and(|entry| {
            let block = |it: &SignedHeader| (it.fields().producer, it.hash(), it.block_len());
            block(&entry.header) == block(header)
                && entry.failures > 0
                && !entry.delivered
                && entry.state != State::Storing
        })
    }

    /// Goes by a header that it [`prefers`](Self::prefers).
    pub fn replace_header(&mut self, now: Time, header: SignedHeader) {
        if let Some(entry) = self.entries.get_mut(&header.height()) {
            (entry.header, entry.failures, entry.state) = (header, 0, State::Missing(now));
        }
    }

    /// Takes a second witness's word that there may have been a block at `previous`.
    pub fn raise_previous(&mut self, height: u64, previous: u64) {
        if let Some(entry) = self.entries.get_mut(&height) {
            entry.previous = entry.previous.max(previous);
        }
    }

    pub fn set_state(&mut self, height: u64, state: State) {
        if let Some(entry) = self.entries.get_mut(&height) {
            entry.state = state;
            entry.delivered |= state == State::Held;
            self.version += 1;
        }
    }

    /// Leaves these heights, and no others, out of [`Self::heights`].
    pub fn set_disowned(&mut self, heights: &[u64]) {
        for (height, entry) in &mut self.entries {
            let disowned = heights.contains(height);
            self.version += u64::from(std::mem::replace(&mut entry.disowned, disowned) != disowned);
        }
    }

    /// Lets another peer take the place of one that has failed, in every block's next attempt.
    pub fn forget_peer(&mut self, peer: PeerId) {
        self.entries.values_mut().for_each(|entry| entry.former_peers.retain(|&it| it != peer));
    }

    /// Puts a block back among the missing, to be tried again later each time.
    pub fn fail(&mut self, now: Time, height: u64) {
        if let Some(entry) = self.entries.get_mut(&height) {
            let wait = Duration::from_millis(250) * (1 << entry.failures.min(8));
            entry.failures += 1;
            entry.state = State::Missing(now + wait.min(MAX_BACKOFF));
        }
    }

    /// The newest heights, and whether each is held. If they are too scattered for one frame, it
    /// is the producer with the most that goes short, and never of a current block.
    pub fn heights(&self) -> Vec<(u64, bool)> {
        let placed = self.newest_first().zip(self.places(TOLD_BLOCKS));
        let listed = placed.filter_map(|(it, has_place)| (has_place && !it.disowned).then_some(it));
        let (mut heights, mut owners): (Vec<_>, Vec<_>) = listed
            .map(|it| ((it.header.height(), it.state == State::Held), it.owner(&self.roster)))
            .unzip();
        let current = self.crowd.current(&self.roster, &self.entries);
        while !Inventory::fit(&heights) {
            let mut shares = BTreeMap::new();
            let spare =
                |&(index, _): &(usize, _)| current.binary_search(&heights[index].0).is_err();
            for (index, owner) in owners.iter().enumerate().filter(spare) {
                let (share, oldest) = shares.entry(owner).or_insert((0, 0));
                (*share, *oldest) = (*share + 1, index);
            }
            let Some((_, oldest)) = shares.into_values().max() else { break };
            heights.remove(oldest);
            owners.remove(oldest);
        }
        heights
    }

    // ---- Which blocks are kept, and what becomes of the heights that are let go ----

    /// Drops the entries that have no place, and returns their heights. `events` gets the gaps
    /// and skips, then the blocks to be pruned, so that no crash leaves a watermark above a silent gap.
    pub fn trim(&mut self, now: Time, me: PublicKey, events: &mut impl Extend<Event>) -> Vec<u64> {
        let folded = self.watermarks.fold(&self.roster, self.passed);
        let leaving = self.leaving();
        let (mut gaps, mut skips) = (Vec::new(), Vec::new());
        for &height in leaving.iter().filter(|height| !self.entries[height].delivered) {
            gaps.extend((height <= self.passed).then_some((height, height)));
            self.highest_left = self.highest_left.max(height);
        }
        self.pass(now, &leaving, &mut gaps, &mut skips);
        events.extend(gaps.into_iter().map(|(from, to)| Event::Gap { from, to }));
        events.extend(skips.into_iter().map(|(from, to)| Event::Skipped { from, to }));

        self.highest_left = self.highest_left.max(leaving.last().copied().unwrap_or(0));
        // A restart forgets the entries that were not delivered, so it has to pass them again.
        let mut open = self.entries.range(..=self.passed).filter(|(height, entry)| {
            !entry.delivered && !entry.is_gap && leaving.binary_search(height).is_err()
        });
        let passed = open.next().map_or(self.passed, |(height, _)| height - 1);
        for &height in &leaving {
            let Some(entry) = self.entries.remove(&height) else { continue };
            if entry.delivered || entry.header.fields().producer == me {
                // Under the present roster, the heights below a disowned block may be another's.
                let seat = match entry.disowned {
                    true => Some(Seat::from_height(height)),
                    false => self.roster.seat_of(height),
                };
                let owner = seat.map_or(entry.owner(&self.roster), Owner::Seat);
                self.watermarks.prune(&self.roster, owner, height);
                events.extend([Event::Prune(Pruned { height, owner, passed })]);
            } else if !entry.disowned {
                self.watermarks.drop_header(entry.owner(&self.roster), height);
            }
            self.version += 1;
        }
        if let Some(height) = folded.filter(|&up_to| self.entries.range(..=up_to).count() == 0) {
            events.extend([Event::Prune(Pruned { height, owner: Owner::Anyone, passed })]);
        }
        self.ceiling = self.find_ceiling();
        leaving
    }

    /// Whether a block that is not listed would be kept, whenever it had come.
    pub fn has_place_for(&self, height: u64) -> bool {
        !self.without_place(&[height]).contains(&height)
    }

    /// The heights that would have no place, if these were listed too.
    pub fn without_place(&self, added: &[u64]) -> Vec<u64> {
        let mut blocks: BTreeMap<_, _> = self.owners().collect();
        blocks.extend(added.iter().map(|&height| (height, self.roster.owner_of(height))));
        let top = added.iter().copied().fold(self.top(), u64::max);
        let blocks = blocks.iter().rev().map(|(&height, &owner)| (height, owner));
        let places =
            places(self.retain, blocks.clone(), |it| (it > top).then_some(Claim::Disowned));
        blocks.zip(places).filter(|(_, has_place)| !has_place).map(|(block, _)| block.0).collect()
    }

    /// Whether each entry has a place, from the highest down.
    fn places(&self, retain: usize) -> Vec<bool> {
        let (top, current) = (self.top(), self.crowd.current(&self.roster, &self.entries));
        places(retain, self.owners(), |height| match current.binary_search(&height) {
            _ if height > top => Some(Claim::Disowned),
            found => found.ok().map(|_| Claim::Current),
        })
    }

    /// The highest listed height that the present roster admits.
    fn top(&self) -> u64 {
        self.newest_first().find(|it| !it.disowned).map_or(0, |entry| entry.header.height())
    }

    /// Each listed height and whose it is, from the highest down.
    fn owners(&self) -> impl Iterator<Item = (u64, Owner)> {
        self.entries.iter().rev().map(|(&height, entry)| (height, entry.owner(&self.roster)))
    }

    /// Lowest first.
    fn leaving(&self) -> Vec<u64> {
        let watermark = self.watermarks.shared;
        if self.entries.len() <= self.retain && self.entries.range(..=watermark).count() == 0 {
            return Vec::new();
        }
        let listed = self.entries.iter().rev().zip(self.places(self.retain));
        let leaving = listed.filter(|&((&height, _), has_place)| height <= watermark || !has_place);
        let mut leaving: Vec<_> = leaving.map(|(listed, _)| listed).rev().collect();
        // The disk has the last word on a block that it has been given, so no watermark may pass that.
        let mut waiting = Vec::new();
        leaving.retain(|(_, entry)| {
            waiting.extend((entry.state == State::Storing).then(|| entry.owner(&self.roster)));
            !waiting.contains(&entry.owner(&self.roster))
        });
        leaving.into_iter().map(|(&height, _)| height).collect()
    }

    /// Moves `passed` up to the highest `retain` blocks, or beyond any that leave from among them,
    /// and collects every height on the way that was missed or skipped.
    fn pass(
        &mut self,
        now: Time,
        leaving: &[u64],
        gaps: &mut Vec<(u64, u64)>,
        skips: &mut Vec<(u64, u64)>,
    ) {
        let top = self.top();
        let mut heights = self.entries.range(..=top).map(|(&height, _)| height);
        let Some(edge) = heights.clone().nth_back(self.retain - 1) else { return };
        let last = leaving.iter().rfind(|&&height| height <= top);
        let beyond = last.and_then(|&last| heights.find(|&height| height > last));
        let edge = beyond.map_or(edge, |beyond| beyond.max(edge));
        if edge <= self.passed {
            return;
        }
        let (shared, frontier) = (!self.roster.deals_heights(), self.frontier(now));
        for (&height, entry) in self.entries.range(self.passed + 1..=edge) {
            let may_fill = height > frontier || (!shared && now - entry.listed_at < FILLS_WITHIN);
            if height - self.passed > 1 && may_fill {
                break;
            }
            let leaves = leaving.binary_search(&height).is_ok();
            let previous = entry.previous.max(self.highest_left).min(height - 1);
            let lost = if leaves && !entry.delivered { height } else { previous };
            if lost > self.passed {
                let from = gaps.pop_if(|gap| gap.1 == self.passed);
                gaps.push((from.map_or(self.passed + 1, |gap| gap.0), lost));
            }
            if height == edge || (shared && !leaves) {
                self.passed = self.passed.max(previous);
                break;
            }
            let reported = lost.max(self.passed);
            if reported < height - 1 {
                skips.push((reported + 1, height - 1));
            }
            self.passed = height;
        }
        if shared {
            self.watermarks.shared = self.watermarks.shared.max(self.passed);
        }
    }

    /// Where the far future begins, if all producers share one watermark, the far future has had its
    /// share of the window and some producer has not followed the others there. More of it would
    /// push that producer's next heights under the watermark.
    fn find_ceiling(&self) -> u64 {
        let entries = &self.entries;
        let mut steps = entries.keys().zip(entries.keys().skip(1));
        let leap = steps.find(|&(near, far)| far - near > LEAP);
        let Some((&near, &far)) = leap.filter(|_| !self.roster.deals_heights()) else {
            return u64::MAX;
        };
        let producer = |(_, entry): (_, &Entry)| entry.header.fields().producer;
        let ahead: Vec<_> = entries.range(far..).map(producer).collect();
        let left_behind = entries.range(..far).map(producer).any(|key| !ahead.contains(&key));
        if left_behind && ahead.len() >= self.retain / 4 { near + LEAP } else { u64::MAX }
    }

    // ---- Guessing how far the chain has got, when some producers sign their future turns ----

    /// See [`Crowd::may_be_current`].
    pub fn may_be_current(&self, height: u64) -> bool {
        self.crowd.may_be_current(&self.roster, height)
    }

    /// Above this height a block may be still to come, however far some producers have run ahead.
    pub fn frontier(&self, now: Time) -> u64 {
        self.rear(now, |entry| Some(entry.listed_at))
    }

    /// Records that a listed block has been announced as live.
    pub fn record_live(&mut self, now: Time, height: u64) {
        if let Some(entry) = self.entries.get_mut(&height).filter(|it| it.announced_at.is_none()) {
            entry.announced_at = Some(now);
            let producer = entry.header.fields().producer;
            let counts = self.crowd.record_turn(now, &self.roster, &self.entries, producer, height);
            self.version += u64::from(counts);
        }
    }

    /// Whether a live block is far ahead of those that other producers are sending.
    pub fn is_early(&self, now: Time, height: u64) -> bool {
        let rear = self.rear(now, |entry| entry.announced_at).min(height);
        let heights = self.entries.range(rear..=height).map(|(&height, _)| height);
        heights.clone().zip(heights.skip(1)).any(|(near, far)| far - near > LONGEST_STEP)
    }

    /// Whether the mesh is half a window beyond this height, so that a block signed for it now could
    /// leave the window before it has spread. Hostile producers may run ahead, so it takes the word of
    /// more than a third of all producers, and never of one alone.
    pub fn is_left_behind(&self, height: u64) -> bool {
        let far_ahead = self.entries.range(height..).skip(self.retain / 2);
        let ahead: BTreeSet<_> = far_ahead.map(|(_, entry)| entry.owner(&self.roster)).collect();
        ahead.len() > (self.roster.producers().len() / 3).max(1)
    }

    /// The newest height of the hindmost producer that is at work, or `u64::MAX` if it is alone.
    /// Once a third of all producers are ahead of one, or the window is, nobody waits for it.
    fn rear(&self, now: Time, heard_at: impl Fn(&Entry) -> Option<Time>) -> u64 {
        let mut seen = BTreeSet::new();
        seen.extend(self.newest_first().next().map(|leader| leader.owner(&self.roster)));
        let oldest = self.passed.saturating_sub(self.retain as u64);
        let at_work = self.entries.range(oldest..).rev().filter(|(_, entry)| {
            heard_at(entry).is_some_and(|at| now - at < AT_WORK_FOR)
                && seen.insert(entry.owner(&self.roster))
        });
        let most = (self.roster.producers().len() / 3).max(1);
        at_work.take(most).last().map_or(u64::MAX, |(&height, _)| height)
    }
}
