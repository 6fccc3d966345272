//! Votes: none wrong, none twice, and in time where the scenario has an aim.

use rhizome_lab::record::Fact;

use crate::history::Run;

/// Node 0 votes at 30 s and 31 s, and node 1, which is 50 ms away, reads these numbers at these milliseconds.
fn heard(arrivals: &[(u32, u64)], wrong: u64) -> Run {
    let arrivals = arrivals.iter().map(|&(number, ms)| (number, ms * 1000)).collect();
    Run::new(5, 10)
        .add(0.0, Fact::VotesAimed { p99_ms: 100.0 })
        .add(30.0, Fact::Voted { node: 0, number: 1, accepted: true, to: None })
        .add(31.0, Fact::Voted { node: 0, number: 2, accepted: true, to: None })
        .add(35.0, Fact::VotesHeard { node: 1, from: 0, one_way_us: 50_000, arrivals, wrong })
}

#[test]
fn a_vote_that_is_wrong_made_up_or_repeated_is_a_breach() {
    let both = [(1, 30_050), (2, 31_150)];
    heard(&both, 0).holds("votes");
    heard(&both, 1).breaks("votes", "wrong bytes");
    heard(&[both[0], both[1], (1, 34_000)], 0).breaks("votes", "vote 1 twice");
    heard(&[both[0], both[1], (3, 34_000)], 0).breaks("votes", "was not sent");
    assert_eq!(Run::new(5, 10).report().verdict("votes"), None);
}

#[test]
fn a_late_or_missing_vote_breaks_the_aim_unless_an_end_was_away() {
    heard(&[(1, 30_050), (2, 31_151)], 0).breaks("votes", "101 ms");
    heard(&[(1, 30_050)], 0).breaks("votes", "inf ms");
    heard(&[(1, 30_050)], 0).kill(2, 32.5).breaks("votes", "inf ms");
    heard(&[(1, 30_050)], 0).kill(1, 32.5).holds("votes");
}
