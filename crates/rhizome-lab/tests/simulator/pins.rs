//! Pins under load and attack.

use std::time::Duration;

use rhizome_lab::record::Fact;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Run};

use crate::{assert_held, assert_no_complaint, on_seeds_up_to, play, scenario};

const MEMBERS: u32 = 20;
const DEADLINE: Duration = Duration::from_millis(1500);

/// The longest that a member waits for a block, if the producer has followers of this sort. One run's
/// figure moves by a tenth with any change, so this is the mean of four.
fn slowest_member(followers: &str) -> Duration {
    (1..=4).map(|seed| slowest_member_at(seed, followers) / 4).sum()
}

fn slowest_member_at(seed: u64, followers: &str) -> Duration {
    let text = format!(
        r#"seed = {seed}
        nodes = {MEMBERS}
        blocks = 4
        [[group]]
        standing = "follower"
        pins = 1
        pins_among = "producers"
        {followers}"#
    );
    let mut scenario = scenario(&text);
    scenario.nodes += scenario.groups[0].count.expect("a count");
    let run = play(&scenario, Arithmetic::Hollow, 2);
    let members = run.trace.iter().filter(|row| row.node < MEMBERS);
    members.map(|row| row.latency.unwrap_or(Duration::MAX)).max().expect("deliveries")
}

#[test]
fn a_producers_followers_cost_the_members_little_whatever_they_are_like() {
    let alone = slowest_member("count = 0");
    for sort in ["", "downlink_mbit = 20", "hostile = 'loss-liar'", "hostile = 'glutton'"] {
        let slowest = slowest_member(&format!("count = 4\n{sort}"));
        assert!(slowest < alone.mul_f32(1.15), "{sort}: {slowest:?}, and {alone:?} without them");
    }
}

/// See `journal/bugs/followers-never-move-a-lone-members-rate.md`.
#[test]
fn a_sole_member_finds_its_rate_by_its_followers_and_floods_no_line() {
    let slowest = |told: &str, mbit: u32| {
        let scenario = scenario(&format!(
            r#"nodes = 3
            blocks = 6
            mbit = {mbit}
            told = "{told}"
            links.loss = 0
            cities = ["Frankfurt", "Amsterdam", "London"]
            group = [{{ count = 2, standing = "follower", pins = 1, pins_among = "producers" }}]"#
        ));
        let run = play(&scenario, Arithmetic::Hollow, 2);
        assert_held(&scenario, &run, &["polite"]);
        run.trace.iter().map(|row| row.latency.unwrap_or(Duration::MAX)).max().expect("deliveries")
    };
    // A node starts at a ceiling of up to 400 Mbit/s, without a search.
    for mbit in [100, 400, 1000] {
        let (untold, told) = (slowest("nothing", mbit), slowest("caps", mbit.min(400)));
        assert!(untold < told.mul_f32(1.15), "{mbit} Mbit/s: {untold:?} against {told:?}");
    }
}

/// A hidden producer with one sentry and four slow followers, at 2.5 times the envelope's rate of blocks.
fn behind_one_sentry() -> Scenario {
    scenario(
        r#"nodes = 10
        blocks = 6
        block_intervals_s = [0.8]
        group = [
            { count = 4, standing = "follower", pins = 1, pins_among = "producers", downlink_mbit = 10 },
            { among = "producers", standing = "hidden", pins = 1 },
        ]"#,
    )
}

/// The longest that each of its six members waits for a block, from the least up.
fn longest_waits(scenario: &Scenario) -> [Duration; 6] {
    let run = play(scenario, Arithmetic::Hollow, 2);
    let mut waits = [0, 1, 2, 3, 4, 5].map(|node| {
        let rows = run.trace.iter().filter(|row| row.node == node);
        rows.map(|row| row.latency.unwrap_or(Duration::MAX)).max().expect("deliveries")
    });
    waits.sort();
    waits
}

/// A block that is held back is late at the producer and its sentry too. The others can be late for the reason below.
#[test]
fn slow_followers_do_not_make_a_hidden_producer_hold_its_blocks_back() {
    let runs =
        Vec::from_iter(on_seeds_up_to(8, behind_one_sentry()).map(|run| longest_waits(&run)));
    assert!(runs.iter().all(|waits| waits[1] < Duration::from_millis(600)), "{runs:?}");
    assert!(runs.iter().all(|waits| waits[5] < Duration::MAX), "a block never came: {runs:?}");
    let on_time = runs.iter().filter(|waits| waits[5] < DEADLINE).count();
    assert!(on_time * 2 >= runs.len(), "{runs:?}");
}

/// Open: see `journal/bugs/lone-sentry-falls-behind.md`.
#[test]
#[should_panic(expected = "a member waits")]
fn nor_do_its_blocks_pile_up_behind_its_sentry() {
    assert_no_complaint(on_seeds_up_to(64, behind_one_sentry()), |scenario| {
        let [.., longest] = longest_waits(scenario);
        (longest >= DEADLINE).then(|| format!("seed {}: a member waits {longest:?}", scenario.seed))
    });
}

fn cut_offs(run: &Run) -> Vec<(u32, u32)> {
    let pair = |fact: &Fact| match *fact {
        Fact::CutOff { node, peer, .. } => Some((node, peer)),
        _ => None,
    };
    run.records.iter().filter_map(|record| pair(&record.fact)).collect()
}

#[test]
fn a_follower_that_pollutes_is_cut_off_by_its_own_follower_and_never_examined_by_a_member() {
    let scenario = scenario(
        r#"nodes = 10
        blocks = 4
        block_sizes = [1400000]
        group = [
            { name = "good", count = 1, standing = "follower", pins = 2 },
            { name = "bad", count = 1, standing = "follower", pins = 2, hostile = "polluter" },
            { count = 1, standing = "follower", pins = 2, pins_among = "good bad" },
        ]
        fault = [
            { do = "links", from = "good", to = "node:7", set = { reorder = 0.5, reorder_ms = 80 } },
            { at_s = 3, for_s = 1, do = "kill", nodes = "node:7" },
        ]"#,
    );
    let run = play(&scenario, Arithmetic::Full, 2);
    assert_held(&scenario, &run, &["right-bytes", "cut-off", "fair", "catch-up"]);
    let cut_offs = cut_offs(&run);
    assert!(!cut_offs.is_empty() && cut_offs.iter().all(|&pair| pair == (7, 8)), "{cut_offs:?}");
}

#[test]
fn diallers_take_no_slot_that_is_a_pins_even_while_its_link_is_down() {
    let scenario = scenario(
        r#"nodes = 40
        blocks = 8
        block_sizes = [1400000]
        group = [
            { name = "validators", count = 4, standing = "hidden", pins = 2 },
            { count = 8, hostile = "dialler" },
        ]
        fault = [{ at_s = 1, for_s = 5, do = "kill", nodes = "validators" }]"#,
    );
    let run = play(&scenario, Arithmetic::Hollow, 2);
    assert_held(&scenario, &run, &["on-time", "catch-up", "neighbours"]);
}

#[test]
fn a_producer_behind_two_sentries_is_lean() {
    let scenario = scenario(
        r#"nodes = 100
        blocks = 6
        links.loss = 0.2
        group = [{ among = "producers", standing = "hidden", pins = 2 }]"#,
    );
    assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 2), &["on-time", "lean"]);
}

/// Open: see `journal/bugs/restarted-sentry-is-noticed-late.md`.
#[test]
#[should_panic(expected = "broke on-time")]
fn a_hidden_member_is_on_time_when_both_its_sentries_restart() {
    let restarts = scenario(
        r#"nodes = 8
        blocks = 2
        [[group]]
        name = "validator"
        among = "node:7"
        standing = "hidden"
        pins = 2
        pins_among = "node:1 node:2"
        [[fault]]
        at_s = 1.9
        for_s = 0.05
        do = "kill"
        nodes = "node:1"
        [[fault]]
        at_s = 2.1
        for_s = 0.05
        do = "kill"
        nodes = "node:2""#,
    );
    crate::assert_never_broken("on-time", on_seeds_up_to(8, restarts));
}
