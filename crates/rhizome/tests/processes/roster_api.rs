//! The roster over HTTP, dry runs, and members' names.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, thread};

use rhizome_node::{Member, Roster, Schedule};
use rustix::process::{Resource, Rlimit, Signal, prlimit};
use serde_json::json;

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::membership::{laid_out, reload, roster, roster_file, start_with};
use crate::network::{Answer, Network, Node, edit, eventually, rhizome};

/// The first `running` of `nodes` are the members, and are ready.
fn started(nodes: usize, running: usize) -> (Network, Vec<Member>) {
    let (mut network, members) = laid_out(nodes, |_| {});
    let running = &mut network.nodes[..running];
    let first = all(&members[..running.len()]);
    running.iter_mut().for_each(|node| start_with(node, &first));
    running.iter().for_each(Node::await_ready);
    (network, members)
}

fn all(members: &[Member]) -> Roster {
    roster(Schedule::Any, members, &Vec::from_iter(0..members.len()))
}

fn named(member: &Member, name: &str) -> Member {
    Member { name: Some(name.parse().unwrap()), ..member.clone() }
}

fn put(node: &Node, query: &str, body: impl AsRef<[u8]>) -> Answer {
    node.request("PUT", &format!("/v1/roster{query}"), &[], body.as_ref())
}

fn in_force(node: &Node) -> Roster {
    let roster = Roster::from_bytes(&node.get("/v1/roster").body).unwrap();
    assert_eq!(node.get("/v1/status").json()["roster"], roster.digest());
    roster
}

fn after_restart(node: &mut Node) -> Roster {
    node.kill();
    node.start();
    in_force(node)
}

#[test]
fn a_dry_run_gives_the_answer_of_the_real_call_and_changes_nothing() {
    let (mut network, mut members) = started(5, 4);
    network.spread([1]);
    let (node, first) = (&mut network.nodes[1], all(&members[..4]));
    members[2] = Member { stake: 2, ..named(&members[2], "Two") };
    let next = roster(Schedule::Any, &members, &[0, 1, 2, 4]).with_horizon(9.try_into().unwrap());
    let mut tried = put(node, "?dry_run=true", next.to_toml()).json();
    let edits = json!([
        {"field": "name", "from": null, "to": "\"Two\""},
        {"field": "stake", "from": "1", "to": "2"},
    ]);
    let changes = json!([
        {"key": members[2].key, "name": "Two", "change": "edited", "edits": edits},
        {"key": members[4].key, "name": null, "change": "joined", "edits": []},
        {"key": members[3].key, "name": null, "change": "left", "edits": []},
    ]);
    assert_eq!(tried["changes"], changes);
    assert_eq!(tried["settings"], json!([{"field": "horizon", "from": null, "to": "9"}]));
    assert_eq!([&tried["dry_run"], &tried["other_witnesses"]], [true, true]);

    fs::write(roster_file(node), next.to_toml()).unwrap();
    let said = text(&mut client(node, &["reload", "--dry-run"]));
    for part in ["1 joined, 1 left", "(Two): name from none to \"Two\", stake from 1 to 2"] {
        assert!(said.contains(part), "{said}");
    }
    fs::write(roster_file(node), "network =").unwrap();
    assert_refused(&mut client(node, &["reload", "--dry-run"]), "line 1");
    assert!(node.get("/v1/status").json()["roster_error"].is_null());
    fs::write(roster_file(node), first.to_toml()).unwrap();
    assert!(in_force(node) == first && after_restart(node) == first);

    tried["dry_run"] = false.into();
    assert_eq!(put(node, "", next.to_toml()).json(), tried);
    assert!(in_force(node) == next && after_restart(node) == next);
}

#[test]
fn a_dry_run_warns_of_loopback_addresses_among_others() {
    let (network, mut members) = started(3, 2);
    let warnings = |members: &[Member]| {
        put(&network.nodes[0], "?dry_run=true", all(members).to_toml()).json()["warnings"].clone()
    };
    assert_eq!(warnings(&members), json!([]));
    // A dry run dials nobody.
    members[2].address = "192.0.2.1:7400".parse().unwrap();
    assert!(warnings(&members)[0].as_str().unwrap().contains("cannot reach 2 of the members"));
}

#[test]
fn the_roster_comes_back_in_the_order_in_which_it_was_put() {
    let (network, members) = started(4, 3);
    for order in [&[2, 3, 0, 1][..], &[1, 0, 3], &[3, 2, 1, 0]] {
        let next = roster(Schedule::Any, &members, order);
        assert_eq!(put(&network.nodes[0], "", next.to_toml()).status, 200);
        assert_eq!(in_force(&network.nodes[0]), next);
    }
}

#[test]
fn a_refused_roster_changes_nothing_and_a_dry_run_gives_the_same_reason() {
    let (mut network, members) = started(3, 3);
    network.spread([1]);
    let (node, first) = (&mut network.nodes[1], all(&members));
    let good = first.to_toml();
    let with = |line: &str| format!("{good}{line}\n").into_bytes();
    let utf_16 = format!("\u{feff}{good}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (body, error, because) in [
        (vec![], "bad_roster", "missing field `network`"),
        (utf_16, "bad_roster", "not UTF-8"),
        (with("stake = -1"), "bad_roster", "line "),
        (with(r#"name = "\u001b[2J""#), "bad_roster", "control character U+001B"),
        (with(r#"name = "a\u202eb""#), "bad_roster", "control character U+202E"),
        (with(r#""\u001b[2J" = 1"#), "bad_roster", "unknown field ` [2J`"),
        (with(&format!("name = '{}'", "x".repeat(81))), "bad_roster", "1 to 80 characters"),
        (good.replace("\"test\"", "\"other\"").into(), "bad_roster", "another network"),
        (roster(Schedule::Any, &members, &[0, 2]).to_toml().into(), "bad_roster", "pin"),
        (good.replace("= 1048576", "= 9").into(), "disowning", "disowns 1 blocks"),
    ] {
        let refusal = put(node, "", &body).assert_error(422, error);
        assert!(refusal["message"].as_str().unwrap().contains(because), "{refusal}");
        assert_eq!(put(node, "?dry_run=true", &body).json(), refusal);
    }
    let disowning = put(node, "?dry_run=true&disown=true", good.replace("= 1048576", "= 9"));
    assert_eq!(disowning.json()["disowned"], 1);

    let next = with("name = 'Three'");
    for query in ["?dryrun=true", "?dry_run=maybe", "?dry_run"] {
        put(node, query, &next).assert_error(400, "bad_query");
    }
    put(node, "", vec![b' '; (32 << 20) + 1]).assert_error(413, "too_large");
    for values in ["1,".repeat(15 << 20), "{a=1},".repeat(1 << 20)] {
        put(node, "", format!("a = [{values}]")).assert_error(413, "too_large");
    }
    let tables = String::from_iter((0..60_000).map(|key| format!("k{key}.a.a.a.a.a.a.a.a=1\n")));
    for body in [tables, format!("a = [{}]", "1,".repeat(1 << 20))] {
        put(node, "", body).assert_error(413, "too_large");
    }
    let compressed = [("content-encoding", "gzip")];
    node.request("PUT", "/v1/roster", &compressed, &next).assert_error(415, "encoded");
    node.request_as_stranger("PUT", "/v1/roster", &[], &next).assert_error(401, "unauthorized");
    let short_files = Rlimit { current: Some(500), maximum: Some(500) };
    prlimit(Some(node.pid()), Resource::Fsize, short_files).unwrap();
    put(node, "", &next).assert_error(507, "disk");
    assert!(node.get("/v1/status").json()["roster_error"].is_null());
    assert!(in_force(node) == first && after_restart(node) == first);
}

#[test]
fn a_roster_that_was_put_outranks_the_file_until_the_operator_replaces_it() {
    let (mut network, members) = started(1, 1);
    let node = &mut network.nodes[0];
    let [given, edited] = ["given", "edited"].map(|name| all(&[named(&members[0], name)]));
    let from_windows = |roster: &Roster| {
        format!("\u{feff}# Our validators\n{}\n", roster.to_toml()).replace('\n', "\r\n")
    };
    let roster_error = |node: &Node| node.get("/v1/status").json()["roster_error"].take();
    let advice = "rhizome reload --replace";
    for by_restart in [true, false] {
        assert_eq!(put(node, "", from_windows(&given)).status, 200);
        fs::write(roster_file(node), from_windows(&all(&members))).unwrap();
        text(&mut client(node, &["reload"]));
        assert!(in_force(node) == given && after_restart(node) == given);
        assert!(roster_error(node).is_null());

        fs::write(roster_file(node), from_windows(&edited)).unwrap();
        assert_refused(rhizome(["config", "check", "--config"]).arg(&node.files.config), advice);
        if by_restart {
            after_restart(node);
        } else {
            node.request("POST", "/v1/roster/reload", &[], b"").assert_error(422, "edited_file");
        }
        assert_eq!(in_force(node), given, "an edit has dropped the roster that was put");
        assert!(roster_error(node).as_str().unwrap().contains(advice));
        let said = text(&mut client(node, &["reload", "--replace", "--dry-run"]));
        assert!(said.contains("name from \"given\" to \"edited\""), "{said}");
        assert_eq!(after_restart(node), given);

        text(&mut client(node, &["reload", "--replace"]));
        assert!(in_force(node) == edited && roster_error(node).is_null());
        fs::write(roster_file(node), all(&members).to_toml()).unwrap();
        assert_eq!(after_restart(node), all(&members), "undoing the edit brings nothing back");
    }

    // A file that has caught up with the client takes over, and may then be edited.
    for by_restart in [true, false] {
        assert_eq!(put(node, "", given.to_toml()).status, 200);
        for roster in [&given, &edited] {
            if by_restart {
                fs::write(roster_file(node), from_windows(roster)).unwrap();
                after_restart(node);
            } else {
                reload(node, roster);
            }
            assert!(in_force(node) == *roster && roster_error(node).is_null());
        }
    }

    // The client's next roster overrules an edit that waits.
    assert_eq!(put(node, "", given.to_toml()).status, 200);
    fs::write(roster_file(node), all(&members).to_toml()).unwrap();
    assert!(after_restart(node) == given && roster_error(node).is_string());
    assert_eq!(put(node, "", edited.to_toml()).status, 200);
    assert!(roster_error(node).is_null());
    assert!(after_restart(node) == edited && roster_error(node).is_null());

    assert_eq!(put(node, "", given.to_toml()).status, 200);
    node.kill();
    edit(&node.path("roster"), |bytes| bytes.truncate(bytes.len() - 1));
    node.start();
    assert_eq!(after_restart(node), given, "the mirror stands in");
    node.kill();
    for copy in ["roster", "roster.mirror"] {
        edit(&node.path(copy), |bytes| bytes.truncate(bytes.len() - 1));
    }
    assert_refused(&mut node.command(), "it is damaged; put the present roster in the roster file");
}

/// Open: see `journal/bugs/b12-given-roster-is-dropped.md`.
#[test]
#[should_panic(expected = "the roster that was put is dropped")]
fn a_roster_that_was_put_outlasts_a_lost_disk() {
    let (mut network, mut members) = started(2, 2);
    members[0] = named(&members[0], "given");
    let given = all(&members);
    network.nodes.iter().for_each(|node| assert_eq!(put(node, "", given.to_toml()).status, 200));
    let node = &mut network.nodes[1];
    node.kill();
    fs::remove_dir_all(&node.files.data_dir).unwrap();
    node.start();
    eventually("it has its peer again", || {
        node.get("/v1/peers").json()["neighbours"].get(0).cloned()
    });
    assert!(in_force(node) == given, "the roster that was put is dropped");
}

#[test]
fn a_kill_during_puts_leaves_the_last_roster_that_was_accepted_or_the_next() {
    let (mut network, members) = started(1, 1);
    let numbered = |number: u64| all(&[named(&members[0], &number.to_string())]);
    let (node, accepted) = (&mut network.nodes[0], AtomicU64::new(0));
    for round in 0..10 {
        let (url, before) = (format!("http://{}/v1/roster", node.files.api), accepted.load(SeqCst));
        let put = |roster: Roster| {
            let request = ureq::put(&url).config().proxy(None).build();
            request.header("authorization", node.bearer()).send(roster.to_toml())
        };
        thread::scope(|scope| {
            scope.spawn(|| {
                while put(numbered(accepted.load(SeqCst) + 1)).is_ok() {
                    accepted.fetch_add(1, SeqCst);
                }
            });
            eventually("one is accepted", || (accepted.load(SeqCst) > before).then_some(()));
            thread::sleep(Duration::from_micros(round * 700));
            node.signal(Signal::KILL);
        });
        let last = accepted.load(SeqCst);
        assert!([numbered(last), numbered(last + 1)].contains(&after_restart(node)));
    }
}

#[test]
fn names_are_shown_as_text_and_make_no_new_epoch() {
    let (network, members) = started(3, 3);
    network.nodes.iter().for_each(|node| node.await_office(3));
    let node = &network.nodes[1];
    let epoch = || node.get("/v1/status").json()["epoch"]["hash"].take();
    let (before, names) = (epoch(), ["Zürich \"0\" \\", "<script>1</script> & co", "二"]);
    let next = all(&[0, 1, 2].map(|index| named(&members[index], names[index])));
    for node in &network.nodes {
        assert_eq!(put(node, "", next.to_toml()).json()["other_witnesses"], false);
        assert_eq!(node.get("/v1/status").json()["epoch"]["is_changing"], false);
        assert_eq!(in_force(node), next);
    }
    network.spread([1]);
    assert_eq!(epoch(), before);

    let status = text(&mut client(node, &["status"]));
    assert!(names.iter().all(|name| status.contains(name)), "{status}");
    let page = network.dir.path().join("page.html");
    let explained = text(&mut client(node, &["explain", "1", "--html", page.to_str().unwrap()]));
    assert!(explained.contains(names[1]), "{explained}");
    let page = fs::read_to_string(page).unwrap();
    assert!(page.contains("&lt;script>1&lt;/script> &amp; co") && !page.contains("<script>1"));
    assert!(!String::from_utf8(node.get("/metrics").body).unwrap().contains("script>"));
}

#[test]
fn a_dry_run_fails_as_the_real_call_does_while_the_roster_file_is_missing() {
    let network = crate::network::Network::ready(1);
    let node = &network.nodes[0];
    let text = node.get("/v1/roster").body;
    fs::remove_file(network.dir.path().join("roster.toml")).unwrap();
    let [dry, real] = ["?dry_run=true", ""].map(|query| put(node, query, &text));
    assert_ne!(real.status, 200);
    assert_eq!((dry.status, dry.json()), (real.status, real.json()));
}

#[test]
fn a_roster_never_replaces_one_with_a_higher_number_unless_the_operator_says_so() {
    let (mut network, members) = started(4, 4);
    let (node, first) = (&mut network.nodes[1], all(&members));
    let numbered = |number| first.clone().with_horizon(9.try_into().unwrap()).with_number(number);
    assert_eq!(put(node, "?number=7", numbered(0).to_toml()).status, 200);
    assert_eq!(after_restart(node), numbered(7));
    assert_eq!(put(node, "", numbered(7).to_toml()).status, 200);
    for (query, older) in [
        ("", numbered(6)),
        ("", numbered(0)),
        ("?dry_run=true", numbered(6)),
        ("?number=7", first.clone()),
    ] {
        assert_eq!(
            put(node, query, older.to_toml()).assert_error(409, "older_roster")["number"],
            7
        );
    }
    put(node, "?number=-1", first.to_toml()).assert_error(400, "bad_query");
    assert_eq!(in_force(node), numbered(7));

    text(&mut client(node, &["reload", "--replace"]));
    assert_eq!(in_force(node), first);
    reload(node, &numbered(3));
    reload(node, &first.clone().with_number(3));
    fs::write(roster_file(node), numbered(2).to_toml()).unwrap();
    node.request("POST", "/v1/roster/reload", &[], b"").assert_error(409, "older_roster");
}

#[test]
fn sifting_takes_the_good_entries_and_keeps_a_producer_whose_entry_has_gone_bad() {
    let (network, members) = started(7, 4);
    network.spread([1]);
    let entries = [
        members[0].to_toml().replace("generators = \"", "stake = 2\ngenerators = \"x"),
        members[1].to_toml(),
        members[2].to_toml(),
        Member { address: members[3].address.clone(), ..members[4].clone() }.to_toml(),
        members[3].to_toml(),
        "[[member]]\nkey = 5\n".to_owned(),
        Member { stake: 0, ..members[5].clone() }.to_toml(),
    ];
    let body = format!("network = \"test\"\nmax_block_size = {}\n{}", 1 << 20, entries.concat());
    let (node, query) =
        (&network.nodes[1], format!("?sift=true&seed={}&number=1", "ab".repeat(32)));
    put(node, "", &body).assert_error(422, "bad_roster");
    for bad in ["?sift=true", "?sift=true&seed=ab", &query.replace("sift=true&", "")] {
        put(node, bad, &body).assert_error(400, "bad_query");
    }
    put(node, &query, body.replace("key = 5", "key = [")).assert_error(422, "bad_roster");

    let taken = put(node, &query, &body).json();
    let sifted = taken["sifted"].as_array().unwrap().iter();
    let found = Vec::from_iter(
        sifted.map(|entry| json!([entry["index"], entry["key"], entry["is_member"]])),
    );
    assert_eq!(
        json!(found),
        json!([[0, members[0].key, true], [3, members[4].key, false], [5, null, false]])
    );
    assert_eq!(taken["sifted"][1]["error"], "`address` is the same as that of member 4");
    assert_eq!((&taken["members"], &taken["disowned"]), (&json!(5), &json!(0)));
    let roster = in_force(node);
    let entry = |index: usize| roster.member(roster.find(&members[index].key).unwrap());
    assert_eq!(*entry(0), Member { stake: 2, ..members[0].clone() });
    assert_ne!(entry(5).salt, members[5].salt);
    for node in &network.nodes[..4] {
        assert_eq!(put(node, &query, &body).json()["roster"], roster.digest());
    }
    network.nodes[0].publish(2, b"a block");
    node.await_bytes(2, b"a block");
}
