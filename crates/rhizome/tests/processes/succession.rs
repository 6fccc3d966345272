//! Rosters that need a line `genesis`, and what `config check` says of the witnesses.

use std::fs;
use std::process::Command;

use rhizome_node::{
    Config, ConfigError, Genesis, Member, MemberAddress, ReloadError, Roster, Schedule, Standing,
};

use crate::bad_input::assert_refused;
use crate::commands::{client, text};
use crate::epochs::{await_epoch, await_status};
use crate::membership::{laid_out, reload, roster, roster_file, start_with};
use crate::network::{Network, Node, rhizome};

const TOO_FEW: &str = "witnesses that it takes to go on confirming";
const ALL: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];

fn check(node: &Node) -> Command {
    let mut command = rhizome(["config", "check", "--config"]);
    command.arg(&node.files.config);
    command
}

fn warnings(node: &Node, roster: &Roster) -> String {
    fs::write(roster_file(node), roster.to_toml()).unwrap();
    let output = check(node).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[track_caller]
fn assert_reload_refused(node: &Node, roster: &Roster, because: &str) {
    fs::write(roster_file(node), roster.to_toml()).unwrap();
    assert_refused(&mut check(node), because);
    let output = client(node, &["reload"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(because), "{said}");
}

/// Two of seven members run and have a block. The text is the line `genesis` that their status prints.
fn two_of_seven() -> (Network, Vec<Member>, String) {
    let (mut network, members) = laid_out(7, |_| {});
    let first = roster(Schedule::Any, &members, &ALL[..2]);
    network.nodes[..2].iter_mut().for_each(|node| start_with(node, &first));
    network.spread([1]);
    network.nodes[..2].iter().for_each(Node::await_ready);
    let status = await_status(&network.nodes[1], &["genesis = "]);
    let line = status.lines().find(|line| line.starts_with("genesis = ")).unwrap();
    (network, members, line.to_owned())
}

/// Two newcomers beside one old member are a quorum, and leave it a third.
fn three(members: &[Member]) -> Roster {
    let mut members = members.to_vec();
    members[1].stake = 0;
    roster(Schedule::Any, &members, &ALL[..4])
}

#[test]
fn newcomers_that_would_be_a_quorum_need_the_line_that_the_refusal_gives() {
    let (mut network, members, line) = two_of_seven();
    let next = three(&members);
    let of_their_own = next.clone().with_genesis(Genesis::of(&next.wish(1)));
    for wrong in [&of_their_own, &next] {
        assert_reload_refused(&network.nodes[1], wrong, &line);
    }
    let node = &mut network.nodes[1];
    node.kill();
    assert_refused(&mut check(node), &line);

    let next = Roster::parse(&format!("{line}\n{}", next.to_toml())).unwrap();
    network.nodes[1..4].iter_mut().for_each(|node| start_with(node, &next));
    reload(&network.nodes[0], &next);
    await_epoch(&network.nodes[0], 1, 3);
    network.spread([2]);
    network.nodes[3].await_blocks([1]);
    assert!(warnings(&network.nodes[0], &of_their_own).contains(&line));
}

/// A start cannot tell such a roster from one that it has missed, and so takes it.
#[test]
fn newcomers_that_would_be_a_quorum_join_the_chain_of_members_that_restart_without_the_line() {
    let (mut network, members, line) = two_of_seven();
    let next = three(&members);
    network.nodes[..2].iter_mut().for_each(Node::kill);
    network.nodes[..4].iter_mut().for_each(|node| start_with(node, &next));
    await_epoch(&network.nodes[0], 1, 3);
    network.spread([2]);
    for node in &network.nodes[2..4] {
        node.await_blocks([1]);
        await_status(node, &[&line]);
    }
}

#[test]
fn newcomers_with_over_two_thirds_of_the_stake_must_join_without_it_first() {
    let (mut network, members, line) = two_of_seven();
    let all = roster(Schedule::Any, &members, &ALL);
    let with_line = Roster::parse(&format!("{line}\n{}", all.to_toml())).unwrap();
    for early in [&all, &with_line] {
        assert_reload_refused(&network.nodes[0], early, "with `stake = 0` first");
    }
    // The second node is down during both edits.
    network.nodes[1].kill();
    let mut unstaked = members.clone();
    unstaked[2..].iter_mut().for_each(|member| member.stake = 0);
    let between = roster(Schedule::Any, &unstaked, &ALL);
    reload(&network.nodes[0], &between);
    network.nodes[2..].iter_mut().for_each(|node| start_with(node, &between));
    for node in &network.nodes[2..] {
        await_status(node, &["epoch    0", "this node is no witness"]);
    }

    assert!(!warnings(&network.nodes[0], &all).contains("genesis"));
    [0, 2, 3, 4, 5, 6].into_iter().for_each(|at| drop(reload(&network.nodes[at], &all)));
    start_with(&mut network.nodes[1], &with_line);
    await_epoch(&network.nodes[0], 1, 7);
    network.spread([2]);
}

/// Five newcomers get most of the stake in two steps, while the last of four founders is down. No roster has a `genesis`.
fn a_founder_misses_two_rosters() -> (Network, Roster) {
    let (mut network, mut members) = laid_out(9, |_| {});
    let first = roster(Schedule::Any, &members, &ALL[..4]);
    network.nodes[..4].iter_mut().for_each(|node| start_with(node, &first));
    network.spread([1]);
    network.nodes[3].await_office(4);
    network.nodes[3].kill();
    let [between, last] = [0, 5].map(|stake| {
        members[4..].iter_mut().for_each(|member| member.stake = stake);
        roster(Schedule::Any, &members, &Vec::from_iter(0..9))
    });
    network.nodes[..3].iter().for_each(|node| drop(reload(node, &between)));
    network.nodes[4..].iter_mut().for_each(|node| start_with(node, &between));
    network.nodes[4..].iter().for_each(Node::await_ready);
    (0..3).chain(4..9).for_each(|at| drop(reload(&network.nodes[at], &last)));
    network.nodes[0].await_office(9);
    network.spread([2]);
    (network, last)
}

#[test]
fn a_founder_that_has_missed_two_rosters_takes_the_one_in_force_from_its_client() {
    let (mut network, in_force) = a_founder_misses_two_rosters();
    let founder = &mut network.nodes[3];
    founder.start();
    let answer = founder.request("PUT", "/v1/roster", &[], in_force.to_toml().as_bytes());
    assert_eq!(answer.status, 200, "{}", answer.json());
    founder.await_office(9);
    founder.await_ready();
}

#[test]
fn a_founder_that_has_missed_two_rosters_starts_with_the_one_in_force() {
    let (mut network, in_force) = a_founder_misses_two_rosters();
    start_with(&mut network.nodes[3], &in_force);
    network.nodes[3].await_office(9);
    network.nodes[3].await_ready();
}

#[test]
fn the_witnesses_in_office_are_no_newcomers_after_a_roster_that_was_cut_short() {
    let (mut network, members) = laid_out(7, |_| {});
    let [short, whole] = [2, 7].map(|len| roster(Schedule::Any, &members, &ALL[..len]));
    network.nodes.iter_mut().for_each(|node| start_with(node, &whole));
    network.spread([1]);
    network.nodes[0].await_ready();
    reload(&network.nodes[0], &short);
    reload(&network.nodes[0], &whole);
    network.spread([2]);
}

#[test]
fn a_refounding_may_bring_any_number_of_newcomers() {
    let (mut network, members, _) = two_of_seven();
    let all = roster(Schedule::Any, &members, &ALL);
    let all = all.clone().with_genesis(Genesis::after(0, &all.wish(2), 1));
    network.nodes[..2].iter().for_each(|node| drop(reload(node, &all)));
    network.nodes[2..].iter_mut().for_each(|node| start_with(node, &all));
    await_epoch(&network.nodes[0], 1_000_000, 7);
    network.spread([2]);
}

#[tokio::test]
async fn an_embedded_node_demands_the_line_too() {
    let (mut network, members, _) = two_of_seven();
    network.nodes[1].kill();
    let config = Config::load(&network.nodes[1].files.config).unwrap();
    let (node, next) = (rhizome_node::Node::start(config).unwrap(), three(&members));
    node.ready().await.unwrap();
    let Err(ReloadError::Config(ConfigError::GenesisNeeded(genesis))) =
        node.set_roster(next.clone()).await
    else {
        panic!("the roster should need a `genesis`");
    };
    assert_eq!(node.set_roster(next.with_genesis(genesis)).await.unwrap().joined, 2);
    node.stop().await;
}

#[test]
fn where_members_cannot_form_epochs_other_witnesses_need_a_refounding() {
    let (mut network, mut members) = laid_out(4, |layout| {
        for at in [1, 2] {
            layout.nodes[at].standing = Standing::Hidden;
            layout.nodes[at].settings.listen = layout.nodes[at].address.single();
            layout.pin(at, 0);
        }
    });
    let star = roster(Schedule::Any, &members, &[0, 1, 2]);
    network.nodes[..3].iter_mut().for_each(|node| start_with(node, &star));
    network.spread([1]);
    let with_epochs = roster(Schedule::Any, &members, &[0, 1, 2, 3]);
    members[0].witnesses = vec![members[1].key];
    let listed = roster(Schedule::Any, &members, &[0, 1, 2]);
    let hub = &network.nodes[0];
    for other in [&with_epochs, &listed] {
        assert_reload_refused(hub, other, "run `rhizome roster refound`");
    }
    let refound = |roster: &Roster, above| {
        fs::write(roster_file(hub), roster.to_toml()).unwrap();
        text(
            client(hub, &["roster", "refound", "--above", above])
                .arg("--roster")
                .arg(roster_file(hub)),
        );
        Roster::parse(&fs::read_to_string(roster_file(hub)).unwrap()).unwrap()
    };
    let listed = refound(&listed, "1");
    network.nodes[..3].iter().for_each(|node| drop(reload(node, &listed)));
    network.spread([2]);

    let with_epochs = with_epochs.with_genesis(listed.genesis().unwrap());
    assert_reload_refused(hub, &with_epochs, "refound");
    let with_epochs = refound(&with_epochs, "2");
    network.nodes[..3].iter().for_each(|node| drop(reload(node, &with_epochs)));
    start_with(&mut network.nodes[3], &with_epochs);
    await_epoch(&network.nodes[0], 2_000_000, 2);
    network.spread([3]);
    assert_reload_refused(&network.nodes[0], &listed, "refound");
}

#[test]
fn config_check_warns_of_lists_and_stakes_that_count_for_nothing() {
    let (network, mut members) = laid_out(5, |layout| layout.nodes[1].producer = true);
    let keys = Vec::from_iter(members.iter().map(|member| member.key));
    let said = |members: &[Member], chosen: &[usize]| {
        warnings(&network.nodes[2], &roster(Schedule::Any, members, chosen))
    };
    let ignored = format!("the `witnesses` of {} are ignored from height 1", keys[0]);
    members[0].witnesses = keys[2..].to_vec();
    assert!(said(&members, &[0, 1, 2, 3, 4]).contains(&ignored));
    members[1].witnesses = keys[2..].to_vec();
    let of_three = said(&members, &[0, 1, 2, 3, 4]);
    let of_witnesses = Vec::from_iter(of_three.lines().filter(|line| line.contains("witness")));
    assert!(matches!(of_witnesses[..], [only] if only.contains(TOO_FEW)), "{of_three}");
    let left_out = format!("the witness {} is not a member, and so is left out", keys[4]);
    assert_eq!(said(&members, &[0, 1, 2, 3]).matches(&left_out).count(), 1);

    members[4].address = MemberAddress::default();
    let hidden = said(&members, &[0, 1, 2, 3, 4]);
    assert!(hidden.contains(&ignored) && !hidden.contains("`stake`"), "{hidden}");
    members[4].stake = 5;
    assert!(said(&members, &[0, 1, 2, 3, 4]).contains(&format!("the `stake` of {}", keys[4])));
}

#[test]
fn config_check_warns_below_four_witnesses() {
    let (network, mut members) = laid_out(4, |_| {});
    let warns = |members: &[Member]| {
        let roster = roster(Schedule::Any, members, &ALL[..members.len()]);
        warnings(&network.nodes[0], &roster).contains(TOO_FEW)
    };
    assert_eq!([1, 2, 3, 4].map(|count| warns(&members[..count])), [false, true, true, false]);
    members[3].stake = 0;
    assert!(warns(&members));
}
