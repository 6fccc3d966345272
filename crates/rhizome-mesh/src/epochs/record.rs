//! What a disk holds of the epochs.

use bytes::{Buf, BufMut, Bytes};
use rhizome_wire::names::Height;
use rhizome_wire::spans::Spans;
use rhizome_wire::wire::Phase;

use super::epoch::Epoch;
use super::inherited::Inherited;

/// The first byte of a record, which a later layout would raise. Layout 1 has no inherited names.
const LAYOUT: u8 = 2;
/// The phases that a record can have, by their bytes on disk.
const PHASES: [Phase; 4] = [Phase::Empty, Phase::Migrated, Phase::Between, Phase::InOffice];

/// A node acts on a record, and tells others of it, only once its disk has synced the record.
#[derive(Clone)]
pub(super) struct Record {
    pub epoch: Epoch,
    pub phase: Phase,
    /// The node has seen the epoch's witnesses in office.
    pub is_established: bool,
    /// The disk's origin was [`Origin::Copies`](crate::Origin::Copies). The host forgets that once it has a record.
    pub is_from_copies: bool,
    /// The heights at which an earlier epoch may have confirmed a block other than this node's.
    pub closed: Spans,
    pub inherited: Inherited,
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
            u8::from(self.is_established) | u8::from(self.is_from_copies) << 1,
        ];
        out.extend(self.epoch.to_vec());
        self.inherited.write(&mut out);
        for span in self.closed.highest_first() {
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
        let (is_established, is_from_copies) = (flags & 1 != 0, flags & 2 != 0);
        let inherited = if layout == 1 { Inherited::NONE } else { Inherited::parse(rest)? };
        let span = || Some(Height(rest.try_get_u64().ok()?)..=Height(rest.try_get_u64().ok()?));
        let closed = std::iter::from_fn(span).collect();
        Some(Record { epoch, phase, is_established, is_from_copies, closed, inherited })
    }
}

#[cfg(test)]
mod tests {
    use rhizome_multicast::fixtures::{ME, identity};
    use rhizome_overlay::{Genesis, WitnessSet};

    use super::*;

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
            assert!(record.closed.highest_first().eq([Height(5)..=Height(7)]));
            assert_eq!(record.inherited, Inherited::NONE);
        }
    }
}
