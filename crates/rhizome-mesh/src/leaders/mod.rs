//! The leaders that the host has named, under [`Schedule::Given`].
//!
//! A header of any other producer counts as one that the roster does not admit. A header at a height with no name waits in
//! the gate, and a block that the node already has stays. The rules that keep two blocks at one height from being confirmed
//! never read this list, since a disk can lose it and two hosts can disagree.
//!
//! Invariant: a height's leader never changes while the height is above the watermark and near the position.

mod runs;

use bytes::{BufMut, Bytes};
use rhizome_link::PeerId;
use rhizome_overlay::{PublicKey, Roster, Schedule};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;

use self::runs::Runs;
use crate::config::MOST_YOUNG_BLOCKS;
use crate::report::{LeadersError, MAX_LEADERS};

/// How many named heights are searched for the coming leaders. One leader may have many heights in a row.
const LOOK_AHEAD: usize = 256;
/// How many names are kept at or below the position: twice those of a full tail with 256 rounds to a block.
const MAX_PASSED: usize = 2 * 256 * MOST_YOUNG_BLOCKS;
/// A height and a key, as release 0.6.0 encodes each name.
const RECORD_LEN: usize = 8 + 32;
/// The encoding of runs begins so. No record does, since no height is 0.
const RUNS_FOLLOW: [u8; 8] = [0; 8];

#[derive(Default)]
pub(crate) struct Leaders {
    runs: Runs,
    /// How many of the names were above the position at the last news.
    ahead: u32,
}

/// Those of the [encoded leaders](crate::Mesh::encode_leaders) that release 0.6.0 would keep, as it encodes them.
#[doc(hidden)]
pub fn leaders_as_records(encoded: &[u8]) -> Vec<u8> {
    let Leaders { runs, ahead } = Leaders::decode(encoded);
    let kept = MAX_LEADERS + MAX_LEADERS.min(ahead as usize);
    let mut bytes = Vec::new();
    for (height, key) in Vec::from_iter(runs.above(Height::ZERO).rev().take(kept)).iter().rev() {
        bytes.put_u64_le(height.0);
        bytes.put_slice(&key.0);
    }
    bytes
}

impl Leaders {
    /// Reads what [`encode`](Self::encode) or release 0.6.0 wrote.
    pub fn decode(bytes: &[u8]) -> Leaders {
        if let Some((ahead, runs)) =
            bytes.strip_prefix(&RUNS_FOLLOW).and_then(<[u8]>::split_first_chunk)
        {
            let runs = Runs::parse(runs).unwrap_or_default();
            return Leaders { runs, ahead: u32::from_le_bytes(*ahead) };
        }
        let records = bytes.as_chunks::<RECORD_LEN>().0.iter().filter_map(|record| {
            let (height, key) = record.split_first_chunk()?;
            Some((Height(u64::from_le_bytes(*height)), PublicKey(*key.first_chunk()?)))
        });
        let mut runs = Runs::default();
        records.for_each(|(height, key)| runs.insert(height, key));
        Leaders { runs, ahead: MAX_LEADERS as u32 }
    }

    pub fn encode(&self) -> Bytes {
        let mut bytes = [&RUNS_FOLLOW[..], &self.ahead.to_le_bytes()].concat();
        self.runs.write(&mut bytes);
        bytes.into()
    }

    /// Names the leaders of the heights from `first` on, and returns whether any is news. Heights up to the `floor` are
    /// closed, so their leaders are forgotten.
    pub fn name(
        &mut self,
        (first, keys): (Height, &[PublicKey]),
        (floor, position): (Height, Height),
    ) -> Result<bool, LeadersError> {
        let count = keys.len() as u64;
        if first == Height::ZERO || first.below().0.checked_add(count).is_none() {
            return Err(LeadersError::BadHeight);
        }
        let named = (0..count).map(|index| first.plus(index)).zip(keys.iter().copied());
        let mut news = Vec::new();
        for (height, key) in named.filter(|&(height, _)| height > floor) {
            match self.runs.get(height) {
                Some(leader) if leader != key => {
                    return Err(LeadersError::Contradicts { height, leader });
                }
                Some(_) => {}
                None => news.push((height, key)),
            }
        }
        if news.is_empty() {
            return Ok(false);
        }
        let more_ahead = news.iter().filter(|&&(height, _)| height > position).count();
        let ahead = self.runs.count_above(position) + more_ahead;
        if more_ahead > 0 && ahead > MAX_LEADERS {
            return Err(LeadersError::TooMany);
        }
        news.into_iter().for_each(|(height, key)| self.runs.insert(height, key));
        self.runs.prune(self.runs.surplus(position, MAX_PASSED).unwrap_or(floor).max(floor));
        self.ahead = ahead as u32;
        Ok(true)
    }

    /// A height's leader, if the roster leaves that to the host and the host has named one.
    pub fn get(&self, height: Height, roster: &Roster) -> Option<PublicKey> {
        self.runs.get(height).filter(|_| roster.schedule() == Schedule::Given)
    }

    /// Whether the roster admits a header, and no other producer leads its height.
    pub fn admit(&self, header: &SignedHeader, roster: &Roster) -> bool {
        let fields = header.fields();
        self.get(fields.height, roster).is_none_or(|leader| leader == fields.producer)
            && fields.fits(roster)
    }

    /// At most `most` distinct leaders of the heights above `height`, soonest first.
    pub fn upcoming(&self, height: Height, most: usize, roster: &Roster) -> Vec<PeerId> {
        let next = self.runs.above(height).take(LOOK_AHEAD);
        roster.first_leaders(next.map(|(height, key)| (height.0, key)), most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: (Height, Height) = (Height::ZERO, Height::ZERO);

    fn keys<const N: usize>(numbers: [u8; N]) -> [PublicKey; N] {
        numbers.map(|number| PublicKey([number; 32]))
    }

    #[test]
    fn a_list_may_repeat_an_earlier_one_and_changes_nothing_if_it_contradicts_it() {
        let mut leaders = Leaders::default();
        assert_eq!(leaders.name((Height(5), &keys([1, 2])), START), Ok(true));
        assert_eq!(leaders.name((Height(6), &keys([2])), START), Ok(false));
        let before = leaders.encode();
        let refusal = LeadersError::Contradicts { height: Height(6), leader: PublicKey([2; 32]) };
        assert_eq!(leaders.name((Height(4), &keys([0, 1, 3, 4])), START), Err(refusal));
        assert_eq!(leaders.encode(), before);
        assert_eq!(leaders.name((Height(4), &keys([0, 1, 2, 4])), START), Ok(true));
        let found = Leaders::decode(&leaders.encode());
        assert!(found.runs.above(Height::ZERO).eq((4..).map(Height).zip(keys([0, 1, 2, 4]))));
    }

    #[test]
    fn a_list_ends_at_the_last_height_and_begins_above_zero() {
        let mut leaders = Leaders::default();
        for first in [Height::ZERO, Height::MAX] {
            assert_eq!(leaders.name((first, &keys([1, 2])), START), Err(LeadersError::BadHeight));
        }
        assert_eq!(leaders.name((Height::MAX, &keys([1])), START), Ok(true));
    }

    /// Names so many lists of the most heights, each once the position has reached the last.
    fn named(lists: u64) -> Leaders {
        let (mut leaders, mut many) = (Leaders::default(), keys([1, 2, 3]).repeat(MAX_LEADERS));
        many.truncate(MAX_LEADERS);
        for list in 0..lists {
            let call = (after(list).plus(1), &many[..]);
            if list == 1 {
                let early = (Height::ZERO, after(list).below());
                assert_eq!(leaders.name(call, early), Err(LeadersError::TooMany));
            }
            assert_eq!(leaders.name(call, (Height::ZERO, after(list))), Ok(true));
        }
        leaders
    }

    fn after(lists: u64) -> Height {
        Height(lists * MAX_LEADERS as u64)
    }

    #[test]
    fn a_full_tail_with_256_rounds_to_a_block_keeps_all_its_leaders_in_a_byte_each() {
        let names = 256 * MOST_YOUNG_BLOCKS + MAX_LEADERS;
        let encoded = named((names / MAX_LEADERS) as u64).encode();
        let found = Leaders::decode(&encoded).runs;
        assert_eq!(found.count_above(Height::ZERO), names);
        assert_eq!(found.get(Height(2)), Some(PublicKey([2; 32])));
        assert!(encoded.len() < names + names / 100);
    }

    #[test]
    fn a_full_list_refuses_later_heights_and_forgets_only_the_oldest() {
        let mut leaders = named(67);
        let kept = leaders.runs.count_above(Height::ZERO) - MAX_LEADERS;
        assert!((MAX_PASSED / 100 * 99..=MAX_PASSED).contains(&kept), "{kept}");
        assert_eq!(leaders.runs.count_above(after(3)), 64 * MAX_LEADERS);
        assert_eq!(leaders.name((after(67).plus(1), &keys([2])), (after(67), after(67))), Ok(true));
        assert_eq!(leaders.runs.count_above(Height::ZERO), 1);
    }

    #[test]
    fn release_0_6_0_gets_the_names_that_it_would_have_kept() {
        let leaders = named(4);
        let records = leaders_as_records(&leaders.encode());
        assert_eq!(records.len(), 2 * MAX_LEADERS * RECORD_LEN);
        assert_eq!(
            records[..RECORD_LEN],
            [&after(2).plus(1).0.to_le_bytes()[..], &[1; 32]].concat()
        );
        assert!(
            Leaders::decode(&records).runs.above(Height::ZERO).eq(leaders.runs.above(after(2)))
        );
    }
}
