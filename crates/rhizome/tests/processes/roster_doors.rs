//! A start, a reload and a `PUT` should judge a roster by one rule. These are the open bugs in which they differ, and
//! each has a page in `journal/bugs/`.

use std::fs;
use std::net::TcpStream;

use rhizome_node::{Finality, Genesis, Member, Positions, Roster, Schedule, Settings};

use crate::commands::client;
use crate::membership::{laid_out, reload, roster, roster_file, start_with};
use crate::network::{Answer, Node, addresses, eventually};

fn of(members: &[Member]) -> Roster {
    roster(Schedule::Any, members, &Vec::from_iter(0..members.len()))
}

fn put(node: &Node, query: &str, text: &str) -> Answer {
    node.request("PUT", &format!("/v1/roster?{query}"), &[], text.as_bytes())
}

fn sift(node: &Node, options: &str, text: &str) -> Answer {
    put(node, &format!("sift=true&seed={}{options}", "ab".repeat(32)), text)
}

fn in_force(node: &Node) -> Roster {
    Roster::from_bytes(&node.get("/v1/roster").body).unwrap()
}

/// Kills a node and starts it again. An error has what the process said as it gave up.
fn restart(node: &mut Node) -> Result<(), String> {
    node.kill();
    let said = node.files.config.with_file_name("said");
    let mut process = node.command().stderr(fs::File::create(&said).unwrap()).spawn().unwrap();
    let has_ended = eventually("the node starts or gives up", || {
        let has_ended = process.try_wait().unwrap().is_some();
        (has_ended || TcpStream::connect(node.files.api).is_ok()).then_some(has_ended)
    });
    node.adopt(process);
    if has_ended { Err(fs::read_to_string(said).unwrap()) } else { Ok(()) }
}

/// Node 2 has a setting of public members, and leaves the roster to follow its pin.
fn leave_and_restart(set: impl FnOnce(&mut Settings)) {
    let (mut network, members) = laid_out(3, |layout| {
        layout.pin(2, 1);
        let leaver = &mut layout.nodes[2];
        (leaver.stake, leaver.settings.listen) = (0, leaver.address.single());
        set(&mut leaver.settings);
    });
    let leaver = &mut network.nodes[2];
    start_with(leaver, &of(&members));
    reload(leaver, &of(&members[..2]));
    if let Err(said) = restart(leaver) {
        let setting = ["advertise", "open_followers"].into_iter().find(|name| said.contains(name));
        panic!("the start refuses {setting:?}, which the reload took: {said}");
    }
}

#[test]
#[should_panic(expected = "the start refuses Some(\"advertise\")")]
fn a_leaver_that_advertises_an_address_starts_with_the_roster_that_it_has_reloaded() {
    leave_and_restart(|settings| settings.advertise = settings.listen.map(Into::into));
}

#[test]
#[should_panic(expected = "the start refuses Some(\"open_followers\")")]
fn so_does_one_that_serves_open_followers() {
    leave_and_restart(|settings| settings.open_followers = Some(2));
}

#[test]
#[should_panic(expected = "the start has taken the older roster")]
fn a_start_takes_no_roster_with_a_lower_number() {
    let (mut network, members) = laid_out(2, |_| {});
    let node = &mut network.nodes[0];
    start_with(node, &of(&members[..1]).with_number(1));
    reload(node, &of(&members).with_number(2));
    fs::write(roster_file(node), of(&members[..1]).with_number(1).to_toml()).unwrap();
    node.request("POST", "/v1/roster/reload", &[], &[]).assert_error(409, "older_roster");
    let is_kept = restart(node).is_err() || in_force(node).number() == 2;
    assert!(is_kept, "the start has taken the older roster");
}

#[test]
#[should_panic(expected = "the backup's roster outranks the newer file")]
fn a_restored_backup_starts_with_the_roster_that_has_the_higher_number() {
    let (mut network, members) = laid_out(2, |_| {});
    let node = &mut network.nodes[0];
    start_with(node, &of(&members[..1]));
    assert_eq!(put(node, "number=1", &of(&members[..1]).to_toml()).status, 200);
    // The directory is now as a backup of it would be, beside the file of a later day.
    fs::write(roster_file(node), of(&members).with_number(2).to_toml()).unwrap();
    restart(node).unwrap();
    assert_eq!(in_force(node).number(), 2, "the backup's roster outranks the newer file");
}

#[test]
#[should_panic(expected = "the repeat has given another roster")]
fn a_sifted_put_that_is_repeated_changes_nothing() {
    let (mut network, mut members) = laid_out(3, |_| {});
    let node = &mut network.nodes[0];
    start_with(node, &of(&members[..2]));
    // A member moves, and a newcomer has its former address.
    let moved = addresses(1).next().unwrap().into();
    members[2].address = std::mem::replace(&mut members[1].address, moved);
    let [first, second] = [(); 2].map(|()| {
        assert_eq!(sift(node, "", &of(&members).to_toml()).status, 200);
        in_force(node).digest()
    });
    assert_eq!(first, second, "the repeat has given another roster");
}

#[test]
#[should_panic(expected = "the node keeps a roster of its own")]
fn a_node_that_has_sifted_against_an_old_file_takes_another_nodes_roster() {
    let (mut network, members) = laid_out(3, |_| {});
    network.nodes[..2].iter_mut().for_each(|node| start_with(node, &of(&members[..2])));
    let [current, emptied, _] = &network.nodes[..] else { unreachable!() };
    // Roster 2 admits a member, whose entry has gone bad in roster 3.
    let second = of(&members).to_toml();
    let third = second.replace(&members[2].address.to_string(), "no port");
    assert_eq!(sift(current, "&number=2", &second).status, 200);
    assert_eq!(sift(current, "&number=3", &third).json()["members"], 3);

    sift(emptied, "&number=3", &third);
    put(emptied, "", &in_force(current).to_toml());
    assert!(in_force(emptied) == in_force(current), "the node keeps a roster of its own");
}

#[test]
#[should_panic(expected = "another node refuses the line")]
fn refound_at_a_node_that_knows_no_epoch_fails_or_writes_a_line_that_all_take() {
    let (mut network, members) = laid_out(2, |_| {});
    let first = of(&members);
    let refounded = first.clone().with_genesis(Genesis::after(0, &first.wish(1), 0));
    network.nodes.iter_mut().for_each(|node| start_with(node, &refounded));
    network.spread([1]);
    network.nodes.iter().for_each(|node| node.await_office(2));
    let hosted = first.clone().with_positions(Positions::Given).with_finality(Finality::Host);
    network.nodes.iter().for_each(|node| drop(reload(node, &hosted)));
    let [other, emptied] = &mut network.nodes[..] else { unreachable!() };
    emptied.kill();
    fs::remove_dir_all(&emptied.files.data_dir).unwrap();
    emptied.start();

    fs::write(roster_file(other), first.to_toml()).unwrap();
    let mut refound = client(emptied, &["roster", "refound", "--above", "1"]);
    if refound.arg("--roster").arg(roster_file(other)).output().unwrap().status.success() {
        let answer = other.request("POST", "/v1/roster/reload", &[], &[]);
        assert_eq!(answer.status, 200, "another node refuses the line: {}", answer.json());
    }
}
