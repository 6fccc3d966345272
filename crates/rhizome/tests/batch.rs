//! `rhizome sim batch` and `rhizome sim compare`.
#![cfg(test)]

use std::fs;
use std::path::Path;
use std::process::Command;

const CASE: &str = "small.toml --seeds 1..12 --producer-cities Frankfurt,Tokyo";

/// The exit code and the standard output of `rhizome sim ARGS`.
fn sim(dir: &Path, args: &str) -> (Option<i32>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rhizome"));
    let output = command.arg("sim").args(args.split(' ')).current_dir(dir).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn a_batch_passes_against_itself_and_fails_when_it_is_slower() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    fs::create_dir(dir.join("cases")).unwrap();
    let scenario = "nodes = 6\nblocks = 2\nblock_sizes = [1000000]\nwarmup_s = 5";
    fs::write(dir.join("cases/small.toml"), scenario).unwrap();
    fs::write(dir.join("cases/suite.txt"), format!("# One case.\n\n{CASE} # Tiny.\n")).unwrap();

    let mut joined = String::new();
    for part in ["1/2", "2/2"] {
        let args = format!("batch --suite cases/suite.txt --part {part} --save part");
        assert_eq!(sim(dir, &args).0, Some(0));
        joined += &fs::read_to_string(dir.join("part")).unwrap();
    }
    fs::write(dir.join("baseline"), joined).unwrap();

    let (code, table) = sim(dir, &format!("batch cases/{CASE} --against baseline"));
    assert_eq!(code, Some(0), "{table}");
    assert!(table.contains("12 pairs of runs, of which 12 are identical"), "{table}");

    let (code, table) =
        sim(dir, &format!("batch cases/{CASE} --mbit 20 --against baseline --save slow"));
    assert_eq!(code, Some(1), "{table}");
    assert!(table.contains("REGRESSION small: p99"), "{table}");
    assert_eq!(sim(dir, "compare baseline slow"), (code, table));

    assert_eq!(sim(dir, "batch cases/small.toml --seeds 13 --against baseline").0, Some(2));
}

#[test]
fn a_batch_without_a_baseline_fails_if_a_run_breaks_a_promise() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = "nodes = 6\nblocks = 2\nblock_sizes = [1000]\nwarmup_s = 5";
    fs::write(dir.path().join("small.toml"), scenario).unwrap();
    fs::write(dir.path().join("slow.toml"), format!("{scenario}\nsync_ms = 2000")).unwrap();
    assert_eq!(sim(dir.path(), "batch small.toml --seeds 1..2").0, Some(0));
    assert_eq!(sim(dir.path(), "batch slow.toml --seeds 1..2").0, Some(1));
}

#[test]
fn a_mistake_in_a_file_is_told_once_and_with_the_files_name() {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("typo.toml", "block_size = 1"),
        ("idle.toml", "fault = [{ do = 'kill', nodes = '' }]"),
        ("calm.toml", "hostile_kinds = ['polluter']"),
        ("map.csv", "no matrix"),
        ("suite.txt", "typo.toml"),
    ] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    for (args, file, mistake) in [
        ("sim typo.toml", "typo.toml", "unknown field"),
        ("devnet typo.toml", "typo.toml", "unknown field"),
        ("sim batch --suite suite.txt", "typo.toml", "unknown field"),
        ("sim idle.toml", "idle.toml", "fault 1: nobody"),
        ("sim calm.toml", "calm.toml", "given to nobody"),
        ("sim --cities map.csv", "map.csv", "line 1"),
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rhizome"));
        let output = command.args(args.split(' ')).current_dir(&dir).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success(), "{args}");
        assert_eq!([file, mistake].map(|words| said.matches(words).count()), [1, 1], "{said}");
    }
}
