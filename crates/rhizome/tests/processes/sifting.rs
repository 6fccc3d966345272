//! No member's entry has a sifted roster refused.

use rhizome_node::{Identity, Member, Positions, Roster, Schedule, SignerKey};
use serde_json::{Value, json};

use crate::archive::await_pruned;
use crate::membership::{laid_out, roster, start_with};
use crate::network::{Network, Node, block};

/// Member 0 has signed blocks 1 to 3, and member 2 has yet to start.
fn with_blocks() -> (Network, Vec<Member>) {
    let (mut network, members) = laid_out(3, |layout| layout.nodes[2].stake = 0);
    let first = roster(Schedule::Any, &members, &[0, 1, 2]);
    network.nodes[..2].iter_mut().for_each(|node| start_with(node, &first));
    network.nodes[..2].iter().for_each(Node::await_ready);
    network.spread(1..=3);
    (network, members)
}

fn with_signer(member: &Member, first_height: u64) -> Member {
    let signer = SignerKey { key: Identity::from_secret([7; 32]).key(), first_height };
    Member { signers: vec![signer], ..member.clone() }
}

/// The answer to a sifted roster with this entry of member 0.
fn sift(node: &Node, members: &[Member], entry: Member, options: &str) -> Value {
    let entries = [Member { stake: 2, ..entry }, members[1].clone(), members[2].clone()];
    let text = roster(Schedule::Any, &entries, &[0, 1, 2]).to_toml();
    let path = format!("/v1/roster?sift=true&seed={}{options}", "ab".repeat(32));
    let answer = node.request("PUT", &path, &[], text.as_bytes());
    assert_eq!(answer.status, 200, "{}", answer.json());
    answer.json()
}

#[test]
fn an_entry_that_would_disown_its_members_blocks_keeps_its_last_keys() {
    let (network, members) = with_blocks();
    let node = &network.nodes[1];
    let stranger =
        Member::producer(&Identity::from_secret([8; 32]), members[0].address.clone(), 1500);
    let others = Member { generators: stranger.unwrap().generators, ..members[0].clone() };
    let mut fewer = members[0].clone();
    fewer.generators.truncate(fewer.generators.len() - 32);
    for entry in [with_signer(&members[0], 3), others, fewer] {
        let taken = sift(node, &members, entry, "");
        assert_eq!(
            (&taken["sifted"][0]["is_member"], &taken["disowned"]),
            (&json!(true), &json!(0))
        );
        let in_force = Roster::from_bytes(&node.get("/v1/roster").body).unwrap();
        let kept = in_force.member(in_force.find(&members[0].key).unwrap());
        assert_eq!(*kept, Member { stake: 2, ..members[0].clone() });
    }
    assert_eq!(
        sift(node, &members, with_signer(&members[0], 4), "&dry_run=true")["sifted"],
        json!([])
    );
    assert_eq!(sift(node, &members, with_signer(&members[0], 3), "&disown=true")["disowned"], 1);
}

#[test]
fn a_node_that_is_behind_sifts_alike_by_the_hosts_height() {
    let (mut network, members) = with_blocks();
    network.nodes[..2].iter_mut().for_each(Node::kill);
    start_with(&mut network.nodes[2], &roster(Schedule::Any, &members, &[0, 1, 2]));
    let entry = with_signer(&members[0], 2);
    let behind = sift(&network.nodes[2], &members, entry.clone(), "&signed_up_to=20");
    network.nodes[1].start();
    let current = sift(&network.nodes[1], &members, entry, "&signed_up_to=20");
    assert_eq!((&behind["roster"], &behind["sifted"]), (&current["roster"], &current["sifted"]));
    assert_eq!(behind["sifted"][0]["index"], 0);
}

#[test]
fn a_member_that_is_made_a_producer_without_generators_stays_a_relay() {
    let (network, members) = with_blocks();
    let promoted = members[1].to_toml() + "producer = true\nfirst_height = 9\n";
    let text = roster(Schedule::Any, &members, &[0, 2]).to_toml() + &promoted;
    let path = format!("/v1/roster?sift=true&seed={}", "ab".repeat(32));
    let taken = network.nodes[0].request("PUT", &path, &[], text.as_bytes()).json();
    assert_eq!((&taken["members"], &taken["sifted"][0]["is_member"]), (&json!(3), &json!(true)));
}

/// Only nodes that have kept their disks would know of such blocks.
#[test]
fn blocks_that_are_pruned_do_not_count_without_the_hosts_height() {
    let (mut network, members) = laid_out(3, |layout| {
        (layout.nodes[1].producer, layout.nodes[2].stake) = (true, 0);
        for settings in layout.nodes.iter_mut().map(|node| &mut node.settings) {
            (settings.retain_blocks, settings.retain_seconds) = (Some(2), Some(0));
        }
    });
    let first = roster(Schedule::Any, &members, &[0, 1, 2]).with_positions(Positions::Trusted);
    network.nodes[..2].iter_mut().for_each(|node| start_with(node, &first));
    network.nodes[..2].iter().for_each(Node::await_ready);
    network.spread([1]);
    let node = &network.nodes[1];
    (2..=6).for_each(|height| assert_eq!(node.publish(height, &block(height)).status, 201));
    await_pruned(&network.nodes[1..2], 1);
    assert_eq!(
        sift(node, &members, with_signer(&members[0], 1), "&dry_run=true")["sifted"],
        json!([])
    );
}
