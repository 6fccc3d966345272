//! The protocol in the simulator, and the simulator itself.

mod bottlenecks;
mod delivery;
mod fault_mixes;
mod faults;
mod fidelity;
mod hollow;
mod reserve;
mod scenario_files;
mod window;

use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::report::{Report, Verdict};
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{self, Arithmetic, Run, Settings};

fn scenario(text: &str) -> Scenario {
    Scenario::parse(text).expect("a valid scenario")
}

fn play(scenario: &Scenario, arithmetic: Arithmetic, threads: usize) -> Run {
    let plan = scenario.resolve(Map::built_in()).expect("a valid plan");
    sim::simulate(&plan, arithmetic, &Settings { threads, ..Settings::default() }).expect("a run")
}

/// Asserts that nothing broke, and that the named promises were put to the test.
#[track_caller]
fn assert_held(scenario: &Scenario, run: &Run, exercised: &[&str]) -> Report {
    let report = check::judge(run.records.clone());
    assert!(report.held(), "{scenario:?}\n{report}");
    for name in exercised {
        assert_eq!(report.verdict(name), Some(Verdict::Held), "{name}\n{scenario:?}\n{report}");
    }
    report
}
