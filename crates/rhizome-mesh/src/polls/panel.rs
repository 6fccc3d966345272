//! Whom a node polls, and how many of them must agree.

use rhizome_link::PeerId;
use rhizome_overlay::{Jury, Roster, Standing};

use crate::config::Config;
use crate::neighbourhood::Neighbourhood;

/// Where a node's word on the newest blocks comes from. It changes only with the roster or the pins.
pub(super) enum Basis {
    /// This node polls these members itself.
    Jury(Jury),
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
            Basis::Jury(roster.jury(&config.identity))
        } else if standing == Standing::Public
            || (standing == Standing::Hidden && roster.public_len() == 0)
        {
            // No other member is public, so a producer's witnesses are its pins.
            let pinned = config.pins.iter().filter_map(|pin| roster.find(&pin.key));
            Basis::Jury(Jury { others: pinned.collect(), has_me: true, is_lot: false })
        } else {
            Basis::Pins
        }
    }

    /// A node counts itself only once it `is_settled`, since its own disk may be old or empty. Peers that
    /// are cut off are known to be hostile, and have no say.
    pub fn panel(&self, is_settled: bool, roster: &Roster, around: &Neighbourhood) -> Panel {
        let Basis::Jury(Jury { others, has_me, is_lot }) = self else {
            return Panel::of_pins(roster, around);
        };
        let members: Vec<_> =
            others.iter().copied().filter(|&member| !around.scores.is_cut_off(member)).collect();
        let own = usize::from(*has_me && is_settled);
        let needed = if *is_lot {
            Jury::most_of_lot(members.len()).max(1)
        } else {
            ((members.len() + own) / 2 + 1 - own).min(others.len())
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
