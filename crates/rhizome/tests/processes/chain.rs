//! The example chain in Python, which checks each of its steps itself.

use std::process::Command;

use crate::commands::text;
use crate::python::lacks_python;

#[test]
#[ignore = "long: 15 processes for half a minute"]
fn seven_validators_keep_one_chain_through_30_percent_loss_over_http_alone() {
    if lacks_python() {
        return;
    }
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/chain.py");
    let said = text(Command::new("python3").args([
        "-B",
        example,
        "--rhizome",
        env!("CARGO_BIN_EXE_rhizome"),
    ]));
    for step in [
        "remote signer signed",
        "has joined",
        "has left",
        "from the archives",
        "6 validators agree",
    ] {
        assert!(said.contains(step), "{said}");
    }
    let words = said.rsplit(';').next().unwrap().split(' ');
    let [lost, all] = Vec::from_iter(words.filter_map(|word| word.parse::<f64>().ok()))[..] else {
        panic!("{said}")
    };
    assert!((0.28..0.32).contains(&(lost / all)), "{said}");
}

/// Starts four validators and kills the first, for which the chain then waits. A test's own lines follow.
const WAITING_CHAIN: &str = r#"
import shutil, sys, tempfile, tomllib
from contextlib import closing
from pathlib import Path
from chain_network import Network
from chain_validator import read_log, to_toml

with tempfile.TemporaryDirectory() as root, closing(Network(sys.argv[1], Path(root), 4, 0)) as network:
    heights = lambda: [len(read_log(network.home(index))) for index in range(4)]
    (network.root / "addresses").write_text("".join(f"{host}:{port}\n" for host, port in network.public))
    network.command("init", "--dir", ".", "--addresses", "addresses", "--producers", "4")
    roster = tomllib.loads((network.root / "roster.toml").read_text())
    genesis = to_toml({**roster, "member": [{**entry, "stake": 1} for entry in roster["member"]]})
    (network.root / "roster.toml").write_text(genesis)
    for index in range(4):
        (network.home(index) / "genesis.toml").write_text(genesis)
        network.start(index)
    network.wait_until("the chain begins", lambda: min(heights()) >= 5)
    network.kill(0)
    network.wait_until("the chain waits", lambda: len(set(heights()[1:])) == 1 and heights()[1] % 4 == 0)
"#;

/// All restart. The log of validator 0 is cut short, so that it is sure to be behind.
const RESTARTS: &str = r#"
    network.close()
    log, before = network.home(0) / "decided", max(heights())
    log.write_text(log.read_text().splitlines(keepends=True)[0])
    for index in range(4):
        network.start(index)
    network.wait_until("the chain goes on", lambda: min(heights()) >= before + 8)
    print("it goes on")
"#;

/// Validator 0 loses its node's data, and then its own files too. Without those it first proposes height 1 again.
const LOST_DISKS: &str = r#"
    home = network.home(0)
    for loses_own_files in (False, True):
        before = max(heights())
        shutil.rmtree(home / "data")
        if loses_own_files:
            (home / "decided").unlink()
            shutil.rmtree(home / "archive")
            shutil.rmtree(home / "proposed")
        network.start(0)
        network.wait_until("the chain goes on", lambda: min(heights()) >= before + 8)
        word = network.node(0).status()["word"]
        assert word >= before, f"the node was told {word}, and the chain was at {before}"
        assert not any(network.node(index).evidence() for index in range(4))
        network.kill(0)
        network.wait_until("the chain waits", lambda: len(set(heights()[1:])) == 1 and heights()[1] % 4 == 0)
    print("it goes on")
"#;

fn assert_goes_on_after(faults: &str) {
    if lacks_python() {
        return;
    }
    let mut command = Command::new("python3");
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples"));
    let script = format!("{WAITING_CHAIN}{faults}");
    let said = text(command.args(["-B", "-c", &script, env!("CARGO_BIN_EXE_rhizome")]));
    assert!(said.contains("it goes on"), "{said}");
}

#[test]
fn a_validator_that_is_behind_catches_up_although_the_others_have_restarted() {
    assert_goes_on_after(RESTARTS);
}

#[test]
fn a_validator_that_has_lost_its_disk_proposes_again_and_signs_no_height_twice() {
    assert_goes_on_after(LOST_DISKS);
}
