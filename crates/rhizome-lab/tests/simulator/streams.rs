//! Blocks that are streamed while they are built.

use rhizome_lab::map::Map;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Edition, fault_mix};

use crate::{assert_held, assert_none_breaks, judged, play, scenario};

fn streamed(more: &str) -> Scenario {
    scenario(&format!("nodes = 10\nblocks = 4\nwarmup_s = 10\nbuild_s = 0.3\n{more}"))
}

#[test]
fn a_stream_hides_most_of_the_time_that_a_block_takes_to_build() {
    let streamed = Scenario { nodes: 30, ..streamed("links.loss = 0.3") };
    let [whole, streamed] =
        [Scenario { build_s: None, ..streamed.clone() }, streamed].map(|scenario| {
            let run = play(&scenario, Arithmetic::Hollow, 1);
            let report = assert_held(&scenario, &run, &["once", "on-time"]).to_json();
            report["latency_ms"]["p50"].as_f64().expect("a median")
        });
    assert!(
        streamed < whole + 100.0,
        "{streamed} ms with a build of 300, and {whole} ms with none"
    );
}

#[test]
fn streams_of_every_size_arrive_with_the_right_bytes() {
    let sizes = "block_sizes = [1, 70_000, 400_000, 700_000, 2_000_000]\nlinks.loss = 0.2";
    let scenario = Scenario { blocks: 5, ..streamed(sizes) };
    assert_held(
        &scenario,
        &play(&scenario, Arithmetic::Full, 1),
        &["right-bytes", "once", "on-time"],
    );
}

#[test]
fn a_block_arrives_whoever_fails_at_whatever_moment_of_its_stream() {
    let faults =
        ["do = 'kill'", "do = 'power-loss'", "do = 'pause'", "do = 'kill', disk = 'empty'"];
    let moments = [2.005, 2.02, 2.1, 2.25, 2.301, 2.31];
    let cases = faults.into_iter().flat_map(|fault| moments.map(|at_s| (fault, at_s)));
    let cases = cases.flat_map(|(fault, at_s)| {
        ["producers", "node:3 node:4"]
            .map(|nodes| format!("{{ {fault}, nodes = '{nodes}', at_s = {at_s}, for_s = 3 }}"))
    });
    assert_none_breaks(cases, |fault| {
        judged(&streamed(&format!("block_sizes = [4_000_000]\nfault = [{fault}]"))).breaches()
    });
}

#[test]
fn fault_mixes_hold_with_their_blocks_streamed() {
    let seeds = std::env::var("STREAM_MIXES").map_or(20, |count| count.parse().expect("a number"));
    let mixes = [Edition::First, Edition::Second]
        .into_iter()
        .flat_map(|edition| (1..=seeds).map(move |seed| (edition, seed)));
    assert_none_breaks(mixes, |&(edition, seed)| {
        // A producer builds one block at a time.
        let builds = [0.3, 0.05, 0.001]
            .map(|build_s| Scenario { build_s: Some(build_s), ..fault_mix(edition, seed) });
        let possible = builds.iter().find(|scenario| scenario.resolve(Map::built_in()).is_ok());
        possible.map_or_else(Vec::new, |scenario| judged(scenario).breaches())
    });
}

fn crash_in_mid_stream(seed: u64) -> Vec<String> {
    let crash = scenario(include_str!("../../../../scenarios/producer-crash.toml"));
    judged(&Scenario { nodes: 24, build_s: Some(0.15), seed, ..crash }).breaches()
}

#[test]
fn a_second_try_takes_no_thirteenth_peer() {
    assert_none_breaks(1..=9, |&seed| crash_in_mid_stream(seed));
}
