//! The devnet, the recorder and the checker as commands. These tests assert correctness, never
//! times: the machine that runs them may be small and busy.
#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::sched_getaffinity;
use serde_json::Value;
use tempfile::TempDir;

const EVERY_FAULT: &str = r#"
nodes = 6
warmup_s = 5
blocks = 10
block_sizes = [1, 1300, 50000, 300000]
fault = [
    { at_s = 8.1, for_s = 3, do = "kill", nodes = "node:1" },
    { at_s = 8.1, for_s = 4, do = "kill", nodes = "node:2", disk = "empty" },
    { at_s = 11, for_s = 2, do = "stop", nodes = "node:3", disk = "old" },
    { at_s = 13, for_s = 2, do = "kill", nodes = "node:4", disk = "damaged" },
    { at_s = 3, for_s = 3, do = "pause", nodes = "node:5" },
]
"#;

fn rhizome() -> Command {
    Command::new(env!("CARGO_BIN_EXE_rhizome"))
}

/// A devnet whose nodes keep their files in `dir/disks`.
fn devnet(scenario: &str) -> (TempDir, Command) {
    let dir = tempfile::tempdir().expect("a temporary directory");
    fs::write(dir.path().join("scenario.toml"), scenario).expect("a writable directory");
    fs::create_dir(dir.path().join("disks")).expect("a writable directory");
    let mut command = rhizome();
    command.args(["devnet", "scenario.toml", "--disks"]).arg(dir.path().join("disks"));
    command.current_dir(&dir);
    (dir, command)
}

/// Gives the report, whose verdicts the exit code must match.
fn report(command: &mut Command) -> Value {
    let output = command.arg("--json").stderr(Stdio::inherit()).output().expect("the binary runs");
    let report: Value = serde_json::from_slice(&output.stdout).expect("a report");
    let broke = format!("{}{}", report["promises"], report["limits"]).contains("broken");
    assert_eq!(output.status.code(), Some(broke.into()), "{report:#}");
    report
}

/// Starts a command and waits until it has said something.
fn run_until(command: &mut Command, words: &str) -> Child {
    let mut child =
        command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().expect("the binary runs");
    let said = BufReader::new(child.stderr.as_mut().expect("a pipe")).lines().map_while(Result::ok);
    assert!(said.into_iter().any(|line| line.contains(words)), "it never said `{words}`");
    child
}

/// How many processes name a directory in their arguments, and how many files are in it.
fn traces(disks: &Path) -> (usize, usize) {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let arguments =
        processes.filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    let count = arguments.filter(|arguments| arguments.contains(&*disks.to_string_lossy())).count();
    (count, fs::read_dir(disks).map_or(0, Iterator::count))
}

#[test]
fn nodes_behind_lossy_links_recover_from_every_fault_and_the_records_say_so_again() {
    let (dir, mut command) = devnet(EVERY_FAULT);
    let live = report(command.args(["--out", "out"]));
    for promise in ["right-bytes", "once", "fair", "catch-up"] {
        assert_eq!(live["promises"][promise], "held", "{live:#}");
    }
    assert!(live["latency_ms"]["max"].is_number(), "{live:#}");
    assert!(live["received_ratio"]["p50"].as_f64() > Some(1.0), "{live:#}");
    assert!(live["hops"].as_f64() >= Some(1.0) && live["relayed_share"].is_number(), "{live:#}");
    assert!(live["rss_mib"]["max"].as_f64() > Some(1.0), "{live:#}");
    assert_eq!(traces(&dir.path().join("disks")), (0, 0));

    assert_eq!(report(rhizome().arg("check").arg(dir.path().join("out"))), live);
}

#[test]
fn a_devnets_nodes_use_the_kernel_that_its_environment_names() {
    let (dir, mut command) = devnet("nodes = 4\nwarmup_s = 5\nblocks = 1\nblock_sizes = [300000]");
    let live = report(command.args(["--out", "out"]).env("RHIZOME_KERNEL", "portable"));
    assert_eq!(live["promises"]["right-bytes"], "held", "{live:#}");
    let log = fs::read_to_string(dir.path().join("out/logs/node-3.log")).unwrap();
    assert!(log.contains("kernel=\"portable\""), "{log}");
}

/// The recorder gives the word to any producer that asks for it, so only the log tells.
#[test]
fn a_producer_needs_the_word_only_after_it_has_lost_its_disk() {
    for (disk, needs_word) in [("intact", false), ("empty", true)] {
        let (dir, mut command) = devnet(&format!(
            "nodes = 4
             warmup_s = 5
             blocks = 10
             block_sizes = [1300]
             fault = [
                {{ at_s = 2.1, for_s = 2, do = 'pause', nodes = 'node:0' }},
                {{ at_s = 6.1, for_s = 1, do = 'stop', nodes = 'node:0' }},
                {{ at_s = 10.1, for_s = 1, do = 'kill', nodes = 'node:0', disk = '{disk}' }},
             ]"
        ));
        let live = report(command.args(["--out", "out"]));
        for promise in ["right-bytes", "once", "fair"] {
            assert_eq!(live["promises"][promise], "held", "{live:#}");
        }
        let log = fs::read_to_string(dir.path().join("out/logs/node-0.log")).unwrap();
        assert_eq!(log.contains("highest-signed"), needs_word, "{log}");
    }
}

#[test]
fn a_polluter_beside_the_producer_is_cut_off_and_nothing_of_it_spreads() {
    let (_dir, mut command) =
        devnet("nodes = 7\nwarmup_s = 5\nblocks = 4\nblock_sizes = [1400000]");
    let live = report(command.args(["--attacker", "polluter"]));
    for promise in ["right-bytes", "once", "clean", "cut-off", "fair"] {
        assert_eq!(live["promises"][promise], "held", "{live:#}");
    }
    assert!(live["latency_ms"]["max"].is_number(), "{live:#}");
}

#[test]
fn a_small_mesh_delivers_every_block_of_each_profile() {
    let profiles = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/profiles");
    for (name, producers, blocks) in
        [("many-proposers", 5, "25"), ("fast-leader", 2, "5"), ("big-block", 2, "2")]
    {
        let profile = fs::read_to_string(profiles.join(name).with_extension("toml")).unwrap();
        let is_kept = |line: &&str| !line.starts_with("producers") && !line.starts_with("p99_ms");
        let rest = Vec::from_iter(profile.lines().filter(is_kept)).join("\n");
        let (_dir, mut command) = devnet(&format!("warmup_s = 5\nproducers = {producers}\n{rest}"));
        let live = report(command.args(["--nodes", "8", "--blocks", blocks]));
        for promise in ["right-bytes", "once", "clean", "fair"] {
            assert_eq!(live["promises"][promise], "held", "{name}: {live:#}");
        }
        assert!(live["latency_ms"]["max"].is_number(), "{name}: {live:#}");
    }
}

#[test]
fn hidden_members_and_followers_deliver_behind_lossy_links_and_after_a_crash() {
    let (_dir, mut command) = devnet(
        r#"
        nodes = 8
        warmup_s = 5
        blocks = 4
        block_sizes = [300000]
        group = [
            { name = "near", count = 1, standing = "follower", pins = 2 },
            { name = "far", count = 1, standing = "follower", pins = 1, pins_among = "near" },
            { among = "producers", standing = "hidden", pins = 2 },
        ]
        fault = [{ at_s = 1, for_s = 3, do = "kill", nodes = "far", disk = "empty" }]
        "#,
    );
    let live = report(&mut command);
    for promise in ["right-bytes", "once", "fair", "catch-up"] {
        assert_eq!(live["promises"][promise], "held", "{live:#}");
    }
    assert!(live["latency_ms"]["max"].is_number(), "{live:#}");
}

/// The times here are lower limits, which a busy machine cannot break.
#[test]
fn real_nodes_wait_for_a_shared_bottleneck_and_for_a_slow_disk() {
    let (_dir, mut command) = devnet(
        "nodes = 5
         warmup_s = 5
         blocks = 1
         block_sizes = [1000000]
         links.loss = 0
         cores = 1
         cities = ['Paris', 'Paris', 'Miami', 'Tokyo', 'Tokyo']
         group = [{ among = 'city:Miami', sync_ms = 700 }]
         bottleneck = [{ name = 'rack', site = 'city:Tokyo', mbit = 10, queue_ms = 1000 }]",
    );
    let live = report(&mut command);
    let ms = |continent: &str| live["latency_ms"]["by_continent"][continent]["p50"].as_f64();
    assert!(ms("Asia") > Some(800.0) && ms("North America") > Some(700.0), "{live:#}");
    let mut queues = live["queues"].as_array().unwrap().iter();
    let inward = queues.find(|it| it["queue"] == "rack inward").unwrap();
    assert!(inward["first_blocks"]["offered_bytes"].as_u64() > Some(1_000_000), "{live:#}");
}

#[test]
fn a_starved_node_keeps_to_its_core_and_then_gets_the_others_back() {
    let starve = "fault = [{ at_s = 0, for_s = 2, do = 'starve', nodes = 'node:1', cores = 1 }]";
    let scenario = format!("nodes = 3\nwarmup_s = 3\nblocks = 3\nblock_sizes = [1000]\n{starve}");
    let (dir, mut command) = devnet(&scenario);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let parent = child.id().to_string();
    // To read a process's arguments can take seconds if it is starved, so only the devnet's own are read.
    let is_child = |process: &fs::DirEntry| {
        let stat = fs::read_to_string(process.path().join("stat")).unwrap_or_default();
        stat.rsplit_once(") ").and_then(|(_, fields)| fields.split(' ').nth(1)) == Some(&parent)
    };
    // How many cores the least confined thread of node 1 may use.
    let cores = || {
        let is_node = |process: &fs::DirEntry| {
            let arguments = fs::read_to_string(process.path().join("cmdline")).unwrap_or_default();
            arguments.contains(&*dir.path().to_string_lossy()) && arguments.contains("node-1/")
        };
        let process = fs::read_dir("/proc").ok()?.flatten().filter(is_child).find(is_node)?;
        let threads = fs::read_dir(process.path().join("task")).ok()?.flatten();
        let ids = threads.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
        ids.filter_map(|id| Some(sched_getaffinity(Some(id)).ok()?.count())).max()
    };
    let mut seen = Vec::new();
    while child.try_wait().unwrap().is_none() {
        seen.extend(cores());
        thread::sleep(Duration::from_millis(50));
    }
    seen.dedup();
    let mut expected = vec![sched_getaffinity(None).unwrap().count(); 3];
    expected[1] = 1;
    expected.dedup();
    assert_eq!(seen, expected);
}

#[test]
fn nothing_outlives_the_devnet_however_it_ends() {
    for signal in [Signal::INT, Signal::KILL] {
        let (dir, mut command) =
            devnet("nodes = 3\nfault = [{ at_s = -19.5, do = 'pause', nodes = 'node:1' }]");
        let disks = dir.path().join("disks");
        let mut child = run_until(&mut command, "node 1 is paused");
        assert!(traces(&disks).0 > 3);

        kill_process(Pid::from_child(&child), signal).unwrap();
        child.wait().unwrap();
        let ended = Instant::now();
        while traces(&disks) != (0, 0) {
            assert!(signal == Signal::KILL && ended.elapsed() < Duration::from_secs(20));
            thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn separate_recorders_of_a_kept_devnet_are_judged_together() {
    let (dir, mut command) = devnet("nodes = 3\nwarmup_s = 3\nblocks = 1\nblock_sizes = [1000]");
    let mut kept = run_until(command.arg("--keep"), "# node 2");
    let network = fs::read_dir(dir.path().join("disks")).unwrap().next().unwrap().unwrap().path();
    // No devnet takes this address, and the system does not hand out the port.
    let clock =
        format!("127.255.{}.1:{}", rand::random::<u8>(), rand::random_range(20_000..30_000));
    let record = |node: u32, arguments: &[&str]| {
        let mut command = rhizome();
        command.arg("record").arg(network.join(format!("node-{node}/rhizome.toml")));
        command.args(["--for-s", "10", "--out", &format!("{node}.jsonl")]).args(arguments);
        command.current_dir(&dir).spawn().unwrap()
    };
    let publishing =
        ["--blocks", "2", "--block-size", "99999", "--first-height", "2", "--after-s", "1"];
    let recorders = [
        record(0, &[&publishing[..], &["--serve-clock", &clock]].concat()),
        record(1, &["--clock-from", &clock, "--continent", "Asia"]),
    ];
    for mut recorder in recorders {
        assert!(recorder.wait().unwrap().success());
    }
    kill_process(Pid::from_child(&kept), Signal::TERM).unwrap();
    kept.wait().unwrap();

    let judged = report(rhizome().arg("check").arg(dir.path()));
    assert_eq!(judged["latency_ms"]["by_continent"]["Asia"]["count"], 2, "{judged:#}");
    assert!(judged["latency_ms"]["max"].is_number(), "{judged:#}");
    assert!(judged["clock_offset_ms"].is_number(), "{judged:#}");
    assert_eq!(judged["promises"]["once"], "held", "{judged:#}");
    // These records do not hold the call that published block 1, and the checker takes nothing on
    // trust.
    let reasons = judged["reasons"]["right-bytes"].as_array().unwrap();
    assert_eq!(judged["promises"]["right-bytes"], "broken");
    assert!(reasons.iter().all(|reason| reason.to_string().contains("block 1")), "{judged:#}");
}

#[test]
fn bad_input_exits_with_2() {
    for arguments in
        [&["devnet", "--loss", "30"][..], &["devnet", "missing.toml"], &["check", "missing"]]
    {
        assert_eq!(rhizome().args(arguments).output().unwrap().status.code(), Some(2));
    }
}

#[test]
fn after_an_equivocation_clients_get_both_blocks_by_hash() {
    let scenario = r#"
        nodes = 8
        producers = 2
        warmup_s = 6
        blocks = 3
        block_sizes = [50000]
        group = [{ among = "node:1", hostile = "equivocator" }]
    "#;
    let (dir, mut command) = devnet(scenario);
    let report = report(command.args(["--out", "out"]));
    for promise in ["right-bytes", "once", "fair"] {
        assert_eq!(report["promises"][promise], "held", "{report:#}");
    }
    // `by-hash` is about times too, so the answers are looked at instead.
    let files = fs::read_dir(dir.path().join("out")).unwrap().map(|file| file.unwrap().path());
    let records = files.filter(|file| file.extension().is_some_and(|it| it == "jsonl"));
    let text: String = records.map(|file| fs::read_to_string(file).unwrap()).collect();
    let lines = text.lines().filter(|line| line.contains("fetched-by-hash"));
    let requests: Vec<Value> = lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(requests.len() >= 2, "{report:#}");
    assert!(requests.iter().all(|it| it["answer"]["bytes"] == it["hash"]), "{requests:#?}");
}

#[test]
fn given_nothing_it_catches_a_polluter_and_brings_a_killed_node_back() {
    let output =
        rhizome().arg("devnet").stderr(Stdio::inherit()).output().expect("the binary runs");
    let report = String::from_utf8(output.stdout).expect("text");
    for promise in ["cut-off", "catch-up"] {
        let line = report.lines().find(|line| line.starts_with(promise)).expect("a verdict");
        assert!(!line.contains("not exercised"), "{report}");
    }
}
