//! The memory that parsing a roster takes. The peak is the whole process's, so this file has only one test.
#![cfg(target_os = "linux")]

use rhizome_overlay::Roster;

fn peak_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").expect("the process's status");
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.expect("a peak").trim().parse::<usize>().expect("a number") >> 10
}

/// The longest text of this form that the API lets pass.
fn longest(text_with: impl Fn(usize) -> String) -> String {
    let mut count = 0;
    for step in (10..21).rev().map(|bit| 1 << bit) {
        let text = text_with(count + step);
        if text.len() <= 32 << 20 && !Roster::is_too_intricate(text.as_bytes()) {
            count += step;
        }
    }
    assert!(count > 0);
    text_with(count)
}

#[test]
fn a_crafted_roster_takes_at_most_a_quarter_of_a_nodes_gibibyte() {
    let tables =
        |count| String::from_iter((0..count).map(|key| format!("k{key}.a.a.a.a.a.a.a.a = 1\n")));
    let values = |count, value: &str| format!("a = [{}]", value.repeat(count));
    let before = peak_mib();
    for text in [
        longest(|count| tables(count) + &values(2 * count, " 1 ,\n")),
        longest(tables),
        longest(|count| values(count, "1,")),
        longest(|count| values(count, "{a=1},")),
        longest(|count| format!("network = 'a'\n{}", "[[member]]\n".repeat(count))),
    ] {
        assert!(Roster::from_bytes(text.as_bytes()).is_err());
        let took = peak_mib() - before;
        println!("{took} MiB after {} bytes", text.len());
        assert!(took <= 256, "parsing the roster took {took} MiB for {} bytes", text.len());
    }
}
