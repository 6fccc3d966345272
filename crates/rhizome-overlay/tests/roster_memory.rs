//! The memory that parsing a roster takes. The peak is the whole process's, so this file has only one test.
#![cfg(target_os = "linux")]

use rhizome_overlay::Roster;

fn peak_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").expect("the process's status");
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.expect("a peak").trim().parse::<usize>().expect("a number") >> 10
}

/// Open: see `journal/bugs/b60-crafted-roster-fills-memory.md`.
#[test]
#[should_panic(expected = "parsing the roster took")]
fn a_crafted_roster_takes_at_most_a_quarter_of_a_nodes_gibibyte() {
    // The API lets four tables and twelve values pass for each member that a roster may have.
    let lines = Roster::MAX_MEMBERS / 2 - 1;
    let mut text = String::from_iter((0..lines).map(|key| format!("k{key}.a.a.a.a.a.a.a.a = 1\n")));
    text += &format!("a = [{}]", " 1 ,\n".repeat(11 * Roster::MAX_MEMBERS));
    let before = peak_mib();
    assert!(Roster::from_bytes(text.as_bytes()).is_err());
    let took = peak_mib() - before;
    assert!(took <= 256, "parsing the roster took {took} MiB for {} bytes", text.len());
}
