//! Who draws salts, and what `init` lets producers sign.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Output;

use rhizome_node::{Member, Roster, Schedule};

use crate::network::rhizome;

fn run(dir: &Path, line: &str) -> Output {
    rhizome(line.split(' ')).current_dir(dir).output().unwrap()
}

fn read_roster(path: &Path) -> Roster {
    Roster::parse(&fs::read_to_string(path).unwrap()).unwrap()
}

fn salts(roster: &Roster) -> BTreeSet<[u8; 16]> {
    let all = roster.ids().map(|id| roster.member(id).salt);
    all.filter(|salt| *salt != Member::NO_SALT).collect()
}

#[test]
fn init_draws_salts_and_gives_each_height_to_one_producer() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("hosts"), "127.0.0.1:1\n127.0.0.1:2\n127.0.0.1:3\n").unwrap();
    let init = |name: &str, flags: &str| {
        let output = run(dir.path(), &format!("init --dir {name} --addresses hosts {flags}"));
        assert!(output.status.success(), "{output:?}");
        read_roster(&dir.path().join(name).join("roster.toml"))
    };
    let roster = init("turns", "--producers 3");
    assert_eq!(salts(&roster).len(), 3);
    for height in 1..10 {
        assert_eq!(roster.ids().filter(|&id| roster.may_produce(id, height)).count(), 1);
    }
    assert_eq!(init("any", "--producers 3 --any-height").schedule(), Schedule::Any);
}

#[test]
fn admit_replaces_an_entrys_salt_and_leaves_the_roster_alone_if_it_refuses() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, chosen) = (dir.path(), format!("salt = \"{}\"\n", "07".repeat(16)));
    let path = dir.join("roster.toml");
    fs::write(&path, "# Ours.\nnetwork = \"ours\"\nschedule = \"any\"").unwrap();
    for (name, flags) in [("a", "1 --producer"), ("b", "2"), ("c", "3")] {
        let entry = run(dir, &format!("keygen --out {name}.key --address 127.0.0.1:{flags}"));
        fs::write(dir.join(name), [&entry.stdout, chosen.as_bytes()].concat()).unwrap();
    }
    let admit = |entries: &str| run(dir, &format!("roster admit --roster roster.toml {entries}"));
    let said = String::from_utf8(admit("a b").stdout).unwrap();
    assert!(said.contains("producer = true") && said.contains("2 members"), "{said}");
    let (before, first_salts) = (fs::read(&path).unwrap(), salts(&read_roster(&path)));
    assert!(before.starts_with(b"# Ours.") && first_salts.len() == 2);
    assert!(!first_salts.contains(&[7; 16]));

    let greedy = format!("mtu = 1400\n{}", fs::read_to_string(dir.join("c")).unwrap());
    fs::write(dir.join("greedy"), greedy).unwrap();
    let key_file = fs::read_to_string(dir.join("c.key")).unwrap();
    for entries in ["c b", "c c", "greedy", "c.key", "missing"] {
        let output = admit(entries);
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        let secret = key_file.split('"').nth(1).unwrap();
        assert!(!String::from_utf8_lossy(&output.stderr).contains(secret));
        assert_eq!(fs::read(&path).unwrap(), before);
    }
    assert!(admit("c").status.success());
    let all = salts(&read_roster(&path));
    assert!(all.len() == 3 && all.is_superset(&first_salts));
}
