//! Faults of real hosts: a line that dies, a card that loses segmented sends, and two processes with one key.

use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::{Class, Contact, Endpoint, Event, Lines, Offload, Route, Time};

use crate::net::{PAYLOAD, config, contact, id, ms};

/// A process on a host that routes by source address. The kernel prefers the first address.
struct Process {
    node: usize,
    endpoint: Endpoint,
    addresses: Vec<SocketAddr>,
    /// Its card loses segmented sends of more datagrams than this.
    longest_run: usize,
    echoes: usize,
}

/// Datagrams take 10 ms.
struct Hosts {
    now: Time,
    processes: Vec<Process>,
    roster: Vec<Contact>,
    dead: Vec<SocketAddr>,
    loss: f64,
    /// The source and the destination of each datagram on its way.
    in_flight: Vec<(SocketAddr, SocketAddr, Vec<u8>)>,
    rng: StdRng,
}

fn at(text: &str) -> SocketAddr {
    text.parse().expect("an address")
}

impl Hosts {
    fn new(listed: &[&[SocketAddr]]) -> Hosts {
        let (now, rng) = (Time::ZERO, StdRng::seed_from_u64(1));
        let (processes, roster, dead, in_flight) = Default::default();
        let mut hosts = Hosts { now, processes, roster, dead, loss: 0.0, in_flight, rng };
        for (node, addresses) in listed.iter().enumerate() {
            hosts
                .roster
                .push(Contact { addresses: addresses.iter().copied().collect(), ..contact(node) });
            hosts.start(node, addresses);
        }
        hosts
    }

    fn pair() -> Hosts {
        Hosts::new(&[&[at("192.0.2.1:1")], &[at("192.0.2.2:1")]])
    }

    fn start(&mut self, node: usize, addresses: &[SocketAddr]) {
        let mut endpoint = Endpoint::new(self.now, config(node, self.rng.random()));
        endpoint.set_lines(Lines(addresses.iter().copied().collect()));
        endpoint.enable_offload();
        endpoint.watch_for_twins(&[node as u8; 32], self.rng.random());
        let addresses = addresses.to_vec();
        self.processes.push(Process {
            node,
            endpoint,
            addresses,
            longest_run: usize::MAX,
            echoes: 0,
        });
    }

    fn dial(&mut self, process: usize, node: usize) {
        self.processes[process].endpoint.dial(self.now, &self.roster[node], 0);
    }

    fn way(&self, process: usize, node: usize) -> Option<(Route, Offload)> {
        self.processes[process].endpoint.way(id(node))
    }

    fn offload(&self) -> (Option<Offload>, usize) {
        (self.way(0, 1).map(|way| way.1), self.processes[0].endpoint.links_with_broken_offload())
    }

    fn sightings(&self) -> Vec<u64> {
        self.processes.iter().map(|process| process.endpoint.counters().twin_sightings).collect()
    }

    /// The first process sends the second a run of bulk packets, the way that its link says.
    fn send_run(&mut self) {
        let ((route, offload), sender) = (self.way(0, 1).expect("a link"), &mut self.processes[0]);
        for _ in 0..32 {
            let mut out = Vec::new();
            sender.endpoint.seal(self.now, id(1), Class::Bulk, &PAYLOAD, &mut out);
            if !(sender.longest_run < 32 && offload == Offload::Allowed) {
                self.in_flight.push((sender.addresses[0], route.remote, out));
            }
        }
    }

    fn run(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 10 {
            self.now += ms(10);
            self.deliver();
            self.collect();
        }
    }

    fn deliver(&mut self) {
        for (from, to, mut datagram) in std::mem::take(&mut self.in_flight) {
            let is_lost = self.dead.contains(&from)
                || self.dead.contains(&to)
                || self.rng.random_bool(self.loss);
            let receiver =
                self.processes.iter_mut().find(|process| process.addresses.contains(&to));
            if let Some(receiver) = receiver.filter(|_| !is_lost) {
                let admit =
                    |key: &_| self.roster.iter().find(|peer| peer.link_key == *key).copied();
                let route = Route { remote: from, local: Some(to.ip()) };
                receiver.endpoint.handle_datagram(self.now, route, &mut datagram, admit);
            }
        }
    }

    fn collect(&mut self) {
        for Process { endpoint, addresses, longest_run, echoes, .. } in &mut self.processes {
            endpoint.handle_timeout(self.now);
            while let Some(event) = endpoint.poll_event() {
                *echoes += usize::from(matches!(event, Event::Echo { .. }));
            }
            let mut out = Vec::new();
            while let Some(sending) = endpoint.poll_sending(self.now, &mut out) {
                let own = addresses.iter().find(|own| Some(own.ip()) == sending.route.local);
                let (from, to) = (*own.unwrap_or(&addresses[0]), sending.route.remote);
                if out.len().div_ceil(sending.segment_size) <= *longest_run {
                    self.in_flight.extend(
                        out.chunks(sending.segment_size).map(|one| (from, to, one.to_vec())),
                    );
                }
                out.clear();
            }
        }
    }
}

/// Node 1 has two lines, in each IP version.
fn two_lines() -> [(Hosts, [SocketAddr; 2]); 2] {
    [
        ["192.0.2.1:1", "192.0.2.2:1", "198.51.100.2:1"],
        ["[2001:db8::1]:1", "[2001:db8:1::2]:1", "[2001:db8:2::2]:1"],
    ]
    .map(|addresses| {
        let [single, first, second] = addresses.map(at);
        (Hosts::new(&[&[single], &[first, second]]), [first, second])
    })
}

#[test]
fn a_link_outlives_the_first_of_two_lines_whoever_dialled() {
    for dialler in [0, 1] {
        for (mut hosts, [first, second]) in two_lines() {
            hosts.dial(dialler, 1 - dialler);
            hosts.run(ms(2000));
            assert_eq!(hosts.way(0, 1).unwrap().0.remote, first);
            hosts.dead.push(first);
            hosts.run(ms(5000));
            assert_eq!(hosts.way(0, 1).unwrap().0.remote, second);
            assert_eq!(hosts.way(1, 0).unwrap().0.local, Some(second.ip()));
        }
    }
}

#[test]
fn probes_and_dials_work_both_ways_while_the_first_of_two_lines_is_dead() {
    for caller in [0, 1] {
        for (mut hosts, [first, _]) in two_lines() {
            hosts.dead.push(first);
            hosts.processes[caller].endpoint.probe(hosts.now, &hosts.roster[1 - caller], 1);
            hosts.dial(caller, 1 - caller);
            hosts.run(ms(100));
            assert_eq!(hosts.processes[caller].echoes, 1);
            assert!(hosts.way(0, 1).is_some() && hosts.way(1, 0).is_some());
        }
    }
}

#[test]
fn a_reply_leaves_from_the_address_that_its_request_came_to() {
    for (mut hosts, lines) in two_lines() {
        hosts.processes[0].endpoint.probe(hosts.now, &hosts.roster[1], 1);
        hosts.run(ms(20));
        assert_eq!(Vec::from_iter(hosts.in_flight.iter().map(|echo| echo.0)), lines);
    }
}

#[test]
fn offload_is_used_only_once_tested_and_comes_back_with_the_card() {
    let mut hosts = Hosts::pair();
    hosts.processes[0].longest_run = 1;
    hosts.dial(0, 1);
    for _ in 0..100 {
        hosts.run(ms(10));
        assert_ne!(hosts.offload().0, Some(Offload::Allowed));
    }
    assert_eq!(hosts.offload(), (Some(Offload::Avoided), 1));
    assert_eq!(hosts.way(1, 0).unwrap().1, Offload::Allowed, "the other card is sound");
    hosts.processes[0].longest_run = usize::MAX;
    hosts.run(ms(31_000));
    assert_eq!(hosts.offload(), (Some(Offload::Allowed), 0));
}

#[test]
fn offload_that_breaks_under_load_is_given_up_after_the_first_lost_run() {
    let mut hosts = Hosts::pair();
    hosts.dial(0, 1);
    hosts.run(ms(3000));
    assert_eq!(hosts.offload(), (Some(Offload::Allowed), 0));
    hosts.processes[0].longest_run = 1;
    hosts.send_run();
    hosts.run(ms(300));
    assert_eq!(hosts.offload().0, Some(Offload::Avoided));
    hosts.run(ms(2000));
    assert_eq!(hosts.offload(), (Some(Offload::Avoided), 1));
}

/// Open: see `journal/bugs/b174-slow-disks-and-long-runs.md`.
#[test]
#[should_panic(expected = "long runs are still sent")]
fn offload_that_loses_only_long_runs_is_given_up() {
    let mut hosts = Hosts::pair();
    hosts.processes[0].longest_run = 4;
    hosts.dial(0, 1);
    hosts.run(ms(3000));
    for _ in 0..10 {
        hosts.send_run();
        hosts.run(ms(1000));
    }
    assert_eq!(hosts.offload(), (Some(Offload::Avoided), 1), "long runs are still sent");
}

#[test]
fn random_loss_is_not_blamed_on_offload() {
    let (mut hosts, mut with_offload) = (Hosts::pair(), 0);
    hosts.loss = 0.3;
    hosts.dial(0, 1);
    hosts.run(ms(2000));
    for _ in 0..1000 {
        hosts.send_run();
        hosts.run(ms(100));
        assert_eq!(hosts.offload().1, 0);
        with_offload += usize::from(hosts.offload().0 == Some(Offload::Allowed));
    }
    assert!(with_offload > 950, "{with_offload} of 1000 runs");
}

#[test]
fn two_processes_with_one_key_both_learn_of_it_and_calm_down_when_one_ends() {
    let mut hosts = Hosts::pair();
    hosts.loss = 0.3;
    hosts.start(1, &[at("192.0.2.3:1")]);
    let take_turns = |hosts: &mut Hosts| {
        for turn in 0..8 {
            hosts.dial(1 + turn % (hosts.processes.len() - 1), 0);
            hosts.run(ms(2000));
        }
    };
    take_turns(&mut hosts);
    assert_eq!(
        Vec::from_iter(hosts.sightings().iter().map(|&count| count > 0)),
        [false, true, true]
    );

    hosts.processes.pop();
    take_turns(&mut hosts);
    hosts.run(ms(30_000));
    let before = hosts.sightings();
    hosts.processes[1].endpoint.close(hosts.now, id(0));
    take_turns(&mut hosts);
    assert_eq!(hosts.sightings(), before);
}

#[test]
fn restarts_and_changes_of_address_are_not_taken_for_a_twin() {
    let (mut hosts, places) = (Hosts::pair(), ["192.0.2.2:1", "192.0.2.3:1"].map(at));
    for round in 0..20 {
        if round % 3 == 0 {
            hosts.processes[1].addresses = vec![places[round % 2]];
        } else {
            let node = hosts.processes.remove(1).node;
            hosts.start(node, &[places[round % 2]]);
        }
        hosts.dial(1, 0);
        hosts.run(ms(1500));
        assert_eq!(hosts.way(0, 1).unwrap().0.remote, places[round % 2]);
        assert_eq!(hosts.sightings(), [0, 0]);
    }
}
