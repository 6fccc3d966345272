//! The command-line options that `devnet` and `sim` share.

use std::path::{Path, PathBuf};

use super::{Scenario, ScenarioError, Told, invalid};
use crate::map::Map;
use crate::plan::Plan;

/// A scenario file and what overrides it.
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
pub struct Options {
    /// A scenario file. Without one: an 8 MiB block every 2 s, at 300 Mbit/s and 30 % loss
    pub scenario: Option<PathBuf>,
    /// How many nodes to run
    #[arg(long)]
    pub nodes: Option<usize>,
    /// How many blocks to publish
    #[arg(long)]
    pub blocks: Option<usize>,
    /// The size of each block, in bytes
    #[arg(long)]
    pub block_size: Option<usize>,
    /// The share of packets lost on each link, each way (0.3 is 30 %)
    #[arg(long)]
    pub loss: Option<f64>,
    /// Each node's rate cap, up and down, in Mbit/s
    #[arg(long)]
    pub mbit: Option<u32>,
    /// How much waits at each rate cap before packets are dropped
    #[arg(long, conflicts_with = "policer_kb")]
    pub queue_ms: Option<f64>,
    /// Make each rate cap a policer that lets a burst of this size through
    #[arg(long)]
    pub policer_kb: Option<u64>,
    /// What nodes are told of their rates: `nothing`, their real `caps`, or a ceiling in Mbit/s
    #[arg(long)]
    pub told: Option<Told>,
    /// The share of nodes that are hostile, rounded up, of mixed kinds
    #[arg(long)]
    pub hostile: Option<f64>,
    /// Their kinds, dealt in turn, in place of the lab's mix
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    pub hostile_kinds: Vec<String>,
    /// Add one hostile node of this kind beside the producer, and two observers
    #[arg(long, value_name = "KIND")]
    pub attacker: Option<String>,
    /// A CSV matrix of measured round trips, in place of the built-in map
    #[arg(long, value_name = "FILE")]
    pub cities: Option<PathBuf>,
    /// The city of the first producer
    #[arg(long, value_name = "CITY")]
    pub producer_city: Option<String>,
    /// The source of every random choice
    #[arg(long)]
    pub seed: Option<u64>,
    /// Keep the records and the report in this directory
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Write the report as one HTML page, with charts and a replay on a map
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
}

impl Options {
    /// Whether the options say nothing of the run, but at most where its report goes.
    pub fn is_bare(&self) -> bool {
        Options { out: None, html: None, json: false, ..self.clone() } == Options::default()
    }

    /// A run that shows what Rhizome is for, with a polluter and a node that is killed.
    pub fn plan_first_minute(&self) -> Result<Plan, ScenarioError> {
        self.resolve(Scenario::parse(include_str!("first-minute.toml"))?, self.map()?)
    }

    /// Reads the files, applies the overrides and resolves the scenario.
    pub fn plan(&self) -> Result<Plan, ScenarioError> {
        let map = self.map()?;
        let Some(path) = &self.scenario else { return self.resolve(Scenario::default(), map) };
        Scenario::parse(&read(path)?)
            .and_then(|scenario| self.resolve(scenario, map))
            .map_err(|error| ScenarioError::InFile(path.clone(), error.into()))
    }

    fn map(&self) -> Result<Map, ScenarioError> {
        let Some(path) = &self.cities else { return Ok(Map::built_in()) };
        Map::parse_csv(&read(path)?).map_err(|error| ScenarioError::Map(path.clone(), error))
    }

    fn resolve(&self, mut scenario: Scenario, map: Map) -> Result<Plan, ScenarioError> {
        scenario.nodes = self.nodes.unwrap_or(scenario.nodes);
        scenario.blocks = self.blocks.unwrap_or(scenario.blocks);
        scenario.block_sizes = self.block_size.map_or(scenario.block_sizes, |size| vec![size]);
        scenario.links.loss = self.loss.or(scenario.links.loss);
        scenario.mbit = self.mbit.unwrap_or(scenario.mbit);
        if let Some(queue_ms) = self.queue_ms {
            (scenario.queue_ms, scenario.policer_kb) = (queue_ms, None);
        }
        scenario.policer_kb = self.policer_kb.or(scenario.policer_kb);
        scenario.told = self.told.unwrap_or(scenario.told);
        scenario.hostile = self.hostile.unwrap_or(scenario.hostile);
        scenario.producer_city = self.producer_city.clone().or(scenario.producer_city);
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        if !self.hostile_kinds.is_empty() {
            scenario.hostile_kinds.clone_from(&self.hostile_kinds);
        }
        // `--hostile 0` asks for the same run without its attackers, to compare the two.
        if scenario.hostile == 0.0 && !scenario.hostile_kinds.is_empty() && self.hostile.is_none() {
            return Err(invalid("`hostile_kinds` are given to nobody, because `hostile` is 0"));
        }
        if let Some(kind) = &self.attacker {
            scenario.add_attacker(kind);
        }
        scenario.resolve(map)
    }
}

fn read(path: &Path) -> Result<String, ScenarioError> {
    std::fs::read_to_string(path).map_err(|error| ScenarioError::Read(path.into(), error))
}
