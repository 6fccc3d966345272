//! Who draws salts, and what `init` lets producers sign.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Output;

use rhizome_mesh::PeerId;
use rhizome_node::{Identity, Member, Roster, Schedule};
use rhizome_overlay::lot;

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
    assert_eq!(init("given", "--producers 3 --given-leaders").schedule(), Schedule::Given);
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

#[test]
fn admit_takes_no_stake_on_the_word_of_an_entry() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, path) = (dir.path(), dir.path().join("roster.toml"));
    fs::write(&path, "network = \"ours\"\n").unwrap();
    for (name, flags, claim) in
        [("a", "1 --producer", ""), ("b", "2", "stake = 0\n"), ("c", "3", "stake = 1000000\n")]
    {
        let entry = run(dir, &format!("keygen --out {name}.key --address 127.0.0.1:{flags}"));
        fs::write(dir.join(name), [&entry.stdout, claim.as_bytes()].concat()).unwrap();
    }
    let admit = |entries: &str| run(dir, &format!("roster admit --roster roster.toml {entries}"));
    let said = String::from_utf8(admit("a b c").stderr).unwrap();
    assert!(said.contains("c claims a stake of 1000000") && said.contains("`--stake`"), "{said}");
    assert_eq!(fs::read_to_string(&path).unwrap(), "network = \"ours\"\n");

    assert!(admit("a b").status.success() && admit("--stake 7 c").status.success());
    let roster = read_roster(&path);
    assert_eq!(Vec::from_iter(roster.ids().map(|id| roster.member(id).stake)), [1, 0, 7]);
}

/// The winners of the first member's four slots that go by lot alone.
fn by_lot(roster: &Roster) -> Vec<Member> {
    let mut ids = Vec::from_iter(roster.ids().skip(1));
    ids.sort_by_cached_key(|&id| lot(roster, PeerId(0), id).to_bits());
    Vec::from_iter(ids[..4].iter().map(|&id| roster.member(id).clone()))
}

/// Four honest picks among 100 members would all win once in millions.
#[test]
fn keys_that_are_admitted_to_a_roster_file_do_not_win_all_of_a_victims_random_slots() {
    let identity = |seed: u16| Identity::from_secret(blake3::hash(&seed.to_le_bytes()).into());
    let address = |seed| SocketAddr::from(([192, 0, 2, 1], seed));
    let relay = |seed| Member::relay(&identity(seed), address(seed));
    let roster =
        |entries: Vec<Member>| Roster::new("test", 1500, 1, Schedule::Any, entries).unwrap();
    let victim = Member::producer(&identity(100), address(100), 1500).unwrap();
    let honest = Vec::from_iter([victim.clone()].into_iter().chain((1..100).map(relay)));
    let candidates = (1000..5000).map(|seed| Member { salt: [7; 16], ..relay(seed) });
    let ground = by_lot(&roster([victim].into_iter().chain(candidates).collect()));
    assert_eq!(by_lot(&roster([&honest[..], &ground].concat())), ground, "the control");

    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("roster.toml");
    fs::write(&path, roster(honest).to_toml()).unwrap();
    fs::write(dir.path().join("ground"), String::from_iter(ground.iter().map(Member::to_toml)))
        .unwrap();
    assert!(run(dir.path(), "roster admit --roster roster.toml ground").status.success());
    let is_ground = |winner: &Member| ground.iter().any(|entry| entry.key == winner.key);
    assert!(!by_lot(&read_roster(&path)).iter().all(is_ground));
}

#[test]
fn a_strangers_entry_cannot_steer_the_terminal() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for line in [r#"address = "\u001b[2K\u202e\nadmitted""#, r#""\u001b]52;\u0007\n" = 1"#] {
        fs::write(&file, format!("[[member]]\n{line}\n")).unwrap();
        let mut admit = rhizome(["roster", "admit", "--roster", "unused"]);
        let said = String::from_utf8(admit.arg(file.path()).output().unwrap().stderr).unwrap();
        let is_plain = said.trim_end().chars().all(|char| matches!(char, ' '..='~'));
        assert!(said.contains("is no entry") && is_plain, "{said:?}");
    }
}

#[test]
fn producers_whose_terms_overlap_need_a_schedule() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, path) = (dir.path(), dir.path().join("net/roster.toml"));
    fs::write(dir.join("hosts"), "127.0.0.1:1\n127.0.0.1:2\n").unwrap();
    assert!(run(dir, "init --dir net --addresses hosts").status.success());
    let text = fs::read_to_string(&path).unwrap();
    let silent: String =
        text.split_inclusive('\n').filter(|line| !line.starts_with("schedule")).collect();
    let entry = run(dir, "keygen --out key --address 127.0.0.1:3 --producer").stdout;
    let entry = String::from_utf8(entry).unwrap();
    fs::write(dir.join("entry"), &entry).unwrap();
    let is_refused = |roster: &str, line: &str| {
        fs::write(&path, roster).unwrap();
        let output = run(dir, line);
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.success(), !said.contains("needs `schedule"), "{said}");
        !output.status.success()
    };
    let (check, both) =
        ("config check --config net/node-0/rhizome.toml", format!("{silent}\n{entry}"));
    assert!(!is_refused(&silent, check));
    assert!(is_refused(&silent, "roster admit --roster net/roster.toml entry"));
    assert!(is_refused(&both, check));
    assert!(is_refused(&both, "run --config net/node-0/rhizome.toml"));
    assert!(!is_refused(&format!("schedule = \"any\"\n{both}"), check));
    assert_eq!(Roster::parse(&both).unwrap().with_schedule(|_| None).check_schedule(), Ok(()));
}
