//! `explain` names faults from the traces alone.

use rhizome_explain::{ExplainError, Explanation, Phase, Traces};
use rhizome_lab::record::Fact;
use rhizome_lab::sim::{Arithmetic, Run};
use rhizome_link::Time;
use rhizome_trace::{Member, Recorder, Stage};

use crate::{assert_none_breaks, play, scenario};

/// Faults begin between the third block and the fourth, or just before the fifth, which is explained.
const HEIGHT: u64 = 5;

fn run(fault: &str) -> Run {
    let text = format!("nodes = 12\nblocks = 7\nwarmup_s = 12\nlinks.loss = 0.1\n{fault}");
    play(&scenario(&text), Arithmetic::Hollow, 1)
}

fn explain(run: &Run) -> Explanation {
    Traces::new(run.traces.clone()).and_then(|it| it.explain(HEIGHT, None)).expect("an explanation")
}

const SLOW_DISK: &str = r#"group = [{ name = "x", among = "node:5", sync_ms = 600 }]"#;

#[test]
fn the_first_cause_names_the_node_and_the_kind_of_fault() {
    let cases = [
        (SLOW_DISK, 5, "slow disk"),
        (r#"group = [{ name = "x", among = "node:5", cores = 0.06 }]"#, 5, "short of CPU"),
        (
            r#"group = [{ name = "x", among = "node:3", hostile = "withholder" }]"#,
            3,
            "kept data back",
        ),
        (
            r#"fault = [{ do = "pause", nodes = "node:7", at_s = 8.1, for_s = 1.6 }]"#,
            7,
            "paused or frozen",
        ),
        (r#"fault = [{ do = "kill", nodes = "node:7", at_s = 7.8 }]"#, 7, "fell silent"),
        (r#"fault = [{ do = "links", to = "node:6", at_s = 5, set.loss = 0.6 }]"#, 6, "loss"),
        (
            r#"fault = [{ do = "caps", nodes = "node:0", at_s = 5, uplink_mbit = 70 }]"#,
            0,
            "uplink, set when the line was full",
        ),
        (
            r#"group = [{ name = "x", among = "node:5", policer_kb = 64 }]
               fault = [{ do = "caps", nodes = "x", at_s = 5, downlink_mbit = 60 }]"#,
            5,
            "downlink, set for drops without a queue",
        ),
        (
            r#"fault = [{ do = "partition", sides = ["node:7", "all"], at_s = 5, for_s = 5 }]"#,
            7,
            "had lost its links",
        ),
        ("block_intervals_s = [0.15]", 0, "more to publish than usual"),
    ];
    assert_none_breaks(cases, |&(fault, node, words)| {
        let explanation = explain(&run(fault));
        let is_named = explanation.causes.first().is_some_and(|cause| {
            cause.node == Some(node)
                && cause.to_string().contains(words)
                && !explanation.cannot_tell
        });
        if is_named { vec![] } else { explanation.to_string().lines().map(String::from).collect() }
    });
}

#[test]
fn a_calm_run_has_no_cause_and_its_phases_add_up_to_what_the_client_saw() {
    let run = run("");
    let explanation = explain(&run);
    assert!(!explanation.slow && !explanation.cannot_tell, "{explanation}");
    let seen = run.records.iter().filter_map(|record| match record.fact {
        Fact::Delivered { node, height: HEIGHT, .. } => Some((record.at_us, node)),
        _ => None,
    });
    let (at_us, slowest) = seen.max().unwrap();
    let sum: f64 = explanation.phases.iter().map(|phase| phase.ms).sum();
    assert_eq!(explanation.node, slowest);
    assert!((explanation.began_ms + sum - at_us as f64 / 1e3).abs() < 1.0, "{explanation}");
    let traces = Traces::new(run.traces).unwrap();
    assert!(matches!(traces.explain(99, None), Err(ExplainError::UnknownHeight { .. })));
}

#[test]
fn a_node_that_has_just_started_is_not_said_to_have_lost_links() {
    let text = "nodes = 6\nblocks = 6\nwarmup_s = 1\nblock_sizes = [1000]\nblock_intervals_s = [0.2]\nlinks.loss = 0";
    for trace in play(&scenario(text), Arithmetic::Hollow, 1).traces {
        let limit = Traces::new([trace]).unwrap().limit_now();
        assert!(limit.is_none(), "{limit:?}");
    }
}

#[test]
fn one_trace_shows_a_fault_of_the_node_itself_and_a_slow_producer() {
    let alone = |run: &Run, node: usize| Traces::new([run.traces[node].clone()]).unwrap();
    let slow = run(SLOW_DISK);
    let explanation = alone(&slow, 5).explain(HEIGHT, None).unwrap();
    assert!(explanation.causes[0].summary.contains("slow disk"), "{explanation}");
    assert!(alone(&slow, 5).limit_now().unwrap().summary.contains("slow disk"));
    let limit = alone(&slow, 4).limit_now();
    assert!(limit.is_none(), "{limit:?}");

    // The producer keeps to its ceiling, so the receiver sees neither loss nor a queue.
    let explanation = alone(&run(r#"group = [{ name = "x", among = "node:0", told = 40 }]"#), 4);
    let explanation = explanation.explain(HEIGHT, None).unwrap();
    assert!(explanation.late && explanation.causes[0].node == Some(0), "{explanation}");
    let uplink = explanation.phases.iter().find(|it| it.phase == Phase::Uplink).unwrap();
    assert!(uplink.ms > 1500.0, "{explanation}");
}

#[test]
fn a_delay_that_nothing_in_the_trace_accounts_for_is_not_blamed_on_anything() {
    let recorder = Recorder::new(1 << 20);
    recorder.introduce(Member { id: 1, key: [1; 32], address: String::new(), name: None });
    recorder.state(Time::from_nanos(1000), None, &[]);
    let live =
        Stage::Live { producer: 0, bytes: 8 << 20, generations: 200, seeding_ms: 300, age_ms: 50 };
    for (ms, stage) in [(1000, live), (4000, Stage::Storing), (4005, Stage::Stored)] {
        recorder.stage(Time::from_nanos(ms * 1_000_000), 1, stage);
    }
    let explanation = Traces::new([recorder.snapshot(0)]).unwrap().explain(1, None).unwrap();
    assert!(explanation.cannot_tell && explanation.causes.is_empty(), "{explanation}");
}

#[test]
fn a_wrong_clock_is_corrected() {
    let mut run = run(SLOW_DISK);
    let right = explain(&run);
    run.traces[3].zero_us += 7_000_000;
    run.traces[5].zero_us -= 3_000_000;
    let corrected = explain(&run);
    assert_eq!(corrected.node, right.node);
    assert!((corrected.took_ms - right.took_ms).abs() < 20.0, "{corrected}");
}

#[test]
fn a_streamed_block_has_its_whole_size_and_its_building_is_no_delay() {
    let run = run("build_s = 1.8\nblock_intervals_s = [3.0]");
    for traces in [run.traces.clone(), vec![run.traces[4].clone()], vec![run.traces[0].clone()]] {
        let explanation = Traces::new(traces).unwrap().explain(HEIGHT, None).unwrap();
        assert_eq!(explanation.bytes, Some(8 << 20), "{explanation}");
        assert!(!explanation.late && !explanation.cannot_tell, "{explanation}");
        assert!(explanation.notes.iter().any(|note| note.contains("streamed")), "{explanation}");
    }
}
