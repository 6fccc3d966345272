//! Whom a node polls, and how many of them must agree.

use std::collections::BTreeSet;

use rhizome_link::PeerId;
use rhizome_overlay::{Member, Roster, Standing};

use crate::config::Config;
use crate::neighbourhood::Neighbourhood;

/// Where a node's word on the newest blocks comes from. It changes only with the roster or the pins.
pub(super) enum Basis {
    /// These other members, who with this node if it `is_one` are all that confirm blocks. A confirmed block is
    /// on the disks of most of them, so any majority has a holder.
    All { others: Vec<PeerId>, is_one: bool },
    /// A secret lot of the public members, who are too many to poll.
    Lot(Vec<PeerId>),
    /// This node sends nothing except on its links, so its pins poll for it.
    Pins,
}

/// The peers to poll just now.
#[derive(Default)]
pub(super) struct Panel {
    pub members: Vec<PeerId>,
    pub needed: usize,
    /// The members answer only once they are up to date themselves.
    pub is_second_hand: bool,
    /// The only producer, if this node may poll it. Once it is settled, its answer is enough.
    pub sole_producer: Option<PeerId>,
}

impl Basis {
    pub fn of(config: &Config, me: PeerId) -> Basis {
        let roster = &config.roster;
        let (standing, is_only_public) = (roster.standing(me), roster.public_len() == 1);
        if standing == Standing::Public && !is_only_public {
            let Some(all) = listed_witnesses(roster) else {
                let others = roster.public_lot(&config.identity);
                return if others.len() < roster.public_len() - 1 {
                    Basis::Lot(others)
                } else {
                    Basis::All { others, is_one: true }
                };
            };
            let others = all.iter().copied().filter(|&member| member != me).collect();
            Basis::All { others, is_one: all.contains(&me) }
        } else if standing == Standing::Public
            || (standing == Standing::Hidden && roster.public_len() == 0)
        {
            // No other member is public, so a producer's witnesses are its pins.
            let pinned = config.pins.iter().filter_map(|pin| roster.find(&pin.key));
            Basis::All { others: pinned.collect(), is_one: true }
        } else {
            Basis::Pins
        }
    }

    /// A node counts itself only once it `is_settled`, since its own disk may be old or empty. Peers that
    /// are cut off are known to be hostile, and have no say.
    pub fn panel(&self, is_settled: bool, roster: &Roster, around: &Neighbourhood) -> Panel {
        let heeded = |members: &[PeerId]| -> Vec<_> {
            members.iter().copied().filter(|&member| !around.scores.is_cut_off(member)).collect()
        };
        let (members, needed) = match self {
            Basis::All { others, is_one } => {
                let (members, own) = (heeded(others), usize::from(*is_one && is_settled));
                let needed = ((members.len() + own) / 2 + 1 - own).min(others.len());
                (members, needed)
            }
            Basis::Lot(others) => {
                // As many as confirm a block. With a bare majority, both halves of an even split would pass.
                let members = heeded(others);
                let needed = (members.len() * 5).div_ceil(8).max(1);
                (members, needed)
            }
            Basis::Pins => return Panel::of_pins(roster, around),
        };
        let is_in_reach =
            |peer: &PeerId| members.contains(peer) || around.neighbours.slot_of(*peer).is_some();
        let sole_producer = match *roster.producers() {
            [only] => Some(only).filter(is_in_reach),
            _ => None,
        };
        Panel { members, needed, is_second_hand: false, sole_producer }
    }
}

impl Panel {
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
        Panel { members, needed, is_second_hand: true, sole_producer: None }
    }

    /// Everyone who is polled.
    pub fn polled(&self) -> impl Iterator<Item = PeerId> {
        let producer = self.sole_producer.filter(|producer| !self.members.contains(producer));
        self.members.iter().copied().chain(producer)
    }
}

/// Those who hold each confirmed block by a majority, if the roster lists them: every producer in office names
/// the same public members, with or without itself. A list of one producer among several does not count,
/// or that producer could keep every node waiting.
fn listed_witnesses(roster: &Roster) -> Option<BTreeSet<PeerId>> {
    let in_office: Vec<&Member> = (roster.producers().iter().map(|&id| roster.member(id)))
        .filter(|producer| producer.last_height.is_none())
        .collect();
    let public = |key| roster.find(key).filter(|&id| roster.standing(id) == Standing::Public);
    let common = |with_itself: bool| {
        let mut lists = in_office.iter().map(|&producer| {
            let listed: Option<BTreeSet<_>> = producer.witnesses.iter().map(public).collect();
            let mut listed = listed.filter(|listed| !listed.is_empty())?;
            listed.extend(public(&producer.key).filter(|_| with_itself));
            Some(listed)
        });
        let first = lists.next()??;
        lists.all(|other| other.as_ref() == Some(&first)).then_some(first)
    };
    common(true).or_else(|| common(false))
}
