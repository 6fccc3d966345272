//! The actors of a run, and where each sits.

use std::time::Duration;

use rhizome_link::Time;

use super::LabBackend;
use super::engine::{Actor, Engine, Post};
use super::host::Host;
use super::port::{Buffers, Burst};
use super::router::{self, Router};
use super::shared_machine::SharedMachine;
use super::world::World;

#[expect(clippy::large_enum_variant, reason = "nearly all stations are hosts")]
pub(super) enum Station<'a, B: LabBackend> {
    Host(Host<'a, B>),
    Shared(SharedMachine<'a, B>),
    Router(Router<'a>),
}

impl<'a, B: LabBackend> Station<'a, B> {
    pub fn hosts(&mut self) -> &mut [Host<'a, B>] {
        match self {
            Self::Host(host) => std::slice::from_mut(host),
            Self::Shared(machine) => &mut machine.hosts,
            Self::Router(_) => &mut [],
        }
    }

    pub fn router(&mut self) -> Option<&mut Router<'a>> {
        if let Self::Router(router) = self { Some(router) } else { None }
    }
}

impl<B: LabBackend> Actor for Station<'_, B> {
    type Message = Burst;
    type Scratch = Buffers;

    fn accept(&mut self, burst: Burst) {
        match self {
            Self::Host(host) => host.accept(burst),
            Self::Shared(machine) => machine.accept(burst),
            Self::Router(router) => router.accept(burst),
        }
    }

    fn due(&self) -> Time {
        match self {
            Self::Host(host) => host.due(),
            Self::Shared(machine) => machine.due(),
            Self::Router(router) => router.due(),
        }
    }

    fn run(&mut self, end: Time, buffers: &mut Buffers, post: &mut Post<Burst>) {
        match self {
            Self::Host(host) => host.run(end, buffers, post),
            Self::Shared(machine) => machine.run(end, buffers, post),
            Self::Router(router) => router.run(end, buffers, post),
        }
    }
}

/// An engine with all of a world's stations. A burst's address is a node's number, and the routers come after the nodes.
pub(super) fn engine<'a, B: LabBackend>(
    world: &'a World<'a, B>,
    threads: usize,
) -> Engine<Station<'a, B>> {
    let plan = world.plan;
    let (nodes, cities) = (plan.nodes.len(), plan.map.cities().len());
    let delays = router::least_delays(plan, &world.network);
    // A place is a city or a bottleneck, or the several cities of one machine's nodes.
    let mut sites = Vec::from_iter((0..delays.len()).map(|site| vec![site]));
    let (mut stations, mut places) = (Vec::new(), Vec::new());
    let mut actors = vec![None; nodes + plan.bottlenecks.len()];

    for machine in &plan.machines {
        let mut its_cities = Vec::from_iter(machine.nodes.iter().map(|&node| plan.node(node).city));
        its_cities.dedup();
        let place = sites.iter().position(|known| *known == its_cities).unwrap_or_else(|| {
            sites.push(its_cities);
            sites.len() - 1
        });
        machine.nodes.iter().for_each(|&node| actors[node as usize] = Some(stations.len()));
        let hosts = machine.nodes.iter().map(|&node| Host::new(world, node)).collect();
        stations.push(Station::Shared(SharedMachine::new(machine, hosts, plan.seed)));
        places.push(place);
    }
    for (actor, address) in actors.iter_mut().zip(0..).filter(|(actor, _)| actor.is_none()) {
        let (station, place) = match (address as usize).checked_sub(nodes) {
            None => (Station::Host(Host::new(world, address)), plan.node(address).city),
            Some(line) => (Station::Router(Router::new(plan, &world.network, line)), cities + line),
        };
        *actor = Some(stations.len());
        stations.push(station);
        places.push(place);
    }

    let delay = |from: usize, to: usize| {
        let from = sites[from].iter().map(|&from| &delays[from]);
        let all = from.flat_map(|delays| sites[to].iter().map(|&to| delays[to]));
        Duration::from_nanos(all.fold(u64::MAX, u64::min))
    };
    Engine::new(stations, &places, delay, threads).with_addresses(actors.into_iter().flatten())
}
