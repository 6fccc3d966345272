//! Open bugs of votes among thousands of members.

use super::*;
use crate::fixtures::neighbourhood;

/// How many messages never reach a hidden member among so many, of one after each of three outages of its line.
fn lost_after_outages(members: u16) -> usize {
    let mut net = Net::new(4, &[3], 0.0);
    net.add_absent_members(members - 4);
    net.link(3, 0);
    let send_for = |net: &mut Net, seconds: u8| {
        for second in 0..seconds {
            net.send(2, Some(3), &[second]).unwrap();
            net.run(1000);
        }
    };
    send_for(&mut net, 3);
    assert_eq!(net.got(3).len(), 3);
    // Whether a canvass soon meets the sentry depends on where the outage has left it.
    let is_lost = |&outage_s: &u8| {
        net.isolate(3);
        for node in [0, 1, 3] {
            net.nodes[node].around = neighbourhood(PeerId(node as u32), &[]);
        }
        net.link(0, 1);
        send_for(&mut net, outage_s);
        net.cuts.clear();
        net.link(3, 0);
        net.nodes[3].got.clear();
        net.send(2, Some(3), b"after the outage").unwrap();
        net.run(20_000);
        !net.got(3).iter().any(|data| data == b"after the outage")
    };
    [30, 35, 40].into_iter().filter(is_lost).count()
}

/// See `journal/bugs/re2-message-to-a-hidden-member-is-lost.md`.
#[test]
#[should_panic(expected = "messages were lost")]
fn among_3000_members_a_hidden_one_gets_all_that_is_sent_after_its_outage() {
    assert_eq!(lost_after_outages(500), 0, "in a committee");
    assert_eq!(lost_after_outages(3000), 0, "messages were lost");
}

/// See `journal/bugs/vt1-votes-hold-up-the-leaders-block.md`.
#[test]
#[should_panic(expected = "the receipt waits for room")]
fn a_leader_whose_turn_has_ended_in_debt_still_confirms_a_vote() {
    let mut net = Net::new(3, &[], 0.0);
    net.send(1, Some(2), b"a first vote").unwrap();
    net.run(1000);
    net.log.clear();
    net.send(1, Some(2), b"a vote").unwrap();
    net.run(1);
    net.log.clone().iter().for_each(|sent| net.hand_over(sent));
    assert_eq!(net.got(2).len(), 2);
    let now = at(net.ms + 500);
    let [in_debt, with_room] = [false, true].map(|has_room| {
        net.nodes[2].with(|votes, node| votes.poll_transmit(now, has_room, node)).is_some()
    });
    assert!(in_debt || with_room, "no receipt is due");
    assert!(in_debt, "the receipt waits for room");
}
