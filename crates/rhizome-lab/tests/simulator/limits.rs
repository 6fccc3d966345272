//! Promises that still break, at the edges of the envelope. `journal/bugs/` has an entry for each.
//!
//! Any change in behaviour reshuffles a run. So each test goes on to further seeds until one breaks its
//! promise, and stops panicking only when the bug is gone. Then it loses its `should_panic`.

use rhizome_lab::check;
use rhizome_lab::record::{Fact, QueueId};
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Edition, fault_mix};

use crate::{
    assert_never_broken, assert_no_complaint, on_many_seeds, on_seeds_up_to, play, scenario,
};

fn file(name: &str) -> Scenario {
    let path = format!("{}/../../scenarios/limits/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    scenario(&std::fs::read_to_string(path).expect("a readable file"))
}

/// Plays each file on its own seed, and then on others.
#[track_caller]
fn assert_kept(promise: &str, names: &[&str]) {
    let files = Vec::from_iter(names.iter().map(|name| file(name)));
    assert_never_broken(promise, on_many_seeds(&files));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke on-time")]
fn partial_bursts_of_150_ms_make_no_block_late() {
    assert_kept("on-time", &["partial-bursts", "draw-401436"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn a_tcp_flow_on_the_producers_line_does_not_wear_its_rate_down() {
    assert_kept("on-time", &["beside-cubic"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn a_bbr_flow_on_the_producers_line_makes_no_block_late() {
    let beside = scenario(include_str!("../../../../scenarios/profiles/beside-bbr.toml"));
    assert_never_broken("on-time", on_seeds_up_to(6, beside));
}

/// See `journal/bugs/fast-line-outruns-a-slow-node.md`.
#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn a_node_that_is_too_slow_for_its_line_leaves_no_block_behind() {
    let mut overload = scenario(
        "nodes = 2\nblocks = 90\nwarmup_s = 6\nmbit = 10000\nspare_cores = true\nlinks = { loss = 0, jitter_ms = 0 }
         group = [{ among = 'all', city = 'Paris' }, { among = 'node:1', cores = 1 }]",
    );
    // The last block keeps the run going until the backlog is gone.
    overload.block_intervals_s = [vec![0.03; 88], vec![55.0]].concat();
    assert_no_complaint(on_seeds_up_to(16, overload), |overload| {
        let mut newest = 0;
        play(overload, Arithmetic::Hollow, 1).records.into_iter().find_map(|record| {
            let Fact::Delivered { node: 1, height, .. } = record.fact else { return None };
            newest = newest.max(height);
            (newest >= height + 16)
                .then(|| format!("block {height} was overtaken by block {newest}"))
        })
    });
}

/// See `journal/bugs/bbr-flow-starves-a-producer.md`.
#[test]
#[should_panic(expected = "broke on-time")]
fn a_bbr_flow_on_a_shared_path_makes_no_block_late() {
    let ocean = scenario(include_str!("../../../../scenarios/internet/ocean-500-bbr.toml"));
    assert_never_broken("on-time", [Scenario { blocks: 4, ..ocean }]);
}

/// Half of this line is outside the envelope, and needs about a second for a block.
#[test]
fn a_producer_holds_a_share_of_a_slower_line_beside_bbr_too() {
    let mesh = "nodes = 12\nblocks = 4\nwarmup_s = 8\nmbit = 300\nlinks.loss = 0.02";
    let flow = "fault = [{ do = 'traffic', nodes = 'producers', flow = 'bbr', at_s = 0.8 }]";
    let run = play(&scenario(&format!("{mesh}\n{flow}")), Arithmetic::Hollow, 1);
    let report = check::judge(run.records);
    assert!(report.latency_ms.overall.is_some_and(|times| times.max < 2500.0), "{report}");
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn a_majority_of_slow_relays_does_not_make_the_others_late() {
    assert_kept("on-time", &["slow-majority"]);
}

/// The others are late on about one seed in fifty. See `journal/bugs/n04-slow-relays-make-others-late.md`.
#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke on-time")]
fn nor_do_slow_relays_make_the_others_late_on_any_further_seed() {
    assert_never_broken("on-time", on_seeds_up_to(200, file("slow-majority")).skip(17));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn good_nodes_among_a_majority_of_slow_relays_are_lean() {
    assert_kept("lean", &["slow-majority"]);
}

/// These include three on which they once were not. See `journal/bugs/n04-slow-relays-make-others-late.md`.
#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn they_are_lean_among_slow_relays_on_further_seeds_too() {
    assert_never_broken("lean", on_seeds_up_to(32, file("slow-majority")).skip(17));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn the_block_after_fast_lines_have_fallen_to_the_slowest_is_on_time() {
    assert_kept("on-time", &["lines-fall"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn the_block_after_fast_lines_have_fallen_is_on_time_on_other_seeds_too() {
    let fall = file("lines-fall");
    assert_never_broken("on-time", (22..=120).map(|seed| Scenario { seed, ..fall.clone() }));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke on-time")]
fn the_backlog_after_a_pause_or_a_crash_is_on_time() {
    assert_kept("on-time", &["draw-402522", "draw-404699", "draw-404818", "draw-401280"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn wandering_delays_are_lean() {
    assert_kept("lean", &["jitter"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn loss_that_comes_in_partial_bursts_is_lean() {
    assert_kept("lean", &["lean-bursts"]);
}

#[test]
#[should_panic(expected = "broke lean")]
fn small_blocks_are_lean_when_the_loss_comes_in_partial_bursts() {
    assert_kept("lean", &["lean-bursts-small"]);
}

/// See `journal/bugs/b100-other-breaches-of-lean.md`.
#[test]
#[should_panic(expected = "broke lean")]
fn blocks_are_lean_beside_a_bbr_flow_on_the_producers_line() {
    let beside = scenario(
        "nodes = 12\nblocks = 4\nwarmup_s = 8\nmbit = 500\nlinks.loss = 0.2
         fault = [{ do = 'traffic', nodes = 'producers', flow = 'bbr', at_s = 0.8 }]",
    );
    assert_never_broken("lean", on_seeds_up_to(4, beside));
}

/// See `journal/bugs/b72-floods-within-the-rations.md`.
#[test]
#[should_panic(expected = "broke lean")]
fn blocks_are_lean_beside_two_cloggers() {
    let mut clogged = scenario(include_str!("../../../../scenarios/attacks/clogger.toml"));
    clogged.links.loss = Some(0.1);
    assert_never_broken("lean", on_seeds_up_to(6, clogged));
}

#[test]
#[should_panic(expected = "broke lean")]
fn rare_blocks_are_lean() {
    assert_kept("lean", &["rare-blocks"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke polite")]
fn a_policer_with_a_large_bucket_is_not_flooded() {
    assert_kept("polite", &["large-bucket"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke polite")]
fn random_loss_that_has_ended_does_not_excuse_a_policers_drops() {
    assert_kept("polite", &["stale-baseline"]);
}

/// A liar can still be a thirteenth peer, which `no_hostile_neighbour_is_a_thirteenth_peer` shows on every run.
#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn a_stalled_block_has_twelve_peers_too() {
    assert_never_broken("neighbours", ["draw-400397", "draw-402029"].map(file));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke polite")]
fn mixes_with_policers_and_shared_lines_are_polite() {
    assert_never_broken("polite", (9300001..=9300040).map(|seed| fault_mix(Edition::Third, seed)));
}

/// See `journal/bugs/b164-fresh-fault-mixes-are-late.md`.
#[test]
#[should_panic(expected = "broke on-time")]
fn fresh_mixes_of_the_sixth_edition_are_on_time() {
    let seeds = [8800074, 8800130, 8800143, 8800031];
    assert_never_broken("on-time", seeds.map(|seed| fault_mix(Edition::Sixth, seed)));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn an_honest_producer_is_not_refused_after_a_restart() {
    let fourth = [91001459, 91002075, 91004283, 91002105, 91004713, 91006721];
    let mixes = fourth.map(|seed| fault_mix(Edition::Fourth, seed));
    assert_never_broken("on-time", mixes.into_iter().chain([fault_mix(Edition::Second, 91008411)]));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke on-time")]
fn a_large_block_that_is_put_again_is_on_time_at_nodes_that_have_restarted() {
    let mut mix = fault_mix(Edition::Fourth, 91004713);
    mix.block_sizes.iter_mut().for_each(|size| *size = 1 << 20);
    assert_never_broken("on-time", on_many_seeds(&[mix]));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn overloaded_lines_carry_four_fifths_of_what_they_can_on_every_seed() {
    assert_kept("stable", &["overloaded-lines"]);
}

#[test]
#[should_panic(expected = "broke stable")]
fn overloaded_lines_carry_four_fifths_of_what_they_can_through_partial_bursts() {
    assert_kept("stable", &["overloaded-bursts"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn nodes_that_share_their_cores_are_on_time() {
    assert_kept("on-time", &["shared-cores"]);
}

/// A block then takes as long as on a sixth of a core did before the simulator's costs were fitted anew.
#[test]
#[should_panic(expected = "broke on-time")]
fn nodes_with_a_seventh_of_a_core_each_are_on_time() {
    assert_never_broken(
        "on-time",
        on_many_seeds(&[Scenario { nodes: 14, ..file("shared-cores") }]),
    );
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke on-time")]
fn nodes_with_an_eighth_of_a_core_each_are_on_time() {
    assert_never_broken(
        "on-time",
        on_many_seeds(&[Scenario { nodes: 16, ..file("shared-cores") }]),
    );
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn nodes_that_share_their_cores_recover_from_a_partition() {
    assert_never_broken("recovers", [file("crowded-partition")]);
}

/// Each seed takes minutes, so this plays only the one that once broke. See `journal/starved-catch-up.md`.
#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn they_recover_from_it_on_another_seed_too() {
    assert_never_broken("recovers", [Scenario { seed: 10, ..file("crowded-partition") }]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke on-time")]
fn a_producer_with_many_hostile_first_hops_is_on_time() {
    assert_kept("on-time", &["hostile-first-hops"]);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "exceeded its ceiling")]
fn a_downlinks_ceiling_holds_when_the_loss_ends() {
    assert_no_complaint(on_many_seeds(&[file("ceiling")]), |scenario| {
        let report = check::judge(play(scenario, Arithmetic::Hollow, 1).records);
        let meter = report.queues.iter().find(|used| used.queue == QueueId::Downlink(3));
        let dropped = meter.expect("the node's policer").later_blocks.dropped_bytes;
        (dropped > 0).then(|| format!("on seed {} the node exceeded its ceiling", scenario.seed))
    });
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn delays_that_begin_to_wander_under_load_make_no_block_late() {
    assert_kept("on-time", &["delays-rise"]);
}

#[test]
fn a_delay_that_rises_under_load_stalls_no_block() {
    let report = check::judge(play(&file("detour"), Arithmetic::Hollow, 1).records);
    assert!(report.latency_ms.by_block.values().all(|block| block.max < 2000.0), "{report}");
}

#[test]
#[should_panic(expected = "broke on-time")]
fn a_delay_that_rises_under_load_makes_no_block_late() {
    assert_kept("on-time", &["detour"]);
}

/// See `journal/bugs/k05-wandering-delays-break-lean.md`.
#[test]
#[should_panic(expected = "broke lean")]
fn a_delay_that_rises_under_load_is_lean() {
    assert_kept("lean", &["detour"]);
}

/// See `journal/bugs/b174-slow-disks-and-long-runs.md`.
#[test]
#[should_panic(expected = "broke on-time")]
fn a_node_whose_syncs_take_800_ms_is_on_time() {
    let slow = "nodes = 8\nblocks = 6\nblock_sizes = [1000000]
                group = [{ among = 'node:7', sync_ms = 800 }]";
    assert_never_broken("on-time", [scenario(slow)]);
}

/// See `journal/bugs/j3-large-block-stands-still.md`.
#[test]
fn blocks_that_need_over_four_seconds_of_the_uplink_get_four_fifths_of_its_rate() {
    let large = scenario(
        "nodes = 4\nblocks = 3\nwarmup_s = 8\nmbit = 50\ntold = 'caps'\nlinks.loss = 0.2
         block_sizes = [33554432]\nblock_intervals_s = [0.1]",
    );
    assert_never_broken("stable", on_seeds_up_to(3, large));
}

fn starved_node_is_wiped() -> Scenario {
    scenario(
        "nodes = 5\nblocks = 40\nwarmup_s = 8\nlinks.loss = 0.1
         group = [{ among = 'node:4', cores = 0.08 }]
         fault = [{ do = 'kill', nodes = 'node:4', disk = 'empty', at_s = 49.5, for_s = 0.2 }]",
    )
}

#[test]
fn a_node_that_is_short_of_cpu_gets_live_blocks_on_time_while_it_catches_up() {
    assert_never_broken("recovers", on_seeds_up_to(3, starved_node_is_wiped()));
}

/// Other seeds may still break: see `journal/bugs/cp2-catch-up-starves-live-blocks.md`.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn it_gets_them_on_time_on_other_seeds_too() {
    assert_never_broken(
        "recovers",
        (4..=20).map(|seed| Scenario { seed, ..starved_node_is_wiped() }),
    );
}

#[test]
fn random_loss_that_begins_during_a_shortage_of_cpu_makes_no_block_late() {
    let crowded = scenario(
        "nodes = 6\nblocks = 15\nwarmup_s = 8\nmbit = 1000\ncores = 0.9\nlinks.loss = 0
         group = [{ among = 'all', city = 'Paris' }]
         fault = [{ do = 'links', at_s = 6.1, set = { loss = 0.1 } }]",
    );
    assert_never_broken("on-time", on_seeds_up_to(3, crowded));
}
