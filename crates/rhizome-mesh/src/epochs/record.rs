//! What a disk holds of the epochs.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::spans::Span;
use rhizome_wire::wire::{Phase, take};

use super::epoch::Epoch;
use crate::limits::Limits;

/// The first byte of a record, which a later layout would raise. Layouts 1 and 2 have no bound heights, and 2 has
/// [names](Record::unfetched) in their place. Layouts before 4 have no denials.
const LAYOUT: u8 = 4;
/// The phases that a record can have, by their bytes on disk.
const PHASES: [Phase; 4] = [Phase::Empty, Phase::Migrated, Phase::Between, Phase::InOffice];

/// The deniers of inherited blocks, with a bit for each of the epoch's witnesses, in the order of their keys.
pub(super) type SavedDenials = BTreeMap<BlockName, u64>;

/// A node acts on a record, and tells others of it, only once its disk has synced the record.
#[derive(Clone)]
pub(super) struct Record {
    pub epoch: Epoch,
    pub phase: Phase,
    /// The node has seen the epoch's witnesses in office.
    pub is_established: bool,
    pub limits: Limits,
    pub denials: SavedDenials,
    /// The blocks that release 0.4.0 took office without. They are sought after the start, and never written back.
    pub unfetched: Vec<BlockName>,
}

/// The epoch in the bytes of an [`Event::Epoch`](crate::Event::Epoch).
pub fn saved_epoch(record: &[u8]) -> Option<Epoch> {
    Record::decode(record).map(|record| record.epoch)
}

impl Record {
    pub fn encode(&self) -> Bytes {
        let phase = PHASES.iter().position(|&phase| phase == self.phase);
        let mut out = vec![
            LAYOUT,
            phase.expect("no other phase is stored") as u8,
            u8::from(self.is_established),
        ];
        out.extend(self.epoch.to_vec());
        out.put_u8(self.denials.len() as u8);
        for (name, &seats) in &self.denials {
            out.put_u64(name.height.0);
            out.put_slice(&name.hash.0);
            out.put_u64(seats);
        }
        let Limits { closed, bound } = &self.limits;
        out.put_u32(bound.highest_first().count() as u32);
        for span in bound.highest_first().chain(closed.highest_first()) {
            out.put_u64(span.start().0);
            out.put_u64(span.end().0);
        }
        out.into()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Record> {
        let rest = &mut bytes;
        let layout = rest.try_get_u8().ok().filter(|layout| (1..=LAYOUT).contains(layout))?;
        let phase = *PHASES.get(usize::from(rest.try_get_u8().ok()?))?;
        let (flags, epoch) = (rest.try_get_u8().ok()?, Epoch::parse(rest)?);
        // Earlier releases have set other flags.
        let is_established = flags & 1 != 0;
        let denied = if layout < 4 { 0 } else { rest.try_get_u8().ok()? };
        let denial = |_| Some((take_name(rest)?, rest.try_get_u64().ok()?));
        let denials = (0..denied).map(denial).collect::<Option<_>>()?;
        let count = if layout == 1 { 0 } else { rest.try_get_u32().ok()? };
        let (mut unfetched, mut limits) = (Vec::new(), Limits::NONE);
        for _ in 0..count {
            if layout == 2 {
                unfetched.push(take_name(rest)?);
                let _producer: [u8; 32] = take(rest).ok()?;
            } else {
                limits.bound.insert(take_span(rest)?);
            }
        }
        limits.closed.extend(std::iter::from_fn(|| take_span(rest)));
        Some(Record { epoch, phase, is_established, limits, denials, unfetched })
    }
}

fn take_name(rest: &mut &[u8]) -> Option<BlockName> {
    Some(BlockName { height: Height(rest.try_get_u64().ok()?), hash: take(rest).ok()?.into() })
}

fn take_span(rest: &mut &[u8]) -> Option<Span> {
    Some(Height(rest.try_get_u64().ok()?)..=Height(rest.try_get_u64().ok()?))
}

#[cfg(test)]
mod tests {
    use rhizome_overlay::{Genesis, WitnessSet};

    use super::*;
    use crate::fixtures::{ME, identity};

    #[test]
    fn a_record_of_the_first_layout_opens_whole() {
        let set = WitnessSet::of_equals([identity(ME).key()]);
        let epoch = Epoch::founding(Genesis::of(&set), set);
        let old = [&[1, 3, 1][..], &epoch.to_vec(), &5u64.to_be_bytes(), &7u64.to_be_bytes()];
        let record = Record::decode(&old.concat()).unwrap();
        for record in [Record::decode(&record.encode()).unwrap(), record] {
            assert!(
                record.epoch == epoch && record.phase == Phase::InOffice && record.is_established
            );
            assert!(record.limits.closed.highest_first().eq([Height(5)..=Height(7)]));
            assert!(record.unfetched.is_empty() && record.limits.bound.highest().is_none());
        }
    }

    #[test]
    fn a_record_of_the_third_layout_opens_whole_and_can_take_denials() {
        let set = WitnessSet::of_equals([identity(ME).key()]);
        let epoch = Epoch::founding(Genesis::of(&set), set).to_vec();
        let [five, seven] = [5u64, 7].map(u64::to_be_bytes);
        let old = [&[3, 3, 1][..], &epoch, &[0, 0, 0, 1], &five, &five, &five, &seven];
        let mut record = Record::decode(&old.concat()).unwrap();
        assert!(record.denials.is_empty());
        record.denials.insert(BlockName { height: Height(9), hash: [9; 32].into() }, 6);
        let Record { denials, limits, .. } = Record::decode(&record.encode()).unwrap();
        assert_eq!(denials, record.denials);
        assert!(limits.closed.highest_first().eq([Height(5)..=Height(7)]));
        assert!(limits.bound.highest_first().eq([Height(5)..=Height(5)]));
    }

    #[test]
    fn a_record_of_the_second_layout_gives_its_names_and_binds_nothing() {
        let set = WitnessSet::of_equals([identity(ME).key()]);
        let epoch = Epoch::founding(Genesis::of(&set), set).to_vec();
        let [five, seven] = [5u64, 7].map(u64::to_be_bytes);
        let old = [&[2, 3, 1][..], &epoch, &[0, 0, 0, 1], &five, &[9; 32], &[0; 32], &five, &seven];
        let mut record = Record::decode(&old.concat()).unwrap();
        assert_eq!(record.unfetched, [BlockName { height: Height(5), hash: [9; 32].into() }]);
        assert_eq!(record.limits.bound.highest(), None);
        record.limits.bound.insert(Height(6)..=Height(6));
        let Limits { closed, bound } = Record::decode(&record.encode()).unwrap().limits;
        assert!(closed.highest_first().eq([Height(5)..=Height(7)]));
        assert!(bound.highest_first().eq([Height(6)..=Height(6)]));
    }
}
