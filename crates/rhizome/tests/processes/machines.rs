//! `scripts/machines.py`, with all the nodes on one machine.

use std::fs;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::commands::text;
use crate::network::ports;
use crate::python::lacks_python;

#[test]
fn a_packed_run_gives_the_table_of_where_the_time_went() {
    if lacks_python() {
        return;
    }
    let (dir, port) = (tempfile::tempdir().unwrap(), ports::reserve(5));
    let machines = |arguments: &str| {
        let script = format!(
            "import machines as m; m.CLOCK_PORT, m.FIRST_PORT, m.FORMING_S = {port}, {port} + 1, 8; m.main()"
        );
        let mut command = Command::new("python3");
        command.args(["-B", "-c", &script, "--rhizome", env!("CARGO_BIN_EXE_rhizome")]);
        command.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts"));
        command.env("RHIZOME_KERNEL", "portable");
        text(command.args(arguments.split_whitespace()).current_dir(&dir))
    };
    fs::write(dir.path().join("hosts"), "127.0.0.1 Europe\n".repeat(4)).unwrap();
    fs::create_dir(dir.path().join("collected")).unwrap();
    machines("lay-out run --hosts hosts --loss 0 --blocks 2 --scale 10");
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
    machines(&format!(
        "play run --start-at {} --host 127.0.0.1 --interface lo --data data --out out --pack collected/one.zip",
        now + 2
    ));

    let table = machines("table collected");
    assert!(table.contains("Kernels: portable on 1"), "{table}");
    // A tenth of 8 MiB takes 224 ms at a tenth of 300 Mbit/s.
    assert!(table.contains("One copy takes 224 ms"), "{table}");
    let median = |name: &str| {
        let row = table.lines().find(|line| line.starts_with(&format!("| {name} |")));
        let cell = row.and_then(|row| row.split('|').nth(2)).unwrap_or_default();
        cell.trim().replace(',', "").parse::<f64>().unwrap_or_else(|_| panic!("{name}: {table}"))
    };
    let phases = ["The header", "A first generation", "Enough", "Synced"].map(median);
    assert!(phases.is_sorted() && phases[0] >= 0.0, "{table}");
    assert!(median("**All 6 deliveries**") > 0.0 && median("Computing, in the nodes") > 0.0);
    assert!(machines("sum-up run collected").contains("1 of 1 machines recorded the whole run"));

    let plot = machines("plot --series <new> collected collected");
    assert_eq!(plot.matches("<polyline").count(), 2, "{plot}");
    assert!(plot.contains("&lt;new&gt;: p99 "), "{plot}");
}
