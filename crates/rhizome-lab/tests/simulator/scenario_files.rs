//! Every file in `scenarios/`, as it is written, at up to 40 nodes.

use std::path::{Path, PathBuf};

use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::plan::{Action, Disk, Plan, Role};
use rhizome_lab::report::Verdict;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_none_breaks, play, scenario};

const MOST_NODES: usize = 40;
/// Our own aim. The promise allows a minute.
const CATCH_UP_MS: f64 = 40_000.0;

fn directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

/// Payloads change no time, and are worth their cost only where something could spoil them.
fn arithmetic_for(plan: &Plan) -> Arithmetic {
    let has_lab_peers = plan.nodes.iter().any(|node| node.role != Role::Honest);
    let has_damage = plan.steps.iter().any(|step| step.action == Action::Start(Disk::Damaged));
    if has_lab_peers || has_damage { Arithmetic::Full } else { Arithmetic::Hollow }
}

fn breaches(file: &Path) -> Vec<String> {
    let mut scenario = scenario(&std::fs::read_to_string(file).expect("a readable file"));
    scenario.nodes = scenario.nodes.min(MOST_NODES);
    let plan = scenario.resolve(Map::built_in()).expect("a valid plan");
    let report = check::judge(play(&scenario, arithmetic_for(&plan), 1).records);

    let mut breaches = report.breaches();
    if report.verdict("on-time") == Some(Verdict::NotExercised) {
        breaches.push("no delivery was promised".into());
    }
    if let Some(ms) = report.slowest_catch_up_ms.filter(|&ms| ms > CATCH_UP_MS) {
        breaches.push(format!("catching up took {ms:.0} ms"));
    }
    breaches
}

#[test]
#[ignore = "takes twenty minutes of CPU time; .ci/run includes it"]
fn no_scenario_file_breaks_a_promise() {
    let mut files: Vec<PathBuf> =
        directory().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    files.retain(|path| path.extension().is_some_and(|extension| extension == "toml"));
    files.sort();
    assert!(!files.is_empty());

    assert_none_breaks(files, |file| breaches(file));
}

/// What `rhizome devnet` plays on up to four cores. The producer's one honest neighbour has nobody to pass blocks to.
#[test]
fn a_producer_keeps_its_only_honest_neighbour_while_the_other_is_down() {
    let mut scenario = scenario(include_str!("../../src/scenario/first-minute.toml"));
    (scenario.nodes, scenario.blocks) = (4, 9);
    crate::assert_held(&scenario, &play(&scenario, Arithmetic::Full, 1), &["on-time"]);
}
