//! Members' reports, and the addresses that they bring.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

use rhizome_lab::sim::Hollow;
use rhizome_mesh::wire::{AgedReport, Frame, Lane, ReportList};
use rhizome_mesh::{
    Height, MemberAddress, MemberReport, NetworkView, Outgoing, PeerId, PublicKey, ReportView, Time,
};

use crate::net::{Meddler, Net, TURNS, address, identity, members, pin, roster};

const COUNT: usize = 20;

pub fn started(count: usize, loss: f64) -> Net {
    let mut net = Net::new(count, roster(members(count, 1), TURNS));
    net.loss = loss;
    net.start_all();
    net
}

fn view(net: &Net, at: usize) -> NetworkView {
    net.nodes[at].mesh.as_ref().expect("a running node").reports(net.now).view()
}

fn report(net: &Net, at: usize, of: usize) -> Option<ReportView> {
    let key = identity(of).key();
    view(net, at).members.into_iter().find(|member| member.key == key)?.report
}

/// Whether `holds` comes true at each of these nodes within so many seconds.
fn spreads(
    net: &mut Net,
    seconds: u64,
    nodes: impl Iterator<Item = usize> + Clone,
    holds: impl Fn(&Net, usize) -> bool,
) -> bool {
    (0..seconds * 4).any(|_| {
        net.run(250);
        nodes.clone().all(|node| holds(net, node))
    })
}

pub fn whereabouts(net: &Net, at: usize, of: usize) -> Vec<SocketAddr> {
    let mesh = net.nodes[at].mesh.as_ref().expect("a running node");
    mesh.overlay().addresses(PeerId(of as u32)).iter().collect()
}

/// The same port on another host.
pub fn elsewhere(node: usize, host: u8) -> SocketAddr {
    ([127, 9, 9, host], address(node).port()).into()
}

pub fn restart_at(
    net: &mut Net,
    node: usize,
    listens: Option<SocketAddr>,
    says: Option<SocketAddr>,
) {
    net.stop(node);
    (net.nodes[node].moved_to, net.nodes[node].config.advertise) = (listens, says.map(Into::into));
    net.start(node);
}

#[test]
fn shares_are_of_the_stake_and_a_member_that_stops_keeps_its_last_word_as_silent() {
    let mut entries = members(8, 1);
    (entries[6].stake, entries[7].stake) = (3, 1 << 60);
    let mut net = Net::new(8, roster(entries, TURNS));
    (0..8).filter(|&node| node != 6).for_each(|node| net.start(node));
    net.run(10_000);
    let nearly_all = net.mesh(0).stake_that_reads(2);
    assert!(nearly_all > 0.999 && nearly_all < 1.0 && report(&net, 0, 6).is_none());

    net.start(6);
    assert!(spreads(&mut net, 5, 0..8, |net, node| view(net, node).formats[&2] == 1.0));
    assert_eq!(
        [1, 2, 31, 200].map(|format| net.mesh(3).stake_that_reads(format)),
        [1., 1., 0., 0.]
    );
    let protocols = Vec::from_iter(view(&net, 0).protocols.into_values());
    assert_eq!(protocols, [1.0]);

    net.stop(7);
    net.run(9000);
    assert_eq!(view(&net, 0).silent, 0.0);
    net.run(7000);
    let view = view(&net, 0);
    assert!(view.silent > 0.999 && view.silent < 1.0 && view.formats[&2] == 1.0, "{view:?}");
}

#[test]
fn a_member_with_an_empty_disk_outbids_its_last_life_again_and_again() {
    let mut net = started(COUNT, 0.3);
    net.run(30_000);
    for life in 1..=4 {
        net.wipe(5);
        net.nodes[5].config.roster = roster(members(COUNT, 1), TURNS).with_number(20 + life).into();
        net.start(5);
        let is_known = |net: &Net, node| {
            report(net, node, 5).is_some_and(|report| report.roster_number == 20 + life)
                && view(net, node).reported == 1.0
        };
        assert!(spreads(&mut net, 10, 0..COUNT, is_known), "life {life}");
    }
}

#[test]
fn a_new_roster_shows_at_once_with_its_newcomer_and_without_the_member_that_left() {
    let all = members(9, 1);
    let mut net = Net::new(9, roster(all[..8].to_vec(), TURNS));
    (0..8).for_each(|node| net.start(node));
    net.run(10_000);
    let next = roster([&all[..7], &all[8..]].concat(), TURNS).with_number(2);
    net.stop(7);
    net.reload(&next);
    net.start(8);
    let digest = next.digest()[..16].to_owned();
    let has_changed = |net: &Net, node| view(net, node).rosters.get(&digest) == Some(&1.0);
    assert!(spreads(&mut net, 4, (0..7).chain([8]), has_changed));
    assert!(report(&net, 0, 7).is_none() && report(&net, 0, 8).unwrap().roster_number == 2);
}

#[test]
fn a_moved_member_is_found_at_its_new_address_by_late_starters_too_and_at_the_old_when_it_returns()
{
    let mut net = started(COUNT, 0.3);
    let new = elsewhere(5, 1);
    restart_at(&mut net, 5, Some(new), Some(new));
    let is_at = |place| move |net: &Net, node| whereabouts(net, node, 5) == [place];
    assert!(spreads(&mut net, 10, 0..COUNT, is_at(new)));
    assert_eq!(report(&net, 9, 5).unwrap().proven, [new]);

    net.wipe(9);
    net.start(9);
    assert!(spreads(&mut net, 10, 9..10, is_at(new)));
    restart_at(&mut net, 5, None, None);
    assert!(spreads(&mut net, 10, 0..COUNT, is_at(address(5))));
}

#[test]
fn an_address_that_does_not_answer_is_never_used_and_draws_few_datagrams() {
    let mut net = started(COUNT, 0.0);
    // Each restart brings another victim, and a round of challenges if the ration allows.
    for host in 1..=6 {
        restart_at(&mut net, 5, None, Some(elsewhere(5, host)));
        let is_used =
            |net: &Net| (0..COUNT).any(|at| at != 5 && whereabouts(net, at, 5) != [address(5)]);
        assert!(!net.run_until(10_000, is_used));
    }
    let ReportView { advertised, proven, .. } = report(&net, 0, 5).unwrap();
    assert_eq!((advertised, proven), (vec![elsewhere(5, 6)], vec![]));
    let from_each = net.misdirected / (COUNT - 1);
    assert!((12..=30).contains(&from_each), "{from_each}");
}

#[test]
fn an_address_that_is_out_of_reach_does_not_use_up_the_challenges_of_the_others() {
    let (mut net, dead) = (started(8, 0.0), elsewhere(5, 9));
    for host in 1..=2 {
        let new = elsewhere(5, host);
        net.stop(5);
        net.nodes[5].moved_to = Some(new);
        net.nodes[5].config.advertise = Some(format!("{dead},{new}").parse().unwrap());
        net.start(5);
        assert!(spreads(&mut net, 5, 0..5, |net, node| whereabouts(net, node, 5) == [new]));
        net.run(60_000);
    }
}

#[test]
fn the_first_vote_to_a_member_that_has_moved_need_not_seek_it() {
    let mut net = started(COUNT, 0.0);
    let arrive_within = |net: &mut Net, ms| {
        let (now, to, topic) = (net.now, identity(5).key(), "votes".parse().unwrap());
        for node in (0..COUNT).filter(|&node| node != 5) {
            net.mesh(node).send_vote(now, Some(&to), &topic, b"yes").unwrap();
        }
        net.run(ms);
        std::iter::from_fn(|| net.mesh(5).poll_vote()).count()
    };
    assert_eq!(arrive_within(&mut net, 1000), COUNT - 1);
    restart_at(&mut net, 5, Some(elsewhere(5, 1)), Some(elsewhere(5, 1)));
    net.run(5000);
    assert_eq!(arrive_within(&mut net, 200), COUNT - 1);
}

#[test]
fn an_address_that_has_stopped_answering_is_given_up() {
    let mut net = started(8, 0.0);
    let new = elsewhere(5, 1);
    restart_at(&mut net, 5, Some(new), Some(new));
    assert!(spreads(&mut net, 5, 0..5, |net, node| whereabouts(net, node, 5) == [new]));
    restart_at(&mut net, 5, None, Some(new));
    assert!(spreads(&mut net, 15, 0..5, |net, node| whereabouts(net, node, 5) == [address(5)]));
}

/// Keeps every report that a node sends, and the other ends of one node's datagrams.
#[derive(Default)]
struct Tap {
    watched: usize,
    reports: Vec<MemberReport>,
    partners: Vec<usize>,
}

impl Meddler for Tap {
    fn rewrite(&mut self, _: usize, _: &PublicKey, outgoing: &mut Outgoing) -> bool {
        if let Ok(Frame::Reports(all)) = Frame::parse(&outgoing.frames) {
            self.reports.extend(all.iter().map(|aged| aged.report.fields()));
        }
        true
    }

    fn carry(&mut self, at: Time, ends: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        self.partners.extend((ends.0 == self.watched).then_some(ends.1));
        Some((at, bytes))
    }
}

#[test]
fn a_hidden_member_reports_but_neither_signs_its_address_nor_shows_it_by_a_challenge() {
    let (hidden, sentry, mover) = (7, 1, 5);
    let mut entries = members(8, 1);
    entries[hidden].address = MemberAddress::default();
    let mut net = Net::new(8, roster(entries, TURNS));
    net.nodes[hidden].config.pins = vec![pin(sentry)];
    net.nodes[hidden].config.advertise = Some(address(hidden).into());
    net.nodes[sentry].config.pins = vec![pin(hidden)];
    let tap = Rc::new(RefCell::new(Tap { watched: hidden, ..Tap::default() }));
    net.meddler = Some(tap.clone());
    net.start_all();
    restart_at(&mut net, mover, Some(elsewhere(mover, 1)), Some(elsewhere(mover, 1)));
    net.run(10_000);

    assert!((0..8).all(|node| view(&net, node).reported == 1.0));
    assert_eq!(report(&net, hidden, mover).unwrap().advertised, [elsewhere(mover, 1)]);
    let Tap { reports, partners, .. } = tap.take();
    let own = Vec::from_iter(reports.iter().filter(|report| report.key == identity(hidden).key()));
    assert!(!own.is_empty() && own.iter().all(|report| report.advertised.iter().count() == 0));
    assert!(!partners.is_empty() && partners.iter().all(|&to| to == sentry));
}

#[test]
fn a_follower_sees_the_view_and_has_no_part_in_it() {
    let (follower, absent) = (5, 4);
    let mut net = Net::new(6, roster(members(5, 1), TURNS));
    net.nodes[follower].config.pins = vec![pin(1)];
    net.nodes[1].config.pins = vec![pin(follower)];
    let tap = Rc::new(RefCell::new(Tap::default()));
    net.meddler = Some(tap.clone());
    [0, 1, 2, 3, follower].into_iter().for_each(|node| net.start(node));
    net.run(10_000);
    assert_eq!((view(&net, follower).reported, view(&net, follower).members.len()), (0.8, 5));
    assert!(tap.borrow().reports.iter().all(|report| report.key != identity(follower).key()));

    // Not even a report that a member has truly signed is taken from it.
    let (key, network) = (identity(absent).key(), net.nodes[0].config.roster.network_id());
    let fields = MemberReport { key, height: Height(9), ..tap.borrow().reports[0].clone() };
    let entries = vec![(std::array::from_fn(|at| key[at]), fields.serial)];
    let list = ReportList { lane: Lane::Moves, after: 0, through: 1, entries };
    let signed = fields.sign::<Hollow>(&identity(absent), &network).unwrap();
    let offer = |net: &mut Net, from| {
        net.inject(from, 1, &Frame::ReportList(list.clone()));
        net.run(300);
        net.inject(
            from,
            1,
            &Frame::Reports(vec![AgedReport { age_ms: 0, report: signed.clone() }]),
        );
        net.run(300);
        report(net, 1, absent).map(|report| report.height)
    };
    assert_eq!([offer(&mut net, follower), offer(&mut net, 2)], [None, Some(9)]);
}
