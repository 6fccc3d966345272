//! Whom a node polls, and how many of them must agree.

use std::collections::BTreeSet;

use rhizome_link::PeerId;
use rhizome_overlay::{Jury, Roster, Standing};

use crate::config::Config;
use crate::names::Height;
use crate::neighbourhood::Neighbourhood;

/// Where a node's word on the newest blocks comes from. It changes only with the roster, the pins and the terms.
pub(super) enum Basis {
    /// This node polls these members itself.
    Jury(Jury),
    /// This node sends nothing except on its links, so its pins poll for it.
    Pins,
}

/// Of a jury of so many, more store each block than a quorum needs to meet.
const SPARES_ONE: usize = 4;

/// What a new roster does to a listed jury, or to one that it lists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Change {
    None,
    /// Every quorum of the new jury has the blocks that the old one confirmed, but two steps may be a leap.
    Step,
    Leap,
}

/// The peers to poll just now.
#[derive(Default)]
pub(super) struct Panel {
    pub members: Vec<PeerId>,
    pub needed: usize,
    /// The members answer only once they are up to date themselves.
    pub is_second_hand: bool,
    /// The number of public members if they are the jury, and else 0.
    pub seats: usize,
    is_lot: bool,
    /// This node has a vote itself.
    counts_itself: bool,
}

impl Basis {
    /// The basis for the block at a height.
    pub fn of(config: &Config, me: PeerId, height: Height) -> Basis {
        let roster = &config.roster;
        let is_root = match roster.public_len() {
            0 => roster.next_in_office(height.0).any(|producer| producer == me),
            _ => roster.standing(me) == Standing::Public,
        };
        if !is_root {
            Basis::Pins
        } else if roster.public_len() > 1 {
            Basis::Jury(roster.jury(&config.identity, height.0))
        } else {
            // No other member is public, so a producer's witnesses are its pins.
            let pinned = config.pins.iter().filter_map(|pin| roster.find(&pin.key));
            let mut jury = pinned.chain([me]).collect();
            if let Some(listed) = hidden_list(roster, me).filter(|it| it.is_subset(&jury)) {
                jury = listed;
            }
            let has_me = jury.remove(&me);
            Basis::Jury(Jury { others: Vec::from_iter(jury), has_me, ..Jury::default() })
        }
    }

    pub fn is_listed(&self) -> bool {
        matches!(self, Basis::Jury(jury) if jury.is_listed)
    }

    /// How far another jury is from this one.
    pub fn change_to(&self, new: &Basis) -> Change {
        let (Basis::Jury(old), Basis::Jury(new)) = (self, new) else { return Change::None };
        let beyond = |one: &Jury, other: &Jury| {
            let members = one.others.iter().filter(|member| !other.others.contains(member));
            members.count() + usize::from(one.has_me && !other.has_me)
        };
        let size = old.others.len() + usize::from(old.has_me);
        match beyond(old, new).max(beyond(new, old)) {
            _ if !old.is_listed && !new.is_listed => Change::None,
            0 => Change::None,
            1 if size >= SPARES_ONE => Change::Step,
            _ => Change::Leap,
        }
    }

    /// Makes an old jury fit to be polled under a new roster. Listed witnesses that have left count as down. If
    /// that leaves no quorum, the public members are all who can still say what was confirmed.
    pub fn follow_departures(&mut self, config: &Config) {
        let Basis::Jury(jury) = self else { return };
        let has_left = |&&member: &&PeerId| config.roster.standing(member) == Standing::Follower;
        let departed = jury.others.iter().filter(has_left).count();
        let size = jury.others.len() + usize::from(jury.has_me);
        if departed > 0 && (!jury.is_listed || departed * 2 >= size) {
            *jury = config.roster.public_jury(&config.identity);
        }
    }

    /// A node counts itself only once it `is_settled`, since its own disk may be old or empty. Peers that
    /// are cut off are known to be hostile, and have no say.
    pub fn panel(&self, is_settled: bool, roster: &Roster, around: &Neighbourhood) -> Panel {
        let Basis::Jury(Jury { others, has_me, is_lot, .. }) = self else {
            return Panel::of_pins(roster, around);
        };
        let members: Vec<_> =
            others.iter().copied().filter(|&member| !around.scores.is_cut_off(member)).collect();
        let panel = Panel {
            members,
            // Where pins are the jury, each node has one of its own.
            seats: if self.is_listed() || roster.public_len() < 2 {
                0
            } else {
                roster.public_len()
            },
            is_lot: *is_lot,
            counts_itself: *has_me && is_settled,
            ..Panel::default()
        };
        Panel { needed: panel.majority(0).min(others.len()), ..panel }
    }
}

impl Panel {
    /// How many must agree by the roster of a member whose jury has so many seats. This node's may be an old one.
    pub fn needed_of(&self, seats: usize) -> usize {
        if self.seats == 0 || seats <= self.seats {
            self.needed
        } else {
            self.majority(seats - self.seats)
        }
    }

    /// How many members make a majority, if the jury has `more` seats that this node does not know of.
    fn majority(&self, more: usize) -> usize {
        let own = usize::from(self.counts_itself);
        if self.is_lot {
            (Jury::most_of_lot(self.members.len()) * (self.seats + more) / self.seats).max(1)
        } else {
            (self.members.len() + more + own) / 2 + 1 - own
        }
    }

    /// Half of the pins that are linked and nearest to the public members. Pins of this node's own standing may
    /// depend on it in turn, so one of those must do.
    fn of_pins(roster: &Roster, around: &Neighbourhood) -> Panel {
        let with = |standing| -> Vec<_> {
            let pins = around.neighbours.sources().map(|(_, pin)| pin.id);
            pins.filter(|&pin| roster.standing(pin) == standing).collect()
        };
        let standings = [Standing::Public, Standing::Hidden, Standing::Follower];
        let nearest = standings.into_iter().find(|&standing| !with(standing).is_empty());
        let members = nearest.map(with).unwrap_or_default();
        let is_peer = nearest == Some(roster.standing(around.me));
        let needed = if is_peer { 1 } else { members.len().div_ceil(2).max(1) };
        Panel { members, needed, is_second_hand: true, ..Panel::default() }
    }
}

/// The witnesses that the producers of all terms list, if this node is none of them and the list can
/// spare one. They do not know this node's pins, so most of those may lack a confirmed block.
fn hidden_list(roster: &Roster, me: PeerId) -> Option<BTreeSet<PeerId>> {
    let mut lists = roster.producers().iter().map(|&producer| {
        let listed = roster.member(producer).witnesses.iter().filter_map(|key| roster.find(key));
        (producer != me).then(|| BTreeSet::from_iter(listed))
    });
    let first = lists.next()?.filter(|list| list.len() >= SPARES_ONE)?;
    lists.all(|other| other.as_ref() == Some(&first)).then_some(first)
}

/// What two nodes have alike if their rosters list the same jury for a height, and 0 if none is listed.
pub(super) fn digest_of_list(config: &Config, height: Height) -> u64 {
    let jury = config.roster.jury(&config.identity, height.0);
    if !jury.is_listed {
        return 0;
    }
    let others = jury.others.iter().map(|&member| config.roster.member(member).key);
    let me = Some(config.identity.key()).filter(|_| jury.has_me);
    let keys: BTreeSet<_> = others.chain(me).map(|key| key.0).collect();
    let hash = blake3::hash(&Vec::from_iter(keys).concat());
    hash.as_bytes().first_chunk().copied().map_or(0, u64::from_be_bytes)
}
