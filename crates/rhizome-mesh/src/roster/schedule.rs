//! Who may produce which height.

use std::num::{NonZeroU32, NonZeroU64};
use std::{borrow::Cow, fmt, sync::Arc};

use rhizome_link::PeerId;
use serde::Deserialize;

use super::Roster;
use crate::names::PublicKey;

/// How many heights ahead a new term, or a schedule of the embedder's, is looked at.
const LOOK_AHEAD: u64 = 16;

/// Which producer may sign which height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Schedule {
    /// Any producer may sign any height; they agree among themselves.
    #[default]
    Any,
    /// The producers whose terms include a height take turns in roster order, counted from height 1.
    Turns {
        /// Heights in one turn.
        length: u64,
    },
}

/// Whose a height is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// The roster does not deal it to one producer among several.
    Anyone,
    /// Only the producer with this key may sign it.
    Producer(PublicKey),
    /// Whoever has this seat. Only a [`Pruned`](crate::Pruned) names one, as it outlives rosters.
    Seat(Seat),
}

/// Turns among a fixed number of producers, whoever they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rotation {
    /// The first height that it covers. Turns are counted from height 1 all the same.
    pub since: u64,
    /// Heights in one turn.
    pub length: NonZeroU64,
    /// Turns in one round.
    pub seats: NonZeroU32,
}

/// One producer's heights in a [`Rotation`], which can be told without the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat {
    /// The turns that it is part of.
    pub rotation: Rotation,
    /// Which turn of each round it has.
    pub index: u32,
}

impl Rotation {
    pub(crate) fn seat_at(self, height: u64) -> Option<Seat> {
        let turn = height.checked_sub(1).filter(|_| height >= self.since)? / self.length;
        Some(Seat { rotation: self, index: (turn % NonZeroU64::from(self.seats)) as u32 })
    }
}

impl Seat {
    /// A seat that has no height below this one.
    pub(crate) fn from_height(since: u64) -> Seat {
        Seat {
            rotation: Rotation { since, length: NonZeroU64::MIN, seats: NonZeroU32::MIN },
            index: 0,
        }
    }
}

/// See [`Roster::with_schedule`].
#[derive(Clone)]
pub(super) struct OwnSchedule(Arc<dyn Fn(u64) -> Option<PublicKey> + Send + Sync>);

impl Roster {
    /// Replaces the [`Schedule`] with the embedding program's own: the key of the producer of a
    /// height, or `None` if it has none or that is not known yet.
    ///
    /// It is asked on the packet thread, about heights that peers choose, so it must be quick and
    /// never panic. It should know some seconds ahead, so that routes are ready, and remember as
    /// far back as blocks are kept. Every node must get the same answers.
    pub fn with_schedule(
        self,
        producer_of: impl Fn(u64) -> Option<PublicKey> + Send + Sync + 'static,
    ) -> Self {
        Self { own_schedule: Some(OwnSchedule(Arc::new(producer_of))), ..self }
    }

    /// Whether `id` may sign the block at `height`. Heights start at 1.
    pub fn may_produce(&self, id: PeerId, height: u64) -> bool {
        let member = self.member(id);
        if height == 0 || !member.is_in_office(height) || self.find(&member.key).is_none() {
            return false;
        }
        match (&self.own_schedule, self.schedule) {
            (Some(OwnSchedule(producer_of)), _) => producer_of(height) == Some(member.key),
            (None, Schedule::Any) => true,
            (None, Schedule::Turns { .. }) => {
                let in_office = self.in_office(height);
                in_office.get(self.turn_at(height, in_office.len())) == Some(&id)
            }
        }
    }

    /// The most blocks that a node keeps in this network, if it is told to retain so many.
    pub fn most_blocks_kept(&self, retain_blocks: usize) -> usize {
        if self.deals_heights() { capacity(retain_blocks) } else { retain_blocks }
    }

    /// Whether there are several producers, each with heights of its own.
    pub(crate) fn deals_heights(&self) -> bool {
        self.producers.len() > 1 && (self.own_schedule.is_some() || self.schedule != Schedule::Any)
    }

    pub(crate) fn owner_of(&self, height: u64) -> Owner {
        let key = match &self.own_schedule {
            _ if height == 0 || !self.deals_heights() => None,
            Some(OwnSchedule(producer_of)) => producer_of(height),
            None => {
                let in_office = self.in_office(height);
                in_office.get(self.turn_at(height, in_office.len())).map(|&id| self.member(id).key)
            }
        };
        key.map_or(Owner::Anyone, Owner::Producer)
    }

    /// The seat that has a height, if the roster's own turns deal it to one producer among several.
    pub(crate) fn seat_of(&self, height: u64) -> Option<Seat> {
        let (None, Schedule::Turns { length }, true) =
            (&self.own_schedule, self.schedule, self.deals_heights())
        else {
            return None;
        };
        let with_terms = if self.has_terms { &self.producers[..] } else { &[] };
        let changes = with_terms.iter().map(|&id| self.member(id)).flat_map(|member| {
            [member.first_height, member.last_height.and_then(|last| last.checked_add(1))]
        });
        // It also starts anew at each power of two, so that a great leap does not close all below.
        let doubled = 1 << height.checked_ilog2()?;
        let since = changes.flatten().filter(|&change| change <= height).fold(doubled, u64::max);
        let seats = NonZeroU32::new(self.in_office(height).len() as u32)?;
        Rotation { since, length: NonZeroU64::new(length)?, seats }.seat_at(height)
    }

    /// At most `most` distinct producers that may sign a block after `newest_height`, soonest first.
    pub fn upcoming(&self, newest_height: u64, most: usize) -> Vec<PeerId> {
        let next = newest_height.saturating_add(1);
        let soon = next..=next.saturating_add(LOOK_AHEAD);
        if let Some(OwnSchedule(producer_of)) = &self.own_schedule {
            let named = soon.filter_map(|height| {
                self.find(&producer_of(height)?).filter(|&id| self.member(id).is_in_office(height))
            });
            return first_distinct(named, most);
        }
        let in_office = self.in_office(next);
        let (later, sooner) = in_office.split_at(self.turn_at(next, in_office.len()));
        let with_terms = if self.has_terms { &self.producers[..] } else { &[] };
        let incoming = (with_terms.iter())
            .filter(|&&id| self.member(id).first_height.is_some_and(|first| soon.contains(&first)));
        first_distinct(
            sooner.iter().take(1).chain(incoming).chain(sooner).chain(later).copied(),
            most,
        )
    }

    /// The producers whose terms include `height`, in roster order.
    fn in_office(&self, height: u64) -> Cow<'_, [PeerId]> {
        if !self.has_terms {
            return Cow::Borrowed(&self.producers);
        }
        self.producers.iter().copied().filter(|&id| self.member(id).is_in_office(height)).collect()
    }

    /// The position, among so many producers, of the one whose turn includes `height`.
    fn turn_at(&self, height: u64, producers: usize) -> usize {
        match self.schedule {
            Schedule::Any => 0,
            Schedule::Turns { length } => {
                ((height - 1) / length % producers.max(1) as u64) as usize
            }
        }
    }
}

/// The most blocks that a node keeps if it is to retain this many. The extra places are for
/// producers whose newest blocks are below everybody else's.
pub(crate) fn capacity(retain: usize) -> usize {
    retain + retain * 3 / 4
}

fn first_distinct(mut ids: impl Iterator<Item = PeerId>, most: usize) -> Vec<PeerId> {
    let mut found = Vec::new();
    while found.len() < most
        && let Some(id) = ids.find(|id| !found.contains(id))
    {
        found.push(id);
    }
    found
}

impl fmt::Debug for OwnSchedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OwnSchedule")
    }
}

impl PartialEq for OwnSchedule {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for OwnSchedule {}
