//! The leaders that the host has named, under [`Schedule::Given`].
//!
//! A header of any other producer counts as one that the roster does not admit. A header at a height with no name waits in
//! the gate, and a block that the node already has stays. The rules that keep two blocks at one height from being confirmed
//! never read this list, since a disk can lose it and two hosts can disagree.
//!
//! Invariant: a height's leader never changes while the height is above the watermark and near the position.

use std::collections::BTreeMap;

use bytes::{BufMut, Bytes};
use rhizome_link::PeerId;
use rhizome_overlay::{PublicKey, Roster, Schedule};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;

use crate::report::{LeadersError, MAX_LEADERS};

/// How many named heights are searched for the coming leaders. One leader may have many heights in a row.
const LOOK_AHEAD: usize = 256;
/// A height and a key.
const RECORD_LEN: usize = 8 + 32;

#[derive(Default)]
pub(crate) struct Leaders(BTreeMap<Height, PublicKey>);

impl Leaders {
    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Leaders {
        let records = bytes.as_chunks::<RECORD_LEN>().0.iter().filter_map(|record| {
            let (height, key) = record.split_first_chunk()?;
            Some((Height(u64::from_le_bytes(*height)), PublicKey(*key.first_chunk()?)))
        });
        Leaders(records.collect())
    }

    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.0.len() * RECORD_LEN);
        for (height, key) in &self.0 {
            bytes.put_u64_le(height.0);
            bytes.put_slice(&key.0);
        }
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
            match self.0.get(&height) {
                Some(&leader) if leader != key => {
                    return Err(LeadersError::Contradicts { height, leader });
                }
                Some(_) => {}
                None => news.push((height, key)),
            }
        }
        if news.is_empty() {
            return Ok(false);
        }
        let passed = self.0.range(..=position).count();
        let more_ahead = news.iter().filter(|&&(height, _)| height > position).count();
        let ahead = self.0.len() - passed + more_ahead;
        if more_ahead > 0 && ahead > MAX_LEADERS {
            return Err(LeadersError::TooMany);
        }
        self.0.extend(news);
        while self.0.first_key_value().is_some_and(|(&lowest, _)| lowest <= floor)
            || self.0.len() > MAX_LEADERS + ahead.min(MAX_LEADERS)
        {
            self.0.pop_first();
        }
        Ok(true)
    }

    /// A height's leader, if the roster leaves that to the host and the host has named one.
    pub fn get(&self, height: Height, roster: &Roster) -> Option<PublicKey> {
        self.0.get(&height).copied().filter(|_| roster.schedule() == Schedule::Given)
    }

    /// Whether the roster admits a header, and no other producer leads its height.
    pub fn admit(&self, header: &SignedHeader, roster: &Roster) -> bool {
        let fields = header.fields();
        self.get(fields.height, roster).is_none_or(|leader| leader == fields.producer)
            && fields.fits(roster)
    }

    /// At most `most` distinct leaders of the heights above `height`, soonest first.
    pub fn upcoming(&self, height: Height, most: usize, roster: &Roster) -> Vec<PeerId> {
        let next = self.0.range(height.plus(1)..).take(LOOK_AHEAD);
        roster.first_leaders(next.map(|(height, &key)| (height.0, key)), most)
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
        assert_eq!(Leaders::decode(&leaders.encode()).0, leaders.0);
        assert_eq!(leaders.0.len(), 4);
    }

    #[test]
    fn a_list_ends_at_the_last_height_and_begins_above_zero() {
        let mut leaders = Leaders::default();
        for first in [Height::ZERO, Height::MAX] {
            assert_eq!(leaders.name((first, &keys([1, 2])), START), Err(LeadersError::BadHeight));
        }
        assert_eq!(leaders.name((Height::MAX, &keys([1])), START), Ok(true));
    }

    #[test]
    fn a_full_list_refuses_later_heights_and_forgets_only_the_oldest() {
        let (mut leaders, many) = (Leaders::default(), vec![PublicKey([1; 32]); MAX_LEADERS]);
        let after = |lists: u64| Height(lists * MAX_LEADERS as u64);
        for list in 0..3 {
            let call = (after(list).plus(1), &many[..]);
            if list > 0 {
                let early = (Height::ZERO, after(list).below());
                assert_eq!(leaders.name(call, early), Err(LeadersError::TooMany));
            }
            assert_eq!(leaders.name(call, (Height::ZERO, after(list))), Ok(true));
        }
        assert_eq!(leaders.0.len(), 2 * MAX_LEADERS);
        assert_eq!(leaders.0.keys().next(), Some(&after(1).plus(1)));
        assert_eq!(leaders.name((after(3).plus(1), &keys([2])), (after(3), after(3))), Ok(true));
        assert_eq!(leaders.0.len(), 1);
    }
}
