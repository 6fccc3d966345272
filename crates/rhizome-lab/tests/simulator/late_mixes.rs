//! Mixes of the sixth edition whose blocks are late by seconds. See `journal/bugs/late-mixes-of-the-sixth-edition.md`.

use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Edition, fault_mix};

use crate::assert_never_broken;

const BEYOND_THE_HORIZON: [u64; 11] = [
    7401028, 7200138, 7401137, 7401433, 7200181, 7200149, 7402007, 7200379, 7200057, 7200104,
    7401614,
];

fn mixes() -> [Scenario; 11] {
    BEYOND_THE_HORIZON.map(|seed| fault_mix(Edition::Sixth, seed))
}

#[test]
#[should_panic(expected = "broke on-time")]
fn blocks_are_on_time_although_positions_stand_still() {
    assert_never_broken("on-time", mixes());
}

/// It shows that the horizon alone holds those blocks up.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn they_are_on_time_under_a_wider_horizon() {
    let horizon = 64.try_into().expect("not zero");
    assert_never_broken("on-time", mixes().map(|mix| Scenario { horizon, ..mix }));
}

#[test]
fn a_producer_that_restarts_among_few_witnesses_signs_on_time() {
    assert_never_broken("on-time", [fault_mix(Edition::Sixth, 7401896)]);
}
