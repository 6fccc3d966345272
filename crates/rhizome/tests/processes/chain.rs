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
