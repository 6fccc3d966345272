//! The commands that edit a roster file.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use rhizome_node::Roster;

use crate::bad_input::assert_refused;
use crate::commands::text;
use crate::network::{Network, rhizome};

#[test]
fn stakes_are_set_and_entries_removed_and_the_rest_of_the_file_stays() {
    let network = Network::laid_out(4, |layout| layout.nodes[1].stake = 7);
    let file = network.dir.path().join("roster.toml");
    let before = fs::read_to_string(&file).unwrap().replace("stake = 7", "stake = 7 # Bonded.");
    fs::write(&file, &before).unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
    let roster = |args: &[&str]| {
        let mut command = rhizome(["roster"]);
        command.args(args).arg("--roster").arg(&file);
        command
    };
    let [producer, second, third, fourth] =
        [0, 1, 2, 3].map(|at| network.nodes[at].files.key.to_string());
    let by_address = format!("{}=90", network.nodes[1].address);
    assert_refused(&mut roster(&["stake", &by_address, "127.0.0.1:1=5"]), "has no member");
    assert_refused(&mut roster(&["stake", &format!("{second}=-1")]), "a number from 0");
    assert_refused(&mut roster(&["remove", &producer]), "no member is a producer");
    assert_eq!(fs::read_to_string(&file).unwrap(), before);

    text(&mut roster(&["stake", &by_address]));
    assert_eq!(fs::read_to_string(&file).unwrap(), before.replace("stake = 7", "stake = 90"));
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o640);

    let entry = network.dir.path().join("entry.toml");
    let mut keygen = rhizome(["keygen", "--out"]);
    fs::write(&entry, text(keygen.arg(entry.with_extension("key"))) + "stake = 1000\n").unwrap();
    text(&mut roster(&["admit", "--stake", "0", entry.to_str().unwrap()]));
    text(&mut roster(&["stake", &format!("{fourth}=4")]));
    let said = text(&mut roster(&["remove", &second, &third, &second]));
    let after = Roster::parse(&fs::read_to_string(&file).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(after.ids().map(|id| after.member(id).stake)), [1, 4, 0]);
    assert_eq!(said, format!("roster {}: 3 members\n", after.digest()));
}
