//! Getting a block at a height where this node cannot get that of its first header, and other members have one.
//!
//! Neighbours and polls speak only of heights. So the node [surveys](crate::survey) the members for the names at
//! such a height, and [searches](crate::search) for the block that most of them name. That finds a rival of a dud,
//! and a block that all its holders have cancelled.
//!
//! Invariants:
//! - An inquiry begins only for heights that keep the polls from agreeing, so a dud that nobody holds costs nothing.
//! - The first header gives way only if over half name other blocks. Otherwise a rival comes as one does that the
//!   host has asked for, and gets no receipt.
//! - A delivered block whose file is lost is sought once before another block ends the wait at its height.
//! - A rival is sought only once over half have answered, so a node that is cut off with a loser does not take it.
//! - A pin's rival is no vote. It is sought only after the first header's block, and never takes that header's place.
//! - A cancel or the judge refuses one block. That ends the wait at a height only if over half hold refused ones, so
//!   that no other can be confirmed. If fewer do, only their votes are excused. What pins hold cannot show as much, so
//!   they are [asked with each poll](crate::rechecks) while the height is among the newest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::wire::{Names, NamesRequest, Post};

use crate::canvass::Canvasses;
use crate::gate::Gate;
use crate::rechecks::{self, ASK_AGAIN_AFTER, Rechecks, SETTLE_AFTER};
use crate::search::Searches;
use crate::survey::Survey;
use crate::table::{Entry, Table};
use crate::unheard::Unheard;
use crate::word::polls::{Holdings, Polls};

/// The most blocks that are sought at once.
const MAX_SOUGHT: usize = 16;
/// A survey also covers the awaited heights that are this near to the first, since one page names them all.
const NEARBY: u64 = 10;
/// How long it waits for over half to answer.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
/// The wait after an inquiry that has brought no block. Each further one doubles the wait.
const FIRST_BACKOFF: Duration = Duration::from_millis(125);
const MAX_DOUBLINGS: u32 = 6;

/// What has been tried for one height.
#[derive(Default)]
struct Inquiry {
    /// The block that is being sought.
    sought: Option<BlockHash>,
    /// The blocks that have been sought. Liars may name one that does not exist.
    tried: BTreeSet<BlockHash>,
    /// How many blocks have been sought for a [lead](Rechecks::leads).
    leads_tried: usize,
    has_sought_lost_file: bool,
    has_pin_named_lost_file: bool,
    failures: u32,
    retry_at: Time,
}

/// One survey, and the heights that wait for it.
struct Round {
    survey: Survey,
    heights: Vec<Height>,
    began: Time,
    has_asked_again: bool,
}

/// The block to seek.
struct Choice {
    hash: BlockHash,
    /// Over half name other blocks than that of the first header.
    is_outvoted: bool,
}

#[derive(Default)]
pub(crate) struct Inquiries {
    by_height: BTreeMap<Height, Inquiry>,
    /// There is one at a time, since members ration their answers.
    round: Option<Round>,
    pub rechecks: Rechecks,
    pub canvasses: Canvasses,
    pub unheard: Unheard,
    was_up_to_date: bool,
}

impl Inquiries {
    /// Whether the node has just ceased to be up to date. Blocks may then be confirmed whose headers it never hears.
    pub fn poll_lapse(&mut self, now: Time, polls: &Polls) -> bool {
        std::mem::replace(&mut self.was_up_to_date, !polls.is_stale(now)) && !self.was_up_to_date
    }

    /// Follows the searches, and begins a survey for some of the `stuck` heights if the polls await them.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        (stuck, own): (&[Height], &Holdings<'_>),
        polls: &mut Polls,
        searches: &Searches,
    ) {
        for (&height, inquiry) in &mut self.by_height {
            let is_over = |&mut hash: &mut BlockHash| !searches.is_own(BlockName { height, hash });
            if inquiry.sought.take_if(is_over).is_some() {
                inquiry.fail(now);
            }
        }
        self.by_height.retain(|height, inquiry| inquiry.sought.is_some() || stuck.contains(height));
        self.rechecks.handle_upkeep(now, (stuck, own), &mut self.canvasses, polls);
        self.canvasses.handle_upkeep(now, |height| self.rechecks.watches(height), polls);
        if self.round.is_some() || stuck.is_empty() {
            return;
        }
        let mut refused = stuck.to_vec();
        refused.retain(|&height| !own.table.listed(height).is_some_and(Entry::is_lacking));
        if !refused.is_empty() {
            polls.bypass_vouchers(now, &refused);
        }
        let mut unwatched = stuck.to_vec();
        unwatched.retain(|&height| !self.rechecks.watches(height));
        let mut heights = polls.awaited(now, &unwatched, !refused.is_empty());
        let inquiry = |height: &Height| self.by_height.get(height);
        heights.retain(|height| inquiry(height).is_none_or(|inquiry| inquiry.is_due(now)));
        heights.sort_by_key(|height| inquiry(height).map_or(0, |inquiry| inquiry.failures));
        let Some(&first) = heights.first() else { return };
        heights.retain(|height| height.0.abs_diff(first.0) <= NEARBY);
        heights.truncate(self.room());
        if let Some((&lowest, &highest)) = heights.iter().min().zip(heights.iter().max()) {
            // Another kind of survey may begin in the same instant, and must not share the stamp.
            let survey = Survey::new(!polls.stamp(now), lowest..=highest);
            self.round = Some(Round { survey, heights, began: now, has_asked_again: false });
        }
    }

    /// How many more blocks may be sought.
    fn room(&self) -> usize {
        let busy = self.by_height.values().filter(|inquiry| inquiry.sought.is_some());
        MAX_SOUGHT.saturating_sub(busy.count())
    }

    /// Gives the blocks to search for, of those that pins name at the heights of refused ones.
    pub fn follow_leads(
        &mut self,
        now: Time,
        polls: &Polls,
        table: &mut Table,
        gate: &mut Gate,
    ) -> Vec<BlockName> {
        let room = self.room();
        let begin = |lead: (Height, Duration)| {
            let inquiry = Some(self.by_height.entry(lead.0).or_default())
                .filter(|inquiry| inquiry.is_due(now))?;
            let own = Holdings { table, gate };
            let choice = rechecks::choose(lead, inquiry.leads_tried, &own, &self.canvasses, polls)?;
            inquiry.leads_tried += 1;
            inquiry.aim_at(now, choice, table, gate)
        };
        self.rechecks.leads(now).filter_map(begin).take(room).collect()
    }

    /// Gives the blocks to search for, of those that another survey has shown to be needed. Each height comes with its
    /// names, the most likely first. That one may take the listed header's place, since a witness lists no rival as held.
    pub fn seek(
        &mut self,
        now: Time,
        named: Vec<(Height, Vec<BlockHash>)>,
        table: &mut Table,
        gate: &mut Gate,
    ) -> Vec<BlockName> {
        let room = self.room();
        let begin = |(height, mut hashes): (Height, Vec<BlockHash>)| {
            let likeliest = *hashes.first()?;
            hashes.retain(|&hash| !is_refused(BlockName { height, hash }, table, gate));
            let inquiry = Some(self.by_height.entry(height).or_default())
                .filter(|inquiry| inquiry.is_due(now) && !hashes.is_empty())?;
            let hash = hashes[inquiry.failures as usize % hashes.len()];
            inquiry.aim_at(now, (BlockName { height, hash }, hash == likeliest), table, gate)
        };
        named.into_iter().filter_map(begin).take(room).collect()
    }

    /// The requests that are due.
    pub fn poll_round(&mut self, now: Time, polls: &Polls) -> Vec<(PeerId, NamesRequest)> {
        let mut requests = Vec::new();
        if let Some(round) = &mut self.round {
            if now - round.began >= ASK_AGAIN_AFTER
                && !std::mem::replace(&mut round.has_asked_again, true)
            {
                let blank = round.survey.sheets().filter(|(_, sheet)| {
                    round.heights.iter().all(|height| !sheet.names.contains_key(height))
                });
                for member in Vec::from_iter(blank.map(|(member, _)| member)) {
                    round.survey.forget(member);
                }
            }
            requests.extend(round.survey.poll_round(now, polls.members()));
        }
        for (_, request) in &mut requests {
            request.is_second_hand = polls.is_second_hand();
        }
        requests
    }

    pub fn handle_names(&mut self, from: PeerId, names: &Names) {
        if let Some(round) = &mut self.round {
            round.survey.handle_names(from, names);
        }
    }

    /// Decides the heights of which the survey has shown enough, and gives the blocks to search for.
    pub fn poll_sought(
        &mut self,
        now: Time,
        polls: &mut Polls,
        table: &mut Table,
        gate: &mut Gate,
    ) -> Vec<BlockName> {
        let Some(round) = &mut self.round else { return Vec::new() };
        let (waited, mut sought) = (now - round.began, Vec::new());
        round.heights.retain(|&height| {
            let is_in_doubt = || {
                gate.in_doubt(table).chain(self.unheard.overdue(now)).any(|other| other == height)
            };
            if !table.listed(height).map_or_else(is_in_doubt, Entry::is_awaited) {
                return false;
            }
            let inquiry = self.by_height.entry(height).or_default();
            let Some(Choice { hash, is_outvoted }) =
                inquiry.choose((height, table, gate), &round.survey, waited, polls)
            else {
                if waited >= GIVE_UP_AFTER {
                    inquiry.fail(now);
                }
                return waited < GIVE_UP_AFTER;
            };
            let name = BlockName { height, hash };
            let own = Holdings { table, gate };
            let stays_awaited = own.refuses(name)
                && if polls.is_second_hand() {
                    self.rechecks.watch(name);
                    !polls.is_too_old(height, &own)
                } else {
                    !excuse_votes(height, &round.survey, &own, polls)
                };
            if stays_awaited {
                // Other heights go first, but the next member to list this one is asked without a backoff.
                inquiry.failures += 1;
                inquiry.tried.clear();
            } else if let Some(name) = inquiry.aim_at(now, (name, is_outvoted), table, gate) {
                inquiry.tried.insert(name.hash);
                sought.push(name);
            }
            false
        });
        self.round.take_if(|round| round.heights.is_empty());
        sought
    }
}

impl Inquiry {
    fn is_due(&self, now: Time) -> bool {
        self.sought.is_none() && self.retry_at <= now
    }

    fn fail(&mut self, now: Time) {
        self.retry_at = now + FIRST_BACKOFF * (1 << self.failures.min(MAX_DOUBLINGS));
        self.failures += 1;
    }

    /// Gives the block to search for, if any. See [`Table::aim_at`].
    fn aim_at(
        &mut self,
        now: Time,
        (name, is_outvoted): (BlockName, bool),
        table: &mut Table,
        gate: &mut Gate,
    ) -> Option<BlockName> {
        let height = name.height;
        self.sought = match table.listed(height) {
            // The lost block may be the confirmed one, whatever most members have delivered.
            Some(entry)
                if entry.is_delivered && entry.is_lacking() && !self.has_sought_lost_file =>
            {
                self.has_sought_lost_file = true;
                Some(entry.header.hash())
            }
            Some(_) => table.aim_at(name, is_outvoted).then_some(name.hash),
            None if !table.lacks(height) => None,
            None => self.needs_header(now, name, table, gate).then_some(name.hash),
        };
        self.sought.map(|hash| BlockName { height, hash })
    }

    /// Takes in the block that members name at a height that lists no header. Returns whether only a search can show
    /// its header to the judge: a neighbour shows just the one that it lists itself.
    fn needs_header(&mut self, now: Time, name: BlockName, table: &Table, gate: &mut Gate) -> bool {
        let Some(may_admit) = gate.may_admit(name.height) else { return true };
        let is_refused = is_refused(name, table, gate);
        gate.handle_named(name.height, is_refused);
        let is_unheard = !may_admit && !is_refused;
        if !is_unheard {
            self.fail(now);
        }
        is_unheard
    }

    /// The block to seek at a height, if the answers so far are enough to tell.
    fn choose(
        &mut self,
        (height, table, gate): (Height, &Table, &Gate),
        survey: &Survey,
        waited: Duration,
        polls: &Polls,
    ) -> Option<Choice> {
        let (entry, mut namers) = (table.listed(height), BTreeMap::<_, Vec<(PeerId, Post)>>::new());
        for (member, sheet) in survey.sheets() {
            if let Some(name) = sheet.names.get(&height).filter(|name| name.is_held) {
                namers.entry(name.hash).or_default().push((member, sheet.post));
            }
        }
        let known = entry.map(|entry| entry.header.hash()).or(gate.ignored_at(height).next());
        let first = known.or(namers.keys().next().copied())?;
        // Pins name what they have delivered, so no majority of them shows that a block whose file is lost here was a
        // loser. It is sought once any of them has named it, since that one may since have fallen silent.
        if polls.is_second_hand() && entry.is_some_and(|entry| entry.is_delivered) {
            let mut names = survey.sheets().filter_map(|(_, sheet)| sheet.names.get(&height));
            self.has_pin_named_lost_file |= names.any(|name| name.hash == first);
            if self.has_pin_named_lost_file {
                return Some(Choice { hash: first, is_outvoted: false });
            } else if waited < SETTLE_AFTER {
                return None;
            }
        }
        let others = namers.iter().filter(|(hash, _)| **hash != first).flat_map(|(_, who)| who);
        let is_outvoted = polls.is_most(others.copied(), false);
        let is_most = |who: &[(PeerId, Post)]| polls.is_most(who.iter().copied(), false);
        // Half of a node's pins are enough, so two blocks may each have most. The first then stands.
        let by_most = namers.iter().filter(|(_, who)| is_most(who)).map(|(&hash, _)| hash);
        if let Some(hash) = by_most.max_by_key(|&hash| hash == first) {
            return Some(Choice { hash, is_outvoted: hash != first });
        }
        let answered = survey.sheets().map(|(member, sheet)| (member, sheet.post));
        let is_refused = |hash| is_refused(BlockName { height, hash }, table, gate);
        let is_unopposed = !entry.is_some_and(Entry::is_spoilt)
            && !is_refused(first)
            && namers.keys().eq([&first]);
        if !is_unopposed && (waited < SETTLE_AFTER || !polls.is_most(answered, true)) {
            return None;
        }
        let names = survey.sheets().filter_map(|(_, sheet)| sheet.names.get(&height));
        let rivals = names.filter(|name| !name.is_held && name.hash != first);
        for rival in rivals.filter(|_| polls.is_second_hand()) {
            namers.entry(rival.hash).or_default();
            // To aim at a block that has failed its hash would excuse the height.
            if !entry.is_some_and(|entry| entry.has_misdecoded) {
                namers.entry(first).or_default();
            }
        }
        let with_none_of_use = survey.sheets().filter(|(_, sheet)| {
            let name = sheet.names.get(&height);
            name.is_none_or(|name| !name.is_held || is_refused(name.hash))
        });
        if !polls.is_most(with_none_of_use.map(|(member, sheet)| (member, sheet.post)), true) {
            namers.retain(|&hash, _| !is_refused(hash));
        } else if is_refused(first) {
            namers.entry(first).or_default();
        }
        self.tried.retain(|hash| namers.contains_key(hash));
        if self.tried.len() == namers.len() {
            self.tried.clear();
        }
        let untried = namers.iter().filter(|(hash, _)| !self.tried.contains(hash));
        let (&hash, _) =
            untried.max_by_key(|&(&hash, who)| (!is_refused(hash), who.len(), hash == first))?;
        Some(Choice { hash, is_outvoted })
    }
}

/// Excuses the votes of members that list a refused block's height only for such blocks. Returns whether the whole
/// height is excused.
fn excuse_votes(height: Height, survey: &Survey, own: &Holdings<'_>, polls: &mut Polls) -> bool {
    let mut holders = Vec::new();
    for (member, sheet) in survey.sheets() {
        let held = sheet.names.get(&height).filter(|name| name.is_held);
        if let Some(name) = held.map(|name| BlockName { height, hash: name.hash })
            && own.refuses(name)
        {
            polls.excuse(member, name, Time::MAX);
            holders.push((member, sheet.post));
        }
    }
    polls.is_most(holders.into_iter(), true)
}

fn is_refused(name: BlockName, table: &Table, gate: &Gate) -> bool {
    Holdings { table, gate }.refuses(name)
}
