//! `sim`, `devnet` and `check` each write the report as a page that holds the run's own figures.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

const SCENARIO: &str = "nodes = 4\nwarmup_s = 5\nblocks = 2\nblock_sizes = [50000]";

/// Runs a command in a directory that has the scenario, and gives the report that it prints.
fn printed(dir: &Path, arguments: &[&str]) -> Value {
    fs::write(dir.join("scenario.toml"), SCENARIO).expect("a writable directory");
    let mut command = Command::new(env!("CARGO_BIN_EXE_rhizome"));
    let output = command.args(arguments).arg("--json").current_dir(dir).output();
    serde_json::from_slice(&output.expect("the binary runs").stdout).expect("a report")
}

fn assert_page_holds(page: &Path, report: &Value) {
    let html = fs::read_to_string(page).expect("a page");
    for fetch in ["http:", "https:", "src=", "href=", "url(", "@import"] {
        assert!(!html.contains(fetch), "the page has `{fetch}`");
    }
    assert!(html.contains(r#"<div class="waterfall">"#), "the page has no waterfall");
    let (_, data) = html.split_once(r#"type="application/json">"#).expect("data");
    let (data, _) = data.split_once("</script>").expect("an end to the data");
    let run: Value = serde_json::from_str(data).expect("JSON");
    for (name, figure) in report.as_object().expect("an object") {
        assert_eq!(&run[name], figure, "{name}");
    }

    let histogram = &run["detail"]["histogram"];
    let bins = histogram["counts"].as_array().expect("bins").iter();
    let counts = bins.chain([&histogram["later"], &histogram["never"]]);
    assert_eq!(counts.filter_map(Value::as_u64).sum::<u64>(), 3 * 2, "{histogram}");

    let replay = &run["detail"]["replays"][1];
    let places = replay["fates"].as_array().expect("places").iter().filter_map(Value::as_array);
    let slowest = places.flatten().filter_map(Value::as_f64).reduce(f64::max);
    assert_eq!(slowest, report["latency_ms"]["max"].as_f64().map(f64::ceil), "{replay}");
}

#[test]
fn sim_writes_the_page_and_check_writes_it_again_from_the_records() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let report = printed(dir, &["sim", "scenario.toml", "--html", "sim.html", "--out", "out"]);
    printed(dir, &["check", "out", "--html", "check.html"]);
    for page in ["sim.html", "out/report.html", "check.html"] {
        assert_page_holds(&dir.join(page), &report);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn devnet_writes_the_page() {
    let dir = tempfile::tempdir().unwrap();
    let report = printed(dir.path(), &["devnet", "scenario.toml", "--html", "devnet.html"]);
    assert_page_holds(&dir.path().join("devnet.html"), &report);
}

/// Node 2 has a disk that makes it late, inside the envelope. Node 1's first block is slower still,
/// but its line is outside.
const LATE: &str = "nodes = 5\nwarmup_s = 5\nblocks = 3\nblock_sizes = [500000]
    [[group]]\namong = 'node:2'\nsync_ms = 900
    [[fault]]\ndo = 'caps'\nnodes = 'node:1'\ndownlink_mbit = 1";

/// Runs a command in a directory that has the late scenario, and gives its standard output.
fn output(dir: &Path, arguments: &[&str]) -> String {
    fs::write(dir.join("late.toml"), LATE).expect("a writable directory");
    let mut command = Command::new(env!("CARGO_BIN_EXE_rhizome"));
    let output = command.args(arguments).current_dir(dir).output().expect("the binary runs");
    String::from_utf8(output.stdout).expect("text")
}

#[test]
fn a_broken_deadline_comes_with_the_explanation_of_a_delivery_that_broke_it() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let explained = "was late at node 2";
    for arguments in
        [&["sim", "late.toml"][..], &["sim", "late.toml", "--out", "out"], &["check", "out"]]
    {
        let text = output(dir, arguments);
        assert!(text.contains(explained) && text.contains("where the time went"), "{text}");
    }
    assert!(fs::read_to_string(dir.join("out/report.html")).unwrap().contains(explained));
    assert!(!output(dir, &["check", "out/records.jsonl"]).contains(explained));
    assert!(output(dir, &["check", "out/records.jsonl", "--traces", "out"]).contains(explained));

    let json: Value = serde_json::from_str(&output(dir, &["check", "out", "--json"])).unwrap();
    assert_eq!(json["explanation"]["node"], 2);
    assert_eq!(printed(dir, &["sim", "scenario.toml", "--out", "out"])["explanation"], Value::Null);
}

#[test]
fn explain_draws_its_page_and_exports_the_same_times_for_perfetto() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    output(dir, &["sim", "late.toml", "--out", "out"]);
    let arguments = "explain 2 --from out --node 2 --json --html page.html --perfetto trace.json";
    let explanation = output(dir, &Vec::from_iter(arguments.split(' ')));
    let explanation: Value = serde_json::from_str(&explanation).unwrap();

    let page = fs::read_to_string(dir.join("page.html")).unwrap();
    assert_eq!(page.matches("<i class").count(), explanation["spans"].as_array().unwrap().len());
    assert!(page.contains("uplink of node 0") && !page.contains("NaN"), "{page}");

    let export: Value = serde_json::from_slice(&fs::read(dir.join("trace.json")).unwrap()).unwrap();
    let events = export["traceEvents"].as_array().unwrap();
    let time = |node: u64, phase: &str, name: &str| {
        let is_it = |it: &&Value| it["pid"] == node + 1 && it["ph"] == phase && it["name"] == name;
        events.iter().find(is_it).expect(name)["ts"].as_f64().unwrap() / 1e3
    };
    let took = time(2, "e", "block 2 storing") - time(0, "b", "block 2 accepted");
    assert!((took - explanation["took_ms"].as_f64().unwrap()).abs() < 0.01, "{took}");
    assert!(time(0, "C", "uplink_limit") < time(0, "b", "block 1 accepted"));
}

#[test]
#[ignore = "needs `chromium` on the path"]
#[cfg(unix)]
fn a_browser_draws_every_part_of_the_page() {
    let dir = tempfile::tempdir().unwrap();
    let report = printed(dir.path(), &["sim", "scenario.toml", "--html", "sim.html"]);
    let mut browser = Command::new("chromium");
    browser.args(["--headless", "--dump-dom", "--force-prefers-reduced-motion"]);
    browser.args(["--user-data-dir=profile", "--disable-background-networking"]);
    browser.args(["--disable-component-update", "--disable-sync", "sim.html"]);
    browser.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    let dom = String::from_utf8(browser.current_dir(&dir).output().unwrap().stdout).unwrap();
    let (drawn, _) = dom.split_once("</main>").unwrap();

    let p99 = format!("p99 {} ms", report["latency_ms"]["p99"].as_f64().unwrap().round());
    for words in [
        &p99,
        "✓ held",
        "deadline 1,500 ms",
        "Block 2: p50",
        "Overhead",
        "3 of 3 delivered",
        "Rate limits",
    ] {
        assert!(drawn.contains(words), "no `{words}` in {drawn}");
    }
    assert!(!drawn.contains("NaN") && !drawn.contains("undefined"), "{drawn}");
}
