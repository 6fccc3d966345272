//! A producer writes a newer format only while those who need to read it are known to.
//!
//! Here the dense format is the usual one, and a member that has never run stands for one of the old release.

use rhizome_mesh::{Format, FormatError, Height, Member, Roster, Schedule};

use crate::epochs::put;
use crate::net::{Net, identity, members, roster};

/// The last of five members has never run.
fn with_one_absent(roster: Roster) -> Net {
    let mut net = Net::new(5, roster);
    net.nodes.iter_mut().for_each(|node| node.config.tuning.format = Format::Dense);
    (0..4).for_each(|node| net.start(node));
    net.run(15_000);
    net
}

fn staked(stakes: [u64; 5]) -> Vec<Member> {
    members(5, 1)
        .into_iter()
        .zip(stakes)
        .map(|(member, stake)| Member { stake, ..member })
        .collect()
}

fn format_of_next(net: &mut Net, height: u64) -> Format {
    assert_eq!(put(net, 0, height), Ok(()));
    net.signed.last().expect("a block").fields().geometry.format()
}

#[test]
fn a_switch_takes_effect_only_while_enough_of_the_stake_reads_the_format_unless_it_is_forced() {
    let mut net = with_one_absent(roster(staked([1, 1, 1, 1, 0]), Schedule::Any));
    net.mesh(0).set_format(Format::Compact, Height(1), false).unwrap();
    assert_eq!(format_of_next(&mut net, 1), Format::Compact);

    net.reload(&roster(staked([1; 5]), Schedule::Any));
    net.run(5000);
    assert_eq!(format_of_next(&mut net, 2), Format::Dense, "a fifth of the stake gets no block");
    net.mesh(0).set_format(Format::Compact, Height(1), true).unwrap();
    assert_eq!(format_of_next(&mut net, 3), Format::Compact);
}

#[test]
fn a_switch_is_refused_while_its_readers_are_no_quorum_of_the_witnesses() {
    let mut all = staked([100, 100, 1, 1, 1]);
    all[0].witnesses = [3, 4].map(|node| identity(node).key()).into();
    let mut net = with_one_absent(roster(all, Schedule::Any));
    assert_eq!(
        net.mesh(0).set_format(Format::Compact, Height(1), false),
        Err(FormatError::TooFewWitnesses { format: Format::Compact, share: 0.5 })
    );
    net.start(4);
    net.run(15_000);
    net.mesh(0).set_format(Format::Compact, Height(1), false).unwrap();
    assert_eq!(format_of_next(&mut net, 1), Format::Compact);
}

/// Open: see `journal/bugs/fallback-of-format-is-not-shown.md`.
#[test]
#[should_panic(expected = "it names a format that it does not write")]
fn a_producer_names_the_format_that_it_writes() {
    let mut net = with_one_absent(roster(staked([1, 1, 1, 1, 0]), Schedule::Any));
    net.mesh(0).set_format(Format::Compact, Height(1), false).unwrap();
    net.reload(&roster(staked([1; 5]), Schedule::Any));
    net.run(5000);
    let (named, written) = (net.mesh(0).format().at(Height(1)), format_of_next(&mut net, 1));
    assert_eq!(named, written, "it names a format that it does not write");
}
