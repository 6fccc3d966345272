//! What the log says, in memory, and the rules for what may be added to it. It holds only records
//! that are durable, and does no I/O, so the simulator's disks keep the same ledger.

mod conflicts;
mod documents;
mod signatures;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rhizome_mesh::{
    BlockName, Conflicts, CutOff, Height, Origin, PublicKey, Rates, Recovered, Roster,
    SignedHeader, Span,
};
use tracing::error;

use self::documents::Documents;
pub use self::signatures::Accounts;
use self::signatures::Peaks;
use super::record::{Fact, Header, Record, Segment, Start};
use crate::entry::{Cursor, CursorError, Delivery, Disputed, Entry, Gap};

/// At a block every two seconds, an hour of a relay's log and 40 minutes of a producer's.
pub const RECORDS_KEPT: u64 = 4096;

/// Up to so many records that are older than the history are swept for each new one.
const FEW_OLD_RECORDS: u64 = 256;
/// Of more, each new record costs a look at no more than this many.
const SWEPT_FOR_A_RECORD: u64 = 16;

/// The most rivals of one height. The mesh bounds those of all heights.
const MAX_RIVALS: usize = 32;

/// The ledger does not allow this header at its height.
#[derive(Debug, PartialEq, Eq)]
pub struct Conflict;

/// What the disk held when the store was opened.
#[derive(Debug, Default)]
pub struct Found {
    /// Delivered, with a file that is long enough. Reading them all would take seconds, so their
    /// bytes are checked when they are read.
    pub held: Vec<Header>,
    /// How long ago each of those files was written, as far as the disk tells.
    pub ages: BTreeMap<Height, Duration>,
    /// Delivered, with a file that is missing or short.
    pub lost: Vec<Header>,
    /// Inherited and not delivered, with a file that is missing or short.
    pub lost_inherited: Vec<BlockName>,
    /// Signed here and not yet delivered, with their bytes if those are intact.
    pub unfinished: Vec<(Header, Bytes)>,
    /// The longest segment of each stream that has broken off.
    pub segments: Vec<Segment>,
    pub neighbours: Vec<PublicKey>,
    pub rates: Rates,
    pub released: u64,
    pub was_given_position: bool,
    pub is_unproven: bool,
    pub entered: Vec<Span>,
    pub bulletins: Bytes,
    pub leaders: Bytes,
    pub formats: Bytes,
    pub skips: Bytes,
    pub epoch: Bytes,
    pub origin: Origin,
}

/// The newest records, and what all records so far add up to.
#[derive(Clone)]
pub struct Ledger {
    /// How many of the newest records are kept for clients to resume from.
    history: u64,
    /// Enters the running hash, so that a log that was wiped or rolled back never repeats a cursor.
    salt: [u8; 32],
    /// The newest `history` records, and older ones for as long as they are in force.
    records: BTreeMap<u64, Record>,
    /// The index of the record in force for each height or key.
    delivered: BTreeMap<u64, u64>,
    rivals: BTreeMap<BlockName, u64>,
    inherited: BTreeMap<BlockName, u64>,
    confirmed: BTreeMap<BlockName, u64>,
    /// For each promoted block, the record that delivered it.
    promoted: BTreeMap<u64, u64>,
    signed: BTreeMap<u64, u64>,
    cut_offs: BTreeMap<PublicKey, u64>,
    /// Each with the index of the last of its three records.
    conflicts: Conflicts<u64>,
    documents: Documents,
    /// The deliveries before [`Fact::Retired`].
    retired: BTreeMap<u64, u64>,
    /// The index of that record, or 0.
    retired_before: u64,
    /// The gaps that reach above the floor, by their ends. Release 0.2.0 reported gaps before it pruned.
    early_gaps: BTreeMap<(u64, u64), u64>,
    highest: BTreeMap<PublicKey, Peaks>,
    /// How many records those have in all.
    peaks: usize,
    /// The height and the record of the lowest delivery. It stays in force when its block is pruned, to refute a higher `first_height`.
    lowest: Option<(u64, u64)>,
    /// The same for the highest [`Fact::Signed`]. A block that was fetched does not show who signed it on which disk.
    highest_signed: Option<(u64, u64)>,
    /// The newest [`Fact::Started`], and its record.
    start: Option<(Start, u64)>,
    /// The record of [`Fact::Streamed`].
    streamed: Option<u64>,
}

/// The ledger of an empty disk that exists only in memory.
impl Default for Ledger {
    fn default() -> Self {
        Self::replay(Vec::new(), RECORDS_KEPT, [0; 32]).0
    }
}

impl Ledger {
    /// Adds up `records`, which are in order. The flag says that some had to be changed.
    pub fn replay(records: Vec<Record>, history: u64, salt: [u8; 32]) -> (Self, bool) {
        let empty = BTreeMap::new;
        let mut ledger = Self {
            history,
            salt,
            records: BTreeMap::new(),
            delivered: empty(),
            rivals: BTreeMap::new(),
            inherited: BTreeMap::new(),
            confirmed: BTreeMap::new(),
            promoted: empty(),
            signed: empty(),
            retired: empty(),
            retired_before: 0,
            cut_offs: BTreeMap::new(),
            conflicts: Conflicts::default(),
            documents: Documents::default(),
            highest: BTreeMap::new(),
            peaks: 0,
            lowest: None,
            highest_signed: None,
            start: None,
            streamed: None,
            early_gaps: BTreeMap::new(),
        };
        let newest = records.last().map_or(0, |record| record.index);
        let recent = newest.saturating_sub(history) + 1;
        let lost = newest + 1
            - recent
            - records.iter().filter(|record| record.index >= recent).count() as u64;
        if lost > 0 {
            error!(
                lost,
                "both copies of the log lack some records: those heights may be delivered again, and all cursors are void"
            );
        }
        for mut record in records {
            if lost > 0 {
                for index in (ledger.last().index + 1).max(recent)..record.index {
                    let filler =
                        ledger.chained(Record { index, fact: Fact::Lost, ..ledger.last().clone() });
                    ledger.insert(filler);
                }
                record = ledger.chained(record);
            }
            ledger.insert(record);
        }
        ledger.forget_old();
        (ledger, lost > 0)
    }

    /// What a mesh starts from, given what was found beside this ledger.
    pub fn recover(&self, found: Found) -> Recovered {
        let parse = |header: &Header| SignedHeader::parse(&header.signed).ok();
        // The same bytes must be taken back under the same header, so the mesh needs that header.
        let has_bytes = |header: &Header| found.unfinished.iter().any(|(other, _)| other == header);
        let lost_signed = self.unfinished().filter(|header| !has_bytes(header));
        let lost_signed = lost_signed.filter_map(parse).collect();
        let unfinished = found.unfinished.into_iter();
        Recovered {
            held: found.held.iter().filter_map(parse).collect(),
            ages: found.ages,
            lost: found.lost.iter().filter_map(parse).collect(),
            lost_signed,
            inherited: self.all_inherited().filter_map(parse).collect(),
            lost_inherited: found.lost_inherited,
            rivals: self.rivals.keys().copied().collect(),
            floor: Height(self.floor()),
            lowest: self.lowest.map(|(height, _)| Height(height)),
            unfinished: unfinished
                .filter_map(|(file, bytes)| Some((parse(&file)?, bytes)))
                .collect(),
            segments: found.segments.into_iter().map(|segment| segment.signed).collect(),
            cut_offs: self.cut_offs().cloned().collect(),
            conflicts: self.conflicts(),
            pruned: self.pruned().filter_map(parse).collect(),
            neighbours: found.neighbours,
            rates: found.rates,
            confirmed: self.confirmed.keys().copied().collect(),
            released: Height(found.released),
            signed_late: self.signed_late(),
            is_guarding: true,
            was_given_position: found.was_given_position,
            is_unproven: found.is_unproven,
            entered: found.entered,
            bulletins: found.bulletins,
            leaders: found.leaders,
            formats: found.formats,
            skips: found.skips,
            epoch: found.epoch,
            origin: found.origin,
            has_had_blocks: false,
            defended: Vec::new(),
        }
    }

    /// The heights that were signed after a higher one of the same producer, as far as the records reach back.
    pub fn signed_late(&self) -> BTreeSet<Height> {
        let mut highest = BTreeMap::new();
        let late = self.records.values().filter_map(|record| {
            let (Fact::Signed(header) | Fact::Delivered(header)) = &record.fact else {
                return None;
            };
            let highest = highest.entry(header.producer()).or_insert(0);
            *highest = header.height.max(*highest);
            let is_late = matches!(record.fact, Fact::Signed(_)) && header.height < *highest;
            is_late.then_some(Height(header.height))
        });
        late.collect()
    }

    /// Whether signing this header needs a new record. A height is never signed twice, nor after it
    /// was pruned.
    pub fn check_signing(&self, header: &Header) -> Result<bool, Conflict> {
        match self.signed(header.height).or(self.delivered(header.height)) {
            Some(known) if known == header || self.is_second_header(header) => Ok(false),
            None if header.height > self.floor() && header.fits_a_record() => Ok(true),
            _ => Err(Conflict),
        }
    }

    /// Whether storing this block needs a record, and not just the repair of a file.
    pub fn check_delivery(&self, header: &Header) -> Result<bool, Conflict> {
        match self.delivered(header.height) {
            Some(known) if known == header => Ok(false),
            Some(_) if self.is_second_header(header) => Ok(true),
            None if header.fits_a_record() => Ok(true),
            _ => Err(Conflict),
        }
    }

    /// Whether this block has been delivered under another header, as when its producer lost its disk and signed it again.
    pub fn is_second_header(&self, header: &Header) -> bool {
        let block = |header: &Header| (header.hash, header.size, header.producer());
        let known = self.delivered(header.height).filter(|_| header.fits_a_record());
        known.is_some_and(|known| known != header && block(known) == block(header))
    }

    /// The fact that makes a block its height's own.
    pub fn delivery(&self, header: Header) -> Fact {
        if self.rivals.contains_key(&header.name()) || self.is_second_header(&header) {
            Fact::Promoted(header)
        } else {
            Fact::Delivered(header)
        }
    }

    /// Whether a block that was asked for by hash is to be delivered. One whose height has been pruned
    /// is not, since it may have been before.
    pub fn admits_rival(&self, header: &Header) -> bool {
        self.find(header.name()).is_none()
            && header.height > self.floor()
            && self.rivals().filter(|rival| rival.height == header.height).count() < MAX_RIVALS
            && header.fits_a_record()
    }

    /// The facts that make a block inherited, and let go of those up to the height that is `spent`.
    pub fn inheritance(&self, header: &Header, spent: u64) -> Vec<Fact> {
        let has_spent = self.inherited.keys().next().is_some_and(|name| name.height.0 <= spent);
        let is_new = self.inherited(header.name()).is_none()
            && header.height > self.floor()
            && header.fits_a_record();
        let spent = has_spent.then_some(Fact::Disinherited { height: spent });
        spent.into_iter().chain(is_new.then(|| Fact::Inherited(header.clone()))).collect()
    }

    /// The fact that a block is confirmed, unless the log has it or has pruned the height.
    pub fn confirmation(&self, name: BlockName) -> Option<Fact> {
        (!self.is_confirmed(name) && name.height.0 > self.floor()).then_some(Fact::Confirmed(name))
    }

    /// The facts that raise the floor to `height`: a gap for each stretch up to `last_block` that was
    /// neither delivered nor reported, lowest first. A gap raises the floor too, so it is final even if a crash
    /// loses the records after it.
    pub fn pruning(&self, height: u64, last_block: u64) -> Vec<Fact> {
        let rivals = self.rivals.keys().map(|name| name.height.0);
        let passed = self.heights().take_while(|&height| height <= last_block);
        let delivered = passed.chain(rivals).map(|height| (height, height));
        let told: BTreeSet<_> = delivered.chain(self.early_gaps.keys().copied()).collect();
        let (mut facts, mut passed) = (Vec::new(), self.floor());
        for (from, to) in told.into_iter().take_while(|&(from, _)| from <= last_block) {
            if from.saturating_sub(1) > passed {
                facts.push(Fact::Gap { from: passed + 1, to: from - 1 });
            }
            passed = passed.max(to);
        }
        let ends_in_gap = last_block > passed;
        facts.extend(ends_in_gap.then(|| Fact::Gap { from: passed + 1, to: last_block }));
        let floor = if ends_in_gap { last_block } else { self.floor() };
        facts.extend((height > floor).then_some(Fact::Pruned { height }));
        facts
    }

    /// The record that would add `fact`.
    pub fn next(&self, fact: Fact) -> Record {
        let last = self.last();
        let floor = match fact {
            Fact::Pruned { height } | Fact::Gap { to: height, .. } => height,
            _ => 0,
        };
        let seq = last.seq + u64::from(matches!(fact, Fact::Delivered(_) | Fact::Rival(_)));
        self.chained(Record {
            index: last.index + 1,
            seq,
            chain: 0,
            floor: floor.max(last.floor),
            fact,
        })
    }

    /// Takes in a record that has become durable.
    pub fn push(&mut self, record: Record) {
        self.insert(record);
        // A fast chain keeps thousands of old records in force, and going through them for each new one would slow it.
        let old = self.records.len().saturating_sub(self.history as usize) as u64;
        let period = (old / SWEPT_FOR_A_RECORD).next_power_of_two();
        let is_due = old < FEW_OLD_RECORDS || self.last().index.is_multiple_of(period);
        if is_due || self.records.len() > self.most_records() {
            self.forget_old();
        }
    }

    fn chained(&self, record: Record) -> Record {
        let hash = blake3::keyed_hash(
            &self.salt,
            &Record { chain: self.last().chain, ..record.clone() }.encode(&self.salt),
        );
        Record {
            chain: u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])),
            ..record
        }
    }

    fn insert(&mut self, record: Record) {
        match &record.fact {
            Fact::Delivered(header) | Fact::Promoted(header) => {
                let former = self.delivered.insert(header.height, record.index);
                if let (Some(index), Fact::Promoted(_)) = (former, &record.fact) {
                    self.promoted.entry(header.height).or_insert(index);
                }
                self.signed.remove(&header.height);
                if let Some(index) = self.rivals.remove(&header.name()) {
                    self.promoted.insert(header.height, index);
                }
                if self.lowest.is_none_or(|(lowest, _)| header.height < lowest) {
                    self.lowest = Some((header.height, record.index));
                }
                if let Some(producer) = header.producer() {
                    let peaks = self.highest.entry(producer).or_default();
                    self.peaks -= peaks.indices().len();
                    peaks.insert(header, record.index);
                    self.peaks += peaks.indices().len();
                }
            }
            Fact::Rival(header) => drop(self.rivals.insert(header.name(), record.index)),
            Fact::Inherited(header) => drop(self.inherited.insert(header.name(), record.index)),
            Fact::Disinherited { height } => {
                self.inherited.retain(|name, _| name.height.0 > *height)
            }
            Fact::Confirmed(name) => drop(self.confirmed.insert(*name, record.index)),
            Fact::Signed(header) => {
                self.signed.insert(header.height, record.index);
                self.highest_signed = self.highest_signed.max(Some((header.height, record.index)));
            }
            Fact::Streamed => self.streamed = Some(record.index),
            Fact::Started(start) => self.start = Some((*start, record.index)),
            Fact::CutOff(cut_off) => drop(self.cut_offs.insert(cut_off.key, record.index)),
            Fact::Lifted { key } => drop(self.cut_offs.remove(key)),
            &Fact::Gap { from, to } => drop(self.early_gaps.insert((from, to), record.index)),
            Fact::Retired => {
                self.retired.append(&mut self.delivered);
                self.retired_before = record.index;
            }
            Fact::Disputed { .. } | Fact::Conflict { .. } => self.end_conflict(record.index),
            &Fact::Page { topic, number, pages, .. } => {
                self.documents.handle_page(topic, (number, pages), record.index, &self.records)
            }
            Fact::Conflicting(_) | Fact::Pruned { .. } | Fact::Unknown(_) | Fact::Lost => {}
        }
        if self.heights().next().is_some_and(|lowest| lowest <= record.floor) {
            self.retired.clear();
        }
        // Nothing at or below the floor is signed again, so such a signature need not be remembered.
        self.delivered.extract_if(..=record.floor, |_, _| true).for_each(drop);
        self.early_gaps.retain(|&(_, to), _| to > record.floor);
        self.promoted.retain(|&height, _| height > record.floor);
        self.signed.retain(|&height, _| height > record.floor);
        for names in [&mut self.rivals, &mut self.inherited, &mut self.confirmed] {
            while names.first_key_value().is_some_and(|(name, _)| name.height.0 <= record.floor) {
                names.pop_first();
            }
        }
        self.conflicts.prune(Height(record.floor));
        self.records.insert(record.index, record);
    }

    fn forget_old(&mut self) {
        let old = ..self.oldest_recent();
        let spent = |index: &u64, record: &mut Record| {
            Some(index)
                != match &record.fact {
                    Fact::Delivered(header) | Fact::Promoted(header) => {
                        let highest = header.producer().and_then(|key| self.highest.get(&key));
                        highest
                            .and_then(|peaks| peaks.indices().find(|&peak| peak == index))
                            .or((self.lowest == Some((header.height, *index))).then_some(index))
                            .or(self.promoted.get(&header.height).filter(|&first| first == index))
                            .or(self.delivered.get(&header.height))
                            .or(self.retired.get(&header.height))
                    }
                    Fact::Rival(header) => {
                        self.rivals.get(&header.name()).or(self.promoted.get(&header.height))
                    }
                    Fact::Inherited(header) => self.inherited.get(&header.name()),
                    Fact::Confirmed(name) => self.confirmed.get(name),
                    Fact::Signed(header)
                        if self.highest_signed == Some((header.height, *index)) =>
                    {
                        Some(index)
                    }
                    Fact::Signed(header) => self.signed.get(&header.height),
                    Fact::Streamed => self.streamed.as_ref(),
                    Fact::Started(_) => self.start.as_ref().map(|(_, index)| index),
                    Fact::CutOff(cut_off) => self.cut_offs.get(&cut_off.key),
                    &Fact::Gap { from, to } => self.early_gaps.get(&(from, to)),
                    Fact::Retired => Some(index).filter(|_| !self.retired.is_empty()),
                    Fact::Page { topic, .. } => {
                        Some(index).filter(|index| self.documents.relies_on(topic, index))
                    }
                    Fact::Conflicting(Header { height, .. })
                    | Fact::Conflict { height }
                    | Fact::Disputed { height, .. } => Some(index)
                        .filter(|&&index| conflicts::relies_on(&self.conflicts, *height, index)),
                    Fact::Pruned { .. }
                    | Fact::Disinherited { .. }
                    | Fact::Lifted { .. }
                    | Fact::Unknown(_)
                    | Fact::Lost => None,
                }
        };
        self.records.extract_if(old, spent).for_each(drop);
    }

    fn last(&self) -> &Record {
        static NONE_YET: Record = Record { index: 0, seq: 0, chain: 0, floor: 0, fact: Fact::Lost };
        self.records.values().next_back().unwrap_or(&NONE_YET)
    }

    fn oldest_recent(&self) -> u64 {
        self.last().index.saturating_sub(self.history) + 1
    }

    fn header(&self, index: &u64) -> Option<&Header> {
        match &self.records.get(index)?.fact {
            Fact::Delivered(header)
            | Fact::Rival(header)
            | Fact::Promoted(header)
            | Fact::Inherited(header)
            | Fact::Signed(header) => Some(header),
            _ => None,
        }
    }

    /// Every record that a rewritten log must hold.
    pub fn records(&self) -> Vec<Record> {
        self.records.values().cloned().collect()
    }

    /// How many records a rewritten log may come to hold while no more are in force than now.
    pub fn most_records(&self) -> usize {
        let blocks = self.delivered.len()
            + self.rivals.len()
            + self.promoted.len()
            + self.inherited.len()
            + self.confirmed.len();
        let others = self.signed.len() + self.cut_offs.len() + self.early_gaps.len();
        let retired = self.retired.len() + usize::from(!self.retired.is_empty());
        self.history as usize
            + blocks
            + retired
            + others
            + self.documents.records()
            + self.conflicts.names().len() * conflicts::RECORDS as usize
            + self.peaks
            + usize::from(self.lowest.is_some())
            + usize::from(self.highest_signed.is_some())
            + usize::from(self.start.is_some())
            + usize::from(self.has_streamed())
    }

    /// How many records the log has ever had.
    pub fn last_index(&self) -> u64 {
        self.last().index
    }

    /// The index of the newest record that is not lost.
    pub(crate) fn last_kept_index(&self) -> u64 {
        let mut records = self.records.values().rev();
        records.find(|record| record.fact != Fact::Lost).map_or(0, |record| record.index)
    }

    /// How many deliveries this log has recorded.
    pub fn seq(&self) -> u64 {
        self.last().seq
    }

    /// No height up to this one is delivered again.
    pub fn floor(&self) -> u64 {
        self.last().floor
    }

    /// The block delivered at `height`, unless it has been pruned.
    pub fn delivered(&self, height: u64) -> Option<&Header> {
        self.header(self.delivered.get(&height)?)
    }

    /// The [retired](Fact::Retired) block at `height`, which other nodes can fetch only by hash.
    pub fn retired(&self, height: u64) -> Option<&Header> {
        self.header(self.retired.get(&height)?)
    }

    /// Forgets the retired blocks that have no file. Release 0.1.0 pruned some without raising the floor.
    pub fn retain_retired(&mut self, has_file: impl Fn(u64) -> bool) {
        self.retired.retain(|&height, _| has_file(height));
    }

    /// This block, if it was delivered beside its height's own and has not been pruned.
    pub fn rival(&self, name: BlockName) -> Option<&Header> {
        self.header(self.rivals.get(&name)?)
    }

    /// The blocks that are kept beside their heights' own, or for heights that have none yet.
    pub fn rivals(&self) -> impl Iterator<Item = &Header> {
        self.rivals.values().filter_map(|index| self.header(index))
    }

    /// This block, if it is [inherited](Fact::Inherited). It may be delivered too.
    pub fn inherited(&self, name: BlockName) -> Option<&Header> {
        self.header(self.inherited.get(&name)?)
    }

    /// The inherited blocks, in the order of their records.
    pub fn all_inherited(&self) -> impl Iterator<Item = &Header> {
        BTreeSet::from_iter(self.inherited.values())
            .into_iter()
            .filter_map(|index| self.header(index))
    }

    /// This block, if it is stored under its hash: a rival, or an inherited one that is not its height's own.
    pub fn by_hash(&self, name: BlockName) -> Option<&Header> {
        self.inherited(name).filter(|_| self.find(name).is_none()).or(self.rival(name))
    }

    /// Every block whose file the node must be able to read, but for those that are only signed.
    pub fn stored(&self) -> impl Iterator<Item = &Header> {
        let inherited = self.inherited.keys().filter(|&&name| self.find(name).is_none());
        let own = self.delivered.values().filter_map(|index| self.header(index));
        own.chain(self.rivals()).chain(inherited.filter_map(|&name| self.inherited(name)))
    }

    /// Whether this producer has seen a block of the window confirmed.
    pub fn is_confirmed(&self, name: BlockName) -> bool {
        self.confirmed.contains_key(&name)
    }

    /// The highest of those blocks that a roster admits.
    pub fn newest_confirmed(&self, roster: &Roster) -> Option<BlockName> {
        let is_owned = |&name: &BlockName| {
            let header = self.find(name).or(self.signed(name.height.0));
            header.is_some_and(|header| !header.is_disowned_by(roster))
        };
        self.confirmed.keys().rev().copied().find(is_owned)
    }

    /// This block, in whichever way it was delivered.
    pub fn find(&self, name: BlockName) -> Option<&Header> {
        self.delivered(name.height.0)
            .filter(|delivered| delivered.hash == name.hash)
            .or(self.rival(name))
    }

    /// Of the blocks that are kept for a height, the one that was delivered first.
    pub fn first(&self, height: u64) -> Option<&Header> {
        let rivals = self.rivals.iter().filter(|(name, _)| name.height == Height(height));
        let own = self.promoted.get(&height).or(self.delivered.get(&height));
        self.header(rivals.map(|(_, index)| index).chain(own).min()?)
    }

    pub fn has_streamed(&self) -> bool {
        self.streamed.is_some()
    }

    /// What the log says of the starts and the signatures of its node, whose key is `own`.
    pub fn start(&self, own: &PublicKey) -> Start {
        let Some((start, index)) = self.start else {
            // A log of format 9 or earlier forgets which blocks it has signed.
            let headers = self.records.keys().filter_map(|index| self.header(index));
            let own = headers.filter(|header| header.producer().as_ref() == Some(own));
            let signed = own.map(|header| header.height).fold(self.floor(), u64::max);
            return Start { signed, ..Start::default() };
        };
        let has_lost = self.records.range(index..).any(|(_, record)| record.fact == Fact::Lost);
        Start {
            signed: start.signed.max(self.highest_signed.map_or(0, |(height, _)| height)),
            is_outdated: start.is_outdated || has_lost,
            ..start
        }
    }

    /// The lowest height at which the records that are kept have a block, even if it has been pruned.
    pub fn lowest_block(&self) -> Option<u64> {
        self.records.keys().filter_map(|index| self.header(index)).map(|header| header.height).min()
    }

    /// The heights that are delivered and not pruned, lowest first.
    pub fn heights(&self) -> impl DoubleEndedIterator<Item = u64> + ExactSizeIterator {
        self.delivered.keys().copied()
    }

    /// The header that this node signed for `height`, until the height is delivered.
    pub fn signed(&self, height: u64) -> Option<&Header> {
        self.header(self.signed.get(&height)?)
    }

    /// The block whose bytes belong in a height's file: the delivered one, or else the signed one.
    pub fn own(&self, height: u64) -> Option<&Header> {
        self.delivered(height).or(self.signed(height))
    }

    /// All that is signed and not yet delivered.
    pub fn unfinished(&self) -> impl Iterator<Item = &Header> {
        self.signed.values().filter_map(|index| self.header(index))
    }

    pub fn cut_offs(&self) -> impl Iterator<Item = &CutOff> {
        self.cut_offs.values().filter_map(|index| match &self.records.get(index)?.fact {
            Fact::CutOff(cut_off) => Some(cut_off),
            _ => None,
        })
    }

    /// Whether one of the records that are kept says this.
    pub fn has(&self, fact: &Fact) -> bool {
        self.records.values().any(|record| record.fact == *fact)
    }

    /// Whether every record that this log has ever had is still here.
    pub fn is_whole(&self) -> bool {
        self.oldest_recent() == 1 && !self.has(&Fact::Lost)
    }

    /// Whether a height has been delivered, or never will be.
    pub fn has_settled(&self, height: u64) -> bool {
        height <= self.floor() || self.first(height).is_some()
    }

    /// The position of a reader that has seen everything up to `cursor`, or nothing.
    pub fn position(&self, cursor: Option<Cursor>) -> Result<u64, CursorError> {
        let before_all = self.oldest_recent() - 1;
        let Some(cursor) = cursor else { return Ok(before_all) };
        let mut recent = self.records.range(before_all + 1..).map(|(_, record)| record);
        let oldest_seq = recent.clone().next().map_or(0, |record| record.seq);
        match recent.rfind(|record| cursor_of(record) == cursor) {
            Some(record) => Ok(record.index),
            None if cursor == Cursor::START && self.is_whole() => Ok(0),
            None if before_all > 0 && cursor.seq <= oldest_seq => Err(CursorError::TooOld),
            None => Err(CursorError::Unknown),
        }
    }

    /// The entries that are older than the history and still in force, such as the deliveries of blocks
    /// that are kept. Entries between them have been forgotten, so their cursors are too old to resume from.
    pub fn kept_entries(&self) -> impl Iterator<Item = Entry> {
        let old = self
            .records
            .range(..self.oldest_recent())
            .filter_map(|(_, record)| self.entry_of(record));
        let is_pruned = |height| height <= self.floor() && self.retired(height).is_none();
        old.filter(move |entry| match entry {
            Entry::Delivered(Delivery { height, .. })
            | Entry::Disputed(Disputed { height, .. }) => !is_pruned(*height),
            Entry::Gap(_) => true,
        })
    }

    /// The first entry after `position`, which is moved past it.
    pub fn advance(&self, position: &mut u64) -> Result<Option<Entry>, CursorError> {
        if *position + 1 < self.oldest_recent() {
            return Err(CursorError::TooOld);
        }
        Ok(self.records.range(*position + 1..).find_map(|(&index, record)| {
            *position = index;
            self.entry_of(record)
        }))
    }

    fn entry_of(&self, record: &Record) -> Option<Entry> {
        let (seq, cursor) = (record.seq, cursor_of(record));
        match record.fact {
            Fact::Delivered(ref header) | Fact::Rival(ref header) => {
                let (&Header { height, size, hash, .. }, producer) = (header, header.producer());
                // The headers of retired blocks have another layout after the producer's key.
                let signed = SignedHeader::parse(&header.signed)
                    .ok()
                    .filter(|_| record.index > self.retired_before);
                let note = signed.map(|signed| signed.fields().note.to_vec()).unwrap_or_default();
                Some(Entry::Delivered(Delivery { seq, cursor, height, hash, size, producer, note }))
            }
            Fact::Gap { from, to } => Some(Entry::Gap(Gap { cursor, from, to })),
            Fact::Disputed { height, hashes } => {
                Some(Entry::Disputed(Disputed { cursor, height, hashes }))
            }
            _ => None,
        }
    }
}

fn cursor_of(record: &Record) -> Cursor {
    Cursor { seq: record.seq, chain: record.chain }
}
