//! Hellos that go before any vote does.
//!
//! The first vote between two processes waits a round trip for its ticket, and more if a hello is lost. Where thousands
//! take turns to lead, every vote to the next leader would be such a first one. So a node that has lately addressed a vote
//! to a producer greets each coming leader some seconds ahead. A leader behind sentries or a closed NAT hears no such
//! greeting, so shortly before its turn a leader greets the members that have not been heard. That shows them the way.
//!
//! Invariant: a packet starts a greeting only if it is from a coming leader, and once a second at most.

use std::time::Duration;

use rand::RngExt;
use rhizome_link::{PeerId, Time};
use rhizome_overlay::{Roster, Schedule};

use super::ways::{Cargo, Way};
use super::{MAX_COMMITTEE, Surroundings, Votes};

/// How many leaders are greeted ahead, the present one included. That leaves 4 s on a chain of 400 ms.
pub const LEADERS_GREETED: usize = 13;
/// A leader greets the members once it is among so many next ones. By then most have greeted it.
const LEADERS_CALLING: usize = 5;
/// For so long after its last vote to a producer, a node expects to send more.
const VOTING_FOR: Duration = Duration::from_secs(60);
/// A member counts as a leader for so long after its turn, which outlasts the votes to it.
const LEADING_FOR: Duration = Duration::from_secs(20);
/// At 30 % loss each way, all of these fail once in 50,000 times.
const HELLOS_TO_LEADER: u8 = 16;
/// The time between two hellos.
const GAP: Duration = Duration::from_millis(250);
/// The first hellos to one leader are spread over this time, since each may cost it a key agreement.
const SPREAD: Duration = Duration::from_secs(1);

/// The hellos that are still to go to one member.
#[derive(Clone, Copy)]
pub struct Greeting {
    pub at: Time,
    left: u8,
    /// The member is no coming leader, so it is enough that it knows a way to this node.
    is_call: bool,
}

impl Greeting {
    pub fn to_leader(at: Time) -> Greeting {
        Greeting { at, left: HELLOS_TO_LEADER, is_call: false }
    }

    /// These need no answer, and many go to members that are down.
    fn call(at: Time) -> Greeting {
        Greeting { at, left: 5, is_call: true }
    }

    /// Whether this hello is among the first half of those to a leader. The others keep to a way that has worked.
    fn tries_shortcut(&self) -> bool {
        !self.is_call && self.left > HELLOS_TO_LEADER / 2
    }

    /// Whether a packet from the member makes the greeting needless, although it brings no ticket.
    pub fn is_call(&self) -> bool {
        self.is_call
    }
}

/// What a node knows of the leaders that it votes to.
#[derive(Default)]
pub struct Greetings {
    voting_until: Time,
    coming: Vec<PeerId>,
    is_calling: bool,
}

impl Greetings {
    pub fn record_vote_to_producer(&mut self, now: Time) {
        if now >= self.voting_until {
            *self = Greetings::default();
        }
        self.voting_until = now + VOTING_FOR;
    }

    pub fn is_coming(&self, now: Time, peer: PeerId) -> bool {
        now < self.voting_until && self.coming.contains(&peer)
    }
}

impl Votes {
    /// Whether the node has a use for [`expect`](Self::expect). The members of a committee with a fixed schedule soon
    /// all know each other.
    pub fn greets_leaders(&self, now: Time, roster: &Roster) -> bool {
        now < self.greetings.voting_until
            && (roster.len() > MAX_COMMITTEE || roster.schedule() == Schedule::Given)
    }

    /// Names the present leader and the next ones, and greets those that are new among them.
    pub fn expect(&mut self, now: Time, leaders: &[PeerId], node: &mut Surroundings<'_>) {
        let (me, leaders) = (node.around.me, &leaders[..leaders.len().min(LEADERS_GREETED)]);
        let known = std::mem::replace(&mut self.greetings.coming, leaders.into());
        for (&leader, place) in leaders.iter().zip(0..).filter(|&(&leader, _)| leader != me) {
            self.voter(leader).leads_until = now + LEADING_FOR;
            if !known.contains(&leader) {
                let wait = SPREAD.min(GAP * place).mul_f32(self.rng.random());
                self.voter(leader).greeting = Some(Greeting::to_leader(now + wait));
                self.schedule(now, leader);
            }
        }
        let is_calling = leaders.iter().take(LEADERS_CALLING).any(|&leader| leader == me);
        if !std::mem::replace(&mut self.greetings.is_calling, is_calling) && is_calling {
            for peer in node.others() {
                if !self.ways.whereabouts(peer).is_heard(now) {
                    let wait = SPREAD.mul_f32(self.rng.random());
                    self.voter(peer).greeting.get_or_insert(Greeting::call(now + wait));
                    self.schedule(now, peer);
                }
            }
        }
    }

    /// Sends a member the next hello of its greeting, if that is due.
    pub(super) fn serve_greeting(&mut self, now: Time, peer: PeerId, node: &mut Surroundings<'_>) {
        let voter = self.voter(peer);
        let Some(greeting) = voter.greeting.take_if(|greeting| greeting.at <= now) else { return };
        if !node.is_member(peer) || !node.is_member(node.around.me) {
            return;
        }
        let next = Greeting { at: now + GAP, left: greeting.left - 1, ..greeting };
        voter.greeting = Some(next).filter(|next| next.left > 0);
        let (label, way_back) = (voter.outbound.label(now), voter.way_back);
        if way_back != Way::Straight {
            let way_back =
                if greeting.tries_shortcut() { node.shortened(way_back) } else { way_back };
            // The hello and its welcome cross twice as many lossy hops.
            for _ in 0..2 {
                self.ways.send(now, (peer, way_back), Cargo::Hello(label), node);
            }
        }
        if !node.needs_relay(peer) {
            self.ways.send(now, (peer, Way::Straight), Cargo::Hello(label), node);
        } else if way_back == Way::Straight {
            self.ways.seek(now, peer, label, node);
            // A hidden leader cannot greet a hidden member before either knows the other's sentries.
            if !greeting.is_call && !node.is_public(peer) && !node.is_public(node.around.me) {
                self.canvass(now, node);
            }
        }
    }
}
