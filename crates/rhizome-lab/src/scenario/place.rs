//! Gives each node its city, caps and role, and finds the nodes that a selection names.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use rhizome_mesh::Standing;

use super::lines::buffer;
use super::timeline::seconds;
use super::{Group, HostileAmong, Scenario, ScenarioError, Told, invalid, within};
use crate::hostile::{Behaviour, Kind};
use crate::map::{Map, same_name};
use crate::network::Bottleneck;
use crate::plan::{Caps, Cores, Disputes, NodeId, NodePlan, Role};

/// The most nodes that have one node for their upstream.
const MOST_PINS: usize = 4;

/// The nodes and bottlenecks of a scenario, and the names that they go by.
pub(super) struct Placement<'a> {
    pub(super) nodes: Vec<NodePlan>,
    pub(super) bottlenecks: Vec<Bottleneck>,
    told: Vec<Told>,
    map: &'a Map,
    producers: usize,
    groups: BTreeMap<String, Vec<NodeId>>,
    /// Neither producers nor members of a group.
    ungrouped: BTreeSet<NodeId>,
}

impl<'a> Placement<'a> {
    pub(super) fn new(
        scenario: &Scenario,
        map: &'a Map,
        rng: &mut impl Rng,
    ) -> Result<Self, ScenarioError> {
        let caps = Caps { uplink_mbit: rate(scenario.mbit)?, downlink_mbit: scenario.mbit };
        let buffer = buffer(Some(scenario.queue_ms), scenario.policer_kb)?.expect("one is set");
        let sync_delay = seconds("sync_ms", scenario.sync_ms / 1e3)?;
        let node = |city| NodePlan {
            city,
            caps,
            later_caps: Vec::new(),
            told: None,
            buffer,
            uplink_traffic: Vec::new(),
            downlink_traffic: Vec::new(),
            cores: None,
            starved: Vec::new(),
            sync_delay,
            role: Role::Honest,
            standing: Standing::Public,
            stake: 1,
            upstreams: Vec::new(),
            first_contact: None,
            open_followers: None,
            disputes: Disputes::Ignore,
            is_told_position: false,
        };
        let mut placement = Self {
            nodes: spread(scenario.nodes, map, rng).into_iter().map(node).collect(),
            bottlenecks: Vec::new(),
            told: vec![scenario.told; scenario.nodes],
            map,
            producers: scenario.producers,
            groups: BTreeMap::new(),
            ungrouped: (scenario.producers as NodeId..scenario.nodes as NodeId).collect(),
        };
        for (node, city) in scenario.cities.iter().enumerate().take(scenario.nodes) {
            placement.nodes[node].city = placement.city(city)?;
        }
        placement.share_cores(scenario.cores, &placement.select("all")?)?;
        if let Some(city) = &scenario.producer_city {
            placement.nodes[0].city = placement.city(city)?;
        }
        if let Some(stakes) = scenario.stakes {
            // Stakes have their own draws, so a seed gives the same groups with and without them.
            let rng = &mut Xoshiro256PlusPlus::seed_from_u64(!scenario.seed);
            let stakes = stakes.deal(scenario.nodes, scenario.producers, rng);
            for (node, stake) in placement.nodes.iter_mut().zip(stakes) {
                node.stake = stake;
            }
        }
        let groups = scenario.groups.iter().map(|group| placement.add_group(group, rng));
        let groups: Vec<_> = groups.collect::<Result<_, _>>()?;
        let hostile = placement.hostile_seats(scenario.hostile_among, rng);
        let count = within(
            "the number of hostile nodes",
            placement.share(scenario.hostile)?,
            0..=hostile.len(),
        )?;
        let mix = mix();
        let kinds = if scenario.hostile_kinds.is_empty() { &mix } else { &scenario.hostile_kinds };
        for (&node, kind) in hostile[..count].iter().zip(kinds.iter().cycle()) {
            placement.nodes[node as usize].role = placement.hostile_role(node, kind, None)?;
        }
        for node in placement.select(&scenario.askers)? {
            placement.nodes[node as usize].disputes = Disputes::Fetch;
        }
        for node in placement.select(&scenario.position_told)? {
            placement.nodes[node as usize].is_told_position = true;
        }
        let mut groups: Vec<_> = scenario.groups.iter().zip(groups).collect();
        // Sentries are taken from the nodes that have no pins yet.
        groups.sort_by_key(|(group, _)| group.standing != Standing::Hidden);
        for (group, members) in groups {
            if scenario.open_followers == 0
                || group.standing != Standing::Follower
                || group.pins > 0
            {
                placement.add_pins(group, &members, rng)?;
            }
        }
        placement.open(within("open_followers", scenario.open_followers, 0..=4)?)?;
        if !placement.nodes.is_sorted_by_key(|node| node.standing == Standing::Follower) {
            return Err(invalid("followers are the last nodes, so their groups must come first"));
        }
        for (node, told) in placement.nodes.iter_mut().zip(&placement.told) {
            // An attacker knows its own line, so that a flood fills it.
            node.told = if node.role.is_hostile() { Some(node.caps) } else { told.of(node.caps)? };
        }
        for (index, shared) in scenario.bottlenecks.iter().enumerate() {
            if scenario.bottlenecks[..index].iter().any(|other| other.name == shared.name) {
                return Err(invalid(format!("two bottlenecks are called `{}`", shared.name)));
            }
            placement.bottlenecks.extend(shared.directions(&placement, buffer)?);
        }
        placement.bottlenecks.sort_by_key(|bottleneck| bottleneck.position);
        Ok(placement)
    }

    /// The nodes that a selection names, in roster order.
    pub(super) fn select(&self, selection: &str) -> Result<Vec<NodeId>, ScenarioError> {
        let mut chosen = BTreeSet::new();
        for word in selection.split_whitespace() {
            match word.strip_prefix('!') {
                Some(word) => chosen = &chosen - &self.named(word)?,
                None => chosen.extend(self.named(word)?),
            }
        }
        Ok(chosen.into_iter().collect())
    }

    /// The same, where a selection of nobody would leave a run untroubled that claims to be troubled.
    pub(super) fn select_some(&self, selection: &str) -> Result<Vec<NodeId>, ScenarioError> {
        let nodes = self.select(selection)?;
        if nodes.is_empty() {
            return Err(invalid(format!("nobody is in the selection `{selection}`")));
        }
        Ok(nodes)
    }

    fn named(&self, word: &str) -> Result<BTreeSet<NodeId>, ScenarioError> {
        let those = |test: &dyn Fn(usize, &NodePlan) -> bool| {
            self.nodes
                .iter()
                .enumerate()
                .filter(|(id, node)| test(*id, node))
                .map(|(id, _)| id as NodeId)
                .collect()
        };
        let unknown = || invalid(format!("`{word}` names no group, node or place"));
        Ok(match word.split_once(':') {
            None if word == "all" => those(&|_, _| true),
            None if word == "producers" => those(&|id, _| id < self.producers),
            None if word == "hostile" => those(&|_, node| node.role.is_hostile()),
            None if word == "sentries" => {
                let hidden = self.nodes.iter().filter(|node| node.standing == Standing::Hidden);
                hidden.flat_map(|node| &node.upstreams).copied().collect()
            }
            None => self.groups.get(word).ok_or_else(unknown)?.iter().copied().collect(),
            Some(("node", number)) => {
                let number = number
                    .parse::<usize>()
                    .ok()
                    .filter(|&number| number < self.nodes.len())
                    .ok_or_else(unknown)?;
                those(&|id, _| id == number)
            }
            Some(("city", name)) => {
                let city = self.city(name)?;
                those(&|_, node| node.city == city)
            }
            Some(("continent", name))
                if self.map.cities().iter().any(|city| same_name(&city.continent, name)) =>
            {
                those(&|_, node| same_name(&self.map.cities()[node.city].continent, name))
            }
            Some(_) => return Err(unknown()),
        })
    }

    /// The seats that an attacker would take, in order.
    fn hostile_seats(&self, among: HostileAmong, rng: &mut impl Rng) -> Vec<NodeId> {
        let node = |id: NodeId| &self.nodes[id as usize];
        let is_open = |id: &NodeId| match among {
            HostileAmong::Ungrouped => self.ungrouped.contains(id),
            HostileAmong::Cheapest => {
                node(*id).role == Role::Honest && node(*id).standing == Standing::Public
            }
        };
        let relays = self.producers as NodeId..self.nodes.len() as NodeId;
        let mut seats = Vec::from_iter(relays.filter(is_open));
        seats.shuffle(rng);
        if among == HostileAmong::Cheapest {
            seats.sort_by_key(|&id| node(id).stake);
        }
        seats
    }

    /// Returns its members.
    fn add_group(
        &mut self,
        group: &Group,
        rng: &mut impl Rng,
    ) -> Result<Vec<NodeId>, ScenarioError> {
        let mut members = match &group.among {
            Some(selection) => self.select_some(selection)?,
            None => self.ungrouped.iter().copied().collect(),
        };
        match group.standing {
            Standing::Follower => members.reverse(),
            Standing::Public | Standing::Hidden => members.shuffle(rng),
        }
        let share = group.fraction.map(|fraction| self.share(fraction)).transpose()?;
        let count = group.count.into_iter().chain(share).min().unwrap_or(members.len());
        let count = count.max(group.at_least);
        // With `count = 0` a run can go without a group, but not claim attackers that it lacks.
        if members.is_empty() || (count == 0 && group.hostile.is_some()) {
            return Err(invalid(format!("nobody is in group `{}`", group.name)));
        }
        members.truncate(within(
            &format!("the size of group `{}`", group.name),
            count,
            0..=members.len(),
        )?);

        let beside = group.beside.as_deref().map(|selection| self.select_some(selection));
        let target = beside.transpose()?.map(|nodes| nodes[0]);
        let city = group.city.as_deref().map(|name| self.city(name)).transpose()?;
        let city = city.or(target.map(|target| self.nodes[target as usize].city));
        for (member, dealt) in members.iter().zip(mix().iter().cycle()) {
            self.ungrouped.remove(member);
            let kind =
                group.hostile.as_deref().map(|name| if name == Role::MIXED { dealt } else { name });
            let hostile = kind.map(|kind| self.hostile_role(*member, kind, target)).transpose()?;
            let node = &mut self.nodes[*member as usize];
            node.city = city.unwrap_or(node.city);
            if group.standing != Standing::Public {
                node.standing = group.standing;
            }
            node.stake = group.stake.unwrap_or(node.stake);
            node.caps = changed_caps(node.caps, group.uplink_mbit, group.downlink_mbit)?;
            node.buffer = buffer(group.queue_ms, group.policer_kb)?.unwrap_or(node.buffer);
            self.told[*member as usize] = group.told.unwrap_or(self.told[*member as usize]);
            if let Some(sync_ms) = group.sync_ms {
                node.sync_delay = seconds("sync_ms", sync_ms / 1e3)?;
            }
            match (hostile, group.observer) {
                (Some(_), true) => {
                    return Err(invalid("a group cannot be both hostile and observing"));
                }
                (Some(role), false) => node.role = role,
                (None, true) => node.role = Role::Observer,
                (None, false) => {}
            }
        }
        self.share_cores(group.cores, &members)?;
        self.groups.entry(group.name.clone()).or_default().extend(&members);
        Ok(members)
    }

    /// Has each public member serve so many open followers, which all start from the first.
    fn open(&mut self, followers: usize) -> Result<(), ScenarioError> {
        if followers == 0 {
            return Ok(());
        }
        let first = self.nodes.iter().position(|node| node.standing == Standing::Public);
        let first = first.ok_or_else(|| invalid("`open_followers` needs a public member"))?;
        for node in &mut self.nodes {
            match node.standing {
                Standing::Public => node.open_followers = Some(followers),
                Standing::Follower if node.upstreams.is_empty() => {
                    node.first_contact = Some(first as NodeId);
                }
                Standing::Follower | Standing::Hidden => {}
            }
        }
        Ok(())
    }

    fn add_pins(
        &mut self,
        group: &Group,
        members: &[NodeId],
        rng: &mut impl Rng,
    ) -> Result<(), ScenarioError> {
        let least = usize::from(group.standing != Standing::Public);
        if within(&format!("`pins` of group `{}`", group.name), group.pins, least..=8)? == 0 {
            return Ok(());
        }
        let mut among =
            self.select(group.pins_among.as_deref().unwrap_or("all !hostile !producers"))?;
        among.retain(|&id| {
            group.pins_among.is_some() || self.nodes[id as usize].standing == Standing::Public
        });
        among.shuffle(rng);
        let mut pins = vec![0; self.nodes.len()];
        self.nodes.iter().flat_map(|node| &node.upstreams).for_each(|&id| pins[id as usize] += 1);
        let is_hidden = group.standing == Standing::Hidden;
        let most = if is_hidden { 1 } else { MOST_PINS };
        for member in members.iter().flat_map(|&id| std::iter::repeat_n(id as usize, group.pins)) {
            let (nodes, city) = (&self.nodes, self.nodes[member].city);
            let is_free = |&id: &usize| {
                let lists = |a: usize, b| nodes[a].upstreams.contains(&(b as NodeId));
                id != member && pins[id] < most && !lists(member, id) && !lists(id, member)
            };
            let free = among.iter().map(|&id| id as usize).filter(is_free);
            let upstream = free
                .min_by_key(|&id| (self.map.delay(city, nodes[id].city), pins[id]))
                .ok_or_else(|| invalid(format!("too few nodes have room for `{}`", group.name)))?;
            self.nodes[member].upstreams.push(upstream as NodeId);
            pins[upstream] += 1;
            if is_hidden {
                self.nodes[upstream].city = city;
            }
        }
        Ok(())
    }

    /// Cores that no node has been given yet, for so many nodes to share.
    pub(super) fn unused_cores(&self, count: f64, nodes: usize) -> Result<Cores, ScenarioError> {
        let taken = self.nodes.iter().flat_map(NodePlan::all_cores);
        let first = taken.map(|cores| cores.numbers().end).max().unwrap_or(0);
        Ok(Cores { first, count: within("cores", count, 0.01..=1e5)?, nodes })
    }

    /// Gives some nodes cores that no others have been given.
    fn share_cores(&mut self, count: Option<f64>, nodes: &[NodeId]) -> Result<(), ScenarioError> {
        let Some(count) = count else { return Ok(()) };
        let cores = self.unused_cores(count, nodes.len())?;
        nodes.iter().for_each(|&node| self.nodes[node as usize].cores = Some(cores));
        Ok(())
    }

    fn hostile_role(
        &self,
        node: NodeId,
        name: &str,
        target: Option<NodeId>,
    ) -> Result<Role, ScenarioError> {
        let kind = name.parse::<Kind>().map_err(|unknown| invalid(unknown.to_string()))?;
        if kind.is_producer() && node as usize >= self.producers {
            return Err(invalid(format!("node {node} is no producer, so it cannot be `{name}`")));
        }
        Ok(Role::Hostile { kind: name.into(), target })
    }

    /// A fraction of the mesh, rounded up, but not for the error in a product such as 0.07 x 100.
    fn share(&self, fraction: f64) -> Result<usize, ScenarioError> {
        Ok((within("a fraction", fraction, 0.0..=1.0)? * self.nodes.len() as f64 - 1e-9).ceil()
            as usize)
    }

    fn city(&self, name: &str) -> Result<usize, ScenarioError> {
        self.map.find(name).ok_or_else(|| {
            let known: Vec<_> = self.map.cities().iter().map(|city| city.name.as_str()).collect();
            invalid(format!("the map has no city `{name}`; it has {}", known.join(", ")))
        })
    }
}

pub(super) fn changed_caps(
    caps: Caps,
    uplink: Option<u32>,
    downlink: Option<u32>,
) -> Result<Caps, ScenarioError> {
    Ok(Caps {
        uplink_mbit: rate(uplink.unwrap_or(caps.uplink_mbit))?,
        downlink_mbit: rate(downlink.unwrap_or(caps.downlink_mbit))?,
    })
}

pub(super) fn rate(mbit: u32) -> Result<u32, ScenarioError> {
    within("a rate in Mbit/s", mbit, 1..=100_000)
}

/// A city for each node. They are taken at even steps through the weights, continent by continent,
/// so that even a small mesh has its share of far-off nodes under every seed.
fn spread(nodes: usize, map: &Map, rng: &mut impl Rng) -> Vec<usize> {
    let mut order: Vec<_> = (0..map.cities().len()).collect();
    order.shuffle(rng);
    order.sort_by_key(|&city| &map.cities()[city].continent);
    let total: u64 = map.cities().iter().map(|city| u64::from(city.weight)).sum();
    let (mut reached, mut next) = (0, rng.random_range(0..total));
    let mut cities = Vec::with_capacity(nodes);
    for city in order {
        reached += u64::from(map.cities()[city].weight) * nodes as u64;
        while next < reached {
            cities.push(city);
            next += total;
        }
    }
    cities.shuffle(rng);
    cities
}

/// The names of the kinds that a scenario gets when it names none.
fn mix() -> Vec<String> {
    Behaviour::mix().map(|behaviour| behaviour.to_string()).collect()
}
