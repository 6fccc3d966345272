//! Whom a roster wishes for as witnesses, and how their votes count.
#![cfg(test)]

use std::collections::BTreeSet;
use std::net::SocketAddr;

use rhizome_overlay::{
    Genesis, Identity, Member, MemberAddress, PublicKey, Roster, RosterError, Schedule, WitnessSet,
};

fn identity(index: usize) -> Identity {
    Identity::from_secret(blake3::hash(&index.to_le_bytes()).into())
}

fn key(index: usize) -> PublicKey {
    identity(index).key()
}

/// Members with these stakes, of which the first few produce.
fn members(stakes: &[u64], producers: usize) -> Vec<Member> {
    let member = |(index, &stake)| {
        let address = SocketAddr::from(([127, 0, 0, 1], 1 + index as u16));
        let entry = if index < producers {
            Member::producer(&identity(index), address, 1280).unwrap()
        } else {
            Member::relay(&identity(index), address)
        };
        Member { stake, ..entry }
    };
    stakes.iter().enumerate().map(member).collect()
}

fn roster(members: Vec<Member>) -> Roster {
    Roster::new("test", 1280, 1, Schedule::Any, members).unwrap()
}

fn equals(indices: impl IntoIterator<Item = usize>) -> WitnessSet {
    WitnessSet::of_equals(indices.into_iter().map(key))
}

#[test]
fn quorums_meet_each_other_in_a_third_and_every_majority_in_a_sixth() {
    let cases: [&[u64]; 6] =
        [&[1], &[1; 2], &[1; 4], &[1; 6], &[1, 1, 2], &[3300, 3200, 3200, 75, 75, 75, 75]];
    for stakes in cases {
        let set = roster(members(stakes, 1)).wish(1);
        let keys = Vec::from_iter(set.keys());
        let among = |bits: u32| {
            let keys = &keys;
            move |key: &PublicKey| {
                keys.iter().zip(0..).any(|(k, at)| k == key && bits >> at & 1 == 1)
            }
        };
        for one in (0..1 << keys.len()).filter(|&one| set.is_quorum(among(one))) {
            for other in 0..1 << keys.len() {
                let shared = set.weight(among(one & other));
                assert!(!set.is_quorum(among(other)) || shared * 3 > set.total(), "{stakes:?}");
                assert!(!set.is_most(among(other)) || shared * 6 > set.total(), "{stakes:?}");
                assert!(!set.meets_every_quorum(among(other)) || shared > 0, "{stakes:?}");
            }
        }
    }
}

#[test]
fn equals_need_over_two_thirds_but_three_need_two() {
    let quorums = [1, 2, 3, 4, 5, 6, 7, 12, 64].map(|count| equals(0..count).quorum());
    assert_eq!(quorums, [1, 2, 2, 3, 4, 5, 5, 9, 43]);
}

#[test]
fn progress_counts_the_heaviest_of_those_that_are_missing() {
    let set = roster(members(&[33, 32, 32, 1, 1, 1], 1)).wish(1);
    let progress = |voters: &[usize]| {
        set.progress(|voter| voters.iter().any(|&at| key(at) == *voter), |v| set.is_quorum(v))
    };
    assert_eq!(
        [progress(&[3, 4, 5]), progress(&[0, 1, 2, 3]), progress(&[])],
        [(3, 5), (4, 3), (0, 3)]
    );
}

#[test]
fn the_wish_leaves_out_hidden_members_those_without_stake_and_producers_of_other_terms() {
    let mut all = members(&[1, 1, 1, 0, 1, 1], 3);
    (all[0].last_height, all[1].last_height) = (Some(5), Some(9));
    (all[2].first_height, all[2].last_height) = (Some(8), Some(9));
    all[4].address = MemberAddress::default();
    let wishes = [5, 6, 8, 10].map(|height| roster(all.clone()).wish(height));
    assert_eq!(wishes, [equals([0, 1, 5]), equals([1, 5]), equals([1, 2, 5]), equals([1, 2, 5])]);
}

#[test]
fn a_list_counts_if_all_producers_have_it_and_may_have_their_own_keys() {
    let mut all = members(&[1; 6], 6);
    all.iter_mut().for_each(|member| member.witnesses = (0..4).map(key).collect());
    assert_eq!(roster(all.clone()).wish(1), equals(0..4));
    all[5].witnesses.pop();
    assert_eq!(roster(all).wish(1), equals(0..6));
}

#[test]
fn stake_and_genesis_read_back_and_a_roster_needs_some_stake() {
    let plain = roster(members(&[Member::MAX_STAKE, 0, 1], 1));
    let named = plain.clone().with_genesis(Genesis::after(3, &plain.wish(1), 77));
    assert_eq!(Roster::parse(&named.to_toml()).unwrap(), named);
    assert_eq!(named.genesis().map(|genesis| genesis.epoch), Some(2_000_000));
    let unstaked = Roster::new("test", 1280, 1, Schedule::Any, members(&[0, 0], 1));
    assert_eq!(unstaked, Err(RosterError::NoStake));
}

#[test]
fn equal_members_win_one_seat_each_and_a_newcomer_displaces_one_at_most() {
    let [before, after] = [200, 201].map(|count| roster(members(&vec![1; count], 1)));
    assert_eq!((before.wish(1).len(), before.wish(1).total()), (64, 64));
    assert!(before.wish(1).weight(|key| after.wish(1).contains(key)) >= 63);

    assert!(before.draws_seats(1) && !roster(members(&[1; 64], 1)).draws_seats(1));
}

#[test]
fn one_sample_gives_away_neither_another_nor_the_public_lot() {
    let many = roster(members(&[1; 200], 1));
    let [own, other] = [1, 2].map(|seed| many.sample(&[seed; 32], 1));
    assert_eq!((own.len(), own.total()), (64, 64));
    for known in [other, many.stakeholders()] {
        assert!(own.weight(|key| known.contains(key)) < 40);
    }
    assert_eq!(roster(members(&[1; 64], 1)).sample(&[1; 32], 1).len(), 64);
}

#[test]
fn many_small_members_win_no_more_seats_than_their_stake() {
    let stakes = [vec![80_000; 10], vec![400; 500]].concat();
    let small: BTreeSet<_> = (10..510).map(key).collect();
    let seats = (0..40).map(|salt| {
        let mut all = members(&stakes, 1);
        all.iter_mut().for_each(|member| member.salt = [salt; 16]);
        roster(all).wish(1).weight(|key| small.contains(key))
    });
    let share = seats.sum::<u128>() as f64 / (40.0 * 64.0);
    assert!((0.17..0.23).contains(&share), "a fifth of the stake has {share} of the seats");
}
