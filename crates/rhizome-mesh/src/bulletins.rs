//! Learning where the chain is without a host, from the [`Bulletin`]s that the keepers sign.
//!
//! A keeper sends each of its bulletins to its neighbours. From there they spread by pull gossip
//! (Demers et al., 1987): a node asks one neighbour after another for those that are newer than its
//! own, so it gets each about once. A bulletin stays true, so it needs no date.
//!
//! Invariants:
//! - A keeper signs only what its own host has named, so a wrong position does not sustain itself.
//! - The keepers of a term that is far off do not decide among themselves that it has begun.
//! - Each signature that is checked is charged to the link, and a false one ends the link.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{Budget, Time};
use rhizome_multicast::Links;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::{Sender, Slot, Slots};
use rhizome_multicast::time::{REPEAT_EVERY, SAVE_EVERY};
use rhizome_overlay::{Committee, Positions, PublicKey, Roster, WitnessSet};
use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Span};
use rhizome_wire::wire::{Bulletin, BulletinRequest, Frame};

use crate::config::Config;
use crate::search::Forged;
use crate::table::Position;

/// A keeper signs at most once in this time for each keeper that there is, or in [`REPEAT_EVERY`] if
/// that is longer. So all keepers together sign at most 100 bulletins a second.
const SIGNING_SHARE: Duration = Duration::from_millis(10);
/// A keeper waits this many times as long while its last bulletin is within a quarter of the horizon.
const LEISURE: u32 = 4;
/// The most bytes of bulletins in a frame, so that it fits the smallest MTU.
const FRAME_BYTES: usize = 1100;
/// The most frames in one answer.
const ANSWER_FRAMES: usize = 4;

/// What a neighbour can make this node do.
struct Rations {
    checks: Budget,
    answers: Budget,
}

/// What decides whose bulletins lead a node.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Outlook {
    /// How many committees' terms are near or past. The first always is.
    near: usize,
    /// How many have begun, by the blocks that the members hold.
    begun: usize,
    has_host: bool,
}

#[derive(Default)]
pub(crate) struct Bulletins {
    /// The newest bulletin of each keeper.
    newest: BTreeMap<PublicKey, Bulletin>,
    /// By what the bulletins were last counted, unless they have changed since.
    counted_with: Option<Outlook>,
    /// A neighbour wants bulletins, so this node fetches them even if it has no use for them itself.
    is_asked: bool,
    is_unsaved: bool,
    save_at: Time,
    signed_at: Option<Time>,
    ask_at: Time,
    requests_sent: usize,
    /// Answers begin after this keeper, so that those which do not fit one get their turn.
    answered_up_to: PublicKey,
    rations: Slots<Rations>,
}

impl Bulletins {
    /// Starts from what [`Self::poll_save`] gave. Whatever is damaged is left out.
    pub fn recover<B: Backend>(saved: &[u8], roster: &Roster) -> Bulletins {
        let Ok(Frame::Bulletins(saved)) = Frame::parse(saved) else { return Bulletins::default() };
        let signed = saved.into_iter().filter(|saved| saved.is_signed::<B>(&roster.network_id()));
        let newest = signed.map(|bulletin| (bulletin.keeper(), bulletin)).collect();
        Bulletins { newest, ..Bulletins::default() }
    }

    /// The bulletins, for the host to keep. Then a keeper's word outlives its disk, even if all nodes restart.
    pub fn poll_save(&mut self, now: Time) -> Option<Bytes> {
        if !self.is_unsaved || now < self.save_at {
            return None;
        }
        (self.is_unsaved, self.save_at) = (false, now + SAVE_EVERY);
        Some(Frame::Bulletins(self.newest.values().cloned().collect()).to_vec().into())
    }

    pub fn join(&mut self, slot: Slot) {
        let (checks, answers) = (Budget::per_second(128, 256), Budget::per_second(12, 4));
        self.rations.insert(slot, Rations { checks, answers });
    }

    pub fn handle_roster(&mut self, roster: &Roster) {
        self.newest.retain(|keeper, _| roster.keepers().contains(keeper));
        self.counted_with = None;
    }

    /// Takes in a neighbour's bulletins.
    pub fn handle_bulletins<B: Backend>(
        &mut self,
        now: Time,
        slot: Slot,
        bulletins: Vec<Bulletin>,
        roster: &Roster,
    ) -> Result<(), Forged> {
        for bulletin in bulletins {
            let keeper = bulletin.keeper();
            // The sender may hold another roster.
            let is_news =
                roster.keepers().contains(&keeper) && bulletin.number() > self.number(&keeper);
            if is_news && self.rations.get_mut(slot).is_some_and(|link| link.checks.take(now)) {
                if !bulletin.is_signed::<B>(&roster.network_id()) {
                    return Err(Forged);
                }
                self.keep(bulletin);
            }
        }
        Ok(())
    }

    /// Sends a neighbour the bulletins that it lacks. One that has other keepers may lack any.
    pub fn handle_request(
        &mut self,
        now: Time,
        from: Sender,
        request: &BulletinRequest,
        roster: &Roster,
        links: &mut Links<'_>,
    ) {
        if !self.rations.get_mut(from.slot).is_some_and(|link| link.answers.take(now)) {
            return;
        }
        let keepers = roster.keepers();
        let has_same_keepers = request.keepers == keepers.digest();
        self.is_asked |= has_same_keepers;
        let known = if has_same_keepers { &request.numbers[..] } else { &[] };
        let newer = keepers.keys().iter().enumerate().filter_map(|(seat, keeper)| {
            let known = known.get(seat).copied().unwrap_or(0);
            self.newest.get(keeper).filter(|bulletin| bulletin.number() > known)
        });
        let mut newer: Vec<_> = newer.collect();
        let passed = newer.partition_point(|bulletin| bulletin.keeper() <= self.answered_up_to);
        newer.rotate_left(passed);

        let mut newer = newer.into_iter().peekable();
        for _ in 0..ANSWER_FRAMES {
            let mut len = 0;
            let mut fits = |bulletin: &&Bulletin| {
                len += bulletin.encoded_len();
                len <= FRAME_BYTES
            };
            let frame: Vec<_> = std::iter::from_fn(|| newer.next_if(&mut fits).cloned()).collect();
            let Some(last) = frame.last() else { break };
            self.answered_up_to = last.keeper();
            links.send(from.id, &Frame::Bulletins(frame));
        }
    }

    /// Signs and asks, if it is time. Returns the heights that enough keepers name, if they may have changed.
    /// Enough members hold a block at or above `newest`.
    pub fn handle_upkeep<B: Backend>(
        &mut self,
        now: Time,
        config: &Config,
        (position, newest): (&Position, Height),
        links: &mut Links<'_>,
    ) -> Vec<Span> {
        let (roster, keepers) = (&config.roster, config.roster.keepers());
        let is_led = roster.positions() == Positions::Given || position.has_host();
        if !(is_led || self.is_asked) || roster.clock().is_some() {
            return Vec::new();
        }
        if let Some(bulletin) = self.sign::<B>(now, config, position) {
            let frame = Frame::Bulletins(vec![bulletin]);
            links.send_to_all(&frame);
        }
        if now >= self.ask_at {
            self.ask(now, roster, links);
        }
        let up_to = |height: Height| {
            keepers.committees().partition_point(|it| *it.heights.start() <= height.0)
        };
        let (near, begun) = (up_to(position.near_terms()), up_to(newest));
        let outlook = Outlook { near, begun, has_host: position.has_host() };
        if self.counted_with.replace(outlook) == Some(outlook) {
            return Vec::new();
        }
        self.count(roster, outlook)
    }

    /// The heights that enough keepers name. A committee has a say once its term is near, or once the members, the
    /// keepers in office or over a third of all stake have reached it.
    fn count(&self, roster: &Roster, Outlook { near, begun, has_host }: Outlook) -> Vec<Span> {
        let committees = roster.keepers().committees();
        let in_office = committees[..near].last();
        let named = committees.iter().enumerate().filter_map(|(index, committee)| {
            // A sole keeper may lead a node whose host stands between it and the watermark.
            let is_sole = has_host && index < near && committee.keys.len() == 1;
            let named = spans::shared_by(self.named_in(committee), |keepers, weight| {
                is_sole && keepers == 1 || committee.is_enough(keepers, weight)
            });
            let first = Height(*committee.heights.start());
            let has_say = || {
                index < near.max(begun)
                    || in_office
                        .is_some_and(|in_office| self.has_committee_reached(in_office, first))
                    || self.has_a_third_reached(roster, first)
            };
            (!named.is_empty() && has_say()).then_some(named)
        });
        named.flatten().collect()
    }

    /// Whether a keeper names this height or a higher one.
    fn has_reached(&self, keeper: &PublicKey, height: Height) -> bool {
        let highest = self.newest.get(keeper).and_then(|bulletin| bulletin.spans().first());
        highest.is_some_and(|span| height <= *span.end())
    }

    fn has_committee_reached(&self, committee: &Committee, height: Height) -> bool {
        let has_reached = |keeper: &PublicKey| self.has_reached(keeper, height);
        let keepers = committee.keys.iter().filter(|keeper| has_reached(keeper)).count();
        (keepers, committee.keys.len()) == (1, 1)
            || committee.is_enough(keepers, committee.weights.weight(has_reached))
    }

    fn has_a_third_reached(&self, roster: &Roster, height: Height) -> bool {
        let members = roster.ids().map(|id| roster.member(id));
        let stakes: WitnessSet = members.map(|member| (member.key, member.stake)).collect();
        stakes.is_over_a_third(|member| self.has_reached(member, height))
    }

    /// The spans of a committee's heights that each of its keepers names, with that keeper's weight.
    fn named_in(&self, committee: &Committee) -> impl Iterator<Item = (Span, u64)> {
        let (first, last) = (Height(*committee.heights.start()), Height(*committee.heights.end()));
        let bulletins = committee.keys.iter().filter_map(|keeper| self.newest.get(keeper));
        bulletins.flat_map(move |bulletin| {
            let weight = committee.weights.weight_of(&bulletin.keeper());
            let spans = bulletin.spans().iter();
            let within = spans.map(move |span| first.max(*span.start())..=last.min(*span.end()));
            within.filter(|span| !span.is_empty()).map(move |span| (span, weight))
        })
    }

    /// Signs a bulletin, if this node is a keeper and has news. A keeper that has restarted gets its
    /// last bulletin from its neighbours, and then goes on from that number.
    fn sign<B: Backend>(
        &mut self,
        now: Time,
        config: &Config,
        position: &Position,
    ) -> Option<Bulletin> {
        let (me, roster) = (config.identity.key(), &config.roster);
        let highest = position.named().highest().filter(|_| roster.keepers().contains(&me))?;
        let last = self.newest.get(&me).map_or(&[][..], Bulletin::spans);
        let is_near = |span: &Span| highest < span.end().plus(roster.reach() / 4);
        let pause = REPEAT_EVERY.max(SIGNING_SHARE * roster.keepers().keys().len() as u32);
        let pause = if last.first().is_some_and(is_near) { pause * LEISURE } else { pause };
        if self.signed_at.is_some_and(|at| now - at < pause) {
            return None;
        }
        let spans = Some(Bulletin::fitting(position.named().highest_first()));
        let (spans, number) =
            (spans.filter(|spans| spans != last)?, self.number(&me).checked_add(1)?);
        let bulletin = Bulletin::sign::<B>(&config.identity, &roster.network_id(), number, spans);
        self.keep(bulletin.clone());
        self.signed_at = Some(now);
        Some(bulletin)
    }

    fn ask(&mut self, now: Time, roster: &Roster, links: &mut Links<'_>) {
        let turn = self.requests_sent.checked_rem(links.neighbours.sources().count());
        let Some((_, neighbour)) = turn.and_then(|turn| links.neighbours.sources().nth(turn))
        else {
            return;
        };
        let keepers = roster.keepers();
        let numbers = keepers.keys().iter().map(|keeper| self.number(keeper));
        let request = BulletinRequest::fitting(keepers.digest(), numbers, FRAME_BYTES);
        links.send(neighbour.id, &Frame::BulletinRequest(request));
        (self.ask_at, self.requests_sent) =
            (now + REPEAT_EVERY, self.requests_sent.wrapping_add(1));
    }

    fn keep(&mut self, bulletin: Bulletin) {
        self.newest.insert(bulletin.keeper(), bulletin);
        (self.counted_with, self.is_unsaved) = (None, true);
    }

    fn number(&self, keeper: &PublicKey) -> u32 {
        self.newest.get(keeper).map_or(0, Bulletin::number)
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::sync::Arc;

    use rhizome_link::PeerId;
    use rhizome_multicast::multicast::Multicast;
    use rhizome_overlay::{Keepers, Member, Schedule};

    use super::*;
    use crate::fixtures::{ME, at, config, identity, multicast, peer, sent};
    use crate::table::Table;
    use crate::{Recovered, Ristretto};

    /// A keeper with one neighbour.
    struct Node {
        bulletins: Bulletins,
        config: Config,
        table: Table,
        multicast: Multicast<Ristretto>,
    }

    impl Node {
        fn among(producers: u32) -> Node {
            let member = |id| {
                let address = SocketAddr::from(([127, 0, 0, 1], 1 + id as u16));
                Member::producer(&identity(PeerId(id)), address, 1280).unwrap()
            };
            let members = (0..producers).map(member).collect();
            let roster = Arc::new(Roster::new("test", 1280, 1, Schedule::Any, members).unwrap());
            let config = Config { roster, ..config(ME) };
            let table = Table::new(at(0), &Recovered::default(), &config);
            let mut bulletins = Bulletins::default();
            bulletins.join(0);
            Node {
                bulletins,
                config,
                table,
                multicast: multicast(crate::fixtures::config(ME), &[10]),
            }
        }

        fn signed(&self, keeper: u32, number: u32, spans: &[(u64, u64)]) -> Bulletin {
            let spans = spans.iter().map(|&(first, last)| Height(first)..=Height(last));
            let network = self.config.roster.network_id();
            Bulletin::sign::<Ristretto>(&identity(PeerId(keeper)), &network, number, spans)
        }

        fn hear(&mut self, bulletin: Bulletin) -> bool {
            let roster = &self.config.roster;
            self.bulletins.handle_bulletins::<Ristretto>(at(0), 0, vec![bulletin], roster).is_ok()
        }

        fn upkeep(&mut self, ms: u64) -> Vec<Span> {
            let Node { bulletins, config, table, multicast } = self;
            bulletins.handle_upkeep::<Ristretto>(
                at(ms),
                config,
                (table.position(), Height::ZERO),
                &mut multicast.links(),
            )
        }

        fn answer(&mut self, ms: u64, request: &BulletinRequest) -> Vec<Bulletin> {
            let (from, roster) = (Sender { slot: 0, id: peer(0) }, &self.config.roster);
            self.bulletins.handle_request(
                at(ms),
                from,
                request,
                roster,
                &mut self.multicast.links(),
            );
            self.sent()
        }

        fn sent(&mut self) -> Vec<Bulletin> {
            let frames = sent(&mut self.multicast).into_iter();
            let bulletins = frames.flat_map(|sent| match Frame::parse(&sent).unwrap() {
                Frame::Bulletins(bulletins) => bulletins,
                _ => Vec::new(),
            });
            bulletins.collect()
        }
    }

    #[test]
    fn over_a_third_of_the_keepers_and_at_least_two_must_name_a_height() {
        for (producers, enough) in [(2, 2), (3, 2), (4, 2), (6, 3), (7, 3), (30, 11)] {
            let mut node = Node::among(producers);
            // Neither a second bulletin nor a stranger's is a further vote.
            for keeper in (0..enough - 1).chain([200]) {
                assert!((1..=2).all(|number| node.hear(node.signed(keeper, number, &[(5, 900)]))));
            }
            assert_eq!(node.upkeep(0), []);
            assert!(node.hear(node.signed(enough - 1, 1, &[(1, 7)])));
            assert_eq!(node.upkeep(0), [Height(5)..=Height(7)]);
        }
    }

    #[test]
    fn a_sole_keeper_leads_a_node_once_that_has_a_host() {
        let mut node = Node::among(1);
        let roster = Roster::clone(&node.config.roster).with_positions(Positions::Given);
        node.config.roster = Arc::new(roster);
        assert!(node.hear(node.signed(0, 1, &[(1, 7)])));
        assert_eq!(node.upkeep(0), []);
        node.table.set_position(Height::ZERO);
        assert_eq!(node.upkeep(50), [Height(1)..=Height(7)]);
    }

    #[test]
    fn a_bulletin_of_another_network_is_forged_and_an_old_one_replaces_nothing() {
        let (mut node, keeper) = (Node::among(4), identity(PeerId(2)));
        assert!(!node.hear(Bulletin::sign::<Ristretto>(&keeper, &[0; 32], 1, [])));
        assert!([9, 8].into_iter().all(|number| node.hear(node.signed(2, number, &[]))));
        assert_eq!(node.bulletins.number(&keeper.key()), 9);
    }

    #[test]
    fn saved_bulletins_come_back_but_for_those_that_are_damaged() {
        let mut node = Node::among(4);
        assert!((2..4).all(|keeper| node.hear(node.signed(keeper, 1, &[(1, 7)]))));
        let mut saved = node.bulletins.poll_save(at(0)).unwrap().to_vec();
        assert_eq!(node.bulletins.poll_save(at(5000)), None);
        let recover =
            |saved: &[u8]| Bulletins::recover::<Ristretto>(saved, &node.config.roster).newest;
        assert_eq!(recover(&saved), node.bulletins.newest);
        *saved.last_mut().unwrap() ^= 1;
        assert_eq!(recover(&saved).len(), 1);
    }

    #[test]
    fn spans_that_overlap_are_malformed() {
        let node = Node::among(2);
        let is_read = [4, 5].map(|last| {
            let frame = Frame::Bulletins(vec![node.signed(0, 1, &[(5, 9), (1, last)])]);
            Frame::parse(&frame.to_vec()).is_ok()
        });
        assert_eq!(is_read, [true, false]);
    }

    #[test]
    fn a_neighbour_gets_only_so_many_checks_and_answers() {
        let mut node = Node::among(4);
        assert!((1..=400).all(|number| node.hear(node.signed(2, number, &[]))));
        assert_eq!(node.bulletins.number(&identity(PeerId(2)).key()), 256);
        let request = BulletinRequest { keepers: [0; 8], numbers: Vec::new() };
        assert_eq!((0..1000).flat_map(|ms| node.answer(ms, &request)).count(), 15);
    }

    #[test]
    fn the_largest_bulletins_take_turns_and_none_is_sent_to_a_neighbour_that_has_it() {
        let mut node = Node::among(24);
        let scattered: Vec<_> = (1..=200).rev().map(|at| (at << 56, at << 56)).collect();
        assert!((0..24).all(|keeper| node.hear(node.signed(keeper, 1, &scattered))));
        let keepers = node.config.roster.keepers().digest();
        let request = BulletinRequest { keepers, numbers: vec![0; 24] };
        let sent: BTreeMap<_, _> = (0..3)
            .flat_map(|second| node.answer(second * 1000, &request))
            .map(|bulletin| (bulletin.keeper(), bulletin))
            .collect();
        assert_eq!(sent.len(), 24);
        assert_eq!(node.answer(4000, &BulletinRequest { keepers, numbers: vec![1; 24] }), []);
    }

    #[test]
    fn a_request_fits_a_frame_whatever_numbers_the_keepers_use() {
        let request =
            |number| BulletinRequest::fitting([0; 8], [number; Keepers::MAX], FRAME_BYTES);
        assert_eq!(request((1 << 28) - 1).numbers.len(), Keepers::MAX);
        assert!(Frame::BulletinRequest(request(u32::MAX)).to_vec().len() <= 1 + FRAME_BYTES);
    }

    #[test]
    fn a_keeper_signs_only_news_of_its_host_and_goes_on_from_its_number_of_before_a_restart() {
        let mut node = Node::among(4);
        node.table.enter(vec![Height(1)..=Height(500)]);
        node.table.set_position_from(Height(1), Height(7));
        node.upkeep(0);
        node.upkeep(1000);
        assert_eq!(node.sent(), [node.signed(ME.0, 1, &[(1, 7)])]);
        assert!(node.hear(node.signed(ME.0, 900, &[(1, 3)])));
        node.upkeep(2000);
        assert_eq!(node.sent(), [node.signed(ME.0, 901, &[(1, 7)])]);
    }
}
